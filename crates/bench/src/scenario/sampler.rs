//! Asks every node for its counters once a second.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_fleet::{Client, ClientOptions};

use super::Cluster;
use crate::client::Context;
use crate::history::SECOND;
use crate::plan::Plan;

const TIMEOUT: Duration = Duration::from_millis(200);
const ASKING_THREADS: usize = 256;
const COUNTERS: [&str; 15] = [
    "pool_round_trips",
    "pool_verbs",
    "pool_read_verbs",
    "pool_confirmations",
    "pool_bytes_in",
    "pool_bytes_out",
    "pool_bytes_written",
    "cache_value_hits",
    "cache_pointer_hits",
    "cache_misses",
    "cleaned_segments",
    "moves_in",
    "takeovers",
    "used_cpu_user",
    "used_cpu_sys",
];

/// One second of the servers' side.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sample {
    /// The growth of each counter that nodes have, summed over the nodes that answered.
    pub counters: BTreeMap<String, f64>,
    /// Of the nodes that clients talk to.
    pub compute_cpu_seconds: f64,
    /// Zero unless the run started the cluster.
    pub memory_cpu_seconds: f64,
    pub largest_compute_resident_bytes: u64,
    pub total_resident_bytes: u64,
    pub slot_ranges: usize,
}

#[derive(Default)]
struct Node {
    client: Option<Client>,
    counters: BTreeMap<&'static str, f64>,
    growth: Vec<(&'static str, f64)>,
    resident_bytes: u64,
}

impl Node {
    fn ask(&mut self, address: SocketAddr, options: &ClientOptions, second: usize) {
        self.growth.clear();
        self.resident_bytes = 0;
        let Some(mut client) = self.client.take().or_else(|| Client::connect_with(address, options).ok())
        else {
            return;
        };
        let Ok(fields) = client.fields(&["INFO"]) else { return };
        self.client = Some(client);
        self.note(|name| fields.get(name)?.parse().ok(), second);
    }

    fn note(&mut self, number: impl Fn(&str) -> Option<f64>, second: usize) {
        let counters: BTreeMap<_, _> =
            COUNTERS.into_iter().filter_map(|name| Some((name, number(name)?))).collect();
        if self.counters.iter().any(|(name, old)| counters.get(name) < Some(old)) {
            // The node has restarted.
            self.counters.clear();
        }
        if self.counters.is_empty() && number("uptime_in_seconds").is_some_and(|age| age > second as f64) {
            // It missed the first round, and its counters cover earlier runs too.
            self.counters = counters.clone();
        }
        self.growth.extend(
            counters.iter().map(|(&name, new)| (name, new - self.counters.get(name).unwrap_or(&0.0))),
        );
        self.counters = counters;
        self.resident_bytes = number("used_memory_rss").unwrap_or(0.0) as u64;
    }
}

pub fn sample_each_second(plan: &Plan, cluster: &Cluster, context: Context<'_>) -> Vec<Sample> {
    let topology = context.topology;
    let options = ClientOptions { timeout: TIMEOUT, ..topology.options(0).clone() };
    let mut nodes = BTreeMap::<SocketAddr, Node>::new();
    let mut cpu_seconds = [0.0; 2];
    let mut samples = Vec::new();
    for second in 0..=plan.seconds() {
        context.clock.sleep_until(plan.warmup + second as u64 * SECOND);
        if topology.is_stopped() {
            break;
        }
        let map = topology.map(0);
        let mut sample = Sample { slot_ranges: map.ranges, ..Sample::default() };
        let from_processes = read_processes(cluster, &mut cpu_seconds, &mut sample);

        let mut present = cluster.addresses();
        present.extend(map.nodes().into_iter().map(|node| topology.address(node)));
        present.iter().for_each(|&address| _ = nodes.entry(address).or_default());
        let mut asked: Vec<_> = nodes
            .iter_mut()
            .filter(|(address, node)| node.client.is_some() || present.contains(address))
            .collect();
        let share = asked.len().div_ceil(ASKING_THREADS).max(2);
        thread::scope(|scope| {
            for nodes in asked.chunks_mut(share) {
                scope.spawn(|| {
                    nodes.iter_mut().for_each(|(address, node)| node.ask(**address, &options, second))
                });
            }
        });
        for (name, growth) in asked.iter().flat_map(|(_, node)| &node.growth) {
            *sample.counters.entry((*name).to_owned()).or_default() += growth;
        }
        let reported_cpu =
            ["used_cpu_user", "used_cpu_sys"].map(|name| sample.counters.remove(name).unwrap_or(0.0));
        if !from_processes {
            let resident = asked.iter().map(|(_, node)| node.resident_bytes);
            sample.compute_cpu_seconds = reported_cpu.iter().sum();
            sample.largest_compute_resident_bytes = resident.clone().max().unwrap_or(0);
            sample.total_resident_bytes = resident.sum();
        }
        // The first round only sets the starting point.
        if second > 0 {
            samples.push(sample);
        }
    }
    samples
}

/// Fills in CPU time and memory if the processes are this run's own. `totals` are as of the last call.
fn read_processes(cluster: &Cluster, totals: &mut [f64; 2], sample: &mut Sample) -> bool {
    let Some(mut fleet) = cluster.fleet() else { return false };
    let before = std::mem::take(totals);
    for id in fleet.ids() {
        let usage = fleet.usage(id).unwrap_or_default();
        totals[usize::from(id.is_compute())] += usage.cpu_seconds;
        sample.total_resident_bytes += usage.resident_bytes;
        if id.is_compute() {
            sample.largest_compute_resident_bytes =
                sample.largest_compute_resident_bytes.max(usage.resident_bytes);
        }
    }
    (sample.memory_cpu_seconds, sample.compute_cpu_seconds) = (totals[0] - before[0], totals[1] - before[1]);
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_answer_counts_only_if_the_node_started_during_the_run() {
        for (age, growth) in [(2.0, 700.0), (60.0, 0.0)] {
            let (mut node, fields) =
                (Node::default(), BTreeMap::from([("uptime_in_seconds", age), ("pool_verbs", 700.0)]));
            node.note(|name| fields.get(name).copied(), 5);
            assert_eq!(node.growth, [("pool_verbs", growth)]);
        }
    }
}
