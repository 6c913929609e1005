//! Every worker polls the plan, listens for the planner's beat, and stands for election when it stops or stalls.

mod detour;
mod outpost;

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
use detour::Detours;
use outpost::{Pulse, Trust};

/// How long the workers of a node whose planner has resigned leave the post to others.
const ABSTENTION: Duration = Duration::from_secs(1);
/// How long a worker that stalls leaves a vacant post to those that do not.
const DEFERENCE: Duration = Duration::from_millis(300);

/// One plan is usually followed by another, so for this long a worker polls every tick, not every other. So
/// do the workers that would be first to notice the planner's death.
const ALERT: Duration = Duration::from_millis(500);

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
    /// The planner's links to a member keep stalling, and this worker's do not.
    Stalling,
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
    planner_known_at: Cell<Instant>,
    standing: Cell<bool>,
    has_read_every_keeper: Cell<bool>,
    trust: Trust,
}

/// How closely a worker follows the planner.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rank {
    /// Its node would be among the first to notice the planner's death.
    Watchful,
    /// It is the planner, or in the board's first block.
    Central,
    Outlying,
    Unseated,
}

pub async fn follow(shared: Rc<Shared>) {
    read_first_plan(&shared).await;
    suspect_predecessors(&shared);
    let follower = Rc::new(Follower::new(shared.clone()));
    let mut keepers = Rota::new(shared.pool.board_members());
    let (mut cell, mut outpost, mut visits) = (None, None, Rota::new(Vec::new()));
    let mut detours = Detours::new(&shared);
    let (mut version, mut changed_at) = (0, now());
    // A worker that has left goes on redirecting clients for a while, and needs the plan for that.
    loop {
        if let Some(seat) = shared.heartbeat.seat().filter(|seat| Some(seat.cell) != cell) {
            (cell, outpost) = (Some(seat.cell), Outposts::of(&shared.pool).member(seat.cell));
            visits = Rota::new(Vec::from_iter(outpost));
            follower.trust.begin();
        }
        let latest = shared.log.view().version();
        if std::mem::replace(&mut version, latest) != latest {
            changed_at = now();
        }
        let rank = follower.rank(cell);
        if !shared.heartbeat.has_no_keeper() {
            visits.visit_next(|member| follower.clone().visit_outpost(member));
        }
        detours.take_if_overdue(&shared);
        follower.attend_keepers(&mut keepers, rank, outpost);
        shared.ticker.next(rank.period(changed_at.elapsed() < ALERT)).await;
    }
}

impl Rank {
    fn period(self, is_alert: bool) -> Duration {
        let usual = if is_alert { TICK } else { 2 * TICK };
        match self {
            Rank::Watchful => TICK,
            Rank::Central | Rank::Unseated => usual,
            Rank::Outlying => 2 * usual,
        }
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
    fn new(shared: Rc<Shared>) -> Follower {
        Follower {
            shared,
            hearing: Cell::default(),
            siblings: RefCell::default(),
            last_in_office: Cell::default(),
            latest_election: Cell::default(),
            planner_known_at: Cell::default(),
            standing: Cell::default(),
            has_read_every_keeper: Cell::default(),
            trust: Trust::default(),
        }
    }

    fn rank(&self, cell: Option<CellId>) -> Rank {
        let (shared, view) = (&self.shared, self.shared.log.view());
        let is_watched =
            |planner: &Worker| shared.watched(&view).any(|node| node.id == planner.identity.node);
        match cell {
            _ if view.planner().is_some_and(is_watched) => Rank::Watchful,
            Some(cell) if shared.is_planner() || Outposts::of(&shared.pool).is_in_first_block(cell) => {
                Rank::Central
            }
            Some(_) => Rank::Outlying,
            None => Rank::Unseated,
        }
    }

    /// Tells the heartbeat where to beat, and asks of the next keeper what the outpost cannot tell.
    fn attend_keepers(self: &Rc<Self>, keepers: &mut Rota, rank: Rank, outpost: Option<MemberId>) {
        let heartbeat = &self.shared.heartbeat;
        let is_rivals = outpost.is_some_and(|outpost| self.shared.log.is_rivals(outpost));
        // Each follower reads one copy of the planner's cell, so the planner beats on all.
        let audience = match rank {
            Rank::Watchful | Rank::Central => Audience::EveryKeeper,
            _ if !is_rivals && self.trust.review() && !self.overrules(Duration::ZERO) => Audience::Outpost,
            _ => Audience::KeepersInTurn,
        };
        heartbeat.audience.set(audience);
        heartbeat.rivals_outposts.replace(self.shared.log.rivals_outposts());
        if audience == Audience::Outpost {
            self.hearing.set(None);
            if self.trust.needs_confirming() {
                keepers.visit_next(|keeper| self.clone().confirm(keeper));
            }
        } else {
            let has_no_outpost = rank == Rank::Outlying && outpost.is_none();
            let reads_plan =
                audience == Audience::EveryKeeper || has_no_outpost || is_rivals || self.trust.is_abandoned();
            keepers.visit_next(|keeper| self.clone().visit(keeper, reads_plan));
        }
    }

    async fn visit_outpost(self: Rc<Self>, member: MemberId) -> Result<(), PoolError> {
        if try_join(self.read_plan(member), self.feel(&self.trust.at_outpost, member)).await?.1 {
            hooks::probe("control: the planner was heard at an outpost");
        }
        Ok(())
    }

    async fn confirm(self: Rc<Self>, keeper: MemberId) -> Result<(), PoolError> {
        self.feel(&self.trust.on_keepers, keeper).await.map(drop)
    }

    async fn feel(&self, pulse: &Pulse, member: MemberId) -> Result<bool, PoolError> {
        let Some(planner) = self.shared.log.view().plan.planner else { return Ok(false) };
        Ok(pulse.observe(planner, self.read_planners_mark(member, planner).await?))
    }

    async fn read_planners_mark(&self, member: MemberId, planner: Seat) -> Result<Mark, PoolError> {
        let cell = board::read_one(&self.shared.pool, member, planner.cell).await?;
        if let Some(report) = cell.report().filter(|_| !self.shared.is_planner()) {
            self.shared.counts_pool_work.set(report.effort.counts_pool_work);
            self.shared.second_opinion.note_planners_report(
                cell.mark(),
                report,
                &self.shared.heartbeat.report.borrow().identity,
            );
        }
        self.planner_known_at.set(now());
        Ok(cell.mark())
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
        let (latest, known_since) = self.latest_election.get();
        if latest != plan.version.election() {
            self.latest_election.set((plan.version.election(), now()));
            return false;
        }
        copy.election() < latest
            && known_since.elapsed() > SPREAD_AFTER
            && random_below(plan.workers.len().max(1) as u64) < SPREADERS
    }

    async fn listen(&self, member: MemberId) -> Result<Option<Vacancy>, PoolError> {
        let (view, heartbeat) = (self.shared.log.view(), &self.shared.heartbeat);
        let Some(planner) = view.plan.planner else {
            let abstaining = self.last_in_office.get().is_some_and(|then| then.elapsed() < ABSTENTION);
            let defers =
                heartbeat.report.borrow().has_stalls() && self.planner_known_at.get().elapsed() < DEFERENCE;
            return Ok((!abstaining && !defers).then_some(Vacancy::NoPlanner));
        };
        self.planner_known_at.set(now());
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
        let mark = self.read_planners_mark(member, planner).await?;
        if mark.generation > planner.generation {
            return Ok(Some(Vacancy::Departed));
        }
        self.trust.on_keepers.observe(planner, mark);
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
        let silence = hearing.silence_until(witnessed);
        if silence >= limit {
            return Ok(Some(cause));
        }
        let vacancy = self.overrules(silence).then_some(Vacancy::Stalling);
        Ok(vacancy.inspect(|_| hooks::probe("control: a planner that stalled was overruled")))
    }

    fn overrules(&self, silence: Duration) -> bool {
        self.shared.second_opinion.overrules(&self.shared.heartbeat.report.borrow(), silence)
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
            Vacancy::NoPlanner | Vacancy::Departed | Vacancy::Stalling => false,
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
