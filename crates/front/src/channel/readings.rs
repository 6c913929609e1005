//! S22: what an owner has told of its clock and its partitions, and when that was heard.
//!
//! Whatever the owner admitted before a reading, it admitted before the front heard that reading. That holds however either
//! clock runs, and is all that they are used for.

use tenure_host::Instant;

/// Thinning leaves at most two for each doubling of their age, so under half of these.
const MOST: usize = 256;

#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub heard_at: Instant,
    pub clock: Instant,
    /// No owner has a count of zero.
    pub arrivals: u64,
}

/// Oldest first.
#[derive(Default)]
pub struct Readings(Vec<Reading>);

impl Readings {
    #[inline]
    pub fn add(&mut self, reading: Reading) {
        if self.0.len() == MOST {
            self.thin(reading.heard_at);
        }
        self.0.push(reading);
    }

    /// An earlier reading stands in for one that is dropped, which only adds doubt.
    fn thin(&mut self, now: Instant) {
        self.0.dedup_by(|next, kept| next.heard_at - kept.heard_at <= (now - next.heard_at) / 2);
    }

    #[inline]
    pub fn latest(&self) -> Reading {
        self.0.last().copied().unwrap_or_default()
    }

    #[inline]
    pub fn before(&self, moment: Instant) -> Reading {
        self.0.iter().rfind(|reading| reading.heard_at < moment).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_precedes_its_moment_by_no_more_than_twice_that_moments_age() {
        let (mut readings, end) = (Readings::default(), 100_000);
        (1..=end)
            .for_each(|at| readings.add(Reading { heard_at: Instant(at), clock: Instant(at), arrivals: 1 }));
        assert!(readings.0.len() <= MOST && readings.before(Instant(1)).arrivals == 0);
        for moment in (2..=end).step_by(7) {
            let found = readings.before(Instant(moment)).clock.0;
            assert!(found < moment && moment - found <= 2 * (end - moment) + 1, "{found} for {moment}");
        }
    }
}
