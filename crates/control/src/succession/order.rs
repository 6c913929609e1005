//! The order of heirs, which every worker computes from the plan.
//!
//! M22: the heir that the plan names goes first. For the rest, and if it names none,
//! the workers stand in a ring, each at the start of its longest run of partitions. A partition's heirs are those
//! that follow it there, so they mostly share its seats. But those that would fail with its owner come last: the
//! nodes of its host, or only those of its process if the other hosts have too few to bear the load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tenure_pool::{Members, PartitionId};

use super::timing::BEAT;
use crate::plan::Plan;
use crate::seating::Seating;
use crate::worker::{CellId, Identity, State};

/// This many heirs take turns at being first, so that they share a dead owner's load and recover it in parallel.
pub const HEIRS: usize = 8;
/// A planned heir's, in turns. Heirs look at different moments of a beat, so with one the next would sometimes race it.
const HEAD_START: u32 = 2;

/// A run of another worker's partitions, or of unowned ones, that have the same seats and the same heirs.
#[derive(Clone, Debug)]
pub struct WatchedRange {
    pub partitions: Range<PartitionId>,
    pub seats: Members,
    /// Or the worker that the plan gives them to, if they have none. While that beats, it is left to take them.
    pub owner: Option<CellId>,
    /// How many heirs stand between it and this worker.
    pub distance: usize,
    sharers: usize,
    /// This many partitions in a row have the same first heir.
    lot: usize,
    planned: Planned,
}

/// Whom the plan names as heir, of the workers that could inherit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Planned {
    Nobody,
    Me,
    Another,
}

impl WatchedRange {
    /// How many heirs come before this worker. Beyond a few, the order is left to chance.
    pub fn rank(&self, partition: PartitionId) -> u32 {
        let in_ring = match self.distance < self.sharers {
            true => ((self.distance + usize::from(partition) / self.lot) % self.sharers) as u32,
            false => self.distance.min(2 * HEIRS) as u32,
        };
        match self.planned {
            Planned::Nobody => in_ring,
            Planned::Me => 0,
            Planned::Another => HEAD_START + in_ring,
        }
    }

    /// For their turns. M6: one for which the partition `is_barred` lets the next go first, unless the planner found no better.
    pub fn wait(&self, partition: PartitionId, is_barred: bool) -> Duration {
        let defers = is_barred && self.sharers > 1 && self.planned != Planned::Me;
        let deference = if defers { BEAT * 3 / 2 } else { Duration::ZERO };
        BEAT * self.rank(partition) + deference
    }
}

/// Nearest first. The worker `me` counts itself in, whatever the plan says of it.
pub fn watched_ranges(plan: &Plan, seating: &Seating, me: CellId, identity: &Identity) -> Vec<WatchedRange> {
    let ring = ring(plan, Some(me));
    let identity_of =
        |cell| if cell == me { Some(identity) } else { Some(&plan.workers.get(&cell)?.identity) };
    let (mut by_host, mut by_process) = (BTreeMap::<_, Vec<usize>>::new(), BTreeMap::<_, Vec<usize>>::new());
    for (place, node) in ring.iter().enumerate().filter_map(|(place, it)| Some((place, identity_of(it.1)?))) {
        by_host.entry(node.host()).or_default().push(place);
        by_process.entry(node.process).or_default().push(place);
    }
    let siblings_of = |owner: &Identity| {
        let neighbours = by_host.get(owner.host()).filter(|places| 3 * places.len() <= 2 * ring.len());
        neighbours.or(by_process.get(&owner.process))
    };
    let mine = ring.iter().position(|&(_, cell)| cell == me).expect("it was added");
    // What it took would have to be handed on again, so it lets every other heir go first.
    let is_shunned = plan.workers.get(&me).is_some_and(|worker| worker.state.is_shunned());
    let has_betters = State::of_receivers(plan.workers.values()) == State::Active;
    let handicap = if is_shunned && has_betters { 2 * HEIRS } else { 0 };
    let lot = plan.placements.len().div_ceil(ring.len() * HEIRS);

    let planned_for = |owner: Option<CellId>, heir: Option<CellId>| {
        let heir = heir.filter(|_| heir != owner);
        match heir.and_then(|cell| plan.workers.get(&cell)).filter(|it| it.state == State::Active) {
            None => Planned::Nobody,
            Some(_) if heir == Some(me) => Planned::Me,
            Some(_) => Planned::Another,
        }
    };

    let mut watched_ranges = Vec::new();
    for (partitions, owner) in plan.owners().filter(|&(_, owner)| owner != Some(me)) {
        let siblings = owner.and_then(identity_of).and_then(siblings_of).map_or(&[][..], Vec::as_slice);
        let mut start = partitions.start;
        while start < partitions.end {
            let first = ring.partition_point(|&(position, _)| position <= start);
            let (alike, seats) = seating.around(start);
            let end =
                partitions.end.min(alike.end).min(ring.get(first).map_or(PartitionId::MAX, |next| next.0));
            let provisions = &plan.contingency.provisions[usize::from(start)..usize::from(end)];
            let lots = provisions.chunk_by(|one, next| one.heir == next.heir);
            let planned = planned_for(owner, provisions[0].heir);
            let alike = lots.take_while(|lot| planned_for(owner, lot[0].heir) == planned);
            let end = start + alike.map(<[_]>::len).sum::<usize>() as PartitionId;
            let steps_to = |place: usize| (place + ring.len() - first) % ring.len();
            let passed = siblings.iter().filter(|&&place| steps_to(place) < steps_to(mine)).count();
            let others = ring.len() - siblings.len();
            let distance = if siblings.contains(&mine) { others + passed } else { steps_to(mine) - passed };
            let (seats, sharers) = (seats.clone(), others.min(HEIRS));
            watched_ranges.push(WatchedRange {
                partitions: start..end,
                seats,
                owner,
                distance: if planned == Planned::Me { 0 } else { distance + handicap },
                sharers,
                lot,
                planned,
            });
            start = end;
        }
    }
    watched_ranges.sort_by_key(|watched_range| watched_range.distance);
    watched_ranges
}

/// `(position, cell)`, in order. Workers that own nothing are scattered.
pub fn ring(plan: &Plan, me: Option<CellId>) -> Vec<(PartitionId, CellId)> {
    let receiving = State::of_receivers(plan.workers.values());
    let stays = |state| state == State::Joining || state == receiving;
    let cells = plan.workers.iter().filter(|(_, worker)| stays(worker.state)).map(|(&cell, _)| cell);
    let scatter =
        |cell: CellId| (cell as usize * 0x9e37 % 0x10000 * plan.placements.len() / 0x10000) as PartitionId;
    let mut longest = BTreeMap::from_iter(cells.chain(me).map(|cell| (cell, scatter(cell)..scatter(cell))));
    for (partitions, owner) in plan.owners() {
        if let Some(run) = owner.and_then(|cell| longest.get_mut(&cell))
            && partitions.len() > run.len()
        {
            *run = partitions;
        }
    }
    let mut ring = Vec::from_iter(longest.into_iter().map(|(cell, run)| (run.start, cell)));
    ring.sort_unstable();
    ring
}
