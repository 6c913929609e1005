//! Whether nodes can be reached at the addresses that clients are given. Beats say nothing of that.
//!
//! The nodes stand in a ring by id. Each is a witness of the next few: it keeps opening connections to them, and reports
//! how that goes. A relay does the same for the owners of its slots. The planner [judges](crate::planner).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{AbortHandle, abortable, select};
use serde::{Deserialize, Serialize};
use tenure_host::{hooks, sleep, spawn};

use crate::holder::Holder;
use crate::shared::Shared;
use crate::view::{Node, View};
use crate::worker::{NodeId, State};

pub const WITNESSES: usize = 3;
/// The most nodes that a report names as missed.
const MOST_MISSED: usize = 6;
/// Between connections. Each is a new one, because an address that takes no more may still carry its old ones.
/// Keys must have moved within 2 s, when a client may have spent two time-outs of the five that it has.
pub(crate) const PERIOD: Duration = Duration::from_millis(250);
/// A node is missed after [`TRIES`] of these without a connection, which covers one lost packet. They are counted
/// singly, so that a pause of the witness is held against nobody.
const STEP: Duration = Duration::from_millis(110);
const TRIES: u32 = 10;

/// Enough of a node's id to tell it from the others of its fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; 3]);

impl From<NodeId> for Tag {
    fn from(node: NodeId) -> Tag {
        let [first, second, third, ..] = node.0.to_le_bytes();
        Tag([first, second, third])
    }
}

/// What a node has found. Only its first worker reports any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Of those whose witness it is.
    pub(crate) reached: Vec<Tag>,
    pub(crate) missed: Vec<Tag>,
}

impl Reach {
    pub fn misses(&self, node: NodeId) -> bool {
        self.missed.contains(&node.into())
    }

    /// Also true if it misses more than it can name.
    pub(crate) fn may_miss(&self, node: NodeId) -> bool {
        self.misses(node) || self.missed.len() >= MOST_MISSED
    }

    #[cfg(test)]
    pub(crate) fn largest() -> Reach {
        Reach { reached: vec![NodeId(1).into(); WITNESSES], missed: vec![NodeId(2).into(); MOST_MISSED] }
    }
}

struct Check {
    /// `None` until the first outcome.
    is_reached: Rc<Cell<Option<bool>>>,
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
    checks: BTreeMap<NodeId, Check>,
}

impl<H: Holder> Witness<H> {
    pub fn new(shared: Rc<Shared>, holder: Rc<H>) -> Witness<H> {
        Witness { shared, holder, checks: BTreeMap::new() }
    }

    /// At each tick: starts and ends checks as the plan requires, and reports them.
    pub fn attend(&mut self) {
        let view = self.shared.log.view();
        let (wards, mut wanted) = match self.is_on_duty(&view) {
            true => (wards(&view, self.shared.node), self.owners_and_missed(&view)),
            false => Default::default(),
        };
        wanted.splice(..0, wards.iter().copied());
        self.checks.retain(|id, _| wanted.iter().any(|node| node.id == *id));
        let mut reach = Reach::default();
        for (index, node) in wanted.into_iter().enumerate() {
            let start =
                || Check::start(self.shared.clone(), self.holder.clone(), node.id, node.address.clone());
            match self.checks.entry(node.id).or_insert_with(start).is_reached.get() {
                Some(true) if index < wards.len() => reach.reached.push(node.id.into()),
                Some(false) if !reach.may_miss(node.id) => reach.missed.push(node.id.into()),
                _ => {}
            }
        }
        let report = &mut self.shared.heartbeat.report.borrow_mut();
        if report.reach != reach {
            report.reach = reach;
            self.shared.has_news.set(true);
        }
    }

    fn is_on_duty(&self, view: &View) -> bool {
        let first = view.node(self.shared.node).and_then(|node| node.workers.iter().find(|it| it.is_alive()));
        first.is_some_and(|first| Some(first.occupant) == self.shared.heartbeat.occupant())
    }

    /// A node that was missed is checked until it is reached. Else a relay that is dropped would be named again.
    fn owners_and_missed<'a>(&self, view: &'a View) -> Vec<&'a Node> {
        let relayed = view.hot_slots().filter(|&slot| view.relays(slot).contains(&self.shared.node));
        let owners = relayed.filter_map(|slot| view.route(self.shared.pool.partition_of(slot)));
        let missed = self.checks.iter().filter(|(_, check)| check.is_reached.get() == Some(false));
        let ids = owners.map(|route| route.owner.identity.node).chain(missed.map(|(&id, _)| id));
        ids.filter_map(|id| view.node(id)).filter(|node| node.alive && node.id != self.shared.node).collect()
    }
}

/// Whether the node is in the ring.
pub fn stays(node: &Node) -> bool {
    node.workers.iter().any(|worker| worker.is_alive() && worker.state != State::Leaving)
}

/// The nodes whose witness `me` is. It cannot judge one that has its own address.
fn wards(view: &View, me: NodeId) -> Vec<&Node> {
    let (before, from_me) = view.nodes().split_at(view.nodes().partition_point(|node| node.id < me));
    let Some((me, after)) = from_me.split_first().filter(|(me, _)| stays(me)) else { return Vec::new() };
    after
        .iter()
        .chain(before)
        .filter(|node| stays(node) && node.address != me.address)
        .take(WITNESSES)
        .collect()
}

impl Check {
    fn start(shared: Rc<Shared>, holder: Rc<impl Holder>, node: NodeId, address: String) -> Check {
        let is_reached = Rc::new(Cell::new(None));
        let found = is_reached.clone();
        let (checking, task) = abortable(async move {
            let note = |is_reached| {
                let before = found.replace(Some(is_reached));
                if before != Some(is_reached) {
                    shared.alarm.notify();
                }
                before
            };
            loop {
                let failure = Cell::new(None);
                let connect = async {
                    while let Err(error) = holder.greet(&shared.pool, node, &address).await {
                        failure.set(Some(error));
                        sleep(if found.get() == Some(false) { PERIOD } else { STEP }).await;
                    }
                };
                let give_word = async {
                    for _ in 0..TRIES {
                        sleep(STEP).await;
                    }
                    if note(false) != Some(false) {
                        hooks::probe("control: a witness missed a node");
                        let cause = failure.take().unwrap_or_else(|| "it does not answer".into());
                        tracing::warn!(
                            peer = address,
                            "cannot reach a node at its advertised address: {cause}"
                        );
                    }
                    pending::<()>().await
                };
                select(pin!(connect), pin!(give_word)).await;
                if note(true) == Some(false) {
                    tracing::info!(peer = address, "a node can be reached again");
                }
                sleep(PERIOD).await;
            }
        });
        spawn(async { _ = checking.await });
        Check { is_reached, task }
    }
}
