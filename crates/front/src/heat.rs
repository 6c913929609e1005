//! Which slots and keys this front's clients ask for most, from a sample of their requests.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_host::{Instant, now, random_below};

/// One request in this many is looked at, on average. The others cost a decrement.
const SAMPLE_EVERY: u32 = 32;
const WINDOW: Duration = Duration::from_millis(250);
const TRACKED_KEYS: usize = 32;
const SHOWN_KEY_BYTES: usize = 128;
/// Below this many requests a second, reads of a key seldom wait together, so sharing would not pay.
const SHARING_RATE: u32 = 2000;
/// Pipelined reads share only with their own connection's, so their key must also have one request in this many.
const DOMINANCE: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Read,
    /// Its connection has nothing else under way, so a relay would spare the owner its system calls.
    LoneWrite,
    /// A relay would spare the owner nothing, so the control plane is not told of it.
    BatchedWrite,
}

#[derive(Clone, Default)]
pub struct HotKey {
    /// Cut short if it is long.
    pub key: Vec<u8>,
    pub slot: u16,
    pub reads: u32,
    pub writes: u32,
    /// Requests counted for the keys that had this place before.
    inherited: u32,
}

impl HotKey {
    fn requests(&self) -> u32 {
        self.reads + self.writes
    }

    fn rank(&self) -> u32 {
        self.inherited + self.requests()
    }
}

/// In requests a second.
#[derive(Clone, Default)]
pub struct Hottest {
    pub keys: Vec<HotKey>,
    pub slots: Vec<(u16, u32)>,
}

#[derive(Default)]
struct Tally {
    /// For the control plane, which empties it.
    unreported: FxHashMap<u16, u32>,
    window_began: Instant,
    slots: FxHashMap<u16, u32>,
    /// The space-saving algorithm: a new key takes over the least counted place, and its count.
    keys: Vec<HotKey>,
    last_window: Hottest,
}

#[derive(Default)]
pub struct Heat {
    is_visited: Cell<bool>,
    /// For the control plane, which resets it.
    pub has_given_a_map: Cell<bool>,
    /// Likewise: a client's request had to go to another node.
    pub has_passed_on: Cell<bool>,
    /// M6: one bit for each of 128 equal runs of slots, if an open connection has refused one of them.
    pub barred_parts: Cell<u128>,
    until_sample: Cell<u32>,
    tally: RefCell<Tally>,
    /// The slots of the keys that were above [`SHARING_RATE`] in the last window, and whether each had [`DOMINANCE`].
    hot_slots: RefCell<Vec<(u16, bool)>>,
}

impl Heat {
    #[inline]
    pub fn count(&self, slot: u16, key: &[u8], is_read: bool) {
        self.count_as(slot, key, if is_read { Use::Read } else { Use::BatchedWrite });
    }

    #[inline]
    pub fn count_as(&self, slot: u16, key: &[u8], used: Use) {
        match self.until_sample.get().checked_sub(1) {
            Some(left) => self.until_sample.set(left),
            None => self.sample(slot, key, used),
        }
    }

    /// A client has asked for a key. Not sampled, since one is proof that clients reach this node.
    #[inline]
    pub fn note_visit(&self) {
        self.is_visited.set(true);
    }

    pub fn take_visit(&self) -> bool {
        self.is_visited.take()
    }

    #[inline]
    pub fn is_hot(&self, slot: u16) -> bool {
        self.hot_slots.borrow().iter().any(|&(hot, _)| hot == slot)
    }

    #[inline]
    pub fn is_dominant(&self, slot: u16) -> bool {
        self.hot_slots
            .borrow()
            .iter()
            .take_while(|(_, is_dominant)| *is_dominant)
            .any(|&(hot, _)| hot == slot)
    }

    pub fn take_slot_requests(&self) -> Vec<(u16, u32)> {
        self.tally.borrow_mut().unreported.drain().collect()
    }

    /// The `most` hottest keys and slots, hottest first.
    pub fn hottest(&self, most: usize) -> Hottest {
        let mut tally = self.tally.borrow_mut();
        self.turn_window(&mut tally);
        let Hottest { mut keys, mut slots } = tally.last_window.clone();
        keys.retain(|key| key.requests() > 0);
        slots.retain(|&(_, rate)| rate > 0);
        keys.sort_by_key(|key| Reverse(key.requests()));
        keys.truncate(most);
        slots.truncate(most);
        Hottest { keys, slots }
    }

    #[cold]
    fn sample(&self, slot: u16, key: &[u8], used: Use) {
        // Gaps vary, or a client that repeats a pattern could always have the same request sampled.
        self.until_sample.set(random_below(u64::from(2 * SAMPLE_EVERY - 1)) as u32);
        let mut tally = self.tally.borrow_mut();
        self.turn_window(&mut tally);
        if used != Use::BatchedWrite {
            let unreported = tally.unreported.entry(slot).or_default();
            *unreported = unreported.saturating_add(SAMPLE_EVERY);
        }
        *tally.slots.entry(slot).or_default() += 1;
        let place = place_of(&mut tally.keys, slot, &key[..key.len().min(SHOWN_KEY_BYTES)]);
        *(if used == Use::Read { &mut place.reads } else { &mut place.writes }) += 1;
    }

    fn turn_window(&self, tally: &mut Tally) {
        let span = now() - tally.window_began;
        if span < WINDOW {
            return;
        }
        tally.window_began = tally.window_began + span;
        let rate = |samples: u32| (f64::from(samples * SAMPLE_EVERY) / span.as_secs_f64()) as u32;
        let keys = tally.keys.drain(..).map(|key| HotKey {
            reads: rate(key.reads),
            writes: rate(key.writes),
            ..key
        });
        let mut slots: Vec<_> = tally.slots.drain().map(|(slot, samples)| (slot, rate(samples))).collect();
        slots.sort_unstable_by_key(|&(slot, rate)| (Reverse(rate), slot));
        let all: u32 = slots.iter().map(|(_, rate)| rate).sum();
        slots.truncate(TRACKED_KEYS);
        tally.last_window = Hottest { keys: keys.collect(), slots };
        let hot_keys = tally.last_window.keys.iter().filter(|key| key.reads >= SHARING_RATE);
        let mut hot_slots = Vec::from_iter(hot_keys.map(|key| (key.slot, key.reads >= all / DOMINANCE)));
        hot_slots.sort_by_key(|&(_, is_dominant)| !is_dominant);
        self.hot_slots.replace(hot_slots);
    }
}

fn place_of<'a>(keys: &'a mut Vec<HotKey>, slot: u16, key: &[u8]) -> &'a mut HotKey {
    if let Some(index) = keys.iter().position(|known| known.slot == slot && known.key == key) {
        return &mut keys[index];
    }
    if keys.len() < TRACKED_KEYS {
        keys.push(HotKey::default());
    }
    let place = keys.iter_mut().min_by_key(|known| known.rank()).expect("there is a place");
    (place.inherited, place.reads, place.writes, place.slot) = (place.rank(), 0, 0, slot);
    key.clone_into(&mut place.key);
    place
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_key_keeps_its_place_and_its_count_among_many_cold_ones() {
        let mut keys = Vec::new();
        for index in 0..10_000_u32 {
            place_of(&mut keys, 1, &index.to_le_bytes()).reads += 1;
            if index % 10 == 0 {
                place_of(&mut keys, 2, b"hot").reads += 1;
            }
        }
        assert_eq!(place_of(&mut keys, 2, b"hot").reads, 1000);
        assert!(keys.iter().all(|key| key.key == b"hot" || key.reads == 1));
    }
}
