//! Corrects this worker's copy of the plan by what its watch has found, so that clients need not wait for a planner.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_host::{now, spawn};
use tenure_pool::{MemberId, PartitionId};

use crate::board;
use crate::board::report::{Dispute, LIST_LIMIT};
use crate::plan::Placement;
use crate::shared::Shared;
use crate::succession::{Finding, Watch};
use crate::view::View;
use crate::worker::{CellId, Occupant, State, Worker};

/// Workers that beat on a seat and are not in the plan, by generation. `None` while one's cell is being read.
type Unlisted = Rc<RefCell<BTreeMap<u64, Option<Rc<Worker>>>>>;

pub struct Corrections {
    shared: Rc<Shared>,
    unlisted: Unlisted,
    /// What the present view was made of.
    plan: Rc<View>,
    findings: Vec<(PartitionId, Finding)>,
    living: BTreeMap<CellId, Rc<Worker>>,
}

impl Corrections {
    pub fn new(shared: Rc<Shared>) -> Corrections {
        let (unlisted, findings, living) = Default::default();
        Corrections { plan: shared.log.view(), shared, unlisted, findings, living }
    }

    /// `watch` has been told of `plan`.
    pub fn apply(&mut self, plan: Rc<View>, watch: Option<&Watch>) {
        let findings = Vec::from_iter(watch.into_iter().flat_map(Watch::findings));
        let living = watch.map(|watch| self.unlisted_living(&plan, watch, &findings)).unwrap_or_default();
        if Rc::ptr_eq(&plan, &self.plan) && findings == self.findings && living == self.living {
            return;
        }
        (self.plan, self.findings, self.living) = (plan, findings, living);
        self.shared.view.replace(self.view());
        self.shared.view_changed.notify();

        let disputes = self.disputes();
        let report = &mut self.shared.heartbeat.report.borrow_mut();
        if disputes.iter().any(|dispute| dispute.is_here && !report.disputes.contains(dispute)) {
            self.shared.has_news.set(true);
        }
        report.disputes = disputes;
    }

    /// Those that beat, though the plan lacks them or calls them dead: its planner may be across a split.
    fn unlisted_living(
        &self,
        plan: &View,
        watch: &Watch,
        findings: &[(PartitionId, Finding)],
    ) -> BTreeMap<CellId, Rc<Worker>> {
        let (mut living, mut met) = (BTreeMap::new(), BTreeSet::new());
        for (member, cell, generation) in watch.beating(now()) {
            let occupant = Occupant { cell, generation };
            if !plan.worker(cell).is_some_and(|worker| worker.occupant == occupant && worker.is_alive()) {
                met.insert(generation);
                living.extend(self.unlisted_worker(member, occupant).map(|worker| (cell, worker)));
            }
        }
        self.unlisted.borrow_mut().retain(|generation, _| met.contains(generation));
        if let Some(occupant) = self.shared.heartbeat.occupant()
            && !self.shared.me_in(plan).is_some_and(Worker::is_alive)
            && findings.iter().any(|(_, finding)| finding.is_here)
        {
            let report = self.shared.heartbeat.report.borrow();
            let me = Worker { occupant, identity: report.identity.clone(), state: report.state };
            living.insert(occupant.cell, Rc::new(me));
        }
        living
    }

    fn unlisted_worker(&self, member: MemberId, occupant: Occupant) -> Option<Rc<Worker>> {
        let look_up = || {
            let (pool, unlisted) = (self.shared.pool.clone(), self.unlisted.clone());
            spawn(async move {
                let cell = board::read_one(&pool, member, occupant.cell).await.ok();
                match cell
                    .filter(|cell| cell.serial().generation == occupant.generation)
                    .and_then(|it| it.report())
                {
                    Some(report) => {
                        let worker = Worker { occupant, identity: report.identity, state: State::Joining };
                        unlisted.borrow_mut().insert(occupant.generation, Some(Rc::new(worker)))
                    }
                    None => unlisted.borrow_mut().remove(&occupant.generation),
                };
            });
            None
        };
        self.unlisted.borrow_mut().entry(occupant.generation).or_insert_with(look_up).clone()
    }

    fn view(&self) -> Rc<View> {
        if self.findings.is_empty() && self.living.is_empty() {
            return self.plan.clone();
        }
        let (mut plan, mut failed) = (self.plan.plan.clone(), BTreeSet::new());
        if !self.living.is_empty() {
            Rc::make_mut(&mut plan.workers).extend(self.living.clone());
        }
        for &(partition, Finding { owner, has_failed, .. }) in &self.findings {
            let is_known = owner.is_none_or(|cell| plan.workers.contains_key(&cell));
            if owner.is_some() && is_known {
                plan.placements[usize::from(partition)] = Placement { owner, target: None };
            }
            if has_failed || !is_known {
                failed.insert(partition);
            }
        }
        Rc::new(self.plan.followed_by(plan).with_failures(failed))
    }

    /// What this worker holds comes first. The planner reads the seats, and the next report has the rest.
    fn disputes(&self) -> Vec<Dispute> {
        let is_news = |&&(at, finding): &&(PartitionId, Finding)| {
            finding.owner.is_some() && finding.owner != self.plan.plan.placement(at).target
        };
        let mut disputes: Vec<Dispute> = Vec::new();
        for &(at, Finding { is_here, .. }) in self.findings.iter().filter(is_news) {
            match disputes.last_mut() {
                Some(last) if (last.partitions.end, last.is_here) == (at, is_here) => {
                    last.partitions.end += 1
                }
                _ => disputes.push(Dispute { partitions: at..at + 1, is_here }),
            }
        }
        disputes.sort_by_key(|dispute| (!dispute.is_here, std::cmp::Reverse(dispute.partitions.len())));
        disputes.truncate(LIST_LIMIT);
        disputes
    }
}
