//! Kills and freezes one node of four in turn, and reports how long the other owners' keys waited.
//!
//! `cargo run --release -p tenure-audit --example bystanders -- target/release/tenure`

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tenure_audit::{Operation, Options, Outcome, Record, Recording, Role, check};
use tenure_fleet::{Config, Fleet, NodeId};

const NODES: usize = 4;
const PARTITIONS: u16 = 64;
const FAULTS_OF_A_KIND: usize = 8;
/// Covers a takeover. A span as long before each fault shows what the machine alone does to the waits.
const SPAN: Duration = Duration::from_millis(1500);
const SETTLING: Duration = Duration::from_secs(3);

struct Round {
    is_kill: bool,
    victim: SocketAddr,
    quiet: Range<u64>,
    fault: Range<u64>,
}

/// The writes sent during `span` by the sentries that had no dealings with the round's victim.
fn bystanders<'a>(record: &'a Record, round: &Round, span: &Range<u64>) -> Vec<&'a Operation> {
    let of_sentries = record.operations.iter().filter(|operation| operation.client < PARTITIONS.into());
    let victims: BTreeSet<usize> = of_sentries
        .clone()
        .filter(|operation| (round.quiet.start..round.fault.end).contains(&operation.sent))
        .filter_map(|operation| (operation.node == round.victim).then_some(operation.client))
        .collect();
    of_sentries
        .filter(|operation| span.contains(&operation.sent) && !victims.contains(&operation.client))
        .collect()
}

/// Whether the operation went on a connection that an earlier round had ended, by crashing its node.
fn is_on_dead_connection(record: &Record, rounds: &[Round], operation: &Operation) -> bool {
    let on_connection = |other: &&Operation| (other.client, other.node) == (operation.client, operation.node);
    let earlier = record.operations.iter().filter(on_connection).filter(|other| other.sent < operation.sent);
    // A client hangs up after an unknown outcome.
    let last =
        earlier.max_by_key(|other| other.sent).filter(|last| !matches!(last.outcome, Outcome::Unknown(_)));
    let mut crashes =
        rounds.iter().filter(|round| round.victim == operation.node).map(|round| round.fault.end);
    last.is_some_and(|last| crashes.any(|crash| (last.ended..operation.sent).contains(&crash)))
}

/// Prints the waits of each round's writes, and returns how many got more than a redirection.
fn report(name: &str, rounds: &[Vec<&Operation>], is_excused: impl Fn(&Operation) -> bool) -> usize {
    let milliseconds = |operation: &&Operation| (operation.ended - operation.sent).div_ceil(1000);
    let longest: Vec<_> = rounds.iter().filter_map(|round| round.iter().map(milliseconds).max()).collect();
    let mut waits: Vec<u64> = rounds.iter().flatten().map(milliseconds).collect();
    waits.sort_unstable();
    let (count, p99) = (waits.len(), waits[waits.len() * 99 / 100]);
    println!("{name}: {count} writes, p99 {p99} ms, each round's longest {longest:?}");
    let is_harmed = |operation: &&&Operation| match &operation.outcome {
        Outcome::Answered(_) => false,
        Outcome::Refused(error) => !error.starts_with("MOVED"),
        Outcome::Unknown(_) => !is_excused(operation),
    };
    rounds.iter().flatten().filter(is_harmed).inspect(|operation| println!("{operation:?}")).count()
}

fn main() -> Result<()> {
    let binary = std::env::args().nth(1).context("give the path of the tenure binary")?;
    let directory = tempfile::tempdir()?;
    let mut fleet = Fleet::start(Config {
        compute_nodes: NODES,
        init_flags: vec!["--partitions".into(), PARTITIONS.to_string()],
        ..Config::new(&binary, directory.path())
    })?;
    let nodes = fleet.compute_addresses();
    let mut options = Options { largest_value: 40_000, ..Options::new(nodes.clone()) };
    options.roles.splice(..0, Role::sentries(PARTITIONS));
    let recording = Recording::start(options);
    let mut rounds = Vec::new();
    for round in 0..2 * FAULTS_OF_A_KIND {
        sleep(SETTLING);
        let (victim, is_kill, began) = (rand::random_range(..NODES), round % 2 == 0, recording.now());
        let node = NodeId::Compute(victim);
        sleep(SPAN);
        let struck = recording.now();
        if is_kill { fleet.kill(node) } else { fleet.freeze(node) }?;
        sleep(SPAN);
        rounds.push(Round {
            is_kill,
            victim: nodes[victim],
            quiet: began..struck,
            fault: struck..recording.now(),
        });
        fleet.restart(node)?;
    }
    let record = recording.finish();
    let is_excused = |operation: &Operation| is_on_dead_connection(&record, &rounds, operation);
    let mut harmed = 0;
    for (fault, is_kill) in [("a kill", true), ("a freeze", false)] {
        let of_kind = rounds.iter().filter(|round| round.is_kill == is_kill);
        let (before, during): (Vec<_>, Vec<_>) = of_kind
            .map(|round| (bystanders(&record, round, &round.quiet), bystanders(&record, round, &round.fault)))
            .unzip();
        harmed += report(&format!("before {fault}"), &before, is_excused)
            + report(&format!("during {fault}"), &during, is_excused);
    }
    let verdict = check(&record);
    println!("seed {}: {verdict}", record.seed);
    let is_right = harmed == 0 && verdict.violations.is_empty();
    if !is_right {
        record.save(&directory.path().join("record.json"))?;
    }
    ensure!(is_right, "the run failed; kept {}", directory.keep().display());
    Ok(())
}
