//! `tenure bench delivery`: how long a write takes to reach whoever waits for it, while the fleet doubles.

mod lane;

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail};
use tenure_fleet::{Config, Fleet, Gateway, Port};

use self::lane::Lane;
use crate::args::{count, time};
use crate::history::Micros;
use crate::report::Latencies;

const WARM_UP_SECONDS: u64 = 1;
/// For every lane to connect.
const LEAD: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// SPUBLISH to subscribers
    Publish,
    /// XADD to blocked readers
    Stream,
    /// RPUSH to blocked workers
    Queue,
    /// SET to a standby that `export --follow` keeps
    Export,
}

#[derive(clap::Args)]
pub struct DeliveryArgs {
    kind: Kind,
    /// Writes a second [default: 50k to publish, otherwise 100k]
    #[arg(long, value_parser = count)]
    rate: Option<u64>,
    /// Measured time. The fleet doubles after a third of it
    #[arg(long, default_value = "12", value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Fail if the 99th percentile is longer [default: 1s for an export, otherwise 20ms]
    #[arg(long, value_parser = time, value_name = "TIME")]
    limit: Option<Micros>,
    /// Channels or keys, each with one writer and one reader
    #[arg(long, default_value = "32", value_parser = clap::value_parser!(u16).range(1..=1024))]
    lanes: u16,
    #[arg(long, default_value = "100", value_name = "BYTES", help = "The size of each message or value")]
    item_bytes: u16,
    /// Compute nodes at the start
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u8).range(1..), value_name = "NODES")]
    compute: u8,
    /// Writers and readers use different ones
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u8).range(1..))]
    gateways: u8,
    /// Start no cluster, and share the lanes among these servers, such as Valkey's
    #[arg(long, value_delimiter = ',', value_name = "IP:PORT,...")]
    address: Vec<SocketAddr>,
    /// Export to this empty server [default: a second cluster]
    #[arg(long, conflicts_with = "address", value_name = "IP:PORT")]
    to: Option<SocketAddr>,
    /// Where the pool is kept during the run
    #[arg(long, default_value = "bench-results", value_name = "DIR")]
    out: PathBuf,
}

struct Cluster {
    gateways: Vec<Gateway>,
    fleet: Fleet,
}

impl Cluster {
    fn start(args: &DeliveryArgs, directory: &Path) -> Result<Cluster> {
        let (compute_nodes, memory_nodes) = (args.compute.into(), 4);
        let (memory_bytes, cache_bytes) = (512 << 20, 128 << 20);
        let defaults = Config::new(env::current_exe()?, directory);
        let mut fleet =
            Fleet::start(Config { compute_nodes, memory_nodes, memory_bytes, cache_bytes, ..defaults })?;
        let start = |_| Gateway::start(&mut fleet, Port::reserve(0)?, &[], &Default::default());
        Ok(Cluster { gateways: (0..args.gateways).map(start).collect::<Result<_>>()?, fleet })
    }

    fn addresses(&self) -> Vec<SocketAddr> {
        self.gateways.iter().map(Gateway::address).collect()
    }

    fn owner_count(&mut self) -> Result<usize> {
        let map = tenure_fleet::Client::connect(self.fleet.compute_addresses()[0])?.slots()?;
        Ok(std::collections::BTreeSet::from_iter(map.iter().map(|range| range.owner)).len())
    }
}

/// Dropping it kills it.
struct Export(Child);

impl Export {
    /// Returns once it follows.
    fn start(from: SocketAddr, to: SocketAddr) -> Result<Export> {
        let flags = ["export", "--follow", "--cluster", &from.to_string(), "--to", &to.to_string()];
        let mut export =
            Export(Command::new(env::current_exe()?).args(flags).stderr(Stdio::piped()).spawn()?);
        let mut lines =
            BufReader::new(export.0.stderr.take().expect("it is piped")).lines().map_while(Result::ok);
        let mut said = String::new();
        while !said.starts_with("Following") {
            said = lines.next().with_context(|| format!("the export ended: {said}"))?;
        }
        thread::spawn(|| {
            lines.filter(|line| !line.contains("s behind")).for_each(|line| eprintln!("{line}"))
        });
        Ok(export)
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn run(args: &DeliveryArgs) -> Result<ExitCode> {
    fs::create_dir_all(&args.out)?;
    let directory = tempfile::Builder::new().prefix("pool-").tempdir_in(&args.out)?;
    let start = |name| Cluster::start(args, &directory.path().join(name));
    let mut cluster = args.address.is_empty().then(|| start("cluster")).transpose()?;
    let writing = cluster.as_ref().map_or_else(|| args.address.clone(), Cluster::addresses);
    let (mut standby, mut reading) = (None, writing.clone());
    reading.rotate_left(cluster.is_some().into());
    let _export = match (args.kind, &mut cluster) {
        (Kind::Export, None) => bail!("an export needs a cluster of its own, so give no --address"),
        (Kind::Export, Some(cluster)) => {
            let to = match args.to {
                Some(to) => to,
                None => standby.insert(start("standby")?).fleet.compute_addresses()[0],
            };
            reading = standby.as_ref().map_or(vec![to], Cluster::addresses);
            Some(Export::start(cluster.fleet.compute_addresses()[0], to)?)
        }
        _ => None,
    };

    let rate = args.rate.unwrap_or(if args.kind == Kind::Publish { 50_000 } else { 100_000 }).max(1);
    let (start, run_id, lane_rate) =
        (Instant::now() + LEAD, rand::random::<u32>(), rate as f64 / f64::from(args.lanes));
    let lanes = (0..usize::from(args.lanes)).map(|index| Lane {
        kind: args.kind,
        name: format!("delivery:{run_id}:{index}"),
        write_to: writing[index % writing.len()],
        read_from: reading[index % reading.len()],
        rate: lane_rate,
        count: (lane_rate * (WARM_UP_SECONDS + args.seconds) as f64) as u64,
        item_bytes: args.item_bytes.into(),
        start,
    });
    let delays = thread::scope(|scope| {
        let running = Vec::from_iter(lanes.map(|lane| scope.spawn(move || lane.run())));
        if let Some(cluster) = &mut cluster {
            thread::sleep(
                LEAD + Duration::from_secs(WARM_UP_SECONDS) + Duration::from_secs(args.seconds) / 3,
            );
            (0..args.compute).try_for_each(|_| cluster.fleet.add_compute().map(drop))?;
        }
        running.into_iter().map(|lane| lane.join().expect("it does not panic")).collect::<Result<Vec<_>>>()
    })?;
    if let Some(cluster) = &mut cluster {
        println!("{} nodes had slots at the start, and {} at the end", args.compute, cluster.owner_count()?);
    }
    Ok(judge(args, rate, &delays))
}

fn judge(args: &DeliveryArgs, rate: u64, lanes: &[Vec<Latencies>]) -> ExitCode {
    let of_second = |second| Latencies::sum(lanes.iter().filter_map(|lane| lane.get(second as usize)));
    let seconds = Vec::from_iter((WARM_UP_SECONDS..WARM_UP_SECONDS + args.seconds).map(of_second));
    let ms = |delays: &Latencies, quantile| format!("{:.1}", delays.quantile(quantile) as f64 / 1000.0);
    let all = Latencies::sum(&seconds);
    let [p50, p99, longest] = [0.5, 0.99, 1.0].map(|quantile| ms(&all, quantile));
    println!("{rate} a second arrived after p50 {p50}, p99 {p99}, at most {longest} ms");
    println!("p99 by second: {}", Vec::from_iter(seconds.iter().map(|delays| ms(delays, 0.99))).join(" "));
    let limit = args.limit.unwrap_or(if args.kind == Kind::Export { 1_000_000 } else { 20_000 });
    if all.count() == 0 || all.quantile(0.99) > limit {
        println!("FAILED: the limit is {} ms", limit / 1000);
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
