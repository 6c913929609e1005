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
/// Heavy loss often strikes all connections at once. So one that has been late alone is not taken for held up for this long.
const LOSSY: Duration = Duration::from_secs(10);

/// Of one member.
#[derive(Clone, Copy, Default)]
struct Record {
    grace: Duration,
    read_at: Instant,
    counts_from: Instant,
    lossy_until: Instant,
}

impl Record {
    fn faded(self, now: Instant) -> Duration {
        self.grace.saturating_sub((now - self.read_at) / FADING)
    }
}

#[derive(Default)]
pub struct HoldUps {
    records: BTreeMap<MemberId, Record>,
    /// When the last long spell ended in which no member's read was answered.
    released_at: Option<Instant>,
}

impl HoldUps {
    /// A read waits for no disk, whose delays the heirs share. The first may have waited for a connection.
    pub fn note_read(&mut self, member: MemberId, took: Duration, now: Instant) {
        // M54: a lost packet delays one connection, and a hold-up all of them, from start to end.
        let unheard_for = self.records.values().map(|it| now - it.read_at).fold(took, Duration::min);
        let is_late = took >= RETRANSMISSION;
        if unheard_for >= (took * 3 / 4).max(RETRANSMISSION / 2) && self.records.len() > 1 {
            self.released_at = Some(now);
        }
        let is_alone = is_late && self.released_at.is_none_or(|at| now - at >= took / 4);
        let wanted = (2 * took).saturating_sub(BEAT).min(MOST_FOR_HOLD_UPS);
        let note = |last: &mut Record| {
            let lossy_until = if is_alone { now + LOSSY } else { last.lossy_until };
            let is_lost = is_late && (now < lossy_until || hooks::sabotaged("steering: M54"));
            let counts_from = if is_lost { now + LONGEST } else { last.counts_from };
            *last = Record { grace: last.faded(now).max(wanted), read_at: now, counts_from, lossy_until };
        };
        self.records.entry(member).and_modify(note).or_insert(Record { read_at: now, ..Record::default() });
    }

    /// What most members call for. A member that stalls, or a zone, is no fault of this worker's machine.
    pub fn grace(&mut self, now: Instant) -> Duration {
        self.records.retain(|_, record| now - record.read_at < FADING * MOST_FOR_HOLD_UPS);
        let grace = |it: &Record| if now >= it.counts_from { it.faded(now) } else { Duration::ZERO };
        let mut all = Vec::from_iter(self.records.values().map(grace));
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

    /// Beats on three members for a second. Those that are `late` then answer after 250 ms, while the others go on.
    fn grace_after_late_reads(late: &[u16]) -> Duration {
        let (mut hold_ups, at) = (HoldUps::default(), |ms| Instant(0) + Duration::from_millis(ms));
        for (ms, member) in (0..1250).step_by(40).flat_map(|ms| [0, 1, 2].map(|member| (ms, member))) {
            if ms < 1000 || !late.contains(&member) {
                hold_ups.note_read(MemberId(member), Duration::from_millis(1), at(ms));
            }
        }
        late.iter().for_each(|&it| hold_ups.note_read(MemberId(it), Duration::from_millis(250), at(1250)));
        hold_ups.grace(at(1250))
    }

    fn a_hold_up_is_no_loss() {
        assert_eq!(grace_after_late_reads(&[0, 1, 2]), MOST_FOR_HOLD_UPS);
        assert_eq!(grace_after_late_reads(&[0, 1]), Duration::ZERO);
    }

    #[test]
    fn reads_that_are_all_late_together_earn_grace_at_once() {
        a_hold_up_is_no_loss();
        assert_noticed("M54", a_hold_up_is_no_loss);
    }

    #[test]
    fn a_quiet_network_and_members_that_stall_bring_none() {
        for reads_ms in [&[20, 20, 20][..], &[900, 1, 1], &[900, 900, 1, 1, 1, 1], &[900, 1], &[]] {
            assert_eq!(grace_ms(reads_ms, 2), 0, "{reads_ms:?}");
        }
    }
}
