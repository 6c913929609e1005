//! How long confirmations take. Every read waits for one, so they show what background work costs clients.

use std::time::Duration;

const STEPS_PER_DOUBLING: u32 = 4;
/// Up to a second.
const STEPS: usize = 20 * STEPS_PER_DOUBLING as usize;

/// A histogram, whose counts can fade.
#[derive(Clone)]
pub struct Waits([f32; STEPS]);

impl Default for Waits {
    fn default() -> Waits {
        Waits([0.0; STEPS])
    }
}

#[inline]
fn step_of(wait: Duration) -> usize {
    let microseconds = (wait.as_micros() as u64).max(STEPS_PER_DOUBLING.into());
    let doublings = microseconds.ilog2() - STEPS_PER_DOUBLING.ilog2();
    ((u64::from(doublings * STEPS_PER_DOUBLING) + (microseconds >> doublings)) as usize).min(STEPS - 1)
}

fn end_of(step: usize) -> Duration {
    let (doublings, rest) = (step as u32 / STEPS_PER_DOUBLING, step as u32 % STEPS_PER_DOUBLING);
    Duration::from_micros(u64::from(STEPS_PER_DOUBLING + rest + 1) << doublings >> 1)
}

impl Waits {
    #[inline]
    pub fn note(&mut self, wait: Duration) {
        self.0[step_of(wait)] += 1.0;
    }

    /// Keeps this share of its own counts, and adds the others.
    pub fn fade_into(&mut self, kept: f32, later: &Waits) {
        self.0.iter_mut().zip(later.0).for_each(|(own, later)| *own = *own * kept + later);
    }

    /// What all but this share were within. Zero if there were none.
    pub fn all_but(&self, share: f32) -> Duration {
        let mut left = share * self.0.iter().sum::<f32>();
        let step = self.0.iter().rposition(|count| {
            left -= count;
            left < 0.0
        });
        step.map_or(Duration::ZERO, end_of)
    }

    /// Zero if there were none.
    pub fn share_over(&self, limit: Duration) -> f32 {
        self.0[step_of(limit)..].iter().sum::<f32>() / self.0.iter().sum::<f32>().max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_ends_within_a_quarter_above_its_waits() {
        for wait in (8..400_000).step_by(7).map(Duration::from_micros) {
            assert!((wait..=wait * 5 / 4).contains(&end_of(step_of(wait))), "{wait:?}");
        }
    }
}
