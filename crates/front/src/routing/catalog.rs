//! Reading and changing the catalog.
//!
//! S39: a front relies on its copy for one lease from when it asked for it, and a change is answered one lease after it was
//! saved. So whatever begins after that answer sees the change, and a front that needs no catalog never reads it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tenure_commands::{Call, Database};
use tenure_host::{now, sleep, spawn};
use tenure_orders::{Step, Transaction, Work};
use tenure_resp::{Request, Value, key_slot};

use super::{MALFORMED_REPLY, ask};
use crate::state::Front;
use crate::state::catalog::{Catalog, VERSION, version_in};

pub const LEASE: Duration = Duration::from_millis(200);
/// For clocks that run at different rates, and for fronts to pass a setting on to owners.
const MARGIN: Duration = Duration::from_millis(50);

/// Fields to set, or with `None` to remove.
pub type Changes = Vec<(Bytes, Option<Bytes>)>;

pub fn key() -> Bytes {
    Database::SYSTEM.stored(b"catalog").into_owned().into()
}

fn call(command: &str, arguments: &[&[u8]]) -> Call {
    Call::new(Request::from_arguments(&[&[command.as_bytes(), &key()], arguments].concat()))
        .expect("it is well formed")
}

pub async fn run(front: &Rc<Front>, command: &str, arguments: &[&[u8]]) -> Result<Value, Bytes> {
    ask(front, key_slot(&key()), Work::Call(call(command, arguments))).await
}

/// The copy, if its lease runs. One that is in use is renewed before that ends.
pub fn at_hand(front: &Rc<Front>) -> Option<Rc<Catalog>> {
    let age = front.catalog.read_at.get()?.elapsed();
    if age >= LEASE / 2 {
        begin_reading(front);
    }
    (age < LEASE).then(|| front.catalog.latest.borrow().clone())
}

pub async fn current(front: &Rc<Front>) -> Result<Rc<Catalog>, Bytes> {
    let (copy, asked_at) = (&front.catalog, now());
    while copy.read_at.get().is_none_or(|read_at| read_at + LEASE <= asked_at) {
        renew(front).await?;
    }
    Ok(copy.latest.borrow().clone())
}

pub async fn renew(front: &Rc<Front>) -> Result<(), Bytes> {
    begin_reading(front);
    front.catalog.was_read.notified().await;
    front.catalog.failure.borrow().clone().map_or(Ok(()), Err)
}

fn begin_reading(front: &Rc<Front>) {
    if front.catalog.is_being_read.replace(true) {
        return;
    }
    let front = front.clone();
    spawn(async move {
        let (copy, began) = (&front.catalog, now());
        let outcome = read(&front).await.map(|catalog| {
            copy.latest.replace(catalog);
            copy.read_at.set(Some(began));
        });
        copy.failure.replace(outcome.err());
        copy.is_being_read.set(false);
        copy.was_read.notify();
    });
}

async fn read(front: &Rc<Front>) -> Result<Rc<Catalog>, Bytes> {
    let known = front.catalog.latest.borrow().clone();
    if version_in(run(front, "hget", &[VERSION]).await?.as_bytes()) == known.version {
        return Ok(known);
    }
    let all = run(front, "hgetall", &[]).await?;
    let pairs = all.as_array().ok_or(MALFORMED_REPLY)?.chunks_exact(2);
    let fields = pairs.filter_map(|pair| Some((pair[0].as_bytes()?.clone(), pair[1].as_bytes()?.clone())));
    Ok(Rc::new(Catalog::new(&BTreeMap::from_iter(fields))))
}

/// Makes the changes that `plan` gives for the catalog as it is then.
pub async fn change(
    front: &Rc<Front>,
    plan: impl Fn(&Catalog) -> Result<Changes, Bytes>,
) -> Result<(), Bytes> {
    let slot = key_slot(&key());
    loop {
        let watched = ask(front, slot, Work::Versions(Box::new(call("watch", &[])))).await?;
        let watched = watched
            .as_bytes()
            .and_then(|bytes| bytes.clone().try_get_u128_le().ok())
            .ok_or(MALFORMED_REPLY)?;
        let catalog = read(front).await?;
        let mut changes = plan(&catalog)?;
        if changes.is_empty() {
            break;
        }
        // It goes on rising even if an older catalog has been restored.
        let version = front.backend.time_ms().max(catalog.version + 1);
        changes.push((VERSION.into(), Some(version.to_string().into())));
        let steps = changes.iter().map(|(field, value)| {
            Step::Call(
                value.as_ref().map_or_else(|| call("hdel", &[field]), |value| call("hset", &[field, value])),
            )
        });
        let transaction = Transaction::new(vec![(key(), watched)], steps.collect());
        if let Some(replies) = ask(front, slot, Work::Transaction(Arc::new(transaction))).await?.as_array() {
            replies.iter().try_for_each(|reply| reply.as_integer().map(drop)).ok_or(MALFORMED_REPLY)?;
            break;
        }
    }
    sleep(LEASE + MARGIN).await;
    Ok(())
}
