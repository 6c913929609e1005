//! C25: exchanging equal loads, so that partitions are owned in a zone that has one of their copies.

use std::ops::Range;

use super::spread::End;
use super::{Balancer, Bin, FED, RELIEVED};
use crate::bars::Bars;

/// In fair shares: the least that is worth two moves.
const LEAST_EXCHANGE: f64 = 0.02;

impl Balancer {
    /// By bin, the partitions that have no copy in its zone. It is given those only if the loads cannot be levelled otherwise.
    pub fn with_far(self, far: Vec<Bars>) -> Balancer {
        Balancer { heeds_far: far.iter().any(|&far| far != Bars::default()), far, ..self }
    }

    fn is_far(&self, bin: Bin, partition: usize) -> bool {
        self.far[bin].cover(partition, self.spread.partition_count())
    }

    /// M6: nearness is not worth closing connections for.
    fn is_welcome(&self, bin: Bin, partition: usize) -> bool {
        !self.is_far(bin, partition) && !self.is_barred(bin, partition)
    }

    /// Each exchange leaves fewer partitions far, so they come to an end.
    pub(super) fn exchange(&mut self) -> bool {
        let bins =
            (0..self.far.len()).filter(|&bin| self.givers.is_none() && self.far[bin] != Bars::default());
        let this = &*self;
        let mut far = bins
            .flat_map(|bin| this.stretches(bin, move |&at| this.is_far(bin, at)).map(move |far| (bin, far)));
        let found = far.find_map(|(bin, far)| Some((bin, self.best_exchange(bin, far)?)));
        drop(far);
        let Some((bin, (given, other, taken))) = found else { return false };
        self.spread.give(given, other);
        self.spread.give(taken, bin);
        true
    }

    /// The `wanted` parts of `owner`'s runs.
    fn stretches(
        &self,
        owner: Bin,
        wanted: impl Fn(&usize) -> bool + Copy,
    ) -> impl Iterator<Item = Range<usize>> {
        self.spread.runs(owner).iter().flat_map(move |run| {
            let from = move |start| End::Low.first_stretch(start..run.end, wanted);
            std::iter::successors(Some(from(run.start)), move |last| Some(from(last.end)))
                .take_while(|it| !it.is_empty())
        })
    }

    /// The heaviest part of `far` that some bin would take, that bin, and what it gives back. Neither ends less level.
    fn best_exchange(&self, bin: Bin, far: Range<usize>) -> Option<(Range<usize>, Bin, Range<usize>)> {
        let (spread, mut best) = (&self.spread, (LEAST_EXCHANGE * self.share, None));
        let stays_level = |bin: Bin, change: f64| {
            let load = spread.load(bin);
            (load.min(FED * self.share)..=load.max(RELIEVED * self.share))
                .contains(&(load + change * spread.prices[bin]))
        };
        for other in (0..self.far.len()).filter(|&other| self.can_take(other) && self.can_take(bin)) {
            let near = End::Low.first_stretch(far.clone(), |&at| self.is_welcome(other, at));
            for offered in
                self.stretches(other, |&at| self.is_welcome(bin, at)).take_while(|_| !near.is_empty())
            {
                let amount = spread.weight(near.clone()).min(spread.weight(offered.clone()));
                for end in [End::Low, End::High] {
                    let given = spread.cut(near.clone(), end, amount, f64::INFINITY);
                    let weight = spread.weight(given.clone());
                    let taken = spread.cut(offered.clone(), end, weight, f64::INFINITY);
                    let change = spread.weight(taken.clone()) - weight;
                    if weight > best.0 && stays_level(bin, change) && stays_level(other, -change) {
                        best = (weight, Some((given, other, taken)));
                    }
                }
            }
        }
        best.1
    }
}

#[cfg(test)]
mod tests {
    use super::super::Spot;
    use super::*;

    const PARTITIONS: usize = 1024;

    /// Of a ring of nine in three zones.
    fn far_from(bin: Bin) -> Bars {
        let mut far = Bars::default();
        (0..128).filter(|part| part * 9 / 128 % 3 == bin % 3).for_each(|part| far.add(part, 128));
        far
    }

    #[test]
    fn no_exchange_closes_connections() {
        let spots = Vec::from_iter((0..PARTITIONS).map(|at| Spot::With(at * 3 / PARTITIONS)));
        let moves = |bars| {
            let balancer = Balancer::new(spots.clone(), vec![1.0; PARTITIONS], vec![0.0; 3]);
            balancer.with_bars(vec![bars; 3]).with_far((0..3).map(far_from).collect()).finish().0 != spots
        };
        assert!(moves(Bars::default()) && !moves(Bars(u128::MAX)));
    }

    #[test]
    fn a_fleet_that_grows_or_shrinks_ends_level_with_few_partitions_far_and_then_stands_still() {
        let mut spots = Vec::from_iter((0..PARTITIONS).map(|at| Spot::With(at * 3 / PARTITIONS)));
        for bins in [3, 24, 96, 24] {
            let pass = |spots: &[Spot]| {
                let stays = |&spot: &Spot| if spot.bin() < Some(bins) { spot } else { Spot::Draining };
                let mut balancer =
                    Balancer::new(spots.iter().map(stays).collect(), vec![1.0; PARTITIONS], vec![0.0; bins])
                        .with_far((0..bins).map(far_from).collect());
                while balancer.step() {}
                balancer.into_spots()
            };
            let mut passes = std::iter::successors(Some(pass(&spots)), |last| Some(pass(last))).take(40);
            spots = passes.find(|spots| pass(spots) == *spots).expect("it stands still");
            let is_far = |&at: &usize| far_from(spots[at].bin().unwrap()).cover(at, PARTITIONS);
            let far = (0..PARTITIONS).filter(is_far).count();
            assert!(far < PARTITIONS / 30, "{far} are far from {bins} bins");
            for bin in 0..bins {
                let share = (spots.iter().filter(|&&spot| spot == Spot::With(bin)).count() * bins) as f64
                    / PARTITIONS as f64;
                assert!((0.74..1.15).contains(&share), "{share} of a share, among {bins} bins");
            }
        }
    }
}
