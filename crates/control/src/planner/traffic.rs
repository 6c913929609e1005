//! Whether the rates that workers report show what clients ask of them.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::Instant;

use super::line::is_within;
use crate::board::report::Report;
use crate::worker::CellId;

/// Each worker's fair share of partitions weighs this many requests a second, so that an idle fleet is
/// balanced by count, and a trickle of requests moves nothing.
pub const IDLE_LOAD: f64 = 300.0;
/// Below this many requests a second a worker, traffic has paused. It will likely resume as it was, so for
/// [`LONGEST_PAUSE`] the last loads stand, and then until the workers' running means have caught up.
const PAUSED_LOAD: f64 = IDLE_LOAD / 3.0;
pub const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const RESUMING: Duration = Duration::from_millis(1200);
/// A worker's running means still show a spell of saturation for as long again as it lasted, up to this.
const LONGEST_RECOVERY: Duration = Duration::from_secs(3);

struct Saturation {
    began: Instant,
    forgotten_at: Instant,
}

#[derive(Default)]
pub struct Traffic {
    busy_at: Option<Instant>,
    paused_at: Option<Instant>,
    saturations: BTreeMap<CellId, Saturation>,
}

impl Traffic {
    pub fn note_reports<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        now: Instant,
    ) {
        let total: f64 = reports.clone().map(|(_, report)| f64::from(report.requests_per_second)).sum();
        if total > PAUSED_LOAD * reports.clone().count() as f64 {
            self.busy_at = Some(now);
        } else if is_within(LONGEST_PAUSE, self.busy_at, now) {
            self.paused_at = Some(now);
        }
        for (cell, _) in reports.filter(|(_, report)| report.effort.is_saturated()) {
            let saturation =
                self.saturations.entry(cell).or_insert(Saturation { began: now, forgotten_at: now });
            saturation.forgotten_at = now + (now - saturation.began).min(LONGEST_RECOVERY);
        }
        self.saturations.retain(|_, saturation| now <= saturation.forgotten_at);
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        is_within(RESUMING, self.busy_at, now)
    }

    /// If so, the last loads stand.
    pub fn is_misleading(&self, now: Instant) -> bool {
        is_within(RESUMING, self.paused_at, now)
    }

    /// Their rates show what they can serve, and not what is asked of them. Balancing by those would feed the slowest
    /// and never settle, and each move would send waiting requests to the back of another queue.
    pub fn saturated(&self) -> impl Iterator<Item = CellId> {
        self.saturations.keys().copied()
    }
}
