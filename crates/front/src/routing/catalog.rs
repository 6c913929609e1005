//! Reading and changing the catalog.
//!
//! S39: a command that depends on the catalog uses a read of its version that began after the command arrived. All that
//! wait share the next read. A front that needs no catalog never reads it.
//!
//! S63: a change applies whole or not at all, and is its client's write. So one that was given up lands on no later one,
//! even if that found nothing to change.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tenure_commands::{Call, Database};
use tenure_host::{hooks, next_turn, spawn};
use tenure_orders::{Step, Transaction, Work};
use tenure_resp::{Request, Value, key_slot, parse_integer};
use tenure_scripts::Functions;

use super::{MALFORMED_REPLY, ask, ask_for};
use crate::client::Connection;
use crate::state::Front;
use crate::state::catalog::{Catalog, VERSION, version_in};

/// Fields to set, or else with `None` to remove.
pub type Changes = Vec<(Bytes, Option<Bytes>)>;

/// A field that is written only to stop the changes that are under way.
const TOUCHED: &[u8] = b"touched";
const TIME_PATIENCE: Duration = Duration::from_secs(2);

fn slot() -> u16 {
    key_slot(&Database::catalog_key())
}

fn call(command: &str, arguments: &[&[u8]]) -> Call {
    Call::new(Request::from_arguments(&[&[command.as_bytes(), &Database::catalog_key()], arguments].concat()))
        .expect("it is well formed")
}

pub async fn run(front: &Rc<Front>, command: &str, arguments: &[&[u8]]) -> Result<Value, Bytes> {
    ask(front, slot(), Work::Call(call(command, arguments))).await
}

/// The catalog as it was at some moment after this call.
pub async fn current(front: &Rc<Front>) -> Result<Rc<Catalog>, Bytes> {
    let copy = &front.catalog;
    let is_being_read = copy.reads_wanted.get() > copy.reads_done.get();
    let wanted = copy.reads_done.get() + 1 + u64::from(is_being_read && !hooks::sabotaged("S39"));
    copy.reads_wanted.set(wanted);
    if is_being_read {
        hooks::probe("front: a command waited for the next read of the catalog");
    } else {
        spawn(read_while_wanted(front.clone()));
    }
    copy.was_read.until(|| copy.reads_done.get() >= wanted).await;
    copy.failure.borrow().clone().map_or_else(|| Ok(copy.latest.borrow().clone()), Err)
}

async fn read_while_wanted(front: Rc<Front>) {
    let copy = &front.catalog;
    while copy.reads_done.get() < copy.reads_wanted.get() {
        let outcome = read(&front).await.map(|catalog| copy.latest.replace(catalog));
        copy.failure.replace(outcome.err());
        copy.reads_done.update(|count| count + 1);
        copy.was_read.notify();
    }
}

async fn read(front: &Rc<Front>) -> Result<Rc<Catalog>, Bytes> {
    let known = front.catalog.latest.borrow().clone();
    if version_in(run(front, "hget", &[VERSION]).await?.as_bytes()) == known.version {
        return Ok(known);
    }
    let all = run(front, "hgetall", &[]).await?;
    let pairs = all.as_array().ok_or(MALFORMED_REPLY)?.chunks_exact(2);
    let fields = pairs.filter_map(|pair| Some((pair[0].as_bytes()?.clone(), pair[1].as_bytes()?.clone())));
    let (fields, mut functions) = (BTreeMap::from_iter(fields), Functions::default());
    for name in Functions::names_in(&fields) {
        if functions.take_in(name, &fields, &known.functions) {
            next_turn().await;
        }
    }
    Ok(Rc::new(Catalog::new(&fields, functions)))
}

/// S86: takes `TENURE.BEFORE unix-ms` off the end of a command's arguments.
pub fn take_deadline(arguments: &mut Vec<&[u8]>) -> Option<u64> {
    let [.., option, number] = arguments[..] else { return None };
    let deadline_ms = parse_integer(number).filter(|_| option.eq_ignore_ascii_case(b"TENURE.BEFORE"))?;
    arguments.truncate(arguments.len() - 2);
    Some(deadline_ms.max(0) as u64)
}

/// Makes the changes that `plan` gives for the catalog as it is then. With no `client`, nobody can give them up.
pub async fn change(
    front: &Rc<Front>,
    client: Option<&Rc<Connection>>,
    deadline_ms: Option<u64>,
    mut plan: impl FnMut(&Catalog) -> Result<Changes, Bytes>,
) -> Result<(), Bytes> {
    let mut must_touch = client.is_some() && !hooks::sabotaged("S63.unchanged");
    loop {
        let watched = ask(front, slot(), Work::Versions(Box::new(call("watch", &[])))).await?;
        let watched = watched
            .as_bytes()
            .and_then(|bytes| bytes.clone().try_get_u128_le().ok())
            .ok_or(MALFORMED_REPLY)?;
        // After the watch has begun, so that this lands on no change that was made past the deadline.
        if let Some(deadline_ms) = deadline_ms {
            insist_on_time_before(front, deadline_ms).await?;
        }
        let catalog = current(front).await?;
        let changes = match plan(&catalog) {
            Ok(changes) if !changes.is_empty() => changes,
            outcome if !std::mem::take(&mut must_touch) => return outcome.map(drop),
            _ => {
                // It watches nothing, or all the clients that load one library as they start would hold each other up.
                let touch = call("hset", &[TOUCHED, tenure_host::random().to_string().as_bytes()]);
                write(front, client, Work::Call(touch)).await?;
                continue;
            }
        };
        let steps = steps_for(&changes, next_version(front, &catalog));
        let transaction = Transaction::new(vec![(Database::catalog_key(), watched)], steps);
        if let Some(replies) =
            write(front, client, Work::Transaction(Arc::new(transaction))).await?.as_array()
        {
            return replies.iter().try_for_each(|reply| match reply {
                Value::Error(text) => Err(front.encode_error(String::from_utf8_lossy(text))),
                _ => Ok(()),
            });
        }
    }
}

async fn insist_on_time_before(front: &Front, deadline_ms: u64) -> Result<(), Bytes> {
    match front.backend.confirmed_time_us(TIME_PATIENCE).await {
        Ok(time_us) if time_us / 1000 < deadline_ms => Ok(()),
        Ok(_) => Err(front.encode_error("LATE the time for this change has passed")),
        Err(error) => Err(front.encode_error(format_args!("TRYAGAIN {error}"))),
    }
}

/// It goes on rising even if the catalog has been lost.
pub fn next_version(front: &Front, catalog: &Catalog) -> u64 {
    front.backend.time_ms().max(catalog.version + 1)
}

/// A transaction goes on after a command that fails. So one command sets all fields, and only that can be over a limit.
fn steps_for(changes: &Changes, version: u64) -> Vec<Step> {
    let version = version.to_string();
    let (mut set, mut removed) = (vec![VERSION, version.as_bytes()], Vec::new());
    for (field, value) in changes {
        match value {
            Some(value) => set.extend([&field[..], value]),
            None => removed.push(&field[..]),
        }
    }
    assert!(removed.is_empty() || removed.len() == changes.len(), "S63");
    let removal = (!removed.is_empty()).then(|| call("hdel", &removed));
    [call("hset", &set)].into_iter().chain(removal).map(Step::Call).collect()
}

async fn write(front: &Rc<Front>, client: Option<&Rc<Connection>>, work: Work) -> Result<Value, Bytes> {
    let Some(client) = client.filter(|_| !hooks::sabotaged("S63.given_up")) else {
        return ask(front, slot(), work).await;
    };
    ask_for(front, client, slot(), work).await
}
