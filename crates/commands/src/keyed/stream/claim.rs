//! Pending entries: acknowledging, listing and claiming them.

use tenure_collections::Direction;
use tenure_resp::{Reply, Request, parse_integer};

use super::groups::{Group, Pending};
use super::{Id, Stream, reply_entry};
use crate::database::plain_name;
use crate::failure::{Failure, Outcome, failure};
use crate::keyed::arguments::Arguments;
use crate::{Scope, quote};

/// `XAUTOCLAIM` looks at this many pending entries for each that it may claim.
const LOOKS_PER_CLAIM: u64 = 10;

/// For a command that begins `key group`.
fn open_group<'a>(request: &Request, keys: &'a Scope<'_>) -> Outcome<(Stream<'a>, Group)> {
    let (stream, [key, name]) =
        (Stream::open(keys, 0)?, [plain_name(request.argument(1)), request.argument(2)].map(quote));
    let group = stream.group(request.argument(2))?;
    Ok((stream, group.ok_or_else(|| failure!("NOGROUP No such key '{key}' or consumer group '{name}'"))?))
}

pub(crate) fn xack(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut stream, group, mut count) = (Stream::open(keys, 0)?, request.argument(2), 0);
    if stream.group(group)?.is_some() {
        for id in request.arguments_from(3) {
            count += usize::from(stream.acknowledge(group, Id::parse(id)?)?);
        }
    }
    reply.count(count);
    if count > 0 { stream.finish()?.store_telling(keys, None) } else { Ok(()) }
}

pub(crate) fn xpending(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut arguments, group) = (Arguments::from(request, 3), request.argument(2));
    match arguments.left() {
        0 => return summarize(&open_group(request, keys)?.0, group, reply),
        3..=6 => {}
        _ => return Err(Failure::Syntax),
    }
    let least_idle_ms = if arguments.take("idle") { arguments.integer()?.max(0) as u64 } else { 0 };
    let (first, last, limit) =
        (arguments.operand()?, arguments.operand()?, arguments.integer()?.max(0) as u64);
    let ids = Id::parse_first(first)?..=Id::parse_last(last)?;
    let (stream, now_ms) = (open_group(request, keys)?.0, keys.now_ms());
    let looks = if least_idle_ms == 0 { limit } else { u64::MAX };
    let is_idle = |found: &Outcome<(Id, Pending)>| !matches!(found, Ok((_, pending)) if pending.idle_ms(now_ms) < least_idle_ms);
    let found = stream.pending_in(group, arguments.peek(), ids, looks)?.filter(is_idle).take(limit as usize);
    let found = found.collect::<Outcome<Vec<_>>>()?;
    reply.array(found.len());
    for (id, pending) in found {
        keys.hold(size_of::<Pending>() + pending.consumer.len())?;
        reply.array(4);
        id.reply(reply);
        reply.bulk(&pending.consumer);
        reply.integer(pending.idle_ms(now_ms) as i64);
        reply.integer(pending.deliveries as i64);
    }
    Ok(())
}

fn summarize(stream: &Stream<'_>, group: &[u8], reply: &mut Reply<'_>) -> Outcome {
    reply.array(4);
    reply.count(stream.pending_count(group, None)?);
    for direction in [Direction::Up, Direction::Down] {
        match stream.pending_end(group, direction)? {
            Some(id) => id.reply(reply),
            None => reply.null(),
        }
    }
    let counts = stream
        .consumers(group)?
        .into_iter()
        .map(|(name, _)| Ok((name, stream.pending_count(group, Some(name))?)));
    let mut counts = counts.collect::<Outcome<Vec<_>>>()?;
    counts.retain(|&(_, count)| count > 0);
    if counts.is_empty() {
        reply.null_array()
    } else {
        reply.array(counts.len())
    }
    for (name, count) in counts {
        reply.array(2);
        reply.bulk(name);
        reply.bulk(count.to_string());
    }
    Ok(())
}

/// `key group consumer min-idle-time`, and the options.
struct Claim<'a> {
    group: &'a [u8],
    consumer: &'a [u8],
    least_idle_ms: u64,
    now_ms: u64,
    delivered_ms: u64,
    deliveries: Option<u64>,
    only_ids: bool,
    claimed: Vec<Id>,
    /// Pending, but no longer in the stream.
    deleted: Vec<Id>,
}

impl<'a> Claim<'a> {
    fn new(request: &'a Request, command: &str, keys: &Scope<'_>) -> Outcome<Claim<'a>> {
        let idle = parse_integer(request.argument(4));
        let idle = idle.ok_or_else(|| failure!("ERR Invalid min-idle-time argument for {command}"))?;
        let (group, consumer, now_ms) = (request.argument(2), request.argument(3), keys.now_ms());
        Ok(Claim {
            group,
            consumer,
            least_idle_ms: idle.max(0) as u64,
            now_ms,
            delivered_ms: now_ms,
            deliveries: None,
            only_ids: false,
            claimed: Vec::new(),
            deleted: Vec::new(),
        })
    }

    /// `pending` is `None` if the claim is forced.
    fn try_to_take(&mut self, stream: &mut Stream<'_>, id: Id, pending: Option<Pending>) -> Outcome {
        if stream.fields(id)?.is_none() {
            self.deleted.push(id);
            return stream.acknowledge(self.group, id).map(drop);
        } else if pending.as_ref().is_some_and(|pending| pending.idle_ms(self.now_ms) < self.least_idle_ms) {
            return Ok(());
        }
        let counted = pending.map_or(1, |pending| pending.deliveries).saturating_add((!self.only_ids).into());
        let deliveries = self.deliveries.unwrap_or(counted);
        self.claimed.push(id);
        stream.put_pending(
            self.group,
            id,
            &Pending { consumer: self.consumer.into(), delivered_ms: self.delivered_ms, deliveries },
        )
    }

    fn conclude(&self, stream: &mut Stream<'_>, keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
        reply.array(self.claimed.len());
        for &id in &self.claimed {
            if self.only_ids { id.reply(reply) } else { reply_entry(id, stream.fields(id)?, keys, reply)? }
        }
        stream.note_consumer(self.group, self.consumer, self.now_ms, !self.claimed.is_empty())
    }
}

pub(crate) fn xclaim(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut stream, group) = open_group(request, keys)?;
    let mut claim = Claim::new(request, "XCLAIM", keys)?;
    let ids = Vec::from_iter(request.arguments_from(5).map_while(Id::from_text));
    let (mut arguments, mut is_forced, mut last_id) =
        (Arguments::from(request, 5 + ids.len()), false, Id::ZERO);
    while let Some(option) = arguments.keyword() {
        match (&option[..], arguments.left()) {
            (b"force", _) => is_forced = true,
            (b"justid", _) => claim.only_ids = true,
            (b"lastid", 1..) => last_id = Id::parse(arguments.operand()?)?,
            (b"idle" | b"time" | b"retrycount", 1..) => {
                let name = option.to_ascii_uppercase();
                let number = parse_integer(arguments.operand()?);
                let number = number.ok_or_else(|| {
                    failure!("ERR Invalid {} option argument for XCLAIM", name.escape_ascii())
                })?;
                let (number, now_ms) = (u64::try_from(number).ok(), claim.now_ms);
                match &option[..] {
                    b"idle" => {
                        claim.delivered_ms =
                            number.and_then(|idle| now_ms.checked_sub(idle)).unwrap_or(now_ms)
                    }
                    b"time" => claim.delivered_ms = number.map_or(now_ms, |time| time.min(now_ms)),
                    _ => claim.deliveries = number,
                }
            }
            _ => {
                return Err(failure!(
                    "ERR Unrecognized XCLAIM option '{}'",
                    quote(request.argument(arguments.position - 1))
                ));
            }
        }
    }
    if last_id > group.last_id {
        stream.put_group(claim.group, Group { last_id, ..group })?;
    }
    for id in ids {
        let pending = stream.pending(claim.group, id)?;
        if pending.is_some() || is_forced {
            claim.try_to_take(&mut stream, id, pending)?;
        }
    }
    claim.conclude(&mut stream, keys, reply)?;
    let event = stream.consumer_event();
    stream.finish()?.store_telling(keys, event)
}

pub(crate) fn xautoclaim(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut claim, first) =
        (Claim::new(request, "XAUTOCLAIM", keys)?, Id::parse_first(request.argument(5))?);
    let (mut arguments, mut count) = (Arguments::from(request, 6), 100);
    while let Some(option) = arguments.keyword() {
        match &option[..] {
            b"justid" => claim.only_ids = true,
            b"count" => {
                let given =
                    parse_integer(arguments.operand()?).filter(|count| (1..=i64::MAX / 16).contains(count));
                count = given.ok_or(Failure::Other("COUNT must be > 0"))? as u64;
            }
            _ => return Err(Failure::Syntax),
        }
    }
    let (mut stream, mut next) = (open_group(request, keys)?.0, Id::ZERO);
    let most_looks = count * LOOKS_PER_CLAIM;
    let candidates = stream
        .pending_in(claim.group, None, first..=Id::MAX, most_looks + 1)?
        .collect::<Outcome<Vec<_>>>()?;
    for ((id, pending), looks) in candidates.into_iter().zip(0..) {
        if looks == most_looks || (claim.claimed.len() + claim.deleted.len()) as u64 == count {
            next = id;
            break;
        }
        claim.try_to_take(&mut stream, id, Some(pending))?;
    }
    reply.array(3);
    next.reply(reply);
    claim.conclude(&mut stream, keys, reply)?;
    reply.array(claim.deleted.len());
    claim.deleted.iter().for_each(|id| id.reply(reply));
    let event = stream.consumer_event();
    stream.finish()?.store_telling(keys, event)
}
