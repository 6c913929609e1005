//! Reading strings, and changing them in place.

use tenure_resp::{Reply, Request};

use super::entry_of_kind;
use crate::failure::{Failure, Outcome};
use crate::{Keyspace, STRING};

/// Repeating one large key would otherwise let a small request ask for a reply of any size.
const MAX_MGET_BYTES: usize = 64 * 1024 * 1024;

#[inline]
pub(super) fn string_value(keys: &dyn Keyspace) -> Outcome<Option<&[u8]>> {
    Ok(entry_of_kind(keys, STRING)?.map(|entry| entry.value))
}

pub(crate) fn get(_: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk_or_null(string_value(keys)?);
    Ok(())
}

pub(crate) fn mget(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let values = (0..request.argument_count() - 1)
        .map(|key| keys.get(key).filter(|entry| entry.kind == STRING).map(|entry| entry.value));
    if values.clone().flatten().map(<[u8]>::len).sum::<usize>() > MAX_MGET_BYTES {
        return Err(Failure::Other("reply is larger than the limit of 64 MiB"));
    }
    reply.array(values.len());
    values.for_each(|value| reply.bulk_or_null(value));
    Ok(())
}
