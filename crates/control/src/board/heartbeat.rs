//! This worker's cell: claiming one, beating it, and giving it up.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{Instant, Signal, hooks, now, sleep, spawn, timeout};
use tenure_pool::{Leases, MemberId, Pool, PoolError};

use super::cell::{BoardCell, Mark};
use super::outposts::Outposts;
use super::silence::{BeatClock, BeatTime, FATAL_SILENCE};
use crate::ticker::{BEAT, RESPITE, TICK, Ticker};
use crate::{CellId, Report, Seat, State, board};

/// How long a worker that is leaving waits for its cell to be freed. Else the planner frees it.
const FAREWELL: Duration = Duration::from_secs(2);

/// A worker that is heard at its outpost still sends one beat in this many to a keeper. There it learns of its
/// eviction, and is seen by those who judge silences of a second or more.
const BEATS_A_KEEPER_VISIT: u32 = 5;
/// Well over the gap between those visits.
const NO_KEEPER: Duration = Duration::from_millis(700);

/// Where routine beats must go, besides any outposts, for this worker to be heard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    EveryKeeper,
    /// Whoever judges this worker must then read them all.
    KeepersInTurn,
    /// The planner is reading this worker's outpost.
    Outpost,
}

/// This worker's beats on one member.
#[derive(Clone, Copy, Default)]
struct Post {
    is_owed: bool,
    is_sending: bool,
    /// The latest beat that the member has accepted, and when that was sent.
    landed: u32,
    sent: BeatTime,
}

pub struct Heartbeat {
    pool: Pool,
    outposts: Outposts,
    seat: Cell<Option<Seat>>,
    /// What the next beat will say.
    pub report: RefCell<Report>,
    beat: Cell<u32>,
    posts: RefCell<BTreeMap<MemberId, Post>>,
    /// Longest without a turn first.
    keepers: RefCell<VecDeque<MemberId>>,
    pub audience: Cell<Audience>,
    /// The outposts that serve another side's planner.
    pub rivals_outposts: RefCell<Vec<MemberId>>,
    /// The outposts that this worker reads as the planner. It beats on them all.
    pub tended: RefCell<BTreeSet<MemberId>>,
    /// The next beat must go to a keeper, because only those keep the clock running.
    pub needs_clock: Cell<bool>,
    retired: Cell<bool>,
    clock: Cell<BeatClock>,
    landed_at: Cell<Option<Instant>>,
    landed_on_keeper_at: Cell<Option<Instant>>,
    /// Notified when a beat is due or has landed, and when the seat changes.
    progress: Signal,
}

impl Heartbeat {
    pub fn start(pool: Pool, leases: Leases, ticker: Ticker, report: Report) -> Rc<Heartbeat> {
        let heartbeat = Rc::new(Heartbeat {
            outposts: Outposts::of(&pool),
            keepers: RefCell::new(pool.board_members().into()),
            pool,
            seat: Cell::new(None),
            report: RefCell::new(report),
            beat: Cell::new(0),
            posts: RefCell::default(),
            audience: Cell::new(Audience::EveryKeeper),
            rivals_outposts: RefCell::default(),
            tended: RefCell::default(),
            needs_clock: Cell::new(false),
            retired: Cell::new(false),
            clock: Cell::default(),
            landed_at: Cell::new(None),
            landed_on_keeper_at: Cell::new(None),
            progress: Signal::default(),
        });
        spawn(heartbeat.clone().keep_seat(leases, ticker));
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

    /// Whether no keeper has taken a beat lately, or answered anything else. A slow disk still answers reads.
    pub fn has_no_keeper(&self) -> bool {
        let is_old = |then: Instant| then.elapsed() >= NO_KEEPER;
        self.landed_on_keeper_at.get().is_some_and(is_old)
            && self.keepers.borrow().iter().all(|&keeper| self.pool.answered_at(keeper).is_none_or(is_old))
    }

    /// A planner must not count on a worker that follows another, or that cannot replace it.
    pub fn shuns(&self, member: MemberId) -> bool {
        self.rivals_outposts.borrow().contains(&member)
            || !self.keepers.borrow().contains(&member) && self.has_no_keeper()
    }

    /// On every member.
    pub fn beat_now(self: &Rc<Self>) {
        let keepers = self.pool.board_members().into_iter();
        self.next_beat(keepers.chain(self.outpost()).chain(self.tended.borrow().iter().copied()));
    }

    fn beat_routinely(self: &Rc<Self>, keeper_is_due: bool) {
        match self.audience.get() {
            Audience::EveryKeeper => self.beat_now(),
            Audience::Outpost if !keeper_is_due && self.outpost().is_some_and(|at| self.is_prompt(at)) => {
                self.next_beat(self.outpost())
            }
            _ => self.next_beat(self.outpost().into_iter().chain(self.next_keeper())),
        }
    }

    fn outpost(&self) -> Option<MemberId> {
        self.outposts.member(self.seat.get()?.cell)
    }

    /// The turns of a keeper that is slow or down go to the others.
    fn next_keeper(&self) -> Option<MemberId> {
        let mut keepers = self.keepers.borrow_mut();
        let index = keepers.iter().position(|&keeper| self.is_prompt(keeper)).unwrap_or(0);
        keepers.rotate_left(index + 1);
        keepers.back().copied()
    }

    fn is_prompt(&self, member: MemberId) -> bool {
        let post = self.post(member);
        !post.is_owed && !post.is_sending
    }

    fn post(&self, member: MemberId) -> Post {
        self.posts.borrow().get(&member).copied().unwrap_or_default()
    }

    fn update_post(&self, member: MemberId, update: impl FnOnce(Post) -> Post) {
        let post = update(self.post(member));
        self.posts.borrow_mut().insert(member, post);
    }

    fn next_beat(self: &Rc<Self>, members: impl IntoIterator<Item = MemberId>) {
        self.next_beat_on_all(members.into_iter().filter(|&member| !self.shuns(member)));
    }

    fn next_beat_on_all(self: &Rc<Self>, members: impl IntoIterator<Item = MemberId>) {
        self.beat.set(self.beat.get().wrapping_add(1));
        for member in members {
            if !self.posts.borrow().contains_key(&member) {
                spawn(self.clone().beat_on(member));
            }
            self.update_post(member, |post| Post { is_owed: true, ..post });
        }
        self.progress.notify();
    }

    /// A time by which a healthy worker's beat would have reached `member`, because one of ours has. A read
    /// sent after this call proves silence until then. If a verdict is `urgent`, beats first to make it late.
    pub async fn witness(self: &Rc<Self>, member: MemberId, urgent: bool) -> BeatTime {
        if urgent && !self.shuns(member) {
            self.beat_at(member, TICK).await;
        }
        self.post(member).sent
    }

    /// Beats on one member, and returns once that has landed. `None` if it takes longer than `patience`.
    pub async fn beat_at(self: &Rc<Self>, member: MemberId, patience: Duration) -> Option<()> {
        self.next_beat_on_all([member]);
        let beat = self.beat.get();
        timeout(patience, self.progress.until(|| self.post(member).landed >= beat)).await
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
        let mut beats = 0;
        while !self.retired.get() {
            if self.seat.get().is_none() {
                self.join(&leases).await;
                self.beat_now();
            } else {
                beats = (beats + 1) % BEATS_A_KEEPER_VISIT;
                self.beat_routinely(self.needs_clock.take() || beats == 0);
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
            self.progress.until(|| self.post(member).is_owed).await;
            self.update_post(member, |post| Post { is_owed: false, is_sending: true, ..post });
            let outcome = self.send(member, self.beat.get(), &mut written, failed).await;
            let is_done = outcome == Ok(true);
            self.update_post(member, |post| Post {
                is_owed: post.is_owed || !is_done,
                is_sending: false,
                ..post
            });
            failed = outcome.is_err() || failed && !is_done;
            if outcome.is_err() {
                sleep(BEAT).await;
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
        let is_keeper = self.keepers.borrow().contains(&member);
        if is_keeper && old.mark().generation > seat.generation {
            hooks::probe("control: evicted from the board");
            tracing::warn!(
                cell = seat.cell,
                "this worker lost its cell, as if dead or to a rival; joining again"
            );
            self.seat.set(None);
            return Ok(true);
        }
        let sent = self.time();
        // Beat 0 is no news to a planner. Workers that stand in for one go by the stamp.
        let mark = Mark { generation: seat.generation, beat: if self.shuns(member) { 0 } else { beat } };
        let new = BoardCell::encode(mark, Some(&self.report.borrow()));
        let landed = board::replace(&self.pool, member, seat.cell, &old, &new).await?;
        if landed {
            *written = Some((seat.cell, new));
            // While no keeper takes beats, many workers have nowhere to beat, so nobody's silence may grow.
            if is_keeper {
                let wind =
                    if reconnecting { BeatClock::after_reconnecting } else { BeatClock::after_landing };
                self.clock.set(wind(self.clock.get(), now()));
                self.landed_on_keeper_at.set(Some(now()));
            }
            self.update_post(member, |post| Post { landed: beat, sent, ..post });
            self.landed_at.set(Some(now()));
            self.progress.notify();
        }
        Ok(landed)
    }
}
