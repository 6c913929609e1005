//! S23: a gateway takes no write whose client may have hung up before another connection's write of that slot was taken.
//!
//! A client that gives up on a write closes its connection, and goes on with another. If the gateway takes the abandoned
//! write first, the lane keeps it ahead. If it takes a later one first, the hang-up had come by then. So the rule needs
//! the order of events and no clock, and a client that only closes its sending half is seldom in its way.

use std::cell::{Cell, OnceCell};

use tenure_host::{Instant, hooks, latest_reading, turn};
use tenure_resp::SLOT_COUNT;

use crate::client::{Connection, EVERY_SLOT, Port};

/// In turn zero there was none.
#[derive(Clone, Copy, Default)]
struct Write {
    connection: u64,
    turn: u64,
    at: Instant,
}

#[derive(Default)]
pub struct LastWrites {
    by_slot: OnceCell<Box<[Cell<Write>]>>,
    /// A flush writes even the slots in which it finds nothing.
    flush: Cell<Write>,
}

impl LastWrites {
    /// For a write that is about to be taken, or with [`EVERY_SLOT`] a flush. If it must not be, its client has given up.
    #[inline]
    pub fn vet(&self, connection: &Connection, slot: u16) {
        if connection.port != Port::Gateway {
            return;
        }
        if self.by_others(connection, slot).any(|other| connection.may_have_hung_up_by(other.turn))
            && !hooks::sabotaged("S23")
        {
            hooks::probe("gateway: a write came behind one that its client may have made later");
            return connection.lateness.take_for_given_up();
        }
        let write = Write { connection: connection.id, turn: turn(), at: latest_reading() };
        match slot {
            EVERY_SLOT => self.flush.set(write),
            _ => self.by_slot()[usize::from(slot)].set(write),
        }
    }

    pub fn has_another_since(&self, connection: &Connection, slot: u16, since: Instant) -> bool {
        self.by_others(connection, slot).any(|other| other.at >= since)
    }

    fn by_others(&self, connection: &Connection, slot: u16) -> impl Iterator<Item = Write> {
        let writes = self.by_slot().get(usize::from(slot)).into_iter().chain([&self.flush]).map(Cell::get);
        writes.filter(|write| write.turn > 0 && write.connection != connection.id)
    }

    fn by_slot(&self) -> &[Cell<Write>] {
        self.by_slot.get_or_init(|| vec![Cell::default(); SLOT_COUNT.into()].into())
    }
}
