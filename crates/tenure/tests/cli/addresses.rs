//! An address that passes to another node, of this cluster or of another.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, OnceLock};
use std::{fs, io, thread};

use serde_json::Value;
use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Client, Config, Fleet, NodeId, Reply};

use crate::support::{
    BINARY, KEYS, Tenure, call, check_keys, eventually, fails, file, port, succeeds, write_keys,
};

/// An advertised address. New connections go where it points, and open ones stay where they are.
struct Name {
    address: SocketAddr,
    /// For the next connections, from last to first. The first stays.
    targets: Arc<Mutex<Vec<SocketAddr>>>,
    /// Once set, where compute nodes go instead.
    for_peers: Arc<OnceLock<SocketAddr>>,
}

fn is_peer(caller: &TcpStream) -> bool {
    let mut start = [0; 32];
    caller.peek(&mut start).is_ok() && String::from_utf8_lossy(&start).contains("TENURE.PEER")
}

impl Name {
    fn new() -> Name {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (targets, for_peers) = Default::default();
        let name = Name { address: listener.local_addr().unwrap(), targets, for_peers };
        let (targets, for_peers) = (name.targets.clone(), name.for_peers.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let exception = for_peers.get().copied().filter(|_| is_peer(&near));
                let mut targets = targets.lock().unwrap();
                let target = if targets.len() > 1 { targets.pop() } else { targets.first().copied() };
                let Some(Ok(far)) = exception.or(target).map(TcpStream::connect) else { continue };
                let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
                for (mut from, mut to) in [(near, far), back] {
                    to.set_nodelay(true).unwrap();
                    thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                }
            }
        });
        name
    }

    fn point_at(&self, fleet: &Fleet, node: NodeId) {
        *self.targets.lock().unwrap() = vec![fleet.address(node).unwrap()];
    }

    fn add_node(&self, fleet: &mut Fleet) -> NodeId {
        fleet.add_compute_with(&["--advertise", &self.address.to_string()]).unwrap()
    }

    /// Waits until it leads to a new node that has slots.
    fn give_to_new_node(&self, fleet: &mut Fleet) -> NodeId {
        let node = self.add_node(fleet);
        self.point_at(fleet, node);
        eventually("the node to have slots", || {
            let mut client = Client::connect(fleet.address(node).unwrap()).ok()?;
            let Reply::Bulk(nodes) = client.call(&["CLUSTER", "NODES"]).ok()? else { return None };
            let has_slots = |line: &str| line.contains("myself") && !line.ends_with("connected");
            String::from_utf8(nodes).unwrap().lines().any(has_slots).then_some(())
        });
        node
    }
}

fn one_node(directory: &TempDir) -> Fleet {
    let config = Config::new(BINARY, directory.path());
    Fleet::start(Config { compute_nodes: 1, memory_bytes: 64 << 20, ..config }).unwrap()
}

fn wait_for_log(fleet: &Fleet, node: NodeId, text: &str) {
    eventually(text, || fs::read_to_string(fleet.log_path(node)).unwrap().contains(text).then_some(()));
}

/// Two clusters with the same secret, the first of which has a node behind a name.
struct Neighbours {
    ours: Fleet,
    theirs: Fleet,
    name: Name,
    named: NodeId,
    directories: [TempDir; 2],
}

impl Neighbours {
    fn start() -> Neighbours {
        let (directories, name) = ([(); 2].map(|()| TempDir::new().unwrap()), Name::new());
        let [mut ours, theirs] = directories.each_ref().map(one_node);
        let named = name.give_to_new_node(&mut ours);
        write_keys(ours.address(Compute(0)).unwrap(), "ours");
        write_keys(theirs.address(Compute(0)).unwrap(), "theirs");
        Neighbours { ours, theirs, name, named, directories }
    }

    fn misdirect(&self) {
        self.name.point_at(&self.theirs, Compute(0));
    }

    fn check_theirs(&self) {
        check_keys(self.theirs.address(Compute(0)).unwrap(), "theirs");
    }
}

#[test]
fn a_node_forwards_nothing_to_another_cluster() {
    let (mut clusters, any_key) = (Neighbours::start(), port());
    clusters.misdirect();
    let flags = ["--any-key-listen", &any_key.address.to_string()];
    let gateway = clusters.ours.add_compute_with(&flags).unwrap();
    thread::scope(|scope| {
        let writer = scope.spawn(|| write_keys(any_key.address, "new"));
        wait_for_log(&clusters.ours, gateway, "another node has its address");
        // A witness logs that too, before any write has come.
        eventually("a write to wait for that node", || {
            let info = Client::connect(any_key.address).ok()?.fields(&["INFO"]).ok()?;
            (info["held_requests"] != "0" || writer.is_finished()).then_some(())
        });
        clusters.ours.kill(clusters.named).unwrap();
    });
    check_keys(any_key.address, "new");
    clusters.check_theirs();
}

#[test]
fn tools_neither_read_nor_write_another_cluster() {
    let mut clusters = Neighbours::start();
    let (seed, file) =
        (clusters.ours.address(Compute(0)).unwrap(), clusters.directories[0].path().join("backup"));
    succeeds(&format!("backup --cluster {seed} {}", file.display()));
    KEYS.for_each(|key| drop(call(seed, &["DEL", &key.to_string()])));
    // So the node keeps its keys, and only a tool can dial the other cluster.
    clusters.name.for_peers.set(clusters.ours.address(clusters.named).unwrap()).unwrap();
    clusters.misdirect();

    let status: Value =
        serde_json::from_str(&succeeds(&format!("status --json --pool {}", clusters.ours.pool()))).unwrap();
    let mut nodes = status["compute_nodes"].as_array().unwrap().iter();
    let named = nodes.find(|node| node["address"] == clusters.name.address.to_string()).unwrap();
    assert_eq!(named.get("takeovers"), Some(&Value::Null), "{named}");

    let mut theirs = Client::connect(clusters.theirs.address(Compute(0)).unwrap()).unwrap();
    let mut connections = || theirs.fields(&["INFO"]).unwrap().remove("total_connections_received").unwrap();
    let before = connections();
    let mut restore = Tenure::start(&format!("restore --overwrite --cluster {seed} {}", file.display()));
    eventually("the other cluster to be dialled", || (connections() != before).then_some(()));
    clusters.ours.kill(clusters.named).unwrap();
    assert!(restore.wait().success());
    check_keys(seed, "ours");
    clusters.check_theirs();
}

#[test]
fn a_node_whose_threads_find_different_pools_stops() {
    let (directories, name) = ([(); 2].map(|()| TempDir::new().unwrap()), Name::new());
    let ports = tenure_fleet::Port::reserve_row(2).unwrap();
    let fleets = directories.each_ref().map(one_node);
    *name.targets.lock().unwrap() = fleets.iter().map(|fleet| fleet.address(Memory(0)).unwrap()).collect();
    fails(
        &format!("compute --threads 2 --listen {} --pool {}", ports[0].address, name.address),
        "different pools",
    );
}

#[test]
fn a_tool_sends_no_password_to_a_port_that_requires_tls() {
    let directory = TempDir::new().unwrap();
    let (password, out) = (file(&directory, "password", "swordfish"), directory.path().join("out"));
    for tool in ["backup {} --cluster", "bench --out {} --keys 100 --duration 1s --address"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (tool, address) = (tool.replace("{}", out.to_str().unwrap()), listener.local_addr().unwrap());
        let heard = Arc::new(Mutex::new(String::new()));
        let record = heard.clone();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut record = record.lock().unwrap();
                stream.write_all(tenure_host::TLS_REQUIRED.as_bytes()).unwrap();
                stream.read_to_string(&mut record).unwrap();
            }
        });
        fails(&format!("{tool} {address} --password-file {password}"), "requires TLS");
        assert_eq!(heard.lock().unwrap().replace("*1\r\n$4\r\nPING\r\n", ""), "", "{tool}");
    }
}

#[test]
fn of_two_nodes_that_cannot_try_their_address_the_earlier_leaves() {
    let (directory, name) = (TempDir::new().unwrap(), Name::new());
    let mut fleet = one_node(&directory);
    let old = name.give_to_new_node(&mut fleet);
    name.targets.lock().unwrap().clear();
    let new = name.add_node(&mut fleet);
    assert!(fleet.wait_for_exit(old).unwrap().success());
    name.point_at(&fleet, new);
    write_keys(name.address, "served");
}

#[test]
fn a_replacement_waits_for_the_name_and_then_the_old_node_serves_its_clients_until_it_leaves() {
    let (directory, name) = (TempDir::new().unwrap(), Name::new());
    let mut fleet = one_node(&directory);
    let old = name.give_to_new_node(&mut fleet);
    write_keys(name.address, "kept");
    let mut client = Client::connect(name.address).unwrap();
    let new = name.add_node(&mut fleet);
    wait_for_log(&fleet, new, "the advertised address leads to another node");
    check_keys(name.address, "kept");

    name.point_at(&fleet, new);
    let mut replies = KEYS.cycle().map(|key| client.call(&["GET", &key.to_string()]));
    eventually("the old node to close the connection", || match replies.next().unwrap() {
        Ok(Reply::Error(error)) => {
            assert!(!error.ends_with(&name.address.to_string()), "sent back to where it is: {error}");
            None
        }
        reply => reply.err(),
    });
    assert!(fleet.wait_for_exit(old).unwrap().success());
    check_keys(name.address, "kept");
    assert!(fleet.running().contains(&new));
    assert!(!fs::read_to_string(fleet.log_path(new)).unwrap().contains("took over a partition"));
}

#[test]
fn of_two_that_are_cut_from_each_other_the_one_that_clients_ask_for_maps_gets_the_keys() {
    let (directory, names, nowhere) = (TempDir::new().unwrap(), [Name::new(), Name::new()], port());
    let mut fleet = one_node(&directory);
    let [asked, other] = names.each_ref().map(|name| name.give_to_new_node(&mut fleet));
    fleet.kill(Compute(0)).unwrap();
    // Neither expiry nor a health check shows that clients reach a node.
    for key in 0..1000 {
        call(names[0].address, &["SET", &key.to_string(), "", "PX", &(1000 + 60 * key).to_string()]);
    }
    let mut checker = Client::connect(fleet.address(other).unwrap()).unwrap();
    let mut client = Client::connect(names[0].address).unwrap();
    names.iter().for_each(|name| name.for_peers.set(nowhere.address).unwrap());
    wait_for_log(&fleet, asked, "cannot reach a node");
    eventually("it to have every slot", || {
        checker.fields(&["CLUSTER", "INFO"]).unwrap();
        client.slots().unwrap().iter().all(|range| range.owner == names[0].address).then_some(())
    });
}

#[test]
fn a_replaced_node_that_wakes_from_a_pause_leaves_and_its_replacement_stays() {
    let (directory, name) = (TempDir::new().unwrap(), Name::new());
    let mut fleet = one_node(&directory);
    let (seed, old) = (fleet.address(Compute(0)).unwrap(), name.give_to_new_node(&mut fleet));
    write_keys(seed, "kept");
    fleet.freeze(old).unwrap();
    eventually("the plan to forget it", || {
        let info = Client::connect(seed).unwrap().fields(&["CLUSTER", "INFO"]).unwrap();
        (info["cluster_known_nodes"] == "1").then_some(())
    });
    let new = name.give_to_new_node(&mut fleet);
    name.targets.lock().unwrap().clear();
    fleet.thaw(old).unwrap();
    assert!(fleet.wait_for_exit(old).unwrap().success());
    // Longer than the replacement would take to decide that it must leave.
    thread::sleep(std::time::Duration::from_millis(1500));
    name.point_at(&fleet, new);
    check_keys(name.address, "kept");
    assert!(fleet.running().contains(&new));
}
