//! Sets. [`MEMBERS`] has each [`scattered`] member, with no value.

use tenure_collections::{Error, KeyBuffer, member_of, scattered};
use tenure_resp::{Reply, Request};

use super::arguments::pop_count;
use super::sample::{Sample, distinct_ranks};
use super::scan::Scan;
use crate::collection::{MEMBERS, Open};
use crate::events::Event;
use crate::failure::Outcome;
use crate::{SET, Scope};

/// Opens the first key, for the members that the other arguments name.
fn open_for<'a>(request: &Request, keys: &'a Scope<'_>) -> Outcome<Open<'a>> {
    let set = Open::existing(keys, 0, SET)?;
    set.prefetch(MEMBERS, request.arguments_from(2).map(scattered))?;
    Ok(set)
}

pub(crate) fn sadd(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut set = open_for(request, keys)?;
    let before = set.count();
    for key in request.arguments_from(2).map(scattered) {
        if !set.contains(MEMBERS, &key)? {
            set.put_new(MEMBERS, &key, &[])?;
        }
    }
    reply.count((set.count() - before) as usize);
    set.finish()?.store(keys, Event::set("sadd"))
}

pub(crate) fn srem(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut set = open_for(request, keys)?;
    let before = set.count();
    request.arguments_from(2).try_for_each(|member| set.remove(MEMBERS, &scattered(member)).map(drop))?;
    reply.count((before - set.count()) as usize);
    set.finish()?.store(keys, Event::set("srem"))
}

pub(crate) fn smove(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut source, key) = (Open::existing(keys, 0, SET)?, scattered(request.argument(3)));
    // An absent source is no error, whatever the destination holds.
    let mut destination = Open::existing(keys, usize::from(source.exists), SET)?;
    let is_member = source.remove(MEMBERS, &key)?;
    reply.count(is_member.into());
    if !is_member || request.argument(1) == request.argument(2) {
        return Ok(());
    }
    if !destination.contains(MEMBERS, &key)? {
        destination.put_new(MEMBERS, &key, &[])?;
    }
    let (source, destination) = (source.finish()?, destination.finish()?);
    source.store(keys, Event::set("srem"))?;
    destination.store(keys, Event::set("sadd"))
}

pub(crate) fn spop(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let count = pop_count(request)?;
    let mut set = Open::existing(keys, 0, SET)?;
    let ranks = distinct_ranks(count.unwrap_or(1), set.count(), keys)?;
    let popped = set.at_each(MEMBERS, &ranks, false)?.into_iter();
    let popped = popped
        .map(|(key, _)| keys.work(size_of::<KeyBuffer>() + key.len()).map(|()| KeyBuffer::from_slice(key)));
    let popped = popped.collect::<Result<Vec<_>, Error>>()?;
    match count {
        Some(_) => reply.set(popped.len()),
        None if popped.is_empty() => reply.null(),
        None => {}
    }
    for key in popped {
        reply.bulk(member_of(&key));
        set.remove_present(MEMBERS, &key)?;
    }
    set.finish()?.store(keys, Event::set("spop"))
}

pub(crate) fn scard(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(Open::existing(keys, 0, SET)?.count() as usize);
    Ok(())
}

pub(crate) fn sismember(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let set = open_for(request, keys)?;
    for member in request.arguments_from(2) {
        reply.count(set.contains(MEMBERS, &scattered(member))?.into());
    }
    Ok(())
}

pub(crate) fn smismember(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.array(request.arguments_from(2).len());
    sismember(request, keys, reply)
}

pub(crate) fn smembers(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let set = Open::existing(keys, 0, SET)?;
    reply.set(set.count() as usize);
    set.iter(MEMBERS)?.keys().try_for_each(|key| key.map(|key| reply.bulk(member_of(key))))?;
    Ok(())
}

pub(crate) fn srandmember(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let sample = Sample::parse(request, None)?;
    let set = Open::existing(keys, 0, SET)?;
    let find = |ranks: &[u64], _| Ok(set.at_each(MEMBERS, ranks, false)?);
    sample.reply(set.count(), keys, reply, find, |(key, _), _, reply| {
        reply.bulk(member_of(key));
        Ok(())
    })
}

pub(crate) fn sscan(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (cursor, set) = (Scan::cursor(request)?, Open::existing(keys, 0, SET)?);
    let scan = Scan::parse(request, cursor, SET, set.exists)?;
    scan.reply(scan.page(&set)?, keys, reply, |_, _| Ok(()))
}
