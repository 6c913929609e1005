//! `tenure import --follow`: a first copy, and then rounds that each copy the keys that have changed.
//!
//! A key is read after its change was heard of, and a round starts when the last has ended, so an older value never
//! follows a newer one. Changes are heard of from before the first copy.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use indicatif::HumanCount;
use signal_hook::consts::SIGUSR1;
use tenure_commands::Database;

use crate::changes::Changes;
use crate::copier::{Copier, Remarks};
use crate::destination::{Loader, delete};
use crate::listing::{Job, Place, jobs_of};
use crate::source::Source;
use tenure_archive::run_jobs_on;

/// Bounds what the checks after each round cost the source.
const SHORTEST_ROUND: Duration = Duration::from_millis(100);
/// How long the source must take no write before a cut-over ends.
pub(crate) const STILLNESS: Duration = Duration::from_secs(1);
pub(crate) const REPORT_PAUSE: Duration = Duration::from_secs(2);

/// The operator's request to cut over, which is `SIGUSR1`.
pub(crate) struct CutOver(Arc<AtomicBool>);

impl CutOver {
    pub fn listen() -> Result<CutOver> {
        let asked = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGUSR1, asked.clone())?;
        Ok(CutOver(asked))
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Relaxed)
    }
}

pub(crate) struct Follower<'a> {
    loader: &'a Loader,
    changes: Changes,
    cut_over: CutOver,
    /// The keys of this round that are still to be copied.
    unfinished: AtomicUsize,
    /// The keys that could not be taken when they were last read.
    left_out: Mutex<HashSet<Bytes>>,
    /// With their places. The source reports no change to a consumer group, so a cut-over copies them all again.
    streams: Mutex<HashSet<(Place, Bytes)>>,
    /// Those of numbered databases that the cluster may have. Deleting every changed name there would swamp their slots.
    numbered: Mutex<HashSet<Bytes>>,
}

impl Follower<'_> {
    pub fn subscribe<'a>(copier: &Copier, loader: &'a Loader, cut_over: CutOver) -> Result<Follower<'a>> {
        let changes = Changes::subscribe(&Vec::from_iter(copier.nodes.iter().map(|node| &node.endpoint)))?;
        let (unfinished, left_out, streams, numbered) = Default::default();
        Ok(Follower { loader, changes, cut_over, unfinished, left_out, streams, numbered })
    }

    /// Returns when the cluster has all that the source has, but for the keys that the loader counts as left out.
    pub fn run(self, copier: &mut Copier, threads: u16) -> Result<()> {
        copier.cluster.permit = self.changes.permit();
        let (whole_at, unreported) =
            (Mutex::new(Instant::now()), copier.ask_each(Source::unreported_writes)?);
        copier.for_all_keys(threads, |copier, job| self.copy(copier, &job))?;
        self.loader.summarise("Imported");
        eprintln!(
            "Following. To cut over, stop the source's writers and run: kill -USR1 {}",
            std::process::id()
        );
        thread::scope(|scope| {
            let (_running, ended) = channel::<()>();
            let (follower, whole_at) = (&self, &whole_at);
            scope.spawn(move || {
                while ended.recv_timeout(REPORT_PAUSE) == Err(RecvTimeoutError::Timeout) {
                    let behind = lock(whole_at).elapsed();
                    follower.report(behind);
                }
            });
            self.follow(copier, threads, whole_at, unreported)
        })?;
        self.loader.count_omitted(lock(&self.left_out).len() as u64);
        Ok(())
    }

    /// `unreported` is from before the last copy of all keys.
    fn follow(
        &self,
        copier: &mut Copier,
        threads: u16,
        whole_at: &Mutex<Instant>,
        mut unreported: Vec<String>,
    ) -> Result<()> {
        let mut copiers = vec![copier.clone(); threads.into()];
        // The source's counts of writes, and since when it has shown them with a cut-over asked for.
        let (mut writes, mut still_since) = (Vec::new(), Instant::now());
        let mut has_copied_still_source = false;
        loop {
            let started = Instant::now();
            let (keys, heard_until) = self.changes.take()?;
            let may_end = heard_until >= still_since + STILLNESS;
            // A report names no database, so the key is looked for in each that has had any by now.
            copier.databases()?;
            let keys = keys.iter().flat_map(|(node, key)| {
                copier.places.iter().filter(|place| place.node == *node).map(|&place| (place, key.clone()))
            });
            self.copy_all(keys.collect(), &mut copiers)?;
            copier.confirm()?;
            *lock(whole_at) = heard_until;

            let counts = copier.ask_each(Source::write_count)?;
            if counts != writes || !self.cut_over.is_asked() {
                (writes, still_since, has_copied_still_source) = (counts, Instant::now(), false);
            } else if may_end {
                let latest = copier.ask_each(Source::unreported_writes)?;
                // Readers use `BITFIELD` too, and go on after the writers have stopped.
                let is_reported = std::mem::replace(&mut unreported, latest) == unreported;
                let streams = Vec::from_iter(std::mem::take(&mut *lock(&self.streams)));
                if has_copied_still_source || is_reported && streams.is_empty() {
                    return self.changes.confirm();
                } else if is_reported {
                    self.copy_all(streams, &mut copiers)?;
                } else {
                    eprintln!(
                        "The source ran BITFIELD or PFDEBUG, whose changes it may not report. Copying all keys again."
                    );
                    copier.for_all_keys(threads, |copier, job| self.copy(copier, &job))?;
                }
                has_copied_still_source = true;
            }
            sleep(SHORTEST_ROUND.saturating_sub(started.elapsed()));
        }
    }

    fn copy_all(&self, keys: Vec<(Place, Bytes)>, copiers: &mut [Copier]) -> Result<()> {
        self.unfinished.store(keys.len(), Relaxed);
        let jobs = jobs_of(keys);
        let busy = jobs.len().min(copiers.len());
        run_jobs_on(&mut copiers[..busy], jobs.into_iter().map(Ok), |copier, job| {
            self.copy(copier, &job)?;
            self.unfinished.fetch_sub(job.keys.len(), Relaxed);
            Ok(())
        })
    }

    /// Makes the cluster's keys what the source's are now. One that cannot be taken is removed, not left stale.
    fn copy(&self, copier: &mut Copier, job: &Job) -> Result<()> {
        self.changes.confirm()?;
        let Remarks { omissions, mut gone, streams } = copier.copy(job, self.loader)?;
        lock(&self.streams).extend(streams.into_iter().map(|key| (job.place, key)));
        gone.extend(omissions.iter().map(|omission| omission.key.clone()));
        let stored = job.keys.iter().map(|key| job.place.stored(key));
        if job.place.database != Database::MAIN {
            let (absent, numbered) = (HashSet::<_>::from_iter(gone.clone()), &mut *lock(&self.numbered));
            gone.retain(|key| numbered.remove(key));
            numbered.extend(stored.clone().filter(|key| !absent.contains(key)));
        }
        delete(&mut copier.cluster, &gone)?;

        let mut left_out = lock(&self.left_out);
        let named: HashSet<_> = stored.filter_map(|key| left_out.take(&key)).collect();
        for omission in omissions {
            if left_out.insert(Bytes::copy_from_slice(&omission.key)) && !named.contains(&omission.key) {
                self.loader.name(&omission)?;
            }
        }
        Ok(())
    }

    fn report(&self, behind: Duration) {
        let waiting = HumanCount((self.changes.waiting() + self.unfinished.load(Relaxed)) as u64);
        let left_out = HumanCount(lock(&self.left_out).len() as u64);
        let stage =
            if self.cut_over.is_asked() { "; cutting over once the source takes no writes" } else { "" };
        eprintln!("{:.1} s behind, {waiting} keys to copy, {left_out} left out{stage}", behind.as_secs_f64());
    }
}

pub(crate) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no worker panics")
}
