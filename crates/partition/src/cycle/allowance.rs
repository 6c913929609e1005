//! Spreading cleaning evenly over time.
//!
//! The bar for victims follows a sampled estimate of free space, and a small rise of it makes many segments
//! worth cleaning at once. Unpaced, they would all be copied within a second, in competition with requests. So
//! a partition reclaims only a little more than it writes, except where space is tight.

use std::time::Duration;

/// Segments of garbage that each segment of the log earns. Above one, so that lost ground is made up.
const PER_LOG_SEGMENT: f32 = 1.2;
/// An idle partition earns a segment in this time.
const TRICKLE: Duration = Duration::from_secs(30);

/// How many segments' worth of garbage may be reclaimed by copying. The last victim may overdraw it.
#[derive(Clone, Copy, Default)]
pub(super) struct Allowance(f32);

impl Allowance {
    pub fn after(self, log_segments: usize, rest: Duration) -> Allowance {
        Allowance(self.0 + log_segments as f32 * PER_LOG_SEGMENT + rest.div_duration_f32(TRICKLE))
    }

    /// False if nothing was left.
    pub fn spend(&mut self, segments: f32) -> bool {
        let has_some = self.0 > 0.0;
        if has_some {
            self.0 -= segments;
        }
        has_some
    }

    /// Savings would allow the very burst that this is to prevent.
    pub fn without_savings(self) -> Allowance {
        Allowance(self.0.min(0.0))
    }
}
