//! The figures of a run, as `timeline.json` gives them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Serialize, Serializer};

use super::Measurement;
use super::impact::Impact;
use super::latencies::{INFINITE, Latencies};
use super::timing::{ByKind, NodeLoad, Second, TICK, TICKS_PER_SECOND, Timing};
use crate::check::Findings;
use crate::client::Incidents;
use crate::history::{MILLISECOND, Micros};
use crate::plan::Plan;
use crate::scenario::{Action, Sample};

/// On the 99th percentile of every second.
pub const WRITE_LIMIT: Micros = 10 * MILLISECOND;
/// On the 99.9th percentile of the run.
pub const TAIL_LIMIT: Micros = 50 * MILLISECOND;
/// The most that a node of a balanced fleet carries, over the mean.
pub const BALANCE_LIMIT: f64 = 1.25;

/// Written in milliseconds, or as null for a request that failed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wait(pub Micros);

impl Serialize for Wait {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.0 < INFINITE).then(|| self.0 as f64 / MILLISECOND as f64).serialize(serializer)
    }
}

#[derive(Serialize)]
pub struct Timeline<'a> {
    version: u32,
    pub verdict: Verdict,
    pub totals: Totals,
    pub check: &'a Findings,
    pub keys_unread: u64,
    pub crashes: &'a [String],
    pub incidents: &'a Incidents,
    pub events: Vec<EventFigures>,
    pub seconds: Vec<SecondFigures<'a>>,
    pub nodes: BTreeMap<SocketAddr, NodeFigures<'a>>,
    pub plan: &'a Plan,
}

#[derive(Serialize)]
pub struct Verdict {
    /// No wrong answer, no crash, and every key read back.
    pub correct: bool,
    pub limits: Judgement,
    pub limits_without_excuses: Judgement,
    pub doubled_limits: Judgement,
}

#[derive(Serialize)]
pub struct Judgement {
    pub held: bool,
    pub late_seconds: Vec<usize>,
    pub p999_ms: Wait,
    /// Reads and writes that each took longer than the limit on their kind's p99.
    pub late_requests: u64,
}

#[derive(Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: Wait,
    pub p99_ms: Wait,
    pub p999_ms: Wait,
    pub longest_ms: Wait,
}

#[derive(Serialize)]
pub struct Totals {
    pub answered_per_second: f64,
    pub failed: u64,
    pub get: Percentiles,
    pub set: Percentiles,
    /// Without the hot keys, if there are any.
    pub ordinary_get: Percentiles,
    pub ordinary_set: Percentiles,
    /// Of the requests that were sent only once.
    pub send_delay: Percentiles,
    pub retried: Percentiles,
    pub server_counters: BTreeMap<String, f64>,
    pub pool_verbs_per_read: Option<f64>,
    pub pool_verbs_per_request: Option<f64>,
    pub pool_bytes_per_request: Option<f64>,
    pub pool_bytes_written_per_byte_put: Option<f64>,
    pub compute_cores: f64,
    pub memory_cores: f64,
    pub requests_per_cpu_second: Option<f64>,
}

#[derive(Serialize)]
pub struct SecondFigures<'a> {
    pub answered: u64,
    pub failed: u64,
    pub get: Percentiles,
    pub set: Percentiles,
    pub send_delay: Percentiles,
    pub retried: Percentiles,
    /// Without the hot keys, if there are any.
    pub ordinary_get_p99_ms: Wait,
    pub excused_get_p99_ms: Wait,
    pub excused_set_p99_ms: Wait,
    pub nodes: usize,
    pub busiest_over_mean: f64,
    pub servers: Option<&'a Sample>,
}

/// For each second: the node's answers, and how long those requests had waited in all.
#[derive(Serialize)]
pub struct NodeFigures<'a> {
    pub answered: Vec<u64>,
    pub waited_ms: &'a [u64],
}

#[derive(Serialize)]
pub struct EventFigures {
    pub at_s: f64,
    pub event: String,
    pub slots_touched: usize,
    /// For faults.
    pub keys_back_after_ms: Option<Wait>,
    /// For changes of the fleet or the hot set. Infinite if it did not happen before the next one.
    pub balanced_after_ms: Option<Wait>,
    pub get_p99_before_ms: Wait,
    pub unmoved_get: Percentiles,
    pub unmoved_set: Percentiles,
    pub moved: Percentiles,
    /// The busiest second's pool bytes a request, over those of the seconds before.
    pub pool_traffic_ratio: Option<f64>,
}

impl Percentiles {
    fn of(latencies: &Latencies) -> Self {
        let [p50_ms, p99_ms, p999_ms, longest_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|share| Wait(latencies.quantile(share)));
        Self { count: latencies.count(), p50_ms, p99_ms, p999_ms, longest_ms }
    }
}

impl Judgement {
    fn of(plan: &Plan, seconds: &[Second], pick: fn(&Second) -> &ByKind, widening: u64) -> Self {
        let (read_limit, write_limit) = (plan.read_limit() * widening, WRITE_LIMIT * widening);
        let is_late = |ByKind { reads, writes }: &ByKind| {
            reads.quantile(0.99) > read_limit || writes.quantile(0.99) > write_limit
        };
        let late_seconds: Vec<_> =
            (0..seconds.len()).filter(|&second| is_late(pick(&seconds[second]))).collect();
        let total = sum(seconds, pick);
        let tail = total.together().quantile(0.999);
        Self {
            held: late_seconds.is_empty() && tail <= TAIL_LIMIT * widening,
            late_seconds,
            p999_ms: Wait(tail),
            late_requests: total.reads.count_above(read_limit) + total.writes.count_above(write_limit),
        }
    }
}

impl<'a> Timeline<'a> {
    pub fn of(measurement: &'a Measurement) -> Self {
        let Measurement { plan, timing, findings, crashes, incidents, keys_unread, .. } = measurement;
        let verdict = Verdict {
            correct: findings.wrong_keys == 0 && *keys_unread == 0 && crashes.is_empty(),
            limits: Judgement::of(plan, &timing.seconds, |second| &second.judged, 1),
            limits_without_excuses: Judgement::of(plan, &timing.seconds, |second| &second.all, 1),
            doubled_limits: Judgement::of(plan, &timing.seconds, |second| &second.judged, 2),
        };
        Self {
            version: 1,
            verdict,
            totals: totals(measurement),
            check: findings,
            keys_unread: *keys_unread,
            crashes,
            incidents,
            events: timing.impacts.iter().map(|impact| event_figures(measurement, impact)).collect(),
            seconds: (0..timing.seconds.len()).map(|second| second_figures(measurement, second)).collect(),
            nodes: timing.loads.keys().map(|&node| (node, node_figures(timing, node))).collect(),
            plan,
        }
    }
}

fn sum(seconds: &[Second], pick: fn(&Second) -> &ByKind) -> ByKind {
    let mut total = ByKind::default();
    seconds.iter().for_each(|second| total.add(pick(second)));
    total
}

fn failures(latencies: &ByKind) -> u64 {
    latencies.together().count_above(INFINITE - 1)
}

fn ratio(top: Option<f64>, bottom: f64) -> Option<f64> {
    top.filter(|_| bottom > 0.0).map(|top| top / bottom)
}

pub fn pool_bytes(counters: &BTreeMap<String, f64>) -> Option<f64> {
    Some(counters.get("pool_bytes_in")? + counters.get("pool_bytes_out")?)
}

fn totals(Measurement { plan, timing, samples, merged, .. }: &Measurement) -> Totals {
    // One part's requests cannot be set against the servers' work for all parts.
    let samples = if *merged || plan.keys.part.count == 1 { &samples[..] } else { &[] };
    let (all, ordinary) =
        (sum(&timing.seconds, |second| &second.all), sum(&timing.seconds, |second| &second.ordinary));
    let answered = timing.seconds.iter().map(|second| second.answered).sum::<u64>() as f64;
    let mut counters = BTreeMap::<String, f64>::new();
    for (name, growth) in samples.iter().flat_map(|sample| &sample.counters) {
        *counters.entry(name.clone()).or_default() += growth;
    }
    let counter = |name| counters.get(name).copied();
    let compute_cpu: f64 = samples.iter().map(|sample| sample.compute_cpu_seconds).sum();
    let memory_cpu: f64 = samples.iter().map(|sample| sample.memory_cpu_seconds).sum();
    let overall =
        |pick: fn(&Second) -> &Latencies| Percentiles::of(&Latencies::sum(timing.seconds.iter().map(pick)));
    let duration = timing.seconds.len() as f64;
    let bytes_put =
        if plan.keys.zones > 0 { 0.0 } else { all.writes.count() as f64 * plan.value_size as f64 };
    Totals {
        answered_per_second: answered / duration,
        failed: failures(&all),
        get: Percentiles::of(&all.reads),
        set: Percentiles::of(&all.writes),
        ordinary_get: Percentiles::of(&ordinary.reads),
        ordinary_set: Percentiles::of(&ordinary.writes),
        send_delay: overall(|second| &second.send_delays),
        retried: overall(|second| &second.retried),
        pool_verbs_per_read: ratio(
            counter("pool_read_verbs"),
            all.reads.count() as f64 * f64::from(plan.keys.group),
        ),
        pool_verbs_per_request: ratio(counter("pool_verbs"), answered),
        pool_bytes_per_request: ratio(pool_bytes(&counters), answered),
        pool_bytes_written_per_byte_put: ratio(counter("pool_bytes_written"), bytes_put),
        compute_cores: compute_cpu / duration,
        memory_cores: memory_cpu / duration,
        requests_per_cpu_second: ratio(Some(answered), compute_cpu + memory_cpu),
        server_counters: counters,
    }
}

fn mean(loads: &[NodeLoad], nodes: usize) -> f64 {
    loads.iter().map(|load| load.answers).sum::<u64>() as f64 / nodes as f64
}

fn second_figures(measurement: &Measurement, index: usize) -> SecondFigures<'_> {
    let Second { answered, all, ordinary, judged, send_delays, retried } = &measurement.timing.seconds[index];
    let loads = measurement.timing.loads_in(index * TICKS_PER_SECOND, TICKS_PER_SECOND);
    let busiest = loads.iter().map(|load| load.answers as f64).reduce(f64::max);
    SecondFigures {
        answered: *answered,
        failed: failures(all),
        get: Percentiles::of(&all.reads),
        set: Percentiles::of(&all.writes),
        send_delay: Percentiles::of(send_delays),
        retried: Percentiles::of(retried),
        ordinary_get_p99_ms: Wait(ordinary.reads.quantile(0.99)),
        excused_get_p99_ms: Wait(judged.reads.quantile(0.99)),
        excused_set_p99_ms: Wait(judged.writes.quantile(0.99)),
        nodes: loads.len(),
        busiest_over_mean: ratio(busiest, mean(&loads, loads.len())).unwrap_or(0.0),
        servers: measurement.samples.get(index),
    }
}

fn node_figures(timing: &Timing, node: SocketAddr) -> NodeFigures<'_> {
    let seconds = timing.loads[&node].chunks(TICKS_PER_SECOND);
    let answered = seconds.map(|ticks| ticks.iter().map(|load| load.answers).sum()).collect();
    NodeFigures { answered, waited_ms: &timing.waits[&node] }
}

fn event_figures(measurement: &Measurement, impact: &Impact) -> EventFigures {
    let Measurement { plan, timing, samples, .. } = measurement;
    let event = impact.event;
    let second_of = |time| (plan.measured_seconds(time) as usize).min(timing.seconds.len());
    let (first, last) = (second_of(event.at), second_of(impact.watched_until));
    let before = first.saturating_sub(3)..first;
    let traffic = |second: usize| {
        ratio(pool_bytes(&samples.get(second)?.counters), timing.seconds[second].answered as f64)
    };
    let traffic_before = before.clone().filter_map(traffic).sum::<f64>() / before.len() as f64;
    EventFigures {
        at_s: plan.measured_seconds(event.at),
        event: event.to_string(),
        slots_touched: impact.slots_moved,
        keys_back_after_ms: event.action.is_fault().then(|| Wait(impact.outage())),
        balanced_after_ms: (!event.action.is_fault() || event.action == Action::Kill)
            .then(|| Wait(balanced_after(measurement, impact).unwrap_or(INFINITE))),
        get_p99_before_ms: Wait(sum(&timing.seconds[before], |second| &second.all).reads.quantile(0.99)),
        unmoved_get: Percentiles::of(&impact.unmoved_reads),
        unmoved_set: Percentiles::of(&impact.unmoved_writes),
        moved: Percentiles::of(&impact.moved),
        pool_traffic_ratio: ratio((first..last).filter_map(traffic).reduce(f64::max), traffic_before),
    }
}

/// Until the first half second in which only the nodes that should be there answer, and none carries too
/// much unless its load is one slot.
fn balanced_after(Measurement { plan, timing, .. }: &Measurement, impact: &Impact) -> Option<Micros> {
    const TICKS: usize = TICKS_PER_SECOND / 2;
    let event = impact.event;
    let events = timing.impacts.iter().map(|impact| impact.event);
    let next_change = events.clone().find(|next| next.at >= impact.watched_until && !next.action.is_fault());
    let starts = (0..)
        .map(|tick| (tick, plan.warmup + tick as Micros * TICK))
        .skip_while(|&(_, start)| start < event.at);
    let mut starts = starts.take_while(|&(_, start)| {
        start + TICKS as Micros * TICK <= next_change.map_or(plan.end, |next| next.at)
    });
    let (_, start) = starts.find(|&(tick, start)| {
        let past = events.clone().filter(|event| event.at <= start);
        let nodes = past.fold(timing.nodes_at_start, |nodes, event| event.fleet_after(nodes));
        let loads = timing.loads_in(tick, TICKS);
        let limit = BALANCE_LIMIT * mean(&loads, nodes);
        loads.len() == nodes
            && loads.iter().all(|load| load.answers as f64 <= limit || nodes > 1 && load.is_one_slot())
    })?;
    Some(start - event.at)
}
