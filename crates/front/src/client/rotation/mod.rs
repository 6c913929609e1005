//! Whose requests are taken next. Nothing is refused, so each connection keeps its order (journal/overload.md).
//!
//! M8: a connection that asks for a small part of what the others do waits for as small a part of a round.
//! Visits are measured in **effort**, which counts requests taken.

#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use tenure_host::Signal;

/// This many handshakes take about a tenth of a second.
const STORM: usize = 256;
/// The usual visit is a mean of about this many.
const PARTS: u64 = 16;
/// A round of less effort than this is over within a few turns, in any order.
const SHORT_ROUND: u64 = 1 << 10;

pub trait Visited {
    /// That of its last visit.
    fn effort(&self) -> &Cell<u64>;
}

pub struct Rotation<T> {
    round: RefCell<VecDeque<Rc<T>>>,
    wanted: Signal,
    is_for_newcomers: bool,
    took_newest: Cell<bool>,
    /// A running mean, times [`PARTS`].
    usual_visit: Cell<u64>,
}

impl<T: Visited> Rotation<T> {
    pub fn new(is_for_newcomers: bool) -> Rotation<T> {
        let (round, wanted, took_newest, usual_visit) = Default::default();
        Rotation { round, wanted, is_for_newcomers, took_newest, usual_visit }
    }

    /// For one that wants a visit, and is not waiting for one.
    #[inline]
    pub fn add(&self, connection: Rc<T>) {
        let round = &mut *self.round.borrow_mut();
        let (waiting, usual, effort) =
            (round.len() as u64, self.usual_visit.get(), connection.effort().get());
        if 4 * PARTS * effort < usual && waiting * usual > PARTS * SHORT_ROUND {
            round.insert((waiting * PARTS * effort).div_ceil(usual) as usize, connection);
        } else {
            round.push_back(connection);
        }
        self.wanted.notify();
    }

    pub async fn until_one_is_due(&self) {
        self.wanted.until(|| !self.round.borrow().is_empty()).await;
    }

    /// In a storm of newcomers, every other visit is to the newest. So handshakes that have begun are finished, and a
    /// witness or a pool that opens one more connection does not wait for seconds.
    #[inline]
    pub fn next(&self) -> Option<Rc<T>> {
        let mut round = self.round.borrow_mut();
        self.took_newest.update(|took| self.is_for_newcomers && !took && round.len() > STORM);
        if self.took_newest.get() { round.pop_back() } else { round.pop_front() }
    }

    #[inline]
    pub fn note_visit(&self, connection: &T, effort: u64) {
        connection.effort().set(effort);
        self.usual_visit.update(|usual| usual - usual / PARTS + effort);
    }
}
