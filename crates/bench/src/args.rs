//! The command line. A flag with no stated default takes it from the workload.

use std::net::IpAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::history::{Micros, micros};
use crate::load::{Part, Profile};
use crate::scenario::Script;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// 2 million keys of 1 KB, 90% reads, Zipf 0.99
    Steady,
    /// The rate rises fourfold, the fleet doubles twice and shrinks back, a node is killed and one freezes
    Evening,
    /// Steady, and one key at 200,000 requests/s whose owner is killed
    HotKey,
    /// Few keys and a small pool, under random faults of every kind
    Chaos,
    /// 400,000 drivers in geo sets move every 4 s, riders search, the fleet doubles, a node is killed and one freezes
    Drivers,
    /// Only write the keys, for later runs with --skip-load
    Load,
}

#[derive(clap::Subcommand)]
pub enum Task {
    /// Time messages, streams, queues or a standby from writer to reader, and fail if they are late or lost
    Delivery(crate::delivery::DeliveryArgs),
    /// Make one timeline and verdict from the files that runs with --part wrote
    Merge {
        #[arg(required = true, value_name = "PART_FILE")]
        parts: Vec<PathBuf>,
        /// The most that two generators' clocks differed
        #[arg(long, value_parser = time, default_value = "50ms", value_name = "TIME")]
        clock_skew: Micros,
        /// Where the timeline and the chart go
        #[arg(long, default_value = "bench-results", value_name = "DIR")]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) task: Option<Task>,
    #[arg(value_enum, default_value = "steady")]
    pub(crate) workload: Workload,
    /// Where the timeline, the chart and the nodes' logs go
    #[arg(long, default_value = "bench-results", value_name = "DIR")]
    pub(crate) out: PathBuf,
    /// Repeats the requests and events of an earlier run [default: fresh]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    #[command(flatten)]
    pub(crate) schedule: ScheduleArgs,
    #[command(flatten)]
    pub(crate) traffic: TrafficArgs,
    #[command(flatten)]
    pub(crate) client: ClientArgs,
    #[command(flatten)]
    pub(crate) fleet: FleetArgs,
    #[command(flatten)]
    pub(crate) given: GivenArgs,
    #[command(flatten)]
    pub(crate) trust: tenure_tls::TrustArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Rate and events")]
pub struct ScheduleArgs {
    /// Peak requests a second, such as 200k or 2M, sent whatever the cluster does
    #[arg(long, value_parser = count)]
    pub rate: Option<u64>,
    /// Instead of a rate, keep this many requests unanswered
    #[arg(long, value_parser = count, conflicts_with_all = ["rate", "profile"], value_name = "REQUESTS")]
    pub closed: Option<u64>,
    /// Shares of the peak rate, joined by straight lines: "0s=25%, 10s=100%"
    #[arg(long, value_parser = profile)]
    pub profile: Option<Profile>,
    /// Measured time. The workload's own events stretch to fit
    #[arg(long, value_parser = time, value_name = "TIME")]
    pub duration: Option<Micros>,
    /// Checked but unmeasured traffic before that
    #[arg(long, value_parser = time, default_value = "2s", value_name = "TIME")]
    pub warmup: Micros,
    /// Replaces the workload's events: "5s join 4; 10s kill 1; 15s freeze 1 random for 3s"
    ///
    /// Each is TIME ACTION [COUNT] [VICTIM] [for TIME]. Actions: join, leave, kill, freeze, cut, restart,
    /// restart-memory, kill-all, restart-all, shift (a new hot set). Victims: busiest, newest, random,
    /// hot-owner, hot-relay.
    #[arg(long, value_name = "SCRIPT")]
    pub events: Option<Script>,
    /// Drop every event but joins, leaves and shifts
    #[arg(long)]
    pub no_faults: bool,
    /// Run the profile and the events this many times in a row
    #[arg(long, default_value = "1", value_parser = clap::value_parser!(u32).range(1..=3600), value_name = "TIMES")]
    pub repeat: u32,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficArgs {
    /// How many keys there are, or drivers
    #[arg(long, value_parser = count)]
    pub keys: Option<u64>,
    /// From 24 bytes to 64MiB
    #[arg(long, value_parser = size, default_value = "1000", value_name = "SIZE")]
    pub value_size: u64,
    /// The Zipf exponent; 0 is uniform
    #[arg(long)]
    pub skew: Option<f64>,
    /// The share of requests that are SETs, or moves
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub writes: Option<f64>,
    /// The share of requests that are DELs
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub deletes: Option<f64>,
    /// The share of SETs that expire
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub expiring: Option<f64>,
    /// How long those live
    #[arg(long, value_parser = time, default_value = "500ms", value_name = "TIME")]
    pub expiry: Micros,
    /// The share of reads that ask for keys never written
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub absent: Option<f64>,
    /// Read this many keys of one hash tag with each MGET
    #[arg(long, default_value = "1", value_name = "KEYS")]
    pub mget: u32,
    /// Replace the hot set, key by key, once in this time; 0s for never
    #[arg(long, value_parser = time, value_name = "TIME")]
    pub drift: Option<Micros>,
    /// Extra, untimed reads sent to random nodes, frozen ones too, as a share of requests
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub stray_reads: Option<f64>,
    /// Further requests a second for the hot key
    #[arg(long, value_parser = count, value_name = "RATE")]
    pub hot_rate: Option<u64>,
    /// Spread those over this many keys of one hash tag
    #[arg(long, default_value = "1", value_parser = clap::value_parser!(u32).range(1..=1_000_000), value_name = "KEYS")]
    pub hot_keys: u32,
    /// The share of those that are SETs
    #[arg(long, value_parser = share, default_value = "10%", value_name = "SHARE")]
    pub hot_writes: f64,
    /// When the key turns hot [default: as the warm-up starts]
    #[arg(long, value_parser = time, value_name = "TIME")]
    pub hot_from: Option<Micros>,
    /// When it cools [default: never]
    #[arg(long, value_parser = time, value_name = "TIME")]
    pub hot_until: Option<Micros>,
    /// After loading, write random keys this many times their number [default: until the pool has turned over]
    #[arg(long, value_name = "TIMES")]
    pub overwrite: Option<f64>,
    /// After the traffic, read back only the keys that it wrote, instead of every key
    #[arg(long)]
    pub read_back_written: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Client")]
pub struct ClientArgs {
    /// Keep one request in flight on each of many connections, instead of multiplexing a few
    #[arg(long, conflicts_with = "pipeline")]
    pub pooled: bool,
    /// The most requests in flight on one connection; 1 is the same as --pooled
    #[arg(long, default_value = "512", default_value_if("pooled", "true", "1"), value_parser = clap::value_parser!(u16).range(1..), value_name = "DEPTH")]
    pub pipeline: u16,
    /// The most that a thread opens to a node [default: 1; if pooled, its share of 224]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub connections: Option<u16>,
    /// Generator threads, each like one client process [default: one for 10k requests a second, as the cores allow]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// Connect from this many loopback addresses, 127.0.0.2 and up, one to a thread
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=250), value_name = "COUNT")]
    pub sources: Option<u8>,
    /// Connect from these local addresses instead
    #[arg(long, value_delimiter = ',', conflicts_with = "sources", value_name = "IP,...")]
    pub source_addresses: Vec<IpAddr>,
    /// The most requests that one generator has in flight while it loads or reads back
    #[arg(long, default_value = "16384", value_parser = clap::value_parser!(u32).range(1..), value_name = "REQUESTS")]
    pub sweep_window: u32,
    /// Abandon a connection that owes a reply for this long
    #[arg(long, value_parser = time, default_value = "2s", value_name = "TIME")]
    pub reply_timeout: Micros,
    /// Fail a request that has waited this long
    #[arg(long, value_parser = time, default_value = "10s", value_name = "TIME")]
    pub give_up: Micros,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The cluster that it starts")]
#[group(multiple = true, conflicts_with = "address")]
pub struct FleetArgs {
    /// Compute nodes at the start
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u16).range(1..), value_name = "NODES")]
    pub compute: u16,
    /// Threads of each
    #[arg(long, default_value = "1", value_name = "THREADS")]
    pub compute_threads: usize,
    /// Memory nodes
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u16).range(1..), value_name = "NODES")]
    pub memory: u16,
    /// Copies of the data; two need at least three memory nodes
    #[arg(long, default_value = "2", value_parser = clap::value_parser!(u32).range(1..=2))]
    pub copies: u32,
    /// The pool's size over the data's, for each copy; a memory node has at least 16MiB
    #[arg(long, default_value = "1.5", value_name = "RATIO")]
    pub pool_ratio: f64,
    /// The largest fleet's caches together, as a share of the data [default: 1%; for drivers, enough for all]
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub cache_share: Option<f64>,
    /// Each node's cache instead
    #[arg(long, value_parser = size, value_name = "SIZE")]
    pub cache: Option<u64>,
    /// Passed to `tenure init`
    #[arg(long)]
    pub partitions: Option<u32>,
    /// Added to every round trip to the pool
    #[arg(long, default_value = "5us", value_name = "TIME")]
    pub delay: String,
    /// More flags for `tenure memory`, such as "--bandwidth 2Gbit"
    #[arg(long, allow_hyphen_values = true, value_delimiter = ' ', value_name = "FLAGS")]
    pub memory_flags: Vec<String>,
    /// More flags for `tenure init`
    #[arg(long, allow_hyphen_values = true, value_delimiter = ' ', value_name = "FLAGS")]
    pub init_flags: Vec<String>,
    /// More flags for `tenure compute`
    #[arg(long, allow_hyphen_values = true, value_delimiter = ' ', value_name = "FLAGS")]
    pub compute_flags: Vec<String>,
    /// Cores for the nodes; the generator gets the rest; 0 pins nothing [default: half, given 4 or more]
    #[arg(long, value_name = "CORES")]
    pub server_cores: Option<usize>,
    /// How many of the servers' cores the memory nodes have to themselves; 0 lets all nodes share all
    #[arg(long, default_value = "0", value_name = "CORES")]
    pub memory_cores: usize,
    /// Another build of tenure to run the nodes from [default: this one]
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(
    next_help_heading = "A cluster that is already running (its keys key:*, {hot}*, {zone*}* and {DIGITS}* are overwritten)"
)]
#[group(multiple = true, requires = "address")]
pub struct GivenArgs {
    /// Any of its nodes
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub address: Vec<String>,
    /// Those addresses serve any key, and have no slot map
    #[arg(long)]
    pub plain: bool,
    /// Holds the client password on its first line
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Run as PROGRAM ACTION COUNT SECONDS for each event. Without it, events only mark what others do
    #[arg(long, value_name = "PROGRAM")]
    pub event_command: Option<PathBuf>,
    /// The keys are there from an earlier run with the same --keys, --value-size and --mget
    #[arg(long)]
    pub skip_load: bool,
    /// Be generator I of N, counted from 0. Rates are for all N together
    #[arg(long, value_name = "I/N")]
    pub part: Option<Part>,
    /// Start the warm-up at this Unix time, in seconds
    #[arg(long, value_name = "TIME")]
    pub start_at: Option<u64>,
}

pub fn time(text: &str) -> Result<Micros, String> {
    let time =
        humantime::parse_duration(text).map_err(|error| format!("{error}; expected a time such as 300ms"))?;
    if time.as_secs() > 3600 { Err("longer than an hour".to_owned()) } else { Ok(micros(time)) }
}

fn size(text: &str) -> Result<u64, String> {
    text.parse::<bytesize::ByteSize>().map(|size| size.as_u64())
}

fn scaled(text: &str, units: &[(char, f64)]) -> Option<f64> {
    let with_unit = units.iter().find_map(|&(unit, scale)| Some((text.strip_suffix(unit)?, scale)));
    let (digits, scale) = with_unit.unwrap_or((text, 1.0));
    Some(digits.parse::<f64>().ok()? * scale)
}

pub fn count(text: &str) -> Result<u64, String> {
    let count = scaled(text, &[('k', 1e3), ('M', 1e6)]).filter(|count| (0.0..=1e10).contains(count));
    count.map(|count| count.round() as u64).ok_or("expected a count such as 500, 200k or 2.5M".to_owned())
}

fn share(text: &str) -> Result<f64, String> {
    let share = scaled(text, &[('%', 0.01)]).filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("expected a share from 0% to 100%".to_owned())
}

fn profile(text: &str) -> Result<Profile, String> {
    let point = |point: &str| {
        let (at, rate) = point.split_once('=').ok_or("expected TIME=SHARE")?;
        Ok::<_, String>((time(at.trim())?, share(rate.trim())?))
    };
    let points = text.split(',').map(point).collect::<Result<Vec<_>, _>>()?;
    let valid = points.is_sorted_by_key(|point| point.0) && points.iter().all(|point| point.1 > 0.0);
    valid.then_some(Profile(points)).ok_or("times must rise, and shares must be above zero".to_owned())
}
