//! `XINFO`.

use tenure_collections::Direction;
use tenure_resp::{Reply, Request};

use super::groups::{GROUPS, Group, Pending};
use super::manage::{misused, named_group};
use super::{EVERYTHING, Id, Stream, reply_entries, reply_entry};
use crate::Scope;
use crate::failure::{Failure, Outcome};
use crate::keyed::arguments::Arguments;

const DEFAULT_LIMIT: u64 = 10;

fn open<'a>(keys: &'a Scope<'_>) -> Outcome<Stream<'a>> {
    Some(Stream::open(keys, 0)?).filter(Stream::exists).ok_or(Failure::Other("no such key"))
}

/// Writes a field's name. Its value follows.
fn named<'a, 'b>(name: &str, reply: &'a mut Reply<'b>) -> &'a mut Reply<'b> {
    reply.bulk(name);
    reply
}

pub(crate) fn stream(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (stream, mut arguments) = (open(keys)?, Arguments::from(request, 3));
    let limit = match arguments.left() {
        0 => None,
        1 if arguments.take("full") => Some(DEFAULT_LIMIT),
        3 if arguments.take("full") && arguments.take("count") => Some(match arguments.integer()? {
            ..0 => DEFAULT_LIMIT,
            0 => u64::MAX,
            limit => limit as u64,
        }),
        _ => return Err(misused(request)),
    };
    reply.map(if limit.is_some() { 9 } else { 10 });
    named("length", reply).count(stream.count() as usize);
    // There is no such tree, but clients expect the fields.
    named("radix-tree-keys", reply).count(0);
    named("radix-tree-nodes", reply).count(0);
    stream.history.last_id.reply(named("last-generated-id", reply));
    stream.history.max_deleted_id.reply(named("max-deleted-entry-id", reply));
    named("entries-added", reply).integer(stream.history.entries_added as i64);
    stream.end(Direction::Up)?.unwrap_or_default().reply(named("recorded-first-entry-id", reply));
    if let Some(limit) = limit {
        reply_entries(&stream.entries(EVERYTHING, Direction::Up, limit)?, keys, named("entries", reply))?;
        let groups = stream.groups()?;
        named("groups", reply).array(groups.len());
        return groups
            .into_iter()
            .try_for_each(|(name, group)| reply_whole_group(&stream, name, group, limit, reply));
    }
    named("groups", reply).count(stream.open.len(GROUPS) as usize);
    for (name, direction) in [("first-entry", Direction::Up), ("last-entry", Direction::Down)] {
        match stream.entries(EVERYTHING, direction, 1)?.first() {
            Some(&(id, fields)) => reply_entry(id, Some(fields), keys, named(name, reply))?,
            None => named(name, reply).null(),
        }
    }
    Ok(())
}

fn reply_whole_group(
    stream: &Stream<'_>,
    name: &[u8],
    group: Group,
    limit: u64,
    reply: &mut Reply<'_>,
) -> Outcome {
    let reply_pending = |consumer: Option<&[u8]>, reply: &mut Reply<'_>| -> Outcome {
        named("pel-count", reply).count(stream.pending_count(name, consumer)?);
        let all: Vec<(Id, Pending)> =
            stream.pending_in(name, consumer, EVERYTHING, limit)?.collect::<Outcome<_>>()?;
        named("pending", reply).array(all.len());
        for (id, pending) in all {
            reply.array(3 + usize::from(consumer.is_none()));
            id.reply(reply);
            if consumer.is_none() {
                reply.bulk(&pending.consumer);
            }
            reply.integer(pending.delivered_ms as i64);
            reply.integer(pending.deliveries as i64);
        }
        Ok(())
    };
    reply.map(7);
    named("name", reply).bulk(name);
    reply_progress(stream, group, reply)?;
    reply_pending(None, reply)?;
    let consumers = stream.consumers(name)?;
    named("consumers", reply).array(consumers.len());
    for (name, consumer) in consumers {
        reply.map(5);
        named("name", reply).bulk(name);
        named("seen-time", reply).integer(consumer.seen_ms as i64);
        named("active-time", reply).integer(consumer.active_ms.map_or(-1, |ms| ms as i64));
        reply_pending(Some(name), reply)?;
    }
    Ok(())
}

/// Three fields.
fn reply_progress(stream: &Stream<'_>, group: Group, reply: &mut Reply<'_>) -> Outcome {
    group.last_id.reply(named("last-delivered-id", reply));
    for (name, count) in
        [("entries-read", group.entries_read.map(|read| read as i64)), ("lag", stream.lag(group)?)]
    {
        match count {
            Some(count) => named(name, reply).integer(count),
            None => named(name, reply).null(),
        }
    }
    Ok(())
}

pub(crate) fn groups(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let stream = open(keys)?;
    let groups = stream.groups()?;
    reply.array(groups.len());
    for (name, group) in groups {
        reply.map(6);
        named("name", reply).bulk(name);
        named("consumers", reply).count(stream.consumers(name)?.len());
        named("pending", reply).count(stream.pending_count(name, None)?);
        reply_progress(&stream, group, reply)?;
    }
    Ok(())
}

pub(crate) fn consumers(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (stream, group) = (open(keys)?, request.argument(3));
    named_group(&stream, request)?;
    let (consumers, now_ms) = (stream.consumers(group)?, keys.now_ms());
    let since = |ms: u64| now_ms.saturating_sub(ms) as i64;
    reply.array(consumers.len());
    for (name, consumer) in consumers {
        reply.map(4);
        named("name", reply).bulk(name);
        named("pending", reply).count(stream.pending_count(group, Some(name))?);
        named("idle", reply).integer(since(consumer.seen_ms));
        named("inactive", reply).integer(consumer.active_ms.map_or(-1, since));
    }
    Ok(())
}
