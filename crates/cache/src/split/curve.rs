//! From reuse times to the share of reads that a cache of any size would miss.
//!
//! Keys are taken to fall into classes, where a key of class `n` is read once in `2^n` reads, at random.
//! The classes' shares of the traffic are fitted to the measured reuse times by expectation-maximisation,
//! which also smooths away the sample's noise. A cache then behaves much like one that holds the keys read
//! within some window (once if it goes by recency, twice if by frequency), and each length of window gives
//! one point of its curve.

use std::array::from_fn;

use super::reuse::{OCTAVES, Octave, first_age};
use crate::values::entry_bytes;

const CLASSES: usize = OCTAVES;
const FITTING_ROUNDS: usize = 24;
/// Keeps every class alive, so that the fit can follow a change of traffic.
const LEAST_SHARE: f64 = 1e-5;
const BLUR: f64 = 0.1;
/// An octave counts as measured once it has been watched for this many times its width.
const LEAST_COVERAGE: f64 = 32.0;

#[derive(Clone, Copy, Default)]
pub(super) struct Point {
    pub keys: f64,
    /// What those keys take as cached values.
    pub bytes: f64,
    pub miss: f64,
}

/// Points in order of size, from an empty cache to one that holds every key.
pub(super) struct Curve(Vec<Point>);

impl Curve {
    pub fn at(&self, size: f64, measure: fn(&Point) -> f64) -> Point {
        let after = self.0.partition_point(|point| measure(point) <= size);
        let low = self.0[after.saturating_sub(1)];
        let Some(high) = self.0.get(after) else { return low };
        let along = (size - measure(&low)) / (measure(high) - measure(&low));
        let between = |low: f64, high: f64| low + (high - low) * along;
        Point {
            keys: between(low.keys, high.keys),
            bytes: between(low.bytes, high.bytes),
            miss: between(low.miss, high.miss),
        }
    }
}

/// The share of reads that goes to each class.
pub(super) struct Popularity([f64; CLASSES]);

impl Popularity {
    pub fn new() -> Self {
        Self([1.0 / CLASSES as f64; CLASSES])
    }

    /// Refines the last fit. No key is taken to wait longer than `horizon` reads.
    pub fn fit(&mut self, octaves: &[Octave; OCTAVES], horizon: u64) {
        let outcomes = outcomes(octaves);
        // Blurring keeps the fit from chasing noise, and lets it spread into classes that it had left.
        let slowest = (horizon.ilog2() as usize).min(CLASSES - 1);
        let share = |class: usize| self.0[class.min(slowest)].max(LEAST_SHARE);
        let blurred = |class: usize| {
            share(class) * (1.0 - 2.0 * BLUR) + (share(class.saturating_sub(1)) + share(class + 1)) * BLUR
        };
        self.0 = from_fn(|class| if class <= slowest { blurred(class) } else { 0.0 });
        for _ in 0..FITTING_ROUNDS {
            let mut refined = [0.0; CLASSES];
            for (observed, chances) in &outcomes {
                let joint: [f64; CLASSES] = from_fn(|class| self.0[class] * chances[class]);
                let scale = observed / joint.iter().sum::<f64>().max(f64::MIN_POSITIVE);
                refined = from_fn(|class| refined[class] + joint[class] * scale);
            }
            self.0 = refined;
        }
    }

    /// The share of reads whose key was not among the previous `reads`. No cache that young has it.
    pub fn unseen_within(&self, reads: f64) -> f64 {
        self.0.iter().enumerate().map(|(class, share)| share * (-reads / interval(class)).exp()).sum()
    }

    /// `holds` gives the chance that a key is cached, from the reads that it expects in the window.
    /// `mean_bytes` is the length of the average key and value read.
    pub fn curve(
        &self,
        holds: fn(f64) -> f64,
        octaves: &[Octave; OCTAVES],
        keys: f64,
        mean_bytes: f64,
    ) -> Curve {
        let sizes =
            octaves.map(|octave| entry_bytes((octave.returned_bytes + mean_bytes) / (octave.returns + 1.0)));
        let mut last = Point { miss: 1.0, ..Point::default() };
        let mut points = vec![last];
        for window in (0..2 * CLASSES).map(|half_octaves| (half_octaves as f64 / 2.0).exp2()) {
            let mut point = Point { miss: 1.0, ..Point::default() };
            for (class, (share, size)) in self.0.iter().zip(sizes).enumerate() {
                let held = share * holds(window / interval(class));
                point.keys += held * interval(class);
                point.bytes += held * interval(class) * size;
                point.miss -= held;
            }
            // The keys not yet held cannot do worse than share the remaining reads evenly.
            if point.keys >= keys || point.miss * (keys - last.keys) > last.miss * (keys - point.keys) {
                break;
            }
            points.push(point);
            last = point;
        }
        points.push(Point {
            keys,
            bytes: last.bytes + (keys - last.keys) * entry_bytes(mean_bytes),
            miss: 0.0,
        });
        Curve(points)
    }
}

fn interval(class: usize) -> f64 {
    (1u64 << class) as f64
}

pub(super) fn read_once(expected: f64) -> f64 {
    -(-expected).exp_m1()
}

pub(super) fn read_twice(expected: f64) -> f64 {
    match expected {
        ..1e-3 => expected * expected / 2.0,
        30.0.. => 1.0,
        _ => 1.0 - (-expected).exp() * (1.0 + expected),
    }
}

/// For each measured octave, and for all later ages together: the share of keys that return then, and the
/// chance that a key of each class would.
fn outcomes(octaves: &[Octave; OCTAVES]) -> Vec<(f64, [f64; CLASSES])> {
    let mut outcomes = Vec::with_capacity(OCTAVES + 1);
    let (mut away, mut class_away) = (1.0, [1.0; CLASSES]);
    for (index, octave) in octaves.iter().enumerate() {
        let width = interval(index);
        if octave.reads_watched < width * LEAST_COVERAGE {
            break;
        }
        let returning = away * read_once(width * octave.returns / octave.reads_watched);
        let still_away: [f64; CLASSES] =
            from_fn(|class| (-(first_age(index + 1) as f64) / interval(class)).exp());
        outcomes.push((returning, from_fn(|class| class_away[class] - still_away[class])));
        (away, class_away) = (away - returning, still_away);
    }
    outcomes.push((away, class_away));
    outcomes
}
