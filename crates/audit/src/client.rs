//! One client: where it sends its requests, and what it writes down. It never sends a write twice.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;

use crate::command::{Answer, Command, NO_SUCH_KEY, Request, Side};
use crate::record::{Operation, Outcome};
use crate::recording::Shared;
use crate::traffic::{FIRST_SENTRY_GROUP, Traffic, read_collections, read_everything};
use crate::wire::{Connection, Reply, SlotMap, slot};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const SENTRY_PAUSE: Duration = Duration::from_millis(50);
const MAP_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Follows the slot map, and insists on a group until it is answered. Its waits are recorded.
    Follower,
    /// Like a follower, but sends long pipelines for one key, and from its own address if on loopback.
    Hot,
    /// Asks one node for the keys that the node last claimed. So a deposed owner still gets requests.
    Loyal(SocketAddr),
    /// Asks one any-key port or gateway for everything.
    AnyKey(SocketAddr),
    /// The same, on one that will not fail, so its waits are recorded.
    SteadyAnyKey(SocketAddr),
    /// Like a follower, but keeps to one run of slots. Followers all come to wait for the first partition that
    /// is stuck, and then see no other.
    Sentry { first_slot: u16, last_slot: u16 },
}

impl Role {
    /// One for each partition, if the pool has `count` of them.
    pub fn sentries(count: u16) -> impl Iterator<Item = Self> {
        let start = move |run: u16| (usize::from(run) * 16_384 / usize::from(count)) as u16;
        (0..count).map(move |run| Self::Sentry { first_slot: start(run), last_slot: start(run + 1) - 1 })
    }

    pub fn is_timed(self) -> bool {
        matches!(self, Self::Follower | Self::Hot | Self::SteadyAnyKey(_) | Self::Sentry { .. })
    }
}

pub struct Client<'a> {
    shared: &'a Shared,
    number: usize,
    role: Role,
    traffic: Traffic,
    map: SlotMap,
    /// Nodes are asked in turn, so that a silent one costs a single time-out.
    maps_asked_for: usize,
    /// A sentry's group.
    post: u32,
    connections: BTreeMap<SocketAddr, Connection>,
    /// The slots that each of them has redirected.
    redirected: BTreeMap<SocketAddr, BTreeSet<u16>>,
    pub operations: Vec<Operation>,
    pub waits: Vec<Range<u64>>,
}

impl<'a> Client<'a> {
    pub fn new(shared: &'a Shared, number: usize, role: Role) -> Self {
        Self {
            shared,
            number,
            role,
            traffic: Traffic::new(
                shared.options.seed ^ number as u64,
                shared.options.largest_value,
                shared.options.collections,
            ),
            map: SlotMap::default(),
            maps_asked_for: 0,
            post: FIRST_SENTRY_GROUP,
            connections: BTreeMap::new(),
            redirected: BTreeMap::new(),
            operations: Vec::new(),
            waits: Vec::new(),
        }
    }

    pub fn run(&mut self) {
        self.refresh_map();
        while !self.shared.is_stopping.load(Relaxed) {
            let (began, recorded) = (self.shared.now(), self.operations.len());
            let failed = match self.role {
                Role::Hot => {
                    let requests = self.traffic.hot_pipeline(began / 1000);
                    self.send(requests)
                }
                Role::Sentry { first_slot, last_slot } => self.send_count(first_slot..=last_slot),
                _ if self.traffic.random.random_ratio(1, 12) => self.send_watched(),
                _ => self.send_mixed(),
            };
            if self.role.is_timed() {
                // One unanswered group stands for the rest, which went to the same node.
                let answered = failed.is_none_or(|group| self.await_recovery(group));
                self.waits.push(began..self.shared.now());
                self.shared.progress[self.number].fetch_add(answered.into(), Relaxed);
            } else if failed.is_some() || self.operations.len() == recorded {
                // Each pipeline sent to a node that hangs up adds unknown writes, which slow the check.
                let has_connection = !self.connections.is_empty();
                thread::sleep(if has_connection { RETRY_PAUSE } else { 5 * RETRY_PAUSE });
                self.refresh_map();
            }
            let is_sentry = matches!(self.role, Role::Sentry { .. });
            thread::sleep(if is_sentry { SENTRY_PAUSE } else { self.shared.options.pause });
        }
    }

    pub fn read_back(&mut self, group: u32, deadline: Instant) -> bool {
        let mut reads =
            [read_everything()].into_iter().chain(self.shared.options.collections.then(read_collections));
        reads.all(|read| {
            self.send(vec![(group, read.clone())]).is_none()
                || self.insist(group, &read, || Instant::now() < deadline)
        })
    }

    /// A group is back when it takes a write. Reads go first, because unanswered ones do not slow the check.
    fn await_recovery(&mut self, group: u32) -> bool {
        let is_running = || !self.shared.is_stopping.load(Relaxed);
        while self.insist(group, &Request::Single(Command::GetCounter), is_running) {
            let write = Request::Single(Command::Increment(self.traffic.step()));
            let is_full = |operation: &Operation| matches!(&operation.outcome, Outcome::Refused(error) if error.starts_with("OOM "));
            if self.send(vec![(group, write)]).is_none() || self.operations.last().is_some_and(is_full) {
                return true;
            }
            thread::sleep(RETRY_PAUSE);
        }
        false
    }

    fn insist(&mut self, group: u32, read: &Request, has_time: impl Fn() -> bool) -> bool {
        while has_time() {
            if self.refresh_map() && self.send(vec![(group, read.clone())]).is_none() {
                return true;
            }
            thread::sleep(RETRY_PAUSE);
        }
        false
    }

    fn refresh_map(&mut self) -> bool {
        self.maps_asked_for += 1;
        let nodes = &self.shared.options.nodes;
        let node = match self.role {
            Role::Follower | Role::Hot | Role::Sentry { .. } => {
                nodes[(self.number + self.maps_asked_for) % nodes.len()]
            }
            Role::Loyal(node) => node,
            Role::AnyKey(_) | Role::SteadyAnyKey(_) => return true,
        };
        let map = self.open(node, MAP_TIMEOUT).ok().as_mut().and_then(SlotMap::fetch);
        map.map(|map| self.map = map).is_some()
    }

    fn open(&self, node: SocketAddr, timeout: Duration) -> io::Result<Connection> {
        let source = IpAddr::from(Ipv4Addr::new(127, 0, 2, self.number as u8));
        let has_own_address = self.role == Role::Hot && node.ip() == Ipv4Addr::LOCALHOST;
        let mut connection = Connection::open(node, has_own_address.then_some(source), timeout)?;
        if let Some(password) = &self.shared.options.password
            && let Reply::Error(error) = connection.call(&["AUTH", password])?
        {
            return Err(io::Error::other(error));
        }
        Ok(connection)
    }

    fn node_for(&self, group: u32) -> Option<SocketAddr> {
        let named = self.map.node_for(&self.shared.tag(group));
        match self.role {
            Role::Follower | Role::Hot | Role::Sentry { .. } => named,
            Role::Loyal(node) => named.filter(|&named| named == node),
            Role::AnyKey(port) | Role::SteadyAnyKey(port) => Some(port),
        }
    }

    /// Like the other `send` functions, returns a group that was not answered, if there is one.
    fn send_mixed(&mut self) -> Option<u32> {
        let mut requests = Vec::<(u32, Request)>::new();
        for _ in 0..self.traffic.random.random_range(1..=16) {
            let (group, burst) = self.traffic.burst(self.shared.elapsed(), self.shared.now() / 1000);
            let fits = match requests.first() {
                Some(first) => self.node_for(group) == self.node_for(first.0),
                None => self.role == Role::Follower || self.node_for(group).is_some(),
            };
            if fits {
                requests.extend(burst.into_iter().map(|request| (group, request)));
            }
        }
        self.send(requests)
    }

    /// Takes a new group after each failure, because unknown writes that pile up in one slow the check.
    fn send_count(&mut self, slots: RangeInclusive<u16>) -> Option<u32> {
        while !slots.contains(&slot(&self.shared.tag(self.post))) {
            self.post += 1;
        }
        let write = Request::Single(Command::Increment(self.traffic.step()));
        self.send(vec![(self.post, write)]).inspect(|_| self.post += 1)
    }

    fn send_watched(&mut self) -> Option<u32> {
        let group = self.traffic.live_group(self.shared.elapsed());
        let read = Command::Get(Side::Left);
        let watch = [b"WATCH".to_vec(), read.words(&self.shared.tag(group)).remove(1)];
        // A watch belongs to a connection, so this goes on only over one that is open and stays open.
        let node = self.node_for(group).filter(|node| self.connections.contains_key(node))?;
        let is_watching = matches!(self.connections.get_mut(&node)?.call(&watch), Ok(Reply::Status(_)));
        if is_watching
            && self.send(vec![(group, Request::Single(read))]).is_none()
            && let Outcome::Answered(seen) = self.operations.last()?.outcome.clone()
        {
            let writes = self.traffic.watched_writes();
            return self.send(vec![(group, Request::Watched(seen, writes))]);
        }
        self.connections.remove(&node);
        Some(group)
    }

    /// Sends one pipeline, to the node of its first group.
    fn send(&mut self, requests: Vec<(u32, Request)>) -> Option<u32> {
        let first = requests.first()?.0;
        let Some(node) = self.node_for(first) else { return Some(first) };
        let connection = self.connections.remove(&node);
        let mut redirected =
            self.redirected.remove(&node).filter(|_| connection.is_some()).unwrap_or_default();
        let Ok(mut connection) = connection.map_or_else(|| self.open(node, self.shared.options.timeout), Ok)
        else {
            return Some(first);
        };
        let mut reply_counts = Vec::new();
        for (group, request) in &requests {
            let lines = request.lines(&self.shared.tag(*group));
            lines.iter().for_each(|line| connection.queue(line));
            reply_counts.push(lines.len());
        }
        let sent = self.shared.now();
        let mut broken = connection.flush().err();
        let (mut failed, mut moved) = (None, BTreeSet::new());
        for ((group, request), reply_count) in requests.into_iter().zip(reply_counts) {
            let outcome = match &broken {
                Some(error) => Outcome::Unknown(error.to_string()),
                None => {
                    receive(&mut connection, reply_count).unwrap_or_else(|error| match broken.insert(error) {
                        error if error.kind() == io::ErrorKind::InvalidData => {
                            Outcome::Answered(Answer::Garbled(error.to_string()))
                        }
                        error => Outcome::Unknown(error.to_string()),
                    })
                }
            };
            match &outcome {
                Outcome::Answered(answer) => self.traffic.observe(group, &request, answer),
                _ => failed = failed.or(Some(group)),
            }
            if matches!(&outcome, Outcome::Refused(error) if error.starts_with("MOVED ")) {
                moved.insert(slot(&self.shared.tag(group)));
            }
            let (client, ended) = (self.number, self.shared.now());
            self.operations.push(Operation { client, node, group, sent, ended, request, outcome });
        }
        // A node that redirects a slot again may have got it back, and is then about to close the connection.
        if broken.is_none() && redirected.is_disjoint(&moved) {
            redirected.extend(moved);
            self.redirected.insert(node, redirected);
            self.connections.insert(node, connection);
        }
        failed
    }
}

/// The outcome is the last reply. If that is an error, the first error says why.
fn receive(connection: &mut Connection, reply_count: usize) -> io::Result<Outcome> {
    let mut cause = None;
    for _ in 1..reply_count {
        if let Reply::Error(error) = connection.receive()? {
            cause.get_or_insert(error);
        }
    }
    Ok(match connection.receive()? {
        Reply::Error(error) if error.starts_with("UNKNOWN ") => Outcome::Unknown(error),
        Reply::Error(error) if error != NO_SUCH_KEY => Outcome::Refused(cause.unwrap_or(error)),
        reply => Outcome::Answered(reply.into()),
    })
}
