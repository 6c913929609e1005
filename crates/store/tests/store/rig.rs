//! Real memory nodes, and stores that run closures as operations.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use tenure_host::{os::block_on, sleep};
use tenure_memory::testing::TestNode;
use tenure_partition::{Report, check, format_member, found_member};
use tenure_pool::{Leases, PartitionId, Pool, add_member, init};
use tenure_store::{Access, Keys, Operation, Options, Outcome, Receipt, Sending, Store};
use tenure_verbs::Secrets;

pub const SEGMENT_BYTES: u32 = 16 << 10;

pub type Values = Vec<Option<Vec<u8>>>;

pub struct Step {
    keys: Vec<Vec<u8>>,
    access: Access,
    session: u64,
    sending: Option<Sending>,
    action: Box<dyn Fn(&mut Keys<'_>) -> Values>,
    seen: Values,
    /// What a receipt keeps of it.
    first_seen: Option<Bytes>,
    reply_addresses: Rc<RefCell<Vec<usize>>>,
    reply: oneshot::Sender<Result<Values, Outcome>>,
}

impl Operation for Step {
    fn key_count(&self) -> usize {
        self.keys.len()
    }

    fn key(&self, number: usize) -> &[u8] {
        &self.keys[number]
    }

    fn access(&self) -> Access {
        self.access
    }

    fn session(&self) -> u64 {
        self.session
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        self.seen = (self.action)(keys);
        self.first_seen = self.sending.and_then(|_| self.seen[0].clone()).map(Bytes::from);
    }

    fn sending(&self) -> Option<Sending> {
        self.sending
    }

    /// A write that has a sender sees one value.
    fn reply(&self) -> Option<&Bytes> {
        self.first_seen.as_ref()
    }

    fn replay(&mut self, receipt: Receipt) {
        self.seen = match receipt {
            Receipt::Reply(reply) => vec![Some(self.first_seen.insert(reply).to_vec())],
            Receipt::Refusal(text) => vec![Some(text.into())],
            Receipt::Forgotten => Vec::new(),
        };
    }

    fn finish(self, outcome: Outcome) {
        self.reply_addresses.borrow_mut().extend(self.first_seen.map(|reply| reply.as_ptr().addr()));
        _ = self.reply.send(if outcome == Outcome::Done { Ok(self.seen) } else { Err(outcome) });
    }
}

pub struct Rig {
    pub nodes: Vec<TestNode>,
    pub partitions: PartitionId,
}

/// Runs `test` on a fresh pool of two memory nodes with about `segments` each.
pub fn with_pool(segments: u64, partitions: PartitionId, test: impl AsyncFnOnce(Rig) + 'static) {
    with_members(2, segments, partitions, test);
}

/// From three members on, it keeps two copies.
pub fn with_members(
    members: usize,
    segments: u64,
    partitions: PartitionId,
    test: impl AsyncFnOnce(Rig) + 'static,
) {
    with_sizes(&vec![segments; members], partitions, test);
}

fn start_node(segments: u64) -> TestNode {
    TestNode::start((320 << 10) + segments * u64::from(SEGMENT_BYTES))
}

/// `sizes` has each member's segments.
pub fn with_sizes(sizes: &[u64], partitions: PartitionId, test: impl AsyncFnOnce(Rig) + 'static) {
    // Few enough that keys often share a hash.
    with_hash_bits(10, sizes, partitions, test);
}

pub fn with_hash_bits(
    hash_bits: u32,
    sizes: &[u64],
    partitions: PartitionId,
    test: impl AsyncFnOnce(Rig) + 'static,
) {
    with_nodes(hash_bits, sizes.iter().copied().map(start_node).collect(), partitions, test);
}

/// Three memory nodes that answer each verb after `delay`.
pub fn with_distant_members(delay: Duration, partitions: PartitionId, test: impl AsyncFnOnce(Rig) + 'static) {
    let start = |_| {
        let mut node = start_node(100);
        node.config.delay = delay;
        node.restart();
        node
    };
    with_nodes(10, (0..3).map(start).collect(), partitions, test);
}

fn with_nodes(
    hash_bits: u32,
    nodes: Vec<TestNode>,
    partitions: PartitionId,
    test: impl AsyncFnOnce(Rig) + 'static,
) {
    let (members, rig) = (nodes.len(), Rig { nodes, partitions });
    let options = tenure_pool::Options {
        partitions: Some(partitions.into()),
        segment_bytes: Some(SEGMENT_BYTES),
        cells: Some(16),
        member_limit: members.max(5) as _,
        copies: if members < 3 { 1 } else { 2 },
        hash_bits: Some(hash_bits),
        ..Default::default()
    };
    let run = async move {
        init(&rig.addresses(), &Secrets::default(), &options, found_member).await.unwrap();
        test(rig).await;
    };
    block_on(run).unwrap();
}

impl Rig {
    fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address().to_string()).collect()
    }

    pub async fn pool(&self) -> Pool {
        Pool::open(&self.addresses(), &Secrets::default()).await.unwrap()
    }

    pub async fn worker(&self, cell: u32, cache_bytes: usize) -> Worker {
        let pool = self.pool().await;
        let leases = Leases::new(pool.clone());
        leases.set_cell(cell);
        Worker {
            pool: pool.clone(),
            store: Store::new(pool, leases, Options { cache_bytes, ..Options::default() }),
            session: Cell::new(1),
            sending: Cell::new(None),
            reply_addresses: Rc::default(),
            partitions: self.partitions,
        }
    }

    /// A worker that has taken every partition over.
    pub async fn owner(&self, cell: u32, cache_bytes: usize) -> Worker {
        let worker = self.worker(cell, cache_bytes).await;
        let takeovers = (0..self.partitions).map(|partition| worker.store.take_over(partition, u32::MAX));
        futures_util::future::try_join_all(takeovers).await.unwrap();
        worker
    }

    /// Through `worker`, which therefore knows of it at once.
    pub async fn add_member(&mut self, segments: u64, worker: &Worker) {
        let node = start_node(segments);
        add_member(&worker.pool, node.address(), None, format_member).await.unwrap();
        self.nodes.push(node);
    }

    pub async fn check(&self) -> Report {
        let report = check(&self.pool().await).await.unwrap();
        assert_eq!(report.problems, Vec::<String>::new());
        report
    }
}

pub async fn eventually(what: &str, condition: impl AsyncFn() -> bool) {
    for _ in 0..600 {
        if condition().await {
            return;
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("{what} never happened");
}

pub struct Worker {
    pub pool: Pool,
    pub store: Store<Step>,
    /// Of the operations that are submitted next.
    pub session: Cell<u64>,
    /// Of the next one only.
    pub sending: Cell<Option<Sending>>,
    /// Where in memory each finished write that has a sender had its reply.
    pub reply_addresses: Rc<RefCell<Vec<usize>>>,
    partitions: PartitionId,
}

impl Worker {
    /// Submits at once. Key `n` is in partition `n % partitions`.
    pub fn run<Action: Fn(&mut Keys<'_>) -> Values + 'static>(
        &self,
        keys: &[u32],
        access: Access,
        action: Action,
    ) -> impl Future<Output = Result<Values, Outcome>> + use<Action> {
        let (reply, outcome) = oneshot::channel();
        let partition = (keys[0] % u32::from(self.partitions)) as PartitionId;
        let keys = keys.iter().map(|key| format!("key:{key}").into_bytes()).collect();
        self.store.submit(
            partition,
            Step {
                keys,
                access,
                session: self.session.get(),
                sending: self.sending.take(),
                action: Box::new(action),
                seen: Vec::new(),
                first_seen: None,
                reply_addresses: self.reply_addresses.clone(),
                reply,
            },
        );
        async { outcome.await.unwrap() }
    }

    pub fn get(&self, key: u32) -> impl Future<Output = Result<Values, Outcome>> + use<> {
        self.run(&[key], Access::Read, |keys| vec![keys.get(0).map(|entry| entry.value.to_vec())])
    }

    /// `None` deletes.
    pub fn set(
        &self,
        key: u32,
        value: Option<Vec<u8>>,
    ) -> impl Future<Output = Result<Values, Outcome>> + use<> {
        self.run(&[key], Access::Overwrite, move |keys| {
            match value.clone() {
                Some(value) => keys.put(0, 0, None, Bytes::from(value)),
                None => keys.delete(0),
            }
            Vec::new()
        })
    }
}
