//! S18: a write that names its sender and number runs at most once, however often it is sent.
//!
//! Its [`Receipt`] is saved in the batch that saves its changes, and is undone with it. A job looks for its receipt when it
//! is first in its lines, so two sendings of one write never both find none.
//!
//! A write that changed nothing needs a receipt too, or its repeat could succeed behind a later write. If it saw only
//! committed values, its receipt is *loose*: it is answered at once, and the receipt goes with whichever batch comes next.
//! Should the owner fail first, nothing has been written since, and the repeat may as well be the first sending.

mod ledger;
mod senders;
mod sheet;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use tenure_host::{hooks, sleep, spawn};
use tenure_partition::{Error, Partition, Value};

pub(crate) use self::ledger::Ledger;
pub(crate) use self::senders::Senders;
use crate::execute::Delay;
use crate::job::Job;
use crate::ownership::{Ownership, Queues};
use crate::stats::{Counters, count};
use crate::upkeep::TICK;
use crate::view::Dependency;
use crate::{Operation, Standing, Store};

/// How long a receipt that nobody acknowledges is kept, if there is room. Tools repeat a write for half as long.
pub const RECEIPT_LIFE: Duration = Duration::from_secs(120);
/// Of all a worker's receipts, as they are stored.
const WORKER_BYTES: usize = 32 << 20;
/// A longer reply is kept only while the pool and the partition's receipts have room to spare.
const SHORT_REPLY_BYTES: usize = 128;
const TICKS_BETWEEN_PRUNINGS: u32 = 10;

/// One sending of a write that must not run twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sending {
    /// Random, and never used again once the sender has ended.
    pub sender: u64,
    pub number: u64,
    /// In Unix time, and the same in every sending. A wrong clock can cause only [`Receipt::Forgotten`].
    pub first_sent_ms: u64,
    /// An earlier sending may have been applied.
    pub is_repeat: bool,
    /// See [`Store::acknowledge`].
    pub answered_below: u64,
}

/// What became of an earlier sending.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Receipt {
    Reply(Bytes),
    /// The text of its [`Refusal`](crate::Refusal).
    Refusal(String),
    /// It may or may not have been applied, and nobody will ever know more.
    Forgotten,
}

/// A partition's receipts are read when the first write that has a sender needs them.
pub(crate) enum Receipts {
    Unread,
    Reading,
    Read(Box<Ledger>),
}

impl Receipts {
    #[inline]
    pub fn ledger(&mut self) -> Option<&mut Ledger> {
        if let Receipts::Read(ledger) = self { Some(ledger) } else { None }
    }
}

impl<O: Operation> Store<O> {
    /// The sender needs no receipt with a lower number, in any partition. It must see to it that no sending of those
    /// writes which is still on its way can be executed.
    pub fn acknowledge(&self, sender: u64, answered_below: u64) {
        self.0.shared.senders.borrow_mut().acknowledge(sender, answered_below);
    }

    /// For each round of upkeep.
    pub(crate) fn prune_receipts(&self) {
        let shared = &self.0.shared;
        if !shared.tick.get().is_multiple_of(TICKS_BETWEEN_PRUNINGS) {
            return;
        }
        let bytes_of =
            |ownership: &Rc<Ownership<O>>| Some(ownership.queues.borrow_mut().receipts.ledger()?.bytes());
        let ownerships = self.ownerships();
        let held = Vec::from_iter(ownerships.iter().filter_map(bytes_of));
        let is_over = held.iter().sum::<usize>() > WORKER_BYTES;
        let most_bytes = if is_over { WORKER_BYTES / held.len() } else { usize::MAX };
        let old_ms = shared.clock.time().earliest_ms.saturating_sub(RECEIPT_LIFE.as_millis() as u64);
        for ownership in ownerships {
            let queues = &mut *ownership.queues.borrow_mut();
            let Some((ledger, partition)) = queues.receipts.ledger().zip(ownership.serving()) else {
                continue;
            };
            if ledger.prune(&shared.senders.borrow(), old_ms, most_bytes) {
                ownership.start_committing(partition);
            }
        }
    }
}

impl<O: Operation> Ownership<O> {
    /// For a job that is first in its lines. If it must not run, gives it its receipt and returns what that depends on.
    #[inline]
    pub fn recall(&self, queues: &mut Queues<O>, job: &mut Job<O>) -> Result<Option<Dependency>, Delay> {
        match job.sending() {
            None => Ok(None),
            Some(sending) => self.recall_sending(queues, job, sending),
        }
    }

    #[inline(never)]
    fn recall_sending(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        sending: Sending,
    ) -> Result<Option<Dependency>, Delay> {
        let ledger = queues.receipts.ledger().ok_or(Delay::Receipts)?;
        let senders = &mut *self.shared.senders.borrow_mut();
        senders.acknowledge(sending.sender, sending.answered_below);
        let found = ledger.find(&sending, senders).filter(|_| !hooks::sabotaged("S18"));
        job.may_have_run = found.is_some();
        let Some((receipt, dependency)) = found else {
            return if job.is_wide() { Err(Delay::Costly) } else { Ok(None) };
        };
        hooks::probe("store: a write was answered from its receipt");
        let Counters { receipts_replayed, receipts_forgotten, .. } = &self.shared.counters;
        count(if receipt == Receipt::Forgotten { receipts_forgotten } else { receipts_replayed }, 1);
        (job.refusal, job.puts) = (None, false);
        job.work.replay(receipt);
        Ok(Some(dependency.max(queues.newest_batch(job))))
    }

    /// For a job that has been executed or refused. Returns the batch that it must now wait for.
    #[inline]
    pub fn issue_receipt(&self, queues: &mut Queues<O>, job: &Job<O>, dependency: Dependency) -> Dependency {
        match job.sending().filter(|_| !job.may_have_run) {
            None => dependency,
            Some(sending) => self.issue_for(queues, job, sending, dependency),
        }
    }

    #[inline(never)]
    fn issue_for(
        &self,
        queues: &mut Queues<O>,
        job: &Job<O>,
        sending: Sending,
        dependency: Dependency,
    ) -> Dependency {
        let ledger = queues.receipts.ledger().expect("the job has looked for its receipt");
        // S10: a batch with no puts may take from the reserve, which is not for replies.
        let is_too_long = |bytes| {
            bytes > SHORT_REPLY_BYTES
                && (!ledger.can_spare(bytes) || !job.puts && self.shared.site.is_tight())
        };
        let abridge = || {
            let reply = job.work.abridged_reply().filter(|reply| !is_too_long(reply.len()));
            reply.map_or(Receipt::Forgotten, |reply| Receipt::Reply(reply.into()))
        };
        let receipt = match &job.refusal {
            Some(refusal) => Receipt::Refusal(refusal.to_string()),
            None if is_too_long(job.work.reply_bytes()) => abridge(),
            None => match job.work.reply() {
                Some(reply) if is_too_long(reply.len()) => abridge(),
                Some(reply) => Receipt::Reply(Bytes::copy_from_slice(&reply)),
                None => return dependency,
            },
        };
        let bytes = sheet::length_of(&receipt);
        if dependency == Dependency::None && ledger.can_leave_loose(bytes) {
            if !hooks::sabotaged("S18.loose") {
                ledger.issue(&sending, receipt, Dependency::None);
            }
            return Dependency::None;
        }
        ledger.issue(&sending, receipt, Dependency::Staged);
        queues.staged.bytes += bytes;
        Dependency::Staged
    }

    /// Adds the receipts to the batch that is about to leave, and returns whether it has anything to write.
    pub fn stage_receipts(&self, queues: &mut Queues<O>) -> bool {
        let has_writes = !queues.staged.writes.is_empty();
        let Some(ledger) = queues.receipts.ledger() else { return has_writes };
        let is_awaited = has_writes || !queues.staged.jobs.is_empty();
        // C5: no batch leaves a partition that is being given away, but for those that jobs were waiting for.
        if is_awaited || self.serving().is_some() && ledger.wants_tidying() {
            for (key, bytes) in ledger.launch(&self.shared.senders.borrow(), !has_writes) {
                let value = bytes.map(|bytes| Value { kind: 0, deadline_ms: None, bytes });
                queues.staged.write(self.shared.site.hash_in(&key, true), &key, value);
            }
        }
        !queues.staged.writes.is_empty()
    }

    /// The jobs that wait for them go on once they are here.
    pub fn read_receipts(self: &Rc<Self>, partition: &Rc<Partition>, receipts: &mut Receipts) {
        if !matches!(receipts, Receipts::Unread) {
            return;
        }
        *receipts = Receipts::Reading;
        let (ownership, partition) = (self.clone(), partition.clone());
        spawn(async move {
            let reads = join_all(sheet::keys().map(|key| ownership.read_sheet(&partition, key)));
            let departure = ownership.progressed.until(|| ownership.standing.get() == Standing::Absent);
            let Either::Left((sheets, _)) = select(pin!(reads), pin!(departure)).await else { return };
            let shared = &ownership.shared;
            let unknown_until_ms =
                shared.clock.time().latest_ms.saturating_add(RECEIPT_LIFE.as_millis() as u64);
            let ledger = Ledger::new(sheets, shared.site.limits().value_bytes, unknown_until_ms);
            ownership.end_reading_receipts(&partition, Box::new(ledger));
        });
    }

    /// Fails only if it is damaged.
    async fn read_sheet(&self, partition: &Partition, key: sheet::Key) -> Result<Option<Bytes>, Error> {
        loop {
            match self.fetch(partition, &key, self.shared.site.hash_in(&key, true), usize::MAX).await {
                Ok(found) => return Ok(found.value.map(|value| value.bytes)),
                Err(damage @ Error::Damaged { .. }) => return Err(damage),
                Err(error) => self.queues.borrow_mut().obstacle = Some(error),
            }
            sleep(TICK).await;
        }
    }
}
