//! A front's [`Door`], and the connections that wait at it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use tenure_host::{Signal, latest_reading};

use crate::client::Connection;
use crate::door::{Door, Outcome};
use crate::latency::Timing;

/// M21: after this many turns in a row for the newest, the oldest has one.
const MOST_PASSES: usize = 7;

#[derive(Default)]
pub struct Entrance {
    pub door: RefCell<Door>,
    waiting: RefCell<VecDeque<Rc<Connection>>>,
    /// One for each client that has lately given up here.
    turns_for_newest: Cell<usize>,
    passes: Cell<usize>,
    /// A connection has begun to wait, or there may be room for one.
    pub changed: Signal,
}

impl Entrance {
    pub fn is_empty(&self) -> bool {
        self.waiting.borrow().is_empty()
    }

    pub fn room(&self) -> usize {
        self.door.borrow_mut().room(latest_reading())
    }

    #[inline]
    pub fn note_taken(&self, connection: &Connection, count: usize) {
        connection.admission.uses_keys.set(true);
        self.door.borrow_mut().note_taken(count);
    }

    #[inline]
    pub fn note_answer(&self, connection: &Connection, timing: Timing, is_refused: bool) {
        let door = &mut *self.door.borrow_mut();
        let outcome = if is_refused {
            Outcome::Refused
        } else if !connection.has_hung_up() {
            Outcome::Served
        } else {
            if !connection.admission.has_wasted.replace(true) {
                door.note_leaver();
            }
            Outcome::Wasted
        };
        door.note_answer(timing.began(), latest_reading(), outcome);
        if door.is_narrowed() && !self.is_empty() {
            self.changed.notify();
        }
    }

    pub fn add(&self, connection: &Rc<Connection>) {
        self.door.borrow_mut().note_needed(latest_reading());
        if !connection.admission.is_waiting.replace(true) {
            self.waiting.borrow_mut().push_back(connection.clone());
            self.changed.notify();
        }
    }

    pub fn note_given_up(&self) {
        self.door.borrow_mut().note_needed(latest_reading());
        self.turns_for_newest.update(|turns| MOST_PASSES.min(turns + 1));
    }

    /// M21: while clients give up here, the oldest is about to, and would be gone before its answer came.
    pub fn next(&self) -> Option<Rc<Connection>> {
        let mut waiting = self.waiting.borrow_mut();
        let is_for_newest = self.turns_for_newest.get() > 0 && self.passes.get() < MOST_PASSES;
        let connection = if is_for_newest { waiting.pop_back() } else { waiting.pop_front() }?;
        connection.admission.is_waiting.set(false);
        if !connection.is_ending() {
            self.turns_for_newest.update(|turns| turns - usize::from(is_for_newest));
            self.passes.update(|passes| if is_for_newest { passes + 1 } else { 0 });
        }
        Some(connection)
    }
}
