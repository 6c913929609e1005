//! M40: what clients ask of the busiest slots, as against what nodes happen to have taken. Pure.
//!
//! A report covers a tenth of a second. A stall makes it a fraction of the demand, and the backlog then a multiple. Relays
//! that followed those would come and go, and each change stalls clients again.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::Instant;

use crate::board::report::Report;

const MEMORY: Duration = Duration::from_secs(2);
/// A slot has flared if a sample is this many times its mean...
const FLARE: f64 = 8.0;
/// ...or if all are this many times it for [`WARMING`]. A backlog would have to be of most of a second.
const RISE: f64 = 3.0;
pub const WARMING: Duration = Duration::from_millis(350);
const FORGOTTEN_RATE: f64 = 100.0;

/// Of the last few seconds' samples, and a plain one of the first few.
#[derive(Clone, Copy, Default)]
pub struct Mean {
    pub value: f64,
    samples: u32,
    sampled_at: Instant,
}

impl Mean {
    pub fn note(&mut self, sample: f64, now: Instant) {
        self.samples = self.samples.saturating_add(1);
        let age = (now - std::mem::replace(&mut self.sampled_at, now)).div_duration_f64(MEMORY);
        self.value += age.clamp(1.0 / f64::from(self.samples), 1.0) * (sample - self.value);
    }
}

/// In requests a second, from all clients.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    mean: Mean,
    latest: f64,
    /// Since when samples have been far above the mean, and what that was.
    rise: Option<(Instant, f64)>,
}

impl Demand {
    pub fn of(rate: f64) -> Demand {
        Demand { mean: Mean { value: rate, ..Mean::default() }, latest: rate, rise: None }
    }

    /// No stall lowers this by much.
    pub fn usual(self) -> f64 {
        self.mean.value
    }

    /// No backlog raises this by much, and it ends with the load.
    pub fn least(self) -> f64 {
        self.latest.min(self.usual())
    }

    fn note(&mut self, sample: f64, now: Instant) {
        let (since, before) = self.rise.unwrap_or((now, self.usual()));
        let (is_raised, has_lasted) = (sample >= RISE * before, now - since >= WARMING);
        // The first sample of a flare may have only a little of it, so the next ones are set against the same mean.
        self.rise = (is_raised && !has_lasted).then_some((since, before));
        if sample >= FLARE * before || is_raised && has_lasted {
            self.mean = Mean::default();
        }
        self.mean.note(sample, now);
        self.latest = sample;
    }
}

/// For each slot that has lately been among some worker's busiest.
#[derive(Default)]
pub struct Demands(BTreeMap<u16, Demand>);

impl Demands {
    pub fn note<'a>(&mut self, reports: impl Iterator<Item = &'a Report>, now: Instant) {
        let mut samples = BTreeMap::from_iter(self.0.keys().map(|&slot| (slot, 0.0)));
        for &(slot, rate) in reports.flat_map(|report| &report.busy_slots) {
            *samples.entry(slot).or_default() += f64::from(rate);
        }
        self.0.retain(|slot, demand| samples[slot] > 0.0 || demand.usual() >= FORGOTTEN_RATE);
        for (slot, sample) in samples {
            if sample > 0.0 || self.0.contains_key(&slot) {
                self.0.entry(slot).or_default().note(sample, now);
            }
        }
    }

    pub fn of(&self, slot: u16) -> Demand {
        self.0.get(&slot).copied().unwrap_or_default()
    }

    pub fn all(&self) -> impl Iterator<Item = (u16, Demand)> {
        self.0.iter().map(|(&slot, &demand)| (slot, demand))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After 4 s at 20,000 a second come these samples, in thousands, five a second.
    fn after(samples: &[u32]) -> Demand {
        let mut demand = Demand::default();
        for (step, &sample) in (0..).zip([20; 20].iter().chain(samples)) {
            demand.note(f64::from(sample) * 1000.0, Instant(0) + Duration::from_millis(200 * step));
        }
        demand
    }

    #[test]
    fn a_stall_and_its_backlog_change_little() {
        assert!(after(&[0, 0, 0]).usual() > 14_000.0);
        assert!(after(&[0, 0, 0, 80]).least() < 22_000.0 && after(&[0, 0, 0, 50, 50]).least() < 22_000.0);
    }

    #[test]
    fn a_flare_shows_at_once_a_rise_soon_and_so_does_an_end() {
        assert_eq!(after(&[200]).least(), 200_000.0);
        assert_eq!(after(&[70, 200]).least(), 200_000.0);
        assert!(after(&[70, 70]).least() < 30_000.0);
        assert_eq!(after(&[70, 70, 70]).least(), 70_000.0);
        assert_eq!(after(&[200, 200, 0]).least(), 0.0);
    }
}
