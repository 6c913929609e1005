//! One call's view of its operation's keys.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use tenure_collections::{Error, PageId, Pages, Shape, Update};
use tenure_resp::Reply;

use crate::events::Event;
use crate::{Entry, Keyspace, Messenger, STRING};

/// The work before the first pause, in bytes read or written. It takes about a millisecond at most.
const STEP_EFFORT: usize = 256 << 10;
/// And between later ones, which cost little.
const LATER_STEP_EFFORT: usize = 32 << 10;
/// Of finding, changing or replying with a member, besides its bytes.
const MEMBER_EFFORT: usize = 64;
/// What a command may keep about a member that it has met, besides its bytes.
const MEMBER_BYTES: usize = 24;

/// What else a call's request does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Setting {
    /// Nothing. Only such a command waits.
    Alone,
    /// It is a transaction or a script.
    Step,
    /// One that has often changed the call's first key, which is a large flat hash.
    Rewriting,
}

/// A call's events in order, each with the number of its key.
pub(crate) type Told = VecDeque<(usize, Event)>;

pub(crate) struct Scope<'a> {
    keys: &'a mut dyn Keyspace,
    /// The operation's number for the call's first key.
    first: usize,
    /// The end of a long reply, left for whoever runs the call.
    pub unwritten: Option<Unwritten>,
    pub setting: Setting,
    /// Is given the bytes held, and says whether to go on. Without it, a call that takes more than a step is cut short.
    pub pause: Option<&'a dyn Fn(usize) -> bool>,
    /// What [`Self::random`] gives. A call that is run again for a page keeps it, or it would favour loaded pages.
    pub random: Cell<Option<u64>>,
    /// `None` unless some are wanted.
    pub events: Option<&'a mut Told>,
    has_missed: Cell<bool>,
    is_counting: bool,
    effort: Cell<usize>,
    held_bytes: Cell<usize>,
}

impl<'a> Scope<'a> {
    #[inline]
    pub fn new(keys: &'a mut dyn Keyspace, first: usize) -> Scope<'a> {
        Scope {
            keys,
            first,
            unwritten: None,
            setting: Setting::Step,
            pause: None,
            random: None.into(),
            events: None,
            has_missed: false.into(),
            is_counting: true,
            effort: 0.into(),
            held_bytes: 0.into(),
        }
    }

    /// Counts work that keeps nothing. After an error the call must return, having changed nothing.
    #[inline]
    pub fn work(&self, effort: usize) -> Result<(), Error> {
        self.effort.update(|spent| spent.saturating_add(effort));
        if self.effort.get() <= STEP_EFFORT { Ok(()) } else { self.end_step() }
    }

    /// As [`Self::work`], for a member or a buffer of this length, which the call may keep or reply with.
    #[inline]
    pub fn hold(&self, bytes: usize) -> Result<(), Error> {
        self.held_bytes.update(|held| held.saturating_add(bytes).saturating_add(MEMBER_BYTES));
        self.work(bytes.saturating_add(MEMBER_EFFORT))
    }

    #[cold]
    fn end_step(&self) -> Result<(), Error> {
        if !self.pause.is_some_and(|pause| pause(self.held_bytes.get())) {
            return Err(Error::Missing);
        }
        self.effort.set(STEP_EFFORT - LATER_STEP_EFFORT);
        Ok(())
    }

    pub fn is_alone(&self) -> bool {
        self.setting == Setting::Alone
    }

    pub fn was_cut_short(&self) -> bool {
        self.effort.get() > STEP_EFFORT
    }

    pub fn random(&self) -> u64 {
        self.random.update(|random| random.or_else(|| Some(self.keys.random())));
        self.random.get().expect("it has just been set")
    }

    /// Whether it gave up for want of a page.
    pub fn has_missed(&self) -> bool {
        self.has_missed.get()
    }

    fn note_miss<T>(&self, page: Result<T, Error>) -> Result<T, Error> {
        page.inspect_err(|&error| self.has_missed.update(|had| had || error == Error::Missing))
    }

    /// For a light call, which cannot pause, and whose work its request's size bounds.
    pub fn stop_counting(&mut self) {
        self.is_counting = false;
    }

    pub fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
        self.tell_if_new(key);
        self.keys.put_collection(self.first + key, kind, deadline_ms, update);
    }

    #[inline]
    pub fn now_ms(&self) -> u64 {
        self.keys.now_ms()
    }

    #[inline]
    pub fn has_passed(&self, deadline_ms: u64) -> bool {
        self.keys.has_passed(deadline_ms)
    }

    #[inline]
    pub fn get(&self, key: usize) -> Option<Entry<'_>> {
        self.keys.get(self.first + key)
    }

    pub fn bytes(&self, key: usize) -> Bytes {
        self.keys.bytes(self.first + key)
    }

    /// The first key's value, or none, lengthened with zeros to at least `length`. It must then be put.
    pub fn edit(&mut self, length: usize) -> BytesMut {
        let mut value = self.keys.take(self.first).unwrap_or_else(|| {
            let old = self.get(0).map_or(&[][..], |entry| entry.value);
            let mut copy = BytesMut::with_capacity(length.max(old.len()));
            copy.extend_from_slice(old);
            copy
        });
        value.resize(length.max(value.len()), 0);
        value
    }

    #[inline]
    pub fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.tell_if_new(key);
        self.keys.put(self.first + key, kind, deadline_ms, value);
    }

    pub fn put_though_full(&mut self, key: usize, kind: u8, value: Bytes) {
        self.keys.put_though_full(self.first + key, kind, value);
    }

    pub fn renew(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>) {
        self.keys.renew(self.first + key, kind, deadline_ms);
    }

    pub fn delete(&mut self, key: usize) {
        self.keys.delete(self.first + key);
    }

    /// As [`Self::delete`], with an event unless the key was absent.
    pub fn delete_telling(&mut self, key: usize, event: Event) {
        if self.events.is_some() && self.keys.is_present(self.first + key) != Some(false) {
            self.tell(key, event);
        }
        self.delete(key);
    }

    /// S88. It counts as a change, so it comes after all checks.
    #[inline]
    pub fn tell(&mut self, key: usize, event: Event) {
        if let Some(events) = &mut self.events {
            events.push_back((key, event));
        }
    }

    /// Every put does this first.
    #[inline]
    pub fn tell_if_new(&mut self, key: usize) {
        if self.events.is_some() && self.keys.is_present(self.first + key) == Some(false) {
            self.tell(key, Event::NEW);
        }
    }

    pub fn messenger(&self) -> Option<&dyn Messenger> {
        self.keys.messenger()
    }

    pub fn version(&self, key: usize) -> u128 {
        self.keys.version(self.first + key)
    }

    #[inline]
    pub fn max_value_bytes(&self) -> usize {
        self.keys.max_value_bytes()
    }

    /// Ends the reply with the string of each of the first `count` keys.
    pub fn write_strings_later(&mut self, count: usize) {
        self.unwritten = Some(Unwritten(self.first..self.first + count));
    }
}

impl Pages for Scope<'_> {
    #[inline]
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        self.note_miss(self.keys.pages().page(id))
    }

    fn share(&self, id: PageId) -> Result<Bytes, Error> {
        self.note_miss(self.keys.pages().share(id))
    }

    fn wait(&self) -> Result<(), Error> {
        if self.was_cut_short() {
            return Err(Error::Missing);
        }
        self.end_step().inspect(|()| self.has_missed.set(false))
    }

    fn max_record_bytes(&self) -> usize {
        self.max_value_bytes()
    }

    fn new_collection(&self) -> Option<u64> {
        self.keys.pages().new_collection()
    }

    #[inline]
    fn work(&self, bytes: usize) -> Result<(), Error> {
        if self.is_counting { self.hold(bytes) } else { Ok(()) }
    }

    fn search(&self, pages: usize) -> Result<(), Error> {
        if self.is_counting { self.work(pages * MEMBER_EFFORT) } else { Ok(()) }
    }

    fn shape(&self) -> &Shape {
        self.keys.pages().shape()
    }

    fn is_short_of_room(&self) -> bool {
        self.keys.pages().is_short_of_room()
    }
}

/// The strings that end a reply, by the operation's numbers for their keys. They can be written one at a time.
pub(crate) struct Unwritten(Range<usize>);

impl Unwritten {
    /// False if there was none left.
    pub fn write_next(&mut self, keys: &dyn Keyspace, reply: &mut Reply<'_>) -> bool {
        self.0.next().map(|key| reply.bulk_or_null(string(keys.get(key)))).is_some()
    }
}

/// As `MGET` sees a key.
pub(crate) fn string(entry: Option<Entry<'_>>) -> Option<&[u8]> {
    entry.filter(|entry| entry.kind == STRING).map(|entry| entry.value)
}
