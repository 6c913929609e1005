//! S73. The microseconds that `TIME` reports. Scripts make names and scores of them, so no two readings are equal.
//!
//! The cluster's time is known only to the millisecond. The monotonic clock fills in the rest.

use tenure_host::Instant;

use super::FAR_MS;

#[derive(Clone, Copy, Default)]
pub(super) struct Micros {
    pub unix_us: u64,
    at: Instant,
}

impl Micros {
    /// The reading after this one, for an execution that goes by `unix_ms`. If it is a long one, `present_ms` is later.
    pub fn next(self, unix_ms: u64, present_ms: u64, at: Instant) -> Micros {
        let carried_us = self.unix_us + (at - self.at).as_micros() as u64;
        let unix_us = carried_us.clamp(unix_ms * 1000, unix_ms * 1000 + 999);
        let least_us = if still_binds(self.unix_us, present_ms) { self.unix_us + 1 } else { 0 };
        Micros { unix_us: unix_us.max(least_us), at }
    }

    /// As if it had also made the reading `other_us`.
    pub fn including(self, other_us: u64) -> Micros {
        Micros { unix_us: self.unix_us.max(other_us), ..self }
    }
}

/// Clients also make deadlines of readings, so those follow a time that has been set far back.
pub(super) fn still_binds(reading_us: u64, present_ms: u64) -> bool {
    reading_us / 1000 <= present_ms + FAR_MS
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn readings_rise_unless_the_time_is_set_far_back() {
        let mut last = Micros::default();
        let steps = [(9000, 9000, 0), (9000, 9000, 0), (9000, 9000, 250), (9001, 9001, 10), (8990, 8990, 5)];
        let readings =
            steps.into_iter().chain([(2000, 9002, 5), (2000, 2000, 5)]).map(|(ms, present, us)| {
                last = last.next(ms, present, last.at + Duration::from_micros(us));
                last.unix_us
            });
        assert!(readings.eq([9_000_000, 9_000_001, 9_000_251, 9_001_000, 9_001_001, 9_001_002, 2_000_999]));
    }
}
