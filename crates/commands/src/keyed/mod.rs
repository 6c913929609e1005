//! The keyed commands, a file for each family, and the checks that they share.

pub(crate) mod apply;
pub(crate) mod arguments;
pub(crate) mod bitfield;
pub(crate) mod bitmap;
pub(crate) mod combine;
pub(crate) mod counter;
pub(crate) mod deadline;
pub(crate) mod dump;
pub(crate) mod expire;
pub(crate) mod generic;
pub(crate) mod geo;
pub(crate) mod hash;
pub(crate) mod hyperloglog;
pub(crate) mod lcs;
pub(crate) mod list;
pub(crate) mod object;
pub(crate) mod parts;
mod sample;
mod scan;
pub(crate) mod set;
pub(crate) mod sets;
pub(crate) mod sort;
pub(crate) mod sorted;
pub(crate) mod stream;
pub(crate) mod string;

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use tenure_resp::{Reply, Request, parse_integer};

use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::{Entry, Rejection, Scope};

/// Naming one large value many times would otherwise let a small request ask for a reply of any size.
const MAX_REPLY_BYTES: usize = 64 * 1024 * 1024;
const SHORT_REPLY_BYTES: usize = 64 << 10;
const SORTED_AT_ONCE: usize = 4096;
const COMPARISON_EFFORT: usize = 8;

/// The first key's entry, which must be of `kind` if it exists.
#[inline]
fn entry_of_kind<'a>(keys: &'a Scope<'_>, kind: u8) -> Outcome<Option<Entry<'a>>> {
    match keys.get(0) {
        Some(entry) if entry.kind != kind => Err(Failure::WrongType),
        entry => Ok(entry),
    }
}

#[inline]
fn check_size(keys: &Scope<'_>, bytes: usize) -> Outcome {
    let limit = keys.max_value_bytes();
    if bytes <= limit { Ok(()) } else { Err(Failure::ValueTooLarge(limit)) }
}

/// Returns whether it did. If not, the key has expired.
#[inline]
fn put_unless_past(
    keys: &mut Scope<'_>,
    key: usize,
    kind: u8,
    deadline_ms: Option<u64>,
    value: Bytes,
) -> bool {
    let is_past = deadline_ms.is_some_and(|deadline_ms| keys.has_passed(deadline_ms));
    if is_past {
        keys.delete_telling(key, Event::EXPIRED)
    } else {
        keys.put(key, kind, deadline_ms, value)
    }
    !is_past
}

/// Replaces the first key.
#[inline]
fn store(
    keys: &mut Scope<'_>,
    kind: u8,
    deadline_ms: Option<u64>,
    value: Bytes,
    events: &[Event],
) -> Outcome {
    check_size(keys, value.len())?;
    if put_unless_past(keys, 0, kind, deadline_ms, value) {
        events.iter().for_each(|&event| keys.tell(0, event));
    }
    Ok(())
}

/// Gives the first key a new value, keeping its deadline.
fn update(keys: &mut Scope<'_>, kind: u8, value: Bytes, event: Event) -> Outcome {
    let deadline_ms = keys.get(0).and_then(|entry| entry.deadline_ms);
    store(keys, kind, deadline_ms, value, &[event])
}

/// Begins an array of values, and returns whether it is short enough to be written at once.
fn begin_values<'a>(
    reply: &mut Reply<'_>,
    values: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
) -> Outcome<bool> {
    reply.array(values.len());
    match values.flatten().map(<[u8]>::len).sum::<usize>() {
        bytes if bytes > MAX_REPLY_BYTES => Err(Failure::ReplyTooLarge(MAX_REPLY_BYTES)),
        bytes => Ok(bytes <= SHORT_REPLY_BYTES),
    }
}

/// The arguments from `first` on, which must pair up. An odd one fails this command only, not its transaction.
fn whole_pairs(request: &Request, first: usize, command: &'static str) -> Outcome<Range<usize>> {
    let arguments = first..request.argument_count();
    if arguments.len().is_multiple_of(2) { Ok(arguments) } else { Err(Rejection::WrongArity(command).into()) }
}

fn integer(text: &[u8]) -> Outcome<i64> {
    parse_integer(text).ok_or(Failure::NotAnInteger)
}

/// Whether an argument is the given keyword, in any case.
#[inline]
fn is(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}

/// Sorts with pauses.
fn sort_by<T>(items: &mut [T], keys: &Scope<'_>, order: &impl Fn(&T, &T) -> Ordering) -> Outcome {
    if items.len() <= SORTED_AT_ONCE {
        keys.work(items.len() * COMPARISON_EFFORT * 8)?;
        items.sort_unstable_by(order);
        return Ok(());
    }
    keys.work(items.len() * COMPARISON_EFFORT)?;
    let (lower, _, higher) = items.select_nth_unstable_by(items.len() / 2, order);
    sort_by(lower, keys, order).and_then(|()| sort_by(higher, keys, order))
}
