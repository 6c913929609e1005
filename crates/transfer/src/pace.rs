//! Small batches at a steady rate, so that applications' requests never wait behind much of a transfer.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressStyle};

use crate::record::{Record, count_keys};

const BATCH_BYTES: usize = 64 * 1024;
/// A key costs a node about this much work however small it is.
const LEAST_KEY_COST: usize = 1024;
/// Keeps a batch of reads within the sockets' buffers; see `Connection::flush`.
const BATCH_KEY_BYTES: usize = 8 * 1024;
/// Time lost to a stall is made up for only this far, so a stall is not followed by a flood.
const MOST_CATCH_UP: Duration = Duration::from_millis(10);

fn cost(records: &[Record]) -> usize {
    records.iter().map(|record| record.size().max(LEAST_KEY_COST)).sum()
}

/// Cuts keys into batches whose values should come to `BATCH_BYTES`, going by the last batch.
#[derive(Clone, Default)]
pub(crate) struct Batcher {
    keys: usize,
}

impl Batcher {
    pub fn take<'a>(&self, keys: &mut &'a [Bytes]) -> Option<&'a [Bytes]> {
        let mut bytes = 0;
        let fitting = keys.iter().take(self.keys).take_while(|key| {
            bytes += key.len();
            bytes <= BATCH_KEY_BYTES
        });
        let count = fitting.count().max(1);
        keys.split_off(..count)
    }

    pub fn observe(&mut self, records: &[Record]) {
        let fitting = (BATCH_BYTES * records.len()).checked_div(cost(records));
        self.keys = fitting.unwrap_or(BATCH_BYTES / LEAST_KEY_COST);
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    keys: u64,
    bytes: u64,
}

/// The rate limit and the progress bar that all workers share.
pub(crate) struct Pace {
    bytes_per_second: u64,
    next_batch_at: Mutex<Instant>,
    bytes: AtomicU64,
    bar: ProgressBar,
}

impl Pace {
    pub fn new(bytes_per_second: u64, expected_keys: u64) -> Pace {
        let bar = progress_bar(expected_keys, "{wide_bar} {human_pos}/{human_len} keys, {eta} left");
        Pace::with(bytes_per_second, bar)
    }

    /// With no progress bar.
    pub fn unseen(bytes_per_second: u64) -> Pace {
        Pace::with(bytes_per_second, ProgressBar::hidden())
    }

    fn with(bytes_per_second: u64, bar: ProgressBar) -> Pace {
        Pace { bytes_per_second, next_batch_at: Mutex::new(Instant::now()), bytes: AtomicU64::new(0), bar }
    }

    /// Counts a finished batch, and waits until the rate has paid for it.
    pub fn record(&self, records: &[Record]) {
        sleep(self.charge(records, &mut Tally::default()).saturating_duration_since(Instant::now()));
    }

    /// The same for groups of keys, each with its count and bytes.
    pub fn spend(&self, groups: impl Iterator<Item = (usize, usize)>) {
        let cost = groups.map(|(keys, bytes)| bytes.max(keys * LEAST_KEY_COST)).sum();
        sleep(self.pay(0, 0, cost, &mut Tally::default()).saturating_duration_since(Instant::now()));
    }

    /// Counts a batch, here and in `tally`, and returns when the rate will have paid for it.
    pub fn charge(&self, records: &[Record], tally: &mut Tally) -> Instant {
        let (keys, bytes) = (count_keys(records), records.iter().map(Record::size).sum::<usize>() as u64);
        self.pay(keys, bytes, cost(records), tally)
    }

    /// The same for pieces of large collections, whose keys are counted apart.
    pub fn charge_pieces(&self, bytes: usize, tally: &mut Tally) -> Instant {
        self.pay(0, bytes as u64, bytes, tally)
    }

    fn pay(&self, keys: u64, bytes: u64, cost: usize, tally: &mut Tally) -> Instant {
        *tally = Tally { keys: tally.keys + keys, bytes: tally.bytes + bytes };
        self.bar.inc(keys);
        self.bytes.fetch_add(bytes, Relaxed);
        let price = Duration::from_secs_f64(cost as f64 / self.bytes_per_second as f64);
        let mut next_batch_at = self.next_batch_at.lock().expect("no worker panics");
        *next_batch_at = (*next_batch_at).max(Instant::now() - MOST_CATCH_UP) + price;
        *next_batch_at
    }

    /// For batches that were counted and then thrown away.
    pub fn retract(&self, tally: Tally) {
        self.bar.dec(tally.keys);
        self.bytes.fetch_sub(tally.bytes, Relaxed);
    }

    pub fn without_bar<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }

    pub fn finish(&self, verb: &str) {
        // Finishing a bar moves it to its end, which is only the number of keys that were expected.
        let keys = HumanCount(self.bar.position());
        self.bar.finish_and_clear();
        let (bytes, seconds) = (self.bytes.load(Relaxed), self.bar.elapsed().as_secs_f64());
        let rate = DecimalBytes((bytes as f64 / seconds) as u64);
        eprintln!("{verb} {keys} keys, {} in {seconds:.1} s ({rate}/s)", DecimalBytes(bytes));
    }
}

/// Drawn on standard error, if that is a terminal.
pub(crate) fn progress_bar(length: u64, template: &str) -> ProgressBar {
    ProgressBar::new(length)
        .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
}
