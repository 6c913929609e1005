//! Deleting expired keys that nobody reads. They go the way of any read that finds one (S11). The same search finds
//! the hashes that need [tidying](crate::tidying).
//!
//! The search must keep up with any writer, or dead keys fill the pool. So while it is behind it reads ever more
//! segments at once, and only reads that find little are paced.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tenure_host::{hooks, sleep};
use tenure_partition::{Overdue, Partition, Review, Timing};
use tenure_pool::PartitionId;

use crate::job::{Chore, Touch, Work};
use crate::ownership::Ownership;
use crate::{Operation, Outcome, Store};

const ROUND_PAUSE: Duration = Duration::from_millis(250);
const BEHIND_MS: u64 = 500;
const MOST_BYTES_AT_ONCE: usize = 8 << 20;
const REVIEWED_BYTES_PER_SLICE: usize = 128 << 10;
const KEYS_PER_SLICE: usize = 256;
/// Each may be a costly job, and those share their room with clients'.
const TIDIED_AT_ONCE: usize = 32;
/// What reading a segment costs, unless deletions pay for it.
const MEAGRE_PAUSE: Duration = Duration::from_millis(5);
/// This many keys pay for one read, and so do values that fill this part of a segment.
const KEYS_FOR_A_READ: usize = 8;
const PARTS_FOR_A_READ: usize = 16;
/// Enough for the other segments of the largest value.
const MOST_READS_PAID: f64 = 256.0;

struct Pace {
    segment_bytes: usize,
    /// How many segments to read at once.
    width: usize,
    reads_paid: f64,
    /// In this round of the partitions.
    was_behind: bool,
}

impl Pace {
    fn note_deletion(&mut self, value_bytes: usize) {
        let by_bytes = (value_bytes * PARTS_FOR_A_READ) as f64 / self.segment_bytes as f64;
        self.reads_paid += by_bytes.max(1.0 / KEYS_FOR_A_READ as f64);
    }

    /// Returns how long to pause.
    fn note_reads(&mut self, reads: usize, is_behind: bool) -> Duration {
        let balance = self.reads_paid - reads as f64;
        self.reads_paid = balance.clamp(0.0, MOST_READS_PAID);
        self.was_behind |= is_behind;
        if balance < 0.0 {
            self.width = self.width.div_ceil(2);
        } else if is_behind {
            self.width = (2 * self.width).min(MOST_BYTES_AT_ONCE / self.segment_bytes);
        }
        MEAGRE_PAUSE.mul_f64((-balance).max(0.0))
    }

    fn end_round(&mut self) {
        if !std::mem::take(&mut self.was_behind) {
            self.width = self.width.div_ceil(2);
        }
    }
}

impl<O: Operation> Store<O> {
    pub(crate) async fn keep_expiring(self) {
        let segment_bytes = self.0.shared.pool.layout().segment_bytes as usize;
        let mut pace = Pace { segment_bytes, width: 1, reads_paid: 0.0, was_behind: false };
        loop {
            let (mut ownerships, mut progressed) = (self.ownerships().into_iter(), false);
            while ownerships.len() > 0 {
                let due = self.gather_overdue(&mut ownerships, pace.width);
                progressed |= !due.is_empty() && self.expire(&due, &mut pace).await;
            }
            pace.end_round();
            if !progressed {
                sleep(ROUND_PAUSE).await;
            }
        }
    }

    /// Takes as many `ownerships` as it needs to find `width` segments.
    fn gather_overdue(
        &self,
        ownerships: &mut impl Iterator<Item = Rc<Ownership<O>>>,
        width: usize,
    ) -> Vec<(PartitionId, Rc<Partition>, Overdue)> {
        let (now_ms, mut due) = (self.clock().time().earliest_ms, Vec::new());
        while due.len() < width
            && let Some(ownership) = ownerships.next()
        {
            if let Some(partition) = ownership.serving() {
                if self.0.shared.site.is_full() && !ownership.has_reviewed_all.replace(true) {
                    partition.review_all(now_ms);
                }
                let is_awaited = ownership.observer.borrow().as_ref().is_some_and(|it| it.awaits_expiries());
                let overdue =
                    partition.overdue(now_ms, width - due.len(), !is_awaited || hooks::sabotaged("S90"));
                due.extend(overdue.into_iter().map(|overdue| (ownership.id, partition.clone(), overdue)));
            }
        }
        due
    }

    /// Returns whether any of the segments has been dealt with.
    async fn expire(&self, due: &[(PartitionId, Rc<Partition>, Overdue)], pace: &mut Pace) -> bool {
        let now_ms = self.clock().time().earliest_ms;
        let is_behind = due.iter().any(|(.., overdue)| overdue.since_ms + BEHIND_MS < now_ms);
        let (site, segment_bytes) = (&self.0.shared.site, pace.segment_bytes);
        let timing = || Timing::late_if(is_behind || site.is_tight());
        let pacer = site.pacer(&timing);
        let review = async |(_, partition, overdue): &(_, Rc<Partition>, _)| {
            pacer.take_all(segment_bytes, REVIEWED_BYTES_PER_SLICE).await?;
            partition.review(*overdue, now_ms).await
        };
        let mut reviews = join_all(due.iter().map(review)).await;
        let mut conclusive = Vec::from_iter(reviews.iter().map(Result::is_ok));
        let suspects = Vec::from_iter(reviews.iter().enumerate().flat_map(|(place, review)| {
            review.iter().flat_map(move |review| review.suspects.iter().map(move |suspect| (place, suspect)))
        }));
        let mut rest = &suspects[..];
        while let Some(some) = pacer.next(&mut rest, KEYS_PER_SLICE).await.expect("it is never abandoned") {
            // A partition that has failed would only be waited for again.
            let some = Vec::from_iter(some.iter().filter(|&&(place, _)| conclusive[place]));
            let touches = some.iter().map(|(place, (key, _))| self.touch(due[*place].0, key.clone()));
            for (&&(place, &(_, value_bytes)), outcome) in some.iter().zip(join_all(touches).await) {
                match outcome {
                    Ok(true) => {}
                    Ok(false) => pace.note_deletion(value_bytes),
                    Err(_) => conclusive[place] = false,
                }
            }
        }
        for (((id, ..), review), conclusive) in due.iter().zip(&mut reviews).zip(&mut conclusive) {
            if let (Ok(review), true) = (review, *conclusive && !hooks::sabotaged("S49")) {
                *conclusive = self.tidy(*id, review, now_ms, pace).await.is_ok();
            }
        }
        for (((_, partition, _), review), &conclusive) in due.iter().zip(reviews).zip(&conclusive) {
            if let Ok(review) = review {
                partition.conclude_review(review, conclusive, self.clock().time().earliest_ms);
            }
        }
        let pause = pace.note_reads(due.len(), is_behind);
        if !pause.is_zero() {
            sleep(pause).await;
        }
        conclusive.contains(&true)
    }

    /// Gives each key one job. Its new record brings a further review if that is not enough.
    async fn tidy(
        &self,
        id: PartitionId,
        review: &mut Review,
        now_ms: u64,
        pace: &mut Pace,
    ) -> Result<(), Outcome> {
        let chores =
            stream::iter(std::mem::take(&mut review.untidy)).map(|key| self.run_chore(id, Chore::Tidy, key));
        let mut outcomes = chores.buffer_unordered(TIDIED_AT_ONCE);
        while let Some(has_more) = outcomes.next().await.transpose()? {
            pace.note_deletion(if has_more { pace.segment_bytes / PARTS_FOR_A_READ } else { 0 });
            if has_more {
                review.repeat_at(now_ms);
            }
        }
        Ok(())
    }

    /// Whether the key is present, once it has been deleted if it had expired.
    pub(crate) fn touch(
        &self,
        id: PartitionId,
        key: Bytes,
    ) -> impl Future<Output = Result<bool, Outcome>> + use<O> {
        self.run_chore(id, Chore::Expire, key)
    }

    pub(crate) fn run_chore(
        &self,
        id: PartitionId,
        chore: Chore,
        key: Bytes,
    ) -> impl Future<Output = Result<bool, Outcome>> + use<O> {
        let (reply, outcome) = oneshot::channel();
        self.submit_work(id, Work::Touch(Box::new(Touch { chore, key, present: false, reply })));
        async { outcome.await.unwrap_or(Err(Outcome::Unknown)) }
    }
}
