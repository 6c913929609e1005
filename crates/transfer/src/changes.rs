//! The names of the keys that change at a source, from its client-side caching messages (`CLIENT TRACKING`).
//!
//! Tracking and its messages share one connection, so no message can be lost unless that connection is.

use std::collections::HashSet;
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use tenure_resp::Value;

use crate::cluster::PATIENCE;
use crate::connection::{Connection, Endpoint, printable};
use crate::listing::KEY_OVERHEAD_BYTES;
use crate::permit::Permit;

const PING_PAUSE: Duration = Duration::from_millis(10);
/// For the names that wait to be copied, from all nodes.
const MOST_BYTES: usize = 4 << 30;

/// Listens until it is dropped.
pub(crate) struct Changes(Arc<Mutex<Heard>>);

struct Heard {
    /// By node.
    keys: Vec<HashSet<Bytes>>,
    bytes: usize,
    /// For each node, an instant before which it has reported every change.
    until: Vec<Instant>,
    failure: Option<String>,
}

impl Changes {
    /// Every change after this returns is reported.
    pub fn subscribe(nodes: &[&Endpoint]) -> Result<Changes> {
        let (keys, until) = (vec![HashSet::new(); nodes.len()], vec![Instant::now(); nodes.len()]);
        let changes = Changes(Arc::new(Mutex::new(Heard { keys, bytes: 0, until, failure: None })));
        for (node, endpoint) in nodes.iter().enumerate() {
            let failed = format!("cannot follow the changes of {}", endpoint.address);
            let mut connection = track(endpoint).context(failed.clone())?;
            let heard = Arc::downgrade(&changes.0);
            thread::spawn(move || {
                if let (Err(error), Some(heard)) = (listen(&mut connection, node, &heard), heard.upgrade()) {
                    lock(&heard).failure.get_or_insert(format!("{failed} any more: {error:#}"));
                }
            });
        }
        Ok(changes)
    }

    /// An error if a change may have been missed.
    pub fn confirm(&self) -> Result<()> {
        lock(&self.0).time_left().map(drop)
    }

    /// S86. It keeps the listeners going.
    pub fn permit(&self) -> Permit {
        let heard = self.0.clone();
        Permit::new(move || lock(&heard).time_left())
    }

    /// Each changed key with its node, and an instant such that all earlier changes have now been taken.
    pub fn take(&self) -> Result<(Vec<(usize, Bytes)>, Instant)> {
        self.confirm()?;
        let (keys, until) = {
            let mut heard = lock(&self.0);
            heard.bytes = 0;
            let until = *heard.until.iter().min().expect("a source has a node");
            (Vec::from_iter(heard.keys.iter_mut().map(take)), until)
        };
        let keys = keys.into_iter().enumerate();
        Ok((keys.flat_map(|(node, keys)| keys.into_iter().map(move |key| (node, key))).collect(), until))
    }

    pub fn waiting(&self) -> usize {
        lock(&self.0).keys.iter().map(HashSet::len).sum()
    }
}

fn lock(heard: &Mutex<Heard>) -> MutexGuard<'_, Heard> {
    heard.lock().expect("no listener panics")
}

fn track(endpoint: &Endpoint) -> Result<Connection> {
    let mut connection = Connection::open(endpoint)?;
    ensure!(
        connection.report(&["INFO", "replication"])?.field("role") == Some("master"),
        "it is a replica, which can lag unseen; follow its primary"
    );
    let id = connection.call(&["CLIENT", "ID"])?.as_integer().context("CLIENT ID is not a number")?;
    connection.call(&["CLIENT", "TRACKING", "ON", "BCAST", "REDIRECT", &id.to_string()])?;
    connection.call(&["SUBSCRIBE", "__redis__:invalidate"])?;
    connection.wait_up_to(PATIENCE)?;
    Ok(connection)
}

fn listen(connection: &mut Connection, node: usize, heard: &Weak<Mutex<Heard>>) -> Result<()> {
    let mut last_ping = None;
    while let Some(heard) = heard.upgrade() {
        let sent = Instant::now();
        connection.queue(&["PING"]);
        while let Some(keys) = next_message(connection)? {
            lock(&heard).add(node, &keys)?;
        }
        // A server reports changes at the end of a turn of its loop, so a reply can pass the changes of its own turn.
        if let Some(earlier) = last_ping.replace(sent) {
            let mut heard = lock(&heard);
            heard.time_left()?;
            heard.until[node] = earlier;
        }
        sleep(PING_PAUSE);
    }
    Ok(())
}

/// Some changed keys, or `None` for the reply to `PING`.
fn next_message(connection: &mut Connection) -> Result<Option<Vec<Value>>> {
    let mut parts = match connection.receive()? {
        Value::Array(parts) => parts,
        Value::Error(text) => bail!("it answered: {}", printable(&text)),
        _ => Vec::new(),
    };
    let content = parts.pop();
    match (parts.first().and_then(Value::as_text), content) {
        (Some("pong"), _) => Ok(None),
        (Some("message"), Some(Value::Array(keys))) => Ok(Some(keys)),
        (Some("message"), Some(Value::Null)) => bail!("it was flushed or reloaded"),
        _ => bail!("it sent a malformed message"),
    }
}

impl Heard {
    /// How long the import may still write, if it hears no more.
    fn time_left(&self) -> Result<Duration> {
        self.failure.clone().map_or(Ok(()), |failure| bail!(failure))?;
        PATIENCE.checked_sub(self.until.iter().min().expect("a source has a node").elapsed()).with_context(|| {
            format!("the import was out of touch with its source for over {PATIENCE:?}, and the cluster may have been put to use")
        })
    }

    fn add(&mut self, node: usize, keys: &[Value]) -> Result<()> {
        for key in keys {
            let key = key.as_bytes().context("a changed key is not a string")?;
            if !self.keys[node].contains(key) {
                self.bytes += key.len() + KEY_OVERHEAD_BYTES;
                // A copy, so that the name does not keep the connection's whole buffer.
                self.keys[node].insert(Bytes::copy_from_slice(key));
            }
        }
        ensure!(
            self.bytes <= MOST_BYTES,
            "the names of the keys that wait to be copied take over {}; raise --rate or --jobs",
            ByteSize(MOST_BYTES as u64)
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_that_has_not_heard_its_source_for_a_minute_may_write_no_more() {
        let heard = Heard { keys: Vec::new(), bytes: 0, until: vec![Instant::now(); 2], failure: None };
        let changes = Changes(Arc::new(heard.into()));
        let permit = changes.permit();
        assert!(permit.check().is_ok());
        lock(&changes.0).until[1] -= PATIENCE;
        assert!(permit.check().is_err() && changes.take().is_err());
    }
}
