//! Partitions arriving and leaving. The caller runs one move of a partition at a time, to its end.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join, select};
use tenure_host::{Instant, hooks, now, sleep, spawn, timeout};
use tenure_partition::{Error, Intent, Offer, Offering, Partition};
use tenure_pool::PartitionId;

use crate::activity::Step;
use crate::ownership::Ownership;
use crate::stats::count;
use crate::{Operation, Standing, Store};

/// How long a giver relies on an offer that it has seen, while it waits for its running cycle and its last append.
const OFFER_FRESHNESS: Duration = Duration::from_secs(1);
const DAMAGE_POLL: Duration = Duration::from_millis(500);
/// A receiver whose giver has kept it waiting this long reads the pool too, and goes by whichever is first.
const BRIEFING_PATIENCE: Duration = Duration::from_millis(100);
/// Longer than an offer stands.
const LONGEST_RING: Duration = Duration::from_secs(20);

/// How much of a partition's index pages a receiver can cache.
#[derive(Clone, Copy)]
pub struct PageRoom {
    pub share: f32,
    pub most_bytes: u32,
}

/// A receiver's way to its giver's store. A move needs no answer from it (C70, C71).
pub trait Giver {
    /// Of [`Store::briefing`].
    fn briefing(&self, id: PartitionId, room: PageRoom) -> impl Future<Output = Option<Bytes>>;
    /// For how long some briefing has been awaited.
    fn lateness(&self) -> Duration;
    /// Ends with [`Store::hear_of_offer`], or once that is out of reach.
    fn tell_of_offer(&self, id: PartitionId) -> impl Future<Output = ()>;
}

impl<O: Operation> Giver for Store<O> {
    async fn briefing(&self, id: PartitionId, room: PageRoom) -> Option<Bytes> {
        Store::briefing(self, id, room).map(Bytes::from)
    }

    fn lateness(&self) -> Duration {
        Duration::ZERO
    }

    async fn tell_of_offer(&self, id: PartitionId) {
        self.hear_of_offer(id).await;
    }
}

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
        let ownership = self.expect(id)?;
        let (arrived, ()) = join(self.0.shared.site.take_over(id, seen_epoch), self.clock().learn()).await;
        self.welcome(&ownership, arrived)
    }

    /// Whether this worker reaches a copy of every segment of the partition, and enough memory nodes to write.
    pub async fn could_serve(&self, id: PartitionId) -> bool {
        self.0.shared.site.could_serve(id).await
    }

    /// Takes the partition from a live owner that calls [`Store::hand_over`]. Returns about how many bytes
    /// that read from the pool.
    pub async fn receive<I: Into<Intent>>(
        &self,
        id: PartitionId,
        patience: Duration,
        intent: impl Fn() -> I,
    ) -> Result<u64, MoveError> {
        self.receive_from(None::<&Self>, id, patience, intent).await
    }

    /// The same, with the help of that owner.
    pub async fn receive_from<I: Into<Intent>>(
        &self,
        giver: Option<&impl Giver>,
        id: PartitionId,
        patience: Duration,
        intent: impl Fn() -> I,
    ) -> Result<u64, MoveError> {
        let shared = &self.0.shared;
        shared.clock.learn().await;
        let offering = match giver {
            Some(giver) => self.prepare_offer(giver, id).await?,
            None => shared.site.prepare_offer(id).await?,
        };
        // A late offer would displace that of the worker which has been chosen since.
        if intent().into() != Intent::Receive {
            return Err(Error::TimedOut("its index to load").into());
        }
        let (ownership, bytes_read, is_briefed) =
            (self.expect(id)?, offering.bytes_read(), offering.is_briefed());
        // This is asked at each look at the seats, until they have been given. That wait is no failure to serve, and a
        // mark for it would call an heir just as the partition arrived.
        let goes_on_waiting = || {
            ownership.able_tick.set(shared.tick.get());
            intent()
        };
        let ringing = async {
            if let Some(giver) = giver {
                giver.tell_of_offer(id).await;
            }
        };
        self.welcome(&ownership, offering.receive_ringing(now() + patience, goes_on_waiting, ringing).await)?;
        shared.cache.borrow_mut().note_activity();
        count(&shared.counters.briefed_moves, is_briefed.into());
        Ok(bytes_read as u64)
    }

    async fn prepare_offer(&self, giver: &impl Giver, id: PartitionId) -> Result<Offering, Error> {
        let (site, room) = (&self.0.shared.site, self.0.shared.cache.borrow().room_for_pages());
        let patience = BRIEFING_PATIENCE.saturating_sub(giver.lateness());
        let has_come = Cell::new(false);
        let briefing = async { giver.briefing(id, room).await.inspect(|_| has_come.set(true)) };
        let mut briefed = pin!(site.prepare_offer_by(id, briefing));
        let from_pool = pin!(site.prepare_offer(id));
        let early = match timeout(patience, &mut briefed).await {
            // It is the pool that is slow.
            None if has_come.get() => briefed.await,
            None => match select(briefed, from_pool).await {
                Either::Left((Some(offering), _)) => return Ok(offering),
                Either::Left((None, from_pool)) => return from_pool.await,
                Either::Right((outcome, _)) => return outcome,
            },
            Some(early) => early,
        };
        match early {
            Some(offering) => Ok(offering),
            None => from_pool.await,
        }
    }

    /// C70: for a worker that is to receive the partition.
    pub fn briefing(&self, id: PartitionId, room: PageRoom) -> Option<Vec<u8>> {
        let fitting = |bytes| ((bytes as f64 * f64::from(room.share)) as usize).min(room.most_bytes as usize);
        self.ownership(id)?.serving()?.briefing(fitting)
    }

    /// C71: a receiver's offer is on its way to the seats. Returns once the partition is no longer served here.
    pub async fn hear_of_offer(&self, id: PartitionId) {
        let Some(ownership) = self.ownership(id) else { return };
        ownership.serving().inspect(|partition| partition.hear_of_offer());
        ownership.reaches(now() + LONGEST_RING, || ownership.serving().is_none()).await;
    }

    /// Gives the partition to the worker that offers to receive it.
    pub async fn hand_over(&self, id: PartitionId, patience: Duration) -> Result<(), MoveError> {
        let (ownership, partition) = self.to_give(id)?;
        ownership.give(&partition, async || partition.await_offer(now() + patience).await.map(Some)).await
    }

    /// Leaves the partition unowned, so that the next owner need revoke nobody.
    pub async fn release(&self, id: PartitionId) -> Result<(), MoveError> {
        let (ownership, partition) = self.to_give(id)?;
        ownership.give(&partition, async || Ok(None)).await
    }

    /// Stops serving a partition that is known to have another owner. Nothing is written.
    pub fn let_go(&self, id: PartitionId) {
        self.ownership(id).iter().for_each(Ownership::depart_soon);
    }

    fn expect(&self, id: PartitionId) -> Result<Rc<Ownership<O>>, MoveError> {
        if self.ownership(id).is_some() {
            return Err(MoveError::AlreadyHere);
        }
        self.0.arrivals.update(|arrivals| arrivals + 1);
        let ownership = Rc::new(Ownership::new(id, self.0.arrivals.get(), &self.0));
        self.0.ownerships.borrow_mut().insert(id, ownership.clone());
        self.0.shared.changed.notify();
        Ok(ownership)
    }

    fn welcome(
        &self,
        ownership: &Rc<Ownership<O>>,
        arrived: Result<Rc<Partition>, Error>,
    ) -> Result<(), MoveError> {
        match &arrived {
            Ok(_) => {}
            // It stays, so that its keys get an error that names the cause.
            Err(damage @ Error::Damaged { .. }) => {
                tracing::error!("{damage}");
                spawn(ownership.clone().watch_damage());
            }
            Err(error) => {
                ownership.depart();
                return Err(error.clone().into());
            }
        }
        ownership.partition.get_or_init(|| arrived);
        ownership.able_tick.set(self.0.shared.tick.get());
        ownership.set_standing(Standing::Serving);
        if ownership.fenced().is_none() {
            let held = std::mem::take(&mut ownership.queues.borrow_mut().held);
            held.into_iter().for_each(|job| ownership.submit(job));
        }
        ownership.resume();
        ownership.renew_stamp();
        Ok(())
    }

    fn to_give(&self, id: PartitionId) -> Result<(Rc<Ownership<O>>, Rc<Partition>), MoveError> {
        let ownership = self.ownership(id).ok_or(MoveError::NotServing)?;
        if let Some(Err(damage)) = ownership.partition.get() {
            // It cannot be handed over, but it must not keep this worker from leaving.
            ownership.depart();
            return Err(damage.clone().into());
        }
        let partition = ownership.serving().ok_or(MoveError::NotServing)?.clone();
        Ok((ownership, partition))
    }
}

impl<O: Operation> Ownership<O> {
    /// However long a cycle takes to end or be abandoned, and an append to end, the keys are served meanwhile.
    async fn give(
        self: &Rc<Self>,
        partition: &Partition,
        find_receiver: impl AsyncFn() -> Result<Option<Offer>, Error>,
    ) -> Result<(), MoveError> {
        let stopping = async {
            loop {
                let receiver = find_receiver().await?;
                self.take_step(Step::Bar);
                if self.stops_by(now() + OFFER_FRESHNESS).await? {
                    return Ok::<_, MoveError>(receiver);
                }
                hooks::probe("store: a giver looked for its offer again");
            }
        };
        let receiver = stopping.await;
        self.take_step(Step::Unbar);
        // S3: from here on this worker stays silent, whatever becomes of the CAS.
        let handed = partition.hand_over(receiver?).await;
        self.depart();
        Ok(handed?)
    }

    /// C5: nobody revokes a giver, so it stops answering before it changes the seats. False if it still serves.
    async fn stops_by(self: &Rc<Self>, deadline: Instant) -> Result<bool, MoveError> {
        let is_between_cycles = self.reaches(deadline, || !self.activity.get().has_errand()).await;
        self.serving().ok_or(MoveError::NotServing)?;
        if !is_between_cycles {
            return Ok(false);
        }
        let is_committing = || self.activity.get().is_committing();
        self.take_step(Step::LastBatch);
        self.reaches(deadline, || !is_committing()).await;
        self.take_step(Step::MoreBatches);
        match self.standing.get() {
            Standing::Serving if is_committing() => return Ok(false),
            Standing::Serving => self.pause(),
            _ => {}
        }
        self.progressed.until(|| !is_committing()).await;
        Ok(true)
    }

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
