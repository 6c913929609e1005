//! When a partition needs a cycle.

use std::time::Duration;

use tenure_host::hooks;

use crate::segments::RETRY_PAUSE;
use crate::{Error, Partition};

/// A checkpoint rewrites the whole index, so one is written for about this many keys to each changed key.
const KEYS_PER_CHANGE: usize = 20;
/// But a tail is copied within one turn, so it stays this short in the largest partition.
const MOST_CHANGES: usize = 60_000;
/// Puts wait when the tail is this many times as long as calls for a checkpoint.
const HARD_LIMIT: f32 = 6.0;
/// From here a cycle is late. It must end before the tail has grown to the limit.
const LATE: f32 = 2.5;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// A partition that is written to slowly cleans at most this often, unless space is tight.
const PAUSE_BETWEEN_CLEANINGS: Duration = Duration::from_secs(1);
/// Above all cleaning, which under load is always due somewhere. Repair's rests leave that its turn.
const REPAIR: Urgency = Urgency(2.0);
/// Of one worker at once. Each holds its partition's index and survivors in memory, and takes space before it frees any.
pub(crate) const MOST_CYCLES: usize = 4;

/// How much a partition needs a cycle. It is due from 1.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Urgency(pub f32);

impl Urgency {
    pub fn is_due(self) -> bool {
        self.0 >= 1.0
    }
}

impl Partition {
    /// By the tail's length alone. Cheap enough to ask after every append.
    pub fn tail_urgency(&self) -> Urgency {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let segment_bytes = self.segments().geometry.segment_bytes;
        let (keys, holdings) =
            (index.checkpoint.manifest.keys.all() as usize, index.checkpoint.manifest.table.len());
        let changes = (keys / KEYS_PER_CHANGE).min(MOST_CHANGES).max(segment_bytes / 512);
        let index_segments = index.checkpoint.page_bytes() / segment_bytes;
        let shares = [
            // The owner's memory.
            (index.tail.len() + index.inherited.all().len() / 4, changes),
            (index.tail.key_bytes(), changes * 64),
            // A successor's memory and time.
            (log.records, (changes * 8).min(2 * MOST_CHANGES)),
            (log.chain.links.len() - 1, (holdings / 8).clamp(4, 16).max(4 * index_segments)),
        ];
        let fullest =
            shares.into_iter().map(|(used, allowed)| used as f32 / allowed as f32).fold(0.0, f32::max);
        Urgency(fullest / self.cleaner.borrow().interval)
    }

    /// By the tail's length and by the pool's need for space, which starts cycles in idle partitions too (S10).
    pub fn urgency(&self) -> Urgency {
        let (tail, cleaner) = (self.tail_urgency(), self.cleaner.borrow());
        let rested = cleaner.ended_at.elapsed();
        // A cycle that found no space was most likely waiting for another to give the reserve back.
        let pause = if cleaner.failure == Some(Error::Full) { RETRY_PAUSE } else { PAUSE_AFTER_FAILURE };
        if cleaner.failure.is_some() && rested < pause {
            return Urgency(0.0);
        }
        if self.is_repair_due() {
            // Neighbours have the same pair. In their order, one pair would take all the room that several need.
            let turn = f32::from(self.id.reverse_bits()) / f32::from(u16::MAX) / 8.0;
            return Urgency(tail.0.max(REPAIR.0 + turn));
        }
        if tail.is_due() || self.awaits_index() || hooks::provoke("cycle: early") {
            return Urgency(tail.0.max(1.0));
        }
        let room = self.site.space.room(&self.usual_members());
        let may_clean = room.is_tight || cleaner.left_victims || rested >= PAUSE_BETWEEN_CLEANINGS;
        if let Some(garbage_share) = may_clean.then(|| self.worthwhile_garbage()).flatten() {
            return Urgency(1.0 + garbage_share);
        }
        // Garbage shows only once a checkpoint has judged the log.
        let unjudged = room.is_starved && self.log.borrow().records > 0 && rested >= PAUSE_AFTER_FAILURE;
        if unjudged { Urgency(1.0) } else { tail }
    }

    /// S175: why puts will soon wait for the cycle that is running, if they will.
    pub(super) fn lateness(&self) -> Option<&'static str> {
        let space = &self.site.space;
        if self.tail_urgency().0 >= LATE {
            Some("tail")
        } else if space.room(&self.usual_members()).is_tight {
            Some("space")
        } else {
            (space.cycles.get() >= MOST_CYCLES).then_some("queue")
        }
    }

    pub(super) fn awaits_index(&self) -> bool {
        self.segments().pool.layout().copies > 1
            && (self.authority.root().has_lone_index() || self.has_short_index())
    }

    /// C13: whether a copy lacks part of the checkpoint, or of the log behind it. Every key needs those, and a cycle
    /// replaces them without copying a value. It cannot replace a segment that is still being appended to.
    fn has_short_index(&self) -> bool {
        let (bad_copies, index, log) = (&self.segments().bad_copies, self.index.borrow(), self.log.borrow());
        let open = self.open_cursor().map(|open| open.segment);
        let pages = index.checkpoint.own_records().filter(|_| !hooks::sabotaged("C13.index"));
        let closed = log.chain.segments().filter(|&it| Some(it) != open && !hooks::sabotaged("C13.log"));
        let mut needed = pages.map(|page| page.segment).chain(closed);
        bad_copies.has_any(self.id) && needed.any(|segment| bad_copies.find(self.id, segment).is_some())
    }

    pub(crate) fn tail_is_at_limit(&self) -> bool {
        self.tail_urgency().0 >= HARD_LIMIT
    }
}
