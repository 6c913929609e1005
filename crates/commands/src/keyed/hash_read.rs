//! Reading hashes. An absent key reads as a hash with no fields.

use tenure_resp::{Reply, Request};

use super::{entry_of_kind, integer, is, reply_values};
use crate::failure::{Failure, Outcome};
use crate::fields::Fields;
use crate::{HASH, Keyspace, Pattern};

pub(super) fn hash_fields(keys: &dyn Keyspace) -> Outcome<Fields<'_>> {
    let entry = entry_of_kind(keys, HASH)?;
    Ok(entry.map(|entry| Fields::decode(entry.value)).transpose()?.unwrap_or_default())
}

pub(crate) fn hget(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk_or_null(hash_fields(keys)?.get(request.argument(2)));
    Ok(())
}

pub(crate) fn hmget(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply_values(reply, hash_fields(keys)?.get_many(request.arguments_from(2), false).into_iter())
}

pub(crate) fn hexists(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.count(hash_fields(keys)?.get(request.argument(2)).is_some().into());
    Ok(())
}

pub(crate) fn hstrlen(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.count(hash_fields(keys)?.get(request.argument(2)).unwrap_or_default().len());
    Ok(())
}

pub(crate) fn hlen(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.count(hash_fields(keys)?.count());
    Ok(())
}

pub(crate) fn hgetall(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let fields = hash_fields(keys)?;
    reply.map(fields.count());
    fields.pairs().flat_map(|(name, value)| [name, value]).for_each(|item| reply.bulk(item));
    Ok(())
}

pub(crate) fn hkeys(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let fields = hash_fields(keys)?;
    reply.array(fields.count());
    fields.pairs().for_each(|(name, _)| reply.bulk(name));
    Ok(())
}

pub(crate) fn hvals(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let fields = hash_fields(keys)?;
    reply.array(fields.count());
    fields.pairs().for_each(|(_, value)| reply.bulk(value));
    Ok(())
}

/// The whole hash is at hand, so the first page has every match, as it does for a small hash in Valkey.
pub(crate) fn hscan(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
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
        } else if !is(option, "count") || integer(operand()?)? < 1 {
            return Err(Failure::Syntax);
        }
    }
    let pattern = pattern.map(Pattern::new).transpose()?;
    let matches =
        fields.pairs().filter(|(name, _)| pattern.as_ref().is_none_or(|pattern| pattern.matches(name)));

    reply.array(2);
    reply.bulk("0");
    reply.array(matches.clone().count() * items_each);
    matches
        .flat_map(|(name, value)| [name, value].into_iter().take(items_each))
        .for_each(|item| reply.bulk(item));
    Ok(())
}
