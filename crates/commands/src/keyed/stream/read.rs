//! Reading entries, alone or as a consumer in a group.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::BytesMut;
use tenure_collections::{Direction, Error};
use tenure_resp::{Protocol, Reply, Request, parse_integer};

use super::groups::Pending;
use super::{Id, Stream, reply_entries, reply_entry};
use crate::database::plain_name;
use crate::failure::{Failure, Outcome, failure};
use crate::key_positions::first_stream;
use crate::keyed::arguments::Arguments;
use crate::waiting::would_wait;
use crate::{Scope, quote};

/// A time-out that marks a blocked consumer's later tries. One that finds nothing leaves no trace, since its client has done
/// nothing: it must not bring back a consumer that has been deleted.
pub(crate) const RETRY_MS: u64 = i64::MAX as u64;

pub(crate) fn xlen(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(Stream::open(keys, 0)?.count() as usize);
    Ok(())
}

pub(crate) fn xrange<const IS_REVERSED: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let (first, last, direction) = if IS_REVERSED { (3, 2, Direction::Down) } else { (2, 3, Direction::Up) };
    let ids = Id::parse_first(request.argument(first))?..=Id::parse_last(request.argument(last))?;
    let (mut arguments, mut limit) = (Arguments::from(request, 4), u64::MAX);
    while arguments.take("count") {
        limit = arguments.integer()?.max(0) as u64;
    }
    arguments.end()?;
    let stream = Stream::open(keys, 0)?;
    if limit == 0 && stream.exists() {
        reply.null_array();
        return Ok(());
    }
    reply_entries(&stream.entries(ids, direction, limit)?, keys, reply)
}

#[derive(Default)]
pub(crate) struct Reading<'a> {
    /// With the consumer's name.
    pub group: Option<(&'a [u8], &'a [u8])>,
    limit: u64,
    pub timeout_ms: Option<u64>,
    needs_no_acknowledgement: bool,
    /// The position of the first key.
    first: usize,
}

impl<'a> Reading<'a> {
    pub fn parse(request: &'a Request, in_group: bool) -> Outcome<Reading<'a>> {
        let (mut reading, mut arguments) =
            (Reading { limit: u64::MAX, ..Reading::default() }, Arguments::from(request, 1));
        loop {
            let option = arguments.keyword().ok_or(Failure::Syntax)?;
            match (&option[..], arguments.left()) {
                (b"streams", left @ 1..) if left.is_multiple_of(2) => break,
                (b"streams", 1..) => {
                    let (name, symbol) = if in_group { ("xreadgroup", '>') } else { ("xread", '$') };
                    return Err(failure!(
                        "ERR Unbalanced '{name}' list of streams: for each stream key an ID or '{symbol}' must be specified."
                    ));
                }
                (b"count", 1..) => {
                    reading.limit = Some(arguments.integer()?).filter(|&count| count > 0).unwrap_or(-1) as u64
                }
                (b"block", 1..) => match parse_integer(arguments.operand()?) {
                    None => return Err(Failure::Other("timeout is not an integer or out of range")),
                    Some(..0) => return Err(Failure::Other("timeout is negative")),
                    Some(ms) => reading.timeout_ms = Some(ms as u64),
                },
                (b"group", 2..) | (b"noack", _) if !in_group => {
                    let name = option.to_ascii_uppercase();
                    return Err(failure!(
                        "ERR The {} option is only supported by XREADGROUP. You called XREAD instead.",
                        name.escape_ascii()
                    ));
                }
                (b"group", 2..) => reading.group = Some((arguments.operand()?, arguments.operand()?)),
                (b"noack", _) => reading.needs_no_acknowledgement = true,
                _ => return Err(Failure::Syntax),
            }
        }
        if in_group && reading.group.is_none() {
            return Err(Failure::Other("Missing GROUP option for XREADGROUP"));
        }
        reading.first = first_stream(request, 0).ok_or(Failure::Syntax)?;
        Ok(reading)
    }

    /// The id to read after, or `None` for what the group has not been given.
    fn start(&self, key: &[u8], text: &[u8], stream: &Stream<'_>) -> Outcome<Option<Id>> {
        if let Some((group, _)) = self.group
            && stream.group(group)?.is_none()
        {
            let (key, group) = (quote(plain_name(key)), quote(group));
            return Err(failure!(
                "NOGROUP No such key '{key}' or consumer group '{group}' in XREADGROUP with GROUP option"
            ));
        }
        match (text, self.group) {
            (b"$" | b"+", Some(_)) => Err(failure!(
                "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by \
                 specifying a proper ID, or use the > ID to get new messages. The {0} ID would just return an empty result set.",
                quote(text)
            )),
            (b"$", None) => Ok(Some(stream.history.last_id)),
            (b"+", None) => Ok(Some(Id(stream.history.last_id.0.saturating_sub(1)))),
            (b">", Some(_)) => Ok(None),
            (b">", None) => Err(Failure::Other(
                "The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
            )),
            _ => Id::parse(text).map(Some),
        }
    }

    /// Replies with an array of entries. Returns whether the stream belongs in the whole reply.
    fn read(
        &self,
        stream: &mut Stream<'_>,
        start: Option<Id>,
        keys: &Scope<'_>,
        reply: &mut Reply<'_>,
    ) -> Outcome<bool> {
        let after = |id: Id| id.next().map_or(Id::MAX..=Id::ZERO, |next| next..=Id::MAX);
        let Some((name, consumer)) = self.group else {
            let entries = stream.entries(after(start.unwrap_or(Id::MAX)), Direction::Up, self.limit)?;
            return reply_entries(&entries, keys, reply).map(|()| !entries.is_empty());
        };
        let now_ms = keys.now_ms();
        if let Some(start) = start {
            let owned = stream
                .pending_in(name, Some(consumer), after(start), self.limit)?
                .collect::<Outcome<Vec<_>>>()?;
            reply.array(owned.len());
            for (id, pending) in owned {
                let fields = stream.fields(id)?;
                reply_entry(id, fields, keys, reply)?;
                if fields.is_some() {
                    let deliveries = pending.deliveries.saturating_add(1);
                    stream.put_pending(name, id, &Pending { delivered_ms: now_ms, deliveries, ..pending })?;
                }
            }
            return stream.note_consumer(name, consumer, now_ms, false).map(|()| true);
        }
        let mut group = stream.group(name)?.ok_or(Error::Damaged)?;
        let entries = stream.entries(after(group.last_id), Direction::Up, self.limit)?;
        reply_entries(&entries, keys, reply)?;
        let ids = Vec::from_iter(entries.into_iter().map(|(id, _)| id));
        if !ids.is_empty() {
            let first_id = stream.end(Direction::Up)?.unwrap_or_default();
            ids.iter().for_each(|&id| stream.advance(&mut group, id, first_id));
            stream.put_group(name, group)?;
        }
        let owned = if self.needs_no_acknowledgement { &[] } else { &ids[..] };
        let pending = Pending { consumer: consumer.into(), delivered_ms: now_ms, deliveries: 1 };
        owned.iter().try_for_each(|&id| stream.put_pending(name, id, &pending))?;
        stream.note_consumer(name, consumer, now_ms, !owned.is_empty()).map(|()| !ids.is_empty())
    }
}

/// `XREAD` and `XREADGROUP`.
pub(crate) fn xread<const IN_GROUP: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let reading = Reading::parse(request, IN_GROUP)?;
    let count = (request.argument_count() - reading.first) / 2;
    // A key that is named twice is opened once.
    let (mut streams, mut starts) = (BTreeMap::new(), Vec::new());
    for (key, name) in request.arguments_from(reading.first).take(count).enumerate() {
        keys.hold(size_of::<Stream<'_>>())?;
        let stream = match streams.entry(name) {
            Entry::Vacant(place) => place.insert(Stream::open(keys, key)?),
            Entry::Occupied(place) => place.into_mut(),
        };
        starts.push((name, reading.start(name, request.argument(reading.first + count + key), stream)?));
    }
    let (mut parts, mut found) = (BytesMut::new(), 0);
    for &(name, start) in &starts {
        let mut part = Reply::new(&mut parts, reply.protocol());
        let before = part.position();
        if part.protocol() == Protocol::Resp2 {
            part.array(2);
        }
        part.bulk(plain_name(name));
        match reading.read(streams.get_mut(name).expect("it was opened"), start, keys, &mut part)? {
            true => found += 1,
            false => part.rewind(before),
        }
    }
    match (found, reply.protocol()) {
        (0, _) if reading.timeout_ms.is_some() && keys.is_alone() => {
            would_wait(starts.iter().filter_map(|&(_, start)| start), reply);
            if reading.timeout_ms == Some(RETRY_MS) {
                return Ok(());
            }
        }
        (0, _) => reply.null_array(),
        (_, Protocol::Resp2) => reply.array(found),
        (_, Protocol::Resp3) => reply.map(found),
    }
    keys.hold(parts.len())?;
    reply.raw(&parts);
    let finished =
        streams.into_values().filter(|_| IN_GROUP).map(|it| Ok((it.consumer_event(), it.finish()?)));
    let changed = finished.collect::<Outcome<Vec<_>>>()?;
    changed.into_iter().try_for_each(|(event, stream)| stream.store_telling(keys, event))
}
