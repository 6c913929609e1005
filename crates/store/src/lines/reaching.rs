//! S33: the place of a job that [reaches](crate::costly::reach) for a key.
//!
//! It enters that key's line where it would have stood had it named the key, but behind a job that is already running.
//! Later jobs of its session must not have passed it by then. So while it waits it also stands in a line for its
//! session and [group](Operation::group), which those join.

use std::rc::Rc;

use tenure_host::hooks;
use tenure_partition::{Key, KeyHash, Partition};

use super::{Lines, Waiting};
use crate::Operation;
use crate::job::Job;
use crate::ownership::Ownership;

/// A key's line would need the same hash and the same bytes, and nobody can choose a key's hash.
fn name_of_group<O: Operation>(job: &Job<O>) -> (KeyHash, [u8; 16]) {
    let (session, group) = (job.session, job.work.group());
    let full = (session ^ u64::from(group) << 48).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(24);
    let name = u128::from(session) << 16 | u128::from(group);
    (KeyHash { full, filed: 0, is_hidden: true }, name.to_le_bytes())
}

impl<O: Operation> Lines<O> {
    /// The line of the job's session and group, if a job that may reach is still in it.
    #[cold]
    pub(super) fn group_line(&self, job: &Job<O>) -> Option<usize> {
        let (hash, name) = name_of_group(job);
        self.find(hash, &name).filter(|&line| {
            let line = &self.lines[line];
            line.jobs
                .get(line.first)
                .is_some_and(|&first| self.job(first as usize).serial <= line.last_reacher)
        })
    }

    #[cold]
    pub(super) fn join_group(&mut self, job: &Job<O>, position: usize) -> Option<u32> {
        let line = if job.work.may_reach() && !hooks::sabotaged("S33.session") {
            let (hash, name) = name_of_group(job);
            let line = self.find_or_open(hash, &name);
            self.groups +=
                usize::from(std::mem::replace(&mut self.lines[line].last_reacher, job.serial) == 0);
            line
        } else {
            self.group_line(job)?
        };
        self.lines[line].jobs.push(position as u32);
        Some(line as u32)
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
    fn take_place(&mut self, position: usize, line: usize) -> bool {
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
