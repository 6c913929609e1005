//! Every kind of bad client at once, on one node of three. `tests/serving` has each kind alone.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tenure_audit::Reply;
use tenure_fleet::NodeId::Compute;

use crate::trial::*;

#[test]
fn overload_leaves_memory_bounded_and_others_served_and_causes_no_takeover() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut trial = Trial::start(3, |_| ());
    trial.settle();
    let (victim, address, map) = (Compute(0), trial.address(Compute(0)), trial.map());
    let keys = (0..).map(|key: u32| key.to_string());
    let keys: Vec<String> = keys.filter(|key| map.node_for(key) == Some(address)).take(200).collect();
    assert_eq!(trial.call(&["SET", &keys[0], &"x".repeat(MIB as usize)]), ok());
    let takeovers = |trial: &Trial| {
        trial.compute_nodes().iter().map(|&node| trial.reading(node, "takeovers")).sum::<u64>()
    };
    let takeovers_before = takeovers(&trial);
    let mut crowd: Vec<_> = (0..10_000).map(|_| trial.connect(victim)).collect();
    let recording = trial.record(|_| ());

    let pester = |requests: String, reads_replies: bool| {
        let stream = TcpStream::connect(address).unwrap();
        let (mut input, mut output) = (stream.try_clone().unwrap(), stream.try_clone().unwrap());
        thread::spawn(move || while output.write_all(requests.as_bytes()).is_ok() {});
        if reads_replies {
            thread::spawn(move || io::copy(&mut input, &mut io::sink()));
        }
        stream
    };
    let mut pests = Vec::new();
    for _ in 0..4 {
        pests.extend([(); 4].map(|()| pester(format!("GET {}\r\n", keys[0]).repeat(1000), false)));
        pests.push(pester(keys[1..].iter().map(|key| format!("INCR {key}\r\n")).collect(), true));
        let mut liar = TcpStream::connect(address).unwrap();
        liar.write_all(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$500000000\r\nabc").unwrap();
        pests.push(liar);
    }
    for _ in rounds(2) {
        for connection in &mut crowd {
            connection.queue(&["PING"]);
            connection.flush().unwrap();
        }
        for connection in &mut crowd {
            assert_eq!(connection.receive().unwrap(), Reply::Status("PONG".into()));
        }
        await_service(&recording);
        assert!(trial.fleet.usage(victim).unwrap().resident_bytes < 1024 * MIB);
    }
    // The node has closed some already.
    pests.iter().for_each(|pest| drop(pest.shutdown(Shutdown::Both)));
    drop((pests, crowd));
    await_service(&recording);
    trial.judge(recording);
    until("the buffers are freed", || trial.reading(victim, "client_buffer_bytes") < MIB);
    assert_eq!(takeovers(&trial), takeovers_before);
}
