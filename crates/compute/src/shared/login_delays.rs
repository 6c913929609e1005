//! Slowing down those who guess passwords.
//!
//! Each wrong password puts its address in debt, and time pays that off. A login from an address in debt waits
//! before it is checked, right or wrong, so a guesser learns nothing by hanging up. The wait is capped and nothing
//! is refused, so whoever shares the address still gets in.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tenure_host::Instant;

const DEBT_PER_FAILURE: Duration = Duration::from_millis(50);
const FREE_DEBT: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Addresses share these by hash, so no number of them takes more memory.
const ACCOUNTS: usize = 4096;

/// When each account's debt will have been paid off.
pub struct Guesses(Box<[AtomicU64]>);

pub struct Account<'a>(&'a AtomicU64);

impl Default for Guesses {
    fn default() -> Guesses {
        Guesses((0..ACCOUNTS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Guesses {
    /// `salt` keeps a guesser from choosing whose account to share.
    pub fn account(&self, address: IpAddr, salt: u128) -> Account<'_> {
        let mut hasher = DefaultHasher::new();
        match address {
            IpAddr::V4(address) => (salt, address).hash(&mut hasher),
            // One machine usually has a whole /64.
            IpAddr::V6(address) => (salt, address.to_bits() >> 64).hash(&mut hasher),
        }
        Account(&self.0[hasher.finish() as usize % ACCOUNTS])
    }
}

impl Account<'_> {
    pub fn wait(&self, now: Instant) -> Duration {
        Instant(self.0.load(Ordering::Relaxed)) - (now + FREE_DEBT)
    }

    pub fn note_failure(&self, now: Instant) {
        let charge =
            |paid_off| (now.max(Instant(paid_off)) + DEBT_PER_FAILURE).min(now + FREE_DEBT + LONGEST_WAIT);
        self.0.update(Ordering::Relaxed, Ordering::Relaxed, |paid_off| charge(paid_off).0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_guesser_gets_ten_tries_and_then_twenty_a_second() {
        let (guesses, mut now, mut tries) = (Guesses::default(), Instant(0), 0);
        let account = guesses.account([10, 0, 0, 1].into(), 0);
        while now < Instant(0) + Duration::from_secs(10) {
            now = now + account.wait(now);
            account.note_failure(now);
            tries += 1;
        }
        assert_eq!(tries, 11 + 200);
    }

    #[test]
    fn a_flood_delays_only_its_own_network_and_for_a_second_at_most() {
        let (guesses, now) = (Guesses::default(), Instant(7));
        let account = |address: &str| guesses.account(address.parse().unwrap(), 0);
        (0..100_000).for_each(|_| account("fd00::1").note_failure(now));
        assert_eq!(account("fd00::2").wait(now), LONGEST_WAIT);
        assert!(account("fd00::2").wait(now + LONGEST_WAIT).is_zero());
        assert!(account("fd00:0:0:1::1").wait(now).is_zero() && account("10.0.0.1").wait(now).is_zero());
    }
}
