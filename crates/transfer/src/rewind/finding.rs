//! Finding the keys to write, from the archive and from what the cluster can add to it.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use tenure_archive::{Archive, Commit, Missing, Progress, Search, Second, Value, run_jobs};

use super::plan::Plan;
use super::watch::Watch;
use crate::cluster::Cluster;
use crate::deadlines::time_of;
use crate::log_page::first_slot;
use crate::options::Options;
use crate::pace::Pace;
use crate::record::Record;
use crate::selection::Selection;
use crate::snapshot;

const SNAPSHOT_TRIES: usize = 20;
/// An owner keeps no snapshot for a second after it has run out of room.
const SNAPSHOT_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Finder<'a> {
    pub archive: &'a Archive,
    pub watch: &'a Watch,
    pub selection: &'a Selection,
    pub second: Second,
    /// H36: the pool is of a later generation than the archive.
    pub is_after_loss: bool,
    pub lists_keys: bool,
    pub options: &'a Options,
    pub progress: Progress<'a>,
}

impl Finder<'_> {
    pub fn plan(&self, cluster: &mut Cluster, newest: &Commit) -> Result<Plan> {
        let error = match self.plan_as_of(cluster, newest) {
            Err(error) if error.is::<Missing>() => error,
            plan => return plan,
        };
        // H37: the logs, or else H10, stand in for the commits from that object on.
        let first = self.archive.start_for(newest, self.second)?;
        let whole = self.archive.last_whole(newest.clone(), |end| first.min(end.first_with_places()));
        let Some(end) = whole.ok().filter(|end| end.coverage.check(self.second).is_ok()) else {
            return Err(error);
        };
        eprintln!("Going by the archive as it was at {}: {error:#}", end.coverage.until);
        self.plan_as_of(cluster, &end)
    }

    fn plan_as_of(&self, cluster: &mut Cluster, end: &Commit) -> Result<Plan> {
        let (archive, jobs, matches) =
            (self.archive, self.options.jobs, |key: &[u8]| self.selection.has(key));
        let mut search = Search::new(archive, end, self.second, &matches, jobs, self.progress)?;
        let places = archive.places(Some(end))?;
        if self.is_after_loss {
            eprintln!(
                "The cluster has accepted a loss, or its pool was renamed. Values that were written from {} on are kept. \
                 Missing keys come back, even if a client has deleted them since",
                end.coverage.until
            );
            search.choose_bases(end, &places)?;
            show_present_keys(cluster, &search, archive.partitions(), self.options)?;
            // Afterwards, so that whatever had expired by then counts as that.
            search.follow_loss(time_of(cluster)? as u64);
        } else {
            self.watch.complete(cluster, &places, self.second, &mut search, jobs)?;
            search.choose_bases(end, &places)?;
            name_keys_after_gaps(cluster, &search, archive.partitions(), jobs)?;
        }
        Plan::make(search, self.watch, time_of(cluster)? as u64, self.lists_keys)
    }
}

/// H10: where changes may be missing, any key that is there now may be new.
fn name_keys_after_gaps(cluster: &Cluster, search: &Search<'_>, partitions: u16, jobs: u16) -> Result<()> {
    let gaps = Vec::from_iter((0..partitions).filter(|&partition| search.has_gap(partition)));
    if !gaps.is_empty() {
        eprintln!(
            "The history of {} partitions has a later gap, so all their matching keys are rewritten",
            gaps.len()
        );
    }
    run_jobs(jobs, cluster, gaps.into_iter().map(Ok), |cluster, partition| {
        cluster.list(first_slot(partition, partitions), |key| search.note_change(partition, key, false, None))
    })
}

/// H36
fn show_present_keys(
    cluster: &Cluster,
    search: &Search<'_>,
    partitions: u16,
    options: &Options,
) -> Result<()> {
    let pace = Pace::unseen(options.rate);
    run_jobs(options.jobs, cluster, (0..partitions).map(Ok), |cluster, partition| {
        let show = |Record { key, kind, deadline_ms, value }: &Record| {
            search.note_present(
                partition,
                key,
                Value { kind: *kind, deadline_ms: *deadline_ms, bytes: value },
            )
        };
        for _ in 0..SNAPSHOT_TRIES {
            let take =
                |portion: snapshot::Portion, _| portion.records.iter().try_for_each(show).map(|()| true);
            if snapshot::read(cluster, first_slot(partition, partitions), &pace, take)? {
                return Ok(());
            }
            sleep(SNAPSHOT_PAUSE);
        }
        bail!("the owner of partition {partition} keeps losing its snapshot")
    })
}
