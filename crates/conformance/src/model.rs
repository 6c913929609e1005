use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use bytes::{Bytes, BytesMut};
use tenure_collections::testing::MemoryPages;
use tenure_collections::{Lifetime, Pages, Shape, Update};
use tenure_commands::{
    Access, Call, Entry, Events, HASH, Keyspace, Message, Messenger, Sequence, ServerCommand,
    describe_commands, is_collection, type_of,
};
use tenure_resp::{Protocol, Reply, Request};
use tenure_scripts::{Library, Run};

use crate::listened::{ALL_EVENTS, event_of};
use crate::{Answer, Server};

type Map = BTreeMap<Bytes, (u8, Option<u64>, Bytes)>;

/// The keyed commands over a plain map, with a clock that stands still unless moved. It panics if a command
/// breaks its contract with the store: doing more than its access class allows, or failing after a change.
pub struct Model {
    pub protocol: Protocol,
    pub now_ms: u64,
    pub max_value_bytes: usize,
    /// How often a call has asked whether to stop.
    pub pauses: u64,
    /// Some are forgotten before each command. Those of a deleted collection are never reaped.
    pub pages: MemoryPages,
    map: Map,
    /// To any key. It serves as every key's version.
    pub writes: u128,
    scripts: Library,
    listener: Option<Listener>,
}

#[derive(Default)]
struct Listener(RefCell<Vec<[String; 2]>>);

impl Messenger for Listener {
    fn count_listeners(&self, _: &Message) -> usize {
        0
    }

    fn deliver(&self, message: Message) {
        self.0.borrow_mut().push(event_of(&message.channel, &message.payload));
    }

    fn pass_back(&self, _: Message) {}

    fn events(&self) -> Events {
        Events::parse(ALL_EVENTS.as_bytes()).expect("it is a setting")
    }
}

impl Model {
    pub fn new(protocol: Protocol) -> Model {
        let now_ms = UNIX_EPOCH.elapsed().expect("it is after 1970").as_millis() as u64;
        Model {
            protocol,
            now_ms,
            max_value_bytes: 1 << 20,
            pauses: 0,
            pages: MemoryPages::new(Shape::TINY),
            map: Map::new(),
            writes: 0,
            scripts: Library::default(),
            listener: None,
        }
    }

    /// One that makes every keyspace event.
    pub fn listened(protocol: Protocol) -> Model {
        Model { listener: Some(Listener::default()), ..Model::new(protocol) }
    }

    /// One step of what a store does unasked (S49). False if none was due.
    pub fn tidy(&mut self, key: &str) -> bool {
        let Some((kind, deadline_ms, head)) = self.map.get_mut(key.as_bytes()) else { return false };
        if Lifetime::of(*kind, *deadline_ms, head).untidy_ms.is_none_or(|ms| ms > self.now_ms) {
            return false;
        }
        let update = loop {
            match tenure_commands::tidy(*kind, head, &self.pages, |ms| ms <= self.now_ms) {
                Some(update) => break update,
                None => assert!(self.pages.load_missed() > 0, "{key} cannot be tidied"),
            }
        };
        *head = update.head;
        self.pages.store(update.pages);
        true
    }

    pub fn encoded_reply(&mut self, command: &[impl AsRef<[u8]>]) -> BytesMut {
        self.pages.max_record_bytes = self.max_value_bytes;
        self.pages.evict_recent(|| rand::random_ratio(1, 4));
        let mut output = BytesMut::new();
        let mut reply = Reply::new(&mut output, self.protocol);
        match Call::new(Request::from_arguments(command)) {
            Err(rejection) => reply.error(rejection),
            Ok(call) if call.server_command() == Some(ServerCommand::Command) => {
                describe_commands(call.request(), &mut reply);
            }
            Ok(call) if call.server_command() == Some(ServerCommand::Script) => {
                self.scripts.answer(call.request(), &Default::default(), &mut reply);
            }
            Ok(call) if call.server_command() == Some(ServerCommand::Eval) => {
                let (eval, mut run) = (self.scripts.prepare(call, &Default::default()), Run::default());
                let mut keys = CheckedKeys::new(self, &eval.call, eval.access());
                while run.run(&eval, &mut keys, 0, || 0, &mut reply).is_err() {
                    assert_eq!(run.overrun(), None);
                }
            }
            Ok(call) => {
                let mut keys = CheckedKeys::new(self, &call, call.access());
                if call.is_light() && keys.messenger().is_none() {
                    call.execute(&mut keys, &mut reply);
                    while keys.model.pages.load_missed() > 0 {
                        reply.rewind(0);
                        call.execute(&mut keys, &mut reply);
                    }
                } else {
                    let mut sequence = Sequence::default();
                    while sequence.run_alone(&call, &mut keys, &mut reply).is_err() {}
                }
                let has_failed =
                    output[0] == b'-' && !output.starts_with(tenure_commands::WOULD_WAIT.as_bytes());
                assert!(!keys.changed || !has_failed, "{:?} failed after a change", call.request());
            }
        }
        assert!(!self.pages.has_missed(), "a command went on without a page");
        output
    }
}

impl Server for Model {
    fn ask(&mut self, command: &[impl AsRef<[u8]>]) -> Answer {
        Answer::parse(&self.encoded_reply(command)).expect("the reply is whole")
    }

    fn take_events(&mut self) -> Vec<[String; 2]> {
        self.listener.as_ref().map(|listener| listener.0.take()).unwrap_or_default()
    }
}

struct CheckedKeys<'a> {
    model: &'a mut Model,
    call: &'a Call,
    access: Access,
    changed: bool,
    has_just_stopped: bool,
}

impl<'a> CheckedKeys<'a> {
    fn new(model: &'a mut Model, call: &'a Call, access: Access) -> CheckedKeys<'a> {
        CheckedKeys { model, call, access, changed: false, has_just_stopped: false }
    }

    fn living(&self, name: &[u8]) -> Option<&(u8, Option<u64>, Bytes)> {
        self.model.map.get(name).filter(|(kind, deadline_ms, value)| {
            Lifetime::of(*kind, *deadline_ms, value).end_ms.is_none_or(|end_ms| end_ms > self.model.now_ms)
        })
    }

    fn note_write(&mut self) {
        assert!(!self.model.pages.has_missed(), "{:?} wrote after a miss", self.call.request());
        self.changed = true;
        self.model.writes += 1;
    }

    fn needs_value(&self, key: usize) -> bool {
        let is_same = |&other: &usize| self.call.key(other) == self.call.key(key);
        (0..self.call.key_count()).filter(is_same).any(|other| self.call.needs_value(other))
    }

    /// S11: a read may end a hash's fields.
    fn name_to_change(&self, key: usize) -> Bytes {
        let kind = self.model.map.get(self.call.key(key)).map(|&(kind, ..)| kind);
        let is_mapped_hash = kind.is_some_and(|kind| is_collection(kind) && type_of(kind) == HASH);
        if is_mapped_hash && self.access == Access::Read {
            self.call.key_bytes(key)
        } else {
            self.name(key, Access::Read)
        }
    }

    fn name(&self, key: usize, forbidden: Access) -> Bytes {
        assert!(key < self.call.key_count(), "{:?} used a key that it did not declare", self.call.request());
        assert_ne!(self.access, forbidden, "{:?} overstepped its access", self.call.request());
        self.call.key_bytes(key)
    }
}

impl Keyspace for CheckedKeys<'_> {
    fn now_ms(&self) -> u64 {
        self.model.now_ms
    }

    fn get(&self, key: usize) -> Option<Entry<'_>> {
        let &(kind, deadline_ms, ref value) = self.living(&self.name(key, Access::Overwrite))?;
        let is_needed = self.needs_value(key) || tenure_commands::may_have_field_deadlines(kind);
        Some(Entry { kind, deadline_ms, value: if is_needed { value } else { &[] } })
    }

    fn is_present(&self, key: usize) -> Option<bool> {
        Some(self.living(self.call.key(key)).is_some())
    }

    fn messenger(&self) -> Option<&dyn Messenger> {
        self.model.listener.as_ref().map(|listener| listener as &dyn Messenger)
    }

    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        assert!(value.len() <= self.max_value_bytes() && deadline_ms.is_none_or(|ms| ms > self.now_ms()));
        self.note_write();
        self.model.map.insert(self.name_to_change(key), (kind, deadline_ms, value));
    }

    fn pages(&self) -> &dyn Pages {
        &self.model.pages
    }

    fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
        self.put(key, kind, deadline_ms, update.head);
        self.model.pages.store(update.pages);
    }

    fn delete(&mut self, key: usize) {
        self.note_write();
        self.model.map.remove(&self.name_to_change(key));
    }

    fn version(&self, _: usize) -> u128 {
        self.model.writes
    }

    fn max_value_bytes(&self) -> usize {
        self.model.max_value_bytes
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    /// As often as a store may.
    fn must_stop(&mut self, _: usize) -> bool {
        self.model.pauses += 1;
        self.has_just_stopped = self.model.pages.load_missed() > 0 || !self.has_just_stopped;
        self.has_just_stopped
    }
}
