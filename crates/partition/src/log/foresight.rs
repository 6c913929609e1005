//! S181: when a log claims its next segment.

use std::time::Duration;

use tenure_host::Instant;

/// A claim takes one commit, or a few if it loses races.
const LEAD: Duration = Duration::from_millis(50);
/// The share of a segment that is left at the latest.
const LEAST_LEFT: f32 = 0.125;

#[derive(Default)]
pub(super) struct Foresight {
    /// The open segment's generation, and when the log reached it.
    opened: Option<(u64, Instant)>,
    due_at: usize,
}

impl Foresight {
    /// The offset from which the open segment would last no longer than [`LEAD`], at the pace of the one before. Where room
    /// is short, it is too dear to lie empty for so long.
    #[inline]
    pub fn spare_due_at(
        &mut self,
        generation: u64,
        size: usize,
        now: Instant,
        has_room: impl FnOnce() -> bool,
    ) -> usize {
        if self.opened.is_none_or(|(open, _)| open != generation) {
            let before = self.opened.replace((generation, now)).filter(|_| has_room());
            let left = before.map_or(0.0, |(_, then)| LEAD.div_duration_f32(now - then));
            self.due_at = (size as f32 * (1.0 - left.clamp(LEAST_LEFT, 1.0))) as usize;
        }
        self.due_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_claims_earlier_the_faster_it_grows_unless_room_is_short() {
        let (mut foresight, mut now) = (Foresight::default(), Instant::default());
        // The segment's generation, the milliseconds that have passed, whether there is room, and the offset.
        let steps = [
            (1, 0, true, 700),
            (2, 5000, true, 700),
            (3, 100, true, 400),
            (3, 10, false, 400),
            (4, 10, true, 0),
            (5, 0, true, 0),
            (6, 10, false, 700),
        ];
        for (generation, ms, has_room, due_at) in steps {
            now = now + Duration::from_millis(ms);
            assert_eq!(foresight.spare_due_at(generation, 800, now, || has_room), due_at, "in {generation}");
        }
    }
}
