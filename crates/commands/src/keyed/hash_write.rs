//! Changing hashes. Each change writes the whole hash, and a hash that loses its last field is deleted.

use tenure_resp::{Reply, Request};

use super::hash_read::hash_fields;
use super::{integer, is, reply_values, update, whole_pairs};
use crate::failure::{Failure, Outcome};
use crate::{HASH, Keyspace};

pub(crate) fn hset(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.count(set_fields(keys, pairs(request, "hset")?)?);
    Ok(())
}

pub(crate) fn hmset(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    set_fields(keys, pairs(request, "hmset")?)?;
    reply.ok();
    Ok(())
}

pub(crate) fn hsetnx(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let present = hash_fields(keys)?.get(request.argument(2)).is_some();
    reply.count(if present { 0 } else { set_fields(keys, pairs(request, "hsetnx")?)? });
    Ok(())
}

pub(crate) fn hdel(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.count(remove_fields(keys, request.arguments_from(2))?);
    Ok(())
}

/// `HGETDEL key FIELDS count field...`
pub(crate) fn hgetdel(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let names = request.arguments_from(4);
    if !is(request.argument(2), "fields") {
        return Err(Failure::Syntax);
    }
    if integer(request.argument(3))? != names.len() as i64 {
        return Err(Failure::Other(
            "numfields should be greater than 0 and match the provided number of fields",
        ));
    }
    reply_values(reply, hash_fields(keys)?.get_many(names.clone(), true).into_iter())?;
    remove_fields(keys, names).map(drop)
}

fn pairs<'a>(
    request: &'a Request,
    command: &'static str,
) -> Outcome<impl Iterator<Item = (&'a [u8], &'a [u8])>> {
    Ok(whole_pairs(request, 2, command)?
        .step_by(2)
        .map(|name| (request.argument(name), request.argument(name + 1))))
}

/// Returns how many of the fields are new.
pub(super) fn set_fields<'a>(
    keys: &mut dyn Keyspace,
    pairs: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
) -> Outcome<usize> {
    let old = hash_fields(keys)?;
    let new = old.change(pairs.into_iter().map(|(name, value)| (name, Some(value))));
    let added = new.count - old.count();
    update(keys, HASH, new.value)?;
    Ok(added)
}

/// Returns how many of the fields existed.
fn remove_fields<'a>(keys: &mut dyn Keyspace, names: impl Iterator<Item = &'a [u8]>) -> Outcome<usize> {
    let old = hash_fields(keys)?;
    let new = old.change(names.map(|name| (name, None)));
    let removed = old.count() - new.count;
    match (removed, new.count) {
        (0, _) => {}
        (_, 0) => keys.delete(0),
        _ => update(keys, HASH, new.value)?,
    }
    Ok(removed)
}
