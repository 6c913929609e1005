//! Decides whether the operations on one key are linearizable, in O(n log n).
//!
//! Every value is written once, so a write and the reads that saw it form a [`Span`], and a linearization
//! keeps a span's operations together. If one of them ended before another began, the key must have held
//! that value throughout the time between. Otherwise the whole span fits at any one instant that its
//! operations share. Without deletes, a history is linearizable exactly when no two holds overlap and no
//! span's instants all lie inside a hold (Gibbons and Korach, "Testing shared memories", 1997).
//!
//! Absence is not unique, so [`explain_absences`] then sweeps the gaps between holds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::history::{Micros, WriteId};

pub const NEVER: Micros = Micros::MAX;

/// A write and the reads that saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Span {
    pub write: WriteId,
    /// The write had taken effect by now.
    pub first_end: Micros,
    /// The value was still there now, or came later.
    pub last_start: Micros,
}

impl Span {
    fn is_hold(&self) -> bool {
        self.first_end < self.last_start
    }
}

/// The instants at which an operation may take effect, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub start: Micros,
    pub end: Micros,
}

#[derive(Default)]
pub struct Register {
    pub spans: Vec<Span>,
    pub deletes: Vec<Interval>,
    /// Deletes that need not have happened: those of unknown outcome, and expiries.
    pub possible_deletes: Vec<Interval>,
    pub absences: Vec<Interval>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    /// `held` was seen both before and after `other`.
    StaleValue { held: Span, other: Span },
    /// `held` was seen both before and after a delete, or after the key was reported absent.
    Resurrected { held: Span, gone: Interval },
    /// No delete or expiry explains this report of an absent key.
    Lost(Interval),
}

impl Register {
    pub fn clear(&mut self) {
        self.spans.clear();
        self.deletes.clear();
        self.possible_deletes.clear();
        self.absences.clear();
    }

    /// The key starts with some value.
    pub fn check(&mut self) -> Result<(), Violation> {
        self.spans.sort_unstable_by_key(|span| (!span.is_hold(), span.first_end));
        let (holds, brief) = self.spans.split_at(self.spans.partition_point(Span::is_hold));
        if let Some(pair) = holds.windows(2).find(|pair| pair[1].first_end < pair[0].last_start) {
            return Err(Violation::StaleValue { held: pair[0], other: pair[1] });
        }
        let mut writes = Vec::new();
        for &other in brief {
            let instants = outside(holds, Interval { start: other.last_start, end: other.first_end });
            let instants = instants.map_err(|held| Violation::StaleValue { held, other })?;
            if !self.absences.is_empty() {
                writes.push(instants);
            }
        }
        for gone in self.deletes.iter_mut().chain(&mut self.absences) {
            *gone = outside(holds, *gone).map_err(|held| Violation::Resurrected { held, gone: *gone })?;
        }
        if self.absences.is_empty() {
            return Ok(());
        }
        // Nothing in the sweep needs a value, so one more delete never hurts, and a possible one may as
        // well be certain.
        self.deletes.extend(self.possible_deletes.iter().filter_map(|&delete| outside(holds, delete).ok()));
        explain_absences(holds, &writes, &mut self.deletes, &self.absences)
    }
}

/// Moves the ends of `interval` out of the holds, or returns the hold that covers it.
fn outside(holds: &[Span], interval: Interval) -> Result<Interval, Span> {
    let hold_at = |time| {
        let begun = &holds[..holds.partition_point(|hold| hold.first_end < time)];
        begun.last().filter(|hold| time < hold.last_start)
    };
    match hold_at(interval.start) {
        Some(hold) if interval.end < hold.last_start => Err(*hold),
        hold => Ok(Interval {
            start: hold.map_or(interval.start, |hold| hold.last_start),
            end: hold_at(interval.end).map_or(interval.end, |hold| hold.first_end),
        }),
    }
}

/// Looks for an order in which every absence follows a delete, by putting each operation off for as long as
/// it can be. Whenever a write or delete must happen, all writes that have begun go just before it, where
/// they do no harm. An absence that can wait no longer uses up the delete that would end soonest.
fn explain_absences(
    holds: &[Span],
    writes: &[Interval],
    deletes: &mut [Interval],
    absences: &[Interval],
) -> Result<(), Violation> {
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Deadline {
        Write { start: Micros },
        Delete,
        Absence { start: Micros },
        Hold,
    }
    let mut deadlines: Vec<_> = holds.iter().map(|hold| (hold.first_end, Deadline::Hold)).collect();
    deadlines.extend(writes.iter().map(|write| (write.end, Deadline::Write { start: write.start })));
    deadlines.extend(deletes.iter().map(|delete| (delete.end, Deadline::Delete)));
    deadlines
        .extend(absences.iter().map(|absence| (absence.end, Deadline::Absence { start: absence.start })));
    deadlines.sort_unstable();
    deletes.sort_unstable();

    let mut unbegun_deletes = deletes.iter().peekable();
    let mut unused_deletes = BinaryHeap::new();
    let mut last_change = None;
    // `NEVER` while the key is absent.
    let mut absent_until = None;
    for (now, deadline) in deadlines {
        while let Some(delete) = unbegun_deletes.next_if(|delete| delete.start <= now) {
            unused_deletes.push(Reverse(delete.end));
        }
        let deleted = match deadline {
            Deadline::Write { start } if last_change >= Some(start) => continue,
            Deadline::Write { .. } | Deadline::Hold => false,
            Deadline::Delete if unused_deletes.peek() != Some(&Reverse(now)) => continue,
            Deadline::Absence { start } if absent_until >= Some(start) => continue,
            Deadline::Absence { start } if unused_deletes.is_empty() => {
                return Err(Violation::Lost(Interval { start, end: now }));
            }
            Deadline::Delete | Deadline::Absence { .. } => unused_deletes.pop().is_some(),
        };
        absent_until = if deleted { Some(NEVER) } else { absent_until.map(|until| until.min(now)) };
        last_change = Some(now);
    }
    Ok(())
}
