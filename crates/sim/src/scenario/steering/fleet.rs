//! Workers that are only a control plane and a [`Shelf`].

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tenure_control::{Control, Holder, Identity, NodeId, PlannerThread, ProcessId, Stats, inspect};
use tenure_host::hooks::{self, Work};
use tenure_host::{Mailbox, Postbox, next_turn, sleep, spawn};
use tenure_partition::{Site, read_seats};
use tenure_pool::{Lane, Leases, Options, Pool};
use tenure_verbs::Secrets;

use super::shelf::{Loads, Shelf};
use crate::dice::Dice;
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;
use crate::world::{Costs, Death, Process};

pub const PARTITIONS: u16 = 64;
pub const HOT_SLOT: u16 = 0;
pub const LOOK: Duration = Duration::from_millis(20);
const DEADLINE: Duration = Duration::from_secs(30);
const SEEDS: u64 = 4;

type Errand = Box<dyn FnOnce(&Control, &Shelf)>;
pub type Statuses = BTreeMap<usize, Status>;

#[derive(Clone, Debug, Default)]
pub struct Status {
    pub held: Vec<u16>,
    /// The partitions that this worker's view gives it, with no transfer under way.
    pub routed_here: Vec<u16>,
    /// The workers that its view gives any.
    pub owners: BTreeSet<NodeId>,
    pub workers_listed: usize,
    pub relays: Vec<usize>,
    pub cell: Option<u32>,
    pub stats: Stats,
}

struct Worker {
    process: Rc<Process>,
    errands: Postbox<Errand>,
    parts: Rc<OnceCell<(Control, Shelf)>>,
}

pub struct Fleet {
    pub cluster: Rc<Cluster>,
    pub loads: Loads,
    /// Numbered in the order that they started.
    workers: RefCell<Vec<Worker>>,
}

/// For each of a few seeds, gives `test` a balanced fleet.
pub fn with_fleet(copies: u32, members: usize, workers: usize, test: impl AsyncFn(&Fleet) + Copy + 'static) {
    for seed in 0..SEEDS {
        let dice = Dice::new(seed);
        let mut setup = Setup::draw(&dice, copies);
        (setup.members, setup.member_bytes, setup.journal_bytes) = (members, 16 << 20, 4 << 20);
        setup.pool = Options {
            partitions: Some(PARTITIONS.into()),
            segment_bytes: Some(4096),
            copies,
            ..Options::default()
        };
        let played = Cluster::without_compute_nodes(dice, setup, async move |cluster| {
            let fleet = Fleet { cluster, loads: Loads::default(), workers: RefCell::default() };
            fleet.add(workers);
            fleet.until_balanced().await;
            test(&fleet).await;
        });
        played.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

impl Fleet {
    pub fn add(&self, count: usize) {
        let (cluster, workers) = (&self.cluster, &mut *self.workers.borrow_mut());
        for number in workers.len()..workers.len() + count {
            let (process, errands) =
                (cluster.new_process("worker", cluster.new_machine()), Mailbox::default());
            let worker = Worker { process, errands: errands.postbox(), parts: Rc::default() };
            let main = work(number, cluster.clone(), self.loads.clone(), worker.parts.clone(), errands);
            worker.process.spawn_thread(&cluster.world, main);
            workers.push(worker);
        }
    }

    pub fn process(&self, number: usize) -> Rc<Process> {
        self.workers.borrow()[number].process.clone()
    }

    /// The errand runs on that worker's thread.
    pub fn tell(&self, number: usize, errand: impl FnOnce(&Control, &Shelf) + 'static) {
        self.workers.borrow()[number].errands.send([Box::new(errand) as Errand]);
    }

    pub fn crash(&self, numbers: impl IntoIterator<Item = usize>) {
        numbers.into_iter().for_each(|number| self.process(number).kill(&self.cluster.world, Death::Kill));
    }

    /// Has them all leave at once, and waits until they have gone.
    pub async fn dismiss(&self, numbers: Range<usize>) {
        for number in numbers.clone() {
            let (world, process) = (self.cluster.world.clone(), self.process(number));
            self.tell(number, move |control, _| {
                let control = control.clone();
                spawn(async move {
                    control.leave().await;
                    process.kill(&world, Death::Kill);
                });
            });
        }
        self.until("them to leave", |statuses| statuses.range(numbers.clone()).next().is_none()).await;
    }

    /// Makes every turn long, from now on.
    pub fn hold_back(&self, number: usize) {
        self.process(number).set_costs(&self.cluster.world, Costs { put: 1_000_000, ..Costs::default() });
        let toil = async {
            loop {
                hooks::spend(Work::Put, 1);
                next_turn().await;
            }
        };
        self.tell(number, |_, _| spawn(toil));
    }

    pub fn stop_members(&self, members: Range<usize>) {
        let nodes = self.cluster.memory_nodes();
        nodes[members].iter().for_each(|node| self.cluster.afflict(node, Ailment::Dead(Death::Kill)));
    }

    pub fn restart_members(&self) {
        self.cluster.memory_nodes().iter().for_each(|node| self.cluster.cure(node));
    }

    /// Of the live workers.
    pub fn statuses(&self) -> Statuses {
        let status = |(control, shelf): &(Control, Shelf), number| {
            let view = control.view();
            let is_mine = |&id: &u16| {
                view.route(id).is_some_and(|it| it.owner.identity.node == node(number) && it.target.is_none())
            };
            Status {
                held: shelf.held(),
                routed_here: (0..PARTITIONS).filter(is_mine).collect(),
                owners: (0..PARTITIONS).filter_map(|id| Some(view.route(id)?.owner.identity.node)).collect(),
                workers_listed: view.workers().count(),
                relays: view.relays(HOT_SLOT).iter().map(|node| node.0 as usize).collect(),
                cell: control.cell(),
                stats: control.stats(),
            }
        };
        let workers = self.workers.borrow();
        let live = workers.iter().enumerate().filter(|(_, worker)| worker.process.is_alive());
        live.map(|(number, it)| {
            (number, it.parts.get().map(|parts| status(parts, number)).unwrap_or_default())
        })
        .collect()
    }

    async fn pool(&self) -> Pool {
        self.cluster.open_pool().await.unwrap()
    }

    pub async fn homed_on(&self, members: Range<u16>) -> Vec<u16> {
        let pool = self.pool().await;
        let homed = Vec::from_iter((0..PARTITIONS).filter(|&id| members.contains(&pool.seats(id)[0].0)));
        assert!(homed.len() >= usize::from(PARTITIONS) / 2);
        homed
    }

    pub async fn occupied_cells(&self) -> usize {
        inspect(&self.pool().await).await.unwrap().reports.len()
    }

    pub async fn owned_partitions(&self) -> usize {
        let (pool, mut owned) = (self.pool().await, 0);
        for id in 0..PARTITIONS {
            let seats = read_seats(&pool, pool.seats(id)[0], &[id], Lane::Request).await.unwrap();
            owned += usize::from(seats[0].unwrap().holder.is_some());
        }
        owned
    }

    pub async fn planner(&self) -> usize {
        let planner = |statuses: &Statuses| Some(*statuses.iter().find(|(_, it)| it.stats.is_planner)?.0);
        planner(&self.until("a planner", |statuses| planner(statuses).is_some()).await).unwrap()
    }

    pub async fn until(&self, what: &str, is_reached: impl Fn(&Statuses) -> bool) -> Statuses {
        self.until_found(what, async |statuses| is_reached(statuses)).await
    }

    pub async fn until_found(&self, what: &str, is_reached: impl AsyncFn(&Statuses) -> bool) -> Statuses {
        let deadline = self.cluster.world.now() + DEADLINE;
        loop {
            let statuses = self.statuses();
            if is_reached(&statuses).await {
                return statuses;
            }
            assert!(self.cluster.world.now() < deadline, "gave up waiting for {what}: {statuses:?}");
            sleep(LOOK).await;
        }
    }

    pub async fn until_balanced(&self) -> Statuses {
        let is_balanced = |statuses: &Statuses| {
            let most = 1.25 * f64::from(PARTITIONS) / statuses.len() as f64;
            is_whole(statuses.values()) && statuses.values().all(|status| status.held.len() as f64 <= most)
        };
        self.until("balance", is_balanced).await
    }
}

pub fn node(number: usize) -> NodeId {
    NodeId(number as u128)
}

/// Each partition is held by exactly one of these workers, and their views say so.
pub fn is_whole<'a>(statuses: impl Iterator<Item = &'a Status> + Clone) -> bool {
    let mut held: Vec<u16> = statuses.clone().flat_map(|status| status.held.clone()).collect();
    held.sort_unstable();
    held.into_iter().eq(0..PARTITIONS) && statuses.into_iter().all(|status| status.held == status.routed_here)
}

async fn work(
    number: usize,
    cluster: Rc<Cluster>,
    loads: Loads,
    parts: Rc<OnceCell<(Control, Shelf)>>,
    errands: Mailbox<Errand>,
) {
    let pool = cluster.open_pool().await.unwrap();
    let (leases, planner) = (Leases::new(pool.clone()), PlannerThread::default());
    let shelf = Shelf::new(Site::new(pool.clone(), leases.clone()), loads);
    let (process, address) = (ProcessId::new(number as u32), format!("worker-{number}:7000"));
    let identity = Identity { node: node(number), process, address };
    let control = Control::start(pool, leases, shelf.clone(), identity, planner.handle()).unwrap();
    spawn(async { planner.run(&Secrets::none(), drop).await });
    let ((control, shelf), mut batch) = (parts.get_or_init(|| (control, shelf)), Vec::new());
    loop {
        errands.receive(&mut batch).await;
        batch.drain(..).for_each(|errand| errand(control, shelf));
    }
}
