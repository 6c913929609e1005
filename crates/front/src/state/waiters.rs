//! Blocked clients, by the keys that they wait for.
//!
//! S34: a waiter stands in its keys' queues before it first tries. Whatever may have changed a key wakes the first in each
//! of its queues: news of a write, and any confirmation that such news will come. A waiter that leaves after it has been
//! woken wakes the next. So the last try on a key began after its last change, and found nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Want;
use tenure_host::{Signal, hooks};

pub struct Waiter {
    serial: u64,
    pub keys: Vec<Bytes>,
    want: Want,
    /// If not zero, it has been woken since its last try began, and is to wake this many if it leaves.
    pub owed: Cell<usize>,
    pub woken: Signal,
}

#[derive(Default)]
struct Awaited {
    queues: BTreeMap<Want, BTreeMap<u64, Rc<Waiter>>>,
    /// It is a topic of its partition's feed. It stays one for a while, since a worker soon waits again.
    is_followed: bool,
    was_used: bool,
}

#[derive(Default)]
pub struct Waiters {
    keys: RefCell<BTreeMap<Bytes, Awaited>>,
    serial: Cell<u64>,
    pub count: Cell<usize>,
}

impl Waiters {
    pub fn enter(&self, keys: Vec<Bytes>, want: Want) -> Rc<Waiter> {
        let serial = self.serial.replace(self.serial.get() + 1);
        let waiter = Rc::new(Waiter { serial, keys, want, owed: Cell::new(0), woken: Signal::default() });
        let all = &mut *self.keys.borrow_mut();
        for key in &waiter.keys {
            let queue = all.entry(key.clone()).or_default().queues.entry(waiter.want.clone()).or_default();
            queue.insert(serial, waiter.clone());
        }
        self.count.update(|count| count + 1);
        waiter
    }

    /// Returns whether the key has yet to be made a topic.
    pub fn follow(&self, key: &[u8]) -> bool {
        self.keys.borrow_mut().get_mut(key).is_some_and(|it| !std::mem::replace(&mut it.is_followed, true))
    }

    /// `owed`: as its last try began, unless that found nothing.
    pub fn leave(&self, waiter: &Waiter, owed: usize) {
        let all = &mut *self.keys.borrow_mut();
        for key in &waiter.keys {
            let Some(awaited) = all.get_mut(key) else { continue };
            let Some(queue) = awaited.queues.get_mut(&waiter.want) else { continue };
            queue.remove(&waiter.serial);
            // Each that finds something from here on wakes two, so a burst reaches many waiters in few rounds.
            if waiter.want != Want::Look && !hooks::sabotaged("S34.next") {
                wake(queue, owed.max(waiter.owed.get()), 2);
            }
            if queue.is_empty() {
                awaited.queues.remove(&waiter.want);
            }
            awaited.was_used = true;
            if awaited.queues.is_empty() && !awaited.is_followed {
                all.remove(key);
            }
        }
        self.count.update(|count| count - 1);
    }

    pub fn note_change(&self, key: &[u8]) {
        for (want, queue) in self.keys.borrow().get(key).iter().flat_map(|awaited| &awaited.queues) {
            wake(queue, if *want == Want::Look { usize::MAX } else { 1 }, 1);
        }
    }

    /// Returns the followed keys that nobody has waited for since the last call.
    pub fn forget_idle(&self) -> Vec<Bytes> {
        let is_idle = |_: &Bytes, it: &mut Awaited| it.queues.is_empty() && !std::mem::take(&mut it.was_used);
        self.keys.borrow_mut().extract_if(.., is_idle).map(|(key, _)| key).collect()
    }
}

fn wake(queue: &BTreeMap<u64, Rc<Waiter>>, count: usize, owed: usize) {
    for waiter in queue.values().filter(|waiter| waiter.owed.get() == 0).take(count) {
        waiter.owed.set(owed);
        waiter.woken.notify();
    }
}
