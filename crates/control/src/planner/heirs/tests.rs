use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::State;
use crate::worker::tests::worker;

struct Fleet {
    identities: Vec<Identity>,
    zones: Vec<Zone>,
    bars: Vec<Bars>,
    far: Vec<Bars>,
    owners: Vec<Option<Bin>>,
    weights: Vec<f64>,
}

impl Fleet {
    /// Skewed keys, in runs of about equal weight, on workers that fill the zones evenly and in no order.
    fn new(seed: u64, workers: usize, partitions: usize, zones: &[Option<u32>]) -> Fleet {
        let (mut random, mut weights) = (ChaCha8Rng::seed_from_u64(seed), vec![0.0; partitions]);
        for rank in 0..64 * partitions {
            weights[random.random_range(0..partitions)] += 1.0 / (rank + workers) as f64;
        }
        let (total, mut passed) = (weights.iter().sum::<f64>(), 0.0);
        let owner = |weight: &f64| {
            passed += weight;
            Some(((passed - weight / 2.0) / total * workers as f64) as Bin)
        };
        let owners = weights.iter().map(owner).collect();
        let mut zones = Vec::from_iter(zones.iter().copied().map(Zone::new).cycle().take(workers));
        zones.shuffle(&mut random);
        let identities = (0..workers as u32).map(|cell| worker(cell, State::Active).identity).collect();
        let none = vec![Bars::default(); workers];
        Fleet { identities, zones, bars: none.clone(), far: none, owners, weights }
    }

    fn in_three_zones(seed: u64, workers: usize, partitions: usize) -> Fleet {
        Fleet::new(seed, workers, partitions, &[1, 2, 3].map(Some))
    }

    fn heirs_after(&self, before: &[Option<Bin>]) -> Vec<Option<Bin>> {
        let member = |bin: Bin| Member {
            identity: &self.identities[bin],
            zone: self.zones[bin],
            position: self.owners.iter().position(|&owner| owner >= Some(bin)).unwrap() as PartitionId,
            base_load: 0.0,
            bars: self.bars[bin],
            far: self.far[bin],
        };
        let members = Vec::from_iter((0..self.zones.len()).map(member));
        Estate::new(&members, &self.owners, &self.weights).heirs(before, 0.0)
    }

    fn heirs(&self) -> Vec<Option<Bin>> {
        self.heirs_after(&vec![None; self.owners.len()])
    }

    /// `(owner, heir)`.
    fn pairs(&self) -> BTreeSet<(Bin, Bin)> {
        self.owners.iter().zip(self.heirs()).map(|(owner, heir)| (owner.unwrap(), heir.unwrap())).collect()
    }

    /// The greatest load over the survivors' mean.
    fn peak_without(&self, heirs: &[Option<Bin>], is_lost: impl Fn(Bin) -> bool) -> f64 {
        let mut loads = vec![0.0; self.zones.len()];
        for ((owner, heir), weight) in self.owners.iter().zip(heirs).zip(&self.weights) {
            loads[owner.filter(|&it| !is_lost(it)).or(*heir).unwrap()] += weight;
        }
        let survivors = (0..loads.len()).filter(|&bin| !is_lost(bin)).count();
        loads.iter().copied().fold(0.0, f64::max) * survivors as f64 / loads.iter().sum::<f64>()
    }

    /// After the worst loss of one worker, and that of one zone.
    fn peaks(&self, heirs: &[Option<Bin>]) -> [f64; 2] {
        let of_one = (0..self.zones.len()).map(|lost| self.peak_without(heirs, |bin| bin == lost));
        let zones = BTreeSet::from_iter(&self.zones).into_iter();
        let of_all = zones.map(|&lost| self.peak_without(heirs, |bin| self.zones[bin] == lost));
        [of_one.fold(0.0, f64::max), of_all.fold(0.0, f64::max)]
    }
}

#[test]
fn the_loss_of_any_worker_or_zone_leaves_the_fleet_level() {
    for (workers, partitions) in [(12, 1024), (16, 256), (24, 8192), (96, 8192)] {
        let peaks = (0..20).map(|seed| Fleet::in_three_zones(seed, workers, partitions));
        let peaks = Vec::from_iter(peaks.map(|fleet| fleet.peaks(&fleet.heirs())));
        let [one, zone] = [0, 1].map(|loss| peaks.iter().map(|it| it[loss]).sum::<f64>() / 20.0);
        println!(
            "{workers} workers, {partitions} partitions: {one:.2} without one, {zone:.2} without a zone"
        );
        assert!(one < 1.2 && zone < 1.08);
    }
}

#[test]
fn a_worker_that_has_too_much_already_inherits_nothing() {
    let mut fleet = Fleet::in_three_zones(0, 12, 1024);
    fleet.weights[0] += fleet.weights.iter().sum::<f64>() / 12.0;
    assert!(fleet.pairs().iter().all(|&(_, heir)| heir != 0));
}

#[test]
fn an_heir_is_outside_the_widest_domain_that_the_fleet_could_do_without() {
    // The last is how many workers fail together.
    for (to_a_zone, to_a_host, to_a_process, together) in
        [(8, 4, 2, 8), (24, 4, 2, 4), (24, 24, 2, 2), (20, 4, 2, 4)]
    {
        let mut fleet = Fleet::in_three_zones(0, 24, 1024);
        for (cell, (identity, zone)) in (0..).zip(fleet.identities.iter_mut().zip(&mut fleet.zones)) {
            identity.address = format!("host{}:{}", cell / to_a_host, 7000 + cell);
            (identity.process, *zone) =
                (ProcessId::new(cell / to_a_process), Zone::new(Some(1 + cell / to_a_zone)));
        }
        assert!(fleet.pairs().iter().all(|(owner, heir)| owner / together != heir / together));
    }
    let mut fleet = Fleet::new(0, 4, 64, &[None]);
    fleet.identities.fill(worker(0, State::Active).identity);
    assert_eq!(fleet.heirs(), [None; 64]);
}

#[test]
fn a_worker_is_heir_to_as_few_in_any_fleet() {
    for zones in [&[None][..], &[1, 2, 3].map(Some)] {
        let pairs = Fleet::new(0, 1000, 16384, zones).pairs();
        let most = (0..1000).map(|bin| pairs.iter().filter(|&&(_, heir)| heir == bin).count()).max();
        assert!(most <= Some(4 * HEIRS), "{most:?}");
    }
}

#[test]
fn heirs_that_have_a_bar_or_no_near_copy_are_passed_over() {
    let mut fleet = Fleet::new(0, 24, 1024, &[None]);
    (fleet.bars[3], fleet.far[4]) = (Bars(u128::MAX), Bars(u128::MAX));
    assert!(fleet.pairs().iter().all(|(_, heir)| ![3, 4].contains(heir)));
}

#[test]
fn heirs_stay_through_small_changes_and_not_through_great_ones() {
    let (mut fleet, mut random) = (Fleet::in_three_zones(0, 12, 1024), ChaCha8Rng::seed_from_u64(0));
    let heirs = fleet.heirs();
    fleet.weights.iter_mut().for_each(|weight| *weight *= random.random_range(0.9..1.1));
    assert!(fleet.heirs() != heirs && fleet.heirs_after(&heirs) == heirs);
    fleet.weights[..80].iter_mut().for_each(|weight| *weight *= 1.5);
    assert!(fleet.peaks(&fleet.heirs_after(&heirs))[1] < fleet.peaks(&heirs)[1] - 0.1);
}

#[test]
fn heirs_that_follow_only_the_ring_are_noticed() {
    crate::testing::assert_noticed("M22", the_loss_of_any_worker_or_zone_leaves_the_fleet_level);
}
