//! S110: a read that waits for its caller's [share](crate::share) stands aside, so that other sessions can use its keys.
//!
//! Nothing of its own session may pass it. So the plain reads that are behind it go along, as its **party**, and if any
//! other job is there it stays. The party returns to its places when it has its promise, or before such a job enters.

use std::rc::Rc;

use futures_util::future::{AbortHandle, abortable};
use rustc_hash::FxHashMap;
use tenure_host::{hooks, sleep, spawn};
use tenure_partition::Partition;

use super::{Lines, Stirred, Waiting};
use crate::job::Job;
use crate::ownership::{Ownership, Queues};
use crate::share::Stand;
use crate::upkeep::TICK;
use crate::{Access, Operation, Share};

/// By session.
pub(super) type Parties<O> = FxHashMap<u64, Vec<Party<O>>>;

pub(super) struct Party<O> {
    /// Each of the others has one of the first one's keys.
    pub jobs: Vec<Job<O>>,
    task: AbortHandle,
}

impl<O> Party<O> {
    pub fn disband(self) -> Vec<Job<O>> {
        self.task.abort();
        self.jobs
    }
}

fn is_plain_read<O: Operation>(job: &Job<O>) -> bool {
    job.access == Access::Read && !job.work.may_reach() && !job.is_wide()
}

impl<O: Operation> Lines<O> {
    /// The positions of a running job and of its party, unless it must stay.
    fn party_of(&self, position: usize) -> Option<Vec<u32>> {
        let Waiting { job: first, lines, .. } = &self.waiting[position];
        let behind =
            lines.iter().map(|&line| &self.lines[line as usize]).flat_map(|it| &it.jobs[it.first + 1..]);
        let own = behind
            .copied()
            .filter(|&other| self.job(other as usize).session == first.session && !hooks::sabotaged("S110"));
        let party = Vec::from_iter([position as u32].into_iter().chain(own));
        let can_follow = |other: &Waiting<O>| other.lines.len() == 1 && is_plain_read(&other.job);
        let can_go = is_plain_read(first)
            && !self.has_group_line(first)
            && party[1..].iter().all(|&other| can_follow(&self.waiting[other as usize]));
        can_go.then_some(party)
    }

    /// Puts the chosen parties of a session where they would have stood, but behind any job that is running.
    fn recall(&mut self, session: u64, mut is_chosen: impl FnMut(&mut Job<O>) -> bool) -> Stirred {
        let mut stirred = Stirred::new();
        let Some(mut parties) = self.aside.remove(&session) else { return stirred };
        for job in parties.extract_if(.., |party| is_chosen(&mut party.jobs[0])).flat_map(Party::disband) {
            job.hashes.iter().for_each(|&hash| self.line_up(hash));
            let lines = Stirred::from_iter(job.keys().map(|(hash, key)| self.find_or_open(hash, key) as u32));
            let position =
                self.waiting.insert(Waiting { job, lines: lines.clone(), ready_lines: 0, costly: None });
            stirred.extend(lines.into_iter().filter(|&line| self.take_place(position, line as usize)));
        }
        self.aside.extend((!parties.is_empty()).then_some((session, parties)));
        stirred
    }
}

impl<O: Operation> Ownership<O> {
    /// For a running job that needs these bytes of its share. If it returns true, the job's task has ended.
    pub fn stand_aside(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        position: usize,
        share: &Rc<Share>,
        bytes: usize,
    ) -> bool {
        let Some(party) = self.queues.borrow().lines.party_of(position) else { return false };
        hooks::probe("store: a read stood aside");
        self.run_jobs(|queues, finished| {
            let lines = &mut queues.lines;
            let Waiting { job, lines: left, .. } = &lines.waiting[position];
            let (session, serial, left) = (job.session, job.serial, left.clone());
            let jobs =
                party.into_iter().map(|position| lines.waiting.remove(position as usize).job).collect();
            for &line in &left {
                let line = &mut lines.lines[line as usize];
                assert_eq!(
                    line.jobs[line.first] as usize, position,
                    "S110: a running job is first in its lines"
                );
                line.jobs.drain(..std::mem::take(&mut line.first));
                line.jobs.retain(|&mut other| lines.waiting.contains(other as usize));
            }
            let (ownership, own_partition, share) = (self.clone(), partition.clone(), share.clone());
            let (returning, task) = abortable(async move {
                if hooks::provoke("store: stand aside for long") {
                    sleep(TICK).await;
                }
                let mut promise = Some(Box::new(share.promise(bytes, Stand::Aside, serial).await));
                ownership.run_jobs(|queues, finished| {
                    let stirred = queues.lines.recall(session, |first| {
                        first.promise = promise.take_if(|_| first.serial == serial);
                        first.promise.is_some()
                    });
                    ownership.advance_all(&own_partition, queues, stirred, finished);
                });
            });
            spawn(async { _ = returning.await });
            lines.aside.entry(session).or_default().push(Party { jobs, task });
            self.advance_all(partition, queues, left, finished);
        });
        true
    }

    /// Before a job enters.
    #[cold]
    pub(super) fn recall_for(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        job: &Job<O>,
    ) {
        let stirred = queues.lines.recall(job.session, |first| {
            job.work.may_reach() || job.is_wide() || job.hashes.iter().any(|hash| first.hashes.contains(hash))
        });
        if !stirred.is_empty() {
            self.advance_later(partition, stirred);
        }
    }
}
