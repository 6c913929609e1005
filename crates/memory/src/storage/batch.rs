//! Mutations that share one sync: their journal bytes, an index of what they touch, and who waits for them.

use std::iter::{once, successors};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tenure_verbs::wire::Status;
use zerocopy::IntoBytes;

use super::journal::{HEADER_BYTES, Header, MUTATION_HEADER_BYTES, Mutation};
use super::{Asker, CHUNK_BYTES, Image, chunks, overlap};
use crate::{BLOCK_BYTES, Error, Pages};

// These bound how far a CAS searches, and the size of the index that it searches.
const MOST_VERBS: usize = 4096;
const MOST_TOUCHES: usize = 2 * MOST_VERBS;

/// A batch closes at an eighth of the longest tail, so with one more mutation it is still under half.
pub fn longest_mutation(tail_bytes: u64) -> usize {
    tail_bytes as usize / 4
}

/// One mutation's presence in one chunk.
struct Touch {
    range: Range<usize>,
    encoded_at: u32,
    earlier: Option<u32>,
}

pub struct Batch {
    /// Shared with the disk only while the batch is being written.
    buffer: Arc<Pages>,
    filled: usize,
    full_at: usize,
    touches: Vec<Touch>,
    newest_touch: FxHashMap<usize, u32>,
    waiting: Vec<(Rc<dyn Asker>, u32, Status)>,
}

impl Batch {
    pub fn new(tail_bytes: u64) -> Result<Batch, Error> {
        let full_at = tail_bytes as usize / 8;
        let capacity = full_at + MUTATION_HEADER_BYTES + longest_mutation(tail_bytes);
        Ok(Batch {
            buffer: Arc::new(Pages::zeroed(capacity.next_multiple_of(BLOCK_BYTES))?),
            filled: HEADER_BYTES,
            full_at,
            touches: Vec::new(),
            newest_touch: FxHashMap::default(),
            waiting: Vec::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn verbs(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_full(&self) -> bool {
        self.filled >= self.full_at || self.waiting.len() >= MOST_VERBS || self.touches.len() >= MOST_TOUCHES
    }

    pub fn has_mutations(&self) -> bool {
        self.filled > HEADER_BYTES
    }

    /// Returns how many bytes that added.
    pub fn push(&mut self, mutation: &Mutation<'_>) -> usize {
        let encoded_at = self.filled;
        mutation.encode(&mut self.buffer_mut()[encoded_at..]);
        self.filled += mutation.encoded_bytes();
        for chunk in chunks(&mutation.range) {
            let earlier = self.newest_touch.insert(chunk, self.touches.len() as u32);
            self.touches.push(Touch {
                range: mutation.range.clone(),
                encoded_at: encoded_at as u32,
                earlier,
            });
        }
        mutation.encoded_bytes()
    }

    fn decode(&self, encoded_at: usize) -> Option<Mutation<'_>> {
        Mutation::decode(&self.buffer[encoded_at..self.filled])
    }

    pub fn answer_later(&mut self, asker: Rc<dyn Asker>, tag: u32, status: Status) {
        self.waiting.push((asker, tag, status));
    }

    /// The mutations that overlap `range`, which lies in one chunk, newest first. A placed one comes in two parts.
    pub fn touching<'a>(
        &'a self,
        range: &Range<usize>,
        image: &'a Image,
    ) -> impl Iterator<Item = Mutation<'a>> {
        let touch = |index: u32| &self.touches[index as usize];
        let newest = self.newest_touch.get(&(range.start / CHUNK_BYTES)).copied().map(touch);
        successors(newest, move |later| later.earlier.map(touch))
            .filter(|touch| overlap(&touch.range, range))
            .filter_map(|touch| self.decode(touch.encoded_at as usize))
            .flat_map(|mutation| {
                once(mutation.unplaced()).chain(mutation.is_placed.then(|| image.held(mutation.placed())))
            })
            .filter(|part| overlap(&part.range, range))
    }

    /// Oldest first, leaving out those that take up the first `skipped_bytes`.
    pub fn mutations_from(&self, skipped_bytes: usize) -> impl Iterator<Item = Mutation<'_>> {
        let mut next = HEADER_BYTES + skipped_bytes;
        std::iter::from_fn(move || self.decode(next).inspect(|mutation| next += mutation.encoded_bytes()))
    }

    /// Finishes the journal bytes. Returns them, and how many there are.
    pub fn seal(&mut self, disk: u128, position: u64) -> (Arc<Pages>, u64) {
        let filled = self.filled;
        let buffer = self.buffer_mut();
        let header = Header::new(disk, position, &buffer[HEADER_BYTES..filled]);
        buffer[..HEADER_BYTES].copy_from_slice(header.as_bytes());
        buffer[filled..header.batch_bytes()].fill(0);
        (self.buffer.clone(), header.batch_bytes() as u64)
    }

    pub fn answer_all(&mut self, synced_count: u64) {
        self.waiting.drain(..).for_each(|(asker, tag, status)| asker.answer(tag, status, synced_count));
    }

    pub fn clear(&mut self) {
        self.filled = HEADER_BYTES;
        self.touches.clear();
        self.newest_touch.clear();
    }

    fn buffer_mut(&mut self) -> &mut [u8] {
        Arc::get_mut(&mut self.buffer).expect("the disk has finished with this batch")
    }
}

/// Those of the mutations that decide the contents of `range`, cut to it, newest first.
pub fn visible<'batch>(
    range: &Range<usize>,
    newest_first: impl Iterator<Item = Mutation<'batch>>,
) -> SmallVec<[Mutation<'batch>; 8]> {
    let mut visible = SmallVec::new();
    for mutation in newest_first.map(|mutation| mutation.within(range)) {
        let hides_the_rest = mutation.range == *range;
        visible.push(mutation);
        if hides_the_rest {
            break;
        }
    }
    visible
}
