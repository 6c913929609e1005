//! Changing hashes. Each change writes the whole hash, and a hash that loses its last field is deleted.

use tenure_resp::{Reply, Request};

use super::hash_read::{hash_fields, reply_fields};
use super::{check_size, integer, is, update, whole_pairs};
use crate::failure::{Failure, Outcome};
use crate::fields::{Change, Changes, growth};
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
) -> Outcome<impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone> {
    Ok(whole_pairs(request, 2, command)?
        .step_by(2)
        .map(|name| (request.argument(name), request.argument(name + 1))))
}

/// Returns how many of the fields are new.
pub(super) fn set_fields<'a>(
    keys: &mut Scope<'_>,
    pairs: impl IntoIterator<Item = (&'a [u8], &'a [u8]), IntoIter: Clone>,
) -> Outcome<usize> {
    let (before, after) = change_fields(keys, pairs.into_iter().map(|(name, value)| (name, Some(value))))?;
    Ok(after - before)
}

/// Returns how many of the fields existed.
fn remove_fields<'a>(keys: &mut Scope<'_>, names: impl Iterator<Item = &'a [u8]> + Clone) -> Outcome<usize> {
    let (before, after) = change_fields(keys, names.map(|name| (name, None)))?;
    Ok(before - after)
}

/// Returns the number of fields before and after.
fn change_fields<'a>(
    keys: &mut Scope<'_>,
    changes: impl Iterator<Item = Change<'a>> + Clone,
) -> Outcome<(usize, usize)> {
    let (before, after) = if let Some(open) = keys.hash.as_deref() {
        let before = open.count();
        // The exact length takes much longer to find, and matters only near the limit.
        if check_size(keys, open.length() + growth(changes.clone())).is_err() {
            check_size(keys, Changes::new(changes.clone()).length_after(open))?;
        }
        let open = keys.hash.as_deref_mut().expect("it was there");
        changes.for_each(|change| open.change(change));
        (before, open.count())
    } else {
        let (old, sets_any) = (hash_fields(keys)?, growth(changes.clone()) > 0);
        let (before, new) = (old.count(), old.change(&Changes::new(changes)));
        if sets_any || (1..before).contains(&new.count) {
            update(keys, HASH, new.value)?;
        }
        (before, new.count)
    };
    if after == 0 && before > 0 {
        keys.delete(0);
    }
    Ok((before, after))
}
