//! Long answers to a caller wait here, until it has taken those before.
//!
//! S16: an answer overtakes none of its own session. If the channel then broke, a read would be sent again, and see
//! a later write that had been answered.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tenure_orders::Answer;
use tenure_orders::link::{WINDOW_BYTES, long_bytes};

use crate::replies::ReplyCharge;

pub struct Unsent {
    pub id: u32,
    pub session: u64,
    pub answer: Answer,
    pub charge: Option<ReplyCharge>,
}

impl Unsent {
    #[inline]
    fn long_bytes(&self) -> usize {
        self.charge.as_ref().map_or(0, |charge| long_bytes(charge.bytes()))
    }
}

#[derive(Default)]
pub struct Window {
    untaken_bytes: usize,
    held: VecDeque<Unsent>,
    /// How many of those each session has.
    sessions: FxHashMap<u64, usize>,
    /// This end has stopped reading, so it would not hear that any were taken.
    pub is_lifted: bool,
}

impl Window {
    /// Gives the answer back if it need not queue.
    #[inline]
    pub fn hold(&mut self, unsent: Unsent) -> Option<Unsent> {
        if unsent.long_bytes() == 0 && !self.sessions.contains_key(&unsent.session) {
            return Some(unsent);
        }
        *self.sessions.entry(unsent.session).or_default() += 1;
        self.held.push_back(unsent);
        None
    }

    /// The next answer that may be sent.
    pub fn release(&mut self) -> Option<Unsent> {
        let has_room = self.is_lifted || self.untaken_bytes < WINDOW_BYTES;
        let unsent = self.held.pop_front_if(|first| has_room || first.long_bytes() == 0)?;
        self.untaken_bytes += unsent.long_bytes();
        if let Entry::Occupied(mut count) = self.sessions.entry(unsent.session) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(unsent)
    }

    pub fn note_taken(&mut self, bytes: usize) {
        self.untaken_bytes = self.untaken_bytes.saturating_sub(bytes);
    }

    #[inline]
    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replies::Replies;

    #[test]
    fn only_short_answers_of_other_sessions_pass_a_full_window() {
        let (replies, mut window) = (Replies::new(Default::default()).add_caller(), Window::default());
        let unsent = |id, session, bytes| Unsent {
            id,
            session,
            answer: Answer::Unknown,
            charge: replies.charge_for(replies.count(bytes) as usize),
        };
        let released =
            |window: &mut Window| Vec::from_iter(std::iter::from_fn(|| Some(window.release()?.id)));
        for (id, session, bytes) in
            [(0, 1, WINDOW_BYTES), (1, 2, WINDOW_BYTES), (2, 2, 5), (3, 3, WINDOW_BYTES)]
        {
            assert!(window.hold(unsent(id, session, bytes)).is_none());
        }
        assert_eq!(released(&mut window), [0]);
        assert!(window.hold(unsent(4, 1, 2000)).is_some());
        window.note_taken(WINDOW_BYTES);
        assert_eq!(released(&mut window), [1, 2]);
        window.is_lifted = true;
        assert_eq!(released(&mut window), [3]);
    }
}
