//! An operation inside the store.

use std::rc::Rc;

use bytes::Bytes;
use futures_channel::oneshot;
use hashbrown::HashTable;
use smallvec::SmallVec;
use tenure_host::Recycled;
use tenure_partition::{Key, KeyHash, Site};
use tenure_pool::Moment;

use crate::meter::CHEAP_KEYS;
use crate::pages::reap_some;
use crate::share::Promise;
use crate::tidying::tidy_some;
use crate::{Access, Entry, Keys, Operation, Outcome, Receipt, Refusal, Sending, Share};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Chore {
    /// A read, which like any other deletes the key if it has expired.
    Expire,
    /// The same, and it removes some expired fields. It tells whether more are left, instead.
    Tidy,
    /// The key is a grave's.
    Reap,
}

/// The store's own operation on one key. It tells whether the key is then present.
pub(crate) struct Touch {
    pub chore: Chore,
    pub key: Bytes,
    pub present: bool,
    pub reply: oneshot::Sender<Result<bool, Outcome>>,
}

pub(crate) enum Work<O> {
    Client(O),
    Widened(Box<Widened<O>>),
    Touch(Box<Touch>),
}

/// A client's operation, with the keys that it has [reached](crate::costly::reach). They are numbered after its own.
pub(crate) struct Widened<O> {
    /// Absent only while it is being moved here.
    operation: Option<O>,
    named: usize,
    reached: Vec<Key>,
}

/// Boxed, because it passes through about ten hands and queues.
pub(crate) type Job<O> = Recycled<JobState<O>>;

pub(crate) struct JobState<O> {
    pub work: Work<O>,
    pub access: Access,
    pub session: u64,
    /// The order of submission.
    pub serial: u64,
    pub submitted_tick: u32,
    /// An append has failed under it, so its age is no longer renewed.
    pub was_undone: bool,
    pub arrived: Moment,
    pub hashes: SmallVec<[KeyHash; 1]>,
    /// The number of each key's first occurrence. Empty if there is only one key.
    pub firsts: Box<[u32]>,
    /// Set once it is decided that the job will not be applied. It still finishes in its turn.
    pub refusal: Option<Box<Refusal>>,
    /// S110: of room for its reply, from when it has stood aside until it has been executed.
    pub promise: Option<Box<Promise>>,
    /// Its last execution that changed anything stored a value.
    pub puts: bool,
    /// S182: and that was only to change deadlines.
    pub only_renews: bool,
    /// It is a client's read, and the cache has not yet been told of it.
    pub is_news: bool,
    pub has_sender: bool,
    /// It has just staged changes of its own, and has yet to be dispatched.
    pub has_staged: bool,
    /// S18: it is a repeat that has yet to look for its receipt, or it has found one.
    pub may_have_run: bool,
}

impl<O: Operation> JobState<O> {
    #[inline(always)]
    pub fn new(work: Work<O>, site: &Site, serial: u64, submitted_tick: u32, arrived: Moment) -> Job<O> {
        let (access, sending) = (work.access(), work.sending());
        let mut job = Recycled::with(|| JobState {
            access,
            session: work.session(),
            serial,
            submitted_tick,
            was_undone: false,
            arrived,
            hashes: SmallVec::from_buf([site.hash_in(work.key(0), work.is_hidden(0))]),
            firsts: Box::default(),
            refusal: None,
            promise: None,
            puts: false,
            only_renews: false,
            is_news: work.is_client_read(access),
            has_sender: sending.is_some(),
            has_staged: false,
            may_have_run: sending.is_some_and(|sending| sending.is_repeat),
            work,
        });
        if job.work.key_count() > 1 || job.work.key(0).len() > site.limits().key_bytes {
            job.name_all_keys(site);
        }
        job
    }

    #[inline(never)]
    fn name_all_keys(&mut self, site: &Site) {
        let (work, limit) = (&self.work, site.limits().key_bytes);
        let hash = |number| site.hash_in(work.key(number), work.is_hidden(number));
        self.hashes.extend((1..work.key_count()).map(hash));
        self.firsts = first_occurrences(work, &self.hashes);
        if (0..work.key_count()).any(|number| work.key(number).len() > limit) {
            self.refuse(Refusal::TooLarge { what: "the key", limit });
        }
    }

    /// Most jobs have none, and need not look at their operation to know.
    #[inline]
    pub fn sending(&self) -> Option<Sending> {
        if self.has_sender { self.work.sending() } else { None }
    }

    #[inline]
    pub fn is_first(&self, number: usize) -> bool {
        self.first(number) == number
    }

    #[inline]
    pub fn first(&self, number: usize) -> usize {
        self.firsts.get(number).map_or(number, |&first| first as usize)
    }

    #[inline]
    pub fn only_hash(&self) -> Option<KeyHash> {
        if let [hash] = self.hashes[..] { Some(hash) } else { None }
    }

    /// Even looking its keys up is costly.
    #[inline]
    pub fn is_wide(&self) -> bool {
        self.hashes.len() > CHEAP_KEYS
    }

    /// Each key once.
    #[inline]
    pub fn keys(&self) -> impl Iterator<Item = (KeyHash, &[u8])> {
        let firsts = self.hashes.iter().enumerate().filter(|&(number, _)| self.is_first(number));
        firsts.map(|(number, &hash)| (hash, self.work.key(number)))
    }

    /// S110: whether the reply that it has just made must be dropped.
    #[inline]
    pub fn exceeds_share(&self, promise: Option<&Promise>) -> bool {
        self.work.share().is_some_and(|share| {
            let bytes = self.work.reply_bytes();
            !promise.is_some_and(|promise| promise.covers(bytes)) && share.bars(bytes)
        })
    }

    pub fn refuse(&mut self, refusal: Refusal) {
        self.refusal = Some(Box::new(refusal));
    }

    #[inline(always)]
    pub fn finish(job: Job<O>, outcome: &Outcome) {
        match (&job.refusal, outcome) {
            (None, Outcome::Done) => job.into_inner().work.finish(Outcome::Done),
            _ => job.into_inner().fail(outcome.clone()),
        }
    }

    #[cold]
    fn fail(self, outcome: Outcome) {
        match (self.refusal, outcome) {
            (Some(_), Outcome::Done) | (_, Outcome::Refused(_)) if self.may_have_run => {
                self.work.finish(Outcome::Unknown)
            }
            (Some(refusal), Outcome::Done) => self.work.finish(Outcome::Refused(*refusal)),
            (_, outcome) => self.work.finish(outcome),
        }
    }
}

fn first_occurrences(work: &impl Operation, hashes: &[KeyHash]) -> Box<[u32]> {
    let mut met = HashTable::with_capacity(hashes.len());
    let first = |(number, hash): (usize, &KeyHash)| {
        let is_same =
            |&other: &u32| hashes[other as usize] == *hash && work.key(other as usize) == work.key(number);
        *met.entry(hash.full, is_same, |&other| hashes[other as usize].full).or_insert(number as u32).get()
    };
    hashes.iter().enumerate().map(first).collect()
}

impl<O: Operation> Widened<O> {
    #[cold]
    fn key(&self, number: usize) -> &[u8] {
        match &self.operation {
            Some(operation) if number < self.named => operation.key(number),
            _ => &self.reached[number - self.named],
        }
    }
}

impl<O: Operation> Work<O> {
    pub fn add_key(&mut self, key: Key) {
        if let Work::Widened(widened) = self {
            return widened.reached.push(key);
        }
        let widened = Widened { operation: None, named: self.key_count(), reached: vec![key] };
        match (std::mem::replace(self, Work::Widened(Box::new(widened))), self) {
            (Work::Client(operation), Work::Widened(widened)) => widened.operation = Some(operation),
            _ => unreachable!("only a client's operation reaches for keys"),
        }
    }
}

impl<O> Work<O> {
    #[inline(always)]
    fn client(&self) -> Option<&O> {
        match self {
            Work::Client(operation) => Some(operation),
            Work::Widened(widened) => widened.operation.as_ref(),
            Work::Touch(_) => None,
        }
    }

    #[inline(always)]
    fn client_mut(&mut self) -> Option<&mut O> {
        match self {
            Work::Client(operation) => Some(operation),
            Work::Widened(widened) => widened.operation.as_mut(),
            Work::Touch(_) => None,
        }
    }

    #[inline]
    pub fn is_reaping(&self) -> bool {
        matches!(self, Work::Touch(touch) if touch.chore == Chore::Reap)
    }

    pub fn is_client(&self) -> bool {
        !matches!(self, Work::Touch(_))
    }

    /// Whether the cache should learn from it.
    pub fn is_client_read(&self, access: Access) -> bool {
        self.is_client() && access != Access::Overwrite
    }
}

impl<O: Operation> Operation for Work<O> {
    #[inline(always)]
    fn key_count(&self) -> usize {
        match self {
            Work::Client(operation) => operation.key_count(),
            Work::Widened(widened) => widened.named + widened.reached.len(),
            Work::Touch(_) => 1,
        }
    }

    #[inline(always)]
    fn key(&self, number: usize) -> &[u8] {
        match self {
            Work::Client(operation) => operation.key(number),
            Work::Widened(widened) => widened.key(number),
            Work::Touch(touch) => &touch.key,
        }
    }

    #[inline]
    fn is_hidden(&self, number: usize) -> bool {
        match self {
            Work::Client(operation) => operation.is_hidden(number),
            Work::Widened(_) | Work::Touch(_) => self.is_reaping(),
        }
    }

    #[inline(always)]
    fn access(&self) -> Access {
        self.client().map_or(Access::Update, O::access)
    }

    fn needs_value(&self, number: usize) -> bool {
        match self {
            Work::Client(operation) => operation.needs_value(number),
            Work::Widened(_) => true,
            Work::Touch(_) => self.is_reaping(),
        }
    }

    #[inline(always)]
    fn session(&self) -> u64 {
        self.client().map_or(u64::MAX, O::session)
    }

    #[inline(always)]
    fn may_reach(&self) -> bool {
        self.client().is_some_and(O::may_reach)
    }

    fn group(&self) -> u16 {
        self.client().map_or(0, O::group)
    }

    fn group_of(&self, number: usize) -> Option<u16> {
        self.client().filter(|operation| number < operation.key_count())?.group_of(number)
    }

    #[inline]
    fn prefetch(&self) {
        if let Some(operation) = self.client() {
            operation.prefetch();
        }
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        if let Some(operation) = self.client_mut() {
            operation.execute(keys);
        } else if let Work::Touch(touch) = self {
            if touch.chore == Chore::Reap {
                reap_some(keys);
            }
            touch.present =
                if touch.chore == Chore::Tidy { tidy_some::<O>(keys) } else { keys.get(0).is_some() };
        }
    }

    #[inline(always)]
    fn echo(&mut self, entry: Option<Entry<'_>>) -> bool {
        if let Work::Client(operation) = self { operation.echo(entry) } else { false }
    }

    #[inline(always)]
    fn share(&self) -> Option<&Rc<Share>> {
        self.client()?.share()
    }

    fn reply_bytes(&self) -> usize {
        if let Some(operation) = self.client() { operation.reply_bytes() } else { 0 }
    }

    #[inline(always)]
    fn forget_reply(&mut self) {
        if let Some(operation) = self.client_mut() {
            operation.forget_reply();
        }
    }

    #[inline]
    fn sending(&self) -> Option<Sending> {
        if let Some(operation) = self.client() { operation.sending() } else { None }
    }

    fn reply(&self) -> Option<&Bytes> {
        if let Some(operation) = self.client() { operation.reply() } else { None }
    }

    fn reply_if_refused(&self) -> Option<&'static [u8]> {
        self.client()?.reply_if_refused()
    }

    fn replay(&mut self, receipt: Receipt) {
        if let Some(operation) = self.client_mut() {
            operation.replay(receipt);
        }
    }

    #[inline(always)]
    fn finish(self, outcome: Outcome) {
        match self {
            Work::Client(operation) => operation.finish(outcome),
            Work::Widened(widened) => widened.operation.expect("it has been moved here").finish(outcome),
            Work::Touch(touch) => {
                _ = touch.reply.send(if outcome == Outcome::Done { Ok(touch.present) } else { Err(outcome) })
            }
        }
    }
}
