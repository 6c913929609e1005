//! M47: for how long this worker's packets have lately been held up, and so how much grace its beats ask for. Pure.
//!
//! An heir allows for its own delays of the last second or two. It knows nothing of those that strike only the owner's machine.
//! See journal/bugs/B675-live-nodes-are-taken-over.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::MemberId;

use crate::succession::timing::{BEAT, LONGEST, MOST_FOR_HOLD_UPS};

/// Grace fades in this many times its length. The longest hold-ups are rare, and cost far more than the wait for a frozen owner.
const FADING: u32 = 100;
/// What a lost packet costs. An owner that loses many is better replaced, so such a read earns grace only after [`LONGEST`]
/// without another.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// Of one member.
#[derive(Clone, Copy, Default)]
struct Record {
    grace: Duration,
    read_at: Instant,
    counts_from: Instant,
}

impl Record {
    fn faded(self, now: Instant) -> Duration {
        self.grace.saturating_sub((now - self.read_at) / FADING)
    }
}

#[derive(Default)]
pub struct HoldUps(BTreeMap<MemberId, Record>);

impl HoldUps {
    /// A read waits for no disk, whose delays the heirs share. The first may have waited for a connection.
    pub fn note_read(&mut self, member: MemberId, took: Duration, now: Instant) {
        let wanted = (2 * took).saturating_sub(BEAT).min(MOST_FOR_HOLD_UPS);
        let note = |last: &mut Record| {
            let counts_from = if took >= RETRANSMISSION { now + LONGEST } else { last.counts_from };
            *last = Record { grace: last.faded(now).max(wanted), read_at: now, counts_from };
        };
        self.0.entry(member).and_modify(note).or_insert(Record { read_at: now, ..Record::default() });
    }

    /// What most members call for. A member that stalls, or a zone, is no fault of this worker's machine.
    pub fn grace(&mut self, now: Instant) -> Duration {
        self.0.retain(|_, record| now - record.read_at < FADING * MOST_FOR_HOLD_UPS);
        let grace = |it: &Record| if now >= it.counts_from { it.faded(now) } else { Duration::ZERO };
        let mut all = Vec::from_iter(self.0.values().map(grace));
        all.sort_unstable();
        let median = all.get(all.len().saturating_sub(1) / 2).filter(|_| !hooks::sabotaged("steering: M47"));
        median.copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::assert_noticed;

    /// So many seconds after one read on each member has taken so many milliseconds.
    fn grace_ms(reads_ms: &[u64], seconds: u64) -> u128 {
        let mut hold_ups = HoldUps::default();
        for (member, &ms) in (0..).map(MemberId).zip(reads_ms) {
            for took in [1000, ms, 1].map(Duration::from_millis) {
                hold_ups.note_read(member, took, Instant(0));
            }
        }
        hold_ups.grace(Instant(0) + Duration::from_secs(seconds)).as_millis()
    }

    fn hold_ups_are_remembered() {
        assert_eq!([0, 10, 16].map(|seconds| grace_ms(&[100, 100, 1], seconds)), [160, 60, 0]);
        assert_eq!([2, 29, 30].map(|seconds| grace_ms(&[5000; 3], seconds)), [280, 10, 0]);
    }

    #[test]
    fn grace_follows_the_longest_hold_up_within_a_bound_and_fades() {
        hold_ups_are_remembered();
        assert_noticed("M47", hold_ups_are_remembered);
    }

    #[test]
    fn a_worker_that_keeps_losing_packets_asks_for_none() {
        let mut hold_ups = HoldUps::default();
        for now in (0..20).map(|second| Instant(0) + Duration::from_secs(second)) {
            assert_eq!(hold_ups.grace(now), Duration::ZERO);
            hold_ups.note_read(MemberId(0), RETRANSMISSION, now);
        }
    }

    #[test]
    fn a_quiet_network_and_members_that_stall_bring_none() {
        for reads_ms in [&[20, 20, 20][..], &[900, 1, 1], &[900, 900, 1, 1, 1, 1], &[900, 1], &[]] {
            assert_eq!(grace_ms(reads_ms, 2), 0, "{reads_ms:?}");
        }
    }
}
