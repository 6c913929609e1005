//! An open load: requests come due at random, whether or not earlier ones have been answered.
//!
//! Each caller is a multiplexing cluster client, with one connection to each node. Every attempt goes in the history.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::select;
use tenure_host::{Signal, Stream, sleep, spawn};
use tenure_resp::{ReplyParser, SLOT_COUNT, Value, key_slot, write_request};

use super::client::{RETRY_PAUSE, is_refusal, is_unknown, redirection};
use super::{Action, Client, Habits, Workload};

/// An answer that takes longer is late.
pub const PROMPT: Duration = Duration::from_millis(100);
/// A caller sends what has come due this often.
const TICK: Duration = Duration::from_micros(500);
const MAP_PATIENCE: Duration = Duration::from_millis(100);
/// The key of rank `r` has the weight `1 / (r + FLATTENING)`. Plain Zipf on so few keys would give the first a tenth of all
/// requests. This gives it about a hundredth, which is a sixth of a node's share in a fleet of sixteen.
const FLATTENING: f64 = 12.0;
/// Of no group, and left out of the history: no search for an order would end, with thousands of requests in flight.
const HOT_KEY: &[u8] = b"hot";

#[derive(Clone, Copy)]
pub struct Manners {
    pub writes_percent: usize,
    /// A connection is closed when a request has waited this long on it. All its requests are then tried again.
    pub patience: Duration,
    /// A request fails if no attempt that began within this long is answered.
    pub persistence: Duration,
}

/// How a request ended.
#[derive(Clone, Copy)]
pub struct Fate {
    pub due: Duration,
    pub waited: Duration,
    pub is_answered: bool,
}

pub struct Crowd {
    workload: Rc<Workload>,
    manners: Manners,
    /// For each group that it uses: the sum of the weights up to its own.
    popularity: Vec<f64>,
    /// Of each caller.
    pub requests_per_second: Cell<f64>,
    /// Of those, the share that is for [`HOT_KEY`].
    pub hot_share: Cell<f64>,
    pub unfinished: Cell<usize>,
    pub fates: RefCell<Vec<Fate>>,
}

#[derive(Clone, Copy)]
struct Request {
    due: Duration,
    /// `None` for [`HOT_KEY`].
    group: Option<usize>,
    is_write: bool,
}

struct Attempt {
    request: Request,
    action: Option<Action>,
    called: Duration,
}

#[derive(Default)]
struct Connection {
    output: RefCell<BytesMut>,
    filled: Signal,
    awaited: RefCell<VecDeque<Attempt>>,
}

struct Caller {
    crowd: Rc<Crowd>,
    /// By slot.
    owners: RefCell<Vec<Rc<str>>>,
    doubts_its_map: Cell<bool>,
    connections: RefCell<BTreeMap<Rc<str>, Rc<Connection>>>,
}

impl Crowd {
    /// It uses the first cell of the first `groups`.
    pub fn new(workload: Rc<Workload>, groups: usize, manners: Manners) -> Rc<Crowd> {
        let add = |sum: &mut f64, rank| {
            *sum += 1.0 / (rank as f64 + FLATTENING);
            Some(*sum)
        };
        let (popularity, (requests_per_second, hot_share, unfinished, fates)) =
            ((0..groups).scan(0.0, add).collect(), Default::default());
        Rc::new(Crowd { workload, manners, popularity, requests_per_second, hot_share, unfinished, fates })
    }

    /// Is one caller, for ever.
    pub async fn call(self: Rc<Self>) {
        let (world, any) = (&self.workload.world, Rc::from(&*self.workload.addresses.borrow()[0]));
        let caller = Rc::new(Caller {
            crowd: self.clone(),
            owners: RefCell::new(vec![any; SLOT_COUNT.into()]),
            doubts_its_map: Cell::new(true),
            connections: RefCell::default(),
        });
        spawn(caller.clone().keep_the_map());
        // In mean gaps, so that it follows a rate that changes.
        let mut until_next = 0.0;
        loop {
            let since = world.now();
            sleep(TICK).await;
            until_next -= (world.now() - since).as_secs_f64() * self.requests_per_second.get();
            while until_next < 0.0 {
                until_next -= world.dice.fraction().ln();
                let among_all = (world.dice.fraction() - self.hot_share.get()) / (1.0 - self.hot_share.get());
                let weight = among_all * self.popularity[self.popularity.len() - 1];
                let group = (weight >= 0.0).then(|| self.popularity.partition_point(|&sum| sum < weight));
                let is_write = world.dice.below(100) < self.manners.writes_percent;
                self.unfinished.update(|count| count + 1);
                caller.send(Request { due: world.now(), group, is_write });
            }
        }
    }

    fn slot_of(&self, group: Option<usize>) -> u16 {
        group.map_or_else(|| key_slot(HOT_KEY), |group| key_slot(&self.workload.groups[group].key(0)))
    }

    fn finish(&self, Request { due, group, is_write }: Request, is_answered: bool) {
        let (world, waited) = (&self.workload.world, self.workload.world.now() - due);
        if waited > PROMPT {
            let slot = self.slot_of(group);
            world.note(format_args!(
                "LATE: {waited:.1?}, slot {slot}, write {is_write}, answered {is_answered}"
            ));
        }
        self.unfinished.update(|count| count - 1);
        self.fates.borrow_mut().push(Fate { due, waited, is_answered });
    }
}

impl Caller {
    async fn keep_the_map(self: Rc<Self>) {
        let habits = Habits { patience: MAP_PATIENCE, asks_in_turn: true, ..Habits::default() };
        let mut client = Client::new(self.crowd.workload.clone(), habits);
        loop {
            if self.doubts_its_map.take() {
                client.fetch_map().await;
                self.doubts_its_map.update(|doubts| doubts || client.map.is_empty());
                for (slots, address) in &client.map {
                    let slots = usize::from(*slots.start())..=usize::from(*slots.end());
                    self.owners.borrow_mut()[slots].fill(address.as_str().into());
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn send(self: &Rc<Self>, request: Request) {
        let (workload, Request { due, group, is_write }) = (&self.crowd.workload, request);
        let called = workload.world.now();
        if called - due > self.crowd.manners.persistence {
            return self.crowd.finish(request, false);
        }
        let address = self.owners.borrow()[usize::from(self.crowd.slot_of(group))].clone();
        let connections = &mut *self.connections.borrow_mut();
        let connection = connections.entry(address).or_insert_with_key(|address| {
            let connection = Rc::<Connection>::default();
            spawn(self.clone().converse(address.clone(), connection.clone()));
            connection
        });
        let action =
            group.map(|group| if is_write { workload.write(group, 0) } else { workload.read(group, 0) });
        let output = &mut connection.output.borrow_mut();
        match &action {
            Some(action) => action.requests().iter().for_each(|words| write_request(output, words)),
            None if is_write => write_request(output, &[b"SET", HOT_KEY, &due.as_nanos().to_le_bytes()]),
            None => write_request(output, &[b"GET", HOT_KEY]),
        }
        connection.awaited.borrow_mut().push_back(Attempt { request, action, called });
        connection.filled.notify();
    }

    fn send_later(self: &Rc<Self>, request: Request) {
        self.doubts_its_map.set(true);
        let caller = self.clone();
        spawn(async move {
            sleep(RETRY_PAUSE).await;
            caller.send(request);
        });
    }

    /// Until the connection breaks or a request times out.
    async fn converse(self: Rc<Self>, address: Rc<str>, connection: Rc<Connection>) {
        let (workload, patience) = (&self.crowd.workload, self.crowd.manners.patience);
        let (world, id) = (&workload.world, workload.fresh_token());
        let stream = Stream::connect(&address).expect("a node's address is well formed");
        let send = async {
            while stream.write_all(&connection.output.take()).await.is_ok() {
                connection.filled.until(|| !connection.output.borrow().is_empty()).await;
            }
        };
        let receive = async {
            let (mut input, mut parser) = (BytesMut::new(), ReplyParser::default());
            loop {
                match parser.parse(&mut input) {
                    Ok(Some(reply)) => {
                        let attempt = connection.awaited.borrow_mut().pop_front();
                        self.conclude(id, attempt.expect("a reply has a request"), Some(reply));
                    }
                    Ok(None) => {
                        input.reserve(4096);
                        let Ok(_) = stream.read(&mut input).await else { return };
                    }
                    Err(error) => return world.fail(error),
                }
            }
        };
        let waited = || connection.awaited.borrow().front().map(|oldest| world.now() - oldest.called);
        let time_out = async {
            while let Some(left) = patience.checked_sub(waited().unwrap_or_default()) {
                sleep(left).await;
            }
        };
        select(select(pin!(receive), pin!(send)), pin!(time_out)).await;
        self.connections.borrow_mut().remove(&address);
        connection.awaited.take().into_iter().for_each(|attempt| self.conclude(id, attempt, None));
    }

    fn conclude(self: &Rc<Self>, connection: u64, attempt: Attempt, reply: Option<Value>) {
        let (workload, Attempt { request, action, called }) = (&self.crowd.workload, attempt);
        if let Some(action) = &action {
            workload.record_attempt(
                action,
                connection,
                called,
                reply.as_ref().map(|it| (it, workload.world.now())),
            );
        }
        match &reply {
            None => self.send_later(request),
            Some(reply @ Value::Error(message)) => {
                let message = String::from_utf8_lossy(message);
                if let Some((slot, address)) = redirection(&message) {
                    self.owners.borrow_mut()[usize::from(slot)] = address.into();
                    self.doubts_its_map.set(true);
                    self.send(request);
                } else if is_refusal(&message) || is_unknown(reply) {
                    self.send_later(request);
                } else {
                    let exchange = action.map_or(message.into_owned(), |action| action.describe(Some(reply)));
                    workload.world.fail(format_args!("an error with no cause: {exchange}"));
                }
            }
            Some(_) => self.crowd.finish(request, true),
        }
    }
}
