//! Waiting for a condition that another task of the same runtime makes true.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};

#[derive(Default)]
pub struct Signal {
    waiting: RefCell<Vec<Waker>>,
    notifications: Cell<u64>,
}

impl Signal {
    /// Wakes every task that is waiting.
    pub fn notify(&self) {
        self.notifications.set(self.notifications.get() + 1);
        self.waiting.borrow_mut().drain(..).for_each(Waker::wake);
    }

    /// Resolves once `condition` holds. It is tested at once, and after each notification.
    pub fn until(&self, mut condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            if condition() {
                return Poll::Ready(());
            }
            let mut waiting = self.waiting.borrow_mut();
            if !waiting.iter().any(|waker| waker.will_wake(context.waker())) {
                waiting.push(context.waker().clone());
            }
            Poll::Pending
        })
    }

    /// Resolves at the first notification after this call.
    pub fn notified(&self) -> impl Future<Output = ()> {
        let seen = self.notifications.get();
        self.until(move || self.notifications.get() != seen)
    }
}
