//! Counters and gauges. `INFO` shows a node's, and `/metrics` the same for all the nodes of a process together.

use tenure_commands::commands;
use tenure_host::{monitoring, time_busy};
use tenure_store::MOST_KEYS;

use crate::latency::{BUCKETS, FIRST_BOUND, Histogram};
use crate::shared::traffic_counts;
use crate::worker::Worker;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Counter,
    Gauge,
    /// A gauge of which every node has its own estimate, so a process's is the largest.
    Level,
}

pub struct Reading {
    /// Of `INFO`.
    pub section: &'static str,
    kind: Kind,
    pub name: &'static str,
    pub value: u64,
    help: &'static str,
}

impl Reading {
    /// In Prometheus's text format.
    fn exposition(&self) -> String {
        let (suffix, kind) = if self.kind == Kind::Counter { ("_total", "counter") } else { ("", "gauge") };
        let name = format!("tenure_{}{suffix}", self.name.trim_start_matches("total_"));
        monitoring::exposition(&name, kind, self.help, [("", self.value)])
    }
}

/// One node's part of `/metrics`.
pub struct Report {
    thread: u16,
    readings: Vec<Reading>,
    histograms: Vec<Histogram>,
    busy_seconds: f64,
}

pub fn report(worker: &Worker) -> Report {
    let (readings, histograms) = (read(worker), worker.latencies.read());
    Report { thread: worker.node.thread, readings, histograms, busy_seconds: time_busy().as_secs_f64() }
}

pub fn exposition(mut reports: Vec<Report>) -> String {
    reports.sort_by_key(|report| report.thread);
    let busy =
        Vec::from_iter(reports.iter().map(|it| (format!("{{worker=\"{}\"}}", it.thread), it.busy_seconds)));
    let Report { readings, histograms, .. } = reports.into_iter().reduce(add).expect("a process has a node");
    let mut text: String = readings.iter().map(Reading::exposition).collect();
    let histograms = Vec::from_iter(of_used_commands(histograms));
    text += &monitoring::exposition(
        "tenure_command_duration_seconds",
        "histogram",
        "From taking a client's request to having its reply",
        histograms.iter().flat_map(|(command, histogram)| samples(command, histogram)),
    );
    text += &monitoring::exposition(
        "tenure_command_errors_total",
        "counter",
        "Replies that were errors",
        histograms
            .iter()
            .map(|(command, histogram)| (format!("{{command=\"{command}\"}}"), histogram.errors)),
    );
    text += &monitoring::exposition(
        "tenure_worker_busy_seconds_total",
        "counter",
        "Time that a worker would have needed had it been saturated",
        busy,
    );
    text
}

fn add(mut sum: Report, other: Report) -> Report {
    for (sum, Reading { value, .. }) in sum.readings.iter_mut().zip(other.readings) {
        sum.value = if sum.kind == Kind::Level { sum.value.max(value) } else { sum.value + value };
    }
    sum.histograms.iter_mut().zip(&other.histograms).for_each(|(sum, histogram)| sum.add(histogram));
    sum
}

fn samples(command: &str, histogram: &Histogram) -> Vec<(String, f64)> {
    let (label, mut count, mut samples) = (format!("command=\"{command}\""), 0.0, Vec::new());
    for (bucket, &more) in histogram.buckets.iter().enumerate() {
        count += more as f64;
        let bound = match bucket + 1 < BUCKETS {
            true => (FIRST_BOUND.as_secs_f64() * f64::from(1 << bucket)).to_string(),
            false => "+Inf".to_owned(),
        };
        samples.push((format!("_bucket{{{label},le=\"{bound}\"}}"), count));
    }
    samples.push((format!("_sum{{{label}}}"), histogram.microseconds as f64 / 1e6));
    samples.push((format!("_count{{{label}}}"), count));
    samples
}

/// The fields of `INFO commandstats`.
pub fn command_stats(worker: &Worker) -> Vec<(String, String)> {
    let field = |(command, histogram): (&str, Histogram)| {
        let (calls, Histogram { microseconds, errors, .. }) = (histogram.calls(), histogram);
        let mean = microseconds as f64 / calls as f64;
        let value =
            format!("calls={calls},usec={microseconds},usec_per_call={mean:.2},failed_calls={errors}");
        (format!("cmdstat_{command}"), value)
    };
    of_used_commands(worker.latencies.read()).map(field).collect()
}

fn of_used_commands(histograms: Vec<Histogram>) -> impl Iterator<Item = (&'static str, Histogram)> {
    commands().map(|command| command.name).zip(histograms).filter(|(_, histogram)| histogram.calls() > 0)
}

#[rustfmt::skip]
pub fn read(worker: &Worker) -> Vec<Reading> {
    use Kind::{Counter, Gauge, Level};
    let (counters, clock, mut traffic) = (&worker.counters, worker.store.clock(), traffic_counts(&worker.pool));
    for (count, planners) in traffic.iter_mut().zip(&worker.node.process.planner_traffic).filter(|_| worker.node.thread == 0) {
        *count += planners.load(std::sync::atomic::Ordering::Relaxed);
    }
    let [frames, verbs, bytes_in, bytes_out] = traffic;
    let (store, control, view) = (worker.store.stats(), worker.control.stats(), worker.placement.view());
    let unreachable = worker.pool.members().into_iter().filter(|&member| worker.pool.failure(member).is_some()).count();
    let partitions = 0..view.partitions() as u16;
    let unserved = partitions.filter(|&partition| view.route(partition).is_none_or(|route| route.failed)).count();
    let relayed = view.hot_slots().filter(|&slot| view.relays(slot).contains(&worker.node.id())).count();
    let (pool, layout) = (&worker.pool, worker.pool.layout());
    let segments: u64 = pool.members().into_iter().filter(|&member| pool.is_active(member)).map(|member| u64::from(pool.segment_count(member))).sum();
    let capacity = segments * u64::from(layout.segment_bytes) / u64::from(layout.copies);
    let rows = [
        ("Clients", Gauge, "connected_clients", worker.clients.count() as u64, "Open client connections"),
        ("Clients", Gauge, "client_buffer_bytes", worker.clients.bytes() as u64, "Requests and replies in transit"),
        ("Clients", Counter, "total_connections_received", counters.connections.get(), "Connections accepted"),
        ("Clients", Counter, "rejected_connections", counters.rejected_connections.get(), "Connections refused at the limit on clients, or while cut off from the pool"),
        ("Clients", Counter, "evicted_clients", counters.shed_connections.get(), "Connections closed because client buffers were full"),
        ("Clients", Counter, "failed_logins", counters.failed_logins.get(), "Wrong passwords"),
        ("Clients", Counter, "login_timeouts", counters.login_timeouts.get(), "Connections closed because they did not log in"),
        ("Clients", Counter, "denied_commands", counters.denied_commands.get(), "NOPERM replies"),
        ("Stats", Counter, "total_commands_processed", counters.commands.get(), "Requests from clients"),
        ("Stats", Counter, "busy_microseconds", time_busy().as_micros() as u64, "Time that the thread would have needed had it been saturated"),
        ("Stats", Counter, "redirects", counters.redirects.get(), "MOVED replies"),
        ("Stats", Counter, "refusals", counters.refusals.get(), "TRYAGAIN replies"),
        ("Stats", Counter, "unknown_outcomes", counters.unknown_outcomes.get(), "UNKNOWN replies"),
        ("Stats", Counter, "forwarded_requests", counters.forwarded.get(), "Requests passed to another node"),
        ("Stats", Counter, "shared_reads", counters.shared_reads.get(), "Forwarded reads that joined another's question"),
        ("Stats", Gauge, "held_requests", worker.lanes.held_count() as u64, "Requests waiting for their partition to be served"),
        ("Pool", Counter, "pool_round_trips", frames, "Frames sent to memory nodes"),
        ("Pool", Counter, "pool_verbs", verbs, "Verbs in those frames"),
        ("Pool", Counter, "pool_bytes_in", bytes_in, "Bytes received from memory nodes"),
        ("Pool", Counter, "pool_bytes_out", bytes_out, "Bytes sent to memory nodes"),
        ("Pool", Counter, "pool_read_verbs", store.read_verbs, "Verbs issued to answer reads"),
        ("Pool", Counter, "pool_confirmations", pool.lease_reads(), "Verbs that confirmed ownership"),
        ("Pool", Counter, "pool_bytes_written", store.bytes_written, "Bytes of records, survivors and checkpoints"),
        ("Pool", Counter, "survivor_bytes", store.survivor_bytes, "Bytes of live records that cleaning copied"),
        ("Pool", Counter, "relocated_bytes", store.relocated_bytes, "Of those, the bytes that went to other memory nodes than they came from"),
        ("Pool", Counter, "reappended_bytes", store.reappended_bytes, "Bytes of writes that were in flight when their owner and a copy failed together, and were written again"),
        ("Pool", Counter, "log_cuts", store.cuts, "Times that a log left a pair of memory nodes"),
        ("Pool", Gauge, "single_copy_bytes", store.single_copy_bytes, "Segments of this node's partitions that lack their second copy"),
        ("Pool", Gauge, "exposed_bytes", store.exposed_bytes, "Those, and segments whose other copy is out of this node's reach"),
        ("Pool", Gauge, "same_zone_bytes", store.same_zone_bytes, "Segments of this node's partitions with both copies on one host or in one zone"),
        ("Pool", Level, "pool_zones", pool.zones().len() as u64, "The pool's zones, or else its hosts"),
        ("Pool", Level, "pool_capacity_without_a_zone_bytes", store.capacity_without_a_zone, "The live bytes up to which writes go on without any one zone; 0 with under three"),
        ("Pool", Gauge, "exposed_partitions", store.exposed_partitions, "This node's partitions that could not spare another memory node now"),
        ("Pool", Counter, "checkpoints", store.checkpoints, "Checkpoints committed"),
        ("Pool", Counter, "cleaned_segments", store.segments_freed, "Segments freed"),
        ("Pool", Gauge, "live_bytes", store.live_bytes, "One copy of the live records in this node's partitions, as of their checkpoints"),
        ("Pool", Level, "pool_capacity_bytes", capacity, "The whole pool's space for one copy"),
        ("Pool", Level, "pool_used_percent", ((1.0 - store.pool_free_share) * 100.0).round() as u64, "Segments in use on the fullest memory node that this node uses, from samples"),
        ("Pool", Level, "pool_full", store.pool_full.into(), "Whether puts are being refused"),
        ("Pool", Level, "pool_stranded_bytes", store.stranded_bytes, "Space whose freeing a crash cut short, until its memory node restarts; from samples"),
        ("Pool", Level, "pool_members_unreachable", unreachable as u64, "Memory nodes that this node cannot use"),
        ("Cache", Counter, "cache_value_hits", store.cache_value_hits, "Reads answered with no pool access"),
        ("Cache", Counter, "cache_pointer_hits", store.cache_pointer_hits, "Reads that needed only the record"),
        ("Cache", Counter, "cache_misses", store.cache_misses, "Reads that needed the index too"),
        ("Cache", Gauge, "cache_budget_bytes", store.cache_budget_bytes, "The cache's budget"),
        ("Cache", Gauge, "cache_value_bytes", store.cache_value_bytes, "Cached values"),
        ("Cache", Gauge, "cache_page_bytes", store.cache_page_bytes, "Cached index pages"),
        ("Cache", Gauge, "cache_pointer_bytes", store.cache_pointer_bytes, "Per-key pointers, and bookkeeping"),
        ("Cluster", Gauge, "checkpointed_keys", store.keys, "Keys in this node's partitions, as of their checkpoints"),
        ("Cluster", Level, "fullest_partition_keys", store.fullest_partition_keys, "The most of those in one partition"),
        ("Cluster", Level, "partition_key_limit", MOST_KEYS, "The keys that one partition may have"),
        ("Cluster", Gauge, "partitions", store.partitions, "Partitions that this node holds"),
        ("Cluster", Level, "partitions_unserved", unserved as u64, "Partitions of the whole cluster that have no live owner"),
        ("Cluster", Counter, "takeovers", control.takeovers, "Partitions taken from failed owners"),
        ("Cluster", Counter, "moves_in", control.moves_in, "Partitions received from live owners"),
        ("Cluster", Counter, "moves_out", control.moves_out, "Partitions handed over"),
        ("Cluster", Level, "is_planner", control.is_planner.into(), "Whether this node is the planner"),
        ("Cluster", Level, "plan_version", view.version(), "The newest plan that this node has"),
        ("Cluster", Level, "clock_error_ms", clock.own_error_ms(), "How far this node's wall clock is from the cluster's time"),
        ("Cluster", Level, "clock_machines", clock.machines() as u64, "Machines whose clocks this node compares, its own included; three outvote a wrong one"),
        ("Cluster", Level, "clocks_wrong", clock.far_clocks() as u64, "Compared clocks that are over a second from the cluster's time; the log names them"),
        ("Hotkeys", Level, "hot_slots", view.hot_slots().count() as u64, "Slots of the whole cluster that have relays"),
        ("Hotkeys", Level, "relayed_slots", relayed as u64, "Slots for which this node is a relay"),
    ];
    rows.into_iter().map(|(section, kind, name, value, help)| Reading { section, kind, name, value, help }).collect()
}
