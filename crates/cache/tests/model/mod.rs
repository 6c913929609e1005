//! A model of the store around the cache: the real `Values`, `Shortcuts` and `Split`, with the pool reduced
//! to a count of verbs. It is one worker of a fleet, and sees that worker's part of the traffic.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use tenure_cache::{Cached, Demand, Policy, Served, Shares, Shortcuts, Split, Values};

pub const FLEET_KEYS: usize = 2_000_000;
const FLEET_PARTITIONS: usize = 256;
const FLEET_REQUESTS_PER_SECOND: usize = 200_000;
const WRITE_SHARE: f64 = 0.1;
const INDEX_BYTES_PER_KEY: f64 = 5.2;
const FIXED_BYTES_PER_KEY: f64 = 0.5;
const KEY_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub struct Workload {
    pub workers: usize,
    pub skew: f64,
    pub value_bytes: usize,
    /// The fleet's caches together, as a percentage of the keys at 1 KiB each.
    pub budget_percent: f64,
    pub absent_share: f64,
}

#[derive(Clone, Copy)]
pub enum Request {
    Read(u32),
    Write(u32),
    ReadAbsent,
}

impl Workload {
    pub fn keys(&self) -> usize {
        FLEET_KEYS / self.workers
    }

    pub fn requests_per_second(&self) -> usize {
        FLEET_REQUESTS_PER_SECOND / self.workers
    }

    /// Requests for every `workers`-th key by popularity. Another `hot_set` makes other keys popular.
    pub fn trace(&self, seconds: usize, hot_set: usize, seed: u64) -> Vec<Request> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let weights = (0..self.keys())
            .map(|rank| ((rank * self.workers + self.workers / 2 + 1) as f64).powf(-self.skew));
        let ranks = WeightedAliasIndex::new(weights.collect()).expect("the weights are positive");
        let requests = std::iter::repeat_with(|| {
            let key = ((random.sample(&ranks) + hot_set * self.keys() / 3) % self.keys()) as u32;
            match random.random::<f64>() {
                draw if draw < WRITE_SHARE => Request::Write(key),
                draw if draw < WRITE_SHARE + self.absent_share => Request::ReadAbsent,
                _ => Request::Read(key),
            }
        });
        requests.take(seconds * self.requests_per_second()).collect()
    }

    pub fn scan(&self) -> Vec<Request> {
        (0..self.keys() as u32).map(Request::Read).collect()
    }
}

#[derive(Default)]
struct Partition {
    shortcuts: Shortcuts,
    /// The share of its pages that is resident.
    resident: f64,
    writes: usize,
}

pub struct Worker {
    workload: Workload,
    values: Values,
    split: Split,
    partitions: Vec<Partition>,
    /// For each key, one more than the checkpoint whose tail it was last written in.
    written_in: Vec<u32>,
    value: Vec<u8>,
    requests: usize,
    pub shares: Shares,
    /// Bytes of pages read from the pool because the split asked for them.
    pub page_bytes_loaded: usize,
}

impl Worker {
    pub fn new(workload: Workload, policy: Policy) -> Self {
        Self {
            workload,
            values: Values::new(0),
            split: Split::with_policy(demand(&workload).budget, policy),
            partitions: (0..FLEET_PARTITIONS / workload.workers).map(|_| Partition::default()).collect(),
            written_in: vec![0; workload.keys()],
            value: vec![0; workload.value_bytes],
            requests: 0,
            shares: Shares::default(),
            page_bytes_loaded: 0,
        }
    }

    /// Serves the requests, and returns their pool verbs per read.
    pub fn run(&mut self, trace: &[Request]) -> f64 {
        let (mut verbs, mut reads) = (0, 0);
        for &request in trace {
            if self.requests.is_multiple_of(self.workload.requests_per_second() / 10) {
                self.rebalance();
            }
            self.requests += 1;
            reads += u32::from(!matches!(request, Request::Write(_)));
            match request {
                Request::Read(key) => verbs += self.read(key),
                Request::ReadAbsent => verbs += self.read_absent(),
                Request::Write(key) => self.write(key),
            }
        }
        f64::from(verbs) / f64::from(reads)
    }

    fn read(&mut self, key: u32) -> u32 {
        let (hash, name) = (hash(key.into()), name(key));
        let owner = hash as usize % self.partitions.len();
        let checkpoint = self.checkpoint(owner);
        let partition = &mut self.partitions[owner];
        let short_hash = (hash >> 32) as u32;
        let served = if self.values.get(owner as u32, hash, &name).is_some() {
            Served::Value
        } else if self.written_in[key as usize] == checkpoint {
            Served::Tail
        } else if partition.has_page(hash) {
            Served::Page
        } else if partition.shortcuts.get(short_hash) == Some(key.into()) {
            Served::Shortcut
        } else {
            partition.shortcuts.insert(short_hash, key.into());
            Served::Missed
        };
        if served != Served::Value {
            self.values.offer(owner as u32, hash, &name, plain(&self.value));
        }
        self.split.record(hash, Some((KEY_BYTES + self.value.len()) as u32), served);
        u32::from(served != Served::Value) + u32::from(served == Served::Missed)
    }

    fn read_absent(&mut self) -> u32 {
        let hash = hash((FLEET_KEYS + self.requests) as u64);
        let owner = hash as usize % self.partitions.len();
        let paged = self.partitions[owner].has_page(hash);
        self.values.get(owner as u32, hash, b"absent");
        self.split.record(hash, None, if paged { Served::Page } else { Served::Missed });
        u32::from(!paged)
    }

    fn write(&mut self, key: u32) {
        let hash = hash(key.into());
        let owner = hash as usize % self.partitions.len();
        self.partitions[owner].writes += 1;
        self.written_in[key as usize] = self.checkpoint(owner);
        self.values.update(owner as u32, hash, &name(key), plain(&self.value));
    }

    fn checkpoint(&self, owner: usize) -> u32 {
        (self.partitions[owner].writes / (FLEET_KEYS / FLEET_PARTITIONS / 16)) as u32 + 1
    }

    fn rebalance(&mut self) {
        let demand = demand(&self.workload);
        let shares = self.split.advise(demand);
        self.page_bytes_loaded += shares.pages.saturating_sub(self.shares.pages);
        self.shares = shares;
        let mut paged = shares.pages as f64 / demand.index_bytes as f64 * self.partitions.len() as f64;
        let (mut unpaged, mut shortcut_bytes) = (self.partitions.len() as f64 - paged, shares.shortcuts);
        for partition in &mut self.partitions {
            partition.resident = paged.min(1.0);
            paged -= partition.resident;
            let share = (1.0 - partition.resident) / unpaged.max(1e-9);
            partition.shortcuts.resize(((shortcut_bytes as f64 * share) as usize).min(shortcut_bytes));
            unpaged -= 1.0 - partition.resident;
            shortcut_bytes -= partition.shortcuts.bytes();
        }
        self.values.set_budget(shares.values + shortcut_bytes);
        while self.values.shrink_step() {}
    }
}

impl Partition {
    fn has_page(&self, hash: u64) -> bool {
        f64::from((hash >> 16) as u16) < self.resident * 65536.0
    }
}

fn demand(workload: &Workload) -> Demand {
    let keys = workload.keys() as f64;
    Demand {
        budget: (keys * 1024.0 * workload.budget_percent / 100.0) as usize,
        fixed_bytes: (keys * FIXED_BYTES_PER_KEY) as usize,
        index_bytes: (keys * INDEX_BYTES_PER_KEY) as usize,
        keys: keys as u64,
    }
}

fn hash(key: u64) -> u64 {
    Xoshiro256PlusPlus::seed_from_u64(key).random()
}

fn name(key: u32) -> [u8; KEY_BYTES] {
    u128::from(key).to_le_bytes()
}

fn plain(value: &[u8]) -> Cached<'_> {
    Cached { kind: 0, deadline_ms: None, value }
}

/// Fixed splits in steps of `1 / steps`, without those that give bytes to what cannot use them.
pub fn fixed_splits(workload: &Workload, steps: u32) -> Vec<Policy> {
    let Demand { budget, fixed_bytes, index_bytes, .. } = demand(workload);
    let all_pages = index_bytes as f64 / (budget - fixed_bytes) as f64;
    let fraction = |step: u32| f64::from(step) / f64::from(steps);
    let partly_paged = (0..=steps)
        .filter(|&pages| fraction(pages) < all_pages)
        .flat_map(|pages| (0..=steps - pages).map(move |shortcuts| (fraction(pages), fraction(shortcuts))));
    let splits = partly_paged.chain((all_pages < 1.0).then_some((1.0, 0.0)));
    splits.map(|(pages, shortcuts)| Policy::Fixed { pages, shortcuts }).collect()
}
