//! `tenure-audit`: records and checks any cluster, while something else causes the faults.

use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use tenure_audit::{Options, Record, Recording, Role, check};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Check a cluster's promises from outside. Exits with 1 if one was broken
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// List the waits that are longer than this
    #[arg(long, global = true, default_value = "2s", value_parser = humantime::parse_duration)]
    list_over: Duration,
}

#[derive(Subcommand)]
enum Action {
    /// Run clients, read every key back, and check what they saw. Leaves keys named {audit:*
    Run(Box<Run>),
    /// Check a saved record again
    Check { record: PathBuf },
}

#[derive(Args)]
struct Run {
    /// The compute nodes, including any that will start later
    #[arg(long, required = true, value_delimiter = ',', value_parser = resolve)]
    nodes: Vec<SocketAddr>,
    /// Any-key ports, or gateways that may fail, which get a client each
    #[arg(long, value_delimiter = ',', value_parser = resolve)]
    any_key: Vec<SocketAddr>,
    /// Gateways that will not fail, which get two clients each. Their waits are held to the 5 s too
    #[arg(long, value_delimiter = ',', value_parser = resolve)]
    gateways: Vec<SocketAddr>,
    /// The memory nodes. Time in which as many of them as there are copies, or every compute node, take no
    /// connection is not counted against the 5 s
    #[arg(long, value_delimiter = ',', value_parser = resolve)]
    memory: Vec<SocketAddr>,
    /// How many copies the pool keeps
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=2))]
    copies: u8,
    /// Clients that hammer one key
    #[arg(long, default_value_t = 0)]
    hot_clients: usize,
    /// Clients that each time one run of slots. Give the number of partitions, to miss no stuck one
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1024))]
    sentries: u16,
    /// Also use sorted sets, sets, lists and large hashes, which take about 3 MB of the pool a second
    #[arg(long)]
    collections: bool,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Between a client's pipelines
    #[arg(long, default_value = "1ms", value_parser = humantime::parse_duration)]
    pause: Duration,
    /// How far a node's wall clock may be from this machine's
    #[arg(long, default_value = "100ms", value_parser = humantime::parse_duration)]
    clock_error: Duration,
    /// A file whose first line is the clients' password
    #[arg(long)]
    password_file: Option<PathBuf>,
    /// Memory nodes will be down, so report waits without holding them to 5 s
    #[arg(long)]
    outages: bool,
    /// Part of an error that your faults should cause, such as OOM. Only retry hints need no naming
    #[arg(long, value_name = "TEXT")]
    expect_error: Vec<String>,
    /// Where to save the record
    #[arg(long, default_value = "audit-record.json")]
    out: PathBuf,
}

fn resolve(address: &str) -> Result<SocketAddr> {
    address.to_socket_addrs()?.next().context("the name has no address")
}

fn record(run: Run) -> Result<Record> {
    let mut options = Options {
        clock_error: run.clock_error,
        pause: run.pause,
        collections: run.collections,
        expected_errors: run.expect_error,
        ..Options::new(run.nodes.clone())
    };
    options.roles.extend(run.any_key.into_iter().map(Role::AnyKey));
    options.roles.extend(run.gateways.repeat(2).into_iter().map(Role::SteadyAnyKey));
    options.roles.extend(vec![Role::Hot; run.hot_clients]);
    options.roles.extend(Role::sentries(run.sentries));
    if let Some(path) = run.password_file {
        let text = std::fs::read_to_string(path).context("reading --password-file")?;
        let mut lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim_ascii);
        options.password =
            Some(lines.find(|line| !line.is_empty()).context("--password-file is empty")?.into());
    }
    let mut recording = Recording::start(options);
    let is_up = |node: &SocketAddr| TcpStream::connect_timeout(node, PROBE_TIMEOUT).is_ok();
    let is_watched = !run.memory.is_empty();
    let has_a_copy = || run.memory.iter().filter(|node| !is_up(node)).count() < run.copies.into();
    let is_out = || run.outages || is_watched && !(has_a_copy() && run.nodes.iter().any(is_up));
    let deadline = Instant::now() + run.duration;
    while Instant::now() < deadline {
        let (began, mut was_out) = (recording.now(), false);
        while Instant::now() < deadline && is_out() {
            was_out = true;
            std::thread::sleep(PROBE_INTERVAL);
        }
        if was_out {
            recording.note_outage(began);
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
    let record = recording.finish();
    record.save(&run.out)?;
    Ok(record)
}

fn main() -> Result<ExitCode> {
    let Arguments { action, list_over } = Arguments::parse();
    let record = match action {
        Action::Run(run) => record(*run)?,
        Action::Check { record } => Record::load(&record)?,
    };
    let seconds = |microseconds: u64| microseconds as f64 / 1e6;
    for outage in &record.outages {
        println!("outage of {:.1} s from {:.1}", seconds(outage.end - outage.start), seconds(outage.start));
    }
    let mut long_waits: Vec<_> =
        record.waits.iter().filter(|wait| Duration::from_micros(wait.end - wait.start) > list_over).collect();
    long_waits.sort_by_key(|wait| wait.start);
    for waits in long_waits.chunk_by(|a, b| b.start - a.start < 500_000) {
        let longest = waits.iter().map(|wait| wait.end - wait.start).max().unwrap_or(0);
        let (clients, start) = (waits.len(), seconds(waits[0].start));
        println!("{clients} waited up to {:.3} s from {start:.1}", seconds(longest));
    }
    let verdict = check(&record);
    println!("seed {}: {verdict}", record.seed);
    Ok(if verdict.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
