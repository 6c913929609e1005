//! Whether a connection's requests may be older than its client's patience. `serving::late` acts on it.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::Instant;

#[derive(Default)]
pub struct Lateness {
    /// When a request was last taken, or went on after being parked.
    pub looked_at: Cell<Instant>,
    /// How long the requests that came together have waited at barriers, since the last silence.
    pub waited: Cell<Duration>,
    /// One has been raised since `looked_at`.
    pub has_met_barrier: Cell<bool>,
    /// More had come behind the latest request.
    pub has_followers: Cell<bool>,
    /// Until then, a hang-up means that the client has given up.
    pub doubted_until: Cell<Instant>,
    /// When the first request of the latest pipeline was taken. Zero stands for the connection's opening.
    pub busy_since: Cell<Instant>,
    /// No write has waited for a hang-up since the last silence.
    pub wants_a_wait: Cell<bool>,
    /// One does so now, and no request is taken.
    pub is_waiting: Cell<bool>,
}
