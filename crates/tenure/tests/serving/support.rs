use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use tempfile::TempDir;
use tenure_control::inspect;
use tenure_fleet::{Client, Config, Fleet, NodeId, Port, Replies, dial};
use tenure_host::os::block_on;
use tenure_pool::Pool;
use tenure_resp::{Value, key_slot, write_request};
use tenure_verbs::Secrets;

pub const PATIENCE: Duration = Duration::from_secs(60);

/// Each cluster holds a reference to what is inside, and none starts while it is locked.
fn machine() -> MutexGuard<'static, Arc<()>> {
    static MACHINE: LazyLock<Mutex<Arc<()>>> = LazyLock::new(Mutex::default);
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct Cluster {
    pub fleet: Fleet,
    _directory: TempDir,
    reserved_ports: Vec<Port>,
    _share: Arc<()>,
}

impl Cluster {
    pub fn start(compute_nodes: usize, threads: usize) -> Cluster {
        Cluster::start_with(|config| (config.compute_nodes, config.threads) = (compute_nodes, threads))
    }

    pub fn start_with(adjust: impl FnOnce(&mut Config)) -> Cluster {
        let (directory, share) = (TempDir::new().unwrap(), machine().clone());
        let mut config = Config::new(env!("CARGO_BIN_EXE_tenure"), directory.path());
        adjust(&mut config);
        let mut cluster = Cluster {
            fleet: Fleet::start(config).unwrap(),
            _directory: directory,
            reserved_ports: Vec::new(),
            _share: share,
        };
        cluster.wait_until_all_have_slots();
        cluster
    }

    /// Waits until no other test has a cluster, and lets none start one until the result is dropped. One test may call it.
    pub fn take_machine(&self) -> impl Drop + use<> {
        loop {
            if let Some(alone) = Some(machine()).filter(|shares| Arc::strong_count(shares) == 2) {
                return alone;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Adds a node that also listens on the opt-in port that `flag` names.
    pub fn add_with_port(&mut self, flag: &str) -> (NodeId, SocketAddr) {
        let port = Port::reserve(0).unwrap();
        let address = port.address;
        self.reserved_ports.push(port);
        let node = self.fleet.add_compute_with(&[flag, &address.to_string()]).unwrap();
        self.wait_until_all_have_slots();
        (node, address)
    }

    pub fn wait_until_all_have_slots(&mut self) {
        self.fleet.wait_until_ready().unwrap();
        let addresses = self.fleet.compute_addresses();
        if addresses.len() == 1 {
            return;
        }
        eventually("every node has slots", || {
            let map = Client::connect(self.address(0)).unwrap().slots().unwrap();
            addresses.iter().all(|&address| map.iter().any(|range| range.owner == address))
        });
    }

    /// Until the plan shows even shares and no move. A stall makes a node give up what the plan does not yet say it has.
    pub fn await_plan(&self) {
        eventually("the plan has settled", || {
            let addresses = Vec::from_iter(self.fleet.pool().split(',').map(String::from));
            let read = async move { inspect(&Pool::open(&addresses, &Secrets::none()).await?).await };
            let view = block_on(read).unwrap().unwrap().view;
            let routes = Vec::from_iter((0..view.partitions() as u16).filter_map(|at| view.route(at)));
            let share = |worker| routes.iter().filter(|route| std::ptr::eq(route.owner, worker)).count();
            view.is_complete()
                && routes.iter().all(|route| route.target.is_none())
                && view.workers().all(|worker| share(worker) >= routes.len() / view.workers().count())
        });
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        self.fleet.address(NodeId::Compute(node)).unwrap()
    }

    pub fn connect(&self, node: usize) -> Wire {
        Wire::connect(self.address(node))
    }

    /// For how long the node's first worker has been ready to run, and has had no core.
    pub fn time_without_a_core(&self, node: usize) -> Duration {
        let threads = format!("/proc/{}/task", self.fleet.pid(NodeId::Compute(node)).unwrap());
        let nanos = std::fs::read_dir(threads).unwrap().flatten().find_map(|thread| {
            let read = |name| std::fs::read_to_string(thread.path().join(name)).ok();
            read("comm").filter(|name| name.trim() == "worker-0")?;
            read("schedstat")?.split(' ').nth(1)?.parse().ok()
        });
        Duration::from_nanos(nanos.unwrap_or_default())
    }

    pub fn node_at(&mut self, address: SocketAddr) -> NodeId {
        let running = self.fleet.running();
        running.into_iter().find(|&node| self.fleet.addresses(node).unwrap().contains(&address)).unwrap()
    }
}

/// A connection that can pipeline, and speak either protocol.
pub struct Wire {
    pub stream: TcpStream,
    replies: Replies,
    ends: (IpAddr, SocketAddr),
    /// What it has declared of its library.
    greeting: Vec<String>,
}

impl Wire {
    pub fn connect(address: SocketAddr) -> Wire {
        Wire::connect_from([127, 0, 0, 1].into(), address).unwrap()
    }

    pub fn connect_from(source: IpAddr, address: SocketAddr) -> io::Result<Wire> {
        let stream = dial(address, Some(source), PATIENCE)?;
        Ok(Wire { stream, replies: Replies::default(), ends: (source, address), greeting: Vec::new() })
    }

    /// For after a `TRYAGAIN`, since a node's connection never serves what it has refused.
    pub fn connect_anew(&mut self) {
        let old = std::mem::replace(self, Wire::connect_from(self.ends.0, self.ends.1).unwrap());
        self.pipeline(&old.greeting).unwrap();
    }

    pub fn receive(&mut self) -> io::Result<Value> {
        self.replies
            .read(&mut self.stream)
            .inspect_err(|error| assert_ne!(error.kind(), io::ErrorKind::InvalidData))
    }

    /// Sends all the commands, whose words are separated by spaces, and then reads all the replies.
    pub fn pipeline(&mut self, commands: &[impl AsRef<str>]) -> io::Result<Vec<Value>> {
        let greeting = commands.iter().map(AsRef::as_ref).filter(|it| it.starts_with("CLIENT SETINFO"));
        self.greeting.extend(greeting.map(String::from));
        self.stream.write_all(&encode(commands))?;
        commands.iter().map(|_| self.receive()).collect()
    }

    pub fn call(&mut self, command: &str) -> Value {
        self.pipeline(&[command]).unwrap().remove(0)
    }

    pub fn counter(&mut self, name: &str) -> u64 {
        self.info(name).parse().unwrap()
    }

    pub fn pool_and_node(&mut self) -> [u128; 2] {
        ["pool_id", "run_id"].map(|name| u128::from_str_radix(&self.info(name)[..32], 16).unwrap())
    }

    fn info(&mut self, name: &str) -> String {
        let info = self.call("INFO");
        let mut fields = info.as_text().unwrap().lines().filter_map(|line| line.split_once(':'));
        fields.find(|(field, _)| *field == name).unwrap().1.to_owned()
    }

    /// The node that this node's slot map names for `key`.
    pub fn named_for(&mut self, key: &str) -> Option<SocketAddr> {
        let slot = i64::from(key_slot(key.as_bytes()));
        let map = self.pipeline(&["CLUSTER SLOTS"]).ok()?.remove(0);
        map.as_array()?.iter().find_map(|range| {
            let [Value::Integer(first), Value::Integer(last), node] = range.as_array()? else { return None };
            let [host, Value::Integer(port), _] = node.as_array()? else { return None };
            let address = SocketAddr::new(host.as_text()?.parse().ok()?, *port as u16);
            (*first..=*last).contains(&slot).then_some(address)
        })
    }

    pub fn is_closed(&mut self) -> bool {
        self.receive().is_err_and(|error| is_end(&error))
    }
}

/// The node closed the connection, as opposed to keeping silent.
pub fn is_end(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset)
}

pub fn encode(commands: &[impl AsRef<str>]) -> BytesMut {
    let mut bytes = BytesMut::new();
    for command in commands {
        write_request(&mut bytes, &command.as_ref().split(' ').collect::<Vec<_>>());
    }
    bytes
}

/// What a node sends first, to the one with this pool and id.
pub fn peer_hello(challenge: u128, [pool, node]: [u128; 2]) -> BytesMut {
    let (mut hello, body) = (BytesMut::new(), [challenge, pool, node].map(u128::to_le_bytes));
    write_request(&mut hello, &[&b"TENURE.PEER"[..], b"5", body.as_flattened()]);
    hello
}

pub fn status(text: &'static str) -> Value {
    Value::Status(Bytes::from(text))
}

pub fn ok() -> Value {
    status("OK")
}

pub fn bulk(text: impl Into<String>) -> Value {
    Value::Bulk(Bytes::from(text.into()))
}

/// The first word of an error.
pub fn error_code(value: &Value) -> Option<&str> {
    let Value::Error(text) = value else { return None };
    str::from_utf8(text).unwrap().split(' ').next()
}

pub fn moved_to(value: &Value) -> Option<SocketAddr> {
    let Value::Error(text) = value else { return None };
    Some(str::from_utf8(text).unwrap().strip_prefix("MOVED ")?.split_once(' ')?.1.parse().unwrap())
}

/// The value after `name` in a map, which RESP2 sends as an array.
pub fn field<'a>(map: &'a Value, name: &str) -> &'a Value {
    &map.as_array().unwrap().chunks(2).find(|pair| pair[0].as_text() == Some(name)).unwrap()[1]
}

pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Sets a flag when dropped, so that a failed assertion still stops a test's threads.
pub struct SetOnDrop<'a>(pub &'a std::sync::atomic::AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, std::sync::atomic::Ordering::Relaxed);
    }
}
