//! Workers on threads of their own, over real memory nodes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tenure_control::{Control, Holder, Identity, NodeId, PlannerThread, ProcessId, Stats, inspect};
use tenure_host::{Mailbox, Postbox, os, spawn, timeout};
use tenure_memory::testing::TestNode;
use tenure_partition::{Site, found_member, read_seats};
use tenure_pool::{Lane, Leases, Options, Pool};
use tenure_verbs::Secrets;

use crate::holder::{Loads, Shelf};

pub const PARTITIONS: u16 = 64;
const HOT_SLOT: u16 = 0;
const POLL: Duration = Duration::from_millis(20);

pub enum Order {
    Crash,
    Leave,
    /// Blocks the thread until the sender is dropped.
    Freeze(std::sync::mpsc::Receiver<()>),
    Suspect(usize),
    /// Makes every turn long, from now on.
    FallBehind,
    /// Its clients make [`HOT_SLOT`] hot.
    Flood,
    /// It is this long before it offers to take any partition.
    Dawdle(Duration),
    /// Whether it reaches that worker.
    Reach(usize, bool),
}

#[derive(Clone, Debug, Default)]
pub struct Status {
    pub held: Vec<u16>,
    /// The partitions that this worker's view gives it, with no transfer under way.
    pub routed_here: Vec<u16>,
    pub workers_listed: usize,
    pub relays: Vec<usize>,
    pub cell: Option<u32>,
    pub stats: Stats,
}

struct Worker {
    orders: Postbox<Order>,
    status: Arc<Mutex<Status>>,
    thread: JoinHandle<()>,
}

pub struct Cluster {
    workers: BTreeMap<usize, Worker>,
    started: usize,
    pub memory: Vec<TestNode>,
    pub loads: Loads,
}

impl Cluster {
    pub fn start(memory_nodes: usize, workers: usize) -> Cluster {
        Cluster::with_copies(if memory_nodes < 3 { 1 } else { 2 }, memory_nodes, workers)
    }

    pub fn with_copies(copies: u32, memory_nodes: usize, workers: usize) -> Cluster {
        let memory = (0..memory_nodes).map(|_| TestNode::start(16 << 20)).collect();
        let mut cluster = Cluster { workers: BTreeMap::new(), started: 0, memory, loads: Loads::default() };
        let options = Options {
            partitions: Some(PARTITIONS.into()),
            segment_bytes: Some(4096),
            copies,
            ..Options::default()
        };
        let addresses = cluster.addresses();
        os::block_on(
            async move { tenure_pool::init(&addresses, &Secrets::none(), &options, found_member).await },
        )
        .unwrap()
        .unwrap();
        cluster.add(workers);
        cluster.wait_until_balanced();
        cluster
    }

    pub fn addresses(&self) -> Vec<String> {
        self.memory.iter().map(|node| node.address().to_owned()).collect()
    }

    pub fn add(&mut self, workers: usize) {
        for number in self.started..self.started + workers {
            let (mailbox, status) = (Mailbox::default(), Arc::<Mutex<Status>>::default());
            let orders = mailbox.postbox();
            let work = (number, self.addresses(), self.loads.clone(), mailbox, status.clone());
            let thread =
                thread::spawn(move || os::block_on(run(work.0, work.1, work.2, work.3, work.4)).unwrap());
            self.workers.insert(number, Worker { orders, status, thread });
        }
        self.started += workers;
    }

    pub fn tell(&self, number: usize, order: Order) {
        self.workers[&number].orders.send([order]);
    }

    /// Orders them all at once, and waits until they have gone.
    pub fn remove(&mut self, numbers: impl IntoIterator<Item = usize> + Clone, order: fn() -> Order) {
        numbers.clone().into_iter().for_each(|number| self.tell(number, order()));
        numbers.into_iter().for_each(|number| self.workers.remove(&number).unwrap().thread.join().unwrap());
    }

    pub fn statuses(&self) -> BTreeMap<usize, Status> {
        self.workers.iter().map(|(&number, worker)| (number, worker.status.lock().unwrap().clone())).collect()
    }

    fn ask_pool<T: 'static>(&self, question: impl AsyncFnOnce(Pool) -> T + 'static) -> T {
        let addresses = self.addresses();
        os::block_on(async move { question(Pool::open(&addresses, &Secrets::none()).await.unwrap()).await })
            .unwrap()
    }

    pub fn homed_on(&self, members: std::ops::Range<u16>) -> Vec<u16> {
        let homed: Vec<_> = self.ask_pool(async move |pool| {
            (0..PARTITIONS).filter(|&id| members.contains(&pool.seats(id)[0].0)).collect()
        });
        assert!(homed.len() >= usize::from(PARTITIONS) / 2);
        homed
    }

    pub fn occupied_cells(&self) -> usize {
        self.ask_pool(async |pool| inspect(&pool).await.unwrap().reports.len())
    }

    pub fn owned_partitions(&self) -> usize {
        self.ask_pool(async |pool| {
            let mut owned = 0;
            for id in 0..PARTITIONS {
                let seats = read_seats(&pool, pool.seats(id)[0], &[id], Lane::Request).await.unwrap();
                owned += usize::from(seats[0].unwrap().holder.is_some());
            }
            owned
        })
    }

    pub fn planner(&self) -> usize {
        let planner = |statuses: &BTreeMap<usize, Status>| {
            statuses.iter().find(|(_, it)| it.stats.is_planner).map(|(number, _)| *number)
        };
        planner(&self.wait_for("a planner", |statuses| planner(statuses).is_some())).unwrap()
    }

    pub fn wait_for(
        &self,
        what: &str,
        reached: impl Fn(&BTreeMap<usize, Status>) -> bool,
    ) -> BTreeMap<usize, Status> {
        let deadline = Instant::now() + Duration::from_secs(90);
        loop {
            let statuses = self.statuses();
            if reached(&statuses) {
                return statuses;
            }
            assert!(Instant::now() < deadline, "gave up waiting for {what}: {statuses:#?}");
            thread::sleep(POLL);
        }
    }

    pub fn wait_until_balanced(&self) -> BTreeMap<usize, Status> {
        self.wait_for("balance", |statuses| {
            let most = 1.25 * f64::from(PARTITIONS) / statuses.len() as f64;
            is_whole(statuses.values()) && statuses.values().all(|status| status.held.len() as f64 <= most)
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.workers.values().for_each(|worker| worker.orders.send([Order::Crash]));
    }
}

/// Each partition is held by exactly one of these workers, and their views say so.
pub fn is_whole<'a>(statuses: impl Iterator<Item = &'a Status> + Clone) -> bool {
    let mut held: Vec<u16> = statuses.clone().flat_map(|status| status.held.clone()).collect();
    held.sort_unstable();
    held.into_iter().eq(0..PARTITIONS) && statuses.into_iter().all(|status| status.held == status.routed_here)
}

async fn run(
    number: usize,
    addresses: Vec<String>,
    loads: Loads,
    orders: Mailbox<Order>,
    status: Arc<Mutex<Status>>,
) {
    let pool = Pool::open(&addresses, &Secrets::none()).await.unwrap();
    let leases = Leases::new(pool.clone());
    let shelf = Shelf::new(Site::new(pool.clone(), leases.clone()), loads);
    let node = NodeId(number as u128);
    let identity =
        Identity { node, process: ProcessId::new(number as u32), address: format!("worker-{number}:7000") };
    let planner = PlannerThread::default();
    let control = Control::start(pool, leases, shelf.clone(), identity, planner.handle()).unwrap();
    spawn(async { planner.run(&Secrets::none(), drop).await });
    let mut batch = Vec::new();
    loop {
        timeout(POLL, orders.receive(&mut batch)).await;
        for order in batch.drain(..) {
            match order {
                Order::Crash => return,
                Order::Leave => {
                    let (control, postbox) = (control.clone(), orders.postbox());
                    spawn(async move {
                        control.leave().await;
                        postbox.send([Order::Crash]);
                    });
                }
                Order::Freeze(thaw) => drop(thaw.recv()),
                Order::FallBehind => spawn(async {
                    loop {
                        std::thread::sleep(Duration::from_millis(1));
                        tenure_host::next_turn().await;
                    }
                }),
                Order::Dawdle(span) => shelf.receives_from.set(tenure_host::now() + span),
                Order::Flood => *shelf.slot_requests.borrow_mut() = vec![(HOT_SLOT, 10_000)],
                Order::Reach(other, true) => {
                    _ = shelf.out_of_reach.borrow_mut().remove(&NodeId(other as u128))
                }
                Order::Reach(other, false) => {
                    _ = shelf.out_of_reach.borrow_mut().insert(NodeId(other as u128))
                }
                Order::Suspect(other) => {
                    control.note_break(NodeId(other as u128));
                    control.suspect(NodeId(other as u128));
                }
            }
        }
        let view = control.view();
        let is_mine = |&id: &u16| {
            view.route(id).is_some_and(|route| route.owner.identity.node == node && route.target.is_none())
        };
        *status.lock().unwrap() = Status {
            held: shelf.held(),
            routed_here: (0..PARTITIONS).filter(is_mine).collect(),
            workers_listed: view.workers().count(),
            relays: view.relays(HOT_SLOT).iter().map(|node| node.0 as usize).collect(),
            cell: control.cell(),
            stats: control.stats(),
        };
    }
}
