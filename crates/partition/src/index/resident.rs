//! The pages of a checkpoint that are in memory, laid end to end.

use std::ops::Range;

use tenure_cache::{affordable, allocated};

/// Kept in two pieces, cut between pages: the first nearly fills a size that the allocator offers, so only
/// the short second is rounded up. One piece would waste an eighth of the index.
#[derive(Default)]
pub(super) struct Resident {
    first: Box<[u8]>,
    second: Box<[u8]>,
}

impl Resident {
    /// `starts` are the offsets of the pages, from zero.
    pub fn new(mut bytes: Vec<u8>, starts: &[u32]) -> Resident {
        let cut = starts[starts.partition_point(|&start| start as usize <= affordable(bytes.len())) - 1];
        let second = bytes[cut as usize..].into();
        bytes.truncate(cut as usize);
        Resident { first: bytes.into(), second }
    }

    /// The first `length` bytes, with room for `more`. A large index is cut short without being copied.
    pub fn into_start(self, length: usize, more: usize) -> Vec<u8> {
        let mut bytes = Vec::from(self.first);
        bytes.truncate(length);
        bytes.reserve_exact(length + more - bytes.len());
        bytes.extend_from_slice(&self.second[..length - bytes.len()]);
        bytes
    }

    pub fn len(&self) -> usize {
        self.first.len() + self.second.len()
    }

    pub fn rounding_bytes(&self) -> usize {
        allocated(self.first.len()) + allocated(self.second.len()) - self.len()
    }

    /// `None` if the page is not here.
    pub fn page(&self, span: Range<usize>) -> Option<&[u8]> {
        match span.start.checked_sub(self.first.len()) {
            None => self.first.get(span),
            Some(start) => self.second.get(start..start + span.len()),
        }
    }

    /// Appends as much of `span` as is here.
    pub fn copy_into(&self, span: Range<usize>, output: &mut Vec<u8>) {
        for (piece, offset) in [(&self.first, 0), (&self.second, self.first.len())] {
            let within = |at: usize| at.saturating_sub(offset).min(piece.len());
            output.extend_from_slice(&piece[within(span.start)..within(span.end)]);
        }
    }
}
