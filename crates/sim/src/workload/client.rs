//! A cluster client: it pipelines, follows redirections, gives up after a while, and records everything.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::try_join;
use tenure_host::{Stream, sleep, timeout};
use tenure_resp::{ReplyParser, Value, key_slot, write_request};

use super::action::Effects;
use super::history::Operation;
use super::{Action, Workload};

/// Errors that promise that nothing was applied, and that a healthy store may give.
const REFUSALS: [&str; 5] = ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "OOM", "EXECABORT"];
/// Takes the place of the first two between a `WATCH` and its `EXEC`.
const WATCH_REFUSAL: &str = "ERR the watched slot is out of reach";
/// Sent only to see that they do no harm.
const UNCHECKED: [&str; 5] = ["DBSIZE", "SCAN 0 COUNT 50", "INFO", "CLUSTER SHARDS", "CLUSTER NODES"];
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct Habits {
    pub patience: Duration,
    pub longest_pipeline: u64,
    pub pause: Duration,
    pub reads_percent: usize,
    /// Keeps asking a node that has gone quiet, as a client with an old map would. It finds stale answers.
    pub stubborn: bool,
    /// Uses the port that serves any key.
    pub any_key: bool,
    /// Uses that port at this address only.
    pub gateway: Option<String>,
    /// Answers `MOVED` by fetching a slot map, and goes where that says.
    pub trusts_only_maps: bool,
    /// Fetches each slot map from the next node, and not from any.
    pub asks_in_turn: bool,
}

impl Default for Habits {
    fn default() -> Habits {
        Habits {
            patience: Duration::from_millis(1000),
            longest_pipeline: 1,
            pause: Duration::ZERO,
            reads_percent: 0,
            stubborn: false,
            any_key: false,
            gateway: None,
            trusts_only_maps: false,
            asks_in_turn: false,
        }
    }
}

struct Connection {
    id: u64,
    stream: Stream,
    input: BytesMut,
    parser: ReplyParser,
    /// The keys that have been refused here. No node can know that the client has seen that.
    refused_keys: BTreeSet<Vec<u8>>,
}

pub struct Client {
    workload: Rc<Workload>,
    habits: Habits,
    /// The newest belief first.
    pub(super) map: Vec<(RangeInclusive<u16>, String)>,
    turn: Option<usize>,
    connections: BTreeMap<String, Connection>,
    is_watching: bool,
    pub last_failure: String,
}

impl Client {
    pub const PORT: &str = ":7000";
    pub const GATEWAY_PORT: &str = ":6379";
    pub const ANY_KEY_PORT: &str = ":7001";

    pub fn new(workload: Rc<Workload>, habits: Habits) -> Client {
        Client {
            turn: habits.asks_in_turn.then(|| workload.world.dice.below(1 << 16)),
            workload,
            habits,
            map: Vec::new(),
            connections: BTreeMap::new(),
            is_watching: false,
            last_failure: String::new(),
        }
    }

    /// Sends one pipeline of random actions on the groups that `choose` names, and pauses.
    pub async fn act(&mut self, choose: impl Fn() -> usize) {
        let workload = self.workload.clone();
        let (dice, first) = (&workload.world.dice, choose());
        let address = self.route(first);
        if dice.one_in(25) {
            self.watch_and_write(&address, first).await;
        } else {
            let others = (1..dice.magnitude(1..=self.habits.longest_pipeline)).map(|_| choose());
            let groups: Vec<usize> =
                others.filter(|&group| self.route(group) == address).chain([first]).collect();
            let actions: Vec<Action> = groups
                .into_iter()
                .map(|group| workload.random_action(group, self.habits.reads_percent))
                .collect();
            self.perform(&address, &actions).await;
        }
        if dice.one_in(100) {
            let words = dice.pick(&UNCHECKED).split(' ').map(Into::into).collect();
            self.exchange(&address, vec![words]).await;
        }
        if dice.one_in(100) && !self.habits.stubborn {
            self.fetch_map().await;
        }
        sleep(self.habits.pause.mul_f64(dice.between(0..=200) as f64 / 100.0)).await;
    }

    /// One attempt. True if it took effect.
    pub async fn attempt(&mut self, action: Action) -> bool {
        // A guess could take turns with the fetches so that every fetch went to the one node that is out of reach.
        if self.habits.trusts_only_maps && self.map.is_empty() {
            self.fetch_map().await;
        }
        let address = self.route(action.group);
        self.perform(&address, &[action]).await.iter().any(|reply| !matches!(reply, Value::Error(_)))
    }

    /// Repeats an action until it succeeds, which must be by `deadline`.
    pub async fn insist(&mut self, deadline: Duration, action: impl Fn() -> Action) -> Result<(), String> {
        loop {
            let done = self.attempt(action()).await;
            if self.workload.world.now() > deadline {
                return Err(format!("{}; last failure: {}", action().describe(None), self.last_failure));
            } else if done {
                return Ok(());
            }
        }
    }

    async fn watch_and_write(&mut self, address: &str, index: usize) {
        let workload = self.workload.clone();
        let group = &workload.groups[index];
        let watch =
            [b"WATCH".to_vec()].into_iter().chain((0..group.cells).map(|cell| group.key(cell))).collect();
        let read = workload.read_all(index);
        self.is_watching = matches!(self.exchange(address, vec![watch]).await[..], [Value::Status(_)]);
        if self.is_watching
            && let [reply] = &self.perform(address, std::slice::from_ref(&read)).await[..]
            && let Ok(Some(seen)) = read.effects(group, Some(reply))
        {
            sleep(workload.world.dice.millis(1..=30)).await;
            self.perform(address, &[workload.guarded_write(index, seen)]).await;
        } else {
            self.connections.remove(address);
        }
        self.is_watching = false;
    }

    fn route(&mut self, group: usize) -> String {
        let slot = key_slot(&self.workload.groups[group].key(0));
        if !self.map.iter().any(|(slots, _)| slots.contains(&slot)) {
            let port = if self.habits.any_key { Client::ANY_KEY_PORT } else { Client::PORT };
            let gateways = Some(self.workload.gateways.borrow().clone())
                .filter(|all| self.habits.any_key && !all.is_empty());
            let gateway =
                self.habits.gateway.clone().or(gateways.map(|all| self.workload.world.dice.pick(&all)));
            let address = gateway.unwrap_or_else(|| self.any_address().replace(Client::PORT, port));
            self.map.push((0..=u16::MAX, address));
        }
        self.map.iter().find(|(slots, _)| slots.contains(&slot)).expect("just added").1.clone()
    }

    fn any_address(&mut self) -> String {
        let addresses = self.workload.addresses.borrow();
        let Some(turn) = &mut self.turn else { return self.workload.world.dice.pick(&addresses) };
        *turn += 1;
        addresses[*turn % addresses.len()].clone()
    }

    pub async fn fetch_map(&mut self) {
        let entry = |range: &Value| {
            let [Value::Integer(first), Value::Integer(last), Value::Array(node), ..] = range.as_array()?
            else {
                return None;
            };
            Some((
                *first as u16..=*last as u16,
                format!("{}:{}", node.first()?.as_text()?, node.get(1)?.as_integer()?),
            ))
        };
        self.map.clear();
        if self.habits.any_key {
            return;
        }
        let address = self.any_address();
        if let [Value::Array(ranges)] =
            &self.exchange(&address, vec![vec!["CLUSTER".into(), "SLOTS".into()]]).await[..]
        {
            self.map = ranges.iter().filter_map(entry).collect();
        }
    }

    /// Returns the last reply of each action that was answered.
    async fn perform(&mut self, address: &str, actions: &[Action]) -> Vec<Value> {
        let workload = self.workload.clone();
        let (world, connection, called) =
            (&workload.world, self.connection(address).id, workload.world.now());
        let requests: Vec<_> = actions.iter().map(Action::requests).collect();
        let mut refused_keys = std::mem::take(&mut self.connection(address).refused_keys);
        let (replies, error) = self.timed_exchange(address, requests.concat()).await;
        let (mut replies, mut answers, mut refused) = (replies.into_iter(), Vec::new(), false);
        for (action, requests) in actions.iter().zip(requests) {
            let own: Vec<_> = replies.by_ref().take(requests.len()).collect();
            for (reply, _) in &own {
                refused |= self.heed(action, reply);
            }
            let last = own.into_iter().nth(requests.len() - 1);
            workload.record_attempt(
                action,
                connection,
                called,
                last.as_ref().map(|(reply, at)| (reply, *at)),
            );
            let reply = last.map(|(reply, _)| reply).filter(|reply| !is_unknown(reply));
            let text = action.describe(reply.as_ref());
            let group = &workload.groups[action.group];
            let mut keys = (0..group.cells)
                .map(|cell| group.key(cell))
                .filter(|key| requests.iter().any(|words| words.contains(key)));
            match &reply {
                Some(Value::Error(error))
                    if error.starts_with(b"MOVED") || error.starts_with(b"TRYAGAIN") =>
                {
                    refused_keys.extend(keys);
                }
                Some(_) if keys.any(|key| refused_keys.contains(&key)) => {
                    world.fail(format_args!("a request overtook a refused one: {text}"));
                }
                _ => {}
            }
            world.note(format_args!("#{connection} {address} since {:.6}: {text}", called.as_secs_f64()));
            answers.extend(reply);
        }
        // A gateway serves what is sent after its refusal has come.
        if let Some(open) =
            self.connections.get_mut(address).filter(|_| !address.ends_with(Client::GATEWAY_PORT))
        {
            open.refused_keys = refused_keys;
        }
        if refused || error.is_some() {
            sleep(RETRY_PAUSE).await;
            if !self.habits.stubborn || error.is_some_and(|kind| kind != ErrorKind::TimedOut) {
                self.fetch_map().await;
            }
        }
        answers
    }

    /// Learns from an error. True if it calls for a pause.
    fn heed(&mut self, action: &Action, reply: &Value) -> bool {
        let Value::Error(message) = reply else { return false };
        self.last_failure = String::from_utf8_lossy(message).into_owned();
        let words: Vec<&str> = self.last_failure.split(' ').collect();
        if self.is_watching && ["MOVED", "TRYAGAIN"].contains(&words[0]) {
            let text = action.describe(Some(reply));
            self.workload.world.fail(format_args!("a watching client was invited to resend: {text}"));
        }
        if let Some((slot, address)) = redirection(&self.last_failure) {
            self.map.insert(0, (slot..=slot, address.to_owned()));
            return self.habits.trusts_only_maps || self.workload.world.dice.one_in(8);
        }
        let is_watch_refusal = self.is_watching && self.last_failure.starts_with(WATCH_REFUSAL);
        if !is_refusal(&self.last_failure)
            && !is_watch_refusal
            && !is_unknown(reply)
            && !self.workload.damaged.get()
        {
            self.workload
                .world
                .fail(format_args!("an error with no cause: {}", action.describe(Some(reply))));
        }
        true
    }

    fn connection(&mut self, address: &str) -> &mut Connection {
        self.connections.entry(address.to_owned()).or_insert_with(|| Connection {
            id: self.workload.fresh_token(),
            stream: Stream::connect(address).expect("a client's address is well formed"),
            input: BytesMut::new(),
            parser: ReplyParser::default(),
            refused_keys: BTreeSet::new(),
        })
    }

    pub async fn exchange(&mut self, address: &str, requests: Vec<Vec<Vec<u8>>>) -> Vec<Value> {
        self.timed_exchange(address, requests).await.0.into_iter().map(|(reply, _)| reply).collect()
    }

    async fn timed_exchange(
        &mut self,
        address: &str,
        requests: Vec<Vec<Vec<u8>>>,
    ) -> (Vec<(Value, Duration)>, Option<ErrorKind>) {
        let (world, patience) = (self.workload.world.clone(), self.habits.patience);
        let Connection { stream, input, parser, .. } = self.connection(address);
        let (mut output, mut replies) = (BytesMut::new(), Vec::new());
        requests.iter().for_each(|words| write_request(&mut output, words));
        let receive = async {
            while replies.len() < requests.len() {
                match parser.parse(input) {
                    Ok(Some(reply)) => replies.push((reply, world.now())),
                    Ok(None) => {
                        input.reserve(4096);
                        stream.read(input).await?;
                    }
                    Err(error) => {
                        world.fail(error);
                        return Err(io::Error::other(error));
                    }
                }
            }
            Ok(())
        };
        let error = match timeout(patience, try_join(stream.write_all(&output), receive)).await {
            Some(outcome) => outcome.err().map(|error| error.kind()),
            None => Some(ErrorKind::TimedOut),
        };
        if let Some(error) = error {
            self.last_failure = format!("{address}: {error}");
            self.connections.remove(address);
        }
        (replies, error)
    }
}

impl Workload {
    /// `last` is the reply to the action's last request, and when it came.
    pub(super) fn record_attempt(
        &self,
        action: &Action,
        connection: u64,
        called: Duration,
        last: Option<(&Value, Duration)>,
    ) {
        let ended = last.filter(|(reply, _)| has_ended(reply)).map(|(_, at)| at);
        let (reply, returned) = last.filter(|(reply, _)| !is_unknown(reply)).unzip();
        match action.effects(&self.groups[action.group], reply) {
            Ok(Some(Effects { steps, revealed })) => {
                let text = action.describe(reply);
                self.record(
                    action.group,
                    Operation { text, steps, revealed, connection, called, returned, ended },
                );
            }
            Ok(None) => {}
            Err(problem) => self.world.fail(problem),
        }
    }
}

pub(super) fn redirection(error: &str) -> Option<(u16, &str)> {
    let (slot, address) = error.strip_prefix("MOVED ")?.split_once(' ')?;
    Some((slot.parse().ok()?, address))
}

pub(super) fn is_refusal(error: &str) -> bool {
    error.split(' ').next().is_some_and(|code| REFUSALS.contains(&code))
}

fn has_ended(reply: &Value) -> bool {
    is_unknown(reply) && matches!(reply, Value::Error(error) if error.ends_with(b"will not be later"))
}

/// Unless it [`has_ended`], such a reply says no more than a lost connection would.
pub(super) fn is_unknown(reply: &Value) -> bool {
    matches!(reply, Value::Error(error) if error.starts_with(b"UNKNOWN "))
}
