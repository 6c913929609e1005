//! One term's work: taking the archive's commits in rounds, and copying the partitions that need it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use tenure_archive::{Archive, Commit, Follower, Next, Second, Step, Stored, run_jobs_on};
use tenure_commands::Database;
use tenure_resp::{SLOT_COUNT, key_slot};
use tracing::{info, warn};

use super::goal::{Ending, Goal, SILENCE, second_of};
use super::requests::Writer;
use super::round::{ENTRY_BYTES, ROUND_BYTES, Round, Slot};
use super::state::{Position, Term};
use crate::catalog::{Catalog, Copied};
use crate::cluster::Cluster;
use crate::destination::{Existing, Loader};
use crate::log_page::{first_slot, partition_of, slots_of};
use crate::options::Options;
use crate::pace::Pace;
use crate::record::is_data;
use crate::replay::copy::Copy;
use crate::replay::{
    Mirror, POLL_PERIOD, PageChanges, Present, Stop, advance, await_first_copy, before_gaps, has_pages,
    whole_before,
};
use crate::spill;
use crate::warnings::Warnings;

const JOB_SLOTS: usize = 256;
const JOB_BYTES: usize = 1 << 20;

pub(super) fn check_delay(seconds: u64, newest: &Commit) -> Result<()> {
    let keep = humantime::format_duration(Duration::from_secs(newest.keep_seconds));
    ensure!(seconds < newest.keep_seconds, "--delay must be shorter than the archive's --keep, {keep}");
    Ok(())
}

pub(super) struct Copier<'a> {
    archive: &'a Archive,
    term: &'a Arc<Term>,
    stop: &'a Stop,
    /// Of a promotion. Without one, it follows for ever, with the state's delay.
    goal: Option<Goal>,
    /// One for each job.
    clients: Vec<Cluster>,
    pace: Pace,
    /// The last one that has been taken whole, though the round may be unwritten.
    last: Commit,
    /// The newest that is known, for its coverage.
    newest: Commit,
    /// The partitions that are in a gap as of `last`.
    lacking: BTreeSet<u16>,
    round: Round,
    done: Position,
    /// H18: an earlier term's last round, which is written again as it was.
    unsure_until: Position,
    mirror: Option<Mirror>,
}

impl<'a> Copier<'a> {
    pub fn new(
        archive: &'a Archive,
        term: &'a Arc<Term>,
        cluster: &Cluster,
        options: &Options,
        stop: &'a Stop,
        goal: Option<Goal>,
    ) -> Copier<'a> {
        let (clients, pace) = (vec![term.client(cluster); options.jobs.into()], Pace::unseen(options.rate));
        let (last, newest, lacking, round, done, unsure_until, mirror) = Default::default();
        Copier {
            archive,
            term,
            stop,
            goal,
            clients,
            pace,
            last,
            newest,
            lacking,
            round,
            done,
            unsure_until,
            mirror,
        }
    }

    /// Returns when it is told to stop. A promotion also returns when it has taken all that it can.
    pub fn run(&mut self) -> Result<Ending> {
        let (state, mut warnings) = (self.term.state(), Warnings::default());
        if let Some(Goal::Commit(commit, None)) = self.goal
            && state.is_whole()
            && state.done == Some(Position { commit, batches: 0 })
        {
            // The archive need not keep it.
            return Ok(Ending::Reached);
        }
        let kept = state.done.map(|done| self.archive.kept_commit(done.commit)).transpose()?;
        let mut follower = match kept.flatten().zip(state.done) {
            Some((last, done)) => self.resume(last, done, state.intended)?,
            None => self.begin_afresh(state.done.is_some())?,
        };
        let (mut heard_at, mut held, mut has_reached_goal) = (Instant::now(), None, false);
        while !self.stop.is_asked() {
            has_reached_goal = self.goal.as_mut().is_some_and(|goal| goal.is_reached(&self.last));
            if has_reached_goal && self.end() >= self.unsure_until {
                break;
            }
            self.term.check()?;
            // Before the look, or a long round or a pause would pass for the archive's silence.
            let is_last_look = self.goal.is_some() && heard_at.elapsed() >= SILENCE;
            let next = match held.take() {
                Some(step) => Next::Step(step),
                None if self.goal.is_some() => follower.advance()?,
                None => advance(&mut follower, &mut warnings)?,
            };
            match next {
                Next::Step(step) if self.is_due(&step.commit)? => {
                    self.take(*step, follower.has_more())?;
                    heard_at = Instant::now();
                    continue;
                }
                Next::Step(step) => held = Some(step),
                Next::Expired => (follower, heard_at) = (self.begin_afresh(true)?, Instant::now()),
                // H37: the archive is whole again behind an object that it has lost.
                Next::NotYet if is_last_look && follower.missing().is_some() && self.can_leap()? => {
                    (follower, heard_at) = (self.begin_afresh(true)?, Instant::now())
                }
                Next::NotYet if is_last_look => {
                    follower.missing().into_iter().for_each(|why| warn!("{why}"));
                    ensure!(
                        self.end() >= self.unsure_until,
                        "the archive lacks a commit that the standby has begun to take; leave out --from"
                    );
                    break;
                }
                Next::NotYet => {}
            }
            if self.end() >= self.unsure_until {
                self.write(self.end(), &[])?;
            }
            sleep(POLL_PERIOD);
        }
        if self.end() >= self.unsure_until {
            self.write(self.end(), &[])?;
        }
        match self.goal {
            _ if !has_reached_goal || self.stop.is_asked() => Ok(Ending::Short),
            Some(Goal::Commit(_, Some(second))) => {
                self.take_rest_before(follower, second).map(|()| Ending::Cut(second))
            }
            _ => Ok(Ending::Reached),
        }
    }

    /// H46: each partition's batches rise in their seconds, so those before a covered one leave a state that it once had.
    fn take_rest_before(&mut self, mut follower: Follower<'_>, second: Second) -> Result<()> {
        let until = self.term.state().until;
        let in_gap = || {
            format!(
                "a gap of the archive was still being copied at {second}; give --until {until}, or a later time"
            )
        };
        ensure!(self.lacking.is_empty(), in_gap());
        // If this is interrupted, the next writer copies them as of the stored position.
        self.term.save(|state| state.uncopied = (0..self.archive.partitions()).collect())?;
        loop {
            let Next::Step(step) = follower.advance()? else {
                bail!("the archive no longer reaches {second}")
            };
            ensure!(step.gaps.iter().all(|&(_, after)| after >= second), in_gap());
            for batch in step.batches.into_iter().filter(|batch| batch.is_based && batch.second < second) {
                let mut values = batch.keys.iter().filter_map(|(_, stored)| stored.as_ref());
                if self.mirror.is_none() && (!batch.pages.is_empty() || values.any(has_pages)) {
                    self.mirror = Some(Mirror::load(self.archive, &self.last, self.clients.len() as u16)?);
                }
                if self.round.is_too_full_for(&batch) {
                    self.end_round()?;
                }
                self.round.add_batch(batch);
            }
            if step.commit.coverage.until >= second {
                return self.end_round();
            }
        }
    }

    fn can_leap(&self) -> Result<bool> {
        let is_later = |whole: Commit| whole.number > self.last.number + 1;
        Ok(matches!(self.goal, Some(Goal::Present(_))) && self.archive.newest_whole()?.is_some_and(is_later))
    }

    /// The latest second whose writes a delayed standby may have, if it is following.
    fn latest_due(&mut self) -> Result<Option<Second>> {
        let delay = Some(self.term.state().delay_seconds).filter(|&delay| delay > 0 && self.goal.is_none());
        delay.map(|delay| Ok(second_of(&mut self.clients[0])?.less(delay))).transpose()
    }

    fn end(&self) -> Position {
        Position { commit: self.last.number, batches: 0 }
    }

    fn resume(&mut self, last: Commit, done: Position, unsure_until: Position) -> Result<Follower<'a>> {
        let follower = Follower::after(self.archive, &last)?;
        (self.lacking, self.last) = (follower.lacking().into_iter().collect(), last);
        (self.done, self.unsure_until, self.round, self.mirror) =
            (done, unsure_until, Round::default(), None);
        self.copy().map(|()| follower)
    }

    /// Every partition is copied, over whatever the cluster holds.
    fn begin_afresh(&mut self, has_expired: bool) -> Result<Follower<'a>> {
        let newest =
            if has_expired { self.await_due_copy()? } else { await_first_copy(self.archive, self.stop)? };
        let number = match (self.goal, self.latest_due()?) {
            (Some(Goal::Commit(number, _)), _) => number.min(newest.number),
            (_, Some(wanted)) => {
                let spans = newest.coverage.spans();
                let before =
                    spans.iter().rfind(|span| *span.start() <= wanted).map(|span| wanted.min(*span.end()));
                self.archive.commit_before(&newest, before.unwrap_or(*spans[0].start()))?
            }
            _ => newest.number,
        };
        let Some(last) = self.archive.kept_commit(number)? else {
            bail!("the standby needs a copy as of a time that the archive no longer keeps")
        };
        if has_expired {
            warn!(
                "the archive no longer has what follows the standby's position, so every partition is copied afresh"
            );
        }
        let last = before_gaps(self.archive, &newest, last)?;
        let (done, partitions) = (Position { commit: last.number, batches: 0 }, 0..self.archive.partitions());
        self.term.save(|state| {
            (state.done, state.intended, state.until) = (Some(done), done, whole_before(&last, &newest));
            state.uncopied = partitions.collect();
        })?;
        self.resume(last, done, done)
    }

    /// The newest commit, once a copy would neither hurry the standby (H19) nor take it back. Until then it stays as it is.
    fn await_due_copy(&mut self) -> Result<Commit> {
        let (mut warnings, mut present) = (Warnings::default(), Present::at(self.archive, Second(0))?);
        loop {
            let newest = await_first_copy(self.archive, self.stop)?;
            let oldest = *newest.coverage.spans()[0].start();
            // H37: if it was not pruned, its commits are void, and the archiver is reading their batches again.
            let has_caught_up =
                self.goal.is_some() || oldest > self.term.state().until || present.is_reached(&newest);
            if self.latest_due()?.is_some_and(|latest| latest < oldest) {
                check_delay(self.term.state().delay_seconds, &newest)?;
                warnings.give(&anyhow!(
                    "the archive now begins at {oldest}, which is within the standby's delay"
                ));
            } else if has_caught_up {
                return Ok(newest);
            } else {
                warnings.give(&anyhow!(
                    "the archive has given up commits that the standby has, and has yet to catch up"
                ));
            }
            self.term.check()?;
            ensure!(
                !self.stop.is_asked(),
                "stopped while the archive had no time that the standby can be copied at"
            );
            sleep(10 * POLL_PERIOD);
        }
    }

    /// H19. What completes the archive's first copy, or a round that has been begun, cannot wait.
    fn is_due(&mut self, commit: &Commit) -> Result<bool> {
        let may_wait = self.last.is_begun() && self.end() >= self.unsure_until;
        let Some(latest) = self.latest_due()?.filter(|_| may_wait) else { return Ok(true) };
        if commit.written_before(&self.newest).is_none() {
            self.newest = self.archive.newest()?.unwrap_or_default();
        }
        Ok(commit.written_before(&self.newest).is_some_and(|second| second <= latest))
    }

    fn take(&mut self, Step { commit, batches, gaps, whole_again }: Step, has_more: bool) -> Result<()> {
        ensure!(
            !matches!(self.goal, Some(Goal::Commit(last, _)) if commit.number > last),
            "the archive has given up the commit at which the promotion was to end; run it again"
        );
        let mut values =
            batches.iter().flat_map(|batch| &batch.keys).filter_map(|(_, stored)| stored.as_ref());
        if self.mirror.is_none() && values.any(has_pages) {
            self.mirror = Some(Mirror::load(self.archive, &self.last, self.clients.len() as u16)?);
        }
        for (number, batch) in batches.into_iter().enumerate() {
            let before = Position { commit: self.last.number, batches: number };
            if before == self.unsure_until || before > self.unsure_until && self.round.is_too_full_for(&batch)
            {
                self.write(before, &[])?;
            }
            match &mut self.mirror {
                _ if !batch.is_based => {}
                _ if before >= self.done => self.round.add_batch(batch),
                Some(mirror) => {
                    let keys = batch.keys.iter().map(|(key, stored)| (key, stored));
                    mirror.absorb(keys, &PageChanges::from_iter(batch.pages))?
                }
                None => {}
            }
        }
        for &(partition, after) in &gaps {
            warn!(
                partition,
                "the archive has a gap after {after}; the partition stays as it is until it can be copied afresh"
            );
            self.lacking.insert(partition);
        }
        whole_again.iter().for_each(|partition| _ = self.lacking.remove(partition));
        self.last = commit;
        if self.end() >= self.unsure_until && (!has_more || !whole_again.is_empty()) {
            self.write(self.end(), &whole_again)?;
        }
        if whole_again.is_empty() { Ok(()) } else { self.copy() }
    }

    /// H18: the round ends there. `to_copy`: the partitions that are then to be copied afresh.
    fn write(&mut self, end: Position, to_copy: &[u16]) -> Result<()> {
        if end <= self.done {
            return Ok(());
        }
        if !self.round.slots.is_empty() || self.round.catalog.is_some() {
            self.term.save(|state| state.intended = end)?;
        }
        self.end_round()?;
        self.done = end;
        self.term.save(|state| {
            (state.done, state.intended, state.until) =
                (Some(end), end, whole_before(&self.last, &self.newest));
            state.uncopied =
                BTreeSet::from_iter(state.uncopied.iter().chain(to_copy).copied()).into_iter().collect();
        })
    }

    fn end_round(&mut self) -> Result<()> {
        let round = std::mem::take(&mut self.round);
        self.write_round(&round)?;
        let Some(mirror) = &mut self.mirror else { return Ok(()) };
        let catalog = round.catalog.map(|stored| (Database::catalog_key(), stored));
        let keys = round.slots.values().flat_map(|slot| &slot.keys);
        mirror.absorb(keys.chain(catalog.iter().map(|(key, stored)| (key, stored))), &round.pages)
    }

    fn write_round(&mut self, round: &Round) -> Result<()> {
        let writer = Writer { mirror: self.mirror.as_ref(), pages: &round.pages, pace: &self.pace };
        let (mut slots, share) =
            (round.slots.iter().peekable(), round.slots.len().div_ceil(self.clients.len()));
        let jobs = std::iter::from_fn(|| {
            let (mut job, mut bytes) = (Vec::<(&u16, &Slot)>::new(), 0);
            while let Some(slot) = slots.next_if(|_| job.len() < share.min(JOB_SLOTS) && bytes < JOB_BYTES) {
                bytes += slot.1.bytes;
                job.push(slot);
            }
            (!job.is_empty()).then_some(Ok(job))
        });
        let busy = round.slots.len().min(self.clients.len());
        run_jobs_on(&mut self.clients[..busy], jobs, |cluster, job| writer.write(cluster, &job))?;

        let Some(stored) = &round.catalog else { return Ok(()) };
        let records = stored.iter().map(|stored| writer.record(&Database::catalog_key(), stored));
        let catalog = Catalog::take_from(&mut records.collect::<Result<_>>()?)?.unwrap_or_default();
        let (mut cluster, mut loader) =
            (self.clients[0].clone(), Loader::new(Pace::unseen(u64::MAX), Existing::Followed));
        (loader.copied, cluster.permit) = (Copied::everything_in(&mut cluster)?.into(), self.term.permit());
        match loader.load_catalog(&mut cluster, &catalog)?.first() {
            Some((what, reason)) => bail!("cannot copy {what}: {reason}"),
            None => Ok(()),
        }
    }

    /// Makes each partition that is to be copied, and can be, what it was at the end of `last`.
    fn copy(&mut self) -> Result<()> {
        let mut partitions = self.term.state().uncopied;
        partitions.retain(|partition| !self.lacking.contains(partition));
        if partitions.is_empty() {
            return Ok(());
        }
        assert!(self.done == self.end(), "H16: a copy is of a commit's end");
        info!("copying {} partitions from {}", partitions.len(), self.archive);
        let (archive, commit, mut stale) =
            (self.archive, self.last.clone(), Stale::new(self.clients[0].clone())?);
        let copy = Copy { archive, commit: &commit, matches: &|_| true, jobs: self.clients.len() as u16 };
        self.mirror = None;
        for share in copy.shares(&partitions)? {
            let (mut round, mut unopened) = (Round::default(), share.iter().copied().peekable());
            // Ends every partition before that one, and opens it.
            let mut go_to = |copier: &mut Self, round: &mut Round, stale: &mut Stale, partition: u16| {
                while let Some(next) = unopened.next_if(|&next| next <= partition) {
                    ensure!(
                        !copier.stop.is_asked(),
                        "stopped during a copy, which the next run takes up again"
                    );
                    stale.close_before(SLOT_COUNT, round);
                    if round.is_full() {
                        copier.write_round(&std::mem::take(round))?;
                    }
                    stale.open(slots_of(&[next], archive.partitions()))?;
                }
                Ok(())
            };
            let (mut last_slot, mut slot_bytes) = (0, 0);
            copy.read(share, |partition, record| {
                go_to(self, &mut round, &mut stale, partition)?;
                let slot = key_slot(&record.key);
                assert!(slot >= last_slot, "H18: a copy comes by slot");
                if std::mem::replace(&mut last_slot, slot) < slot {
                    stale.close_before(slot, &mut round);
                    slot_bytes = 0;
                }
                // H18: only between slots, unless one is too much for memory by itself.
                if slot_bytes == 0 && round.is_full() || slot_bytes >= ROUND_BYTES {
                    self.write_round(&std::mem::take(&mut round))?;
                    slot_bytes = 0;
                }
                let is_in_memory = record.value.len() <= spill::MEMORY_BYTES;
                slot_bytes += ENTRY_BYTES + if is_in_memory { record.size() } else { 0 };
                stale.keys.remove(&(slot, record.key.clone()));
                let stored =
                    Stored { kind: record.kind, deadline_ms: record.deadline_ms, bytes: record.value };
                round.add(record.key, Some(stored));
                Ok(())
            })?;
            go_to(self, &mut round, &mut stale, u16::MAX)?;
            stale.close_before(SLOT_COUNT, &mut round);
            self.write_round(&round)?;
            self.term
                .save(|state| state.uncopied.retain(|partition| share.binary_search(partition).is_err()))?;
        }
        info!("copied them, as of {}", commit.coverage.until);
        Ok(())
    }
}

/// The standby's keys that the copy of a partition has not named so far. The two clusters' partitions may differ.
struct Stale {
    cluster: Cluster,
    partitions: u16,
    keys: BTreeSet<(u16, Bytes)>,
    /// The first of the standby's partitions that has not been listed, and the keys that lay beyond the slots asked for.
    unlisted: u16,
    later: BTreeSet<(u16, Bytes)>,
}

impl Stale {
    fn new(mut cluster: Cluster) -> Result<Stale> {
        let (partitions, (keys, unlisted, later)) = (cluster.partitions()?.len() as u16, Default::default());
        Ok(Stale { cluster, partitions, keys, unlisted, later })
    }

    /// Slots are opened in order.
    fn open(&mut self, [first, last]: [u16; 2]) -> Result<()> {
        let end = partition_of(last, self.partitions) + 1;
        for partition in self.unlisted.max(partition_of(first, self.partitions))..end {
            self.cluster.list(first_slot(partition, self.partitions), |key| {
                self.later.extend(is_data(key).then(|| (key_slot(key), Bytes::copy_from_slice(key))));
                Ok(())
            })?;
        }
        self.unlisted = end;
        let beyond = self.later.split_off(&(last + 1, Bytes::new()));
        let within =
            std::mem::replace(&mut self.later, beyond).into_iter().filter(|&(slot, _)| slot >= first);
        let catalog = Some(Database::catalog_key()).filter(|key| (first..=last).contains(&key_slot(key)));
        self.keys = within.chain(catalog.map(|key| (key_slot(&key), key))).collect();
        Ok(())
    }

    /// The copy has named all that it has of the slots before this one.
    fn close_before(&mut self, slot: u16, round: &mut Round) {
        let later = self.keys.split_off(&(slot, Bytes::new()));
        std::mem::replace(&mut self.keys, later).into_iter().for_each(|(_, key)| round.add(key, None));
    }
}
