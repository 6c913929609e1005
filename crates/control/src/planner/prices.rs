//! M7: what a request costs each worker, beside what it costs the median one. Pure.
//!
//! Rates know nothing of a slower core, or of keys whose commands are dear. By rates alone such a worker would be
//! saturated and keep all that it has, while the others had room.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::Instant;

use crate::board::report::{Limit, NEAR_PERCENT, Report};
use crate::worker::CellId;

/// Its busyness trails a change in what it holds by about this long.
const SETTLING: Duration = Duration::from_secs(1);
/// Of the running mean. Spells without a core, if they strike all in turn, even out within that.
const MEMORY: Duration = Duration::from_secs(2);
/// A lower price may well be chance...
const LEAST: f64 = 1.2;
/// ...and this much of any is.
const CHANCE: f64 = 0.03;
const CHEAPEST: f64 = 0.7;
const MOST: f64 = 8.0;
/// Under this, busyness is mostly the cost of having any traffic at all (journal/busyness.md).
const TELLING_PERCENT: u8 = 40;
/// Busyness ends at 100 percent, and a queue begins there. So a worker that is behind counts as this much busier.
const BEHIND: f64 = 1.15;

struct Record {
    price: f64,
    partitions: u32,
    /// Of the last sample, or the first that may be taken.
    sampled_at: Instant,
}

#[derive(Default)]
pub struct Prices(BTreeMap<CellId, Record>);

impl Prices {
    /// `load` gives a report's, in any one unit.
    pub fn note_reports<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        load: impl Fn(&Report) -> f32,
        now: Instant,
    ) {
        let reports = reports.filter(|(_, report)| load(report) >= 1.0);
        let cost = |report: &Report| {
            let more = if report.effort.limit == Limit::Processor { BEHIND } else { 1.0 };
            more * f64::from(report.effort.busy_percent.max(1)) / f64::from(load(report))
        };
        let mut costs = Vec::from_iter(reports.clone().map(|(_, report)| cost(report)));
        costs.sort_unstable_by(f64::total_cmp);
        let mut percents = Vec::from_iter(reports.clone().map(|(_, report)| report.effort.busy_percent));
        percents.sort_unstable();
        let usual_percent = percents.get(percents.len() / 2).copied().unwrap_or(0);
        let mut records = std::mem::take(&mut self.0);
        for (cell, report) in reports {
            let new = Record { price: 1.0, partitions: report.partitions, sampled_at: now + SETTLING };
            let record = match records.remove(&cell) {
                Some(old) if old.partitions != new.partitions => Record { price: old.price, ..new },
                Some(old) if now > old.sampled_at => {
                    let is_telling = report.effort.busy_percent >= TELLING_PERCENT;
                    let ratio = cost(report) / costs[(costs.len() - 1) / 2];
                    // Long queues make large batches, which are cheap. That is no reason to add to them.
                    let least = if report.effort.busy_percent < usual_percent { CHEAPEST } else { 1.0 };
                    // Time without a core wanders for seconds, and harms no worker that has time to spare.
                    let most =
                        if report.effort.busy_percent < NEAR_PERCENT { old.price.max(1.0) } else { MOST };
                    let sample = if is_telling { ratio.clamp(least, most) } else { 1.0 };
                    let weight = (now - old.sampled_at).div_duration_f64(MEMORY).min(1.0);
                    Record { price: old.price + weight * (sample - old.price), sampled_at: now, ..old }
                }
                old => old.unwrap_or(new),
            };
            self.0.insert(cell, record);
        }
    }

    /// `is_pressed`: some worker is, so that a small difference is worth acting on.
    pub fn of(&self, cell: CellId, is_pressed: bool) -> f64 {
        match self.0.get(&cell).map_or(1.0, |record| record.price) {
            price if price >= LEAST => price,
            price if is_pressed => price - (price - 1.0).clamp(-CHANCE, CHANCE),
            _ => 1.0,
        }
    }
}
