//! Runs clients in the background, and gathers what they saw.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::client::{Client, Role};
use crate::record::{Record, tag};
use crate::traffic::group_count;

const READ_BACK_LIMIT: Duration = Duration::from_secs(60);
/// A long run has thousands of groups. One reader could use up the limit on round trips that were all prompt.
const READERS: usize = 8;

pub struct Options {
    /// Where slot maps are fetched. Some may be down.
    pub nodes: Vec<SocketAddr>,
    /// One client for each.
    pub roles: Vec<Role>,
    pub password: Option<String>,
    /// Also names the keys, which must not exist yet.
    pub seed: u64,
    /// How long a client waits for a reply before it hangs up.
    pub timeout: Duration,
    /// Between a client's pipelines.
    pub pause: Duration,
    pub largest_value: u32,
    /// Also use sorted sets, sets, lists and large hashes.
    pub collections: bool,
    /// How far a node's wall clock may be from this machine's.
    pub clock_error: Duration,
    /// Parts of the errors that the caller's faults should cause, besides retry hints.
    pub expected_errors: Vec<String>,
}

impl Options {
    /// Six followers and a loyal client for each node, with a fresh seed.
    pub fn new(nodes: Vec<SocketAddr>) -> Self {
        Self {
            roles: [Role::Follower; 6].into_iter().chain(nodes.iter().copied().map(Role::Loyal)).collect(),
            nodes,
            password: None,
            seed: rand::random(),
            timeout: Duration::from_secs(1),
            pause: Duration::from_millis(1),
            largest_value: 1 << 20,
            collections: false,
            clock_error: Duration::from_millis(20),
            expected_errors: Vec::new(),
        }
    }
}

pub struct Shared {
    pub options: Options,
    pub is_stopping: AtomicBool,
    /// For each timed client, how many of its waits have ended in an answer.
    pub progress: Vec<AtomicU64>,
    began: Instant,
    began_unix: Duration,
}

impl Shared {
    /// For how long the window of groups has slid. Collections slow it, since each group that it leaves takes 250 KB.
    pub fn elapsed(&self) -> Duration {
        self.began.elapsed() / if self.options.collections { 5 } else { 1 }
    }

    pub fn now(&self) -> u64 {
        (self.began_unix + self.began.elapsed()).as_micros() as u64
    }

    pub fn tag(&self, group: u32) -> String {
        tag(self.options.seed, group)
    }
}

/// Dropping it stops the clients.
pub struct Recording {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<Record>>,
    outages: Vec<Range<u64>>,
}

impl Recording {
    pub fn start(options: Options) -> Self {
        let shared = Arc::new(Shared {
            progress: options.roles.iter().map(|_| AtomicU64::new(0)).collect(),
            options,
            is_stopping: AtomicBool::new(false),
            began: Instant::now(),
            began_unix: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(),
        });
        let spawn = |(number, &role)| {
            let shared = shared.clone();
            thread::spawn(move || {
                let mut client = Client::new(&shared, number, role);
                client.run();
                Record { operations: client.operations, waits: client.waits, ..Record::default() }
            })
        };
        let clients = shared.options.roles.iter().enumerate().map(spawn).collect();
        Self { shared, clients, outages: Vec::new() }
    }

    /// The time, as the record gives it.
    pub fn now(&self) -> u64 {
        self.shared.now()
    }

    /// Notes that more has been down than the promises allow, from `since` until now.
    pub fn note_outage(&mut self, since: u64) {
        self.outages.push(since..self.now());
    }

    /// Waits until every timed client has had `rounds` more answers. False if time ran out.
    pub fn await_progress(&self, rounds: u64, patience: Duration) -> bool {
        let deadline = Instant::now() + patience;
        let clients = self.shared.options.roles.iter().zip(&self.shared.progress);
        let goals: Vec<_> = clients
            .filter(|(role, _)| role.is_timed())
            .map(|(_, progress)| (progress, progress.load(Relaxed) + rounds))
            .collect();
        while goals.iter().any(|(progress, goal)| progress.load(Relaxed) < *goal) {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(Duration::from_millis(5));
        }
        true
    }

    /// Stops the clients, and reads every key back.
    pub fn finish(mut self) -> Record {
        self.shared.is_stopping.store(true, Relaxed);
        let mut record = Record {
            seed: self.shared.options.seed,
            clock_error_ms: self.shared.options.clock_error.as_millis() as u64,
            expected_errors: self.shared.options.expected_errors.clone(),
            outages: std::mem::take(&mut self.outages),
            ..Record::default()
        };
        for client in self.clients.drain(..) {
            let part = client.join().expect("a client panicked");
            record.operations.extend(part.operations);
            record.waits.extend(part.waits);
        }
        self.read_back(&mut record);
        record
    }

    fn read_back(&self, record: &mut Record) {
        let deadline = Instant::now() + READ_BACK_LIMIT;
        let shared = &*self.shared;
        let used = record.operations.iter().map(|operation| operation.group);
        let groups: BTreeSet<u32> = (0..group_count(shared.elapsed())).chain(used).collect();
        let read_share = |share| {
            let mut reader = Client::new(shared, shared.options.roles.len() + share, Role::Follower);
            let mut groups = Vec::from_iter(groups.iter().copied().skip(share).step_by(READERS));
            groups.retain(|&group| Instant::now() > deadline || !reader.read_back(group, deadline));
            (groups, reader.operations)
        };
        thread::scope(|scope| {
            for reader in Vec::from_iter((0..READERS).map(|share| scope.spawn(move || read_share(share)))) {
                let (unreadable, operations) = reader.join().expect("a reader panicked");
                record.unreadable.extend(unreadable);
                record.operations.extend(operations);
            }
        });
    }
}

impl Drop for Recording {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Relaxed);
    }
}
