//! C61: a log that waits for a stalled memory node is **bridged**. Its late batches go to a **side log** on each other seat, and
//! are acknowledged once two seats have them. The log saves them later, in its own time, and knows nothing of this.
//!
//! A bridge's batches are **posted** to the side logs, then **shown** to readers and acknowledged, and then saved, all in order.
//! Once all that were shown are saved, a root closes the bridge by raising its number.
//!
//! C62: an heir lays what it finds of an open bridge over the log. So the log must have no later batch than every heir would find:
//! a bridge opens with all the batches that have left, and until it has closed, the log gets only those that were shown.
//!
//! - [`side_log`] keeps one seat's side log, and [`finding`] reads them for an heir.

mod finding;
mod side_log;

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, LocalBoxFuture, select};
use futures_util::stream::FuturesUnordered;
use tenure_host::{Instant, Signal, hooks, now, sleep, spawn, timeout};
use tenure_pool::{MemberId, Members};

pub(crate) use self::finding::{Reach, SideLogs, entries_in, find_bridge, lay_over};
use self::side_log::SideLog;
use super::append::{PATIENCE, Saved, purpose_of};
use super::history::{is_stamp, merge};
use super::{Write, newest_of_each_key};
use crate::format::side_log::{Milestone, OVERHEAD_BYTES, record_length};
use crate::space::{Claimed, Purpose};
use crate::{Error, Partition, Site};

/// A bridge costs several times what an append does, so it is not for a sync that is merely unlucky.
const LEAST_LATENESS: Duration = Duration::from_millis(2);
/// Of one bridge's batches, which stay in memory until it closes.
const MOST_SEGMENTS: usize = 8;
const BEHIND: Error = Error::TimedOut("its log to catch up");

type Batch = Rc<[Write]>;

/// The one member that the log's append is waiting for. What holds up two, such as a disk that they share or this worker's own
/// pause, would hold up a bridge too.
#[derive(Clone, Copy)]
struct Holdup {
    member: MemberId,
    since: Instant,
}

#[derive(Default)]
pub(crate) struct Bridge {
    /// Those of the open bridge, and their records' bytes.
    posted: RefCell<Vec<Batch>>,
    bytes: Cell<usize>,
    /// C82: where the log stood when it opened.
    footing: Cell<Milestone>,
    /// This many had left for the log, or were about to, when it opened.
    sent: Cell<usize>,
    shown: Cell<usize>,
    saved: Cell<usize>,
    /// The last bridge closed with a batch that was posted, and not shown.
    has_left_one_out: Cell<bool>,
    holdup: Cell<Option<Holdup>>,
    side_logs: RefCell<Vec<Rc<SideLog>>>,
    /// Side logs that have been replaced. A seat may still name one.
    retired: RefCell<Vec<Claimed>>,
    /// This owner has appended, and so will most likely do so again.
    is_wanted: Cell<bool>,
    /// The last request of a repair's to read every copy, for which they were given up.
    renewed_for: Cell<Option<u64>>,
    changed: Signal,
}

/// An append to the log, which may outlast its caller.
struct Saving {
    purpose: Purpose,
    batch: Batch,
    outcome: LocalBoxFuture<'static, Result<Saved, Error>>,
}

impl Site {
    /// S200: a batch that has been [sent](Partition::send_now) for this long is late, and must be left to [`Partition::append`].
    pub fn lateness(&self) -> Duration {
        self.segments.pool.hedge_after().max(LEAST_LATENESS)
    }

    /// Unlike a read's hedge it has no upper limit, or a pool that is slow under its load would be given more.
    fn longest_holdup(&self) -> Duration {
        self.segments.pool.unusual_sync().max(LEAST_LATENESS)
    }
}

impl Bridge {
    /// C65: none is given up while an heir may need it.
    pub(super) fn has_side_logs(&self) -> bool {
        !self.side_logs.borrow().is_empty()
    }

    /// Those that are posted, and whose appends have yet to return. The batch that is being appended is the first.
    pub(super) fn unshown(&self) -> usize {
        self.posted.borrow().len() - self.shown.get()
    }

    pub(super) fn note_holdup(&self, member: MemberId, since: Instant) {
        self.holdup.set(Some(Holdup { member, since }));
        self.changed.notify();
    }

    #[inline]
    pub(super) fn end_holdup(&self) {
        self.holdup.set(None);
    }

    /// Whether the next batch has left already, and the log has saved all before it.
    fn is_level_with_log(&self) -> bool {
        self.saved.get() == self.shown.get() && self.shown.get() < self.sent.get()
    }
}

impl Partition {
    /// An append in which a batch that the log is late with is acknowledged from the side logs.
    pub(super) async fn append_or_bridge(
        self: &Rc<Self>,
        purpose: Purpose,
        writes: &[Write],
        room_patience: Duration,
        committed: impl FnMut(&Write) -> bool,
    ) -> Result<(), Error> {
        let bridge = &self.bridge;
        if !self.authority.is_past_bridge() && !Box::pin(self.await_turn(writes)).await? {
            self.show(None, committed);
            return Ok(());
        }
        let mut saving = self.start_saving(purpose, writes.into(), room_patience);
        let Either::Left((saved, _)) = select(&mut saving.outcome, pin!(self.bridged(writes))).await else {
            self.show(Some(saving), committed);
            return Ok(());
        };
        self.end_append(purpose, writes, saved.as_ref().map(|saved| &saved.encoded), committed);
        if saved.is_ok() && self.authority.is_bridging() {
            hooks::probe("bridge: the log was first");
            bridge.shown.update(|shown| shown + 1);
            self.note_caught_up(1);
        }
        saved.map(drop)
    }

    /// True once the log may take the batch, and false if it has been bridged first.
    async fn await_turn(self: &Rc<Self>, writes: &[Write]) -> Result<bool, Error> {
        let (bridge, authority) = (&self.bridge, &self.authority);
        let is_free = || !authority.is_bridging() || bridge.is_level_with_log();
        let mut waiting = pin!(async {
            let (free, deposed) = (pin!(bridge.changed.until(is_free)), pin!(authority.deposed()));
            let has_turn =
                matches!(select(select(free, deposed), pin!(self.bridged(writes))).await, Either::Left(_));
            if !authority.is_bridging() {
                authority.await_past_bridge().await;
            }
            has_turn
        });
        // S3: an heir may find a batch that was posted, until a root counts that closes the bridge.
        let is_in_doubt = || match authority.is_bridging() {
            true => bridge.unshown() > 0,
            false => !authority.is_past_bridge() && bridge.has_left_one_out.get(),
        };
        let has_turn = match timeout(PATIENCE, &mut waiting).await {
            Some(has_turn) => has_turn,
            None if is_in_doubt() => waiting.await,
            None => return Err(BEHIND),
        };
        match authority.is_deposed() {
            true if is_in_doubt() => Err(Error::InDoubt),
            true => Err(Error::Deposed),
            false => Ok(has_turn),
        }
    }

    /// For `work` that may wait for any seat's member, as a claim does. If that takes long, they race to show which.
    pub(super) async fn watch_for_holdup<T>(&self, work: impl Future<Output = T>) -> T {
        let (pool, mut pause) = (&self.segments().pool, self.site.longest_holdup() / 2);
        let watch = async {
            while pause < PATIENCE && self.bridge.has_side_logs() {
                sleep(pause).await;
                let seats = self.authority.root().seats.members();
                let mut race = FuturesUnordered::from_iter(
                    seats.iter().map(async |&it| (it, pool.takes_a_write(it).await)),
                );
                let first_two = race.by_ref().take(2).map(|(member, _)| member).collect::<Members>().await;
                if let Some(&last) = seats.iter().find(|member| !first_two.contains(member)) {
                    self.bridge.note_holdup(last, now());
                }
                race.next().await;
                self.bridge.end_holdup();
                pause *= 2;
            }
            pending().await
        };
        select(pin!(work), pin!(watch)).await.factor_first().0
    }

    fn start_saving(self: &Rc<Self>, purpose: Purpose, batch: Batch, room_patience: Duration) -> Saving {
        let (partition, writes) = (self.clone(), batch.clone());
        let outcome = Box::pin(async move { partition.save(purpose, &writes, room_patience).await });
        Saving { purpose, batch, outcome }
    }

    /// Resolves once two seats have the batch that is being appended. It is posted to them if the log is held up for long.
    async fn bridged(self: &Rc<Self>, writes: &[Write]) {
        let (bridge, mut pause) = (&self.bridge, Duration::ZERO);
        let lateness = if hooks::provoke("bridge: a prompt batch") {
            Duration::ZERO
        } else {
            self.site.longest_holdup()
        };
        while !(self.authority.is_bridging() && self.is_on_two_seats(bridge.shown.get() + 1)) {
            let patience = match bridge.holdup.get() {
                Some(Holdup { member, since }) if now() >= since + lateness => {
                    self.post(writes, member);
                    pause = LEAST_LATENESS.max(2 * pause).min(PATIENCE);
                    pause
                }
                Some(Holdup { since, .. }) => since + lateness - now(),
                None => Duration::MAX,
            };
            timeout(patience, bridge.changed.notified()).await;
        }
    }

    /// Sees to it that the batch is on its way to every seat but that on `late`, if it can be bridged.
    fn post(self: &Rc<Self>, writes: &[Write], late: MemberId) {
        let (bridge, authority) = (&self.bridge, &self.authority);
        if authority.is_past_bridge() && !hooks::sabotaged("C61.late") && self.has_side_logs_without(late) {
            self.open_bridge(writes);
        } else if authority.is_bridging() && bridge.unshown() == 0 && !writes.iter().any(is_stamp) {
            // H2: a bridge may become one batch, so a stamp must not follow writes that have been answered.
            self.try_post(vec![writes.into()]);
        }
        if bridge.unshown() > 0 {
            self.hurry_side_logs(late);
        }
    }

    fn open_bridge(&self, writes: &[Write]) {
        let mut batches = vec![Batch::from(writes)];
        if !hooks::sabotaged("C62") {
            batches.extend(self.log.borrow().overlap.sent.iter().map(|sent| Batch::from(&sent.writes[..])));
        }
        if self.try_post(batches) {
            hooks::probe("bridge: one was opened");
            // They will be acknowledged before the log takes their outcomes, and their caller then reuses its memory.
            self.log.borrow_mut().overlap.sent.iter_mut().for_each(|sent| sent.writes = Rc::default());
            let log = self.log.borrow();
            self.bridge.footing.set(Milestone { slot: log.chain.open_slot(), offset: log.end.offset });
            self.bridge.sent.set(self.bridge.unshown());
            self.bridge.retired.take();
            self.authority.open_bridge();
        }
    }

    /// S10: what is acknowledged can no longer be refused. So the log must have room for it, and an heir too, from the reserve.
    fn try_post(&self, batches: Vec<Batch>) -> bool {
        let (bridge, segment_bytes) = (&self.bridge, self.segments().geometry.segment_bytes);
        let mut posted = bridge.posted.borrow_mut();
        let all = || posted.iter().chain(&batches).flat_map(|batch| &batch[..]);
        let bytes =
            bridge.bytes.get() + batches.iter().flat_map(|it| &it[..]).map(record_length).sum::<usize>();
        let fits = |bytes| OVERHEAD_BYTES + bytes <= segment_bytes / 2;
        let may_post = bytes <= MOST_SEGMENTS * segment_bytes
            && self.authority.may_bridge()
            && (fits(bytes) || fits(newest_of_each_key(all()).into_iter().map(record_length).sum()))
            && self.may_merge(all())
            && self.has_index_room(posted.iter().chain(&batches).map(|batch| batch.len()).sum())
            && !self.tail_is_at_limit()
            && !self.site.is_full()
            && !self.site.space.room(&self.authority.root().seats.members()).is_short();
        if may_post {
            posted.extend(batches);
            bridge.bytes.set(bytes);
        }
        may_post
    }

    /// S4: for the batch that is being appended, once two seats have it. If it is `saving` already, that goes on.
    fn show(self: &Rc<Self>, saving: Option<Saving>, mut committed: impl FnMut(&Write) -> bool) {
        hooks::probe("bridge: a batch was acknowledged from the side logs");
        let (bridge, number) = (&self.bridge, self.bridge.shown.get());
        let batch = bridge.posted.borrow()[number].clone();
        for write in &batch[..] {
            if !hooks::sabotaged("C61.unseen") {
                self.index.borrow_mut().bridged.insert(write.clone());
            }
            committed(write);
        }
        bridge.shown.set(number + 1);
        self.segments().counters.bridged_batches.update(|batches| batches + 1);
        if bridge.saved.get() == number {
            spawn(self.clone().catch_up(saving));
        }
    }

    /// Has the log save the batches that were shown, unless this worker is deposed first.
    async fn catch_up(self: Rc<Self>, mut first: Option<Saving>) {
        while self.bridge.saved.get() < self.bridge.shown.get() {
            let (count, mut saving) = first.take().map_or_else(|| self.save_next(), |first| (1, first));
            let saved = saving.outcome.as_mut().await;
            self.end_append(
                saving.purpose,
                &saving.batch,
                saved.as_ref().map(|saved| &saved.encoded),
                |_| false,
            );
            if saved.is_err() {
                return self.authority.depose();
            }
            self.note_caught_up(count);
        }
    }

    /// The next batch that has left already, or else all that were shown, as one.
    fn save_next(self: &Rc<Self>) -> (usize, Saving) {
        let posted = self.bridge.posted.borrow();
        let unsaved = &posted[self.bridge.saved.get()..self.bridge.shown.get()];
        let (count, batch) = if self.log.borrow().overlap.sent.is_empty() {
            (
                unsaved.len(),
                merge(&self.segments().geometry, unsaved.iter().flat_map(|batch| &batch[..])).into(),
            )
        } else {
            (1, unsaved[0].clone())
        };
        let has_puts = batch.iter().any(|write| write.value.is_some());
        (count, self.start_saving(purpose_of(has_puts), batch, PATIENCE))
    }

    /// The log has saved so many more batches.
    fn note_caught_up(&self, count: usize) {
        let bridge = &self.bridge;
        bridge.saved.update(|saved| saved + count);
        if bridge.saved.get() == bridge.shown.get() {
            self.index.borrow_mut().bridged = Default::default();
            if bridge.shown.get() >= bridge.sent.get() {
                hooks::probe("bridge: one was closed");
                bridge.has_left_one_out.set(bridge.unshown() > 0);
                bridge.posted.take();
                [&bridge.bytes, &bridge.shown, &bridge.saved].into_iter().for_each(|count| count.set(0));
                bridge.side_logs.borrow().iter().for_each(|side_log| side_log.forget_bridge());
                self.authority.close_bridge();
            }
        }
        bridge.changed.notify();
    }

    /// C66: for whatever reads the log or the whole index. Returns once those have every write that was acknowledged before the call.
    pub(crate) async fn await_bridged(&self) -> Result<(), Error> {
        let (bridge, number, shown) = (&self.bridge, self.authority.root().bridge, self.bridge.shown.get());
        let is_saved = || bridge.saved.get() >= shown || self.authority.root().bridge != number;
        if is_saved() || hooks::sabotaged("C66") {
            return Ok(());
        }
        hooks::probe("bridge: a scan waited for the log");
        timeout(PATIENCE, bridge.changed.until(is_saved)).await.ok_or(BEHIND)
    }
}
