//! Adding what a job has changed to its partition's next batch.

use tenure_cache::Values;
use tenure_collections::{Cause, Expiry};
use tenure_host::hooks;
use tenure_partition::{Key, Partition};

use crate::clock::Origin;
use crate::execute::Delay;
use crate::job::Job;
use crate::keys::{Change, Need};
use crate::observer::{Expired, Found};
use crate::ownership::{Ownership, Queues};
use crate::pages::{PageWork, Replaced, Settlement};
use crate::{Access, Operation, Refusal};

/// What is staged with a job's changes.
#[derive(Default)]
pub(crate) struct Effects {
    pub need: Need,
    /// Of its puts.
    pub cause: Cause,
    pub origin: Option<Origin>,
    /// The keys that it found expired, whatever it then put in their place.
    pub expired: Expired,
    pub settlement: Option<Box<Settlement>>,
    /// Of the values that it deletes or replaces.
    pub replaced_bytes: usize,
}

/// The numbers of the keys that get a record.
#[inline]
pub(crate) fn changed(changes: &[Change]) -> impl Iterator<Item = usize> {
    (0..changes.len()).filter(|&number| !matches!(changes[number], Change::None))
}

impl<O: Operation> Ownership<O> {
    /// As [`Self::stage`], for a job that was executed on the spot. It has yet to settle its pages, and may have to wait.
    #[inline]
    pub fn try_stage(
        &self,
        queues: &mut Queues<O>,
        values: &Values,
        job: &mut Job<O>,
        (changes, pages): (&mut [Change], PageWork),
        effects: Effects,
    ) -> Result<bool, Delay> {
        if queues.bars_puts && effects.need.is_put() {
            job.puts = true;
            return Err(Delay::Barred);
        }
        let mut replaced = Replaced::default();
        if self.paging().may_have_pages() {
            for number in changed(changes) {
                let (key, hash) = (job.work.key(number), job.hashes[number]);
                replaced.note(number, self.newest_extent(queues, (values, None), key, hash));
            }
            if !replaced.missing_marks.is_empty() {
                return Err(Delay::Pages(replaced.missing_marks));
            }
        }
        match Settlement::of(job, changes, &replaced, pages) {
            Ok(Some(settlement)) if settlement.has_orphans() && !self.paging().knows_graves() => {
                Err(Delay::Costly)
            }
            Ok(settlement) => Ok(self.stage(queues, job, changes, Effects { settlement, ..effects })),
            Err(refusal) => {
                job.refuse(refusal);
                Ok(false)
            }
        }
    }

    /// Adds all of a job's changes to the next batch, or refuses it and adds none.
    pub fn stage(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        changes: &mut [Change],
        Effects { need, cause, origin, mut expired, settlement, replaced_bytes }: Effects,
    ) -> bool {
        if let Some(origin) = origin {
            if !self.shared.clock.is_known() {
                job.refuse(Refusal::NoTime);
                return false;
            }
            // A costly job's may be older than the batch.
            queues.staged.origin =
                queues.staged.origin.filter(|first| first.at <= origin.at).or(Some(origin));
        }
        let (site, limit) = (&self.shared.site, self.shared.site.limits().value_bytes);
        let put_bytes =
            |change: &Change| if let Change::Put(value) = change { Some(value.bytes.len()) } else { None };
        let largest_put = changes.iter().filter_map(put_bytes).max();
        // What pages held is not known here, and a pop must not be refused.
        let freed_bytes = if settlement.is_some() { usize::MAX } else { replaced_bytes };
        let need = match self.make_sure_of_receipt(queues, job, freed_bytes) {
            Ok(true) => Need::Growth,
            Ok(false) => need,
            Err(refusal) => {
                job.refuse(refusal);
                return false;
            }
        };
        (job.puts, job.only_renews) = (need.is_put(), need == Need::Renewal);
        if largest_put.max(settlement.as_deref().map(Settlement::largest_value)) > Some(limit) {
            job.refuse(Refusal::TooLarge { what: "the value", limit });
            return false;
        }
        if need == Need::Growth && site.is_full() {
            job.refuse(Refusal::Full);
            return false;
        }
        if job.puts && self.fenced().is_some_and(|partition| partition.has_most_keys()) {
            job.refuse(Refusal::TooManyKeys);
            return false;
        }
        if job.puts && self.fenced().is_some_and(|partition| partition.has_largest_index()) {
            job.refuse(Refusal::IndexTooLarge);
            return false;
        }
        queues.staged.need = queues.staged.need.max(need);
        if let Some(settlement) = settlement {
            self.stage_settlement(queues, *settlement, job.work.is_reaping());
        }
        // A client's operation tells by itself of the fields that it ends.
        if cause == Cause::Expiry && !job.work.is_client() {
            expired.push((0, Expiry::SomeFields));
        }
        for (number, expiry) in expired {
            if !matches!(changes[number], Change::None) && !job.hashes[number].is_hidden {
                let key = Key::from_slice(job.work.key(number));
                queues.staged.expired.push(Found { serial: job.serial, key, expiry });
            }
        }
        for (number, change) in changes.iter_mut().enumerate() {
            let hash = job.hashes[number];
            if matches!(
                (&change, cause),
                (Change::Deleted, _) | (Change::Put(_), Cause::Expiry | Cause::Command)
            ) {
                self.shared.versions.borrow_mut().forget(self.identity(hash));
            }
            match std::mem::replace(change, Change::None) {
                Change::None => {}
                Change::Expired | Change::Deleted => queues.staged.write(hash, job.work.key(number), None),
                Change::Put(value) if cause != Cause::Command && !hooks::sabotaged("S49.feed") => {
                    queues.staged.write_unfed(hash, job.work.key(number), value)
                }
                Change::Put(value) => queues.staged.write(hash, job.work.key(number), Some(value)),
            }
        }
        job.has_staged = true;
        true
    }

    /// Whether the staged batch takes no more keys. Only one of over a segment can be, and needs a look at the pool's room.
    #[inline]
    pub fn is_batch_full(&self, partition: &Partition, queues: &Queues<O>) -> bool {
        let bytes = queues.staged.bytes;
        bytes >= self.shared.pool.layout().segment_bytes as usize && bytes >= partition.batch_bytes()
    }

    /// Another write of a staged key replaces the first, so it has room unless it is barred, or may bring more pages.
    #[inline]
    pub fn has_no_room_for(&self, partition: &Partition, queues: &Queues<O>, job: &Job<O>) -> bool {
        queues.bars_puts && job.puts && job.refusal.is_none()
            || job.access != Access::Read
                && self.is_batch_full(partition, queues)
                && (job.is_wide()
                    || queues.staged.has_pages
                    || job.keys().any(|(hash, key)| queues.staged.find(hash, key).is_none()))
    }
}
