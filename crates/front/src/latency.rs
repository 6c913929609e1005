//! How long each kind of command takes, from taking its request to having its reply.
//!
//! Nothing here reads the clock. Each turn does, and so does every eighth request that is taken.

use std::cell::Cell;
use std::time::Duration;

use tenure_commands::{Command, commands};
use tenure_host::{Instant, latest_reading};

/// Each bucket's bound is twice the one before, and the last has none.
pub const BUCKETS: usize = 19;
pub const FIRST_BOUND: Duration = Duration::from_nanos(62_500);

/// A request's command, in the low bits of the instant at which it was taken.
#[derive(Clone, Copy, Default)]
pub struct Timing(u64);

const NUMBER_MASK: u64 = (1 << Command::NUMBER_BITS) - 1;

impl Timing {
    #[inline]
    pub fn begin(command: &'static Command) -> Timing {
        Timing::since(latest_reading(), command)
    }

    #[inline]
    pub fn since(began: Instant, command: &'static Command) -> Timing {
        Timing(began.0 & !NUMBER_MASK | u64::from(command.number()))
    }

    /// For a step of a command, which is not counted.
    pub fn of_step() -> Timing {
        Timing::begin(commands().next().expect("there are commands"))
    }

    pub fn command(self) -> &'static Command {
        commands().nth(self.number()).expect("it came from the table")
    }

    #[inline]
    pub fn began(self) -> Instant {
        Instant(self.0 & !NUMBER_MASK)
    }

    #[inline]
    fn number(self) -> usize {
        (self.0 & NUMBER_MASK) as usize
    }
}

#[derive(Clone, Copy, Default)]
pub struct Histogram<Count = u64> {
    pub buckets: [Count; BUCKETS],
    pub microseconds: Count,
    pub errors: Count,
}

impl Histogram {
    pub fn calls(&self) -> u64 {
        self.buckets.iter().sum()
    }

    pub fn add(&mut self, other: &Histogram) {
        self.buckets.iter_mut().zip(other.buckets).for_each(|(sum, count)| *sum += count);
        self.microseconds += other.microseconds;
        self.errors += other.errors;
    }
}

/// One front's, by the command's number.
pub struct Latencies(Box<[Histogram<Cell<u64>>]>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(commands().map(|_| Histogram::default()).collect())
    }
}

impl Latencies {
    /// Returns the microseconds that the request took.
    #[inline]
    pub fn count(&self, timing: Timing, is_error: bool) -> u64 {
        let nanoseconds = latest_reading().0.saturating_sub(timing.began().0);
        let (histogram, microseconds) = (&self.0[timing.number()], nanoseconds / 1000);
        histogram.buckets[bucket(nanoseconds)].update(|count| count + 1);
        histogram.microseconds.update(|sum| sum + microseconds);
        if is_error {
            histogram.errors.update(|count| count + 1);
        }
        microseconds
    }

    /// In the order of [`commands`].
    pub fn read(&self) -> Vec<Histogram> {
        let read = |Histogram { buckets, microseconds, errors }: &Histogram<Cell<u64>>| Histogram {
            buckets: buckets.each_ref().map(Cell::get),
            microseconds: microseconds.get(),
            errors: errors.get(),
        };
        self.0.iter().map(read).collect()
    }
}

#[inline]
fn bucket(nanoseconds: u64) -> usize {
    let bounds = nanoseconds / FIRST_BOUND.as_nanos() as u64;
    ((2 * bounds + 1).ilog2() as usize).min(BUCKETS - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_falls_in_the_first_bucket_whose_bound_is_above_it() {
        for index in 0..BUCKETS - 1 {
            let bound = (FIRST_BOUND.as_nanos() as u64) << index;
            assert_eq!([bucket(bound - 1), bucket(bound)], [index, index + 1]);
        }
        assert_eq!([bucket(0), bucket(u64::MAX)], [0, BUCKETS - 1]);
    }

    #[test]
    fn a_timing_holds_any_command() {
        assert!(commands().all(|command| Timing::begin(command).command().name == command.name));
    }
}
