//! Waiting for a condition that another task of the same runtime makes true.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Poll, Waker};

#[derive(Default)]
pub struct Signal {
    /// One that came when none was waiting. Most signals never have another.
    oldest: RefCell<Option<(u64, Waker)>>,
    /// By order of arrival. Thousands can wait for one memory node, so none may have to look at the others.
    waiting: RefCell<BTreeMap<u64, Waker>>,
    arrivals: Cell<u64>,
    notifications: Cell<u64>,
}

impl Signal {
    /// Wakes every task that is waiting, oldest first.
    #[inline]
    pub fn notify(&self) {
        self.notifications.set(self.notifications.get() + 1);
        if let Some((_, waker)) = self.oldest.take() {
            waker.wake();
        }
        if !self.waiting.borrow().is_empty() {
            self.wake_the_rest();
        }
    }

    fn wake_the_rest(&self) {
        let mut waiting = self.waiting.borrow_mut();
        while let Some((_, waker)) = waiting.pop_first() {
            waker.wake();
        }
    }

    /// Resolves once `condition` holds. It is tested at once, and after each notification.
    pub fn until(&self, mut condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
        let mut place = Place { signal: self, arrival: None };
        poll_fn(move |context| {
            if condition() {
                return Poll::Ready(());
            }
            place.keep(context.waker());
            Poll::Pending
        })
    }

    /// Resolves at the first notification after this call.
    pub fn notified(&self) -> impl Future<Output = ()> {
        let seen = self.notifications.get();
        self.until(move || self.notifications.get() != seen)
    }
}

/// One future's entry among the waiting. A notification removes it, and so does dropping the future.
struct Place<'a> {
    signal: &'a Signal,
    arrival: Option<u64>,
}

impl Place<'_> {
    fn keep(&mut self, waker: &Waker) {
        let Signal { oldest, waiting, arrivals, .. } = self.signal;
        let (oldest, waiting) = (&mut *oldest.borrow_mut(), &mut *waiting.borrow_mut());
        let kept = match oldest {
            Some((arrival, kept)) if Some(*arrival) == self.arrival => Some(kept),
            _ => self.arrival.and_then(|arrival| waiting.get_mut(&arrival)),
        };
        if let Some(kept) = kept {
            return kept.clone_from(waker);
        }
        let arrival = *self.arrival.insert(arrivals.replace(arrivals.get() + 1));
        if oldest.is_none() && waiting.is_empty() {
            *oldest = Some((arrival, waker.clone()));
        } else {
            waiting.insert(arrival, waker.clone());
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Some(arrival) = self.arrival else { return };
        self.signal.oldest.borrow_mut().take_if(|(oldest, _)| *oldest == arrival);
        let mut waiting = self.signal.waiting.borrow_mut();
        if !waiting.is_empty() {
            waiting.remove(&arrival);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::rc::Rc;
    use std::task::Context;

    use super::*;
    use crate::os::block_on;
    use crate::{next_turn, spawn};

    /// Enough that a search of the others by each would take minutes.
    const CROWD: usize = 500_000;

    #[test]
    fn a_crowd_is_woken_once_each_in_the_order_that_it_came() {
        let test = async {
            let shared = Rc::new((Signal::default(), RefCell::new(Vec::new())));
            for task in 0..CROWD {
                let shared = shared.clone();
                spawn(async move {
                    shared.0.notified().await;
                    shared.1.borrow_mut().push(task);
                });
            }
            next_turn().await;
            shared.0.notify();
            next_turn().await;
            shared.1.take()
        };
        assert!(block_on(test).unwrap().into_iter().eq(0..CROWD));
    }

    #[test]
    fn a_waiter_has_one_entry_however_often_it_is_polled_and_none_once_it_gives_up() {
        let signal = Signal::default();
        {
            let mut waiters = [pin!(signal.notified()), pin!(signal.notified())];
            for which in [0, 1, 1, 0, 1] {
                assert!(waiters[which].as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            }
            assert!(signal.oldest.borrow().is_some() && signal.waiting.borrow().len() == 1);
        }
        assert!(signal.oldest.borrow().is_none() && signal.waiting.borrow().is_empty());
    }
}
