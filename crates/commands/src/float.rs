//! The arithmetic of `INCRBYFLOAT`.
//!
//! Valkey adds x86 `long double`s and prints 17 decimals, which is why 0.1 + 0.2 is 0.3 there and not with an
//! `f64`. The same 80-bit format is used here, in software, so every machine gives those digits.

use num_bigint::BigUint;
use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float as _, Round};

const DECIMALS: usize = 17;
const SIGNIFICAND_BITS: i32 = 64;
/// Room for the largest finite number, written out.
const MAX_TEXT_BYTES: usize = 5 * 1024 - 1;

#[derive(Clone, Copy)]
pub(crate) struct Float(X87DoubleExtended);

impl Float {
    /// A decimal number or an infinity.
    pub fn parse(text: &[u8]) -> Option<Float> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= MAX_TEXT_BYTES)?;
        // The standard parser decides what is well formed, and reads the names of infinity.
        let rough = text.parse::<f64>().ok().filter(|rough| !rough.is_nan())?;
        if !text.contains(|letter: char| letter.is_ascii_digit()) {
            return Some(Float(if rough < 0.0 {
                -X87DoubleExtended::INFINITY
            } else {
                X87DoubleExtended::INFINITY
            }));
        }
        let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.value.is_zero() && !parsed.status.is_empty();
        (parsed.value.is_finite() && !vanished).then_some(Float(parsed.value))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum without an exponent or trailing zeros, or `None` if it is not finite.
    pub fn sum_as_text(self, other: Float) -> Option<String> {
        let sum = Some((self.0 + other.0).value).filter(|sum| sum.is_finite())?;
        let digits = format!("{:0>width$}", scaled_magnitude(sum).to_string(), width = DECIMALS + 1);
        let (whole, fraction) = digits.split_at(digits.len() - DECIMALS);
        let fraction = fraction.trim_end_matches('0');
        let sign = if sum.is_negative() && (whole, fraction) != ("0", "") { "-" } else { "" };
        Some(format!("{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." }))
    }
}

/// `|number| * 10^DECIMALS`, rounded half to even.
fn scaled_magnitude(number: X87DoubleExtended) -> BigUint {
    let mut exponent = 0;
    let fraction = number.abs().frexp(&mut exponent);
    let scaled =
        BigUint::from(fraction.scalbn(SIGNIFICAND_BITS).to_u128(128).value) * 10u64.pow(DECIMALS as u32);
    let shift = u64::from((exponent - SIGNIFICAND_BITS).unsigned_abs());
    if exponent >= SIGNIFICAND_BITS {
        return scaled << shift;
    }
    let tie = scaled.trailing_zeros() == Some(shift - 1);
    let round_up = scaled.bit(shift - 1) && (!tie || scaled.bit(shift));
    (scaled >> shift) + u8::from(round_up)
}
