//! The seconds that an archive can give back.

use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::Second;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// H8: what is said of the seconds up to this one is final, but for H9 and H33.
    pub until: Second,
    /// The first and last second of each, in order, with covered seconds between them. The first begins at zero.
    holes: Vec<(Second, Second)>,
}

impl Coverage {
    pub(crate) fn add_hole(&mut self, mut first: Second, mut last: Second) {
        if first > last {
            return;
        }
        let start = self.holes.partition_point(|hole| hole.1.next() < first);
        let end = self.holes.partition_point(|hole| hole.0 <= last.next());
        for hole in self.holes.drain(start..end) {
            (first, last) = (first.min(hole.0), last.max(hole.1));
        }
        self.holes.insert(start, (first, last));
    }

    pub(crate) fn add_holes_of(&mut self, other: &Coverage) {
        other.holes.iter().for_each(|&(first, last)| self.add_hole(first, last));
    }

    /// In order.
    pub fn spans(&self) -> Vec<RangeInclusive<Second>> {
        let ends = self.holes.iter().skip(1).map(|hole| hole.0.previous()).chain([self.until]);
        let spans = self.holes.iter().zip(ends).map(|(hole, end)| hole.1.next()..=end.min(self.until));
        spans.filter(|span| !span.is_empty()).collect()
    }

    /// The last second that is covered.
    pub fn last(&self) -> Option<Second> {
        self.spans().pop().map(|span| *span.end())
    }

    /// The first covered second from this one on.
    pub fn first_from(&self, second: Second) -> Option<Second> {
        self.spans().into_iter().find(|span| *span.end() >= second).map(|span| second.max(*span.start()))
    }

    /// An error names the nearest seconds that are covered.
    pub fn check(&self, second: Second) -> Result<()> {
        let spans = self.spans();
        let before = spans.iter().rfind(|span| *span.start() <= second).map(|span| *span.end());
        let after = spans.iter().map(|span| *span.start()).find(|&start| second < start);
        match (before, after) {
            (Some(end), _) if second <= end => Ok(()),
            (Some(end), Some(start)) => {
                bail!(
                    "{second} is in a gap of the archive; the nearest times that it covers are {end} and {start}"
                )
            }
            (Some(end), None) => {
                bail!("{second} is after {end}, the last time that the archive covers so far")
            }
            (None, Some(start)) => {
                bail!("{second} is before {start}, the first time that the archive covers")
            }
            (None, None) => {
                bail!("the archive covers no time yet: its first copy of the keys is not finished")
            }
        }
    }
}
