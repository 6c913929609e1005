//! Whose requests are taken next. Nothing is refused, so each connection keeps its order (journal/overload.md).
//!
//! - M8: a connection that asks for a small part of what the others do waits for as small a part of a round.
//! - M9: once backlogs have lasted for seconds, serving all alike would make every answer late. So connections that are
//!   behind are **deferred**. They share a sixteenth of the effort. Whatever else the others leave goes to one of them after
//!   another, until it has caught up.
//!
//! Waits are measured in **effort**, which counts requests taken. So a pause, or a slow pool, makes nobody late.

#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Signal, hooks, timeout};

/// This many handshakes take about a tenth of a second.
const STORM: usize = 256;
/// About a third of a second.
const OVERLOADED: u64 = 128 << 10;
/// About five seconds. A backlog that ends sooner may be a pipeline, whose client has a time-out for all of it.
const ENDLESS: u64 = 16 * OVERLOADED;
/// But a pipeline comes all at once. A backlog that has grown in this many steps has a sender that does not wait.
const GROWING_LAPS: u8 = 4;
/// One that lasts or grows shows overload if a request has waited this long, behind this many of its own connection. Clients that keep
/// a window full seldom have so many under way.
const OVERLOADS: [(u64, u64); 3] = [(OVERLOADED, 128), (OVERLOADED / 2, 640), (2 * LATE, 2 << 10)];
/// The limits for a connection that has shown that, while some deferred connection has a long backlog.
const UNDER_OVERLOAD: [(u64, u64); 2] = [(LATE, 0), (0, 2 << 10)];
const LATE: u64 = 16 << 10;
const LONG_BACKLOG_BYTES: u64 = 32 << 10;
/// One part of this many keeps all the deferred going.
const PARTS: u64 = 16;
/// For each deferred connection, the others may wait this long. Visited at once, they would spend all on system calls.
const GATHERING: u64 = 64;
/// One that has not caught up with this much lets the next try.
const STINT: u64 = 4 * OVERLOADED;
/// A round of less effort than this is over within a few turns, in any order.
const SHORT_ROUND: u64 = 1 << 10;
/// How often it looks whether the deferred may go on, while nobody else has anything.
const POLL: Duration = Duration::from_micros(200);

type Rank = i64;

pub trait Visited {
    fn standing(&self) -> &Standing;
    fn has_requests_left(&self) -> bool;
    /// So much is under way that more would wait at an owner or at the pool, where all are served alike.
    fn would_queue_further_on(&self) -> bool;
    fn taken_bytes(&self) -> u64;
    /// With those in its socket, which may take a system call.
    fn arrived_bytes(&self) -> u64;
}

#[derive(Default)]
pub struct Standing {
    last_effort: Cell<u64>,
    /// A request that is still to be taken had come by then. Its **lap** ends when all of those have been.
    lap_began: Cell<Option<u64>>,
    /// As a count of bytes. It is looked up only for a lap that is not soon over.
    lap_ends: Cell<Option<u64>>,
    last_lap: Cell<u64>,
    /// It has had requests left ever since.
    backlog_began: Cell<u64>,
    growth: Cell<Growth>,
    has_shown_overload: Cell<bool>,
    /// Its place among the deferred.
    rank: Cell<Option<Rank>>,
    /// Since it was given that, or else in this lap.
    spent: Cell<u64>,
}

/// Of a connection's laps, in bytes, since they last halved.
#[derive(Clone, Copy, Default)]
struct Growth {
    last_end: u64,
    longest: u32,
    /// How many were an eighth longer than any before.
    steps: u8,
    /// The latest was, and so were enough others.
    goes_on: bool,
}

impl Growth {
    #[inline]
    fn with_lap(self, end: u64) -> Growth {
        let (longest, steps) = match end.saturating_sub(self.last_end) as u32 {
            lap if lap - lap / 9 > self.longest => (lap, self.steps.saturating_add(1)),
            lap if lap < self.longest / 2 => (lap, 0),
            _ => (self.longest, self.steps),
        };
        Growth { last_end: end, longest, steps, goes_on: longest > self.longest && steps >= GROWING_LAPS }
    }
}

pub struct Rotation<T> {
    round: RefCell<VecDeque<Rc<T>>>,
    /// Those that want a visit, by rank.
    deferred: RefCell<BTreeMap<Rank, Rc<T>>>,
    wanted: Signal,
    is_for_newcomers: bool,
    took_newest: Cell<bool>,
    /// All so far, which serves as the clock.
    effort: Cell<u64>,
    /// A running mean, times [`PARTS`].
    usual_visit: Cell<u64>,
    deferrals: Cell<u64>,
    overloaded_until: Cell<u64>,
    /// The lowest rank that has yet to be kept going in this round of them, and when.
    next_in_turn: Cell<(Rank, u64)>,
    next_catching_up: Cell<u64>,
    next_deferral: Cell<u64>,
    /// When one that is not deferred was last left behind. Gathering begins again slowly.
    gathers_from: Cell<u64>,
}

impl<T: Visited> Rotation<T> {
    pub fn new(is_for_newcomers: bool) -> Rotation<T> {
        Rotation {
            round: RefCell::default(),
            deferred: RefCell::default(),
            wanted: Signal::default(),
            is_for_newcomers,
            took_newest: Cell::new(false),
            effort: Cell::new(0),
            usual_visit: Cell::new(0),
            deferrals: Cell::new(0),
            overloaded_until: Cell::new(0),
            next_in_turn: Cell::default(),
            next_catching_up: Cell::new(0),
            next_deferral: Cell::new(0),
            gathers_from: Cell::new(0),
        }
    }

    /// How many times a connection has been deferred.
    pub fn deferrals(&self) -> u64 {
        self.deferrals.get()
    }

    /// For one that wants a visit, and is not waiting for one.
    #[inline]
    pub fn add(&self, connection: Rc<T>) {
        let standing = connection.standing();
        if standing.lap_began.get().is_none() {
            standing.lap_began.set(Some(self.effort.get()));
            standing.backlog_began.set(self.effort.get());
        }
        if let Some(rank) = standing.rank.get() {
            self.deferred.borrow_mut().insert(rank, connection);
        } else {
            let round = &mut *self.round.borrow_mut();
            let (waiting, usual) = (round.len() as u64, self.usual_visit.get());
            if self.is_light(standing) && waiting * usual > PARTS * SHORT_ROUND {
                round.insert(
                    (waiting * PARTS * standing.last_effort.get()).div_ceil(usual) as usize,
                    connection,
                );
            } else {
                round.push_back(connection);
            }
        }
        self.wanted.notify();
    }

    pub async fn until_one_is_due(&self) {
        self.wanted.until(|| !self.round.borrow().is_empty() || !self.deferred.borrow().is_empty()).await;
        if self.round.borrow().is_empty() && !self.is_for_the_deferred() {
            let has_come = self.wanted.until(|| !self.round.borrow().is_empty());
            timeout(POLL, has_come).await;
        }
    }

    #[inline]
    pub fn next(&self) -> Option<Rc<T>> {
        if self.is_for_newcomers {
            return self.next_newcomer();
        }
        loop {
            if !self.deferred.borrow().is_empty() && self.is_for_the_deferred() {
                return Some(self.next_deferred());
            }
            let connection = self.round.borrow_mut().pop_front()?;
            if !self.is_too_late(connection.standing()) && !hooks::provoke("front: defer a connection") {
                return Some(connection);
            }
            self.defer(connection);
        }
    }

    /// In a storm, every other visit is to the newest. So handshakes that have begun are finished, and a witness or a pool
    /// that opens one more connection does not wait for seconds.
    fn next_newcomer(&self) -> Option<Rc<T>> {
        let mut round = self.round.borrow_mut();
        self.took_newest.update(|took| !took && round.len() > STORM);
        if self.took_newest.get() { round.pop_back() } else { round.pop_front() }
    }

    #[inline]
    fn is_light(&self, standing: &Standing) -> bool {
        4 * PARTS * standing.last_effort.get() < self.usual_visit.get()
    }

    #[inline]
    fn lateness(&self, standing: &Standing) -> u64 {
        standing.lap_began.get().map_or(0, |since| self.effort.get().saturating_sub(since))
    }

    /// All fall behind together. So only a quarter are deferred in one lap, and none that is light or catching up.
    #[inline]
    fn is_too_late(&self, standing: &Standing) -> bool {
        let (effort, lateness) = (self.effort.get(), self.lateness(standing));
        if lateness <= LATE / 8 {
            return false;
        }
        let is_past = |&(wait, length): &_| lateness > wait && standing.spent.get() >= length;
        let growth = standing.growth.get();
        let is_endless = effort > standing.backlog_began.get() + ENDLESS || growth.steps >= GROWING_LAPS;
        let shows_overload = is_endless && OVERLOADS.iter().any(is_past);
        standing.has_shown_overload.update(|has| has || shows_overload);
        let is_watched = standing.has_shown_overload.get() && effort < self.overloaded_until.get();
        let is_too_late = (shows_overload || is_watched && UNDER_OVERLOAD.iter().any(is_past))
            && (growth.goes_on || lateness > standing.last_lap.get() / 8 * 7)
            && effort >= self.next_deferral.get()
            && 4 * PARTS * standing.spent.get() >= self.usual_visit.get();
        if is_too_late {
            self.next_deferral.set(effort + 4 * standing.spent.get() * lateness.min(OVERLOADED) / lateness);
        }
        is_too_late
    }

    /// One that has just fallen behind goes first, since it has the least to make up.
    #[cold]
    fn defer(&self, connection: Rc<T>) {
        hooks::probe("front: a connection was deferred");
        self.deferrals.update(|count| count + 1);
        let (standing, count) = (connection.standing(), self.deferrals.get() as Rank);
        let rank = if standing.rank.get().is_none() { -count } else { count };
        standing.rank.set(Some(rank));
        standing.spent.set(0);
        self.deferred.borrow_mut().insert(rank, connection);
    }

    fn is_for_the_deferred(&self) -> bool {
        let gathering = (GATHERING * self.deferred.borrow().len() as u64).min(LATE / 2);
        let gathering = gathering.min(self.effort.get().saturating_sub(self.gathers_from.get()) / PARTS);
        self.effort.get() >= self.next_in_turn.get().1
            || self.round.borrow().front().is_none_or(|first| self.lateness(first.standing()) < gathering)
                && self.deferred.borrow().values().next().is_some_and(|first| !first.would_queue_further_on())
    }

    #[cold]
    fn next_deferred(&self) -> Rc<T> {
        let (effort, (rank_in_turn, due)) = (self.effort.get(), self.next_in_turn.get());
        let is_in_turn = effort >= due || effort < self.next_catching_up.get();
        let least = if is_in_turn { rank_in_turn } else { Rank::MIN };
        let (rank, connection) = loop {
            let mut deferred = self.deferred.borrow_mut();
            let rank = *deferred.range(least..).chain(&*deferred).next().expect("one is deferred").0;
            let connection = deferred.remove(&rank).expect("it was just found");
            if connection.standing().spent.get() < STINT {
                break (rank, connection);
            }
            drop(deferred);
            self.defer(connection);
        };
        let likely = connection.standing().last_effort.get().max(1);
        if is_in_turn {
            self.next_in_turn.set((rank + 1, effort + PARTS * likely));
        } else {
            // Half at most, since a client that sends as fast as it is answered never catches up.
            self.next_catching_up.update(|due| due.max(effort.saturating_sub(LATE)) + 2 * likely);
        }
        connection
    }

    #[inline]
    pub fn note_visit(&self, connection: &T, effort: u64) {
        let standing = connection.standing();
        standing.last_effort.set(effort);
        self.effort.update(|all| all + effort);
        self.usual_visit.update(|usual| usual - usual / PARTS + effort);
        standing.spent.update(|spent| spent + effort);
        if self.is_for_newcomers || !connection.has_requests_left() {
            standing.lap_began.set(None);
            standing.lap_ends.set(None);
            standing.last_lap.set(0);
            standing.growth.update(|growth| growth.with_lap(connection.taken_bytes()));
            standing.spent.set(0);
            standing.rank.set(None);
        } else if self.lateness(standing) > SHORT_ROUND {
            self.note_backlog(connection);
        }
    }

    fn note_backlog(&self, connection: &T) {
        let (standing, effort) = (connection.standing(), self.effort.get());
        let (lateness, is_deferred) = (self.lateness(standing), standing.rank.get().is_some());
        let ends = standing.lap_ends.get().unwrap_or_else(|| {
            let ends = connection.arrived_bytes();
            standing.growth.update(|growth| growth.with_lap(ends));
            ends
        });
        let bytes_left = ends.saturating_sub(connection.taken_bytes());
        standing.lap_ends.set((bytes_left > 0).then_some(ends));
        if is_deferred && bytes_left > LONG_BACKLOG_BYTES {
            self.overloaded_until.set(effort + OVERLOADED);
        } else if !is_deferred && lateness > LATE / 4 {
            self.gathers_from.set(effort);
        }
        if bytes_left == 0 {
            standing.lap_began.set(Some(effort));
            standing.last_lap.set(lateness);
            standing.spent.update(|spent| if is_deferred { spent } else { 0 });
            if lateness <= LATE / 4 {
                let waiting = standing.rank.take().and_then(|rank| self.deferred.borrow_mut().remove(&rank));
                self.round.borrow_mut().extend(waiting);
            }
        }
    }
}
