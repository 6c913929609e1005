//! A call that takes more than a step.
//!
//! Handlers are plain functions that [count their work](Scope::work). One that counts too much is cut short, and
//! begins again here, on a machine stack of its own, from which it can pause. It borrows nothing meanwhile: it has
//! its own handles on its keys' values and pages, and its own reply. Its changes are made when it has ended, so it may be
//! dropped at any pause. A handler that counts its work must therefore not read a key after it has changed one.

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use elsa::FrozenMap;
use tenure_collections::{Error, PageId, Pages, Shape, Update};
use tenure_resp::{Protocol, Reply};

use crate::scope::{Setting, Told};
use crate::sequence::wants_events;
use crate::{Call, Entry, Keyspace, Scope};

/// Pages that stay untouched cost nothing.
const STACK_BYTES: usize = 1 << 20;
const COPIED_AT_ONCE: usize = 1 << 20;

/// A kind, a deadline and a value, or `None` for an absent key.
type State = Option<(u8, Option<u64>, Bytes)>;

enum Answer {
    /// Ends the call.
    Stop,
    Number(u64),
    Version(u128),
    Page(Result<Bytes, Error>),
}

impl Answer {
    fn number(self) -> Option<u64> {
        if let Answer::Number(number) = self { Some(number) } else { None }
    }
}

enum Change {
    Put(u8, Option<u64>, Bytes),
    PutCollection(u8, Option<u64>, Update),
    Delete,
}

enum Question {
    /// May it go on, holding this many bytes?
    Pause(usize),
    Now,
    HasPassed(u64),
    Version(usize),
    Page(PageId),
    NewCollection,
}

struct Ended {
    reply: BytesMut,
    changes: Vec<(usize, Change)>,
    events: Told,
}

pub(crate) struct Lengthy {
    handler: Coroutine<Answer, Question, Ended>,
    /// Of the pages that were copied for it. The keyspace counts the others.
    copied_bytes: usize,
    /// Once the handler has ended.
    unwritten: BytesMut,
}

impl Lengthy {
    pub fn begin(
        call: &Call,
        keys: &impl Keyspace,
        first: usize,
        protocol: Protocol,
        setting: Setting,
        random: u64,
    ) -> io::Result<Lengthy> {
        // A value that is named many times is copied once at most.
        let mut by_name = BTreeMap::new();
        let state = |key| keys.get(key).map(|entry| (entry.kind, entry.deadline_ms, keys.bytes(key)));
        let states = (0..call.key_count())
            .map(|key| by_name.entry(call.key(key)).or_insert_with(|| state(first + key)).clone())
            .collect();
        let (call, max_value_bytes, shape, is_short_of_room) =
            (call.clone(), keys.max_value_bytes(), *keys.pages().shape(), keys.pages().is_short_of_room());
        let mut events = wants_events(keys).then(Told::new);
        let handler = Coroutine::with_stack(DefaultStack::new(STACK_BYTES)?, move |yielder, _| {
            let (pages, changes) = Default::default();
            let mut keys = Detached {
                yielder,
                states,
                pages,
                changes,
                max_value_bytes,
                shape,
                is_short_of_room,
                random,
            };
            let (mut reply, pause) =
                (BytesMut::new(), |bytes| yielder.suspend(Question::Pause(bytes)).number().is_some());
            let mut scope = Scope::new(&mut keys, 0);
            scope.pause = Some(&pause);
            scope.setting = setting;
            scope.events = events.as_mut();
            call.execute_in(&mut scope, &mut Reply::new(&mut reply, protocol));
            Ended { reply, changes: keys.changes, events: events.unwrap_or_default() }
        });
        Ok(Lengthy { handler, copied_bytes: 0, unwritten: BytesMut::new() })
    }

    /// Returns the bytes that it holds, or `None` once its changes are made and its reply is written.
    pub fn step(
        &mut self,
        keys: &mut impl Keyspace,
        first: usize,
        events: &mut Told,
        reply: &mut Reply<'_>,
    ) -> Option<usize> {
        let mut answer = Answer::Number(0);
        while !self.handler.done() {
            answer = match self.handler.resume(answer) {
                CoroutineResult::Yield(Question::Pause(held_bytes)) => {
                    return Some(held_bytes.saturating_add(self.copied_bytes));
                }
                CoroutineResult::Yield(Question::Now) => Answer::Number(keys.now_ms()),
                CoroutineResult::Yield(Question::HasPassed(ms)) => Answer::Number(keys.has_passed(ms).into()),
                CoroutineResult::Yield(Question::Version(key)) => Answer::Version(keys.version(first + key)),
                CoroutineResult::Yield(Question::Page(id)) => {
                    let page = keys.pages().share(id);
                    self.copied_bytes +=
                        page.as_ref().ok().filter(|page| page.is_unique()).map_or(0, Bytes::len);
                    Answer::Page(page)
                }
                CoroutineResult::Yield(Question::NewCollection) => {
                    keys.pages().new_collection().map_or(Answer::Stop, Answer::Number)
                }
                CoroutineResult::Return(ended) => {
                    self.unwritten = ended.reply;
                    let keys = &mut Scope::new(keys, first);
                    *events = ended.events;
                    for (key, change) in ended.changes {
                        match change {
                            Change::Put(kind, deadline_ms, value) => keys.put(key, kind, deadline_ms, value),
                            Change::PutCollection(kind, deadline_ms, update) => {
                                keys.put_collection(key, kind, deadline_ms, update)
                            }
                            Change::Delete => keys.delete(key),
                        }
                    }
                    break;
                }
            }
        }
        let length = self.unwritten.len().min(COPIED_AT_ONCE);
        reply.raw(&self.unwritten[..length]);
        self.unwritten.advance(length);
        (!self.unwritten.is_empty()).then_some(self.unwritten.len())
    }
}

/// A release build cannot unwind the handler's frames, so it is made to return.
impl Drop for Lengthy {
    fn drop(&mut self) {
        while !self.handler.done() {
            self.handler.resume(Answer::Stop);
        }
    }
}

struct Detached<'a> {
    yielder: &'a Yielder<Answer, Question>,
    states: Vec<State>,
    /// Those that it has read, which it may still borrow.
    pages: FrozenMap<PageId, Box<Bytes>>,
    changes: Vec<(usize, Change)>,
    max_value_bytes: usize,
    shape: Shape,
    is_short_of_room: bool,
    random: u64,
}

impl Detached<'_> {
    fn state(&self, key: usize) -> &State {
        assert!(self.changes.is_empty(), "a handler read a key after it had changed one");
        &self.states[key]
    }

    fn held(&self, id: PageId) -> Result<&Bytes, Error> {
        if let Some(page) = self.pages.get(&id) {
            return Ok(page);
        }
        let Answer::Page(page) = self.yielder.suspend(Question::Page(id)) else { return Err(Error::Missing) };
        Ok(self.pages.insert(id, Box::new(page?)))
    }
}

impl Pages for Detached<'_> {
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        self.held(id).map(|page| &page[..])
    }

    fn share(&self, id: PageId) -> Result<Bytes, Error> {
        self.held(id).cloned()
    }

    fn max_record_bytes(&self) -> usize {
        self.max_value_bytes
    }

    fn new_collection(&self) -> Option<u64> {
        self.yielder.suspend(Question::NewCollection).number()
    }

    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn is_short_of_room(&self) -> bool {
        self.is_short_of_room
    }
}

impl Keyspace for Detached<'_> {
    fn now_ms(&self) -> u64 {
        self.yielder.suspend(Question::Now).number().unwrap_or(0)
    }

    fn has_passed(&self, deadline_ms: u64) -> bool {
        self.yielder.suspend(Question::HasPassed(deadline_ms)).number() == Some(1)
    }

    fn get(&self, key: usize) -> Option<Entry<'_>> {
        self.state(key).as_ref().map(|&(kind, deadline_ms, ref value)| Entry { kind, deadline_ms, value })
    }

    /// As the call began. A handler that counts its work changes each key once.
    fn is_present(&self, key: usize) -> Option<bool> {
        Some(self.states[key].is_some())
    }

    fn bytes(&self, key: usize) -> Bytes {
        self.state(key).as_ref().expect("the key is present").2.clone()
    }

    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.changes.push((key, Change::Put(kind, deadline_ms, value)));
    }

    fn pages(&self) -> &dyn Pages {
        self
    }

    fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
        self.changes.push((key, Change::PutCollection(kind, deadline_ms, update)));
    }

    fn delete(&mut self, key: usize) {
        self.changes.push((key, Change::Delete));
    }

    fn version(&self, key: usize) -> u128 {
        if let Answer::Version(version) = self.yielder.suspend(Question::Version(key)) { version } else { 0 }
    }

    fn max_value_bytes(&self) -> usize {
        self.max_value_bytes
    }

    fn random(&self) -> u64 {
        self.random
    }
}
