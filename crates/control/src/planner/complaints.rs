//! The nodes that a memory node does not answer at all, while it answers the planner. Pure.

use std::collections::BTreeSet;
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::MemberId;

use super::census::Complaint;
use crate::NodeId;

/// After a member restarts, the whole fleet links to it at once, and heirs would only join the queue. So for this
/// long, a node is cut off from it only if no other is.
const RELINKING: Duration = Duration::from_secs(3);

/// Of a member that has been answering the planner `since` then.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub since: Instant,
    pub restarted_at: Option<Instant>,
}

/// Each node whose complaint has outlasted the `patience`, and the home that it cannot serve.
pub fn upheld(
    complaints: &[(NodeId, Complaint)],
    sighting: impl Fn(MemberId) -> Option<Sighting>,
    patience: Duration,
    now: Instant,
) -> BTreeSet<(NodeId, MemberId)> {
    let mut cuts = BTreeSet::new();
    for &(node, Complaint { home, member, since }) in complaints {
        let Some(sighting) = sighting(member) else { continue };
        let is_one_of_a_crowd = sighting.restarted_at.is_some_and(|then| now - then < RELINKING)
            && complaints.iter().any(|(other, complaint)| *other != node && complaint.member == member);
        if now - sighting.since.max(since) > patience && !is_one_of_a_crowd {
            if home != member {
                hooks::probe("control: a stuck partition's owner was cut off from another member");
            }
            cuts.insert((node, home));
        }
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::planner::CUT_OFF;

    /// How many cuts there are once a member that these nodes complain of has answered for `answered_ms`.
    fn cuts(nodes: &[u128], has_restarted: bool, answered_ms: u64) -> usize {
        let complaint = Complaint { home: MemberId(2), member: MemberId(2), since: Instant(0) };
        let complaints = Vec::from_iter(nodes.iter().map(|&node| (NodeId(node), complaint)));
        let since = Instant(0) + Duration::from_secs(60);
        let sighting = |_| Some(Sighting { since, restarted_at: has_restarted.then_some(since) });
        upheld(&complaints, sighting, CUT_OFF, since + Duration::from_millis(answered_ms)).len()
    }

    #[test]
    fn a_complaint_counts_only_while_the_member_answers_the_planner() {
        assert_eq!([600, 800].map(|ms| cuts(&[1, 2], false, ms)), [0, 2]);
    }

    #[test]
    fn after_a_restart_a_crowd_is_waited_for_and_a_lone_node_is_not() {
        assert_eq!([2900, 3100].map(|ms| cuts(&[1, 2], true, ms)), [0, 2]);
        assert_eq!([600, 800].map(|ms| cuts(&[1, 1], true, ms)), [0, 1]);
    }
}
