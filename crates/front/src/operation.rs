//! An order, from when it is taken on until its answer has been given.

use std::cell::Cell;
use std::rc::Rc;

use tenure_host::{Instant, Recycled, Signal};
use tenure_orders::gauge::Charge;
use tenure_orders::{Answer, Get, Item, Made, OPERATION_BYTES, Order, Ordered};

use crate::channel::numbers::Number;
use crate::client::{Connection, Ticket};
use crate::escort::Escort;
use crate::latency::Timing;
use crate::state::outbox::Unanswered;

/// Who waits for the answer.
pub enum Origin {
    Client(Rc<Connection>, Ticket),
    /// A command that is made of several operations.
    Task(Rc<Awaited>),
}

#[derive(Default)]
pub struct Awaited {
    pub answer: Cell<Option<Answer>>,
    pub answered: Signal,
    /// Of a command that writes.
    pub client: Option<Rc<Connection>>,
    /// Of a `PUBLISH`, which is refused in its connection's order, as other requests are.
    pub place: Option<(Rc<Connection>, Ticket)>,
    /// S141: of a saved script's message, which is never refused.
    pub script: Option<Rc<Unanswered>>,
}

pub type Operations = Vec<Box<Operation>>;
pub type BriefRead = Recycled<Get<Reader>>;
/// What the backend is given at once.
pub type Batch = Vec<Item<Operation>>;

/// What a brief read counts for among the requests in flight.
pub const GET_BYTES: usize = OPERATION_BYTES;

/// Who waits for a brief read, and all else that its operation would have.
pub struct Reader {
    pub(crate) connection: Rc<Connection>,
    pub(crate) ticket: Ticket,
    pub(crate) serial: u64,
    pub(crate) timing: Timing,
}

/// Always boxed, because it changes hands about ten times.
pub struct Operation {
    pub(crate) order: Order,
    pub(crate) made: Made,
    pub(crate) origin: Origin,
    /// A `GET` of a hot key, which may share one question with others of its session.
    pub(crate) may_share: bool,
    /// The order in which this front took its operations on.
    pub(crate) serial: u64,
    pub(crate) timing: Timing,
    pub(crate) held_since: Option<Instant>,
    /// A read whose answer was lost, so that those behind it may have run.
    pub(crate) is_in_doubt: bool,
    pub(crate) was_overtaken: bool,
    /// How often it has left after its client had hung up.
    pub(crate) tries_for_the_gone: u8,
    /// That of the order's sending.
    pub(crate) number: Option<Number>,
    pub(crate) escort: Option<Box<Escort>>,
    /// For its request. It outlasts the connection.
    pub(crate) charge: Option<Charge>,
}

impl Operation {
    #[inline(always)]
    pub(crate) fn new(order: Order, origin: Origin, serial: u64, timing: Timing) -> Box<Operation> {
        let (made, may_share, held_since, is_in_doubt, was_overtaken, number, charge) = Default::default();
        // Allocated first, so that it is built in place.
        Box::write(
            Box::new_uninit(),
            Operation {
                order,
                made,
                origin,
                may_share,
                serial,
                timing,
                held_since,
                is_in_doubt,
                was_overtaken,
                number,
                tries_for_the_gone: 0,
                escort: None,
                charge,
            },
        )
    }

    /// The saved script whose message it is.
    pub(crate) fn script(&self) -> Option<&Unanswered> {
        if let Origin::Task(awaited) = &self.origin { awaited.script.as_deref() } else { None }
    }

    #[inline]
    pub(crate) fn client(&self) -> Option<&Rc<Connection>> {
        match &self.origin {
            Origin::Client(connection, _) => Some(connection),
            Origin::Task(awaited) => awaited.client.as_ref(),
        }
    }
}

impl Ordered for Operation {
    type Reader = Reader;

    #[inline(always)]
    fn order(&self) -> &Order {
        &self.order
    }

    #[inline]
    fn made(&self) -> &Made {
        &self.made
    }

    #[inline]
    fn made_mut(&mut self) -> &mut Made {
        &mut self.made
    }

    #[inline]
    fn is_abandoned(&self) -> bool {
        matches!(&self.origin, Origin::Client(connection, _) if connection.is_closed())
    }

    #[inline]
    fn is_too_late(&self, glance: Instant, has_other_since: impl FnOnce(Instant) -> bool) -> bool {
        self.client().is_some_and(|client| client.is_too_late(glance, has_other_since))
    }
}
