//! Finds the slots that are too hot for one node, and names relays for them. Pure.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use crate::board::report::{LEAST_HOT_RATE, Report};
use crate::plan::{Relays, Workers};
use crate::worker::{CellId, NodeId, State};

/// A slot is hot when it alone would unbalance the fleet: this many times a node's mean load.
const HOT: f64 = 1.25;
/// It must stay so for [`WARMING`], unless it is this many times further above the mean still.
const PLAINLY_HOT: f64 = 1.5;
const WARMING: Duration = Duration::from_millis(350);
/// It has cooled when it has stayed under this fraction of that for [`COOLING`].
const COOL: f64 = 0.8;
const COOLING: Duration = Duration::from_secs(2);
/// What each relay should bear, as a fraction of the rate that makes a slot hot.
const RELAY_SHARE: f64 = 0.4;
/// The weight of the newest sample in a relay's load. Samples are noisy, and a backlog after a takeover
/// multiplies one, so a sample counts for at most twice the mean.
const SMOOTHING: f64 = 0.3;
const SMALL_FLEET: usize = 3;
const MOST_RELAYS: usize = 16;
const MOST_HOT_SLOTS: usize = 16;

struct HotSlot {
    /// In order of addition.
    relays: Vec<NodeId>,
    rate: f64,
    /// When it last needed most of its relays. Before it has any, when it turned hot.
    hot_at: Instant,
}

pub struct HotSlots {
    slots: BTreeMap<u16, HotSlot>,
    relayed_loads: BTreeMap<CellId, f64>,
}

impl HotSlots {
    pub fn new(relays: &Relays, now: Instant) -> HotSlots {
        let slots = relays
            .iter()
            .map(|(&slot, relays)| (slot, HotSlot { relays: relays.clone(), rate: 0.0, hot_at: now }));
        HotSlots { slots: slots.collect(), relayed_loads: BTreeMap::new() }
    }

    pub fn relays(&self) -> Relays {
        self.slots
            .iter()
            .filter(|(_, hot)| !hot.relays.is_empty())
            .map(|(&slot, hot)| (slot, hot.relays.clone()))
            .collect()
    }

    /// Requests a second from all clients.
    pub fn rates(&self) -> impl Iterator<Item = (u16, f64)> {
        self.slots.iter().map(|(&slot, hot)| (slot, hot.rate))
    }

    /// The requests a second that each worker takes for hot slots that it does not own.
    pub fn relayed_loads(&self) -> &BTreeMap<CellId, f64> {
        &self.relayed_loads
    }

    fn smooth_relayed_loads(&mut self, mut latest: BTreeMap<CellId, f64>) {
        for (cell, load) in &mut latest {
            let mean = self.relayed_loads.get(cell).copied().unwrap_or(0.0);
            *load = mean + SMOOTHING * (load.min((2.0 * mean).max(LEAST_HOT_RATE)) - mean);
        }
        self.relayed_loads = latest;
    }

    fn sample_relayed_loads<'a>(
        &self,
        reports: impl Iterator<Item = (CellId, &'a Report)>,
        owner: impl Fn(u16) -> Option<CellId>,
    ) -> BTreeMap<CellId, f64> {
        let mut loads = BTreeMap::new();
        for (cell, report) in reports.filter(|_| !self.slots.is_empty()) {
            let relayed = report
                .busy_slots
                .iter()
                .filter(|(slot, _)| self.slots.contains_key(slot) && owner(*slot) != Some(cell));
            loads.insert(cell, relayed.map(|&(_, rate)| f64::from(rate)).sum());
        }
        loads
    }

    pub fn revise<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        workers: &Workers,
        owner: impl Fn(u16) -> Option<CellId>,
        now: Instant,
    ) {
        let relayed_loads = self.sample_relayed_loads(reports.clone(), &owner);
        let relayed: f64 = relayed_loads.values().sum();
        self.smooth_relayed_loads(relayed_loads);
        let rates = self.rates_worth_a_look(reports.clone().map(|(_, report)| report));
        if rates.is_empty() {
            return;
        }
        let mut loads = possible_relays(reports, workers);
        // Owners do not count the reads that relays answer.
        let mean = (loads.values().sum::<f64>() + relayed) / loads.len().max(1) as f64;

        for (slot, rate) in rates {
            if rate >= hot_rate(mean) && self.slots.len() < MOST_HOT_SLOTS && loads.len() > 1 {
                self.slots.entry(slot).or_insert(HotSlot { relays: Vec::new(), rate, hot_at: now });
            }
            let Some(hot) = self.slots.get_mut(&slot) else { continue };
            let Some(wanted) = hot.relays_wanted(rate, mean, now) else { continue };
            let owner = owner(slot).and_then(|cell| workers.get(&cell)).map(|worker| worker.identity.node);
            let before = hot.relays.clone();
            hot.rate = rate;
            hot.resize(wanted, owner, &mut loads, now);
            if hot.relays != before {
                let (rate, relays) = (rate as u64, hot.relays.len());
                tracing::info!(slot, rate, relays, "a hot slot's relays changed");
            }
            if hot.relays.is_empty() {
                self.slots.remove(&slot);
            }
        }
    }

    /// Requests a second from all clients, for each slot that is hot or busy enough to be.
    fn rates_worth_a_look<'a>(&self, reports: impl Iterator<Item = &'a Report>) -> BTreeMap<u16, f64> {
        let mut rates: BTreeMap<u16, f64> = self.slots.keys().map(|&slot| (slot, 0.0)).collect();
        for &(slot, rate) in reports.flat_map(|report| &report.busy_slots) {
            *rates.entry(slot).or_default() += f64::from(rate);
        }
        if let Some(rate) = rates.values_mut().max_by(|a, b| a.total_cmp(b)).filter(|rate| **rate > 0.0)
            && hooks::provoke("control: the busiest slot counts as hot")
        {
            *rate = rate.max(PLAINLY_HOT * LEAST_HOT_RATE);
        }
        rates.retain(|slot, rate| *rate >= LEAST_HOT_RATE || self.slots.contains_key(slot));
        rates
    }
}

/// With their loads. A node can relay if clients can find it, which they do by a slot of its own.
fn possible_relays<'a>(
    reports: impl Iterator<Item = (CellId, &'a Report)>,
    workers: &Workers,
) -> BTreeMap<NodeId, f64> {
    let mut loads = BTreeMap::new();
    let active = |cell: &CellId| workers.get(cell).is_some_and(|worker| worker.state == State::Active);
    for (_, report) in reports.filter(|(cell, report)| active(cell) && report.partitions > 0) {
        *loads.entry(report.identity.node).or_default() += f64::from(report.requests_per_second);
    }
    loads
}

/// The rate at which a slot is hot, when nodes have this mean load.
fn hot_rate(mean: f64) -> f64 {
    (HOT * mean).max(LEAST_HOT_RATE)
}

impl HotSlot {
    /// `None` while a slot that is barely hot has yet to stay so.
    fn relays_wanted(&self, rate: f64, mean: f64, now: Instant) -> Option<usize> {
        let hot_rate = hot_rate(mean);
        if !self.relays.is_empty() {
            let needed = (rate / (RELAY_SHARE * hot_rate)).ceil() as usize;
            Some(if rate >= COOL * hot_rate { needed.min(MOST_RELAYS) } else { 0 })
        } else if rate < hot_rate {
            Some(0)
        } else {
            // A lone owner reports what it can answer, and the demand may be any multiple of that.
            (rate >= PLAINLY_HOT * HOT * mean || now - self.hot_at >= WARMING).then_some(MOST_RELAYS)
        }
    }

    /// Grows at once and shrinks late, because each change sends some clients elsewhere. The owner has the
    /// writes to do, so it is the last choice, and only in a small fleet.
    fn resize(
        &mut self,
        wanted: usize,
        owner: Option<NodeId>,
        loads: &mut BTreeMap<NodeId, f64>,
        now: Instant,
    ) {
        let small = loads.len() <= SMALL_FLEET;
        let may_relay = |node: &NodeId| small || Some(*node) != owner;
        self.relays.retain(|node| loads.contains_key(node) && may_relay(node));
        if 2 * wanted > self.relays.len() {
            self.hot_at = now;
        } else if now - self.hot_at >= COOLING {
            self.relays.truncate(wanted);
        }
        while self.relays.len() < wanted {
            let rank = |(node, load): &(&NodeId, &mut f64)| (Some(**node) == owner, **load as u64);
            let eligible = |node: &NodeId| !self.relays.contains(node) && may_relay(node);
            let others = loads.iter_mut().filter(|(node, _)| eligible(node));
            let Some((&node, load)) = others.min_by_key(rank) else { break };
            *load += self.rate / wanted as f64;
            self.relays.push(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::worker::tests::worker;

    const SLOT: u16 = 77;

    /// Each node serves 25,000 requests a second besides the slot, which node 0 owns.
    fn relays_after(hot: &mut HotSlots, nodes: &[CellId], rate: u32, ms: u64) -> Vec<u128> {
        let workers: Workers =
            nodes.iter().map(|&cell| (cell, Rc::new(worker(cell, State::Active)))).collect();
        let report = |(&cell, worker): (&CellId, &Rc<crate::Worker>)| {
            let own = if cell == 0 { rate } else { 0 };
            let mut report = Report::new(worker.identity.clone());
            (report.partitions, report.requests_per_second, report.busy_slots) =
                (4, 25_000 + own, vec![(SLOT, own)]);
            (cell, report)
        };
        let reports: BTreeMap<_, _> = workers.iter().map(report).collect();
        let now = Instant(0) + Duration::from_millis(ms);
        hot.revise(reports.iter().map(|(&cell, report)| (cell, report)), &workers, |_| Some(0), now);
        hot.relays().get(&SLOT).into_iter().flatten().map(|node| node.0).collect()
    }

    fn none() -> HotSlots {
        HotSlots::new(&Relays::new(), Instant(0))
    }

    #[test]
    fn relays_come_at_once_and_go_when_the_slot_has_cooled() {
        let (mut hot, nodes) = (none(), Vec::from_iter(0..12));
        assert_eq!(relays_after(&mut hot, &nodes, 20_000, 0), []);
        let relays = relays_after(&mut hot, &nodes, 200_000, 200);
        assert_eq!(relays, Vec::from_iter(1..=11));
        assert_eq!(relays_after(&mut hot, &nodes, 150_000, 5000), relays);
        assert_eq!(relays_after(&mut hot, &nodes, 100, 6000), relays);
        assert_eq!(relays_after(&mut hot, &nodes, 100, 7000), []);
    }

    #[test]
    fn a_lost_relay_is_replaced_and_the_rest_keep_their_order() {
        let mut hot = none();
        assert_eq!(relays_after(&mut hot, &Vec::from_iter(0..9), 62_000, 0).len(), 8);
        assert_eq!(relays_after(&mut hot, &Vec::from_iter(0..9), 62_000, 2000), [1, 2, 3, 4]);
        assert_eq!(relays_after(&mut hot, &[0, 1, 3, 4, 5, 6, 7, 8, 9], 62_000, 2200), [1, 3, 4, 5]);
    }

    #[test]
    fn a_relay_that_inherits_the_slot_stops_relaying() {
        let mut hot = HotSlots::new(&[(SLOT, [2, 0, 1].map(NodeId).to_vec())].into(), Instant(0));
        assert_eq!(relays_after(&mut hot, &[0, 1, 2, 3], 1_000_000, 0), [2, 1, 3]);
    }

    #[test]
    fn a_slot_that_is_barely_hot_must_stay_so() {
        let (mut hot, nodes) = (none(), Vec::from_iter(0..9));
        for (rate, ms) in [(45_000, 0), (45_000, 200), (33_000, 400), (45_000, 600), (45_000, 800)] {
            assert_eq!(relays_after(&mut hot, &nodes, rate, ms), []);
        }
        assert_eq!(relays_after(&mut hot, &nodes, 45_000, 1000).len(), 8);
    }

    #[test]
    fn a_relays_load_follows_its_clients_but_not_a_backlog() {
        let mut hot = none();
        let mut load_after = |samples: &[f64]| {
            samples.iter().for_each(|&sample| hot.smooth_relayed_loads([(1, sample)].into()));
            hot.relayed_loads()[&1]
        };
        assert!(load_after(&[50_000.0; 12]) > 48_000.0);
        assert!(load_after(&[600_000.0]) < 66_000.0);
    }

    #[test]
    fn the_owner_relays_only_when_the_others_are_too_few() {
        assert_eq!(relays_after(&mut none(), &[0, 1, 2], 1_000_000, 0), [1, 2, 0]);
        assert_eq!(relays_after(&mut none(), &[0, 1, 2, 3], 1_000_000, 0), [1, 2, 3]);
        assert_eq!(relays_after(&mut none(), &[0], 1_000_000, 0), []);
    }
}
