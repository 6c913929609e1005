//! Reading and writing 64-bit floating-point numbers as Valkey does.

use tenure_resp::Reply;

/// A decimal number or an infinity. One that is too large or too small to be held is rounded to infinity or zero.
fn parse_rounded(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|number: &f64| !number.is_nan())
}

/// As [`parse_rounded`], where nothing at all is zero.
pub(crate) fn parse_loosely(text: &[u8]) -> Option<f64> {
    if text.is_empty() { Some(0.0) } else { parse_rounded(text) }
}

/// As [`parse_rounded`], but such numbers are refused.
pub(crate) fn parse(text: &[u8]) -> Option<f64> {
    let has_magnitude = || {
        text.iter().take_while(|byte| !matches!(byte, b'e' | b'E')).any(|byte| matches!(byte, b'1'..=b'9'))
    };
    parse_rounded(text).filter(|&number| number.is_finite() && number != 0.0 || !has_magnitude())
}

pub(crate) fn reply_double(number: f64, reply: &mut Reply<'_>) {
    match as_integer(number) {
        Some(integer) => reply.double(itoa::Buffer::new().format(integer)),
        None => reply.double(&double_text(number)),
    }
}

/// The fewest digits that give the number back, with an exponent where Valkey uses one.
pub fn double_text(number: f64) -> String {
    if let Some(integer) = as_integer(number) {
        return integer.to_string();
    }
    let scientific = format!("{number:e}");
    let Some((digits, exponent)) = scientific.split_once('e') else { return scientific.to_lowercase() };
    let exponent: i32 = exponent.parse().expect("it was just written");
    let decimals = digits.bytes().filter(u8::is_ascii_digit).count() as i32 - 1 - exponent;
    let is_plain = if decimals <= 0 { decimals > -8 } else { decimals < 7 || exponent.abs() < 4 };
    if is_plain { number.to_string() } else { format!("{digits}e{exponent:+}") }
}

fn as_integer(number: f64) -> Option<i64> {
    (number.fract() == 0.0 && number.abs() <= (1u64 << 62) as f64).then_some(number as i64)
}
