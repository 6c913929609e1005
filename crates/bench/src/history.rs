//! The record of a run. Both the check and the latency figures are computed from it afterwards, so that
//! the threads that generate load only ever append to it.

use std::mem::MaybeUninit;
use std::time::{Duration, Instant};

use rayon::prelude::*;

use crate::load::{NEAREST, Place};

/// Microseconds on a run's [`Clock`].
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

/// Counts from the start of the warm-up. It never reads zero, which is when loaded values were written.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start: Instant,
}

impl Clock {
    pub fn now(self) -> Micros {
        micros(self.start.elapsed()).max(1)
    }

    pub fn instant(self, time: Micros) -> Instant {
        self.start + Duration::from_micros(time)
    }

    pub fn sleep_until(self, time: Micros) {
        std::thread::sleep(self.instant(time).saturating_duration_since(Instant::now()));
    }
}

/// Names one attempt at a write. A retry gets a new name, so no name is ever applied twice.
///
/// ```text
/// | before the run: 1 | unused: 1 | time sent: 32 | count within that microsecond: 12 | part: 10 | thread: 8 |
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct WriteId(pub u64);

impl WriteId {
    pub const MAX_PARTS: usize = 1 << 10;
    pub const MAX_THREADS: usize = 1 << 8;
    /// What loading writes.
    pub const LOADED: Self = Self(1 << 63);
    /// What a read of an absent key saw.
    pub const NONE: Self = Self(0);

    /// Comes before all of one thread's writes.
    pub fn origin(part: usize, thread: usize) -> Self {
        Self((part << 8 | thread) as u64)
    }

    pub fn next(self, now: Micros) -> Self {
        let count = ((self.0 >> 18) + 1).max(now << 12);
        Self(count << 18 | self.0 & ((1 << 18) - 1))
    }

    pub fn of_earlier_run(digest: u64) -> Self {
        Self(Self::LOADED.0 | digest | 1)
    }

    pub fn is_before_run(self) -> bool {
        self >= Self::LOADED
    }

    pub fn sent(self) -> Micros {
        if self.is_before_run() { 0 } else { self.0 >> 30 }
    }

    pub fn part(self) -> usize {
        (self.0 >> 8) as usize % Self::MAX_PARTS
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Read,
    Write,
    ExpiringWrite,
    Delete,
    /// Writes the value that a key starts the run with.
    Load,
    /// An extra read sent to any node, as a client with an old map would. Checked, but never timed or retried.
    StrayRead,
    /// For the nearest drivers in the zone of its key.
    Search,
}

impl Kind {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::StrayRead | Self::Search)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// A write was acknowledged, a read saw a value, or a delete removed one.
    Done,
    /// A read or a delete found no key.
    Absent,
    /// The reply fits no write of this key, or does not fit the command.
    Garbled,
    /// This attempt at a write may take effect at any later time, or never.
    Unknown,
    /// The request got an error or was given up. Any attempt that may have taken effect has its own record.
    Failed,
}

#[derive(Clone, Copy, Debug)]
pub struct Record {
    /// The write that was made or seen.
    pub write: WriteId,
    pub key: u32,
    /// When the request was meant to be sent.
    pub due: u32,
    /// Read before this attempt was sent.
    pub sent: u32,
    /// Read after its reply had arrived.
    pub ended: u32,
    pub slot: u16,
    pub node: u16,
    pub kind: Kind,
    pub outcome: Outcome,
    /// Set on exactly one record of each request that counts towards rates and latencies.
    pub timed: bool,
    /// This was not the request's first attempt.
    pub retried: bool,
}

/// Times stop at about 71 minutes. Operations beyond that look concurrent, which is sound.
pub fn record_time(time: Micros) -> u32 {
    time.min(u32::MAX.into()) as u32
}

/// What a search found, nearest first. It has a [`Record`] too.
#[derive(Clone, Copy)]
pub struct Search {
    pub key: u32,
    pub sent: u32,
    pub ended: u32,
    pub centre: Place,
    pub count: u8,
    pub drivers: [(u32, Place); NEAREST],
}

impl Search {
    pub fn found(&self) -> &[(u32, Place)] {
        &self.drivers[..self.count.into()]
    }
}

/// One thread's records, in chunks so that growing never copies them.
pub struct History<T = Record> {
    chunks: Vec<Vec<T>>,
    spare_chunks: Vec<Vec<T>>,
}

impl<T> Default for History<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), spare_chunks: Vec::new() }
    }
}

impl<T: Copy + Send> History<T> {
    const CHUNK_RECORDS: usize = (4 << 20) / size_of::<T>();

    /// Touches the memory now. In a virtual machine the first touch of a huge page can take milliseconds,
    /// which would count against the servers.
    pub fn with_room_for(records: usize) -> Self {
        let touched = |_| {
            let mut chunk = Vec::<T>::with_capacity(Self::CHUNK_RECORDS);
            std::hint::black_box(chunk.spare_capacity_mut()).fill(MaybeUninit::zeroed());
            chunk
        };
        let spare_chunks = (0..records.div_ceil(Self::CHUNK_RECORDS)).into_par_iter().map(touched).collect();
        Self { chunks: Vec::new(), spare_chunks }
    }

    pub fn push(&mut self, record: T) {
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < Self::CHUNK_RECORDS => chunk.push(record),
            _ => {
                let mut chunk =
                    self.spare_chunks.pop().unwrap_or_else(|| Vec::with_capacity(Self::CHUNK_RECORDS));
                chunk.push(record);
                self.chunks.push(chunk);
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flatten()
    }

    pub fn concatenate(histories: Vec<Self>) -> Vec<T> {
        let chunks: Vec<_> = histories.into_iter().flat_map(|history| history.chunks).collect();
        let mut records = Vec::with_capacity(chunks.iter().map(Vec::len).sum());
        for chunk in chunks {
            records.par_extend(chunk.into_par_iter().with_min_len(1 << 13));
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_32_bytes() {
        assert_eq!(size_of::<Record>(), 32);
    }

    #[test]
    fn write_ids_never_repeat_and_name_their_part_and_time() {
        let first = WriteId::origin(1023, 255).next(u32::MAX.into());
        let second = first.next(u32::MAX.into());
        assert!(first < second && !second.is_before_run());
        assert_eq!((second.part(), second.sent()), (1023, u32::MAX.into()));
    }
}
