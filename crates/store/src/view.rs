//! Which state of its keys a job sees: the pending writes, or else the committed values, loaded or cached.
//!
//! A read need not wait for other sessions' pending writes. It may *precede* them, and see the committed values.

use std::cell::OnceCell;

use bytes::Bytes;
use smallvec::SmallVec;
use tenure_cache::Values;
use tenure_host::hooks;
use tenure_partition::{Error, KeyHash, Write};

use crate::job::Job;
use crate::keys::{Change, Entry, Stored, entry_of, expiry_of, lifetime_of};
use crate::observer::Expired;
use crate::ownership::{Ownership, Queues};
use crate::{Access, Operation, Time};

/// A shorter value costs less to copy into a reply than to send as a piece of its own. Nor is it dear to load.
pub(crate) const LONG_VALUE_BYTES: usize = 16 << 10;

/// The batch that a job's answer depends on (S4).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dependency {
    None,
    Flying,
    Staged,
}

/// The numbers of keys whose values must be loaded first.
pub(crate) type Missing = SmallVec<[u32; 2]>;

pub(crate) enum State<'a> {
    /// With the batch that wrote it, if that is not committed yet.
    Known(Option<Entry<'a>>, Dependency),
    /// The committed value of a key that has a pending write.
    Outgoing(Option<Entry<'a>>),
    Unreadable(&'a Error),
    Missing,
}

/// Where a job finds its keys' cached values.
#[derive(Clone, Copy)]
pub(crate) struct Cached<'a> {
    pub values: &'a Values,
    pub seen: Seen<'a>,
}

impl<'a> Cached<'a> {
    #[inline(always)]
    pub fn committed<'key, O: Operation>(
        self,
        queues: &'a Queues<O>,
        owner: u32,
        hash: KeyHash,
        key: impl FnOnce() -> &'key [u8],
    ) -> State<'a> {
        match self.seen {
            Seen::Committed(entry) => State::Known(entry, Dependency::None),
            Seen::Uncached => State::Missing,
            Seen::Nothing => committed(queues, self.values, owner, hash, key()),
        }
    }
}

/// What has just been learnt of a job's only key, which has no line.
#[derive(Clone, Copy)]
pub(crate) enum Seen<'a> {
    Nothing,
    Uncached,
    Committed(Option<Entry<'a>>),
}

/// For one execution of one job.
pub(crate) struct View<'a, 'clock, O> {
    pub ownership: &'a Ownership<O>,
    pub queues: &'a Queues<O>,
    pub cached: Cached<'a>,
    /// Read only if a key has a deadline.
    pub time: &'clock OnceCell<Time>,
}

impl<'a, O: Operation> View<'a, '_, O> {
    #[inline(always)]
    pub fn has_expired(&self, entry: &Entry<'_>) -> bool {
        let time = || self.time.get_or_init(|| self.ownership.shared.clock.time());
        lifetime_of(entry).end_ms.is_some_and(|end_ms| end_ms <= time().earliest_ms)
    }

    /// S11: the job now writes a tombstone for each, so its answer waits until no owner can revive the key.
    #[inline(always)]
    pub fn remove_expired(&self, stored: &mut [Stored<'_>], changes: &mut [Change]) -> Expired {
        let mut expired = Expired::new();
        for (number, (stored, change)) in stored.iter_mut().zip(changes).enumerate() {
            if let Some(entry) = stored.entry.take_if(|entry| self.has_expired(entry)) {
                expired.push((number, expiry_of(&entry)));
                *change = if hooks::sabotaged("S11") { Change::None } else { Change::Expired };
                stored
                    .identity
                    .inspect(|&identity| self.ownership.shared.versions.borrow_mut().forget(identity));
            }
        }
        expired
    }

    /// Puts each of the job's keys in `stored` or in `missing`, and refuses the job if one is unreadable.
    #[inline(always)]
    pub fn look_up(&self, job: &mut Job<O>, stored: &mut [Stored<'a>], missing: &mut Missing) -> Dependency {
        let earlier =
            job.hashes[..stored.len()].iter().map(|&hash| self.queues.last_involving(job.session, hash));
        let earlier = earlier.fold(Dependency::None, Ord::max);
        let may_precede = job.access == Access::Read && earlier == Dependency::None;
        let dependency = self.fill(job, stored, missing, may_precede).max(earlier);
        // S4: it sees the pending writes of all its keys or of none, or it could see half an `MSET`. A key's
        // expiry counts as the newest of them, since a pending transaction may have found that key alive.
        let has_expired =
            |stored: &Stored<'_>| stored.entry.as_ref().is_some_and(|entry| self.has_expired(entry));
        if may_precede
            && (dependency != Dependency::None || stored.iter().any(has_expired))
            && !hooks::sabotaged("S4.half")
        {
            return self.follow_writes(job, stored, missing).max(dependency);
        }
        dependency
    }

    #[cold]
    fn follow_writes(
        &self,
        job: &mut Job<O>,
        stored: &mut [Stored<'a>],
        missing: &mut Missing,
    ) -> Dependency {
        hooks::probe("store: a read could not precede a pending write");
        missing.clear();
        self.fill(job, stored, missing, false)
    }

    #[inline(always)]
    fn fill(
        &self,
        job: &mut Job<O>,
        stored: &mut [Stored<'a>],
        missing: &mut Missing,
        may_precede: bool,
    ) -> Dependency {
        let (job, mut dependency) = (&mut **job, Dependency::None);
        for (number, (&hash, stored)) in job.hashes[..stored.len()].iter().zip(stored).enumerate() {
            stored.identity = Some(self.ownership.identity(hash));
            if self.ownership.is_blind(job.access) || !job.is_first(number) || job.refusal.is_some() {
                continue;
            }
            match self.state(hash, job.work.key(number), may_precede) {
                State::Known(entry, written_by) => {
                    (stored.entry, dependency) = (entry, written_by.max(dependency))
                }
                State::Outgoing(entry) => *stored = Stored { entry, identity: None },
                State::Unreadable(_) if job.access == Access::Overwrite => {}
                State::Unreadable(error) => job.refusal = Some(Box::new(error.clone().into())),
                State::Missing => missing.push(number as u32),
            }
        }
        dependency
    }

    #[inline(always)]
    fn state(&self, hash: KeyHash, key: &[u8], may_precede: bool) -> State<'a> {
        let queues = self.queues;
        let committed = self.cached.committed(queues, self.ownership.number, hash, || key);
        let Some((write, batch)) = queues.pending(hash, key) else { return committed };
        let pending = write.value.as_ref().map(entry_of);
        match committed {
            State::Known(entry, _)
                if may_precede && !entry.as_ref().is_some_and(|entry| self.has_expired(entry)) =>
            {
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
}

#[inline(never)]
fn committed<'a, O: Operation>(
    queues: &'a Queues<O>,
    values: &'a Values,
    owner: u32,
    hash: KeyHash,
    key: &[u8],
) -> State<'a> {
    match queues.lines.loaded(hash, key) {
        Some(Ok(value)) => State::Known(value.as_ref().map(entry_of), Dependency::None),
        Some(Err(error)) => State::Unreadable(error),
        None => values
            .peek(owner, hash.full, key)
            .map_or(State::Missing, |entry| State::Known(Some(entry), Dependency::None)),
    }
}

impl<O: Operation> Queues<O> {
    /// S4: what a job depends on if it saw the newest state of all its keys.
    pub fn newest_batch(&self, job: &Job<O>) -> Dependency {
        let batches = job.keys().map(|(hash, key)| {
            let written_by = self.pending(hash, key).map_or(Dependency::None, |(_, batch)| batch);
            written_by.max(self.last_involving(job.session, hash))
        });
        batches.fold(Dependency::None, Ord::max)
    }

    /// Whether the key has just one state, the committed one, and no job in any batch.
    #[inline(always)]
    pub fn is_settled(&self, hash: KeyHash) -> bool {
        !self.staged.may_concern(hash) && !self.flying.may_concern(hash)
    }

    /// The later batch in which this session has a job on this key. Its next must not finish before that.
    #[inline(always)]
    pub fn last_involving(&self, session: u64, hash: KeyHash) -> Dependency {
        if self.staged.involves(session, hash) {
            Dependency::Staged
        } else if self.flying.involves(session, hash) {
            Dependency::Flying
        } else {
            Dependency::None
        }
    }

    /// S124: the later batch with a script that this job must not pass. If that runs again, it may reach other keys.
    #[inline(always)]
    pub fn last_reaching_for(&self, job: &Job<O>) -> Dependency {
        if !self.may_have_reachers || hooks::sabotaged("S124") {
            Dependency::None
        } else if self.staged.may_reach_for(job) {
            Dependency::Staged
        } else if self.flying.batches.iter().any(|flying| flying.batch.may_reach_for(job)) {
            Dependency::Flying
        } else {
            Dependency::None
        }
    }

    /// The key's newest write that is not committed.
    #[inline(always)]
    pub fn pending(&self, hash: KeyHash, key: &[u8]) -> Option<(&Write, Dependency)> {
        let staged = self.staged.find(hash, key).map(|write| (write, Dependency::Staged));
        staged.or_else(|| Some((self.flying.find(hash, key)?, Dependency::Flying)))
    }

    /// The pending write or the load that `value`, a state of this key, lies in.
    #[cold]
    pub fn holder_of(&self, hash: KeyHash, key: &[u8], value: &[u8]) -> Option<&Bytes> {
        let written = self.pending(hash, key).and_then(|(write, _)| write.value.as_ref());
        let loaded = self.lines.loaded(hash, key).and_then(|loaded| loaded.as_ref().ok()?.as_ref());
        let mut holders = written.into_iter().chain(loaded).map(|held| &held.bytes);
        holders.find(|bytes| std::ptr::eq(&bytes[..], value))
    }
}
