//! H37: an archive ends at its last whole commit. A replica gets its objects in any order, and any store can lose one.

use std::collections::HashSet;
use std::fmt;

use anyhow::{Context, Result};

use crate::archive::side_by_side;
use crate::ledger::WHOLE_EVERY;
use crate::{Archive, Commit};

const COMMITS_AT_ONCE: usize = 32;

/// The cause of an error: an object that the archive should have is not there.
#[derive(Debug)]
pub struct Missing;

impl fmt::Display for Missing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("it is missing")
    }
}

impl Commit {
    /// The first commit that is needed for this one's places.
    pub fn first_with_places(&self) -> u64 {
        self.whole_at
    }
}

impl Archive {
    /// The last commit at whose end every key can be had. It reads all commits since the newest bases were begun.
    pub fn newest_whole(&self) -> Result<Option<Commit>> {
        self.newest()?.map(|newest| self.last_whole(newest, |commit| commit.replay_from)).transpose()
    }

    /// The last commit that an archiver can go on from. It reads only the last few.
    pub fn recent_whole(&self, newest: Commit) -> Result<Commit> {
        self.last_whole(newest, |commit| {
            commit.whole_at.saturating_sub(WHOLE_EVERY).max(commit.replay_from).min(commit.whole_at)
        })
    }

    /// The last commit up to which nothing is missing, from the one that it `needs` on.
    pub fn last_whole(&self, mut end: Commit, needs: impl Fn(&Commit) -> u64) -> Result<Commit> {
        let mut first = end.first;
        while let Some(broken) = self.first_broken(&end.numbers_from(needs(&end).max(first)))? {
            // H9: it may have been deleted just now.
            first = self.newest()?.map_or(first, |newest| first.max(newest.first));
            if broken < first {
                continue;
            }
            let mut earlier = (first..broken).rev().filter(|&number| !end.is_void(number));
            let found = earlier.find_map(|number| self.find_commit(number).transpose());
            let lacks = || format!("commit {broken} of {self} lacks an object, and no earlier one is whole");
            end = found.context(Missing).with_context(lacks)??;
        }
        Ok(end)
    }

    fn first_broken(&self, numbers: &[u64]) -> Result<Option<u64>> {
        for numbers in numbers.chunk_by(|one, next| one / 1000 == next / 1000) {
            let packs: HashSet<_> = self.packs_beside(numbers[0])?.collect();
            let is_whole = |it: &Commit| it.packs.iter().all(|pack| packs.contains(&(it.number, pack.id)));
            for numbers in numbers.chunks(COMMITS_AT_ONCE) {
                let commits = side_by_side(numbers, |&number| self.find_commit(number))?;
                if let Some(at) = commits.iter().position(|commit| !commit.as_ref().is_some_and(is_whole)) {
                    return Ok(Some(numbers[at]));
                }
            }
        }
        Ok(None)
    }
}
