//! The archiver's metrics.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Result;
use tenure_archive::{Commit, Summary};

use crate::follow::lock;
use crate::monitoring;

#[derive(Default)]
pub(super) struct Status {
    /// The newest that is known to be stored, whoever made it.
    pub last: Option<Commit>,
    pub is_active: bool,
    pub bases_lacking: usize,
}

pub(super) fn serve(address: &str, status: &Arc<Mutex<Status>>) -> Result<()> {
    let (status, began) = (status.clone(), Instant::now());
    monitoring::serve(address, "tenure_archive", move || {
        let status = lock(&status);
        let Summary { lag_seconds, covered, gaps, .. } =
            Summary::of(&status.last.clone().unwrap_or_default());
        let lag = lag_seconds.map_or(began.elapsed().as_secs(), u64::from);
        let from = covered.first().map_or(0, |(first, _)| first.0.into());
        let until = covered.last().map_or(0, |(_, last)| last.0.into());
        let uncovered = covered.windows(2).map(|pair| u64::from(pair[1].0.0 - pair[0].1.0 - 1)).sum();
        let (to_copy, is_active) = (status.bases_lacking as u64, status.is_active.into());
        let readings = vec![
            ("lag_seconds", "Since the last second that is covered, or else since the archiver's start", lag),
            ("covered_from_seconds", "The first Unix second that a rewind can go to, or 0", from),
            ("covered_until_seconds", "The last such second, or 0", until),
            ("uncovered_seconds", "The seconds between those two that no rewind can go to", uncovered),
            ("gaps_total", "How often a partition's log was freed before it was read", gaps),
            ("partitions_to_copy", "No more seconds are covered until these have been copied", to_copy),
            ("active", "1 if this archiver writes, and 0 if it waits for another to fall silent", is_active),
        ];
        (readings, status.last.as_ref().map(drop).ok_or("waiting for the archive's first commit"))
    })
}
