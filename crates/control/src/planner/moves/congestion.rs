//! How many moves may be under way, and how long one may take, judged by how long the latest took. Pure.
//!
//! Moves that are slow because they crowd one another need fewer at a time. Those that are slow because the pool is
//! far away need more. So a move counts as slow only if it also took much longer than the quickest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::worker::CellId;

/// Moves under way in the whole fleet. Both ends of a move poll the pool quickly, so too many slow one another
/// until none finishes in time. The limit falls with each move that is [`SLOW`], and rises with each other.
const FLEET_WINDOW: Range<usize> = 32..512;
const SLOW: Duration = Duration::from_millis(400);
/// Moves under way to one worker, at first. The keys of one wait while it reads behind the others, so this falls, as
/// far as one, with each move that is [`CROWDED`], and rises with each other.
const FIRST_INTAKE: usize = 2;
const CROWDED: Duration = Duration::from_secs(1);
/// A move is withdrawn after this long, unless moves have shown that they need longer.
pub const STUCK: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(96);

pub struct Congestion {
    fleet_window: usize,
    intakes: BTreeMap<CellId, usize>,
    quickest: Option<Duration>,
    patience: Duration,
}

impl Default for Congestion {
    fn default() -> Congestion {
        let fleet_window = FLEET_WINDOW.end / 4;
        Congestion { fleet_window, intakes: BTreeMap::new(), quickest: None, patience: STUCK }
    }
}

impl Congestion {
    /// A large fleet may always have a move for each worker, or a slow network would hold it to a small fleet's pace.
    pub fn fleet_window(&self, workers: usize) -> usize {
        self.fleet_window.max(workers)
    }

    /// It does not grow beyond the `most` that could be used.
    pub fn intake(&mut self, receiver: CellId, most: usize) -> usize {
        let intake = self.intakes.entry(receiver).or_insert(FIRST_INTAKE);
        *intake = most.min(*intake);
        *intake
    }

    pub fn patience(&self) -> Duration {
        self.patience
    }

    pub fn note_arrival(&mut self, receiver: CellId, took: Duration) {
        let usual = self.quickest.unwrap_or_default().mul_f32(1.5);
        let step =
            |window: usize, limit: Duration| if took < limit.max(usual) { window + 1 } else { window - 1 };
        self.fleet_window = step(self.fleet_window, SLOW).clamp(FLEET_WINDOW.start, FLEET_WINDOW.end);
        let intake = self.intakes.entry(receiver).or_insert(FIRST_INTAKE);
        *intake = step(*intake, CROWDED).max(1);
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
        self.patience = (self.patience * 7 / 8).max(3 * took).clamp(STUCK, MOST_PATIENCE);
    }

    /// Moves to these have been withdrawn for lack of time. The next get longer, so that even the slowest ends.
    pub fn note_time_out(&mut self, receivers: impl IntoIterator<Item = CellId>) {
        self.intakes.extend(receivers.into_iter().map(|receiver| (receiver, 1)));
        self.patience = (2 * self.patience).min(MOST_PATIENCE);
    }

    /// No move is wanted. The next may meet quite another load.
    pub fn rest(&mut self) {
        *self = Congestion { fleet_window: self.fleet_window, ..Congestion::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A worker's intake after many rounds of moves, which take `millis(how many there are)`.
    fn intake(millis: impl Fn(u64) -> u64) -> usize {
        let mut congestion = Congestion::default();
        let mut round = || {
            let moves = congestion.intake(0, 64);
            (0..moves).for_each(|_| congestion.note_arrival(0, Duration::from_millis(millis(moves as u64))));
            moves
        };
        (0..20).map(|_| round()).skip(10).max().unwrap()
    }

    #[test]
    fn a_distant_pool_gets_many_moves_at_once_and_a_narrow_link_few() {
        assert_eq!(intake(|_| 2000), 64);
        assert!(intake(|moves| 700 * moves) <= 4);
    }
}
