//! `SELECT`, and counting one database's keys. `tenure_commands::Database` has the rule.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_commands::Database;
use tenure_host::{sleep, spawn};
use tenure_orders::{Listing, PartitionId};
use tenure_resp::{Request, key_slot};

use super::common::OK;
use super::pages::{Position, read_page};
use crate::client::Connection;
use crate::routing::{MALFORMED_REPLY, catalog};
use crate::state::Front;

/// With a number, the catalog's field for a database that has ever been selected.
const USED: &[u8] = b"database ";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// It never waits or fails for the cluster's sake, since some libraries would go on in database 0.
pub fn select(front: &Rc<Front>, connection: &Connection, request: &Request) -> Bytes {
    let database = match Database::parse(request.argument(1)) {
        Ok(database) => database,
        Err(error) => return front.encode_error(error),
    };
    connection.session.borrow_mut().database = database;
    let (noted, bit) = (&front.catalog.noted_databases, 1 << database.number());
    if database != Database::MAIN && noted.replace(noted.get() | bit) & bit == 0 {
        let (front, field) = (front.clone(), [USED, database.number().to_string().as_bytes()].concat());
        spawn(async move {
            while catalog::run(&front, "hsetnx", &[&field, b""]).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        });
    }
    OK
}

pub fn partition_of(front: &Front, database: Database) -> Option<PartitionId> {
    database.slot().map(|slot| front.layout.partition_of(slot))
}

/// Lists the partition, so it takes as long as a scan of it.
pub async fn count_in(front: &Rc<Front>, partition: PartitionId, database: Database) -> Result<i64, Bytes> {
    let (mut count, mut next_hash) = (0, Some(0));
    while let Some(hash) = next_hash {
        let page = read_page(front, Position { partition, hash }, Listing::MOST_KEYS, None).await?;
        count += page.keys.iter().filter(|key| Database::of(key).0 == database).count() as i64;
        next_hash = page.next_hash;
    }
    Ok(count)
}

/// The keys of these partitions that are not in database 0. Only those of databases that have been used are listed.
pub async fn count_others(
    front: &Rc<Front>,
    is_counted: impl Fn(&PartitionId) -> bool,
) -> Result<i64, Bytes> {
    let mut all = (1..).map_while(Database::numbered).chain([Database::SYSTEM]);
    if !all.any(|database| partition_of(front, database).is_some_and(|it| is_counted(&it))) {
        return Ok(0);
    }
    let fields = catalog::run(front, "hkeys", &[]).await?;
    let fields = fields.as_array().ok_or(MALFORMED_REPLY)?;
    let used = fields.iter().filter_map(|field| Database::parse(field.as_bytes()?.strip_prefix(USED)?).ok());
    let count = async |database| match partition_of(front, database).filter(&is_counted) {
        Some(partition) => count_in(front, partition, database).await,
        None => Ok(0),
    };
    let has_catalog = !fields.is_empty() && is_counted(&front.layout.partition_of(key_slot(&catalog::key())));
    Ok(try_join_all(used.map(count)).await?.into_iter().sum::<i64>() + i64::from(has_catalog))
}
