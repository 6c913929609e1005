//! A limit on how long one kind of work may hold up a turn.
//!
//! Heartbeats and lease renewals wait for the turn to end, and load alone must never cause a takeover. Counting
//! requests or bytes cannot ensure that, since a client chooses what each one costs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use crate::{Instant, end_of_turn, hooks, latest_reading, next_turn, runtime};

/// Longer than ordinary turns take, so that they lose no batching.
const TIME_SLICE: Duration = Duration::from_millis(4);
/// A look at the clock costs a few percent of what a request does.
const REQUESTS_PER_LOOK: u32 = 8;

/// Begins at its first look at the clock in each turn, so other work cannot use it up beforehand.
pub struct TimeSlice {
    length: Duration,
    turn: Cell<Option<u64>>,
    ends: Cell<Instant>,
    requests_until_look: Cell<u32>,
}

impl Default for TimeSlice {
    fn default() -> TimeSlice {
        TimeSlice::of(TIME_SLICE)
    }
}

impl TimeSlice {
    pub fn of(length: Duration) -> TimeSlice {
        let (turn, ends, requests_until_look) = Default::default();
        TimeSlice { length, turn, ends, requests_until_look }
    }

    pub fn is_over(&self) -> bool {
        let (turn, now) = runtime::with(|core| (Some(core.turns.get()), core.now()));
        if self.turn.replace(turn) != turn {
            self.ends.set(now + self.length);
        } else if hooks::provoke("host: a stint ends early") {
            self.ends.set(now);
        }
        let is_over = now >= self.ends.get();
        self.requests_until_look.set(if is_over { 0 } else { REQUESTS_PER_LOOK - 1 });
        is_over
    }

    /// As [`Self::is_over`], but cheap enough to ask for each request. It may notice a few requests late, unless
    /// the one that took long has looked at the clock since.
    #[inline]
    pub fn seems_over(&self) -> bool {
        let left = self.requests_until_look.get();
        self.requests_until_look.set(left.saturating_sub(1));
        (left == 0 || self.was_seen_to_end()) && self.is_over()
    }

    #[inline]
    fn was_seen_to_end(&self) -> bool {
        latest_reading() >= self.ends.get() && self.turn.get() == Some(runtime::with(|core| core.turns.get()))
    }

    /// For a loop to call between any two steps.
    pub async fn pace(&self) {
        if self.seems_over() {
            self.next().await;
        }
    }

    /// Goes through a map that others may change during the pauses. An entry that stays throughout is visited once.
    pub async fn visit<K: Ord + Clone, V>(
        &self,
        map: &RefCell<BTreeMap<K, V>>,
        keys: impl RangeBounds<K>,
        mut visit: impl FnMut(&K, &V),
    ) {
        let mut start = keys.start_bound().cloned();
        loop {
            let visit_and_look = |(key, value): (&K, &V)| {
                visit(key, value);
                self.seems_over().then(|| key.clone())
            };
            let last = map.borrow().range((start.as_ref(), keys.end_bound())).find_map(visit_and_look);
            let Some(last) = last else { return };
            start = Bound::Excluded(last);
            self.next().await;
        }
    }

    /// Waits for a turn in which the time slice is not over. Tasks that share one have it in rotation.
    pub async fn next(&self) {
        // Those that were already waiting take their places first.
        end_of_turn().await;
        next_turn().await;
        while self.is_over() {
            next_turn().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::os::block_on;
    use crate::spawn;

    /// Each piece of the work outlasts a time slice. Returns the task and the turn of each.
    fn share_a_time_slice(tasks: usize, pieces: usize) -> Vec<(usize, u64)> {
        let test = async move {
            let shared = Rc::new((TimeSlice::default(), RefCell::new(Vec::new())));
            for task in 0..tasks {
                let shared = shared.clone();
                spawn(async move {
                    for _ in 0..pieces {
                        if shared.0.is_over() {
                            shared.0.next().await;
                        }
                        std::thread::sleep(2 * TIME_SLICE);
                        shared.1.borrow_mut().push((task, runtime::with(|core| core.turns.get())));
                    }
                });
            }
            while shared.1.borrow().len() < tasks * pieces {
                next_turn().await;
            }
            shared.1.take()
        };
        block_on(test).unwrap()
    }

    #[test]
    fn long_work_gets_one_piece_a_turn_and_its_tasks_alternate() {
        let pieces = share_a_time_slice(3, 4);
        assert!(pieces.windows(2).all(|pair| pair[0].1 < pair[1].1), "{pieces:?}");
        // The first to be stopped waits with the others, so it may get a second piece before them.
        assert!(pieces[1..].windows(2).all(|pair| pair[0].0 != pair[1].0), "{pieces:?}");
    }

    #[test]
    fn a_time_slice_that_is_over_is_noticed_within_a_few_requests_and_stays_so() {
        let test = async {
            let time_slice = TimeSlice::default();
            assert!(!time_slice.seems_over());
            std::thread::sleep(2 * TIME_SLICE);
            assert!((0..REQUESTS_PER_LOOK).any(|_| time_slice.seems_over()) && time_slice.seems_over());
            next_turn().await;
            assert!(!time_slice.seems_over());
            std::thread::sleep(2 * TIME_SLICE);
            crate::now();
            assert!(time_slice.seems_over());
        };
        block_on(test).unwrap();
    }
}
