//! Running one job against the newest state of its keys.

use std::cell::OnceCell;
use std::rc::Rc;

use smallvec::SmallVec;
use tenure_cache::{Served, Values};
use tenure_host::hooks;
use tenure_partition::{Error, KeyHash, Partition};

use crate::job::Job;
use crate::keys::{Change, Entry, Keys, Slot, entry_of};
use crate::stats::count;
use crate::tenancy::{Book, Finished, Tenancy};
use crate::{Access, Operation, Refusal};

/// The batch that a job's answer depends on (S4).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dependency {
    None,
    Flying,
    Staged,
}

/// The numbers of keys whose values must be loaded first.
pub(crate) type Missing = SmallVec<[u32; 2]>;

enum State<'a> {
    /// With the batch that wrote it, if that is not committed yet.
    Known(Option<Entry<'a>>, Dependency),
    /// The committed value of a key that has a pending write.
    Outgoing(Entry<'a>),
    Unreadable(&'a Error),
    Missing,
}

impl<O: Operation> Tenancy<O> {
    /// Tells the cache of a read. Those that must go to the pool are counted when they are back.
    #[inline]
    pub fn note_reads(&self, job: &Job<O>) {
        let cache = &mut *self.shared.cache.borrow_mut();
        for (_, hash, key) in job.keys() {
            if let Some(entry) = cache.values.get(self.number, hash.full, key) {
                cache.split.record(hash.full, Some((key.len() + entry.value.len()) as u32), Served::Value);
            }
        }
        count(&self.shared.counters.reads, job.hashes.len());
    }

    /// Executes the job and stages its writes, unless some of its keys must be loaded first.
    #[inline]
    pub fn execute(&self, book: &mut Book<O>, job: &mut Job<O>) -> Result<Dependency, Missing> {
        let (session, access) = (job.work.session(), job.work.access());
        let cache = self.shared.cache.borrow();
        let mut slots = SmallVec::<[Slot<'_>; 1]>::with_capacity(job.hashes.len());
        let (mut dependency, mut missing, now_ms) = (Dependency::None, Missing::new(), OnceCell::new());
        let has_expired = |entry: &Entry<'_>| {
            entry
                .deadline_ms
                .is_some_and(|deadline_ms| deadline_ms <= *now_ms.get_or_init(tenure_host::wall_ms))
        };
        for (number, &hash) in job.hashes.iter().enumerate() {
            let earlier = book.last_involving(session, hash);
            dependency = dependency.max(earlier);
            let mut slot = Slot { stored: None, change: Change::None, identity: Some(self.identity(hash)) };
            if access != Access::Overwrite && job.is_first(number) && job.refusal.is_none() {
                // A lone read need not wait for other sessions' writes: it takes effect before them.
                let may_precede =
                    access == Access::Read && job.hashes.len() == 1 && earlier == Dependency::None;
                let precedes = |entry: &Entry<'_>| may_precede && !has_expired(entry);
                match self.state(book, &cache.values, hash, job.work.key(number), precedes) {
                    State::Known(entry, written_by) => {
                        (slot.stored, dependency) = (entry, dependency.max(written_by))
                    }
                    State::Outgoing(entry) => (slot.stored, slot.identity) = (Some(entry), None),
                    State::Unreadable(error) => job.refusal = Some(Box::new(error.clone().into())),
                    State::Missing => missing.push(number as u32),
                }
            }
            slots.push(slot);
        }
        if job.refusal.is_some() {
            return Ok(dependency);
        }
        if !missing.is_empty() {
            return Err(missing);
        }
        for slot in slots.iter_mut().filter(|slot| slot.stored.as_ref().is_some_and(has_expired)) {
            // S11: the job now writes a tombstone, so its answer waits until no owner can revive the key.
            slot.stored = None;
            slot.change = if hooks::sabotaged("S11") { Change::None } else { Change::Expired };
            slot.identity.into_iter().for_each(|identity| self.shared.versions.borrow_mut().forget(identity));
        }

        let mut keys = Keys { slots, firsts: &job.firsts, versions: &self.shared.versions, now_ms };
        job.work.execute(&mut keys);
        if keys.slots.iter().all(|slot| matches!(slot.change, Change::None)) {
            return Ok(if hooks::sabotaged("S4.dependent") { Dependency::None } else { dependency });
        }
        let changes = keys.into_changes();
        Ok(if self.stage(book, job, changes) { Dependency::Staged } else { dependency })
    }

    #[inline]
    fn state<'a>(
        &self,
        book: &'a Book<O>,
        values: &'a Values,
        hash: KeyHash,
        key: &[u8],
        precedes: impl Fn(&Entry<'_>) -> bool,
    ) -> State<'a> {
        let cached = || values.peek(self.number, hash.full, key);
        let staged = book.staged.find(hash, key).map(|write| (write, Dependency::Staged));
        if let Some((write, batch)) =
            staged.or_else(|| Some((book.flying.find(hash, key)?, Dependency::Flying)))
        {
            return match cached().filter(precedes) {
                Some(entry) => State::Outgoing(entry),
                None => State::Known(write.value.as_ref().map(entry_of), batch),
            };
        }
        match book.lines.loaded(hash, key) {
            Some(Ok(value)) => State::Known(value.as_ref().map(entry_of), Dependency::None),
            Some(Err(error)) => State::Unreadable(error),
            None => cached().map_or(State::Missing, |entry| State::Known(Some(entry), Dependency::None)),
        }
    }

    /// Adds all of a job's changes to the next batch, or refuses it and adds none.
    fn stage(&self, book: &mut Book<O>, job: &mut Job<O>, changes: SmallVec<[Change; 1]>) -> bool {
        let (site, limit) = (&self.shared.site, self.shared.site.limits().value_bytes);
        let put_bytes =
            |change: &Change| if let Change::Put(value) = change { Some(value.bytes.len()) } else { None };
        let largest_put = changes.iter().filter_map(put_bytes).max();
        job.puts = largest_put.is_some();
        if largest_put > Some(limit) {
            job.refuse(Refusal::TooLarge { what: "the value", limit });
            return false;
        }
        if job.puts && site.is_full() {
            job.refuse(Refusal::Full);
            return false;
        }
        for (number, change) in changes.into_iter().enumerate() {
            let hash = job.hashes[number];
            if matches!(change, Change::Deleted | Change::Put(_)) {
                self.shared.versions.borrow_mut().forget(self.identity(hash));
            }
            match change {
                Change::None => {}
                Change::Expired | Change::Deleted => book.staged.write(hash, job.work.key(number), None),
                Change::Put(value) => book.staged.write(hash, job.work.key(number), Some(value)),
            }
        }
        true
    }

    /// Sends an executed job on its way.
    #[inline]
    pub fn dispatch(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        book: &mut Book<O>,
        job: Job<O>,
        dependency: Dependency,
        finished: &mut Finished<O>,
    ) {
        match dependency {
            // S13: the lease is checked after the lookup.
            Dependency::None if partition.lease().is_valid() || hooks::sabotaged("S13") => finished.push(job),
            Dependency::None => {
                hooks::probe("store: a read found its lease lapsed");
                book.held.push_front(job);
                self.take_back(book);
            }
            Dependency::Flying => book.flying.attach(job),
            Dependency::Staged => {
                book.staged.attach(job);
                self.start_committing(partition);
            }
        }
    }
}

impl<O: Operation> Book<O> {
    /// Another write of a staged key replaces the first, so it always has room.
    #[inline]
    pub fn has_no_room_for(&self, job: &Job<O>) -> bool {
        self.staged.bytes >= self.batch_bytes
            && job.work.access() != Access::Read
            && job.keys().any(|(_, hash, key)| self.staged.find(hash, key).is_none())
    }

    /// The later batch in which this session has a job on this key. Its next must not finish before that.
    #[inline]
    fn last_involving(&self, session: u64, hash: KeyHash) -> Dependency {
        if self.staged.involves(session, hash) {
            Dependency::Staged
        } else if self.flying.involves(session, hash) {
            Dependency::Flying
        } else {
            Dependency::None
        }
    }
}
