//! Operations of unknown outcome, until `routing::doubts` takes them.

use std::cell::RefCell;

use tenure_host::Signal;

use crate::operation::{Operation, Operations};

#[derive(Default)]
pub struct Doubts {
    operations: RefCell<Operations>,
    added: Signal,
}

impl Doubts {
    pub fn add(&self, operation: Box<Operation>) {
        self.operations.borrow_mut().push(operation);
        self.added.notify();
    }

    pub async fn take(&self) -> Operations {
        self.added.until(|| !self.operations.borrow().is_empty()).await;
        self.operations.take()
    }
}
