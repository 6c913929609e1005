//! A latency histogram that can be saved and added to another.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::history::Micros;

/// Stands for the latency of a request that failed.
pub const INFINITE: Micros = 1 << 32;

/// Rounds up, by less than 1%.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Steps", into = "Steps")]
pub struct Latencies(Histogram<u64>);

/// The distance from each recorded latency to the one before, and its count. This compresses well.
#[derive(Serialize, Deserialize)]
struct Steps(Vec<(u32, u64)>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two significant digits are allowed"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Micros, count: u64) {
        self.0.record_n(latency.min(INFINITE), count).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn count_above(&self, latency: Micros) -> u64 {
        let above = self.0.iter_recorded().filter(|step| step.value_iterated_to() > latency);
        above.map(|step| step.count_at_value()).sum()
    }

    /// Zero if nothing was recorded.
    pub fn quantile(&self, quantile: f64) -> Micros {
        self.0.value_at_quantile(quantile).min(INFINITE)
    }
}

impl From<Latencies> for Steps {
    fn from(latencies: Latencies) -> Self {
        let mut previous = 0;
        let steps = latencies.0.iter_recorded().map(|step| {
            let latency = step.value_iterated_to().min(INFINITE - 1) as u32;
            (latency - std::mem::replace(&mut previous, latency), step.count_at_value())
        });
        Self(steps.collect())
    }
}

impl From<Steps> for Latencies {
    fn from(steps: Steps) -> Self {
        let (mut latencies, mut latency) = (Self::default(), 0_u32);
        for (step, count) in steps.0 {
            latency = latency.saturating_add(step);
            latencies.record(if latency == u32::MAX { INFINITE } else { latency.into() }, count);
        }
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_and_failures_survive_saving() {
        let mut latencies = Latencies::default();
        (1..=990).for_each(|latency| latencies.record(latency, 1));
        latencies.record(INFINITE, 10);
        let saved: Latencies = serde_json::from_str(&serde_json::to_string(&latencies).unwrap()).unwrap();
        assert_eq!([0.2, 0.99, 0.999].map(|quantile| saved.quantile(quantile)), [200, 991, INFINITE]);
        assert_eq!((saved.count(), saved.count_above(2000)), (1000, 10));
    }
}
