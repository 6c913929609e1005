//! One spell in office.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select, try_join_all};
use tenure_host::{Instant, Signal, hooks, now, random_below, sleep};
use tenure_pool::{MemberId, PartitionId, Pool, PoolError};

use super::assignments::Assignments;
use super::exclusions::Exclusions;
use super::fleet::Fleet;
use super::machines;
use super::membership::Membership;
use super::need::Reason;
use super::publisher::Publisher;
use super::reachability::Reachability;
use super::relays::HotSlots;
use super::seniority::Seniority;
use super::slowness::Slowness;
use super::strain::Strain;
use super::survey::{Finding, Survey};
use super::vitals::Vitals;
use crate::board::report::Dispute;
use crate::board::{self, JOINING_WINDOW};
use crate::plan::contingency::Contingency;
use crate::plan::log::PlanLog;
use crate::plan::{Election, Plan, Version, Workers};
use crate::rotation::Rotation;
use crate::worker::{CellId, Occupant, State};

/// How often the planner reads the board from one keeper, and how often when the fleet is idle and settled.
pub const TICK: Duration = Duration::from_millis(25);
const IDLE_TICK: Duration = Duration::from_millis(100);
/// Most cells are free, so they are searched for joiners only this often.
const SEARCH_PERIOD: Duration = IDLE_TICK;
const BALANCE_PERIOD: Duration = Duration::from_millis(200);
/// The balancer does not wait for its period when the busiest worker's load has grown by this factor, and is
/// enough to be measured in one report.
const SURGE: f64 = 1.15;
const LEAST_SURGING_LOAD: u32 = 5000;
/// Every worker reads every plan. So plans that only carry moves on are this far apart for each worker, up to a tick.
const PLAN_GAP: Duration = Duration::from_micros(25);
/// Workers come and go in groups. So the planner orders nothing until the fleet has not changed for this long, or for
/// five times as long in all: a partition that is given to the first may have to move again.
const GATHERING: Duration = Duration::from_millis(200);

pub struct Term {
    pool: Pool,
    log: Rc<PlanLog>,
    election: Election,
    /// The elected worker.
    host: Occupant,
    /// Notified by the reads of the board and the seats, when they bring something that cannot wait a tick.
    news: Rc<Signal>,
    keepers: Rotation,
    membership: Rc<RefCell<Membership>>,
    survey: Survey,
    /// The [`claims`] when seats were last read.
    surveyed_claims: Vec<(CellId, Dispute)>,
    publisher: Publisher,
    assignments: Assignments,
    hot_slots: HotSlots,
    seniority: Seniority,
    is_pool_on_one_machine: Rc<Cell<bool>>,
    strain: Strain,
    counts_pool_work: bool,
    exclusions: Exclusions,
    reachability: Reachability,
    slowness: Slowness,
    fleet: Fleet,
    fleet_changed_at: Instant,
    gathering_since: Instant,
    balanced_at: Option<Instant>,
    /// The busiest worker's load at that time.
    balanced_peak: u32,
    planned_at: Instant,
    last_search: Option<(MemberId, Instant)>,
}

impl Term {
    pub fn new(pool: Pool, log: Rc<PlanLog>) -> Term {
        let (view, news) = (log.view(), Rc::new(Signal::default()));
        let (plan, host) = (&view.plan, view.plan.planner.expect("an election names its winner"));
        Term {
            election: plan.version.election(),
            host,
            keepers: Rotation::new(pool.clone()),
            membership: Rc::new(RefCell::new(Membership::new(&plan.workers, host))),
            survey: Survey::new(pool.clone(), news.clone()),
            surveyed_claims: Vec::new(),
            publisher: Publisher::new(pool.clone(), log.clone()),
            assignments: Assignments::new(plan, now()),
            hot_slots: HotSlots::new(&plan.relays, now()),
            seniority: Seniority::new(plan),
            is_pool_on_one_machine: machines::watch(pool.clone(), plan.is_pool_on_one_machine),
            strain: Strain::default(),
            counts_pool_work: plan.counts_pool_work,
            exclusions: Exclusions::default(),
            reachability: Reachability::new(&plan.workers),
            slowness: Slowness::new(&plan.workers),
            fleet: Fleet::default(),
            fleet_changed_at: now(),
            gathering_since: now(),
            balanced_at: None,
            balanced_peak: 0,
            planned_at: Instant::default(),
            last_search: None,
            news,
            pool,
            log,
        }
    }

    pub async fn serve(mut self, vitals: &Vitals) {
        let (news, mut next_tick, mut heard_to) = (self.news.clone(), now(), Duration::ZERO);
        while self.log.view().plan.version.election() == self.election
            && !self.membership.borrow().has_left(self.host)
        {
            let news = news.notified();
            if now() >= next_tick {
                self.read();
                let is_idle = self.assignments.is_settled() && !self.membership.borrow().is_busy();
                next_tick = now() + if is_idle { IDLE_TICK } else { TICK };
            } else if claims(&self.membership.borrow()) != self.surveyed_claims {
                self.read_seats();
            }
            if self.membership.borrow().has_been_read() {
                self.plan();
            }
            let time = self.membership.borrow().time();
            if time > heard_to && self.publisher.take_success() && !self.is_blinder_than_owners() {
                heard_to = time;
                vitals.note_round();
            }
            select(pin!(news), sleep(next_tick - now())).await;
        }
    }

    /// No partition moves while its seats are out of the planner's reach. If its owner reaches them, another would do better.
    fn is_blinder_than_owners(&self) -> bool {
        let (membership, partitions) =
            (self.membership.borrow(), 0..self.pool.layout().partitions as PartitionId);
        let mut owners =
            partitions.filter(|&at| !self.survey.reaches(at)).filter_map(|at| self.assignments.owner(at));
        !self.survey.reaches_all() && owners.any(|cell| membership.reaches_its_seats(cell))
    }

    fn read(&mut self) {
        let (pool, membership, news) = (self.pool.clone(), self.membership.clone(), self.news.clone());
        self.keepers.visit_next(|keeper| {
            // A joiner may reach only one keeper, so they take turns unless just one is left.
            let is_due = |(last, then): (_, Instant)| {
                then.elapsed() >= SEARCH_PERIOD * (1 + u32::from(last == keeper))
            };
            let searches = self.last_search.is_none_or(is_due) || !membership.borrow().has_been_read();
            if searches {
                self.last_search = Some((keeper, now()));
            }
            read_board(pool, keeper, searches, membership, news)
        });
        self.publisher.serve_all();
        self.read_seats();
    }

    /// S295: also as soon as the board shows a new claim. A client that times out on the old owner fetches one map, and if
    /// that is stale, it piles up requests for the heirs until it times out again (journal/backlog-of-a-freeze.md).
    fn read_seats(&mut self) {
        let membership = self.membership.borrow();
        self.surveyed_claims = claims(&membership);
        self.survey.read(self.assignments.uncertain(&self.fleet, membership.disputes(), now()), |at| {
            self.assignments.placement(at)
        });
    }

    fn plan(&mut self) {
        let view = self.log.view();
        if self.balanced_at.is_none() {
            // The first findings may be takeovers, and only the reports say what was taken, and from what home.
            self.assignments.note_loads(self.membership.borrow().last_reports(), now());
        }
        let mut urgent = self.note_findings(&view.plan.workers);
        let due = self.balanced_at.is_none_or(|then| then.elapsed() >= BALANCE_PERIOD);
        let mut workers = view.plan.workers.clone();
        if self.membership.borrow_mut().take_change() || due || urgent || self.reachability.is_in_doubt() {
            workers = self.review_fleet(workers, &mut urgent);
        }
        let peak = self.membership.borrow().reports().map(|(_, report)| report.requests_per_second).max();
        let peak = peak.unwrap_or(0).max(LEAST_SURGING_LOAD);
        let must_balance =
            |then| self.assignments.must_balance(self.membership.borrow().reports(), then, now());
        if urgent
            || due
            || self.balanced_at.is_some_and(must_balance)
            || f64::from(peak) > SURGE * f64::from(self.balanced_peak)
        {
            self.balanced_peak = peak;
            self.balance(&workers);
        } else if Rc::ptr_eq(&workers, &view.plan.workers)
            && (self.assignments.is_settled()
                || self.planned_at.elapsed() < (PLAN_GAP * workers.len() as u32).min(TICK))
        {
            return;
        }
        self.planned_at = now();

        let is_reachable = |partition| self.survey.reaches(partition);
        let room = |cell| self.membership.borrow().room(cell);
        for cell in self.assignments.withdraw(&self.fleet, room, is_reachable, now()) {
            self.exclusions.note_failure(&workers, cell, now());
        }
        let has_gathered =
            self.fleet_changed_at.elapsed() >= GATHERING || self.gathering_since.elapsed() >= 5 * GATHERING;
        // Clients are waiting for their keys.
        let cannot_wait = |cell: &CellId| {
            workers[cell].state == State::Unreachable || self.assignments.is_struck(*cell, now())
        };
        let impatient = BTreeSet::from_iter(workers.keys().copied().filter(cannot_wait));
        if has_gathered || !impatient.is_empty() {
            let turn = random_below(1 << 16) as usize;
            let is_awaited = |at| view.plan.placement(at).owner.is_some_and(|cell| impatient.contains(&cell));
            let may_move = |at| is_reachable(at) && (has_gathered || is_awaited(at));
            let begun = self.assignments.order_moves(&self.fleet, room, may_move, turn, now());
            if let Some((reason, partitions)) = begun {
                let short = if let Reason::Shortage(cell) = reason { workers.get(&cell) } else { None };
                let (workers, short) = (self.fleet.members().count(), short.map(|it| &it.identity.address));
                tracing::info!(partitions, workers, short, "moving partitions, because {reason}");
            }
        }
        let mut plan = Plan {
            version: view.plan.version,
            planner: view.plan.planner,
            workers,
            placements: self.assignments.placements(),
            relays: self.hot_slots.relays(),
            counts_pool_work: self.counts_pool_work,
            is_pool_on_one_machine: self.is_pool_on_one_machine.get(),
            listers: view.plan.listers.clone(),
            contingency: view.plan.contingency.clone(),
        };
        let contingency = match self.membership.borrow().reports().all(|(_, report)| report.zone.is_some()) {
            true => self.assignments.contingency(&plan, &self.fleet, now()),
            false => Contingency::empty(plan.placements.len()),
        };
        if contingency != *plan.contingency {
            plan.contingency = Rc::new(contingency);
        }
        plan.listers = self.seniority.revise(&plan, now());
        if plan != view.plan {
            let version = Version { sequence: plan.version.sequence + 1, ..plan.version };
            self.log.advance(Plan { version, ..plan });
        }
    }

    /// True if a partition has gone somewhere that was not ordered.
    fn note_findings(&mut self, workers: &Workers) -> bool {
        let (membership, mut is_surprised) = (self.membership.borrow(), false);
        for (partition, finding) in self.survey.take_findings() {
            let (before, claimant) = (self.assignments.owner(partition), || claimant(&membership, partition));
            let owner = match finding {
                Finding::Holder(holder) => holder,
                Finding::Unknown => claimant().or(before),
                // Nobody can take it, but its clients need a live worker to tell them what is wrong.
                Finding::Broken => claimant()
                    .or(before.filter(|&cell| self.fleet.stays(cell)))
                    .or(self.fleet.any_receiver(partition)),
            };
            if self.assignments.note_owner(partition, owner, now()) {
                is_surprised = true;
                before
                    .filter(|_| owner.is_some())
                    .inspect(|&cell| self.exclusions.note_failure(workers, cell, now()));
            }
        }
        is_surprised
    }

    /// Returns the workers for the next plan: the same `Rc` if they are unchanged.
    fn review_fleet(&mut self, published: Rc<Workers>, urgent: &mut bool) -> Rc<Workers> {
        let (named, mut membership) =
            (self.assignments.owners(self.pool.layout().cells), self.membership.borrow_mut());
        // Those that seem dead may be serving what is out of reach, and their cells are their lease words.
        if self.survey.reaches_all() {
            membership.evict_unless(|cell| named[cell as usize]);
        }
        let mut workers = membership.workers(|cell| named[cell as usize]);
        let reports = membership.reports().map(|(_, report)| report);
        self.reachability.review(&mut workers, reports, |cell| named[cell as usize], now());
        self.slowness.review(&mut workers, membership.reports(), now());
        self.exclusions.review(membership.reports().map(|(_, report)| report), now());
        let mut fleet = Fleet::new(&workers, |worker| self.exclusions.has(worker.identity.node));
        if fleet.receivers().is_empty() {
            fleet = Fleet::new(&workers, |_| false);
        }
        if fleet != self.fleet {
            if fleet.has_news_of_the_living(&self.fleet) {
                if self.fleet_changed_at.elapsed() >= GATHERING {
                    self.gathering_since = now();
                }
                self.fleet_changed_at = now();
            }
            self.assignments.note_fleet(&fleet);
            (self.fleet, *urgent) = (fleet, true);
        }
        if workers == *published { published } else { Rc::new(workers) }
    }

    fn balance(&mut self, workers: &Workers) {
        self.balanced_at = Some(now());
        let (layout, membership) = (*self.pool.layout(), self.membership.borrow());
        self.assignments.note_loads(membership.last_reports(), now());
        let reports = membership.reports().map(|(_, report)| report);
        self.counts_pool_work = self.strain.review(self.counts_pool_work, reports, now());
        let owner = |slot| self.assignments.owner(layout.partition_of(slot));
        let owns = self.assignments.owners(layout.cells);
        let may_relay = |&(cell, _): &(CellId, _)| self.fleet.bin(cell).is_some() || owns[cell as usize];
        let is_beating = |cell| membership.is_beating(cell);
        self.hot_slots.revise(membership.reports().filter(may_relay), workers, owner, is_beating, now());
        for (slot, rate) in self.hot_slots.rates() {
            self.assignments.raise_load(layout.partition_of(slot), rate);
        }
        self.assignments.balance(&self.fleet, &self.hot_slots.relayed_loads(), now());
    }
}

/// What workers say that they hold, though the plan does not.
fn claims(membership: &Membership) -> Vec<(CellId, Dispute)> {
    membership.disputes().filter(|(_, it)| it.is_here).map(|(cell, it)| (cell, it.clone())).collect()
}

fn claimant(membership: &Membership, partition: PartitionId) -> Option<CellId> {
    let mut claims = membership.disputes().filter(|(_, it)| it.is_here && it.partitions.contains(&partition));
    claims.next().map(|(cell, _)| cell)
}

async fn read_board(
    pool: Pool,
    keeper: MemberId,
    searches: bool,
    membership: Rc<RefCell<Membership>>,
    news: Rc<Signal>,
) -> Result<(), PoolError> {
    let (mut stretches, mut start, mut squatters) = (membership.borrow().known_cells(), 0, Vec::new());
    loop {
        if searches {
            let extent = membership.borrow().extent();
            let end = pool.layout().cells.min(extent + JOINING_WINDOW);
            // Read by itself, the window is usually all zeros, which a reply leaves out.
            stretches = Vec::from_iter([start..extent.min(end), start.max(extent)..end]);
            start = end;
        }
        stretches.retain(|stretch| !stretch.is_empty());
        if stretches.is_empty() {
            break;
        }
        let read = try_join_all(stretches.iter().map(|it| board::read(&pool, keeper, it.clone()))).await?;
        let mut membership = membership.borrow_mut();
        for (number, cell) in stretches.drain(..).flatten().zip(read.into_iter().flatten()) {
            membership.observe(number, &cell, now());
            squatters.extend(membership.squatter(number, cell.serial()));
        }
    }
    let has_changed = membership.borrow_mut().conclude();
    if has_changed || !claims(&membership.borrow()).is_empty() {
        news.notify();
    }
    // A beat can defeat this, or the link fail. The next read of this keeper shows that.
    let reclaims = squatters.into_iter().map(|occupant| board::reclaim(&pool, keeper, occupant));
    try_join_all(reclaims.inspect(|_| hooks::probe("control: a cell was reclaimed"))).await.map(drop)
}
