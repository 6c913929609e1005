//! A rewind's own reading of the logs, from where the archive ends.
//!
//! What it finds at first tells the search of keys that have changed, so the archiver may be behind or down. H11: what it
//! finds later was written during the rewind, and such a key is left as it is.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use tenure_archive::{Archive, Place, Search, Second, Subject, run_jobs};
use tenure_resp::{Value, key_slot};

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
    told: Second,
    /// It has met a gap, so keys may have been written unseen.
    has_gap: bool,
    is_closed: bool,
    /// By a key's hash, whether it is absent now. Two keys that share one are both left, and named.
    written: HashMap<u64, bool>,
    /// Those that the rewind is done with. Its own writes must not fill the map.
    done: Vec<Bytes>,
    left: Vec<Bytes>,
}

pub(super) struct Watch {
    selection: Arc<Selection>,
    reader: u64,
    tails: Vec<Mutex<Tail>>,
    hasher: RandomState,
    /// Every write of the rewind is of this second or a later one.
    undo: OnceLock<Second>,
}

impl Watch {
    /// Tells the search of what the archive lacks, and goes on reading in the background.
    pub fn begin(
        cluster: &Cluster,
        archive: &Archive,
        places: &[Place],
        selection: &Arc<Selection>,
        search: &mut Search<'_>,
        jobs: u16,
    ) -> Result<Arc<Watch>> {
        let tail = |(partition, place): (u16, &Place)| Tail {
            partition,
            cursor: place.cursor.clone(),
            ..Tail::default()
        };
        let watch = Arc::new(Watch {
            selection: selection.clone(),
            // All rewinds share a hold, so that no number of them takes the archiver's place.
            reader: archive.reader() ^ 1,
            tails: (0..).zip(places).map(tail).map(Mutex::new).collect(),
            hasher: RandomState::new(),
            undo: OnceLock::new(),
        });
        run_jobs(jobs, cluster, watch.tails.chunks(PARTITIONS_AT_ONCE).map(Ok), |cluster, tails| {
            let mut tails = Vec::from_iter(tails.iter().map(lock));
            watch.catch_up(cluster, &mut tails, |tail, key, is_absent| {
                search.note_change(tail.partition, key, is_absent)
            })
        })?;
        for mut tail in watch.tails.iter().map(lock) {
            if std::mem::take(&mut tail.has_gap) {
                search.note_gap(tail.partition);
            }
        }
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
        Ok(watch)
    }

    fn tail(&self, partition: u16) -> MutexGuard<'_, Tail> {
        lock(&self.tails[usize::from(partition)])
    }

    /// Reads each log to its end, and gives `note` every selected key with whether it was deleted.
    fn catch_up(
        &self,
        cluster: &mut Cluster,
        tails: &mut [MutexGuard<'_, Tail>],
        note: impl Fn(&mut Tail, &[u8], bool) -> Result<()>,
    ) -> Result<()> {
        let mut behind = Vec::from_iter(tails.iter_mut().map(|tail| &mut **tail));
        while !behind.is_empty() {
            let slots =
                Vec::from_iter(behind.iter().map(|tail| first_slot(tail.partition, self.tails.len() as u16)));
            let replies = cluster.pipeline(&slots, |index, connection| {
                log_page::ask(
                    connection,
                    slots[index],
                    self.reader,
                    [&behind[index].cursor, &[]],
                    USUAL_BYTES,
                );
            })?;
            for (tail, reply) in std::mem::take(&mut behind).into_iter().zip(replies) {
                let page = match &reply {
                    Value::Error(text) if !text.starts_with(b"GENERATION") => {
                        bail!("cannot read the cluster's latest changes: {}", printable(text))
                    }
                    Value::Null | Value::Error(_) => {
                        (tail.has_gap, tail.cursor) = (true, Vec::new());
                        behind.push(tail);
                        continue;
                    }
                    reply => LogPage::of(reply)?,
                };
                for change in page.batches.iter().flat_map(|batch| &batch.changes) {
                    match change.subject {
                        Subject::Key(key) if self.selection.has(key) => {
                            note(tail, key, change.value.is_none())?
                        }
                        _ => {}
                    }
                }
                page.cursor.clone_into(&mut tail.cursor);
                match page.told {
                    Some(told) => tail.told = told,
                    None => behind.push(tail),
                }
            }
        }
        Ok(())
    }

    fn note_writes(&self, cluster: &mut Cluster, tails: &mut [MutexGuard<'_, Tail>]) -> Result<()> {
        self.catch_up(cluster, tails, |tail, key, is_absent| {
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
    /// The keys are of one partition.
    fn bars(&self, cluster: &mut Cluster, keys: &[&Bytes]) -> Result<Vec<bool>> {
        let partition = partition_of(key_slot(keys[0]), self.tails.len() as u16);
        let mut tails = [self.tail(partition)];
        self.note_writes(cluster, &mut tails)?;
        while Some(&tails[0].told) < self.undo.get() {
            sleep(RETRY_PAUSE);
            self.note_writes(cluster, &mut tails)?;
        }
        let [mut tail] = tails;
        let is_barred = |key: &&Bytes| {
            is_data(key) && (tail.has_gap || tail.written.contains_key(&self.hasher.hash_one(&key[..])))
        };
        let barred = Vec::from_iter(keys.iter().map(is_barred));
        tail.left.extend(
            keys.iter().zip(&barred).filter(|(_, is_barred)| **is_barred).map(|(&key, _)| key.clone()),
        );
        Ok(barred)
    }
}
