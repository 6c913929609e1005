//! Has the bytes that a frame's later verbs need on their way from memory while its earlier ones are served.
//!
//! A prefetch stalls until its address is translated, and in a virtual machine that takes longer than the fetch.
//! Translations overlap only if they are asked for close together. So the ends of several ranges are fetched in a
//! burst, well ahead, and the rest of each range shortly before its turn.

use std::ops::Range;

use tenure_verbs::wire::{Request, Verb};

use super::requests::header;
use crate::storage::Storage;

// In verbs.
const BURST: usize = 8;
const DISTANCE: usize = 2;
/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 2048;

pub struct Lookahead<'a> {
    storage: &'a Storage,
    /// The messages whose ranges have not been translated, and not been fetched.
    untranslated: &'a [u8],
    unfetched: &'a [u8],
    steps: usize,
}

impl<'a> Lookahead<'a> {
    pub fn start(storage: &'a Storage, input: &'a [u8]) -> Lookahead<'a> {
        let mut lookahead = Lookahead { storage, untranslated: input, unfetched: input, steps: 0 };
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
        let image = self.storage.image();
        for (_, range) in std::iter::from_fn(|| take(self.storage, &mut self.untranslated)).take(BURST) {
            image.prefetch(range.start..range.end.min(range.start + 1));
            image.prefetch(range.start.max(range.end.saturating_sub(1))..range.end);
        }
    }

    #[inline]
    fn fetch(&mut self) {
        if let Some((request, range)) = take(self.storage, &mut self.unfetched)
            && request.verb == Verb::Read as u16
        {
            self.storage.image().prefetch(range.start..range.end.min(range.start + MOST_PREFETCHED_BYTES));
        }
    }
}

/// The next message, with its range, which is empty if it lies outside the array.
#[inline]
fn take(storage: &Storage, messages: &mut &[u8]) -> Option<(Request, Range<usize>)> {
    let request = header(messages)?;
    *messages = messages.get(request.message_bytes()..).unwrap_or_default();
    Some((request, storage.range(request.address.get(), request.length.get()).unwrap_or_default()))
}
