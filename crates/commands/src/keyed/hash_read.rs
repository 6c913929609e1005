//! Reading hashes. An absent key reads as a hash with no fields.

use std::collections::HashMap;

use bytes::Bytes;
use tenure_resp::{Reply, Request};

use super::{begin_values, entry_of_kind, integer, is};
use crate::failure::{Failure, Outcome};
use crate::fields::Fields;
use crate::scope::Unwritten;
use crate::{HASH, Pattern, Scope};

pub(super) fn hash_fields<'a>(keys: &'a Scope<'_>) -> Outcome<Fields<'a>> {
    if let Some(open) = &keys.hash {
        return Ok(Fields::of_open(open));
    }
    let entry = entry_of_kind(keys, HASH)?;
    Ok(entry.map(|entry| Fields::decode(entry.value)).transpose()?.unwrap_or_default())
}

pub(crate) fn hget(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk_or_null(hash_fields(keys)?.get(request.argument(2)));
    Ok(())
}

pub(crate) fn hmget(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply_fields(keys, request.arguments_from(2), false, reply)
}

/// With `first_only`, a repeated name finds nothing.
pub(super) fn reply_fields<'a>(
    keys: &mut Scope<'_>,
    names: impl Iterator<Item = &'a [u8]>,
    first_only: bool,
    reply: &mut Reply<'_>,
) -> Outcome {
    let values = hash_fields(keys)?.get_many(names, first_only);
    if begin_values(reply, values.iter().copied())? {
        values.into_iter().for_each(|value| reply.bulk_or_null(value));
        return Ok(());
    }
    // A value that is named many times is copied once.
    let mut copies = HashMap::new();
    let mut copy = |value: &[u8]| {
        copies.entry(value.as_ptr_range()).or_insert_with(|| Bytes::copy_from_slice(value)).clone()
    };
    let values: Vec<_> = values.into_iter().map(|value| value.map(&mut copy)).collect();
    keys.unwritten = Some(Box::new(Unwritten::Values(values.into_iter())));
    Ok(())
}

pub(crate) fn hexists(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(hash_fields(keys)?.get(request.argument(2)).is_some().into());
    Ok(())
}

pub(crate) fn hstrlen(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(hash_fields(keys)?.get(request.argument(2)).unwrap_or_default().len());
    Ok(())
}

pub(crate) fn hlen(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(hash_fields(keys)?.count());
    Ok(())
}

pub(crate) fn hgetall(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let fields = hash_fields(keys)?;
    reply.map(fields.count());
    fields.pairs().flat_map(|(name, value)| [name, value]).for_each(|item| reply.bulk(item));
    Ok(())
}

pub(crate) fn hkeys(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let fields = hash_fields(keys)?;
    reply.array(fields.count());
    fields.pairs().for_each(|(name, _)| reply.bulk(name));
    Ok(())
}

pub(crate) fn hvals(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let fields = hash_fields(keys)?;
    reply.array(fields.count());
    fields.pairs().for_each(|(_, value)| reply.bulk(value));
    Ok(())
}

/// The whole hash is at hand, so the first page has every match, as it does for a small hash in Valkey.
pub(crate) fn hscan(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let cursor = str::from_utf8(request.argument(2)).ok().and_then(|text| text.parse::<u64>().ok());
    cursor.ok_or(Failure::Other("invalid cursor"))?;
    let fields = hash_fields(keys)?;

    let (mut pattern, mut items_each) = (None, 2);
    // Valkey does not look at the options if the key is absent.
    let mut arguments = request.arguments_from(3).filter(|_| fields.count() > 0);
    while let Some(option) = arguments.next() {
        let mut operand = || arguments.next().ok_or(Failure::Syntax);
        if is(option, "match") {
            pattern = Some(operand()?);
        } else if is(option, "novalues") {
            items_each = 1;
        } else if is(option, "noscores") {
            return Err(Failure::Other("NOSCORES option can only be used in ZSCAN"));
        } else if !is(option, "count") || integer(operand()?)? < 1 {
            return Err(Failure::Syntax);
        }
    }
    let pattern = pattern.map(Pattern::new).transpose()?;
    let is_match = |(name, _)| pattern.as_ref().is_none_or(|pattern| pattern.matches(name));
    let verdicts: Vec<bool> = fields.pairs().map(is_match).collect();
    let matches = fields.pairs().zip(&verdicts).filter_map(|(pair, is_match)| is_match.then_some(pair));

    reply.array(2);
    reply.bulk("0");
    reply.array(verdicts.iter().filter(|&&is_match| is_match).count() * items_each);
    matches
        .flat_map(|(name, value)| [name, value].into_iter().take(items_each))
        .for_each(|item| reply.bulk(item));
    Ok(())
}
