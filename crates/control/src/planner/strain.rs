//! Whether to balance requests, or the work that they cause.
//!
//! A miss or a write takes three or four times the CPU of a hit. So with equal requests, the workers that have no
//! hot keys are saturated first, and set the pace for all. While any worker is strained, pool work therefore counts
//! too. Otherwise it does not: a cold cache would move partitions, and gain nothing.

use std::time::Duration;

use tenure_host::Instant;

use crate::Report;

/// Catching up after a takeover strains a worker for less than this.
const PERSISTENT: Duration = Duration::from_secs(1);
/// Counting pool work relieves the strain, so it must outlast it.
const REMEMBERED: Duration = Duration::from_secs(600);

pub struct Strain {
    since: Option<Instant>,
    persisted_at: Option<Instant>,
}

impl Strain {
    /// A new planner goes on as the last one did.
    pub fn new(counted_pool_work: bool, now: Instant) -> Strain {
        Strain { since: None, persisted_at: counted_pool_work.then_some(now) }
    }

    /// Returns whether pool work should count.
    pub fn review<'a>(&mut self, mut reports: impl Iterator<Item = &'a Report>, now: Instant) -> bool {
        self.since = reports.any(|report| report.effort.is_strained).then(|| self.since.unwrap_or(now));
        if self.since.is_some_and(|since| now - since >= PERSISTENT) {
            self.persisted_at = Some(now);
        }
        self.persisted_at.is_some_and(|then| now - then < REMEMBERED)
    }
}

/// Gives the factor that turns a report's rates into requests of the mean cost. Reports can then be compared while
/// only some count pool work: workers change over one by one, and those of earlier releases never do.
pub fn common_scale<'a>(reports: impl Iterator<Item = &'a Report>) -> impl Fn(&Report) -> f32 {
    let (mut requests, mut work) = (1.0, 1.0);
    for report in reports.filter(|report| report.effort.counts_pool_work) {
        requests += report.requests_per_second as f32;
        work += report.sum_of_rates();
    }
    move |report| if report.effort.counts_pool_work { (requests / work).min(1.0) } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::worker;
    use crate::{Effort, Rate, State};

    fn report(effort: Effort, requests_per_second: u32, rate: f32) -> Report {
        let plain = Report::new(worker(0, State::Active).identity);
        Report { effort, requests_per_second, partitions: 1, other_rate: Rate::new(rate), ..plain }
    }

    #[test]
    fn pool_work_counts_once_strain_persists_and_for_long_after() {
        let mut strain = Strain::new(false, Instant(0));
        let mut review = |is_strained, at_s| {
            let reports = [report(Effort { is_strained, ..Effort::default() }, 0, 0.0)];
            strain.review(reports.iter(), Instant(0) + Duration::from_secs(at_s))
        };
        assert!(!review(true, 0) && !review(false, 1) && !review(true, 2));
        assert!(review(true, 3) && review(false, 602) && !review(false, 603));
        assert!(Strain::new(true, Instant(0)).review([].iter(), Instant(0) + PERSISTENT));
    }

    #[test]
    fn a_worker_that_does_not_count_pool_work_is_taken_to_have_the_mean() {
        let counting = Effort { counts_pool_work: true, ..Effort::default() };
        let reports = [
            report(counting, 1024, 1024.0),
            report(counting, 2048, 8192.0),
            report(Effort::default(), 1024, 1024.0),
        ];
        let scale = common_scale(reports.iter());
        let loads = reports.each_ref().map(|report| (scale(report) * report.sum_of_rates() / 10.0).round());
        assert_eq!(loads, [34.0, 273.0, 102.0]);
    }
}
