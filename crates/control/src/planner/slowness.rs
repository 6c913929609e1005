//! M4: which workers keep their clients waiting far longer than the others would. Pure.
//!
//! Such a worker gives up everything, since even a small share would be over a hundredth of all requests.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::traffic::is_busy;
use crate::board::report::Report;
use crate::plan::Workers;
use crate::promptness::{Verdict, holds_for_most, most_slow};
use crate::worker::{CellId, NodeId, State};

const PATIENCE: Duration = Duration::from_secs(2);
/// One that runs for this much of its time is kept by its own work, which would keep any other too.
const OCCUPIED_PERCENT: u8 = 75;
/// The others must have room for its load.
const FULL_PERCENT: f64 = 85.0;

pub struct Slowness {
    verdicts: BTreeMap<NodeId, Verdict>,
}

impl Slowness {
    pub fn new(workers: &Workers) -> Slowness {
        let slow = workers.values().filter(|worker| worker.state == State::Slow);
        Slowness { verdicts: slow.map(|worker| (worker.identity.node, Verdict::slow())).collect() }
    }

    /// Marks those of the active `workers` that are slow. None is found so in a fleet that is idle (M1).
    pub fn review<'a>(
        &mut self,
        workers: &mut Workers,
        reports: impl Iterator<Item = (CellId, &'a Report)>,
        now: Instant,
    ) {
        let is_active = |cell| workers.get(&cell).is_some_and(|worker| worker.state == State::Active);
        let active = Vec::from_iter(reports.filter(|&(cell, _)| is_active(cell)));
        let is_busy = is_busy(active.iter().map(|&(_, report)| report));
        let mut verdicts = std::mem::take(&mut self.verdicts);
        // A stutter may have a worker listed as dead for a moment.
        self.verdicts
            .extend(workers.values().filter_map(|worker| verdicts.remove_entry(&worker.identity.node)));
        let is_sound =
            |report: &&Report| !self.verdicts.get(&report.identity.node).is_some_and(|it| it.is_slow());
        let mut sound = Vec::from_iter(active.iter().map(|&(_, report)| report).filter(is_sound));
        let fewest_sound = active.len() - most_slow(active.len());
        for (cell, report) in active {
            let (node, address) = (report.identity.node, &report.identity.address);
            let verdict = self.verdicts.entry(node).or_default();
            let is_due = verdict.weigh(stands_out(report, &sound), PATIENCE, now);
            if verdict.is_slow() && (is_due || sound.len() < fewest_sound) {
                hooks::probe("control: a slow worker was given partitions again");
                tracing::info!(address, "a worker that was slow may have partitions again");
                verdict.reverse(now);
                sound.push(report);
            } else if is_due && is_busy && sound.len() > fewest_sound && have_room_for(report, &sound) {
                hooks::probe("control: a worker was found slow");
                let delay = report.promptness.map(|it| it.often.time()).unwrap_or_default();
                tracing::warn!(
                    address,
                    ?delay,
                    "a worker is slow beside the others, so it is to have no partitions"
                );
                verdict.reverse(now);
                sound.retain(|other| other.identity.node != node);
            }
            if verdict.is_slow() {
                Rc::make_mut(workers.get_mut(&cell).expect("it is active")).state = State::Slow;
            }
        }
    }
}

fn others<'a>(report: &Report, sound: &[&'a Report]) -> impl Iterator<Item = &'a Report> + Clone {
    sound.iter().copied().filter(|other| other.identity.node != report.identity.node)
}

/// One that does much less is no proof against it: a machine that is short of cores delays only busy threads.
fn stands_out(report: &Report, sound: &[&Report]) -> bool {
    /// So that the work does not grow with the square of the fleet.
    const PEERS: usize = 32;
    let running = report.effort.running_percent;
    let is_better = |other: &&Report| {
        report.promptness.zip(other.promptness).is_some_and(|(own, other)| own.is_far_behind(other))
            && report.effort.does_little_more_than(other.effort.running_percent)
    };
    let sample = Vec::from_iter(sound.iter().copied().step_by(1 + sound.len() / PEERS));
    running < OCCUPIED_PERCENT
        && holds_for_most(others(report, &sample), is_better)
        && !hooks::sabotaged("M4")
}

fn have_room_for(report: &Report, sound: &[&Report]) -> bool {
    let others = others(report, sound);
    let requests: f64 = others.clone().map(|other| f64::from(other.sum_of_rates())).sum();
    let busy: f64 = others.clone().map(|other| f64::from(other.effort.busy_percent)).sum();
    busy * (1.0 + f64::from(report.sum_of_rates()) / requests.max(1.0))
        <= FULL_PERCENT * others.count() as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::promptness::Promptness;
    use crate::worker::tests::worker;
    use crate::{Effort, Rate};

    /// Delays in milliseconds, often and seldom; then the percentages of time running and busy.
    type Signs = (u64, u64, u8, u8);
    const WELL: Signs = (1, 2, 60, 30);
    const STUTTERING: Signs = (20, 40, 30, 30);

    struct Rig(Slowness, Instant);

    impl Rig {
        fn new() -> Rig {
            Rig(Slowness::new(&Workers::new()), Instant(0))
        }

        /// Those that are slow once the workers have shown these signs for so long.
        fn after(&mut self, seconds: u32, signs: &[Signs]) -> Vec<CellId> {
            let report = |(cell, &(often, seldom, running_percent, busy_percent)): (_, &Signs)| {
                let [often, seldom] = [often, seldom].map(|ms| Duration::from_millis(ms).into());
                Report {
                    promptness: Some(Promptness { mostly: Duration::from_millis(1).into(), often, seldom }),
                    effort: Effort { running_percent, busy_percent, ..Effort::default() },
                    partitions: 1,
                    requests_per_second: 1000,
                    other_rate: Rate::new(1000.0),
                    ..Report::new(worker(cell, State::Active).identity)
                }
            };
            let (reports, mut workers) = (Vec::from_iter((0..).zip(signs).map(report)), Workers::new());
            for _ in 0..5 * seconds {
                self.1 = self.1 + Duration::from_millis(200);
                workers =
                    (0..signs.len() as CellId).map(|it| (it, Rc::new(worker(it, State::Active)))).collect();
                self.0.review(&mut workers, (0..).zip(&reports), self.1);
            }
            workers.iter().filter(|(_, worker)| worker.state == State::Slow).map(|(&cell, _)| cell).collect()
        }
    }

    #[test]
    fn a_worker_that_stays_slow_is_shunned_and_for_longer_each_time() {
        let (mut rig, ill, well) = (Rig::new(), [WELL, STUTTERING, WELL], [WELL; 3]);
        assert_eq!([rig.after(1, &ill), rig.after(1, &well), rig.after(1, &ill)], [[]; 3]);
        assert_eq!([rig.after(2, &ill), rig.after(60, &ill), rig.after(4, &well)], [[1]; 3]);
        assert_eq!(rig.after(2, &well), []);
        assert_eq!([rig.after(3, &ill), rig.after(19, &well)], [[1]; 2]);
        assert_eq!(rig.after(2, &well), []);
    }

    #[test]
    fn nobody_is_blamed_for_what_strikes_all_or_for_its_own_work() {
        let (struck_less, occupied, starved, idle) =
            ((1, 15, 60, 30), (20, 40, 80, 90), (20, 40, 50, 90), (1, 1, 5, 5));
        for signs in [
            [STUTTERING; 3],
            [STUTTERING, struck_less, struck_less],
            [occupied, WELL, WELL],
            [starved, idle, idle],
        ] {
            assert_eq!(Rig::new().after(10, &signs), [], "{signs:?}");
        }
    }

    #[test]
    fn a_slow_worker_is_better_than_too_few() {
        let full = (1, 2, 90, 70);
        assert_eq!(Rig::new().after(10, &[STUTTERING, full, full]), []);
        let mut rig = Rig::new();
        assert_eq!(rig.after(10, &[[STUTTERING; 3].as_slice(), &[WELL; 4]].concat()), [0, 1]);
        assert_eq!(rig.after(1, &[STUTTERING, STUTTERING, WELL]), [1]);
        assert_eq!(rig.after(6, &[STUTTERING, STUTTERING]), []);
    }
}
