//! Strings as rows of bits, which are numbered from the first byte's highest.

use std::ops::Range;

use tenure_resp::{Reply, Request, parse_integer};

use super::arguments::Arguments;
use super::string::string_value;
use super::{check_size, integer, is};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::{STRING, Scope};

pub(super) const BAD_OFFSET: Failure = Failure::Other("bit offset is not an integer or out of range");
/// A pass over this many bytes takes as long as copying one member's byte.
const BYTES_PER_EFFORT: usize = 8;

/// `scale`: the bits that the number counts at a time.
pub(super) fn offset(text: &[u8], scale: u32) -> Outcome<u64> {
    let count = parse_integer(text).and_then(|number| u32::try_from(number).ok());
    Ok(count.and_then(|count| count.checked_mul(scale)).ok_or(BAD_OFFSET)?.into())
}

/// Beyond the end, all are clear.
pub(super) fn bit(value: &[u8], offset: u64) -> bool {
    value.get((offset / 8) as usize).is_some_and(|byte| byte & 0x80 >> (offset % 8) != 0)
}

pub(super) fn set_bit(value: &mut [u8], offset: u64, is_set: bool) {
    let (byte, mask) = (&mut value[(offset / 8) as usize], 0x80 >> (offset % 8));
    *byte = if is_set { *byte | mask } else { *byte & !mask };
}

/// Changes the first key's string, after lengthening it to hold this many bits. `change` is told whether it grew, and says
/// whether there is an event.
pub(super) fn edit(bits: u64, keys: &mut Scope<'_>, change: impl FnOnce(&mut [u8], bool) -> bool) -> Outcome {
    let length = bits.div_ceil(8) as usize;
    check_size(keys, length)?;
    let deadline_ms = keys.get(0).and_then(|entry| entry.deadline_ms);
    let grows = keys.get(0).is_none_or(|entry| entry.value.len() < length);
    let mut value = keys.edit(length);
    let is_changed = change(&mut value, grows);
    keys.put(0, STRING, deadline_ms, value.freeze());
    if is_changed {
        keys.tell(0, Event::string("setbit"));
    }
    Ok(())
}

pub(crate) fn getbit(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let offset = offset(request.argument(2), 1)?;
    reply.count(bit(string_value(keys)?.unwrap_or_default(), offset).into());
    Ok(())
}

pub(crate) fn setbit(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let offset = offset(request.argument(2), 1)?;
    let is_set = match request.argument(3) {
        text @ (b"0" | b"1") => text == b"1",
        _ => return Err(Failure::Other("bit is not an integer or out of range")),
    };
    let value = string_value(keys)?.unwrap_or_default();
    reply.count(bit(value, offset).into());
    if bit(value, offset) == is_set && offset / 8 < value.len() as u64 {
        return Ok(());
    }
    edit(offset + 1, keys, |value, _| {
        set_bit(value, offset, is_set);
        true
    })
}

/// `[first [last [BYTE | BIT]]]`, which count from the end if they are negative.
struct Span {
    first: i64,
    last: Option<i64>,
    unit_bits: i64,
}

impl Span {
    fn parse(request: &Request, at: usize) -> Outcome<Span> {
        let mut arguments = Arguments::from(request, at);
        if arguments.left() > 3 {
            return Err(Failure::Syntax);
        }
        let first = arguments.operand().ok().map_or(Ok(0), integer)?;
        let last = arguments.operand().ok();
        let unit_bits =
            if !arguments.take("bit") && (arguments.take("byte") || arguments.left() == 0) { 8 } else { 1 };
        arguments.end()?;
        Ok(Span { first, last: last.map(integer).transpose()?, unit_bits })
    }

    fn bits(&self, value: &[u8]) -> Range<u64> {
        let length = value.len() as i64 * 8 / self.unit_bits;
        let index = |index: i64| if index < 0 { (length + index).max(0) } else { index };
        let end = index(self.last.unwrap_or(-1)).saturating_add(1).min(length);
        (index(self.first).min(end) * self.unit_bits) as u64..(end * self.unit_bits) as u64
    }
}

/// The whole bytes among these bits, and the bits before and after those.
fn split(bits: Range<u64>) -> (Range<u64>, Range<usize>, Range<u64>) {
    let start = bits.start.next_multiple_of(8).min(bits.end);
    let end = (bits.end / 8 * 8).max(start);
    (bits.start..start, (start / 8) as usize..(end / 8) as usize, end..bits.end)
}

pub(crate) fn bitcount(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let span = Span::parse(request, 2)?;
    let value = string_value(keys)?.unwrap_or_default();
    let is_backwards = span.first < 0 && span.last.is_some_and(|last| last < span.first);
    let (before, bytes, after) = split(if is_backwards { 0..0 } else { span.bits(value) });
    let (words, rest) = value[bytes].as_chunks();
    let whole =
        words.iter().map(|&word| u64::from_ne_bytes(word)).chain(rest.iter().map(|&byte| byte.into()));
    let edges = before.chain(after).filter(|&offset| bit(value, offset));
    reply.count(whole.map(|word| word.count_ones() as usize).sum::<usize>() + edges.count());
    Ok(())
}

pub(crate) fn bitpos(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let wanted = match integer(request.argument(2))? {
        wanted @ (0 | 1) => wanted == 1,
        _ => return Err(Failure::Other("The bit argument must be 1 or 0.")),
    };
    let span = Span::parse(request, 3)?;
    let Some(value) = string_value(keys)? else {
        reply.integer(-i64::from(wanted));
        return Ok(());
    };
    let bits = span.bits(value);
    let (before, bytes, after) = split(bits.clone());
    let useless = if wanted { 0 } else { 0xff };
    let byte =
        value[bytes.clone()].iter().position(|&byte| byte != useless).map(|at| (bytes.start + at) as u64);
    let mut candidates = before.chain(byte.into_iter().flat_map(|byte| byte * 8..byte * 8 + 8)).chain(after);
    // Without an end, the zeros beyond the string count.
    let beyond = (!wanted && span.last.is_none() && !bits.is_empty()).then_some(bits.end);
    reply.integer(
        candidates.find(|&offset| bit(value, offset) == wanted).or(beyond).map_or(-1, |at| at as i64),
    );
    Ok(())
}

pub(crate) fn bitop(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let operator = ["and", "or", "xor", "not"].into_iter().find(|name| is(request.argument(1), name));
    let (operator, key_count) = (operator.ok_or(Failure::Syntax)?, request.argument_count() - 2);
    if operator == "not" && key_count != 2 {
        return Err(Failure::Other("BITOP NOT must be called with a single source key."));
    }
    let source = |key| match keys.get(key) {
        Some(entry) if entry.kind != STRING => Err(Failure::WrongType),
        entry => Ok(entry.map_or(&[][..], |entry| entry.value)),
    };
    let sources = (1..key_count).map(source).collect::<Outcome<Vec<_>>>()?;
    let length = sources.iter().map(|source| source.len()).max().unwrap_or(0);
    let mut result = vec![if matches!(operator, "and" | "not") { 0xff } else { 0u8 }; length];
    for source in sources {
        keys.work(1 + length / BYTES_PER_EFFORT)?;
        let pairs = result.iter_mut().zip(source);
        match operator {
            "and" => pairs.for_each(|(byte, other)| *byte &= other),
            "or" => pairs.for_each(|(byte, other)| *byte |= other),
            _ => pairs.for_each(|(byte, other)| *byte ^= other),
        }
        if operator == "and" {
            result[source.len()..].fill(0);
        }
    }
    reply.count(length);
    if length > 0 {
        keys.put(0, STRING, None, result.into());
        keys.tell(0, Event::string("set"));
    } else if keys.get(0).is_some() {
        keys.delete_telling(0, Event::DEL);
    }
    Ok(())
}
