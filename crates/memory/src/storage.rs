//! The durable array, which enforces S1.
//!
//! - The image in memory holds synced bytes only, so a read needs no check and never waits for a sync.
//! - Mutations that it lacks lie in three batches: one that is being applied, one that is being synced,
//!   and the open one. A `CAS` compares against the image overlaid with all, and is answered, whatever it found, only when all that it saw is synced.
//! - The image file, with the journal from the checkpoint's oldest position replayed over it, equals the image in memory.
//! - A start reads only the journal's *tail*, whose length is bounded. The index lists what lies before that.

mod backlog;
mod batch;
mod block_map;
mod checkpoint;
mod commit;
mod image;
mod index;
mod journal;
mod load;
mod loans;
mod meters;
mod placements;
mod placing;
mod recovery;
mod replay;
mod share;
mod superblock;
#[cfg(test)]
mod tests;
mod view;
mod write_back;

use std::cell::{Cell, RefCell, RefMut};
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;

use futures_util::future::try_join4;
use tenure_host::{Signal, hooks};
use tenure_verbs::Greeting;
use tenure_verbs::wire::Status;

use self::batch::Batch;
use self::block_map::BlockMap;
pub use self::image::Image;
use self::index::Index;
pub use self::journal::Mutation;
use self::load::Loading;
pub use self::loans::Loan;
pub use self::meters::{COMMIT_MICROSECONDS, Meters};
pub use self::placements::Placement;
use self::placing::Placing;
pub use self::recovery::recover;
use self::share::Allowance;
pub use self::share::Share;
use self::superblock::{Boundary, Superblock};
pub use self::view::View;
use crate::pages::is_zero;
use crate::{BLOCK_BYTES, Disk, Error, Extent};

/// The unit in which the image is loaded, and in which unsynced and dirty bytes are indexed.
const CHUNK_BYTES: usize = 64 << 10;

/// A slice is 64 to 256 KiB on a real disk, and a few mutations on the small ones that tests use.
const SLICES_PER_TAIL: usize = 256;

/// A bit for each block of a chunk.
type BlockSet = u16;
const BLOCKS_PER_CHUNK: usize = CHUNK_BYTES / BLOCK_BYTES;
const _: () = assert!(BlockSet::BITS as usize == BLOCKS_PER_CHUNK);

/// A block's bit in its chunk's sets.
fn bit(block: usize) -> BlockSet {
    1 << (block % BLOCKS_PER_CHUNK)
}

/// Each block's index and place in its chunk.
fn blocks(set: BlockSet) -> impl Iterator<Item = (usize, Range<usize>)> {
    let indices = (0..BLOCKS_PER_CHUNK).filter(move |index| set >> index & 1 == 1);
    indices.map(|index| (index, index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES))
}

/// The length of the image area that an array of `size` bytes needs: superblock, array, block map and index.
pub fn image_area_bytes(size: u64) -> u64 {
    index_extent(size).end
}

fn index_extent(size: u64) -> Extent {
    let chunk_count = (size as usize).div_ceil(CHUNK_BYTES);
    let start = chunk_offset(chunk_count) + BlockMap::area_bytes(chunk_count) as u64;
    start..start + Index::area_bytes(chunk_count) as u64
}

/// Where a chunk lies in the image area.
fn chunk_offset(chunk: usize) -> u64 {
    superblock::AREA_BYTES + (chunk * CHUNK_BYTES) as u64
}

fn add_block(extents: &mut Vec<Extent>, offset: u64) {
    match extents.last_mut() {
        Some(last) if last.end == offset => last.end += BLOCK_BYTES as u64,
        _ => extents.push(offset..offset + BLOCK_BYTES as u64),
    }
}

/// `None` if it leaves an array of this size.
#[inline]
pub fn range(size: u64, address: u64, length: u32) -> Option<Range<usize>> {
    let end = address.checked_add(length.into()).filter(|&end| end <= size)?;
    Some(address as usize..end as usize)
}

fn chunks(range: &Range<usize>) -> Range<usize> {
    if range.is_empty() { 0..0 } else { range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) }
}

fn chunk_range(chunk: usize) -> Range<usize> {
    chunk * CHUNK_BYTES..(chunk + 1) * CHUNK_BYTES
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

/// Gives reads a turn after each slice.
struct LongWork {
    slice_bytes: usize,
    left_bytes: usize,
    keeps_up: bool,
}

impl LongWork {
    /// M13: a node that is short of CPU, or has many connections, has long turns. At one slice a turn it would write less than
    /// it is sent. So each slice of this work grows with the wait before it.
    fn keeping_up(self) -> LongWork {
        LongWork { keeps_up: true, ..self }
    }

    async fn add(&mut self, bytes: usize) {
        self.left_bytes = self.left_bytes.saturating_sub(bytes);
        if self.left_bytes == 0 {
            self.next_slice().await;
        }
    }

    async fn next_slice(&mut self) {
        let paused_at = tenure_host::now();
        tenure_host::next_turn().await;
        let earned_bytes = if self.keeps_up { share::bytes_earned_in(paused_at.elapsed()) } else { 0 };
        self.left_bytes = self.slice_bytes.max(earned_bytes);
    }
}

/// Whoever waits for a mutation's outcome.
pub trait Asker {
    fn answer(&self, tag: u32, status: Status, synced_count: u64);
}

pub struct Storage {
    size: u64,
    /// See [`Superblock::tail_bytes`].
    tail_bytes: u64,
    /// As last written.
    superblock: RefCell<Superblock>,
    image: RefCell<Image>,
    block_map: RefCell<BlockMap>,
    index: RefCell<Index>,
    loading: Loading,
    placing: Placing,
    /// The chunks of the piece that write-back is gathering or writing.
    writing_back: RefCell<Vec<usize>>,
    applying: RefCell<Batch>,
    syncing: RefCell<Batch>,
    open: RefCell<Batch>,
    /// Where the next batch goes. Everything before it is synced.
    journal_end: Cell<u64>,
    /// The end of the last batch that is wholly in the image, or waits for its chunks.
    applied: Cell<Boundary>,
    allowance: Cell<Allowance>,
    synced_count: Cell<u64>,
    /// Where a `CAS` assembles the bytes that it compares.
    overlaid: RefCell<Vec<u8>>,
    /// Notified when the open batch gains its first verb.
    batch_begun: Signal,
    write_back_due: Signal,
    checkpointed: Signal,
    /// Notified when a chunk has loaded, a placement is synced or the open batch has been emptied: what had to wait may now go on.
    pub progress: Signal,
    pub meters: Meters,
}

impl Storage {
    /// Commits, places, writes back and loads, until the disk fails.
    pub async fn run(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let (never, ..) = try_join4(
            self.commit_forever(disk),
            self.place_forever(disk),
            self.write_back_forever(disk),
            self.load_all(disk),
        )
        .await?;
        Ok(never)
    }

    pub fn greeting(&self) -> Greeting {
        Greeting { synced_count: self.synced_count(), ..self.superblock.borrow().greeting.clone() }
    }

    pub fn synced_count(&self) -> u64 {
        self.synced_count.get()
    }

    /// `None` if the range leaves the array.
    pub fn range(&self, address: u64, length: u32) -> Option<Range<usize>> {
        range(self.size, address, length)
    }

    /// Only ranges that are loaded may be read.
    pub fn image(&self) -> RefMut<'_, Image> {
        self.image.borrow_mut()
    }

    /// How much is copied before reads get a turn: some tens of microseconds' worth.
    fn slice_bytes(&self) -> usize {
        self.tail_bytes as usize / SLICES_PER_TAIL
    }

    fn long_work(&self) -> LongWork {
        LongWork { slice_bytes: self.slice_bytes(), left_bytes: self.slice_bytes(), keeps_up: false }
    }

    /// False only on a journal far smaller than any that `run` creates.
    pub fn can_journal(&self, mutation: &Mutation<'_>) -> bool {
        mutation.bytes.len() <= batch::longest_mutation(self.tail_bytes)
    }

    /// Orders a `WRITE`, or a `CAS` if there is an expectation, after all earlier ones. Returns false, having
    /// done nothing, if it must be offered again after some [`Self::progress`].
    pub fn offer<A: Asker + 'static>(
        &self,
        mutation: &Mutation<'_>,
        expected: Option<&[u8]>,
        asker: &Rc<A>,
        share: &Share,
        tag: u32,
    ) -> bool {
        if self.open.borrow().is_full() || !share.has_room(self.allowance.get()) {
            hooks::probe("memory: a mutation waited for room in the batch");
            return false;
        }
        if !self.demand(&mutation.range) {
            hooks::probe("memory: a mutation waited for its chunk");
            return false;
        }
        let applies =
            expected.is_none_or(|expected| self.holds(Mutation::new(mutation.range.clone(), expected)));
        let mut open = self.open.borrow_mut();
        let is_settled = || self.syncing.borrow().is_empty() && self.applying.borrow().is_empty();
        if applies {
            if !self.image().make_way(mutation) {
                return false;
            }
            share.take(open.push(mutation));
        } else if open.is_empty() && is_settled() || hooks::sabotaged("S1.mismatch") {
            asker.answer(tag, Status::Mismatch, self.synced_count());
            return true;
        }
        if open.is_empty() {
            self.batch_begun.notify();
        }
        open.answer_later(asker.clone(), tag, if applies { Status::Done } else { Status::Mismatch });
        true
    }

    /// Whether the array will hold `expected` once every accepted mutation is synced.
    fn holds(&self, expected: Mutation<'_>) -> bool {
        let image = self.image.borrow();
        let newest_first = [&self.open, &self.syncing, &self.applying].map(RefCell::borrow);
        let mut overlaid = self.overlaid.borrow_mut();
        chunks(&expected.range).all(|chunk| {
            let part = expected.within(&chunk_range(chunk));
            let pending = batch::visible(
                &part.range,
                newest_first.iter().flat_map(|batch| batch.touching(&part.range, &image)),
            );
            // An append meets pending bytes only at its start, so that is all that has to be assembled.
            let changed_end = pending.iter().map(|mutation| mutation.range.end).max().unwrap_or(0);
            let end = changed_end.max(part.range.start + part.bytes.len());
            overlaid.resize(end - part.range.start, 0);
            image.copy_out(part.range.start, &mut overlaid);
            for Mutation { range, bytes, .. } in pending.iter().rev() {
                let (front, rest) =
                    overlaid[range.start - part.range.start..][..range.len()].split_at_mut(bytes.len());
                front.copy_from_slice(bytes);
                rest.fill(0);
            }
            let (front, rest) = overlaid.split_at(part.bytes.len());
            front == part.bytes && is_zero(rest) && image.is_zero(&(end..part.range.end))
        })
    }
}
