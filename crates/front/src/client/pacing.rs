//! One connection's part in its front's [flight](crate::flight). `serving::pacing` acts on it.

use std::cell::{Cell, RefCell};

use tenure_orders::gauge::Charge;

/// A client that has lagged for this many looks in a row is not waited for.
const LAGGING_LOOKS: u8 = 10;

#[derive(Default)]
pub struct Pacing {
    /// Room for the request that is being read, or for the transaction that it belongs to.
    pub pass: RefCell<Option<Charge>>,
    pub awaits_pass: Cell<bool>,
    /// What it adds to the replies that clients are reading.
    pub draining_bytes: Cell<usize>,
    /// And to those that they expect.
    pub expected_bytes: Cell<usize>,
    pub sending: Pace,
    pub reading: Pace,
}

/// Whether a client keeps up, in one direction.
#[derive(Default)]
pub struct Pace(Cell<u8>);

impl Pace {
    #[inline]
    pub fn is_slow(&self) -> bool {
        self.0.get() >= LAGGING_LOOKS
    }

    #[inline]
    pub fn reset(&self) {
        self.0.set(0);
    }

    /// `is_urgent`: the others do not make up for it.
    pub fn note_lag(&self, is_urgent: bool) {
        self.0.update(|looks| if is_urgent { LAGGING_LOOKS } else { LAGGING_LOOKS.min(looks + 1) });
    }
}
