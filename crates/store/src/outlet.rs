//! Holds back jobs that would make more replies, while those already made have not left the node.
//!
//! The store's user counts its replies, and shuts the gates. Short replies have a gate of their own, so that long ones
//! do not keep them waiting. A job waits at a gate with its [room](crate::room), which bounds what all that wait hold,
//! and what they make once it opens. No reply that is counted needs a gate to open before it can leave.

use std::cell::Cell;

use tenure_host::{Signal, hooks};

use crate::meter::CHEAP_BYTES;

/// A reply up to this long never waits. Whoever submits an operation allows for it.
pub const FREE_REPLY_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Short,
    Long,
}

impl Length {
    /// Of such replies, before their gate is shut.
    #[inline]
    pub const fn most_bytes(self) -> usize {
        match self {
            Length::Short => 32 << 20,
            Length::Long => 48 << 20,
        }
    }

    /// `None` for a reply that is free.
    #[inline]
    pub fn of(bytes: usize) -> Option<Length> {
        (bytes > FREE_REPLY_BYTES).then_some(if bytes > CHEAP_BYTES { Length::Long } else { Length::Short })
    }
}

#[derive(Default)]
struct Gate {
    is_shut: Cell<bool>,
    opened: Signal,
}

#[derive(Default)]
pub struct Outlet([Gate; 2]);

impl Outlet {
    #[inline]
    pub fn set_shut(&self, length: Length, is_shut: bool) {
        let gate = &self.0[length as usize];
        if gate.is_shut.replace(is_shut) && !is_shut {
            gate.opened.notify();
        }
    }

    pub fn is_shut(&self, length: Length) -> bool {
        self.0[length as usize].is_shut.get()
    }

    /// Whether a job that has no room must get some before it holds this much.
    #[inline]
    pub(crate) fn bars(&self, bytes: impl Fn() -> usize) -> bool {
        self.is_shut(Length::Short) && bytes() > FREE_REPLY_BYTES
            || hooks::provoke("store: find the outlet shut")
    }

    pub fn opening(&self, length: Length) -> impl Future<Output = ()> {
        self.0[length as usize].opened.notified()
    }
}
