//! The nodes and slot maps that all threads share, and the fetching of those maps.
//!
//! A cluster may give each client address a different map, so every source address has a view of its own.

use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rustc_hash::FxHashMap;
use tenure_fleet::{Client, ClientOptions, SLOTS};

use crate::history::{Clock, Micros};

/// Nodes are numbered in the order in which they become known.
pub type NodeIndex = u16;

const NO_NODE: NodeIndex = NodeIndex::MAX;
const SHORTEST_REFETCH: Duration = Duration::from_millis(20);
const ROUTINE_REFETCH: Duration = Duration::from_millis(200);
const FETCH_TIMEOUT: Duration = Duration::from_millis(150);
const SUSPICION_LASTS: Duration = Duration::from_secs(1);

pub struct SlotMap {
    pub fetched: Instant,
    /// By slot. A slot that nobody serves keeps its last owner.
    pub owners: Vec<NodeIndex>,
    pub ranges: usize,
}

impl SlotMap {
    pub fn nodes(&self) -> Vec<NodeIndex> {
        let mut nodes = self.owners.clone();
        nodes.dedup();
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}

struct View {
    options: ClientOptions,
    map: Mutex<Arc<SlotMap>>,
    in_doubt: AtomicBool,
}

#[derive(Default)]
struct Nodes {
    addresses: Vec<SocketAddr>,
    suspected: Vec<Option<Instant>>,
    by_address: FxHashMap<SocketAddr, usize>,
    by_name: FxHashMap<String, NodeIndex>,
}

pub struct Topology {
    nodes: Mutex<Nodes>,
    replies: Vec<AtomicU64>,
    views: Vec<View>,
    /// Every map of the first view that differed from the one before.
    history: Mutex<Vec<Arc<SlotMap>>>,
    /// The addresses take any key, and have no map to fetch.
    plain: bool,
    stopped: Arc<AtomicBool>,
}

impl Topology {
    /// Fetches a complete map for each of `views`. Setting `stopped` ends everything that uses the result.
    pub fn discover(
        seeds: &[SocketAddr],
        views: Vec<ClientOptions>,
        plain: bool,
        stopped: Arc<AtomicBool>,
    ) -> Result<Self> {
        let replies = (0..=NO_NODE).map(|_| AtomicU64::new(0)).collect();
        let (nodes, history) = Default::default();
        let mut topology = Self { nodes, replies, views: Vec::new(), history, plain, stopped };
        let seeds: Vec<_> = seeds.iter().map(|&seed| topology.index_of(seed)).collect();
        for options in views {
            let map = topology.first_map(&seeds, &options)?;
            topology.views.push(View {
                options,
                map: Mutex::new(Arc::new(map)),
                in_doubt: AtomicBool::new(false),
            });
        }
        lock(&topology.history).push(topology.map(0));
        Ok(topology)
    }

    fn first_map(&self, seeds: &[NodeIndex], options: &ClientOptions) -> Result<SlotMap> {
        let mut failure = anyhow!("no address was given");
        for &seed in seeds {
            let map = if self.plain {
                let owners = (0..SLOTS).map(|slot| seeds[slot % seeds.len()]).collect();
                let reached = Client::connect_with(self.address(seed), options);
                reached.map(|_| SlotMap { fetched: Instant::now(), owners, ranges: 0 })
            } else {
                self.fetch(seed, options, &[NO_NODE; SLOTS])
            };
            match map {
                Ok(map) if !map.owners.contains(&NO_NODE) => return Ok(map),
                Ok(_) => failure = anyhow!("{} names no owner for some slots", self.address(seed)),
                Err(error) => failure = error,
            }
        }
        Err(failure).context("the cluster is not ready")
    }

    fn fetch(&self, node: NodeIndex, options: &ClientOptions, previous: &[NodeIndex]) -> Result<SlotMap> {
        let ranges = Client::connect_with(self.address(node), options)?.slots()?;
        let mut owners = previous.to_vec();
        for range in &ranges {
            owners[usize::from(range.first)..=usize::from(range.last)].fill(self.index_of(range.owner));
        }
        Ok(SlotMap { fetched: Instant::now(), owners, ranges: ranges.len() })
    }

    pub fn view_count(&self) -> usize {
        if self.plain { 0 } else { self.views.len() }
    }

    /// Refetches one view's map until the run stops, from each node in turn, since any one may be cut off.
    pub fn keep_fresh(&self, view_index: usize) {
        let view = &self.views[view_index];
        let options = ClientOptions { timeout: FETCH_TIMEOUT, ..view.options.clone() };
        let (mut turn, mut failed) = (rand::random::<u32>() as usize, false);
        while !self.is_stopped() {
            let old = self.map(view_index);
            if !view.in_doubt.swap(false, Relaxed) && !failed && old.fetched.elapsed() < ROUTINE_REFETCH {
                thread::sleep(SHORTEST_REFETCH / 4);
                continue;
            }
            turn += 1;
            let node = self.informant(&old, turn);
            let fetched = self.fetch(node, &options, &old.owners);
            failed = fetched.is_err();
            match fetched.map(Arc::new) {
                Ok(new) => {
                    if view_index == 0 && new.owners != old.owners {
                        lock(&self.history).push(new.clone());
                    }
                    *lock(&view.map) = new;
                }
                Err(_) => self.suspect(node),
            }
            thread::sleep(if failed { SHORTEST_REFETCH / 10 } else { SHORTEST_REFETCH });
        }
    }

    fn informant(&self, map: &SlotMap, turn: usize) -> NodeIndex {
        let mut candidates = map.nodes();
        let nodes = lock(&self.nodes);
        let is_trusted = |since: Option<Instant>| since.is_none_or(|since| since.elapsed() > SUSPICION_LASTS);
        candidates.retain(|&node| is_trusted(nodes.suspected[usize::from(node)]));
        let any_node = (turn % nodes.addresses.len()) as NodeIndex;
        turn.checked_rem(candidates.len()).map_or(any_node, |index| candidates[index])
    }

    pub fn map(&self, thread: usize) -> Arc<SlotMap> {
        lock(&self.view(thread).map).clone()
    }

    pub fn map_at(&self, clock: Clock, time: Micros) -> Arc<SlotMap> {
        self.maps_during(clock, time..time).swap_remove(0)
    }

    /// The map in force as `period` starts, and those that replaced it before the end.
    pub fn maps_during(&self, clock: Clock, period: Range<Micros>) -> Vec<Arc<SlotMap>> {
        let history = lock(&self.history);
        let count_by = |time| history.partition_point(|map| map.fetched <= clock.instant(time)).max(1);
        history[count_by(period.start) - 1..count_by(period.end)].to_vec()
    }

    pub fn options(&self, thread: usize) -> &ClientOptions {
        &self.view(thread).options
    }

    pub fn doubt_map(&self, thread: usize) {
        self.view(thread).in_doubt.store(true, Relaxed);
    }

    fn view(&self, thread: usize) -> &View {
        &self.views[thread % self.views.len()]
    }

    /// Keeps map fetches away from a node that seems silent.
    pub fn suspect(&self, node: NodeIndex) {
        lock(&self.nodes).suspected[usize::from(node)] = Some(Instant::now());
    }

    pub fn index_of(&self, address: SocketAddr) -> NodeIndex {
        let nodes = &mut *lock(&self.nodes);
        let index = *nodes.by_address.entry(address).or_insert_with(|| {
            nodes.addresses.push(address);
            nodes.suspected.push(None);
            nodes.addresses.len() - 1
        });
        NodeIndex::try_from(index).expect("a run meets fewer than 65,536 nodes")
    }

    /// The node that a redirect from `sender` names.
    pub fn named(&self, name: &str, sender: NodeIndex) -> Option<NodeIndex> {
        if let Some(&node) = lock(&self.nodes).by_name.get(name) {
            return Some(node);
        }
        let (host, port) = name.rsplit_once(':')?;
        let (host, port) = (host.trim_matches(['[', ']']), port.parse().ok()?);
        if host.is_empty() {
            return Some(self.index_of(SocketAddr::new(self.address(sender).ip(), port)));
        }
        let node = self.index_of((host, port).to_socket_addrs().ok()?.next()?);
        lock(&self.nodes).by_name.insert(name.to_owned(), node);
        Some(node)
    }

    pub fn address(&self, node: NodeIndex) -> SocketAddr {
        lock(&self.nodes).addresses[usize::from(node)]
    }

    pub fn node_count(&self) -> usize {
        lock(&self.nodes).addresses.len()
    }

    pub fn count_replies(&self, node: NodeIndex, count: u64) {
        if count > 0 {
            self.replies[usize::from(node)].fetch_add(count, Relaxed);
        }
    }

    /// So far, by node.
    pub fn replies(&self) -> Vec<u64> {
        self.replies[..self.node_count()].iter().map(|count| count.load(Relaxed)).collect()
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds a lock")
}
