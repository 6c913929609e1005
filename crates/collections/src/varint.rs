//! Numbers in seven bits a byte, lowest first. The high bit says that more follow.

use crate::{Error, Result};

#[inline]
pub fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// At most 56 bits, so that sums of a few cannot overflow.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Result<u64> {
    let mut number = 0;
    for (index, &byte) in bytes.iter().take(8).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Ok(number);
        }
    }
    Err(Error::Damaged)
}

/// A length, and that many bytes.
#[inline]
pub fn take_slice<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = take(bytes)?;
    bytes.split_off(..length as usize).ok_or(Error::Damaged)
}

#[inline]
pub fn put_slice(out: &mut Vec<u8>, slice: &[u8]) {
    put(out, slice.len() as u64);
    out.extend_from_slice(slice);
}
