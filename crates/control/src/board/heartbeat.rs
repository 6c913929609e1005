//! This worker's cell: claiming one, beating it, and giving it up.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{Instant, Signal, hooks, now, sleep, timeout};
use tenure_pool::{Leases, MemberId, Pool, PoolError};

use super::cell::{Beat, BoardCell, Marks, Serial};
use super::report::Report;
use crate::board;
use crate::rotation::RETRY_DELAY;
use crate::succession::timing::{IDLE_BEAT, LONGEST, OUT_OF_REACH};
use crate::worker::{Occupant, State};

/// How long a worker that is leaving waits for its cell to be freed. Else the planner frees it.
const FAREWELL: Duration = Duration::from_secs(2);

pub struct Heartbeat {
    pool: Pool,
    leases: Leases,
    occupant: Cell<Option<Occupant>>,
    /// What the next beat will say, but for its generation.
    beat: Cell<Beat>,
    pub report: RefCell<Report>,
    /// What this worker last wrote on each member.
    written: RefCell<BTreeMap<MemberId, BoardCell>>,
    /// What a later occupant of the cell last wrote on a member that is no keeper, and when that was first seen.
    rivals: RefCell<BTreeMap<MemberId, (Serial, Instant)>>,
    /// Notified when the cell turns out to be another's.
    pub evicted: Signal,
    retired: Cell<bool>,
    landed_at: Cell<Option<Instant>>,
    landed_on_keeper_at: Cell<Option<Instant>>,
    keeper_time: Cell<Duration>,
    /// By member, when the oldest beat was begun that has not landed.
    owed_since: RefCell<BTreeMap<MemberId, Instant>>,
}

impl Heartbeat {
    pub fn new(pool: Pool, leases: Leases, report: Report) -> Heartbeat {
        let serial = Serial { generation: 0, count: hooks::first_count("beats").into() };
        Heartbeat {
            pool,
            leases,
            occupant: Cell::default(),
            beat: Cell::new(Beat { serial, ..Beat::default() }),
            report: RefCell::new(report),
            written: RefCell::default(),
            rivals: RefCell::default(),
            evicted: Signal::default(),
            retired: Cell::default(),
            landed_at: Cell::default(),
            landed_on_keeper_at: Cell::default(),
            keeper_time: Cell::default(),
            owed_since: RefCell::default(),
        }
    }

    pub fn occupant(&self) -> Option<Occupant> {
        self.occupant.get()
    }

    pub fn state(&self) -> State {
        self.report.borrow().state
    }

    pub fn is_retired(&self) -> bool {
        self.retired.get()
    }

    /// A clock that runs only while this worker's beats land on a keeper.
    pub fn keeper_time(&self) -> Duration {
        self.keeper_time.get()
    }

    pub fn has_stopped_landing(&self) -> bool {
        self.landed_at.get().is_some_and(|then| then.elapsed() >= OUT_OF_REACH)
    }

    pub fn has_no_keeper(&self) -> bool {
        self.landed_on_keeper_at.get().is_some_and(|then| then.elapsed() >= OUT_OF_REACH)
    }

    /// S315: at most one side of a split reaches most keepers.
    pub fn lacks_most_keepers(&self) -> bool {
        let (keepers, owed_since) = (self.pool.board_members(), self.owed_since.borrow());
        let missed =
            keepers.iter().filter(|it| owed_since.get(it).is_some_and(|at| at.elapsed() >= OUT_OF_REACH));
        2 * missed.count() >= keepers.len()
    }

    /// At each tick. A beat has one count on all members, so that a large pool uses up no more than a small one.
    pub fn begin_beat(&self, grace: Duration, is_busy: bool, marks: Marks) {
        let serial = Serial { generation: 0, count: self.beat.get().serial.count + 1 };
        self.beat.set(Beat { serial, grace, is_busy, marks });
    }

    /// Frees the cell and stops for good.
    pub async fn retire(&self) {
        self.retired.set(true);
        let Some(occupant) = self.occupant.take() else { return };
        let vacate = |member| async move {
            // A beat that is still in flight can beat the first attempt.
            board::reclaim(&self.pool, member, occupant).await?;
            board::reclaim(&self.pool, member, occupant).await
        };
        timeout(FAREWELL, join_all(self.pool.board_members().into_iter().map(vacate))).await;
    }

    /// Tries once to get a cell.
    pub async fn join(&self) {
        let report = Report { level: self.pool.level(), ..self.report.borrow().clone() };
        match board::claim(&self.pool, &report).await {
            Ok(Some(_)) if self.retired.get() => {}
            Ok(Some(occupant)) => {
                tracing::info!(cell = occupant.cell, node = %report.identity.node, "joined the board");
                self.leases.set_cell(occupant.cell);
                self.occupant.set(Some(occupant));
            }
            Ok(None) => {
                tracing::warn!(cells = self.pool.layout().cells, "waiting for a cell: the board is full");
                // After a failure, the next claim says what is wrong.
                if !board::clear_if_abandoned(&self.pool, LONGEST).await.is_ok_and(|is_cleared| is_cleared) {
                    sleep(LONGEST).await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "waiting for a memory node that keeps the board");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// One call at a time for each member. False if the beat did not land.
    pub async fn beat_on(&self, member: MemberId) -> Result<bool, PoolError> {
        let Some(occupant) = self.occupant.get() else { return Ok(false) };
        self.owed_since.borrow_mut().entry(member).or_insert_with(now);
        let written = self.written.borrow_mut().remove(&member);
        let old = match written.filter(|old| old.serial().generation == occupant.generation) {
            Some(old) => old,
            None => board::read_one(&self.pool, member, occupant.cell).await?,
        };
        let is_keeper = self.pool.board_members().contains(&member);
        if self.occupant.get() != Some(occupant)
            || old.serial().generation > occupant.generation && self.yields(member, is_keeper, &old)
        {
            return Ok(false);
        }
        let mut beat = self.beat.get();
        beat.serial.generation = occupant.generation;
        self.report.borrow_mut().level = self.pool.level();
        let new = match &*self.report.borrow() {
            report if is_keeper => BoardCell::occupied(beat, report),
            report => BoardCell::occupied(
                beat,
                &Report { level: report.level, state: report.state, ..Report::new(report.identity.clone()) },
            ),
        };
        if !board::replace(&self.pool, member, occupant.cell, &old, &new).await? {
            return Ok(false);
        }
        self.written.borrow_mut().insert(member, new);
        self.owed_since.borrow_mut().remove(&member);
        self.landed_at.set(Some(now()));
        if is_keeper && let Some(last) = self.landed_on_keeper_at.replace(Some(now())) {
            self.keeper_time.update(|time| time + last.elapsed().min(IDLE_BEAT));
        }
        Ok(true)
    }

    /// The keepers decide whose a cell is. Elsewhere a later occupant, which can only be across a split, keeps the
    /// cell for as long as it beats there.
    fn yields(&self, member: MemberId, is_keeper: bool, later: &BoardCell) -> bool {
        if is_keeper {
            hooks::probe("control: evicted from the board");
            let cell = self.occupant.take().map(|occupant| occupant.cell);
            tracing::warn!(cell, "this worker lost its cell, as if dead or to a rival; joining again");
            self.evicted.notify();
            return true;
        }
        let mut rivals = self.rivals.borrow_mut();
        let seen = rivals.entry(member).or_insert((later.serial(), now()));
        if seen.0 != later.serial() {
            *seen = (later.serial(), now());
        }
        seen.1.elapsed() < LONGEST
    }
}
