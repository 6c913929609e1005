//! `SELECT`, and counting one database's keys. `tenure_commands::Database` has the rule.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::Database;
use tenure_orders::{Listing, PartitionId, Work};
use tenure_resp::{Request, Value};

use super::common::OK;
use super::keyspace::PARTITIONS_AT_ONCE;
use super::pages::{Position, first_slot, read_page};
use crate::client::Connection;
use crate::routing::{MALFORMED_REPLY, ask};
use crate::state::Front;

/// It never fails for the cluster's sake, since some libraries would go on in database 0.
pub fn select(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let database = match Database::parse(request.argument(1)) {
        Ok(database) => database,
        Err(error) => return front.encode_error(error),
    };
    connection.session.borrow_mut().database = database;
    OK
}

pub fn partition_of(front: &Front, database: Database) -> Option<PartitionId> {
    database.slot().map(|slot| front.layout.partition_of(slot))
}

/// It takes as long as a scan of the partition.
pub async fn count_in(front: &Rc<Front>, partition: PartitionId, database: Database) -> Result<i64, Bytes> {
    let reply = ask(front, first_slot(front, partition), Work::Listing(Listing::CountIn(database))).await?;
    match reply.as_array() {
        Some(&[Value::Integer(count)]) => Ok(count),
        _ => add_up_pages(front, partition, database).await,
    }
}

/// During an upgrade, for an owner of version 5. Keys that change between two pages can be miscounted.
async fn add_up_pages(front: &Rc<Front>, partition: PartitionId, database: Database) -> Result<i64, Bytes> {
    let (mut count, mut next_hash) = (0, Some(0));
    while let Some(hash) = next_hash {
        let page = read_page(front, Position { partition, hash }, Listing::MOST_KEYS, None).await?;
        count += page.keys.iter().filter(|key| Database::of(key).0 == database).count() as i64;
        next_hash = page.next_hash;
    }
    Ok(count)
}

/// The keys of database 0 in these partitions. S150: one that can hold another database or the catalog is counted key by key.
pub async fn count_main(front: &Rc<Front>, partitions: &[PartitionId]) -> Result<i64, Bytes> {
    let others = (1..).map_while(Database::numbered).chain([Database::SYSTEM]);
    let shared = Vec::from_iter(others.filter_map(|database| partition_of(front, database)));
    let count = async |&partition: &PartitionId| {
        if shared.contains(&partition) {
            return count_in(front, partition, Database::MAIN).await;
        }
        let all = ask(front, first_slot(front, partition), Work::Listing(Listing::Count)).await?;
        all.as_integer().ok_or(MALFORMED_REPLY)
    };
    let counts = stream::iter(partitions).map(count).buffer_unordered(PARTITIONS_AT_ONCE);
    counts.try_fold(0, async |total, count| Ok(total + count)).await
}
