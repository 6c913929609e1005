//! Whether to balance requests, or the work that they cause.
//!
//! A miss or a write takes three or four times the CPU of a hit. So with equal requests, the workers that have no
//! hot keys are saturated first, and set the pace for all. Once a worker of a busy fleet is strained, pool work
//! therefore counts too. Otherwise it does not: a cold cache would move partitions, and gain nothing.

use std::time::Duration;

use tenure_host::Instant;

use crate::board::report::Report;

/// Catching up after a takeover strains a worker for less than this.
const PERSISTENT: Duration = Duration::from_secs(1);
/// Requests a second, for the mean worker. A fleet that is strained by fewer spends its time on clients' sockets or on
/// long values, which hits cost too.
const LEAST_TO_BEGIN: u64 = 100_000;
/// Counting pool work relieves the strain, so it goes on for as long as the load does.
const LEAST_TO_GO_ON: u64 = 70_000;

#[derive(Default)]
pub struct Strain {
    since: Option<Instant>,
}

impl Strain {
    /// Returns whether pool work should count, given whether it `has_counted`, under this planner or the last.
    pub fn review<'a>(
        &mut self,
        has_counted: bool,
        reports: impl Iterator<Item = &'a Report> + Clone,
        now: Instant,
    ) -> bool {
        let is_strained = reports.clone().any(|report| report.effort.is_strained());
        self.since = is_strained.then(|| self.since.unwrap_or(now));
        let total: u64 = reports.clone().map(|report| u64::from(report.requests_per_second)).sum();
        let mean = total / reports.count().max(1) as u64;
        match has_counted {
            true => mean >= LEAST_TO_GO_ON,
            false => mean >= LEAST_TO_BEGIN && self.since.is_some_and(|since| now - since >= PERSISTENT),
        }
    }
}

/// Gives the factor that turns a report's rates into requests of the mean cost. Reports can then be compared while
/// only some count pool work: workers change over one by one.
pub fn common_scale<'a>(reports: impl Iterator<Item = &'a Report>) -> impl Fn(&Report) -> f32 {
    let (mut requests, mut work) = (1.0, 1.0);
    for report in reports.filter(|report| report.effort.counts_pool_work) {
        requests += report.requests_per_second as f32;
        work += report.sum_of_rates();
    }
    move |report| {
        report.correction() * if report.effort.counts_pool_work { (requests / work).min(1.0) } else { 1.0 }
    }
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
    fn pool_work_counts_once_strain_persists_at_a_high_rate_and_until_the_rate_falls() {
        let (mut strain, mut counts) = (Strain::default(), false);
        let mut review = |is_strained, rate, at_s| {
            let reports = [report(Effort::strained_if(is_strained), rate, 0.0)];
            counts = strain.review(counts, reports.iter(), Instant(0) + Duration::from_secs(at_s));
            counts
        };
        assert!(!review(true, 200_000, 0) && !review(false, 200_000, 1) && !review(true, 200_000, 2));
        assert!(!review(true, 80_000, 3));
        assert!(review(true, 200_000, 4) && review(false, 80_000, 5) && !review(true, 50_000, 6));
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
