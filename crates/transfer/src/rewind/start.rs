//! H34: where each log ended when the command began. Whatever follows is a client's write, and is kept.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tenure_archive::{Second, run_jobs};
use tenure_resp::Value;

use crate::cluster::Cluster;
use crate::connection::printable;
use crate::deadlines::time_of;
use crate::follow::lock;
use crate::log_page::{self, LogPage, first_slot};

/// All rewinds share a hold, so that no number of them takes an archiver's place.
pub(super) const READER: u64 = u64::from_be_bytes(*b"\0rewinds");
/// The start of a command takes this long, and so many round trips for making its connections.
const STARTUP: Duration = Duration::from_millis(500);
const STARTUP_ROUND_TRIPS: u32 = 32;
const PARTITIONS_AT_ONCE: usize = 256;
const MOST_NODES_AT_ONCE: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Mark {
    pub cursor: Vec<u8>,
    /// Its owner was slow to answer, so writes that came after the start may lie before it.
    pub is_late: bool,
}

pub(super) struct Start {
    /// The cluster's time, when the command began.
    pub second: Second,
    startup_end: Instant,
}

impl Start {
    pub fn at(began: Instant, cluster: &mut Cluster) -> Result<Start> {
        let mut ask = || {
            let asked_at = Instant::now();
            time_of(cluster).map(|unix_ms| (asked_at.elapsed(), unix_ms as u64, began.elapsed()))
        };
        let (round_trip, unix_ms, elapsed) = ask()?.min(ask()?);
        let second = Second::of_ms(unix_ms.saturating_sub(elapsed.as_millis() as u64));
        Ok(Start { second, startup_end: began + STARTUP + STARTUP_ROUND_TRIPS * round_trip })
    }

    /// By partition. Each node has a thread, so one that is frozen makes no other's marks late.
    pub fn mark_logs(&self, cluster: &Cluster, partitions: u16) -> Result<Vec<Mark>> {
        let (map, mut by_node) = (cluster.map().clone(), BTreeMap::<&str, Vec<u16>>::new());
        (0..partitions)
            .for_each(|it| by_node.entry(map.owner(first_slot(it, partitions))).or_default().push(it));
        let (marks, jobs) = (Mutex::new(vec![Mark::default(); partitions.into()]), by_node.len());
        let mark = |cluster: &mut Cluster, owned: &[u16]| {
            let slots = Vec::from_iter(owned.iter().map(|&it| first_slot(it, partitions)));
            let replies = cluster.pipeline(&slots, |index, connection| {
                log_page::ask(connection, slots[index], READER, [&[], &[]], 1);
            })?;
            let is_late = Instant::now() > self.startup_end;
            for (&partition, reply) in owned.iter().zip(replies) {
                let cursor = match &reply {
                    Value::Error(text) => {
                        bail!("cannot read the cluster's latest changes: {}", printable(text))
                    }
                    // As after any gap, no key of that partition will be written.
                    Value::Null => Vec::new(),
                    reply => LogPage::of(reply)?.cursor.into(),
                };
                lock(&marks)[usize::from(partition)] = Mark { cursor, is_late };
            }
            Ok(())
        };
        run_jobs(
            jobs.min(MOST_NODES_AT_ONCE) as u16,
            cluster,
            by_node.values().map(Ok),
            |cluster, owned| owned.chunks(PARTITIONS_AT_ONCE).try_for_each(|owned| mark(cluster, owned)),
        )?;
        Ok(marks.into_inner().expect("no worker panics"))
    }
}
