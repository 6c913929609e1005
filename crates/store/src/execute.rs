//! Running one job against the newest state of its keys.

use std::cell::OnceCell;
use std::rc::Rc;

use bytes::Bytes;
use smallvec::SmallVec;
use tenure_cache::Values;
use tenure_host::hooks;
use tenure_partition::{Error, KeyHash, Partition};

use crate::budget::Cache;
use crate::job::Job;
use crate::keys::{Change, Entry, Keys, Stored, entry_of};
use crate::stats::count;
use crate::tenancy::{Book, Finished, Tenancy};
use crate::{Access, Operation, Refusal};

/// A shorter value costs less to copy into a reply than to send as a piece of its own. Nor is it dear to load.
const LONG_VALUE_BYTES: usize = 16 << 10;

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
    Outgoing(Option<Entry<'a>>),
    Unreadable(&'a Error),
    Missing,
}

/// Where a job finds its keys' cached values.
#[derive(Clone, Copy)]
enum Cached<'a> {
    /// Its only key has just been looked up.
    Seen(Option<Entry<'a>>),
    In(&'a Values),
}

/// Makes a slice of `count` items, which is on the stack if there is one.
macro_rules! per_key {
    (let $name:ident = [$item:expr; $count:expr]) => {
        let (mut one, mut many);
        let $name: &mut [_] = if $count == 1 {
            one = [$item];
            &mut one
        } else {
            many = vec![$item; $count];
            &mut many
        };
    };
}

impl<O: Operation> Tenancy<O> {
    /// Tells the cache of a client's read, once. Keys that must go to the pool are counted when they are back.
    #[inline]
    fn consult<'a>(&self, cache: &'a mut Cache, job: &mut Job<O>) -> Cached<'a> {
        if std::mem::take(&mut job.is_news) {
            count(&self.shared.counters.reads, job.hashes.len());
            if let [hash] = job.hashes[..] {
                return Cached::Seen(cache.read(self.number, hash, job.work.key(0)));
            }
            job.keys().for_each(|(hash, key)| _ = cache.read(self.number, hash, key));
        }
        Cached::In(&cache.values)
    }

    /// For a job that must wait before it is executed.
    pub fn note_reads(&self, job: &mut Job<O>) {
        self.consult(&mut self.shared.cache.borrow_mut(), job);
    }

    /// Executes the job and stages its writes, unless some of its keys must be loaded first.
    #[inline]
    pub fn execute(&self, book: &mut Book<O>, job: &mut Job<O>) -> Result<Dependency, Missing> {
        let cache = &mut *self.shared.cache.borrow_mut();
        let cached = self.consult(cache, job);
        let key_count = job.hashes.len();
        per_key!(let stored = [Stored::default(); key_count]);
        per_key!(let changes = [Change::None; key_count]);
        let (mut missing, now_ms) = (Missing::new(), OnceCell::new());
        let earlier = job.hashes.iter().map(|&hash| book.last_involving(job.session, hash));
        let mut dependency = earlier.fold(Dependency::None, Ord::max);
        let has_expired = |entry: &Entry<'_>| {
            entry
                .deadline_ms
                .is_some_and(|deadline_ms| deadline_ms <= *now_ms.get_or_init(tenure_host::wall_ms))
        };
        // A read need not wait for other sessions' writes: it takes effect before them.
        let mut may_precede = job.access == Access::Read && dependency == Dependency::None;
        loop {
            for (number, (&hash, stored)) in job.hashes.iter().zip(&mut *stored).enumerate() {
                stored.identity = Some(self.identity(hash));
                if job.access != Access::Overwrite && job.is_first(number) && job.refusal.is_none() {
                    match self.state(book, cached, hash, job.work.key(number), may_precede, has_expired) {
                        State::Known(entry, written_by) => {
                            (stored.entry, dependency) = (entry, dependency.max(written_by))
                        }
                        State::Outgoing(entry) => *stored = Stored { entry, identity: None },
                        State::Unreadable(error) => job.refusal = Some(Box::new(error.clone().into())),
                        State::Missing => missing.push(number as u32),
                    }
                }
            }
            // S4: it sees the pending writes of all its keys or of none, or it could see half an `MSET`. A key's
            // expiry counts as the newest of them, since a pending transaction may have found that key alive.
            let follows_a_write = dependency != Dependency::None
                || stored.iter().any(|stored| stored.entry.as_ref().is_some_and(has_expired));
            if !(may_precede && follows_a_write) || hooks::sabotaged("S4.half") {
                break;
            }
            hooks::probe("store: a read could not precede a pending write");
            (may_precede, missing) = (false, Missing::new());
        }
        if job.refusal.is_some() {
            return Ok(dependency);
        }
        if !missing.is_empty() {
            return Err(missing);
        }
        for (stored, change) in stored.iter_mut().zip(&mut *changes) {
            if stored.entry.take_if(|entry| has_expired(entry)).is_some() {
                // S11: the job now writes a tombstone, so its answer waits until no owner can revive the key.
                *change = if hooks::sabotaged("S11") { Change::None } else { Change::Expired };
                stored.identity.inspect(|&identity| self.shared.versions.borrow_mut().forget(identity));
            }
        }

        let versions = &self.shared.versions;
        let holder = match stored {
            [Stored { entry: Some(Entry { value, .. }), .. }] if is_worth_sharing(value) => {
                book.holder_of(job.hashes[0], job.work.key(0), value)
            }
            _ => None,
        };
        job.work.execute(&mut Keys { stored, changes, firsts: &job.firsts, versions, holder, now_ms });
        if changes.iter().all(|change| matches!(change, Change::None)) {
            return Ok(if hooks::sabotaged("S4.dependent") { Dependency::None } else { dependency });
        }
        Ok(if self.stage(book, job, changes) { Dependency::Staged } else { dependency })
    }

    #[inline]
    fn state<'a>(
        &self,
        book: &'a Book<O>,
        cached: Cached<'a>,
        hash: KeyHash,
        key: &[u8],
        may_precede: bool,
        has_expired: impl Fn(&Entry<'_>) -> bool,
    ) -> State<'a> {
        let cached = || match cached {
            Cached::Seen(entry) => entry,
            Cached::In(values) => values.peek(self.number, hash.full, key),
        };
        let committed = match book.lines.loaded(hash, key) {
            Some(Ok(value)) => State::Known(value.as_ref().map(entry_of), Dependency::None),
            Some(Err(error)) => State::Unreadable(error),
            None => cached().map_or(State::Missing, |entry| State::Known(Some(entry), Dependency::None)),
        };
        let staged = book.staged.find(hash, key).map(|write| (write, Dependency::Staged));
        let flying = || Some((book.flying.find(hash, key)?, Dependency::Flying));
        let Some((write, batch)) = staged.or_else(flying) else { return committed };
        let pending = write.value.as_ref().map(entry_of);
        match committed {
            State::Known(entry, _) if may_precede && !entry.as_ref().is_some_and(has_expired) => {
                State::Outgoing(entry)
            }
            // A load is far quicker than a sync, and all the replies behind this one would wait too.
            State::Missing
                if may_precede && pending.is_none_or(|entry| entry.value.len() < LONG_VALUE_BYTES) =>
            {
                State::Missing
            }
            _ => State::Known(pending, batch),
        }
    }

    /// Adds all of a job's changes to the next batch, or refuses it and adds none.
    fn stage(&self, book: &mut Book<O>, job: &mut Job<O>, changes: &mut [Change]) -> bool {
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
        for (number, change) in changes.iter_mut().enumerate() {
            let hash = job.hashes[number];
            if matches!(change, Change::Deleted | Change::Put(_)) {
                self.shared.versions.borrow_mut().forget(self.identity(hash));
            }
            match std::mem::replace(change, Change::None) {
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

#[inline]
fn is_worth_sharing(value: &[u8]) -> bool {
    value.len() >= LONG_VALUE_BYTES || hooks::provoke("store: share a short value")
}

impl<O: Operation> Book<O> {
    /// The pending write or the load that `value`, a state of this key, lies in.
    #[cold]
    fn holder_of(&self, hash: KeyHash, key: &[u8], value: &[u8]) -> Option<&Bytes> {
        let written = [&self.staged, &self.flying].map(|batch| batch.find(hash, key)?.value.as_ref());
        let loaded = self.lines.loaded(hash, key).and_then(|loaded| loaded.as_ref().ok()?.as_ref());
        let mut holders = written.into_iter().chain([loaded]).flatten().map(|held| &held.bytes);
        holders.find(|bytes| std::ptr::eq(&bytes[..], value))
    }

    /// Another write of a staged key replaces the first, so it always has room.
    #[inline]
    pub fn has_no_room_for(&self, job: &Job<O>) -> bool {
        self.staged.bytes >= self.batch_bytes
            && job.access != Access::Read
            && job.keys().any(|(hash, key)| self.staged.find(hash, key).is_none())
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
