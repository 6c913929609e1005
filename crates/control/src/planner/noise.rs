//! M25: by how much a worker's load may seem to stand out by chance. Pure.
//!
//! Stalls, and the bursts that follow them, make loads wander far more than counting does. So each worker's load is compared
//! with what its partitions usually have, whoever owned them. A real change strikes a few workers and noise strikes all, so
//! the calmest third are the measure.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use crate::worker::CellId;

/// Of the running means: the partitions' loads, and the noise itself.
const MEMORY: Duration = Duration::from_millis(1500);
/// A third of a normal distribution lies within 0.43 standard deviations, and three of those are taken for chance.
const CHANCE: f64 = 3.0 / 0.43;
/// In fair shares. A worker that has so much more is likely to be saturated soon, however unsteady the measure.
const MOST_NOISE: f64 = 0.5;

#[derive(Default)]
pub struct Noise {
    /// By partition, as shares of the fleet's load.
    usual: Vec<f64>,
    sampled_at: Instant,
    latest: f64,
    mean: f64,
}

impl Noise {
    /// Both are by partition. Weights are positive.
    pub fn note(&mut self, owners: impl Iterator<Item = Option<CellId>>, weights: &[f64], now: Instant) {
        let total: f64 = weights.iter().sum();
        let shares = weights.iter().map(|weight| weight / total);
        if self.usual.is_empty() {
            self.usual.extend(shares.clone());
        }
        let step = (now - std::mem::replace(&mut self.sampled_at, now)).div_duration_f64(MEMORY).min(1.0);
        let mut loads = BTreeMap::<_, (f64, f64)>::new();
        for ((owner, share), usual) in owners.zip(shares).zip(&mut self.usual) {
            let load = loads.entry(owner).or_default();
            *load = (load.0 + share, load.1 + *usual);
            *usual += step * (share - *usual);
        }
        let mut changes = Vec::from_iter(loads.into_values().map(|(latest, usual)| latest / usual));
        let common = quantile(&mut changes, 2);
        changes.iter_mut().for_each(|change| *change = (*change / common - 1.0).abs());
        self.latest = (CHANCE * quantile(&mut changes, 3)).min(MOST_NOISE);
        self.mean += step * (self.latest - self.mean);
    }

    /// In fair shares. It rises at once, and falls slowly.
    pub fn share(&self) -> f64 {
        if hooks::sabotaged("steering: M25") { 0.0 } else { self.latest.max(self.mean) }
    }
}

/// The value that ends the lowest of so many `parts`.
fn quantile(values: &mut [f64], parts: usize) -> f64 {
    *values.select_nth_unstable_by((values.len() - 1) / parts, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// After five seconds, in which 24 partitions have `weight(tenth, partition)` and `owner(tenth, partition)`.
    fn after(mut weight: impl FnMut(u64, u32) -> f64, owner: fn(u64, u32) -> CellId) -> f64 {
        let mut noise = Noise::default();
        for tenth in 0..50 {
            let weights = Vec::from_iter((0..24).map(|at| weight(tenth, at)));
            let now = Instant(0) + Duration::from_millis(100 * tenth);
            noise.note((0..24).map(|at| Some(owner(tenth, at))), &weights, now);
        }
        noise.share()
    }

    #[test]
    fn loads_that_wander_are_noise() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let noise = after(|_, _| random.random_range(0.9..1.1), |_, at| at);
        assert!((0.1..0.3).contains(&noise), "{noise}");
    }

    #[test]
    fn growth_of_all_loads_a_change_in_a_few_and_moves_are_not() {
        assert!(after(|tenth, at| f64::from(at + 1) * (tenth + 1) as f64, |_, at| at / 2) < 0.001);
        assert!(after(|tenth, at| if u64::from(at) == tenth / 10 { 9.0 } else { 1.0 }, |_, at| at) < 0.001);
        assert!(after(|_, at| f64::from(at + 1), |tenth, at| (at + tenth as u32) % 24 / 4) < 0.001);
    }
}
