//! The cluster: which nodes exist, how each is started, and when all are ready.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{env, fmt, fs, mem, thread};

use anyhow::{Context, Result, bail, ensure};

use crate::client::{Client, ClientOptions, SLOTS};
use crate::config::Config;
use crate::port::Port;
use crate::process::{Process, State, Usage};
use crate::proxy::{Proxy, Reach};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Each kind is numbered from zero in order of adding. A node keeps its number and port when restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    Memory(usize),
    Compute(usize),
}

impl NodeId {
    pub fn is_compute(self) -> bool {
        matches!(self, Self::Compute(_))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Memory(number) => formatter.pad(&format!("memory-{number}")),
            Self::Compute(number) => formatter.pad(&format!("compute-{number}")),
        }
    }
}

struct Node {
    process: Process,
    /// One for each thread.
    ports: Vec<Port>,
    arguments: Vec<String>,
    /// Spent by the processes that this node ran before its last restart.
    earlier_cpu_seconds: f64,
    reach: Arc<Reach>,
    _proxies: Vec<Proxy>,
}

/// Dropping it kills every node and leaves the directory.
pub struct Fleet {
    config: Config,
    nodes: BTreeMap<NodeId, Node>,
    /// The directory had a pool already, whose memory nodes were on other ports.
    has_moves_to_record: bool,
}

impl Fleet {
    /// Starts the memory nodes, runs `init` unless the directory has a pool, starts the compute nodes, and
    /// waits until the cluster is ready.
    pub fn start(config: Config) -> Result<Self> {
        fs::create_dir_all(config.directory.join("logs"))
            .with_context(|| format!("cannot create {}", config.directory.display()))?;
        let mut fleet = Self { config, nodes: BTreeMap::new(), has_moves_to_record: false };
        for _ in 0..fleet.config.memory_nodes {
            fleet.add_memory()?;
        }
        fleet.wait_until_ready()?;
        fleet.initialise()?;
        for _ in 0..fleet.config.compute_nodes {
            fleet.add_compute()?;
        }
        fleet.wait_until_ready()?;
        Ok(fleet)
    }

    /// Starts an empty memory node. Making it a member of an existing pool is up to the caller.
    pub fn add_memory(&mut self) -> Result<NodeId> {
        let number = self.ids().filter(|id| !id.is_compute()).count();
        let id = NodeId::Memory(number);
        let ports = numbered_ports(self.config.first_memory_port, number, 1)?;
        let (directory, size) = (self.data_directory(id), self.config.memory_bytes);
        let mut arguments = words(&[&"memory", &"--dir", &directory.display(), &"--size", &size]);
        arguments.extend_from_slice(&self.config.memory_flags);
        self.add(id, ports, arguments, Arc::default(), Vec::new())
    }

    /// Starts a compute node and returns at once.
    pub fn add_compute(&mut self) -> Result<NodeId> {
        self.add_compute_with(&[])
    }

    /// Like [`Self::add_compute`], with more flags for this node only.
    pub fn add_compute_with(&mut self, flags: &[&str]) -> Result<NodeId> {
        // No sooner, since a pool of an earlier format must be migrated first.
        if mem::take(&mut self.has_moves_to_record) {
            self.record_moves()?;
        }
        let number = self.ids().filter(|id| id.is_compute()).count();
        let ports = numbered_ports(self.config.first_compute_port, number, self.config.threads)?;
        let (reach, mut proxies) = (Arc::<Reach>::default(), Vec::new());
        let mut pool = self.memory_addresses();
        if self.config.cuttable_links {
            for (number, address) in pool.iter_mut().enumerate() {
                let ends = [reach.clone(), self.node(NodeId::Memory(number))?.reach.clone()];
                let proxy = Proxy::start(*address, ends)?;
                *address = proxy.address;
                proxies.push(proxy);
            }
        }
        let (pool, cache, threads) = (comma_separated(&pool), self.config.cache_bytes, self.config.threads);
        let mut arguments =
            words(&[&"compute", &"--pool", &pool, &"--cache", &cache, &"--threads", &threads]);
        arguments.extend_from_slice(&self.config.compute_flags);
        arguments.extend(flags.iter().map(ToString::to_string));
        self.add(NodeId::Compute(number), ports, arguments, reach, proxies)
    }

    /// Sends SIGTERM and returns at once.
    pub fn terminate(&mut self, id: NodeId) -> Result<()> {
        self.node_mut(id)?.process.terminate().with_context(|| format!("cannot stop {id}"))
    }

    /// Sends SIGKILL and waits until the process is gone.
    pub fn kill(&mut self, id: NodeId) -> Result<()> {
        self.node_mut(id)?.process.kill()
    }

    pub fn freeze(&mut self, id: NodeId) -> Result<()> {
        self.node_mut(id)?.process.freeze().with_context(|| format!("cannot freeze {id}"))
    }

    pub fn thaw(&mut self, id: NodeId) -> Result<()> {
        self.node_mut(id)?.process.thaw().with_context(|| format!("cannot thaw {id}"))
    }

    /// Like [`Self::restart`], with more flags from now on.
    pub fn restart_with(&mut self, id: NodeId, flags: &[&str]) -> Result<()> {
        self.node_mut(id)?.arguments.extend(flags.iter().map(ToString::to_string));
        self.restart(id)
    }

    /// Each compute node has the address in `--pool` from its next start, as it should after a replacement.
    pub fn add_to_pool_flags(&mut self, address: &str) {
        for (_, node) in self.nodes.iter_mut().filter(|(id, _)| id.is_compute()) {
            node.arguments.extend(words(&[&"--pool", &address]));
        }
    }

    /// Kills the node if it is alive, starts it again on the same port, and returns at once.
    pub fn restart(&mut self, id: NodeId) -> Result<()> {
        self.kill(id)?;
        let process = self.spawn(&id.to_string(), &self.node(id)?.arguments)?;
        let node = self.node_mut(id)?;
        node.earlier_cpu_seconds += node.process.usage().cpu_seconds;
        node.process = process;
        Ok(())
    }

    /// Silences a node's links to those of the other kind until [`Self::heal`]. Clients, tools and peers still reach it.
    pub fn cut(&mut self, id: NodeId) -> Result<()> {
        self.reach(id)?.is_cut.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Holds up each piece that passes over those links, either way, until [`Self::heal`].
    pub fn slow(&mut self, id: NodeId, delay: Duration) -> Result<()> {
        self.reach(id)?.delay_micros.store(delay.as_micros().try_into()?, Ordering::SeqCst);
        Ok(())
    }

    /// Ends a cut or a delay. Whatever was sent during a cut now arrives.
    pub fn heal(&mut self, id: NodeId) -> Result<()> {
        let reach = &self.node(id)?.reach;
        reach.is_cut.store(false, Ordering::SeqCst);
        reach.delay_micros.store(0, Ordering::SeqCst);
        Ok(())
    }

    pub fn wait_for_exit(&mut self, id: NodeId) -> Result<ExitStatus> {
        let patience = self.config.patience;
        wait_for_exit(&mut self.node_mut(id)?.process, patience).with_context(|| format!("{id} did not exit"))
    }

    /// Waits until every running memory node listens, and every running compute node that is not cut off
    /// says that the cluster is ok and names a running owner for every slot. Fails if a node has crashed.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + self.config.patience;
        loop {
            if let Some(&(id, status)) = self.crashed().first() {
                bail!("{id} ended ({status}):\n{}", self.log_tail(&id.to_string()));
            }
            let (running, owners) = (self.running(), self.compute_addresses());
            let unready = running.iter().find_map(|&id| Some((id, self.check_ready(id, &owners).err()?)));
            let Some((id, reason)) = unready else { return Ok(()) };
            let log = || self.log_tail(&id.to_string());
            ensure!(Instant::now() < deadline, "{id} is not ready: {reason:#}\n{}", log());
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Every node ever added, memory nodes first.
    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.nodes.keys().copied().collect::<Vec<_>>().into_iter()
    }

    /// The nodes of both kinds that are alive, not frozen and not leaving.
    pub fn running(&mut self) -> Vec<NodeId> {
        let nodes = self.nodes.iter_mut();
        nodes.filter_map(|(&id, node)| (node.process.state() == State::Running).then_some(id)).collect()
    }

    /// The nodes that ended without being asked to, and have not been restarted.
    pub fn crashed(&mut self) -> Vec<(NodeId, ExitStatus)> {
        let crash = |(&id, node): (&NodeId, &mut Node)| match node.process.state() {
            State::Crashed(status) => Some((id, status)),
            _ => None,
        };
        self.nodes.iter_mut().filter_map(crash).collect()
    }

    pub fn state(&mut self, id: NodeId) -> Result<State> {
        Ok(self.node_mut(id)?.process.state())
    }

    /// CPU time adds up over restarts, and stays after the node has ended.
    pub fn usage(&mut self, id: NodeId) -> Result<Usage> {
        let node = self.node_mut(id)?;
        let usage = node.process.usage();
        Ok(Usage { cpu_seconds: usage.cpu_seconds + node.earlier_cpu_seconds, ..usage })
    }

    pub fn pid(&self, id: NodeId) -> Result<u32> {
        Ok(self.node(id)?.process.pid())
    }

    pub fn address(&self, id: NodeId) -> Result<SocketAddr> {
        Ok(self.node(id)?.ports[0].address)
    }

    /// Of each of its threads.
    pub fn addresses(&self, id: NodeId) -> Result<Vec<SocketAddr>> {
        Ok(self.node(id)?.ports.iter().map(|port| port.address).collect())
    }

    /// Of every thread of the running compute nodes.
    pub fn compute_addresses(&mut self) -> Vec<SocketAddr> {
        let running = self.running().into_iter().filter(|id| id.is_compute());
        running.flat_map(|id| &self.nodes[&id].ports).map(|port| port.address).collect()
    }

    /// The value for a `--pool` flag.
    pub fn pool(&self) -> String {
        comma_separated(&self.memory_addresses())
    }

    pub fn data_directory(&self, id: NodeId) -> PathBuf {
        self.config.directory.join(id.to_string())
    }

    pub fn log_path(&self, id: NodeId) -> PathBuf {
        self.log_named(&id.to_string())
    }

    fn memory_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().filter(|(id, _)| !id.is_compute()).map(|(_, node)| node.ports[0].address).collect()
    }

    fn node(&self, id: NodeId) -> Result<&Node> {
        self.nodes.get(&id).with_context(|| format!("there is no {id}"))
    }

    fn reach(&self, id: NodeId) -> Result<&Reach> {
        ensure!(self.config.cuttable_links, "{id} has no links that can be cut");
        Ok(&self.node(id)?.reach)
    }

    fn node_mut(&mut self, id: NodeId) -> Result<&mut Node> {
        self.nodes.get_mut(&id).with_context(|| format!("there is no {id}"))
    }

    fn add(
        &mut self,
        id: NodeId,
        ports: Vec<Port>,
        mut arguments: Vec<String>,
        reach: Arc<Reach>,
        proxies: Vec<Proxy>,
    ) -> Result<NodeId> {
        arguments.extend(words(&[&"--listen", &ports[0].address]));
        let process = self.spawn(&id.to_string(), &arguments)?;
        self.nodes.insert(
            id,
            Node { process, ports, arguments, earlier_cpu_seconds: 0.0, reach, _proxies: proxies },
        );
        Ok(id)
    }

    pub(crate) fn spawn(&self, name: &str, arguments: &[String]) -> Result<Process> {
        let mut command = Command::new(&self.config.binary);
        // The parent's own flags may have come from the environment, and mean something else to a node.
        for (name, _) in env::vars_os() {
            if name != "TENURE_LOG" && name.as_encoded_bytes().starts_with(b"TENURE_") {
                command.env_remove(name);
            }
        }
        // A local cluster is for trying things, so it runs in a container too. Earlier releases ignore the variable.
        command.env("TENURE_ALLOW_VOLATILE", "true").args(arguments);
        let (memory_cpus, compute_cpus) = self.config.cpus.split_at(self.config.memory_cpus);
        let is_apart = name.starts_with("memory") && !memory_cpus.is_empty();
        Process::spawn(command, &self.log_named(name), if is_apart { memory_cpus } else { compute_cpus })
    }

    /// Declares each memory node to be where it runs now. That fails for one which is no member, or has a bad disk, and
    /// `status` then shows it as down.
    fn record_moves(&mut self) -> Result<()> {
        for id in self.running() {
            let address = self.address(id)?;
            let arguments = words(&[&"move-memory", &"--pool", &self.pool(), &"--address", &address]);
            wait_for_exit(&mut self.spawn("move-memory", &arguments)?, self.config.patience);
        }
        Ok(())
    }

    fn initialise(&mut self) -> Result<()> {
        let marker = self.config.directory.join("initialised");
        if marker.exists() {
            self.has_moves_to_record = true;
            return Ok(());
        }
        // A memory node listens at once, but answers only when it has written its files.
        let wait = format!("{}ms", self.config.patience.as_millis());
        let mut arguments = words(&[&"init", &"--pool", &self.pool(), &"--wait", &wait]);
        if self.config.copies() == 1 {
            arguments.extend(words(&[&"--copies", &1]));
        }
        arguments.extend_from_slice(&self.config.init_flags);
        // Formatting takes time in proportion to the pool.
        let patience = self.config.patience * (1 + (self.config.memory_bytes >> 32) as u32);
        let status = wait_for_exit(&mut self.spawn("init", &arguments)?, patience);
        ensure!(status.is_some_and(|status| status.success()), "init failed:\n{}", self.log_tail("init"));
        Ok(fs::write(marker, "")?)
    }

    fn check_ready(&self, id: NodeId, owners: &[SocketAddr]) -> Result<()> {
        let node = self.node(id)?;
        if !id.is_compute() {
            TcpStream::connect(node.ports[0].address)?;
        } else if !node.reach.is_cut.load(Ordering::SeqCst) {
            let options = ClientOptions { timeout: Duration::from_secs(2), ..self.config.client.clone() };
            for port in &node.ports {
                let mut client = Client::connect_with(port.address, &options)?;
                let state = client.fields(&["CLUSTER", "INFO"])?.remove("cluster_state").unwrap_or_default();
                ensure!(state == "ok", "cluster_state is {state:?}");
                let served = client.slots()?.into_iter().filter(|range| owners.contains(&range.owner));
                let served: usize = served.map(|range| usize::from(range.last - range.first) + 1).sum();
                ensure!(served == SLOTS, "{served} of {SLOTS} slots have a running owner");
            }
        }
        Ok(())
    }

    fn log_named(&self, name: &str) -> PathBuf {
        self.config.directory.join("logs").join(format!("{name}.log"))
    }

    pub(crate) fn log_tail(&self, name: &str) -> String {
        let log = fs::read(self.log_named(name)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(12)..].join("\n")
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        // A test that fails takes its directory with it.
        for id in self.ids().filter(|_| thread::panicking()) {
            eprintln!("The log of {id} ends:\n{}", self.log_tail(&id.to_string()));
        }
        // Compute nodes go first, or their logs would end in complaints about the pool.
        while self.nodes.pop_last().is_some() {}
    }
}

pub(crate) fn wait_for_exit(process: &mut Process, patience: Duration) -> Option<ExitStatus> {
    let deadline = Instant::now() + patience;
    while process.state().exit_status().is_none() && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
    process.state().exit_status()
}

fn numbered_ports(first: Option<u16>, number: usize, count: usize) -> Result<Vec<Port>> {
    let reserve = |port: usize| {
        Port::reserve(u16::try_from(port).with_context(|| format!("port {port} is out of range"))?)
    };
    match first {
        Some(first) => (usize::from(first) + number * count..).take(count).map(reserve).collect(),
        None if count == 1 => Ok(vec![reserve(0)?]),
        None => Port::reserve_row(count.try_into()?),
    }
}

fn words(words: &[&dyn fmt::Display]) -> Vec<String> {
    words.iter().map(ToString::to_string).collect()
}

pub(crate) fn comma_separated(addresses: &[SocketAddr]) -> String {
    addresses.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}
