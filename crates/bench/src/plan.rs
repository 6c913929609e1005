//! Every setting of a run, with defaults filled in and limits enforced. It is saved with the results.

use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rustix::system::sysinfo;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};

use crate::args::{Args, Workload};
use crate::client::Tuning;
use crate::history::{MILLISECOND, Micros, Record, SECOND, WriteId, seconds};
use crate::load::{Keys, Mix, Pace, Part, Profile, Values};
use crate::scenario::{Action, Event, Preset};

/// Leaves the history's 71 minutes room for reading back.
const LONGEST_RUN: Micros = 3600 * SECOND;
const KEY_NAME_BYTES: u64 = 14;
/// On average.
const DRIVERS_PER_ZONE: u32 = 2000;
const SMALLEST_MEMORY_NODE: u64 = 16 << 20;
const SMALLEST_CACHE: u64 = 64 << 10;
/// To each node, from all threads together.
const POOLED_CONNECTIONS: usize = 224;
/// Far less than a thread can make. One that made more would send batches that no application's process does.
const RATE_PER_THREAD: f64 = 10_000.0;

/// All times are on the run's clock, which starts with the warm-up.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    pub seed: u64,
    /// In Unix seconds.
    pub start_at: Option<u64>,
    pub keys: Keys,
    pub value_size: usize,
    /// `None` if the keys are there already.
    pub overwrite: Option<f64>,
    /// Keys that the traffic did not write are left out of the read-back.
    pub read_back_written: bool,
    pub mix: Mix,
    pub pace: Pace,
    pub warmup: Micros,
    pub end: Micros,
    pub events: Vec<Event>,
    pub tuning: Tuning,
    pub threads: usize,
    pub sources: Vec<IpAddr>,
    pub generator_cpus: Vec<usize>,
    pub fleet: Option<FleetPlan>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FleetPlan {
    pub compute_nodes: usize,
    pub compute_threads: usize,
    pub memory_nodes: usize,
    pub copies: u32,
    /// Of each node.
    pub memory_bytes: u64,
    pub cache_bytes: u64,
    pub server_cpus: Vec<usize>,
    /// The first of `server_cpus` that only memory nodes use.
    pub memory_cores: usize,
    pub memory_flags: Vec<String>,
    pub init_flags: Vec<String>,
    pub compute_flags: Vec<String>,
}

impl FleetPlan {
    fn bytes_for_each_copy(&self) -> u64 {
        self.memory_bytes * self.memory_nodes as u64 / u64::from(self.copies)
    }
}

impl Plan {
    pub fn new(args: &Args) -> Result<Self> {
        let preset = Preset::of(args.workload);
        let seed = args.seed.or(args.given.start_at).unwrap_or_else(|| rand::random::<u32>().into());
        let (warmup, duration) = (args.schedule.warmup, args.schedule.duration.unwrap_or(preset.duration));
        let end = warmup + duration * Micros::from(args.schedule.repeat);
        ensure!(duration > 0 && duration % SECOND == 0, "--duration must be a whole number of seconds");
        ensure!(end <= LONGEST_RUN, "a run can last an hour at most");

        let events = events(args, &preset, duration, seed)?;
        let mix = mix(args, &preset, &events)?;
        let keys = keys(args, &preset, &mix)?;
        let value_size = args.traffic.value_size;
        ensure!((Values::SMALLEST..=64 << 20).contains(&value_size), "--value-size must be from 24 to 64MiB");

        let data_bytes = u64::from(keys.first_absent()) * (value_size + KEY_NAME_BYTES);
        let (server_cpus, generator_cpus) = split_cpus(args)?;
        let fleet =
            args.given.address.is_empty().then(|| fleet(args, &preset, &events, data_bytes, server_cpus));
        let fleet = fleet.transpose()?;
        // A third more than the pool holds cannot have been written without cleaning.
        let pool_bytes = fleet.as_ref().map_or(0, FleetPlan::bytes_for_each_copy);
        let overwrite = args
            .traffic
            .overwrite
            // Giving a driver the same place again writes nothing.
            .or((keys.zones > 0).then_some(0.0))
            .unwrap_or((pool_bytes as f64 * 4.0 / 3.0 / data_bytes as f64 - 1.0).max(1.0));
        ensure!((0.0..=1e7).contains(&overwrite), "--overwrite must be from 0 to 10,000,000");

        let peak = args.schedule.rate.unwrap_or(preset.rate) as f64;
        ensure!(peak > 0.0 && args.schedule.closed != Some(0), "--rate and --closed must be above zero");
        let sources = sources(args, &mix);
        let threads = threads(args, peak + mix.hot_rate, keys.part, generator_cpus.len(), sources.len());
        let pace = match args.schedule.closed {
            Some(total) => {
                Pace::Closed { outstanding: (total as usize).div_ceil(threads * keys.part.count as usize) }
            }
            None => Pace::Open { peak, profile: profile(args, &preset, duration)? },
        };
        if args.workload != Workload::Load {
            check_room_for_history(pace.expected_records(&keys, &mix, end))?;
        }
        Ok(Self {
            workload: args.workload,
            seed,
            start_at: args.given.start_at,
            keys,
            value_size: value_size as usize,
            overwrite: (!args.given.skip_load).then_some(overwrite),
            read_back_written: args.traffic.read_back_written,
            mix,
            pace,
            warmup,
            end,
            events,
            tuning: tuning(args, threads)?,
            threads,
            sources,
            generator_cpus,
            fleet,
        })
    }

    /// Of each second's p99.
    pub fn read_limit(&self) -> Micros {
        MILLISECOND * if self.workload == Workload::Drivers { 5 } else { 2 }
    }

    /// What its reads and its writes are called.
    pub fn request_names(&self) -> [&'static str; 2] {
        if self.workload == Workload::Drivers { ["find", "move"] } else { ["GET", "SET"] }
    }

    /// How many are measured.
    pub fn seconds(&self) -> usize {
        ((self.end - self.warmup) / SECOND) as usize
    }

    /// A time as people see it: from the end of the warm-up.
    pub fn measured_seconds(&self, time: Micros) -> f64 {
        seconds(time) - seconds(self.warmup)
    }
}

/// The history's memory is touched before the run starts, so too much would bring out the kernel's OOM killer.
fn check_room_for_history(records: usize) -> Result<()> {
    let machine = sysinfo();
    let needed = ByteSize(records.saturating_mul(size_of::<Record>()) as u64);
    let installed = ByteSize(machine.totalram * u64::from(machine.mem_unit));
    ensure!(
        needed < installed,
        "checking every answer would take {needed} of memory, and this machine has {installed}; \
         lower --rate or --duration, or share the run between machines with --part"
    );
    Ok(())
}

/// When each repetition starts.
fn rounds(args: &Args, duration: Micros) -> impl Iterator<Item = Micros> {
    (0..args.schedule.repeat).map(move |round| args.schedule.warmup + duration * Micros::from(round))
}

fn profile(args: &Args, preset: &Preset, duration: Micros) -> Result<Profile> {
    let Profile(points) = args.schedule.profile.clone().unwrap_or_else(|| preset.profile(duration));
    ensure!(points.iter().all(|point| point.0 <= duration), "--profile goes on after --duration");
    let round = |start| points.iter().map(move |&(at, share)| (start + at, share));
    Ok(Profile(rounds(args, duration).flat_map(round).collect()))
}

fn events(args: &Args, preset: &Preset, duration: Micros, seed: u64) -> Result<Vec<Event>> {
    let faults = !args.schedule.no_faults;
    let mut events = match &args.schedule.events {
        Some(script) => script.0.clone(),
        None => preset.events(duration, args.fleet.compute.into(), faults, seed),
    };
    events.retain(|event| faults || !event.action.is_fault());
    events.sort_by_key(|event| event.at);
    ensure!(events.iter().all(|event| event.at < duration), "an event comes after the end of --duration");
    let round = |start| events.iter().map(move |event| Event { at: start + event.at, ..*event });
    Ok(rounds(args, duration).flat_map(round).collect())
}

fn mix(args: &Args, preset: &Preset, events: &[Event]) -> Result<Mix> {
    let (traffic, warmup) = (&args.traffic, args.schedule.warmup);
    let mix = Mix {
        skew: traffic.skew.unwrap_or(preset.skew),
        writes: traffic.writes.unwrap_or(preset.writes),
        deletes: traffic.deletes.unwrap_or(preset.deletes),
        expiring: traffic.expiring.unwrap_or(preset.expiring),
        absent: traffic.absent.unwrap_or(preset.absent),
        stray_reads: traffic.stray_reads.unwrap_or(preset.stray_reads),
        drift: Some(traffic.drift.unwrap_or(preset.drift)).filter(|&period| period > 0),
        shifts: events.iter().filter(|event| event.action == Action::Shift).map(|event| event.at).collect(),
        hot_rate: traffic.hot_rate.unwrap_or(preset.hot_rate) as f64,
        hot_writes: traffic.hot_writes,
        hot_period: traffic.hot_from.map_or(0, |at| warmup + at)
            ..traffic.hot_until.map_or(LONGEST_RUN, |at| warmup + at),
    };
    ensure!((0.0..=4.0).contains(&mix.skew), "--skew must be from 0 to 4");
    ensure!(mix.writes + mix.deletes <= 1.0, "--writes and --deletes come to more than 100%");
    Ok(mix)
}

fn keys(args: &Args, preset: &Preset, mix: &Mix) -> Result<Keys> {
    let part = args.given.part.unwrap_or(Part { index: 0, count: 1 });
    let ordinary = u32::try_from(args.traffic.keys.unwrap_or(preset.keys)).unwrap_or(u32::MAX);
    // Loading alone prepares the hot keys too, since a later run may want them.
    let hot = if mix.hot_rate > 0.0 || args.workload == Workload::Load { args.traffic.hot_keys } else { 0 };
    let zones = if args.workload == Workload::Drivers { ordinary.div_ceil(DRIVERS_PER_ZONE) } else { 0 };
    let keys = Keys { ordinary, hot, group: args.traffic.mget, part, zones };
    if args.workload == Workload::Drivers {
        let traffic = &args.traffic;
        let unfit = [
            ("--skew", traffic.skew.is_some()),
            ("--deletes", traffic.deletes.is_some()),
            ("--expiring", traffic.expiring.is_some()),
            ("--absent", traffic.absent.is_some()),
            ("--mget", traffic.mget != 1),
            ("--drift", traffic.drift.is_some()),
            ("--stray-reads", traffic.stray_reads.is_some()),
            ("--hot-rate", traffic.hot_rate.is_some()),
            ("--overwrite", traffic.overwrite.is_some()),
            ("--skip-load", args.given.skip_load),
            ("--part", args.given.part.is_some()),
        ];
        for (flag, is_given) in unfit {
            ensure!(!is_given, "{flag} cannot be used with drivers");
        }
    }
    ensure!(
        (keys.fewest()..=Keys::MAX).contains(&ordinary),
        "--keys must be from {} to {}",
        keys.fewest(),
        Keys::MAX
    );
    ensure!((1..=Keys::MAX_GROUP).contains(&keys.group), "--mget must be from 1 to {}", Keys::MAX_GROUP);
    ensure!(part.count == 1 || keys.group == 1, "--mget cannot be used with --part");
    ensure!(
        !args.traffic.read_back_written || keys.group == 1,
        "--mget cannot be used with --read-back-written"
    );
    let timed_together = args.given.start_at.is_some() || args.workload == Workload::Load;
    ensure!(part.count == 1 || timed_together, "--part needs a --start-at that is the same for all parts");
    Ok(keys)
}

fn tuning(args: &Args, threads: usize) -> Result<Tuning> {
    let client = &args.client;
    let connections = if client.pipeline > 1 { 1 } else { POOLED_CONNECTIONS.div_ceil(threads) };
    ensure!(args.traffic.expiry >= MILLISECOND, "--expiry must be at least 1ms");
    Ok(Tuning {
        depth: client.pipeline.into(),
        connections: client.connections.map_or(connections, usize::from),
        reply_timeout: client.reply_timeout,
        give_up: client.give_up,
        expiry_milliseconds: args.traffic.expiry / MILLISECOND,
    })
}

fn sources(args: &Args, mix: &Mix) -> Vec<IpAddr> {
    let wants_relays =
        mix.hot_rate > 0.0 && args.given.address.is_empty() && args.client.source_addresses.is_empty();
    let count = args.client.sources.unwrap_or(if wants_relays { 16 } else { 0 });
    let loopback = (0..count).map(|index| Ipv4Addr::new(127, 0, 0, 2 + index).into());
    loopback.chain(args.client.source_addresses.iter().copied()).collect()
}

fn threads(args: &Args, rate: f64, part: Part, cpus: usize, sources: usize) -> usize {
    let by_rate = (rate / f64::from(part.count) / RATE_PER_THREAD).ceil() as usize;
    let wanted = args.schedule.closed.map_or(by_rate, |outstanding| outstanding as usize);
    // The threads poll, so some cores are left for the one that fetches maps, and for interrupts.
    let threads = wanted.min(cpus - cpus / 8).max(sources.min(cpus));
    args.client.threads.map_or(threads.min(WriteId::MAX_THREADS), usize::from)
}

/// The servers' CPUs, which are none if they are not pinned, and the generator's.
fn split_cpus(args: &Args) -> Result<(Vec<usize>, Vec<usize>)> {
    let allowed = sched_getaffinity(None)?;
    let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let can_split = cpus.len() >= 4 && args.given.address.is_empty();
    let server_cores = args.fleet.server_cores.unwrap_or(if can_split { cpus.len() / 2 } else { 0 });
    ensure!(
        server_cores < cpus.len(),
        "--server-cores leaves none of the {} cores for the generator",
        cpus.len()
    );
    let generator = cpus.split_off(server_cores);
    Ok((cpus, generator))
}

fn fleet(
    args: &Args,
    preset: &Preset,
    events: &[Event],
    data_bytes: u64,
    cpus: Vec<usize>,
) -> Result<FleetPlan> {
    let fleet = &args.fleet;
    ensure!(
        args.workload != Workload::Load,
        "load needs an --address: a cluster that it starts does not last"
    );
    ensure!((1.0..=1000.0).contains(&fleet.pool_ratio), "--pool-ratio must be from 1 to 1000");
    ensure!(fleet.copies == 1 || fleet.memory >= 3, "two copies need --memory 3 or more; or give --copies 1");
    ensure!(fleet.memory_cores < cpus.len().max(1), "--memory-cores must be less than --server-cores");
    let (mut nodes, mut most_nodes) = (usize::from(fleet.compute), usize::from(fleet.compute));
    for event in events {
        nodes = event.fleet_after(nodes);
        most_nodes = most_nodes.max(nodes);
    }
    ensure!(nodes > 0, "the events leave no compute node to read the keys back from");
    let pool_bytes = (data_bytes as f64 * fleet.pool_ratio) as u64 * u64::from(fleet.copies);
    let memory_bytes = pool_bytes / u64::from(fleet.memory);
    let cache_bytes =
        (data_bytes as f64 * fleet.cache_share.unwrap_or(preset.cache_share)) as u64 / most_nodes as u64;
    let partitions = fleet.partitions.or(preset.partitions);
    let partitions = partitions.into_iter().flat_map(|count| ["--partitions".to_owned(), count.to_string()]);
    Ok(FleetPlan {
        compute_nodes: fleet.compute.into(),
        compute_threads: fleet.compute_threads,
        memory_nodes: fleet.memory.into(),
        copies: fleet.copies,
        memory_bytes: (memory_bytes >> 20 << 20).max(SMALLEST_MEMORY_NODE),
        cache_bytes: fleet.cache.unwrap_or(cache_bytes.max(SMALLEST_CACHE * fleet.compute_threads as u64)),
        server_cpus: cpus,
        memory_cores: fleet.memory_cores,
        memory_flags: [&["--delay".to_owned(), fleet.delay.clone()], &fleet.memory_flags[..]].concat(),
        init_flags: partitions.chain(fleet.init_flags.iter().cloned()).collect(),
        compute_flags: fleet.compute_flags.clone(),
    })
}
