//! The bytes of a segment: entries and holes, end to end, each a multiple of four bytes long.
//!
//! ```text
//! entry: | tag:28 deadline?:1 _:2 0:1 | owner:32 | value length:24 kind:8 | key length:16 count:8 epoch:8 |
//!        | key | value | deadline:64, if it has one | padding |
//! hole:  | span:31 1:1 | unused |
//! ```

use super::Cached;
use super::frequency::aged;
use super::table::{Name, TAG_BITS};

pub(super) const ALIGNMENT: usize = 4;
pub(super) const HEADER_BYTES: usize = 16;
const DEADLINE_BYTES: usize = size_of::<u64>();
const HOLE: u32 = 1 << 31;
const HAS_DEADLINE: u32 = 1 << TAG_BITS;
const LONGEST_VALUE: usize = (1 << 24) - 1;
const KIND_OFFSET: usize = 11;
const COUNT_OFFSET: usize = 14;
const EPOCH_OFFSET: usize = 15;

/// An entry that is about to be written.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub name: Name,
    pub key: &'a [u8],
    pub cached: Cached<'a>,
    /// Recent reads of the key.
    pub count: u8,
}

impl Candidate<'_> {
    pub fn is_encodable(&self) -> bool {
        self.key.len() <= u16::MAX.into() && self.cached.value.len() <= LONGEST_VALUE
    }

    pub fn span(&self) -> usize {
        span(self.key.len(), self.cached.value.len(), self.cached.deadline_ms.is_some())
    }

    pub fn write(&self, bytes: &mut [u8], epoch: u8) {
        let Cached { kind, deadline_ms, value } = self.cached;
        let words = [
            self.name.tag | deadline_ms.map_or(0, |_| HAS_DEADLINE),
            self.name.owner,
            value.len() as u32 | u32::from(kind) << 24,
            self.key.len() as u32 | u32::from(self.count) << 16 | u32::from(epoch) << 24,
        ];
        let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        let (key, rest) = rest.split_at_mut(self.key.len());
        key.copy_from_slice(self.key);
        rest[..value.len()].copy_from_slice(value);
        if let Some(deadline_ms) = deadline_ms {
            rest[value.len()..][..DEADLINE_BYTES].copy_from_slice(&deadline_ms.to_le_bytes());
        }
    }
}

fn span(key_bytes: usize, value_bytes: usize, has_deadline: bool) -> usize {
    let deadline_bytes = if has_deadline { DEADLINE_BYTES } else { 0 };
    (HEADER_BYTES + key_bytes + value_bytes + deadline_bytes).next_multiple_of(ALIGNMENT)
}

/// The entry or hole at the start of a slice. Only `is_hole` and `span` mean anything for a hole.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a>(pub &'a [u8]);

impl<'a> Entry<'a> {
    pub fn is_hole(self) -> bool {
        self.word(0) & HOLE != 0
    }

    pub fn span(self) -> usize {
        if self.is_hole() {
            return (self.word(0) & !HOLE) as usize;
        }
        span(self.key_bytes(), self.value_bytes(), self.has_deadline())
    }

    pub fn name(self) -> Name {
        Name { tag: self.word(0) & (HAS_DEADLINE - 1), owner: self.word(1) }
    }

    pub fn key(self) -> &'a [u8] {
        &self.0[HEADER_BYTES..][..self.key_bytes()]
    }

    pub fn cached(self) -> Cached<'a> {
        let (value, rest) = self.0[HEADER_BYTES + self.key_bytes()..].split_at(self.value_bytes());
        let deadline = rest.first_chunk().filter(|_| self.has_deadline());
        Cached { kind: self.0[KIND_OFFSET], deadline_ms: deadline.copied().map(u64::from_le_bytes), value }
    }

    pub fn count(self, epoch: u8) -> u8 {
        aged(self.0[COUNT_OFFSET], self.0[EPOCH_OFFSET], epoch)
    }

    pub fn candidate(self, epoch: u8) -> Candidate<'a> {
        Candidate { name: self.name(), key: self.key(), cached: self.cached(), count: self.count(epoch) }
    }

    fn has_deadline(self) -> bool {
        self.word(0) & HAS_DEADLINE != 0
    }

    fn value_bytes(self) -> usize {
        self.word(2) as usize & LONGEST_VALUE
    }

    fn key_bytes(self) -> usize {
        usize::from(self.word(3) as u16)
    }

    fn word(self, index: usize) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[index])
    }
}

pub(super) fn count_read(entry: &mut [u8], epoch: u8) {
    entry[COUNT_OFFSET] = Entry(entry).count(epoch).saturating_add(1);
    entry[EPOCH_OFFSET] = epoch;
}

/// Makes all of `bytes`, which may be none, one hole.
pub(super) fn write_hole(bytes: &mut [u8]) {
    let word = HOLE | bytes.len() as u32;
    if let Some(first) = bytes.first_chunk_mut() {
        *first = word.to_le_bytes();
    }
}
