//! What a worker makes of a home that it reaches while it reaches no keeper, and no planner reaches the home.
//!
//! All such workers beat on the home itself. So the home alone can tell who owns a partition, by its root, and
//! whether that owner is alive, by its cell. From those a worker amends its own copy of the last plan, and names
//! itself heir to the silent. The root decides between rival heirs.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use tenure_partition::Claim;

use crate::board::cell::BoardCell;
use crate::plan::{Placement, Plan, Transfer};
use crate::{CellId, PartitionId, Seat, Worker};

/// An owner is silent once this many of this worker's beats have landed on the home, and none of its own.
const SILENT_LOOKS: u32 = 6;
/// The cell of an owner that was beating is read at one look in this many.
const LOOKS_A_VISIT: u32 = 3;

#[derive(Default)]
struct Owner {
    copy: Option<Bytes>,
    still: u32,
    /// As its latest beat describes it.
    worker: Option<Rc<Worker>>,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Amendments {
    placements: BTreeMap<PartitionId, Placement>,
    workers: Vec<Rc<Worker>>,
}

impl Amendments {
    pub fn apply(&self, plan: &mut Plan) {
        for (&partition, &placement) in &self.placements {
            plan.placements[usize::from(partition)] = placement;
        }
        for worker in &self.workers {
            Rc::make_mut(&mut plan.workers).insert(worker.seat.cell, worker.clone());
        }
    }
}

#[derive(Default)]
pub struct StandIn {
    pub wanted: BTreeSet<PartitionId>,
    /// The epoch and the owner in each root, as last read.
    roots: BTreeMap<PartitionId, (u32, Option<CellId>)>,
    owners: BTreeMap<CellId, Owner>,
    looks: u32,
}

impl StandIn {
    /// What is wanted stays so, because clients may ask before it is time to stand in.
    pub fn forget(&mut self) {
        self.roots.clear();
        self.owners.clear();
    }

    /// Some clients go only where a slot map sends them, so nobody may ever ask here for these owners' keys.
    pub fn watch_owners(&mut self, homed: &[PartitionId], plan: &Plan) {
        for &partition in homed {
            match plan.placements[usize::from(partition)].owner {
                Some(cell) => _ = self.owners.entry(cell).or_default(),
                None if self.roots.contains_key(&partition) => {}
                None => _ = self.wanted.insert(partition),
            }
        }
    }

    /// The roots to read: those that clients have asked about, and the rest of a silent owner's.
    pub fn take_doubts(&mut self, homed: &[PartitionId], plan: &Plan) -> BTreeSet<PartitionId> {
        let mut doubts = std::mem::take(&mut self.wanted);
        doubts.extend(homed.iter().filter(|&&partition| match self.roots.get(&partition) {
            Some(&(_, owner)) => owner.is_none_or(|cell| self.is_silent(cell)),
            None => plan.placements[usize::from(partition)].owner.is_some_and(|cell| self.is_silent(cell)),
        }));
        doubts
    }

    /// A word beyond the board's `cells` is no worker's.
    pub fn note_root(&mut self, partition: PartitionId, claim: Claim, cells: u32) {
        let owner = claim.owner.map(|lease| lease.word).filter(|&cell| cell < cells);
        self.roots.insert(partition, (claim.epoch, owner));
        owner.into_iter().for_each(|cell| _ = self.owners.entry(cell).or_default());
    }

    pub fn cells_to_read(&mut self) -> Vec<CellId> {
        self.looks = (self.looks + 1) % LOOKS_A_VISIT;
        let is_due = |owner: &Owner| self.looks == 0 || owner.copy.is_none() || owner.still > 0;
        self.owners.iter().filter(|(_, owner)| is_due(owner)).map(|(&cell, _)| cell).collect()
    }

    /// For a read that was sent once one of this worker's own beats had landed on the home.
    pub fn note_cell(&mut self, cell: CellId, copy: &BoardCell) {
        let owner = self.owners.entry(cell).or_default();
        if owner.copy.replace(Bytes::copy_from_slice(copy.bytes())).is_none_or(|last| last == copy.bytes()) {
            owner.still = owner.still.saturating_add(1);
            return;
        }
        let seat = Seat { cell, generation: copy.mark().generation };
        owner.still = 0;
        owner.worker = copy
            .report()
            .map(|report| Rc::new(Worker { seat, identity: report.identity, state: report.state }));
    }

    fn is_silent(&self, cell: CellId) -> bool {
        self.owners.get(&cell).is_some_and(|owner| owner.still > SILENT_LOOKS)
    }

    /// The partitions of the silent go to `heir`, if there is one.
    pub fn amendments(&self, heir: Option<CellId>) -> Amendments {
        let placement = |(&partition, &(epoch, owner)): (&PartitionId, &(u32, Option<CellId>))| {
            let heir = heir.filter(|_| owner.is_none_or(|cell| self.is_silent(cell)));
            (partition, Placement { owner, transfer: heir.map(|heir| Transfer::Takeover { heir, epoch }) })
        };
        Amendments {
            placements: self.roots.iter().map(placement).collect(),
            workers: self.owners.values().filter_map(|owner| owner.worker.clone()).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::board::cell::Mark;
    use crate::worker::tests::worker;
    use crate::{Report, State};

    #[test]
    fn only_an_owner_that_does_not_beat_on_the_home_is_replaced() {
        const ME: CellId = 9;
        tenure_host::os::block_on(async {
            let (mut stand_in, mut plan) = (StandIn::default(), Plan::empty(4));
            for (placement, cell) in plan.placements.iter_mut().zip([1, 2, 1, 2]) {
                placement.owner = Some(cell);
            }
            stand_in.roots.extend([(0, (5, Some(1))), (1, (5, Some(2)))]);
            let copy = |cell| {
                let Worker { seat, identity, .. } = worker(cell, State::Active);
                BoardCell::encode(Mark { generation: seat.generation, beat: 0 }, Some(&Report::new(identity)))
            };
            stand_in.watch_owners(&[0, 1, 2, 3], &plan);
            assert_eq!(stand_in.cells_to_read(), [1, 2]);
            let last_beat = copy(1);
            for _ in 0..=SILENT_LOOKS {
                assert!(stand_in.take_doubts(&[0, 1, 2, 3], &plan).is_empty());
                stand_in.note_cell(1, &last_beat);
                stand_in.note_cell(2, &copy(2));
            }
            assert_eq!(stand_in.take_doubts(&[0, 1, 2, 3], &plan), [0, 2].into());
            stand_in.amendments(Some(ME)).apply(&mut plan);
            let transfers = Vec::from_iter(plan.placements.iter().map(|placement| placement.transfer));
            assert_eq!(transfers, [Some(Transfer::Takeover { heir: ME, epoch: 5 }), None, None, None]);
            assert_eq!(Vec::from_iter(plan.workers.keys()), [&2]);
        })
        .unwrap();
    }
}
