//! The connections that have not logged in, oldest first.

use std::cell::RefCell;
use std::collections::BTreeSet;

use tenure_host::{Instant, now};

use super::connection::Connection;

/// Each one's id, after the time since which it has not been logged in.
#[derive(Default)]
pub struct AnonymousClients(RefCell<BTreeSet<(Instant, u64)>>);

impl AnonymousClients {
    pub fn oldest(&self) -> Option<(Instant, u64)> {
        self.0.borrow().first().copied()
    }

    pub fn add(&self, connection: &Connection) {
        if connection.anonymous_since.get().is_none() && !connection.is_closed() {
            let since = now();
            connection.anonymous_since.set(Some(since));
            self.0.borrow_mut().insert((since, connection.id));
        }
    }

    pub fn remove(&self, connection: &Connection) {
        if let Some(since) = connection.anonymous_since.take() {
            self.0.borrow_mut().remove(&(since, connection.id));
        }
    }
}
