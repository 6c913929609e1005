//! Whether a connection's requests may be older than its client's patience. `serving::late` acts on it.

use std::cell::Cell;

use tenure_host::Instant;

#[derive(Default)]
pub struct Lateness {
    /// Until then, a hang-up means that the client has given up.
    pub doubted_until: Cell<Instant>,
    /// No request that its client still waits for is older. Zero stands for the connection's opening.
    pub busy_since: Cell<Instant>,
    /// No write has waited for a hang-up since the last silence.
    pub wants_a_wait: Cell<bool>,
    /// One does so now, and no request is taken.
    pub is_waiting: Cell<bool>,
}
