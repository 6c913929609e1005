//! The difference between two plans. A snapshot is the difference from the empty plan.

use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Placement, Plan, Relays, Version};
use crate::{CellId, PartitionId, Seat, Shares, Worker};

/// The order of the fields is the stored format. The plan's shares follow, if they have changed.
#[derive(Serialize, Deserialize)]
struct Changes {
    planner: Option<Seat>,
    departed: Vec<CellId>,
    /// New or changed.
    workers: Vec<Rc<Worker>>,
    /// `(first, count, placement)`.
    runs: Vec<(PartitionId, u16, Placement)>,
    /// The whole table, if it has changed.
    relays: Option<Relays>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delta {
    pub base: Version,
    pub version: Version,
    pub changes: Bytes,
}

impl Delta {
    pub fn between(old: &Plan, new: &Plan) -> Delta {
        let mut runs: Vec<(PartitionId, u16, Placement)> = Vec::new();
        for (partition, placement) in new.placements() {
            match runs.last_mut() {
                Some((first, count, same)) if *first + *count == partition && *same == placement => {
                    *count += 1
                }
                _ if old.placements[usize::from(partition)] == placement => {}
                _ => runs.push((partition, 1, placement)),
            }
        }
        let (mut departed, mut workers) = (Vec::new(), Vec::new());
        if !Rc::ptr_eq(&old.workers, &new.workers) {
            departed.extend(old.workers.keys().filter(|cell| !new.workers.contains_key(cell)));
            let changed = new.workers.iter().filter(|(cell, worker)| old.workers.get(cell) != Some(worker));
            workers.extend(changed.map(|(_, worker)| worker.clone()));
        }
        let relays = (old.relays != new.relays).then(|| new.relays.clone());
        let changes = Changes { planner: new.planner, departed, workers, runs, relays };
        let changes = match old.shares == new.shares {
            true => postcard::to_stdvec(&changes),
            false => postcard::to_stdvec(&(changes, &new.shares)),
        };
        let changes = changes.expect("a plan has only plain fields").into();
        Delta { base: old.version, version: new.version, changes }
    }

    pub fn snapshot(plan: &Plan) -> Delta {
        Delta::between(&Plan::empty(plan.placements.len()), plan)
    }

    pub fn is_snapshot(&self) -> bool {
        self.base == Version::default()
    }

    /// `None` if the changes do not decode, or name a partition or a cell that the pool lacks.
    pub fn apply(&self, mut plan: Plan, cells: u32) -> Option<Plan> {
        let (changes, rest) = postcard::take_from_bytes::<Changes>(&self.changes).ok()?;
        if !rest.is_empty() {
            plan.shares = postcard::from_bytes::<Option<Rc<Shares>>>(rest).ok()?;
        }
        let in_range = |cell: CellId| (cell < cells).then_some(cell);
        for cell in changes.departed {
            Rc::make_mut(&mut plan.workers).remove(&cell);
        }
        for worker in changes.workers {
            Rc::make_mut(&mut plan.workers).insert(in_range(worker.seat.cell)?, worker);
        }
        for (first, count, placement) in changes.runs {
            plan.placements.get_mut(usize::from(first)..)?.get_mut(..usize::from(count))?.fill(placement);
        }
        if let Some(seat) = changes.planner {
            in_range(seat.cell)?;
        }
        let relays = changes.relays.unwrap_or(plan.relays);
        Some(Plan { version: self.version, planner: changes.planner, relays, ..plan })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::plan::Transfer;
    use crate::worker::tests::worker;
    use crate::{NodeId, State};

    fn fleet(workers: u32) -> Plan {
        let mut plan = Plan::empty(16384);
        plan.version.sequence = 1;
        plan.workers =
            Rc::new((0..workers).map(|cell| (cell, Rc::new(worker(cell, State::Active)))).collect());
        for (partition, placement) in (0..).zip(&mut plan.placements) {
            placement.owner = Some(partition * workers / 16384);
        }
        plan
    }

    #[test]
    fn deltas_and_snapshots_reproduce_the_plan() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut plan = fleet(10);
        for _ in 0..100 {
            let mut next = plan.clone();
            next.version.sequence += 1;
            let (cell, first) = (random.random_range(0..20), random.random_range(0..16000));
            let transfer = random.random_bool(0.5).then_some(Transfer::Takeover { heir: cell, epoch: 7 });
            next.placements[first..first + random.random_range(0..384)]
                .fill(Placement { owner: None, transfer });
            if Rc::make_mut(&mut next.workers).remove(&cell).is_none() {
                Rc::make_mut(&mut next.workers).insert(cell, Rc::new(worker(cell, State::Joining)));
                next.relays.insert(first as u16, vec![NodeId(cell.into())]);
                next.planner = Some(Seat { cell, generation: 3 });
            }
            assert_eq!(Delta::between(&plan, &next).apply(plan, 20).as_ref(), Some(&next));
            assert_eq!(Delta::snapshot(&next).apply(Plan::empty(16384), 20).as_ref(), Some(&next));
            plan = next;
        }
    }

    #[test]
    fn a_move_costs_the_same_few_bytes_in_any_fleet() {
        for workers in [24, 1000] {
            let old = fleet(workers);
            let mut new = old.clone();
            new.placements[9000].transfer = Some(Transfer::Move { to: 3 });
            assert!(Delta::between(&old, &new).changes.len() <= 16);
        }
    }

    #[test]
    fn what_lies_outside_the_pool_is_refused() {
        let snapshot = Delta::snapshot(&fleet(10));
        assert!(snapshot.apply(Plan::empty(16384), 9).is_none());
        assert!(snapshot.apply(Plan::empty(8192), 10).is_none());
        let truncated = Delta { changes: snapshot.changes.slice(..40), ..snapshot };
        assert!(truncated.apply(Plan::empty(16384), 10).is_none());
    }
}
