//! D1: a long mutation goes straight to its place in the image file, so that it reaches the disk once.
//!
//! Only blank blocks are written so. A start takes those for zeros whatever the file holds, so a placement means nothing
//! until a mutation in the journal names it. That mutation is accepted only when the placement is synced, and names it
//! only if no other has touched its blocks since it began.
//!
//! D2: placing waits for neither write-back nor checkpoints, and never has a block in flight that write-back has too.
//!
//! S240: a mutation that begins within a block leaves that one, its *lead*, to the journal. Write-back would later spend a
//! request of the disk on it. So if a start would ignore what the file has there, it is written with the others.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::{Rc, Weak};

use tenure_host::{Signal, hooks};

use super::placements::{MOST_PLACEMENTS, Placement, State};
use super::superblock::{self, PLACING_VERSION};
use super::{BLOCKS_PER_CHUNK, Image, Mutation, Storage, bit, chunk_range, chunks};
use crate::{Area, BLOCK_BYTES, Disk, Error, Pages};

/// A placement takes a request of the disk to itself, which a shorter mutation does not repay.
const SHORTEST_BYTES: usize = 24 << 10;
/// It also holds up its connection for a second sync. And appends are mostly replaced before they leave the journal.
const SHORTEST_AWAITED_BYTES: usize = 96 << 10;
/// Placements that share a sync.
const SLICES_PER_GROUP: usize = 16;

#[derive(Default)]
pub struct Placing {
    unwritten: RefCell<VecDeque<Weak<Placement>>>,
    due: Signal,
    /// The chunks of the leads that are being written.
    pub(super) leading: RefCell<Vec<usize>>,
}

impl Storage {
    /// Whether it pays to place so many bytes. A node whose trickle keeps up has time to write them twice.
    pub fn should_place(&self, bytes: usize, is_awaited: bool) -> bool {
        let shortest = if is_awaited { SHORTEST_AWAITED_BYTES } else { SHORTEST_BYTES };
        bytes >= shortest.min(self.slice_bytes()) && self.is_trickle_behind()
            || hooks::provoke("memory: place a short mutation")
    }

    /// Begins to place a mutation, if it can be. The result then stands for it.
    pub fn place(&self, mutation: &Mutation<'_>) -> Option<Rc<Placement>> {
        let blocks = Placement::blocks_of(&mutation.range);
        let fills_them =
            !blocks.is_empty() && mutation.range.start + mutation.bytes.len() + BLOCK_BYTES > blocks.end;
        if !fills_them || !self.can_journal(mutation) || !self.stays_blank(&blocks) {
            return None;
        }
        // D2: write-back may be writing what these blocks held before they became blank.
        if self.writing_back.borrow().iter().any(|chunk| chunks(&blocks).contains(chunk))
            && !hooks::sabotaged("D2")
        {
            hooks::probe("memory: write-back was in the way of a placement");
            return None;
        }
        let placement = self.image().hold(mutation)?;
        self.placing.unwritten.borrow_mut().push_back(Rc::downgrade(&placement));
        if self.must_raise_version() { &self.write_back_due } else { &self.placing.due }.notify();
        Some(placement)
    }

    /// Whether the blocks are blank as synced, and no mutation that has been accepted since touches them.
    fn stays_blank(&self, range: &Range<usize>) -> bool {
        let batches = [&self.open, &self.syncing, &self.applying].map(RefCell::borrow);
        let image = self.image.borrow();
        let is_touched = |chunk| {
            let part = range.start.max(chunk_range(chunk).start)..range.end.min(chunk_range(chunk).end);
            batches.iter().any(|batch| batch.touching(&part, &image).next().is_some())
        };
        self.is_loaded(range)
            && (image.is_all_blank(range) && !chunks(range).any(is_touched) || hooks::sabotaged("D1.blank"))
    }

    pub(super) fn must_raise_version(&self) -> bool {
        self.superblock.borrow().version < PLACING_VERSION && !self.placing.unwritten.borrow().is_empty()
    }

    /// By the task that stores checkpoints.
    pub(super) async fn raise_version(&self, disk: &impl Disk) -> Result<(), Error> {
        let mut next = self.superblock.borrow().clone();
        next.version = PLACING_VERSION;
        next.store(disk, 0).await?;
        self.superblock.replace(next);
        self.placing.due.notify();
        Ok(())
    }

    /// Writes and syncs the oldest placements, many at once: on a busy disk each write waits behind commits.
    pub(super) async fn place_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let (unwritten, mut leads) = (&self.placing.unwritten, Pages::zeroed(MOST_PLACEMENTS * BLOCK_BYTES)?);
        loop {
            self.placing.due.until(|| !unwritten.borrow().is_empty() && !self.must_raise_version()).await;
            tenure_host::end_of_turn().await;
            let (mut group, mut excerpts, mut total) = (Vec::new(), Vec::new(), 0);
            while total < SLICES_PER_GROUP * self.slice_bytes().max(BLOCK_BYTES)
                && let Some(next) = unwritten.borrow_mut().pop_front()
            {
                // D1: the blocks of one that is spoiled may have been written back by now.
                let Some(next) = next.upgrade().filter(|next| next.state.get() == State::Unwritten) else {
                    continue;
                };
                next.state.set(State::Writing);
                total += next.blocks().len();
                let place = group.len() * BLOCK_BYTES..(group.len() + 1) * BLOCK_BYTES;
                if let Some(block) = self.foresee_lead(&next, leads.part_mut(place.clone())) {
                    total += BLOCK_BYTES;
                    // SAFETY: that place is filled again only for the next group, and the disk keeps no excerpt.
                    let lead = unsafe { leads.excerpt(place) };
                    excerpts.push((superblock::AREA_BYTES + (block * BLOCK_BYTES) as u64, lead));
                }
                excerpts
                    .push((superblock::AREA_BYTES + next.blocks().start as u64, self.image().excerpt(&next)));
                group.push(next);
            }
            if group.is_empty() {
                continue;
            } else if hooks::sabotaged("D1") {
                crate::disk::copy_and_write(disk, Area::Image, excerpts).await.map_err(Error::Disk)?;
            } else {
                disk.write_excerpts(Area::Image, excerpts).await.map_err(Error::Disk)?;
            }
            self.placing.leading.borrow_mut().clear();
            group.iter().for_each(|placement| placement.state.set(State::Synced));
            self.meters.placed_bytes.update(|placed| placed + total as u64);
            self.progress.notify();
        }
    }

    /// S240: if the placement's lead may be written with it, copies that as the mutation will leave it, and says which block it is.
    fn foresee_lead(&self, placement: &Placement, copy: &mut [u8]) -> Option<usize> {
        let ((block, head), mut image) = (placement.lead()?, self.image());
        let chunk = block / BLOCKS_PER_CHUNK;
        // A blank block could be placed itself, over its copy.
        let may_go = (image.backlog.is_replaced(block) || hooks::sabotaged("S240"))
            && !image.is_blank(block)
            && !self.writing_back.borrow().contains(&chunk);
        image.backlog.set_foreseen(block, may_go);
        may_go.then(|| {
            let (front, end) = copy.split_at_mut(BLOCK_BYTES - head.len());
            image.copy_out(block * BLOCK_BYTES, front);
            end.copy_from_slice(head);
            self.placing.leading.borrow_mut().push(chunk);
            block
        })
    }

    /// Once its mutation is synced. Returns the work done, as bytes copied.
    pub(super) fn apply_placement(&self, image: &mut Image, mutation: &Mutation<'_>, position: u64) -> usize {
        hooks::probe("memory: a mutation was placed");
        let (placed, lead) = (mutation.placed(), mutation.range.start / BLOCK_BYTES);
        let has_lead = !mutation.bytes.is_empty() && image.backlog.is_foreseen(lead);
        let work_bytes = image.apply(&mutation.unplaced(), position);
        image.reveal(&placed);
        if has_lead {
            hooks::probe("memory: a lead was placed");
        }
        let mut block_map = self.block_map.borrow_mut();
        for block in placed.start / BLOCK_BYTES - usize::from(has_lead)..placed.end / BLOCK_BYTES {
            image.backlog.forget(block);
            block_map.add(block / BLOCKS_PER_CHUNK, bit(block));
        }
        work_bytes
    }
}
