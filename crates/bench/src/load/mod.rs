//! What the generator asks for: keys, values, and the streams of requests.

mod keys;
mod places;
mod sweep;
mod traffic;
mod value;

pub use keys::{Keys, Part};
pub use places::{NEAREST, Place, RADIUS_METRES};
pub use sweep::{KeySet, Load, ReadBack};
pub use traffic::{Mix, Pace, Profile, Traffic};
pub use value::Values;

/// Spreads a number's bits evenly (the finaliser of SplitMix64).
pub fn scramble(number: u64) -> u64 {
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}
