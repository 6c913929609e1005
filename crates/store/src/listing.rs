//! Counting, listing and saving a partition's keys.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use tenure_host::{now, sleep, timeout};
use tenure_partition::{Error, Partition, PinnedPage};
use tenure_pool::PartitionId;

use crate::holding::UNSENT_PATIENCE;
use crate::ownership::Ownership;
use crate::{Access, Operation, Outcome, ScanError, Standing, Store};

const PATIENCE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl<O: Operation> Ownership<O> {
    /// Returns once no job up to `serial` can change a key. It looks now and then, so that jobs need tell nobody.
    /// S104: it is as patient as they are.
    async fn end_of_writes(&self, serial: u64) -> Result<(), Error> {
        let has_waited = |ticks| {
            let queues = self.queues.borrow();
            let flying = queues.flying.batches.iter().flat_map(|flying| &flying.batch.jobs);
            let mut jobs = flying.chain(&queues.staged.jobs).chain(&queues.held).chain(queues.lines.jobs());
            jobs.any(|job| {
                job.serial <= serial
                    && job.access != Access::Read
                    && self.ticks_since(job.submitted_tick) >= ticks
            })
        };
        let began = self.shared.tick.get();
        while has_waited(0) {
            if self.ticks_since(began) >= UNSENT_PATIENCE && has_waited(UNSENT_PATIENCE) {
                return Err(Error::TimedOut("earlier writes"));
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }
}

impl<O: Operation> Store<O> {
    /// Whether the partition is shown to be served here still. If it has been lost, it departs.
    pub async fn confirm(&self, id: PartitionId) -> bool {
        let is_confirmed = self.as_owner(id, async |_| Ok(())).await.is_ok();
        if self.ownership(id).is_some_and(|it| it.serving().is_some_and(|partition| partition.is_deposed())) {
            self.let_go(id);
        }
        is_confirmed
    }

    /// Expired keys count until they have been deleted.
    pub async fn key_count(&self, id: PartitionId) -> Result<u64, ScanError> {
        Ok(self.as_owner(id, async |partition| partition.key_count().await).await?)
    }

    /// See [`Partition::count_keys`].
    pub async fn count_keys<R>(
        &self,
        id: PartitionId,
        is_wanted: impl Fn(&[u8]) -> bool,
        room: impl AsyncFn() -> R,
    ) -> Result<u64, ScanError> {
        Ok(self.as_owner(id, async |partition| partition.count_keys(is_wanted, room).await).await?)
    }

    /// See [`Partition::read_pinned`]. A pin does not outlast its partition's stay here.
    pub async fn read_pinned(
        &self,
        id: PartitionId,
        pin: u64,
        from_hash: u32,
        count: usize,
    ) -> Result<Option<PinnedPage>, ScanError> {
        Ok(self.as_owner(id, async |partition| partition.read_pinned(pin, from_hash, count).await).await?)
    }

    /// About `count` keys with their kinds, and the hash to go on from. A key that is present throughout a
    /// scan from hash zero is returned exactly once, whichever workers answer. It begins after the writes that came
    /// before it, so that a flush passes none (S22).
    pub async fn scan(
        &self,
        id: PartitionId,
        from_hash: u32,
        count: usize,
    ) -> Result<(Vec<(Bytes, u8)>, Option<u32>), ScanError> {
        let list = async |partition: &Rc<Partition>| {
            if let Some(ownership) = self.ownership(id).filter(|_| from_hash == 0) {
                ownership.listings.update(|listings| listings + 1);
                ownership.end_of_writes(self.0.submissions.get()).await?;
            }
            partition.list(from_hash, count).await
        };
        let (listed, next_hash) = self.as_owner(id, list).await?;
        let has_deadlines = listed.iter().any(|listed| listed.end_ms.is_some());
        let now_ms = if has_deadlines { self.clock().confirmed_time(PATIENCE).await?.earliest_ms } else { 0 };
        let (overdue, mut present): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|listed| listed.end_ms.is_some_and(|end_ms| end_ms <= now_ms));
        // S11: leaving a key out reports it expired.
        let outcomes = join_all(overdue.iter().map(|listed| self.touch(id, listed.key.clone()))).await;
        for (listed, outcome) in overdue.into_iter().zip(outcomes) {
            match outcome {
                Ok(is_present) => present.extend(is_present.then_some(listed)),
                Err(Outcome::Refused(refusal)) => return Err(ScanError::Refused(refusal)),
                Err(_) => return Err(ScanError::NotOwner),
            }
        }
        Ok((present.into_iter().map(|listed| (listed.key, listed.kind)).collect(), next_hash))
    }

    /// C12: the answer counts only if the partition is confirmed to be served here after it was found.
    pub(crate) async fn as_owner<T>(
        &self,
        id: PartitionId,
        look: impl AsyncFnOnce(&Rc<Partition>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let ownership = self.ownership(id).ok_or(Error::Deposed)?;
        let is_settled = || matches!(ownership.standing.get(), Standing::Serving | Standing::Absent);
        let settled = async || match ownership.reaches(now() + PATIENCE, is_settled).await {
            true if ownership.standing.get() == Standing::Absent => Err(Error::Deposed),
            true => ownership.partition.get().expect("it has arrived").clone(),
            false => Err(Error::TimedOut("the partition to move")),
        };
        let partition = settled().await?;
        // A look can wait seconds for a memory node, and requests for the next owner queue behind it.
        let departure = ownership.progressed.until(|| ownership.standing.get() == Standing::Absent);
        let Either::Left((answer, _)) = select(pin!(look(&partition)), pin!(departure)).await else {
            return Err(Error::Deposed);
        };
        timeout(PATIENCE, partition.confirm_now()).await.ok_or(Error::TimedOut("its seats"))??;
        settled().await?;
        if partition.is_deposed() { Err(Error::Deposed) } else { answer }
    }
}
