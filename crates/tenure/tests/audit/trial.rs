//! A cluster, and what the tests do to it and ask of it.

use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tenure_audit::{Connection, Options, Outcome, Record, Recording, Reply, Role, SlotMap, is_retry_hint};
use tenure_fleet::{Client, Config, Fleet, NodeId, Port};

pub const TENURE: &str = env!("CARGO_BIN_EXE_tenure");
pub const MIB: u64 = 1 << 20;
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Trial {
    pub fleet: Fleet,
    pub copies: u32,
    directory: Evidence,
}

/// A directory that is kept if the test fails.
struct Evidence(TempDir);

impl Drop for Evidence {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("kept {}", self.0.path().display());
        }
    }
}

impl Trial {
    /// The caches are small, so that most reads reach the pool. Unless `adjust` chooses the copies, it describes a
    /// pool of one copy, which grows to hold as much if it keeps two.
    pub fn start(compute_nodes: usize, adjust: impl FnOnce(&mut Config)) -> Self {
        let directory = Evidence(TempDir::with_prefix("tenure-audit-").unwrap());
        let mut config = Config {
            compute_nodes,
            memory_nodes: 2,
            memory_bytes: 64 * MIB,
            cache_bytes: MIB,
            patience: PATIENCE,
            ..Config::new(TENURE, directory.0.path())
        };
        adjust(&mut config);
        if config.copies.is_none() && *config.copies.insert(chosen_copies()) == 2 {
            let pool_bytes = 2 * config.memory_nodes as u64 * config.memory_bytes;
            config.memory_nodes = config.memory_nodes.max(3);
            config.memory_bytes = (pool_bytes / config.memory_nodes as u64).next_multiple_of(MIB);
        }
        Self { copies: config.copies(), fleet: Fleet::start(config).unwrap(), directory }
    }

    /// Two copies of 16 partitions, and links that can be cut.
    pub fn with_two_copies(compute_nodes: usize, memory_nodes: usize) -> Self {
        let mut trial = Self::start(compute_nodes, |config| {
            (config.memory_nodes, config.copies, config.cuttable_links) = (memory_nodes, Some(2), true);
            config.init_flags = vec!["--partitions".into(), "16".into()];
        });
        trial.settle();
        trial.await_safety();
        trial
    }

    pub fn path(&self) -> &Path {
        self.directory.0.path()
    }

    pub fn address(&self, node: NodeId) -> SocketAddr {
        self.fleet.address(node).unwrap()
    }

    pub fn compute_nodes(&self) -> Vec<NodeId> {
        self.fleet.ids().filter(|node| node.is_compute()).collect()
    }

    pub fn memory_nodes(&self) -> Vec<NodeId> {
        self.fleet.ids().filter(|node| !node.is_compute()).collect()
    }

    pub fn node_at(&self, address: SocketAddr) -> NodeId {
        self.fleet.ids().find(|&node| self.fleet.addresses(node).unwrap().contains(&address)).unwrap()
    }

    pub fn record(&self, adjust: impl FnOnce(&mut Options)) -> Recording {
        let mut options = Options::new(self.compute_nodes().iter().map(|&node| self.address(node)).collect());
        adjust(&mut options);
        let recording = Recording::start(options);
        await_service(&recording);
        recording
    }

    /// Also times each of 16 partitions. No client hangs up within the promised time, so a wait is the cluster's own.
    /// That does not suit a compute node that freezes.
    pub fn record_every_partition(&self) -> Recording {
        self.record(|options| {
            options.roles.extend(Role::sentries(16));
            (options.largest_value, options.timeout) = (40_000, Duration::from_secs(5));
        })
    }

    /// One memory node, down since `began`, is back. That excuses waits only with one copy. With two, the next
    /// may fail once `status` says so.
    pub fn note_return(&self, recording: &mut Recording, began: u64) {
        if self.copies == 1 { recording.note_outage(began) } else { self.await_safety() }
    }

    pub fn await_safety(&self) {
        until("a memory node can be stopped", || self.status()["safe_to_stop_a_memory_node"] == true);
    }

    /// Ends the recording, which must show every promise kept and leave a sound pool.
    pub fn judge(&mut self, recording: Recording) -> Record {
        let record = recording.finish();
        self.uphold(&record);
        assert_eq!(self.fleet.crashed(), []);
        self.check();
        record
    }

    /// Returns the report of `tenure check`, which must find the pool sound.
    pub fn check(&self) -> serde_json::Value {
        let check = self.operate(&["check", "--json"]);
        assert!(check.status.success(), "{check:?}");
        serde_json::from_slice(&check.stdout).unwrap()
    }

    pub fn uphold(&self, record: &Record) {
        let verdict = tenure_audit::check(record);
        println!("{}: copies {}, seed {}: {verdict}", test_name(), self.copies, record.seed);
        if !verdict.violations.is_empty() {
            self.fail(record, "a promise was broken");
        }
    }

    /// Every request must have been answered, or sent on to its owner.
    pub fn forbid_errors(&self, record: &Record) {
        if let Some(operation) = record.operations.iter().find(|operation| is_error(&operation.outcome)) {
            self.fail(record, &format!("a client met an error: {operation:?}"));
        }
    }

    pub fn fail(&self, record: &Record, reason: &str) -> ! {
        record.save(&self.path().join("record.json")).unwrap();
        panic!("{reason}");
    }

    pub fn operate(&self, arguments: &[&str]) -> Output {
        Command::new(TENURE).args(arguments).args(["--pool", &self.fleet.pool()]).output().unwrap()
    }

    /// Runs `tenure repair`, which must leave two copies of everything.
    pub fn repair(&self, flags: &[&str]) {
        let output = self.operate(&[&["repair"], flags].concat());
        assert!(output.status.success(), "repair {flags:?}: {output:?}");
        self.assert_repaired();
    }

    pub fn assert_repaired(&self) {
        let status = self.status();
        assert!(status["single_copy_bytes"] == 0 && status["partitions"]["short_of_seats"] == 0, "{status}");
        // The owners say so, but this reads the copies. Under load it can meet one that is being written or freed.
        assert!((0..3).any(|_| self.check()["single_copy_bytes"] == 0), "{}", self.check());
        self.await_safety();
    }

    pub fn await_listening(&self, node: NodeId) {
        until("a node listens", || TcpStream::connect(self.address(node)).is_ok());
    }

    pub fn status(&self) -> serde_json::Value {
        serde_json::from_slice(&self.operate(&["status", "--json"]).stdout).unwrap_or_default()
    }

    /// A reading from `INFO`, or zero while the node has none.
    pub fn reading(&self, node: NodeId, name: &str) -> u64 {
        let fields = Client::connect(self.address(node)).and_then(|mut client| client.fields(&["INFO"]));
        fields.ok().and_then(|fields| fields.get(name)?.parse().ok()).unwrap_or(0)
    }

    pub fn takeovers(&self) -> u64 {
        self.compute_nodes().iter().map(|&node| self.reading(node, "takeovers")).sum()
    }

    pub fn compute_logs(&self) -> String {
        let read = |node| std::fs::read_to_string(self.fleet.log_path(node)).unwrap();
        self.compute_nodes().into_iter().map(read).collect()
    }

    pub fn connect(&self, node: NodeId) -> Connection {
        Connection::open(self.address(node), None, PATIENCE).unwrap()
    }

    pub fn map(&mut self) -> SlotMap {
        eventually("a node gives its slot map", || {
            let nodes = self.fleet.compute_addresses();
            let node = nodes[rand::random_range(..nodes.len())];
            SlotMap::fetch(&mut Connection::open(node, None, PATIENCE).ok()?)
        })
    }

    /// Waits until each running compute node has slots.
    pub fn settle(&mut self) {
        self.fleet.wait_until_ready().unwrap();
        until("every node has slots", || {
            let map = self.map();
            self.fleet.compute_addresses().into_iter().all(|node| map.slots_of(node) > 0)
        });
    }

    /// Sends a command, whose key has no hash tag, to the key's owner until it gets more than a retry hint.
    /// `None` if the outcome is unknown: the command may apply, now or later.
    pub fn attempt(&mut self, words: &[&str]) -> Option<Reply> {
        let began = Instant::now();
        eventually("a command is accepted", || {
            let owner = self.map().node_for(words[1])?;
            match Connection::open(owner, None, Duration::from_secs(2)).ok()?.call(words).ok() {
                Some(Reply::Error(error)) if began.elapsed() > PATIENCE / 2 => {
                    panic!("{}: {error}", words[1])
                }
                Some(Reply::Error(error)) if is_retry_hint(&error) => None,
                outcome => Some(outcome),
            }
        })
    }

    /// Also resends after an unknown outcome, so a refusal speaks only for the last copy.
    pub fn call(&mut self, words: &[&str]) -> Reply {
        eventually("a command is answered", || self.attempt(words))
    }

    pub fn restart_everything(&mut self) {
        self.fleet.ids().for_each(|node| self.fleet.kill(node).unwrap());
        self.fleet.ids().for_each(|node| self.fleet.restart(node).unwrap());
    }

    /// Starts a compute node with an any-key port.
    pub fn add_any_key_node(&mut self) -> Port {
        let port = Port::reserve(0).unwrap();
        self.fleet.add_compute_with(&["--any-key-listen", &port.address.to_string()]).unwrap();
        port
    }
}

/// Ends a test's threads, even if it panics.
pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

pub fn ok() -> Reply {
    Reply::Status("OK".into())
}

pub fn is_error(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Answered(_) => false,
        Outcome::Refused(error) => !error.starts_with("MOVED"),
        Outcome::Unknown(_) => true,
    }
}

pub fn test_name() -> String {
    thread::current().name().unwrap().into()
}

fn chosen_copies() -> u32 {
    std::env::var("AUDIT_COPIES").map_or(2, |copies| copies.parse().unwrap())
}

pub fn rounds(usual: usize) -> std::ops::Range<usize> {
    0..usual * std::env::var("AUDIT_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap())
}

pub fn await_service(recording: &Recording) {
    assert!(recording.await_progress(60, PATIENCE), "clients are not being served");
}

/// Takes about half a second where there are sentries.
pub fn await_brief_service(recording: &Recording) {
    assert!(recording.await_progress(10, PATIENCE), "clients are not being served");
}

pub fn sleep_up_to(milliseconds: u64) {
    thread::sleep(Duration::from_micros(rand::random_range(..milliseconds * 1000)));
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(2));
    }
}

pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    eventually(what, || condition().then_some(()));
}
