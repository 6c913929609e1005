//! Work that must keep its order, though it may take many turns.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::Pin;
use std::rc::Rc;

use crate::{Signal, TimeSlice, spawn};

/// Each chore ends before the next begins.
#[derive(Default)]
pub struct Chores {
    time_slice: Rc<TimeSlice>,
    waiting: RefCell<VecDeque<Pin<Box<dyn Future<Output = ()>>>>>,
    added: Cell<u64>,
    done: Cell<u64>,
    progressed: Signal,
}

impl Chores {
    /// They pause between chores when the time slice is over. A long chore must also pause by itself.
    pub fn new(time_slice: Rc<TimeSlice>) -> Rc<Chores> {
        let (waiting, added, done, progressed) = Default::default();
        Rc::new(Chores { time_slice, waiting, added, done, progressed })
    }

    pub fn add(self: &Rc<Self>, chore: impl Future<Output = ()> + 'static) {
        self.waiting.borrow_mut().push_back(Box::pin(chore));
        if self.added.replace(self.added.get() + 1) == self.done.get() {
            spawn(self.clone().work_off());
        }
    }

    /// Until those that have been added by now are done.
    pub async fn catch_up(&self) {
        let added = self.added.get();
        self.progressed.until(|| self.done.get() >= added).await;
    }

    async fn work_off(self: Rc<Self>) {
        for chore in std::iter::from_fn(|| self.waiting.borrow_mut().pop_front()) {
            self.time_slice.pace().await;
            chore.await;
            self.done.update(|done| done + 1);
            self.progressed.notify();
        }
        self.waiting.take();
    }
}
