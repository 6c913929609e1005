//! Every worker polls the plan, listens for the planner's beat, and stands for election when that stops.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join};
use tenure_host::{Instant, hooks, now, random_below, timeout};
use tenure_pool::{MemberId, PoolError};

use crate::board;
use crate::board::cell::Beat;
use crate::plan::{Election, Plan, Version};
use crate::planner::PlannerHandle;
use crate::rotation::{RETRY_DELAY, Rotation};
use crate::shared::Shared;
use crate::view::View;
use crate::worker::Occupant;

/// The planner's own heirs stand as soon as they find it silent. Everyone else waits this long.
const SILENCE: Duration = Duration::from_millis(500);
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
}

/// The latest election that this worker knows of.
#[derive(Clone, Copy, Default)]
struct LatestElection {
    election: Election,
    known_since: Instant,
    beat: Beat,
    /// When that beat was first seen, by [`crate::board::heartbeat::Heartbeat::keeper_time`].
    heard_at: Duration,
}

struct Voter {
    shared: Rc<Shared>,
    latest_election: Cell<LatestElection>,
    is_standing: Cell<bool>,
    has_read_every_keeper: Cell<bool>,
}

pub struct Follower {
    voter: Rc<Voter>,
    keepers: Rotation,
    planner: PlannerHandle,
    summoned_for: Election,
}

impl Follower {
    pub fn new(shared: Rc<Shared>, planner: PlannerHandle) -> Follower {
        let (keepers, (latest_election, is_standing, has_read_every_keeper)) =
            (Rotation::new(shared.pool.clone()), Default::default());
        let voter = Rc::new(Voter { shared, latest_election, is_standing, has_read_every_keeper });
        Follower { voter, keepers, planner, summoned_for: Election::default() }
    }

    pub fn poll(&mut self) {
        self.keepers.visit_next(|keeper| self.voter.clone().visit(keeper));
    }

    /// Sets the node's planning thread to work if this worker has won.
    pub fn note_plan(&mut self, view: &View) {
        let election = view.plan.version.election();
        if self.voter.shared.is_planner() && std::mem::replace(&mut self.summoned_for, election) != election {
            self.planner.summon(election);
        }
    }
}

impl Voter {
    async fn visit(self: Rc<Self>, keeper: MemberId) -> Result<(), PoolError> {
        let (log, judged) = (&self.shared.log, self.shared.log.view());
        let (_, vacancy) = try_join(self.read_plan(keeper), self.listen(keeper, &judged.plan)).await?;
        // One keeper's copy may be old, and nobody should stand for election on the strength of it.
        if vacancy.is_some() && !self.has_read_every_keeper.get() {
            let keepers = self.shared.pool.board_members().into_iter();
            join_all(keepers.map(|keeper| timeout(RETRY_DELAY, log.catch_up(keeper)))).await;
            self.has_read_every_keeper.set(true);
        }
        if let (Some(vacancy), Some(me)) = (vacancy, self.shared.heartbeat.occupant())
            && log.view().plan.version == judged.plan.version
            && !self.is_standing.replace(true)
        {
            self.stand(candidacy(&judged.plan, me), keeper, vacancy).await;
            self.is_standing.set(false);
        }
        Ok(())
    }

    fn latest_election(&self, plan: &Plan) -> LatestElection {
        let election = plan.version.election();
        if election > self.latest_election.get().election {
            let heard_at = self.shared.heartbeat.keeper_time();
            self.latest_election.set(LatestElection {
                election,
                known_since: now(),
                beat: Beat::default(),
                heard_at,
            });
        }
        self.latest_election.get()
    }

    /// An election may land on one keeper after its winner has lost sight of that one. The winner then beats but
    /// never plans, until somebody copies the result to a keeper that it does read.
    async fn read_plan(&self, keeper: MemberId) -> Result<(), PoolError> {
        let cursor = self.shared.log.catch_up(keeper).await?;
        let plan = &self.shared.log.view().plan;
        if cursor.version.election() < plan.version.election()
            && self.latest_election(plan).known_since.elapsed() > SPREAD_AFTER
            && random_below(plan.workers.len().max(1) as u64) < SPREADERS
        {
            hooks::probe("control: a follower passed on an election");
            self.shared.log.extend(keeper, cursor, plan).await?;
        }
        Ok(())
    }

    async fn listen(&self, keeper: MemberId, plan: &Plan) -> Result<Option<Vacancy>, PoolError> {
        let (shared, asked_at) = (&self.shared, self.shared.heartbeat.keeper_time());
        let Some(planner) = plan.planner else { return Ok(Some(Vacancy::NoPlanner)) };
        if shared.heartbeat.occupant() == Some(planner) {
            return Ok(None);
        }
        let beat = board::read_beat(&shared.pool, keeper, planner.cell).await?;
        let (known, heard_at) = (self.latest_election(plan), shared.heartbeat.keeper_time());
        if beat.serial.generation > planner.generation {
            return Ok(Some(Vacancy::Departed));
        }
        // A damaged cell counts its occupants afresh, so a lesser generation may be a newcomer's, and beating.
        if beat.serial.generation == planner.generation && beat.serial > known.beat.serial {
            if known.election == plan.version.election() {
                self.latest_election.set(LatestElection { beat, heard_at, ..known });
            }
            return Ok(None);
        }
        let is_silent = shared.with_watch(|watch| watch.is_silent(planner.cell, now()))
            || asked_at
                >= known.heard_at + SILENCE + known.beat.grace + shared.with_watch(|it| it.lateness(now()));
        Ok(is_silent.then_some(Vacancy::Silent))
    }

    /// Candidates meet on the first keeper that they do not know to be failing. The winner learns it from the log.
    async fn stand(&self, plan: Plan, answering: MemberId, vacancy: Vacancy) {
        let (log, pool) = (&self.shared.log, &self.shared.pool);
        let is_prompt =
            |&keeper: &MemberId| pool.answered_at(keeper).is_some_and(|then| then.elapsed() < SILENCE);
        for keeper in pool.board_members().into_iter().filter(is_prompt).chain([answering]) {
            let attempt = async {
                let cursor = log.catch_up(keeper).await?;
                if log.view().plan.version.term < plan.version.term
                    && log.extend(keeper, cursor, &plan).await?
                {
                    let last = log.view().planner().map(|worker| worker.identity.address.clone());
                    tracing::info!(term = plan.version.term, last, cause = ?vacancy, "elected planner");
                } else {
                    hooks::probe("control: lost an election");
                }
                log.catch_up(keeper).await
            };
            if let Some(Ok(_)) = timeout(RETRY_DELAY, attempt).await {
                return;
            }
        }
    }
}

/// The first plan of a new term.
pub fn candidacy(old: &Plan, planner: Occupant) -> Plan {
    let version = Version {
        term: old.version.term + 1,
        ballot: random_below(1 << 32) as u32,
        // A jump, so that no number is shared with a rival's plan or one that was never published.
        sequence: old.version.sequence + (1 << 16) + random_below(1 << 16),
    };
    Plan { version, planner: Some(planner), ..old.clone() }
}
