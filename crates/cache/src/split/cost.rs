//! Prices a division of the budget in pool verbs per read.

use super::curve::{Curve, Popularity, read_once, read_twice};
use super::reuse::Reuse;
use super::{Demand, Shares};
use crate::Shortcuts;
use crate::values::entry_bytes;

/// Shortcuts must be learnt again whenever traffic shifts, and pages need not. So only this much of what
/// shortcuts would save in a steady state is credited to them.
const SHORTCUT_CREDIT: f64 = 0.95;
/// For the same reason, an uncached read without its page is charged this many verbs extra.
const UNPAGED_RISK: f64 = 0.1;
/// Divisions are priced for the time when the traffic will have lasted this many times as long as it has.
const OUTLOOK: f64 = 2.0;
/// Of the values' bytes, what is left for entries after ghosts and part-filled segments.
const USABLE_SHARE: f64 = 15.0 / 16.0;
/// Of the entries that fill new room, the share that would soon have saved a verb.
const USEFUL_SHARE: f64 = 1.0 / 32.0;
/// Loading this much of the index is as much pool traffic as a read.
const PAGE_BYTES_PER_VERB: usize = 1024;

/// Totals over the reads since the last estimate.
#[derive(Default)]
pub(super) struct Reads {
    pub absent: u64,
    pub found: u64,
    pub found_bytes: u64,
    pub uncached: u64,
    pub in_tail: u64,
}

impl Reads {
    /// Of the reads that found their key.
    pub fn hit_ratio(&self) -> f64 {
        ratio(self.found - self.uncached, self.found)
    }
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

pub(super) struct CostModel {
    by_frequency: Curve,
    by_recency: Curve,
    /// The share of reads that are the first for their key, which no size of cache would have saved.
    unseen: f64,
    entry_bytes: f64,
    index_bytes: usize,
    /// How many reads this estimate covers.
    pub reads: f64,
    /// The share of reads whose key is absent.
    absent: f64,
    /// The share of uncached keys read that a tail points to.
    in_tail: f64,
}

impl CostModel {
    /// The same keys have been popular for `age` reads.
    pub fn new(popularity: &Popularity, reuse: &Reuse, reads: &Reads, age: u64, demand: Demand) -> Self {
        let Demand { keys, index_bytes, .. } = demand;
        let mean_bytes = ratio(reads.found_bytes, reads.found);
        let curve = |holds| popularity.curve(holds, &reuse.octaves, keys.max(1) as f64, mean_bytes);
        Self {
            by_frequency: curve(read_twice),
            by_recency: curve(read_once),
            unseen: popularity.unseen_within(age as f64 * OUTLOOK),
            entry_bytes: entry_bytes(mean_bytes),
            index_bytes,
            reads: (reads.found + reads.absent) as f64,
            absent: ratio(reads.absent, reads.absent + reads.found),
            in_tail: ratio(reads.in_tail, reads.uncached),
        }
    }

    /// Verbs lost while the cache learns what it has gained room for. Pages load in bulk, and cost few.
    pub fn relearning(&self, from: Shares, to: Shares) -> f64 {
        let values = to.values.saturating_sub(from.values) as f64 / self.entry_bytes;
        let shortcuts = to.shortcuts.saturating_sub(from.shortcuts) / Shortcuts::ENTRY_BYTES;
        let pages = to.pages.saturating_sub(from.pages) / PAGE_BYTES_PER_VERB;
        (values + shortcuts as f64) * USEFUL_SHARE + pages as f64
    }

    pub fn verbs(&self, shares: Shares) -> f64 {
        let whole_entries =
            (shares.values as f64 * USABLE_SHARE / self.entry_bytes).floor() * self.entry_bytes;
        let uncached = self.by_frequency.at(whole_entries, |point| point.bytes).miss.max(self.unseen);
        if shares.pages == self.index_bytes {
            return (1.0 - self.absent) * uncached;
        }
        let unpaged = 1.0 - shares.pages as f64 / self.index_bytes as f64;
        // Shortcuts carry on from where values stop. They are spent only on unpaged keys, and so reach
        // that much further.
        let reach = (shares.shortcuts / Shortcuts::ENTRY_BYTES) as f64 / unpaged;
        let start = self.by_recency.at(1.0 - uncached, |point| 1.0 - point.miss).keys;
        let beyond = self.by_recency.at(start + reach, |point| point.keys).miss.max(self.unseen);
        let located = ((uncached - beyond) * SHORTCUT_CREDIT).max(uncached * self.in_tail);
        let unlocated = uncached * (1.0 + UNPAGED_RISK) - located;
        (1.0 - self.absent) * (uncached + unpaged * unlocated) + self.absent * unpaged
    }
}
