//! Callers that would use up a node's file descriptors keep it from no other node.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;
use tenure_fleet::NodeId::{self, Compute, Memory};
use tenure_fleet::{Client, ClientOptions, Config, Fleet, Gateway, Reply};

use crate::support::{BINARY, KEYS, check_keys, eventually, port, succeeds, write_keys};

const LIMIT: u64 = 256;

fn lone_node(directory: &TempDir, threads: usize) -> Fleet {
    let config = Config::new(BINARY, directory.path());
    Fleet::start(Config { compute_nodes: 1, threads, memory_bytes: 64 << 20, ..config }).unwrap()
}

fn limit_open_files(fleet: &Fleet, node: NodeId) {
    let pid = Pid::from_raw(fleet.pid(node).unwrap() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(LIMIT), maximum: Some(LIMIT) }).unwrap();
}

/// More connections than the limit allows, none of which says anything.
fn crowd(address: SocketAddr) -> Vec<TcpStream> {
    (0..LIMIT + 50).map(|_| TcpStream::connect(address).unwrap()).collect()
}

#[track_caller]
fn every_key_is_served(client: &mut Client) {
    for key in KEYS {
        let (set, ok) = (["SET", &key.to_string(), "v"], Reply::Status("OK".into()));
        eventually("a write", || (client.call(&set).unwrap() == ok).then_some(()));
    }
}

#[test]
fn a_crowded_compute_node_reconnects_to_the_pool_and_lets_other_nodes_in() {
    let (directory, own_any_key, any_key) = (TempDir::new().unwrap(), port(), port());
    let mut fleet = lone_node(&directory, 2);
    // Each thread is a node, so only this port serves every key.
    fleet.restart_with(Compute(0), &["--any-key-listen", &own_any_key.address.to_string()]).unwrap();
    fleet.wait_until_ready().unwrap();
    let crowded = fleet.address(Compute(0)).unwrap();
    let [mut client, mut observer] = [own_any_key.address, crowded].map(|it| Client::connect(it).unwrap());
    every_key_is_served(&mut client);
    limit_open_files(&fleet, Compute(0));
    let mut callers = crowd(crowded);
    let mut notice = String::new();
    BufReader::new(callers.last().unwrap()).read_line(&mut notice).unwrap();
    assert_eq!(notice, "-ERR max number of clients reached\r\n");

    let memory: Vec<NodeId> = fleet.ids().filter(|node| !node.is_compute()).collect();
    memory.iter().for_each(|&node| fleet.kill(node).unwrap());
    callers.extend(crowd(crowded));
    memory.iter().for_each(|&node| fleet.restart(node).unwrap());
    every_key_is_served(&mut client);

    fleet.add_compute_with(&["--any-key-listen", &any_key.address.to_string()]).unwrap();
    every_key_is_served(&mut eventually("the new node", || Client::connect(any_key.address).ok()));
    assert!(observer.slots().unwrap().iter().any(|range| range.owner == crowded));
}

/// S105.
#[test]
fn a_compute_node_that_is_full_of_clients_lets_a_gateway_in() {
    for password in [None, Some("password".repeat(40))] {
        let directory = TempDir::new().unwrap();
        let (mut config, file) = (Config::new(BINARY, directory.path()), directory.path().join("password"));
        let mut flags = Vec::new();
        if let Some(password) = &password {
            std::fs::write(&file, password).unwrap();
            flags = vec!["--password-file", file.to_str().unwrap()];
        }
        let options = ClientOptions { password, ..ClientOptions::default() };
        config.compute_flags = flags.iter().map(|&flag| flag.into()).collect();
        let mut fleet = Fleet::start(Config { compute_nodes: 1, client: options.clone(), ..config }).unwrap();
        limit_open_files(&fleet, Compute(0));
        let served_client = || {
            let mut client = Client::connect_with(fleet.address(Compute(0)).unwrap(), &options).ok()?;
            (client.call(&["PING"]).ok()? == Reply::Status("PONG".into())).then_some(client)
        };
        let clients = Vec::from_iter(std::iter::from_fn(served_client));
        assert!((LIMIT / 2..LIMIT).contains(&(clients.len() as u64)));
        let gateway = Gateway::start(&mut fleet, port(), &flags, &options).unwrap();
        every_key_is_served(&mut Client::connect_with(gateway.address(), &options).unwrap());
    }
}

#[test]
fn silent_callers_give_way_to_compute_nodes_at_a_memory_node() {
    let directory = TempDir::new().unwrap();
    let mut fleet = lone_node(&directory, 1);
    let seed = fleet.address(Compute(0)).unwrap();
    write_keys(seed, "kept");
    limit_open_files(&fleet, Memory(0));
    let _callers = crowd(fleet.address(Memory(0)).unwrap());
    // It gives up sooner than the callers would be timed out.
    succeeds(&format!("status --pool {}", fleet.address(Memory(0)).unwrap()));
    fleet.restart(Compute(0)).unwrap();
    check_keys(seed, "kept");
}

#[test]
fn silent_callers_give_way_to_a_health_check() {
    let (directory, metrics) = (TempDir::new().unwrap(), port());
    let mut fleet = lone_node(&directory, 1);
    fleet.add_compute_with(&["--metrics-listen", &metrics.address.to_string()]).unwrap();
    fleet.wait_until_ready().unwrap();
    let _callers = crowd(metrics.address);
    let (mut check, mut response) = (TcpStream::connect(metrics.address).unwrap(), String::new());
    check.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    check.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}
