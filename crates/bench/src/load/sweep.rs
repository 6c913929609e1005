//! The passes over all keys that come before and after the measured traffic.

use std::iter::StepBy;
use std::ops::Range;

use super::{Keys, scramble};
use crate::client::{Next, Source};
use crate::history::{History, Kind, Micros, Outcome, Record, WriteId};

/// One thread's positions in a pass.
struct Pass {
    positions: StepBy<Range<u64>>,
    window: usize,
    is_filling: bool,
}

impl Pass {
    fn new(length: u64, thread: usize, threads: usize, window: usize) -> Self {
        Self { positions: (thread as u64..length).step_by(threads), window, is_filling: true }
    }

    fn next(&mut self, now: Micros, outstanding: usize, kind: Kind, key: impl Fn(u64) -> u32) -> Next {
        // Sending one request for each reply would give every request a packet of its own in a large cluster.
        self.is_filling =
            if self.is_filling { outstanding < self.window } else { outstanding <= self.window / 2 };
        if !self.is_filling {
            return Next::WaitUntil(Micros::MAX);
        }
        self.positions.next().map_or(Next::Finished, |position| Next::Request {
            kind,
            key: key(position),
            due: now,
        })
    }
}

/// Writes every key, then random keys again, which scatters garbage as long use would.
pub struct Load {
    keys: Keys,
    pass: Pass,
    pub in_doubt: Vec<u32>,
    pub failed: u64,
}

impl Load {
    pub fn length(keys: &Keys, overwrite: f64) -> u64 {
        Self::first_writes(keys) + (f64::from(keys.own_count()) * overwrite) as u64
    }

    fn first_writes(keys: &Keys) -> u64 {
        if keys.part.index == 0 { keys.used_count() } else { keys.own_count() }.into()
    }

    pub fn new(keys: Keys, length: u64, thread: usize, threads: usize, window: usize) -> Self {
        Self { keys, pass: Pass::new(length, thread, threads, window), in_doubt: Vec::new(), failed: 0 }
    }
}

impl Source for Load {
    fn next(&mut self, now: Micros, outstanding: usize) -> Next {
        if self.failed > 0 {
            return Next::Finished;
        }
        let keys = &self.keys;
        self.pass.next(now, outstanding, Kind::Load, |position| {
            if position < Self::first_writes(keys) {
                keys.used(position as u32)
            } else {
                keys.own((scramble(position) % u64::from(keys.own_count())) as u32)
            }
        })
    }

    fn observe(&mut self, record: Record) {
        match record.outcome {
            Outcome::Done => {}
            Outcome::Unknown => self.in_doubt.push(record.key),
            Outcome::Absent | Outcome::Garbled | Outcome::Failed => self.failed += 1,
        }
    }
}

/// One bit a key.
pub struct KeySet(Vec<u64>);

impl KeySet {
    pub fn new(keys: &Keys, members: impl Iterator<Item = u32>) -> Self {
        let mut words = vec![0; keys.first_absent().div_ceil(64) as usize];
        members.for_each(|key| words[key as usize / 64] |= 1 << (key % 64));
        Self(words)
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    fn contains(&self, key: u32) -> bool {
        self.0[key as usize / 64] >> (key % 64) & 1 == 1
    }
}

/// Reads every key. A key that nobody wrote and that still has its starting value needs no record.
pub struct ReadBack<'a> {
    keys: Keys,
    pass: Pass,
    written: &'a KeySet,
    only_written: bool,
    loaded: bool,
    pub history: History,
    pub read: u64,
    failed: bool,
}

impl<'a> ReadBack<'a> {
    pub fn new(
        keys: Keys,
        written: &'a KeySet,
        only_written: bool,
        loaded: bool,
        thread: usize,
        threads: usize,
        window: usize,
    ) -> Self {
        let pass = Pass::new(keys.used_count().into(), thread, threads, window);
        Self {
            keys,
            pass,
            written,
            only_written,
            loaded,
            history: History::default(),
            read: 0,
            failed: false,
        }
    }
}

impl Source for ReadBack<'_> {
    fn next(&mut self, now: Micros, outstanding: usize) -> Next {
        if self.failed {
            return Next::Finished;
        }
        loop {
            match self.pass.next(now, outstanding, Kind::Read, |position| self.keys.used(position as u32)) {
                // The read of a group's first key fetches the others.
                Next::Request { key, .. } if self.keys.read_with(key).start != key => {}
                Next::Request { key, .. } if self.only_written && !self.written.contains(key) => {}
                next => return next,
            }
        }
    }

    fn observe(&mut self, record: Record) {
        self.failed |= record.outcome == Outcome::Failed;
        self.read += u64::from(record.outcome != Outcome::Failed);
        let as_started =
            if self.loaded { record.write == WriteId::LOADED } else { record.write.is_before_run() };
        if !as_started || self.written.contains(record.key) {
            self.history.push(record);
        }
    }
}
