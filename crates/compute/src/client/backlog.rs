//! What is known of a client that sends faster than its requests are taken. `serving::backlog` acts on it.

use std::cell::Cell;

/// Many clients send a whole pipeline before they read a reply. They would deadlock against a server that
/// stopped reading, so this much is read from any client that is behind with its replies...
pub const READ_AHEAD_BYTES: usize = 32 << 20;
/// ...and this much from one that takes none for a while.
pub const STUCK_READ_AHEAD_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Search {
    /// The node reads faster than a client sends, so gaps say nothing yet.
    Draining,
    Listening,
}

#[derive(Default)]
pub struct Backlog {
    /// An old refusal is still being passed on.
    pub wants_pause: Cell<bool>,
    pub search: Cell<Option<Search>>,
    /// What had been received when the last search ended.
    pub searched_bytes: Cell<u64>,
    pub is_checked_for_deadlock: Cell<bool>,
    pub is_stuck: Cell<bool>,
}

impl Backlog {
    #[inline]
    pub fn is_searched(&self) -> bool {
        self.search.get().is_some()
    }

    pub fn read_ahead_bytes(&self) -> usize {
        if self.is_stuck.get() { STUCK_READ_AHEAD_BYTES } else { READ_AHEAD_BYTES }
    }
}
