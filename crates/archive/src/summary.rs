//! An archive as `tenure status` and the metrics show it.

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use crate::{Archive, Commit, Second};

/// A running archiver is two or three seconds behind.
const WORRYING_LAG_SECONDS: u32 = 30;
const SPANS_SHOWN: usize = 5;

#[derive(Serialize)]
pub struct Summary {
    /// How long ago the last covered second was, by this machine's clock.
    pub lag_seconds: Option<u32>,
    /// The first and last Unix second of each span that a rewind can go to, in order.
    pub covered: Vec<(Second, Second)>,
    pub gaps: u64,
    pub keep_seconds: u64,
}

impl Summary {
    pub fn of(newest: &Commit) -> Summary {
        let covered = Vec::from_iter(newest.coverage.spans().into_iter().map(|span| span.into_inner()));
        let lag_seconds = covered.last().map(|(_, last)| Second::now().0.saturating_sub(last.0));
        Summary { lag_seconds, covered, gaps: newest.all_gaps, keep_seconds: newest.keep_seconds }
    }

    pub fn read(url: &str, pool: &str) -> Result<Summary> {
        let archive = Archive::open(url)?;
        archive.check_pool(pool)?;
        let whole = archive.newest()?.map(|newest| archive.recent_whole(newest)).transpose()?;
        Ok(Summary::of(&whole.unwrap_or_default()))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(lag) = self.lag_seconds else {
            return write!(
                formatter,
                "! the archive covers no time yet: its first copy of the keys is not finished"
            );
        };
        write!(formatter, "Archive: {lag} s behind; a rewind can go to any second")?;
        let (earlier, shown) = self.covered.split_at(self.covered.len().saturating_sub(SPANS_SHOWN));
        if let Some((first, _)) = earlier.first() {
            write!(formatter, "\n  of {} spans from {first}, which --json lists", earlier.len())?;
        }
        shown.iter().try_for_each(|(first, last)| write!(formatter, "\n  from {first} to {last}"))?;
        if lag >= WORRYING_LAG_SECONDS {
            write!(
                formatter,
                "\n! the archive is not keeping up: see whether `tenure archive` runs, and its log"
            )?;
        }
        Ok(())
    }
}
