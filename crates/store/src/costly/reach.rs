//! S33: an operation may use keys that it did not name.
//!
//! It asks for one by name, and suspends. That makes it [costly](crate::costly). Its task then enters the key's line, loads
//! the value, and lets it go on. If another job is ahead in that line, it gives way and later begins again. Either way
//! the key is from then on like those that it named.

use std::cell::Cell;

use rustc_hash::FxHashMap;
use tenure_host::hooks;
use tenure_partition::{Key, Value};

use crate::attempt::Held;
use crate::costly::{Run, Stop};
use crate::keys::Change;
use crate::{Keys, Operation, Refusal, Time};

pub(crate) const MOST_REACHED: usize = 1 << 16;
/// What holding a key takes, besides its name and value.
const KEY_BYTES: usize = 256;

/// What one attempt knows of keys by name.
#[derive(Default)]
pub(crate) struct Reach {
    /// Of all the job's keys, once it has asked for any.
    numbers: FxHashMap<Key, usize>,
    /// Of the keys that it has gained in this attempt.
    pub values: Vec<Option<Value>>,
    wanted: Cell<Option<Key>>,
}

impl Keys<'_> {
    /// The number of any key of the partition. After `None` the operation must [suspend](Self::suspend), and ask again.
    /// It must have said that it [may reach](Operation::may_reach).
    pub fn reach(&self, name: &[u8]) -> Option<usize> {
        let reach = self.reach?;
        let number = reach.numbers.get(name).copied();
        reach.wanted.set(number.is_none().then(|| Key::from_slice(name)));
        number
    }
}

impl<O: Operation> Run<O> {
    /// Finds the key that the last slice asked for, if any. The job has `other_bytes` besides what is held.
    pub async fn reach(&self, held: &mut Held<'_>, other_bytes: usize) -> Result<(), Stop> {
        let Some(key) = held.reach.wanted.take() else { return Ok(()) };
        let (numbers, site) = (&mut held.reach.numbers, &self.ownership.shared.site);
        let number = self.with_job(|job| job.hashes.len());
        if numbers.is_empty() {
            self.with_job(|job| {
                numbers.extend((0..number).map(|at| (Key::from_slice(job.work.key(at)), at)))
            });
        }
        let limit = site.limits().key_bytes;
        if numbers.contains_key(&key) {
            return Ok(());
        } else if key.len() > limit {
            return Err(Stop::Refused(Refusal::TooLarge { what: "the key", limit }));
        } else if number >= MOST_REACHED {
            return Err(Stop::Refused(Refusal::TooWide));
        }
        hooks::probe("store: a job reached for a key");
        held.bytes += KEY_BYTES + 3 * key.len();
        numbers.insert(key.clone(), number);
        if !self.ownership.queues.borrow_mut().lines.widen(self.position, site.hash_in(&key, false), key) {
            return Err(Stop::Behind);
        }
        let value = self.gather_one(number).await?;
        held.bytes += value.as_ref().map_or(0, |value| value.bytes.len());
        held.reach.values.push(value);
        self.afford(held.bytes + other_bytes)
    }

    /// Extends an execution's changes to the keys that have been reached. S11: one that has expired gets a tombstone.
    pub fn admit_reached(&self, held: &Held<'_>, changes: &mut Vec<Change>, time: Time) {
        for value in &held.reach.values[changes.len() - held.values.len()..] {
            let deadline_ms = value.as_ref().and_then(|value| value.deadline_ms);
            let has_expired = deadline_ms.is_some_and(|deadline_ms| deadline_ms <= time.earliest_ms);
            if has_expired {
                let identity = self.ownership.identity(self.with_job(|job| job.hashes[changes.len()]));
                self.ownership.shared.versions.borrow_mut().forget(identity);
            }
            changes.push(if has_expired { Change::Expired } else { Change::None });
        }
    }
}
