//! Making a stored value from what Valkey or Redis says that a key holds.
//!
//! A collection may be too large for memory, so it is given out in *sheaves*: heads without pages, each with some of
//! the entries. No two have the same key, and the last has the type's own bytes.

use std::iter;

use tenure_collections::{Collection, Direction, scattered};
use tenure_resp::Element;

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

/// About what a sheaf takes in memory while it is gathered.
const SHEAF_BYTES: usize = 4 << 20;
const MEMBER_OVERHEAD_BYTES: usize = 256;

/// Replies in RESP2, which are read where they lie. Each method is about the first.
#[derive(Clone, Copy)]
pub struct Unparsed<'a>(pub &'a [u8]);

impl<'a> Unparsed<'a> {
    pub fn element(self) -> Option<(Element<'a>, &'a [u8])> {
        Element::parse(self.0).ok()?
    }

    pub fn bytes(self) -> Option<&'a [u8]> {
        if let Element::Bulk(bytes) | Element::Status(bytes) = self.element()?.0 { Some(bytes) } else { None }
    }

    pub fn integer(self) -> Option<i64> {
        if let Element::Integer(number) = self.element()?.0 { Some(number) } else { None }
    }

    /// Of an array.
    pub fn items(self) -> Option<impl Iterator<Item = Unparsed<'a>>> {
        let (Element::Array(count), rest) = self.element()? else { return None };
        let mut item = Unparsed(rest);
        Some((0..count).map_while(move |index| {
            item = if index == 0 { item } else { item.following()? };
            Some(item)
        }))
    }

    pub fn pairs(self) -> Option<impl Iterator<Item = (Unparsed<'a>, Unparsed<'a>)>> {
        let mut items = self.items()?;
        Some(iter::from_fn(move || items.next().zip(items.next())))
    }

    fn following(mut self) -> Option<Unparsed<'a>> {
        let mut left = 1;
        while left > 0 {
            let (element, rest) = self.element()?;
            (left, self.0) = (left - 1 + if let Element::Array(count) = element { count } else { 0 }, rest);
        }
        Some(self)
    }

    fn field(self, name: &str) -> Option<Unparsed<'a>> {
        self.pairs()?.find(|(key, _)| key.bytes() == Some(name.as_bytes())).map(|(_, value)| value)
    }

    fn id(self) -> Option<Id> {
        Id::from_text(self.bytes()?)
    }

    fn number(self) -> Option<u64> {
        self.integer()?.try_into().ok()
    }
}

struct Sheaves<'a> {
    emit: &'a mut dyn FnMut(&[u8]),
    gathered_bytes: usize,
}

impl Sheaves<'_> {
    /// Before a member of this size is added.
    fn make_room(&mut self, collection: &mut Collection<'_>, bytes: usize) -> Option<()> {
        if self.gathered_bytes >= SHEAF_BYTES {
            self.bind(collection)?;
        }
        self.gathered_bytes += MEMBER_OVERHEAD_BYTES + bytes;
        Some(())
    }

    /// Leaves it only the type's own bytes.
    fn bind(&mut self, collection: &mut Collection<'_>) -> Option<()> {
        let full = std::mem::replace(collection, Collection::new(WHOLE));
        collection.set_meta(full.meta());
        (self.emit)(&full.finish().ok()?.head);
        self.gathered_bytes = 0;
        Some(())
    }
}

/// The command that reads all of a collection at one instant.
pub fn whole_read(kind: u8, key: &[u8]) -> Vec<&[u8]> {
    match kind {
        HASH => vec![b"HGETALL", key],
        SORTED_SET => vec![b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"],
        SET => vec![b"SMEMBERS", key],
        LIST => vec![b"LRANGE", key, b"0", b"-1"],
        STREAM => vec![b"XINFO", b"STREAM", key, b"FULL", b"COUNT", b"0"],
        _ => unreachable!("kind {kind} is read otherwise"),
    }
}

/// Emits the sheaves of any type but a hash, from the reply to [`whole_read`]. `None` if that is malformed.
pub fn encode_whole(kind: u8, reply: Unparsed<'_>, emit: &mut dyn FnMut(&[u8])) -> Option<()> {
    let mut open = Open::keyless(Collection::new(WHOLE), kind);
    let mut sheaves = Sheaves { emit, gathered_bytes: 0 };
    match kind {
        SET => {
            for member in reply.items()?.map(Unparsed::bytes) {
                sheaves.make_room(&mut open, member?.len())?;
                open.put(MEMBERS, &scattered(member?), &[]).ok()?;
            }
        }
        LIST => {
            let mut list = List(open);
            for element in reply.items()?.map(Unparsed::bytes) {
                sheaves.make_room(&mut list.0, element?.len())?;
                list.push(Direction::Down, element?).ok()?;
            }
            open = list.0;
        }
        SORTED_SET => {
            let mut set = SortedSet(open);
            for (member, score) in reply.pairs()? {
                let (member, score) = (member.bytes()?, double::parse_loosely(score.bytes()?)?);
                sheaves.make_room(&mut set.0, 2 * member.len())?;
                set.put(member, None, score).ok()?;
            }
            open = set.0;
        }
        _ => open = stream(Stream::of(open).ok()?, reply, &mut sheaves)?.into_open(),
    }
    sheaves.bind(&mut open)
}

/// Emits the sheaves of a hash with these fields, whose names are distinct, or its one plain value. Returns the kind
/// and deadline of its record.
pub fn encode_hash<'a>(
    mut fields: impl Iterator<Item = (&'a [u8], Field<'a>)>,
    deadline_ms: Option<u64>,
    emit: &mut dyn FnMut(&[u8]),
) -> Option<(u8, Option<u64>)> {
    let first = Vec::from_iter(fields.by_ref().take(flat::MOST_FIELDS + 1));
    let pairs = Vec::from_iter(first.iter().map(|(name, field)| (*name, field.value)));
    if first.iter().all(|(_, field)| field.deadline_ms.is_none()) && flat::suits(&pairs) {
        emit(&(!pairs.is_empty()).then(|| flat::encode(&pairs))?);
        return Some((HASH, deadline_ms));
    }
    let mut hash = Mapped::of(Open::keyless(Collection::new(WHOLE), MAPPED_HASH)).ok()?;
    let mut sheaves = Sheaves { emit, gathered_bytes: 0 };
    for (name, field) in first.into_iter().chain(fields) {
        sheaves.make_room(&mut hash.open, name.len() + field.value.len())?;
        hash.import(name, field).ok()?;
    }
    sheaves.bind(&mut hash.open).map(|()| hash.summary.record(deadline_ms))
}

/// Before Redis 7, the counts and the time of a consumer's last activity are not known.
fn stream<'a>(mut stream: Stream<'a>, info: Unparsed<'_>, sheaves: &mut Sheaves<'_>) -> Option<Stream<'a>> {
    let mut entries = 0;
    for entry in info.field("entries")?.items()? {
        let (id, words) = entry.pairs()?.next()?;
        let words = words.items()?.map(Unparsed::bytes).collect::<Option<Vec<_>>>()?;
        sheaves.make_room(&mut stream.open, words.iter().map(|word| word.len()).sum())?;
        stream.append(id.id()?, words.into_iter()).ok()?;
        entries += 1;
    }
    stream.history = History {
        last_id: info.field("last-generated-id")?.id()?,
        max_deleted_id: info.field("max-deleted-entry-id").and_then(Unparsed::id).unwrap_or_default(),
        entries_added: info.field("entries-added").and_then(Unparsed::number).unwrap_or(entries),
    };
    for group in info.field("groups")?.items()? {
        let (name, last_id) = (group.field("name")?.bytes()?, group.field("last-delivered-id")?.id()?);
        let entries_read = group.field("entries-read").and_then(Unparsed::number);
        sheaves.make_room(&mut stream.open, name.len())?;
        stream.put_group(name, Group { last_id, entries_read }).ok()?;
        for consumer in group.field("consumers")?.items()? {
            let [seen_ms, active_ms] =
                ["seen-time", "active-time"].map(|name| consumer.field(name).and_then(Unparsed::number));
            let consumer = consumer.field("name")?.bytes()?;
            sheaves.make_room(&mut stream.open, name.len() + consumer.len())?;
            stream.put_consumer(name, consumer, Consumer { seen_ms: seen_ms?, active_ms }).ok()?;
        }
        for pending in group.field("pending")?.items()? {
            let [id, consumer, delivered, deliveries] = Vec::from_iter(pending.items()?)[..] else {
                return None;
            };
            let (consumer, delivered_ms) = (consumer.bytes()?, delivered.number()?);
            sheaves.make_room(&mut stream.open, 2 * (name.len() + consumer.len()))?;
            let pending =
                Pending { consumer: consumer.into(), delivered_ms, deliveries: deliveries.number()? };
            stream.put_pending(name, id.id()?, &pending).ok()?;
        }
    }
    Some(stream)
}
