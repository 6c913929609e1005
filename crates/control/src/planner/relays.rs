//! Finds the slots that are too hot for one node, and names relays for them. Pure.
//!
//! A hot slot's owner is relieved of its other partitions. Relays come only if it is overrun even so: they add a round
//! trip, and on a pipelined connection they put every other key behind the slot's writes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::candidates::{Candidate, Candidates, Records};
use super::demand::{Demand, Demands, Mean, WARMING};
use super::shedding::{Burden, Shedding};
use crate::board::report::{LEAST_HOT_RATE, Limit, Report};
use crate::plan::{Relays, Workers};
use crate::worker::{CellId, Identity, NodeId, ProcessId, State};

/// A slot is hot when it alone would unbalance the fleet: this many times a node's mean load.
const HOT: f64 = 1.25;
/// It must stay so for [`WARMING`], unless it is this many times further above the mean still.
const PLAINLY_HOT: f64 = 1.5;
/// An owner has coped with a rate once it has served that for this long without strain...
const COPED: Duration = Duration::from_secs(1);
/// ...and is then taken to cope with this many times as much, unless it stays strained for as long. So the backlog after
/// a takeover brings no relays, or none that last.
const HEADROOM: f64 = 1.25;
/// Relays go once the slot is back to this many times that.
const RETURN: f64 = 1.1;
/// It has cooled when it has stayed under this fraction of a hot slot's rate for [`COOLING`].
const COOL: f64 = 0.5;
const COOLING: Duration = Duration::from_secs(2);
const SMALL_FLEET: usize = 3;
/// A slot has this many if it can. Fewer would each bear more, and every change of their number sends clients elsewhere.
const MOST_RELAYS: usize = 16;
/// Up to this many, a poor relay is better than none.
const FEWEST_RELAYS: usize = 4;
const MOST_HOT_SLOTS: usize = 16;

struct HotSlot {
    /// Each may pass clients to those after it.
    relays: Vec<NodeId>,
    shedding: Shedding,
    demand: Demand,
    /// When it last needed relays, or was last warm and coped with. Before either, when it turned hot.
    hot_at: Instant,
    /// The most that its owner has coped with alone.
    coped_with: f64,
    /// While it has no relays: whether its owner is strained, and since when that has been so.
    strain: (bool, Instant),
}

pub struct HotSlots {
    slots: BTreeMap<u16, HotSlot>,
    demands: Demands,
    records: Records,
    relayed_loads: BTreeMap<CellId, Mean>,
}

impl HotSlots {
    pub fn new(relays: &Relays, now: Instant) -> HotSlots {
        let slots = relays.iter().map(|(&slot, relays)| (slot, HotSlot::new(relays.clone(), now)));
        let (demands, records, relayed_loads) = Default::default();
        HotSlots { slots: slots.collect(), demands, records, relayed_loads }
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
        self.slots.iter().map(|(&slot, hot)| (slot, hot.demand.least()))
    }

    /// The requests a second that each worker takes for hot slots that it does not own.
    pub fn relayed_loads(&self) -> BTreeMap<CellId, f64> {
        self.relayed_loads.iter().map(|(&cell, mean)| (cell, mean.value)).collect()
    }

    /// M40: else a relay would shed all its partitions in each burst that follows a stall, and be given others in the next stall.
    /// A backlog after a takeover multiplies a sample, so one counts for at most twice the mean.
    fn smooth_relayed_loads(&mut self, latest: BTreeMap<CellId, f64>, now: Instant) {
        self.relayed_loads.retain(|cell, _| latest.contains_key(cell));
        for (cell, load) in latest {
            let mean = self.relayed_loads.entry(cell).or_default();
            mean.note(load.min((2.0 * mean.value).max(LEAST_HOT_RATE)), now);
        }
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
        is_beating: impl Fn(CellId) -> bool,
        now: Instant,
    ) {
        let relayed_loads = self.sample_relayed_loads(reports.clone(), &owner);
        let relayed: f64 = relayed_loads.values().sum();
        self.smooth_relayed_loads(relayed_loads, now);
        let possible = possible_relays(reports.clone(), workers);
        let mut candidates = self.records.review(&possible, now);
        self.demands.note(reports.clone().map(|(_, report)| report), now);
        let mut demands = BTreeMap::from_iter(self.slots.keys().map(|&slot| (slot, self.demands.of(slot))));
        demands.extend(self.demands.all().filter(|(_, demand)| demand.least() >= LEAST_HOT_RATE));
        let provoked = provoke_busiest(&self.demands).inspect(|&provoked| demands.extend([provoked]));
        // Owners do not count the reads that relays answer.
        let requests: f64 = possible.iter().map(|report| f64::from(report.requests_per_second)).sum();
        let mean = (requests + relayed) / possible.len().max(1) as f64;
        for (&slot, demand) in &demands {
            if demand.least() >= hot_rate(mean) && self.slots.len() < MOST_HOT_SLOTS && possible.len() > 1 {
                self.slots.entry(slot).or_insert(HotSlot::new(Vec::new(), now));
            }
        }
        let owner_of = |slot| owner(slot).and_then(|cell| workers.get(&cell)).map(|worker| &worker.identity);
        for (&slot, hot) in &self.slots {
            let owner = owner_of(slot).and_then(|owner| candidates.get_mut(&owner.node));
            owner.into_iter().for_each(|owner| owner.owns_a_hot_slot = true);
            for &relay in &hot.relays {
                candidates.entry(relay).and_modify(|relay| relay.relayed_slots += 1);
            }
        }

        self.slots.retain(|&slot, hot| {
            let is_silent = !owner(slot).is_some_and(&is_beating);
            let owner = owner_of(slot);
            let is_strained = provoked.is_some_and(|provoked| provoked.0 == slot)
                || reports.clone().any(|(_, it)| Some(&it.identity) == owner && it.effort.is_overrun());
            hot.demand = demands[&slot];
            hot.note_strain(is_strained, now);
            let Some(wants_relays) = hot.wants_relays(mean, now) else { return true };
            let before = hot.planned();
            if wants_relays {
                let cut_off = reports
                    .clone()
                    .filter(|(_, it)| owner.is_some_and(|owner| it.reach.may_miss(owner.process)));
                let mut cut_off = BTreeSet::from_iter(cut_off.map(|(_, it)| it.identity.process));
                // M46: nobody reaches a silent owner, and its heir will need the same relays.
                for relay in hot.relays.iter().filter(|_| is_silent).filter_map(|node| candidates.get(node)) {
                    cut_off.remove(&relay.identity.process);
                }
                hot.choose(owner, &cut_off, &mut candidates);
            } else {
                hot.relays.clear();
            }
            let burden = |node| {
                let report = reports.clone().find(|(_, it)| it.identity.node == node)?.1;
                let rate = report.busy_slots.iter().find(|busy| busy.0 == slot)?.1.into();
                Some(Burden { rate, is_pressed: report.effort.limit != Limit::None })
            };
            let burdens =
                BTreeMap::from_iter(hot.relays.iter().map(|&node| (node, burden(node).unwrap_or_default())));
            hot.shedding.revise(&mut hot.relays, |node| burdens[&node], hot.demand.usual(), now);
            if hot.planned() != before {
                let (rate, relays, halvings) =
                    (hot.demand.usual() as u64, hot.relays.len(), hot.shedding.halved.len());
                tracing::info!(slot, rate, relays, halvings, "a hot slot's relays changed");
            }
            !hot.relays.is_empty()
        });
    }
}

/// A simulated worker is neither that busy nor ever strained. Returns the slot to treat as if it were.
fn provoke_busiest(demands: &Demands) -> Option<(u16, Demand)> {
    let rates = demands.all().map(|(slot, demand)| (slot, demand.least()));
    let (slot, rate) = rates.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|&(_, rate)| rate > 0.0)?;
    hooks::provoke("control: the busiest slot counts as hot")
        .then(|| (slot, Demand::of(rate.max(PLAINLY_HOT * LEAST_HOT_RATE))))
}

/// A node can relay if clients can find it, which they do by a slot of its own.
fn possible_relays<'a>(
    reports: impl Iterator<Item = (CellId, &'a Report)>,
    workers: &Workers,
) -> Vec<&'a Report> {
    let active = |cell: &CellId| workers.get(cell).is_some_and(|worker| worker.state == State::Active);
    reports.filter(|(cell, report)| active(cell) && report.partitions > 0).map(|(_, report)| report).collect()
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
        HotSlot {
            relays,
            shedding,
            demand: Demand::default(),
            hot_at: now,
            coped_with: 0.0,
            strain: (false, now),
        }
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
            self.coped_with = if is_strained { 0.0 } else { self.coped_with.max(self.demand.least()) };
        }
    }

    /// `None` while a slot without relays is to be left as it is.
    fn wants_relays(&mut self, mean: f64, now: Instant) -> Option<bool> {
        let (usual, least, hot_rate) = (self.demand.usual(), self.demand.least(), hot_rate(mean));
        let is_warm = usual >= COOL * hot_rate;
        if !self.relays.is_empty() {
            if is_warm && usual > RETURN * self.coped_with {
                self.hot_at = now;
            }
            Some(now - self.hot_at < COOLING)
        } else if self.coped_with > 0.0 {
            let is_overrun =
                self.strain.0 && least > HEADROOM * self.coped_with && now - self.strain.1 >= WARMING;
            // It is remembered through a takeover, when nobody reports it.
            if is_warm || is_overrun {
                self.hot_at = now;
            }
            is_overrun.then_some(true).or((now - self.hot_at >= COOLING).then_some(false))
        } else if least < hot_rate {
            Some(false)
        } else {
            // A lone owner reports what it can answer, and the demand may be any multiple of that.
            let is_hot = least >= PLAINLY_HOT * HOT * mean || now - self.hot_at >= WARMING;
            (is_hot && self.strain.0).then(|| {
                self.hot_at = now;
                true
            })
        }
    }

    /// Keeps those that it can, because each change sends some clients elsewhere. The owner has the writes to do, so it is
    /// the last choice, and only in a small fleet. Before it come the nodes that would fail with it, and share its network.
    fn choose(
        &mut self,
        owner: Option<&Identity>,
        cut_from_owner: &BTreeSet<ProcessId>,
        candidates: &mut Candidates,
    ) {
        let small = candidates.len() <= SMALL_FLEET;
        let may_relay = |&Candidate { identity, .. }: &Candidate| {
            if Some(identity) == owner { small } else { !cut_from_owner.contains(&identity.process) }
        };
        self.relays.retain(|node| candidates.get(node).is_some_and(may_relay));
        while self.relays.len() > FEWEST_RELAYS
            && let Some(slow) = self.relays.iter().position(|node| candidates[node].is_slow)
        {
            hooks::probe("control: a slow relay was dropped");
            self.relays.remove(slow);
        }
        let is_poor = |it: &Candidate| it.is_slow || it.owns_a_hot_slot;
        let rank = |it: &Candidate| {
            let node = it.identity;
            let nearness = owner.map(|it| (node == it, node.process == it.process, node.host() == it.host()));
            (is_poor(it), nearness, it.relayed_slots, it.cost)
        };
        while self.relays.len() < MOST_RELAYS {
            let others = candidates
                .values_mut()
                .filter(|it| !self.relays.contains(&it.identity.node) && may_relay(it));
            match others.min_by_key(|it| rank(it)) {
                Some(best) if !is_poor(best) || self.relays.len() < FEWEST_RELAYS => {
                    best.relayed_slots += 1;
                    self.relays.push(best.identity.node);
                }
                _ => break,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::Effort;
    use crate::promptness::Promptness;
    use crate::worker::tests::worker;

    const SLOT: u16 = 77;

    #[test]
    fn relays_are_on_other_hosts_than_the_owner_or_else_in_other_processes() {
        let node = |(cell, (host, process))| {
            let (address, process) = (format!("host{host}:{}", 7000 + cell), ProcessId::new(process));
            Identity { address, process, ..worker(cell, State::Active).identity }
        };
        let nodes = Vec::from_iter((0..).zip([(0, 0), (0, 0), (0, 1), (1, 2)]).map(node));
        let reports = Vec::from_iter(nodes.iter().cloned().map(Report::new));
        let mut candidates = Records::default().review(&Vec::from_iter(&reports), Instant(0));
        let mut hot = HotSlot::new(Vec::new(), Instant(0));
        hot.choose(Some(&nodes[0]), &BTreeSet::new(), &mut candidates);
        assert_eq!(hot.relays, [3, 2, 1].map(NodeId));
    }

    fn relays_after(hot: &mut HotSlots, nodes: &[CellId], rate: u32, ms: u64) -> Vec<u128> {
        relays_if(true, hot, nodes, rate, ms)
    }

    fn relays_if(is_strained: bool, hot: &mut HotSlots, nodes: &[CellId], rate: u32, ms: u64) -> Vec<u128> {
        let strain =
            |cell, report: &mut Report| report.effort = Effort::strained_if(is_strained && cell == 0);
        relays_with(strain, hot, nodes, rate, ms)
    }

    /// Each node serves 25,000 requests a second besides the slot, which node 0 owns. Node 1 owns all other slots.
    fn relays_with(
        change: impl Fn(CellId, &mut Report),
        hot: &mut HotSlots,
        nodes: &[CellId],
        rate: u32,
        ms: u64,
    ) -> Vec<u128> {
        let workers: Workers =
            nodes.iter().map(|&cell| (cell, Rc::new(worker(cell, State::Active)))).collect();
        let report = |(&cell, worker): (&CellId, &Rc<crate::Worker>)| {
            let own = if cell == 0 { rate } else { 0 };
            let mut report = Report::new(worker.identity.clone());
            (report.partitions, report.requests_per_second, report.busy_slots) =
                (4, 25_000 + own, vec![(SLOT, own)]);
            report.effort = Effort::strained_if(cell == 0);
            change(cell, &mut report);
            (cell, report)
        };
        let reports: BTreeMap<_, _> = workers.iter().map(report).collect();
        let now = Instant(0) + Duration::from_millis(ms);
        hot.revise(
            reports.iter().map(|(&cell, report)| (cell, report)),
            &workers,
            |slot| Some((slot != SLOT).into()),
            |_| true,
            now,
        );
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
        let gone_at = (5200..).step_by(200).find(|&ms| relays_after(&mut hot, &nodes, 100, ms) != relays);
        assert!((7000..12_000).contains(&gone_at.unwrap()) && hot.relays().is_empty(), "{gone_at:?}");
    }

    /// Samples in thousands, as at full size: what a stall holds back comes later.
    const STALLS: [u32; 15] = [10, 2, 0, 1, 0, 30, 22, 10, 12, 3, 4, 26, 9, 11, 10];

    #[test]
    fn stalls_neither_bring_relays_nor_take_them_away() {
        for (factor, count) in [(2000, 0), (4000, 11)] {
            let (mut hot, nodes) = (none(), Vec::from_iter(0..12));
            for (step, sample) in (0..).zip([&[10; 10], &STALLS.repeat(5)[..]].concat()) {
                let relays = relays_after(&mut hot, &nodes, factor * sample, 200 * step);
                assert!(step < 5 || relays.len() == count, "{relays:?} at step {step}");
            }
        }
    }

    fn delay(report: &mut Report, ms: u64) {
        let delay = Duration::from_millis(ms).into();
        report.promptness = Some(Promptness { mostly: delay, often: delay, seldom: delay });
    }

    #[test]
    fn relays_are_prompt_and_have_time_and_no_hot_slot_of_their_own() {
        let vary = |cell, report: &mut Report| {
            delay(report, if cell == 2 { 18 } else { 10 });
            match cell {
                1 => report.busy_slots = vec![(SLOT + 1, 100_000)],
                2 => report.requests_per_second = 0,
                3 => report.effort.busy_percent = 80,
                _ => {}
            }
        };
        let relays = relays_with(vary, &mut none(), &Vec::from_iter(0..20), 200_000, 0);
        assert_eq!(relays, Vec::from_iter(4..20));
    }

    #[test]
    fn a_relay_that_stays_slow_is_dropped_unless_its_own_work_keeps_it_or_too_few_are_left() {
        for (nodes, running_percent, stays) in [(8, 0, false), (8, 60, true), (5, 0, true)] {
            let (mut hot, nodes) = (none(), Vec::from_iter(0..nodes));
            let mut has_it = |ms, delay_ms| {
                let vary = |cell, report: &mut Report| {
                    delay(report, if cell == 3 { delay_ms } else { 10 });
                    report.effort.running_percent = if cell == 3 { running_percent } else { 0 };
                };
                relays_with(vary, &mut hot, &nodes, 200_000, ms).contains(&3)
            };
            assert!(has_it(0, 10) && (200..2000).step_by(200).all(|ms| has_it(ms, 50)));
            assert_eq!((2000..4000).step_by(200).map(|ms| has_it(ms, 50)).last(), Some(stays));
        }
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
        assert_eq!(relays_after(&mut hot, &Vec::from_iter(0..20), 62_000, 0), Vec::from_iter(1..=16));
        assert_eq!(relays_after(&mut hot, &Vec::from_iter(0..20), 62_000, 2000), Vec::from_iter(1..=16));
        let without_2 = |last| Vec::from_iter((0..=last).filter(|&node| node != 2));
        let relays = relays_after(&mut hot, &without_2(19), 62_000, 2200);
        assert!(relays.into_iter().eq(without_2(17)[1..].iter().map(|&node| u128::from(node))));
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
        let (mut hot, mut now) = (none(), Instant(0));
        let mut load_after = |samples: &[f64]| {
            for &sample in samples {
                now = now + Duration::from_millis(200);
                hot.smooth_relayed_loads([(1, sample)].into(), now);
            }
            hot.relayed_loads()[&1]
        };
        assert!(load_after(&[50_000.0; 12]) > 48_000.0);
        assert!(load_after(&[600_000.0]) < 66_000.0);
        let usual = load_after(&[4000.0; 100]);
        assert!(load_after(&[0.0; 2]) > 0.75 * usual && load_after(&[8000.0; 2]) < 1.25 * usual);
    }

    #[test]
    fn the_owner_relays_only_when_the_others_are_too_few() {
        assert_eq!(relays_after(&mut none(), &[0, 1, 2], 1_000_000, 0), [1, 2, 0]);
        assert_eq!(relays_after(&mut none(), &[0, 1, 2, 3], 1_000_000, 0), [1, 2, 3]);
        assert_eq!(relays_after(&mut none(), &[0], 1_000_000, 0), []);
    }
}
