//! Reading strings, and changing them in place.

use tenure_resp::{Reply, Request};

use super::{check_size, entry_of_kind, integer, reply_values, update};
use crate::failure::{Failure, Outcome};
use crate::{Keyspace, STRING};

#[inline]
pub(super) fn string_value(keys: &dyn Keyspace) -> Outcome<Option<&[u8]>> {
    Ok(entry_of_kind(keys, STRING)?.map(|entry| entry.value))
}

pub(crate) fn get(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk_or_null(string_value(keys)?);
    Ok(())
}

pub(crate) fn mget(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let entries = (0..request.argument_count() - 1).map(|key| keys.get(key));
    reply_values(
        reply,
        entries.map(|entry| entry.filter(|entry| entry.kind == STRING).map(|entry| entry.value)),
    )
}

pub(crate) fn strlen(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.count(string_value(keys)?.unwrap_or_default().len());
    Ok(())
}

pub(crate) fn getrange(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let (first, last) = (integer(request.argument(2))?, integer(request.argument(3))?);
    let value = string_value(keys)?.unwrap_or_default();
    let offset = |index: i64| if index < 0 { (value.len() as i64 + index).max(0) } else { index } as usize;
    let backwards = first < 0 && last < first;
    let part = value.get(offset(first)..value.len().min(offset(last) + 1)).filter(|_| !backwards);
    reply.bulk(part.unwrap_or_default());
    Ok(())
}

pub(crate) fn getdel(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let value = string_value(keys)?;
    reply.bulk_or_null(value);
    if value.is_some() {
        keys.delete(0);
    }
    Ok(())
}

pub(crate) fn delifeq(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let equal = string_value(keys)? == Some(request.argument(2));
    if equal {
        keys.delete(0);
    }
    reply.count(equal.into());
    Ok(())
}

pub(crate) fn append(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let value = [string_value(keys)?.unwrap_or_default(), request.argument(2)].concat();
    reply.count(value.len());
    update(keys, STRING, value.into())
}

pub(crate) fn setrange(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let start = integer(request.argument(2))?;
    let start = usize::try_from(start).map_err(|_| Failure::Other("offset is out of range"))?;
    let (old, patch) = (string_value(keys)?.unwrap_or_default(), request.argument(3));
    if patch.is_empty() {
        reply.count(old.len());
        return Ok(());
    }
    // Checked before allocating, because the offset is only a number that the client declared.
    let end = start + patch.len();
    check_size(keys, end)?;
    let mut value = vec![0; old.len().max(end)];
    value[..old.len()].copy_from_slice(old);
    value[start..end].copy_from_slice(patch);
    reply.count(value.len());
    update(keys, STRING, value.into())
}
