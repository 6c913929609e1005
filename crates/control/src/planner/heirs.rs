//! M22: gives each partition an heir, so that the loss of any worker, or of all that fail together, leaves the fleet level. Pure.
//!
//! A worker's partitions are cut, in order, into lots of about equal weight. The lots of a domain are dealt, the heaviest
//! first, to workers outside it. Each goes to the next worker in the ring that has room for it after either loss, so an
//! heir mostly watches the owners that it would anyway, on seats that it has links to.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use tenure_host::hooks;
use tenure_pool::PartitionId;

use super::balance::Bin;
use crate::bars::Bars;
use crate::succession::HEIRS;
use crate::worker::{Identity, ProcessId, Zone};

/// A worker has room for a lot if it would then have at most this many times the survivors' mean.
const ROOM: f64 = 1.03;
/// In those means, beyond the noise: what new heirs must gain. Every worker reads them.
const LEAST_GAIN: f64 = 0.05;

pub struct Member<'a> {
    pub identity: &'a Identity,
    pub zone: Zone,
    /// In the ring of heirs. Members are given in its order.
    pub position: PartitionId,
    /// Whatever it owns.
    pub base_load: f64,
    pub bars: Bars,
    pub far: Bars,
}

/// Workers that fail together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Domain<'a> {
    Zone(Zone),
    Host(&'a str),
    Process(ProcessId),
}

struct Lot {
    owner: Bin,
    /// In order, and not empty.
    partitions: Vec<usize>,
    weight: f64,
}

pub struct Estate<'a> {
    members: &'a [Member<'a>],
    /// By partition. Each is positive.
    weights: &'a [f64],
    /// By member, like the next two.
    holdings: Vec<Vec<usize>>,
    loads: Vec<f64>,
    domains: Vec<Domain<'a>>,
}

/// The loss of one domain, and that of each of its workers alone.
struct Loss<'a> {
    estate: &'a Estate<'a>,
    survivors: Vec<Bin>,
    /// The load of the mean worker: now, after one has gone, and after the domain has.
    means: [f64; 3],
    /// By heir: from the whole domain.
    inherited: Vec<f64>,
    /// By owner and heir.
    bequeathed: BTreeMap<(Bin, Bin), f64>,
}

impl<'a> Estate<'a> {
    pub fn new(members: &'a [Member<'a>], owners: &[Option<Bin>], weights: &'a [f64]) -> Estate<'a> {
        let mut holdings = vec![Vec::new(); members.len()];
        let mut loads = Vec::from_iter(members.iter().map(|member| member.base_load));
        for (at, owner) in owners.iter().enumerate().filter_map(|(at, &owner)| Some((at, owner?))) {
            holdings[owner].push(at);
            loads[owner] += weights[at];
        }
        Estate { members, weights, holdings, loads, domains: domains(members) }
    }

    /// By partition. A domain keeps the heirs that it had `before` unless new ones are better. `noise` is a share of a load.
    pub fn heirs(&self, before: &[Option<Bin>], noise: f64) -> Vec<Option<Bin>> {
        let (mut heirs, mut domains) = (vec![None; before.len()], BTreeMap::<_, Vec<Bin>>::new());
        self.domains
            .iter()
            .enumerate()
            .for_each(|(bin, domain)| domains.entry(domain).or_default().push(bin));
        for lost in domains.into_values().filter(|lost| lost.len() < self.members.len()) {
            let mut lots = Vec::from_iter(lost.iter().flat_map(|&owner| self.lots(owner)));
            lots.sort_by(|one, other| other.weight.total_cmp(&one.weight));
            let mut loss = Loss::new(self, &lost);
            for lot in lots {
                let heir = loss.best_heir(&lot);
                loss.bequeath(lot.owner, heir, lot.weight);
                lot.partitions.into_iter().for_each(|at| heirs[at] = Some(heir));
            }
            let partitions =
                lost.iter().flat_map(|&owner| self.holdings[owner].iter().map(move |&at| (owner, at)));
            let mut old = Loss::new(self, &lost);
            let will_do = |(owner, at): (Bin, usize)| {
                let is_barred =
                    |heir: Option<Bin>| heir.is_some_and(|it| self.covers(self.members[it].bars, at));
                let heir = before[at].filter(|&heir| self.domains[heir] != self.domains[owner]);
                heir.inspect(|&heir| old.bequeath(owner, heir, self.weights[at])).is_some()
                    && (!is_barred(heir) || is_barred(heirs[at]))
            };
            if partitions.clone().all(will_do) && old.worst() <= loss.worst() + LEAST_GAIN + noise {
                partitions.for_each(|(_, at)| heirs[at] = before[at]);
            }
        }
        heirs
    }

    fn covers(&self, bars: Bars, partition: usize) -> bool {
        bars.cover(partition, self.weights.len())
    }

    /// A partition belongs to the lot in which the middle of its weight lies.
    fn lots(&self, owner: Bin) -> Vec<Lot> {
        let mut lots = Vec::from_iter((0..HEIRS).map(|_| Lot { owner, partitions: Vec::new(), weight: 0.0 }));
        let (mut passed, load) = (0.0, self.loads[owner] - self.members[owner].base_load);
        for &at in &self.holdings[owner] {
            let weight = self.weights[at];
            let lot = &mut lots[(((passed + weight / 2.0) / load * HEIRS as f64) as usize).min(HEIRS - 1)];
            lot.partitions.push(at);
            (lot.weight, passed) = (lot.weight + weight, passed + weight);
        }
        lots.retain(|lot| !lot.partitions.is_empty());
        lots
    }
}

impl<'a> Loss<'a> {
    fn new(estate: &'a Estate<'a>, lost: &[Bin]) -> Loss<'a> {
        let (count, total) = (estate.members.len(), estate.loads.iter().sum::<f64>());
        let survivors = Vec::from_iter((0..count).filter(|bin| lost.binary_search(bin).is_err()));
        let means = [count, count - 1, survivors.len()].map(|workers| total / workers as f64);
        Loss { estate, survivors, means, inherited: vec![0.0; count], bequeathed: BTreeMap::new() }
    }

    fn bequeath(&mut self, owner: Bin, heir: Bin, weight: f64) {
        self.inherited[heir] += weight;
        *self.bequeathed.entry((owner, heir)).or_default() += weight;
    }

    /// The heir's load with `more`, over the survivors' mean, after whichever loss makes that greater. Lots cannot be
    /// divided, so no mean counts as less than a usual load and a lot.
    fn burden(&self, owner: Bin, heir: Bin, more: f64) -> f64 {
        let (load, [mean, without_one, without_all]) = (self.estate.loads[heir] + more, self.means);
        let least = mean * (1.0 + 1.0 / HEIRS as f64);
        let from_one = self.bequeathed.get(&(owner, heir)).copied().unwrap_or(0.0);
        ((load + from_one) / without_one.max(least))
            .max((load + self.inherited[heir]) / without_all.max(least))
    }

    fn worst(&self) -> f64 {
        self.bequeathed.keys().map(|&(owner, heir)| self.burden(owner, heir, 0.0)).fold(0.0, f64::max)
    }

    /// M6 comes first, then room, then C25, and then the order of the ring.
    fn best_heir(&self, lot: &Lot) -> Bin {
        let (estate, first) = (self.estate, lot.partitions[0]);
        let next = self.survivors.partition_point(|&bin| usize::from(estate.members[bin].position) <= first);
        let in_turn = self.survivors[next..].iter().chain(&self.survivors[..next]).copied();
        if hooks::sabotaged("steering: M22") {
            return self.survivors[next % self.survivors.len()];
        }
        let rank = |&heir: &Bin| {
            let Member { bars, far, .. } = estate.members[heir];
            let is_barred =
                bars != Bars::default() && lot.partitions.iter().any(|&at| estate.covers(bars, at));
            let burden = self.burden(lot.owner, heir, lot.weight).max(ROOM);
            // Positive numbers are ordered as their bits are.
            (is_barred, burden.to_bits(), estate.covers(far, first))
        };
        let ideal = in_turn.clone().find(|heir| rank(heir) == (false, ROOM.to_bits(), false));
        ideal.or_else(|| in_turn.min_by_key(rank)).expect("some worker is in another domain")
    }
}

/// For each member, the widest whose loss would leave a third of the fleet.
fn domains<'a>(members: &[Member<'a>]) -> Vec<Domain<'a>> {
    let wide = |member: &Member<'a>| {
        let zone = (member.zone != Zone::default()).then_some(Domain::Zone(member.zone));
        zone.into_iter().chain([Domain::Host(member.identity.host())])
    };
    let mut sizes = BTreeMap::<_, usize>::new();
    members.iter().flat_map(wide).for_each(|domain| *sizes.entry(domain).or_default() += 1);
    let widest = |member| wide(member).find(|domain| 3 * sizes[domain] <= 2 * members.len());
    members.iter().map(|member| widest(member).unwrap_or(Domain::Process(member.identity.process))).collect()
}
