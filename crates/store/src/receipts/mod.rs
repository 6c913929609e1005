//! S18: a write that names its sender and number runs at most once, however often it is sent.
//!
//! Its [`Receipt`] is saved in the batch that saves its changes, and is undone with it. A job looks for its receipt when it
//! is first in its lines, so two sendings of one write never both find none.
//!
//! A write that changed nothing needs a receipt too, or its repeat could succeed behind a later write. If it saw only
//! committed values, its receipt is *loose*: it is answered at once, and the receipt goes with whichever batch comes next.
//! Should the owner fail first, nothing has been written since, and the repeat may as well be the first sending.
//!
//! S54: a write that changes anything is saved with its whole reply, or else waits or is refused.

mod annex;
mod ledger;
mod senders;
mod sheet;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_partition::{Error, Partition, Value};

use self::annex::{Annex, Place};
pub(crate) use self::ledger::Ledger;
use self::ledger::{Earlier, TRIFLING_BYTES};
pub(crate) use self::senders::Senders;
use self::sheet::Written;
use crate::execute::Delay;
use crate::job::Job;
use crate::ownership::{Ownership, Queues};
use crate::stats::{Counters, count};
use crate::upkeep::TICK;
use crate::view::Dependency;
use crate::{Operation, Refusal, Standing, Store};

/// How long a receipt that nobody acknowledges is kept, if there is room. Senders repeat a client's write for half as long at most.
pub const RECEIPT_LIFE: Duration = Duration::from_secs(120);
/// Of all a worker's receipts, as they are stored.
const WORKER_BYTES: usize = 32 << 20;
/// How long it is kept if others wait for its room. A front that runs has repeated its write by then.
const CROWDED_LIFE: Duration = Duration::from_secs(10);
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
        let share_bytes = if is_over { WORKER_BYTES / held.len() } else { usize::MAX };
        let now_ms = shared.clock.time().earliest_ms;
        let ends_ms = [RECEIPT_LIFE, CROWDED_LIFE].map(|life| now_ms.saturating_sub(life.as_millis() as u64));
        for ownership in ownerships {
            let queues = &mut *ownership.queues.borrow_mut();
            let Some((ledger, partition)) = queues.receipts.ledger().zip(ownership.serving()) else {
                continue;
            };
            if ledger.prune(&shared.senders.borrow(), ends_ms, share_bytes) {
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
        let (receipt, dependency) = match ledger.find(&sending, senders) {
            Earlier::Told(receipt, dependency) if !hooks::sabotaged("S18") => (receipt, dependency),
            Earlier::Unread => {
                job.may_have_run = true;
                return Err(Delay::Receipts);
            }
            // S168: an accepted loss may have taken its receipt without trace, and left what it changed.
            Earlier::NotRun
                if sending.is_repeat && sending.first_sent_ms < self.shared.site.last_loss_ms() =>
            {
                (Receipt::Forgotten, Dependency::None)
            }
            _ => {
                job.may_have_run = false;
                if !ledger.admits(&sending, senders) {
                    hooks::probe("store: a write waited for room for its receipt");
                    return Err(Delay::Receipts);
                }
                return if job.is_wide() { Err(Delay::Costly) } else { Ok(None) };
            }
        };
        job.may_have_run = true;
        hooks::probe("store: a write was answered from its receipt");
        let Counters { receipts_replayed, receipts_forgotten, .. } = &self.shared.counters;
        count(if receipt == Receipt::Forgotten { receipts_forgotten } else { receipts_replayed }, 1);
        (job.refusal, job.puts) = (None, false);
        job.work.replay(receipt);
        Ok(Some(dependency.max(queues.newest_batch(job))))
    }

    /// S54, for a job that is about to stage its changes. Returns whether its reply makes it count as a put.
    ///
    /// S112: in a tight pool, a reply may try the reserve once, and only for what the job frees and one sheet more.
    #[inline]
    pub fn make_sure_of_receipt(
        &self,
        queues: &mut Queues<O>,
        job: &Job<O>,
        freed_bytes: usize,
    ) -> Result<bool, Refusal> {
        let Some(ledger) = queues.receipts.ledger().filter(|_| job.has_sender) else { return Ok(false) };
        let (bytes, is_tight) = (job.work.reply().map_or(0, Bytes::len), || self.shared.site.is_tight());
        // Its sender then asks again, without the reads whose replies it carries.
        if bytes > TRIFLING_BYTES && job.work.reply_if_refused().is_some() && is_tight() {
            return Err(Refusal::NoRoomForReply);
        }
        if !ledger.needs_annex(bytes) {
            return Ok(false);
        }
        let may_borrow = !job.was_undone && ledger.fits_a_sheet(bytes.saturating_sub(freed_bytes));
        ledger.can_annex(bytes).then(|| !may_borrow && is_tight()).ok_or(Refusal::NoRoomForReply)
    }

    /// For a job that has been executed or refused. Returns the batch that it must now wait for.
    #[inline]
    pub fn issue_receipt(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        dependency: Dependency,
    ) -> Dependency {
        match job.sending().filter(|_| !job.may_have_run) {
            None => dependency,
            Some(sending) => self.issue_for(queues, job, sending, dependency),
        }
    }

    #[inline(never)]
    fn issue_for(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        sending: Sending,
        dependency: Dependency,
    ) -> Dependency {
        let ledger = queues.receipts.ledger().expect("the job has looked for its receipt");
        if let Some(reply) = job.refusal.as_ref().and_then(|_| job.work.reply_if_refused()) {
            (job.refusal, job.puts) = (None, false);
            job.work.replay(Receipt::Reply(reply.into()));
        }
        let receipt = match (&job.refusal, job.refusal.is_none().then(|| job.work.reply()).flatten()) {
            (Some(refusal), _) => Receipt::Refusal(refusal.to_string()),
            (None, None) => return dependency,
            (None, Some(reply)) if !ledger.needs_annex(reply.len()) => {
                Receipt::Reply(Bytes::copy_from_slice(reply))
            }
            // It may wait for a batch only for the sake of order, or of `TIME`.
            (None, Some(_)) if !job.has_staged && self.shared.site.is_tight() => Receipt::Forgotten,
            (None, Some(reply)) => {
                // S10: one that changed nothing frees nothing, and gets none of the reserve.
                let is_worth_it = dependency == Dependency::Staged || !self.shared.site.is_tight();
                let bytes = reply.len();
                // S92: it is shared, since a copy of the longest would hold up the heartbeat.
                if is_worth_it
                    && !hooks::sabotaged("S54")
                    && let Some(receipt) = ledger.annex(&sending, reply.clone())
                {
                    ledger.issue(&sending, receipt, Dependency::Staged);
                    queues.staged.bytes += bytes;
                    return Dependency::Staged;
                }
                Receipt::Forgotten
            }
        };
        let receipt = Written::Whole(receipt);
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

    /// Gets what a job has just lacked: the receipts, a reply from the annex, or room. Those that wait then try again.
    pub fn read_receipts(self: &Rc<Self>, partition: &Rc<Partition>, receipts: &mut Receipts) {
        match receipts {
            Receipts::Unread => *receipts = Receipts::Reading,
            Receipts::Read(ledger) if !ledger.is_attended => ledger.is_attended = true,
            _ => return,
        }
        let (ownership, partition) = (self.clone(), partition.clone());
        let edition = self.shared.senders.borrow().edition;
        spawn(async move {
            let departure = ownership.progressed.until(|| ownership.standing.get() == Standing::Absent);
            let attending = ownership.attend_to_receipts(&partition, edition);
            if let Either::Left(_) = select(pin!(attending), pin!(departure)).await {
                ownership.end_reading_receipts(&partition);
            }
        });
    }

    /// `edition` is that of the senders when the first job began to wait.
    async fn attend_to_receipts(&self, partition: &Partition, edition: u64) {
        let wanted = self.queues.borrow_mut().receipts.ledger().map(|it| std::mem::take(&mut it.wanted));
        let Some(wanted) = wanted else {
            let ledger = Box::new(self.read_ledger(partition).await);
            let queues = &mut *self.queues.borrow_mut();
            return (queues.receipts, queues.obstacle) = (Receipts::Read(ledger), None);
        };
        if wanted.is_empty() {
            let has_news = self.shared.senders.borrow().has_news.clone();
            timeout(TICK, has_news.until(|| self.shared.senders.borrow().edition != edition)).await;
        }
        let receipts = join_all(wanted.iter().map(|&(_, place)| self.read_annexed(partition, place))).await;
        let queues = &mut *self.queues.borrow_mut();
        let ledger = queues.receipts.ledger().expect("it stays once it has been read");
        wanted.into_iter().zip(receipts).for_each(|((id, place), it)| ledger.note_read(id, place, it));
        ledger.is_attended = false;
    }

    async fn read_ledger(&self, partition: &Partition) -> Ledger {
        let keys = sheet::keys().chain([annex::RANGE_KEY]);
        let mut sheets = join_all(keys.map(|key| self.read_sheet(partition, key))).await;
        let value_bytes = self.shared.site.limits().value_bytes;
        let annex = Annex::new(sheets.pop().expect("its range was read last"), value_bytes);
        Ledger::new(sheets, annex, value_bytes)
    }

    async fn read_annexed(&self, partition: &Partition, place: Place) -> Receipt {
        hooks::probe("store: a reply was read from the annex");
        let mut reply = Vec::new();
        for part in place.parts() {
            let Ok(Some(bytes)) = self.read_sheet(partition, annex::key(part)).await else { break };
            reply.extend_from_slice(&bytes);
        }
        place.receipt(reply)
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
