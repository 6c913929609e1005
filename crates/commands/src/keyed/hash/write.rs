//! Changing fields. A new value ends a field's deadline, and a hash that loses its last field is deleted.

use tenure_resp::{Reply, Request};

use super::deadlines::counted_fields;
use super::read::reply_each;
use super::{Field, HSET, Hash};
use crate::Scope;
use crate::events::Event;
use crate::failure::Outcome;
use crate::keyed::whole_pairs;

/// Returns how many of the fields are new.
fn set_fields(command: &'static str, request: &Request, keys: &mut Scope<'_>) -> Outcome<usize> {
    let names = whole_pairs(request, 2, command)?.step_by(2);
    let (mut hash, mut added) = (Hash::open_for(keys, names.clone().map(|at| request.argument(at)))?, 0);
    for at in names {
        added += usize::from(
            !hash.put(request.argument(at), Field { value: request.argument(at + 1), deadline_ms: None })?,
        );
    }
    hash.tell(HSET);
    hash.finish()?.store(keys).map(|()| added)
}

pub(crate) fn hset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    set_fields("hset", request, keys).map(|added| reply.count(added))
}

pub(crate) fn hmset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    set_fields("hmset", request, keys).map(|_| reply.ok())
}

pub(crate) fn hsetnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut hash = Hash::open(keys)?;
    let is_new = hash.get(request.argument(2))?.is_none();
    if is_new {
        hash.put(request.argument(2), Field { value: request.argument(3), deadline_ms: None })?;
        hash.tell(HSET);
    }
    reply.count(is_new.into());
    hash.finish()?.store(keys)
}

/// Returns whether the field was there.
fn delete(hash: &mut Hash<'_, '_>, name: &[u8]) -> Outcome<bool> {
    let was_there = hash.remove(name)?;
    if was_there {
        hash.tell(Event::hash("hdel"));
    }
    Ok(was_there)
}

pub(crate) fn hdel(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut hash = Hash::open_to_remove(keys, request.arguments_from(2))?;
    reply.count(
        request.arguments_from(2).map(|name| delete(&mut hash, name).map(usize::from)).sum::<Outcome<_>>()?,
    );
    hash.finish()?.store(keys)
}

pub(crate) fn hgetdel(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply_each(request, counted_fields(request, 2, 1)?, keys, reply, |hash, name| {
        delete(hash, name).map(drop)
    })
}

/// Gives a field the value that `change` makes of its old one, and keeps its deadline.
pub(in crate::keyed) fn update<T: AsRef<[u8]>>(
    name: &[u8],
    event: Event,
    keys: &mut Scope<'_>,
    change: impl FnOnce(Option<&[u8]>) -> Outcome<T>,
) -> Outcome {
    let value;
    let mut hash = Hash::open(keys)?;
    let old = hash.get(name)?;
    let deadline_ms = old.and_then(|old| old.deadline_ms);
    value = change(old.map(|old| old.value))?;
    hash.put(name, Field { value: value.as_ref(), deadline_ms })?;
    hash.tell(event);
    hash.finish()?.store(keys)
}
