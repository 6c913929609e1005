//! The nodes of a run, and the supervisor that restarts those that die.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_host::{Listener, sleep};
use tenure_memory::{Entrance, Error, Ports, image_area_bytes};
use tenure_pool::Pool;
use tenure_users::Acl;
use tenure_verbs::Secrets;

use super::bad_node::Ailment;
use super::drills::Cues;
use super::evening::{Phase, zone_of};
use super::setup::{Setup, Theme};
use crate::workload::{Client, Workload};
use crate::world::{Clock, Death, Drive, MachineId, Mounted, Platters, Process, World};

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(10);
const MOST_DRIFT_PPM: i64 = 20_000;

pub struct MemoryNode {
    pub machine: MachineId,
    pub drive: Rc<Drive>,
    pub process: RefCell<Option<Rc<Process>>>,
    restart_at: Cell<Duration>,
    /// It found its disk damaged, said so, and stays down.
    pub has_given_up: Cell<bool>,
    /// It erases its disk before it next starts.
    is_dismissed: Cell<bool>,
    pub ailment: Cell<Option<Ailment>>,
    /// Its disk has lost something, at some time.
    pub has_forgotten: Cell<bool>,
    /// It lacks something that has not been repaired.
    pub is_spoilt: Cell<bool>,
    /// It has been declared lost, or drained.
    pub is_retired: Cell<bool>,
    pub old_copies: RefCell<Vec<Platters>>,
}

pub struct ComputeNode {
    pub process: Rc<Process>,
    /// A contender has none.
    handle: Option<tenure_compute::Handle>,
    leaving: Cell<bool>,
}

pub struct Cluster {
    own: Weak<Cluster>,
    pub world: Rc<World>,
    pub setup: Setup,
    pub workload: Rc<Workload>,
    memory: RefCell<Vec<Rc<MemoryNode>>>,
    compute: RefCell<Vec<Rc<ComputeNode>>>,
    gateways: RefCell<Vec<Rc<Process>>>,
    pub gateways_acl: Acl,
    /// Dead compute nodes that will be replaced: when, and on which machine if the same.
    replacements: RefCell<Vec<(Duration, Option<MachineId>)>>,
    /// A node that clients do not ask for the slot map.
    pub unlisted: Cell<Option<MachineId>>,
    /// The longest that service has taken to return after a last fault.
    pub slowest_recovery: Cell<Duration>,
    /// An operator is declaring the bad node lost.
    pub is_declaring: Cell<bool>,
    /// No compute node is started.
    pub is_fleet_stopped: Cell<bool>,
    /// Deadlines, and nothing else, may be wrong by this much more.
    pub clocks_stopped: Cell<Duration>,
    /// Of an evening.
    pub phases: RefCell<Vec<Phase>>,
    machines: Cell<u16>,
}

impl MemoryNode {
    pub fn address(&self) -> String {
        format!("{}:6000", self.machine.ip())
    }

    pub fn kill(&self, world: &World, death: Death) {
        self.process.borrow().iter().for_each(|process| process.kill(world, death));
    }
}

impl ComputeNode {
    /// It may give up on a handover, and its partitions are then rightly taken.
    pub fn leave(&self, world: &World) {
        world.health.harm(self.process.machine, Duration::MAX);
        self.leaving.set(self.handle.is_some());
        self.handle.iter().for_each(tenure_compute::Handle::leave);
    }
}

impl Cluster {
    pub fn new(workload: Rc<Workload>, setup: Setup) -> Rc<Cluster> {
        Rc::new_cyclic(|own| Cluster {
            own: own.clone(),
            world: workload.world.clone(),
            setup,
            workload,
            memory: RefCell::default(),
            compute: RefCell::default(),
            gateways: RefCell::default(),
            gateways_acl: Acl::default(),
            replacements: RefCell::default(),
            unlisted: Cell::new(None),
            slowest_recovery: Cell::default(),
            is_declaring: Cell::new(false),
            is_fleet_stopped: Cell::new(false),
            clocks_stopped: Cell::default(),
            phases: RefCell::default(),
            machines: Cell::new(0),
        })
    }

    pub fn memory_nodes(&self) -> Vec<Rc<MemoryNode>> {
        self.memory.borrow().clone()
    }

    pub fn members(&self) -> Vec<Rc<MemoryNode>> {
        self.memory_nodes().into_iter().filter(|node| !node.is_retired.get()).collect()
    }

    pub fn swap_places(&self, one: &MemoryNode, other: &MemoryNode) {
        let nodes = &mut *self.memory.borrow_mut();
        let [one, other] = [one, other].map(|node| nodes.iter().position(|own| own.machine == node.machine));
        one.zip(other).into_iter().for_each(|(one, other)| nodes.swap(one, other));
    }

    pub fn compute_nodes(&self) -> Vec<Rc<ComputeNode>> {
        self.compute.borrow().iter().filter(|node| node.process.is_alive()).cloned().collect()
    }

    pub fn staying_nodes(&self) -> Vec<Rc<ComputeNode>> {
        self.compute_nodes().into_iter().filter(|node| !node.leaving.get()).collect()
    }

    pub fn founders(&self) -> Vec<String> {
        self.memory.borrow().iter().take(self.setup.members).map(|node| node.address()).collect()
    }

    pub async fn open_pool(&self) -> Result<Pool, String> {
        Pool::open(&self.founders(), &Secrets::none()).await.map_err(|error| error.to_string())
    }

    pub fn new_machine(&self) -> MachineId {
        self.machines.update(|count| count + 1);
        MachineId(self.machines.get())
    }

    /// Its clock runs as fast or slow as the stated bound allows, more often than not.
    pub fn new_process(&self, role: &str, machine: MachineId) -> Rc<Process> {
        let (dice, bound) = (&self.world.dice, MOST_DRIFT_PPM);
        let clock = Clock {
            origin_ns: dice.magnitude(1..=1 << 50),
            drift_ppm: dice.pick(&[-bound, 0, bound]),
            wall_skew_ms: Cell::new(self.draw_wall_skew()),
            ..Clock::default()
        };
        self.world.network.set_power(&self.world, machine, true);
        self.world.note(format_args!("{role}{} starts", machine.0));
        Process::new(format!("{role}{}", machine.0), machine, clock)
    }

    pub fn draw_wall_skew(&self) -> i64 {
        self.world.dice.between(0..=2 * self.setup.wall_skew_ms) as i64 - self.setup.wall_skew_ms as i64
    }

    pub fn blank_platters(&self) -> Platters {
        [vec![0; self.setup.journal_bytes], vec![0; image_area_bytes(self.setup.member_bytes) as usize]]
    }

    pub fn add_memory_node(&self) -> Rc<MemoryNode> {
        let (machine, workload) = (self.new_machine(), self.workload.clone());
        let watch = move |journal: &[u8]| workload.journals.watch(&workload.world, machine, journal);
        let drive = Drive::new(self.world.clone(), self.blank_platters(), self.setup.disk_latency, watch);
        let node = Rc::new(MemoryNode {
            machine,
            drive: Rc::new(drive),
            process: RefCell::default(),
            restart_at: Cell::default(),
            has_given_up: Cell::new(false),
            is_dismissed: Cell::new(false),
            ailment: Cell::new(None),
            has_forgotten: Cell::new(false),
            is_spoilt: Cell::new(false),
            is_retired: Cell::new(false),
            old_copies: RefCell::default(),
        });
        self.memory.borrow_mut().push(node.clone());
        node
    }

    fn start_memory_node(&self, node: &Rc<MemoryNode>) {
        if node.is_dismissed.take() {
            node.drive.lose_power();
            node.drive.platters.replace(self.blank_platters());
        }
        let (process, workload) = (self.new_process("memory", node.machine), self.workload.clone());
        let options = tenure_memory::Options {
            size: self.setup.member_bytes,
            bandwidth_bits: self.setup.member_bits_per_second,
            is_dispensable: Some(tenure_partition::is_dispensable),
            ..Default::default()
        };
        let (address, disk, own) = (node.address(), Mounted(node.drive.clone()), process.clone());
        let supervised = node.clone();
        // As one of several members in a process is.
        let is_scripted = self.setup.drill.is_some() || matches!(self.setup.theme, Theme::Evening(_));
        let is_behind_ports = !is_scripted && self.world.dice.one_in(3);
        let lobby = is_behind_ports.then(|| {
            let ((ports, mut lobbies), address) = (Ports::new(1), address.clone());
            process.spawn_thread(&self.world, async move {
                let Ok(listener) = Listener::bind(&address) else { return };
                ports.serve(vec![listener], Secrets::none()).await
            });
            Ok(Entrance::Lobby(lobbies.remove(0)))
        });
        process.spawn_thread(&self.world, async move {
            let Ok(entrance) = lobby.unwrap_or_else(|| Listener::bind(&address).map(Entrance::from)) else {
                return;
            };
            let Err(error) = tenure_memory::serve(entrance, disk, options).await;
            workload.world.note(format_args!("exits: {error}"));
            supervised.is_dismissed.set(matches!(error, Error::Dismissed));
            supervised.has_forgotten.update(|had| had || supervised.is_dismissed.get());
            supervised.has_given_up.set(!matches!(error, Error::Disk(_) | Error::Dismissed));
            if supervised.has_given_up.get() && !supervised.has_forgotten.get() {
                workload.world.fail(format_args!("a memory node stopped with no cause: {error}"));
            }
            own.kill(&workload.world, Death::Kill);
        });
        node.process.replace(Some(process));
        self.keep_ailing(node);
    }

    pub fn start_compute_node(&self, machine: Option<MachineId>) {
        if self.is_fleet_stopped.get() || self.staying_nodes().len() >= self.setup.most_compute_nodes {
            return;
        }
        let process = self.new_process("compute", machine.unwrap_or_else(|| self.new_machine()));
        let handle = match self.setup.theme {
            Theme::Contest => self.run_contender(&process),
            _ => self.run_compute_node(&process),
        };
        self.compute.borrow_mut().push(Rc::new(ComputeNode { process, handle, leaving: Cell::new(false) }));
    }

    fn run_contender(&self, process: &Rc<Process>) -> Option<tenure_compute::Handle> {
        let (cluster, own) = (self.own.upgrade()?, process.clone());
        process.spawn_thread(&self.world, async move {
            loop {
                match cluster.clone().actor(Cues::default(), own.clone()).await {
                    Ok(actor) => return actor.contend().await,
                    Err(_) => sleep(SUPERVISION_INTERVAL).await,
                }
            }
        });
        None
    }

    fn run_compute_node(&self, process: &Rc<Process>) -> Option<tenure_compute::Handle> {
        let address = |port| format!("{}{port}", process.machine.ip());
        let mut config = tenure_compute::Config::new(address(Client::PORT), self.founders());
        config.threads = self.world.dice.between(1..=self.setup.most_threads) as usize;
        config.zone = matches!(self.setup.theme, Theme::Evening(_)).then(|| zone_of(process.machine).into());
        config.cache_bytes = self.setup.cache_bytes;
        config.store.cache_policy = self.setup.cache_policy;
        config.any_key_listen = Some(address(Client::ANY_KEY_PORT));
        // Or few leavers would close their ports before a run ends.
        config.balancer_notice = Duration::ZERO;
        let running = Rc::new(Cell::new(config.threads));
        let tenure_compute::Process { nodes, planner, handle } =
            tenure_compute::Process::new(config).expect("the ports are low");
        for node in nodes {
            let (world, own, running) = (self.world.clone(), process.clone(), running.clone());
            let workload = self.workload.clone();
            process.spawn_thread(&self.world, async move {
                match node.run().await {
                    Err(_) if workload.damaged.get() => own.kill(&world, Death::Kill),
                    Err(error) if own.is_alive() => {
                        world.fail(format_args!("a compute node stopped: {error}"))
                    }
                    _ => world.note(format_args!("has left")),
                }
                running.update(|count| count - 1);
                if running.get() == 0 {
                    own.kill(&world, Death::Kill);
                }
                world.exit_thread();
            });
        }
        process.spawn_thread(&self.world, planner.run());
        self.workload.addresses.borrow_mut().push(address(Client::PORT));
        Some(handle)
    }

    /// It begins with the compute nodes that run now.
    pub fn start_gateway(&self, machine: MachineId) -> Rc<Process> {
        let (process, world) = (self.new_process("gateway", machine), self.world.clone());
        let listen = vec![format!("{}{}", machine.ip(), Client::GATEWAY_PORT)];
        let mut config = tenure_gateway::Config::new(listen, self.workload.addresses.borrow().clone());
        config.acl = self.gateways_acl.clone();
        let own = process.clone();
        process.spawn_thread(&self.world, async move {
            if let Err(error) = tenure_gateway::run(config, std::future::pending()).await
                && own.is_alive()
            {
                world.fail(format_args!("a gateway stopped: {error}"));
            }
        });
        process
    }

    /// And harms one, about once a second.
    fn supervise_gateways(&self) {
        let (world, dice, gateways) = (&self.world, &self.world.dice, &mut *self.gateways.borrow_mut());
        while gateways.len() < self.setup.gateways {
            let machine = self.new_machine();
            self.workload.gateways.borrow_mut().push(format!("{}{}", machine.ip(), Client::GATEWAY_PORT));
            gateways.push(self.start_gateway(machine));
        }
        for gateway in gateways {
            if !gateway.is_alive() {
                *gateway = self.start_gateway(gateway.machine);
            } else if !world.is_calm() && dice.one_in(200) {
                let (span, node) = (dice.millis(50..=1500), dice.pick(&self.compute_nodes()).process.machine);
                match dice.below(6) {
                    0 => gateway.kill(world, Death::Kill),
                    1 => gateway.freeze(world, span),
                    2 => gateway.stop_clock(world, span),
                    3 => world.network.stall_connections(world, gateway.machine, node, span),
                    4 => world.network.stall_connections(world, node, gateway.machine, span),
                    _ => world.network.reset_connections(world, gateway.machine, 2, Duration::ZERO),
                }
            }
        }
    }

    pub async fn supervise_forever(self: Rc<Self>) {
        loop {
            self.supervise();
            sleep(SUPERVISION_INTERVAL).await;
        }
    }

    /// Notices deaths, and restarts what is due. In a calm, everything is due.
    pub fn supervise(&self) {
        let (world, dice) = (&self.world, &self.world.dice);
        let is_due = |time| world.is_calm() || time <= world.now();
        for node in self.memory_nodes() {
            if let Some(dead) = node.process.borrow_mut().take_if(|process| !process.is_alive()) {
                node.restart_at.set(world.now() + dice.millis(self.setup.outage_ms.clone()));
                if dead.death() == Some(Death::PowerLoss) {
                    node.drive.lose_power();
                }
            } else if node.process.borrow().is_some() {
                continue;
            }
            let stays_down = node.has_given_up.get() || matches!(node.ailment.get(), Some(Ailment::Dead(_)));
            if is_due(node.restart_at.get()) && !stays_down {
                self.start_memory_node(&node);
            }
        }
        let dead: Vec<_> =
            self.compute.borrow_mut().extract_if(.., |node| !node.process.is_alive()).collect();
        for node in dead {
            let machine = dice.one_in(2).then_some(node.process.machine);
            self.replacements.borrow_mut().push((world.now() + dice.millis(10..=3000), machine));
        }
        let due: Vec<_> = self.replacements.borrow_mut().extract_if(.., |(time, _)| is_due(*time)).collect();
        for (_, machine) in due {
            if self.staying_nodes().len() < self.setup.compute_nodes {
                self.start_compute_node(machine);
            }
        }
        let address = |node: &Rc<ComputeNode>| format!("{}{}", node.process.machine.ip(), Client::PORT);
        let is_listed = |node: &&Rc<ComputeNode>| self.unlisted.get() != Some(node.process.machine);
        let live: Vec<String> = self.compute_nodes().iter().filter(is_listed).map(address).collect();
        if !live.is_empty() {
            self.workload.addresses.replace(live);
            self.supervise_gateways();
        }
    }
}
