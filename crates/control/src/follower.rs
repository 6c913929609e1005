//! Every worker polls the plan, listens for the planner's beat, and stands for election when it stops.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, select_ok, try_join, try_join_all};
use tenure_host::{Instant, hooks, now, random_below, sleep, timeout};
use tenure_pool::{MemberId, PoolError};

use crate::board::cell::Mark;
use crate::board::heartbeat::Audience;
use crate::board::outposts::Outposts;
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

/// Once the planner's beat has not shown at its outpost for this long, a worker beats and listens on the keepers.
const OUTPOST_DOUBTED: Duration = Duration::from_millis(300);
/// After this long it reads the plan there too. That costs them far more, and an election is over sooner.
const OUTPOST_ABANDONED: Duration = Duration::from_secs(1);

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
    /// Its term and ballot, and since when this worker has known of it.
    latest_election: Cell<((u32, u32), Instant)>,
    standing: Cell<bool>,
    has_read_every_keeper: Cell<bool>,
    /// The planner's latest beat at this worker's outpost, and when one was last seen to follow another.
    outpost_mark: Cell<Mark>,
    outpost_heard_at: Cell<Option<Instant>>,
}

pub async fn follow(shared: Rc<Shared>) {
    read_first_plan(&shared).await;
    suspect_predecessors(&shared);
    let follower = Rc::new(Follower {
        shared: shared.clone(),
        hearing: Cell::default(),
        siblings: RefCell::default(),
        last_in_office: Cell::default(),
        latest_election: Cell::default(),
        standing: Cell::default(),
        has_read_every_keeper: Cell::default(),
        outpost_mark: Cell::default(),
        outpost_heard_at: Cell::default(),
    });
    let (outposts, mut keepers) = (Outposts::of(&shared.pool), Rota::new(shared.pool.board_members()));
    let (mut cell, mut outpost, mut seated_at) = (None, Rota::new(Vec::new()), now());
    let (mut version, mut changed_at) = (0, now());
    // A worker that has left goes on redirecting clients for a while, and needs the plan for that.
    loop {
        if let Some(seat) = shared.heartbeat.seat().filter(|seat| Some(seat.cell) != cell) {
            (cell, seated_at) = (Some(seat.cell), now());
            outpost = Rota::new(Vec::from_iter(outposts.member(seat.cell)));
            follower.outpost_heard_at.set(None);
        }
        let view = shared.log.view();
        if std::mem::replace(&mut version, view.version()) != version {
            changed_at = now();
        }
        let watchful = view
            .planner()
            .is_some_and(|planner| shared.watched(&view).any(|node| node.id == planner.identity.node));
        drop(view);
        // Each follower reads one copy of the planner's cell, so the planner beats on all.
        let is_central =
            watchful || shared.is_planner() || cell.is_some_and(|cell| outposts.is_in_first_block(cell));
        let heard_at = follower.outpost_heard_at.get();
        let audience = match heard_at {
            _ if is_central => Audience::EveryKeeper,
            Some(heard_at) if heard_at.elapsed() < OUTPOST_DOUBTED => Audience::Outpost,
            _ => Audience::KeepersInTurn,
        };
        shared.heartbeat.audience.set(audience);
        outpost.visit_next(|member| follower.clone().visit_outpost(member));
        if audience == Audience::Outpost {
            follower.hearing.set(None);
        } else {
            let reads_plan = is_central
                || cell.is_some_and(|cell| outposts.member(cell).is_none())
                || heard_at.unwrap_or(seated_at).elapsed() >= OUTPOST_ABANDONED;
            keepers.visit_next(|member| follower.clone().visit(member, reads_plan));
        }
        let ticks = if changed_at.elapsed() < ALERT { 1 } else { 2 };
        let period = match cell {
            _ if watchful => TICK,
            Some(_) if !is_central => TICK * 2 * ticks,
            _ => TICK * ticks,
        };
        shared.ticker.next(period).await;
    }
}

/// From one keeper, or from the next as well if it is slow. A crowd of joiners spreads over them.
async fn read_first_plan(shared: &Shared) {
    let mut members = shared.pool.board_members();
    let first = random_below(members.len() as u64) as usize;
    members.rotate_left(first);
    let read = |(turn, member)| {
        Box::pin(async move {
            sleep(RESPITE * turn).await;
            shared.log.catch_up(member).await
        })
    };
    timeout(RESPITE * members.len() as u32, select_ok((0..).zip(members).map(read))).await;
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
    async fn visit_outpost(self: Rc<Self>, member: MemberId) -> Result<(), PoolError> {
        let planner = self.shared.log.view().plan.planner;
        let cell = board::read_one(&self.shared.pool, member, planner.map_or(0, |seat| seat.cell));
        let mark = try_join(self.read_plan(member), cell).await?.1.mark();
        let last = self.outpost_mark.replace(mark);
        if planner.is_some_and(|seat| [last.generation, mark.generation] == [seat.generation; 2])
            && mark > last
        {
            hooks::probe("control: the planner was heard at an outpost");
            self.outpost_heard_at.set(Some(now()));
        }
        Ok(())
    }

    async fn visit(self: Rc<Self>, member: MemberId, reads_plan: bool) -> Result<(), PoolError> {
        let (log, judged) = (&self.shared.log, self.shared.log.view().plan.version);
        let read = async { if reads_plan { self.read_plan(member).await } else { Ok(()) } };
        let (read, vacancy) = join(read, self.listen(member)).await;
        let vacancy = read.and(vacancy)?;
        // One member's copy may be old, and nobody should stand for election on the strength of it.
        if vacancy.is_some() && !self.has_read_every_keeper.get() {
            let keepers = self.shared.pool.board_members().into_iter();
            join_all(keepers.map(|keeper| timeout(RESPITE, log.catch_up(keeper)))).await;
            self.has_read_every_keeper.set(true);
        }
        let view = log.view();
        if let (Some(vacancy), Some(seat)) = (vacancy, self.shared.heartbeat.seat())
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

    async fn read_plan(&self, member: MemberId) -> Result<(), PoolError> {
        let cursor = self.shared.log.catch_up(member).await?;
        let view = self.shared.log.view();
        if self.should_spread(&view.plan, cursor.version) {
            hooks::probe("control: a follower passed on an election");
            self.shared.log.extend(member, cursor, &view.plan).await?;
        }
        Ok(())
    }

    /// An election may land on one member after its winner has lost sight of that member, or has settled at an
    /// outpost under a rival of the same term. The winner then beats but never plans, until somebody copies the
    /// result to a member that it does read.
    fn should_spread(&self, plan: &Plan, copy: Version) -> bool {
        let election = |version: Version| (version.term, version.ballot);
        let (latest, known_since) = self.latest_election.get();
        if latest != election(plan.version) {
            self.latest_election.set((election(plan.version), now()));
            return false;
        }
        election(copy) < latest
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
