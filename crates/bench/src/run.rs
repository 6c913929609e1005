//! One run from start to finish: open the cluster, load it, measure, read back, check.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context as _, Result, ensure};
use rustix::thread::CpuSet;
use signal_hook::consts::{SIGINT, SIGTERM};
use tenure_fleet::ClientOptions;

use crate::args::{Args, Workload};
use crate::check::{self, Rules};
use crate::client::{self, Context, Incidents, Source, Topology, Tuning};
use crate::history::{Clock, History, MILLISECOND, Micros, SECOND, Search};
use crate::load::{KeySet, Load, ReadBack, Traffic, Values, scramble};
use crate::plan::Plan;
use crate::progress::{self, Progress, grouped};
use crate::report::{self, Measurement};
use crate::scenario::{self, Cluster};

/// How far a server's clock may be from another's before an expiry counts as early or late.
const EXPIRY_TOLERANCE: Micros = 100 * MILLISECOND;
const SWEEP_BYTES_IN_FLIGHT: usize = 16 << 20;

/// Returns nothing if the workload only loads.
pub fn measure(plan: Plan, args: &Args) -> Result<Option<Measurement>> {
    let stopped = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // The first signal lets the pool's files be removed. A second ends the process at once.
        signal_hook::flag::register_conditional_default(signal, stopped.clone())?;
        signal_hook::flag::register(signal, stopped.clone())?;
    }
    fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    let views = views(&plan, args)?;

    progress::say(&report::describe(&plan));
    let cluster = Cluster::open(&plan, args)?;
    let mut cpus = CpuSet::new();
    plan.generator_cpus.iter().for_each(|&cpu| cpus.set(cpu));
    rustix::thread::sched_setaffinity(None, &cpus)?;
    let topology = &Topology::discover(&cluster.addresses(), views, args.given.plain, stopped.clone())?;
    // Parts agree on this number, and so know each other's values from those of earlier runs.
    let run_number = plan.start_at.map_or_else(rand::random, scramble) as u32;
    let values = Values::new(plan.value_size, run_number);
    let sweep_window = args.client.sweep_window as usize;
    let run = Run { plan: &plan, cluster: &cluster, topology, values: &values, sweep_window };
    let measurement = thread::scope(|scope| {
        (0..topology.view_count()).for_each(|view| drop(scope.spawn(move || topology.keep_fresh(view))));
        let measurement = run.all_phases();
        stopped.store(true, Relaxed);
        measurement
    });
    measurement.map_err(|error| match cluster.crashes() {
        crashes if crashes.is_empty() => error,
        crashes => {
            error.context(format!("{} crashed; see the logs in {}", crashes.join(", "), args.out.display()))
        }
    })
}

fn views(plan: &Plan, args: &Args) -> Result<Vec<ClientOptions>> {
    let password = args.given.password_file.as_deref().map(tenure_verbs::read_password).transpose()?;
    let trust = args.trust.load()?;
    let view = |source| ClientOptions {
        password: password.clone(),
        trust: trust.clone(),
        source,
        ..ClientOptions::default()
    };
    let views: Vec<_> = plan.sources.iter().take(plan.threads).map(|&source| view(Some(source))).collect();
    Ok(if views.is_empty() { vec![view(None)] } else { views })
}

struct Run<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    topology: &'a Topology,
    values: &'a Values,
    sweep_window: usize,
}

impl Run<'_> {
    fn all_phases(&self) -> Result<Option<Measurement>> {
        let plan = self.plan;
        let keys_loaded_in_doubt = plan.overwrite.map_or(Ok(Vec::new()), |overwrite| self.load(overwrite))?;
        if plan.workload == Workload::Load {
            return Ok(None);
        }
        let traffic = (0..plan.threads).map(|thread| {
            let seed = scramble(plan.seed) ^ (u64::from(plan.keys.part.index) << 32 | thread as u64);
            Traffic::new(plan.keys, &plan.mix, &plan.pace, (thread, plan.threads), plan.end, seed)
        });
        let traffic = traffic.collect();
        let clock = self.start_clock()?;
        let (mut histories, searches, mut measurement) = self.measure(traffic, clock)?;
        let (read_back, keys_unread) = self.read_back(clock, &histories)?;
        histories.extend(read_back);
        measurement.keys_unread = keys_unread;
        measurement.crashes = self.cluster.crashes();

        progress::say("checking");
        let life = plan.tuning.expiry_milliseconds * MILLISECOND;
        let rules = Rules {
            part: plan.keys.part.index as usize,
            shared_keys: plan.keys.shared().to_vec(),
            first_absent_key: plan.keys.first_absent(),
            loaded: plan.overwrite.is_some(),
            may_start_absent: plan.overwrite.is_none() && plan.mix.deletes + plan.mix.expiring > 0.0,
            keys_loaded_in_doubt,
            shortest_life: life.saturating_sub(EXPIRY_TOLERANCE),
            longest_life: life + EXPIRY_TOLERANCE,
        };
        let (of_searches, reads) = check::check_searches(plan.keys, &histories, &searches, &rules);
        histories.push(reads);
        let (of_keys, evidence) = check::check(histories, &rules);
        (measurement.findings, measurement.evidence) = (of_searches.merge(of_keys), evidence);
        Ok(Some(measurement))
    }

    /// Returns the keys that a write of unknown outcome may yet reset, sorted.
    fn load(&self, overwrite: f64) -> Result<Vec<u32>> {
        let (keys, clock) = (self.plan.keys, Clock { start: Instant::now() });
        let length = Load::length(&keys, overwrite);
        let (loads, incidents) = self.sweep("loading", length, clock, |thread, threads, window| {
            Load::new(keys, length, thread, threads, window)
        })?;
        ensure!(loads.iter().all(|load| load.failed == 0), "loading failed: {:?}", incidents.errors);
        let elapsed = clock.start.elapsed().as_secs_f64();
        let (count, rate) = (grouped(length as f64), grouped(length as f64 / elapsed));
        progress::say(&format!("loaded with {count} writes in {elapsed:.1} s, {rate} a second"));
        let mut in_doubt: Vec<_> = loads.into_iter().flat_map(|load| load.in_doubt).collect();
        in_doubt.sort_unstable();
        Ok(in_doubt)
    }

    fn start_clock(&self) -> Result<Clock> {
        let Some(start_at) = self.plan.start_at else { return Ok(Clock { start: Instant::now() }) };
        let wait = Duration::from_secs(start_at).checked_sub(SystemTime::UNIX_EPOCH.elapsed()?);
        let wait = wait.context("--start-at had passed by the time this part was ready")?;
        let clock = Clock { start: Instant::now().checked_add(wait).context("--start-at is too far away")? };
        progress::say(&format!("starting in {:.1} s", wait.as_secs_f64()));
        while Instant::now() < clock.start {
            ensure!(!self.topology.is_stopped(), "interrupted");
            thread::sleep(
                clock.start.saturating_duration_since(Instant::now()).min(Duration::from_millis(100)),
            );
        }
        Ok(clock)
    }

    fn measure(
        &self,
        traffic: Vec<Traffic<'_>>,
        clock: Clock,
    ) -> Result<(Vec<History>, Vec<Search>, Measurement)> {
        let Self { plan, cluster, .. } = *self;
        let ended = AtomicU64::new(0);
        let context = self.context(plan.tuning, clock, &ended);
        let position = |_| format!("{:5.1} s  of {}", plan.measured_seconds(clock.now()), plan.seconds());
        let (driven, occurrences, samples) = thread::scope(|scope| {
            let director = scope.spawn(|| scenario::direct(plan, cluster, context));
            let samples = (plan.keys.part.index == 0)
                .then(|| scope.spawn(|| scenario::sample_each_second(plan, cluster, context)));
            (
                drive(context, traffic.into_iter(), position),
                joined(director),
                samples.map(joined).unwrap_or_default(),
            )
        });
        let ((sources, incidents), occurrences) = (driven?, occurrences?);
        let (histories, searches): (Vec<_>, Vec<_>) =
            sources.into_iter().map(|traffic| (traffic.history, traffic.searches)).unzip();
        let timing = report::Timing::of(&histories, &occurrences, plan, context);
        Ok((
            histories,
            History::concatenate(searches),
            Measurement::new(plan.clone(), timing, samples, incidents),
        ))
    }

    /// Also returns how many keys could not be read.
    fn read_back(&self, clock: Clock, histories: &[History]) -> Result<(Vec<History>, u64)> {
        let (keys, loaded) = (self.plan.keys, self.plan.overwrite.is_some());
        let writes = histories.iter().flat_map(History::iter).filter(|record| !record.kind.is_read());
        let shared = keys.shared().into_iter().flatten();
        let written = KeySet::new(&keys, writes.map(|record| record.key).chain(shared));
        let only_written = self.plan.read_back_written;
        let count = if only_written { written.count() } else { keys.used_count().into() };
        let (passes, incidents) = self.sweep("reading back", count, clock, |thread, threads, window| {
            ReadBack::new(keys, &written, only_written, loaded, thread, threads, window)
        })?;
        incidents.errors.keys().for_each(|error| progress::say(&format!("reading back failed: {error}")));
        let unread = count - passes.iter().map(|pass| pass.read).sum::<u64>();
        Ok((passes.into_iter().map(|pass| pass.history).collect(), unread))
    }

    /// Runs `source(thread, threads, window)` on every core, as fast as the cluster allows.
    fn sweep<S: Source + Send>(
        &self,
        name: &str,
        length: u64,
        clock: Clock,
        source: impl Fn(usize, usize, usize) -> S,
    ) -> Result<(Vec<S>, Incidents)> {
        let threads = self.plan.generator_cpus.len().min(16);
        let in_flight = SWEEP_BYTES_IN_FLIGHT / (self.plan.value_size * self.plan.keys.group as usize);
        let window = (in_flight.min(self.sweep_window) / threads).max(1);
        let (reply_timeout, give_up) = (10 * SECOND, 30 * SECOND);
        let tuning = Tuning { depth: window, connections: 1, reply_timeout, give_up, ..self.plan.tuning };
        let ended = AtomicU64::new(0);
        let sources = (0..threads).map(|thread| source(thread, threads, window));
        drive(self.context(tuning, clock, &ended), sources, |count| {
            format!("{name}: {}%", count * 100 / length.max(1))
        })
    }

    fn context<'a>(&'a self, tuning: Tuning, clock: Clock, ended: &'a AtomicU64) -> Context<'a> {
        Context { topology: self.topology, keys: self.plan.keys, values: self.values, tuning, clock, ended }
    }
}

/// Gives each source a thread, and shows progress until all have finished.
fn drive<S: Source + Send>(
    context: Context<'_>,
    sources: impl Iterator<Item = S>,
    position: impl Fn(u64) -> String,
) -> Result<(Vec<S>, Incidents)> {
    let results = thread::scope(|scope| {
        let spawn = |(thread, source)| scope.spawn(move || client::run(context, thread, source));
        let threads: Vec<_> = sources.enumerate().map(spawn).collect();
        let mut progress = Progress::start();
        while !threads.iter().all(|thread| thread.is_finished()) {
            thread::sleep(Duration::from_millis(20));
            let count = context.ended.load(Relaxed);
            progress.update(count, || position(count));
        }
        threads.into_iter().map(joined).collect::<Result<Vec<_>, _>>()
    });
    ensure!(!context.topology.is_stopped(), "interrupted");
    let (sources, incidents): (Vec<_>, Vec<_>) = results.context("the generator failed")?.into_iter().unzip();
    Ok((sources, incidents.into_iter().fold(Incidents::default(), Incidents::merge)))
}

fn joined<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
