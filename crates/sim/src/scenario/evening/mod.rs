//! A fleet with real costs goes from 4 nodes to 16 and back, under an open load, and fails at the peak.
//!
//! It counts what each event costs, so that a change to the planner or to admission can be judged by seeds.
//! See journal/simulated-processor.md.

mod hot_key;
mod phase;
mod stage;

use std::time::Duration;

use clap::value_parser;
use tenure_store::Policy;

use super::Run;
use super::setup::{FIXED_BYTES, Setup, Theme};
use crate::dice::Dice;
use crate::world::{MachineId, Weather};
pub use phase::Phase;

const KEYS: usize = 16_384;
const FEWEST_NODES: usize = 4;
const MOST_NODES: usize = 16;
const ZONES: [&str; 3] = ["a", "b", "c"];
/// What a request of the evening's mix takes of a compute node, for each unit of its weight.
const REQUEST_COST: Duration = Duration::from_nanos(5000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Evening {
    /// Each request costs as much as this many real ones. A run at half the weight is truer, and takes twice as long
    #[arg(long, default_value_t = Evening::USUAL.weight, value_parser = value_parser!(u64).range(1..=200))]
    pub weight: u64,
    /// The load, as a rough percentage of what the fleet could serve
    #[arg(long, default_value_t = Evening::USUAL.load, value_parser = value_parser!(u32).range(1..=300))]
    pub load: u32,
    /// This percentage of the requests are writes
    #[arg(long, default_value_t = Evening::USUAL.writes, value_parser = value_parser!(u32).range(..=100))]
    pub writes: u32,
    /// With 2,048, a node has about as many as in a full-size fleet
    #[arg(long, default_value_t = Evening::USUAL.partitions, value_parser = value_parser!(u32).range(64..=4096))]
    pub partitions: u32,
    /// Requests cost the slowest compute node this many percent more than the fastest. The others lie evenly between
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=900))]
    pub uneven: u64,
    /// Each compute node is stopped for this percentage of its time, in spells of about 30 ms
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=90))]
    pub withheld: u32,
    /// The same for each memory node
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=90))]
    pub withheld_from_pool: u32,
    /// Added to each round trip to the pool
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=50_000))]
    pub pool_delay_us: u64,
    /// Added to it at random, in the mean, with a long tail
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=50_000))]
    pub pool_jitter_us: u64,
    /// About once a second each node's machine holds up all its packets, for this long in the mean, and five times that at most
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=200))]
    pub hold_up_ms: u64,
    /// How long a client waits for a reply before it closes the connection and tries again
    #[arg(long, default_value_t = Evening::USUAL.patience_ms, value_parser = value_parser!(u64).range(10..=5000))]
    pub patience_ms: u64,
    /// How long the peak lasts before its first fault
    #[arg(long, default_value_t = Evening::USUAL.peak_seconds, value_parser = value_parser!(u32).range(1..=60))]
    pub peak_seconds: u32,
    /// One zone of three stops at the peak, with its memory nodes, and later returns
    #[arg(long)]
    pub loses_a_zone: bool,
    /// The peak has no faults, and lasts into the night
    #[arg(long, conflicts_with_all = ["loses_a_zone", "burst"])]
    pub stays_at_peak: bool,
    /// The fleet only grows and shrinks
    #[arg(long, conflicts_with_all = ["loses_a_zone", "stays_at_peak", "burst"])]
    pub has_no_faults: bool,
    /// Each memory node moves at most this many kilobytes a second, in and out together
    #[arg(long, value_parser = value_parser!(u64).range(100..))]
    pub member_rate: Option<u64>,
    /// In place of the evening, the four nodes get this load for 3 s
    #[arg(long, value_parser = value_parser!(u32).range(1..=1000), conflicts_with = "loses_a_zone")]
    pub burst: Option<u32>,
    /// In place of the evening, one more key gets so many requests a second, on a slow network of unequal machines
    #[arg(long, value_parser = value_parser!(u32).range(1..=500_000), conflicts_with_all = ["loses_a_zone", "burst"])]
    pub hot_rate: Option<u32>,
}

pub struct EveningReport {
    pub seed: u64,
    /// Of the answers, as in any other run. No count makes it an error.
    pub verdict: Result<(), String>,
    pub phases: Vec<Phase>,
    pub takeovers_from_the_healthy: u64,
}

impl Evening {
    pub const USUAL: Evening = Evening {
        weight: 50,
        load: 50,
        writes: 10,
        partitions: 256,
        uneven: 0,
        withheld: 0,
        withheld_from_pool: 0,
        pool_delay_us: 0,
        pool_jitter_us: 0,
        hold_up_ms: 0,
        patience_ms: 1000,
        peak_seconds: 3,
        loses_a_zone: false,
        stays_at_peak: false,
        has_no_faults: false,
        member_rate: None,
        burst: None,
        hot_rate: None,
    };

    pub fn simulate(self, seed: u64, trace: bool) -> EveningReport {
        let dice = Dice::new(seed);
        let mut setup = Setup::draw(&dice, 2);
        self.apply(&mut setup);
        let (cluster, verdict) = Run { trace, ..Run::new(seed) }.play(dice, setup, format_args!("Evening"));
        let takeovers_from_the_healthy = cluster.world.health.takeovers_from_the_healthy.get();
        EveningReport { seed, verdict, phases: cluster.phases.take(), takeovers_from_the_healthy }
    }

    fn apply(self, setup: &mut Setup) {
        let segment_bytes = 8 << 10;
        setup.theme = Theme::Evening(self);
        setup.pool = tenure_pool::Options {
            partitions: Some(self.partitions),
            segment_bytes: Some(segment_bytes),
            cells: Some(64),
            zones: ZONES.repeat(2).into_iter().map(str::to_owned).collect(),
            member_limit: 8,
            ..Default::default()
        };
        let segments = 4096.max(8 * u64::from(self.partitions));
        (setup.members, setup.member_bytes) = (6, FIXED_BYTES + segments * u64::from(segment_bytes));
        (setup.journal_bytes, setup.disk_latency) = (4 << 20, Duration::from_micros(300));
        (setup.compute_nodes, setup.most_compute_nodes, setup.most_threads) = (FEWEST_NODES, MOST_NODES, 1);
        (setup.cache_bytes, setup.cache_policy) = (48 << 10, Policy::Adaptive);
        (setup.busy_groups, setup.wall_skew_ms) = (KEYS, 0);
        setup.weather = Weather::steady(Duration::from_micros(100));
    }

    /// That of the compute node which was started after so many others. Any four in a row have about the usual mean speed.
    fn weight_of(self, earlier: usize) -> u64 {
        const GOLDEN: f64 = 0.618;
        let slowest = 100.0 / (100 + self.uneven) as f64;
        let speed = 1.0 - (1.0 - slowest) * (earlier as f64 * GOLDEN).fract();
        (self.weight as f64 * (1.0 + slowest) / 2.0 / speed).round() as u64
    }

    fn requests_per_second(self, nodes: usize, load: u32) -> f64 {
        nodes as f64 * f64::from(load) / 100.0 / (REQUEST_COST * self.weight as u32).as_secs_f64()
    }
}

/// Which zone a compute node is in. Nodes that start together take the zones in turn.
pub fn zone_of(machine: MachineId) -> &'static str {
    ZONES[usize::from(machine.0) % ZONES.len()]
}
