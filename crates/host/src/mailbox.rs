//! Messages between threads.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Doorbell, runtime};

struct Shared<T> {
    messages: Vec<T>,
    /// Present while the receiver waits, so that a busy receiver costs its senders no system call.
    doorbell: Option<Arc<dyn Doorbell>>,
}

/// The sending end, for any thread. The queue has no bound: senders limit what they have outstanding.
pub struct Postbox<T>(Arc<Mutex<Shared<T>>>);

/// The receiving end. It can be made on one thread and used on another.
pub struct Mailbox<T>(Postbox<T>);

impl<T> Clone for Postbox<T> {
    fn clone(&self) -> Self {
        Postbox(self.0.clone())
    }
}

impl<T> Postbox<T> {
    pub fn send(&self, messages: impl IntoIterator<Item = T>) {
        let mut shared = self.lock();
        shared.messages.extend(messages);
        let doorbell = shared.doorbell.take();
        drop(shared);
        if let Some(doorbell) = doorbell {
            doorbell.ring();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Shared<T>> {
        self.0.lock().expect("no thread panics while it holds a mailbox")
    }
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Mailbox(Postbox(Arc::new(Mutex::new(Shared { messages: Vec::new(), doorbell: None }))))
    }
}

impl<T> Mailbox<T> {
    pub fn postbox(&self) -> Postbox<T> {
        self.0.clone()
    }

    /// Waits for at least one message, and moves all that have come into `batch`.
    pub async fn receive(&self, batch: &mut Vec<T>) {
        let rung = runtime::with(|core| core.doorbell.clone());
        rung.until(|| {
            let mut shared = self.0.lock();
            if shared.messages.is_empty() {
                shared.doorbell = Some(runtime::with(|core| core.host.doorbell()));
                return false;
            }
            batch.append(&mut shared.messages);
            true
        })
        .await;
    }
}
