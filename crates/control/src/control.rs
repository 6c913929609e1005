//! A worker's handle on the control plane.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, hooks, host_and_port, now, random_below, sleep, spawn};
use tenure_pool::{Leases, PartitionId, Pool};

use crate::board::heartbeat::Heartbeat;
use crate::board::report::Report;
use crate::control_loop::ControlLoop;
use crate::holder::Holder;
use crate::listers;
use crate::planner::PlannerHandle;
use crate::shared::{Shared, Stats};
use crate::succession::timing::{BEAT, LONGEST};
use crate::view::View;
use crate::worker::{CellId, Identity, MAX_ADDRESS_BYTES, NodeId, State, Zone};

/// A leaver goes with partitions in hand once it has for this long neither served any nor got rid of one.
const USELESS_STAY: Duration = Duration::from_secs(10);
/// How often one that is still handing over says so.
const SLOW_LEAVE: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
#[error("the advertised address is {0} bytes long, and the limit is {MAX_ADDRESS_BYTES}")]
pub struct AddressTooLong(usize);

/// One for each worker. Its tasks run on the current runtime.
#[derive(Clone)]
pub struct Control {
    shared: Rc<Shared>,
    /// When a connection to each node last broke.
    breaks: Rc<RefCell<BTreeMap<NodeId, Instant>>>,
    lister_checks: Rc<listers::Checks>,
}

impl Control {
    /// Joins the cluster. The worker must be ready for requests: partitions follow within a few beats.
    pub fn start(
        pool: Pool,
        leases: Leases,
        holder: impl Holder,
        identity: Identity,
        planner: PlannerHandle,
    ) -> Result<Control, AddressTooLong> {
        if identity.address.len() > MAX_ADDRESS_BYTES {
            return Err(AddressTooLong(identity.address.len()));
        }
        let report = Report { zone: Some(Zone::new(pool.own_zone())), ..Report::new(identity) };
        let heartbeat = Heartbeat::new(pool.clone(), leases.clone(), report);
        let shared = Rc::new(Shared::new(pool, heartbeat));
        spawn(ControlLoop::new(shared.clone(), leases, holder, planner).run());
        Ok(Control { shared, breaks: Rc::default(), lister_checks: Rc::default() })
    }

    /// Empty until the first plan has been read.
    pub fn view(&self) -> Rc<View> {
        self.shared.view.borrow().clone()
    }

    /// Notified when there is a new view.
    pub fn changed(&self) -> &Signal {
        &self.shared.view_changed
    }

    /// Changes if the worker is evicted and joins again.
    pub fn cell(&self) -> Option<CellId> {
        self.shared.heartbeat.occupant().map(|occupant| occupant.cell)
    }

    /// Whether this worker has joined, but no beat has landed lately.
    pub fn has_fallen_silent(&self) -> bool {
        self.shared.heartbeat.has_stopped_landing()
    }

    /// Then its plan may be that of the lesser side of a split, however late its term.
    pub fn lacks_most_keepers(&self) -> bool {
        self.shared.heartbeat.lacks_most_keepers()
    }

    pub fn stats(&self) -> Stats {
        Stats { is_planner: self.shared.is_planner(), ..self.shared.stats.get() }
    }

    /// Whether this node must list all keys to a client that sends `SCAN` to every node in turn. If not, it lists none.
    pub async fn lists_keys(&self) -> bool {
        !self.lister_checks.another_lists(&self.shared).await
    }

    /// The few nodes whose heir this worker is. It should keep a connection to each, and say when one breaks.
    /// They change with the view.
    pub fn watched(&self) -> BTreeSet<NodeId> {
        let view = self.view();
        let cells = self.shared.with_watch(|watch| Vec::from_iter(watch.nearest_owners()));
        let owners = cells.into_iter().filter_map(|cell| view.worker(cell)).filter(|owner| owner.is_alive());
        owners.map(|owner| owner.identity.node).filter(|&node| node != self.shared.identity.node).collect()
    }

    /// A connection to the node broke, and should be made again at once.
    pub fn note_break(&self, node: NodeId) {
        let mut breaks = self.breaks.borrow_mut();
        breaks.retain(|_, since| since.elapsed() < LONGEST);
        breaks.insert(node, now());
    }

    /// A new connection to the node was refused. Just after a break, that means that its process has ended, and its
    /// heirs do not wait. Not for time-outs, which load alone can cause.
    pub fn suspect(&self, node: NodeId) {
        if self.breaks.borrow_mut().remove(&node).is_some_and(|since| since.elapsed() < LONGEST) {
            self.shared.note_gone(node);
        }
    }

    /// A request for the partition is being held, or sent to another node. Its seats are checked against the view.
    pub fn doubt(&self, partition: PartitionId) {
        if self.shared.with_watch(|watch| watch.handle_doubt(partition, now())) {
            self.shared.news.notify();
        }
    }

    /// If the slot's seats are out of reach and some nodes are unheard, the network may have split. A client that
    /// reaches both sides is then better off asking one of those: any, because some may really be dead.
    #[inline]
    pub fn node_beyond_split(&self, slot: u16) -> Option<String> {
        if self.shared.unheard.borrow().is_empty() { None } else { self.node_near_seats(slot) }
    }

    #[cold]
    fn node_near_seats(&self, slot: u16) -> Option<String> {
        let (pool, unheard) = (&self.shared.pool, self.shared.unheard.borrow());
        let seats = pool.seats(pool.partition_of(slot));
        if !self.shared.with_watch(|watch| watch.is_out_of_reach(&seats, now())) {
            return None;
        }
        // One on a seat's own host most likely died with it.
        let host = |address: &str| host_and_port(address).map(|(host, _)| host.to_owned());
        let hosts = Vec::from_iter(seats.iter().filter_map(|&member| host(&pool.address(member)?)));
        let nodes =
            Vec::from_iter(unheard.iter().filter(|node| host(node).is_none_or(|it| !hosts.contains(&it))));
        nodes.get(random_below(nodes.len().max(1) as u64) as usize).map(|&node| node.clone())
    }

    /// Hands every partition over, or releases them if nobody is staying, and frees the cell. While anyone stays it
    /// takes as long as that needs, for a leaver that serves is better than no owner. It gives up only on partitions
    /// that it cannot serve or release; they are taken over later.
    pub async fn leave(&self) {
        let shared = &self.shared;
        shared.announce(State::Leaving);
        // From now on the mover starts to acquire nothing, so what it counts next can only fall.
        sleep(BEAT).await;
        let (mut least, mut useful_at, mut warned_at) = (usize::MAX, now(), now());
        loop {
            sleep(BEAT).await;
            let (view, unfinished) = (shared.log.view(), shared.unfinished.get());
            let someone_stays =
                view.workers().any(|worker| worker.is_alive() && worker.state != State::Leaving);
            let me = shared.me_in(&view).map(|worker| worker.occupant.cell);
            shared.releasing.set(me.is_some() && !someone_stays);
            // Clients are sent on by this plan, so it should name the new owners before the worker goes.
            let named = me.is_some() && view.plan.placements().any(|(_, placement)| placement.owner == me);
            if unfinished == 0 && (!named || shared.releasing.get()) {
                break;
            }
            let is_serving = shared.is_serving.get() && !self.has_fallen_silent();
            if unfinished < least || someone_stays && is_serving {
                (least, useful_at) = (least.min(unfinished), now());
            }
            if useful_at.elapsed() > USELESS_STAY {
                hooks::probe("control: left with partitions in hand");
                tracing::warn!(
                    partitions = unfinished,
                    "leaving with partitions that could not be handed over"
                );
                break;
            }
            if warned_at.elapsed() > SLOW_LEAVE {
                warned_at = now();
                tracing::warn!(
                    partitions = unfinished,
                    "still serving partitions until another node has them; a second signal stops this one at once"
                );
            }
        }
        shared.heartbeat.retire().await;
    }
}
