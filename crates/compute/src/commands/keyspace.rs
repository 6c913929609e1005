//! Commands over many partitions: this node's share on the cluster port, and all of them on the any-key port.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::Call;
use tenure_control::{NoShares, Share, Shares};
use tenure_pool::PartitionId;
use tenure_resp::Request;

use super::common::{OK, Replied, SYNTAX_ERROR, encode, is};
use super::pages;
use super::pages::{Position, Query, first_slot, read_page};
use crate::client::{Connection, Port};
use crate::routing::{MALFORMED_REPLY, ask};
use crate::work::{Listing, Work};
use crate::worker::Worker;

const KEYS_PER_DELETE: u32 = 128;
const PARTITIONS_AT_ONCE: usize = 32;

const NO_SHARES_YET: Bytes =
    Bytes::from_static(b"-TRYAGAIN the nodes have not yet agreed which keys each of them covers\r\n");
const SHARES_BROKE: Bytes = Bytes::from_static(
    b"-ERR too many nodes have left during a SCAN or FLUSHALL; use CLUSTERSCAN, or start again on every node in 35 s\r\n",
);
const SHARES_LAPSED: Bytes = Bytes::from_static(
    b"-ERR a SCAN or FLUSHALL paused for over 30 s; use CLUSTERSCAN, or start again on every node\r\n",
);

/// The partitions that `SCAN` and `FLUSHALL` cover: a share, or all.
struct Scope(Option<Share>);

/// Which shares a command began under.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Edition {
    /// From 1 to 15, or 0 for none.
    number: u8,
    revision: u8,
}

impl Scope {
    /// Each call also keeps the shares standing.
    async fn of(worker: &Worker, connection: &Connection) -> Result<Scope, Bytes> {
        if connection.port == Port::AnyKey {
            return Ok(Scope(None));
        }
        match worker.control.share().await {
            Ok(share) => Ok(Scope(Some(share))),
            Err(NoShares::Pending) => Err(NO_SHARES_YET),
            Err(NoShares::Broken) => Err(SHARES_BROKE),
        }
    }

    fn partitions(&self, worker: &Worker, first: PartitionId) -> impl Iterator<Item = PartitionId> {
        let covers = |partition| self.0.as_ref().is_none_or(|share| share.covers(partition));
        pages::partitions_from(worker, first).filter(move |&partition| covers(partition))
    }

    fn edition(&self) -> Edition {
        let edition =
            |shares: &Shares| Edition { number: (shares.number % 15) as u8 + 1, revision: shares.revision };
        self.0.as_ref().map_or_else(Edition::default, |share| edition(share.shares()))
    }

    /// Whether it may now include partitions that were passed over under `earlier`.
    fn has_grown_since(&self, earlier: Edition) -> Result<bool, Bytes> {
        let edition = self.edition();
        match earlier.number {
            0 => Ok(false),
            number if number == edition.number => Ok(earlier.revision != edition.revision),
            _ => Err(SHARES_LAPSED),
        }
    }
}

/// `number: 4 | revision: 3 | partition: 14 | hash: 32`. That is 53 bits, which a JavaScript number holds.
struct Cursor {
    edition: Edition,
    position: Position,
}

impl Cursor {
    fn parse(text: &[u8]) -> Option<Cursor> {
        let bits = str::from_utf8(text).ok()?.parse::<u64>().ok().filter(|bits| bits >> 53 == 0)?;
        Some(Cursor {
            edition: Edition { number: (bits >> 49) as u8, revision: (bits >> 46) as u8 & 7 },
            position: Position { partition: (bits >> 32) as u16 & 0x3fff, hash: bits as u32 },
        })
    }

    fn text(&self) -> String {
        const { assert!(Shares::LAST_REVISION <= 7) };
        let Cursor { edition: Edition { number, revision }, position: Position { partition, hash } } = *self;
        let place = u64::from(partition) << 32 | u64::from(hash);
        (u64::from(number) << 49 | u64::from(revision) << 46 | place).to_string()
    }
}

/// `DBSIZE`. It asks for no share, since monitoring calls it all day. So while a partition moves, two nodes' counts
/// may both include it, or neither.
pub async fn count(worker: &Rc<Worker>, connection: &Connection, _: &Call) -> Replied {
    let is_counted = |&partition: &PartitionId| {
        // By the slot map, and not by what has arrived, or a new node would seem empty.
        let view = worker.placement.view();
        let owner = view.route(partition).map(|route| &route.owner.identity.address);
        connection.port == Port::AnyKey || owner == Some(&worker.node.config.advertise)
    };
    let counts = stream::iter(Vec::from_iter(pages::partitions_from(worker, 0).filter(is_counted)))
        .map(|partition| ask(worker, first_slot(worker, partition), Work::Listing(Listing::Count)))
        .buffer_unordered(PARTITIONS_AT_ONCE);
    let add = async |total, count: tenure_resp::Value| Ok(total + count.as_integer().ok_or(MALFORMED_REPLY)?);
    let total = counts.try_fold(0, add).await?;
    Ok(encode(worker, connection, |reply| reply.integer(total)))
}

/// `FLUSHALL`: ordinary deletes, so it is durable but not atomic.
pub async fn flush(worker: &Rc<Worker>, connection: &Connection, call: &Call) -> Replied {
    let request = call.request();
    if request.argument_count() > 1 + usize::from(is(request, 1, "sync") || is(request, 1, "async")) {
        return Err(SYNTAX_ERROR);
    }
    let scope = Scope::of(worker, connection).await?;
    // S3: `TRYAGAIN` would say that nothing was changed.
    flush_scope(worker, connection, scope).await.map_err(|error| {
        let cause = String::from_utf8_lossy(&error);
        let cause = cause.split_once(' ').map_or("", |(_, cause)| cause.trim_end());
        worker.encode_error(format_args!("ERR the flush stopped part-way; for one partition, {cause}"))
    })
}

async fn flush_scope(worker: &Rc<Worker>, connection: &Connection, mut scope: Scope) -> Replied {
    let flush_one = async |partition| {
        let mut next_hash = Some(0);
        while let Some(hash) = next_hash {
            let mut page = read_page(worker, Position { partition, hash }, KEYS_PER_DELETE, None).await?;
            if !page.keys.is_empty() {
                page.keys.insert(0, Bytes::from_static(b"DEL"));
                let delete = Call::new(Request::from_arguments(&page.keys)).expect("DEL takes any keys");
                ask(worker, first_slot(worker, partition), Work::Call(delete)).await?;
            }
            next_hash = page.next_hash;
            Scope::of(worker, connection).await?;
        }
        Ok::<(), Bytes>(())
    };
    loop {
        let partitions = stream::iter(scope.partitions(worker, 0)).map(Ok);
        partitions.try_for_each_concurrent(PARTITIONS_AT_ONCE, flush_one).await?;
        let flushed = std::mem::replace(&mut scope, Scope::of(worker, connection).await?);
        if !scope.has_grown_since(flushed.edition())? {
            return Ok(OK);
        }
    }
}

/// `SCAN`. The cursor stays good through writes and moves. If the node's share grows, it starts again.
pub async fn scan(worker: &Rc<Worker>, connection: &Connection, call: &Call) -> Replied {
    let request = call.request();
    let cursor =
        Cursor::parse(request.argument(1)).ok_or_else(|| worker.encode_error("ERR invalid cursor"))?;
    let query = Query::parse(worker, request, |_, _| Err(SYNTAX_ERROR))?;

    let scope = Scope::of(worker, connection).await?;
    let from = if scope.has_grown_since(cursor.edition)? { Position::default() } else { cursor.position };
    let (keys, next) = query.walk(worker, scope.partitions(worker, from.partition), from).await?;
    // The client's pause counts from the reply.
    let has_grown = Scope::of(worker, connection).await?.has_grown_since(scope.edition())?;
    let next =
        next.or(has_grown.then_some(from)).map(|position| Cursor { edition: scope.edition(), position });
    Ok(pages::reply(worker, connection, next.map(|cursor| cursor.text()), &keys))
}
