//! A cluster client for commands that are safe to repeat.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use tenure_resp::Value;

use crate::connection::{Connection, Endpoint, printable};
use crate::slot_map::SlotMap;

/// How long one batch is retried.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const RETRIED_ERRORS: [&[u8]; 4] = [b"MOVED", b"TRYAGAIN", b"CLUSTERDOWN", b"LOADING"];

pub(crate) struct Cluster {
    seed: Endpoint,
    /// Every connection must show it, because a node's address can pass to another cluster.
    pool: Option<String>,
    map: SlotMap,
    connections: BTreeMap<String, Connection>,
    refreshes: usize,
}

/// A client of the same cluster, with connections of its own.
impl Clone for Cluster {
    fn clone(&self) -> Cluster {
        Cluster {
            seed: self.seed.clone(),
            pool: self.pool.clone(),
            map: self.map.clone(),
            connections: BTreeMap::new(),
            refreshes: 0,
        }
    }
}

impl Cluster {
    pub fn open(seed: Endpoint) -> Result<Cluster> {
        let mut connection = Connection::open(&seed)?;
        let known = connection.call(&["COMMAND", "INFO", "TENURE.LOAD"])?;
        ensure!(known != Value::Array(vec![Value::Null]), "{} is not a Tenure node", seed.address);
        let map = SlotMap::fetch(&mut connection, &seed.address)?;
        let pool = pool_of(&mut connection)?;
        Ok(Cluster { seed, pool, map, connections: BTreeMap::new(), refreshes: 0 })
    }

    /// The sum of the nodes' counts, which is approximate while partitions move.
    pub fn key_count(&mut self) -> Result<u64> {
        self.retry(|cluster| {
            let map = cluster.map.clone();
            let counts = map.nodes().into_iter().map(|node| {
                let count = cluster.using(node, |connection| connection.call(&["DBSIZE"]))?;
                Ok(count.as_integer().context("DBSIZE is not a number")? as u64)
            });
            counts.sum()
        })
    }

    /// Runs one command for each slot, written by `queue(index, connection)`, and returns the replies in order.
    /// Redirects, passing refusals and lost connections are retried; other error replies are returned.
    pub fn pipeline(&mut self, slots: &[u16], queue: impl Fn(usize, &mut Connection)) -> Result<Vec<Value>> {
        let mut replies = vec![None; slots.len()];
        self.retry(|cluster| cluster.attempt(slots, &queue, &mut replies))?;
        Ok(replies.into_iter().flatten().collect())
    }

    fn attempt(
        &mut self,
        slots: &[u16],
        queue: &impl Fn(usize, &mut Connection),
        replies: &mut [Option<Value>],
    ) -> Result<()> {
        let mut by_node = BTreeMap::<&str, Vec<usize>>::new();
        for index in (0..slots.len()).filter(|&index| replies[index].is_none()) {
            by_node.entry(self.map.owner(slots[index])).or_default().push(index);
        }
        let mut batches: Vec<_> =
            by_node.into_iter().map(|(node, indices)| (node.to_owned(), indices)).collect();

        let mut trouble = None;
        batches.retain(|(node, indices)| {
            let sent = self.using(node, |connection| {
                indices.iter().for_each(|&index| queue(index, connection));
                connection.flush()
            });
            sent.map_err(|error| trouble = Some(error)).is_ok()
        });
        for (node, indices) in batches {
            let received = self.using(&node, |connection| {
                for index in indices {
                    match connection.receive()? {
                        Value::Error(text) if RETRIED_ERRORS.iter().any(|code| text.starts_with(code)) => {
                            trouble = Some(anyhow!("{node} answered: {}", printable(&text)));
                        }
                        reply => replies[index] = Some(reply),
                    }
                }
                Ok(())
            });
            trouble = received.err().or(trouble);
        }
        trouble.map_or(Ok(()), Err)
    }

    fn retry<T>(&mut self, mut attempt: impl FnMut(&mut Cluster) -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match attempt(self) {
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE),
                result => return result.with_context(|| format!("gave up after {PATIENCE:?}")),
            }
            self.refresh();
        }
    }

    /// Asks for the map, a different node each time, as any of them may be the one that failed.
    fn refresh(&mut self) {
        let mut nodes = self.map.nodes();
        nodes.insert(&self.seed.address);
        self.refreshes += 1;
        let node = nodes.iter().nth(self.refreshes % nodes.len()).expect("it is in range").to_string();
        if let Ok(map) = self.using(&node, |connection| SlotMap::fetch(connection, &node)) {
            self.map = map;
        }
    }

    fn using<T>(&mut self, node: &str, action: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        let connection = match self.connections.entry(node.to_owned()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut connection = Connection::open(&self.seed.at(node))?;
                ensure!(pool_of(&mut connection)? == self.pool, "{node} now belongs to another cluster");
                entry.insert(connection)
            }
        };
        action(connection).inspect_err(|_| drop(self.connections.remove(node)))
    }
}

/// `None` for a release before 0.3.0, which can still be backed up.
fn pool_of(connection: &mut Connection) -> Result<Option<String>> {
    let info = connection.call(&["INFO", "server"])?;
    Ok(info
        .as_text()
        .and_then(|info| info.lines().find_map(|line| line.strip_prefix("pool_id:")))
        .map(str::to_owned))
}
