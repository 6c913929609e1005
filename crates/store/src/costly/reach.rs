//! S33: an operation may use keys that it did not name.
//!
//! It asks for one by name, and suspends. That makes it [costly](crate::costly). Its task then enters the key's line, loads
//! the value, and lets it go on. If another job is ahead in that line, it gives way and later begins again. Either way
//! the key is from then on like those that it named.
//!
//! S99: a script that clears a backlog deletes several names for each job, and most are absent. Those get no line.
//!
//! S119: it may ask in the same way for a count that another node has. It holds its keys meanwhile.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use rustc_hash::FxHashMap;
use tenure_host::{hooks, now};
use tenure_partition::{Key, KeyHash, Value};

use crate::attempt::Held;
use crate::costly::{Run, Stop};
use crate::keys::{Change, entry_of, has_ended};
use crate::later_times::Lookout;
use crate::pages::extent_in;
use crate::{Keys, Operation, Refusal, Time};

/// A job's keys are staged in one turn.
pub(crate) const MOST_REACHED: usize = 1 << 17;
/// What holding a key takes, besides its name and value.
const KEY_BYTES: usize = 256;
/// Until a job has this many keys, absent ones get lines too. Then it need not look for any twice.
const FEW_KEYS: usize = 1024;
/// Nothing is kept of a key that is passed over. This bounds how often a job may wait for the pool to tell of one.
const PASSED_BYTES: usize = 32;
/// S100: several times what a script takes to find and delete a job, even on a helper thread of a busy machine.
const TIME_FOR_A_DELETION: Duration = Duration::from_millis(1);
/// For all of an attempt's counts. It is long enough for a takeover, and leaves time to be saved within the promised 5 s.
const TIME_FOR_COUNTS: Duration = Duration::from_millis(2500);

/// It is told how long it may take.
type Inquiry = Box<dyn FnOnce(Duration) -> LocalBoxFuture<'static, Option<usize>>>;

/// What one attempt knows of keys by name.
#[derive(Default)]
pub(crate) struct Reach {
    /// Of all the job's keys, once it has asked for any.
    numbers: FxHashMap<Key, usize>,
    /// Of the keys that it has gained in this attempt.
    pub values: Vec<Option<Value>>,
    /// With whether it is only to be deleted.
    wanted: Cell<Option<(Key, bool)>>,
    /// The answer, if that key is absent and was passed over.
    absent: Cell<Option<Key>>,
    /// The stored keys that the last slice deleted.
    pub deleted: RefCell<Vec<usize>>,
    inquiry: Cell<Option<Inquiry>>,
    count: Cell<Option<usize>>,
    time_counting: Duration,
    /// From when the attempt has read the time.
    pub lookout: Option<Rc<Lookout>>,
}

impl Keys<'_> {
    /// The number of any key of the partition. After `None` the operation must [suspend](Self::suspend), and ask again.
    /// It must have said that it [may reach](Operation::may_reach).
    pub fn reach(&self, name: &[u8]) -> Option<usize> {
        self.reach?.ask_for(name, false)
    }

    /// The same for a key that it will only delete. One that is absent may get no number.
    pub fn reach_to_delete(&self, name: &[u8]) -> Option<Option<usize>> {
        if self.reach?.absent.take().is_some_and(|absent| absent[..] == *name) {
            return Some(None);
        }
        self.reach?.ask_for(name, true).map(Some)
    }

    /// The same for a count. If `inquiry` finds none, the operation is refused.
    pub fn reach_for_count(&self, inquiry: Inquiry) -> Option<usize> {
        let count = self.reach?.count.take();
        self.reach?.inquiry.set(count.is_none().then_some(inquiry));
        count
    }
}

impl Reach {
    /// S125.
    pub fn has_changed_since_its_time(&self, keys: &[KeyHash]) -> bool {
        self.lookout.as_ref().is_some_and(|it| it.has_seen_any(keys))
    }

    fn ask_for(&self, name: &[u8], only_to_delete: bool) -> Option<usize> {
        let number = self.numbers.get(name).copied();
        self.wanted.set(number.is_none().then(|| (Key::from_slice(name), only_to_delete)));
        self.absent.set(None);
        number
    }
}

impl<O: Operation> Run<O> {
    /// Finds the key or count that the last slice asked for, if any. The job has `other_bytes` besides what is held.
    pub async fn reach(&self, held: &mut Held<'_>, other_bytes: usize) -> Result<(), Stop> {
        if let Some(inquiry) = held.reach.inquiry.take() {
            return self.count(inquiry, &mut held.reach).await.ok_or(Stop::Refused(Refusal::Uncounted));
        }
        let Some((key, only_to_delete)) = held.reach.wanted.take() else { return Ok(()) };
        let (numbers, site) = (&mut held.reach.numbers, &self.ownership.shared.site);
        let number = self.with_job(|job| job.hashes.len());
        if numbers.is_empty() {
            self.with_job(|job| {
                numbers.extend((0..number).map(|at| (Key::from_slice(job.work.key(at)), at)))
            });
        }
        let (limit, hash) = (site.limits().key_bytes, site.hash_in(&key, false));
        if numbers.contains_key(&key) {
            return Ok(());
        } else if key.len() > limit {
            return Err(Stop::Refused(Refusal::TooLarge { what: "the key", limit }));
        } else if only_to_delete
            && (number >= FEW_KEYS || hooks::provoke("store: pass over an absent key early"))
            && self.stays_absent(&key, hash).await?
            // It may have been alive at this job's time. With a line, it makes the job begin again.
            && !held.reach.has_changed_since_its_time(&[hash])
        {
            hooks::probe("store: a job passed over an absent key");
            held.reach.absent.set(Some(key));
            held.bytes += PASSED_BYTES;
            return self.afford(held.bytes + other_bytes);
        } else if number >= MOST_REACHED {
            return Err(Stop::Refused(Refusal::TooWide));
        }
        hooks::probe("store: a job reached for a key");
        held.bytes += KEY_BYTES + 3 * key.len();
        held.reach.numbers.insert(key.clone(), number);
        if !self.ownership.queues.borrow_mut().lines.widen(self.position, hash, key) {
            return Err(Stop::Behind);
        }
        let value = self.gather_one(number).await?;
        held.bytes += value.as_ref().map_or(0, |value| value.bytes.len());
        held.reach.values.push(value);
        self.afford(held.bytes + other_bytes)
    }

    async fn count(&self, inquiry: Inquiry, reach: &mut Reach) -> Option<()> {
        let (began, time_left) = (now(), TIME_FOR_COUNTS.checked_sub(reach.time_counting)?);
        reach.count.set(Some(self.await_replies(inquiry(time_left)).await?));
        reach.time_counting += began.elapsed();
        Some(())
    }

    /// S99: an earlier job that could write the key would have a line or a pending write, and later ones wait for this.
    async fn stays_absent(&self, key: &[u8], hash: KeyHash) -> Result<bool, Stop> {
        let ownership = &self.ownership;
        let is_left_alone = || {
            let queues = ownership.queues.borrow();
            queues.lines.shields(self.position, hash, key) && queues.pending(hash, key).is_none()
                || hooks::sabotaged("S99")
        };
        if !is_left_alone()
            || ownership.shared.cache.borrow().values.peek(ownership.number, hash.full, key).is_some()
        {
            return Ok(false);
        } else if self.partition.surely_lacks(key, hash) {
            return Ok(true);
        }
        ownership.count_load();
        let found = ownership.fetch(&self.partition, key, hash, 0).await;
        Ok(found.map_err(|error| Stop::Refused(error.into()))?.value.is_none() && is_left_alone())
    }

    /// S100: lets go of the values that the last slice deleted, and returns the time that this has earned.
    pub fn settle_deleted(&self, held: &mut Held<'_>) -> Duration {
        let deleted = held.reach.deleted.take();
        for reached in deleted.iter().filter_map(|number| number.checked_sub(held.values.len())) {
            // S19 still needs a head that has pages.
            let value = held.reach.values[reached].take_if(|value| extent_in(entry_of(value)).is_none());
            held.bytes -= value.map_or(0, |value| value.bytes.len());
        }
        TIME_FOR_A_DELETION * deleted.len() as u32
    }

    /// Extends an execution's changes to the keys that have been reached. S11: one that has expired gets a tombstone.
    pub fn admit_reached(&self, held: &Held<'_>, changes: &mut Vec<Change>, time: Time) {
        for value in &held.reach.values[changes.len() - held.values.len()..] {
            let has_expired = has_ended(value, time);
            if has_expired {
                let identity = self.ownership.identity(self.with_job(|job| job.hashes[changes.len()]));
                self.ownership.shared.versions.borrow_mut().forget(identity);
            }
            changes.push(if has_expired { Change::Expired } else { Change::None });
        }
    }
}
