//! An operation inside the store.

use bytes::Bytes;
use futures_channel::oneshot;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tenure_partition::{KeyHash, Site};

use crate::{Access, Keys, Operation, Outcome, Refusal};

/// The store's own read of a key, which like any other deletes the key if it has expired.
pub(crate) struct Touch {
    pub key: Bytes,
    pub present: bool,
    pub reply: oneshot::Sender<Result<bool, Outcome>>,
}

pub(crate) enum Work<O> {
    Client(O),
    Touch(Box<Touch>),
}

pub(crate) struct Job<O> {
    pub work: Work<O>,
    /// The order of submission.
    pub serial: u64,
    pub submitted_tick: u32,
    pub hashes: SmallVec<[KeyHash; 1]>,
    /// The number of each key's first occurrence. Empty if there is only one key.
    pub firsts: Box<[u32]>,
    /// Set once it is decided that the job will not be applied. It still finishes in its turn.
    pub refusal: Option<Box<Refusal>>,
    /// Its last execution stored a value.
    pub puts: bool,
}

impl<O: Operation> Job<O> {
    #[inline]
    pub fn new(work: Work<O>, site: &Site, serial: u64, submitted_tick: u32) -> Job<O> {
        let count = work.key_count();
        let hashes = (0..count).map(|number| site.hash(work.key(number))).collect();
        let mut job =
            Job { work, serial, submitted_tick, hashes, firsts: Box::default(), refusal: None, puts: false };
        if count > 1 {
            let mut met = FxHashMap::default();
            let first = |number| {
                *met.entry((job.hashes[number as usize].full, job.work.key(number as usize)))
                    .or_insert(number)
            };
            job.firsts = (0..count as u32).map(first).collect();
        }
        let limit = site.limits().key_bytes;
        if (0..count).any(|number| job.work.key(number).len() > limit) {
            job.refuse(Refusal::TooLarge { what: "the key", limit });
        }
        job
    }

    pub fn is_first(&self, number: usize) -> bool {
        self.firsts.get(number).is_none_or(|&first| first as usize == number)
    }

    /// Each key once, with its number.
    pub fn keys(&self) -> impl Iterator<Item = (usize, KeyHash, &[u8])> {
        let firsts = self.hashes.iter().enumerate().filter(|&(number, _)| self.is_first(number));
        firsts.map(|(number, &hash)| (number, hash, self.work.key(number)))
    }

    /// Whether the cache should learn from it.
    pub fn is_client_read(&self) -> bool {
        matches!(&self.work, Work::Client(operation) if operation.access() != Access::Overwrite)
    }

    pub fn refuse(&mut self, refusal: Refusal) {
        self.refusal = Some(Box::new(refusal));
    }

    #[inline]
    pub fn finish(self, outcome: Outcome) {
        match (self.refusal, outcome) {
            (Some(refusal), Outcome::Done) => self.work.finish(Outcome::Refused(*refusal)),
            (_, outcome) => self.work.finish(outcome),
        }
    }
}

impl<O: Operation> Operation for Work<O> {
    fn key_count(&self) -> usize {
        match self {
            Work::Client(operation) => operation.key_count(),
            Work::Touch(_) => 1,
        }
    }

    fn key(&self, number: usize) -> &[u8] {
        match self {
            Work::Client(operation) => operation.key(number),
            Work::Touch(touch) => &touch.key,
        }
    }

    fn access(&self) -> Access {
        match self {
            Work::Client(operation) => operation.access(),
            Work::Touch(_) => Access::Update,
        }
    }

    fn session(&self) -> u64 {
        match self {
            Work::Client(operation) => operation.session(),
            Work::Touch(_) => u64::MAX,
        }
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        match self {
            Work::Client(operation) => operation.execute(keys),
            Work::Touch(touch) => touch.present = keys.get(0).is_some(),
        }
    }

    #[inline]
    fn finish(self, outcome: Outcome) {
        match self {
            Work::Client(operation) => operation.finish(outcome),
            Work::Touch(touch) => {
                _ = touch.reply.send(if outcome == Outcome::Done { Ok(touch.present) } else { Err(outcome) })
            }
        }
    }
}
