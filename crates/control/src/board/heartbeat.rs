//! This worker's cell: claiming one, beating it, and giving it up.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{Instant, Signal, hooks, now, sleep, spawn, timeout};
use tenure_pool::{Leases, MemberId, Pool, PoolError};

use super::cell::{BoardCell, Mark};
use super::silence::{BeatClock, BeatTime, FATAL_SILENCE};
use crate::ticker::{BEAT, RESPITE, TICK, Ticker};
use crate::{CellId, Report, Seat, State, board};

/// How long a worker that is leaving waits for its cell to be freed. Else the planner frees it.
const FAREWELL: Duration = Duration::from_secs(2);

/// The latest beat that a member has accepted from this worker.
#[derive(Clone, Copy, Default)]
struct Landing {
    beat: u32,
    sent: BeatTime,
}

pub struct Heartbeat {
    pool: Pool,
    seat: Cell<Option<Seat>>,
    /// What the next beat will say.
    pub report: RefCell<Report>,
    beat: Cell<u32>,
    /// The members that are owed no beat, longest waiting first.
    resting: RefCell<VecDeque<MemberId>>,
    /// Whether a routine beat goes to only one member. Whoever judges this worker must then read them all.
    pub takes_turns: Cell<bool>,
    retired: Cell<bool>,
    clock: Cell<BeatClock>,
    landings: RefCell<BTreeMap<MemberId, Landing>>,
    landed_at: Cell<Option<Instant>>,
    /// Notified when a beat is due or has landed, and when the seat changes.
    progress: Signal,
}

impl Heartbeat {
    pub fn start(pool: Pool, leases: Leases, ticker: Ticker, report: Report) -> Rc<Heartbeat> {
        let heartbeat = Rc::new(Heartbeat {
            pool,
            seat: Cell::new(None),
            report: RefCell::new(report),
            beat: Cell::new(0),
            resting: RefCell::default(),
            takes_turns: Cell::new(false),
            retired: Cell::new(false),
            clock: Cell::default(),
            landings: RefCell::default(),
            landed_at: Cell::new(None),
            progress: Signal::default(),
        });
        spawn(heartbeat.clone().keep_seat(leases, ticker));
        for member in heartbeat.pool.board_members() {
            spawn(heartbeat.clone().beat_on(member));
        }
        heartbeat
    }

    pub fn seat(&self) -> Option<Seat> {
        self.seat.get()
    }

    pub fn state(&self) -> State {
        self.report.borrow().state
    }

    pub fn is_retired(&self) -> bool {
        self.retired.get()
    }

    pub fn time(&self) -> BeatTime {
        self.clock.get().at(now())
    }

    pub fn has_stopped_landing(&self) -> bool {
        self.landed_at.get().is_some_and(|then| then.elapsed() >= FATAL_SILENCE)
    }

    /// On every member.
    pub fn beat_now(&self) {
        self.resting.borrow_mut().clear();
        self.next_beat();
    }

    /// A member that is slow or down is not resting, so its turns go to the others.
    fn beat_in_turn(&self) {
        self.resting.borrow_mut().pop_front();
        self.next_beat();
    }

    fn next_beat(&self) {
        self.beat.set(self.beat.get().wrapping_add(1));
        self.progress.notify();
    }

    /// A time by which a healthy worker's beat would have reached `member`, because one of ours has. A read
    /// sent after this call proves silence until then. If a verdict is `urgent`, beats first to make it late.
    pub async fn witness(&self, member: MemberId, urgent: bool) -> BeatTime {
        let landing = || self.landings.borrow().get(&member).copied().unwrap_or_default();
        if urgent {
            self.beat_now();
            let beat = self.beat.get();
            timeout(TICK, self.progress.until(|| landing().beat >= beat)).await;
        }
        landing().sent
    }

    /// Frees the cell and stops for good.
    pub async fn retire(&self) {
        self.retired.set(true);
        let Some(seat) = self.seat.take() else { return };
        self.progress.notify();
        let vacate = |member| async move {
            // A beat that is still in flight can beat the first attempt.
            board::reclaim(&self.pool, member, seat).await?;
            board::reclaim(&self.pool, member, seat).await
        };
        timeout(FAREWELL, join_all(self.pool.board_members().into_iter().map(vacate))).await;
    }

    async fn keep_seat(self: Rc<Self>, leases: Leases, ticker: Ticker) {
        while !self.retired.get() {
            if self.seat.get().is_none() {
                self.join(&leases).await;
                self.beat_now();
            } else if self.takes_turns.get() {
                self.beat_in_turn();
            } else {
                self.beat_now();
            }
            ticker.next(BEAT).await;
        }
    }

    async fn join(&self, leases: &Leases) {
        let report = self.report.borrow().clone();
        match board::claim(&self.pool, &report).await {
            Ok(Some(_)) if self.retired.get() => {}
            Ok(Some(seat)) => {
                tracing::info!(cell = seat.cell, node = %report.identity.node, "joined the board");
                leases.set_cell(seat.cell);
                self.seat.set(Some(seat));
            }
            Ok(None) => {
                tracing::warn!(cells = self.pool.layout().cells, "waiting for a cell: the board is full");
                // After a failure, the next claim says what is wrong.
                _ = board::reclaim_silent(&self.pool, Duration::from_secs(1)).await;
            }
            Err(error) => {
                tracing::warn!(%error, "waiting for a memory node that keeps the board");
                sleep(RESPITE).await;
            }
        }
    }

    /// Each member has a task of its own, so that a slow one delays no beat to the others.
    async fn beat_on(self: Rc<Self>, member: MemberId) {
        let (mut written, mut failed) = (None, false);
        loop {
            self.progress.until(|| !self.resting.borrow().contains(&member)).await;
            let beat = self.beat.get();
            match self.send(member, beat, &mut written, failed).await {
                Ok(true) => {
                    failed = false;
                    self.resting.borrow_mut().extend((self.beat.get() == beat).then_some(member));
                }
                Ok(false) => {}
                Err(_) => {
                    failed = true;
                    sleep(BEAT).await;
                }
            }
        }
    }

    /// False if the cell was not as expected, and the beat should be sent again.
    async fn send(
        &self,
        member: MemberId,
        beat: u32,
        written: &mut Option<(CellId, BoardCell)>,
        reconnecting: bool,
    ) -> Result<bool, PoolError> {
        let Some(seat) = self.seat.get() else { return Ok(true) };
        let old = match written.take() {
            Some((cell, old)) if cell == seat.cell => old,
            _ => board::read_one(&self.pool, member, seat.cell).await?,
        };
        if self.seat.get() != Some(seat) {
            return Ok(false);
        }
        if old.mark().generation > seat.generation {
            hooks::probe("control: evicted from the board");
            tracing::warn!(
                cell = seat.cell,
                "this worker lost its cell, as if dead or to a rival; joining again"
            );
            self.seat.set(None);
            return Ok(true);
        }
        let sent = self.time();
        let new = BoardCell::encode(Mark { generation: seat.generation, beat }, Some(&self.report.borrow()));
        let landed = board::replace(&self.pool, member, seat.cell, &old, &new).await?;
        if landed {
            *written = Some((seat.cell, new));
            let wind = if reconnecting { BeatClock::after_reconnecting } else { BeatClock::after_landing };
            self.clock.set(wind(self.clock.get(), now()));
            self.landings.borrow_mut().insert(member, Landing { beat, sent });
            self.landed_at.set(Some(now()));
            self.progress.notify();
        }
        Ok(landed)
    }
}
