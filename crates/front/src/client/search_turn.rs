//! S184: while memory is short, searches for a hang-up take turns.
//!
//! Side by side they would share the memory out, and none could finish. So one connection may be read ahead however
//! little there is. It keeps the turn until it has worked that off, so the front holds only one such backlog.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use tenure_host::{Instant, now};

use super::Connection;

#[derive(Default)]
pub struct SearchTurn {
    holder: RefCell<Weak<Connection>>,
    pub taken_at: Cell<Instant>,
}

impl SearchTurn {
    pub fn is_with(&self, connection: &Connection) -> bool {
        std::ptr::eq(self.holder.borrow().as_ptr(), connection)
    }

    pub fn take_if_free(&self, connection: &Rc<Connection>) {
        let needs_it = |it: Rc<Connection>| it.awaits_hang_up() || it.input.borrow().has_read_ahead();
        if !self.holder.borrow().upgrade().is_some_and(needs_it) {
            self.holder.replace(Rc::downgrade(connection));
            self.taken_at.set(now());
        }
    }
}
