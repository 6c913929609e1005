//! The keyed commands, a file for each family, and the checks that they share.

mod deadline;
pub(crate) mod generic;
pub(crate) mod set;
pub(crate) mod string;

use bytes::Bytes;
use tenure_resp::parse_integer;

use crate::failure::{Failure, Outcome};
use crate::{Entry, Keyspace};

/// The first key's entry, which must be of `kind` if it exists.
#[inline]
fn entry_of_kind(keys: &dyn Keyspace, kind: u8) -> Outcome<Option<Entry<'_>>> {
    match keys.get(0) {
        Some(entry) if entry.kind != kind => Err(Failure::WrongType),
        entry => Ok(entry),
    }
}

#[inline]
fn check_size(keys: &dyn Keyspace, bytes: usize) -> Outcome {
    let limit = keys.max_value_bytes();
    if bytes <= limit { Ok(()) } else { Err(Failure::ValueTooLarge(limit)) }
}

/// Writes the first key. A deadline that has already passed deletes it.
#[inline]
fn store(keys: &mut dyn Keyspace, kind: u8, deadline_ms: Option<u64>, value: Bytes) -> Outcome {
    check_size(keys, value.len())?;
    match deadline_ms {
        Some(deadline_ms) if deadline_ms <= keys.now_ms() => keys.delete(0),
        _ => keys.put(0, kind, deadline_ms, value),
    }
    Ok(())
}

fn integer(text: &[u8]) -> Outcome<i64> {
    parse_integer(text).ok_or(Failure::NotAnInteger)
}

/// Whether an argument is the given keyword, in any case.
#[inline]
fn is(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}
