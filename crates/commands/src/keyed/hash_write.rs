//! Changing hashes. Each change writes the whole hash, and a hash that loses its last field is deleted.

use tenure_resp::{Reply, Request};

use super::hash_read::{hash_fields, reply_fields};
use super::{check_size, integer, is, update, whole_pairs};
use crate::failure::{Failure, Outcome};
use crate::fields::{Change, Changes};
use crate::{HASH, Scope};

pub(crate) fn hset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(set_fields(keys, pairs(request, "hset")?)?);
    Ok(())
}

pub(crate) fn hmset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    set_fields(keys, pairs(request, "hmset")?)?;
    reply.ok();
    Ok(())
}

pub(crate) fn hsetnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let present = hash_fields(keys)?.get(request.argument(2)).is_some();
    reply.count(if present { 0 } else { set_fields(keys, pairs(request, "hsetnx")?)? });
    Ok(())
}

pub(crate) fn hdel(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(remove_fields(keys, request.arguments_from(2))?);
    Ok(())
}

/// `HGETDEL key FIELDS count field...`
pub(crate) fn hgetdel(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let names = request.arguments_from(4);
    if !is(request.argument(2), "fields") {
        return Err(Failure::Syntax);
    }
    if integer(request.argument(3))? != names.len() as i64 {
        return Err(Failure::Other(
            "numfields should be greater than 0 and match the provided number of fields",
        ));
    }
    reply_fields(keys, names.clone(), true, reply)?;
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
    keys: &mut Scope<'_>,
    pairs: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
) -> Outcome<usize> {
    let (before, after) = change_fields(keys, pairs.into_iter().map(|(name, value)| (name, Some(value))))?;
    Ok(after - before)
}

/// Returns how many of the fields existed.
fn remove_fields<'a>(keys: &mut Scope<'_>, names: impl Iterator<Item = &'a [u8]>) -> Outcome<usize> {
    let (before, after) = change_fields(keys, names.map(|name| (name, None)))?;
    Ok(before - after)
}

/// Returns the number of fields before and after.
fn change_fields<'a>(
    keys: &mut Scope<'_>,
    changes: impl Iterator<Item = Change<'a>>,
) -> Outcome<(usize, usize)> {
    let changes = Changes::new(changes);
    if let Some(open) = keys.hash.as_deref().filter(|_| changes.growth() > 0) {
        check_size(keys, changes.length_after(open))?;
    }
    let (before, after) = if let Some(open) = &mut keys.hash {
        let before = open.count();
        changes.last_of_each().for_each(|change| open.change(change));
        (before, open.count())
    } else {
        let old = hash_fields(keys)?;
        let (before, new) = (old.count(), old.change(&changes));
        if changes.growth() > 0 || (1..before).contains(&new.count) {
            update(keys, HASH, new.value)?;
        }
        (before, new.count)
    };
    if after == 0 && before > 0 {
        keys.delete(0);
    }
    Ok((before, after))
}
