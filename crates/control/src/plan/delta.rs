//! The difference between two plans. A snapshot is the difference from the empty plan.

use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_pool::PartitionId;

use super::contingency::Provision;
use super::{Placement, Plan, Relays, Version};
use crate::listers::Listers;
use crate::worker::{CellId, Occupant, Worker};

/// What release 0.3.0 kept in a plan for scans. It is read past.
type Retired = Option<(u64, u8, u32, Vec<(PartitionId, Option<CellId>)>)>;

/// `(first partition, count, what each now has)`.
type Runs<T> = Vec<(PartitionId, u16, T)>;

/// The order of the fields is the stored format. The [`Listers`] and whether the pool is on one machine follow, and then
/// the changes to the contingency, as far as the last that has changed. A release reads as much of this as it knows.
#[derive(Serialize, Deserialize)]
struct Changes {
    planner: Option<Occupant>,
    departed: Vec<CellId>,
    /// New or changed.
    workers: Vec<Rc<Worker>>,
    runs: Runs<Placement>,
    /// The whole table, if it has changed.
    relays: Option<Relays>,
    retired: Option<Retired>,
    counts_pool_work: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delta {
    pub base: Version,
    pub version: Version,
    pub changes: Bytes,
}

impl Delta {
    pub fn between(old: &Plan, new: &Plan) -> Delta {
        let runs = changed_runs(&old.placements, &new.placements);
        let (mut departed, mut workers) = (Vec::new(), Vec::new());
        if !Rc::ptr_eq(&old.workers, &new.workers) {
            departed.extend(old.workers.keys().filter(|cell| !new.workers.contains_key(cell)));
            let changed = new.workers.iter().filter(|(cell, worker)| old.workers.get(cell) != Some(worker));
            workers.extend(changed.map(|(_, worker)| worker.clone()));
        }
        let relays = (old.relays != new.relays).then(|| new.relays.clone());
        let Plan { planner, counts_pool_work, .. } = *new;
        let changes = Changes { planner, departed, workers, runs, relays, retired: None, counts_pool_work };
        let rest = (&new.listers, new.is_pool_on_one_machine);
        let changes = if old.contingency != new.contingency {
            let provisions = changed_runs(&old.contingency.provisions, &new.contingency.provisions);
            postcard::to_stdvec(&(changes, rest, provisions, new.contingency.is_level))
        } else if rest == (&old.listers, old.is_pool_on_one_machine) {
            postcard::to_stdvec(&changes)
        } else {
            postcard::to_stdvec(&(changes, rest))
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
        let (changes, mut rest) = postcard::take_from_bytes::<Changes>(&self.changes).ok()?;
        if !rest.is_empty() {
            ((plan.listers, plan.is_pool_on_one_machine), rest) =
                postcard::take_from_bytes::<(Rc<Listers>, bool)>(rest).ok()?;
        }
        if !rest.is_empty() {
            let (provisions, is_level) = postcard::from_bytes::<(Runs<Provision>, bool)>(rest).ok()?;
            let contingency = Rc::make_mut(&mut plan.contingency);
            fill(&mut contingency.provisions, provisions)?;
            contingency.is_level = is_level;
        }
        let in_range = |cell: CellId| (cell < cells).then_some(cell);
        for cell in changes.departed {
            Rc::make_mut(&mut plan.workers).remove(&cell);
        }
        for worker in changes.workers {
            Rc::make_mut(&mut plan.workers).insert(in_range(worker.occupant.cell)?, worker);
        }
        fill(&mut plan.placements, changes.runs)?;
        if let Some(occupant) = changes.planner {
            in_range(occupant.cell)?;
        }
        let relays = changes.relays.unwrap_or(plan.relays);
        let Changes { planner, counts_pool_work, .. } = changes;
        Some(Plan { version: self.version, planner, relays, counts_pool_work, ..plan })
    }
}

fn changed_runs<T: Copy + PartialEq>(old: &[T], new: &[T]) -> Runs<T> {
    let mut runs: Runs<T> = Vec::new();
    for (partition, (old, &new)) in (0..).zip(old.iter().zip(new)) {
        match runs.last_mut() {
            Some((first, count, same)) if *first + *count == partition && *same == new => *count += 1,
            _ if *old == new => {}
            _ => runs.push((partition, 1, new)),
        }
    }
    runs
}

fn fill<T: Copy>(table: &mut [T], runs: Runs<T>) -> Option<()> {
    for (first, count, value) in runs {
        table.get_mut(usize::from(first)..)?.get_mut(..usize::from(count))?.fill(value);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::board::report::Report;
    use crate::plan::contingency::Home;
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
            let target = random.random_bool(0.5).then_some(cell);
            next.placements[first..first + random.random_range(0..384)]
                .fill(Placement { owner: None, target });
            if Rc::make_mut(&mut next.workers).remove(&cell).is_none() {
                Rc::make_mut(&mut next.workers).insert(cell, Rc::new(worker(cell, State::Joining)));
                next.relays.insert(first as u16, vec![NodeId(cell.into())]);
                next.planner = Some(Occupant { cell, generation: 3 });
            }
            if random.random_bool(0.5) {
                let home = target.map(|cell| Home::of(&Report::new(worker(cell, State::Dead).identity)));
                let contingency = Rc::make_mut(&mut next.contingency);
                contingency.provisions[first..first + 100].fill(Provision { heir: Some(cell), home });
                contingency.is_level = home.is_none();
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
            new.placements[9000].target = Some(3);
            assert!(Delta::between(&old, &new).changes.len() <= 16);
        }
    }

    #[test]
    fn a_plan_that_was_stored_during_a_scan_of_release_0_3_0_opens() {
        // Partitions 0 to 3 on cell 1; shares number 300, revision 2, closing, of two runs; counts pool work.
        let changes = [0, 0, 0, 1, 0, 4, 1, 1, 0, 0, 1, 1, 0xac, 2, 2, 1, 2, 0, 1, 1, 2, 0, 1];
        let version = Version { sequence: 1, ..Version::default() };
        let delta = Delta { base: Version::default(), version, changes: Bytes::copy_from_slice(&changes) };
        let plan = delta.apply(Plan::empty(4), 10).unwrap();
        assert_eq!((plan.placement(3).owner, plan.counts_pool_work), (Some(1), true));
        assert_eq!(plan.listers.present, None);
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
