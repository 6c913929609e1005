//! What an operator's gates say of a memory node that runs, but is of no use yet.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tenure_fleet::{Config, Fleet, NodeId, Reply};
use tenure_tls::testing::Authority;

use crate::support::{BINARY, Tenure, call, eventually, file, memory_line, port, succeeds, write_keys};

fn is_ready(address: SocketAddr) -> io::Result<bool> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    write!(stream, "GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
    stream.read_to_string(&mut response)?;
    Ok(response.starts_with("HTTP/1.1 200"))
}

fn await_readiness(address: SocketAddr) {
    eventually("readiness", || is_ready(address).ok().filter(|&is_ready| is_ready));
}

#[track_caller]
fn assert_stays_unready(address: SocketAddr) {
    eventually("the node to start", || is_ready(address).ok());
    for _ in 0..30 {
        assert!(!is_ready(address).unwrap());
        thread::sleep(Duration::from_millis(100));
    }
}

fn status(pool: &str) -> Value {
    let mut tool = Tenure::start_with(&format!("status --json {pool}"), |tool| {
        tool.stderr(Stdio::null());
    });
    assert!(tool.wait().success());
    serde_json::from_str(&tool.output()).unwrap()
}

#[test]
fn a_restarted_memory_node_is_ready_only_once_the_pool_can_spare_another() {
    let (directory, ports) = (TempDir::new().unwrap(), [(); 6].map(|()| port()));
    let [first, second, third, elsewhere, probe, seed] = ports.each_ref().map(|port| port.address);
    let line = |address, name: &str| memory_line(address, &directory.path().join(name));
    let others = [Tenure::start(&line(first, "first")), Tenure::start(&line(second, "second"))];
    let start_third =
        |address| Tenure::start(&format!("{} --metrics-listen {probe}", line(address, "third")));
    let node = start_third(third);
    let pool = format!("--pool {first},{second},{third}");
    succeeds(&format!("init {pool}"));
    await_readiness(probe);
    let compute = Tenure::start(&format!("compute --listen {seed} --threads 1 {pool}"));
    write_keys(seed, "kept");

    // As when its name still leads to its former address.
    drop(node);
    let node = start_third(elsewhere);
    assert_stays_unready(probe);
    succeeds(&format!("move-memory --address {elsewhere} {pool}"));
    await_readiness(probe);
    assert_eq!(status(&pool)["safe_to_stop_a_memory_node"], true);

    // It has lost its disk, and so cannot know that it has a pool.
    drop(node);
    std::fs::remove_dir_all(directory.path().join("third")).unwrap();
    let node = start_third(elsewhere);
    assert_stays_unready(probe);
    succeeds(&format!("repair {pool}"));
    await_readiness(probe);

    // A compute node that is paused has clients to come back to.
    compute.signal(Signal::STOP);
    drop(node);
    let node = start_third(elsewhere);
    assert_stays_unready(probe);

    // With no compute node there is nobody to wait for.
    drop((compute, node));
    let node = start_third(elsewhere);
    await_readiness(probe);

    // But it cannot know that while it reaches no other.
    drop((node, others));
    let _node = start_third(elsewhere);
    assert_stays_unready(probe);
}

/// S225.
#[test]
fn a_memory_node_that_no_compute_node_can_use_is_not_ready_and_the_others_are() {
    let (directory, probes) = (TempDir::new().unwrap(), [(); 3].map(|()| port()));
    let config = Config { compute_nodes: 1, cuttable_links: true, ..Config::new(BINARY, directory.path()) };
    let mut fleet = Fleet::start(config).unwrap();
    let seed = fleet.compute_addresses()[0];
    write_keys(seed, "kept");
    let _nodes = [0, 1, 2].map(|member| {
        let (id, probe) = (NodeId::Memory(member), probes[member].address);
        let (address, disk) = (fleet.address(id).unwrap(), directory.path().join(format!("memory-{member}")));
        fleet.kill(id).unwrap();
        let node = Tenure::start(&format!(
            "memory --listen {address} --dir {} --size 128MiB --allow-volatile --metrics-listen {probe}",
            disk.display()
        ));
        await_readiness(probe);
        node
    });

    fleet.cut(NodeId::Memory(0)).unwrap();
    eventually("the node to be unready", || is_ready(probes[0].address).ok().filter(|is_ready| !is_ready));
    assert_stays_unready(probes[0].address);
    assert!(probes[1..].iter().all(|probe| is_ready(probe.address).unwrap()));
    fleet.heal(NodeId::Memory(0)).unwrap();
    await_readiness(probes[0].address);
}

#[test]
fn a_memory_node_waits_for_the_pool_though_its_certificate_does_not_name_what_it_listens_on() {
    let (directory, ports) = (TempDir::new().unwrap(), [(); 4].map(|()| port()));
    let [first, second, third, probe] = ports.each_ref().map(|port| port.address);
    let (authority, identity) = (Authority::new("pool"), directory.path().join("node.pem"));
    authority.issue("localhost", 4000, &identity);
    let trust = format!("--tls-ca {}", file(&directory, "ca.pem", &authority.pem()));
    let start = |address: SocketAddr, flags: &str| {
        let line = memory_line(address, &directory.path().join(address.to_string()));
        Tenure::start(&format!("{line} {trust} --tls-cert {0} --tls-key {0} {flags}", identity.display()))
    };
    let nodes = [first, second, third].map(|address| start(address, ""));
    let names = [first, second, third].map(|address| format!("localhost:{}", address.port()));
    succeeds(&format!("init --pool {} {trust}", names.join(",")));
    drop(nodes);
    let _node = start(third, &format!("--metrics-listen {probe}"));
    assert_stays_unready(probe);
    let _others = [first, second].map(|address| start(address, ""));
    await_readiness(probe);
}

/// A library that stalls a memory node's disk while certain files exist.
fn build_stalls(directory: &TempDir) -> PathBuf {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/known-bugs/harness/stall.c");
    let library = directory.path().join("stall.so");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    library
}

#[test]
fn no_stop_is_called_safe_while_an_idle_disk_hangs_in_syncs() {
    let (directory, ports) = (TempDir::new().unwrap(), [(); 4].map(|()| port()));
    let [first, second, third, seed] = ports.each_ref().map(|port| port.address);
    let line = |address: SocketAddr| memory_line(address, &directory.path().join(address.to_string()));
    let _sound = [first, second].map(|address| Tenure::start(&line(address)));
    let _node = Tenure::start_with(&line(third), |node| {
        node.env("LD_PRELOAD", build_stalls(&directory)).env("STALL_DIR", directory.path());
        node.env("STALL_FROM", "0").env("STALL_TO", "0");
    });
    let pool = format!("--pool {first},{second},{third}");
    succeeds(&format!("init {pool}"));
    let compute = Tenure::start(&format!("compute --listen {seed} --threads 1 {pool}"));
    write_keys(seed, "kept");
    eventually("a safe pool", || (status(&pool)["safe_to_stop_a_memory_node"] == true).then_some(()));
    drop(compute);

    file(&directory, "journal-sync", "");
    let status = status(&pool);
    assert_eq!([&status["safe_to_stop_a_memory_node"], &status["can_lose_a_zone"]], [false; 2]);
    assert!(status["memory_nodes"][2]["error"].to_string().contains("look at its disk"), "{status}");
    assert!(status["pool_full"].is_null(), "no compute node has said");
}

#[test]
fn tools_name_a_memory_node_whose_disk_hangs_in_reads() {
    let (directory, ports) = (TempDir::new().unwrap(), [(); 4].map(|()| port()));
    let [first, second, third, seed] = ports.each_ref().map(|port| port.address);
    let line = |address: SocketAddr| memory_line(address, &directory.path().join(address.to_string()));
    let [_first, _second, node] = [first, second, third].map(|address| Tenure::start(&line(address)));
    let pool = format!("--pool {first},{second},{third}");
    succeeds(&format!("init {pool}"));
    let compute = Tenure::start(&format!("compute --listen {seed} --threads 1 {pool}"));
    // More than the journal holds, so that a start must read the image.
    for key in 0..120 {
        assert_eq!(call(seed, &["SET", &key.to_string(), &"x".repeat(500_000)]), Reply::Status("OK".into()));
    }
    drop((compute, node));

    let library = build_stalls(&directory);
    file(&directory, "image-read", "");
    let _node = Tenure::start_with(&line(third), |node| {
        node.env("LD_PRELOAD", &library).env("STALL_DIR", directory.path());
        node.env("STALL_FROM", (4 << 20).to_string()).env("STALL_TO", (64 << 20).to_string());
    });
    let nodes = eventually("the node to start", || {
        Some(status(&pool)["memory_nodes"].take())
            .filter(|nodes| !nodes[2]["error"].to_string().contains("refused"))
    });
    assert!(nodes[2]["error"].to_string().contains("does not answer reads"), "{nodes}");
    assert_eq!([&nodes[0]["state"], &nodes[1]["state"]], ["up"; 2]);
    for mut tool in ["check", "repair"].map(|name| Tenure::start(&format!("{name} {pool}"))) {
        assert!(!tool.wait().success() && tool.output().contains("does not answer reads"));
    }
}
