//! Counters and gauges. `INFO` shows a node's, and `/metrics` the same for all the nodes of a process together.

use tenure_commands::commands;
use tenure_host::{monitoring, os, time_busy};

use crate::latency::{BUCKETS, FIRST_BOUND, Histogram};
use crate::state::Front;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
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
    pub fn new(
        (section, kind, name, value, help): (&'static str, Kind, &'static str, u64, &'static str),
    ) -> Reading {
        Reading { section, kind, name, value, help }
    }

    /// In Prometheus's text format.
    fn exposition(&self) -> String {
        let (suffix, kind) = if self.kind == Kind::Counter { ("_total", "counter") } else { ("", "gauge") };
        let name = format!("tenure_{}{suffix}", self.name.trim_start_matches("total_"));
        monitoring::exposition(&name, kind, self.help, [("", self.value)])
    }
}

/// One node's part of `/metrics`.
pub struct Report {
    thread: usize,
    readings: Vec<Reading>,
    histograms: Vec<Histogram>,
    busy_seconds: f64,
    nodes_needed: Option<f64>,
}

pub fn report(front: &Front) -> Report {
    let (readings, histograms) = (read(front), front.latencies.read());
    Report {
        thread: front.config.thread,
        readings,
        histograms,
        busy_seconds: time_busy().as_secs_f64(),
        nodes_needed: front.backend.nodes_needed(),
    }
}

pub fn exposition(mut reports: Vec<Report>) -> String {
    reports.sort_by_key(|report| report.thread);
    let busy =
        Vec::from_iter(reports.iter().map(|it| (format!("{{worker=\"{}\"}}", it.thread), it.busy_seconds)));
    let nodes_needed: Option<f64> = reports.iter().map(|report| report.nodes_needed).sum();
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
        "Time that a front would have needed had it been saturated",
        busy,
    );
    text.extend(nodes_needed.map(|share| {
        let help =
            "This process's share of the compute processes that the load needs. Run as many as the sum";
        monitoring::exposition("tenure_nodes_needed", "gauge", help, [("", format!("{share:.4}"))])
    }));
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
pub(crate) fn command_stats(front: &Front) -> Vec<(String, String)> {
    let field = |(command, histogram): (&str, Histogram)| {
        let (calls, Histogram { microseconds, errors, .. }) = (histogram.calls(), histogram);
        let mean = microseconds as f64 / calls as f64;
        let value =
            format!("calls={calls},usec={microseconds},usec_per_call={mean:.2},failed_calls={errors}");
        (format!("cmdstat_{command}"), value)
    };
    of_used_commands(front.latencies.read()).map(field).collect()
}

fn of_used_commands(histograms: Vec<Histogram>) -> impl Iterator<Item = (&'static str, Histogram)> {
    commands().map(|command| command.name).zip(histograms).filter(|(_, histogram)| histogram.calls() > 0)
}

#[rustfmt::skip]
pub(crate) fn read(front: &Front) -> Vec<Reading> {
    use Kind::{Counter, Gauge, Level};
    let (counters, routes) = (&front.counters, front.placement.routes());
    let unserved = usize::from(front.layout.partitions) - routes.all().filter(|(_, route)| !route.failed).count();
    let relayed = routes.relays.values().filter(|relays| relays.contains(&front.config.id)).count();
    let rows = [
        ("Clients", Gauge, "connected_clients", front.clients.count() as u64, "Open client connections"),
        ("Clients", Gauge, "client_buffer_bytes", front.clients.bytes() as u64, "Requests and replies in transit"),
        ("Clients", Counter, "total_connections_received", counters.connections.get(), "Connections accepted"),
        ("Clients", Counter, "rejected_connections", counters.rejected_connections.get(), "Connections refused at the limit on clients, or while cut off from the pool"),
        ("Clients", Counter, "abandoned_connections", counters.abandoned_connections.get(), "Connections whose waiting requests were dropped under overload, because the client had left"),
        ("Clients", Counter, "evicted_clients", counters.shed_connections.get(), "Connections closed because client buffers were full"),
        ("Clients", Gauge, "blocked_clients", front.waiters.count.get() as u64, "Connections that wait in a blocking command"),
        ("Clients", Gauge, "pubsub_clients", front.subscriptions.by_connection.borrow().values().filter(|it| !it.all.is_empty()).count() as u64, "Connections that have a subscription"),
        ("Clients", Counter, "subscriber_gaps", counters.subscriber_gaps.get(), "Subscribers disconnected because they may have missed a message"),
        ("Clients", Counter, "failed_logins", counters.failed_logins.get(), "Wrong passwords"),
        ("Clients", Counter, "login_timeouts", counters.login_timeouts.get(), "Connections closed because they did not log in"),
        ("Clients", Counter, "denied_commands", counters.denied_commands.get(), "NOPERM replies"),
        ("Stats", Counter, "total_commands_processed", counters.commands.get(), "Requests from clients and gateways"),
        ("Stats", Counter, "total_net_input_bytes", counters.request_bytes.get(), "Bytes of clients' requests"),
        ("Stats", Counter, "total_net_output_bytes", counters.reply_bytes.get(), "Bytes of their replies"),
        ("Stats", Counter, "busy_microseconds", time_busy().as_micros() as u64, "Time that the thread would have needed had it been saturated"),
        ("Stats", Counter, "overrun_microseconds", os::turn_overrun().as_micros() as u64, "Processor time by which stretches of work without a pause exceeded 100 ms"),
        ("Stats", Counter, "redirects", counters.redirects.get(), "MOVED replies"),
        ("Stats", Counter, "refusals", counters.refusals.get(), "TRYAGAIN replies"),
        ("Stats", Counter, "unknown_outcomes", counters.unknown_outcomes.get(), "UNKNOWN replies"),
        ("Stats", Counter, "forwarded_requests", counters.forwarded.get(), "Requests passed to another node"),
        ("Stats", Counter, "returned_requests", counters.returned.get(), "Forwarded requests that came back without a reply"),
        ("Stats", Counter, "channel_failures", counters.channel_failures.get(), "Connections to other nodes that broke or were given up"),
        ("Stats", Counter, "doubted_writes", counters.doubted_writes.get(), "Forwarded writes that came so late that their owner asked about their client"),
        ("Stats", Counter, "shared_reads", counters.shared_reads.get(), "Forwarded reads that joined another's question"),
        ("Stats", Gauge, "held_requests", front.lanes.held_count() as u64, "Requests waiting for their partition to be served"),
        ("Cluster", Level, "partitions_unserved", unserved as u64, "Partitions of the whole cluster that have no live owner"),
        ("Cluster", Level, "plan_version", routes.version, "The newest plan that this node has"),
        ("Hotkeys", Level, "hot_slots", routes.hot_slots().count() as u64, "Slots of the whole cluster that have relays"),
        ("Hotkeys", Level, "relayed_slots", relayed as u64, "Slots for which this node is a relay"),
    ];
    rows.into_iter().map(Reading::new).chain(front.backend.readings()).collect()
}
