//! S33: the place of a job that [reaches](crate::costly::reach) for a key.
//!
//! It enters that key's line where it would have stood had it named the key, but behind a job that is already running.
//! Later jobs of its session must not have passed it by then, nor later writes, which its client may have made after giving
//! up on it (S22). So while it waits it also stands in a line for its session and [group](Operation::group), and if it writes,
//! in one for the group's writers. Those jobs join these.

use std::rc::Rc;

use tenure_host::hooks;
use tenure_partition::{Key, KeyHash, Partition};

use super::{Lines, Waiter, Waiting};
use crate::job::Job;
use crate::loads::Wish;
use crate::ownership::{Ownership, Queues};
use crate::{Access, Operation};

/// Stands for a session, in the name of the line of a group's writers. Only the store's own jobs have it.
const WRITERS: u64 = u64::MAX;
/// This many jobs of a group's line load their first keys while they wait. What lines keep is charged to nobody.
const JOBS_AHEAD: usize = 32;
const KEYS_AHEAD: usize = 4;

/// A key's line would need the same hash and the same bytes, and nobody can choose a key's hash.
fn name_of_group(session: u64, group: u16) -> (KeyHash, [u8; 16]) {
    let full = (session ^ u64::from(group) << 48).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(24);
    let name = u128::from(session) << 16 | u128::from(group);
    (KeyHash { full, filed: 0, is_hidden: true }, name.to_le_bytes())
}

/// Some may come twice.
fn names_of_groups<O: Operation>(job: &Job<O>) -> impl Iterator<Item = (KeyHash, [u8; 16])> {
    let written = if job.access == Access::Read { 0 } else { job.hashes.len() };
    let writers = (0..written).filter_map(|key| job.work.group_of(key)).map(|group| (WRITERS, group));
    let own = job.work.is_client().then(|| (job.session, job.work.group()));
    own.into_iter().chain(writers).map(|(session, group)| name_of_group(session, group))
}

impl<O: Operation> Lines<O> {
    /// The line of this name, if a job that may reach is still in it.
    fn group_line(&self, hash: KeyHash, name: &[u8]) -> Option<usize> {
        self.find(hash, name).filter(|&line| {
            let line = &self.lines[line];
            line.jobs
                .get(line.first)
                .is_some_and(|&first| self.job(first as usize).serial <= line.last_reacher)
        })
    }

    #[cold]
    pub(super) fn has_group_line(&self, job: &Job<O>) -> bool {
        names_of_groups(job).any(|(hash, name)| self.group_line(hash, &name).is_some())
    }

    #[cold]
    pub(super) fn join_groups(&mut self, job: &Job<O>, position: u32, joined: &mut impl Extend<u32>) {
        for (hash, name) in names_of_groups(job) {
            let line = if job.work.may_reach() && !hooks::sabotaged("S33.session") {
                let line = self.find_or_open(hash, &name);
                self.groups +=
                    usize::from(std::mem::replace(&mut self.lines[line].last_reacher, job.serial) == 0);
                Some(line)
            } else {
                self.group_line(hash, &name)
            };
            if let Some(line) = line.filter(|&line| self.lines[line].jobs.last() != Some(&position)) {
                self.lines[line].jobs.push(position);
                joined.extend([line as u32]);
            }
        }
    }

    /// Whether no job waits for this key of a running job's group, and none can write it until that job has ended.
    pub fn shields(&self, position: usize, hash: KeyHash, key: &[u8]) -> bool {
        let (writers, name) = name_of_group(WRITERS, self.job(position).work.group());
        let is_first = |line: usize| self.lines[line].jobs[self.lines[line].first] as usize == position;
        self.find(hash, key).is_none() && self.group_line(writers, &name).is_some_and(is_first)
    }

    /// Gives a running job another key. Returns whether it is first in that key's line too.
    pub fn widen(&mut self, position: usize, hash: KeyHash, key: Key) -> bool {
        self.line_up(hash);
        let line = self.find_or_open(hash, &key);
        let Waiting { job, lines, .. } = &mut self.waiting[position];
        job.hashes.push(hash);
        job.work.add_key(key);
        lines.push(line as u32);
        self.take_place(position, line)
    }

    /// Returns whether that is the first.
    pub(super) fn take_place(&mut self, position: usize, line: usize) -> bool {
        let (serial, line) = (self.waiting[position].job.serial, &mut self.lines[line]);
        let is_ahead = |&other: &u32| {
            let other = &self.waiting[other as usize];
            other.job.serial < serial && !hooks::sabotaged("S33.place") || other.costly.is_some()
        };
        let place = line.first + line.jobs[line.first..].partition_point(is_ahead);
        if let Some(&displaced) = line.jobs.get(place) {
            self.waiting[displaced as usize].ready_lines = 0;
        }
        line.jobs.insert(place, position as u32);
        place == line.first
    }
}

impl<O: Operation> Ownership<O> {
    /// For a job that has left these lines.
    #[cold]
    pub(super) fn load_further_ahead(self: &Rc<Self>, queues: &mut Queues<O>, left: &[u32]) {
        for &line in left {
            let line = &queues.lines.lines[line as usize];
            if let Some(&position) =
                line.jobs.get(line.first + JOBS_AHEAD - 1).filter(|_| line.last_reacher > 0)
            {
                self.load_ahead(queues, position as usize);
            }
        }
    }

    /// For a job that waits behind another. Without this, each job of a group would take a round trip of its own.
    #[cold]
    pub(super) fn load_ahead(self: &Rc<Self>, queues: &mut Queues<O>, position: usize) {
        let Waiting { job, lines: joined, .. } = &queues.lines.waiting[position];
        let is_far_back = |&line: &u32| {
            let line = &queues.lines.lines[line as usize];
            line.jobs
                .get(line.first + JOBS_AHEAD)
                .is_some_and(|&other| queues.lines.job(other as usize).serial <= job.serial)
        };
        if job.access == Access::Overwrite
            || job.refusal.is_some()
            || job.is_wide()
            || joined.iter().any(is_far_back)
        {
            return;
        }
        let wish = Wish::of(job).for_one_record();
        for number in 0..joined.len().min(KEYS_AHEAD) {
            let own = queues.lines.waiting[position].lines[number];
            let line = &queues.lines.lines[own as usize];
            if line.last_reacher == 0
                && line.jobs[line.first] as usize == position
                && !line.loading
                && line.loaded.is_none()
                && queues.pending(line.hash, &line.key).is_none()
                && self.shared.cache.borrow().values.peek(self.number, line.hash.full, &line.key).is_none()
            {
                hooks::probe("store: a job loaded a key while it waited behind a script");
                self.want_load(Waiter::Line(own), line.hash, wish);
                queues.lines.lines[own as usize].loading = true;
                queues.lines.waiting[position].ready_lines = 0;
            }
        }
    }

    /// For a costly job that is not first in a line that it has just entered. It begins again once it is.
    pub fn give_way(self: &Rc<Self>, partition: &Rc<Partition>, position: usize) {
        hooks::probe("store: a job reached for a key that another had");
        self.run_jobs(|queues, finished| {
            let waiting = &mut queues.lines.waiting[position];
            waiting.job.work.forget_reply();
            (waiting.costly, waiting.ready_lines) = (None, 0);
            let stirred = waiting.lines.clone();
            // Older jobs may have entered behind it while it ran.
            for &line in &stirred {
                let own = &mut queues.lines.lines[line as usize];
                if own.jobs[own.first] == position as u32 {
                    own.jobs.remove(own.first);
                    queues.lines.take_place(position, line as usize);
                }
            }
            self.advance_all(partition, queues, stirred, finished);
        });
    }
}
