//! `SELECT`, and counting one database's keys. `tenure_commands::Database` has the rule.
//!
//! S64: a database is noted in the catalog before it gets a key, and a partition that holds one is counted by listing it.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Access, Call, Database, ServerCommand};
use tenure_host::{sleep, spawn};
use tenure_orders::{Listing, PartitionId, Work};
use tenure_resp::Request;

use super::common::{OK, park_until};
use super::keyspace::PARTITIONS_AT_ONCE;
use super::pages::{Position, first_slot, read_page};
use crate::client::Connection;
use crate::fate::Fate;
use crate::routing::{MALFORMED_REPLY, ask, catalog};
use crate::state::Front;
use crate::state::catalog::Note;

/// With a number, the catalog's field for a database that has ever been selected.
const USED: &[u8] = b"database ";
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const NOT_NOTED: Bytes = Bytes::from_static(
    b"-TRYAGAIN this database's first write here needs the catalog, which is out of reach; nothing was changed\r\n",
);

fn bit(database: Database) -> u16 {
    1 << database.number()
}

/// It never fails for the cluster's sake, since some libraries would go on in database 0.
pub fn select(front: &Rc<Front>, connection: &Connection, request: &Request) -> Bytes {
    let database = match Database::parse(request.argument(1)) {
        Ok(database) => database,
        Err(error) => return front.encode_error(error),
    };
    connection.session.borrow_mut().database = database;
    if database != Database::MAIN {
        want_note(front, database);
    }
    OK
}

/// Of keys that share a slot.
fn numbered_among<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Option<Database> {
    keys.map(|key| Database::of(key).0).find(|it| !matches!(*it, Database::MAIN | Database::SYSTEM))
}

/// The numbered database that may get a key from `call`. A tool's call names its keys as they are stored.
fn filled_by(call: &Call) -> Option<Database> {
    let may_add = match call.server_command() {
        Some(command) => command == ServerCommand::Eval && !call.command().name.ends_with("_ro"),
        None => call.access() != Access::Read && !matches!(call.command().name, "del" | "unlink"),
    };
    numbered_among((0..call.key_count()).take_while(|_| may_add).map(|key| call.key(key)))
}

/// Whether `call` must [wait](park) for the first try at a note.
pub fn awaits_note(front: &Rc<Front>, call: &Call) -> bool {
    filled_by(call).is_some_and(|database| want_note(front, database) == Note::Begun)
}

pub fn park(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    park_until(front, connection, call.clone(), async move |front, _| {
        front.catalog.was_noted.until(|| !awaits_note(front, &call)).await
    });
}

/// Why a call that has waited for its note may not run, if it may not.
pub fn obstacle_to_call(front: &Rc<Front>, call: &Call) -> Option<Bytes> {
    obstacle(front, filled_by(call)?)
}

/// The same for a script or a transaction.
pub fn obstacle_to(front: &Rc<Front>, work: &Work) -> Option<Bytes> {
    let keys = (0..work.key_count()).take_while(|_| work.access() != Access::Read);
    obstacle(front, numbered_among(keys.map(|key| work.key(key)))?)
}

fn obstacle(front: &Rc<Front>, database: Database) -> Option<Bytes> {
    if let Note::Failed(error) = want_note(front, database) { Some(error) } else { None }
}

/// Begins the note, unless that has been done. Returns how far it has come.
fn want_note(front: &Rc<Front>, database: Database) -> Note {
    let note = &mut front.catalog.notes.borrow_mut()[usize::from(database.number())];
    if *note == Note::Unwanted {
        *note = Note::Begun;
        spawn(save_note(front.clone(), database));
    }
    note.clone()
}

async fn save_note(front: Rc<Front>, database: Database) {
    let field = [USED, database.number().to_string().as_bytes()].concat();
    let report = |note| {
        front.catalog.notes.borrow_mut()[usize::from(database.number())] = note;
        front.catalog.was_noted.notify();
    };
    while let Err(error) = catalog::run(&front, "hsetnx", &[&field, b""]).await {
        report(Note::Failed(if Fate::of(&error) == Fate::Settled { error } else { NOT_NOTED }));
        sleep(RETRY_PAUSE).await;
    }
    report(Note::Saved);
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
    let databases = used.fold(0, |bits, database| bits | bit(database));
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
