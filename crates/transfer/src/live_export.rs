//! `tenure export --follow`: a first copy, and then rounds that each copy the keys that have changed.
//!
//! A key is read after its change was heard of, and a round starts when the last has ended, so an older value never follows a
//! newer one. One thread reads the feeds throughout, so that a slow destination causes no gap in them.

use std::collections::HashSet;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use indicatif::HumanCount;
use tenure_resp::key_slot;

use crate::cluster::PATIENCE;
use crate::exporter::Exporter;
use crate::feeds::Feeds;
use crate::follow::{CutOver, REPORT_PAUSE, STILLNESS, lock};
use crate::node::Node;
use crate::permit::Permit;
use tenure_archive::run_jobs_on;

const POLLING_PAUSE: Duration = Duration::from_millis(100);
const ROUND_PAUSE: Duration = Duration::from_millis(5);
const KEYS_PER_JOB: usize = 256;
const MOST_WAITING_BYTES: usize = 4 << 30;
/// What a waiting key takes besides its name.
const KEY_BYTES: usize = 64;

struct Backlog {
    keys: HashSet<Bytes>,
    bytes: usize,
    /// Every write that was acknowledged before this has been heard of.
    heard_until: Instant,
    /// The same for those that have been copied.
    whole_at: Instant,
    is_following: bool,
    /// Why no more will be heard.
    failure: Option<String>,
}

pub(crate) struct LiveExport {
    backlog: Mutex<Backlog>,
    cut_over: CutOver,
}

impl LiveExport {
    /// Returns when the destination has all that the cluster has. `nodes`: those of a destination that is not Tenure.
    pub fn run(exporters: &mut [Exporter<'_>], nodes: &mut [Node], cut_over: CutOver) -> Result<()> {
        let (mut feeds, began) = (Feeds::begin(exporters[0].source.clone())?, Instant::now());
        let (keys, bytes, is_following, failure) = Default::default();
        let backlog = Backlog { keys, bytes, heard_until: began, whole_at: began, is_following, failure };
        let export = &Arc::new(LiveExport { backlog: backlog.into(), cut_over });
        for exporter in &mut *exporters {
            let export = export.clone();
            *exporter.destination.permit() = Permit::new(move || export.confirm());
        }
        thread::scope(|scope| {
            let (_running, ended) = channel::<()>();
            scope.spawn(move || {
                let goes_on = || ended.recv_timeout(POLLING_PAUSE) == Err(RecvTimeoutError::Timeout);
                let outcome = export.listen(&mut feeds, goes_on);
                lock(&export.backlog).failure = outcome.err().map(|error| format!("{error:#}"));
            });
            let (_reporting, ended) = channel::<()>();
            scope.spawn(move || {
                while ended.recv_timeout(REPORT_PAUSE) == Err(RecvTimeoutError::Timeout) {
                    export.report();
                }
            });
            let first_slots = exporters[0].source.partitions()?;
            let jobs = first_slots.into_iter().map(|slot| export.confirm().map(|_| slot));
            run_jobs_on(exporters, jobs, Exporter::copy_partition)?;
            exporters[0].pace.finish("Exported");
            eprintln!(
                "Following. To cut over, stop the cluster's writers and run: kill -USR1 {}",
                std::process::id()
            );
            lock(&export.backlog).is_following = true;
            export.follow(exporters, nodes)
        })
    }

    fn listen(&self, feeds: &mut Feeds, goes_on: impl Fn() -> bool) -> Result<()> {
        while goes_on() {
            let (asked, keys) = (Instant::now(), feeds.changed_keys()?);
            self.confirm()?;
            let backlog = &mut *lock(&self.backlog);
            for key in keys {
                let bytes = key.len() + KEY_BYTES;
                backlog.bytes += if backlog.keys.insert(key) { bytes } else { 0 };
            }
            backlog.heard_until = asked;
            ensure!(
                backlog.bytes <= MOST_WAITING_BYTES,
                "4 GiB of key names wait to be copied; raise --rate or --jobs"
            );
        }
        Ok(())
    }

    /// Returns how long the export may still write, if it hears no more.
    fn confirm(&self) -> Result<Duration> {
        let backlog = lock(&self.backlog);
        backlog.failure.clone().map_or(Ok(()), |failure| Err(anyhow!(failure)))?;
        // Its feeds have no gap if another export has kept them going.
        PATIENCE.checked_sub(backlog.heard_until.elapsed()).with_context(|| {
            format!("the export was out of touch with the cluster for over {PATIENCE:?}, and the destination may have been put to use")
        })
    }

    fn follow(&self, exporters: &mut [Exporter<'_>], nodes: &mut [Node]) -> Result<()> {
        let (mut still_since, mut confirmed_at) = (Instant::now(), Instant::now());
        loop {
            self.confirm()?;
            let (keys, heard_until) = {
                let backlog = &mut *lock(&self.backlog);
                backlog.bytes = 0;
                (std::mem::take(&mut backlog.keys), backlog.heard_until)
            };
            // Keys go on expiring when the writers have stopped.
            let has_found_any = copy_all(Vec::from_iter(keys), exporters)?;
            lock(&self.backlog).whole_at = heard_until;
            if has_found_any || !self.cut_over.is_asked() {
                still_since = Instant::now();
            } else if heard_until >= still_since + STILLNESS {
                return Ok(());
            }
            if confirmed_at.elapsed() >= REPORT_PAUSE {
                nodes.iter_mut().try_for_each(Node::confirm)?;
                confirmed_at = Instant::now();
            }
            sleep(ROUND_PAUSE);
        }
    }

    fn report(&self) {
        let backlog = lock(&self.backlog);
        let (behind, waiting) =
            (backlog.whole_at.elapsed().as_secs_f64(), HumanCount(backlog.keys.len() as u64));
        let stage =
            if self.cut_over.is_asked() { "; cutting over once the cluster takes no writes" } else { "" };
        if backlog.is_following {
            drop(backlog);
            eprintln!("{behind:.1} s behind, {waiting} keys to copy{stage}");
        }
    }
}

/// Returns whether any of them exists.
fn copy_all(mut keys: Vec<Bytes>, exporters: &mut [Exporter<'_>]) -> Result<bool> {
    keys.sort_by_cached_key(|key| key_slot(key));
    let (jobs, has_found_any) = (keys.chunks(KEYS_PER_JOB), Mutex::new(false));
    let busy = jobs.len().min(exporters.len());
    run_jobs_on(&mut exporters[..busy], jobs.map(Ok), |exporter, keys| {
        exporter.copy_keys(keys).map(|found| *lock(&has_found_any) |= found > 0)
    })?;
    Ok(*lock(&has_found_any))
}
