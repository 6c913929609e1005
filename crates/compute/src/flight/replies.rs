//! Counts the replies that have not left the node, and shuts the store's outlet while there are too many.

use std::cell::Cell;
use std::rc::Rc;

use tenure_host::Signal;
use tenure_store::{Length, Outlet};

/// Of long replies, together with all that clients are reading.
const LONG_BYTES: usize = 48 << 20;
const SHORT_BYTES: usize = 32 << 20;
/// Long replies alone seldom get this far.
const SEVERE_BYTES: usize = 96 << 20;
/// Beyond this, a connection with long replies gets one at a time. Those that are made out of order cannot leave.
const EXPECTED_BYTES: usize = 48 << 20;

/// Of one node's clients, with replies that they are reading.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Congestion {
    #[default]
    None,
    /// Long replies wait.
    Mild,
    /// Short ones too.
    Severe,
}

impl Congestion {
    pub fn holds_back(self, length: Length) -> bool {
        self >= if length == Length::Long { Congestion::Mild } else { Congestion::Severe }
    }
}

pub struct Replies {
    outlet: Rc<Outlet>,
    /// For each [`Length`]: in the store, or waiting to be written to another node.
    made_bytes: [Cell<usize>; 2],
    /// Ready to be written to clients that keep reading.
    draining_bytes: Cell<usize>,
    /// What clients' unanswered requests are likely to bring.
    expected_bytes: Cell<usize>,
    pub congestion_changed: Signal,
}

impl Replies {
    pub fn new(outlet: Rc<Outlet>) -> Rc<Replies> {
        let (made_bytes, draining_bytes, expected_bytes, congestion_changed) = Default::default();
        Rc::new(Replies { outlet, made_bytes, draining_bytes, expected_bytes, congestion_changed })
    }

    #[inline]
    pub fn made_bytes(&self) -> usize {
        self.made_bytes[0].get() + self.made_bytes[1].get()
    }

    pub fn draining_bytes(&self) -> usize {
        self.draining_bytes.get()
    }

    pub fn congestion(&self) -> Congestion {
        match self.draining_bytes.get() {
            ..LONG_BYTES => Congestion::None,
            LONG_BYTES..SEVERE_BYTES => Congestion::Mild,
            _ => Congestion::Severe,
        }
    }

    /// `None` for a reply that is too short to be counted.
    #[inline]
    pub fn charge(self: &Rc<Self>, bytes: usize) -> Option<ReplyCharge> {
        self.made_bytes[Length::of(bytes)? as usize].update(|made| made + bytes);
        self.set_gates();
        Some(ReplyCharge { replies: self.clone(), bytes })
    }

    /// Of one connection.
    pub fn note_draining(&self, before: usize, now: usize) {
        let congestion = self.congestion();
        self.draining_bytes.update(|all| all + now - before);
        self.set_gates();
        if self.congestion() != congestion {
            self.congestion_changed.notify();
        }
    }

    #[inline]
    pub fn note_expected(&self, before: usize, now: usize) {
        self.expected_bytes.update(|all| all + now - before);
    }

    #[inline]
    pub fn expects_many(&self) -> bool {
        self.expected_bytes.get() >= EXPECTED_BYTES
    }

    fn set_gates(&self) {
        let made = |length| self.made_bytes[length as usize].get();
        let has_many_long = made(Length::Long) + self.draining_bytes.get() >= LONG_BYTES;
        self.outlet.set_shut(Length::Long, has_many_long);
        let has_many_short = made(Length::Short) >= SHORT_BYTES
            || made(Length::Short) + self.draining_bytes.get() >= SEVERE_BYTES;
        self.outlet.set_shut(Length::Short, has_many_short);
    }
}

/// Counts one reply, until it is dropped.
pub struct ReplyCharge {
    replies: Rc<Replies>,
    bytes: usize,
}

impl ReplyCharge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for ReplyCharge {
    fn drop(&mut self) {
        let length = Length::of(self.bytes).expect("a free reply has no charge");
        self.replies.made_bytes[length as usize].update(|made| made - self.bytes);
        self.replies.set_gates();
    }
}
