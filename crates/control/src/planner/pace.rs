//! M30: how fast moves may start, however much room their receivers have. Pure.
//!
//! What a move costs clients goes with its load: the requests that meet its pause, and then the misses of a cold cache.
//! So the pace is a share of the fleet's load, and does not depend on the number or size of partitions.

use std::time::Duration;

use tenure_host::Instant;

/// Of the fleet's load, each second. See journal/pace-of-moves.md.
const SHARE: f64 = 0.35;
/// Less than this harms nobody.
const LEAST_PER_SECOND: f64 = 10_000.0;
/// How far ahead of its time a move may start. It is also the most that one costs, or a very hot partition would hold up all others.
const BURST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    /// When the moves so far will have been paid for.
    paid_at: Instant,
}

impl Pace {
    /// Charges for a move if it may start.
    pub fn admit(&mut self, load: f64, fleet_load: f64, now: Instant) -> bool {
        let is_admitted = self.paid_at < now + BURST;
        if is_admitted {
            let cost = Duration::from_secs_f64(load / (SHARE * fleet_load).max(LEAST_PER_SECOND));
            self.paid_at = self.paid_at.max(now) + cost.min(BURST);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_to_start(moves: usize, load: f64, fleet_load: f64) -> f64 {
        let (mut pace, mut waiting, mut now) = (Pace::default(), moves, Instant(0));
        while waiting > 0 {
            now = now + Duration::from_millis(25);
            waiting -= (0..waiting).take_while(|_| pace.admit(load, fleet_load, now)).count();
        }
        (now - Instant(0)).as_secs_f64()
    }

    #[test]
    fn a_doubling_takes_as_long_whatever_the_number_of_partitions_and_no_time_without_load() {
        for partitions in [256, 16_384] {
            let seconds = seconds_to_start(partitions / 2, 1e6 / partitions as f64, 1e6);
            assert!((1.3..1.5).contains(&seconds), "{seconds}");
        }
        assert!(seconds_to_start(512, 1.0, 1024.0) < 0.1);
    }
}
