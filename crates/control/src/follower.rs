//! Every worker polls the plan, listens for the planner's beat, and stands for election when that stops. The
//! planner resigns if its node's planning thread does not plan.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select, try_join};
use tenure_host::{Instant, hooks, now, random_below, sleep, timeout};
use tenure_pool::{MemberId, PoolError};

use crate::board;
use crate::board::cell::Beat;
use crate::plan::{Election, Plan, Version};
use crate::planner::{PlannerHandle, Vitals};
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
/// The planner resigns after this long without a round of its thread, and [`ROUND_TRIPS`] times its own beats' lateness.
const NO_PLANNING: Duration = Duration::from_secs(2);
const ROUND_TRIPS: u32 = 4;
/// A node that has resigned gives the others this much of a start, with as many round trips.
const ABSTENTION: Duration = Duration::from_secs(1);
/// Several round trips over the slowest links that work.
const SLOWEST_ELECTION: Duration = Duration::from_secs(5);

/// Why the post is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Vacancy {
    NoPlanner,
    /// The planner's cell is free or has a new occupant.
    Departed,
    Silent,
    /// This worker has it, and its node does not plan.
    Neglected,
}

/// The latest election that this worker knows of.
#[derive(Clone, Copy, Default)]
struct LatestElection {
    election: Election,
    known_since: Instant,
    beat: Beat,
    /// If this worker won it: [`Vitals::rounds`], which stands for the beat.
    rounds: u64,
    /// When that beat was first seen, by [`crate::board::heartbeat::Heartbeat::keeper_time`].
    heard_at: Duration,
}

struct Voter {
    shared: Rc<Shared>,
    vitals: Vitals,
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
        let voter = Rc::new(Voter {
            shared,
            vitals: planner.vitals.clone(),
            latest_election,
            is_standing,
            has_read_every_keeper,
        });
        Follower { voter, keepers, planner, summoned_for: Election::default() }
    }

    pub fn poll(&mut self) {
        self.voter.shared.heartbeat.report.borrow_mut().has_failed_to_plan = self.voter.vitals.has_failed();
        self.keepers.visit_next(|keeper| self.voter.clone().visit(keeper));
    }

    /// Sets the node's planning thread to work if this worker has won.
    pub fn note_plan(&mut self, view: &View) {
        let election = view.plan.version.election();
        if self.voter.shared.is_planner() && std::mem::replace(&mut self.summoned_for, election) != election {
            self.planner.summon(election, &self.voter.shared.pool);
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
            let planner = (vacancy != Vacancy::Neglected).then_some(me);
            self.stand(Plan { planner, ..candidacy(&judged.plan, me) }, keeper, vacancy).await;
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
                rounds: self.vitals.rounds(),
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
        let Some(planner) = plan.planner else {
            let abstains = self.vitals.has_failed()
                && self.latest_election(plan).known_since.elapsed() < ABSTENTION + self.slack();
            return Ok((!abstains).then_some(Vacancy::NoPlanner));
        };
        if shared.heartbeat.occupant() == Some(planner) {
            return Ok(self.neglects_post(plan).then_some(Vacancy::Neglected));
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

    fn slack(&self) -> Duration {
        ROUND_TRIPS * self.shared.with_watch(|watch| watch.lateness(now()))
    }

    /// By a clock that runs only while this worker's beats land, so that a pool which stalls is not held against it.
    fn neglects_post(&self, plan: &Plan) -> bool {
        let (mut known, time) = (self.latest_election(plan), self.shared.heartbeat.keeper_time());
        if self.vitals.rounds() != known.rounds {
            (known.rounds, known.heard_at) = (self.vitals.rounds(), time);
            self.latest_election.set(known);
        }
        let is_neglected = time >= known.heard_at + NO_PLANNING + self.slack();
        if is_neglected {
            self.vitals.note_failure();
        }
        is_neglected
    }

    /// Candidates meet on the first keeper that they do not know to be failing, and wait for it unless it lags behind
    /// the others. The winner learns it from the log. A plan that names no planner is a resignation.
    async fn stand(&self, plan: Plan, answering: MemberId, vacancy: Vacancy) {
        let (log, pool) = (&self.shared.log, &self.shared.pool);
        let is_prompt =
            |&keeper: &MemberId| pool.answered_at(keeper).is_some_and(|then| then.elapsed() < SILENCE);
        let keepers = pool.board_members();
        for keeper in keepers.iter().copied().filter(is_prompt).chain([answering]) {
            let attempt = async {
                let cursor = log.catch_up(keeper).await?;
                if log.view().plan.version.term >= plan.version.term
                    || !log.extend(keeper, cursor, &plan).await?
                {
                    hooks::probe("control: lost an election");
                } else if plan.planner.is_some() {
                    if vacancy == Vacancy::Silent {
                        hooks::probe("control: a silent planner was replaced");
                    }
                    let last = log.view().planner().map(|worker| worker.identity.address.clone());
                    tracing::info!(term = plan.version.term, last, cause = ?vacancy, "elected planner");
                } else {
                    hooks::probe("control: a planner resigned");
                    tracing::warn!(
                        "resigned as planner: this node's planning thread is stuck, or cannot reach the pool"
                    );
                }
                log.catch_up(keeper).await
            };
            let lag = async {
                sleep(RETRY_DELAY).await;
                // Of two keepers that hang, neither lags behind the other.
                timeout(SLOWEST_ELECTION, pool.straggler(&keepers, |it| it == keeper)).await
            };
            if let Either::Left((Ok(_), _)) = select(pin!(attempt), pin!(lag)).await {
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
