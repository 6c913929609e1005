//! The run's only source of chance.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Dice(RefCell<ChaCha8Rng>);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(RefCell::new(ChaCha8Rng::seed_from_u64(seed)))
    }

    pub fn bits(&self) -> u128 {
        self.0.borrow_mut().random()
    }

    pub fn between(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.borrow_mut().random_range(range)
    }

    pub fn below(&self, bound: usize) -> usize {
        self.between(0..=bound as u64 - 1) as usize
    }

    /// Over 0, and at most 1.
    pub fn fraction(&self) -> f64 {
        1.0 - self.0.borrow_mut().random::<f64>()
    }

    pub fn one_in(&self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Every order of magnitude in the range is as likely as any other.
    pub fn magnitude(&self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = range.into_inner();
        let bits = self.between(least.max(1).ilog2().into()..=most.max(1).ilog2().into());
        self.between(least.max((1 << bits) - 1)..=most.min((2 << bits) - 1))
    }

    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.magnitude(range.start() * 1000..=range.end() * 1000))
    }
}
