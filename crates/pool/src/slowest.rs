//! How long a member's syncs have lately taken at worst, which is what its partners are held to.
//!
//! A busy node's syncs vary tenfold, so one of them says little. If workers left a node whenever its partner had been
//! lucky, their cuts and their writes would slow the others, until each lagged in turn.

use std::time::Duration;

use tenure_host::Instant;

/// A longer sync was a fault or a pause, and must not hide the next fault for long.
const MOST: Duration = Duration::from_millis(250);
const FADING: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub(crate) struct Slowest {
    took: Duration,
    at: Instant,
}

impl Slowest {
    pub fn with(self, took: Duration, now: Instant) -> Slowest {
        let took = took.min(MOST);
        if took >= self.at(now) { Slowest { took, at: now } } else { self }
    }

    pub fn at(self, now: Instant) -> Duration {
        self.took.mul_f64(FADING.saturating_sub(now - self.at).div_duration_f64(FADING))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_for_little_and_is_soon_forgotten() {
        let began = Instant::default();
        let slowest = Slowest::default().with(Duration::from_secs(60), began).with(Duration::ZERO, began);
        let later = [Duration::ZERO, FADING / 2, FADING].map(|time| slowest.at(began + time));
        assert_eq!(later, [MOST, MOST / 2, Duration::ZERO]);
    }
}
