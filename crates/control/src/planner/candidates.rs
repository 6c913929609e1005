//! M41: which nodes would make good relays. Pure.
//!
//! A relayed write waits for the word of every relay whose write is ahead of it (S22), and its connection's reads wait for
//! the write. So the slowest relay sets the pace for all of a slot's clients. Few requests are no recommendation: the
//! nodes that have fewest are those that were relieved for being slow, and the owners of other hot slots.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::demand::Mean;
use crate::board::report::Report;
use crate::promptness::{Verdict, far_exceeds};
use crate::worker::{Identity, NodeId};

const PATIENCE: Duration = Duration::from_secs(2);
/// What a request takes besides, so that a few microseconds do not outweigh a busy thread.
const LEAST_DELAY: f64 = 0.001;

#[derive(Clone, Copy, Default)]
struct Record {
    /// In seconds.
    delay: Mean,
    verdict: Verdict,
}

pub struct Candidate<'a> {
    pub identity: &'a Identity,
    /// Beside most others. It takes less than for M4, since the node keeps its partitions.
    pub is_slow: bool,
    /// Its delays, as they would grow in the time that it has to spare.
    pub cost: Duration,
    pub owns_a_hot_slot: bool,
    pub relayed_slots: usize,
}

pub type Candidates<'a> = BTreeMap<NodeId, Candidate<'a>>;

/// Kept while no slot is hot too, since relays are chosen in a hurry.
#[derive(Default)]
pub struct Records(BTreeMap<NodeId, Record>);

impl Records {
    pub fn review<'a>(&mut self, reports: &[&'a Report], now: Instant) -> Candidates<'a> {
        let noted = |report: &&Report| {
            let mut record = self.0.get(&report.identity.node).copied().unwrap_or_default();
            report.promptness.inspect(|it| record.delay.note(it.often.time().as_secs_f64(), now));
            (report.identity.node, record)
        };
        self.0 = reports.iter().map(noted).collect();
        let usual_delay = Duration::from_secs_f64(median(self.0.values().map(|record| record.delay.value)));
        let usual_running = median(reports.iter().map(|report| report.effort.running_percent.into()));
        let candidate = |&report: &&'a Report| {
            let Report { identity, effort, .. } = report;
            let Record { delay, verdict } = self.0.get_mut(&identity.node).expect("it was just noted");
            // One that is kept by its own work would pass that on with its clients.
            let seems_slow = far_exceeds(Duration::from_secs_f64(delay.value), usual_delay)
                && (verdict.is_slow() || effort.does_little_more_than(usual_running as u8));
            if verdict.weigh(seems_slow, PATIENCE, now) {
                verdict.reverse(now);
            }
            let spare = 1.0 - f64::from(effort.busy_percent.min(95)) / 100.0;
            let cost = Duration::from_secs_f64((LEAST_DELAY + delay.value) / spare);
            let is_slow = verdict.is_slow() && !hooks::sabotaged("M41");
            (identity.node, Candidate { identity, is_slow, cost, owns_a_hot_slot: false, relayed_slots: 0 })
        };
        reports.iter().map(candidate).collect()
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}
