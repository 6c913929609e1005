//! `TENURE.DUMP` and `TENURE.LOAD`: a whole key in one step, for backup, restore and import. A deadline of 0
//! means none.

use tenure_resp::{Reply, Request};

use super::{integer, store};
use crate::failure::{Failure, Outcome};
use crate::fields::{Fields, UnreadableHash};
use crate::{HASH, STRING, Scope};

/// Answers `[kind, deadline in Unix milliseconds, value]`, or null.
pub(crate) fn dump(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let Some(entry) = keys.get(0) else {
        reply.null();
        return Ok(());
    };
    reply.array(3);
    reply.integer(entry.kind.into());
    reply.integer(entry.deadline_ms.unwrap_or(0) as i64);
    reply.bulk(entry.value);
    Ok(())
}

/// `TENURE.LOAD key kind deadline value`
pub(crate) fn load(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (kind, deadline_ms) = kind_and_deadline(request)?;
    reply.ok();
    store(keys, kind, deadline_ms, request.argument_bytes(4))
}

/// `TENURE.LOADNX key kind deadline value`, which answers null if the key exists.
pub(crate) fn loadnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    if keys.get(0).is_none() {
        return load(request, keys, reply);
    }
    kind_and_deadline(request)?;
    reply.null();
    Ok(())
}

fn kind_and_deadline(request: &Request) -> Result<(u8, Option<u64>), Failure> {
    let deadline_ms = u64::try_from(integer(request.argument(3))?);
    let deadline_ms = deadline_ms.map_err(|_| Failure::InvalidExpireTime("tenure.load"))?;
    let kind = match u8::try_from(integer(request.argument(2))?) {
        Ok(STRING) => STRING,
        Ok(HASH) if Fields::decode(request.argument(4))?.has_distinct_names() => HASH,
        Ok(HASH) => return Err(UnreadableHash.into()),
        _ => return Err(Failure::Other("this release does not know that kind of value")),
    };
    Ok((kind, Some(deadline_ms).filter(|&deadline_ms| deadline_ms != 0)))
}
