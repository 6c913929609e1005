//! How fast one worker repairs.
//!
//! Requests wait behind each cycle's burst. So a worker that has any copies in small cycles, one at a time, at a rate that
//! rises while its reads stay nearly as quick as they were before the repair, and it has time to spare.
//! But a cycle takes a dozen round trips whatever it copies. Where those are too slow for the rate, it *hurries*, as an
//! idle worker does: its cycles are larger, and run side by side.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::lock::Mutex;
use tenure_host::Instant;
use tenure_pool::Waits;

const MIB: f64 = (1 << 20) as f64;
/// In bytes a second. The least holds whatever it costs clients, since a repair must end.
const BUSY_RATES: RangeInclusive<f64> = 4.0 * MIB..=128.0 * MIB;
/// The rate settles where this share of confirmations take [`SLOWDOWN`] times their usual 99th percentile.
const SLOW_SHARE: f32 = 0.01;
const SLOWDOWN: f64 = 1.5;
/// No wait under this counts as slow: even a small cycle's bursts last about as long.
const UNNOTICED: Duration = Duration::from_millis(1);
/// Of a worker's time, for requests and repair together.
const MOST_BUSY: f64 = 0.8;
/// Of the rate's logarithm, at each look: tenfold in five seconds.
const GROWTH: f64 = 0.05;
/// In those steps, so that one stall does not undo them all.
const STEEPEST_FALL: f64 = 20.0;
/// What is usual fades over about a minute of looks.
const KEPT_OF_USUAL: f32 = 0.998;
/// A cycle that copies less is judged as if it had copied this: it was the last of its partition.
const USUAL_BYTES: u64 = 640 << 10;
const BUSY_FOR: Duration = Duration::from_secs(1);

/// What a worker's clients have met since the last look, a tenth of a second ago.
pub(crate) struct Service {
    pub waits: Waits,
    /// The thread's total so far.
    pub time_busy: Duration,
    pub is_repairing: bool,
}

#[derive(Default)]
pub(crate) struct Pace {
    rests_until: Cell<Instant>,
    busy_until: Cell<Instant>,
    is_behind: Cell<bool>,
    /// The logarithm of how many times the least of [`BUSY_RATES`] is allowed.
    speed: Cell<f64>,
    usual_waits: RefCell<Waits>,
    last_look: Cell<(Instant, Duration)>,
    /// Held by the one partition whose copies are being read.
    pub reading: Mutex<()>,
}

impl Pace {
    pub fn note_requests(&self, now: Instant, Service { waits, time_busy, is_repairing }: Service) {
        self.busy_until.set(now + BUSY_FOR);
        let (then, busy_then) = self.last_look.replace((now, time_busy));
        if !is_repairing {
            self.usual_waits.borrow_mut().fade_into(KEPT_OF_USUAL, &waits);
            return self.speed.set(0.0);
        }
        let limit = self.usual_waits.borrow().all_but(SLOW_SHARE).mul_f64(SLOWDOWN).max(UNNOTICED);
        let steps = 1.0 - f64::from(waits.share_over(limit) / SLOW_SHARE);
        let is_saturated = time_busy.saturating_sub(busy_then) > (now - then).mul_f64(MOST_BUSY);
        let steps = steps.clamp(-STEEPEST_FALL, if is_saturated { -1.0 } else { 1.0 });
        let most = (BUSY_RATES.end() / BUSY_RATES.start()).ln();
        self.speed.update(|speed| (speed + steps * GROWTH).clamp(0.0, most));
    }

    fn busy_rate(&self) -> f64 {
        BUSY_RATES.start() * self.speed.get().exp()
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rests_until.get()
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until.get()
    }

    pub fn is_hurried(&self, now: Instant) -> bool {
        self.is_behind.get() || !self.is_busy(now)
    }

    /// A worker rests for at least as long as the cycle took, so the busier it or the pool is, the slower repair goes.
    pub fn note_cycle(&self, began: Instant, bytes: u64, now: Instant) {
        let due = |bytes: u64| Duration::from_secs_f64(bytes as f64 / self.busy_rate());
        let (took, is_busy) = (now - began, self.is_busy(now));
        let paid_at = if is_busy { self.rests_until.get().max(began) + due(bytes) } else { now };
        self.rests_until.set(paid_at.max(now + took));
        self.is_behind.set(2 * took > due(bytes.max(USUAL_BYTES)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 1 << 20;

    fn at(ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(ms)
    }

    /// The MiB a second after a minute without repair and one with it. A hundred reads come between two looks, and
    /// `slow_reads` says how many of them take 10 ms instead of 2.
    fn settled_rate(busy_share: f64, slow_reads: impl Fn(f64) -> f64) -> f64 {
        let (pace, mut owed) = (Pace::default(), 0.0);
        for look in 1..=1200 {
            let (mut waits, is_repairing) = (Waits::default(), look > 600);
            owed += if is_repairing { slow_reads(pace.busy_rate() / MIB) } else { 0.0 };
            for _ in 0..100 {
                let is_slow = owed >= 1.0;
                owed -= f64::from(is_slow);
                waits.note(Duration::from_millis(if is_slow { 10 } else { 2 }));
            }
            let time_busy = Duration::from_millis(100 * look).mul_f64(busy_share);
            pace.note_requests(at(100 * look), Service { waits, time_busy, is_repairing });
        }
        pace.busy_rate() / MIB
    }

    #[test]
    fn the_rate_rises_until_one_read_in_a_hundred_is_slow_or_the_worker_is_saturated() {
        assert!(settled_rate(0.5, |_| 0.0) > 127.0);
        assert!((35.0..45.0).contains(&settled_rate(0.5, |rate| rate / 40.0)));
        assert_eq!(settled_rate(0.5, |_| 50.0), 4.0);
        assert_eq!(settled_rate(0.9, |_| 0.0), 4.0);
    }

    #[test]
    fn an_idle_worker_hurries_and_rests_as_long_as_it_worked() {
        let pace = Pace::default();
        pace.note_cycle(at(0), BYTES, at(10));
        assert!(pace.is_hurried(at(10)) && pace.is_resting(at(19)) && !pace.is_resting(at(20)));
    }

    #[test]
    fn a_busy_worker_keeps_to_the_rate_and_hurries_only_if_it_falls_behind() {
        let pace = Pace::default();
        pace.note_requests(
            at(0),
            Service { waits: Waits::default(), time_busy: Duration::ZERO, is_repairing: false },
        );
        pace.note_cycle(at(0), BYTES, at(10));
        assert!(!pace.is_hurried(at(10)) && pace.is_resting(at(249)) && !pace.is_resting(at(250)));
        (0..2).for_each(|_| pace.note_cycle(at(250), BYTES, at(400)));
        assert!(pace.is_hurried(at(400)) && pace.is_resting(at(799)));
    }
}
