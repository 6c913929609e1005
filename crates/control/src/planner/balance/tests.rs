use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Balancer, Spot};
use crate::bars::Bars;

struct Fleet {
    spots: Vec<Spot>,
    weights: Vec<f64>,
    base_loads: Vec<f64>,
    random: ChaCha8Rng,
    /// Empty unless clients keep their connections, and are redirected whenever a partition leaves.
    bars: Vec<Bars>,
    /// Moves to a worker that had a bar.
    returns: usize,
}

impl Fleet {
    fn even(workers: usize, partitions: usize) -> Fleet {
        let mut fleet = Fleet {
            spots: vec![Spot::Orphaned; partitions],
            weights: vec![1.0; partitions],
            base_loads: vec![0.0; workers],
            random: ChaCha8Rng::seed_from_u64(7),
            bars: Vec::new(),
            returns: 0,
        };
        fleet.settle();
        fleet
    }

    /// Scatters two million keys of Zipf 0.99 over the partitions, the first 2,000 of them one by one.
    fn skew(&mut self) {
        let partitions = self.weights.len();
        self.weights.fill(7.6 / partitions as f64);
        for rank in 1..=2000 {
            self.weights[self.random.random_range(0..partitions)] += f64::from(rank).powf(-0.99);
        }
    }

    /// Returns how many partitions moved.
    fn pass_with(&mut self, weights: Vec<f64>) -> usize {
        let mut balancer =
            Balancer::new(self.spots.clone(), weights, self.base_loads.clone()).with_bars(self.bars.clone());
        while balancer.step() {}
        let before = std::mem::replace(&mut self.spots, balancer.into_spots());
        let moved = Vec::from_iter((0..before.len()).filter(|&at| before[at] != self.spots[at]));
        if !self.bars.is_empty() {
            let is_return = |&&at: &&usize| self.bars[self.spots[at].bin().unwrap()].cover(at, before.len());
            self.returns += moved.iter().filter(is_return).count();
            for &at in &moved {
                before[at].bin().inspect(|&giver| self.bars[giver].add(at, before.len()));
            }
        }
        moved.len()
    }

    fn pass(&mut self) -> usize {
        self.pass_with(self.weights.clone())
    }

    fn settle(&mut self) {
        assert!((0..100).any(|_| self.pass() == 0), "partitions keep moving under a steady load");
    }

    fn grow_to(&mut self, workers: usize) {
        self.base_loads.resize(workers, 0.0);
    }

    /// Takes workers away at random, and numbers the rest anew.
    fn shrink_to(&mut self, workers: usize, fate: Spot) {
        let mut numbers: Vec<usize> = (0..self.base_loads.len()).collect();
        numbers.shuffle(&mut self.random);
        for spot in &mut self.spots {
            if let Spot::With(bin) = *spot {
                *spot = if numbers[bin] < workers { Spot::With(numbers[bin]) } else { fate };
            }
        }
        self.base_loads.truncate(workers);
        let mut bars = Vec::from_iter(numbers.into_iter().zip(self.bars.drain(..)));
        bars.sort_by_key(|&(number, _)| number);
        self.bars = bars.into_iter().take(workers).map(|(_, bars)| bars).collect();
    }

    fn weights_of(&self, bin: usize) -> Vec<f64> {
        let own = self.spots.iter().zip(&self.weights).filter(|(spot, _)| **spot == Spot::With(bin));
        own.map(|(_, weight)| *weight).collect()
    }

    fn assert_balanced(&self) {
        let mean = self.weights.iter().sum::<f64>() / self.base_loads.len() as f64;
        let mut loads = vec![(0.0, 0); self.base_loads.len()];
        for (spot, weight) in self.spots.iter().zip(&self.weights) {
            let Spot::With(bin) = *spot else { panic!("a partition is left {spot:?}") };
            loads[bin] = (loads[bin].0 + weight, loads[bin].1 + 1);
        }
        for (load, count) in loads {
            assert!(count > 0, "a worker has nothing");
            assert!(count == 1 || load <= 1.25 * mean, "{count} partitions weigh {:.2} means", load / mean);
        }
    }

    fn runs_a_worker(&self) -> f64 {
        self.spots.chunk_by(|a, b| a == b).count() as f64 / self.base_loads.len() as f64
    }
}

#[test]
fn a_cold_start_gives_each_worker_about_one_run() {
    for (workers, partitions) in [(1, 1), (3, 8), (4, 256), (24, 16384), (1000, 16384)] {
        let fleet = Fleet::even(workers, partitions);
        fleet.assert_balanced();
        assert!(fleet.runs_a_worker() <= 1.7, "{workers}: {}", fleet.runs_a_worker());
    }
}

#[test]
fn doubling_the_fleet_moves_about_half_in_one_pass() {
    for (workers, partitions) in [(8, 256), (48, 16384), (500, 16384)] {
        let mut fleet = Fleet::even(workers, partitions);
        fleet.grow_to(2 * workers);
        let moved = fleet.pass();
        fleet.assert_balanced();
        assert!(moved <= partitions * 52 / 100, "{moved} of {partitions}");
    }
}

#[test]
fn a_lone_joiner_is_fed_by_a_few_workers() {
    let mut fleet = Fleet::even(96, 16384);
    fleet.grow_to(97);
    let moved = fleet.pass();
    assert!((150..=175).contains(&moved), "{moved}");
    assert!(fleet.runs_a_worker() < 1.3);
}

#[test]
fn a_dead_workers_partitions_go_to_many_heirs_and_nothing_else_moves() {
    let mut fleet = Fleet::even(96, 16384);
    fleet.shrink_to(95, Spot::Orphaned);
    let orphans: Vec<usize> = (0..16384).filter(|&at| fleet.spots[at] == Spot::Orphaned).collect();
    assert_eq!(fleet.pass(), orphans.len());
    let heirs: BTreeSet<String> = orphans.iter().map(|&at| format!("{:?}", fleet.spots[at])).collect();
    assert!(heirs.len() >= 10, "{}", heirs.len());
}

#[test]
fn only_the_leavers_partitions_move() {
    let mut fleet = Fleet::even(96, 16384);
    fleet.shrink_to(24, Spot::Draining);
    let draining = fleet.spots.iter().filter(|spot| **spot == Spot::Draining).count();
    assert_eq!(fleet.pass(), draining);
    fleet.assert_balanced();
}

#[test]
fn drifting_skew_stays_balanced() {
    for (workers, partitions) in [(4, 128), (8, 128), (16, 128), (16, 256), (96, 16384), (1000, 16384)] {
        let mut fleet = Fleet::even(workers, partitions);
        for _ in 0..20 {
            fleet.skew();
            fleet.pass();
            fleet.pass();
            fleet.assert_balanced();
        }
        fleet.settle();
    }
}

#[test]
fn noise_moves_almost_nothing() {
    let mut fleet = Fleet::even(16, 256);
    fleet.skew();
    fleet.settle();
    let mut noisy_pass = || {
        let noisy =
            fleet.weights.iter().map(|weight| weight * fleet.random.random_range(0.95..1.05)).collect();
        fleet.pass_with(noisy)
    };
    let early: usize = (0..100).map(|_| noisy_pass()).sum();
    let late: usize = (0..400).map(|_| noisy_pass()).sum();
    assert!(early <= 32 && late <= 8, "{early}, then {late}");
}

#[test]
fn slot_maps_stay_small_after_ten_evenings() {
    for (workers, partitions) in [(4, 256), (24, 16384)] {
        let mut fleet = Fleet::even(workers, partitions);
        for evening in 0..10 {
            for size in [2 * workers, 4 * workers] {
                fleet.grow_to(size);
                fleet.skew();
                fleet.settle();
            }
            fleet.shrink_to(4 * workers - 2, Spot::Orphaned);
            fleet.settle();
            assert!(fleet.runs_a_worker() <= 6.0, "peak {evening}: {}", fleet.runs_a_worker());
            fleet.shrink_to(workers, Spot::Draining);
            fleet.settle();
            fleet.assert_balanced();
            assert!(fleet.runs_a_worker() <= 6.0, "night {evening}: {}", fleet.runs_a_worker());
        }
    }
}

#[test]
fn a_hot_partitions_owner_is_cleared() {
    let mut fleet = Fleet::even(4, 256);
    fleet.weights[100] = 256.0;
    fleet.pass();
    let Spot::With(owner) = fleet.spots[100] else { panic!("unowned") };
    assert_eq!(fleet.weights_of(owner), [256.0]);
}

#[test]
fn a_busy_relay_keeps_one_partition() {
    let mut fleet = Fleet::even(4, 256);
    fleet.base_loads[2] = 500.0;
    fleet.settle();
    assert_eq!(fleet.weights_of(2).len(), 1);
}

#[test]
fn two_heavy_partitions_are_separated_though_neither_fits_anywhere() {
    let mut fleet = Fleet::even(8, 256);
    fleet.weights[..32].fill(1e-3);
    fleet.weights[..2].fill(24.0);
    fleet.settle();
    assert_ne!(fleet.spots[0], fleet.spots[1]);
    fleet.assert_balanced();
}

#[test]
fn spare_workers_wait_when_partitions_are_few() {
    let mut fleet = Fleet::even(2, 4);
    fleet.grow_to(9);
    fleet.settle();
    assert!((0..9).all(|bin| fleet.weights_of(bin).len() <= 1));
}

#[test]
fn partitions_of_other_workers_stay() {
    let mut fleet = Fleet::even(4, 64);
    fleet.shrink_to(3, Spot::Elsewhere);
    assert_eq!(fleet.pass(), 0);
}

#[test]
fn most_heirs_of_half_a_fleet_had_a_partition_nearby() {
    let mut fleet = Fleet::even(1000, 16384);
    fleet.shrink_to(500, Spot::Orphaned);
    let before = fleet.spots.clone();
    fleet.pass();
    fleet.assert_balanced();
    let had_one_near =
        |at: usize| before[at.saturating_sub(512)..before.len().min(at + 512)].contains(&fleet.spots[at]);
    let unlisted = (0..before.len()).filter(|&at| !had_one_near(at)).count();
    assert!(unlisted < 1500, "{unlisted}");
}

#[test]
fn an_evening_brings_no_partition_back_to_a_worker_that_has_redirected_it() {
    for (night, partitions) in [(3, 256), (24, 4096)] {
        for seed in 0..20 {
            let mut fleet =
                Fleet { random: ChaCha8Rng::seed_from_u64(seed), ..Fleet::even(night, partitions) };
            fleet.skew();
            for workers in [2 * night, 4 * night] {
                fleet.grow_to(workers);
                fleet.bars.resize(workers, Bars::default());
                fleet.settle();
            }
            fleet.shrink_to(night, Spot::Draining);
            let draining = fleet.spots.iter().filter(|&&spot| spot == Spot::Draining).count();
            let moved = fleet.pass();
            fleet.settle();
            fleet.assert_balanced();
            assert_eq!(fleet.returns, 0, "{night} workers, seed {seed}");
            assert!(
                moved <= draining * 6 / 5 && fleet.runs_a_worker() <= 4.0,
                "{night} workers, seed {seed}"
            );
        }
    }
}

#[test]
fn bars_keep_no_worker_from_its_share() {
    let mut fleet = Fleet::even(2, 256);
    fleet.grow_to(3);
    fleet.bars = vec![Bars::default(), Bars::default(), Bars(u128::MAX)];
    fleet.settle();
    fleet.assert_balanced();
    fleet.bars.fill(Bars(u128::MAX));
    fleet.shrink_to(2, Spot::Draining);
    fleet.settle();
    fleet.assert_balanced();
}

/// The busiest bin's load after one pass, in means.
fn peak_after(fleet: &Fleet, pressed: BTreeSet<usize>) -> f64 {
    let mut balancer = Balancer::new(fleet.spots.clone(), fleet.weights.clone(), fleet.base_loads.clone())
        .with_bars(fleet.bars.clone())
        .with_pressed(pressed);
    while balancer.step() {}
    let mut loads = fleet.base_loads.clone();
    balancer
        .into_spots()
        .iter()
        .zip(&fleet.weights)
        .for_each(|(spot, weight)| loads[spot.bin().unwrap()] += weight);
    loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / loads.iter().sum::<f64>()
}

#[test]
fn a_pressed_fleet_is_levelled_closely() {
    let mut fleet = Fleet::even(12, 256);
    for _ in 0..20 {
        fleet.skew();
        fleet.settle();
        let heaviest =
            fleet.weights.iter().copied().fold(0.0, f64::max) * 12.0 / fleet.weights.iter().sum::<f64>();
        assert!(peak_after(&fleet, (0..12).collect()) < heaviest.max(1.0) + 0.07);
    }
}

#[test]
fn connections_are_closed_for_balance_only_if_a_worker_is_pressed() {
    let mut fleet = Fleet::even(2, 256);
    fleet.weights = fleet.spots.iter().map(|&spot| if spot == Spot::With(0) { 2.0 } else { 1.0 }).collect();
    fleet.bars = vec![Bars(u128::MAX); 2];
    assert!(peak_after(&fleet, [].into()) > 1.3 && peak_after(&fleet, [0].into()) < 1.1);
}

#[test]
fn a_pressed_fleet_with_few_partitions_is_levelled_too() {
    for (partitions, limit) in [(64, 1.09), (128, 1.06), (256, 1.05)] {
        let mut fleet = Fleet::even(12, partitions);
        let mut peak = || {
            fleet.skew();
            fleet.settle();
            peak_after(&fleet, (0..12).collect())
        };
        let mean = (0..200).map(|_| peak()).sum::<f64>() / 200.0;
        assert!(mean < limit, "{partitions} partitions: {mean}");
    }
}

#[test]
fn a_slow_worker_is_given_only_what_it_can_serve_and_keeps_no_hot_partition() {
    let mut weights = vec![1.0; 400];
    weights[50] = 90.0;
    for first_has in [0, 1, 100] {
        let bin = |at: usize| if at.abs_diff(50) * 2 < first_has { 0 } else { 1 + at / 134 };
        let spots = (0..400).map(|at| Spot::With(bin(at))).collect();
        let balancer = Balancer::new(spots, weights.clone(), vec![0.0; 4]);
        let spots = balancer.with_prices(vec![3.0, 1.0, 1.0, 1.0]).finish().0;
        let own: f64 = spots.iter().zip(&weights).filter(|it| *it.0 == Spot::With(0)).map(|it| it.1).sum();
        assert!((35.0..56.0).contains(&own), "{own} of 489, from {first_has} partitions");
    }
}
