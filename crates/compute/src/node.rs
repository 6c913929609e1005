//! Putting a node together, and what its front and its owner see of it.

use std::cell::{Cell, OnceCell};
use std::future::pending;
use std::net::Ipv4Addr;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, join_all, select};
use tenure_control::{AddressTooLong, Control, Identity, ProcessId};
use tenure_front::metrics::Reading;
use tenure_front::{Backend, Batch, BriefRead, Credentials, Front, GatewayLogin, Heat, Operation};
use tenure_host::{Instant, Stream, sleep, spawn, timeout};
use tenure_orders::news::{Listening, News, WantedEvents};
use tenure_orders::{
    Answer, Answered, Attribution, Layout, NodeId, Order, PartitionId, Served, StandIns, handshake, login,
};
use tenure_owner::{Neighbour, Owner, Trust};
use tenure_pool::{Leases, Pool};
use tenure_resp::Request;
use tenure_store::Store;

use crate::common::{Setup, callee};
use crate::gateways::Gateways;
use crate::holder::StoreHolder;
use crate::{demand, lines, readings, routes};

const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(1);
/// Once one loss is known, the others are waited for only so that the front judges them all at once.
const FURTHER_LOSSES: Duration = Duration::from_millis(50);

pub struct Node {
    pub setup: Rc<Setup>,
    pub pool: Pool,
    pub owner: Rc<Owner<OwnFront>>,
    pub control: Control,
    pub gateways: Rc<Gateways>,
    nodes_needed: Rc<Cell<f64>>,
}

/// Joins the cluster.
pub fn start(setup: Rc<Setup>, pool: Pool) -> Result<(Rc<Node>, Rc<Front>), AddressTooLong> {
    let (config, process, leases) = (&setup.config, &setup.process, Leases::new(pool.clone()));
    let options = tenure_store::Options { cache_bytes: config.cache_bytes, ..config.store.clone() };
    let layout = Layout {
        pool_id: pool.layout().pool_id,
        partitions: pool.layout().partitions as u16,
        copies: pool.layout().copies as u8,
    };
    let owner = Owner::start(Store::new(pool.clone(), leases.clone(), options), layout, OwnFront::default());
    let heat = Rc::new(Heat::default());
    let steering = Rc::new(OnceCell::new());
    let holder = StoreHolder {
        owner: owner.clone(),
        heat: heat.clone(),
        setup: setup.clone(),
        pool: pool.clone(),
        control: steering.clone(),
        lines: Rc::default(),
    };
    let (node, address) = (setup.id, config.advertise.clone());
    let identity = Identity { node, process: ProcessId::new(process.id() as u32), address };
    let control = Control::start(pool.clone(), leases, holder, identity, process.planner.clone())?;
    steering.get_or_init(|| control.clone());
    let front_config = tenure_front::Config {
        id: NodeId(setup.id.0),
        advertise: config.advertise.clone(),
        layout,
        max_value_bytes: owner.store.limits().value_bytes,
        credentials: Credentials::Node(config.peer_secrets().clone()),
        passwords: config.passwords.clone(),
        admin_passwords: config.admin_passwords.clone(),
        acl: config.acl.clone(),
        balancer_notice: config.any_key_listen.as_ref().map_or(Duration::ZERO, |_| config.balancer_notice),
        slowlog_threshold: config.slowlog_threshold,
        max_clients: config.max_clients,
        client_buffer_bytes: config.client_buffer_bytes,
        thread: setup.thread.into(),
        threads: config.threads,
        scripts: process.scripts.clone(),
        login_delays: process.login_delays.clone(),
        login_salt: process.id(),
    };
    let gateways = Gateways::new(owner.clone(), control.clone(), pool.clone());
    let nodes_needed = Rc::new(Cell::new(0.0));
    spawn(demand::follow(nodes_needed.clone(), config.threads));
    let node = Rc::new(Node { setup, pool, owner, control, gateways, nodes_needed });
    let view = node.control.view();
    let front = tenure_front::start(front_config, routes::of(&view), heat, node.clone());
    node.owner.neighbour.0.get_or_init(|| Rc::downgrade(&front));
    spawn(routes::keep_informed(node.clone(), front.clone(), view));
    Ok((node, front))
}

#[derive(Default)]
pub struct OwnFront(OnceCell<Weak<Front>>);

impl OwnFront {
    pub fn get(&self) -> Rc<Front> {
        self.0.get().and_then(Weak::upgrade).expect("the front's own tasks keep it")
    }
}

impl Neighbour for OwnFront {
    type Ordered = Operation;

    fn settle(&self, batch: &mut Vec<Answered<Operation>>) {
        let front = self.get();
        tenure_front::weigh_answers(&front, batch);
        tenure_front::settle_batch(&front, batch);
    }

    fn settle_gets(&self, batch: &mut Vec<BriefRead>) {
        let front = self.get();
        tenure_front::weigh_gets(&front, batch);
        tenure_front::settle_gets(&front, batch);
    }

    fn spell_out(&self, get: BriefRead) -> Box<Operation> {
        tenure_front::spell_out(&self.get(), get)
    }

    fn hear(&self, news: News) {
        tenure_front::hear(&self.get(), None, news);
    }

    fn stand_ins(&self, slot: u16) -> StandIns {
        self.get().routes().stand_ins(slot)
    }

    async fn room_for_news(&self) {
        tenure_front::room_for_news(&self.get()).await;
    }

    fn name(&self) -> u128 {
        self.get().name()
    }

    async fn tell_owner(&self, partition: PartitionId, listening: Listening) -> Option<tenure_resp::Value> {
        tenure_front::tell_owner(&self.get(), partition, listening).await.ok()
    }

    fn map_life(&self) -> Duration {
        self.get().map_life()
    }

    #[inline]
    fn note_request(&self, slot: u16, key: Option<&[u8]>, is_read: bool) {
        let heat = &self.get().heat;
        heat.note_visit();
        key.inspect(|key| heat.count(slot, key, is_read));
    }

    #[inline(always)]
    fn note_served(
        &self,
        served: Served<'_>,
        taken_at: Instant,
        trust: Trust,
        whose: impl FnOnce() -> Attribution,
    ) {
        tenure_front::note_served(&self.get(), served, taken_at, trust == Trust::Gateway, whose);
    }

    #[inline]
    fn wants_costs(&self) -> bool {
        self.get().costs.are_wanted()
    }

    async fn relay(&self, order: &Order) -> Answer {
        tenure_front::relay(&self.get(), order).await
    }

    fn note_replaced(&self, plan_version: u64) {
        spawn(tenure_front::note_replaced(self.get(), plan_version));
    }
}

impl Backend for Node {
    fn run(&self, batch: &mut Batch) {
        self.owner.run(batch);
    }

    fn has_other_since(&self, write: &Order, since: Instant) -> bool {
        let is_here = self.owner.is_served(write.partition);
        is_here && self.owner.has_other_since(write, write.writer(), since)
    }

    fn bytes(&self) -> usize {
        self.owner.bytes()
    }

    fn note_draining(&self, bytes: usize) {
        self.owner.note_draining(bytes);
    }

    fn want_events(&self, wanted: WantedEvents) {
        self.owner.want_events(wanted);
    }

    fn admit_peer(
        &self,
        stream: Rc<Stream>,
        hello: Request,
        login: Option<GatewayLogin>,
    ) -> LocalBoxFuture<'static, bool> {
        if let Some(hello) = login::Hello::parse(&hello) {
            let is_logged_in = login.is_some();
            spawn(self.gateways.clone().serve(stream, hello, callee(&self.pool, self.setup.id), login));
            return Box::pin(async move { is_logged_in });
        }
        let (setup, owner, me) = (self.setup.clone(), self.owner.clone(), callee(&self.pool, self.setup.id));
        Box::pin(async move {
            let caller = stream.ends().map_or(Ipv4Addr::UNSPECIFIED.into(), |ends| ends.remote.ip());
            // Another salt than for passwords, so that a client's mistakes do not delay a node on its machine.
            let delay = setup.process.login_delays.of(caller, !setup.process.id());
            let version =
                handshake::authenticate(&stream, setup.config.peer_secrets(), delay, me, &hello).await;
            match version {
                Some(_) if handshake::is_for_line(&hello) => {
                    spawn(async move { lines::serve(owner.store.clone(), &stream).await })
                }
                Some(version) => {
                    spawn(async move { owner.serve(&stream, Trust::Node, version, pending()).await })
                }
                None => {}
            }
            version.is_some()
        })
    }

    fn losses(&self) -> u64 {
        self.owner.store.losses()
    }

    fn confirm_partitions(&self, known: u64) -> LocalBoxFuture<'_, bool> {
        Box::pin(async move {
            let (store, is_confirmed) = (&self.owner.store, Cell::new(false));
            let confirm = |partition| store.confirm(partition).map(|is| is_confirmed.update(|was| was || is));
            let loss = async {
                store.changed().until(|| store.losses() != known).await;
                sleep(FURTHER_LOSSES).await;
            };
            timeout(
                CONFIRMATION_PATIENCE,
                select(pin!(loss), join_all(store.held().into_iter().map(confirm))),
            )
            .await;
            is_confirmed.get()
        })
    }

    fn has_fallen_silent(&self) -> bool {
        self.control.has_fallen_silent()
    }

    fn time_ms(&self) -> u64 {
        self.owner.store.clock().time().latest_ms
    }

    fn confirmed_time_us(&self, patience: Duration) -> LocalBoxFuture<'_, Result<u64, String>> {
        Box::pin(async move {
            let clock = self.owner.store.clock();
            let time = clock.confirmed_time(patience).await;
            time.map(|time| clock.refine(time.latest_ms)).map_err(|error| error.to_string())
        })
    }

    fn take_uncounted_pause(&self) -> Option<Instant> {
        self.owner.store.clock().take_uncounted_pause()
    }

    fn doubt(&self, partition: PartitionId) {
        self.control.doubt(partition);
    }

    fn seat_failure(&self, partition: PartitionId) -> Option<String> {
        self.pool.seat_failure(partition).map(|cause| cause.to_string())
    }

    /// A partition's log may be on any of the memory nodes.
    fn obstacle(&self, partition: PartitionId) -> Option<String> {
        let pool = &self.pool;
        let refused = || {
            let failures = pool.members().into_iter().filter_map(|member| pool.failure(member));
            failures.filter(|failure| failure.is_permanent()).nth(pool.layout().copies as usize - 1)
        };
        pool.seat_failure(partition)
            .or_else(refused)
            .or_else(|| pool.silence(partition))
            .map(|cause| cause.to_string())
    }

    fn node_beyond_split(&self, slot: u16) -> Option<String> {
        self.control.node_beyond_split(slot)
    }

    fn lists_keys(&self) -> LocalBoxFuture<'_, bool> {
        Box::pin(self.control.lists_keys())
    }

    fn watched(&self) -> Vec<NodeId> {
        self.control.watched().into_iter().map(|node| NodeId(node.0)).collect()
    }

    fn note_break(&self, node: NodeId) {
        self.control.note_break(tenure_control::NodeId(node.0));
    }

    fn suspect(&self, node: NodeId) {
        self.control.suspect(tenure_control::NodeId(node.0));
    }

    fn nodes_needed(&self) -> Option<f64> {
        Some(self.nodes_needed.get())
    }

    fn readings(&self) -> Vec<Reading> {
        readings::read(self)
    }
}
