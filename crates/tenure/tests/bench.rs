//! `tenure bench` against real processes, and against a server that is wrong on purpose.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;
use std::{fs, thread};

use serde_json::Value;
use tenure_fleet::{Config, Fleet};

const TENURE: &str = env!("CARGO_BIN_EXE_tenure");

fn bench(directory: &Path, flags: &str) -> Output {
    let mut command = Command::new(TENURE);
    command.current_dir(directory).arg("bench").args(flags.split_whitespace()).output().unwrap()
}

fn timeline(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("bench-results/timeline.json")).unwrap()).unwrap()
}

fn printed(output: &Output) -> String {
    format!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout))
}

/// Runs a workload on a cluster of its own, and requires right answers from a good number of requests.
fn correct_run(flags: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let output = bench(directory.path(), &format!("{flags} --server-cores 0 --warmup 0s --give-up 60s"));
    if !output.status.success() {
        panic!("{}\nThe logs are in {}", printed(&output), directory.keep().display());
    }
    let timeline = timeline(directory.path());
    assert!(timeline["check"]["operations_checked"].as_u64() > Some(2000), "{}", printed(&output));
    assert!(
        fs::read_to_string(directory.path().join("bench-results/timeline.svg")).unwrap().contains("<svg")
    );
    timeline
}

#[test]
fn every_kind_of_item_is_delivered_and_a_missed_limit_fails_the_run() {
    let directory = tempfile::tempdir().unwrap();
    for (kind, limit) in [("publish", "1m"), ("stream", "1m"), ("export", "1m"), ("queue", "1us")] {
        let flags = "--rate 500 --seconds 1 --lanes 4 --compute 1 --gateways 1";
        let output = bench(directory.path(), &format!("delivery {kind} --limit {limit} {flags}"));
        let outcome = (output.status.success(), printed(&output).contains("500 a second arrived"));
        assert_eq!(outcome, (limit == "1m", true), "{}", printed(&output));
    }
}

#[test]
fn steady_traffic_of_every_kind_is_answered_rightly() {
    let mix = "--keys 20k --deletes 2% --expiring 20% --absent 5% --mget 3";
    let timeline = correct_run(&format!("steady --duration 3s --rate 2k --pooled --compute 2 {mix}"));
    assert_eq!(timeline["totals"]["failed"], 0);
    assert_eq!(timeline["plan"]["tuning"]["depth"], 1);
    assert!(timeline["totals"]["pool_verbs_per_read"].as_f64() > Some(0.0));
}

#[test]
fn an_evening_is_answered_rightly() {
    let timeline = correct_run("evening --duration 15s --rate 4k --keys 20k --compute 2 --partitions 32");
    assert_eq!(timeline["totals"]["failed"], 0);
    assert_eq!(timeline["events"].as_array().unwrap().len(), 5);
}

#[test]
fn a_hot_key_is_answered_rightly_through_its_owners_death() {
    let timeline = correct_run("hot-key --duration 6s --rate 1k --hot-rate 30k --keys 20k");
    assert_eq!(timeline["totals"]["failed"], 0);
}

#[test]
fn the_nearest_drivers_are_found_through_a_doubling_a_kill_and_a_freeze() {
    let timeline = correct_run("drivers --duration 8s --rate 3k --keys 10k --compute 2 --partitions 16");
    assert_eq!(timeline["totals"]["failed"], 0);
    assert!(timeline["totals"]["get"]["count"].as_u64() > Some(2000));
    assert_eq!(timeline["events"].as_array().unwrap().len(), 3);
}

#[test]
fn chaos_is_answered_rightly() {
    let timeline = correct_run("chaos --duration 22s --rate 2k --overwrite 30");
    assert!(timeline["events"].as_array().unwrap().len() >= 9);
}

#[test]
fn generators_that_share_a_cluster_merge_into_one_verdict() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut fleet = Fleet::start(Config::new(TENURE, directory.join("cluster"))).unwrap();
    let common = format!("--address {} --keys 5k --give-up 60s", fleet.compute_addresses()[0]);
    let both_parts = |flags: &str| {
        let run = |part| bench(directory, &format!("{flags} {common} --part {part}/2"));
        let outputs =
            thread::scope(|scope| [0, 1].map(|part| scope.spawn(move || run(part))).map(|part| part.join()));
        outputs
            .map(Result::unwrap)
            .iter()
            .for_each(|output| assert!(output.status.success(), "{}", printed(output)));
    };
    both_parts("load");
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
    both_parts(&format!(
        "steady --skip-load --start-at {start} --duration 2s --rate 2k --hot-rate 2k --read-back-written"
    ));

    assert!(printed(&bench(directory, "merge bench-results/part-1.json.gz")).contains("had 2 parts"));
    let merged = bench(directory, "merge bench-results/part-0.json.gz bench-results/part-1.json.gz");
    assert!(merged.status.success(), "{}", printed(&merged));
    let timeline = timeline(directory);
    let count = |kind: &str| timeline["totals"][kind]["count"].as_u64().unwrap();
    let requests = count("get") + count("set");
    assert!(requests.abs_diff(8000) < 600, "{requests}");
    assert_eq!(count("send_delay") + count("retried"), requests);
    let nodes = timeline["nodes"].as_object().unwrap();
    let of_nodes = |name: &str| nodes.values().map(|node| node[name][1].as_u64().unwrap()).sum::<u64>();
    assert_eq!(of_nodes("answered"), timeline["seconds"][1]["answered"]);
    assert_eq!(of_nodes("waited_ms") > 0, of_nodes("answered") > 0);
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    LosesWrites,
    AppliesRefusedWrites,
    FlipsBits,
}

/// Serves GET and SET, and misbehaves on one command in a hundred once loading is over.
fn flawed_server(flaw: Flaw) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let state = Arc::new(Mutex::new((HashMap::<Vec<u8>, Vec<u8>>::new(), 0)));
    let serve = move |mut stream: TcpStream| -> io::Result<()> {
        let mut input = BufReader::new(stream.try_clone()?);
        loop {
            let command = read_command(&mut input)?;
            let (values, commands) = &mut *state.lock().unwrap();
            *commands += 1;
            let flaw = if *commands > 100 && *commands % 100 == 0 { flaw } else { Flaw::None };
            let reply = match &command[..] {
                [_, _, _] if flaw == Flaw::LosesWrites => b"+OK\r\n".to_vec(),
                [_, key, value] => {
                    values.insert(key.clone(), value.clone());
                    if flaw == Flaw::AppliesRefusedWrites { &b"-TRYAGAIN\r\n"[..] } else { b"+OK\r\n" }
                        .to_vec()
                }
                [_, key] => {
                    let mut value = values[key].clone();
                    value[500] ^= u8::from(flaw == Flaw::FlipsBits);
                    [b"$1000\r\n", &value[..], b"\r\n"].concat()
                }
                _ => b"-ERR unknown command\r\n".to_vec(),
            };
            stream.write_all(&reply)?;
        }
    };
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let serve = serve.clone();
            thread::spawn(move || stream.set_nodelay(true).and_then(|()| serve(stream)));
        }
    });
    address
}

fn read_command(input: &mut BufReader<TcpStream>) -> io::Result<Vec<Vec<u8>>> {
    let length = |input: &mut BufReader<TcpStream>| {
        let mut line = String::new();
        input.read_line(&mut line)?;
        line.trim_matches(['*', '$', '\r', '\n']).parse::<usize>().map_err(io::Error::other)
    };
    let arguments = (0..length(input)?).map(|_| {
        let mut argument = vec![0; length(input)?];
        input.read_exact(&mut argument)?;
        input.read_exact(&mut [0; 2])?;
        Ok(argument)
    });
    arguments.collect()
}

#[test]
fn a_server_that_is_wrong_now_and_then_fails_the_run() {
    let cases = [
        (Flaw::None, "none wrong"),
        (Flaw::LosesWrites, "came both before and after"),
        (Flaw::AppliesRefusedWrites, "had been refused"),
        (Flaw::FlipsBits, "fits no write"),
    ];
    for (flaw, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        let flags = "--plain --keys 10 --writes 50% --closed 2 --pipeline 1 --duration 2s --warmup 0s";
        let output = bench(directory.path(), &format!("--address {} {flags}", flawed_server(flaw)));
        assert!(printed(&output).contains(expected), "{}", printed(&output));
        assert_eq!(output.status.success(), flaw == Flaw::None);
    }
}

#[test]
fn bad_flags_are_refused_before_anything_starts() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        ("--writes 80% --deletes 30%", "more than 100%"),
        ("--value-size 8", "--value-size must"),
        ("--keys 0", "--keys must"),
        ("--skew NaN", "--skew must"),
        ("--rate fast", "expected a count"),
        ("--duration 1500ms", "whole number of seconds"),
        ("--rate 10000M --duration 50m", "of memory"),
        ("--memory 2", "--copies 1"),
        ("load", "needs an --address"),
        ("--skip-load", "--address"),
    ];
    for (flags, expected) in cases {
        let output = bench(directory.path(), flags);
        assert!(
            !output.status.success() && printed(&output).contains(expected),
            "{flags}: {}",
            printed(&output)
        );
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
