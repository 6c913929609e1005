//! How fast moves may start, however much room their receivers have. A move costs the bytes that load its pointers, and then the misses of a cold
//! cache, which go with its load. Each has a budget that grows with the fleet's traffic.

use std::time::Duration;

use tenure_host::Instant;

use crate::board::report::Report;

/// Of the fleet's pool traffic.
const BYTES_SHARE: f64 = 0.15;
const LEAST_BYTES_PER_SECOND: f64 = 8e6;
/// The budget rises if it could not clear a backlog in this long...
const SLOWEST_REBALANCE: Duration = Duration::from_secs(30);
/// ...or in this long, if waiting would cost more than it spares: a worker is saturated, or there are no requests.
const HURRIED_REBALANCE: Duration = Duration::from_secs(8);
/// Of the fleet's load, each second. A move holds up whatever is pipelined behind a request for its keys, and at this
/// pace that is under a hundredth of all requests.
const LOAD_SHARE: f64 = 0.15;
/// How many times as fast it moves in a hurry.
const HURRY: f64 = 2.0;
const LEAST_LOAD_PER_SECOND: f64 = 10_000.0;
/// How many times as fast a leaver's load moves.
const DRAIN_HASTE: f64 = 2.0;
/// How much of a budget can be saved up.
const BURST: Duration = Duration::from_millis(100);
/// Until some worker has measured one.
const GUESSED_BYTES_PER_MOVE: f64 = 256e3;

pub struct Pace {
    bytes_per_move: f64,
    fleet_bytes_per_second: f64,
    fleet_load: f64,
    /// The most moves that have waited at once since none did.
    backlog: usize,
    is_hurried: bool,
    /// What is left of each budget. A move may overdraw it.
    bytes: f64,
    load: f64,
    refilled_at: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace {
            bytes_per_move: GUESSED_BYTES_PER_MOVE,
            fleet_bytes_per_second: 0.0,
            fleet_load: 0.0,
            backlog: 0,
            is_hurried: false,
            bytes: 0.0,
            load: 0.0,
            refilled_at: now,
        }
    }

    pub fn note_traffic<'a>(&mut self, reports: impl Iterator<Item = &'a Report> + Clone) {
        self.fleet_bytes_per_second = reports.clone().map(|report| report.pool_bytes_per_second as f64).sum();
        self.fleet_load = reports.clone().map(|report| f64::from(report.requests_per_second)).sum();
        let measured = reports.map(|report| f64::from(report.bytes_per_move)).filter(|&bytes| bytes > 0.0);
        if let count @ 1.. = measured.clone().count() {
            self.bytes_per_move = measured.sum::<f64>() / count as f64;
        }
    }

    pub fn set_hurried(&mut self, is_hurried: bool) {
        self.is_hurried = is_hurried;
    }

    pub fn refill(&mut self, waiting: usize, now: Instant) {
        self.backlog = if waiting == 0 { 0 } else { self.backlog.max(waiting) };
        let seconds = (now - std::mem::replace(&mut self.refilled_at, now)).as_secs_f64();
        let refill = |left: f64, rate: f64| (left + rate * seconds).min(rate * BURST.as_secs_f64());
        let longest = if self.is_hurried { HURRIED_REBALANCE } else { SLOWEST_REBALANCE };
        let needed = self.backlog as f64 * self.bytes_per_move / longest.as_secs_f64();
        let bytes_per_second =
            (BYTES_SHARE * self.fleet_bytes_per_second).max(LEAST_BYTES_PER_SECOND).max(needed);
        self.bytes = refill(self.bytes, bytes_per_second);
        let share = if self.is_hurried { HURRY * LOAD_SHARE } else { LOAD_SHARE };
        self.load = refill(self.load, (share * self.fleet_load).max(LEAST_LOAD_PER_SECOND));
    }

    /// Charges for a move if it may start. A leaver's moves do not wait for bytes: its process is about to be
    /// killed, and takeovers would read the same bytes all at once.
    pub fn admit(&mut self, load: f64, draining: bool) -> bool {
        let admitted = self.load > 0.0 && (self.bytes > 0.0 || draining);
        if admitted {
            let load = if draining { load / DRAIN_HASTE } else { load };
            // One very hot partition must not hold up all the others.
            self.load -= load.min(HURRY * LOAD_SHARE * BURST.as_secs_f64() * self.fleet_load);
            self.bytes -= if draining { 0.0 } else { self.bytes_per_move };
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::worker::tests::worker;

    /// For moves of 1 MB and `load` each, under 1 GB/s and a million requests a second.
    fn seconds_to_start(moves: usize, load: f64, draining: bool, is_hurried: bool) -> f64 {
        let report = Report {
            pool_bytes_per_second: 1_000_000_000,
            requests_per_second: 1_000_000,
            bytes_per_move: 1_000_000,
            ..Report::new(worker(0, State::Active).identity)
        };
        let (mut pace, mut waiting, mut now) = (Pace::new(Instant(0)), moves, Instant(0));
        pace.note_traffic([&report].into_iter());
        pace.set_hurried(is_hurried);
        while waiting > 0 {
            now = now + Duration::from_millis(25);
            pace.refill(waiting, now);
            waiting -= (0..waiting).take_while(|_| pace.admit(load, draining)).count();
        }
        (now - Instant(0)).as_secs_f64()
    }

    #[test]
    fn moves_take_their_share_of_the_traffic_unless_that_is_too_slow() {
        assert!((seconds_to_start(600, 1.0, false, true) - 4.0).abs() < 0.1);
        assert!((seconds_to_start(3000, 1.0, false, false) - 20.0).abs() < 0.1);
        assert!((seconds_to_start(6000, 1.0, false, false) - 30.0).abs() < 0.1);
        assert!((seconds_to_start(6000, 1.0, false, true) - 8.0).abs() < 0.1);
    }

    #[test]
    fn a_drain_is_paced_by_load_alone() {
        assert!((seconds_to_start(6000, 125.0, true, false) - 0.75 / LOAD_SHARE / DRAIN_HASTE).abs() < 0.1);
    }
}
