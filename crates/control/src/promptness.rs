//! M4, M5: whether one node keeps requests waiting far longer than its peers do. Pure.
//!
//! A node's usual delays are only ever compared with a peer's worst. So neither chance nor what strikes all blames anyone.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_host::{Instant, hooks};

use crate::board::report::Rate;

/// About a second's, at one for each beat.
const RECENT: usize = 24;
const KEPT: usize = 2 * RECENT;
/// One delay is far longer than another if it is this many times as long, and the margin more.
const FACTOR: u32 = 2;
const MARGIN: Duration = Duration::from_millis(2);
/// A slow node must have been prompt for this long. It may be so only while it is idle, so each relapse multiplies that.
const REST: Duration = Duration::from_secs(5);
const BACKOFF: u32 = 4;
const MOST_BACKOFFS: u32 = 3;
const FORGOTTEN: Duration = Duration::from_secs(600);

/// A time in one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay(Rate);

impl From<Duration> for Delay {
    fn from(time: Duration) -> Delay {
        Delay(Rate::new(time.as_micros() as f32))
    }
}

impl Delay {
    pub fn time(self) -> Duration {
        Duration::from_micros(self.0.per_second() as u64)
    }

    fn far_exceeds(self, other: Delay) -> bool {
        let other = if hooks::sabotaged("M4.alone") { Duration::ZERO } else { other.time() };
        far_exceeds(self.time(), other)
    }
}

pub fn far_exceeds(delay: Duration, other: Duration) -> bool {
    delay > other * FACTOR + MARGIN
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promptness {
    /// Four fifths of the recent delays were this long.
    pub mostly: Delay,
    /// One fifth.
    pub often: Delay,
    /// Hardly any were longer, for twice as far back. One long pause counts for nothing.
    pub seldom: Delay,
}

impl Promptness {
    /// Steadily, or by fits.
    pub fn is_far_behind(self, other: Promptness) -> bool {
        self.mostly.far_exceeds(other.often) || self.often.far_exceeds(other.seldom)
    }
}

/// Newest first.
#[derive(Default)]
pub struct Delays(VecDeque<Duration>);

impl Delays {
    pub fn note(&mut self, delay: Duration) {
        self.0.truncate(KEPT - 1);
        self.0.push_front(delay);
    }

    /// `None` until there are enough.
    pub fn promptness(&self) -> Option<Promptness> {
        let mut delays = Vec::from(self.0.clone());
        delays.get_mut(..RECENT)?.sort_unstable();
        let (mostly, often) = (delays[RECENT / 5].into(), delays[RECENT - 1 - RECENT / 5].into());
        delays.sort_unstable();
        Some(Promptness { mostly, often, seldom: delays[delays.len() - 3].into() })
    }
}

/// Whether a node is held to be slow.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    is_slow: bool,
    /// Since when the evidence has been against that.
    doubted_since: Option<Instant>,
    acquitted_at: Option<Instant>,
    relapses: u32,
    /// How often the node turned out to be needed. Each time, the next verdict takes longer.
    mistakes: u32,
}

impl Verdict {
    pub fn slow() -> Verdict {
        Verdict { is_slow: true, ..Verdict::default() }
    }

    pub fn is_slow(self) -> bool {
        self.is_slow
    }

    /// True if the verdict is due to be reversed. A node that is not held to be slow must have been so for `patience`.
    pub fn weigh(&mut self, seems_slow: bool, patience: Duration, now: Instant) -> bool {
        if !self.is_slow && self.acquitted_at.is_some_and(|then| now - then >= FORGOTTEN) {
            *self = Verdict::default();
        }
        self.doubted_since = (seems_slow != self.is_slow).then(|| self.doubted_since.unwrap_or(now));
        let (span, backoffs) = if self.is_slow { (REST, self.relapses) } else { (patience, self.mistakes) };
        self.doubted_since.is_some_and(|since| now - since >= span * BACKOFF.pow(backoffs.min(MOST_BACKOFFS)))
    }

    pub fn reverse(&mut self, now: Instant) {
        match self.is_slow {
            true => self.acquitted_at = Some(now),
            false => self.relapses += u32::from(self.acquitted_at.is_some()),
        }
        (self.is_slow, self.doubted_since) = (!self.is_slow, None);
    }

    pub fn note_mistake(&mut self) {
        self.mistakes += 1;
    }
}

/// Of so many nodes, this many may be avoided.
pub fn most_slow(nodes: usize) -> usize {
    (nodes + 1) / 3
}

pub fn holds_for_most<T>(peers: impl Iterator<Item = T> + Clone, test: impl FnMut(&T) -> bool) -> bool {
    2 * peers.clone().filter(test).count() > peers.count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(millis: impl Fn(u64) -> u64) -> Promptness {
        let mut delays = Delays::default();
        (0..100).for_each(|beat| delays.note(Duration::from_millis(millis(beat))));
        delays.promptness().unwrap()
    }

    #[test]
    fn a_stutter_and_a_distance_stand_out_but_not_a_pause_or_a_little_more_of_the_same() {
        let [well, paused, noisy, stuttering] =
            [1000, 90, 12, 4].map(|period| of(|beat| if beat % period == 0 { 33 } else { 1 }));
        assert!(stuttering.is_far_behind(paused) && of(|_| 6).is_far_behind(noisy));
        assert!(
            !paused.is_far_behind(well) && !stuttering.is_far_behind(noisy) && !of(|_| 3).is_far_behind(well)
        );
    }
}
