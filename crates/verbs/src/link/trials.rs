//! Whether holding frames slows a worker's clients down.
//!
//! Clients that await each reply before they ask again lose throughput to any delay. Clients that send at a pace of
//! their own lose none. Neither rates nor connections tell the two apart, so the worker tries both ways for a moment in
//! each period, and counts the requests that come.
//!
//! A client's pace depends on all the workers that it uses, so they must try together. They do so by the wall clock.
//! A wrong clock, like a wrong verdict, costs only time.

use std::time::Duration;

use tenure_host::Instant;

/// Not a divisor of a second, so that no periodic load favours one window.
const PERIOD_MS: u64 = 256;
/// Long beside the differences of synchronised clocks.
const WINDOW: Duration = Duration::from_millis(8);
/// With fewer in both windows, there is nothing to gather.
const LEAST_REQUESTS: u32 = 32;
/// A busier worker's turns fill its frames anyway, and it has no sleep to gain.
const MOST_BUSY_SHARE: f32 = 0.7;
/// One trial's counts differ by a tenth or more by chance, so the verdict is a fading mean over about this many.
const TRIALS: f32 = 8.0;
/// A share of the requests whose loss is too small to mind.
const HARMLESS_LOSS: f32 = 0.03;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stage {
    /// First, so that threads which slept on trial do not slow it.
    Sending,
    Holding,
    #[default]
    Decided,
}

/// Of one stage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    pub requests: u32,
    /// Those that came while the pool was being waited for. A lone client has none.
    pub overlapping: u32,
}

#[derive(Debug, Default)]
pub struct Trials {
    stage: Stage,
    stage_ends: Instant,
    while_sending: Arrivals,
    /// When the last trial ended, and how long the worker had been busy by then.
    judged_at: (Instant, Duration),
    /// Otherwise frames are not held even on trial.
    may_gain: bool,
    /// What holding loses, less what is allowed, in units of that.
    harm: f32,
}

impl Trials {
    pub fn stage_ends(&self) -> Instant {
        self.stage_ends
    }

    pub fn holds(&self) -> bool {
        match self.stage {
            Stage::Holding => self.may_gain,
            Stage::Sending => false,
            Stage::Decided => self.may_gain && self.harm < 0.0,
        }
    }

    /// Goes on to the stage of `now`. The `arrivals` are those since the last call.
    pub fn advance(&mut self, mut arrivals: Arrivals, now: Instant, wall_ms: u64, time_busy: Duration) {
        while now >= self.stage_ends {
            let arrivals = std::mem::take(&mut arrivals);
            (self.stage, self.stage_ends) = match self.stage {
                Stage::Decided => (Stage::Sending, self.stage_ends + WINDOW),
                Stage::Sending => {
                    self.while_sending = arrivals;
                    (Stage::Holding, self.stage_ends + WINDOW)
                }
                Stage::Holding => {
                    let (then, busy_then) = std::mem::replace(&mut self.judged_at, (now, time_busy));
                    self.judge(self.while_sending, arrivals);
                    self.may_gain &= time_busy - busy_then <= (now - then).mul_f32(MOST_BUSY_SHARE);
                    (Stage::Decided, now + Duration::from_millis(PERIOD_MS - wall_ms % PERIOD_MS))
                }
            };
        }
    }

    fn judge(&mut self, sending: Arrivals, holding: Arrivals) {
        let requests = sending.requests + holding.requests;
        let has_crowd =
            requests >= LEAST_REQUESTS && sending.overlapping + holding.overlapping >= requests / 4;
        if std::mem::replace(&mut self.may_gain, has_crowd) && has_crowd {
            let loss = 2.0 * (sending.requests as f32 - holding.requests as f32) / requests as f32;
            // Chance takes the mean beyond this once in thirty times.
            let allowed = (2.7 / (requests as f32 * TRIALS).sqrt()).max(HARMLESS_LOSS);
            // The bounds keep a stall from counting for much, and let a change of load show soon.
            let harm = (loss / allowed).clamp(-TRIALS, TRIALS) - 1.0;
            self.harm = (self.harm + (harm - self.harm) / TRIALS).min(1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const WORKERS: usize = 24;

    /// The wall clocks differ by up to 2 ms.
    struct Fleet {
        workers: [(Trials, Arrivals); WORKERS],
        dice: ChaCha8Rng,
        now_ms: u64,
        busy_share: f64,
    }

    impl Fleet {
        fn new() -> Fleet {
            Fleet {
                workers: Default::default(),
                dice: ChaCha8Rng::seed_from_u64(1),
                now_ms: 1000,
                busy_share: 0.5,
            }
        }

        /// The share of the time that workers hold. `rate` gives each one's requests in a millisecond, from the share
        /// of them that are holding.
        fn run(&mut self, seconds: u64, overlap: bool, rate: impl Fn(f64) -> f64) -> f64 {
            let mut held_ms = 0.0;
            for _ in 0..1000 * seconds {
                self.now_ms += 1;
                for ((trials, arrivals), number) in self.workers.iter_mut().zip(0..) {
                    let now = Instant((self.now_ms + 37 * number) * 1_000_000);
                    if now >= trials.stage_ends() {
                        let time_busy = (now - Instant(0)).mul_f64(self.busy_share);
                        trials.advance(std::mem::take(arrivals), now, self.now_ms + number % 3, time_busy);
                    }
                }
                let holding =
                    self.workers.iter().filter(|(trials, _)| trials.holds()).count() as f64 / WORKERS as f64;
                for (_, arrivals) in &mut self.workers {
                    let requests =
                        (0..100).filter(|_| self.dice.random_bool(rate(holding) / 100.0)).count() as u32;
                    arrivals.requests += requests;
                    arrivals.overlapping += requests * u32::from(overlap);
                }
                held_ms += holding;
            }
            held_ms / (1000 * seconds) as f64
        }
    }

    #[test]
    fn frames_are_held_for_clients_that_keep_their_own_pace() {
        for rate in [4.0, 8.0, 35.0] {
            let share = Fleet::new().run(10, true, |_| rate);
            assert!(share > 0.85, "{share} at {rate}");
        }
    }

    #[test]
    fn holding_ends_within_a_second_for_clients_that_await_replies_from_the_whole_fleet() {
        let (mut fleet, rate) = (Fleet::new(), |holding| 20.0 / (1.0 + 1.5 * holding));
        fleet.run(2, true, |_| 20.0);
        fleet.run(1, true, rate);
        let share = fleet.run(10, true, rate);
        assert!(share < 0.035, "{share}");
    }

    #[test]
    fn a_loss_that_one_trial_cannot_tell_from_chance_still_ends_holding() {
        for (rate, loss) in [(11.0, 0.2), (48.0, 0.08)] {
            let share = Fleet::new().run(10, true, |holding| rate * (1.0 - loss * holding));
            assert!(share < 0.1, "{share} at {rate}");
        }
    }

    #[test]
    fn a_busy_worker_is_spared_even_the_trials() {
        assert_eq!(Fleet { busy_share: 0.8, ..Fleet::new() }.run(3, true, |_| 40.0), 0.0);
    }

    #[test]
    fn a_lone_client_is_spared_even_the_trials() {
        assert_eq!(Fleet::new().run(3, false, |_| 25.0), 0.0);
    }
}
