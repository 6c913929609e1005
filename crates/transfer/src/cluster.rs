//! A cluster client for commands that are safe to repeat.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use tenure_archive::Source;
use tenure_resp::{SLOT_COUNT, Value};

use crate::connection::{Connection, Denied, Endpoint, printable};
use crate::permit::Permit;
use crate::record::is_data;
use crate::slot_map::SlotMap;
use crate::writing::{Bar, Sender};

/// How long one batch is retried. Owners keep receipts for twice as long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(20);
const RETRIED_ERRORS: [&[u8]; 5] = [b"MOVED", b"TRYAGAIN", b"CLUSTERDOWN", b"LOADING", b"UNKNOWN"];
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const MAP_PERIOD: Duration = Duration::from_secs(1);
const PEEKS_AT_ONCE: usize = 64;
const PEEK_KEYS: &str = "16";
const LISTED_KEYS: &str = "512";

/// The cause of an error of a node that answers, but does not serve.
#[derive(Debug)]
struct Unready;

impl fmt::Display for Unready {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a node is not ready")
    }
}

struct Peek {
    last_slot: u16,
    next_hash: Option<u32>,
    keys: Vec<Bytes>,
}

pub(crate) struct Cluster {
    /// The one that answered first, of all that were named.
    seed: Arc<Endpoint>,
    seeds: Arc<[Endpoint]>,
    /// Every connection must show it, because a node's address can pass to another cluster.
    pub pool: Option<String>,
    /// The pool's, when this run began.
    pub generation: u64,
    /// Shared by all clones, and kept fresh, so that a job that has waited for long still knows a live node.
    map: Arc<Mutex<Arc<SlotMap>>>,
    connections: BTreeMap<String, Connection>,
    refreshes: usize,
    pub sender: Sender,
    pub permit: Permit,
    pub bar: Option<Arc<dyn Bar>>,
}

/// A client of the same cluster, with connections of its own.
impl Clone for Cluster {
    fn clone(&self) -> Cluster {
        Cluster {
            seed: self.seed.clone(),
            seeds: self.seeds.clone(),
            pool: self.pool.clone(),
            generation: self.generation,
            map: self.map.clone(),
            connections: BTreeMap::new(),
            refreshes: 0,
            sender: Sender::default(),
            permit: self.permit.clone(),
            bar: self.bar.clone(),
        }
    }
}

impl Cluster {
    /// Tries each node in turn. It goes round again for a while if one of them is there, and may be starting or ending.
    pub fn open(seeds: Vec<Endpoint>) -> Result<Cluster> {
        let (seeds, began) = (Arc::<[Endpoint]>::from(seeds), Instant::now());
        loop {
            let (mut failures, mut may_pass) = (Vec::new(), false);
            for seed in seeds.iter() {
                match Cluster::open_at(seed, &seeds) {
                    Ok(cluster) => return Ok(cluster.keeping_its_map()),
                    Err(error) => {
                        may_pass |= error.is::<Unready>();
                        failures.push(error);
                    }
                }
            }
            if !may_pass || began.elapsed() >= FIRST_PATIENCE {
                let last = failures.pop().context("--cluster names no node")?;
                return Err(failures
                    .into_iter()
                    .rfold(last, |last, other| last.context(format!("{other:#}; and"))));
            }
            sleep(10 * RETRY_PAUSE);
        }
    }

    fn open_at(seed: &Endpoint, seeds: &Arc<[Endpoint]>) -> Result<Cluster> {
        let mut connection = Connection::open(seed)?;
        ensure!(is_tenure(&mut connection)?, "{} is not a Tenure node", seed.address);
        let mut greet = || {
            let map = SlotMap::fetch(&mut connection, &seed.address)?;
            anyhow::Ok((map, pool_of(&mut connection)?, generation_of(&mut connection)?))
        };
        // An any-key port never gives a map.
        let lasts =
            |it: &anyhow::Error| it.is::<Denied>() || it.to_string().contains("cluster support disabled");
        let (map, pool, generation) =
            greet().map_err(|it| if lasts(&it) { it } else { it.context(Unready) })?;
        Ok(Cluster {
            seed: seed.clone().into(),
            seeds: seeds.clone(),
            pool,
            generation,
            map: Arc::new(Mutex::new(Arc::new(map))),
            connections: BTreeMap::new(),
            refreshes: 0,
            sender: Sender::default(),
            permit: Permit::default(),
            bar: None,
        })
    }

    fn keeping_its_map(self) -> Cluster {
        let mut watcher = self.clone();
        thread::spawn(move || {
            while Arc::strong_count(&watcher.map) > 1 {
                sleep(MAP_PERIOD);
                watcher.refresh();
                // A leaving node would wait for it to close.
                watcher.connections.clear();
            }
        });
        self
    }

    /// Another client, which asks `bar` before each write.
    pub fn barred_by(&self, bar: impl Bar + 'static) -> Cluster {
        Cluster { bar: Some(Arc::new(bar)), ..self.clone() }
    }

    /// What an archive knows it by.
    pub fn source(&mut self) -> Result<Source> {
        let pool = self.pool.clone().context("the cluster runs an earlier release; upgrade it first")?;
        Ok(Source { pool, generation: self.generation, partitions: self.partitions()?.len() as u16 })
    }

    pub fn map(&self) -> MutexGuard<'_, Arc<SlotMap>> {
        self.map.lock().expect("no thread panics with it")
    }

    /// The sum of the nodes' counts, which is approximate while partitions move.
    pub fn key_count(&mut self) -> Result<u64> {
        self.retry(|cluster| {
            let map = cluster.map().clone();
            let counts = map.nodes().into_iter().map(|node| {
                let count = cluster.using(node, |connection| connection.call(&["DBSIZE"]))?;
                Ok(count.as_integer().context("DBSIZE is not a number")? as u64)
            });
            counts.sum()
        })
    }

    /// S83: fails if the cluster may have given up writes since it was opened.
    pub fn confirm(&mut self) -> Result<()> {
        // A gateway asks a node for the time, and hears the generation with it.
        self.ask(&[b"TIME"])?;
        let generation = self.retry(|cluster| {
            let map = cluster.map().clone();
            map.nodes()
                .into_iter()
                .try_fold(0, |most, node| Ok(cluster.using(node, generation_of)?.max(most)))
        })?;
        ensure!(
            generation <= self.generation,
            "the cluster of {} has accepted a loss meanwhile, or its pool was renamed",
            self.seed.address
        );
        Ok(())
    }

    /// The first slot of each partition, in an order that spreads neighbours in the list over the nodes.
    pub fn partitions(&mut self) -> Result<Vec<u16>> {
        // Partitions are equal runs of slots.
        let width = self.peek(&[(0, 0)], PEEK_KEYS)?[0].last_slot + 1;
        Ok((0..SLOT_COUNT).map(|slot| slot.reverse_bits() >> 2).filter(|slot| slot % width == 0).collect())
    }

    /// Exact through moves, as [`Self::key_count`] is not.
    pub fn has_keys(&mut self) -> Result<bool> {
        let mut unseen = Vec::from_iter(self.partitions()?.into_iter().map(|slot| (slot, 0)));
        while !unseen.is_empty() {
            let asked = unseen.split_off(unseen.len().saturating_sub(PEEKS_AT_ONCE));
            for (&(slot, _), peek) in asked.iter().zip(self.peek(&asked, PEEK_KEYS)?) {
                // `FLUSHALL` leaves the catalog.
                if peek.keys.iter().any(|key| is_data(key)) {
                    return Ok(true);
                }
                unseen.extend(peek.next_hash.map(|hash| (slot, hash)));
            }
        }
        Ok(false)
    }

    /// Visits every stored key of the slot's partition that is there throughout.
    pub fn list(&mut self, slot: u16, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut next_hash = Some(0);
        while let Some(hash) = next_hash {
            let page = self.peek(&[(slot, hash)], LISTED_KEYS)?.remove(0);
            page.keys.iter().try_for_each(|key| visit(key))?;
            next_hash = page.next_hash;
        }
        Ok(())
    }

    /// One page from each slot's partition and hash.
    fn peek(&mut self, places: &[(u16, u32)], count: &str) -> Result<Vec<Peek>> {
        let slots = Vec::from_iter(places.iter().map(|&(slot, _)| slot));
        let replies = self.pipeline(&slots, |index, connection| {
            let (slot, hash) = places[index];
            connection.queue(&["TENURE.SCAN", &slot.to_string(), &hash.to_string(), count]);
        })?;
        let peek = |reply: &Value| match (reply, reply.as_array()) {
            (_, Some([Value::Integer(last_slot @ 0..16_384), Value::Integer(next), Value::Array(keys)])) => {
                Ok(Peek {
                    last_slot: *last_slot as u16,
                    next_hash: (*next).try_into().ok(),
                    keys: keys.iter().filter_map(Value::as_bytes).cloned().collect(),
                })
            }
            (Value::Error(text), _) => bail!("cannot list the cluster's keys: {}", printable(text)),
            _ => bail!("the reply to TENURE.SCAN is malformed"),
        };
        replies.iter().map(peek).collect()
    }

    /// Runs a command that has no key, as [`Self::pipeline`] does.
    pub fn ask(&mut self, command: &[&[u8]]) -> Result<Value> {
        Ok(self.pipeline(&[0], |_, connection| connection.queue(command))?.remove(0))
    }

    /// Runs one command for each slot, written by `queue(index, connection)`, and returns the replies in order.
    /// Redirects, passing refusals and unknown outcomes are retried; other error replies are returned.
    pub fn pipeline(&mut self, slots: &[u16], queue: impl Fn(usize, &mut Connection)) -> Result<Vec<Value>> {
        self.pipeline_counting(slots, |index, _, connection| queue(index, connection))
    }

    /// As [`Self::pipeline`], and tells `queue` how many earlier tries of that command may have been applied.
    pub fn pipeline_counting(
        &mut self,
        slots: &[u16],
        queue: impl Fn(usize, u32, &mut Connection),
    ) -> Result<Vec<Value>> {
        let (mut replies, mut open_tries) = (vec![None; slots.len()], vec![0; slots.len()]);
        self.retry(|cluster| cluster.attempt(slots, &queue, &mut replies, &mut open_tries))?;
        Ok(replies.into_iter().flatten().collect())
    }

    fn attempt(
        &mut self,
        slots: &[u16],
        queue: &impl Fn(usize, u32, &mut Connection),
        replies: &mut [Option<Value>],
        open_tries: &mut [u32],
    ) -> Result<()> {
        let (map, mut by_node) = (self.map().clone(), BTreeMap::<&str, Vec<usize>>::new());
        for index in (0..slots.len()).filter(|&index| replies[index].is_none()) {
            by_node.entry(map.owner(slots[index])).or_default().push(index);
        }
        let mut batches: Vec<_> =
            by_node.into_iter().map(|(node, indices)| (node.to_owned(), indices)).collect();

        let mut trouble = None;
        batches.retain(|(node, indices)| {
            let sent = self.using(node, |connection| {
                for &index in indices {
                    queue(index, open_tries[index], connection);
                    open_tries[index] += 1;
                }
                connection.flush()
            });
            sent.map_err(|error| trouble = Some(error)).is_ok()
        });
        for (node, indices) in batches {
            let received = self.using(&node, |connection| {
                let mut outcome = Ok(());
                for index in indices {
                    let reply = connection.receive()?;
                    if !matches!(&reply, Value::Error(text) if text.starts_with(b"UNKNOWN")) {
                        open_tries[index] -= 1;
                    }
                    match reply {
                        Value::Error(text) if is_passing(&text) => {
                            outcome = Err(anyhow!("{node} answered: {}", printable(&text)));
                        }
                        reply => replies[index] = Some(reply),
                    }
                }
                // To keep a connection's order, a node does not serve a slot again where it has refused it.
                outcome
            });
            trouble = received.err().or(trouble);
        }
        trouble.map_or(Ok(()), Err)
    }

    fn retry<T>(&mut self, mut attempt: impl FnMut(&mut Cluster) -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match attempt(self) {
                Err(error) if error.is::<Denied>() => return Err(error),
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE),
                result => return result.with_context(|| format!("gave up after {PATIENCE:?}")),
            }
            self.refresh();
        }
    }

    /// Asks for the map, a different node each time, as any of them may be the one that failed.
    fn refresh(&mut self) {
        let map = self.map().clone();
        let mut nodes = map.nodes();
        nodes.extend(self.seeds.iter().map(|seed| &seed.address[..]));
        self.refreshes += 1;
        let node = nodes.iter().nth(self.refreshes % nodes.len()).expect("it is in range").to_string();
        if let Ok(map) = self.using(&node, |connection| SlotMap::fetch(connection, &node)) {
            *self.map() = Arc::new(map);
        }
    }

    /// For a caller that does its own routing.
    pub fn connect(&self, node: &str) -> Result<Connection> {
        connect(&self.seed.at(node), &self.pool)
    }

    fn using<T>(&mut self, node: &str, action: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        let connection = match self.connections.entry(node.to_owned()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(connect(&self.seed.at(node), &self.pool)?),
        };
        action(connection).inspect_err(|_| _ = self.connections.remove(node))
    }
}

fn connect(node: &Endpoint, pool: &Option<String>) -> Result<Connection> {
    let mut connection = Connection::open(node)?;
    ensure!(pool_of(&mut connection)? == *pool, "{} now belongs to another cluster", node.address);
    Ok(connection)
}

/// Whether the same request may succeed later, or at another node.
pub(crate) fn is_passing(refusal: &[u8]) -> bool {
    RETRIED_ERRORS.iter().any(|code| refusal.starts_with(code))
}

pub(crate) fn is_tenure(connection: &mut Connection) -> Result<bool> {
    Ok(connection.call(&["COMMAND", "INFO", "TENURE.LOAD"])? != Value::Array(vec![Value::Null]))
}

/// Zero for a release that does not tell.
fn generation_of(connection: &mut Connection) -> Result<u64> {
    Ok(connection.report(&["INFO", "pool"])?.field("pool_generation").map_or(Ok(0), str::parse)?)
}

/// `None` for a release before 0.3.0.
pub(crate) fn pool_of(connection: &mut Connection) -> Result<Option<String>> {
    Ok(connection.report(&["INFO", "server"])?.field("pool_id").map(str::to_owned))
}
