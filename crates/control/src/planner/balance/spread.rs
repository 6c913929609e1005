//! Which bin has which runs of partitions, and what they weigh.

use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spot {
    With(Bin),
    /// It has no owner.
    Orphaned,
    /// Its owner is leaving.
    Draining,
    /// Stays with a worker that is not being balanced.
    Elsewhere,
}

impl Spot {
    pub fn bin(self) -> Option<Bin> {
        if let Spot::With(bin) = self { Some(bin) } else { None }
    }
}

/// A worker that may be given partitions, numbered from zero.
pub type Bin = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Low,
    High,
}

impl End {
    /// The `count` partitions at this end of `run`.
    pub fn take(self, run: Range<usize>, count: usize) -> Range<usize> {
        match self {
            End::Low => run.start..run.start + count,
            End::High => run.end - count..run.end,
        }
    }

    fn inwards(self, run: Range<usize>) -> impl Iterator<Item = usize> {
        (0..run.len()).map(move |step| if self == End::Low { run.start + step } else { run.end - 1 - step })
    }

    /// The `wanted` partitions at this very end of `run`.
    pub fn take_while(self, run: Range<usize>, wanted: impl Fn(&usize) -> bool) -> Range<usize> {
        self.take(run.clone(), self.inwards(run).take_while(wanted).count())
    }

    /// The unbroken stretch of `wanted` partitions that is nearest to this end of `run`.
    pub fn first_stretch(self, run: Range<usize>, wanted: impl Fn(&usize) -> bool) -> Range<usize> {
        let mut stretch = self.inwards(run.clone()).skip_while(|at| !wanted(at)).take_while(&wanted);
        let Some(first) = stretch.next() else { return run.start..run.start };
        let last = stretch.last().unwrap_or(first);
        first.min(last)..first.max(last) + 1
    }
}

pub struct Spread {
    spots: Vec<Spot>,
    /// The weight of all partitions before each one, then of all.
    weight_before: Vec<f64>,
    base_loads: Vec<f64>,
    loads: Vec<f64>,
    /// M7: what a unit of weight costs each bin.
    pub prices: Vec<f64>,
    /// For each bin: in order, and none touching another.
    runs: Vec<Vec<Range<usize>>>,
}

impl Spread {
    /// Also returns the runs that need a bin.
    pub fn new(
        spots: Vec<Spot>,
        weights: Vec<f64>,
        base_loads: Vec<f64>,
    ) -> (Spread, Vec<(Spot, Range<usize>)>) {
        let mut weight_before = Vec::with_capacity(weights.len() + 1);
        let mut total = 0.0;
        for (weight, spot) in weights.iter().zip(&spots) {
            weight_before.push(total);
            total += if *spot == Spot::Elsewhere { 0.0 } else { *weight };
        }
        weight_before.push(total);

        let (mut loads, mut runs) = (base_loads.clone(), vec![Vec::new(); base_loads.len()]);
        let (mut unhoused, mut start) = (Vec::new(), 0);
        for alike in spots.chunk_by(|a, b| a == b) {
            let run = start..start + alike.len();
            start = run.end;
            match alike[0] {
                Spot::With(bin) => {
                    loads[bin] += weight_before[run.end] - weight_before[run.start];
                    runs[bin].push(run);
                }
                Spot::Elsewhere => {}
                spot => unhoused.push((spot, run)),
            }
        }
        (Spread { spots, weight_before, prices: vec![1.0; loads.len()], base_loads, loads, runs }, unhoused)
    }

    pub fn into_spots(self) -> Vec<Spot> {
        self.spots
    }

    /// The load that all bins would have, leaving out each indivisible load that is above it, together with a bin to bear it.
    pub fn fair_share(&self) -> f64 {
        let weights = self.weight_before.windows(2).map(|pair| pair[1] - pair[0]);
        let lumps = weights.chain(self.base_loads.iter().copied());
        let (bins, total) =
            (self.prices.iter().map(|it| it.recip()).sum::<f64>(), lumps.clone().sum::<f64>());
        let mut share = total / bins;
        loop {
            let heavy = lumps.clone().filter(|&lump| lump > share);
            let (count, weight) = heavy.fold((0.0, 0.0), |(count, sum), lump| (count + 1.0, sum + lump));
            let lower = (total - weight) / (bins - count);
            if !(lower > 0.0 && lower < 0.999 * share) {
                return share;
            }
            share = lower;
        }
    }

    pub fn weight(&self, run: Range<usize>) -> f64 {
        self.weight_before[run.end] - self.weight_before[run.start]
    }

    /// What all its weight costs it.
    pub fn load(&self, bin: Bin) -> f64 {
        self.loads[bin] * self.prices[bin]
    }

    pub fn base_load(&self, bin: Bin) -> f64 {
        self.base_loads[bin]
    }

    pub fn runs(&self, bin: Bin) -> &[Range<usize>] {
        &self.runs[bin]
    }

    pub fn count(&self, bin: Bin) -> usize {
        self.runs[bin].iter().map(Range::len).sum()
    }

    pub fn partitions(&self, bin: Bin) -> impl Iterator<Item = (usize, f64)> {
        self.runs[bin].iter().cloned().flatten().map(|at| (at, self.weight(at..at + 1)))
    }

    pub fn partition_count(&self) -> usize {
        self.spots.len()
    }

    pub fn lightest(&self, bins: impl Iterator<Item = Bin>) -> Option<Bin> {
        bins.min_by(|&a, &b| self.load(a).total_cmp(&self.load(b)))
    }

    /// The bin of each partition within `reach` of `run`.
    pub fn bins_near(&self, run: &Range<usize>, reach: usize) -> impl Iterator<Item = Bin> {
        let near = &self.spots[run.start.saturating_sub(reach)..self.spots.len().min(run.end + reach)];
        near.iter().filter_map(|spot| spot.bin())
    }

    /// The bin that has the partition just beyond this end of `run`.
    pub fn neighbour(&self, run: &Range<usize>, end: End) -> Option<Bin> {
        let beyond = if end == End::Low { run.start.checked_sub(1)? } else { run.end };
        self.spots.get(beyond)?.bin()
    }

    /// The chunk at this end of `run` whose weight is nearest to `amount` without passing `limit`. It is
    /// empty only if the first partition passes `limit`.
    pub fn cut(&self, run: Range<usize>, end: End, amount: f64, limit: f64) -> Range<usize> {
        let weight_of = |count| self.weight(end.take(run.clone(), count));
        let fits = |&count: &usize| {
            let (without, with) = (weight_of(count - 1), weight_of(count));
            with <= limit && (count == 1 || (without + with) / 2.0 <= amount)
        };
        end.take(run.clone(), (1..=run.len()).take_while(fits).count())
    }

    /// By how many the runs would grow if `receiver` had `chunk`.
    pub fn runs_added(&self, chunk: &Range<usize>, receiver: Bin) -> i32 {
        let change = |end| match self.neighbour(chunk, end) {
            Some(bin) if bin == receiver => -1,
            Some(bin) if self.spots.get(chunk.start) == Some(&Spot::With(bin)) => 1,
            _ => 0,
        };
        change(End::Low) + change(End::High)
    }

    /// `chunk` lies within one run, or has no bin.
    pub fn give(&mut self, chunk: Range<usize>, receiver: Bin) {
        if chunk.is_empty() {
            return;
        }
        let weight = self.weight(chunk.clone());
        if let Spot::With(giver) = self.spots[chunk.start] {
            let runs = &mut self.runs[giver];
            let index = runs.partition_point(|run| run.end <= chunk.start);
            let remains = [runs[index].start..chunk.start, chunk.end..runs[index].end];
            runs.splice(index..=index, remains.into_iter().filter(|run| !run.is_empty()));
            self.loads[giver] -= weight;
        }
        self.spots[chunk.clone()].fill(Spot::With(receiver));
        self.loads[receiver] += weight;
        let runs = &mut self.runs[receiver];
        runs.insert(runs.partition_point(|run| run.start < chunk.start), chunk);
        runs.dedup_by(|next, run| {
            let touching = run.end == next.start;
            if touching {
                run.end = next.end;
            }
            touching
        });
    }
}
