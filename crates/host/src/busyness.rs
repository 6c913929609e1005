//! How busy a thread is: the time that it would need if it were saturated.
//!
//! A thread with time to spare spends it on polling and on smaller batches, so it never looks idle. What larger batches
//! save is mostly system calls. So this counts the time in turns, less the calls that batching would have saved: those
//! that move little, on a socket that has only just had one. See journal/busyness.md.

use std::io;
use std::time::Duration;

use crate::{Instant, SocketId};

/// A saturated thread gets round to each socket no more often than this.
const BATCH_PERIOD: Duration = Duration::from_millis(1);
/// The cost of a call that moves this much is mostly in its bytes.
const AMPLE_BYTES: usize = 16 << 10;
const CALLS_PER_SAMPLE: u32 = 16;
/// The thread lost its core during a call that took longer.
const LONGEST_CALL: Duration = Duration::from_micros(100);
/// A new sample's weight in the usual cost is one in this.
const SMOOTHING: u32 = 16;
/// A thread that keeps up has short turns, which leave no work over. It is never idle either, because smaller batches cost
/// more, so its CPU time does not show how much more it could do.
const LONG_TURN: Duration = Duration::from_micros(500);

#[derive(Clone, Copy)]
pub enum Direction {
    Read,
    Write,
}

#[derive(Default)]
struct Calls {
    /// By socket: until when a further call could have been saved.
    batch_ends: Vec<Instant>,
    avoidable: u32,
    usual_cost: Duration,
}

/// One thread's account, which its host keeps.
#[derive(Default)]
pub struct Busyness {
    pub busy: Duration,
    pub behind: Duration,
    avoidable_in_turn: Duration,
    calls: [Calls; 2],
}

impl Busyness {
    /// After the turn, the thread let others have its core for `yielded`.
    pub fn end_turn(&mut self, length: Duration, yielded: Duration, has_work_left: bool) {
        self.busy += length.saturating_sub(std::mem::take(&mut self.avoidable_in_turn));
        if has_work_left || length > LONG_TURN {
            self.behind += length + yielded;
        }
    }

    /// Makes a `call` that returns how many bytes it moved. `lately` is a reading from this turn.
    #[inline]
    pub fn call(
        &mut self,
        socket: SocketId,
        direction: Direction,
        lately: Instant,
        now: impl Fn() -> Instant,
        call: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        let Calls { batch_ends, avoidable, usual_cost } = &mut self.calls[direction as usize];
        if socket >= batch_ends.len() {
            batch_ends.resize(socket + 1, Instant::default());
        }
        if lately >= batch_ends[socket] {
            batch_ends[socket] = lately + BATCH_PERIOD;
            return call();
        }
        let began = avoidable.is_multiple_of(CALLS_PER_SAMPLE).then(&now);
        *avoidable = avoidable.wrapping_add(1);
        let outcome = call();
        if !matches!(outcome, Ok(AMPLE_BYTES..)) {
            if let Some(cost) = began.map(|began| now() - began).filter(|&cost| cost < LONGEST_CALL) {
                *usual_cost = (*usual_cost * (SMOOTHING - 1) + cost) / SMOOTHING;
            }
            self.avoidable_in_turn += *usual_cost;
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const CALL: Duration = Duration::from_micros(8);
    const WORK: Duration = Duration::from_micros(2);

    /// The share of a second that counts as busy, when requests come evenly and each gets a turn and a call of its own.
    fn busy_share(requests: u32, sockets: usize, bytes: usize) -> f64 {
        let (mut account, clock) = (Busyness::default(), Cell::new(Instant(0)));
        for request in 0..requests {
            clock.set(Instant(0) + Duration::from_secs(1) * request / requests);
            let call = || {
                clock.update(|now| now + CALL);
                Ok(bytes)
            };
            account
                .call(request as usize % sockets, Direction::Write, clock.get(), || clock.get(), call)
                .unwrap();
            account.end_turn(CALL + WORK, Duration::ZERO, false);
        }
        account.busy.as_secs_f64()
    }

    #[test]
    fn only_calls_that_batching_could_save_are_left_out() {
        // The thread is never idle in any of these.
        let (one_pipeline, many_clients, large_values) = (
            busy_share(100_000, 1, 100),
            busy_share(100_000, 1000, 100),
            busy_share(100_000, 1, AMPLE_BYTES),
        );
        assert!((0.2..0.22).contains(&one_pipeline), "{one_pipeline}");
        assert_eq!([many_clients, large_values], [1.0; 2]);
    }
}
