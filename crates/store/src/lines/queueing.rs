//! S104: a queue is not an outage. A job's patience is for the pool, so it loses none while the jobs ahead of it make
//! progress, whether those are in its own lines or in the lines of jobs that it waits for.

use super::{Lines, Waiting};
use crate::Operation;

/// What has happened at the head of a line since the last tick.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    None,
    /// A job has left. It may have waited for the pool before that, so only this tick is excused.
    Moved,
    /// A costly job is at work.
    Working,
}

impl<O: Operation> Lines<O> {
    /// For a costly job that is not waiting for the pool. To execute again after a failed append is no progress, or a
    /// write that cannot be appended would never be refused.
    pub fn renew_patience(&mut self, position: usize, tick: u32) {
        let Waiting { job, lines, .. } = &mut self.waiting[position];
        if !job.was_undone {
            job.submitted_tick = tick;
            lines.iter().for_each(|&line| self.lines[line as usize].progress = Progress::Working);
        }
    }

    /// Once a tick, before any job is judged.
    pub fn excuse_queueing(&mut self, tick: u32) {
        for job in self.aside.values_mut().flatten().flat_map(|party| &mut party.jobs) {
            job.submitted_tick = tick;
        }
        // The youngest need no excuse yet, and are usually all that there are.
        let age = |waiting: &Waiting<O>| tick.wrapping_sub(waiting.job.submitted_tick);
        if self.waiting.iter().any(|(_, waiting)| age(waiting) > 1) {
            // A job waits only for earlier ones, and for running ones, which have marked their lines.
            let mut in_order = Vec::from_iter(self.waiting.iter_mut().map(|(_, waiting)| waiting));
            in_order.sort_by_cached_key(|waiting| waiting.job.serial);
            for waiting in in_order {
                let ahead = waiting.lines.iter().map(|&line| self.lines[line as usize].progress).max();
                let ahead = ahead.expect("a job has a key");
                match ahead {
                    Progress::Working => waiting.job.submitted_tick = tick.wrapping_sub(1),
                    Progress::Moved if age(waiting) > 1 && !waiting.job.was_undone => {
                        waiting.job.submitted_tick = waiting.job.submitted_tick.wrapping_add(1)
                    }
                    Progress::Moved | Progress::None => {}
                }
                for &line in &waiting.lines {
                    self.lines[line as usize].progress = ahead;
                }
            }
        }
        self.lines.iter_mut().for_each(|(_, line)| line.progress = Progress::None);
    }
}
