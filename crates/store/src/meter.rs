//! The budget that every operation has, and what one execution has used of it.

use std::time::Duration;

use tenure_host::{Instant, hooks, latest_reading, now};

/// The most that one operation may hold: the values that it needs, its reply, and twice what it writes, since
/// an append makes a copy.
pub const BUDGET_BYTES: usize = 144 << 20;
/// The most processor time that one operation may use, in all its slices together. A busy machine only makes it slower.
pub const BUDGET_TIME: Duration = Duration::from_secs(1);

/// An operation that stays within these three is executed on the spot. Any other is [costly](crate::costly).
pub(crate) const CHEAP_BYTES: usize = 256 << 10;
pub(crate) const CHEAP_KEYS: usize = 64;
const CHEAP_TIME: Duration = Duration::from_micros(500);

pub(crate) const SLICE: Duration = Duration::from_millis(2);
/// A costly job that has executed for this long, and has not ended, gives way to the others.
pub(crate) const LENGTHY_TIME: Duration = Duration::from_millis(10);

pub(crate) struct Meter {
    pub put_bytes: usize,
    /// What the operation says that it holds.
    pub own_bytes: usize,
    /// What other threads have spent on it in this slice.
    pub time_elsewhere: Duration,
    allowed_bytes: usize,
    allowed_time: Duration,
    /// The first look at the clock, so that an operation that never asks costs none.
    began: Option<Instant>,
    /// Before this, it is spent from the start.
    not_before: Instant,
}

impl Meter {
    #[inline]
    pub fn cheap(not_before: Instant) -> Meter {
        Meter {
            put_bytes: 0,
            own_bytes: 0,
            time_elsewhere: Duration::ZERO,
            allowed_bytes: CHEAP_BYTES,
            allowed_time: CHEAP_TIME,
            began: None,
            not_before,
        }
    }

    pub fn begin_slice(&mut self, allowed_bytes: usize, allowed_time: Duration) {
        *self = Meter { allowed_bytes, allowed_time, began: None, time_elsewhere: Duration::ZERO, ..*self };
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        2 * self.put_bytes + self.own_bytes
    }

    /// Time never stops the first step of a slice, so every slice makes progress.
    pub fn is_spent(&mut self) -> bool {
        let now = now();
        let is_late = self.began.is_some_and(|began| {
            now - began >= self.allowed_time || hooks::provoke("store: a slice ends early")
        });
        self.began.get_or_insert(now);
        is_late || now < self.not_before || self.bytes() > self.allowed_bytes
    }

    /// If one step took longer than a slice, a moment as far ahead again. Several such steps must not share a turn.
    #[inline]
    pub fn overrun(&self) -> Option<Instant> {
        let took = latest_reading() - self.began?;
        (took > SLICE).then(|| latest_reading() + took)
    }
}
