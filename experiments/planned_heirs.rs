//! Gives each partition an heir beforehand, so that the loss of any worker, or of any zone, leaves the fleet level. Pure.
//!
//! Each worker's partitions are cut, in order, into lots of about equal weight. A zone's lots are then dealt, the heaviest
//! first, each to the worker outside it that would have least once the whole zone had gone. No worker gets a second lot of one
//! owner while another has none, so that owner's loss alone is shared too.
//!
//! The planner does not use it yet: see journal/planned-heirs.md.
//! Run: rustc --edition 2024 -O --test experiments/planned_heirs.rs -o /tmp/heirs && /tmp/heirs --nocapture

use std::collections::BTreeSet;

type Bin = usize;

/// For each owner. A lone loss then adds about a twelfth to each heir. More would lengthen slot maps and watches.
const LOTS: usize = 12;

pub struct Estate<'a> {
    /// By partition, like the next. Each is positive.
    pub weights: &'a [f64],
    pub homes: &'a [Bin],
    /// By bin. Workers that may fail together have the same number: a zone's, or else a host's.
    pub zones: &'a [usize],
}

struct Lot {
    home: Bin,
    partitions: Vec<usize>,
    weight: f64,
}

impl Estate<'_> {
    /// By partition. A zone keeps the heirs that it had `before`, unless new ones would take more than `noise` off the greatest load
    /// after a loss. `None` if all workers are in one zone.
    pub fn heirs(&self, before: Option<&[Bin]>, noise: f64) -> Option<Vec<Bin>> {
        let zones = BTreeSet::from_iter(self.zones.iter().copied());
        if zones.len() < 2 {
            return None;
        }
        let mut heirs = self.homes.to_vec();
        for zone in zones {
            self.deal(zone, &mut heirs);
            let partitions = (0..heirs.len()).filter(|&at| self.zones[self.homes[at]] == zone);
            let will_do = |before: &&[Bin]| {
                partitions.clone().all(|at| self.zones.get(before[at]).is_some_and(|&it| it != zone))
                    && self.regret(zone, before, &heirs) <= noise
            };
            if let Some(before) = before.filter(will_do) {
                partitions.for_each(|at| heirs[at] = before[at]);
            }
        }
        Some(heirs)
    }

    /// Of each bin, once the partitions of those that are lost have gone to their heirs.
    pub fn loads(&self, heirs: &[Bin], is_lost: impl Fn(Bin) -> bool) -> Vec<f64> {
        let mut loads = vec![0.0; self.zones.len()];
        for ((&home, &heir), weight) in self.homes.iter().zip(heirs).zip(self.weights) {
            loads[if is_lost(home) { heir } else { home }] += weight;
        }
        loads
    }

    /// The most by which the greatest load is greater with the old heirs, over the loss of the zone and of each of its workers.
    fn regret(&self, zone: usize, old: &[Bin], new: &[Bin]) -> f64 {
        let regret = |is_lost: &dyn Fn(Bin) -> bool| {
            let greatest = |heirs| self.loads(heirs, is_lost).into_iter().fold(0.0, f64::max);
            greatest(old) - greatest(new)
        };
        let is_there = |bin: Bin| self.zones[bin] == zone;
        let singly =
            (0..self.zones.len()).filter(|&bin| is_there(bin)).map(|lost| regret(&|bin| bin == lost));
        singly.fold(regret(&is_there), f64::max)
    }

    fn deal(&self, zone: usize, heirs: &mut [Bin]) {
        let (lost, left): (Vec<Bin>, Vec<Bin>) =
            (0..self.zones.len()).partition(|&bin| self.zones[bin] == zone);
        let mut loads = self.loads(self.homes, |_| false);
        let mut lots = Vec::from_iter(lost.iter().flat_map(|&home| self.lots(home, loads[home])));
        lots.sort_by(|one, other| other.weight.total_cmp(&one.weight));
        // By owner, the heirs that have had a lot in this round.
        let mut served = vec![BTreeSet::new(); self.zones.len()];
        for Lot { home, partitions, weight } in lots {
            if served[home].len() == left.len() {
                served[home].clear();
            }
            let unserved = left.iter().copied().filter(|bin| !served[home].contains(bin));
            let heir = unserved
                .min_by(|&one, &other| loads[one].total_cmp(&loads[other]))
                .expect("a round has a place");
            served[home].insert(heir);
            loads[heir] += weight;
            partitions.into_iter().for_each(|at| heirs[at] = heir);
        }
    }

    /// A partition belongs to the lot in which the middle of its weight lies.
    fn lots(&self, home: Bin, load: f64) -> Vec<Lot> {
        let mut lots = Vec::from_iter((0..LOTS).map(|_| Lot { home, partitions: Vec::new(), weight: 0.0 }));
        let mut passed = 0.0;
        for at in (0..self.homes.len()).filter(|&at| self.homes[at] == home) {
            let weight = self.weights[at];
            let lot = &mut lots[(((passed + weight / 2.0) / load * LOTS as f64) as usize).min(LOTS - 1)];
            lot.partitions.push(at);
            (lot.weight, passed) = (lot.weight + weight, passed + weight);
        }
        lots.retain(|lot| !lot.partitions.is_empty());
        lots
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEEDS: u64 = 20;
    /// Workers and partitions.
    const SIZES: [(usize, usize); 4] = [(12, 1024), (16, 256), (24, 8192), (96, 8192)];

    struct Fleet {
        weights: Vec<f64>,
        homes: Vec<Bin>,
        zones: Vec<usize>,
    }

    fn roll(seed: u64, number: usize) -> u64 {
        use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
        BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, number))
    }

    impl Fleet {
        /// Skewed keys, in runs of about equal weight, on workers that fill the zones evenly and in no order.
        fn new(seed: u64, (workers, partitions): (usize, usize), zone_count: usize) -> Fleet {
            let mut weights = vec![0.0; partitions];
            for rank in 0..64 * partitions {
                weights[roll(seed, rank) as usize % partitions] += 1.0 / (rank + workers) as f64;
            }
            let (total, mut passed) = (weights.iter().sum::<f64>(), 0.0);
            let home = |weight: &f64| {
                passed += weight;
                ((passed - weight / 2.0) / total * workers as f64) as Bin
            };
            let homes = weights.iter().map(home).collect();
            let mut order = Vec::from_iter(0..workers);
            order.sort_by_key(|&worker| roll(!seed, worker));
            Fleet { weights, homes, zones: order.into_iter().map(|place| place % zone_count).collect() }
        }

        fn estate(&self) -> Estate<'_> {
            Estate { weights: &self.weights, homes: &self.homes, zones: &self.zones }
        }

        /// The greatest load over the survivors' mean.
        fn unevenness(&self, heirs: &[Bin], is_lost: impl Fn(Bin) -> bool) -> f64 {
            let loads = self.estate().loads(heirs, &is_lost);
            assert!(
                (0..loads.len()).all(|bin| !is_lost(bin) || loads[bin] == 0.0),
                "an heir was lost with its owner"
            );
            let mean =
                loads.iter().sum::<f64>() / (0..loads.len()).filter(|&bin| !is_lost(bin)).count() as f64;
            loads.into_iter().fold(0.0, f64::max) / mean
        }

        /// After the worst loss of one worker, and of one zone.
        fn worst(&self, heirs: impl Fn(&dyn Fn(Bin) -> bool) -> Vec<Bin>) -> [f64; 2] {
            let after = |is_lost: &dyn Fn(Bin) -> bool| self.unevenness(&heirs(is_lost), is_lost);
            let zones = BTreeSet::from_iter(&self.zones);
            [
                (0..self.zones.len()).map(|lost| after(&|bin| bin == lost)).fold(0.0, f64::max),
                zones.into_iter().map(|&lost| after(&|bin| self.zones[bin] == lost)).fold(0.0, f64::max),
            ]
        }

        /// As `succession::order` has it: the next eight take turns at being first, and a lost one is passed over.
        fn heirs_by_the_ring(&self, is_lost: &dyn Fn(Bin) -> bool) -> Vec<Bin> {
            let (workers, sharers) = (self.zones.len(), 8);
            let lot = self.homes.len().div_ceil(workers * sharers);
            let heir = |(at, home): (usize, &Bin)| {
                let rank = |distance: &usize| {
                    if *distance < sharers { (distance + at / lot) % sharers } else { *distance }
                };
                let place = |distance| (home + 1 + distance) % workers;
                place(
                    (0..workers - 1).filter(|&distance| !is_lost(place(distance))).min_by_key(rank).unwrap(),
                )
            };
            self.homes.iter().enumerate().map(heir).collect()
        }
    }

    #[test]
    fn any_loss_leaves_the_fleet_about_as_level_as_it_was() {
        for size in SIZES {
            let mut sums = [0.0; 5];
            for seed in 0..SEEDS {
                let fleet = Fleet::new(seed, size, 3);
                let heirs = fleet.estate().heirs(None, 0.0).unwrap();
                let (before, [worker, zone]) =
                    (fleet.unevenness(&heirs, |_| false), fleet.worst(|_| heirs.clone()));
                let ring = fleet.worst(|is_lost| fleet.heirs_by_the_ring(is_lost));
                assert!(
                    worker < before + 0.2 && zone < before + 0.05,
                    "{size:?} {seed}: {before} {worker} {zone}"
                );
                (0..5).for_each(|at| sums[at] += [before, ring[0], worker, ring[1], zone][at] / SEEDS as f64);
            }
            println!("{size:?}: before; a worker by ring, planned; a zone by ring, planned: {sums:.2?}");
        }
    }

    #[test]
    fn a_worker_has_few_heirs_and_its_loss_adds_few_runs_to_the_map() {
        for size in SIZES {
            let fleet = Fleet::new(0, size, 3);
            let pairs = Vec::from_iter(fleet.homes.iter().zip(fleet.estate().heirs(None, 0.0).unwrap()));
            for own in pairs.chunk_by(|one, next| one.0 == next.0) {
                assert!(own.chunk_by(|one, next| one.1 == next.1).count() <= LOTS);
            }
        }
    }

    #[test]
    fn zones_may_be_two_or_uneven_or_single_workers_but_not_one() {
        let even = |zone_count| Fleet::new(1, (12, 1024), zone_count);
        let uneven = Fleet { zones: (0..12).map(|worker| usize::from(worker >= 9)).collect(), ..even(1) };
        for fleet in [even(2), even(12), uneven] {
            let heirs = fleet.estate().heirs(None, 0.0).unwrap();
            let worst = fleet.worst(|_| heirs.clone());
            assert!(worst[0] < 1.35 && worst[1] < 1.15, "{:?}: {worst:?}", fleet.zones);
        }
        assert_eq!(even(1).estate().heirs(None, 0.0), None);
    }

    #[test]
    fn heirs_change_only_for_a_gain_beyond_the_noise_or_when_they_must() {
        for seed in 0..SEEDS {
            let mut fleet = Fleet::new(seed, (12, 1024), 3);
            let first = fleet.estate().heirs(None, 0.0).unwrap();
            let noise = 0.08 * fleet.weights.iter().sum::<f64>() / 12.0;
            for (at, weight) in fleet.weights.iter_mut().enumerate() {
                *weight *= 0.9 + (roll(seed + 100, at) % 21) as f64 / 100.0;
            }
            assert_ne!(fleet.estate().heirs(None, noise).unwrap(), first);
            assert_eq!(fleet.estate().heirs(Some(&first), noise).unwrap(), first);

            // All that one worker would inherit grows.
            (0..first.len()).filter(|&at| first[at] == 0).for_each(|at| fleet.weights[at] *= 2.0);
            let second = fleet.estate().heirs(Some(&first), noise).unwrap();
            assert!(fleet.worst(|_| second.clone())[1] + 0.1 < fleet.worst(|_| first.clone())[1]);

            // `worst` fails if an heir is in its owner's zone.
            fleet.zones[0] = (fleet.zones[0] + 1) % 3;
            let third = fleet.estate().heirs(Some(&second), f64::INFINITY).unwrap();
            fleet.worst(|_| third.clone());
        }
    }
}
