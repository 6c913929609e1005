//! Reading and changing the catalog.
//!
//! S39: a command that depends on the catalog uses a read of its version that began after the command arrived. All that
//! wait share the next read. A front that needs no catalog never reads it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use tenure_commands::{Call, Database};
use tenure_host::{hooks, spawn};
use tenure_orders::{Step, Transaction, Work};
use tenure_resp::{Request, Value, key_slot};

use super::{MALFORMED_REPLY, ask};
use crate::state::Front;
use crate::state::catalog::{Catalog, VERSION, version_in};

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
    Ok(Rc::new(Catalog::new(&BTreeMap::from_iter(fields))))
}

/// Makes the changes that `plan` gives for the catalog as it is then.
pub async fn change(
    front: &Rc<Front>,
    mut plan: impl FnMut(&Catalog) -> Result<Changes, Bytes>,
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
            return Ok(());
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
            return Ok(());
        }
    }
}
