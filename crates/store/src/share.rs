//! S110: each caller has a share of the [outlet](crate::outlet), so one whose replies leave slowly shuts it for nobody else.
//!
//! A caller may hold as much as all callers together leave free. So one gets half, and several leave some for the next.
//! A job whose reply finds its share full drops it, and waits for a **promise** of that many bytes. It waits with no
//! [room](crate::room), and a read [outside its lines](crate::lines) if it can.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures_channel::oneshot;
use tenure_host::hooks;

use crate::Length;

/// Where a job waits. One that keeps its keys goes first. It also disregards the promises to those that stood aside,
/// which may have come back behind it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stand {
    InLine,
    Aside,
}

/// Of one [`Length`].
#[derive(Default)]
struct Account {
    made_bytes: Cell<usize>,
    /// For each [`Stand`].
    promised_bytes: [Cell<usize>; 2],
    /// By stand and serial.
    waiting: RefCell<BTreeMap<(Stand, u64), Waiter>>,
}

struct Waiter {
    bytes: usize,
    promise: oneshot::Sender<Promise>,
}

pub struct Share {
    accounts: [Account; 2],
    /// What all callers have made.
    all_bytes: Rc<[Cell<usize>; 2]>,
}

/// Those of one store's callers.
#[derive(Default)]
pub struct Shares(Rc<[Cell<usize>; 2]>);

impl Shares {
    pub fn add(&self) -> Rc<Share> {
        Rc::new(Share { accounts: Default::default(), all_bytes: self.0.clone() })
    }
}

impl Share {
    #[inline]
    pub fn count(&self, length: Length, bytes: usize) {
        self.accounts[length as usize].made_bytes.update(|made| made + bytes);
        self.all_bytes[length as usize].update(|all| all + bytes);
    }

    #[inline]
    pub fn release(self: &Rc<Self>, length: Length, bytes: usize) {
        let less =
            |made: usize| made.checked_sub(bytes).expect("S110: a reply leaves the share that counted it");
        self.accounts[length as usize].made_bytes.update(less);
        self.all_bytes[length as usize].update(less);
        self.keep_promising(length);
    }

    /// Whether other callers may be waiting for keys behind one of its jobs.
    pub fn holds_up_keys(&self) -> bool {
        let is_in_line = |&(stand, _): &(Stand, u64)| stand == Stand::InLine;
        self.accounts.iter().any(|account| account.waiting.borrow().keys().next().is_some_and(is_in_line))
    }

    /// For a reply that has not been made.
    #[inline]
    pub fn is_full(&self, length: Length) -> bool {
        !self.has_room(length, Stand::Aside, 0)
    }

    /// For a reply that has just been made and counted.
    #[inline]
    pub(crate) fn bars(&self, reply_bytes: usize) -> bool {
        Length::of(reply_bytes).is_some_and(|length| !self.has_room(length, Stand::Aside, reply_bytes))
            || hooks::provoke("store: find a share full")
    }

    #[inline]
    fn has_room(&self, length: Length, stand: Stand, own_bytes: usize) -> bool {
        let account = &self.accounts[length as usize];
        let promised: usize = account.promised_bytes[..=stand as usize].iter().map(Cell::get).sum();
        let free = length.most_bytes().saturating_sub(self.all_bytes[length as usize].get() - own_bytes);
        account.made_bytes.get() - own_bytes + promised <= free
    }

    pub(crate) async fn promise(self: Rc<Self>, bytes: usize, stand: Stand, serial: u64) -> Promise {
        let (length, (promise, given)) = (Length::of(bytes).unwrap_or(Length::Short), oneshot::channel());
        self.accounts[length as usize]
            .waiting
            .borrow_mut()
            .insert((stand, serial), Waiter { bytes, promise });
        self.keep_promising(length);
        given.await.expect("a job waits once at a time")
    }

    #[inline]
    fn keep_promising(self: &Rc<Self>, length: Length) {
        let account = &self.accounts[length as usize];
        let next = || {
            let mut waiting = account.waiting.borrow_mut();
            Some(
                waiting.first_entry().filter(|first| self.has_room(length, first.key().0, 0))?.remove_entry(),
            )
        };
        while let Some(((stand, _), Waiter { bytes, promise })) = next() {
            if !promise.is_canceled() {
                account.promised_bytes[stand as usize].update(|promised| promised + bytes);
                _ = promise.send(Promise { share: self.clone(), length, stand, bytes });
            }
        }
    }
}

/// Part of a share, until it is dropped.
pub(crate) struct Promise {
    share: Rc<Share>,
    length: Length,
    stand: Stand,
    bytes: usize,
}

impl Promise {
    /// With some to spare, so that a value that keeps growing is read at last.
    pub fn covers(&self, reply_bytes: usize) -> bool {
        reply_bytes <= 2 * self.bytes
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let account = &self.share.accounts[self.length as usize];
        account.promised_bytes[self.stand as usize].update(|promised| promised - self.bytes);
        self.share.keep_promising(self.length);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    const HALF: usize = Length::Long.most_bytes() / 2;

    #[test]
    fn callers_that_take_all_they_may_leave_room_for_the_next() {
        let shares = Shares::default();
        let taken = [(); 3].map(|()| {
            let share = shares.add();
            (0..)
                .take_while(|_| !share.is_full(Length::Long))
                .map(|_| share.count(Length::Long, 1 << 20))
                .count()
        });
        assert_eq!(taken, [25, 12, 6]);
    }

    #[test]
    fn a_job_that_keeps_its_keys_waits_for_none_that_stood_aside() {
        let share = Shares::default().add();
        share.count(Length::Long, HALF + 1);
        let mut first = pin!(share.clone().promise(3 * HALF, Stand::Aside, 1));
        let mut second = pin!(share.clone().promise(HALF, Stand::Aside, 2));
        assert!(first.as_mut().now_or_never().is_none() && second.as_mut().now_or_never().is_none());
        share.release(Length::Long, HALF + 1);
        let promise = first.now_or_never().unwrap();
        assert!(share.clone().promise(HALF, Stand::InLine, 3).now_or_never().is_some());
        assert!(second.as_mut().now_or_never().is_none());
        drop(promise);
        assert!(second.now_or_never().is_some());
    }
}
