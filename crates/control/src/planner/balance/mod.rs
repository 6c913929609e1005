//! Decides which worker should have which partition. Pure: weights and the present spread go in, a better
//! spread comes out.
//!
//! Partitions change hands in contiguous chunks cut from the ends of runs, because every run is a line in
//! each client's slot map. A pass has three stages: house the partitions that have no worker, level the
//! loads, and, if nothing else had to move, merge small runs into their neighbours. M6: a bin gets a partition
//! that is [barred](crate::bars) there only if all bins have that bar, or another bin would stay overloaded and pressed, or this one mostly unused.

mod nearness;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tenure_host::hooks;

pub use spread::{Bin, Spot};
use spread::{End, Spread};

use crate::bars::Bars;

// Thresholds, in fair shares. The gaps between where a rule starts and where it stops keep noise from
// moving partitions back and forth.
const OVERLOADED: f64 = 1.14;
const RELIEVED: f64 = 1.05;
/// The same two for a bin that is pressed, and so sets the limit for the whole fleet.
const PRESSED: (f64, f64) = (1.06, 1.02);
pub const STARVED: f64 = 0.75;
const FED: f64 = 0.92;
/// Worth closing connections for, even if no bin is pressed.
const UNUSED: f64 = 0.5;
/// Worth a move that makes things worse before it makes them better.
const BADLY_OVERLOADED: f64 = 1.2;
/// M31: worth relieving even at the cost of a bin that is saturated.
const FAR_WORSE_OFF: f64 = 1.3;
/// Likely to be saturated soon.
const GROSSLY_OVERLOADED: f64 = 1.5;
const TIDY_BAND: Range<f64> = 0.82..1.1;
/// The least that is worth a new run.
const SMALLEST_CHUNK: f64 = 0.1;
/// The least that a move must take off the greater of two loads. For a bin that is pressed, half of each will do.
const LEAST_GAIN: f64 = 0.08;

/// A dead worker's partitions are cut into this many chunks, so that they are recovered in parallel.
const HEIRS: usize = 12;
/// Runs a worker, on average, above which tidying starts.
const TIDY_RUNS: usize = 3;
/// With this many more in all, and twice as many a worker, a short map is worth closing connections for.
const MANY_RUNS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    Content,
    Shedding,
    Filling,
    /// Has nothing more that it can usefully give in this pass.
    Stuck,
}

struct Unplaced {
    run: Range<usize>,
    /// The most weight to give at a time.
    chunk: f64,
    offered_to_neighbours: bool,
}

/// One pass.
pub struct Balancer {
    spread: Spread,
    share: f64,
    /// By how much two loads that are really equal may seem to differ.
    noise: f64,
    /// Partitions this close mostly share their homes, so the worker of one has links and leases for the other.
    reach: usize,
    unplaced: VecDeque<Unplaced>,
    moods: Vec<Direction>,
    /// Bins that are saturated, so that their loads may be any amount more than they seem. They are given only
    /// partitions that have no worker, or one that is far worse off.
    saturated: BTreeSet<Bin>,
    pressed: BTreeSet<Bin>,
    /// If any are named, only these give anything away, and nothing is tidied.
    givers: Option<BTreeSet<Bin>>,
    /// By bin. Empty once they are no longer heeded.
    bars: Vec<Bars>,
    far: Vec<Bars>,
    heeds_far: bool,
    is_urgent: bool,
    /// Heavy partitions forced on a bin in this pass, which it must not pass back.
    forced: BTreeSet<usize>,
    levelling_steps_left: usize,
    tidying_steps_left: usize,
}

impl Balancer {
    /// `base_loads` has an entry for each bin, at least one: the load that it has whatever it owns.
    /// Weights are positive.
    pub fn new(spots: Vec<Spot>, weights: Vec<f64>, base_loads: Vec<f64>) -> Balancer {
        let bins = base_loads.len();
        let reach = (HEIRS * spots.len()).div_ceil(bins);
        let (spread, unhoused) = Spread::new(spots, weights, base_loads);
        let orphans = unhoused.iter().filter(|(spot, _)| *spot == Spot::Orphaned);
        let watched_range: f64 = orphans.map(|(_, run)| spread.weight(run.clone())).sum();
        let unplaced = unhoused.into_iter().map(|(spot, run)| Unplaced {
            run,
            chunk: if spot == Spot::Orphaned {
                watched_range / bins.min(HEIRS) as f64
            } else {
                f64::INFINITY
            },
            offered_to_neighbours: false,
        });
        Balancer {
            share: spread.fair_share(),
            noise: 0.0,
            reach,
            unplaced: unplaced.collect(),
            moods: vec![Direction::Content; bins],
            saturated: BTreeSet::new(),
            pressed: BTreeSet::new(),
            givers: None,
            bars: Vec::new(),
            far: Vec::new(),
            heeds_far: false,
            is_urgent: false,
            forced: BTreeSet::new(),
            levelling_steps_left: 8 * bins + 32,
            tidying_steps_left: bins.div_ceil(4),
            spread,
        }
    }

    pub fn with_prices(mut self, prices: Vec<f64>) -> Balancer {
        self.spread.prices = prices;
        Balancer { share: self.spread.fair_share(), ..self }
    }

    pub fn with_noise(self, noise: f64) -> Balancer {
        Balancer { noise, ..self }
    }

    pub fn with_saturated(self, saturated: BTreeSet<Bin>) -> Balancer {
        Balancer { saturated, ..self }
    }

    pub fn with_pressed(self, pressed: BTreeSet<Bin>) -> Balancer {
        Balancer { pressed, ..self }
    }

    pub fn with_bars(self, bars: Vec<Bars>) -> Balancer {
        Balancer { bars, ..self }
    }

    /// Of the `givers`, those that have more than their share by their margin, which is in shares too.
    pub fn only_relieving(self, givers: impl IntoIterator<Item = (Bin, f64)>) -> Balancer {
        let givers =
            givers.into_iter().filter(|&(bin, margin)| self.spread.load(bin) > (1.0 + margin) * self.share);
        Balancer { givers: Some(givers.map(|(bin, _)| bin).collect()), tidying_steps_left: 0, ..self }
    }

    /// Also returns whether this pass has relieved a bin that is saturated, or likely to be.
    pub fn finish(mut self) -> (Vec<Spot>, bool) {
        while self.step() {}
        let is_urgent = self.is_urgent;
        (self.into_spots(), is_urgent)
    }

    /// The busiest partition that `may_move` and is too small to matter, from the heaviest bin to the lightest that welcomes one.
    pub fn token_gift(&self, may_move: impl Fn(usize) -> bool) -> Option<(usize, Bin)> {
        let mut bins = Vec::from_iter(0..self.moods.len());
        bins.sort_by(|&one, &other| self.spread.load(one).total_cmp(&self.spread.load(other)));
        let fits = |&(at, weight): &(usize, f64)| weight <= SMALLEST_CHUNK * self.share && may_move(at);
        let place = bins.iter().rposition(|&bin| self.spread.partitions(bin).any(|it| fits(&it)))?;
        bins[..place].iter().filter(|&&bin| self.can_take(bin)).find_map(|&taker| {
            let gifts =
                self.spread.partitions(bins[place]).filter(|it| fits(it) && !self.is_barred(taker, it.0));
            Some((gifts.max_by(|one, other| one.1.total_cmp(&other.1))?.0, taker))
        })
    }

    /// Places one chunk. False once the pass is over.
    pub fn step(&mut self) -> bool {
        if self.house()
            || self.level()
            || self.level_despite_bars()
            || self.level_despite_saturation()
            || self.exchange()
        {
            self.tidying_steps_left = 0;
            return true;
        }
        self.levelling_steps_left = 0;
        self.tidy()
    }

    pub fn into_spots(self) -> Vec<Spot> {
        self.spread.into_spots()
    }

    /// In weight.
    fn room(&self, bin: Bin) -> f64 {
        (self.share - self.spread.load(bin)) / self.spread.prices[bin]
    }

    fn can_take(&self, bin: Bin) -> bool {
        !self.saturated.contains(&bin)
    }

    fn may_give(&self, bin: Bin) -> bool {
        self.givers.as_ref().is_none_or(|givers| givers.contains(&bin))
    }

    fn is_barred(&self, bin: Bin, partition: usize) -> bool {
        let mut heeded = self.bars.get(bin).into_iter().chain(self.far.get(bin).filter(|_| self.heeds_far));
        heeded.any(|bars| bars.cover(partition, self.spread.partition_count()))
    }

    /// Of `bins`, those that would take the partition at no cost to their clients.
    fn lightest_for(&self, partition: usize, bins: impl Iterator<Item = Bin>) -> Option<Bin> {
        self.spread.lightest(bins.filter(|&bin| !self.is_barred(bin, partition)))
    }

    fn house(&mut self) -> bool {
        let Some(Unplaced { mut run, chunk, offered_to_neighbours }) = self.unplaced.pop_front() else {
            return false;
        };
        if offered_to_neighbours {
            let bins = 0..self.moods.len();
            let bin = self
                .lightest_for(run.start, self.spread.bins_near(&run, self.reach))
                .filter(|&bin| self.room(bin) > 0.0)
                .or_else(|| self.lightest_for(run.start, bins.clone()))
                .or_else(|| self.spread.lightest(bins))
                .expect("one bin or more");
            let is_alike = |&at: &usize| self.is_barred(bin, at) == self.is_barred(bin, run.start);
            let amount = self.room(bin).max(SMALLEST_CHUNK * self.share).min(chunk);
            let taken =
                self.spread.cut(End::Low.take_while(run.clone(), is_alike), End::Low, amount, f64::INFINITY);
            run.start = taken.end;
            self.spread.give(taken, bin);
        } else {
            for end in [End::Low, End::High] {
                let Some(bin) = self.spread.neighbour(&run, end) else { continue };
                let amount = self.room(bin).min(chunk);
                let welcome = end.take_while(run.clone(), |&at| !self.is_barred(bin, at));
                let taken = self.spread.cut(welcome, end, amount, amount + (RELIEVED - 1.0) * self.share);
                run = if end == End::Low { taken.end..run.end } else { run.start..taken.start };
                self.spread.give(taken, bin);
            }
        }
        if !run.is_empty() {
            self.unplaced.push_back(Unplaced { run, chunk, offered_to_neighbours: true });
        }
        true
    }

    fn level(&mut self) -> bool {
        let Some(left) = self.levelling_steps_left.checked_sub(1) else { return false };
        self.levelling_steps_left = left;
        for (bin, direction) in self.moods.iter_mut().enumerate() {
            let load = self.spread.load(bin) / self.share;
            let (overloaded, relieved) =
                if self.pressed.contains(&bin) { PRESSED } else { (OVERLOADED, RELIEVED) };
            *direction = match *direction {
                Direction::Stuck => Direction::Stuck,
                Direction::Shedding if load > relieved => Direction::Shedding,
                Direction::Filling if load < FED => Direction::Filling,
                _ if load > overloaded => Direction::Shedding,
                _ if load < STARVED => Direction::Filling,
                _ => Direction::Content,
            };
        }
        let by_load = |a: &Bin, b: &Bin| self.spread.load(*a).total_cmp(&self.spread.load(*b));
        let takers = (0..self.moods.len()).filter(|&bin| self.can_take(bin));
        let Some(lightest) = takers.min_by(by_load) else { return false };
        let someone_is_hungry = self.moods[lightest] == Direction::Filling;
        let may_give = |&bin: &Bin| match self.moods[bin] {
            _ if !self.may_give(bin) => false,
            Direction::Shedding => true,
            Direction::Content => someone_is_hungry && self.spread.load(bin) > FED * self.share,
            Direction::Filling | Direction::Stuck => false,
        };
        let Some(giver) = (0..self.moods.len()).filter(may_give).max_by(by_load) else { return false };
        match self.best_gift(giver, lightest).or_else(|| self.forced_gift(giver)) {
            Some((chunk, receiver)) => {
                self.is_urgent |=
                    !self.can_take(giver) || self.spread.load(giver) > GROSSLY_OVERLOADED * self.share;
                self.spread.give(chunk, receiver)
            }
            None => self.moods[giver] = Direction::Stuck,
        }
        true
    }

    /// Once nothing more can be done near by and within the bars. Only a bin that is still beyond a wide limit counts.
    fn level_despite_bars(&mut self) -> bool {
        let harms = |bin: Bin| {
            let load = self.spread.load(bin) / self.share;
            load < UNUSED && self.givers.is_none() || load > OVERLOADED && self.pressed.contains(&bin)
        };
        let breaks_bars =
            self.bars.iter().any(|&bars| bars != Bars::default()) && (0..self.moods.len()).any(harms);
        if !self.heeds_far && !breaks_bars || self.levelling_steps_left == 0 {
            return false;
        }
        let (heeds_far, pressed) = (std::mem::take(&mut self.heeds_far), std::mem::take(&mut self.pressed));
        self.moods.fill(Direction::Content);
        if heeds_far && self.level() {
            return true;
        }
        let bars = std::mem::take(&mut self.bars);
        self.moods.fill(Direction::Content);
        let is_needed = breaks_bars && self.level();
        if !is_needed {
            (self.bars, self.heeds_far, self.pressed) = (bars, heeds_far, pressed);
        }
        is_needed
    }

    /// M31: where nearly all are saturated, those that are least so must do. M52: but only for a bin that is out of processor time.
    /// Any other waits for what they wait for, and seems worse off just because they have stalled.
    fn level_despite_saturation(&mut self) -> bool {
        let suffers = |&bin: &Bin| self.may_give(bin) && self.spread.load(bin) > FAR_WORSE_OFF * self.share;
        let is_curable = |bin: &Bin| self.pressed.contains(bin) || hooks::sabotaged("steering: M52");
        let givers = BTreeSet::from_iter((0..self.moods.len()).filter(suffers).filter(is_curable));
        if self.saturated.is_empty() || givers.is_empty() || hooks::sabotaged("steering: M31.takers") {
            return false;
        }
        (self.saturated, self.givers) = (BTreeSet::new(), Some(givers));
        self.moods.fill(Direction::Content);
        true
    }

    /// The chunk that evens the loads most, with a discount for each run that it would add.
    fn best_gift(&self, giver: Bin, lightest: Bin) -> Option<(Range<usize>, Bin)> {
        let spread = &self.spread;
        let (mut best, grain) =
            ((0.0, None), self.share * if self.pressed.contains(&giver) { 0.5 } else { 1.0 });
        for (run, end) in spread.runs(giver).iter().flat_map(|run| [(run, End::Low), (run, End::High)]) {
            let neighbour = spread.neighbour(run, end).filter(|_| self.moods[giver] == Direction::Shedding);
            let neighbour = neighbour.filter(|&bin| self.room(bin) > 0.0 && self.can_take(bin));
            let outermost = end.take(run.clone(), 1).start;
            let takers = (0..self.moods.len()).filter(|&bin| self.room(bin) > 0.0 && self.can_take(bin));
            let needs_another =
                self.moods[giver] == Direction::Shedding && self.is_barred(lightest, outermost);
            let another = needs_another.then(|| self.lightest_for(outermost, takers)).flatten();
            for receiver in neighbour.into_iter().chain([lightest]).chain(another) {
                let gap = spread.load(giver) - spread.load(receiver);
                let wanted = |bin: Bin, room: f64| room.max(SMALLEST_CHUNK * grain / spread.prices[bin]);
                let amount = wanted(giver, -self.room(giver)).min(wanted(receiver, self.room(receiver)));
                // Anything near the whole gap would only swap the two loads.
                let price = spread.prices[receiver];
                let limit = (0.8 * gap).min(gap - self.noise.max(LEAST_GAIN * grain)) / price;
                let movable = |partition: &usize| {
                    spread.weight(*partition..partition + 1) <= limit
                        && !self.forced.contains(partition)
                        && !self.is_barred(receiver, *partition)
                };
                let mut chunk = spread.cut(end.first_stretch(run.clone(), movable), end, amount, limit);
                if !chunk.is_empty() && chunk.len() == spread.count(giver) {
                    // Clients find a relay only if it has a slot of its own.
                    chunk = end.take(chunk.clone(), chunk.len() - 1);
                }
                let weight = spread.weight(chunk.clone());
                let score =
                    weight * (gap - weight * price) * 0.6_f64.powi(spread.runs_added(&chunk, receiver));
                if score > best.0 {
                    best = (score, Some((chunk, receiver)));
                }
            }
        }
        best.1
    }

    /// For a bin whose partitions are all too heavy to fit anywhere: its lightest, to a bin that can make
    /// room by shedding small ones.
    fn forced_gift(&mut self, giver: Bin) -> Option<(Range<usize>, Bin)> {
        let spread = &self.spread;
        let is_relays_last = spread.count(giver) == 1 && spread.base_load(giver) > 0.0;
        if spread.load(giver) < BADLY_OVERLOADED * self.share || is_relays_last {
            return None;
        }
        let own = spread.partitions(giver).filter(|(partition, _)| !self.forced.contains(partition));
        let (partition, weight) = own.min_by(|a, b| a.1.total_cmp(&b.1))?;
        let heaviest = |bin| spread.partitions(bin).map(|(_, weight)| weight).fold(0.0, f64::max);
        let least_load = |&(bin, lump): &(Bin, f64)| (lump + weight) * spread.prices[bin];
        let (receiver, lump) = (0..self.moods.len())
            .filter(|&bin| bin != giver && self.moods[bin] != Direction::Stuck && self.can_take(bin))
            .filter(|&bin| !self.is_barred(bin, partition))
            .map(|bin| (bin, spread.base_load(bin) + heaviest(bin)))
            .min_by(|a, b| least_load(a).total_cmp(&least_load(b)))?;
        (lump < 0.75 * weight && least_load(&(receiver, lump)) < OVERLOADED * self.share).then(|| {
            self.forced.insert(partition);
            self.givers.iter_mut().for_each(|givers| _ = givers.insert(receiver));
            (partition..partition + 1, receiver)
        })
    }

    /// Gives the smallest run that it can to a neighbour, if that leaves both bins well inside the limits.
    fn tidy(&mut self) -> bool {
        let (spread, bins) = (&self.spread, 0..self.moods.len());
        let runs: usize = bins.clone().map(|bin| spread.runs(bin).len()).sum();
        if self.tidying_steps_left == 0 || !self.saturated.is_empty() || runs <= TIDY_RUNS * bins.len() {
            return false;
        }
        self.tidying_steps_left -= 1;
        let Some(giver) = self.untidiest() else { return false };
        let (share, is_long) = (self.share, runs > MANY_RUNS + 2 * TIDY_RUNS * bins.len());
        let is_welcome = |run: &Range<usize>, bin| is_long || !run.clone().any(|at| self.is_barred(bin, at));
        let gifts = spread.runs(giver).iter().flat_map(|run| {
            let weight = spread.weight(run.clone());
            let left = spread.load(giver) - weight * spread.prices[giver];
            [End::Low, End::High]
                .into_iter()
                .filter_map(|end| spread.neighbour(run, end))
                .filter(move |&receiver| left > TIDY_BAND.start * share && is_welcome(run, receiver))
                .map(move |receiver| {
                    (run.clone(), receiver, spread.load(receiver) + weight * spread.prices[receiver])
                })
                .filter(move |(_, _, load)| *load < TIDY_BAND.end * share)
        });
        match gifts.min_by(|a, b| a.0.len().cmp(&b.0.len()).then(a.2.total_cmp(&b.2))) {
            Some((run, receiver, _)) => self.spread.give(run, receiver),
            None => {
                self.moods[giver] = Direction::Stuck;
                self.tidying_steps_left += 1;
            }
        }
        true
    }

    fn untidiest(&self) -> Option<Bin> {
        let runs = |bin: &Bin| self.spread.runs(*bin).len();
        (0..self.moods.len())
            .filter(|bin| self.moods[*bin] != Direction::Stuck && runs(bin) > 1)
            .max_by_key(runs)
    }
}
