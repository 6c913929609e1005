//! The four ways to spell a deadline.

use super::{integer, is};
use crate::Scope;
use crate::failure::{Failure, Outcome};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unit {
    SecondsFromNow,
    MillisecondsFromNow,
    UnixSeconds,
    UnixMilliseconds,
}

/// Places in [`Unit::ALL`].
pub(crate) const SECONDS: usize = 0;
pub(crate) const MILLISECONDS: usize = 1;
pub(crate) const UNIX_SECONDS: usize = 2;
pub(crate) const UNIX_MILLISECONDS: usize = 3;

impl Unit {
    pub(super) const ALL: [Unit; 4] =
        [Unit::SecondsFromNow, Unit::MillisecondsFromNow, Unit::UnixSeconds, Unit::UnixMilliseconds];

    pub(super) fn of_option(option: &[u8]) -> Option<Unit> {
        ["ex", "px", "exat", "pxat"]
            .into_iter()
            .position(|keyword| is(option, keyword))
            .map(|at| Unit::ALL[at])
    }

    /// Milliseconds in one step of this unit, and the Unix time at which it reads zero.
    fn scale_and_origin(self, keys: &Scope<'_>) -> (i64, i64) {
        match self {
            Unit::SecondsFromNow => (1000, keys.now_ms() as i64),
            Unit::MillisecondsFromNow => (1, keys.now_ms() as i64),
            Unit::UnixSeconds => (1000, 0),
            Unit::UnixMilliseconds => (1, 0),
        }
    }

    /// The Unix time that `amount` means, or zero for one that has passed by any clock.
    pub(super) fn deadline_ms(self, amount: i64, keys: &Scope<'_>, command: &'static str) -> Outcome<u64> {
        let (scale, origin) = self.scale_and_origin(keys);
        let deadline_ms = amount.checked_mul(scale).and_then(|offset| offset.checked_add(origin));
        let deadline_ms = deadline_ms.ok_or(Failure::InvalidExpireTime(command))?;
        Ok(if amount > 0 { deadline_ms as u64 } else { 0 })
    }

    /// A deadline in this unit, to the nearest step.
    pub(super) fn amount(self, deadline_ms: u64, keys: &Scope<'_>) -> i64 {
        let (scale, origin) = self.scale_and_origin(keys);
        ((deadline_ms.saturating_sub(origin as u64) + scale as u64 / 2) / scale as u64) as i64
    }

    /// The deadline that goes with a write, whose amount must be positive.
    pub(super) fn parse_positive(
        self,
        amount: &[u8],
        keys: &Scope<'_>,
        command: &'static str,
    ) -> Outcome<u64> {
        match integer(amount)? {
            ..=0 => Err(Failure::InvalidExpireTime(command)),
            amount => self.deadline_ms(amount, keys, command),
        }
    }
}
