//! Which workers are short of capacity, and whether their rates show what clients ask of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::{Instant, hooks};

use crate::board::report::{Limit, NEAR_PERCENT, Report};
use crate::worker::CellId;

/// Each worker's fair share of partitions weighs this many requests a second, so that an idle fleet is
/// balanced by count, and a trickle of requests moves nothing.
pub const IDLE_LOAD: f64 = 300.0;
/// Below this many requests a second a worker, the fleet is idle.
const LEAST_LOAD: f64 = IDLE_LOAD / 3.0;
/// A worker's running means still show a spell of saturation for as long again as it lasted, up to this.
const LONGEST_RECOVERY: Duration = Duration::from_secs(3);
/// Stalls strike workers in turn, so one counts as held up for this long after it was.
const HOLD_UP: Duration = Duration::from_secs(3);
const SHIFT_AFTERMATH: Duration = Duration::from_secs(1);

pub fn is_busy<'a>(reports: impl Iterator<Item = &'a Report> + Clone) -> bool {
    let total: f64 = reports.clone().map(|report| f64::from(report.requests_per_second)).sum();
    total > LEAST_LOAD * reports.count() as f64
}

struct Saturation {
    began: Instant,
    forgotten_at: Instant,
}

#[derive(Default)]
pub struct Traffic {
    is_busy: bool,
    limited: BTreeSet<CellId>,
    pressed: BTreeSet<CellId>,
    /// Those that are overrun, while most are not.
    overrun: BTreeSet<CellId>,
    held_up_at: BTreeMap<CellId, Instant>,
    /// While most workers are held up, those that have time to spare.
    delayed: BTreeSet<CellId>,
    saturations: BTreeMap<CellId, Saturation>,
    /// Each worker's count of shifts, and when that last changed.
    shifts: BTreeMap<CellId, (u8, Option<Instant>)>,
}

impl Traffic {
    pub fn note_reports<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        now: Instant,
    ) {
        self.is_busy = is_busy(reports.clone().map(|(_, report)| report));
        let limited = reports.clone().filter(|(_, report)| report.effort.limit != Limit::None);
        self.limited = limited.map(|(cell, _)| cell).collect();
        let overrun =
            reports.clone().filter(|(_, it)| it.effort.limit == Limit::Processor && it.effort.is_overrun());
        self.overrun = overrun.map(|(cell, _)| cell).collect();
        if 3 * self.overrun.len() > reports.clone().count() {
            self.overrun.clear();
        }
        self.held_up_at.retain(|_, &mut then| now < then + HOLD_UP);
        self.held_up_at
            .extend(reports.clone().filter(|(_, it)| it.effort.is_held_up()).map(|(cell, _)| (cell, now)));
        let strikes_all =
            2 * self.held_up_at.len() > reports.clone().count() && !hooks::sabotaged("steering: M25.delayed");
        let has_time = |it: &Report| it.effort.limit != Limit::Near && it.effort.busy_percent < NEAR_PERCENT;
        self.delayed =
            reports.clone().filter(|(_, it)| strikes_all && has_time(it)).map(|(cell, _)| cell).collect();
        let pressed =
            reports.clone().filter(|(cell, it)| it.effort.is_pressed() && !self.delayed.contains(cell));
        self.pressed = pressed.map(|(cell, _)| cell).collect();
        let shift = |(cell, report): (CellId, &Report)| {
            let at = self
                .shifts
                .get(&cell)
                .and_then(|&(count, at)| if count == report.shifts { at } else { Some(now) });
            (cell, (report.shifts, at))
        };
        self.shifts = reports.clone().map(shift).collect();
        for (cell, _) in reports.filter(|(_, report)| report.effort.is_saturated()) {
            let saturation =
                self.saturations.entry(cell).or_insert(Saturation { began: now, forgotten_at: now });
            saturation.forgotten_at = now + (now - saturation.began).min(LONGEST_RECOVERY);
        }
        self.saturations.retain(|_, saturation| now <= saturation.forgotten_at);
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn is_new_shift(&self, cell: CellId, report: &Report) -> bool {
        self.shifts.get(&cell).is_some_and(|&(count, _)| count != report.shifts)
    }

    /// If that was recent. Where the pool delays all, one partition's stall and its backlog look the same.
    pub fn shifted_at(&self, cell: CellId, now: Instant) -> Option<Instant> {
        self.shifts.get(&cell)?.1.filter(|&at| now < at + SHIFT_AFTERMATH && !self.is_only_delayed(cell))
    }

    /// Whether a shift has just left it pressed.
    pub fn is_struck(&self, cell: CellId, now: Instant) -> bool {
        self.pressed.contains(&cell) && self.shifted_at(cell, now).is_some()
    }

    /// M25: its clients wait for it and for few others, so its excess is no noise.
    pub fn is_overrun(&self, cell: CellId) -> bool {
        self.overrun.contains(&cell)
    }

    /// M25: its queue comes of a slow pool, or of stalls, and another worker's would be as long.
    pub fn is_only_delayed(&self, cell: CellId) -> bool {
        self.delayed.contains(&cell)
    }

    /// Those of the short that have little left.
    pub fn pressed(&self) -> impl Iterator<Item = CellId> {
        self.pressed.iter().copied()
    }

    /// Those that are short of capacity, or soon will be. One may come twice.
    pub fn short(&self) -> impl Iterator<Item = CellId> {
        self.limited.iter().copied().chain(self.stalling()).chain(self.saturations.keys().copied())
    }

    /// Those of the delayed that have themselves been held up lately.
    fn stalling(&self) -> impl Iterator<Item = CellId> {
        self.delayed.iter().copied().filter(|cell| self.held_up_at.contains_key(cell))
    }

    /// Their rates show what they can serve, and not what is asked of them. Balancing by those would feed the slowest
    /// and never settle, and each move would send waiting requests to the back of another queue.
    /// While any is pressed, those that are only delayed are not among them, or a slow pool would leave nobody to relieve it.
    pub fn saturated(&self) -> impl Iterator<Item = CellId> {
        let all = self.saturations.keys().copied().chain(self.stalling());
        all.filter(|cell| self.pressed.is_empty() || !self.delayed.contains(cell))
    }
}
