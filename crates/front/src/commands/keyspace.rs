//! Commands over many partitions, which cluster clients send to every node in turn.

pub mod tagged;

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream};
use tenure_commands::{Call, Database};
use tenure_orders::PartitionId;
use tenure_resp::key_slot;

use super::common::{OK, Replied, SYNTAX_ERROR, encode, is};
use super::gathering::{Room, gather};
use super::keyed::in_order;
use super::pages::{Position, Query, View, first_slot, read_page_in};
use super::{databases, pages, spanning};
use crate::client::{Connection, Port, Quirk};
use crate::fate::{Fate, cause_of, gravest};
use crate::state::Front;

const KEYS_PER_DELETE: u32 = 128;
pub const PARTITIONS_AT_ONCE: usize = 32;
const LISTED_ELSEWHERE: Bytes = Bytes::from_static(
    b"-ERR another node holds this database; to count or list it, use a gateway or the any-key port\r\n",
);
const GIVEN_UP: Bytes = Bytes::from_static(b"-ERR its client may have given up on it\r\n");

/// `partition: 14 | hash: 32`, which a JavaScript number holds.
fn parse_cursor(text: &[u8]) -> Option<Position> {
    let bits = str::from_utf8(text).ok()?.parse::<u64>().ok().filter(|bits| bits >> 46 == 0)?;
    Some(Position { partition: (bits >> 32) as u16, hash: bits as u32 })
}

fn cursor_text(position: Position) -> String {
    (u64::from(position.partition) << 32 | u64::from(position.hash)).to_string()
}

/// By the slot map, and not by what has arrived, or a new node would seem empty.
fn is_mapped_here(front: &Front, partition: PartitionId) -> bool {
    let routes = front.placement.routes();
    routes.route(partition).is_some_and(|route| route.owner.address == front.config.advertise)
}

/// `DBSIZE`. While a partition moves, two nodes' counts may both include it, or neither.
pub async fn count(front: &Rc<Front>, connection: &Connection, _: &Call) -> Replied {
    let database = connection.session.borrow().database;
    if let Some(partition) = databases::partition_of(front, database) {
        let count = another_lists(front, connection, b"*")
            .and_then(|_| databases::count_in(front, partition, database));
        let reply = count.map_ok(|count| encode(front, connection, |reply| reply.integer(count)));
        return in_order(front, connection, false, |_| true, reply).await;
    }
    let is_counted =
        |&partition: &PartitionId| connection.port != Port::Cluster || is_mapped_here(front, partition);
    let partitions = Vec::from_iter(pages::partitions_from(front, 0).filter(is_counted));
    let total = databases::count_main(front, &partitions);
    let reply = total.map_ok(|total| encode(front, connection, |reply| reply.integer(total)));
    in_order(front, connection, false, |slot| is_counted(&front.layout.partition_of(slot)), reply).await
}

/// `FLUSHALL`: ordinary deletes, so it is durable but not atomic. Every node deletes every key, so it does not matter
/// which others the client knows.
pub async fn flush(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) -> Replied {
    let request = call.request();
    if request.argument_count() > 1 + usize::from(is(request, 1, "sync") || is(request, 1, "async")) {
        return Err(SYNTAX_ERROR);
    }
    let only = (call.command().name == "flushdb").then(|| connection.session.borrow().database);
    let flush = flush_all(front, connection, only)
        .map_err(|error| front.encode_error(stopped_part_way("flush", &error)));
    in_order(front, connection, true, |_| true, flush).await
}

/// S3: it must not say, by `TRYAGAIN` or in words, that nothing was changed. That holds only for its last step.
pub fn stopped_part_way(what: &str, error: &[u8]) -> String {
    let code = if Fate::of(error) >= Fate::Unknown { "UNKNOWN" } else { "ERR" };
    let cause = cause_of(error).replace("; nothing was changed", "").replace("nothing was changed: ", "");
    format!("{code} the {what} stopped part-way; for one partition, {cause}")
}

/// Returns only when every delete that it began has its answer, or one could land after the client's next write.
async fn flush_all(front: &Rc<Front>, connection: &Rc<Connection>, only: Option<Database>) -> Replied {
    let is_flushed =
        |key: &Bytes| Database::in_charge_of(key).is_some_and(|it| only.is_none_or(|only| it == only));
    let failures = RefCell::new(Vec::new());
    let may_go_on =
        || if connection.has_given_up() || !failures.borrow().is_empty() { Err(GIVEN_UP) } else { Ok(()) };
    let flush_page = async |partition, hash, room: &Room<'_>| {
        may_go_on()?;
        let mut page =
            read_page_in(front, connection.session_id, Position { partition, hash }, KEYS_PER_DELETE, None)
                .await?;
        page.keys.retain(is_flushed);
        if !page.keys.is_empty() {
            // And as much again for the request.
            room.add(2 * page.bytes())?;
            may_go_on()?;
            page.keys.push(Database::flush_key(key_slot(&page.keys[0])));
            page.keys.insert(0, Bytes::from_static(b"DEL"));
            spanning::run_part(front, connection, first_slot(front, partition), &page.keys).await?;
        }
        Ok(page.next_hash)
    };
    let flush_one = async |partition| {
        let mut next_hash = Some(0);
        while let Some(hash) = next_hash {
            next_hash = gather(front, async |room| flush_page(partition, hash, room).await).await?;
        }
        Ok::<(), Bytes>(())
    };
    // Nodes that are asked at once begin with their own keys, and so find the others' gone.
    let (own, others): (Vec<_>, Vec<_>) = pages::partitions_of(front, only.unwrap_or_default(), 0)
        .partition(|&partition| is_mapped_here(front, partition));
    let attempt = async |partition| {
        if let Err(error) = flush_one(partition).await {
            failures.borrow_mut().push(error);
        }
    };
    stream::iter(own.into_iter().chain(others)).for_each_concurrent(PARTITIONS_AT_ONCE, attempt).await;
    gravest(failures.take()).map_or(Ok(OK), Err)
}

/// `SCAN`. A node lists all keys or none. The cursor stays good through writes and moves, and on any node.
pub async fn scan(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let request = call.request();
    let from = parse_cursor(request.argument(1)).ok_or_else(|| front.encode_error("ERR invalid cursor"))?;
    let query = Query::parse(front, request, |_, _| Err(SYNTAX_ERROR))?;
    let has_begun = from.partition != 0 || from.hash != 0;
    let pattern = query.pattern_text().unwrap_or(b"*");
    if !has_begun && another_lists(front, connection, pattern).await? {
        return Ok(pages::reply(front, connection, None, &[]));
    }
    let database = connection.session.borrow().database;
    let partitions = tagged::partitions_matching(front, database, pattern, from.partition);
    let (keys, next) = query.walk(front, &View::of(connection), partitions, from).await?;
    if !keys.is_empty() {
        front.sweepers.note_page(connection);
    }
    Ok(pages::reply(front, connection, next.map(cursor_text), &keys))
}

/// S151: whether the client may ask no other node. One whose library is not known may have dropped all others from its map.
/// A pattern with a hash tag may go only to its slot's node in that map, which may be of any age.
fn may_ask_only_here(connection: &Connection, pattern: &[u8]) -> bool {
    !connection.has(Quirk::KeepsEveryNode) || tagged::slot_addressed(pattern).is_some()
}

/// Every map names a lister.
pub async fn another_lists(front: &Front, connection: &Connection, pattern: &[u8]) -> Result<bool, Bytes> {
    let partition = databases::partition_of(front, connection.session.borrow().database);
    match partition {
        _ if connection.port != Port::Cluster => Ok(false),
        None => Ok(!may_ask_only_here(connection, pattern) && !front.backend.lists_keys().await),
        Some(partition) if is_mapped_here(front, partition) || connection.has(Quirk::SelectsOnOneNode) => {
            Ok(false)
        }
        // A cluster client needs no keys from this node and a plain client needs all, and they look alike.
        Some(_) => Err(LISTED_ELSEWHERE),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_that_stops_never_says_that_nothing_was_changed() {
        for refusal in [&crate::routing::STALE[..], b"-TRYAGAIN nothing was changed: it is silent\r\n"] {
            let error = stopped_part_way("flush", refusal);
            assert!(error.starts_with("ERR the flush stopped") && !error.contains("nothing"), "{error}");
        }
    }
}
