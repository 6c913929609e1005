//! Commands that work on a key of any kind.

use tenure_collections::Collection;
use tenure_resp::{Reply, Request};

use super::{integer, is, put_unless_past};
use crate::collection::extent;
use crate::database::Database;
use crate::failure::{Failure, Outcome};
use crate::{Scope, kind_name};

pub(crate) fn del(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut deleted = 0;
    for key in 0..request.argument_count() - 1 {
        if keys.get(key).is_some() {
            keys.delete(key);
            deleted += 1;
        }
    }
    reply.count(deleted);
    Ok(())
}

pub(crate) fn exists(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count((0..request.argument_count() - 1).filter(|&key| keys.get(key).is_some()).count());
    Ok(())
}

pub(crate) fn kind(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.status(keys.get(0).map_or("none", |entry| kind_name(entry.kind)));
    Ok(())
}

pub(crate) fn rename(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    move_key(request, keys, true)?;
    reply.ok();
    Ok(())
}

pub(crate) fn renamenx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(move_key(request, keys, false)?.into());
    Ok(())
}

pub(crate) fn copy(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut replace = false;
    let mut arguments = request.arguments_from(3);
    while let Some(option) = arguments.next() {
        if is(option, "replace") {
            replace = true;
        } else if !is(option, "db") {
            return Err(Failure::Syntax);
        } else if integer(arguments.next().ok_or(Failure::Syntax)?)?
            != i64::from(Database::of(request.argument(1)).0.number())
        {
            return Err(Failure::Other("DB index is out of range"));
        }
    }
    if request.argument(1) == request.argument(2) {
        return Err(Failure::Other("source and destination objects are the same"));
    }
    let Some(source) =
        keys.get(0).filter(|&source| extent(source).is_some() && (replace || keys.get(1).is_none()))
    else {
        reply.count(copy_key(keys, replace).into());
        return Ok(());
    };
    let (kind, deadline_ms, update) =
        (source.kind, source.deadline_ms, Collection::copy(source.value, keys)?);
    keys.put_collection(1, kind, deadline_ms, update);
    reply.count(1);
    Ok(())
}

fn move_key(request: &Request, keys: &mut Scope<'_>, replace: bool) -> Outcome<bool> {
    keys.get(0).ok_or(Failure::Other("no such key"))?;
    let moved = request.argument(1) != request.argument(2) && copy_key(keys, replace);
    if moved {
        keys.delete(0);
    }
    Ok(moved)
}

/// Copies the first key's record to the second, and says whether it did.
fn copy_key(keys: &mut Scope<'_>, replace: bool) -> bool {
    let Some(source) = keys.get(0).filter(|_| replace || keys.get(1).is_none()) else { return false };
    let (kind, deadline_ms, value) = (source.kind, source.deadline_ms, keys.bytes(0));
    put_unless_past(keys, 1, kind, deadline_ms, value);
    true
}
