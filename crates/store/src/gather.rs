//! Collecting the newest state of a costly job's keys.
//!
//! A long value's head is read first. So a job that needs too much is refused before it has loaded any of it,
//! and one that needs no values loads none.

use bytes::Bytes;
use futures_util::future::try_join;
use futures_util::{FutureExt, StreamExt, stream};
use tenure_collections::may_have_field_deadlines;
use tenure_host::{hooks, next_turn};
use tenure_partition::{Error, Key, Value};

use crate::attempt::Held;
use crate::costly::{Run, Stop};
use crate::loads::ONE_RECORD_BYTES;
use crate::pages::is_page;
use crate::stats::count;
use crate::{Access, Operation};

/// Enough to keep a link busy. Its window bounds the bytes.
pub(crate) const LOADS_AT_ONCE: usize = 512;
/// Reading a record up to this long costs little more than reading its head.
const UNNEEDED_BYTES: usize = 2 << 10;
/// What holding a hidden key takes, besides its value.
const PIN_BYTES: usize = 128;

struct Gathered {
    /// Under the number of each key's first occurrence, as is `is_needed`. One that is not needed is empty.
    values: Vec<Option<Value>>,
    is_needed: Vec<bool>,
    /// Needed values of which only the head has been read.
    left_out: Vec<usize>,
    /// Of all the needed values, those included.
    bytes: usize,
}

impl Gathered {
    fn note(&mut self, number: usize, mut value: Option<Value>, left_out_bytes: usize) {
        self.is_needed[number] |= value.as_ref().is_some_and(|value| may_have_field_deadlines(value.kind));
        match &mut value {
            Some(value) if self.is_needed[number] => {
                self.bytes += value.bytes.len() + left_out_bytes;
                self.left_out.extend((left_out_bytes > 0).then_some(number));
            }
            Some(value) => value.bytes = Bytes::new(),
            None => {}
        }
        self.values[number] = value;
    }
}

impl<O: Operation> Run<O> {
    pub async fn gather(&self, is_blind: bool) -> Result<Vec<Option<Value>>, Stop> {
        self.pace().await;
        let (count, access) = self.with_job(|job| (job.hashes.len(), job.access));
        let (values, mut is_needed) = (vec![None; count], vec![false; count]);
        if is_blind {
            return Ok(values);
        }
        self.with_job(|job| {
            self.ownership.note_reads(job);
            let needs_all = job.work.may_reach();
            (0..count)
                .filter(|_| access != Access::Overwrite)
                .for_each(|number| is_needed[job.first(number)] |= needs_all || job.work.needs_value(number));
        });
        let mut gathered = Gathered { values, is_needed, left_out: Vec::new(), bytes: 0 };

        let mut unknown = Vec::new();
        for number in 0..count {
            self.pace().await;
            let is_needed = gathered.is_needed[number];
            match self.at_hand(number, is_needed)? {
                Some((value, left_out_bytes)) => gathered.note(number, value, left_out_bytes),
                None => unknown.push((number, if is_needed { ONE_RECORD_BYTES } else { UNNEEDED_BYTES })),
            }
            self.afford(gathered.bytes)?;
        }
        self.load(unknown, |number, value, left_out_bytes| {
            gathered.note(number, value, left_out_bytes);
            self.afford(gathered.bytes)
        })
        .await?;
        if (count, access) == (1, Access::Update) {
            // It will most likely write as much, and would load again if it found no room for that.
            self.afford(3 * gathered.bytes)?;
        }
        let long = gathered.left_out.iter().map(|&number| (number, usize::MAX)).collect();
        self.load(long, |number, value, _| {
            gathered.values[number] = value;
            Ok(())
        })
        .await?;
        Ok(gathered.values)
    }

    /// Loads pages or marks, and holds them. The job has `other_bytes` besides.
    ///
    /// S6: they have no pending write, or they would have been found. Nor can they get one, since the job is first in their
    /// head's line. So what is loaded stays true for as long as the job needs it, and may be cached.
    pub async fn pin(
        &self,
        mut wanted: Vec<Key>,
        held: &mut Held<'_>,
        other_bytes: usize,
    ) -> Result<(), Stop> {
        let (ownership, shared) = (&self.ownership, &self.ownership.shared);
        wanted.sort_unstable();
        wanted.dedup();
        let load = async |key: Key| {
            let hash = shared.site.hash_in(&key, true);
            ownership.count_load();
            let found = ownership.fetch(&self.partition, &key, hash, usize::MAX).await;
            match found {
                Ok(found) if is_page(&key, hash) => {
                    count(&shared.counters.reads, 1);
                    shared.cache.borrow_mut().read(ownership.number, hash, &key);
                    ownership.tell_cache(&key, hash, &found, true);
                    Ok((key, found.value))
                }
                // It costs the space of any pages, where a refusal would leave the key as it is for good.
                Err(Error::Damaged { .. }) if !is_page(&key, hash) => Ok((key, None)),
                found => {
                    hooks::probe("store: a write loaded its key's mark");
                    found.map(|found| (key, found.value))
                }
            }
        };
        let around = self.pages_around(&wanted, held);
        let pinning = async {
            let mut loads = stream::iter(wanted).map(load).buffer_unordered(LOADS_AT_ONCE);
            while let Some(loaded) = loads.next().await {
                let (key, value) = loaded.map_err(|error| Stop::Refused(error.into()))?;
                held.bytes += PIN_BYTES + value.as_ref().map_or(0, |value| value.bytes.len());
                held.pinned.insert(key, value.map(|value| value.bytes));
                self.afford(held.bytes + other_bytes)?;
                self.end_load().await;
            }
            Ok(())
        };
        try_join(pinning, self.warm(around).map(Ok)).await.map(drop)
    }

    pub async fn end_load(&self) {
        self.ownership.queues.borrow_mut().obstacle = None;
        // Not `pace`, which can take many turns: other readers may be queued behind these loads.
        if self.ownership.shared.costly.is_over() {
            next_turn().await;
        }
        self.note_progress();
    }

    /// For a key that the job has just reached.
    pub async fn gather_one(&self, number: usize) -> Result<Option<Value>, Stop> {
        let shared = &self.ownership.shared;
        count(&shared.counters.reads, 1);
        self.with_job(|job| {
            shared.cache.borrow_mut().read(self.ownership.number, job.hashes[number], job.work.key(number));
        });
        if let Some((value, 0)) = self.at_hand(number, true)? {
            return Ok(value);
        }
        let mut loaded = None;
        let keep = |_, value, _| {
            loaded = value;
            Ok(())
        };
        self.load(vec![(number, usize::MAX)], keep).await?;
        Ok(loaded)
    }

    /// The key's value, with its length if that was left out. `None` if it must be loaded.
    fn at_hand(&self, number: usize, is_needed: bool) -> Result<Option<(Option<Value>, usize)>, Stop> {
        let (queues, cache) = (self.ownership.queues.borrow(), self.ownership.shared.cache.borrow());
        let job = queues.lines.job(self.position);
        let (hash, key) = (job.hashes[number], job.work.key(number));
        if !job.is_first(number) {
            Ok(Some((None, 0)))
        } else if let Some((write, _)) = queues.pending(hash, key) {
            Ok(Some((write.value.clone(), 0)))
        } else if let Some((loaded, left_out_bytes)) = queues.lines.loaded_in_part(hash, key) {
            Ok(Some((loaded.clone().map_err(|error| Stop::Refused(error.into()))?, left_out_bytes)))
        } else {
            Ok(cache.values.peek(self.ownership.number, hash.full, key).map(|entry| {
                let is_needed = is_needed || may_have_field_deadlines(entry.kind);
                let bytes = Bytes::copy_from_slice(if is_needed { entry.value } else { &[] });
                (Some(Value { kind: entry.kind, deadline_ms: entry.deadline_ms, bytes }), 0)
            }))
        }
    }

    /// Loads each key, without its value if that is longer than the number beside it.
    ///
    /// S6: none of them has a pending write, nor can get one, so what is loaded may be cached and shared.
    async fn load(
        &self,
        wanted: Vec<(usize, usize)>,
        mut note: impl FnMut(usize, Option<Value>, usize) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let load = async |(number, most_bytes): (usize, usize)| {
            let (key, hash, for_client) = self.with_job(|job| {
                (
                    Key::from_slice(job.work.key(number)),
                    job.hashes[number],
                    job.work.is_client_read(job.access),
                )
            });
            self.ownership.count_load();
            let found = self.ownership.fetch(&self.partition, &key, hash, most_bytes).await;
            let found = found.map_err(|error| Stop::Refused(error.into()))?;
            if for_client {
                self.ownership.tell_cache(&key, hash, &found, true);
            }
            Ok((number, found))
        };
        let mut loads = stream::iter(wanted).map(load).buffer_unordered(LOADS_AT_ONCE);
        while let Some(loaded) = loads.next().await {
            let (number, found) = loaded?;
            self.ownership.queues.borrow_mut().lines.share_with_followers(self.position, &found);
            note(number, found.value, found.left_out_bytes)?;
            self.end_load().await;
        }
        Ok(())
    }
}
