//! A worker's handle on the control plane, and the state that its tasks share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, hooks, now, spawn};
use tenure_partition::{Claim, claim_in};
use tenure_pool::{Lane, Leases, MemberId, Pool, ROOT_BYTES};

use crate::board::heartbeat::Heartbeat;
use crate::board::report::LIST_LIMIT;
use crate::plan::log::PlanLog;
use crate::second_opinion::SecondOpinion;
use crate::shares::{self, NoShares, Share};
use crate::split::{self, FarSide, Lookout};
use crate::steward::Steward;
use crate::ticker::{BEAT, TICK, Ticker};
use crate::{
    CellId, Holder, Identity, MAX_ADDRESS_BYTES, Node, NodeId, PartitionId, Report, State, View, Worker,
    follower, meter, planner, reach, stalls,
};

/// Long enough to outlast a verdict, and short enough not to catch a beat that is late for another reason.
const SUSPICION: Duration = Duration::from_millis(600);
const WATCHED: usize = 2;
/// A leaver that has handed nothing over for this long releases what it has, and after as long again, goes.
const STALLED_DRAIN: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
#[error("the advertised address is {0} bytes long, and the limit is {MAX_ADDRESS_BYTES}")]
pub struct AddressTooLong(usize);

/// The counts are of partitions, since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Not counting unowned partitions.
    pub takeovers: u64,
    pub moves_in: u64,
    pub moves_out: u64,
    pub is_planner: bool,
}

pub(crate) struct Shared {
    pub pool: Pool,
    pub leases: Leases,
    pub node: NodeId,
    pub ticker: Ticker,
    pub heartbeat: Rc<Heartbeat>,
    pub log: PlanLog,
    pub second_opinion: SecondOpinion,
    /// The homes of the partitions that the plan gives this worker.
    pub needed_homes: RefCell<BTreeSet<MemberId>>,
    pub disputed: RefCell<BTreeSet<PartitionId>>,
    pub wanted: RefCell<BTreeSet<PartitionId>>,
    /// Leaving, with nobody to hand over to.
    pub releasing: Cell<bool>,
    /// Partitions held and changes of hands under way, when the steward last looked.
    pub unfinished: Cell<usize>,
    /// What the planner wants of the reports; see [`crate::Effort`].
    pub counts_pool_work: Cell<bool>,
    pub shares_wanted_at: Cell<Instant>,
    pub far_side: RefCell<FarSide>,
    pub lookout: Lookout,
    suspicions: RefCell<BTreeMap<NodeId, Instant>>,
    stats: Cell<Stats>,
}

impl Shared {
    /// The plan as this worker acts on it.
    pub fn view(&self) -> Rc<View> {
        self.lookout.amend(self.log.view())
    }

    pub fn me_in<'a>(&self, view: &'a View) -> Option<&'a Worker> {
        let seat = self.heartbeat.seat()?;
        view.worker(seat.cell).filter(|worker| worker.seat == seat)
    }

    pub fn is_planner(&self) -> bool {
        self.heartbeat.seat().is_some_and(|seat| self.log.view().plan.planner == Some(seat))
    }

    pub fn suspect(&self, node: NodeId) {
        if self.suspicions.borrow_mut().insert(node, now()).is_none() {
            self.refresh_report();
            self.heartbeat.beat_now();
        }
    }

    pub fn suspects(&self, node: NodeId) -> bool {
        self.suspicions.borrow().get(&node).is_some_and(|since| since.elapsed() < SUSPICION)
    }

    /// The next [`WATCHED`] nodes that are not suspected, and those that are on the way. When many die at once,
    /// most of a node's watchers die with it.
    pub fn watched<'a>(&self, view: &'a View) -> impl Iterator<Item = &'a Node> {
        let mut trusted = 0;
        view.nodes_after(self.node).take(WATCHED + LIST_LIMIT).take_while(move |node| {
            let is_needed = trusted < WATCHED;
            trusted += usize::from(!self.suspects(node.id));
            is_needed
        })
    }

    pub fn announce(&self, state: State) {
        self.heartbeat.report.borrow_mut().state = state;
        self.heartbeat.beat_now();
    }

    /// Brings the report's suspicions and disputes up to date.
    pub fn refresh_report(&self) {
        let (view, mut report) = (self.log.view(), self.heartbeat.report.borrow_mut());
        let mut suspicions = self.suspicions.borrow_mut();
        suspicions.retain(|_, since| since.elapsed() < SUSPICION);
        let alive = suspicions.keys().filter_map(|&id| view.node(id)).filter(|node| node.alive);
        report.suspects = alive.map(|node| node.workers[0].seat.cell).take(LIST_LIMIT).collect();
        report.disputed = self.disputed.take().into_iter().take(LIST_LIMIT).collect();
    }

    pub fn count(&self, update: impl FnOnce(Stats) -> Stats) {
        self.stats.update(update);
    }

    /// `None` if the root is out of reach or damaged.
    pub async fn claim(&self, partition: PartitionId) -> Option<Claim> {
        let (home, address) = (self.pool.home(partition), self.pool.root_address(partition));
        claim_in(&self.pool.read(home, Lane::Request, address, ROOT_BYTES).await.ok()?, partition)
    }
}

/// One for each worker. Its tasks run on the current runtime.
#[derive(Clone)]
pub struct Control(Rc<Shared>);

impl Control {
    /// Joins the cluster. The worker must be ready for requests: partitions follow within a few beats.
    pub fn start(
        pool: Pool,
        leases: Leases,
        holder: impl Holder,
        identity: Identity,
    ) -> Result<Control, AddressTooLong> {
        if identity.address.len() > MAX_ADDRESS_BYTES {
            return Err(AddressTooLong(identity.address.len()));
        }
        let (ticker, holder) = (Ticker::new(), Rc::new(holder));
        let shared = Rc::new(Shared {
            node: identity.node,
            heartbeat: Heartbeat::start(pool.clone(), leases.clone(), ticker, Report::new(identity)),
            log: PlanLog::new(pool.clone()),
            pool,
            leases,
            ticker,
            second_opinion: SecondOpinion::default(),
            needed_homes: RefCell::default(),
            disputed: RefCell::default(),
            wanted: RefCell::default(),
            releasing: Cell::new(false),
            unfinished: Cell::new(0),
            counts_pool_work: Cell::default(),
            shares_wanted_at: Cell::default(),
            far_side: RefCell::default(),
            lookout: Lookout::default(),
            suspicions: RefCell::default(),
            stats: Cell::default(),
        });
        spawn(follower::follow(shared.clone()));
        spawn(planner::serve_when_elected(shared.clone()));
        spawn(meter::measure_load(shared.clone(), holder.clone()));
        spawn(reach::measure_reach(shared.clone(), holder.clone()));
        spawn(stalls::measure_stalls(shared.clone(), holder.clone()));
        spawn(split::watch_plans(shared.clone()));
        spawn(split::look_out(shared.clone(), holder.clone()));
        spawn(Steward::run(shared.clone(), holder));
        Ok(Control(shared))
    }

    /// Empty until the first plan has been read.
    pub fn view(&self) -> Rc<View> {
        self.0.view()
    }

    /// Notified when there is a new view.
    pub fn changed(&self) -> &Signal {
        &self.0.log.changed
    }

    /// Changes if the worker is evicted and joins again.
    pub fn cell(&self) -> Option<CellId> {
        self.0.heartbeat.seat().map(|seat| seat.cell)
    }

    /// Whether this worker has joined, but no beat has landed lately enough to keep it alive.
    pub fn has_fallen_silent(&self) -> bool {
        self.0.heartbeat.has_stopped_landing()
    }

    pub fn stats(&self) -> Stats {
        Stats { is_planner: self.0.is_planner(), ..self.0.stats.get() }
    }

    /// What this node covers of a command that a client sends to every node in turn. It stands for
    /// [`crate::LONGEST_PAUSE`] after any worker's last call.
    pub async fn share(&self) -> Result<Share, NoShares> {
        shares::own_share(&self.0).await
    }

    /// The few nodes to which one thread should keep an idle connection, so that it can call [`Control::suspect`]
    /// when their process ends. They change with the view, and with that call.
    pub fn watched(&self) -> Vec<NodeId> {
        self.0.watched(&self.view()).map(|node| node.id).collect()
    }

    /// A connection to the node broke or was refused. If it also misses a beat, it is dead. Not for
    /// time-outs, which load alone can cause.
    pub fn suspect(&self, node: NodeId) {
        self.0.suspect(node);
    }

    /// A request for the partition found no owner that answers. If none beats for two seconds and no plan
    /// mends that, this worker takes it.
    pub fn wanted(&self, partition: PartitionId) {
        self.0.wanted.borrow_mut().insert(partition);
        split::watch(&self.0, self.0.pool.home(partition));
        self.doubt(partition);
    }

    /// A client's request for the partition is going to another node, or is being held. If no keeper is in reach, the
    /// plan is checked against the partition's root.
    pub fn doubt(&self, partition: PartitionId) {
        split::doubt(&self.0, partition);
    }

    /// The same for a request that may be served here or forwarded, at no cost in a network that is whole.
    #[inline]
    pub fn doubt_if_split(&self, slot: u16) {
        if !self.0.far_side.borrow().is_deserted() {
            self.doubt(self.0.pool.partition_of(slot));
        }
    }

    /// If the network seems to have split between this worker and the slot's home, the address of a node that
    /// may be on the home's side.
    #[inline]
    pub fn node_beyond_split(&self, slot: u16) -> Option<String> {
        if self.0.far_side.borrow().is_deserted() {
            return None;
        }
        let pool = &self.0.pool;
        let home = pool.home(pool.partition_of(slot));
        split::watch(&self.0, home);
        self.0.far_side.borrow().node_near(home, &pool.address(home)?).map(str::to_owned)
    }

    /// Hands every partition over, or releases them if nobody is staying, and frees the cell. It gives up on
    /// partitions whose homes stay out of reach; they are taken over later.
    pub async fn leave(&self) {
        let shared = &self.0;
        shared.announce(State::Leaving);
        // From now on the steward starts to acquire nothing, so what it counts next can only fall.
        shared.ticker.next(BEAT).await;
        let (mut least, mut progressed_at) = (usize::MAX, now());
        loop {
            shared.ticker.next(TICK).await;
            let (view, unfinished) = (self.view(), shared.unfinished.get());
            if unfinished < least {
                (least, progressed_at) = (unfinished, now());
            }
            let someone_stays =
                view.workers().any(|worker| matches!(worker.state, State::Active | State::Joining));
            let me = shared.me_in(&view).map(|worker| worker.seat.cell);
            // Clients are sent on by this view, so it should name the new owners before the worker goes.
            let named = me.is_some() && view.plan.placements().any(|(_, placement)| placement.owner == me);
            if unfinished == 0 && (!named || shared.releasing.get()) {
                break;
            }
            if progressed_at.elapsed() > 2 * STALLED_DRAIN {
                hooks::probe("control: left with partitions in hand");
                tracing::warn!(
                    partitions = unfinished,
                    "leaving with partitions that could not be handed over"
                );
                break;
            }
            if (me.is_some() && !someone_stays) || progressed_at.elapsed() > STALLED_DRAIN {
                shared.releasing.set(true);
            }
        }
        shared.heartbeat.retire().await;
    }
}
