//! S20: once a client's hang-up has been seen, no further write of its connection starts, whatever that waited for.
//!
//! The one exception is a hang-up that came before the client could have timed out, which is a half-close. A request that
//! follows a silence may be of any age, so no hang-up behind it is one. `serving::late` makes such a write wait for it.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now};
use tenure_orders::link::SILENCE;

/// A request can be taken 160 ms late unnoticed, and a client may time out after 200 ms. So none does for this long.
pub const BEFORE_ANY_TIME_OUT: Duration = Duration::from_millis(40);
/// A hang-up can be behind megabytes of requests.
const AFTERMATH: Duration = Duration::from_secs(1);

/// It only moves down.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Client {
    Present,
    HalfClosed,
    GivenUp,
}

pub struct Lateness {
    client: Cell<Client>,
    /// When a request was last taken, or went on after being parked.
    looked_at: Cell<Instant>,
    /// More had come behind that one.
    has_followers: Cell<bool>,
    /// When the first request of the latest pipeline was taken, that is known to have been fresh.
    busy_since: Cell<Instant>,
    /// No request is known to be so before this.
    doubted_until: Cell<Instant>,
    /// When the last silence began.
    pub silent_since: Cell<Instant>,
    /// No write has waited for a hang-up since the last silence.
    wants_a_wait: Cell<bool>,
}

impl Lateness {
    pub fn new(opened: Instant) -> Lateness {
        let (has_followers, doubted_until, silent_since, wants_a_wait) = Default::default();
        let (client, looked_at, busy_since) =
            (Cell::new(Client::Present), Cell::new(opened), Cell::new(opened));
        Lateness { client, looked_at, has_followers, busy_since, doubted_until, silent_since, wants_a_wait }
    }

    /// Returns whether the request should wait for a hang-up, if it writes.
    #[inline]
    pub fn note_request(&self, now: Instant, is_alone: bool, has_followers: bool) -> bool {
        let before = self.looked_at.replace(now);
        if now >= before + SILENCE {
            self.silent_since.set(before);
            self.doubted_until.set(now + AFTERMATH);
            self.wants_a_wait.set(true);
        }
        let is_doubted = now < self.doubted_until.get();
        if !self.has_followers.replace(has_followers) && is_alone && !is_doubted {
            self.busy_since.set(now);
        }
        is_doubted && self.wants_a_wait.get()
    }

    pub fn note_wait(&self) {
        self.wants_a_wait.set(false);
        self.looked_at.set(now());
    }

    #[inline]
    pub fn has_given_up(&self, hung_up_at: impl FnOnce() -> Option<Instant>) -> bool {
        if self.client.get() == Client::Present
            && let Some(at) = hung_up_at()
        {
            let is_early = at < self.busy_since.get() + BEFORE_ANY_TIME_OUT;
            self.client.set(if is_early { Client::HalfClosed } else { Client::GivenUp });
        }
        self.client.get() == Client::GivenUp
    }

    /// For a client that may have, though no hang-up shows it.
    pub fn take_for_given_up(&self) {
        self.client.set(Client::GivenUp);
    }
}
