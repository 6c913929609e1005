//! How long another worker has been silent, counted so that the judge's own troubles convict nobody.

use std::time::Duration;

use tenure_host::Instant;

use super::cell::Mark;

/// Silence after which a worker is dead.
pub const FATAL_SILENCE: Duration = Duration::from_millis(500);
/// The same when a connection to it has broken: one missed beat.
pub const SUSPECT_SILENCE: Duration = Duration::from_millis(120);
/// The same for a worker that may only be short of CPU. Taking its partitions would add to the load.
const STRAINED_SILENCE: Duration = Duration::from_millis(1500);
/// A worker that beats again after this long a silence counts as strained, for [`STRAIN_LASTS`].
pub const LATE: Duration = Duration::from_millis(300);
const STRAIN_LASTS: Duration = Duration::from_secs(3);
/// The most that the clock runs on without a beat landing.
const COAST: Duration = Duration::from_millis(125);

pub fn fatal_silence(suspected: bool, strained: bool) -> Duration {
    match (suspected, strained) {
        (true, _) => SUSPECT_SILENCE,
        (false, true) => STRAINED_SILENCE,
        (false, false) => FATAL_SILENCE,
    }
}

/// A reading of a [`BeatClock`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BeatTime(pub Duration);

/// Runs only while this worker's own beats are landing. It stops during a pause, and slows with a slow disk,
/// which delays everyone's beats alike.
#[derive(Clone, Copy, Default)]
pub struct BeatClock {
    reading: Duration,
    wound_at: Instant,
}

impl BeatClock {
    pub fn at(self, now: Instant) -> BeatTime {
        BeatTime(self.reading + (now - self.wound_at).min(COAST))
    }

    pub fn after_landing(self, now: Instant) -> BeatClock {
        BeatClock { reading: self.at(now).0, wound_at: self.wound_at.max(now) }
    }

    /// For the first landing on a new connection. If no member was taking beats meanwhile, the whole board may
    /// have been down, so the clock stands still while the others reconnect too.
    pub fn after_reconnecting(self, now: Instant) -> BeatClock {
        let outage = now - self.wound_at > COAST;
        BeatClock {
            wound_at: if outage { now + FATAL_SILENCE } else { self.wound_at.max(now) },
            ..self.after_landing(now)
        }
    }
}

/// The latest beat seen in one cell, on any member.
#[derive(Clone, Copy, Debug)]
pub struct Hearing {
    mark: Mark,
    at: BeatTime,
    strained_until: BeatTime,
}

impl Hearing {
    pub fn new(mark: Mark, at: BeatTime) -> Hearing {
        Hearing { mark, at, strained_until: BeatTime::default() }
    }

    /// True if `mark` is news.
    pub fn observe(&mut self, mark: Mark, at: BeatTime) -> bool {
        let news = mark > self.mark;
        if news {
            if self.silence_until(at) >= LATE {
                self.strained_until = BeatTime(at.0 + STRAIN_LASTS);
            }
            (self.mark, self.at) = (mark, at);
        }
        news
    }

    pub fn forget_strain(&mut self) {
        self.strained_until = BeatTime::default();
    }

    pub fn is_strained(&self, time: BeatTime) -> bool {
        time < self.strained_until
    }

    pub fn silence_until(&self, time: BeatTime) -> Duration {
        time.0.saturating_sub(self.at.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn silence_after(landings_ms: &[u64]) -> Duration {
        let instant = |ms| Instant(0) + Duration::from_millis(ms);
        let mut clock = BeatClock::default();
        let hearing = Hearing::new(Mark::default(), clock.at(instant(0)));
        for &landing in landings_ms {
            clock = clock.after_landing(instant(landing));
        }
        hearing.silence_until(clock.at(instant(*landings_ms.last().unwrap())))
    }

    #[test]
    fn silence_is_real_time_while_the_judge_beats() {
        assert_eq!(silence_after(&[100, 200, 300, 400, 500]), FATAL_SILENCE);
    }

    #[test]
    fn the_judges_own_pause_or_slow_disk_convicts_nobody() {
        assert!(silence_after(&[100, 60_000, 60_100]) < FATAL_SILENCE);
        assert!(silence_after(&[900, 1800, 2700]) < FATAL_SILENCE);
    }

    #[test]
    fn the_clock_waits_for_others_after_an_outage_but_not_after_one_members() {
        let instant = |ms| Instant(0) + Duration::from_millis(ms);
        let clock = BeatClock::default().after_reconnecting(instant(2000));
        assert_eq!(clock.after_landing(instant(2300)).at(instant(2400)), clock.at(instant(2000)));
        let clock = BeatClock::default().after_reconnecting(instant(50));
        assert_eq!(clock.at(instant(100)), BeatTime(Duration::from_millis(100)));
    }

    #[test]
    fn a_stale_copy_is_not_news() {
        let mut hearing = Hearing::new(Mark { generation: 5, beat: 9 }, BeatTime::default());
        assert!(!hearing.observe(Mark { generation: 5, beat: 8 }, BeatTime::default()));
        assert!(!hearing.observe(Mark { generation: 4, beat: 99 }, BeatTime::default()));
        assert!(hearing.observe(Mark { generation: 5, beat: 10 }, BeatTime::default()));
    }
}
