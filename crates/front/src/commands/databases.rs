//! `SELECT`, and counting one database's keys. `tenure_commands::Database` has the rule.
//!
//! S64: a database is noted in the catalog before it is used, and a partition that holds one is counted by listing it.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Call, Database};
use tenure_host::{sleep, spawn, timeout};
use tenure_orders::{Listing, PartitionId, Work};
use tenure_resp::Request;

use super::common::{OK, Replied};
use super::keyspace::PARTITIONS_AT_ONCE;
use super::pages::{Position, first_slot, read_page};
use crate::client::Connection;
use crate::routing::{MALFORMED_REPLY, ask, catalog};
use crate::state::Front;

/// With a number, the catalog's field for a database that has ever been selected.
const USED: &[u8] = b"database ";
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Beyond this a database is used unnoted, since its keys must not depend on the catalog's node.
const LONGEST_SELECT: Duration = Duration::from_millis(100);

fn bit(database: Database) -> u16 {
    if database == Database::MAIN { 0 } else { 1 << database.number() }
}

/// Whether a `SELECT` is among the first of its database here, and so must be [`select_and_note`].
pub fn is_unnoted(front: &Front, request: &Request) -> bool {
    Database::parse(request.argument(1)).is_ok_and(|it| bit(it) & !front.catalog.noted_databases.get() != 0)
}

/// It never fails for the cluster's sake, since some libraries would go on in database 0.
pub fn select(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    match Database::parse(request.argument(1)) {
        Ok(database) => connection.session.borrow_mut().database = database,
        Err(error) => return front.encode_error(error),
    }
    OK
}

pub async fn select_and_note(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (reply, copy) = (select(front, connection, call.request()), &front.catalog);
    let database = connection.session.borrow().database;
    if !copy.selected_databases.replace(copy.selected_databases.get() | bit(database)) & bit(database) != 0 {
        spawn(note(front.clone(), database));
    }
    copy.was_noted.until(|| !is_unnoted(front, call.request())).await;
    Ok(reply)
}

async fn note(front: Rc<Front>, database: Database) {
    let field = [USED, database.number().to_string().as_bytes()].concat();
    let mut noting = pin!(async {
        while catalog::run(&front, "hsetnx", &[&field, b""]).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    });
    let is_noted = timeout(LONGEST_SELECT, &mut noting).await.is_some();
    front.catalog.noted_databases.update(|noted| noted | bit(database));
    front.catalog.was_noted.notify();
    if !is_noted {
        noting.await;
    }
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

/// What shares partitions with database 0. It only grows.
#[derive(Default, PartialEq)]
struct Lodgers {
    has_catalog: bool,
    /// A bit for each.
    databases: u16,
}

async fn lodgers(front: &Rc<Front>, partitions: &[PartitionId]) -> Result<Lodgers, Bytes> {
    let mut all = (1..).map_while(Database::numbered).chain([Database::SYSTEM]);
    if !all.any(|database| partition_of(front, database).is_some_and(|it| partitions.contains(&it))) {
        return Ok(Lodgers::default());
    }
    let fields = catalog::run(front, "hkeys", &[]).await?;
    let fields = fields.as_array().ok_or(MALFORMED_REPLY)?;
    let used = fields.iter().filter_map(|field| Database::parse(field.as_bytes()?.strip_prefix(USED)?).ok());
    let databases = used.fold(front.catalog.selected_databases.get(), |bits, database| bits | bit(database));
    Ok(Lodgers { has_catalog: !fields.is_empty(), databases })
}

/// The keys of database 0 in these partitions.
pub async fn count_main(front: &Rc<Front>, partitions: &[PartitionId]) -> Result<i64, Bytes> {
    let mut known = lodgers(front, partitions).await?;
    loop {
        let count = async |&partition: &PartitionId| {
            let holds = |database| partition_of(front, database) == Some(partition);
            if (1..).map_while(Database::numbered).any(|it| known.databases & bit(it) != 0 && holds(it)) {
                return count_in(front, partition, Database::MAIN).await;
            }
            let all = ask(front, first_slot(front, partition), Work::Listing(Listing::Count)).await?;
            Ok(all.as_integer().ok_or(MALFORMED_REPLY)?
                - i64::from(known.has_catalog && holds(Database::SYSTEM)))
        };
        let counts = stream::iter(partitions).map(count).buffer_unordered(PARTITIONS_AT_ONCE);
        let total = counts.try_fold(0, async |total, count| Ok(total + count)).await?;
        let latest = lodgers(front, partitions).await?;
        if std::mem::replace(&mut known, latest) == known {
            return Ok(total);
        }
    }
}
