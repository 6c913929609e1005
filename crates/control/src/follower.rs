//! Every worker polls the plan, listens for the planner's beat, and stands for election when it stops.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, try_join_all};
use tenure_host::{Instant, hooks, now, random_below, timeout};
use tenure_pool::{MemberId, PoolError};

use crate::board::cell::Mark;
use crate::board::silence::{Hearing, fatal_silence};
use crate::control::Shared;
use crate::plan::{Plan, Version};
use crate::ticker::{BEAT, RESPITE, Rota, TICK};
use crate::{CellId, Seat, State, View, Worker, board};

/// How long the workers of a node whose planner has resigned leave the post to others.
const ABSTENTION: Duration = Duration::from_secs(1);

/// One plan is usually followed by another, so for this long a worker polls every tick, not every other. So
/// do the workers that would be first to notice the planner's death.
const ALERT: Duration = Duration::from_millis(500);

/// Polls that the whole fleet may send in a tick. Three memory nodes answer them all, so in a larger fleet
/// each worker polls less often, down to once a beat.
const FLEET_POLLS_A_TICK: usize = 128;
/// With more workers than this, each beat goes to one of those memory nodes, not to all.
const LARGE_FLEET: usize = 256;

/// Once the planner has been silent this long, the other workers of its node are listened to as well. Any
/// that is then as long silent falls with it, since a process usually freezes whole.
const SIBLING_SILENCE: Duration = Duration::from_millis(200);

/// A planner that knows of its election has long since published it everywhere.
const SPREAD_AFTER: Duration = Duration::from_millis(500);
/// About this many workers try in one round of polls, however large the fleet.
const SPREADERS: u64 = 4;

/// Why the post is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Vacancy {
    NoPlanner,
    /// The planner's cell is free or has a new occupant.
    Departed,
    Silent,
    /// Silent for a beat, and a connection to its process has broken.
    Killed,
}

struct Follower {
    shared: Rc<Shared>,
    /// The planner's latest beat, and the ballot that elected it.
    hearing: Cell<Option<(Seat, u32, Hearing)>>,
    /// The other workers of the planner's node, while the planner is late.
    siblings: RefCell<BTreeMap<CellId, Hearing>>,
    last_in_office: Cell<Option<Instant>>,
    /// And since when this worker has known of it.
    latest_term: Cell<(u32, Instant)>,
    standing: Cell<bool>,
}

pub async fn follow(shared: Rc<Shared>) {
    let members = shared.pool.board_members();
    // One member's copy may be old, and nobody should stand for election on the strength of it.
    join_all(members.iter().map(|&member| timeout(RESPITE, shared.log.catch_up(member)))).await;
    suspect_predecessors(&shared);
    let (hearing, siblings, last_in_office, latest_term, standing) = Default::default();
    let follower = Rc::new(Follower {
        shared: shared.clone(),
        hearing,
        siblings,
        last_in_office,
        latest_term,
        standing,
    });
    let mut rota = Rota::new(members);
    let (mut version, mut changed_at) = (0, now());
    // A worker that has left goes on redirecting clients for a while, and needs the plan for that.
    loop {
        rota.visit_next(|member| follower.clone().visit(member));
        let view = shared.log.view();
        if std::mem::replace(&mut version, view.version()) != version {
            changed_at = now();
        }
        let watchful = view
            .planner()
            .is_some_and(|planner| shared.watched(&view).any(|node| node.id == planner.identity.node));
        let alert = changed_at.elapsed() < ALERT;
        let period = if watchful { TICK } else { poll_period(view.plan.workers.len(), alert) };
        // Each follower reads one copy of the planner's cell, so the planner beats on all.
        let is_large = view.plan.workers.len() > LARGE_FLEET || hooks::provoke("control: beat in turns");
        shared.heartbeat.takes_turns.set(is_large && !shared.is_planner());
        drop(view);
        shared.ticker.next(period).await;
    }
}

/// Always divides [`BEAT`].
fn poll_period(workers: usize, alert: bool) -> Duration {
    let ticks = workers.div_ceil(FLEET_POLLS_A_TICK).max(if alert { 1 } else { 2 });
    (TICK * ticks.next_power_of_two() as u32).min(BEAT)
}

/// A node that had this one's address has ended, though connections to it succeed again.
fn suspect_predecessors(shared: &Shared) {
    let address = shared.heartbeat.report.borrow().identity.address.clone();
    for node in
        shared.log.view().nodes().iter().filter(|node| node.address == address && node.id != shared.node)
    {
        shared.suspect(node.id);
    }
}

impl Follower {
    async fn visit(self: Rc<Self>, member: MemberId) -> Result<(), PoolError> {
        let judged = self.shared.log.view().plan.version;
        let (cursor, vacancy) = join(self.shared.log.catch_up(member), self.listen(member)).await;
        let (cursor, view) = (cursor?, self.shared.log.view());
        if self.should_spread(&view.plan, cursor.version) {
            hooks::probe("control: a follower passed on an election");
            self.shared.log.extend(member, cursor, &view.plan).await?;
        }
        if let (Some(vacancy), Some(seat)) = (vacancy?, self.shared.heartbeat.seat())
            && view.plan.version == judged
            && !self.standing.replace(true)
        {
            self.stand(
                candidacy(&view.plan, seat, |worker| self.has_fallen(worker, &view, vacancy)),
                vacancy,
            )
            .await;
            self.standing.set(false);
        }
        Ok(())
    }

    /// An election may land on one member after its winner has lost sight of that member. The winner then beats
    /// but never plans, until somebody copies the result to a member that it does read.
    fn should_spread(&self, plan: &Plan, copy: Version) -> bool {
        let (term, known_since) = self.latest_term.get();
        if term != plan.version.term {
            self.latest_term.set((plan.version.term, now()));
            return false;
        }
        copy.term < term
            && known_since.elapsed() > SPREAD_AFTER
            && random_below(plan.workers.len().max(1) as u64) < SPREADERS
    }

    async fn listen(&self, member: MemberId) -> Result<Option<Vacancy>, PoolError> {
        let (view, heartbeat) = (self.shared.log.view(), &self.shared.heartbeat);
        let Some(planner) = view.plan.planner else {
            let abstaining = self.last_in_office.get().is_some_and(|then| then.elapsed() < ABSTENTION);
            return Ok((!abstaining).then_some(Vacancy::NoPlanner));
        };
        if view.planner().is_some_and(|worker| worker.identity.node == self.shared.node) {
            self.last_in_office.set(Some(now()));
        }
        if heartbeat.seat() == Some(planner) {
            return Ok(None);
        }
        let ballot = view.plan.version.ballot;
        let latest = || match self.hearing.get() {
            Some((seat, elected_by, hearing)) if (seat, elected_by) == (planner, ballot) => hearing,
            _ => Hearing::new(Mark::default(), heartbeat.time()),
        };
        let suspected = view.planner().is_some_and(|worker| self.shared.suspects(worker.identity.node));
        let limit = fatal_silence(suspected, latest().is_strained(heartbeat.time()));
        let witnessed = heartbeat.witness(member, latest().silence_until(heartbeat.time()) >= limit).await;
        let mark = board::read_one(&self.shared.pool, member, planner.cell).await?.mark();
        if mark.generation > planner.generation {
            return Ok(Some(Vacancy::Departed));
        }
        let mut hearing = latest();
        // A damaged cell counts its occupants afresh, so a lesser generation may be a newcomer's, and beating.
        if mark.generation == planner.generation {
            hearing.observe(mark, heartbeat.time());
        }
        self.hearing.set(Some((planner, ballot, hearing)));
        if hearing.silence_until(heartbeat.time()) < SIBLING_SILENCE {
            self.siblings.borrow_mut().clear();
        } else if let Some(node) = view.planner().and_then(|worker| view.node(worker.identity.node)) {
            let cells =
                node.workers.iter().map(|worker| worker.seat.cell).filter(|&cell| cell != planner.cell);
            try_join_all(cells.map(|cell| self.listen_to_sibling(member, cell))).await?;
        }
        let cause = if suspected { Vacancy::Killed } else { Vacancy::Silent };
        Ok((hearing.silence_until(witnessed) >= limit).then_some(cause))
    }

    async fn listen_to_sibling(&self, member: MemberId, cell: CellId) -> Result<(), PoolError> {
        let mark = board::read_one(&self.shared.pool, member, cell).await?.mark();
        let time = self.shared.heartbeat.time();
        self.siblings.borrow_mut().entry(cell).or_insert(Hearing::new(mark, time)).observe(mark, time);
        Ok(())
    }

    fn has_fallen(&self, worker: &Worker, view: &View, vacancy: Vacancy) -> bool {
        let Some(planner) = view.planner().filter(|planner| planner.identity.node == worker.identity.node)
        else {
            return false;
        };
        let silent =
            |hearing: &Hearing| hearing.silence_until(self.shared.heartbeat.time()) >= SIBLING_SILENCE;
        match vacancy {
            Vacancy::Killed => true,
            Vacancy::Silent => {
                worker.seat == planner.seat
                    || self.siblings.borrow().get(&worker.seat.cell).is_some_and(silent)
            }
            Vacancy::NoPlanner | Vacancy::Departed => false,
        }
    }

    /// Candidates meet on the first member that answers. The winner learns it from the log, like everyone.
    async fn stand(&self, plan: Plan, vacancy: Vacancy) {
        let log = &self.shared.log;
        for member in self.shared.pool.board_members() {
            let attempt = async {
                let cursor = log.catch_up(member).await?;
                if log.view().plan.version.term < plan.version.term
                    && log.extend(member, cursor, &plan).await?
                {
                    let last = log.view().planner().map(|worker| worker.identity.address.clone());
                    tracing::info!(term = plan.version.term, last, cause = ?vacancy, "elected planner");
                } else {
                    hooks::probe("control: lost an election");
                }
                log.catch_up(member).await
            };
            if let Some(Ok(_)) = timeout(BEAT, attempt).await {
                return;
            }
        }
    }
}

/// The first plan of a new term. It carries the verdict on the old planner, so that its partitions need not
/// wait for the new one to count the same silence again.
fn candidacy(old: &Plan, seat: Seat, has_fallen: impl Fn(&Worker) -> bool) -> Plan {
    let mut plan = old.clone();
    for worker in Rc::make_mut(&mut plan.workers).values_mut().filter(|worker| has_fallen(worker)) {
        Rc::make_mut(worker).state = State::Dead;
    }
    plan.planner = Some(seat);
    plan.version = Version {
        term: old.version.term + 1,
        ballot: random_below(1 << 32) as u32,
        // A jump, so that no number is shared with a rival's plan or one that was never published.
        sequence: old.version.sequence + (1 << 16) + random_below(1 << 16),
    };
    plan
}

#[cfg(test)]
mod elections;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_fleet_polls_less_often_down_to_once_a_beat() {
        let periods =
            |alert| [24, 128, 256, 384, 16_384].map(|workers| poll_period(workers, alert).as_millis());
        assert_eq!(periods(true), [25, 25, 50, 100, 100]);
        assert_eq!(periods(false), [50, 50, 50, 100, 100]);
    }
}
