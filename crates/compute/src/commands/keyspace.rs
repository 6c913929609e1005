//! Commands over many partitions: this node's on the cluster port, and all of them on the any-key port.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Call, HASH, Pattern, STRING, kind_name};
use tenure_pool::PartitionId;
use tenure_resp::{Request, SLOT_COUNT, Value, parse_integer};

use super::{NOT_AN_INTEGER, OK, Replied, SYNTAX_ERROR, encode, is, keyed};
use crate::client::{self, Connection, Port};
use crate::operation::{MALFORMED_REPLY, ask};
use crate::work::{Chore, Work};
use crate::worker::Worker;

const MAX_PAGE_KEYS: i64 = 10_000;
/// One `SCAN` looks no further for keys, so that it is quick in a nearly empty store too.
const MAX_PAGE_PARTITIONS: usize = 64;
const KEYS_PER_DELETE: u32 = 128;
const PARTITIONS_AT_ONCE: usize = 32;
/// No key has it, so an unknown `TYPE` matches nothing.
const NO_KIND: u8 = u8::MAX;

struct Page {
    keys: Vec<Bytes>,
    next_hash: Option<u32>,
}

fn partitions_from(worker: &Worker, port: Port, first: u32) -> impl Iterator<Item = PartitionId> {
    let all = (first..worker.pool.layout().partitions).map(|partition| partition as PartitionId);
    all.filter(move |&partition| {
        // One that the plan gives this node counts before it has arrived, or a new cluster would seem empty.
        let is_planned_here = || {
            worker
                .placement
                .view()
                .route(partition)
                .is_some_and(|route| route.owner.identity.node == worker.node.id())
        };
        port == Port::AnyKey || worker.node.servers.thread_of(partition).is_some() || is_planned_here()
    })
}

fn first_slot(worker: &Worker, partition: PartitionId) -> u16 {
    worker.pool.layout().slots_of(partition).start
}

async fn read_page(worker: &Rc<Worker>, partition: PartitionId, scan: Chore) -> Result<Page, Bytes> {
    let reply = ask(worker, first_slot(worker, partition), Work::Chore(scan)).await?;
    let Some([_, Value::Integer(next_hash), keys]) = reply.as_array() else { return Err(MALFORMED_REPLY) };
    let keys = keys.as_array().ok_or(MALFORMED_REPLY)?.iter().filter_map(Value::as_bytes).cloned().collect();
    Ok(Page { keys, next_hash: u32::try_from(*next_hash).ok() })
}

/// `DBSIZE`. While partitions move, some may be counted twice or not at all.
pub async fn count(worker: &Rc<Worker>, connection: &Connection, _: &Call) -> Replied {
    let mut one_of_each_worker = BTreeMap::new();
    for partition in partitions_from(worker, connection.port, 0) {
        let here = worker.node.servers.thread_of(partition).map(|thread| (worker.node.id(), thread));
        let view = worker.placement.view();
        let planned =
            view.route(partition).map(|route| (route.owner.identity.node, route.owner.identity.thread));
        one_of_each_worker.entry(here.or(planned)).or_insert(partition);
    }
    let counts = stream::iter(one_of_each_worker.into_values())
        .map(|partition| ask(worker, first_slot(worker, partition), Work::Chore(Chore::Count)))
        .buffer_unordered(PARTITIONS_AT_ONCE);
    let counts: Vec<_> = counts.collect().await;
    let mut total = 0;
    for count in counts {
        total += count?.as_integer().ok_or(MALFORMED_REPLY)?;
    }
    Ok(encode(worker, connection, |reply| reply.integer(total)))
}

/// `FLUSHALL`: ordinary deletes, so it is durable but not atomic.
pub async fn flush(worker: &Rc<Worker>, connection: &Connection, call: &Call) -> Replied {
    let request = call.request();
    if request.argument_count() > 1 + usize::from(is(request, 1, "sync") || is(request, 1, "async")) {
        return Err(SYNTAX_ERROR);
    }
    let partitions: Vec<_> = partitions_from(worker, connection.port, 0).collect();
    let flush_one = async |partition| {
        let mut next_hash = Some(0);
        while let Some(from_hash) = next_hash {
            let scan = Chore::Scan { from_hash, count: KEYS_PER_DELETE, kind: None };
            let mut page = read_page(worker, partition, scan).await?;
            if !page.keys.is_empty() {
                page.keys.insert(0, Bytes::from_static(b"DEL"));
                let delete = Call::new(Request::from_arguments(&page.keys)).expect("DEL takes any keys");
                ask(worker, first_slot(worker, partition), Work::Call(delete)).await?;
            }
            next_hash = page.next_hash;
        }
        Ok::<(), Bytes>(())
    };
    stream::iter(partitions).map(Ok).try_for_each_concurrent(PARTITIONS_AT_ONCE, flush_one).await?;
    Ok(OK)
}

/// `SCAN`. The cursor is a partition and a hash within it, so it stays good through writes and moves.
pub async fn scan(worker: &Rc<Worker>, connection: &Connection, call: &Call) -> Replied {
    let request = call.request();
    let cursor = str::from_utf8(request.argument(1)).ok().and_then(|text| text.parse::<u64>().ok());
    let cursor = cursor.ok_or_else(|| worker.encode_error("ERR invalid cursor"))?;
    let (mut count, mut pattern, mut kind) = (10, None, None);
    let mut words = request.arguments_from(2);
    while let Some(option) = words.next() {
        match (&option.to_ascii_lowercase()[..], words.next()) {
            (b"match", Some(text)) => {
                pattern = Some(Pattern::new(text).map_err(|error| worker.encode_error(error))?)
            }
            (b"count", Some(text)) => count = page_size(text)?,
            (b"type", Some(name)) => {
                let named = |&kind: &u8| name.eq_ignore_ascii_case(kind_name(kind).as_bytes());
                kind = Some([STRING, HASH].into_iter().find(named).unwrap_or(NO_KIND));
            }
            _ => return Err(SYNTAX_ERROR),
        }
    }

    let (mut keys, mut next_cursor) = (Vec::new(), 0);
    let first = (cursor >> 32) as u32;
    for (visited, partition) in partitions_from(worker, connection.port, first).enumerate() {
        let start = u64::from(partition) << 32;
        if visited == MAX_PAGE_PARTITIONS || keys.len() >= count as usize {
            next_cursor = start;
            break;
        }
        let from_hash = if u32::from(partition) == first { cursor as u32 } else { 0 };
        let scan = Chore::Scan { from_hash, count: count - keys.len() as u32, kind };
        let page = read_page(worker, partition, scan).await?;
        keys.extend(page.keys);
        if let Some(hash) = page.next_hash {
            next_cursor = start | u64::from(hash);
            break;
        }
    }
    keys.retain(|key| pattern.as_ref().is_none_or(|pattern| pattern.matches(key)));
    Ok(encode(worker, connection, |reply| {
        reply.array(2);
        reply.bulk(next_cursor.to_string());
        reply.array(keys.len());
        keys.iter().for_each(|key| reply.bulk(key));
    }))
}

/// `TENURE.SCAN slot from-hash count`: one page of the slot's partition, routed as a key of the slot would be.
/// Replies with the partition's last slot, the next hash or -1, and the keys.
pub fn scan_partition(worker: &Rc<Worker>, connection: &Rc<Connection>, request: &Request) {
    let parse = || {
        let number =
            |index| parse_integer(request.argument(index)).and_then(|number| u32::try_from(number).ok());
        let slot = number(1).filter(|&slot| slot < SLOT_COUNT.into()).ok_or(NOT_AN_INTEGER)?;
        let from_hash = number(2).ok_or(NOT_AN_INTEGER)?;
        Ok((slot as u16, Chore::Scan { from_hash, count: page_size(request.argument(3))?, kind: None }))
    };
    match parse() {
        Ok((slot, scan)) => keyed::admit(worker, connection, slot, request.frame().len(), Work::Chore(scan)),
        Err(error) => client::answer_now(worker, connection, error),
    }
}

fn page_size(text: &[u8]) -> Result<u32, Bytes> {
    let count = parse_integer(text).ok_or(NOT_AN_INTEGER)?;
    if count < 1 { Err(SYNTAX_ERROR) } else { Ok(count.min(MAX_PAGE_KEYS) as u32) }
}
