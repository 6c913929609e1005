//! Numbers in seven bits a byte, lowest first. The high bit says that more follow.

use crate::{Error, Result};

#[inline]
pub fn put(out: &mut Vec<u8>, mut number: u32) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn length(number: u32) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Result<u32> {
    match **bytes {
        [byte @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            Ok(byte.into())
        }
        _ => take_long(bytes),
    }
}

#[inline]
fn take_long(bytes: &mut &[u8]) -> Result<u32> {
    let mut number = 0;
    for (index, &byte) in bytes.iter().take(5).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return u32::try_from(number).map_err(|_| Error::Damaged);
        }
    }
    Err(Error::Damaged)
}

/// A length, and that many bytes.
#[inline(always)]
pub fn take_slice<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = take(bytes)?;
    bytes.split_off(..length as usize).ok_or(Error::Damaged)
}

#[inline]
pub fn put_slice(out: &mut Vec<u8>, slice: &[u8]) {
    put(out, slice.len() as u32);
    out.extend_from_slice(slice);
}
