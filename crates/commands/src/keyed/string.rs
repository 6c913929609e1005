//! Reading strings, and changing them in place.

use tenure_resp::{Reply, Request};

use super::{begin_values, check_size, entry_of_kind, integer};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::scope::string;
use crate::{STRING, Scope};

#[inline]
pub(super) fn string_value<'a>(keys: &'a Scope<'_>) -> Outcome<Option<&'a [u8]>> {
    Ok(entry_of_kind(keys, STRING)?.map(|entry| entry.value))
}

pub(crate) fn get(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk_or_null(string_value(keys)?);
    Ok(())
}

pub(crate) fn mget(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let count = request.argument_count() - 1;
    let values = (0..count).map(|key| string(keys.get(key)));
    if begin_values(reply, values.clone())? {
        values.for_each(|value| reply.bulk_or_null(value));
    } else {
        keys.write_strings_later(count);
    }
    Ok(())
}

pub(crate) fn strlen(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(string_value(keys)?.unwrap_or_default().len());
    Ok(())
}

pub(crate) fn getrange(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (first, last) = (integer(request.argument(2))?, integer(request.argument(3))?);
    let value = string_value(keys)?.unwrap_or_default();
    let offset = |index: i64| if index < 0 { (value.len() as i64 + index).max(0) } else { index } as usize;
    let backwards = first < 0 && last < first;
    let part = value.get(offset(first)..value.len().min(offset(last) + 1)).filter(|_| !backwards);
    reply.bulk(part.unwrap_or_default());
    Ok(())
}

pub(crate) fn getdel(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let value = string_value(keys)?;
    reply.bulk_or_null(value);
    if value.is_some() {
        keys.delete_telling(0, Event::DEL);
    }
    Ok(())
}

pub(crate) fn delifeq(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let equal = string_value(keys)? == Some(request.argument(2));
    if equal {
        keys.delete_telling(0, Event::DEL);
    }
    reply.count(equal.into());
    Ok(())
}

pub(crate) fn append(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    patch_at(
        string_value(keys)?.unwrap_or_default().len(),
        request.argument(2),
        Event::string("append"),
        keys,
        reply,
    )
}

pub(crate) fn setrange(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let start = integer(request.argument(2))?;
    let start = usize::try_from(start).map_err(|_| Failure::Other("offset is out of range"))?;
    let (old, patch) = (string_value(keys)?.unwrap_or_default(), request.argument(3));
    if patch.is_empty() {
        reply.count(old.len());
        return Ok(());
    }
    patch_at(start, patch, Event::string("setrange"), keys, reply)
}

fn patch_at(
    start: usize,
    patch: &[u8],
    event: Event,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    // Checked before allocating, because an offset is only a number that the client declared.
    let end = start + patch.len();
    check_size(keys, end)?;
    let deadline_ms = keys.get(0).and_then(|entry| entry.deadline_ms);
    let mut value = keys.edit(end);
    value[start..end].copy_from_slice(patch);
    reply.count(value.len());
    keys.put(0, STRING, deadline_ms, value.freeze());
    keys.tell(0, event);
    Ok(())
}
