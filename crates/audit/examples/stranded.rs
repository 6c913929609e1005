//! Kills compute nodes 1,000 times while a 3 GB pool is being overwritten, and reports the stranded space.
//!
//! `cargo run --release -p tenure-audit --example stranded -- target/release/tenure`

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tenure_audit::{Connection, Options, Recording, Reply, SlotMap, check};
use tenure_fleet::{Config, Fleet, NodeId};

const KILLS: usize = 1000;
const NODES: usize = 8;
const POOL_BYTES: u64 = 3_000_000_000;
const VALUE_BYTES: usize = 4000;
const KEYS: u64 = POOL_BYTES / 2 / VALUE_BYTES as u64;

/// Overwrites random keys of one node, and returns how many. `None` if the node is down.
fn write_some(node: SocketAddr) -> Option<u64> {
    let mut connection = Connection::open(node, None, Duration::from_secs(1)).ok()?;
    let map = SlotMap::fetch(&mut connection)?;
    let keys = (0..4000).map(|_| rand::random_range(..KEYS).to_string());
    let keys: Vec<String> = keys.filter(|key| map.node_for(key) == Some(node)).collect();
    keys.iter().for_each(|key| connection.queue(&[b"SET", key.as_bytes(), &[b'x'; VALUE_BYTES]]));
    connection.flush().ok()?;
    let replies = keys.iter().map_while(|_| connection.receive().ok());
    Some(replies.filter(|reply| matches!(reply, Reply::Status(_))).count() as u64)
}

fn main() -> Result<()> {
    let binary = std::env::args().nth(1).context("give the path of the tenure binary")?;
    let directory = tempfile::tempdir()?;
    let mut fleet = Fleet::start(Config {
        memory_nodes: 4,
        memory_bytes: (POOL_BYTES / 4) & !0xffff,
        compute_nodes: NODES,
        ..Config::new(&binary, directory.path())
    })?;
    let nodes = fleet.compute_addresses();
    let (written, is_done) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(false)));
    for &node in &nodes {
        let (written, is_done) = (written.clone(), is_done.clone());
        thread::spawn(move || {
            while !is_done.load(Relaxed) {
                written.fetch_add(write_some(node).unwrap_or(0) * VALUE_BYTES as u64, Relaxed);
                thread::sleep(Duration::from_millis(100));
            }
        });
    }
    // From here on, every write needs space that cleaning has freed.
    while written.load(Relaxed) < POOL_BYTES {
        thread::sleep(Duration::from_secs(1));
    }
    let recording =
        Recording::start(Options { pause: Duration::from_millis(20), ..Options::new(nodes.clone()) });
    let mut kills = 0;
    while kills < KILLS {
        let victim = rand::random_range(..NODES);
        let connection = Connection::open(nodes[victim], None, Duration::from_secs(1)).ok();
        let map = connection.and_then(|mut connection| SlotMap::fetch(&mut connection));
        if map.is_some_and(|map| map.slots_of(nodes[victim]) > 0) {
            fleet.restart(NodeId::Compute(victim))?;
            kills += 1;
            thread::sleep(Duration::from_millis(350));
        }
    }
    is_done.store(true, Relaxed);
    let record = recording.finish();
    let verdict = check(&record);
    println!(
        "{} MB written during {KILLS} kills\n{verdict}",
        (written.load(Relaxed) - POOL_BYTES) / 1_000_000
    );
    let report = Command::new(binary).args(["check", "--json", "--pool", &fleet.pool()]).output()?;
    let is_sound = report.status.success();
    let is_right = is_sound && verdict.violations.is_empty() && fleet.crashed().is_empty();
    if !is_right {
        record.save(&directory.path().join("record.json"))?;
    }
    ensure!(is_right, "the run failed; kept {}", directory.keep().display());
    let report: serde_json::Value = serde_json::from_slice(&report.stdout)?;
    let members = report["space"].as_object().context("the report lists no memory nodes")?;
    let total =
        |name| members.values().map(|member| member[name].as_u64()).sum::<Option<u64>>().context(name);
    let (stranded, segments) = (total("stranded")?, total("total")?);
    println!("{stranded} of {segments} segments are stranded");
    ensure!(stranded * 100 < segments, "that is 1% or more");
    Ok(())
}
