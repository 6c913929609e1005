//! The planner: one elected worker that turns the board and the roots into plans.
//!
//! Its [`census`] says who is alive, and its [`survey`] who really owns what. The [`ledger`] keeps a goal for
//! each partition, which [`balance`] revises, and turns goals into takeovers at once and into moves as fast as
//! the [`pace`] allows. The [`publisher`] copies each plan to the pool. A new planner needs nothing from the
//! last but the plan.

mod balance;
mod census;
mod complaints;
mod ledger;
mod pace;
mod publisher;
mod quarantine;
mod relays;
mod resignation;
mod roll_call;
mod strain;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, Signal, next_turn, now, random_below};
use tenure_pool::MemberId;

use crate::control::Shared;
use crate::plan::{Plan, Version, Workers};
use crate::shares::Sharer;
use crate::ticker::TICK;
use crate::{NodeId, StallLevel};
use complaints::Sighting;
use ledger::{Fleet, Ledger};
use pace::Pace;
use publisher::Publisher;
use quarantine::{Quarantine, Witness, common_level};
use relays::HotSlots;
use roll_call::RollCall;
use strain::Strain;
use survey::Survey;

const BALANCE_PERIOD: Duration = Duration::from_millis(200);
/// The balancer does not wait for its period when the busiest worker's load has grown by this factor, and is
/// enough to be measured in one beat.
const SURGE: f64 = 1.15;
const LEAST_SURGING_LOAD: u32 = 5000;
/// Every worker reads every plan. So plans that only carry moves on are this far apart for each worker, up to a tick.
const PLAN_GAP: Duration = Duration::from_micros(25);
const STEPS_A_TURN: usize = 8;
/// While no partition has an owner, the planner waits for this long a gap between arrivals, or five times as
/// long in all, because placing a partition is far cheaper than moving it.
const GATHERING: Duration = Duration::from_millis(200);
/// How long a new planner waits for an orphan's root before it names an heir anyway.
const FIRST_SURVEY: Duration = Duration::from_millis(200);
/// How long a worker must fail to reach a home that the planner reaches, to count as cut off from it.
const CUT_OFF: Duration = Duration::from_millis(700);

pub async fn serve_when_elected(shared: Rc<Shared>) {
    loop {
        shared.log.changed.until(|| shared.is_planner()).await;
        let mut planner = Planner::new(shared.clone());
        while shared.is_planner() && planner.term.is_current(&shared) {
            planner.round().await;
        }
        tracing::info!(term = planner.term.first.term, "no longer the planner");
    }
}

/// One spell in office.
#[derive(Clone, Copy)]
struct Term {
    first: Version,
}

impl Term {
    fn is_current(self, shared: &Shared) -> bool {
        let version = shared.log.view().plan.version;
        (version.term, version.ballot) == (self.first.term, self.first.ballot)
    }
}

struct Planner {
    shared: Rc<Shared>,
    term: Term,
    elected_at: Instant,
    /// Notified by the reads of the board and the roots, when they bring something that cannot wait a tick.
    news: Rc<Signal>,
    roll_call: RollCall,
    survey: Survey,
    publisher: Rc<Publisher>,
    ledger: Ledger,
    pace: Pace,
    hot_slots: HotSlots,
    sharer: Sharer,
    strain: Strain,
    quarantine: Quarantine,
    /// See [`common_level`].
    common_level: StallLevel,
    /// When each member last failed both the planner and most of those who use it.
    excused_at: BTreeMap<MemberId, Instant>,
    fleet: Fleet,
    fleet_changed_at: Instant,
    balanced_at: Option<Instant>,
    /// The busiest worker's load at that time.
    balanced_peak: u32,
    ticked_at: Instant,
    planned_at: Instant,
    had_suspects: bool,
}

impl Planner {
    fn new(shared: Rc<Shared>) -> Planner {
        let (view, news) = (shared.log.view(), Rc::new(Signal::default()));
        let term = Term { first: view.plan.version };
        let homes = view.plan.placements().map(|(partition, _)| shared.pool.home(partition));
        Planner {
            term,
            elected_at: now(),
            roll_call: RollCall::new(shared.clone(), news.clone()),
            survey: Survey::new(shared.pool.clone(), news.clone()),
            publisher: Publisher::new(shared.clone(), term),
            ledger: Ledger::new(&view.plan, homes, now()),
            pace: Pace::new(now()),
            hot_slots: HotSlots::new(&view.plan.relays, now()),
            sharer: Sharer::new(now()),
            strain: Strain::default(),
            quarantine: Quarantine::default(),
            common_level: StallLevel::NONE,
            excused_at: BTreeMap::new(),
            fleet: Fleet::new(&view.plan.workers, BTreeSet::new()),
            fleet_changed_at: now(),
            balanced_at: None,
            balanced_peak: 0,
            ticked_at: Instant::default(),
            planned_at: Instant::default(),
            had_suspects: false,
            news,
            shared,
        }
    }

    async fn round(&mut self) {
        let signal = self.news.clone();
        let (news, tick) = (signal.notified(), self.shared.ticker.next(TICK));
        if self.ticked_at.elapsed() > TICK / 2 {
            self.ticked_at = now();
            self.roll_call.read_next();
            self.publisher.serve_all();
            let census = self.roll_call.census();
            self.survey.read(
                self.ledger.uncertain(&self.fleet, now()).chain(census.disputed()),
                census.troubled_members(),
            );
        }
        if self.roll_call.has_been_read() {
            self.plan().await;
        }
        // A plan that changes nothing still makes the heirs poll faster, in time for the verdict.
        let has_suspects = self.roll_call.census().has_suspects();
        if !std::mem::replace(&mut self.had_suspects, has_suspects) && has_suspects {
            self.publish(self.shared.log.view().plan.clone());
        }
        select(std::pin::pin!(news), tick).await;
    }

    async fn plan(&mut self) {
        let (view, mut urgent) = (self.shared.log.view(), false);
        for (partition, root) in self.survey.take_findings() {
            // A refused home may be the only place for plans. If a live owner lost its partition in one that
            // nobody else could read, it and the receiver would send clients to each other for ever.
            let is_refused = || self.shared.pool.failure(self.shared.pool.home(partition)).is_some();
            if root.is_some() || !is_refused() || self.ledger.has_heir(partition) {
                urgent |= self.ledger.note_root(partition, root, now());
            }
        }
        let due = self.balanced_at.is_none_or(|then| then.elapsed() >= BALANCE_PERIOD);
        let mut workers = view.plan.workers.clone();
        if self.roll_call.take_change() || due {
            workers = self.review_fleet(workers, &mut urgent);
        }
        let peak = self.roll_call.census().reports().map(|(_, report)| report.requests_per_second).max();
        let peak = peak.unwrap_or(0).max(LEAST_SURGING_LOAD);
        let wants_shares = self.roll_call.census().reports().any(|(_, report)| report.wants_shares);
        if urgent || due || f64::from(peak) > SURGE * f64::from(self.balanced_peak) {
            self.balanced_peak = peak;
            self.balance(&workers).await;
        } else if Rc::ptr_eq(&workers, &view.plan.workers)
            && !(wants_shares && Sharer::would_open(&view.plan))
            && (self.ledger.is_settled()
                || self.planned_at.elapsed() < (PLAN_GAP * workers.len() as u32).min(TICK))
        {
            return;
        }
        self.planned_at = now();

        let unplaced = view.plan.placements.iter().all(|placement| placement.owner.is_none());
        let gathering =
            self.fleet_changed_at.elapsed() < GATHERING && self.elected_at.elapsed() < 5 * GATHERING;
        if !(gathering && unplaced) {
            self.ledger.order_takeovers(&self.fleet, self.elected_at.elapsed() < FIRST_SURVEY, now());
        }
        let reachable = |home| self.survey.failing_since(home).is_none();
        self.ledger.order_moves(
            &self.fleet,
            &mut self.pace,
            reachable,
            random_below(1 << 16) as usize,
            now(),
        );
        let mut plan = Plan {
            version: view.plan.version,
            planner: view.plan.planner.filter(|_| !(due && self.should_resign())),
            workers,
            placements: self.ledger.placements(),
            relays: self.hot_slots.relays(),
            shares: None,
        };
        plan.shares = self.sharer.revise(&view.plan, &plan, wants_shares, now());
        if plan != view.plan {
            self.publish(plan);
        }
    }

    fn publish(&self, plan: Plan) {
        // The balancer yields, so a rival's plan may have been adopted meanwhile.
        if self.term.is_current(&self.shared) {
            let version = Version { sequence: plan.version.sequence + 1, ..plan.version };
            self.shared.log.advance(Plan { version, ..plan });
        }
    }

    /// Returns the workers for the next plan: the same `Rc` if they are unchanged.
    fn review_fleet(&mut self, published: Rc<Workers>, urgent: &mut bool) -> Rc<Workers> {
        let named = self.ledger.owners(self.shared.pool.layout().cells);
        self.roll_call.reclaim_unless(|cell| named[cell as usize]);
        let census = self.roll_call.census();
        let workers = census.workers(|cell| named[cell as usize]);
        let down = |member| self.survey.failing_since(member).is_some_and(|since| since.elapsed() > CUT_OFF);
        self.common_level = common_level(census.reports().map(|(_, report)| report), down);
        let complaints = census
            .complaints()
            .filter_map(|(cell, complaint)| Some((workers.get(&cell)?.identity.node, complaint)));
        let sighting = |member| {
            Some(Sighting {
                since: self.survey.reachable_since(member)?,
                restarted_at: self.shared.pool.restarted_at(member),
            })
        };
        let cuts = complaints::upheld(&Vec::from_iter(complaints), sighting, self.patience(), now());

        let own = self.shared.heartbeat.report.borrow();
        let witness = |member| {
            // Even a healed link's level: a short pause of the member may stall another worker and miss this one.
            Some(Witness { since: self.survey.steady_since(member)?, level: own.stall_level(member) })
        };
        self.quarantine.review(census.reports().map(|(_, report)| report), witness, self.common_level, now());
        let nodes = BTreeSet::from_iter(census.reports().map(|(_, report)| report.identity.node)).len();
        let cuts_and_stalls = &cuts | &self.quarantine.cuts(nodes, &self.shared.pool.members());
        self.shared.second_opinion.ask_about(self.quarantine.in_question());
        let mut fleet = fleet_without(&workers, &cuts_and_stalls, &self.quarantine.doubted(nodes));
        // A node whose links stall is better than none.
        for cuts in [&cuts_and_stalls, &cuts] {
            if fleet.receivers().is_empty() {
                fleet = fleet_without(&workers, cuts, &BTreeSet::new());
            }
        }
        if fleet != self.fleet {
            (self.fleet, self.fleet_changed_at, *urgent) = (fleet, now(), true);
        }
        if workers == *published { published } else { Rc::new(workers) }
    }

    /// How long a member must fail to answer a worker before that worker is blamed.
    fn patience(&self) -> Duration {
        CUT_OFF + self.common_level.lost_time()
    }

    async fn balance(&mut self, workers: &Workers) {
        self.balanced_at = Some(now());
        let layout = *self.shared.pool.layout();
        {
            let census = self.roll_call.census();
            self.ledger.note_loads(census.last_reports(), now());
            self.ledger.note_deaths(workers, now());
            let reports = census.reports().map(|(_, report)| report);
            self.shared
                .counts_pool_work
                .update(|has_counted| self.strain.review(has_counted, reports.clone(), now()));
            self.pace.note_traffic(reports);
            let owner = |slot| self.ledger.owner(layout.partition_of(slot));
            self.hot_slots.revise(census.reports(), workers, owner, now());
        }
        for (slot, rate) in self.hot_slots.rates() {
            self.ledger.raise_load(layout.partition_of(slot), rate);
        }
        next_turn().await;
        let Some(mut balancer) = self.ledger.balancer(&self.fleet, self.hot_slots.relayed_loads()) else {
            return;
        };
        while (0..STEPS_A_TURN).all(|_| balancer.step()) {
            next_turn().await;
        }
        self.ledger.set_goals(&self.fleet, &balancer.into_spots());
    }
}

/// A node's workers share its network, so if one is cut off from a home, none of them should be the heir.
fn fleet_without(
    workers: &Workers,
    cuts: &BTreeSet<(NodeId, MemberId)>,
    doubted: &BTreeSet<NodeId>,
) -> Fleet {
    let cuts = cuts.iter().flat_map(|&(node, home)| {
        let cells = workers.iter().filter(move |(_, worker)| worker.identity.node == node);
        cells.map(move |(&cell, _)| (cell, home))
    });
    Fleet::with_doubts(workers, cuts.collect(), |worker| doubted.contains(&worker.identity.node))
}
