//! S23: when a client was last seen connected, and whether it has given up.
//!
//! A client that gives a write up closes its connection, and goes on with another. So a write that comes behind another
//! connection's write of its key runs only if its client was seen connected after that one. No age plays a part.
//!
//! A hang-up that has yet to arrive cannot be seen. One may be behind a request that follows a silence, and
//! `serving::late` looks for it. That is all that durations decide here, and it only ever adds doubt.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, hooks, latest_reading, now, turn_began};
use tenure_orders::link::SILENCE;

use super::Connection;

/// What was held up may come in several bursts, each of which looks like a new pipeline.
const AFTERMATH: Duration = Duration::from_secs(1);

/// What a connection's next write must do first, about a hang-up that has yet to show.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Search {
    None,
    /// The connection was silent. That is usually its client's doing.
    Brief,
    /// This front left its requests waiting, so the hang-up may be behind all that two kernels hold.
    ToTheEnd,
}

pub struct Lateness {
    /// S145: no later than the connection's arrival, however long it took to be accepted.
    came_after: Instant,
    /// When the kernel last showed no hang-up, apart from each turn's events.
    looked_open_at: Cell<Instant>,
    /// A search for its hang-up could not be finished.
    is_suspected: Cell<bool>,
    has_given_up: Cell<bool>,
    /// When a request was last taken, or went on after being parked.
    looked_at: Cell<Instant>,
    /// More had come behind that one.
    has_followers: Cell<bool>,
    /// No request is known to be fresh before this.
    doubted_until: Cell<Instant>,
    /// When the last silence began.
    pub silent_since: Cell<Instant>,
    search: Cell<Search>,
}

impl Lateness {
    pub fn new(came_after: Instant) -> Lateness {
        let (looked_open_at, is_suspected, has_given_up, has_followers, doubted_until, silent_since) =
            Default::default();
        let lateness = Lateness {
            came_after,
            looked_open_at,
            is_suspected,
            has_given_up,
            looked_at: Cell::new(came_after),
            has_followers,
            doubted_until,
            silent_since,
            search: Cell::new(Search::None),
        };
        lateness.note_kept_waiting();
        lateness
    }

    /// `may_be_first`: it has just been read, and all before it have been answered.
    #[inline]
    pub fn note_request(&self, now: Instant, may_be_first: bool, has_followers: bool) -> Search {
        if self.is_silent(now) {
            self.doubt(now, Search::Brief);
        }
        self.looked_at.set(now);
        if !self.has_followers.replace(has_followers) && may_be_first && now >= self.doubted_until.get() {
            self.search.set(Search::None);
            self.is_suspected.set(false);
        }
        self.search.get()
    }

    /// More has come while the connection takes no requests. It belongs to the pipeline that it waits for.
    pub fn note_follower(&self) {
        self.has_followers.set(true);
    }

    /// As the front turns to a connection whose requests it would not take until now.
    pub fn note_kept_waiting(&self) {
        if self.is_silent(latest_reading()) {
            self.doubt(latest_reading(), Search::ToTheEnd);
        }
    }

    /// For requests that waited through a pause of the front, which its clock may not have counted.
    pub fn note_pause(&self) {
        self.doubt(now(), Search::ToTheEnd);
    }

    pub fn note_search(&self) {
        self.search.set(Search::None);
        self.looked_at.set(now());
    }

    /// Until its backlog has been worked off, it counts as having hung up.
    pub fn suspect(&self) {
        self.is_suspected.set(true);
        self.doubted_until.set(now() + AFTERMATH);
    }

    #[inline]
    fn is_silent(&self, now: Instant) -> bool {
        now >= self.looked_at.get() + SILENCE
    }

    fn doubt(&self, now: Instant, search: Search) {
        self.silent_since.set(self.looked_at.get());
        self.doubted_until.set(now + AFTERMATH);
        self.search.update(|wanted| wanted.max(search));
    }
}

impl Connection {
    /// If so, it may write no more. Once true, it stays so.
    #[inline]
    pub fn has_given_up(&self) -> bool {
        self.lateness.has_given_up.get() || self.is_closed()
    }

    /// For a client that may have gone on without its writes. One that has not hung up needs a new connection.
    pub fn disown(&self) {
        self.lateness.has_given_up.set(true);
        if !self.has_hung_up() {
            self.retire();
        }
    }

    /// A half-close looks the same.
    #[inline]
    pub fn may_have_gone(&self) -> bool {
        self.lateness.is_suspected.get() || self.has_hung_up()
    }

    /// Anything can have held a hang-up back: a network, a proxy, or the bytes ahead of it. So a client that has hung up
    /// may have done so as soon as it came.
    pub fn came_after(&self) -> Instant {
        self.lateness.came_after
    }

    /// See [`tenure_orders::Ordered::is_too_late`].
    #[inline]
    pub fn is_too_late(&self, glance: Instant, has_other_since: impl FnOnce(Instant) -> bool) -> bool {
        // The turn's events tell of every hang-up before it. What has been read since may have been sent after one.
        if glance >= turn_began().max(self.lateness.looked_open_at.get()) {
            self.lateness.looked_open_at.set(now());
            self.look_for_hang_up();
        }
        if self.may_have_gone() && has_other_since(self.came_after()) && !hooks::sabotaged("S23") {
            hooks::probe("front: a write came behind one that its client may have made later");
            self.disown();
        }
        self.has_given_up() && !hooks::sabotaged("S20")
    }
}
