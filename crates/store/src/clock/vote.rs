//! How clocks outvote one another.
//!
//! The result is a median, taken first among the nodes of each machine and then among the machines. So a machine
//! has one vote however many nodes it runs, and a node that differs from the rest of its machine is outvoted too.

use std::collections::BTreeMap;

use tenure_host::Instant;

use super::Time;
use super::span::Span;

/// The vote, for whatever this node's own wall clock may come to show.
///
/// Another clock counts as the nearest time to this node's that its span allows, so a node that is right keeps its
/// own time exactly. Each median then follows the node's clock between two bounds, and stays at them beyond.
#[derive(Clone, Copy, Debug)]
pub(super) struct Verdict {
    earliest: Span,
    latest: Span,
}

impl Verdict {
    /// While there is nothing to compare with, no deadline counts as passed.
    pub fn undecided(at: Instant) -> Verdict {
        let up_to = |most_ms| Span { least_ms: 0, most_ms, at };
        Verdict { earliest: up_to(0), latest: up_to(u64::MAX) }
    }

    /// `others` are the memory nodes' machines and clocks.
    pub fn of(own_machine: u128, others: &[(u128, Span)], at: Instant) -> Verdict {
        let vote_if_own_shows = |own_ms| {
            let mut machines = BTreeMap::from([(own_machine, vec![Time::exactly(own_ms)])]);
            for (machine, span) in others {
                machines.entry(*machine).or_default().push(Time::exactly(span.aged(at).nearest_to(own_ms)));
            }
            median(machines.into_values().map(median).collect())
        };
        let (least, most) = (vote_if_own_shows(0), vote_if_own_shows(u64::MAX));
        Verdict {
            earliest: Span { least_ms: least.earliest_ms, most_ms: most.earliest_ms, at },
            latest: Span { least_ms: least.latest_ms, most_ms: most.latest_ms, at },
        }
    }

    pub fn time(&self, own_ms: u64, at: Instant) -> Time {
        Time {
            earliest_ms: self.earliest.aged(at).nearest_to(own_ms),
            latest_ms: self.latest.aged(at).nearest_to(own_ms),
        }
    }
}

/// An even number of votes has two middles, and the result spans both.
fn median(mut votes: Vec<Time>) -> Time {
    let count = votes.len();
    Time {
        earliest_ms: votes.select_nth_unstable_by_key((count - 1) / 2, |vote| vote.earliest_ms).1.earliest_ms,
        latest_ms: votes.select_nth_unstable_by_key(count / 2, |vote| vote.latest_ms).1.latest_ms,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const TRUTH_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    fn verdict(others: &[(u128, i64)]) -> Verdict {
        let at = Instant::default();
        let span = |hours| Span::of_reading(TRUTH_MS.saturating_add_signed(hours * HOUR_MS), at, at);
        Verdict::of(0, &Vec::from_iter(others.iter().map(|&(machine, hours)| (machine, span(hours)))), at)
    }

    /// Errors are in hours. This node is on machine 0.
    fn errors(own: i64, others: &[(u128, i64)]) -> (i64, i64) {
        let time = verdict(others).time(TRUTH_MS.saturating_add_signed(own * HOUR_MS), Instant::default());
        let error = |ms: u64| (ms as i64 - TRUTH_MS as i64 + HOUR_MS / 2).div_euclid(HOUR_MS);
        (error(time.earliest_ms), error(time.latest_ms))
    }

    #[test]
    fn one_wrong_machine_of_three_or_more_is_outvoted() {
        for wrong in [-5, 5] {
            assert_eq!(errors(wrong, &[(1, 0), (2, 0)]), (0, 0));
            assert_eq!(errors(wrong, &[(1, 0), (2, 0), (3, 0)]), (0, 0));
            assert_eq!(errors(0, &[(1, wrong), (2, 0)]), (0, 0));
            assert_eq!(errors(0, &[(1, wrong), (2, 0), (3, 0)]), (0, 0));
        }
    }

    #[test]
    fn a_machine_has_one_vote_however_many_nodes_it_runs() {
        assert_eq!(errors(5, &[(0, 5), (0, 5), (1, 0), (2, 0)]), (0, 0));
        assert_eq!(errors(0, &[(1, 5), (1, 5), (1, 5)]), (0, 5));
    }

    #[test]
    fn two_clocks_that_differ_leave_the_time_open_between_them() {
        assert_eq!(errors(5, &[(1, 0)]), (0, 5));
        assert_eq!(errors(-5, &[(1, 0)]), (-5, 0));
        assert_eq!(errors(5, &[(0, 0)]), (0, 5));
    }

    #[test]
    fn a_node_that_differs_from_its_own_machine_is_outvoted() {
        assert_eq!(errors(5, &[(0, 0), (0, 0), (0, 0)]), (0, 0));
        assert_eq!(errors(0, &[(0, -5), (0, 0), (0, 0)]), (0, 0));
    }

    #[test]
    fn between_readings_a_right_clock_is_followed_and_a_jump_is_not() {
        let (verdict, later) = (verdict(&[(1, 0), (2, 0)]), Instant::default() + Duration::from_secs(1));
        assert_eq!(verdict.time(TRUTH_MS + 1007, later), Time::exactly(TRUTH_MS + 1007));
        for own_ms in [0, 2 * TRUTH_MS] {
            let time = verdict.time(own_ms, later);
            assert!([time.earliest_ms, time.latest_ms].iter().all(|ms| ms.abs_diff(TRUTH_MS + 1000) < 30));
        }
    }
}
