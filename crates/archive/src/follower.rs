//! Reads an archive's commits in order, for those who keep a copy of the cluster's keys.
//!
//! H16: a base is exact at the end of the commit that finishes it. Until then a partition's batches after a gap are not
//! [based](Saved::is_based), and lie on no state that the follower can know.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tenure_collections::PageId;
use tenure_host::hooks;

use crate::archive::side_by_side;
use crate::format::Pack;
use crate::pack::{Origin, walk};
use crate::{Archive, Commit, Missing, Second, Subject};

const BEHIND_VOID: &str = "has lost an object, and its archiver has yet to make up for that";
const COMMITS_AT_ONCE: u64 = 32;
/// Of about 8 MiB each. One commit may have more.
const PACKS_AT_ONCE: usize = 16;
/// A listing costs far more than a read, so one is made only this often while nothing comes.
const LISTING_PERIOD: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 2 });

/// A key's value, as the cluster stores it.
#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    pub kind: u8,
    /// 0 for none.
    pub deadline_ms: u64,
    pub bytes: Bytes,
}

/// One whole batch. `None` deletes.
pub struct Saved {
    pub partition: u16,
    pub second: Second,
    pub is_based: bool,
    pub keys: Vec<(Bytes, Option<Stored>)>,
    pub pages: Vec<(PageId, Option<Bytes>)>,
    stretch: u32,
}

/// One commit, as a follower takes it: the batches, then the gaps, and then the copies.
pub struct Step {
    pub commit: Commit,
    /// Their order and number never change.
    pub batches: Vec<Saved>,
    /// Each partition that has lost changes, and the last second before those.
    pub gaps: Vec<(u16, Second)>,
    /// These had a gap, and can be copied afresh as of this commit's end.
    pub whole_again: Vec<u16>,
}

pub enum Next {
    Step(Box<Step>),
    NotYet,
    /// H9: what follows is older than the archive keeps. H37: or what has been read is void.
    Expired,
}

#[derive(Clone, Copy)]
struct Stretch {
    number: u32,
    has_base: bool,
}

pub struct Follower<'a> {
    archive: &'a Archive,
    stretches: Vec<Stretch>,
    /// Of the last commit that was read, and the first that its state needs.
    number: u64,
    replay_from: u64,
    checksum: u64,
    read: VecDeque<Step>,
    /// The newest commit, as of the last listing.
    listed: u64,
    listed_at: Instant,
    missing: Option<String>,
}

impl Archive {
    /// That commit, if the state at its end can still be had.
    pub fn kept_commit(&self, number: u64) -> Result<Option<Commit>> {
        let found = self.find_commit(number);
        // Afterwards, since an archiver that woke from a long pause may have filled a deleted commit's place.
        let newest = self.newest()?.filter(|newest| newest.number >= number);
        let newest = newest.with_context(|| format!("{self} has lost commits that were read from it"))?;
        // H37: whoever stopped just before void commits may have some of their batches.
        let is_void = newest.is_void(number) || newest.is_void(number + 1);
        ensure!(!(is_void && newest.sequel.is_behind_void), "{self} {BEHIND_VOID}");
        if number < newest.first || is_void {
            return Ok(None);
        }
        let commit = found?.map_or_else(|| self.commit(number), Ok)?;
        Ok(Some(commit).filter(|commit| commit.replay_from >= newest.first))
    }

    /// The last commit before any that has a batch or a gap of this second or a later one.
    pub fn commit_before(&self, newest: &Commit, second: Second) -> Result<u64> {
        newest.coverage.check(second)?;
        let numbers = newest.numbers_from(self.start_for(newest, second)?);
        for numbers in numbers.chunks(COMMITS_AT_ONCE as usize) {
            let commits = side_by_side(numbers, |&number| self.commit(number))?;
            let is_later = |commit: &&Commit| {
                commit.last_batch() >= Some(second) || commit.gaps.iter().any(|&(_, after)| after >= second)
            };
            if let Some(first) = commits.iter().find(is_later) {
                return Ok((0..first.number).rfind(|&number| !newest.is_void(number)).unwrap_or(0));
            }
        }
        Ok(newest.number)
    }
}

impl Commit {
    fn last_batch(&self) -> Option<Second> {
        self.packs.iter().filter_map(|pack| Some(pack.seconds?.1)).max()
    }

    /// About when it was made. The coverage alone stands still in a gap.
    pub fn latest(&self) -> Second {
        self.last_batch().unwrap_or_default().max(self.newest_base.previous()).max(self.coverage.until)
    }

    /// A second before which all was written that this commit adds, if `newest` tells of one. H6: a batch with no time may
    /// belong to any second of the hole that follows it.
    pub fn written_before(&self, newest: &Commit) -> Option<Second> {
        let earliest =
            self.last_batch().unwrap_or_default().next().max(self.newest_base).max(self.coverage.until);
        if hooks::sabotaged("H19") {
            return Some(earliest);
        }
        newest.coverage.first_from(earliest)
    }

    /// Whether every partition has been copied once.
    pub fn is_begun(&self) -> bool {
        !self.coverage.spans().is_empty()
    }
}

impl<'a> Follower<'a> {
    /// `last` is [kept](Archive::kept_commit).
    pub fn after(archive: &'a Archive, last: &Commit) -> Result<Follower<'a>> {
        let places = archive.kept_places(last)?;
        let stretches =
            places.iter().map(|it| Stretch { number: it.stretch, has_base: it.lost_after.is_none() });
        Ok(Follower {
            archive,
            stretches: stretches.collect(),
            number: last.number,
            replay_from: last.replay_from,
            checksum: last.checksum,
            read: VecDeque::new(),
            listed: last.number,
            listed_at: Instant::now(),
            missing: None,
        })
    }

    /// Before the first step: those that are in a gap.
    pub fn lacking(&self) -> Vec<u16> {
        (0..).zip(&self.stretches).filter(|(_, it)| !it.has_base).map(|(partition, _)| partition).collect()
    }

    /// Whether the next step is known to exist.
    pub fn has_more(&self) -> bool {
        !self.read.is_empty() || self.number < self.listed && self.missing.is_none()
    }

    /// H37: why the next commit, though it exists, is [not yet](Next::NotYet) given.
    pub fn missing(&self) -> Option<&str> {
        self.missing.as_deref()
    }

    /// After an error it can be called again.
    pub fn advance(&mut self) -> Result<Next> {
        if self.read.is_empty() && !self.read_on()? {
            return Ok(Next::Expired);
        }
        Ok(self.read.pop_front().map(Box::new).map_or(Next::NotYet, Next::Step))
    }

    /// False if it has expired.
    fn read_on(&mut self) -> Result<bool> {
        let (archive, next) = (self.archive, self.number + 1);
        if self.listed_at.elapsed() < LISTING_PERIOD
            && (self.missing.is_some() || archive.find_commit(next)?.is_none())
        {
            return Ok(true);
        }
        let newest = archive.newest()?.filter(|newest| newest.number >= self.number);
        let newest = newest.with_context(|| format!("the archive {archive} has been deleted or replaced"))?;
        (self.listed, self.listed_at) = (newest.number, Instant::now());
        if newest.is_void(self.number) {
            // A fresh copy must not take it back in time.
            self.missing = newest.sequel.is_behind_void.then(|| format!("{archive} {BEHIND_VOID}"));
            return Ok(self.missing.is_some());
        }
        let numbers = (next..=newest.number).filter(|&number| !newest.is_void(number));
        let read = self.fetch_whole(&Vec::from_iter(numbers.take(COMMITS_AT_ONCE as usize)));
        // H9: only a look after the last read shows that none met a deleted commit, or a stale one in its place.
        let is_idle = read.as_ref().is_ok_and(Vec::is_empty) && self.missing.is_none();
        if !is_idle && archive.newest()?.is_some_and(|newest| newest.first > self.replay_from) {
            return Ok(false);
        }
        for (commit, batches) in read? {
            archive.check_link(commit.number, commit.sequel.previous, self.checksum)?;
            self.take(commit, batches);
        }
        Ok(true)
    }

    /// As [`Self::fetch`], and only as far as nothing is missing.
    fn fetch_whole(&mut self, mut numbers: &[u64]) -> Result<Vec<(Commit, Vec<Saved>)>> {
        self.missing = None;
        loop {
            match self.fetch(numbers) {
                Err(error) if error.is::<Missing>() => {
                    self.missing = (numbers.len() == 1).then(|| format!("{error:#}"));
                    numbers = &numbers[..numbers.len() / 2];
                }
                outcome => return outcome,
            }
        }
    }

    /// The first few of these.
    fn fetch(&self, numbers: &[u64]) -> Result<Vec<(Commit, Vec<Saved>)>> {
        let (mut commits, mut packs) = (Vec::new(), Vec::new());
        for commit in side_by_side(numbers, |&number| self.archive.commit(number))? {
            if packs.len() >= PACKS_AT_ONCE {
                break;
            }
            let with_batches = commit.packs.iter().filter(|pack| pack.seconds.is_some());
            packs.extend(with_batches.map(|&pack| (commits.len(), commit.number, pack)));
            commits.push((commit, Vec::new()));
        }
        let read = side_by_side(&packs, |&(_, number, pack)| {
            self.archive.read_pack((number, pack.id), None, |bytes| batches_of(pack, bytes))
        })?;
        packs.iter().zip(read).for_each(|(&(at, ..), batches)| commits[at].1.extend(batches));
        Ok(commits)
    }

    fn take(&mut self, commit: Commit, mut batches: Vec<Saved>) {
        for batch in &mut batches {
            let Stretch { number, has_base } = self.stretches[usize::from(batch.partition)];
            batch.is_based = has_base && batch.stretch == number || hooks::sabotaged("H16.based");
        }
        for &(partition, _) in &commit.gaps {
            let stretch = &mut self.stretches[usize::from(partition)];
            *stretch = Stretch { number: stretch.number + 1, has_base: false };
        }
        let mut whole_again = Vec::new();
        for &(partition, base) in &commit.bases {
            let stretch = &mut self.stretches[usize::from(partition)];
            if base.stretch == stretch.number && !std::mem::replace(&mut stretch.has_base, true) {
                whole_again.push(partition);
            }
        }
        whole_again.sort_unstable();
        (self.number, self.replay_from, self.checksum) = (commit.number, commit.replay_from, commit.checksum);
        self.read.push_back(Step { gaps: commit.gaps.clone(), commit, batches, whole_again });
    }
}

fn batches_of(pack: Pack, bytes: &[u8]) -> Result<Vec<Saved>> {
    let (index, mut batches) = (Bytes::from(pack.index.expand(bytes, 0)?), Vec::<Saved>::new());
    let (mut last_group, mut block) = (None, None);
    walk(&index, |group, subject, spot| {
        let Origin::Batch { stretch, second, .. } = group.origin else { return Ok(()) };
        if last_group.replace(group.number) != Some(group.number) {
            let (partition, (keys, pages)) = (group.partition, Default::default());
            batches.push(Saved { partition, second, is_based: false, keys, pages, stretch });
        }
        let mut stored = None;
        if let Some(spot) = spot {
            if block.as_ref().is_none_or(|(extent, _)| *extent != spot.block) {
                block = Some((spot.block, Bytes::from(spot.block.expand(bytes, 0)?)));
            }
            let (_, plain) = block.as_ref().expect("it has one");
            ensure!(spot.in_block().end <= plain.len(), "a block lacks a value");
            let (kind, deadline_ms) = (spot.held.kind, spot.held.deadline_ms);
            stored = Some(Stored { kind, deadline_ms, bytes: plain.slice(spot.in_block()) });
        }
        let batch = batches.last_mut().expect("it has one");
        match subject {
            Subject::Key(key) => batch.keys.push((index.slice_ref(key), stored)),
            Subject::Page { collection, number } => {
                batch.pages.push((PageId { collection, number }, stored.map(|page| page.bytes)))
            }
        }
        Ok(())
    })?;
    Ok(batches)
}
