//! Making a stored value from what Valkey or Redis says that a key holds. The value has no pages, however long it is.

use bytes::Bytes;
use tenure_collections::{Collection, Direction, scattered};
use tenure_resp::Value;

use crate::collection::{MEMBERS, Open};
use crate::keyed::hash::mapped::Mapped;
use crate::keyed::hash::{Field, flat};
use crate::keyed::list::List;
use crate::keyed::sorted::SortedSet;
use crate::keyed::stream::groups::{Consumer, Group, Pending};
use crate::keyed::stream::{History, Id, Stream};
use crate::kinds::MAPPED_HASH;
use crate::stored::WHOLE;
use crate::{HASH, LIST, SET, SORTED_SET, STREAM, double};

/// The command that reads all of a sorted set, set, list or stream at one instant.
pub fn whole_read(kind: u8, key: &[u8]) -> Vec<&[u8]> {
    match kind {
        SORTED_SET => vec![b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"],
        SET => vec![b"SMEMBERS", key],
        LIST => vec![b"LRANGE", key, b"0", b"-1"],
        STREAM => vec![b"XINFO", b"STREAM", key, b"FULL", b"COUNT", b"0"],
        _ => unreachable!("kind {kind} is read otherwise"),
    }
}

/// From the reply to [`whole_read`], in RESP2. `None` if that is malformed.
pub fn encode_whole(kind: u8, reply: &Value) -> Option<Bytes> {
    let (mut open, items) = (Open::keyless(Collection::new(WHOLE), kind), reply.as_array()?);
    match kind {
        SET => items
            .iter()
            .try_for_each(|member| open.put(MEMBERS, &scattered(member.as_bytes()?), &[]).ok().map(drop))?,
        LIST => {
            let mut list = List(open);
            items.iter().try_for_each(|element| list.push(Direction::Down, element.as_bytes()?).ok())?;
            open = list.0;
        }
        SORTED_SET => {
            let mut set = SortedSet(open);
            for [member, score] in items.as_chunks().0 {
                set.put(member.as_bytes()?, None, double::parse_loosely(score.as_bytes()?)?).ok()?;
            }
            open = set.0;
        }
        _ => open = stream(Stream::of(open).ok()?, reply)?.into_open(),
    }
    head_of(open)
}

/// The kind, deadline and value of the record of a hash with these fields, whose names are distinct. `None` if there
/// are none.
pub fn encode_hash(
    fields: &[(&[u8], Field<'_>)],
    deadline_ms: Option<u64>,
) -> Option<(u8, Option<u64>, Bytes)> {
    let pairs = Vec::from_iter(fields.iter().map(|(name, field)| (*name, field.value)));
    if fields.iter().all(|(_, field)| field.deadline_ms.is_none()) && flat::suits(&pairs) {
        return (!pairs.is_empty()).then(|| (HASH, deadline_ms, flat::encode(&pairs)));
    }
    let mut open = Open::keyless(Collection::new(WHOLE), MAPPED_HASH);
    open.deadline_ms = deadline_ms;
    let mut hash = Mapped::of(open).ok()?;
    fields.iter().try_for_each(|&(name, field)| hash.change(name, Some(field)).ok().map(drop))?;
    let open = hash.into_open().ok()??;
    Some((open.kind, open.deadline_ms, head_of(open)?))
}

fn head_of(mut open: Open<'_>) -> Option<Bytes> {
    Some(std::mem::replace(&mut *open, Collection::new(WHOLE)).finish().ok()?.head)
}

/// Before Redis 7, the counts and the time of a consumer's last activity are not known.
fn stream<'a>(mut stream: Stream<'a>, info: &Value) -> Option<Stream<'a>> {
    let entries = field(info, "entries")?.as_array()?;
    for entry in entries {
        let [entry_id, words] = entry.as_array()? else { return None };
        let words = words.as_array()?.iter().map(|word| Some(&word.as_bytes()?[..]));
        stream.append(id(entry_id)?, words.collect::<Option<Vec<_>>>()?.into_iter()).ok()?;
    }
    stream.history = History {
        last_id: id(field(info, "last-generated-id")?)?,
        max_deleted_id: field(info, "max-deleted-entry-id").and_then(id).unwrap_or_default(),
        entries_added: field(info, "entries-added").and_then(number).unwrap_or(entries.len() as u64),
    };
    for group in field(info, "groups")?.as_array()? {
        let (name, last_id) = (field(group, "name")?.as_bytes()?, id(field(group, "last-delivered-id")?)?);
        stream
            .put_group(name, Group { last_id, entries_read: field(group, "entries-read").and_then(number) })
            .ok()?;
        for consumer in field(group, "consumers")?.as_array()? {
            let [seen_ms, active_ms] =
                ["seen-time", "active-time"].map(|name| field(consumer, name).and_then(number));
            stream
                .put_consumer(
                    name,
                    field(consumer, "name")?.as_bytes()?,
                    Consumer { seen_ms: seen_ms?, active_ms },
                )
                .ok()?;
        }
        for pending in field(group, "pending")?.as_array()? {
            let [entry_id, consumer, delivered, deliveries] = pending.as_array()? else { return None };
            let consumer = consumer.as_bytes()?[..].into();
            let pending =
                Pending { consumer, delivered_ms: number(delivered)?, deliveries: number(deliveries)? };
            stream.put_pending(name, id(entry_id)?, &pending).ok()?;
        }
    }
    Some(stream)
}

fn field<'a>(map: &'a Value, name: &str) -> Option<&'a Value> {
    map.as_array()?.as_chunks().0.iter().find(|[key, _]| key.as_text() == Some(name)).map(|[_, value]| value)
}

fn id(text: &Value) -> Option<Id> {
    Id::from_text(text.as_bytes()?)
}

fn number(integer: &Value) -> Option<u64> {
    integer.as_integer()?.try_into().ok()
}
