//! Commands that work on a key of any kind.

use tenure_collections::Collection;
use tenure_resp::{Reply, Request};

use super::hash::mapped::Mapped;
use super::{integer, is, put_unless_past};
use crate::collection::extent;
use crate::database::Database;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::{Scope, kind_name, may_have_field_deadlines};

const COPY_TO: Event = Event::generic("copy_to");

pub(crate) fn del(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut deleted, count) = (0, request.argument_count() - 1);
    let is_flush = Database::is_flush_key(request.argument(count));
    for key in 0..count {
        if keys.get(key).is_some() {
            if is_flush {
                keys.delete(key)
            } else {
                keys.delete_telling(key, Event::DEL)
            }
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
        let is_copied = copy_key(keys, replace);
        if is_copied {
            keys.tell(1, COPY_TO);
        }
        reply.count(is_copied.into());
        return Ok(());
    };
    let (kind, deadline_ms) = (source.kind, source.deadline_ms);
    let living = if may_have_field_deadlines(kind) { Mapped::copy_if_mostly_gone(keys, kind)? } else { None };
    let update = living.map_or_else(|| Collection::copy(source.value, keys), Ok)?;
    tell_if_replaced(keys);
    keys.put_collection(1, kind, deadline_ms, update);
    keys.tell(1, COPY_TO);
    reply.count(1);
    Ok(())
}

fn move_key(request: &Request, keys: &mut Scope<'_>, replace: bool) -> Outcome<bool> {
    keys.get(0).ok_or(Failure::Other("no such key"))?;
    let moved = request.argument(1) != request.argument(2) && copy_key(keys, replace);
    if moved {
        keys.delete(0);
        keys.tell(0, Event::generic("rename_from"));
        keys.tell(1, Event::generic("rename_to"));
    }
    Ok(moved)
}

/// Copies the first key's record to the second, and says whether it did.
fn copy_key(keys: &mut Scope<'_>, replace: bool) -> bool {
    let Some(source) = keys.get(0).filter(|_| replace || keys.get(1).is_none()) else { return false };
    let (kind, deadline_ms, value) = (source.kind, source.deadline_ms, keys.bytes(0));
    tell_if_replaced(keys);
    put_unless_past(keys, 1, kind, deadline_ms, value);
    true
}

/// A copy is a new key, even in place of another.
fn tell_if_replaced(keys: &mut Scope<'_>) {
    if keys.get(1).is_some() {
        keys.tell(1, Event::NEW);
    }
}
