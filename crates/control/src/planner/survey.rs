//! The planner's reads of seats, which alone say who owns a partition.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use tenure_host::{Instant, Signal, now, random_below, sleep, spawn};
use tenure_partition::{SeatState, read_seats};
use tenure_pool::{Lane, MemberId, Members, PartitionId, Pool};

use super::line::is_within;
use crate::plan::Placement;
use crate::seating::Seating;
use crate::worker::CellId;

const SEATS_A_READ: usize = 512;
/// Seats that nobody has doubts about are read too, this many a period, in case a change was missed.
const SWEEP: usize = 512;
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// How long one seat has to answer before the next is asked too, and how long they all have.
const HEDGE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);
/// While a majority of them answer other verbs, their links are only full. To ask again would fill them further.
const PATIENCE_WITH_FULL_LINKS: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Holder(Option<CellId>),
    /// Its seats are out of reach, or disagree.
    Unknown,
    /// Too many of its seats are damaged, or on memory nodes that are refused.
    Broken,
}

/// A run of partitions that share their seats.
#[derive(Default)]
struct Run {
    is_busy: Cell<bool>,
    is_out_of_reach: Cell<bool>,
    /// When a majority of them last answered.
    reached_at: Cell<Option<Instant>>,
}

pub struct Survey {
    pool: Pool,
    news: Rc<Signal>,
    seating: Seating,
    runs: BTreeMap<usize, Rc<Run>>,
    findings: Rc<RefCell<Vec<(PartitionId, Finding)>>>,
    swept_at: Instant,
    swept_to: usize,
}

impl Survey {
    pub fn new(pool: Pool, news: Rc<Signal>) -> Survey {
        let (seating, (runs, findings)) = (Seating::of(&pool), Default::default());
        Survey { pool, news, seating, runs, findings, swept_at: now(), swept_to: 0 }
    }

    pub fn take_findings(&self) -> Vec<(PartitionId, Finding)> {
        self.findings.take()
    }

    pub fn reaches(&self, partition: PartitionId) -> bool {
        self.runs.get(&self.seating.index_of(partition)).is_none_or(|run| !run.is_out_of_reach.get())
    }

    pub fn reaches_all(&self) -> bool {
        self.runs.values().all(|run| !run.is_out_of_reach.get())
    }

    /// Starts to read the `wanted` seats, except in runs that are still being read.
    pub fn read(&mut self, mut wanted: BTreeSet<PartitionId>, placements: impl Fn(PartitionId) -> Placement) {
        if self.swept_at.elapsed() >= SWEEP_PERIOD {
            let count = self.pool.layout().partitions as usize;
            let sweep = self.swept_to..count.min(self.swept_to + SWEEP);
            (self.swept_at, self.swept_to) = (now(), sweep.end % count);
            wanted.extend(sweep.map(|partition| partition as PartitionId));
            if !self.seating.is_current(&self.pool) {
                (self.seating, self.runs) = (Seating::of(&self.pool), BTreeMap::new());
            }
            wanted.extend(self.seating.runs.iter().map(|(run, _)| run.start));
        }
        let wanted = Vec::from_iter(wanted);
        for partitions in wanted.chunk_by(|&a, &b| self.seating.around(a).0.contains(&b)) {
            let index = self.seating.index_of(partitions[0]);
            let run = self.runs.entry(index).or_default().clone();
            if run.is_busy.replace(true) {
                continue;
            }
            let expected = Vec::from_iter(partitions.iter().map(|&at| (at, placements(at))));
            let (seats, majority) = (self.seating.runs[index].1.clone(), self.seating.majority);
            let (pool, findings, news) = (self.pool.clone(), self.findings.clone(), self.news.clone());
            spawn(async move {
                for batch in expected.chunks(SEATS_A_READ) {
                    let one_will_do = is_within(SWEEP_PERIOD / 2, run.reached_at.get(), now());
                    let (found, answers) =
                        read_batch(&pool, seats.clone(), majority, one_will_do, batch).await;
                    let has_failed =
                        answers < majority && !found.iter().all(|it| matches!(it, Finding::Holder(_)));
                    if has_failed || answers >= majority {
                        run.is_out_of_reach.set(has_failed);
                        run.reached_at.set((!has_failed).then(now));
                    }
                    findings.borrow_mut().extend(batch.iter().map(|&(partition, _)| partition).zip(found));
                    news.notify();
                }
                run.is_busy.set(false);
            });
        }
    }
}

/// If `one_will_do`, a seat that says what is expected needs no second. Also returns how many answered.
async fn read_batch(
    pool: &Pool,
    mut seats: Members,
    majority: usize,
    one_will_do: bool,
    batch: &[(PartitionId, Placement)],
) -> (Vec<Finding>, usize) {
    let partitions = Vec::from_iter(batch.iter().map(|&(partition, _)| partition));
    let (count, first) = (seats.len(), random_below(seats.len() as u64) as usize);
    seats.rotate_left(first);
    let (mut answers, mut refusals, began) = (Vec::<Vec<Option<SeatState>>>::new(), 0, now());
    let (mut unasked, mut reads) = (seats.iter().copied(), FuturesUnordered::new());
    loop {
        let find = |(index, &(_, expected)): (usize, &(PartitionId, Placement))| {
            let states = || answers.iter().map(|answer| answer[index]);
            let holders = || states().flatten().map(|state| state.holder.map(|lease| lease.word));
            let is_decided = |&holder: &Option<CellId>| {
                holders().filter(|&other| other == holder).count() >= majority
                    || one_will_do
                        && answers.len() == 1
                        && holder.is_some()
                        && [expected.owner, expected.target].contains(&holder)
            };
            match holders().find(is_decided) {
                Some(holder) => Finding::Holder(holder),
                None if count - refusals - states().filter(Option::is_none).count() < majority => {
                    Finding::Broken
                }
                None => Finding::Unknown,
            }
        };
        let found = Vec::from_iter(batch.iter().enumerate().map(find));
        let is_complete = !found.contains(&Finding::Unknown);
        if !is_complete {
            reads.extend(unasked.next().map(|member| read_seats(pool, member, &partitions, Lane::Control)));
        }
        let is_heard = |&&member: &&MemberId| is_within(PATIENCE, pool.answered_at(member), now());
        let is_queued = answers.len() < majority && seats.iter().filter(is_heard).count() >= majority;
        let deadline = began + if is_queued { PATIENCE_WITH_FULL_LINKS } else { PATIENCE };
        if is_complete || reads.is_empty() || now() >= deadline {
            return (found, answers.len());
        }
        let patience = if unasked.len() > 0 { HEDGE } else { PATIENCE.min(deadline - now()) };
        match select(pin!(reads.next()), sleep(patience)).await {
            Either::Left((Some(Ok(answer)), _)) => answers.push(answer),
            Either::Left((Some(Err(error)), _)) => refusals += usize::from(error.is_permanent()),
            _ => {}
        }
    }
}
