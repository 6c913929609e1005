//! A rewind's own reading of the logs.
//!
//! From where the archive ends, they tell the search of keys that have changed, so the archiver may be behind or down.
//! H11: from [the command's start](super::start), they tell of keys that clients have written since, which are left.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::iter::repeat;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tenure_archive::{Place, Search, Second, Subject, run_jobs};
use tenure_resp::{Value, key_slot};

use super::start::{Mark, READER};
use crate::cluster::{Cluster, RETRY_PAUSE};
use crate::connection::printable;
use crate::follow::lock;
use crate::log_page::{self, LogPage, USUAL_BYTES, first_slot, partition_of};
use crate::record::{Omission, is_data};
use crate::selection::Selection;
use crate::writing::Bar;

/// An owner keeps its log only for a reader that keeps up.
const POLL_PERIOD: Duration = Duration::from_millis(500);
const PARTITIONS_AT_ONCE: usize = 64;

#[derive(Default)]
struct Tail {
    partition: u16,
    cursor: Vec<u8>,
    /// The hold takes in this one too.
    kept: Vec<u8>,
    /// `None` while its owner doubts the time.
    told: Option<Second>,
    /// It has met a gap, so keys may have been written unseen.
    has_gap: bool,
    is_closed: bool,
    /// H34: its mark came late. These are the hashes of the keys that may have been written between the start and that.
    doubted: Option<HashSet<u64>>,
    /// By a key's hash, whether it is absent now. Two keys that share one are both left, and named.
    written: HashMap<u64, bool>,
    /// Those that the rewind is done with. Its own writes must not fill the map.
    done: Vec<Bytes>,
    left: Vec<Bytes>,
}

pub(super) struct Watch {
    selection: Arc<Selection>,
    start: Second,
    tails: Vec<Mutex<Tail>>,
    hasher: RandomState,
    /// Every write of the rewind is of this second or a later one.
    undo: OnceLock<Second>,
}

impl Watch {
    /// It goes on reading in the background.
    pub fn begin(
        cluster: &Cluster,
        start: Second,
        marks: Vec<Mark>,
        selection: &Arc<Selection>,
        jobs: u16,
    ) -> Arc<Watch> {
        let tail = |(partition, Mark { cursor, is_late })| {
            let (has_gap, doubted) = (cursor.is_empty(), is_late.then(HashSet::new));
            Tail { partition, cursor, has_gap, doubted, ..Tail::default() }
        };
        let watch = Arc::new(Watch {
            selection: selection.clone(),
            start,
            tails: (0..).zip(marks).map(tail).map(Mutex::new).collect(),
            hasher: RandomState::new(),
            undo: OnceLock::new(),
        });
        let (weak, cluster) = (Arc::downgrade(&watch), cluster.clone());
        thread::spawn(move || {
            loop {
                sleep(POLL_PERIOD);
                let Some(watch) = weak.upgrade() else { return };
                let tails = watch.tails.chunks(PARTITIONS_AT_ONCE).map(Ok);
                // A lasting error is met again before a write.
                _ = run_jobs(jobs.min(4), &cluster, tails, |cluster, tails| {
                    watch.note_writes(
                        cluster,
                        &mut Vec::from_iter(tails.iter().map(lock).filter(|it| !it.is_closed)),
                    )
                });
            }
        });
        watch
    }

    /// Tells the search of what the archive lacks. `second` is the rewind's.
    pub fn complete(
        &self,
        cluster: &Cluster,
        places: &[Place],
        second: Second,
        search: &mut Search<'_>,
        jobs: u16,
    ) -> Result<()> {
        let tail = |(partition, place): (u16, &Place)| Tail {
            partition,
            cursor: place.cursor.clone(),
            ..Tail::default()
        };
        let tails = Vec::from_iter((0..).zip(places).map(tail).map(Mutex::new));
        run_jobs(jobs, cluster, tails.chunks(PARTITIONS_AT_ONCE).map(Ok), |cluster, tails| {
            let mut tails = Vec::from_iter(tails.iter().map(lock));
            // The two readings share a hold, so neither may move it while the other is under way.
            let watched = Vec::from_iter(tails.iter().map(|tail| self.tail(tail.partition)));
            tails.iter_mut().zip(&watched).for_each(|(tail, watched)| tail.kept.clone_from(&watched.cursor));
            self.catch_up(cluster, &mut tails, |tail, key, is_absent, own| {
                // H33
                ensure!(own.is_none_or(|own| !own.is_well_before(second)), "{}", super::went_back(second));
                search.note_change(tail.partition, key, is_absent, own)
            })
        })?;
        tails.iter().map(lock).filter(|tail| tail.has_gap).for_each(|tail| search.note_gap(tail.partition));
        Ok(())
    }

    /// H34: for each key of the plan, with a second before which all its known changes were made.
    pub fn vet(&self, partition: u16, key: &[u8], changed_before: Option<Second>) {
        if changed_before.is_none_or(|before| before > self.start)
            && let Some(doubted) = &mut self.tail(partition).doubted
        {
            doubted.insert(self.hasher.hash_one(key));
        }
    }

    fn tail(&self, partition: u16) -> MutexGuard<'_, Tail> {
        lock(&self.tails[usize::from(partition)])
    }

    /// Reads each log to its end, and gives `note` every selected key, whether it was deleted, and its second.
    fn catch_up(
        &self,
        cluster: &mut Cluster,
        tails: &mut [MutexGuard<'_, Tail>],
        note: impl Fn(&mut Tail, &[u8], bool, Option<Second>) -> Result<()>,
    ) -> Result<()> {
        let mut behind = Vec::from_iter(tails.iter_mut().map(|tail| &mut **tail));
        while !behind.is_empty() {
            let slots =
                Vec::from_iter(behind.iter().map(|tail| first_slot(tail.partition, self.tails.len() as u16)));
            let replies = cluster.pipeline(&slots, |index, connection| {
                log_page::ask(
                    connection,
                    slots[index],
                    READER,
                    [&behind[index].cursor, &behind[index].kept],
                    USUAL_BYTES,
                );
            })?;
            for (tail, reply) in std::mem::take(&mut behind).into_iter().zip(replies) {
                let page = match &reply {
                    Value::Error(text) if !text.starts_with(b"GENERATION") => {
                        bail!("cannot read the cluster's latest changes: {}", printable(text))
                    }
                    Value::Null | Value::Error(_) => {
                        (tail.has_gap, tail.cursor, tail.kept) = (true, Vec::new(), Vec::new());
                        behind.push(tail);
                        continue;
                    }
                    reply => LogPage::of(reply)?,
                };
                for (change, second) in
                    page.batches.iter().flat_map(|it| it.changes.iter().zip(repeat(it.second)))
                {
                    match change.subject {
                        Subject::Key(key) if self.selection.has(key) => {
                            note(tail, key, change.value.is_none(), second)?
                        }
                        _ => {}
                    }
                }
                page.cursor.clone_into(&mut tail.cursor);
                tail.told = page.told;
                behind.extend((!page.is_last).then_some(tail));
            }
        }
        Ok(())
    }

    fn note_writes(&self, cluster: &mut Cluster, tails: &mut [MutexGuard<'_, Tail>]) -> Result<()> {
        self.catch_up(cluster, tails, |tail, key, is_absent, _| {
            tail.written.insert(self.hasher.hash_one(key), is_absent);
            Ok(())
        })?;
        for tail in tails {
            for key in std::mem::take(&mut tail.done) {
                tail.written.remove(&self.hasher.hash_one(&key[..]));
            }
        }
        Ok(())
    }

    /// Stops reading the other partitions. No key will be written before `undo`, which it returns.
    pub fn open_for(&self, partitions: &[u16], undo: Second) -> Second {
        let mut is_open = vec![false; self.tails.len()];
        partitions.iter().for_each(|&partition| is_open[usize::from(partition)] = true);
        (0..).zip(is_open).filter(|(_, is_open)| !is_open).for_each(|(partition, _)| self.close(partition));
        *self.undo.get_or_init(|| undo)
    }

    pub fn close(&self, partition: u16) {
        *self.tail(partition) = Tail { partition, is_closed: true, ..Tail::default() };
    }

    pub fn forget(&self, partition: u16, keys: Vec<Bytes>) {
        self.tail(partition).done.extend(keys);
    }

    /// The keys that have been barred since the last call, except those that were to be deleted and are gone anyway.
    pub fn take_left(&self, partition: u16, were_to_be_deleted: bool) -> Vec<Omission> {
        let tail = &mut *self.tail(partition);
        let omission = |key: Bytes| {
            let reason = match tail.written.get(&self.hasher.hash_one(&key[..])) {
                Some(true) if were_to_be_deleted && !tail.has_gap => return None,
                Some(_) => "it was changed during the rewind",
                None => "it may have been changed during the rewind",
            };
            Some(Omission { key, reason: reason.into() })
        };
        std::mem::take(&mut tail.left).into_iter().filter_map(omission).collect()
    }
}

impl Bar for Watch {
    fn has_made_room(&self) -> bool {
        true
    }

    /// The keys are of one partition.
    fn bars(&self, cluster: &mut Cluster, keys: &[&Bytes]) -> Result<Vec<bool>> {
        if !keys.iter().any(|key| is_data(key)) {
            return Ok(vec![false; keys.len()]);
        }
        let partition = partition_of(key_slot(keys[0]), self.tails.len() as u16);
        let mut tails = [self.tail(partition)];
        self.note_writes(cluster, &mut tails)?;
        // A write that gets no second is in a gap, which no undoing can go to.
        while tails[0].told.is_some_and(|told| Some(&told) < self.undo.get()) {
            sleep(RETRY_PAUSE);
            self.note_writes(cluster, &mut tails)?;
        }
        let [mut tail] = tails;
        let is_barred = |key: &&Bytes| {
            let hash = self.hasher.hash_one(&key[..]);
            let is_doubted = tail.doubted.as_ref().is_some_and(|doubted| doubted.contains(&hash));
            is_data(key) && (tail.has_gap || is_doubted || tail.written.contains_key(&hash))
        };
        let barred = Vec::from_iter(keys.iter().map(is_barred));
        tail.left.extend(
            keys.iter().zip(&barred).filter(|(_, is_barred)| **is_barred).map(|(&key, _)| key.clone()),
        );
        Ok(barred)
    }
}
