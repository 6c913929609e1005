//! M5: which memory nodes this worker should avoid, though they work. Pure.
//!
//! A beat waits for what an append does, goes to all members at one moment, and goes on while one is avoided.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::{MemberId, SECOND_CHOICE_AFTER};

use crate::promptness::{Delays, Promptness, Verdict, holds_for_most, most_slow};

const PATIENCE: Duration = Duration::from_millis(1500);
/// Nothing is known of a member on which no beat has landed for this long.
const STALE: Duration = Duration::from_secs(5);

/// A delay of more than this many prompt ones is a stall.
const MOST_SPREAD: u32 = 4;

#[derive(Default)]
struct Record {
    delays: Delays,
    heard_at: Instant,
    verdict: Verdict,
}

#[derive(Default)]
pub struct SlowMembers(BTreeMap<MemberId, Record>);

impl SlowMembers {
    pub fn note_beat(&mut self, member: MemberId, took: Duration, now: Instant) {
        let record = self.0.entry(member).or_default();
        record.delays.note(took);
        record.heard_at = now;
    }

    pub fn slow(&self) -> impl Iterator<Item = MemberId> {
        self.0.iter().filter(|(_, record)| record.verdict.is_slow()).map(|(&member, _)| member)
    }

    /// Returns how long the median member often takes, stalls apart.
    pub fn review(&mut self, now: Instant) -> Option<Duration> {
        self.0.retain(|_, record| now - record.heard_at < STALE);
        let known = Vec::from_iter(self.0.iter().filter_map(|(&id, it)| Some((id, it.delays.promptness()?))));
        let mut times = Vec::from_iter(known.iter().map(|(_, it)| it.often.time()));
        times.sort_unstable();
        let usual = times.get(times.len() / 2).copied();
        // A pool that is overloaded has no member to spare. One that is far worse still is found to lag.
        let most_slow = if usual < Some(SECOND_CHOICE_AFTER) { most_slow(known.len()) } else { 0 };
        for &(member, own) in &known {
            let peers = known.iter().filter(|it| it.0 != member).map(|it| it.1);
            let has_spare = self.slow().count() < most_slow;
            let verdict = &mut self.0.get_mut(&member).expect("it is known").verdict;
            let is_due =
                verdict.weigh(holds_for_most(peers.clone(), |&it| own.is_far_behind(it)), PATIENCE, now);
            // Then it was slow only because of its load, which the others now have.
            let is_needed = verdict.is_slow() && peers.clone().any(|it: Promptness| it.is_far_behind(own));
            if is_needed {
                verdict.note_mistake();
            } else if !(is_due && (verdict.is_slow() || has_spare)) || hooks::sabotaged("M5") {
                continue;
            }
            verdict.reverse(now);
            if verdict.is_slow() {
                hooks::probe("control: a memory node was found slow");
                tracing::warn!(%member, delay = ?own.often.time(), "a memory node is slow beside the others, and is avoided");
            } else {
                hooks::probe("control: a slow memory node was used again");
                tracing::info!(%member, "a memory node that was slow is used again");
            }
        }
        // Members that all stall often are still prompt between stalls, and then worth asking.
        let mut least = Vec::from_iter(known.iter().map(|(_, it)| it.mostly.time()));
        least.sort_unstable();
        usual.min(least.get(least.len() / 2).map(|&least| least * MOST_SPREAD))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::succession::timing::BEAT;

    #[derive(Default)]
    struct Rig(SlowMembers, Instant);

    impl Rig {
        /// Those that are slow once each member's beats have taken so many milliseconds for so long.
        fn after(&mut self, seconds: u32, millis: [u64; 4]) -> Vec<u16> {
            for _ in 0..25 * seconds {
                self.1 = self.1 + BEAT;
                for (member, ms) in (0..).zip(millis) {
                    self.0.note_beat(MemberId(member), Duration::from_millis(ms), self.1);
                }
                self.0.review(self.1);
            }
            self.0.slow().map(|member| member.0).collect()
        }
    }

    #[test]
    fn a_member_is_avoided_while_it_alone_is_slow() {
        let mut rig = Rig::default();
        assert_eq!([rig.after(9, [40; 4]), rig.after(9, [40, 40, 40, 1]), rig.after(3, [1; 4])], [[0; 0]; 3]);
        assert_eq!([rig.after(3, [1, 11, 1, 1]), rig.after(4, [1; 4])], [[1]; 2]);
        assert_eq!([rig.after(2, [1; 4]), rig.after(9, [20, 50, 20, 20])], [[0; 0]; 2]);
    }

    #[test]
    fn a_member_that_was_only_loaded_is_soon_used_again_and_then_left_alone_for_longer() {
        let mut rig = Rig::default();
        assert_eq!(rig.after(3, [1, 11, 1, 1]), [1]);
        assert_eq!([rig.after(1, [9, 1, 2, 9]), rig.after(6, [1, 11, 1, 1])], [[0; 0]; 2]);
    }
}
