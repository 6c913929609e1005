//! Sorts a history's requests by second, node and event. The results of threads and of parts add up.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::impact::{Impact, Watch};
use super::latencies::{INFINITE, Latencies};
use crate::client::{Context, NodeIndex};
use crate::history::{History, MILLISECOND, Micros, Outcome, Record, SECOND};
use crate::plan::Plan;
use crate::scenario::Occurrence;

/// Node loads are kept for this many slices of a second.
pub const TICKS_PER_SECOND: usize = 4;
pub const TICK: Micros = SECOND / TICKS_PER_SECOND as Micros;

/// From when the request was meant to be sent, through all its attempts.
pub fn latency(record: &Record) -> Micros {
    if record.outcome == Outcome::Failed { INFINITE } else { (record.ended - record.due).into() }
}

#[derive(Serialize, Deserialize)]
pub struct Timing {
    pub seconds: Vec<Second>,
    /// Each node's load in every tick.
    pub loads: BTreeMap<SocketAddr, Vec<NodeLoad>>,
    /// For each node and second, the milliseconds that the requests which it answered had waited in all.
    pub waits: BTreeMap<SocketAddr, Vec<u64>>,
    pub impacts: Vec<Impact>,
    pub nodes_at_start: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    /// Requests that were answered in this second. All else is of those that were due in it.
    pub answered: u64,
    pub all: ByKind,
    /// With excuses applied.
    pub judged: ByKind,
    /// Without the hot keys. Empty if there are none.
    pub ordinary: ByKind,
    /// From when a request was due until it was sent, if it was sent only once.
    pub send_delays: Latencies,
    /// The latencies of the others.
    pub retried: Latencies,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ByKind {
    pub reads: Latencies,
    pub writes: Latencies,
}

impl ByKind {
    fn record(&mut self, record: &Record, latency: Micros) {
        if record.kind.is_read() { &mut self.reads } else { &mut self.writes }.record(latency, 1);
    }

    pub fn add(&mut self, other: &Self) {
        self.reads.add(&other.reads);
        self.writes.add(&other.writes);
    }

    pub fn together(&self) -> Latencies {
        Latencies::sum([&self.reads, &self.writes])
    }
}

/// A node's answers, and a running majority vote among their slots.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    pub answers: u64,
    slot: u16,
    lead: u64,
}

impl NodeLoad {
    pub fn add(&mut self, other: &Self) {
        self.answers += other.answers;
        if other.slot == self.slot {
            self.lead += other.lead;
        } else {
            self.slot = if other.lead > self.lead { other.slot } else { self.slot };
            self.lead = self.lead.abs_diff(other.lead);
        }
    }

    /// Whether about four fifths or more are for one slot, which no move can divide.
    pub fn is_one_slot(&self) -> bool {
        self.lead * 5 >= self.answers * 3
    }
}

impl Timing {
    pub fn of(histories: &[History], occurrences: &[Occurrence], plan: &Plan, context: Context<'_>) -> Self {
        let watches = Watch::all(occurrences, histories, context, plan.end);
        let timings = histories.par_iter().map(|history| Self::of_thread(history, &watches, plan, context));
        timings.reduce_with(Self::merge).expect("a run has at least one thread")
    }

    fn of_thread(history: &History, watches: &[Watch], plan: &Plan, context: Context<'_>) -> Self {
        let mut seconds = vec![Second::default(); plan.seconds()];
        let mut loads =
            vec![vec![NodeLoad::default(); seconds.len() * TICKS_PER_SECOND]; context.topology.node_count()];
        let mut impacts: Vec<_> = watches.iter().map(Watch::empty_impact).collect();
        let mut waits = vec![vec![0; seconds.len()]; loads.len()];
        let step_of = |time: u32, step| {
            (plan.warmup..plan.end)
                .contains(&time.into())
                .then(|| ((Micros::from(time) - plan.warmup) / step) as usize)
        };
        for record in history.iter().filter(|record| record.timed) {
            if let Some(tick) = step_of(record.ended, TICK).filter(|_| record.outcome != Outcome::Failed) {
                seconds[tick / TICKS_PER_SECOND].answered += 1;
                waits[usize::from(record.node)][tick / TICKS_PER_SECOND] += latency(record);
                loads[usize::from(record.node)][tick].add(&NodeLoad {
                    answers: 1,
                    slot: record.slot,
                    lead: 1,
                });
            }
            let Some(second) = step_of(record.due, SECOND).map(|second| &mut seconds[second]) else {
                continue;
            };
            let latency = latency(record);
            let mut judged = latency;
            for (watch, impact) in watches.iter().zip(&mut impacts) {
                watch.observe(record, latency, impact);
                judged = watch.excuse(record, judged);
            }
            if record.retried {
                second.retried.record(latency, 1);
            } else {
                second.send_delays.record((record.sent - record.due).into(), 1);
            }
            second.all.record(record, latency);
            second.judged.record(record, judged);
            if plan.keys.hot > 0 && !plan.keys.hot_keys().contains(&record.key) {
                second.ordinary.record(record, latency);
            }
        }
        waits.iter_mut().flatten().for_each(|wait| *wait = (*wait + MILLISECOND / 2) / MILLISECOND);
        let addresses = (0..loads.len()).map(|node| context.topology.address(node as NodeIndex));
        let (loads, waits) = (addresses.clone().zip(loads).collect(), addresses.zip(waits).collect());
        let nodes_at_start = match &plan.fleet {
            Some(fleet) => fleet.compute_nodes,
            None => context.topology.map_at(context.clock, 0).nodes().len(),
        };
        Self { seconds, loads, waits, impacts, nodes_at_start }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (second, other) in self.seconds.iter_mut().zip(&other.seconds) {
            second.answered += other.answered;
            second.all.add(&other.all);
            second.judged.add(&other.judged);
            second.ordinary.add(&other.ordinary);
            second.send_delays.add(&other.send_delays);
            second.retried.add(&other.retried);
        }
        for (address, other) in other.waits {
            let seconds = self.waits.entry(address).or_insert_with(|| vec![0; other.len()]);
            seconds.iter_mut().zip(other).for_each(|(wait, other)| *wait += other);
        }
        for (address, other) in other.loads {
            let ticks = self.loads.entry(address).or_insert_with(|| vec![NodeLoad::default(); other.len()]);
            ticks.iter_mut().zip(&other).for_each(|(load, other)| load.add(other));
        }
        self.impacts.iter_mut().zip(&other.impacts).for_each(|(impact, other)| impact.add(other));
        self
    }

    /// The loads of the nodes that answered anything in these ticks.
    pub fn loads_in(&self, first_tick: usize, ticks: usize) -> Vec<NodeLoad> {
        let total = |loads: &Vec<NodeLoad>| {
            let mut total = NodeLoad::default();
            loads.iter().skip(first_tick).take(ticks).for_each(|load| total.add(load));
            total
        };
        self.loads.values().map(total).filter(|load| load.answers > 0).collect()
    }
}
