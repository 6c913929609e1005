//! A worker's control loop. All its periodic work falls on one tick, and so shares wake-ups and frames.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_host::{Instant, now, sleep_until, spawn};
use tenure_pool::{Leases, PartitionId};

use crate::board::cell::Marks;
use crate::corrections::Corrections;
use crate::follower::Follower;
use crate::holder::Holder;
use crate::meter::Meter;
use crate::mover::Mover;
use crate::planner::PlannerHandle;
use crate::reach::Witness;
use crate::rounds::Rounds;
use crate::seating::Seating;
use crate::shared::Shared;
use crate::succession::timing::{BEAT, HASTE, LONGEST};
use crate::succession::{Heir, Lateness, Watch};
use crate::view::View;
use crate::worker::State;

/// One plan is usually followed by another, so for this long after one a worker does not idle.
const ALERT: Duration = Duration::from_millis(500);
/// In a larger fleet, a worker that is not alert polls the plan only when it reports.
const SMALL_FLEET: usize = 128;

pub struct ControlLoop<H> {
    shared: Rc<Shared>,
    holder: Rc<H>,
    rounds: Rc<Rounds>,
    mover: Rc<Mover<H>>,
    follower: Follower,
    witness: Witness<H>,
    meter: Meter,
    corrections: Corrections,
    seating: Rc<Seating>,
    /// What the watch was last told.
    followed: Option<(Heir, Rc<View>)>,
    planned_at: Instant,
    /// Of this thread's timers.
    lateness: Lateness,
    keeper_turn: usize,
    is_new: bool,
}

impl<H: Holder> ControlLoop<H> {
    pub fn new(shared: Rc<Shared>, leases: Leases, holder: H, planner: PlannerHandle) -> ControlLoop<H> {
        let (holder, rounds) = (Rc::new(holder), Rounds::new(shared.clone(), leases));
        ControlLoop {
            mover: Mover::new(shared.clone(), holder.clone()),
            follower: Follower::new(shared.clone(), planner),
            witness: Witness::new(shared.clone(), holder.clone()),
            meter: Meter::new(&shared.pool),
            corrections: Corrections::new(shared.clone()),
            seating: Rc::new(Seating::of(&shared.pool)),
            followed: None,
            planned_at: now(),
            lateness: Lateness::default(),
            keeper_turn: 0,
            is_new: true,
            shared,
            holder,
            rounds,
        }
    }

    /// A worker that has left goes on redirecting clients for a while, and needs the plan for that.
    pub async fn run(mut self) {
        spawn(keep_a_cell(self.shared.clone()));
        let shared = self.shared.clone();
        loop {
            let (began, mut alarm) = (now(), pin!(shared.alarm.notified()));
            shared.due.set(began + self.tick(shared.due.get().min(began)));
            loop {
                let (news, plan) = (pin!(shared.news.notified()), pin!(shared.log.changed.notified()));
                match select(select(sleep_until(shared.due.get()), &mut alarm), select(news, plan)).await {
                    Either::Left(_) => break,
                    Either::Right(_) => self.review(),
                }
                // Whatever the news, an idle worker may have to wake up for it.
                let period = if shared.has_news.get() { 2 * HASTE } else { self.period() };
                shared.due.update(|due| due.min((began + period).max(now())));
            }
        }
    }

    /// Returns the time until the next.
    fn tick(&mut self, due: Instant) -> Duration {
        let shared = self.shared.clone();
        self.lateness.note(due, now());
        let is_reporting = self.meter.sample(&shared, &*self.holder, due);
        if is_reporting && !self.seating.is_current(&shared.pool) {
            (self.seating, self.followed) = (Rc::new(Seating::of(&shared.pool)), None);
        }
        if is_reporting {
            self.rounds.judge_members();
        }
        if is_reporting || !self.mover.is_content() {
            self.mover.attend();
        }
        self.review();
        shared.with_watch(|watch| watch.handle_tick(due));

        let period = self.period();
        let grace = 2 * period.saturating_sub(BEAT) + self.lateness.at(now()).max(self.rounds.grace());
        shared.heartbeat.begin_beat(grace, self.meter.is_busy(), self.marks());
        shared.heartbeat.report.borrow_mut().lacks_seats = self.lacks_seats();
        shared.heartbeat.report.borrow_mut().lateness_ms =
            shared.with_watch(|watch| watch.lateness(now())).as_millis() as u16;
        self.witness.attend();
        self.beat(is_reporting);
        if self.is_alert() || is_reporting || shared.log.view().plan.workers.len() <= SMALL_FLEET {
            self.follower.poll();
        }
        self.note_unheard();
        period
    }

    fn is_alert(&self) -> bool {
        self.planned_at.elapsed() < ALERT || self.shared.heartbeat.state() != State::Active
    }

    fn period(&self) -> Duration {
        let period = self.shared.watch.borrow().as_ref().map_or(BEAT, |watch| watch.poll_period(now()));
        if self.is_alert() || self.meter.is_busy() { period.min(BEAT) } else { period }
    }

    /// On the members that the watch names, and on one keeper in turn if there is a report. The planner's beats,
    /// and news, go to every keeper.
    fn beat(&mut self, is_reporting: bool) {
        let (shared, mut keepers) = (&self.shared, self.shared.pool.board_members());
        let mut members = shared.with_watch(|watch| Vec::from_iter(watch.members()));
        self.rounds.keep_leases_on(&members);
        if shared.heartbeat.occupant().is_none() {
            shared.has_news.set(false);
            return;
        }
        if shared.has_news.take() || shared.is_planner() {
            members.extend(keepers);
        } else if is_reporting {
            self.keeper_turn = (self.keeper_turn + 1) % keepers.len();
            keepers.rotate_left(self.keeper_turn);
            // One that is slow or down is tried all the same, and so is the next.
            for keeper in keepers {
                members.push(keeper);
                if !self.rounds.is_beating_on(keeper) && shared.pool.failure(keeper).is_none() {
                    break;
                }
            }
        }
        members.sort_unstable();
        members.dedup();
        members.into_iter().for_each(|member| self.rounds.start(member));
    }

    /// Tells the watch of a new plan, does what it asks, and brings the view up to date.
    fn review(&mut self) {
        let (shared, plan) = (self.shared.clone(), self.shared.log.view());
        let is_leaving = shared.heartbeat.state() == State::Leaving;
        let me = shared.heartbeat.occupant().map(|it| Heir {
            cell: it.cell,
            identity: shared.identity.clone(),
            is_leaving,
        });
        let Some(me) = me else {
            (*shared.watch.borrow_mut(), self.followed) = (None, None);
            return self.corrections.apply(plan, None);
        };
        if !self.followed.as_ref().is_some_and(|(heir, view)| *heir == me && Rc::ptr_eq(view, &plan)) {
            (self.followed, self.planned_at) = (Some((me.clone(), plan.clone())), now());
            match &mut *shared.watch.borrow_mut() {
                Some(watch) => watch.handle_plan(me, plan.clone(), self.seating.clone(), now()),
                none => *none = Some(Watch::new(me, plan.clone(), self.seating.clone(), now())),
            }
            self.note_predecessors(&plan);
            self.follower.note_plan(&plan);
            self.mover.follow(&plan);
        }
        shared.with_watch(|watch| watch.handle_bars(self.holder.bars()));
        let actions = shared.with_watch(|watch| watch.poll_actions(|at| self.mover.local(at), now()));
        actions.into_iter().for_each(|(partition, action)| self.mover.act(partition, action));
        let watch = shared.watch.borrow();
        watch.iter().for_each(|watch| self.rounds.read_seats(watch));
        self.corrections.apply(plan, watch.as_ref());
    }

    /// A node that had bound the address that this one has now bound has ended, though connections succeed again.
    fn note_predecessors(&mut self, plan: &View) {
        if plan.version() > 0 && std::mem::take(&mut self.is_new) && self.holder.has_bound_its_address() {
            let me = &self.shared.identity;
            let earlier = plan.nodes().iter().filter(|node| node.address == me.address && node.id != me.node);
            for worker in earlier.flat_map(|node| &node.workers) {
                self.shared.with_watch(|watch| watch.handle_gone(worker.occupant.cell, now()));
            }
        }
    }

    fn marks(&self) -> Marks {
        let mut marked: Vec<PartitionId> = self.shared.with_watch(|watch| watch.marks().collect());
        let stuck = self.holder.stuck();
        if stuck.is_empty() && !marked.is_empty() {
            let turn = (now() - Instant::default()).div_duration_f64(LONGEST) as usize;
            return Marks::sparing(&marked, &self.holder.held(), turn);
        }
        marked.extend(stuck);
        marked.sort_unstable();
        Marks::of(marked)
    }

    fn lacks_seats(&self) -> bool {
        let (view, me) = (self.shared.log.view(), self.shared.heartbeat.occupant().map(|me| me.cell));
        self.shared.with_watch(|watch| {
            let lost = self.seating.runs.iter().filter(|(_, seats)| watch.is_out_of_reach(seats, now()));
            lost.flat_map(|(run, _)| run.clone()).any(|at| view.plan.placement(at).owner == me)
        })
    }

    /// Those that the plan calls dead. A worker that reaches seats but no keeper hears of nobody's silence.
    fn note_unheard(&self) {
        let (shared, mut unheard) = (&self.shared, Vec::new());
        if shared
            .with_watch(|watch| watch.members_out_of_reach(now()).any(|it| !self.rounds.is_refused_by(it)))
        {
            let plan = shared.log.view();
            let hears_nobody = shared.heartbeat.has_no_keeper() && !shared.heartbeat.has_stopped_landing();
            let is_heard = |address: &String| match hears_nobody {
                true => *address == shared.identity.address,
                false => plan.nodes().iter().any(|node| node.alive && node.address == *address),
            };
            let nodes = plan.nodes().iter().filter(|node| hears_nobody || !node.alive);
            unheard.extend(nodes.map(|node| &node.address).filter(|address| !is_heard(address)).cloned());
        }
        shared.unheard.replace(unheard);
    }
}

async fn keep_a_cell(shared: Rc<Shared>) {
    let heartbeat = &shared.heartbeat;
    while !heartbeat.is_retired() {
        heartbeat.join().await;
        shared.report_now();
        heartbeat.evicted.until(|| heartbeat.occupant().is_none()).await;
    }
}
