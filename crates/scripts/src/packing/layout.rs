//! `struct`: numbers and strings, laid out as a format says. Sizes are those of C on a 64-bit machine.

use super::{Exchange, Fault, Outcome, integer_of};
use crate::pause;
use crate::strings::append;

const MOST_INTEGER_BYTES: usize = 32;
const NATURAL_ALIGNMENT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Item {
    Integer {
        is_signed: bool,
    },
    Float,
    Padding,
    /// Of a size that is given, or if that is zero, of any.
    Bytes,
    /// Ended by a zero.
    Text,
}

struct Format<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
    alignment: usize,
}

impl Format<'_> {
    fn new(text: &[u8]) -> Format<'_> {
        let rest = text.split(|&byte| byte == 0).next().unwrap_or_default();
        Format { rest, is_big_endian: false, alignment: 1 }
    }

    /// The next item, the padding before it if it would be at `offset`, and its size.
    fn next(&mut self, offset: usize, exchange: &Exchange<'_>) -> Outcome<Option<(Item, usize, usize)>> {
        while let Some(&letter) = self.rest.split_off_first() {
            pause::work(1, 0)?;
            let integer = Item::Integer { is_signed: letter.is_ascii_lowercase() };
            let (item, size) = match letter {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, 8),
                b'i' | b'I' => (integer, self.integer_size()?),
                b'f' => (Item::Float, 4),
                b'd' => (Item::Float, 8),
                b'x' => (Item::Padding, 1),
                b'c' => (Item::Bytes, self.number_or(1)?),
                b's' => (Item::Text, 0),
                _ => {
                    self.set(letter, exchange)?;
                    continue;
                }
            };
            let step = if item == Item::Bytes { 1 } else { size.clamp(1, self.alignment) };
            return Ok(Some((item, (step - (offset & (step - 1))) & (step - 1), size)));
        }
        Ok(None)
    }

    fn set(&mut self, letter: u8, exchange: &Exchange<'_>) -> Outcome {
        match letter {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = letter == b'>',
            b'!' => match self.number_or(NATURAL_ALIGNMENT)? {
                alignment if alignment.is_power_of_two() => self.alignment = alignment,
                other => return Err(Fault::Script(format!("alignment {other} is not a power of 2"))),
            },
            _ => {
                return Err(exchange
                    .bad_argument(1, format_args!("invalid format option '{}'", letter.escape_ascii())));
            }
        }
        Ok(())
    }

    fn integer_size(&mut self) -> Outcome<usize> {
        match self.number_or(4)? {
            size @ ..=MOST_INTEGER_BYTES => Ok(size),
            size => Err(Fault::Script(format!(
                "integral size {size} is larger than limit of {MOST_INTEGER_BYTES}"
            ))),
        }
    }

    fn number_or(&mut self, default: usize) -> Outcome<usize> {
        let length = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits =
            str::from_utf8(self.rest.split_off(..length).expect("they are there")).expect("they are ASCII");
        Ok(if length == 0 {
            default
        } else {
            digits.parse::<i32>().map_err(|_| "integral size overflow")? as usize
        })
    }

    /// From little-endian to the format's order, or back.
    fn reordered(&self, bytes: &[u8]) -> smallvec::SmallVec<[u8; MOST_INTEGER_BYTES]> {
        if self.is_big_endian { bytes.iter().rev().copied().collect() } else { bytes.into() }
    }
}

pub(crate) fn pack(exchange: &mut Exchange<'_>) -> Outcome {
    let (format, mut output, mut number) = (exchange.string(1)?.as_bytes().to_vec(), Vec::new(), 1);
    let mut format = Format::new(&format);
    while let Some((item, padding, size)) = format.next(output.len(), exchange)? {
        output.resize(output.len() + padding, 0);
        number += usize::from(item != Item::Padding);
        let mut bytes = [0; MOST_INTEGER_BYTES];
        match item {
            Item::Padding => {}
            Item::Integer { .. } => {
                let integer = exchange.number(number)?;
                bytes[..8].copy_from_slice(
                    &if integer < 0.0 { integer as i64 as u64 } else { integer as u64 }.to_le_bytes(),
                );
            }
            Item::Float if size == 4 => {
                bytes[..4].copy_from_slice(&(exchange.number(number)? as f32).to_le_bytes())
            }
            Item::Float => bytes[..8].copy_from_slice(&exchange.number(number)?.to_le_bytes()),
            Item::Bytes | Item::Text => {
                let text = exchange.string(number)?;
                let text = text.as_bytes();
                let part = if size == 0 { Some(&text[..]) } else { text.get(..size) };
                append(
                    &mut output,
                    part.ok_or_else(|| exchange.bad_argument(number + 1, "string too short"))?,
                )?;
                output.extend((item == Item::Text).then_some(0));
                continue;
            }
        }
        append(&mut output, &format.reordered(&bytes[..size]))?;
    }
    exchange.give_bytes(&output)
}

/// The last result is the position after what was read.
pub(crate) fn unpack(exchange: &mut Exchange<'_>) -> Outcome {
    let (format, input) = (exchange.string(1)?, exchange.string(2)?);
    let (format, input) = (format.as_bytes(), input.as_bytes());
    let position = usize::try_from(exchange.integer_or(3, 1)?).unwrap_or(usize::MAX / 2);
    let mut offset =
        position.checked_sub(1).ok_or_else(|| exchange.bad_argument(3, "offset must be 1 or greater"))?;
    let mut format = Format::new(&format);
    while let Some((item, padding, mut size)) = format.next(offset, exchange)? {
        offset += padding;
        if (item, size) == (Item::Bytes, 0) && offset <= input.len() {
            let earlier = exchange.lua.coerce_number(exchange.results.raw_get(exchange.result_count)?)?;
            size = earlier.map(|size| size as i64 as usize).ok_or("format 'c0' needs a previous size")?;
            exchange.result_count -= 1;
        }
        let rest = input.get(offset..).filter(|rest| rest.len() >= size);
        let rest = rest.ok_or_else(|| exchange.bad_argument(2, "data string too short"))?;
        match item {
            Item::Padding => {}
            Item::Integer { is_signed } => {
                exchange.give(integer_of(format.reordered(&rest[..size]).iter().rev(), is_signed))?
            }
            Item::Float => exchange.give(match format.reordered(&rest[..size])[..] {
                [a, b, c, d] => f32::from_le_bytes([a, b, c, d]).into(),
                ref eight => f64::from_le_bytes(eight.try_into().expect("there are two sizes")),
            })?,
            Item::Bytes => exchange.give_bytes(&rest[..size])?,
            Item::Text => {
                size = 1 + memchr::memchr(0, rest).ok_or("unfinished string in data")?;
                exchange.give_bytes(&rest[..size - 1])?;
            }
        }
        offset += size;
    }
    exchange.give(offset + 1)
}

pub(crate) fn size(exchange: &mut Exchange<'_>) -> Outcome {
    let (format, mut offset) = (exchange.string(1)?, 0);
    let format = format.as_bytes();
    let mut format = Format::new(&format);
    while let Some((item, padding, size)) = format.next(offset, exchange)? {
        match (item, size) {
            (Item::Text, _) => return Err(exchange.bad_argument(1, "option 's' has no fixed size")),
            (Item::Bytes, 0) => return Err(exchange.bad_argument(1, "option 'c0' has no fixed size")),
            _ => offset += padding + size,
        }
    }
    exchange.give(offset)
}
