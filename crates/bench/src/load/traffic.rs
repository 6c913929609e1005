//! The measured stream of requests: when each is due, and what it asks.

use std::iter::{Cycle, StepBy};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

use super::{Keys, scramble};
use crate::client::{Next, Source};
use crate::history::{History, Kind, Micros, Record, SECOND, Search};

/// Shares are of all ordinary requests, unless said otherwise.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mix {
    pub skew: f64,
    pub writes: f64,
    pub deletes: f64,
    /// Of the writes.
    pub expiring: f64,
    /// Of the reads.
    pub absent: f64,
    pub stray_reads: f64,
    /// Each rank moves to another key once in this time, one rank after another.
    pub drift: Option<Micros>,
    /// At these times all ranks move at once.
    pub shifts: Vec<Micros>,
    pub hot_rate: f64,
    pub hot_writes: f64,
    pub hot_period: Range<Micros>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Pace {
    /// Poisson arrivals, whatever the cluster does. `peak` is in requests a second, over all generators.
    Open { peak: f64, profile: Profile },
    /// Each thread keeps this many requests unanswered.
    Closed { outstanding: usize },
}

impl Pace {
    /// A little more than one generator's open loop will make. A closed loop's count cannot be known.
    pub fn expected_records(&self, keys: &Keys, mix: &Mix, end: Micros) -> usize {
        let Pace::Open { peak, profile } = self else { return 0 };
        let per_request = f64::from(keys.group) * (1.0 + mix.stray_reads);
        let rate_at = |time| peak * profile.share_at(time) * per_request + mix.hot_rate;
        let requests: f64 = (0..end).step_by(SECOND as usize).map(rate_at).sum();
        (1.05 * requests / f64::from(keys.part.count)) as usize
    }
}

/// The share of the peak rate over time: straight lines between points, level before and after them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile(pub Vec<(Micros, f64)>);

impl Profile {
    fn share_at(&self, time: Micros) -> f64 {
        let (before, after) = self.0.split_at(self.0.partition_point(|point| point.0 <= time));
        match (before.last(), after.first()) {
            (Some(from), Some(to)) => {
                from.1 + (to.1 - from.1) * (time - from.0) as f64 / (to.0 - from.0) as f64
            }
            (Some(point), None) | (None, Some(point)) => point.1,
            (None, None) => 1.0,
        }
    }
}

/// One thread's share of the traffic.
pub struct Traffic<'a> {
    keys: Keys,
    mix: &'a Mix,
    pace: &'a Pace,
    /// Turns requests a second over all generators into this thread's requests a microsecond.
    rate_share: f64,
    end: Micros,
    random: SmallRng,
    ranks: Zipf<f64>,
    next_ordinary: f64,
    next_hot: f64,
    stray_owed: bool,
    /// The ranks of the drivers that this thread moves, each in turn.
    drivers: Cycle<StepBy<Range<u32>>>,
    pub history: History,
    pub searches: History<Search>,
}

impl<'a> Traffic<'a> {
    pub fn new(
        keys: Keys,
        mix: &'a Mix,
        pace: &'a Pace,
        (thread, threads): (usize, usize),
        end: Micros,
        seed: u64,
    ) -> Self {
        let records = pace.expected_records(&keys, mix, end) / threads;
        let searches = if keys.zones > 0 { (records as f64 * (1.0 - mix.writes)) as usize } else { 0 };
        let mut traffic = Self {
            keys,
            mix,
            pace,
            rate_share: 1.0 / (SECOND as f64 * threads as f64 * f64::from(keys.part.count)),
            end,
            random: SmallRng::seed_from_u64(seed),
            ranks: Zipf::new(keys.ordinary.into(), mix.skew).expect("the key count and skew were validated"),
            next_ordinary: 0.0,
            next_hot: mix.hot_period.start as f64,
            stray_owed: false,
            drivers: (thread as u32..keys.ordinary).step_by(threads).cycle(),
            history: History::with_room_for(records),
            searches: History::with_room_for(searches),
        };
        traffic.schedule_hot();
        traffic.schedule_ordinary();
        traffic
    }

    fn gap(&mut self, rate: f64) -> f64 {
        self.random.sample::<f64, _>(Exp1) / (rate * self.rate_share)
    }

    fn schedule_ordinary(&mut self) {
        if let Pace::Open { peak, profile } = self.pace {
            self.next_ordinary += self.gap(peak * profile.share_at(self.next_ordinary as Micros));
        }
    }

    fn schedule_hot(&mut self) {
        self.next_hot += self.gap(self.mix.hot_rate);
        if !self.mix.hot_period.contains(&(self.next_hot as Micros)) || self.keys.hot == 0 {
            self.next_hot = f64::INFINITY;
        }
    }

    fn ordinary_key(&mut self, time: Micros) -> u32 {
        let rank = (self.random.sample(self.ranks) as u32).min(self.keys.ordinary) - 1;
        let drifts =
            self.mix.drift.map_or(0, |period| (time + scramble(u64::from(rank) + 1) % period) / period);
        let shifts = self.mix.shifts.partition_point(|&shift| shift <= time) as u64;
        self.keys.ranked(rank, shifts << 32 | drifts)
    }

    /// A zone has as many searches as it has drivers.
    fn move_or_search(&mut self, due: Micros) -> Next {
        match self.random.random_bool(self.mix.writes).then(|| self.drivers.next()).flatten() {
            Some(rank) => Next::Request { kind: Kind::Write, key: self.keys.ranked(rank, 0), due },
            None => Next::Request {
                kind: Kind::Search,
                key: self.random.random_range(0..self.keys.ordinary),
                due,
            },
        }
    }

    fn ordinary(&mut self, due: Micros) -> Next {
        if self.keys.zones > 0 {
            return self.move_or_search(due);
        }
        let mut key = self.ordinary_key(due);
        // The check across generators knows only plain writes.
        let may_vanish = !self.keys.shared()[0].contains(&key);
        let choice: f64 = self.random.random();
        let kind = if choice < self.mix.writes {
            let expires = may_vanish && self.random.random_bool(self.mix.expiring);
            if expires { Kind::ExpiringWrite } else { Kind::Write }
        } else if choice < self.mix.writes + self.mix.deletes {
            if may_vanish { Kind::Delete } else { Kind::Write }
        } else {
            if self.random.random_bool(self.mix.absent) {
                key = self.keys.first_absent() + self.random.random_range(0..self.keys.ordinary);
            }
            Kind::Read
        };
        self.stray_owed = self.random.random_bool(self.mix.stray_reads);
        Next::Request { kind, key, due }
    }

    fn hot(&mut self, due: Micros) -> Next {
        let kind = if self.random.random_bool(self.mix.hot_writes) { Kind::Write } else { Kind::Read };
        Next::Request { kind, key: self.random.random_range(self.keys.hot_keys()), due }
    }
}

impl Source for Traffic<'_> {
    fn next(&mut self, now: Micros, outstanding: usize) -> Next {
        if std::mem::take(&mut self.stray_owed) {
            return Next::Request { kind: Kind::StrayRead, key: self.ordinary_key(now), due: now };
        }
        let ordinary_due = match *self.pace {
            Pace::Open { .. } => self.next_ordinary as Micros,
            Pace::Closed { outstanding: wanted } if outstanding < wanted => now,
            Pace::Closed { .. } => self.end,
        };
        let hot_due = self.next_hot as Micros;
        let due = ordinary_due.min(hot_due).min(self.end);
        if due > now {
            Next::WaitUntil(due)
        } else if due == self.end {
            Next::Finished
        } else if due == hot_due {
            self.schedule_hot();
            self.hot(due)
        } else {
            self.schedule_ordinary();
            self.ordinary(due)
        }
    }

    fn observe(&mut self, record: Record) {
        self.history.push(record);
    }

    fn observe_search(&mut self, search: Search) {
        self.searches.push(search);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Part;

    #[test]
    fn an_open_loop_follows_its_profile_and_mix_however_late_it_is_asked() {
        let keys = Keys { ordinary: 1000, hot: 1, group: 1, part: Part { index: 0, count: 1 }, zones: 0 };
        let mix = Mix {
            skew: 0.99,
            writes: 0.1,
            deletes: 0.0,
            expiring: 0.0,
            absent: 0.0,
            stray_reads: 0.0,
            drift: None,
            shifts: Vec::new(),
            hot_rate: 40_000.0,
            hot_writes: 0.0,
            hot_period: SECOND..2 * SECOND,
        };
        let pace = Pace::Open { peak: 400_000.0, profile: Profile(vec![(SECOND, 0.25), (2 * SECOND, 1.0)]) };
        let mut traffic = Traffic::new(keys, &mix, &pace, (0, 2), 3 * SECOND, 1);
        let (mut per_second, mut writes, mut hot, mut hottest) = ([0; 3], 0, 0, 0);
        while let Next::Request { kind, key, due } = traffic.next(10 * SECOND, usize::MAX) {
            per_second[(due / SECOND) as usize] += u32::from(key < 1000);
            writes += u32::from(kind == Kind::Write);
            hot += u32::from(key == 1000);
            hottest += u32::from(key == keys.ranked(0, 0));
        }
        let counts = [per_second[0], per_second[1], per_second[2], writes, hot, hottest];
        for (count, expected) in counts.into_iter().zip([50_000, 125_000, 200_000, 37_500, 20_000, 48_500]) {
            assert!(count.abs_diff(expected) < expected / 30, "{counts:?}");
        }
    }
}
