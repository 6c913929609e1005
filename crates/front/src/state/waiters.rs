//! Blocked clients, by the keys that they wait for.
//!
//! S34: a waiter stands in its keys' queues before it first tries. Whatever may have changed a key wakes the first in each
//! of its queues: news of a write, and any confirmation that such news will come. A waiter that leaves after it has been
//! woken wakes the next. So the last try on a key began after its last change, and found nothing.
//!
//! S95: nobody is woken while an earlier waiter of its queue is trying, since a push between their tries would serve the
//! later one. For the same reason, one that is woken for one key lets earlier waiters finish their tries on its others.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Want;
use tenure_host::{Signal, hooks};

use crate::client::Ticket;

/// Each try takes a round trip to the pool. So for each this many that are served in a row, one more is woken at a time.
const SERVED_PER_COMPANION: usize = 32;

pub struct Waiter {
    serial: u64,
    pub keys: BTreeSet<Bytes>,
    want: Want,
    /// Since its last try began.
    pub is_woken: Cell<bool>,
    /// An earlier waiter has found one of its keys out of reach for too long.
    pub refusal: RefCell<Option<Bytes>>,
    pub woken: Signal,
}

#[derive(Default)]
struct Queue {
    waiters: BTreeMap<u64, Rc<Waiter>>,
    /// Those that were woken together, and have neither found nothing nor left since.
    trying: BTreeSet<u64>,
    /// Somebody is to try after those.
    is_due: bool,
    served_in_a_row: usize,
}

impl Queue {
    fn wake_if_due(&mut self, want: &Want) {
        if self.trying.is_empty() && std::mem::take(&mut self.is_due) {
            let count = if *want == Want::Look {
                usize::MAX
            } else {
                1 + self.served_in_a_row / SERVED_PER_COMPANION
            };
            for (&serial, waiter) in self.waiters.iter().take(count) {
                self.trying.insert(serial);
                waiter.is_woken.set(true);
                waiter.woken.notify();
            }
        }
    }
}

#[derive(Default)]
struct Awaited {
    queues: BTreeMap<Want, Queue>,
    /// It is a topic of its partition's feed. It stays one for a while, since a worker soon waits again.
    is_followed: bool,
    was_used: bool,
}

#[derive(Default)]
pub struct Waiters {
    keys: RefCell<BTreeMap<Bytes, Awaited>>,
    serial: Cell<u64>,
    pub count: Cell<usize>,
    try_ended: Signal,
    /// Where each blocked connection's reply is to go. A message takes that place, and reserves another.
    pub places: RefCell<BTreeMap<u64, Ticket>>,
}

impl Waiters {
    pub fn enter(&self, keys: BTreeSet<Bytes>, want: Want) -> Rc<Waiter> {
        let serial = self.serial.replace(self.serial.get() + 1);
        let waiter = Rc::new(Waiter {
            serial,
            keys,
            want,
            is_woken: Cell::new(false),
            refusal: None.into(),
            woken: Signal::default(),
        });
        let all = &mut *self.keys.borrow_mut();
        for key in &waiter.keys {
            let queue = all.entry(key.clone()).or_default().queues.entry(waiter.want.clone()).or_default();
            queue.waiters.insert(serial, waiter.clone());
        }
        self.count.update(|count| count + 1);
        waiter
    }

    /// Returns whether the key has yet to be made a topic.
    pub fn follow(&self, key: &[u8]) -> bool {
        self.keys.borrow_mut().get_mut(key).is_some_and(|it| !std::mem::replace(&mut it.is_followed, true))
    }

    /// S95: those behind it do not try, so its outage is theirs too.
    pub fn refuse_queues_of(&self, waiter: &Waiter, refusal: &Bytes) {
        let all = self.keys.borrow();
        for other in waiter.keys.iter().flat_map(|key| all[key].queues[&waiter.want].waiters.values()) {
            other.refusal.replace(Some(refusal.clone()));
        }
    }

    /// S95.
    pub async fn await_earlier_tries(&self, waiter: &Waiter) {
        let is_behind = |key| {
            let trying = &self.keys.borrow()[key].queues[&waiter.want].trying;
            !trying.contains(&waiter.serial) && trying.first().is_some_and(|&first| first < waiter.serial)
        };
        self.try_ended.until(|| !waiter.keys.iter().any(is_behind)).await;
    }

    pub fn note_nothing_found(&self, waiter: &Waiter) {
        self.try_ended.notify();
        waiter.refusal.take();
        if waiter.is_woken.get() {
            return;
        }
        let all = &mut *self.keys.borrow_mut();
        for key in &waiter.keys {
            let queue =
                all.get_mut(key).and_then(|it| it.queues.get_mut(&waiter.want)).expect("it stands there");
            if queue.trying.remove(&waiter.serial) {
                queue.served_in_a_row = 0;
                queue.wake_if_due(&waiter.want);
            }
        }
    }

    pub fn leave(&self, waiter: &Waiter) {
        let all = &mut *self.keys.borrow_mut();
        for key in &waiter.keys {
            let Some(awaited) = all.get_mut(key) else { continue };
            let Some(queue) = awaited.queues.get_mut(&waiter.want) else { continue };
            queue.waiters.remove(&waiter.serial);
            if queue.trying.remove(&waiter.serial) {
                queue.is_due |= waiter.want != Want::Look && !hooks::sabotaged("S34.next");
                queue.served_in_a_row += 1;
                queue.wake_if_due(&waiter.want);
            }
            if queue.waiters.is_empty() {
                awaited.queues.remove(&waiter.want);
            }
            awaited.was_used = true;
            if awaited.queues.is_empty() && !awaited.is_followed {
                all.remove(key);
            }
        }
        self.count.update(|count| count - 1);
        self.try_ended.notify();
    }

    pub fn note_change(&self, key: &[u8]) {
        for (want, queue) in self.keys.borrow_mut().get_mut(key).into_iter().flat_map(|it| &mut it.queues) {
            queue.is_due = true;
            queue.wake_if_due(want);
        }
    }

    /// Returns the followed keys that nobody has waited for since the last call.
    pub fn forget_idle(&self) -> Vec<Bytes> {
        let is_idle = |_: &Bytes, it: &mut Awaited| it.queues.is_empty() && !std::mem::take(&mut it.was_used);
        self.keys.borrow_mut().extract_if(.., is_idle).map(|(key, _)| key).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue_of(length: usize) -> (Waiters, Vec<Rc<Waiter>>) {
        let all = Waiters::default();
        let queue = (0..length).map(|_| all.enter(["jobs".into()].into(), Want::Element)).collect();
        (all, queue)
    }

    /// Returns the places of those that begin a try.
    fn let_try(queue: &[Rc<Waiter>]) -> Vec<usize> {
        (0..queue.len()).filter(|&at| queue[at].is_woken.take()).collect()
    }

    #[test]
    fn a_change_during_a_try_is_for_the_same_waiter() {
        let (all, queue) = queue_of(2);
        all.note_change(b"jobs");
        assert_eq!(let_try(&queue), [0]);
        all.note_change(b"jobs");
        assert!(let_try(&queue).is_empty());
        all.note_nothing_found(&queue[0]);
        assert_eq!(let_try(&queue), [0]);
        all.leave(&queue[0]);
        assert_eq!(let_try(&queue), [1]);
    }

    #[test]
    fn a_burst_serves_thousands_in_order_and_in_few_rounds() {
        let ((all, queue), mut served) = (queue_of(6000), Vec::new());
        all.note_change(b"jobs");
        for _ in 0..200 {
            let woken = let_try(&queue);
            woken.iter().for_each(|&at| all.leave(&queue[at]));
            served.extend(woken);
        }
        assert!(served.into_iter().eq(0..queue.len()));
    }
}
