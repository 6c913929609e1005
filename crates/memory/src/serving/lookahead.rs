//! Has the bytes that a frame's later verbs need on their way from memory while its earlier ones are served.
//!
//! A prefetch stalls until its address is translated, and in a virtual machine that takes longer than the fetch.
//! Translations overlap only if they are asked for close together. So the ends of several ranges are fetched in a
//! burst, well ahead, and the rest of each range shortly before its turn.

use std::ops::Range;

use tenure_verbs::wire::{Request, Verb};

use super::requests::header;
use crate::storage::View;

// In verbs.
const BURST: usize = 8;
const DISTANCE: usize = 2;
/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 2048;

pub struct Lookahead<'a, Find> {
    /// A request's array, and its range if that lies within it.
    find: Find,
    /// The messages whose ranges have not been translated, and not been fetched.
    untranslated: &'a [u8],
    unfetched: &'a [u8],
    steps: usize,
}

impl<'a, Find: Fn(&Request) -> Option<(&'a View, Range<usize>)>> Lookahead<'a, Find> {
    pub fn start(input: &'a [u8], find: Find) -> Self {
        let mut lookahead = Lookahead { find, untranslated: input, unfetched: input, steps: 0 };
        lookahead.translate();
        (0..DISTANCE).for_each(|_| lookahead.fetch());
        lookahead
    }

    /// Called before each verb is served.
    #[inline]
    pub fn step(&mut self) {
        if self.steps.is_multiple_of(BURST) {
            self.translate();
        }
        self.steps += 1;
        self.fetch();
    }

    fn translate(&mut self) {
        let requests = std::iter::from_fn(|| take(&mut self.untranslated)).take(BURST);
        for (view, range) in requests.filter_map(|request| (self.find)(&request)) {
            view.prefetch(range.start..range.end.min(range.start + 1));
            view.prefetch(range.start.max(range.end.saturating_sub(1))..range.end);
        }
    }

    #[inline]
    fn fetch(&mut self) {
        if let Some(request) = take(&mut self.unfetched)
            && request.verb == Verb::Read as u8
            && let Some((view, range)) = (self.find)(&request)
        {
            view.prefetch(range.start..range.end.min(range.start + MOST_PREFETCHED_BYTES));
        }
    }
}

#[inline]
fn take(messages: &mut &[u8]) -> Option<Request> {
    let request = header(messages)?;
    *messages = messages.get(request.message_bytes()..).unwrap_or_default();
    Some(request)
}
