//! The nodes whose links to a memory node stall while the planner's do not. Pure.
//!
//! Such a node loses the partitions that need that member, and is given none until its stalls have faded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::MemberId;

use crate::board::report::StallLevel;
use crate::ticker::BEAT;
use crate::{NodeId, Report};

/// A stall that is reported this soon after a member began to answer the planner may have been the member's.
const REPORTING_LAG: Duration = Duration::from_millis(300);
/// A report names only a few members. A node that stalls on this many is taken to stall on all.
const MANY_MEMBERS: usize = 3;

/// What the planner knows at first hand of a member that is answering it.
#[derive(Clone, Copy)]
pub struct Witness {
    pub since: Instant,
    pub level: StallLevel,
}

#[derive(Default)]
pub struct Quarantine {
    /// The homes whose partitions a node has lost because of each member.
    homes: BTreeMap<(NodeId, MemberId), BTreeSet<MemberId>>,
}

impl Quarantine {
    pub fn review<'a>(
        &mut self,
        reports: impl Iterator<Item = &'a Report>,
        witness: impl Fn(MemberId) -> Option<Witness>,
        now: Instant,
    ) {
        let mut troubled = BTreeSet::new();
        for report in reports {
            for stall in &report.stalls {
                let member = MemberId(stall.member);
                troubled.insert((report.identity.node, member));
                let is_its_own = witness(member).is_some_and(|witness| {
                    now - witness.since > REPORTING_LAG + BEAT * stall.calm_beats.into()
                        && stall.level.stands_out_from(witness.level)
                });
                if stall.is_recent() && is_its_own {
                    self.admit(report, member, MemberId(stall.home));
                }
            }
        }
        self.homes.retain(|link, _| troubled.contains(link));
    }

    fn admit(&mut self, report: &Report, member: MemberId, home: MemberId) {
        let homes = self.homes.entry((report.identity.node, member)).or_insert_with(|| {
            hooks::probe("control: a node's links stalled");
            tracing::warn!(
                address = report.identity.address,
                %member,
                "a node's links to a memory node keep stalling; its partitions there will be taken over"
            );
            BTreeSet::new()
        });
        homes.insert(home);
    }

    /// Each node, and a home that it should not serve. None if most of the `nodes` are here: then the fault is not
    /// theirs, and the rest could not carry the load.
    pub fn cuts(&self, nodes: usize, members: &[MemberId]) -> BTreeSet<(NodeId, MemberId)> {
        let mut by_node = BTreeMap::<NodeId, Vec<&BTreeSet<MemberId>>>::new();
        self.homes.iter().for_each(|(&(node, _), homes)| by_node.entry(node).or_default().push(homes));
        let mut cuts = BTreeSet::new();
        for (&node, homes) in by_node.iter().filter(|_| 2 * by_node.len() <= nodes) {
            match homes.len() {
                MANY_MEMBERS.. => cuts.extend(members.iter().map(|&home| (node, home))),
                _ => cuts.extend(homes.iter().copied().flatten().map(|&home| (node, home))),
            }
        }
        cuts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::worker;
    use crate::{CellId, Stall, State};

    const MEMBERS: [MemberId; 5] = [MemberId(0), MemberId(1), MemberId(2), MemberId(3), MemberId(4)];

    fn level(lost_beats: u8) -> StallLevel {
        (0..lost_beats).fold(StallLevel::NONE, |level, _| level.after_a_beat(1))
    }

    fn report(cell: CellId, members: &[u16], lost_beats: u8) -> Report {
        let stalls = members.iter().map(|&member| Stall {
            home: member,
            member,
            level: level(lost_beats),
            calm_beats: 0,
        });
        Report { stalls: stalls.collect(), ..Report::new(worker(cell, State::Active).identity) }
    }

    /// How many cuts there are in a fleet of four, once a planner that has been answered for `answered_ms`, and
    /// has itself lost `lost_beats`, has read these reports.
    fn cuts(quarantine: &mut Quarantine, reports: &[Report], answered_ms: u64, lost_beats: u8) -> usize {
        let witness = |_| Some(Witness { since: Instant(0), level: level(lost_beats) });
        let now = Instant(0) + Duration::from_millis(answered_ms);
        quarantine.review(reports.iter(), witness, now);
        quarantine.cuts(4, &MEMBERS).len()
    }

    #[test]
    fn a_node_stays_until_its_stalls_have_faded() {
        let quarantine = &mut Quarantine::default();
        assert_eq!(cuts(quarantine, &[report(1, &[2], 5)], 1000, 0), 0);
        assert_eq!(cuts(quarantine, &[report(1, &[2], 6)], 1000, 0), 1);
        assert_eq!(cuts(quarantine, &[report(1, &[2], 1)], 1000, 0), 1);
        assert_eq!(cuts(quarantine, &[report(1, &[], 0)], 1000, 0), 0);
    }

    #[test]
    fn a_node_that_stalls_on_many_members_loses_every_home() {
        assert_eq!(cuts(&mut Quarantine::default(), &[report(1, &[0, 1, 2], 6)], 1000, 0), MEMBERS.len());
    }

    #[test]
    fn a_members_own_fault_is_held_against_nobody() {
        assert_eq!(cuts(&mut Quarantine::default(), &[report(1, &[2], 15)], 1000, 5), 0);
        let most = [1, 2, 3].map(|cell| report(cell, &[2], 15));
        assert_eq!(cuts(&mut Quarantine::default(), &most, 1000, 0), 0);
        // The planner had no link to the member until it came back.
        let quarantine = &mut Quarantine::default();
        assert_eq!(cuts(quarantine, &[report(1, &[2], 15)], 100, 0), 0);
        for calm_beats in 1..20 {
            let mut fading = report(1, &[2], 14);
            fading.stalls[0].calm_beats = calm_beats;
            assert_eq!(cuts(quarantine, &[fading], 100 + 100 * u64::from(calm_beats), 0), 0);
        }
    }
}
