//! Where drivers are. A place follows from a driver and a write, so an answer shows which write it saw.
//!
//! Every zone is the same 24 by 18 km, and counts in the steps of a geohash, which a server therefore stores exactly.

use super::scramble;
use crate::history::{Micros, SECOND, WriteId};

/// What a search asks for. The smallest zones have about as many drivers within the radius.
pub const NEAREST: usize = 20;
pub const RADIUS_METRES: u32 = 2000;

const EARTH_METRES: f64 = 6_372_797.560_856;
/// Of longitude and of latitude.
const MOST_DEGREES: [f64; 2] = [180.0, 85.051_128_78];
const BITS: u32 = 26;
/// The south-western corner, at 13.2° east and 52.4° north.
const ORIGIN: [u32; 2] = [36_015_091, 54_227_321];
/// About 10 metres.
const STEPS_PER_SECOND: u64 = 24;
/// As of a satellite fix. It also tells apart writes that follow each other closely.
const NOISE_STEPS: u64 = 32;
/// How far a driver goes before turning back.
const BEAT_STEPS: u64 = 8192;

/// Steps to the east and to the north.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place(pub [u16; 2]);

impl Place {
    pub fn of_driver(driver: u32, write: WriteId) -> Place {
        Place([0, 1].map(|axis| {
            let own = scramble(u64::from(driver) << 1 | axis);
            let travelled = (scramble(own) >> 32) + write.sent() * STEPS_PER_SECOND / SECOND;
            let along = (travelled % (2 * BEAT_STEPS)).abs_diff(BEAT_STEPS);
            (central(own, (1 << 16) - BEAT_STEPS - NOISE_STEPS)
                + along
                + scramble(own ^ write.0) % NOISE_STEPS) as u16
        }))
    }

    /// The centre of the search that is due then.
    pub fn of_rider(key: u32, due: Micros) -> Place {
        Place(
            [0, 1].map(|axis| central(scramble(scramble(due << 1 | axis) ^ u64::from(key)), 1 << 16) as u16),
        )
    }

    /// `None` if it is outside the zone.
    pub fn of_geohash(hash: u64) -> Option<Place> {
        let offset = |axis: usize| {
            let step = (0..BITS).fold(0, |step, bit| step | (hash >> (2 * bit + 1 - axis as u32) & 1) << bit);
            u16::try_from(step.checked_sub(ORIGIN[axis].into())?).ok()
        };
        Some(Place([offset(0)?, offset(1)?])).filter(|_| hash >> (2 * BITS) == 0)
    }

    /// The longitude and the latitude of its middle.
    pub fn degrees(self) -> [f64; 2] {
        [0, 1].map(|axis| {
            let step = f64::from(ORIGIN[axis] + u32::from(self.0[axis])) + 0.5;
            (2.0 * step / f64::from(1 << BITS) - 1.0) * MOST_DEGREES[axis]
        })
    }

    pub fn metres_to(self, other: Place) -> f64 {
        let [[east, north], [other_east, other_north]] =
            [self, other].map(|place| place.degrees().map(f64::to_radians));
        let haversine = |angle: f64| (angle / 2.0).sin().powi(2);
        let sum =
            haversine(other_north - north) + north.cos() * other_north.cos() * haversine(other_east - east);
        2.0 * EARTH_METRES * sum.sqrt().asin()
    }

    /// The corners of a rectangle that holds every place within this distance.
    pub fn bounds(self, metres: f64) -> [Place; 2] {
        const SHORTEST_STEP_METRES: f64 = 0.28;
        let steps = (metres / SHORTEST_STEP_METRES).ceil() as u16;
        [u16::saturating_sub, u16::saturating_add].map(|go| Place(self.0.map(|step| go(step, steps))))
    }
}

/// A step below `bound`, more often near the middle.
fn central(random: u64, bound: u64) -> u64 {
    (((random & 0xffff) + (random >> 16 & 0xffff)) * bound) >> 17
}
