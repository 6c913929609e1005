//! What is known of another machine's clock, some time after it was read.

use std::time::Duration;

use tenure_host::Instant;

/// A monotonic clock that runs within 2% of the true rate is off by at most one part in this many.
const DRIFT_PARTS: u64 = 49;

/// At the instant `at`, the clock showed a Unix time within these bounds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub least_ms: u64,
    pub most_ms: u64,
    pub at: Instant,
}

impl Span {
    pub fn of_reading(unix_ms: u64, asked: Instant, answered: Instant) -> Span {
        let most_ms = unix_ms.saturating_add(true_length(answered - asked).1);
        Span { least_ms: unix_ms, most_ms, at: answered }
    }

    /// The same clock later, unless it has jumped or this machine has been paused.
    pub fn aged(self, at: Instant) -> Span {
        let (least, most) = true_length(at - self.at);
        Span { least_ms: self.least_ms.saturating_add(least), most_ms: self.most_ms.saturating_add(most), at }
    }

    /// What both readings allow. `None` if they cannot both be true of a steady clock.
    pub fn followed_by(self, newer: Span) -> Option<Span> {
        let older = self.aged(newer.at);
        let (least_ms, most_ms) = (older.least_ms.max(newer.least_ms), older.most_ms.min(newer.most_ms));
        (least_ms <= most_ms).then_some(Span { least_ms, most_ms, at: newer.at })
    }

    pub fn nearest_to(self, unix_ms: u64) -> u64 {
        unix_ms.clamp(self.least_ms, self.most_ms)
    }
}

/// The fewest and the most milliseconds by which a right clock can have advanced meanwhile.
fn true_length(measured: Duration) -> (u64, u64) {
    let ms = measured.as_millis() as u64;
    (ms - ms.div_ceil(DRIFT_PARTS), ms + ms.div_ceil(DRIFT_PARTS) + 2)
}
