//! S20: whether a write's client has given up. Every write asks [`Lateness::has_given_up`] just before it starts.
//!
//! The answer goes by the age of the write's connection, and never by what it waited for. So a new kind of wait needs no
//! care. A request that follows a silence may be of any age, and `serving::late` looks for a hang-up behind it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, latest_reading, now};
use tenure_orders::link::SILENCE;

/// A request can be taken 160 ms late unnoticed, and a client may time out after 200 ms. So none does for this long.
pub const BEFORE_ANY_TIME_OUT: Duration = Duration::from_millis(40);
/// An earlier hang-up may be a half-close, or a close whose client goes on to write elsewhere. So it is excused this long.
pub const HALF_CLOSE: Duration = Duration::from_millis(100);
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
    queued_since: Instant,
    /// S291: when its front last found that its clock had stood still, or could not tell.
    clock_doubted_at: Rc<Cell<Instant>>,
    /// S292: its excuse has waited for a look at other machines' clocks.
    pub has_checked_clock: Cell<bool>,
    /// From when its client counts as having given up, once a hang-up has been seen.
    given_up_at: Cell<Option<Instant>>,
    /// When a request was last taken, or went on after being parked.
    looked_at: Cell<Instant>,
    /// More had come behind that one.
    has_followers: Cell<bool>,
    /// When the first request of the latest pipeline was taken, that is known to have been fresh.
    busy_since: Cell<Instant>,
    /// That of its first pipeline. A later one may be only the rest of an earlier one, which a slow network has split.
    first_began: Cell<Option<Instant>>,
    /// No request is known to be fresh before this.
    doubted_until: Cell<Instant>,
    /// When the last silence began.
    pub silent_since: Cell<Instant>,
    search: Cell<Search>,
}

impl Lateness {
    pub fn new(queued_since: Instant, clock_doubted_at: Rc<Cell<Instant>>) -> Lateness {
        let (given_up_at, has_followers, first_began, doubted_until, silent_since) = Default::default();
        let (looked_at, busy_since) = (Cell::new(queued_since), Cell::new(queued_since));
        let search = Cell::new(Search::None);
        let lateness = Lateness {
            queued_since,
            clock_doubted_at,
            has_checked_clock: Cell::new(false),
            given_up_at,
            looked_at,
            has_followers,
            busy_since,
            first_began,
            doubted_until,
            silent_since,
            search,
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
            self.busy_since.set(now);
            self.search.set(Search::None);
        }
        self.first_began.update(|began| began.or(Some(self.busy_since.get())));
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

    #[inline]
    fn is_silent(&self, now: Instant) -> bool {
        now >= self.looked_at.get() + SILENCE
    }

    fn doubt(&self, now: Instant, search: Search) {
        self.silent_since.set(self.looked_at.get());
        self.doubted_until.set(now + AFTERMATH);
        self.search.update(|wanted| wanted.max(search));
    }

    /// Once true, it stays so. It reads no clock until there is a hang-up.
    #[inline]
    pub fn has_given_up(&self, hung_up_at: impl FnOnce() -> Option<Instant>) -> bool {
        if self.given_up_at.get().is_none()
            && let Some(at) = hung_up_at()
        {
            let first = self.first_began.get().filter(|_| !hooks::sabotaged("S20.later"));
            let began = first.unwrap_or(self.busy_since.get());
            let is_early = at < began + BEFORE_ANY_TIME_OUT;
            let excuse = if hooks::sabotaged("S20.age") { Duration::from_secs(60) } else { HALF_CLOSE };
            self.given_up_at.set(Some(if is_early { began.min(at) + excuse } else { at }));
        }
        let is_of_unknown_age =
            || self.queued_since < self.clock_doubted_at.get() && !hooks::sabotaged("S291");
        self.given_up_at.get().is_some_and(|at| now() >= at || is_of_unknown_age())
    }

    /// As far as can be seen.
    pub fn pipeline_began(&self) -> Instant {
        self.busy_since.get()
    }

    /// For a client that may have, though no hang-up shows it.
    pub fn take_for_given_up(&self) {
        self.given_up_at.set(Some(Instant::default()));
    }
}
