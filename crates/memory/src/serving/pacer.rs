//! A bandwidth cap on one direction of the node's link, shared fairly by its connections.
//!
//! A connection moves at most a quantum, pays afterwards, and waits until the link would have carried all that
//! has been paid for. So busy connections take turns, and a quiet one, such as a lease's, does not wait.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::Instant;

const QUANTA_PER_SECOND: u64 = 4000;
/// Unused time that the link keeps, so that late timers do not lower its rate.
const BURST_NANOSECONDS: u64 = 2_000_000;

pub struct Pacer {
    bits_per_second: u64,
    free_at: Cell<Instant>,
}

impl Pacer {
    pub fn new(bits_per_second: u64) -> Pacer {
        Pacer { bits_per_second, free_at: Cell::default() }
    }

    pub fn quantum_bytes(&self) -> usize {
        (self.bits_per_second / 8 / QUANTA_PER_SECOND).clamp(256, 256 << 10) as usize
    }

    pub async fn pay(&self, bytes: usize) {
        let now = tenure_host::now();
        let cost = Duration::from_nanos(bytes as u64 * 8_000_000_000 / self.bits_per_second);
        self.free_at.update(|free_at| free_at.max(Instant(now.0.saturating_sub(BURST_NANOSECONDS))) + cost);
        if bytes > 0 && self.free_at.get() > now {
            tenure_host::sleep_until(self.free_at.get()).await;
        }
    }
}
