//! Listing keys a page at a time, in the order of partition and hash, which no write or move disturbs.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::{Database, Pattern, quote, type_named};
use tenure_orders::PartitionId;
use tenure_resp::{Request, SLOT_COUNT, Value, parse_integer};
use tenure_users::Rights;

use super::common::{NOT_AN_INTEGER, SYNTAX_ERROR, encode};
use super::gathering::{ITEM_BYTES, Room, gather};
use super::keyed;
use crate::client::Connection;
use crate::replies;
use crate::routing::{MALFORMED_REPLY, ask_in};
use crate::state::Front;
use tenure_orders::{Following, Listing, Order, Work};

const MAX_PAGE_KEYS: i64 = Listing::MOST_KEYS as i64;
const FULL_PAGE_BYTES: usize = 1 << 20;
/// One call looks no further for keys, so that it is quick in a nearly empty store too.
const MAX_PAGE_PARTITIONS: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Position {
    pub partition: PartitionId,
    pub hash: u32,
}

pub struct Page {
    pub keys: Vec<Bytes>,
    pub next_hash: Option<u32>,
}

impl Page {
    /// What keeping any of its keys takes.
    pub fn bytes(&self) -> usize {
        self.keys.iter().map(|key| ITEM_BYTES + key.len()).sum()
    }
}

pub fn partitions_from(front: &Front, first: PartitionId) -> impl Iterator<Item = PartitionId> + use<> {
    first..front.layout.partitions
}

/// Those from `first` on that may have keys of the database.
pub fn partitions_of(front: &Front, database: Database, first: PartitionId) -> Range<PartitionId> {
    match database.slot().map(|slot| front.layout.partition_of(slot)) {
        Some(only) => first.max(only)..only + 1,
        None => first..front.layout.partitions,
    }
}

/// The keys that a connection's listings show.
pub struct View {
    pub database: Database,
    restrictions: Option<Arc<Rights>>,
}

impl View {
    pub fn of(connection: &Connection) -> View {
        let session = connection.session.borrow();
        View { database: session.database, restrictions: session.restrictions() }
    }

    /// The client's names for those of the stored keys that are shown. S91: each may meet many rules.
    pub async fn names_of(&self, front: &Front, stored: &[Bytes]) -> Vec<Bytes> {
        let mut names = Vec::new();
        for key in stored {
            if self.restrictions.is_some() && front.matching.is_over() {
                front.matching.next().await;
            }
            names.extend(self.name_of(key));
        }
        names
    }

    fn name_of(&self, stored: &Bytes) -> Option<Bytes> {
        let (database, name) = Database::of(stored);
        let is_allowed = || self.restrictions.as_ref().is_none_or(|rights| rights.show_key(database, name));
        (database == self.database && is_allowed()).then(|| stored.slice_ref(name))
    }
}

pub fn first_slot(front: &Front, partition: PartitionId) -> u16 {
    front.layout.slots_of(partition).start
}

pub async fn read_page(
    front: &Rc<Front>,
    from: Position,
    count: u32,
    kind: Option<u8>,
) -> Result<Page, Bytes> {
    let session = (tenure_host::random() as u64) << u32::BITS | u64::from(Order::NO_WRITER);
    read_page_in(front, session, from, count, kind).await
}

/// S23: in a connection's session it counts as a write of the whole partition, as a flush's must.
pub async fn read_page_in(
    front: &Rc<Front>,
    session: u64,
    from: Position,
    count: u32,
    kind: Option<u8>,
) -> Result<Page, Bytes> {
    let scan = Listing::Scan { from_hash: from.hash, count, kind };
    let reply = ask_in(front, session, first_slot(front, from.partition), Work::Listing(scan), None).await?;
    let Some([_, Value::Integer(next_hash), keys]) = reply.as_array() else { return Err(MALFORMED_REPLY) };
    let keys = keys.as_array().and_then(|keys| keys.iter().map(|key| key.as_bytes().cloned()).collect());
    Ok(Page { keys: keys.ok_or(MALFORMED_REPLY)?, next_hash: u32::try_from(*next_hash).ok() })
}

/// The options that follow a cursor.
pub struct Query<'a> {
    count: u32,
    pattern: Option<(Pattern, &'a [u8])>,
    kind: Option<u8>,
}

impl<'a> Query<'a> {
    /// `other` is given any further option, in lower case, and its value.
    pub fn parse(
        front: &Front,
        request: &'a Request,
        mut other: impl FnMut(&[u8], &[u8]) -> Result<(), Bytes>,
    ) -> Result<Query<'a>, Bytes> {
        let mut query = Query { count: 10, pattern: None, kind: None };
        let (mut words, mut last_pattern) = (request.arguments_from(2), None);
        while let Some(option) = words.next() {
            match (&option.to_ascii_lowercase()[..], words.next().ok_or(SYNTAX_ERROR)?) {
                (b"match", text) => last_pattern = Some(text),
                (b"count", text) => query.count = page_size(text)?,
                (b"type", name) => query.kind = Some(kind_named(front, name)?),
                (option, value) => other(option, value)?,
            }
        }
        if let Some(text) = last_pattern {
            query.pattern = Some((Pattern::new(text).map_err(|error| front.encode_error(error))?, text));
        }
        Ok(query)
    }

    pub fn pattern_text(&self) -> Option<&[u8]> {
        self.pattern.as_ref().map(|(_, text)| *text)
    }

    /// Some of the matching keys of `partitions`, which begin at or after `from`, and where to go on unless that was all.
    pub async fn walk(
        &self,
        front: &Rc<Front>,
        view: &View,
        partitions: impl Iterator<Item = PartitionId> + Clone,
        from: Position,
    ) -> Result<(Vec<Bytes>, Option<Position>), Bytes> {
        gather(front, async |room| self.walk_in(room, front, view, partitions.clone(), from).await).await
    }

    async fn walk_in(
        &self,
        room: &Room<'_>,
        front: &Rc<Front>,
        view: &View,
        partitions: impl Iterator<Item = PartitionId>,
        from: Position,
    ) -> Result<(Vec<Bytes>, Option<Position>), Bytes> {
        let (mut keys, mut bytes, mut next) = (Vec::new(), 0, None);
        for (visited, partition) in partitions.enumerate() {
            let start = if partition == from.partition { from } else { Position { partition, hash: 0 } };
            if visited == MAX_PAGE_PARTITIONS || keys.len() >= self.count as usize || bytes >= FULL_PAGE_BYTES
            {
                next = Some(start);
                break;
            }
            let page = read_page(front, start, self.count - keys.len() as u32, self.kind).await?;
            room.add(page.bytes())?;
            bytes += page.keys.iter().map(Bytes::len).sum::<usize>();
            keys.extend(view.names_of(front, &page.keys).await);
            if let Some(hash) = page.next_hash {
                next = Some(Position { partition, hash });
                break;
            }
        }
        keys.retain(|key| self.pattern.as_ref().is_none_or(|(pattern, _)| pattern.matches(key)));
        Ok((keys, next))
    }
}

/// A misspelt name is an error, because an empty listing would pass for a complete one.
fn kind_named(front: &Front, name: &[u8]) -> Result<u8, Bytes> {
    type_named(name)
        .ok_or_else(|| front.encode_error(format_args!("ERR unknown type name '{}'", quote(name))))
}

/// With no `cursor`, it is the last page.
pub fn reply(front: &Front, connection: &Connection, cursor: Option<String>, keys: &[Bytes]) -> Bytes {
    encode(front, connection, |reply| {
        reply.array(2);
        reply.bulk(cursor.as_deref().unwrap_or("0"));
        reply.array(keys.len());
        keys.iter().for_each(|key| reply.bulk(key));
    })
}

/// `TENURE.SCAN slot from-hash count`: one page of the slot's partition. Replies with the partition's last slot, the
/// next hash or -1, and the keys.
pub fn scan_partition(front: &Rc<Front>, connection: &Rc<Connection>, request: &Request) {
    let scan = || {
        Ok(Listing::Scan {
            from_hash: number(request, 2)?,
            count: page_size(request.argument(3))?,
            kind: None,
        })
    };
    admit(front, connection, request, scan());
}

/// `TENURE.SNAPSHOT slot id from-hash count [WITHCURSOR]`: one page of the slot's partition as it was when `from-hash` was last zero for
/// this `id`. Replies with the next hash or -1 and `[key, kind, deadline, value]` for each key, or with null if that state
/// is no longer kept. The option adds the cursor from which `TENURE.CHANGES` goes on.
pub fn snapshot(front: &Rc<Front>, connection: &Rc<Connection>, request: &Request) {
    let snapshot = || {
        let count = number::<u32>(request, 4)?.min(MAX_PAGE_KEYS as u32);
        let with_cursor = match Vec::from_iter(request.arguments_from(5).take(2))[..] {
            [] => false,
            [option] if option.eq_ignore_ascii_case(b"withcursor") => true,
            _ => return Err(SYNTAX_ERROR),
        };
        Ok(Listing::Snapshot { id: number(request, 2)?, from_hash: number(request, 3)?, count, with_cursor })
    };
    admit(front, connection, request, snapshot());
}

/// `TENURE.CHANGES slot reader cursor bytes [KEEP cursor]`: the batches that the slot's partition has saved since the cursor.
pub fn changes(front: &Rc<Front>, connection: &Rc<Connection>, request: &Request) {
    let cursor = |text: &[u8]| match text.len() {
        1..=Following::MOST_CURSOR_BYTES => Ok(Bytes::copy_from_slice(text)),
        _ => Err(front.encode_error("ERR the cursor is damaged, or is of another pool")),
    };
    let changes = || {
        let kept = match Vec::from_iter(request.arguments_from(5).take(3))[..] {
            [] => None,
            [option, kept] if option.eq_ignore_ascii_case(b"keep") => Some(cursor(kept)?),
            _ => return Err(SYNTAX_ERROR),
        };
        let bytes = number::<u64>(request, 4)?.clamp(1, Following::MOST_BYTES.into()) as u32;
        let cursor = Some(request.argument(3)).filter(|text| text != b"$").map(cursor).transpose()?;
        Ok(Listing::Changes(Box::new(Following { reader: number(request, 2)?, cursor, kept, bytes })))
    };
    admit(front, connection, request, changes());
}

/// `TENURE.FEED slot id position`: the next page of the feed of the slot's partition.
pub fn feed(front: &Rc<Front>, connection: &Rc<Connection>, request: &Request) {
    let feed = || Ok(Listing::Feed { id: number(request, 2)?, from: number(request, 3)? });
    admit(front, connection, request, feed());
}

/// Routes the listing as a key of the slot in argument 1 would be.
fn admit(front: &Rc<Front>, connection: &Rc<Connection>, request: &Request, listing: Result<Listing, Bytes>) {
    match parse_slot(request.argument(1)).ok_or(NOT_AN_INTEGER).and_then(|slot| Ok((slot, listing?))) {
        Ok((slot, listing)) => {
            keyed::admit(front, connection, slot, request.frame().len(), Work::Listing(listing))
        }
        Err(error) => replies::answer_now(front, connection, error),
    }
}

pub fn parse_slot(text: &[u8]) -> Option<u16> {
    u16::try_from(parse_integer(text)?).ok().filter(|&slot| slot < SLOT_COUNT)
}

fn number<T: TryFrom<i64>>(request: &Request, index: usize) -> Result<T, Bytes> {
    parse_integer(request.argument(index)).and_then(|number| number.try_into().ok()).ok_or(NOT_AN_INTEGER)
}

fn page_size(text: &[u8]) -> Result<u32, Bytes> {
    let count = parse_integer(text).ok_or(NOT_AN_INTEGER)?;
    if count < 1 { Err(SYNTAX_ERROR) } else { Ok(count.min(MAX_PAGE_KEYS) as u32) }
}
