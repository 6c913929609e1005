//! Partitions arriving and leaving. The caller runs one move of a partition at a time, to its end.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::{Instant, hooks, now, sleep, spawn, timeout};
use tenure_partition::{Error, Offer, Partition};
use tenure_pool::PartitionId;

use crate::tenancy::Tenancy;
use crate::{Operation, Standing, Store};

/// How long a giver waits for its running cycle and its last append.
const SETTLING_PATIENCE: Duration = Duration::from_secs(1);
const DAMAGE_POLL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoveError {
    #[error("the partition is already here")]
    AlreadyHere,
    #[error("the partition is not being served here")]
    NotServing,
    #[error(transparent)]
    Failed(#[from] Error),
}

impl<O: Operation> Store<O> {
    /// Takes the partition from a dead or silent owner, or from none, unless its epoch is past `seen_epoch`.
    pub async fn take_over(&self, id: PartitionId, seen_epoch: u32) -> Result<(), MoveError> {
        let tenancy = self.expect(id)?;
        let (arrived, ()) = join(self.0.shared.site.take_over(id, seen_epoch), self.clock().learn()).await;
        self.welcome(&tenancy, arrived)
    }

    /// Whether this worker reaches a copy of every segment of the partition, and enough memory nodes to write.
    pub async fn could_serve(&self, id: PartitionId) -> bool {
        self.0.shared.site.could_serve(id).await
    }

    /// Takes the partition from a live owner that calls [`Store::hand_over`]. Returns about how many bytes
    /// that read from the pool.
    pub async fn receive(
        &self,
        id: PartitionId,
        patience: Duration,
        is_wanted: impl Fn() -> bool,
    ) -> Result<u64, MoveError> {
        let shared = &self.0.shared;
        shared.clock.learn().await;
        let offering =
            shared.site.prepare_offer(id, |bytes| shared.cache.borrow().room_for_pages(bytes)).await?;
        let (tenancy, bytes_read) = (self.expect(id)?, offering.bytes_read());
        self.welcome(&tenancy, offering.receive(now() + patience, is_wanted).await)?;
        Ok(bytes_read as u64)
    }

    /// Gives the partition to the worker that offers to receive it.
    pub async fn hand_over(&self, id: PartitionId, patience: Duration) -> Result<(), MoveError> {
        let (tenancy, partition) = self.to_give(id)?;
        let receiver = partition.await_offer(now() + patience).await?;
        self.give(&tenancy, &partition, Some(receiver)).await
    }

    /// Leaves the partition unowned, so that the next owner need revoke nobody.
    pub async fn release(&self, id: PartitionId) -> Result<(), MoveError> {
        let (tenancy, partition) = self.to_give(id)?;
        self.give(&tenancy, &partition, None).await
    }

    /// Stops serving a partition that is known to have another owner. Nothing is written.
    pub fn let_go(&self, id: PartitionId) {
        self.tenancy(id).iter().for_each(Tenancy::depart_soon);
    }

    fn expect(&self, id: PartitionId) -> Result<Rc<Tenancy<O>>, MoveError> {
        if self.tenancy(id).is_some() {
            return Err(MoveError::AlreadyHere);
        }
        self.0.arrivals.update(|arrivals| arrivals + 1);
        let tenancy = Rc::new(Tenancy::new(id, self.0.arrivals.get(), &self.0));
        self.0.tenancies.borrow_mut().insert(id, tenancy.clone());
        self.0.shared.changed.notify();
        Ok(tenancy)
    }

    fn welcome(
        &self,
        tenancy: &Rc<Tenancy<O>>,
        arrived: Result<Rc<Partition>, Error>,
    ) -> Result<(), MoveError> {
        match &arrived {
            Ok(_) => {}
            // It stays, so that its keys get an error that names the cause.
            Err(damage @ Error::Damaged { .. }) => {
                tracing::error!("{damage}");
                spawn(tenancy.clone().watch_damage());
            }
            Err(error) => {
                tenancy.depart();
                return Err(error.clone().into());
            }
        }
        tenancy.partition.get_or_init(|| arrived);
        tenancy.able_tick.set(self.0.shared.tick.get());
        tenancy.set_standing(Standing::Serving);
        if tenancy.fenced().is_none() {
            let held = std::mem::take(&mut tenancy.book.borrow_mut().held);
            held.into_iter().for_each(|job| tenancy.submit(job));
        }
        tenancy.resume();
        Ok(())
    }

    fn to_give(&self, id: PartitionId) -> Result<(Rc<Tenancy<O>>, Rc<Partition>), MoveError> {
        let tenancy = self.tenancy(id).ok_or(MoveError::NotServing)?;
        if let Some(Err(damage)) = tenancy.partition.get() {
            // It cannot be handed over, but it must not keep this worker from leaving.
            tenancy.depart();
            return Err(damage.clone().into());
        }
        let partition = tenancy.serving().ok_or(MoveError::NotServing)?.clone();
        Ok((tenancy, partition))
    }

    async fn give(
        &self,
        tenancy: &Rc<Tenancy<O>>,
        partition: &Partition,
        receiver: Option<Offer>,
    ) -> Result<(), MoveError> {
        let deadline = now() + SETTLING_PATIENCE;
        // The keys go on being served until the running cycle has ended.
        tenancy.cycles_barred.set(true);
        let is_between_cycles = tenancy.reaches(deadline, || !tenancy.cycling.get()).await;
        tenancy.cycles_barred.set(false);
        if !is_between_cycles {
            return Err(Error::TimedOut("a checkpoint to end").into());
        }
        tenancy.serving().ok_or(MoveError::NotServing)?;
        // C5: nobody revokes this worker, so it stops answering before it changes the seats.
        tenancy.pause();
        if !tenancy.reaches(deadline, || !tenancy.committing.get()).await {
            hooks::probe("store: a handover was called off");
            tenancy.set_standing(Standing::Serving);
            tenancy.resume();
            return Err(Error::TimedOut("an append to end").into());
        }
        // S3: from here on this worker stays silent, whatever becomes of the CAS.
        let handed = partition.hand_over(receiver).await;
        tenancy.depart();
        Ok(handed?)
    }
}

impl<O: Operation> Tenancy<O> {
    /// A damaged partition is held under no lease, so nothing else tells this worker that another has taken it,
    /// or that the right disk is back.
    async fn watch_damage(self: Rc<Self>) {
        while self.standing.get() != Standing::Absent {
            sleep(DAMAGE_POLL).await;
            if self.shared.site.is_mended_or_taken(self.id).await {
                hooks::probe("store: a damaged partition was let go");
                self.depart();
            }
        }
    }

    pub(crate) async fn reaches(&self, deadline: Instant, condition: impl FnMut() -> bool) -> bool {
        timeout(deadline - now(), self.progressed.until(condition)).await.is_some()
    }
}
