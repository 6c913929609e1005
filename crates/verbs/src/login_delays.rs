//! Slowing down those who guess passwords or secrets.
//!
//! Each wrong guess adds to its address's penalty, which runs out with time. A login from such an address waits
//! before it is checked, right or wrong, so a guesser learns nothing by hanging up. The wait is capped and nothing
//! is refused, so whoever shares the address still gets in.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tenure_host::{Instant, now, sleep};

const PENALTY_PER_FAILURE: Duration = Duration::from_millis(50);
const FREE_PENALTY: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Addresses share these by hash, so no number of them takes more memory.
const BUCKETS: usize = 4096;

/// When each bucket's penalty will have run out.
pub struct LoginDelays(Box<[AtomicU64]>);

pub struct LoginDelay<'a>(&'a AtomicU64);

impl Default for LoginDelays {
    fn default() -> LoginDelays {
        LoginDelays((0..BUCKETS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl LoginDelays {
    /// `salt` keeps a guesser from choosing whose bucket to share.
    pub fn of(&self, address: IpAddr, salt: u128) -> LoginDelay<'_> {
        let mut hasher = DefaultHasher::new();
        match address {
            IpAddr::V4(address) => (salt, address).hash(&mut hasher),
            // One machine usually has a whole /64.
            IpAddr::V6(address) => (salt, address.to_bits() >> 64).hash(&mut hasher),
        }
        LoginDelay(&self.0[hasher.finish() as usize % BUCKETS])
    }
}

impl LoginDelay<'_> {
    /// Runs `is_right` once the wait is over.
    pub async fn check(&self, is_right: impl FnOnce() -> bool) -> bool {
        let wait = self.wait(now());
        if !wait.is_zero() {
            sleep(wait).await;
        }
        let is_right = is_right();
        if !is_right {
            self.note_failure(now());
        }
        is_right
    }

    pub fn wait(&self, now: Instant) -> Duration {
        Instant(self.0.load(Ordering::Relaxed)) - (now + FREE_PENALTY)
    }

    pub fn note_failure(&self, now: Instant) {
        let charge =
            |ends| (now.max(Instant(ends)) + PENALTY_PER_FAILURE).min(now + FREE_PENALTY + LONGEST_WAIT);
        self.0.update(Ordering::Relaxed, Ordering::Relaxed, |ends| charge(ends).0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_guesser_gets_ten_tries_and_then_twenty_a_second() {
        let (login_delays, mut now, mut tries) = (LoginDelays::default(), Instant(0), 0);
        let delay = login_delays.of([10, 0, 0, 1].into(), 0);
        while now < Instant(0) + Duration::from_secs(10) {
            now = now + delay.wait(now);
            delay.note_failure(now);
            tries += 1;
        }
        assert_eq!(tries, 11 + 200);
    }

    #[test]
    fn a_flood_delays_only_its_own_network_and_for_a_second_at_most() {
        let (login_delays, now) = (LoginDelays::default(), Instant(7));
        let delay = |address: &str| login_delays.of(address.parse().unwrap(), 0);
        (0..100_000).for_each(|_| delay("fd00::1").note_failure(now));
        assert_eq!(delay("fd00::2").wait(now), LONGEST_WAIT);
        assert!(delay("fd00::2").wait(now + LONGEST_WAIT).is_zero());
        assert!(delay("fd00:0:0:1::1").wait(now).is_zero() && delay("10.0.0.1").wait(now).is_zero());
    }
}
