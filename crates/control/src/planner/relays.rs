//! Finds the slots that are too hot for one node, and names relays for them. Pure.
//!
//! A hot slot's owner is relieved of its other partitions. Relays come only if it is overrun even so: they add a round
//! trip, and on a pipelined connection they put every other key behind the slot's writes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::shedding::{Burden, Shedding};
use crate::board::report::{LEAST_HOT_RATE, Limit, Report};
use crate::plan::{Relays, Workers};
use crate::worker::{CellId, Identity, NodeId, ProcessId, State};

/// A slot is hot when it alone would unbalance the fleet: this many times a node's mean load.
const HOT: f64 = 1.25;
/// It must stay so for [`WARMING`], unless it is this many times further above the mean still.
const PLAINLY_HOT: f64 = 1.5;
const WARMING: Duration = Duration::from_millis(350);
/// An owner has coped with a rate once it has served that for this long without strain...
const COPED: Duration = Duration::from_secs(1);
/// ...and is then taken to cope with this many times as much, unless it stays strained for as long. So the backlog after
/// a takeover brings no relays, or none that last.
const HEADROOM: f64 = 1.25;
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

/// The nodes that could relay, with their loads.
type Candidates<'a> = BTreeMap<NodeId, (&'a Identity, f64)>;

struct HotSlot {
    /// Each may pass clients to those after it.
    relays: Vec<NodeId>,
    shedding: Shedding,
    rate: f64,
    /// When it last needed most of its relays, or was last warm and coped with. Before either, when it turned hot.
    hot_at: Instant,
    /// The most that its owner has coped with alone.
    coped_with: f64,
    /// While it has no relays: whether its owner is strained, and since when that has been so.
    strain: (bool, Instant),
}

pub struct HotSlots {
    slots: BTreeMap<u16, HotSlot>,
    relayed_loads: BTreeMap<CellId, f64>,
}

impl HotSlots {
    pub fn new(relays: &Relays, now: Instant) -> HotSlots {
        let slots = relays.iter().map(|(&slot, relays)| (slot, HotSlot::new(relays.clone(), now)));
        HotSlots { slots: slots.collect(), relayed_loads: BTreeMap::new() }
    }

    pub fn relays(&self) -> Relays {
        self.slots
            .iter()
            .filter(|(_, hot)| !hot.relays.is_empty())
            .map(|(&slot, hot)| (slot, hot.planned()))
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
        let mut rates = self.rates_worth_a_look(reports.clone().map(|(_, report)| report));
        let provoked = provoke_busiest(&mut rates);
        rates.retain(|slot, rate| *rate >= LEAST_HOT_RATE || self.slots.contains_key(slot));
        if rates.is_empty() {
            return;
        }
        let mut loads = possible_relays(reports.clone(), workers);
        // Owners do not count the reads that relays answer.
        let mean = (loads.values().map(|(_, load)| load).sum::<f64>() + relayed) / loads.len().max(1) as f64;

        for (slot, rate) in rates {
            if rate >= hot_rate(mean) && self.slots.len() < MOST_HOT_SLOTS && loads.len() > 1 {
                self.slots.entry(slot).or_insert(HotSlot::new(Vec::new(), now));
            }
            let Some(hot) = self.slots.get_mut(&slot) else { continue };
            let owner = owner(slot).and_then(|cell| workers.get(&cell)).map(|worker| &worker.identity);
            let is_strained = provoked == Some(slot)
                || reports.clone().any(|(_, it)| Some(&it.identity) == owner && it.effort.is_overrun());
            hot.rate = rate;
            hot.note_strain(is_strained, now);
            let Some(wanted) = hot.relays_wanted(mean, now) else { continue };
            let before = hot.planned();
            let cut_off =
                reports.clone().filter(|(_, it)| owner.is_some_and(|owner| it.reach.may_miss(owner.process)));
            hot.resize(wanted, owner, &cut_off.map(|(_, it)| it.identity.process).collect(), &mut loads, now);
            let burden = |node| {
                let report = reports.clone().find(|(_, it)| it.identity.node == node)?.1;
                let rate = report.busy_slots.iter().find(|busy| busy.0 == slot)?.1.into();
                Some(Burden { rate, is_pressed: report.effort.limit != Limit::None })
            };
            let burdens =
                BTreeMap::from_iter(hot.relays.iter().map(|&node| (node, burden(node).unwrap_or_default())));
            hot.shedding.revise(&mut hot.relays, |node| burdens[&node], now);
            if hot.planned() != before {
                let (rate, relays, halvings) = (rate as u64, hot.relays.len(), hot.shedding.halved.len());
                tracing::info!(slot, rate, relays, halvings, "a hot slot's relays changed");
            }
            if hot.relays.is_empty() {
                self.slots.remove(&slot);
            }
        }
    }

    /// Requests a second from all clients, for each slot that is hot or among some worker's busiest.
    fn rates_worth_a_look<'a>(&self, reports: impl Iterator<Item = &'a Report>) -> BTreeMap<u16, f64> {
        let mut rates: BTreeMap<u16, f64> = self.slots.keys().map(|&slot| (slot, 0.0)).collect();
        for &(slot, rate) in reports.flat_map(|report| &report.busy_slots) {
            *rates.entry(slot).or_default() += f64::from(rate);
        }
        rates
    }
}

/// A simulated worker is neither that busy nor ever strained. Returns the slot to treat as if it were.
fn provoke_busiest(rates: &mut BTreeMap<u16, f64>) -> Option<u16> {
    let (&slot, rate) =
        rates.iter_mut().max_by(|a, b| a.1.total_cmp(b.1)).filter(|(_, rate)| **rate > 0.0)?;
    hooks::provoke("control: the busiest slot counts as hot").then(|| {
        *rate = rate.max(PLAINLY_HOT * LEAST_HOT_RATE);
        slot
    })
}

/// A node can relay if clients can find it, which they do by a slot of its own.
fn possible_relays<'a>(
    reports: impl Iterator<Item = (CellId, &'a Report)>,
    workers: &Workers,
) -> Candidates<'a> {
    let active = |cell: &CellId| workers.get(cell).is_some_and(|worker| worker.state == State::Active);
    let reports = reports.filter(|(cell, report)| active(cell) && report.partitions > 0);
    reports.map(|(_, it)| (it.identity.node, (&it.identity, it.requests_per_second.into()))).collect()
}

/// The rate at which a slot is hot, when nodes have this mean load.
fn hot_rate(mean: f64) -> f64 {
    (HOT * mean).max(LEAST_HOT_RATE)
}

impl HotSlot {
    fn new(mut relays: Vec<NodeId>, now: Instant) -> HotSlot {
        let mut shedding = Shedding::default();
        shedding.halved.extend(relays.chunk_by(NodeId::eq).flat_map(|mentions| &mentions[1..]));
        relays.dedup();
        HotSlot { relays, shedding, rate: 0.0, hot_at: now, coped_with: 0.0, strain: (false, now) }
    }

    /// As [`Relays`] has them.
    fn planned(&self) -> Vec<NodeId> {
        let mentions = |relay| self.shedding.halved.iter().filter(move |&node| node == relay).chain([relay]);
        self.relays.iter().flat_map(mentions).copied().collect()
    }

    fn note_strain(&mut self, is_strained: bool, now: Instant) {
        if is_strained != self.strain.0 || !self.relays.is_empty() {
            self.strain = (is_strained, now);
        } else if now - self.strain.1 >= COPED {
            self.coped_with = if is_strained { 0.0 } else { self.coped_with.max(self.rate) };
        }
    }

    /// `None` while a slot without relays is to be left as it is.
    fn relays_wanted(&mut self, mean: f64, now: Instant) -> Option<usize> {
        let (rate, hot_rate) = (self.rate, hot_rate(mean));
        let is_warm = rate >= COOL * hot_rate;
        let is_too_much = rate > HEADROOM * self.coped_with;
        if !self.relays.is_empty() {
            let needed = (rate / (RELAY_SHARE * hot_rate)).ceil() as usize;
            Some(if is_warm && is_too_much { needed.min(MOST_RELAYS) } else { 0 })
        } else if self.coped_with > 0.0 {
            // It is remembered through a takeover, when nobody reports it.
            if is_warm {
                self.hot_at = now;
            }
            let is_overrun = self.strain.0 && is_too_much && now - self.strain.1 >= WARMING;
            is_overrun.then_some(MOST_RELAYS).or((now - self.hot_at >= COOLING).then_some(0))
        } else if rate < hot_rate {
            Some(0)
        } else {
            // A lone owner reports what it can answer, and the demand may be any multiple of that.
            let is_hot = rate >= PLAINLY_HOT * HOT * mean || now - self.hot_at >= WARMING;
            (is_hot && self.strain.0).then_some(MOST_RELAYS)
        }
    }

    /// Grows at once and shrinks late, because each change sends some clients elsewhere. The owner has the
    /// writes to do, so it is the last choice, and only in a small fleet. Before it come the nodes that would
    /// fail with it, and share its network.
    fn resize(
        &mut self,
        wanted: usize,
        owner: Option<&Identity>,
        cut_from_owner: &BTreeSet<ProcessId>,
        loads: &mut Candidates,
        now: Instant,
    ) {
        let small = loads.len() <= SMALL_FLEET;
        let may_relay = |node: &Identity| {
            if Some(node) == owner { small } else { !cut_from_owner.contains(&node.process) }
        };
        self.relays.retain(|node| loads.get(node).is_some_and(|(node, _)| may_relay(node)));
        if 2 * wanted > self.relays.len() {
            self.hot_at = now;
        } else if now - self.hot_at >= COOLING {
            self.relays.truncate(wanted);
        }
        while self.relays.len() < wanted {
            let nearness = |node: &Identity| {
                owner.map(|it| (node == it, node.process == it.process, node.host() == it.host()))
            };
            let others =
                loads.values_mut().filter(|(it, _)| !self.relays.contains(&it.node) && may_relay(it));
            let Some((node, load)) = others.min_by_key(|(node, load)| (nearness(node), *load as u64)) else {
                break;
            };
            *load += self.rate / wanted as f64;
            self.relays.push(node.node);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::worker::tests::worker;

    const SLOT: u16 = 77;

    #[test]
    fn relays_are_on_other_hosts_than_the_owner_or_else_in_other_processes() {
        let node = |(cell, (host, process))| {
            let (address, process) = (format!("host{host}:{}", 7000 + cell), ProcessId::new(process));
            Identity { address, process, ..worker(cell, State::Active).identity }
        };
        let nodes = Vec::from_iter((0..).zip([(0, 0), (0, 0), (0, 1), (1, 2)]).map(node));
        let mut loads = nodes.iter().map(|it| (it.node, (it, it.node.0 as f64))).collect();
        let mut hot = HotSlot::new(Vec::new(), Instant(0));
        hot.resize(4, Some(&nodes[0]), &BTreeSet::new(), &mut loads, Instant(0));
        assert_eq!(hot.relays, [3, 2, 1].map(NodeId));
    }

    fn relays_after(hot: &mut HotSlots, nodes: &[CellId], rate: u32, ms: u64) -> Vec<u128> {
        relays_if(true, hot, nodes, rate, ms)
    }

    /// Each node serves 25,000 requests a second besides the slot, which node 0 owns.
    fn relays_if(is_strained: bool, hot: &mut HotSlots, nodes: &[CellId], rate: u32, ms: u64) -> Vec<u128> {
        let workers: Workers =
            nodes.iter().map(|&cell| (cell, Rc::new(worker(cell, State::Active)))).collect();
        let report = |(&cell, worker): (&CellId, &Rc<crate::Worker>)| {
            let own = if cell == 0 { rate } else { 0 };
            let mut report = Report::new(worker.identity.clone());
            (report.partitions, report.requests_per_second, report.busy_slots) =
                (4, 25_000 + own, vec![(SLOT, own)]);
            report.effort = crate::Effort::strained_if(is_strained && cell == 0);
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
    fn an_owner_that_copes_gets_no_relays_for_a_takeovers_backlog_but_does_for_lasting_strain() {
        let (mut hot, nodes) = (none(), Vec::from_iter(0..9));
        let steady = (0..10).map(|step| (false, 200_000, step * 200));
        let takeover =
            [(false, 0, 2000), (true, 900_000, 2200), (true, 400_000, 2400), (false, 200_000, 2600)];
        for (is_strained, rate, ms) in steady.chain(takeover).chain([(true, 200_000, 2800)]) {
            assert_eq!(relays_if(is_strained, &mut hot, &nodes, rate, ms), [], "at {ms} ms");
        }
        assert_eq!(relays_after(&mut hot, &nodes, 200_000, 3800).len(), 8);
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
    fn a_new_planner_keeps_the_weights() {
        let mut hot = HotSlots::new(&[(SLOT, [3, 3, 3, 1, 1, 2].map(NodeId).to_vec())].into(), Instant(0));
        assert_eq!(relays_after(&mut hot, &[0, 1, 2, 3], 1_000_000, 0), [3, 3, 3, 1, 1, 2]);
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
