//! Whether the rates that workers report show what clients ask of them.

use std::time::Duration;

use tenure_host::Instant;

use super::line::is_within;
use crate::board::report::Report;
use crate::plan::Workers;

/// Each worker's fair share of partitions weighs this many requests a second, so that an idle fleet is
/// balanced by count, and a trickle of requests moves nothing.
pub const IDLE_LOAD: f64 = 300.0;
/// Below this many requests a second a worker, traffic has paused. It will likely resume as it was, so for
/// [`LONGEST_PAUSE`] the last loads stand, and then until the workers' running means have caught up.
const PAUSED_LOAD: f64 = IDLE_LOAD / 3.0;
pub const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const RESUMING: Duration = Duration::from_millis(1200);
/// When one worker in this many has died under load, the rest may be saturated. Their rates then show what they
/// can serve, not what is asked of them, so balancing would feed the slowest, and never settle. Each move would
/// also send waiting requests to the back of another queue. So for [`AFTERMATH`] the last loads stand.
const HEAVY_LOSS: usize = 4;
const AFTERMATH: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Traffic {
    busy_at: Option<Instant>,
    paused_at: Option<Instant>,
    dead_workers: usize,
    heavy_loss_at: Option<Instant>,
}

impl Traffic {
    pub fn note_reports<'a>(&mut self, reports: impl Iterator<Item = &'a Report> + Clone, now: Instant) {
        let total: f64 = reports.clone().map(|report| f64::from(report.requests_per_second)).sum();
        if total > PAUSED_LOAD * reports.count() as f64 {
            self.busy_at = Some(now);
        } else if is_within(LONGEST_PAUSE, self.busy_at, now) {
            self.paused_at = Some(now);
        }
    }

    pub fn note_deaths(&mut self, workers: &Workers, now: Instant) {
        let dead = workers.values().filter(|worker| !worker.is_alive()).count();
        let is_news = dead > std::mem::replace(&mut self.dead_workers, dead);
        if is_news && is_within(RESUMING, self.busy_at, now) && dead * HEAVY_LOSS >= workers.len() {
            self.heavy_loss_at = Some(now);
        }
    }

    /// If so, the last loads stand.
    pub fn is_misleading(&self, now: Instant) -> bool {
        is_within(RESUMING, self.paused_at, now) || is_within(AFTERMATH, self.heavy_loss_at, now)
    }
}
