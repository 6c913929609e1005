//! Counts requests that have been taken, and reserves room for those that are still to be read.
//!
//! Each size of request has its own limit and its own queue, so none starves another.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use tenure_host::{Signal, hooks};

pub const TINY_BYTES: usize = 8 << 10;
const MIDDLING_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Size {
    Tiny,
    Middling,
    Large,
}

impl Size {
    #[inline]
    pub fn of(bytes: usize) -> Size {
        if bytes <= TINY_BYTES {
            Size::Tiny
        } else if bytes <= MIDDLING_BYTES {
            Size::Middling
        } else {
            Size::Large
        }
    }
}

struct Waiter {
    bytes: usize,
    charge: Cell<Option<Charge>>,
    granted: Signal,
}

#[derive(Default)]
struct Share {
    most_bytes: usize,
    /// Taken and reserved.
    bytes: Cell<usize>,
    waiting: RefCell<VecDeque<Weak<Waiter>>>,
}

impl Share {
    /// What is larger than the whole share goes alone.
    fn fits(&self, bytes: usize) -> bool {
        self.bytes.get() == 0 || self.bytes.get() + bytes <= self.most_bytes
    }
}

pub struct Gauge {
    shares: [Share; 3],
    taken_bytes: Cell<usize>,
}

impl Gauge {
    pub fn new(limits: [usize; 3]) -> Rc<Gauge> {
        let shares = limits.map(|most_bytes| Share { most_bytes, ..Share::default() });
        Rc::new(Gauge { shares, taken_bytes: Cell::new(0) })
    }

    #[inline]
    pub fn taken_bytes(&self) -> usize {
        self.taken_bytes.get()
    }

    #[inline]
    pub fn is_full(&self, size: Size) -> bool {
        let share = &self.shares[size as usize];
        share.bytes.get() >= share.most_bytes || !share.waiting.borrow().is_empty()
    }

    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.is_full(Size::Tiny) || self.is_full(Size::Middling) || self.is_full(Size::Large)
    }

    /// For bytes that are already here.
    #[inline]
    pub fn take(self: &Rc<Self>, bytes: usize) -> Charge {
        self.taken_bytes.update(|taken| taken + bytes);
        self.charge(bytes, true)
    }

    /// For many tiny requests at once, which have no charge. They must be given back.
    #[inline]
    pub fn take_tiny(&self, bytes: usize) {
        self.taken_bytes.update(|taken| taken + bytes);
        self.shares[Size::Tiny as usize].bytes.update(|held| held + bytes);
    }

    #[inline]
    pub fn give_back_tiny(self: &Rc<Self>, bytes: usize) {
        drop(Charge { gauge: self.clone(), bytes, size: Size::Tiny, is_taken: true });
    }

    /// `None` if that would need a wait.
    pub fn try_reserve(self: &Rc<Self>, bytes: usize) -> Option<Charge> {
        let share = &self.shares[Size::of(bytes) as usize];
        let has_room = share.waiting.borrow().is_empty() && share.fits(bytes);
        (has_room && !hooks::provoke("front: find no room for a request")).then(|| self.charge(bytes, false))
    }

    /// First come, first served.
    pub async fn reserve(self: &Rc<Self>, bytes: usize) -> Charge {
        self.exchange(None, bytes).await
    }

    /// As [`Self::reserve`], for one that gives up the room that it has outgrown. It came before all that wait for that size.
    pub async fn exchange(self: &Rc<Self>, outgrown: Option<Charge>, bytes: usize) -> Charge {
        let waiter = Rc::new(Waiter { bytes, charge: Cell::new(None), granted: Signal::default() });
        let granted = waiter.granted.notified();
        let waiting = &self.shares[Size::of(bytes) as usize].waiting;
        if outgrown.as_ref().is_some_and(|it| it.size == Size::of(bytes)) {
            waiting.borrow_mut().push_front(Rc::downgrade(&waiter));
        } else {
            waiting.borrow_mut().push_back(Rc::downgrade(&waiter));
        }
        drop(outgrown);
        self.grant(Size::of(bytes));
        granted.await;
        waiter.charge.take().expect("it has been granted")
    }

    #[inline]
    fn charge(self: &Rc<Self>, bytes: usize, is_taken: bool) -> Charge {
        let size = Size::of(bytes);
        self.shares[size as usize].bytes.update(|held| held + bytes);
        Charge { gauge: self.clone(), bytes, size, is_taken }
    }

    #[cold]
    fn grant(self: &Rc<Self>, size: Size) {
        let share = &self.shares[size as usize];
        let can_go = |first: &mut Weak<Waiter>| first.upgrade().is_none_or(|first| share.fits(first.bytes));
        let mut waiting = share.waiting.borrow_mut();
        while let Some(first) = waiting.pop_front_if(can_go) {
            if let Some(waiter) = first.upgrade() {
                waiter.charge.set(Some(self.charge(waiter.bytes, false)));
                waiter.granted.notify();
            }
        }
    }
}

/// Part of a gauge, until it is dropped.
pub struct Charge {
    gauge: Rc<Gauge>,
    bytes: usize,
    size: Size,
    is_taken: bool,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn size(&self) -> Size {
        self.size
    }

    /// As [`Self::grow_to`], if that keeps within the limit. Those that wait came later.
    pub fn try_grow_to(&mut self, bytes: usize) -> bool {
        let fits = bytes <= self.bytes || self.gauge.shares[self.size as usize].fits(bytes - self.bytes);
        if fits {
            self.grow_to(bytes);
        }
        fits
    }

    /// Of a reservation. Its holder never waits for more, so holders cannot wait for each other.
    pub fn grow_to(&mut self, bytes: usize) {
        assert!(!self.is_taken, "a request that has been taken does not grow");
        let more = bytes.saturating_sub(self.bytes);
        self.gauge.shares[self.size as usize].bytes.update(|held| held + more);
        self.bytes += more;
    }
}

impl Drop for Charge {
    #[inline]
    fn drop(&mut self) {
        let share = &self.gauge.shares[self.size as usize];
        share.bytes.update(|held| held - self.bytes);
        if self.is_taken {
            self.gauge.taken_bytes.update(|taken| taken - self.bytes);
        }
        if !share.waiting.borrow().is_empty() {
            self.gauge.grant(self.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn a_waiter_is_overtaken_only_by_other_sizes() {
        let gauge = Gauge::new([MIB, MIB, 4 * MIB]);
        let taken = gauge.take(3 * MIB);
        let mut waiter = pin!(gauge.reserve(2 * MIB));
        assert!(waiter.as_mut().now_or_never().is_none());
        assert!(gauge.try_reserve(MIB).is_none() && gauge.try_reserve(100).is_some());
        drop(taken);
        let reserved = waiter.now_or_never().unwrap();
        assert_eq!((reserved.bytes(), gauge.taken_bytes(), gauge.is_crowded()), (2 * MIB, 0, false));
    }

    #[test]
    fn a_holder_that_outgrows_its_room_stays_ahead_of_those_that_wait() {
        let gauge = Gauge::new([MIB, MIB, 4 * MIB]);
        let [mut growing, other] = [MIB; 2].map(|bytes| gauge.try_reserve(bytes).unwrap());
        let mut later = pin!(gauge.reserve(3 * MIB));
        assert!(later.as_mut().now_or_never().is_none());
        assert!(growing.try_grow_to(3 * MIB) && !growing.try_grow_to(4 * MIB));
        let mut again = pin!(gauge.exchange(Some(growing), 4 * MIB));
        assert!(again.as_mut().now_or_never().is_none() && later.as_mut().now_or_never().is_none());
        drop(other);
        assert!(later.as_mut().now_or_never().is_none());
        assert!(again.now_or_never().is_some() && later.now_or_never().is_some());
    }

    #[test]
    fn one_that_gives_up_holds_nothing_and_an_oversized_one_goes_alone() {
        let gauge = Gauge::new([MIB; 3]);
        let taken = gauge.take(MIB);
        assert!(gauge.reserve(MIB).now_or_never().is_none());
        drop(taken);
        let oversized = gauge.try_reserve(5 * MIB);
        assert!(oversized.is_some() && gauge.try_reserve(MIB).is_none());
    }
}
