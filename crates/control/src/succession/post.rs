//! What one worker has heard on one memory node, timed by its own beats there.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::Instant;

use super::timing::{BEAT, HASTE, IDLE_BEAT, LONGEST, OUT_OF_REACH, SILENCE};
use crate::board::cell::Beat;
use crate::worker::CellId;
use tenure_pool::PartitionId;

/// Twice the worst recent delay: what held up one beat may well hold up another for longer.
#[derive(Clone, Copy, Default)]
pub struct Lateness {
    worst: Duration,
    at: Instant,
}

impl Lateness {
    /// It fades in this many times its length.
    const FADING: u32 = 4;

    pub fn note(&mut self, due: Instant, now: Instant) {
        let latest = (2 * (now - due)).saturating_sub(BEAT).min(LONGEST);
        *self = Lateness { worst: self.at(now).max(latest), at: now };
    }

    pub fn at(self, now: Instant) -> Duration {
        self.worst.saturating_sub((now - self.at) / Self::FADING)
    }
}

struct Hearing {
    beat: Beat,
    has_moved: bool,
    counted_to: Instant,
    /// For how long the beat has not changed, and for how long it has carried marks.
    still: Duration,
    marked: Duration,
}

/// Why an owner's seat counts as standing still, and by how much the first heir's wait has been passed: a beat a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overdue {
    pub by: Duration,
    pub is_marked: bool,
}

#[derive(Default)]
pub struct Post {
    /// When the oldest beat was due that has not landed.
    due_at: Option<Instant>,
    landed_at: Option<Instant>,
    pub lateness: Lateness,
    wards: BTreeMap<CellId, Option<Hearing>>,
}

impl Post {
    pub fn wards(&self) -> impl Iterator<Item = CellId> {
        self.wards.keys().copied()
    }

    pub fn set_wards(&mut self, cells: impl IntoIterator<Item = CellId>) {
        self.wards = cells.into_iter().map(|cell| (cell, self.wards.remove(&cell).flatten())).collect();
    }

    pub fn handle_tick(&mut self, due: Instant) {
        self.due_at.get_or_insert(due);
    }

    /// One of this worker's beats has landed, and `beats` were read with it. However long that took, it adds about
    /// one beat to their silence: a slow disk, or a pause of this worker, convicts nobody.
    pub fn handle_round(&mut self, beats: impl IntoIterator<Item = (CellId, Beat)>, now: Instant) {
        let last = self.landed_at.replace(now);
        let due = self.due_at.take().or(last).unwrap_or(now);
        if last.is_some() {
            self.lateness.note(due, now);
        }
        for (cell, beat) in beats {
            let Some(ward) = self.wards.get_mut(&cell) else { continue };
            let (still, marked) = Default::default();
            let first = || Hearing { beat, has_moved: false, counted_to: now, still, marked };
            let hearing = ward.get_or_insert_with(first);
            let one_beat = (due - hearing.counted_to).clamp(BEAT, BEAT + hearing.beat.grace / 2);
            let step = (now - hearing.counted_to).min(one_beat + HASTE);
            let has_moved = beat.serial != hearing.beat.serial;
            hearing.has_moved |= has_moved;
            hearing.still = if has_moved { still } else { hearing.still + step };
            hearing.marked =
                if hearing.beat.marks.overlap(beat.marks) { hearing.marked + step } else { marked };
            (hearing.beat, hearing.counted_to) = (beat, now);
        }
    }

    /// The member has answered, but the cell there is another's. It is in reach, and tells this worker nothing.
    pub fn handle_rejection(&mut self) {
        (self.due_at, self.landed_at) = (None, None);
    }

    /// So that all heirs count their turns from the same moment.
    pub fn restart_count(&mut self, cell: CellId, now: Instant) {
        if let Some(Some(hearing)) = self.wards.get_mut(&cell) {
            (hearing.still, hearing.counted_to) = (Duration::ZERO, now);
        }
    }

    fn hearing(&self, cell: CellId) -> Option<&Hearing> {
        self.wards.get(&cell)?.as_ref()
    }

    /// For any of `partitions`. An owner `is_gone` if its port refuses connections.
    pub fn overdue(
        &self,
        cell: CellId,
        partitions: std::ops::Range<PartitionId>,
        is_gone: bool,
        late_elsewhere: Duration,
        now: Instant,
    ) -> Option<Overdue> {
        let hearing = self.hearing(cell)?;
        let own = self.lateness.at(now).max(late_elsewhere);
        let wait = if is_gone { HASTE } else { SILENCE + (own + hearing.beat.grace).min(LONGEST) };
        // Heirs begin to count an owner's rare beats at different moments, so their turns must be further apart.
        let turn = if is_gone { BEAT } else { BEAT + hearing.beat.grace.min(2 * IDLE_BEAT) / 4 };
        let in_turns = |by: Duration| by.mul_f64(BEAT.div_duration_f64(turn));
        let silent = hearing.still.checked_sub(wait).map(|by| Overdue { by: in_turns(by), is_marked: false });
        // An owner that marks is still trying, and only an heir with better links would be quicker.
        let marked =
            hearing.marked.checked_sub(SILENCE + 3 * own).filter(|_| hearing.beat.marks.touch(partitions));
        silent.or(marked.map(|by| Overdue { by, is_marked: true }))
    }

    /// The generation of the worker that has been seen to beat in the cell, and is not late.
    pub fn beating(&self, cell: CellId) -> Option<u64> {
        let is_beating =
            |hearing: &&Hearing| hearing.has_moved && hearing.still < SILENCE + hearing.beat.grace;
        self.hearing(cell).filter(is_beating).map(|hearing| hearing.beat.serial.generation)
    }

    /// Whether the worker beats, and has not marked the partition.
    pub fn is_content(&self, cell: CellId, at: PartitionId) -> bool {
        self.beating(cell)
            .and(self.hearing(cell))
            .is_some_and(|hearing| !hearing.beat.marks.touch(at..at + 1))
    }

    pub fn has_just_heard(&self, cell: CellId) -> bool {
        self.wards.contains_key(&cell) && self.hearing(cell).is_none_or(|hearing| hearing.still < HASTE)
    }

    /// Whether every ward is idle, and on time.
    pub fn is_quiet(&self) -> bool {
        let is_quiet = |it: &Hearing| it.still < IDLE_BEAT && !it.beat.is_busy && it.beat.marks.is_empty();
        self.wards.values().flatten().all(is_quiet)
    }

    pub fn is_out_of_reach(&self, now: Instant) -> bool {
        self.due_at.is_some_and(|due| now - due >= OUT_OF_REACH)
    }

    pub fn takes_beats(&self, now: Instant) -> bool {
        self.landed_at.is_some() && !self.is_out_of_reach(now)
    }
}
