//! Pushing and popping.

use tenure_collections::{Direction, Error};
use tenure_resp::{Reply, Request};

use super::{ENDS, List, direction};
use crate::collection::MEMBERS;
use crate::database::plain_name;
use crate::events::Event;
use crate::failure::Outcome;
use crate::keyed::arguments::{PopFromAny, found_nothing, from_end, part_of, pop_count, timeout_ms};
use crate::{Rejection, Scope};

fn pushed(end: Direction) -> Event {
    Event::list(if end == Direction::Up { "lpush" } else { "rpush" })
}

fn popped(end: Direction) -> Event {
    Event::list(if end == Direction::Up { "lpop" } else { "rpop" })
}

pub(crate) fn push<const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let mut list = List::open(keys, 0)?;
    request.arguments_from(2).try_for_each(|element| list.push(direction(END), element))?;
    reply.count(list.count() as usize);
    list.finish()?.store(keys, pushed(direction(END)))
}

pub(crate) fn pushx<const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    if keys.get(0).is_some() {
        return push::<END>(request, keys, reply);
    }
    reply.count(0);
    Ok(())
}

pub(crate) fn pop<const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    if request.argument_count() > 3 {
        return Err(Rejection::WrongArity(if END { "rpop" } else { "lpop" }).into());
    }
    match (pop_count(request)?, keys.get(0)) {
        (count, Some(_)) => return take(0, direction(END), count, keys, reply),
        (Some(_), None) => reply.null_array(),
        (None, None) => reply.null(),
    }
    Ok(())
}

pub(crate) fn bpop<const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let key_count = request.argument_count() - 2;
    timeout_ms(request.argument(key_count + 1))?;
    let Some(key) = (0..key_count).find(|&key| keys.get(key).is_some()) else {
        return found_nothing(true, keys, reply);
    };
    reply.array(2);
    reply.bulk(plain_name(request.argument(1 + key)));
    take(key, direction(END), None, keys, reply)
}

pub(crate) fn lmpop<const BLOCKS: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let at = 1 + usize::from(BLOCKS);
    let PopFromAny { key_count, direction, count } = PopFromAny::parse(request, at, ENDS)?;
    if BLOCKS {
        timeout_ms(request.argument(1))?;
    }
    let Some(key) = (0..key_count).find(|&key| keys.get(key).is_some()) else {
        return found_nothing(BLOCKS, keys, reply);
    };
    reply.array(2);
    reply.bulk(plain_name(request.argument(at + 1 + key)));
    take(key, direction, Some(count), keys, reply)
}

/// Replies with an array if there is a count. The key is present.
fn take(
    key: usize,
    from: Direction,
    count: Option<u64>,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let mut list = List::open(keys, key)?;
    let indices = part_of(0..list.count(), from, 0, count.unwrap_or(1));
    if count.is_some() {
        reply.array((indices.end - indices.start) as usize);
    }
    list.reply_elements(indices.clone(), from, reply)?;
    list.0.trim_off(MEMBERS, None, indices)?;
    list.finish()?.store(keys, popped(from))
}

/// `LMOVE` and `BLMOVE`.
pub(crate) fn lmove(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (from, to) = (from_end(request.argument(3), ENDS)?, from_end(request.argument(4), ENDS)?);
    move_one(from, to, request.arguments_from(5).next(), request, keys, reply)
}

/// `RPOPLPUSH` and `BRPOPLPUSH`.
pub(crate) fn rpoplpush(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    move_one(Direction::Down, Direction::Up, request.arguments_from(3).next(), request, keys, reply)
}

fn move_one(
    from: Direction,
    to: Direction,
    timeout: Option<&[u8]>,
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    timeout.map(timeout_ms).transpose()?;
    let mut source = List::open(keys, 0)?;
    if source.count() == 0 && timeout.is_some() && keys.is_alone() {
        return found_nothing(true, keys, reply);
    } else if source.count() == 0 {
        reply.null();
        return Ok(());
    }
    let indices = part_of(0..source.count(), from, 0, 1);
    let element = source.elements(indices.clone(), from)?.next().ok_or(Error::Damaged)??.to_vec();
    source.0.remove_ranks(MEMBERS, indices)?;
    reply.bulk(&element);
    if request.argument(1) == request.argument(2) {
        source.push(to, &element)?;
        return source.finish()?.store_telling(keys, [pushed(to), popped(from)]);
    }
    let mut destination = List::open(keys, 1)?;
    destination.push(to, &element)?;
    let (source, destination) = (source.finish()?, destination.finish()?);
    destination.store(keys, pushed(to))?;
    source.store(keys, popped(from))
}
