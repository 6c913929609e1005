//! Loading the values that lines wait for.
//!
//! Nearly every load is one read, or two if its page is not cached. One task does all of those for the worker, and awaits each memory node's in
//! the order sent. Any other load gets a task of its own, and so does one that must wait its turn at a busy node.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::{Either, select};
use tenure_cache::{Served, prefetch};
use tenure_host::{Signal, hooks, prefetch_beyond, sleep, spawn};
use tenure_partition::{Clue, Error, Found, Holders, Key, KeyHash, Nominee, Partition, QuickLookup};
use tenure_pool::Pool;
use tenure_verbs::Read;

use crate::job::Job;
use crate::keys::entry_of;
use crate::lines::{Place, Waiter};
use crate::meter::CHEAP_BYTES;
use crate::ownership::Ownership;
use crate::stats::count;
use crate::{Entry, Operation, Refusal};

const WORK_OF_A_LOAD: usize = 2;
/// After a key with a deadline, this many loads are expected to find others.
const TIMED_LOADS: u32 = 64;
/// About as many misses as a core can have under way.
const LOOKUPS_AT_ONCE: usize = 16;
/// A value that is not in fragments is no longer than this.
pub(crate) const ONE_RECORD_BYTES: usize = 16 << 10;

struct Load<O> {
    ownership: Rc<Ownership<O>>,
    waiter: Waiter,
    hash: KeyHash,
    wish: Wish,
}

impl<O> Clone for Load<O> {
    #[inline(always)]
    fn clone(&self) -> Self {
        Load { ownership: self.ownership.clone(), ..*self }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Wish {
    /// Whether the cache should learn from it.
    for_client: bool,
    /// A longer value is left out.
    most_bytes: u32,
}

impl Wish {
    #[inline]
    pub fn of<O: Operation>(job: &Job<O>) -> Wish {
        let most_bytes = ONE_RECORD_BYTES.max(CHEAP_BYTES >> job.hashes.len().ilog2()) as u32;
        Wish { for_client: job.work.is_client_read(job.access), most_bytes }
    }

    pub fn for_one_record(self) -> Wish {
        Wish { most_bytes: ONE_RECORD_BYTES as u32, ..self }
    }
}

struct Reading<O> {
    load: Load<O>,
    nominee: Nominee,
    read: Read,
    /// It was unanswered at the last look for memory nodes that lag.
    is_old: bool,
}

/// For each memory node, in the order sent.
type ByMember<O> = Vec<VecDeque<Reading<O>>>;

pub(crate) struct Loads<O> {
    wanted: RefCell<Vec<Load<O>>>,
    more_wanted: Signal,
    /// This many more loads ask for the time as they begin.
    timed_loads: Cell<u32>,
}

impl<O: Operation> Loads<O> {
    /// The task holds the only lasting reference, since loads and ownerships refer to each other.
    pub fn start(pool: Pool) -> Weak<Loads<O>> {
        let loads = Rc::new(Loads {
            wanted: RefCell::default(),
            more_wanted: Signal::default(),
            timed_loads: Cell::new(0),
        });
        let handle = Rc::downgrade(&loads);
        spawn(loads.run(pool));
        handle
    }

    async fn run(self: Rc<Self>, pool: Pool) {
        let mut next_look = None;
        let (mut wanted, mut by_member, mut second_reads) = (Vec::new(), ByMember::new(), Vec::new());
        loop {
            std::mem::swap(&mut wanted, &mut self.wanted.borrow_mut());
            begin_all(&mut wanted, |reading| enqueue(&mut by_member, reading));
            if next_look.is_none() && by_member.iter().any(|readings| !readings.is_empty()) {
                next_look = Some(sleep(pool.hedge_after()));
            }
            let mut has_given_way = false;
            let answering = poll_fn(|context| {
                // The confirmations that came with the answers are noted first, so that the reads need not queue for them.
                has_given_way = !has_given_way;
                if has_given_way {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                loop {
                    by_member
                        .iter_mut()
                        .for_each(|readings| take_answers(readings, &mut second_reads, context));
                    if second_reads.is_empty() {
                        return Poll::<()>::Pending;
                    }
                    second_reads.drain(..).for_each(|reading| enqueue(&mut by_member, reading));
                }
            });
            let more = pin!(self.more_wanted.until(|| !self.wanted.borrow().is_empty()));
            let look = async {
                match next_look.as_mut() {
                    Some(look) => look.await,
                    None => pending().await,
                }
            };
            let is_time_to_look =
                matches!(select(select(more, answering), pin!(look)).await, Either::Right(_));
            if is_time_to_look {
                by_member.iter_mut().for_each(|readings| leave_if_lagging(&pool, readings));
                next_look = None;
            }
        }
    }
}

#[inline(always)]
fn enqueue<O>(by_member: &mut ByMember<O>, reading: Reading<O>) {
    let member = usize::from(reading.nominee.member().0);
    if member >= by_member.len() {
        by_member.resize_with(member + 1, VecDeque::new);
    }
    prefetch_beyond(by_member[member].push_back_mut(reading));
}

/// Takes a few loads at a time through each step of their lookups, so that they wait for memory together.
fn begin_all<O: Operation>(wanted: &mut Vec<Load<O>>, mut keep: impl FnMut(Reading<O>)) {
    let holders = &mut Holders::default();
    for group in wanted.chunks(LOOKUPS_AT_ONCE) {
        let clues = &mut [Clue::default(); LOOKUPS_AT_ONCE][..group.len()];
        group.iter().for_each(|load| load.partition().prefetch_index(load.hash));
        group.iter().zip(&mut *clues).for_each(|(load, clue)| *clue = load.clue());
        group.iter().zip(&mut *clues).for_each(|(load, clue)| load.partition().follow(clue));
        clues.iter().zip(group).for_each(|(&clue, load)| load.begin(clue, holders, &mut keep));
    }
    wanted.clear();
}

/// C10: the reads that wait for a memory node go to the other copy, once it has proved far slower than that.
fn leave_if_lagging<O: Operation>(pool: &Pool, readings: &mut VecDeque<Reading<O>>) {
    let Some(oldest) = readings.front_mut().filter(|oldest| oldest.nominee.holders().len() > 1) else {
        return;
    };
    let holders = oldest.nominee.holders();
    if std::mem::replace(&mut oldest.is_old, true) {
        pool.compare(&holders);
    }
    if pool.is_worth_leaving(oldest.nominee.member(), &holders) {
        hooks::probe("store: loads left a memory node that lagged");
        readings.drain(..).for_each(|reading| reading.load.take_own_task());
    }
}

fn take_answers<O: Operation>(
    readings: &mut VecDeque<Reading<O>>,
    second_reads: &mut Vec<Reading<O>>,
    context: &mut Context<'_>,
) {
    while let Some(Poll::Ready(answer)) = readings.front_mut().map(|first| first.read.poll_received(context))
    {
        prefetch_ends(readings);
        let Reading { load, nominee, .. } = &readings[0];
        match answer {
            Ok(record) => {
                let queues = load.ownership.queues.borrow();
                let next =
                    load.partition().verify(queues.lines.key_of(load.waiter), load.hash, nominee, &record);
                drop(queues);
                load.go_on(next, |value| record.keep(value), |reading| second_reads.push(reading));
            }
            Err(_) => load.take_own_task(),
        }
        readings.pop_front();
    }
}

/// Takes the next readings towards their operations. They have usually been answered too.
#[inline]
fn prefetch_ends<O: Operation>(readings: &VecDeque<Reading<O>>) {
    let at = |distance, step: fn(&Job<O>)| {
        if let Some(Reading { load, .. }) = readings.get(distance)
            && let Place::Alone(read) = load.ownership.queues.borrow().lines.place_of(load.waiter)
        {
            step(read);
        }
    };
    readings.get(1).inspect(|next| next.read.prefetch());
    if let Some(Reading { load: Load { ownership, hash, .. }, .. }) = readings.get(2) {
        ownership.shared.cache.borrow().values.prefetch_for_offer(ownership.number, hash.full);
        ownership.queues.borrow().lines.prefetch(*hash);
    }
    if let Some(later @ Reading { load, .. }) = readings.get(6) {
        prefetch_beyond(later);
        load.ownership.queues.borrow().lines.prefetch_place(load.waiter);
    }
    at(2, |read| read.work.prefetch());
    at(4, |read| prefetch(&**read));
}

impl<O: Operation> Ownership<O> {
    #[inline]
    pub fn want_load(self: &Rc<Self>, waiter: Waiter, hash: KeyHash, wish: Wish) {
        let Some(loads) = self.loads.upgrade() else { return };
        self.count_load();
        if let Some(left) = loads.timed_loads.get().checked_sub(1) {
            // S11: a read that finds a deadline would otherwise need a second round trip.
            loads.timed_loads.set(left);
            self.shared.clock.ask(self.shared.pool.moment());
        }
        let mut wanted = loads.wanted.borrow_mut();
        if wanted.is_empty() {
            loads.more_wanted.notify();
        }
        prefetch_beyond(wanted.push_mut(Load { ownership: self.clone(), waiter, hash, wish }));
    }

    #[inline]
    pub fn count_load(&self) {
        hooks::spend(hooks::Work::Load, 1);
        count(&self.pool_work, WORK_OF_A_LOAD);
    }

    /// Tries until the key is found or proves unreadable.
    pub async fn fetch(
        &self,
        partition: &Partition,
        key: &[u8],
        hash: KeyHash,
        most_bytes: usize,
    ) -> Result<Found, Error> {
        let is_whole = most_bytes == usize::MAX;
        let most_bytes = if !is_whole && hooks::provoke("store: read only a head") { 0 } else { most_bytes };
        loop {
            match partition.get_within(key, hash, most_bytes).await {
                Err(error) if !matches!(error.clone().into(), Refusal::Broken(_)) => {
                    self.queues.borrow_mut().obstacle = Some(error);
                }
                outcome => return outcome,
            }
        }
    }

    /// `is_current`: no write of the key has committed since the load began (S6).
    pub fn tell_cache(&self, key: &[u8], hash: KeyHash, found: &Found, is_current: bool) {
        self.offer_to_cache(key, hash, &found.map(entry_of), is_current);
    }

    #[inline(always)]
    fn offer_to_cache(&self, key: &[u8], hash: KeyHash, found: &Found<Entry<'_>>, is_current: bool) {
        let (cache, counters) = (&mut *self.shared.cache.borrow_mut(), &self.shared.counters);
        count(&counters.read_verbs, found.verbs);
        if found.left_out_bytes > 0 {
            return;
        }
        let found_bytes = found.value.map(|entry| (key.len() + entry.value.len()) as u32);
        cache.split.record(hash.full, found_bytes, found.served);
        if let Some(entry) = found.value.filter(|_| is_current && self.serving().is_some()) {
            cache.values.offer(self.number, hash.full, key, entry);
        }
        match found.served {
            Served::Missed => count(&counters.misses, 1),
            _ => count(&counters.pointer_hits, (found.verbs > 0).into()),
        }
    }
}

impl<O: Operation> Load<O> {
    fn partition(&self) -> &Rc<Partition> {
        self.ownership.fenced().expect("only a partition that has served has lines")
    }

    #[inline]
    fn clue(&self) -> Clue {
        let lines = &self.ownership.queues.borrow().lines;
        self.partition().clue(|| lines.key_of(self.waiter), self.hash)
    }

    #[inline(always)]
    fn begin(&self, clue: Clue, holders: &mut Holders, keep: impl FnOnce(Reading<O>)) {
        // C12: the confirmation travels with the read.
        let moment = self.ownership.shared.pool.moment();
        if self.ownership.last_load.replace(moment) != moment {
            self.partition().confirm(moment);
        }
        let quick_lookup = self.partition().quick_lookup(clue, holders);
        self.go_on(quick_lookup, Bytes::copy_from_slice, keep);
    }

    /// `share` makes a value outlast the lookup.
    #[inline(always)]
    fn go_on(
        &self,
        quick_lookup: QuickLookup<'_>,
        share: impl Fn(&[u8]) -> Bytes,
        keep: impl FnOnce(Reading<O>),
    ) {
        match quick_lookup {
            QuickLookup::Reading(nominee, read) => {
                keep(Reading { load: self.clone(), nominee, read, is_old: false })
            }
            QuickLookup::Settled(ref found) => self.end(found, &share),
            QuickLookup::Unsure => self.take_own_task(),
        }
    }

    #[cold]
    fn take_own_task(&self) {
        spawn(self.clone().persevere());
    }

    /// Tries until the key is found, proves unreadable, or is no longer awaited.
    async fn persevere(self) {
        let key = Key::from_slice(self.ownership.queues.borrow().lines.key_of(self.waiter));
        let fetch = self.ownership.fetch(self.partition(), &key, self.hash, self.wish.most_bytes as usize);
        match self.while_awaited(fetch).await {
            Some(Ok(found)) => {
                let share =
                    |_: &[u8]| found.value.as_ref().map_or_else(Bytes::new, |value| value.bytes.clone());
                self.end(&found.map(entry_of), &share)
            }
            failed => self.ownership.end_load(
                self.partition(),
                self.waiter,
                failed.and_then(Result::err).map(Err),
                &Bytes::copy_from_slice,
            ),
        }
    }

    /// Looks for a waiting job only when `lookup` can go on. So a client that is refused and asks again keeps
    /// its place in a memory node's queue, and nothing is read for one that does not.
    async fn while_awaited<T>(&self, lookup: impl Future<Output = T>) -> Option<T> {
        let mut lookup = pin!(lookup);
        poll_fn(|context| {
            let is_awaited = self.ownership.queues.borrow().lines.is_awaited(self.waiter);
            if is_awaited { lookup.as_mut().poll(context).map(Some) } else { Poll::Ready(None) }
        })
        .await
    }

    fn end(&self, found: &Found<Entry<'_>>, share: &dyn Fn(&[u8]) -> Bytes) {
        if self.wish.for_client {
            if found.value.as_ref().is_some_and(|value| value.deadline_ms.is_some()) {
                self.ownership.loads.upgrade().inspect(|loads| loads.timed_loads.set(TIMED_LOADS));
            }
            let lines = &self.ownership.queues.borrow().lines;
            self.ownership.offer_to_cache(
                lines.key_of(self.waiter),
                self.hash,
                found,
                !lines.is_overtaken(self.waiter),
            );
        }
        self.ownership.end_load(self.partition(), self.waiter, Some(Ok(found)), share);
    }
}
