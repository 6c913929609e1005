//! Reading an order that is not yet whole.
//!
//! It gets room for all of itself before it is read on, so those that have begun can finish. S107: nobody waits for a
//! caller that sends slowly, or has stopped. Such an order gives its room up, keeps only what has come, and queues again
//! when more comes.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::{Either, select};
use tenure_host::{hooks, sleep, timeout};
use tenure_orders::gauge::{Charge, Size};
use tenure_orders::link::{Reader, SILENCE_PATIENCE};
use tenure_orders::wire::Head;
use tenure_orders::{Failure, OPERATION_BYTES};

use crate::caller::Caller;
use crate::gateways::Trust;
use crate::owner::{Neighbour, Owner};
use crate::serving::{CROWDED_PATIENCE, REASSURANCE};

/// Waits are counted in these, so that this node's own pause is not held against a caller.
const LOOK: Duration = Duration::from_millis(100);

/// An order lags if it comes at a pace that would not complete it within this many looks. Nodes share their links, so
/// to take turns would only make all of their orders late. One of theirs lags only if it has all but stopped.
fn looks_to_finish(trust: Trust) -> usize {
    match trust {
        Trust::Gateway => 40,
        Trust::Node if hooks::sabotaged("S107.steady") => 20,
        Trust::Node => 600,
    }
}

impl<N: Neighbour> Owner<N> {
    /// Reads the rest of a message. An order comes with its room.
    pub(crate) async fn read_body(
        &self,
        caller: &Caller,
        reader: &mut Reader<'_, impl Fn()>,
        head: Head,
        trust: Trust,
    ) -> Result<(BytesMut, Option<Charge>), Failure> {
        let bytes = head.bytes + OPERATION_BYTES;
        let mut room = if head.is_order() { Some(self.make_room(caller, bytes).await) } else { None };
        if let Some(body) = reader.body_at_hand()? {
            return Ok((body, room));
        }
        let (mut silence, mut in_the_way) = (Duration::ZERO, Duration::ZERO);
        while silence < SILENCE_PATIENCE && in_the_way < CROWDED_PATIENCE {
            let before = reader.at_hand().len();
            if let Some(body) = timeout(LOOK, reader.body()).await {
                return Ok((body?, room));
            }
            let come = reader.at_hand().len() - before;
            silence = if come == 0 { silence + LOOK } else { Duration::ZERO };
            // Its pulses are behind the order, and it would take this node's silence for a failure.
            if come > 0 && !hooks::sabotaged("S107.order") {
                caller.tell_state();
            }
            let is_awaited = room.is_some() && self.orders.is_full(Size::of(bytes));
            if !is_awaited || come * looks_to_finish(trust) >= head.bytes || hooks::sabotaged("S107") {
                in_the_way = Duration::ZERO;
            } else if let Some(_begun) = self.begun_orders.try_reserve(reader.at_hand().len()) {
                hooks::probe("owner: an order that came slowly gave its room up");
                drop(room);
                await_more(reader, std::mem::take(&mut silence)).await?;
                (room, in_the_way) = (Some(self.make_room(caller, bytes).await), Duration::ZERO);
            } else {
                in_the_way += LOOK;
            }
        }
        Err(Failure::NotSending)
    }

    async fn make_room(&self, caller: &Caller, bytes: usize) -> Charge {
        if let Some(room) = self.orders.try_reserve(bytes) {
            return room;
        }
        // The orders that have the room may be waiting for this channel's answers to leave.
        caller.move_window(|window| window.is_lifted = true);
        let Either::Left((room, _)) =
            select(pin!(self.orders.reserve(bytes)), pin!(keep_reassuring(caller))).await;
        caller.move_window(|window| window.is_lifted = false);
        room
    }
}

async fn await_more(reader: &mut Reader<'_, impl Fn()>, mut silence: Duration) -> Result<(), Failure> {
    while silence < SILENCE_PATIENCE {
        match timeout(LOOK, reader.read()).await {
            Some(outcome) => return outcome,
            None => silence += LOOK,
        }
    }
    Err(Failure::NotSending)
}

/// While nothing is read, and so no pulse is heard.
async fn keep_reassuring(caller: &Caller) -> Infallible {
    loop {
        sleep(REASSURANCE).await;
        caller.tell_state();
    }
}
