//! Points on a sphere, and the geohashes that are their scores.
//!
//! A geohash interleaves 26 bits of longitude with 26 of latitude, so every [`Cell`] is a range of scores. The
//! eastern and northern edges themselves need a 27th bit.

use std::f64::consts::FRAC_PI_2;
use std::ops::Range;

use crate::failure::{Outcome, failure};
use crate::keyed::arguments::{Arguments, float};

pub(super) const RADIUS_METRES: f64 = 6_372_797.560_856;
const MAX_LONGITUDE: f64 = 180.0;
/// Where the square Mercator map ends.
const MAX_LATITUDE: f64 = 85.051_128_78;
const BITS: u32 = 26;
const STEPS: f64 = (1 << BITS) as f64;
const BASE_32: &[u8; 32] = b"0123456789bcdefghjkmnpqrstuvwxyz";

/// In degrees.
#[derive(Clone, Copy, Default)]
pub(super) struct Point {
    pub longitude: f64,
    pub latitude: f64,
}

impl Point {
    pub fn parse(arguments: &mut Arguments<'_>) -> Outcome<Point> {
        let (longitude, latitude) = (float(arguments.operand()?)?, float(arguments.operand()?)?);
        if longitude.abs() > MAX_LONGITUDE || latitude.abs() > MAX_LATITUDE {
            return Err(failure!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}"));
        }
        Ok(Point { longitude, latitude })
    }

    /// The middle of the score's smallest cell.
    pub fn of_score(score: f64) -> Point {
        let middle =
            |step: u32, max| ((edge(step.into(), max) + edge(u64::from(step) + 1, max)) / 2.0).min(max);
        let hash = score as u64;
        Point {
            longitude: middle(gather(hash >> 1), MAX_LONGITUDE),
            latitude: middle(gather(hash), MAX_LATITUDE),
        }
    }

    pub fn score(self) -> f64 {
        self.hash(MAX_LATITUDE) as f64
    }

    /// The standard form, whose latitudes reach the poles. Its last letter is beyond the bits that there are.
    pub fn geohash(self) -> [u8; 11] {
        let hash = self.hash(90.0);
        std::array::from_fn(|letter| {
            BASE_32[if letter < 10 { (hash >> (47 - 5 * letter)) as usize % 32 } else { 0 }]
        })
    }

    fn hash(self, max_latitude: f64) -> u64 {
        let step = |degrees: f64, max: f64| ((degrees + max) / (2.0 * max) * STEPS) as u32;
        spread(step(self.longitude, MAX_LONGITUDE)) << 1 | spread(step(self.latitude, max_latitude))
    }

    /// Along a great circle.
    pub fn metres_to(self, other: Point) -> f64 {
        let [from, to] = [self.latitude.to_radians(), other.latitude.to_radians()];
        let across = ((other.longitude.to_radians() - self.longitude.to_radians()) / 2.0).sin();
        if across == 0.0 {
            return RADIUS_METRES * (to - from).abs();
        }
        arc_metres(((to - from) / 2.0).sin(), across, from.cos() * to.cos())
    }
}

/// The haversine formula, from the sines of half of each difference and the product of the latitudes' cosines.
fn arc_metres(along: f64, across: f64, cosines: f64) -> f64 {
    2.0 * RADIUS_METRES * (along * along + cosines * across * across).sqrt().min(1.0).asin()
}

fn edge(step: u64, max: f64) -> f64 {
    -max + step as f64 / STEPS * (2.0 * max)
}

/// Puts the bits in the even places.
fn spread(bits: u32) -> u64 {
    (0..5).rev().fold(bits.into(), |bits: u64, round| (bits | bits << (1 << round)) & stripes(round))
}

fn gather(bits: u64) -> u32 {
    (0..5).fold(bits, |bits, round| (bits & stripes(round)) | (bits & stripes(round)) >> (1 << round)) as u32
}

/// Ones and zeros in turn, in runs of `2^round`.
const fn stripes(round: u32) -> u64 {
    u64::MAX / ((1 << (1 << round)) + 1)
}

/// A rectangle of longitudes and latitudes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cell {
    first_hash: u64,
    /// Each side is `2^size` steps.
    size: u32,
}

impl Cell {
    pub const WORLD: Cell = Cell { first_hash: 0, size: BITS + 1 };

    /// At longitude 180, hashes are beyond 2^53, where doubles are even. Rounding up leaves each double in its own cell.
    pub fn scores(self) -> Range<f64> {
        let round_up =
            |hash: u64| if (hash as f64 as u64) < hash { (hash as f64).next_up() } else { hash as f64 };
        round_up(self.first_hash)..round_up(self.first_hash + (1 << (2 * self.size)))
    }

    pub fn is_smallest(self) -> bool {
        self.size == 0
    }

    /// Those that any point can lie in.
    pub fn quarters(self) -> impl Iterator<Item = Cell> {
        let size = self.size - 1;
        let quarters =
            (0..4).map(move |quarter| Cell { first_hash: self.first_hash + (quarter << (2 * size)), size });
        quarters.filter(|cell| gather(cell.first_hash).max(gather(cell.first_hash >> 1)) <= 1 << BITS)
    }

    /// From south to north.
    pub fn height_metres(self) -> f64 {
        RADIUS_METRES * (2.0 * MAX_LATITUDE).to_radians() * f64::from(1 << self.size) / STEPS
    }

    /// The south-western and the north-eastern.
    pub fn corners(self) -> [Point; 2] {
        let steps = [self.first_hash >> 1, self.first_hash].map(|bits| u64::from(gather(bits)));
        [0, 1 << self.size].map(|offset| Point {
            longitude: edge(steps[0] + offset, MAX_LONGITUDE).min(MAX_LONGITUDE),
            latitude: edge(steps[1] + offset, MAX_LATITUDE).min(MAX_LATITUDE),
        })
    }
}

/// Bounds the distances from one point, without trigonometry.
pub(super) struct Gauge {
    centre: Point,
    /// The least product of the cosines of its latitude and of one within reach.
    cosines: f64,
}

impl Gauge {
    pub fn new(centre: Point, reach_metres: f64) -> Gauge {
        let farthest =
            (centre.latitude.abs() + (reach_metres / RADIUS_METRES).to_degrees()).min(MAX_LATITUDE);
        Gauge { centre, cosines: centre.latitude.to_radians().cos() * farthest.to_radians().cos() }
    }

    /// No point between these corners that is within reach is nearer, even after rounding.
    pub fn least_metres_to(&self, [low, high]: [Point; 2]) -> f64 {
        let gap = |low: f64, high: f64, degrees: f64| (low - degrees).max(degrees - high).max(0.0);
        let around =
            [-360.0, 0.0, 360.0].map(|turn| gap(low.longitude, high.longitude, self.centre.longitude + turn));
        // Two terms of its series are less than a sine, and a sine is less than its arc.
        let [along, across] =
            [gap(low.latitude, high.latitude, self.centre.latitude), around[0].min(around[1]).min(around[2])]
                .map(|degrees| degrees.to_radians() / 2.0)
                .map(|half| half - half.powi(3) * (1.0 / 6.0));
        let chord = 2.0 * RADIUS_METRES * (along * along + self.cosines * across * across).sqrt();
        (chord * (1.0 - 1e-6) - 1e-3).max(0.0)
    }

    /// One that holds every point within reach.
    pub fn cell_around(&self, reach_metres: f64) -> Cell {
        let along = ((reach_metres + 1.0) / RADIUS_METRES).to_degrees();
        // The sine of half a difference in longitude is at least that difference over π.
        let across = along * FRAC_PI_2 / self.cosines.sqrt();
        let Point { longitude, latitude } = self.centre;
        if longitude.abs() + across >= MAX_LONGITUDE || latitude.abs() + along >= MAX_LATITUDE {
            return Cell::WORLD;
        }
        let [low, high] = [-1.0, 1.0].map(|side| {
            Point { longitude: longitude + side * across, latitude: latitude + side * along }
                .hash(MAX_LATITUDE)
        });
        let size = (u64::BITS - (low ^ high).leading_zeros()).div_ceil(2);
        Cell { first_hash: low >> (2 * size) << (2 * size), size }
    }
}
