//! The node's latest slow requests, for `SLOWLOG`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use tenure_host::{Instant, latest_reading};
use tenure_orders::Attribution;
use tenure_resp::Request;

pub const MOST_ENTRIES: usize = 128;
const MOST_ARGUMENTS: usize = 32;
const ARGUMENT_BYTES: usize = 128;
/// Under overload every request is slow, and logging each would add to the load.
const ENTRIES_PER_PERIOD: u32 = 16;
const PERIOD: Duration = Duration::from_millis(100);

pub struct Entry {
    pub id: u64,
    pub unix_seconds: u64,
    pub microseconds: u64,
    pub arguments: Vec<Vec<u8>>,
    pub client: Attribution,
}

pub struct SlowLog {
    pub newest_first: RefCell<VecDeque<Entry>>,
    next_id: Cell<u64>,
    least_microseconds: u64,
    period_ends: Cell<Instant>,
    logged: Cell<u32>,
    slowest_microseconds: Cell<u64>,
}

impl SlowLog {
    pub fn new(threshold: Duration) -> SlowLog {
        let (newest_first, next_id, period_ends, logged, slowest_microseconds) = Default::default();
        let least_microseconds = u64::try_from(threshold.as_micros()).unwrap_or(u64::MAX);
        SlowLog { newest_first, next_id, least_microseconds, period_ends, logged, slowest_microseconds }
    }

    /// Gives the entry its id.
    pub fn add(&self, entry: Entry) {
        let mut entries = self.newest_first.borrow_mut();
        entries.truncate(MOST_ENTRIES - 1);
        entries.push_front(Entry { id: self.next_id.replace(self.next_id.get() + 1), ..entry });
    }

    #[inline]
    pub fn takes(&self, microseconds: u64) -> bool {
        microseconds >= self.least_microseconds && self.has_room(microseconds, latest_reading())
    }

    /// There is always room for one that is much slower than the rest.
    #[inline]
    fn has_room(&self, microseconds: u64, now: Instant) -> bool {
        if now >= self.period_ends.get() {
            self.period_ends.set(now + PERIOD);
            self.logged.set(0);
            self.slowest_microseconds.set(0);
        }
        let has_room =
            self.logged.get() < ENTRIES_PER_PERIOD || microseconds / 2 > self.slowest_microseconds.get();
        if has_room {
            self.logged.update(|count| count + 1);
            self.slowest_microseconds.update(|slowest| slowest.max(microseconds));
        }
        has_room
    }
}

/// As Valkey does.
pub fn abridge(request: &Request) -> Vec<Vec<u8>> {
    let count = request.argument_count();
    let kept = if count > MOST_ARGUMENTS { MOST_ARGUMENTS - 1 } else { count };
    let shorten = |argument: &[u8]| match argument.split_at_checked(ARGUMENT_BYTES) {
        Some((start, rest @ [_, ..])) => {
            [start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat()
        }
        _ => argument.to_vec(),
    };
    let rest = (kept < count).then(|| format!("... ({} more arguments)", count - kept).into());
    request.arguments_from(0).take(kept).map(shorten).chain(rest).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_sampled_but_its_slowest_request_is_kept() {
        let (log, now) = (SlowLog::new(Duration::ZERO), Instant(1));
        assert_eq!((0..1000).filter(|_| log.has_room(20_000, now)).count(), ENTRIES_PER_PERIOD as usize);
        assert!(log.has_room(90_000, now) && !log.has_room(90_000, now));
        assert!(log.has_room(20_000, now + PERIOD));
    }
}
