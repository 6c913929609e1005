//! S174: a worker's one scheduler for work that no request waits for.
//!
//! Such work comes in bursts of many milliseconds. A request takes three or four turns, so it would meet most of a burst even
//! if each turn were short. So all of it shares one train of small **slices**, and requests have the time between them.
//! Work that is late, or that no client would notice, goes in large steps without a rest. See journal/slicing.md.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, hooks, next_turn, now, sleep_until};

use crate::Error;

/// From one slice to the next. A slice is about 100 µs of work: each caller says how many of its items that is.
const PERIOD: Duration = Duration::from_micros(400);
const SLICES_IN_HASTE: usize = 16;
/// Several ticks, at each of which the worker notes its requests.
const CLIENTS_GONE_AFTER: Duration = Duration::from_millis(300);

/// How some background work stands now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    InTime,
    /// Requests wait for it, or soon will.
    Late,
    /// It fails with [`Error::ABANDONED`].
    Abandoned,
}

impl Timing {
    pub fn late_if(is_late: bool) -> Timing {
        if is_late { Timing::Late } else { Timing::InTime }
    }
}

#[derive(Default)]
pub(crate) struct Background {
    has_clients_until: Cell<Instant>,
    /// The first that nobody has booked.
    next_slice_at: Cell<Instant>,
}

impl Background {
    pub fn note_requests(&self) {
        self.has_clients_until.set(now() + CLIENTS_GONE_AFTER);
    }

    pub fn pacer<'a>(&'a self, timing: &'a dyn Fn() -> Timing) -> Pacer<'a> {
        Pacer { background: self, timing, granted: Cell::new(1), left: Cell::new(0.0) }
    }

    /// Waits for the caller's turn, and returns how many slices it may work.
    async fn grant(&self, timing: &dyn Fn() -> Timing) -> usize {
        if timing() == Timing::InTime && now() < self.has_clients_until.get() {
            hooks::probe("background: work waited for a slice");
            let booked = self.book(now());
            sleep_until(booked).await;
            return slices_after(booked.elapsed());
        }
        next_turn().await;
        SLICES_IN_HASTE
    }

    /// Even the first is a rest away, since its caller has just worked.
    fn book(&self, now: Instant) -> Instant {
        let booked = self.next_slice_at.get().max(now + PERIOD * 3 / 4);
        self.next_slice_at.set(booked + PERIOD);
        booked
    }
}

/// Half of those that a long turn made it miss. Otherwise a saturated worker would do little until all its work was late.
fn slices_after(delay: Duration) -> usize {
    ((delay.as_micros() / (2 * PERIOD).as_micros()) as usize).clamp(1, SLICES_IN_HASTE)
}

/// One job's share of the slices. Small steps of different kinds fit in one.
pub struct Pacer<'a> {
    background: &'a Background,
    timing: &'a dyn Fn() -> Timing,
    granted: Cell<usize>,
    left: Cell<f32>,
}

impl Pacer<'_> {
    /// Waits until some of the `wanted` items may be dealt with, and returns how many. That is 0 only if none are wanted.
    pub async fn take(&self, wanted: usize, per_slice: usize) -> Result<usize, Error> {
        let count = || wanted.min(self.granted.get() * per_slice);
        let slices = || count() as f32 / per_slice as f32;
        if slices() > self.left.get() {
            self.granted.set(self.background.grant(self.timing).await);
            self.left.set(self.granted.get() as f32);
        }
        self.left.update(|left| left - slices());
        if (self.timing)() == Timing::Abandoned { Err(Error::ABANDONED) } else { Ok(count()) }
    }

    /// Takes some items off the front.
    pub async fn next<'a, T>(&self, rest: &mut &'a [T], per_slice: usize) -> Result<Option<&'a [T]>, Error> {
        let count = self.take(rest.len(), per_slice).await?;
        Ok(rest.split_off(..count).filter(|some| !some.is_empty()))
    }

    /// For a step that cannot be divided. It waits for as many slices as it is worth.
    pub async fn take_all(&self, mut wanted: usize, per_slice: usize) -> Result<(), Error> {
        while wanted > 0 {
            wanted -= self.take(wanted, per_slice).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tenure_host::os::block_on;
    use tenure_host::turn;

    use super::*;

    fn with_clients() -> Background {
        Background { has_clients_until: Instant(u64::MAX).into(), ..Background::default() }
    }

    #[test]
    fn all_jobs_share_one_train_of_slices() {
        let test = async {
            let (background, began, slices) = (with_clients(), now(), Cell::new(0));
            let job = async |_| {
                let pacer = background.pacer(&|| Timing::InTime);
                for _ in 0..10 {
                    pacer.take(usize::MAX, 1).await.unwrap();
                    assert!(began.elapsed() >= PERIOD * slices.replace(slices.get() + 1));
                }
            };
            join_all((0..8).map(job)).await;
        };
        block_on(test).unwrap();
    }

    #[test]
    fn small_steps_share_a_slice() {
        let test = async {
            let background = with_clients();
            let (pacer, mut turns) = (background.pacer(&|| Timing::InTime), Vec::new());
            for per_slice in [2, 4, 8, 8] {
                assert_eq!(pacer.take(1, per_slice).await, Ok(1));
                turns.push(turn());
            }
            assert_eq!(turns, [turns[0]; 4]);
        };
        block_on(test).unwrap();
    }

    #[test]
    fn long_turns_make_slices_larger_up_to_a_limit() {
        assert_eq!(
            [0, 1, 4, 1000].map(|ms| slices_after(Duration::from_millis(ms))),
            [1, 1, 5, SLICES_IN_HASTE]
        );
    }

    #[test]
    fn work_that_is_late_or_disturbs_nobody_never_rests() {
        let test = async {
            for (background, timing) in
                [(with_clients(), Timing::Late), (Background::default(), Timing::InTime)]
            {
                let before = turn();
                assert_eq!(background.pacer(&|| timing).take(usize::MAX, 3).await, Ok(3 * SLICES_IN_HASTE));
                assert_eq!((turn(), background.next_slice_at.get()), (before + 1, Instant(0)));
            }
            assert_eq!(with_clients().pacer(&|| Timing::Abandoned).take(1, 1).await, Err(Error::ABANDONED));
        };
        block_on(test).unwrap();
    }
}
