//! The memory that all of a worker's costly jobs may hold together.
//!
//! Middling jobs share one room. Large ones have another in turn, so that they do not keep the rest waiting.
//! Nobody waits for room while holding any, so there is no deadlock.
//!
//! A job that has run for long also needs a permit for its room, which it waits for first. There are fewer permits
//! than room, so however many such jobs there are, they keep no short one waiting for more than one of them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_host::Signal;

use crate::meter::{BUDGET_BYTES, CHEAP_BYTES};

/// For jobs that need room only because the [outlet](crate::outlet) is shut.
const SMALL_BYTES: usize = 8 << 20;
const SHARED_BYTES: usize = 48 << 20;
/// Enough to read and rewrite the largest value.
const MIDDLING_BYTES: usize = 16 << 20;

pub(crate) struct Rooms {
    small: Rc<Room>,
    shared: Rc<Room>,
    large: Rc<Room>,
}

impl Default for Rooms {
    fn default() -> Rooms {
        Rooms {
            small: Room::new(SMALL_BYTES),
            shared: Room::new(SHARED_BYTES),
            large: Room::new(BUDGET_BYTES),
        }
    }
}

impl Rooms {
    pub fn permits() -> Rooms {
        Rooms { shared: Room::new(SHARED_BYTES - MIDDLING_BYTES), ..Rooms::default() }
    }

    /// Makes `charge` cover `bytes`, if that needs no wait.
    pub fn try_cover(&self, charge: &mut Option<Charge>, bytes: usize) -> bool {
        let (room, bytes) = self.fitting(bytes);
        let here = charge.as_mut().filter(|charge| Rc::ptr_eq(&charge.room, room));
        let more = bytes.saturating_sub(here.as_ref().map_or(0, |charge| charge.bytes));
        if room.free.get() < more || !room.waiting.borrow().is_empty() {
            return false;
        }
        let mut taken = room.take(more);
        match here {
            Some(charge) => charge.bytes += std::mem::take(&mut taken.bytes),
            None => *charge = Some(taken),
        }
        true
    }

    /// The job with the lowest `serial` goes first. A client's later replies would otherwise pile up behind an earlier one.
    pub async fn cover(&self, bytes: usize, serial: u64) -> Charge {
        let (room, bytes) = self.fitting(bytes);
        room.arrivals.update(|count| count + 1);
        let place = Place { room, number: (serial, room.arrivals.get()) };
        let changed = Rc::new(Signal::default());
        room.waiting.borrow_mut().insert(place.number, changed.clone());
        let is_first = || room.waiting.borrow().keys().next() == Some(&place.number);
        changed.until(|| is_first() && room.free.get() >= bytes).await;
        room.take(bytes)
    }

    /// With some to spare, so that a job that grows seldom has to ask again.
    fn fitting(&self, bytes: usize) -> (&Rc<Room>, usize) {
        match bytes {
            _ if bytes <= CHEAP_BYTES => (&self.small, bytes + bytes / 2),
            ..=MIDDLING_BYTES => (&self.shared, (bytes + bytes / 2).min(MIDDLING_BYTES)),
            _ => (&self.large, BUDGET_BYTES),
        }
    }
}

#[derive(Default)]
struct Room {
    free: Cell<usize>,
    waiting: RefCell<BTreeMap<(u64, u64), Rc<Signal>>>,
    arrivals: Cell<u64>,
}

impl Room {
    fn new(bytes: usize) -> Rc<Room> {
        Rc::new(Room { free: bytes.into(), ..Room::default() })
    }

    fn wake_first(&self) {
        self.waiting.borrow().values().next().inspect(|changed| changed.notify());
    }

    fn take(self: &Rc<Self>, bytes: usize) -> Charge {
        self.free.update(|free| free - bytes);
        Charge { room: self.clone(), bytes }
    }
}

/// Whether its job goes on or gives up, the next one looks for room.
struct Place<'a> {
    room: &'a Room,
    number: (u64, u64),
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.room.waiting.borrow_mut().remove(&self.number);
        self.room.wake_first();
    }
}

/// Part of a room, until it is dropped.
pub(crate) struct Charge {
    room: Rc<Room>,
    bytes: usize,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let freed = self.bytes.saturating_sub(bytes);
        if freed > 0 {
            self.bytes -= freed;
            self.room.free.update(|free| free + freed);
            self.room.wake_first();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_large_job_waits_only_for_another_and_nobody_overtakes_a_waiter() {
        let (rooms, mut large, mut middling) = (Rooms::default(), None, [None, None, None]);
        assert!(
            rooms.try_cover(&mut large, MIDDLING_BYTES) && rooms.try_cover(&mut large, MIDDLING_BYTES + 1)
        );
        assert!(!rooms.try_cover(&mut None, MIDDLING_BYTES + 1));
        assert!(middling.iter_mut().all(|charge| rooms.try_cover(charge, MIDDLING_BYTES)));

        let mut waiter = pin!(rooms.cover(MIDDLING_BYTES, 0));
        assert!(waiter.as_mut().now_or_never().is_none());
        middling[0].as_mut().unwrap().shrink_to(1);
        assert!(
            !rooms.try_cover(&mut None, 1 << 20)
                && rooms.try_cover(&mut None, 1)
                && waiter.as_mut().now_or_never().is_none()
        );
        middling[0] = None;
        assert!(waiter.now_or_never().is_some() && rooms.try_cover(&mut None, 1 << 20));
    }
}
