//! Whether nodes can be reached at the addresses that clients are given. Beats say nothing of that.
//!
//! The processes stand in a ring, in which neighbours are on different hosts where possible. The first node of each is a
//! witness of the next few: it keeps opening connections to their nodes in turn, and reports how that goes. It does the same
//! for the owners of the slots that its process relays. The planner [judges](crate::planner).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{AbortHandle, abortable, select};
use serde::{Deserialize, Serialize};
use tenure_host::{hooks, sleep, spawn};

use crate::holder::Holder;
use crate::shared::Shared;
use crate::view::View;
use crate::worker::{Identity, ProcessId, State, Worker};

pub const WITNESSES: usize = 3;
/// The most processes that a report names as missed.
const MOST_MISSED: usize = 6;
/// Between connections. Each is a new one, because an address that takes no more may still carry its old ones.
/// Keys must have moved within 2 s, when a client may have spent two time-outs of the five that it has.
pub(crate) const PERIOD: Duration = Duration::from_millis(250);
/// A process is missed after [`TRIES`] of these without a connection to any one of its nodes, which covers one lost packet. They are counted
/// singly, so that a pause of the witness is held against nobody.
const STEP: Duration = Duration::from_millis(110);
const TRIES: u32 = 10;

/// What a process has found. Only its first node reports any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Of those whose witness it is.
    pub(crate) reached: Vec<ProcessId>,
    pub(crate) missed: Vec<ProcessId>,
}

impl Reach {
    pub fn misses(&self, process: ProcessId) -> bool {
        self.missed.contains(&process)
    }

    /// Also true if it misses more than it can name.
    pub(crate) fn may_miss(&self, process: ProcessId) -> bool {
        self.misses(process) || self.missed.len() >= MOST_MISSED
    }

    #[cfg(test)]
    pub(crate) fn largest() -> Reach {
        Reach { reached: vec![ProcessId::new(1); WITNESSES], missed: vec![ProcessId::new(2); MOST_MISSED] }
    }
}

/// The nodes of each process.
type Processes<'a> = BTreeMap<ProcessId, Vec<&'a Identity>>;

struct Check {
    /// `None` until the first outcome.
    is_reached: Rc<Cell<Option<bool>>>,
    /// The one that is being dialled comes first.
    nodes: Rc<RefCell<VecDeque<Identity>>>,
    task: AbortHandle,
}

impl Drop for Check {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub struct Witness<H> {
    shared: Rc<Shared>,
    holder: Rc<H>,
    checks: BTreeMap<ProcessId, Check>,
}

impl<H: Holder> Witness<H> {
    pub fn new(shared: Rc<Shared>, holder: Rc<H>) -> Witness<H> {
        Witness { shared, holder, checks: BTreeMap::new() }
    }

    /// At each tick: starts and ends checks as the plan requires, and reports them.
    pub fn attend(&mut self) {
        let view = self.shared.log.view();
        let (staying, wards, mut wanted) = match self.on_duty(&view) {
            Some(me) => {
                let staying = processes(view.workers().filter(|worker| stays(worker)));
                let wards = wards(&staying, me);
                (staying, wards, self.owners_and_missed(&view, me.process))
            }
            None => Default::default(),
        };
        wanted.splice(..0, wards.iter().copied());
        wanted.retain(|process| staying.contains_key(process));
        self.checks.retain(|process, _| wanted.contains(process));
        let mut reach = Reach::default();
        for (index, process) in wanted.into_iter().enumerate() {
            let check =
                self.checks.entry(process).or_insert_with(|| Check::start(&self.shared, &self.holder));
            check.follow(&staying[&process]);
            match check.is_reached.get() {
                Some(true) if index < wards.len() => reach.reached.push(process),
                Some(false) if !reach.may_miss(process) => reach.missed.push(process),
                _ => {}
            }
        }
        let report = &mut self.shared.heartbeat.report.borrow_mut();
        if report.reach != reach {
            report.reach = reach;
            self.shared.has_news.set(true);
        }
    }

    /// This worker, if it is its process's witness.
    fn on_duty<'a>(&self, view: &'a View) -> Option<&'a Identity> {
        let me = self.shared.me_in(view)?;
        let first = view.workers().find(|it| it.identity.process == me.identity.process && stays(it))?;
        (first.occupant == me.occupant).then_some(&me.identity)
    }

    /// A process that was missed is checked until it is reached. Else a relay that is dropped would be named again.
    fn owners_and_missed(&self, view: &View, me: ProcessId) -> Vec<ProcessId> {
        let is_mine = |&relay: &_| view.node(relay).is_some_and(|node| node.process == me);
        let relayed = view.hot_slots().filter(|&slot| view.relays(slot).iter().any(is_mine));
        let owners = relayed.filter_map(|slot| view.route(self.shared.pool.partition_of(slot)));
        let missed = self.checks.iter().filter(|(_, check)| check.is_reached.get() == Some(false));
        let processes = owners.map(|route| route.owner.identity.process).chain(missed.map(|(&id, _)| id));
        processes.filter(|&process| process != me).collect()
    }
}

/// Whether the worker puts its process in the ring.
pub fn stays(worker: &Worker) -> bool {
    worker.is_alive() && worker.state != State::Leaving
}

pub fn processes<'a>(workers: impl Iterator<Item = &'a Worker>) -> Processes<'a> {
    let mut processes = Processes::new();
    workers.for_each(|worker| processes.entry(worker.identity.process).or_default().push(&worker.identity));
    processes
}

/// A process cannot judge itself, nor one that has any of its addresses.
pub fn can_judge(one: &[&Identity], other: &[&Identity]) -> bool {
    one.iter().all(|one| other.iter().all(|other| one.address != other.address))
}

/// The processes whose witness `me` is.
fn wards(staying: &Processes, me: &Identity) -> Vec<ProcessId> {
    let (mut ring, mut counts) = (Vec::new(), BTreeMap::<_, usize>::new());
    for (&process, nodes) in staying {
        let count = counts.entry(nodes[0].host()).or_default();
        *count += 1;
        ring.push((*count, nodes[0].host(), process));
    }
    ring.sort_unstable();
    let mine = ring.iter().position(|it| it.2 == me.process).expect("one that is on duty stays");
    ring.rotate_left(mine);
    let processes = ring.into_iter().map(|(.., process)| process);
    processes.filter(|other| can_judge(&staying[&me.process], &staying[other])).take(WITNESSES).collect()
}

impl Check {
    fn follow(&self, nodes: &[&Identity]) {
        let mut known = self.nodes.borrow_mut();
        known.retain(|node| nodes.contains(&node));
        let new =
            Vec::from_iter(nodes.iter().filter(|&&node| !known.contains(node)).map(|&node| node.clone()));
        known.extend(new);
    }

    /// It begins once it has been told whom to [follow](Check::follow).
    fn start(shared: &Rc<Shared>, holder: &Rc<impl Holder>) -> Check {
        let (is_reached, nodes) = (Rc::new(Cell::new(None)), Rc::<RefCell<VecDeque<Identity>>>::default());
        let (shared, holder, found, turns) =
            (shared.clone(), holder.clone(), is_reached.clone(), nodes.clone());
        let (checking, task) = abortable(async move {
            let note = |is_reached| {
                let before = found.replace(Some(is_reached));
                if before != Some(is_reached) {
                    shared.alarm.notify();
                }
                before
            };
            let next = || turns.borrow()[0].clone();
            loop {
                let failure = Cell::new(None);
                let connect_to_next = async || {
                    while let node = next()
                        && let Err(error) = holder.greet(&shared.pool, node.node, &node.address).await
                    {
                        failure.set(Some(error));
                        sleep(if found.get() == Some(false) { PERIOD } else { STEP }).await;
                    }
                    turns.borrow_mut().rotate_left(1);
                };
                let give_word = async || {
                    for _ in 0..TRIES {
                        sleep(STEP).await;
                    }
                    if note(false) != Some(false) {
                        hooks::probe("control: a witness missed a node");
                        let cause = failure.take().unwrap_or_else(|| "it does not answer".into());
                        let peer = next().address;
                        tracing::warn!(peer, "cannot reach a node at its advertised address: {cause}");
                    }
                    pending::<()>().await
                };
                // A process counts as reached only once all its nodes have been.
                let dials = if found.get() == Some(true) { 1 } else { turns.borrow().len() };
                for _ in 0..dials {
                    select(pin!(connect_to_next()), pin!(give_word())).await;
                }
                if note(true) == Some(false) {
                    tracing::info!(peer = next().address, "a node can be reached again");
                }
                sleep(PERIOD).await;
            }
        });
        spawn(async { _ = checking.await });
        Check { is_reached, nodes, task }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::worker;

    #[test]
    fn each_process_has_three_witnesses_on_other_hosts() {
        let node = |cell: u32| {
            let (mut worker, process) = (worker(cell, State::Active), cell / 2);
            worker.identity.process = ProcessId::new(process);
            worker.identity.address = format!("host{}:{}", process / 3, 7000 + cell);
            worker
        };
        let workers = Vec::from_iter((0..24).map(node));
        let (staying, mut witnesses) = (processes(workers.iter()), BTreeMap::<_, usize>::new());
        for nodes in staying.values() {
            for ward in wards(&staying, nodes[0]) {
                assert_ne!(staying[&ward][0].host(), nodes[0].host());
                *witnesses.entry(ward).or_default() += 1;
            }
        }
        assert_eq!(Vec::from_iter(witnesses.into_values()), [WITNESSES; 12]);
    }
}
