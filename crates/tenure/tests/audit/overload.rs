//! Every kind of bad client at once, and floods of reads beside faults. `tests/serving` has each kind alone.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tenure_audit::{Connection, Reply, is_retry_hint};
use tenure_fleet::NodeId::Compute;

use crate::faults::Fault;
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
    let takeovers_before = trial.takeovers();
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
    assert_eq!(trial.takeovers(), takeovers_before);
}

/// The flood's reads queue for about a second, so the audit's clients are served within the promised time.
#[test]
fn owners_fail_in_a_flood_of_uncached_reads_and_no_answer_is_wrong() {
    const CONNECTIONS: usize = 16;
    const KEYS_EACH: usize = 150;
    let mut trial = Trial::start(4, |config| {
        (config.memory_nodes, config.cuttable_links) = (2, true);
        config.memory_flags = ["--bandwidth", "80Mbit", "--delay", "1ms"].map(String::from).into();
    });
    let (victims, entry) = (trial.compute_nodes(), trial.add_any_key_node());
    let value = |key: usize| format!("{key:08}").repeat(1000);
    for key in 0..CONNECTIONS * KEYS_EACH {
        assert_eq!(trial.call(&["SET", &key.to_string(), &value(key)]), ok());
    }
    trial.settle();
    let recording = trial.record(|options| options.largest_value = 2000);
    let (answered, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let read_all = |keys: std::ops::Range<usize>| -> io::Result<()> {
        let mut connection = Connection::open(entry.address, None, PATIENCE)?;
        keys.clone().for_each(|key| connection.queue(&["GET", &key.to_string()]));
        connection.flush()?;
        for key in keys {
            match connection.receive()? {
                Reply::Error(error) => assert!(is_retry_hint(&error), "{error}"),
                reply => {
                    assert!(reply == Reply::Bulk(value(key).into()), "{key} is wrong");
                    answered.fetch_add(1, SeqCst);
                }
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        for first in (0..CONNECTIONS * KEYS_EACH).step_by(KEYS_EACH) {
            let (read_all, is_over) = (&read_all, &is_over);
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    read_all(first..first + KEYS_EACH).unwrap();
                    sleep_up_to(10);
                }
            });
        }
        for fault in Fault::shuffled(1) {
            fault.strike(&mut trial, victims[rand::random_range(..victims.len())], &recording);
            let goal = answered.load(SeqCst) + 5000;
            until("the flood is answered", || answered.load(SeqCst) > goal);
        }
    });
    trial.settle();
    trial.judge(recording);
}
