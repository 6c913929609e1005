//! Writes that will be appended together, and the jobs that wait for them.

use std::rc::Rc;

use hashbrown::HashTable;
use rustc_hash::FxHashSet;
use tenure_partition::{Key, KeyHash, Value, Write};

use crate::Operation;
use crate::clock::Origin;
use crate::job::Job;
use crate::keys::Need;
use crate::observer::Found;
use crate::room::Charge;

/// A batch that has held more gives its memory back.
const USUAL_JOBS: usize = 16;

pub(crate) struct Batch<O> {
    /// The newest write of each key. Shared with the append while it is in flight.
    pub writes: Rc<Vec<Write>>,
    positions: HashTable<u32>,
    /// Of the keys and values.
    pub bytes: usize,
    /// The greatest of its jobs'.
    pub need: Need,
    pub has_pages: bool,
    /// Set if a write counts its deadline from the time.
    pub origin: Option<Origin>,
    pub jobs: Vec<Job<O>>,
    /// For what costly jobs have left here.
    pub charges: Vec<Charge>,
    /// What its jobs found expired, in order.
    pub expired: Vec<Found>,
    /// S40: the positions of the writes that no command caused. A copy of such a key loses its fields by itself.
    unfed: FxHashSet<u32>,
    /// Every (session, key) among the jobs, hashed. A collision only makes a job wait needlessly.
    involved: FxHashSet<u64>,
    /// The session and group of each job that may reach.
    reachers: FxHashSet<(u64, u16)>,
    /// Has a bit for each key of the writes and the jobs, which spares most reads a look at the tables.
    pub filter: Filter,
}

impl<O> Default for Batch<O> {
    fn default() -> Self {
        Batch {
            writes: Rc::default(),
            positions: HashTable::new(),
            bytes: 0,
            need: Need::Relief,
            has_pages: false,
            origin: None,
            jobs: Vec::new(),
            charges: Vec::new(),
            expired: Vec::new(),
            unfed: FxHashSet::default(),
            involved: FxHashSet::default(),
            reachers: FxHashSet::default(),
            filter: Filter::default(),
        }
    }
}

#[inline]
fn is_of(write: &Write, hash: KeyHash, key: &[u8]) -> bool {
    write.hash.full == hash.full && write.key[..] == *key
}

#[derive(Default)]
pub(crate) struct Filter([u64; 16]);

impl Filter {
    #[inline]
    pub fn may_have(&self, hash: KeyHash) -> bool {
        self.0[hash.full as usize / 64 % self.0.len()] >> (hash.full % 64) & 1 != 0
    }

    #[inline]
    pub fn add(&mut self, hash: KeyHash) {
        self.0[hash.full as usize / 64 % self.0.len()] |= 1 << (hash.full % 64);
    }

    pub fn add_all(&mut self, other: &Filter) {
        self.0.iter_mut().zip(other.0).for_each(|(word, more)| *word |= more);
    }
}

impl<O: Operation> Batch<O> {
    #[inline]
    pub fn may_concern(&self, hash: KeyHash) -> bool {
        self.filter.may_have(hash)
    }

    #[inline]
    pub fn find(&self, hash: KeyHash, key: &[u8]) -> Option<&Write> {
        Some(&self.writes[self.position(hash, key)? as usize])
    }

    #[inline]
    fn position(&self, hash: KeyHash, key: &[u8]) -> Option<u32> {
        if !self.may_concern(hash) {
            return None;
        }
        self.positions.find(hash.full, |&position| is_of(&self.writes[position as usize], hash, key)).copied()
    }

    #[inline]
    pub fn involves(&self, session: u64, hash: KeyHash) -> bool {
        self.may_concern(hash) && self.involved.contains(&(session ^ hash.full))
    }

    /// Whether a job of the same session here could reach this one's keys.
    #[inline]
    pub fn may_reach_for(&self, job: &Job<O>) -> bool {
        !self.reachers.is_empty() && self.reachers.contains(&(job.session, job.work.group()))
    }

    pub fn write(&mut self, hash: KeyHash, key: &[u8], value: Option<Value>) {
        self.filter.add(hash);
        let writes = Rc::get_mut(&mut self.writes).expect("a batch in flight takes no more writes");
        let length = |value: &Option<Value>| value.as_ref().map_or(0, |value| value.bytes.len());
        self.bytes += length(&value);
        match self.positions.find(hash.full, |&position| is_of(&writes[position as usize], hash, key)) {
            Some(&position) => {
                self.bytes -= length(&std::mem::replace(&mut writes[position as usize].value, value));
                self.unfed.remove(&position);
            }
            None => {
                self.bytes += key.len();
                let hash_at = |&position: &u32| writes[position as usize].hash.full;
                self.positions.insert_unique(hash.full, writes.len() as u32, hash_at);
                writes.push(Write { key: Key::from_slice(key), hash, value });
            }
        }
    }

    /// For one that a feed need not tell of.
    pub fn write_unfed(&mut self, hash: KeyHash, key: &[u8], value: Value) {
        let earlier = self.position(hash, key);
        let is_unfed = earlier.is_none_or(|position| self.unfed.contains(&position));
        let position = earlier.unwrap_or(self.writes.len() as u32);
        self.write(hash, key, Some(value));
        self.unfed.extend(is_unfed.then_some(position));
    }

    /// The writes that a feed tells of.
    pub fn fed(&self) -> impl Iterator<Item = &Write> {
        let fed =
            (0..).zip(&*self.writes).filter(|(at, write)| !write.hash.is_hidden && !self.unfed.contains(at));
        fed.map(|(_, write)| write)
    }

    /// Spares a job of many keys the cost of growing step by step.
    pub fn reserve(&mut self, keys: usize) {
        let writes = Rc::get_mut(&mut self.writes).expect("a batch in flight takes no more writes");
        writes.reserve(keys);
        self.positions.reserve(keys, |&position| writes[position as usize].hash.full);
    }

    pub fn attach(&mut self, job: Job<O>) {
        self.involved.extend(job.hashes.iter().map(|hash| job.session ^ hash.full));
        job.hashes.iter().for_each(|&hash| self.filter.add(hash));
        if job.work.may_reach() {
            self.reachers.insert((job.session, job.work.group()));
        }
        self.jobs.push(job);
    }

    pub fn forget_writes(&mut self) {
        Rc::get_mut(&mut self.writes).expect("its append has ended").clear();
        self.positions.clear();
        (self.bytes, self.need, self.has_pages) = (0, Need::Relief, false);
        self.origin = None;
        self.charges.clear();
        self.expired.clear();
        self.unfed.clear();
    }

    /// Empties the batch.
    pub fn drain_into(&mut self, jobs: &mut impl Extend<Job<O>>) {
        self.forget_writes();
        self.involved.clear();
        self.reachers.clear();
        self.filter = Filter::default();
        jobs.extend(self.jobs.drain(..));
    }

    pub fn trim(&mut self) {
        if self.jobs.is_empty()
            && self.writes.is_empty()
            && self.jobs.capacity().max(self.writes.capacity()) > USUAL_JOBS
        {
            *self = Batch::default();
        }
    }
}
