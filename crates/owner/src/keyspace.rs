//! The store's keys and pages, as commands see them.

use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tenure_collections::{Pages, Update};
use tenure_commands::{Entry, Keyspace, Message, Messenger, may_have_field_deadlines};
use tenure_host::hooks;
use tenure_store::Keys;

use crate::counting::Counter;
use crate::listening::Boards;

pub fn seed() -> u64 {
    tenure_host::random() as u64
}

pub struct StoreKeys<'a, 'b> {
    pub keys: &'a mut Keys<'b>,
    pub max_value_bytes: usize,
    pub boards: &'a Boards,
    pub counter: Rc<dyn Counter>,
}

impl Keyspace for StoreKeys<'_, '_> {
    fn now_ms(&self) -> u64 {
        self.keys.now_ms()
    }

    fn next_us(&self) -> u64 {
        self.keys.next_us()
    }

    fn has_passed(&self, deadline_ms: u64) -> bool {
        self.keys.has_passed(deadline_ms)
    }

    fn get(&self, key: usize) -> Option<Entry<'_>> {
        let entry = self.keys.get(key)?;
        Some(Entry { kind: entry.kind, deadline_ms: entry.deadline_ms, value: entry.value })
    }

    fn is_present(&self, key: usize) -> Option<bool> {
        self.keys.is_present(key)
    }

    fn bytes(&self, key: usize) -> Bytes {
        self.keys.bytes(key)
    }

    fn take(&mut self, key: usize) -> Option<BytesMut> {
        self.keys.take(key)
    }

    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.keys.put(key, kind, deadline_ms, value);
    }

    fn put_though_full(&mut self, key: usize, kind: u8, value: Bytes) {
        self.keys.shrink(key, kind, None, value);
    }

    fn renew(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>) {
        self.keys.renew(key, kind, deadline_ms);
    }

    fn pages(&self) -> &dyn Pages {
        self.keys
    }

    fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
        if hooks::sabotaged("S11.field") && may_have_field_deadlines(kind) && update.only_removes {
            return;
        }
        self.keys.put_collection(key, kind, deadline_ms, update);
    }

    fn delete(&mut self, key: usize) {
        self.keys.delete(key);
    }

    fn version(&self, key: usize) -> u128 {
        self.keys.load_version(key)
    }

    fn max_value_bytes(&self) -> usize {
        self.max_value_bytes
    }

    fn random(&self) -> u64 {
        self.keys.random()
    }

    fn reach(&mut self, name: &[u8]) -> Option<usize> {
        self.keys.reach(name)
    }

    fn reach_to_delete(&mut self, name: &[u8]) -> Option<Option<usize>> {
        self.keys.reach_to_delete(name)
    }

    fn messenger(&self) -> Option<&dyn Messenger> {
        Some(self.boards)
    }

    fn count_subscribers(&mut self, message: &Message) -> Option<usize> {
        if hooks::sabotaged("S119") {
            return Some(0);
        }
        let (counter, message) = (self.counter.clone(), message.clone());
        self.keys.reach_for_count(Box::new(|patience| counter.count(message, patience)))
    }

    fn charge(&mut self, time: Duration) {
        self.keys.charge(time);
    }

    fn must_stop(&mut self, held_bytes: usize) -> bool {
        self.keys.must_stop(
            held_bytes + self.boards.messages.borrow().as_ref().map_or(0, |messages| messages.bytes),
        )
    }
}
