//! Messages between threads.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::{WakeHandle, runtime};

struct Shared<T> {
    messages: Vec<T>,
    /// Present while the receiver waits, so that a busy receiver costs its senders no system call.
    wake_handle: Option<Arc<dyn WakeHandle>>,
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
        let wake_handle = shared.wake_handle.take();
        drop(shared);
        if let Some(wake_handle) = wake_handle {
            wake_handle.ring();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Shared<T>> {
        self.0.lock().expect("no thread panics while it holds a mailbox")
    }
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Mailbox(Postbox(Arc::new(Mutex::new(Shared { messages: Vec::new(), wake_handle: None }))))
    }
}

impl<T> Mailbox<T> {
    pub fn postbox(&self) -> Postbox<T> {
        self.0.clone()
    }

    /// Waits for at least one message, and moves all that have come into `batch`.
    pub async fn receive(&self, batch: &mut Vec<T>) {
        let rung = runtime::with(|core| core.wake_handle.clone());
        rung.until(|| {
            let mut shared = self.0.lock();
            if shared.messages.is_empty() {
                shared.wake_handle = Some(runtime::with(|core| core.host.wake_handle()));
                return false;
            }
            batch.append(&mut shared.messages);
            true
        })
        .await;
    }
}
