//! The nodes whose links to a memory node stall, while the planner's and those of the best nodes do not. Pure.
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

/// One node in this many is trusted to carry the load of all. A fleet grows and shrinks by as much each day.
const BEST: usize = 4;

/// Whether `some` nodes of `all` are enough to take the others' partitions.
fn are_enough(some: usize, all: usize) -> bool {
    BEST * some >= all
}

/// How badly even the best nodes stall, each at its worst link. That much is down to load, or to a fault that no
/// takeover would escape, so it is held against nobody. Members that are `down` say nothing about any node. Nor do
/// stalls that have healed, so a member's past pause delays no verdict.
pub fn common_level<'a>(
    reports: impl Iterator<Item = &'a Report>,
    down: impl Fn(MemberId) -> bool,
) -> StallLevel {
    let mut nodes = BTreeMap::<NodeId, StallLevel>::new();
    for report in reports {
        let worst = nodes.entry(report.identity.node).or_default();
        let stalls = report.stalls.iter().filter(|stall| !down(MemberId(stall.member)));
        *worst = stalls.map(|stall| stall.unhealed_level()).fold(*worst, StallLevel::max);
    }
    let mut levels = Vec::from_iter(nodes.into_values());
    levels.sort_unstable();
    levels[..levels.len().div_ceil(BEST)].last().copied().unwrap_or_default()
}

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
    /// The links that stall more than is common, however little.
    troubled: BTreeSet<(NodeId, MemberId)>,
    /// The members at which some node stalls far more than is common, whoever is at fault.
    accused: BTreeSet<MemberId>,
}

impl Quarantine {
    pub fn review<'a>(
        &mut self,
        reports: impl Iterator<Item = &'a Report>,
        witness: impl Fn(MemberId) -> Option<Witness>,
        common: StallLevel,
        now: Instant,
    ) {
        self.troubled.clear();
        self.accused.clear();
        for report in reports {
            for stall in report.stalls.iter().filter(|stall| stall.level > common) {
                let member = MemberId(stall.member);
                self.troubled.insert((report.identity.node, member));
                self.accused.extend(stall.level.stands_out_from(common).then_some(member));
                let is_its_own = witness(member).is_some_and(|witness| {
                    now - witness.since > REPORTING_LAG + BEAT * stall.calm_beats.into()
                        && stall.level.stands_out_from(witness.level.max(common))
                });
                if stall.is_recent() && is_its_own {
                    self.admit(report, member, MemberId(stall.home));
                }
            }
        }
        self.homes.retain(|link, _| self.troubled.contains(link));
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

    /// The member that the planner and every node should test.
    pub fn in_question(&self) -> Option<MemberId> {
        self.members().first().or(self.accused.first()).copied()
    }

    /// The members at which some node is held.
    fn members(&self) -> BTreeSet<MemberId> {
        self.homes.keys().map(|&(_, member)| member).collect()
    }

    /// The nodes that stall at all where another is held. They may share its fault, and then a client would wait
    /// for two verdicts, so they are no heirs. None if too few of the `nodes` would be left.
    pub fn doubted(&self, nodes: usize) -> BTreeSet<NodeId> {
        let members = self.members();
        let links = self.troubled.iter().filter(|(_, member)| members.contains(member));
        let doubted = BTreeSet::from_iter(links.map(|&(node, _)| node));
        if are_enough(nodes - doubted.len(), nodes) { doubted } else { BTreeSet::new() }
    }

    /// Each node, and a home that it should not serve. None if too few of the `nodes` would be left.
    pub fn cuts(&self, nodes: usize, members: &[MemberId]) -> BTreeSet<(NodeId, MemberId)> {
        let mut by_node = BTreeMap::<NodeId, Vec<&BTreeSet<MemberId>>>::new();
        self.homes.iter().for_each(|(&(node, _), homes)| by_node.entry(node).or_default().push(homes));
        let mut cuts = BTreeSet::new();
        for (&node, homes) in by_node.iter().filter(|_| are_enough(nodes - by_node.len(), nodes)) {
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
        let calm = Vec::from_iter((reports.len()..4).map(|cell| report(10 + cell as CellId, &[], 0)));
        quarantine.review(reports.iter(), witness, common_level(reports.iter().chain(&calm), |_| false), now);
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
    fn most_nodes_are_at_fault_only_if_the_rest_are_far_better() {
        let fleet = |best| [(1, &[2], 9), (2, &[2], 9), (3, &[2], 9), (4, &[0], best)];
        let fleet = |best| fleet(best).map(|(cell, members, lost_beats)| report(cell, members, lost_beats));
        assert_eq!(cuts(&mut Quarantine::default(), &fleet(2), 1000, 0), 0);
        let quarantine = &mut Quarantine::default();
        assert_eq!(cuts(quarantine, &fleet(1), 1000, 0), 3);
        assert_eq!(cuts(quarantine, &fleet(8), 1000, 0), 3);
        assert_eq!(cuts(quarantine, &fleet(9), 1000, 0), 0);
    }

    #[test]
    fn nobody_loses_partitions_once_every_node_is_held() {
        let (quarantine, mut fleet) =
            (&mut Quarantine::default(), [1, 2, 3, 4].map(|cell| report(cell, &[2], 9)));
        assert_eq!(cuts(quarantine, &fleet[..3], 1000, 0), 3);
        fleet[..3].iter_mut().for_each(|report| report.stalls[0].calm_beats = 7);
        assert_eq!(cuts(quarantine, &fleet, 2000, 0), 0);
        assert_eq!(quarantine.homes.len(), 4);
    }

    #[test]
    fn a_member_is_in_question_before_the_planner_has_reached_it() {
        let (quarantine, reports) = (&mut Quarantine::default(), [report(1, &[2], 6)]);
        quarantine.review(reports.iter(), |_| None, StallLevel::NONE, Instant(0));
        assert_eq!((quarantine.in_question(), quarantine.cuts(4, &MEMBERS).len()), (Some(MemberId(2)), 0));
    }

    #[test]
    fn a_slight_stall_is_doubted_only_where_another_node_is_held() {
        let doubted = |worst| {
            let quarantine = &mut Quarantine::default();
            cuts(quarantine, &[report(1, &[2], worst), report(2, &[2], 2), report(3, &[0], 2)], 1000, 0);
            quarantine.doubted(4).len()
        };
        assert_eq!((doubted(5), doubted(6)), (0, 2));
    }

    #[test]
    fn the_common_level_is_that_of_the_best_quarter_at_members_that_are_up() {
        let fleet = |calm| Vec::from_iter((0..96).map(|cell| report(cell, &[2], 9 * u8::from(cell >= calm))));
        assert_eq!(common_level(fleet(24).iter(), |_| false), StallLevel::NONE);
        assert_eq!(common_level(fleet(23).iter(), |_| false), level(9));
        assert_eq!(common_level(fleet(0).iter(), |member| member == MemberId(2)), StallLevel::NONE);
        let mut fading = fleet(0);
        fading.iter_mut().for_each(|report| report.stalls[0].calm_beats = 7);
        assert_eq!(common_level(fading.iter(), |_| false), StallLevel::NONE);
    }

    #[test]
    fn a_members_own_fault_is_held_against_nobody() {
        assert_eq!(cuts(&mut Quarantine::default(), &[report(1, &[2], 15)], 1000, 5), 0);
        let all = [0, 1, 2, 3].map(|cell| report(cell, &[2], 15));
        assert_eq!(cuts(&mut Quarantine::default(), &all, 1000, 0), 0);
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
