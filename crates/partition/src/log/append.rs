//! Committing a batch of writes, and moving the log on when one of its copies falls silent.
//!
//! A **cut** (C7) is two steps. The run is *closed*: its replies are believed no more, and a root ends it at the last
//! saved position. The next batch then *opens* a run on a healthy pair, and is saved once a root names that.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{Instant, hooks, latest_reading, now, sleep, spawn};
use tenure_pool::Lane;
use tenure_verbs::Link;

use super::Write;
use super::encode::Encoded;
use super::layout::lay_out;
use crate::authority::Authority;
use crate::format::opening::FIRST_BATCH_AT;
use crate::format::place::Segment;
use crate::format::record::Marker;
use crate::format::root::{Rank, Run};
use crate::segments::{Cursor, Piece, RETRY_PAUSE, Writing, Written};
use crate::space::{Claimed, Purpose};
use crate::{Error, Partition};

/// How long an unsent batch may wait for space, for a checkpoint or for its seats.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// A batch may fill this many segments, times the share of its memory nodes that is free.
const BATCH_SEGMENTS: f32 = 24.0;
/// That share comes from samples, which are older than this anyway.
const SHARE_LIFE: Duration = Duration::from_millis(20);

/// One batch, through however many tries it takes.
struct Attempt {
    purpose: Purpose,
    /// S3: it was sent to a run that a root names, so an heir may find it there.
    is_in_doubt: bool,
    /// The root that ends that run before it. Once this is safe, no heir or salvage can find the batch (C9, C80).
    closed_by: Option<Rank>,
    /// For room, or for memory nodes that keep answering.
    deadline: Instant,
}

impl Attempt {
    fn settle(&mut self, authority: &Authority) {
        if self.closed_by.take_if(|&mut rank| authority.is_safe(rank)).is_some() {
            self.is_in_doubt = false;
        }
    }
}

/// A batch that both copies have, and that has yet to be published.
pub(super) struct Saved {
    pub encoded: Encoded,
    /// C11: no sweep takes the new segments before the index reaches them.
    _linked: Vec<Claimed>,
}

pub(super) fn purpose_of(has_puts: bool) -> Purpose {
    if has_puts || hooks::sabotaged("S10") { Purpose::Puts } else { Purpose::Relief }
}

impl Partition {
    /// The size at which a batch should be closed. It needs all its space before it kills any old value, so
    /// large batches in every partition would each hold part of the last free segments, and none commit (S10).
    pub fn batch_bytes(&self) -> usize {
        let (bytes, until) = self.log.borrow().batch_bytes;
        if latest_reading() < until {
            return bytes;
        }
        let free_share = self.site.space.least_free_share(&self.usual_members());
        let bytes =
            (self.segments().geometry.segment_bytes as f32 * (BATCH_SEGMENTS * free_share).max(1.0)) as usize;
        self.log.borrow_mut().batch_bytes = (bytes, latest_reading() + SHARE_LIFE);
        bytes
    }

    /// Commits `writes`, whose keys are distinct and within the limits, all or none. Until they are first sent, it
    /// waits for room no longer than `room_patience`. While an heir might find them, it gives up only if it is deposed.
    ///
    /// At the moment that they become visible, `committed` is called for each. It returns true if it knows
    /// that the key had a value until now, which spares the next checkpoint a read.
    pub async fn append(
        self: &Rc<Self>,
        writes: &[Write],
        room_patience: Duration,
        committed: impl FnMut(&Write) -> bool,
    ) -> Result<(), Error> {
        let has_puts = writes.iter().any(|write| write.value.is_some());
        self.append_as(has_puts, writes, room_patience, committed).await
    }

    /// S10: a batch that is said to have no puts may take from the reserve. Its values must be few, or stand for larger ones.
    pub async fn append_as(
        self: &Rc<Self>,
        has_puts: bool,
        writes: &[Write],
        room_patience: Duration,
        committed: impl FnMut(&Write) -> bool,
    ) -> Result<(), Error> {
        self.append_for(purpose_of(has_puts), writes, room_patience, committed).await
    }

    /// S182: for a batch whose only puts store a key's value again with another deadline. They are puts like any other
    /// for as long as those get room.
    pub async fn append_renewals(
        self: &Rc<Self>,
        writes: &[Write],
        room_patience: Duration,
        mut committed: impl FnMut(&Write) -> bool,
    ) -> Result<(), Error> {
        let (space, deadline) = (&self.site.space, now() + room_patience);
        let room = space.room(&self.usual_members());
        if room.is_held || !room.is_starved {
            match self.append_for(Purpose::Puts, writes, room_patience, &mut committed).await {
                Err(Error::Full) if !room.is_held && self.site.is_full() => {}
                outcome => return outcome,
            }
        }
        // S30: a batch that has been sent ahead is past refusing.
        if self.batches_sent() == 0 {
            let borrowed = || self.borrowed_log_segment();
            space.await_leave_to_renew(self.id, borrowed, deadline.min(now() + PATIENCE)).await?;
        }
        self.append_for(Purpose::Renewal, writes, deadline - now(), committed).await
    }

    pub(crate) async fn append_for(
        self: &Rc<Self>,
        purpose: Purpose,
        writes: &[Write],
        room_patience: Duration,
        committed: impl FnMut(&Write) -> bool,
    ) -> Result<(), Error> {
        if self.bridge.has_side_logs() {
            return Box::pin(self.append_or_bridge(purpose, writes, room_patience, committed)).await;
        }
        let saved = self.save(purpose, writes, room_patience).await;
        self.end_append(purpose, writes, saved.as_ref().map(|saved| &saved.encoded), committed);
        saved.map(drop)
    }

    /// Its outcome must go to [`Self::end_append`] at once.
    pub(super) async fn save(
        self: &Rc<Self>,
        purpose: Purpose,
        writes: &[Write],
        room_patience: Duration,
    ) -> Result<Saved, Error> {
        let deadline = now() + PATIENCE.min(room_patience);
        let mut attempt = Attempt { purpose, is_in_doubt: false, closed_by: None, deadline };
        assert!(!self.log.borrow().is_appending, "one batch is appended at a time");
        self.log.borrow_mut().is_appending = true;
        let saved = loop {
            let outcome = self.try_append(writes, &mut attempt).await;
            attempt.settle(&self.authority);
            // C61: under a bridge the batch is in side logs too, and may have been acknowledged.
            let is_bridged = self.authority.is_bridging();
            let is_in_doubt = attempt.is_in_doubt || is_bridged && !hooks::sabotaged("C61.refused");
            match outcome {
                Ok(Some(saved)) => break Ok(saved),
                Ok(None) if is_in_doubt || now() < attempt.deadline => {}
                Ok(None) => break Err(Error::TimedOut("memory nodes that keep answering")),
                Err(Error::Deposed | Error::InDoubt) if is_in_doubt => break Err(Error::InDoubt),
                Err(error) if is_in_doubt => {
                    if is_bridged && error.is_lack_of_room() {
                        attempt.purpose = Purpose::Relief;
                    }
                    sleep(RETRY_PAUSE).await
                }
                Err(error) => break Err(error),
            }
            if is_in_doubt {
                attempt.deadline = now() + PATIENCE;
            }
        };
        self.bridge.end_holdup();
        assert!(
            !attempt.is_in_doubt || matches!(saved, Ok(_) | Err(Error::InDoubt)),
            "S3: a batch that an heir may find is not reported as refused"
        );
        saved
    }

    #[inline]
    pub(super) fn end_append(
        self: &Rc<Self>,
        purpose: Purpose,
        writes: &[Write],
        saved: Result<&Encoded, &Error>,
        committed: impl FnMut(&Write) -> bool,
    ) {
        {
            let log = &mut *self.log.borrow_mut();
            (log.is_appending, log.was_quiet) = (false, false);
            log.spares.truncate(1);
        }
        let may_have_borrowed = matches!(purpose, Purpose::Relief | Purpose::Renewal);
        if may_have_borrowed {
            self.note_borrowing(writes, saved.is_err_and(Error::is_lack_of_room));
        }
        let Ok(encoded) = saved else { return };
        let is_relief = may_have_borrowed
            || purpose == Purpose::Settling && writes.iter().all(|write| write.value.is_none());
        self.publish(writes, encoded, is_relief, committed);
        assert!(self.is_log_published(), "S4: what has become visible is exactly what is saved");
        self.fetch_spare_in_time();
    }

    /// `None` if the log has moved, and the batch must be laid out again.
    async fn try_append(
        self: &Rc<Self>,
        writes: &[Write],
        attempt: &mut Attempt,
    ) -> Result<Option<Saved>, Error> {
        let (segments, authority) = (self.segments(), &self.authority);
        let sent =
            self.log.borrow_mut().overlap.sent.pop_front().map(|it| (it.encoded, it.writing, it.linked));
        if let Some((encoded, writing, linked)) = sent {
            let (written, mut linked) = (self.await_copies(writing).await, Vec::from_iter(linked));
            let is_saved = self.extend_run(&encoded, written, &mut linked, attempt)?;
            return Ok(is_saved.then_some(Saved { encoded, _linked: linked }));
        }
        if !authority.may_send() {
            Box::pin(authority.await_sending(now() + PATIENCE)).await?;
        }
        self.close_run_if_unfit();
        let open = self.open_cursor();
        let steps = match open {
            Some(cursor) => {
                lay_out(&segments.geometry, cursor.offset, self.log.borrow().listings.len(), writes)
            }
            None => lay_out(&segments.geometry, FIRST_BATCH_AT, 0, writes),
        };
        let needed = steps.iter().filter(|step| step.opens_segment).count() + usize::from(open.is_none());
        let (is_puts, is_paced) = (attempt.purpose == Purpose::Puts, attempt.purpose.is_paced());
        if is_paced && !self.has_index_room(steps.len()) {
            Box::pin(self.await_index_room(steps.len(), attempt.deadline)).await?;
            return Box::pin(self.try_append(writes, attempt)).await;
        }
        // S10: frees repay the reserve first, so a free segment shows that puts take nothing from it.
        let wanted = needed.max((is_puts && self.borrowed_log_segment().is_some()).into());
        if self.log.borrow().spares.len() < wanted || is_paced && self.tail_is_at_limit() {
            Box::pin(self.watch_for_holdup(self.make_room(wanted, attempt.purpose, attempt.deadline)))
                .await?;
            self.close_run_if_unfit();
            if self.log.borrow().spares.len() < needed || self.open_cursor().is_some() != open.is_some() {
                return Ok(None);
            }
        }
        let spare = self.log.borrow().spares.first().map(Claimed::cursor).filter(|_| needed > 0);
        if let Some((open, spare)) = open.zip(spare)
            && !open.shares_boots_with(spare)
        {
            hooks::probe("cut: the next segment was on another pair");
            authority.close_run();
            return Box::pin(self.try_append(writes, attempt)).await;
        }

        let mut bytes = self.buffer_for(&steps, needed).await;
        let first = open.or(spare).expect("room was made");
        let links = match segments.links(first, Lane::Request).await {
            Ok(links) => links,
            Err(error) => {
                self.log.borrow_mut().spares.clear();
                self.close_run_if_unfit();
                return if self.open_cursor().is_none() { Ok(None) } else { Err(error.into()) };
            }
        };
        if self.open_cursor().is_some() != open.is_some() || !authority.may_send() {
            return Ok(None);
        }
        let mut fresh: Vec<Claimed> = self.log.borrow_mut().spares.drain(..needed).collect();
        let opening = open.is_none().then(|| authority.opening());
        let encoded = self.encode(&steps, writes, opening, fresh.iter().map(Claimed::cursor), &mut bytes);
        let is_saved = match opening {
            None => {
                fresh.iter_mut().for_each(Claimed::keep);
                if encoded.pieces.len() == 1 {
                    self.log.borrow_mut().overlap.add(&encoded);
                }
                let written = self.await_copies(self.send(&encoded.pieces, &links)).await;
                self.extend_run(&encoded, written, &mut fresh, attempt)?
            }
            Some(_) => Box::pin(self.open_run(&encoded, &links, &mut fresh, attempt)).await?,
        };
        Ok(is_saved.then_some(Saved { encoded, _linked: fresh }))
    }

    #[inline]
    pub(super) fn send(&self, pieces: &[Piece], links: &[Link]) -> Writing {
        // C12: a deposed owner that went on appending could outrun its heir's re-stamp for ever.
        let writing = self.segments().start_writing(self.id, pieces, links);
        self.authority.confirm(self.segments().pool.moment());
        writing
    }

    async fn await_copies(&self, writing: Writing) -> Written {
        self.bridge.end_holdup();
        let note_last = |member, since: Instant| {
            // A follower is looked at only once those ahead of it are saved, and its first answer may have just come.
            let is_recent = since.elapsed() < 2 * self.site.lateness();
            self.bridge.note_holdup(member, if is_recent { since } else { now() });
        };
        writing.outcome(self.segments().pool.clone(), note_last).await
    }

    /// For the oldest batch, once both copies have it. C7: not if a root has closed the run meanwhile, before this batch.
    #[inline]
    pub(super) fn counts_as_saved(&self, encoded: &Encoded) -> bool {
        let counts = self.authority.has_open_run() || hooks::sabotaged("C7.believed");
        if counts {
            let log = &mut *self.log.borrow_mut();
            self.authority.note_saved(encoded.end_in(log.end.run));
            log.overlap.remove_oldest(encoded);
        }
        counts
    }

    /// Takes in what became of a batch that was sent to the open run. True if it is saved.
    fn extend_run(
        &self,
        encoded: &Encoded,
        written: Written,
        linked: &mut Vec<Claimed>,
        attempt: &mut Attempt,
    ) -> Result<bool, Error> {
        if written == Written::Saved && self.counts_as_saved(encoded) {
            return Ok(true);
        }
        let overlap = std::mem::take(&mut self.log.borrow_mut().overlap);
        if overlap.batches > 1 {
            hooks::probe("log: followers failed with the batch ahead of them");
        }
        linked.extend(overlap.sent.into_iter().filter_map(|follower| follower.linked));
        attempt.is_in_doubt |= written != Written::Refused && !hooks::sabotaged("S3.append");
        if matches!(written, Written::Refused | Written::Disputed) {
            hooks::probe("log: an append was fenced");
            self.authority.depose();
            return Err(Error::Deposed);
        }
        hooks::probe("cut: a batch in flight was unanswered");
        self.authority.close_run();
        let (authority, abandoned) = (self.authority.clone(), std::mem::take(linked));
        let rank = authority.root().rank;
        (attempt.closed_by, attempt.deadline) = (Some(rank), now() + PATIENCE);
        // C11: an heir may follow links to these until that root counts. S10: the next try may need their room.
        spawn(async move {
            if authority.made_safe(rank).await.is_ok() {
                abandoned.into_iter().for_each(Claimed::free);
            }
        });
        Ok(false)
    }

    /// C7: the root follows only when both copies have the run's first record, and the batch that comes with it.
    async fn open_run(
        &self,
        encoded: &Encoded,
        links: &[Link],
        fresh: &mut [Claimed],
        attempt: &mut Attempt,
    ) -> Result<bool, Error> {
        let writing = self.await_copies(self.send(&encoded.pieces, links));
        hooks::probe("cut: a new run's first record was sent");
        let is_saved = hooks::sabotaged("C7.early") || writing.await == Written::Saved;
        // C13: a copy that has restarted since it answered may have been checked already.
        if !is_saved || self.segments().has_restarted(encoded.end) {
            hooks::probe("cut: a new run failed before any root named it");
            return Ok(false);
        }
        fresh.iter_mut().for_each(Claimed::keep);
        (attempt.is_in_doubt, attempt.closed_by) = (true, None);
        hooks::probe("cut: both copies had a new run");
        let Cursor { segment: start, boots, .. } = encoded.pieces[0].at;
        let rank = self.authority.open_run(Run { start, boots, end: None }, encoded.end_in(start.generation));
        if !hooks::sabotaged("C6.unnamed") {
            self.authority.made_safe(rank).await?;
        }
        hooks::probe("cut: two seats named a new run");
        Ok(true)
    }

    pub(crate) fn open_cursor(&self) -> Option<Cursor> {
        self.log.borrow().cursor.filter(|_| self.authority.has_open_run())
    }

    /// The open segment, if it may have come from the reserve: it has no puts, and space has run out.
    pub(crate) fn borrowed_log_segment(&self) -> Option<Segment> {
        let has_only_relief = self.log.borrow().has_only_relief;
        let segment = has_only_relief.then(|| self.open_cursor())??.segment;
        self.site.space.room(&segment.members()).is_starved.then_some(segment)
    }

    /// For a check of copies, which must see all that was written before a restart. Fails while an append is under
    /// way that may yet add to that.
    pub(crate) fn leave_earlier_boots(&self) -> Result<(), Error> {
        if self.open_cursor().is_some_and(|cursor| self.segments().has_restarted(cursor)) {
            self.authority.close_run();
        }
        if self.is_log_published() { Ok(()) } else { Err(Error::TimedOut("a new run to be named")) }
    }

    /// False while a root has been sent that names a run which the index lacks.
    pub(crate) fn is_log_published(&self) -> bool {
        self.authority.opening().previous_end.without_copies() == self.log.borrow().end.without_copies()
    }

    /// C7: never because all are slow, so only if some pair is fitter.
    pub(super) fn is_unfit(&self, cursor: Cursor) -> bool {
        self.segments().has_restarted(cursor) && !hooks::sabotaged("C6.boot")
            || self.site.space.has_fitter_pair(self.id, &cursor.segment.members())
    }

    fn close_run_if_unfit(&self) {
        if self.open_cursor().is_some_and(|cursor| self.is_unfit(cursor)) {
            hooks::probe("cut: a copy had failed");
            self.authority.close_run();
        }
        self.log.borrow_mut().spares.retain(|spare| !self.is_unfit(spare.cursor()));
    }

    /// Claims until `needed` spares are on one pair.
    async fn make_room(&self, needed: usize, purpose: Purpose, deadline: Instant) -> Result<(), Error> {
        // S10: a takeover must stay quick, so puts wait rather than outrun the checkpoints.
        while purpose.is_paced() && self.tail_is_at_limit() {
            hooks::probe("log: puts were throttled by the tail's length");
            self.site.space.note_wait();
            if now() >= deadline {
                return Err(self.cleaner.borrow().last_failure().unwrap_or(Error::LONG_TAIL));
            }
            sleep(Duration::from_millis(1)).await;
        }
        let (space, mut most_held) = (&self.site.space, self.log.borrow().spares.len());
        loop {
            let missing = needed.saturating_sub(self.log.borrow().spares.len());
            if missing == 0 {
                return Ok(());
            }
            hooks::probe("log: a batch waited for a claim");
            // Only puts gather theirs bit by bit, and notice when that leads nowhere.
            let count = if purpose == Purpose::Puts { missing } else { needed };
            let claimed = space.claim_for_log(self.claimant(), purpose, count, deadline).await?;
            let spares = &mut self.log.borrow_mut().spares;
            spares.retain(|spare| spare.cursor().shares_boots_with(claimed[0].cursor()));
            spares.extend(claimed);
            if purpose == Purpose::Puts {
                // Trading the last segments of one pair for those of another is no progress.
                space.note_claim(needed.saturating_sub(most_held), spares.len().saturating_sub(most_held))?;
                most_held = most_held.max(spares.len());
            }
        }
    }

    /// S181: claims the next segment shortly before it is needed, so that no append waits, and few segments sit empty.
    fn fetch_spare_in_time(self: &Rc<Self>) {
        let mut log = self.log.borrow_mut();
        let (segment, size) = (log.end.segment, self.segments().geometry.segment_bytes);
        let has_room = || !self.site.space.room(&segment.members()).is_short() && !hooks::sabotaged("S181");
        let due_at = log.foresight.spare_due_at(segment.generation, size, latest_reading(), has_room);
        if (log.end.offset as usize) < due_at
            || !log.spares.is_empty()
            || log.is_fetching_spare
            || log.overlap.has_crossed
            || self.site.is_full()
        {
            return;
        }
        log.is_fetching_spare = true;
        let partition = self.clone();
        spawn(async move {
            let claimed = partition.site.space.try_claim_for_puts(partition.claimant(), 1, false).await;
            let mut log = partition.log.borrow_mut();
            let first = log.spares.first().map(Claimed::cursor);
            let fits = |new: &Claimed| first.is_none_or(|first| first.shares_boots_with(new.cursor()));
            log.spares.extend(claimed.into_iter().filter(fits));
            log.is_fetching_spare = false;
        });
    }

    /// For every moment that passes. An idle log, too, leaves a node that has restarted (C4) or is out of service (C27), and
    /// records that its last batch is saved, so that no heir copies that again (C6).
    pub(crate) fn tend_log(self: &Rc<Self>) {
        let Some(cursor) = self.open_cursor().filter(|_| !self.log.borrow().has_unsaved_batch()) else {
            return;
        };
        if self.segments().has_restarted(cursor) && !hooks::sabotaged("C6.boot") {
            return self.authority.close_run();
        }
        // C27: no heir could tell where this run ends, once its other copy had restarted.
        let (pool, members) = (&self.segments().pool, cursor.segment.members());
        let has_one_copy_left = members.len() > 1 && members.iter().any(|&it| pool.is_out_of_service(it));
        if has_one_copy_left && !hooks::sabotaged("C27") {
            return self.authority.close_run();
        }
        let was_quiet = std::mem::replace(&mut self.log.borrow_mut().was_quiet, true);
        if was_quiet {
            self.log.borrow_mut().overlap.sent.shrink_to_fit();
        }
        if !was_quiet || cursor.marker.unsaved_batches == 0 {
            return;
        }
        let Some(links) = self.segments().live_links(cursor, Lane::Request) else { return };
        // The next batch need not wait: it follows on the same links, and fails if this does.
        let mut bytes = BytesMut::new();
        self.log.borrow_mut().cursor =
            Some(cursor.advance(self.id, Marker::fresh(self.epoch(), 0), &mut bytes));
        let written = self.segments().write(self.id, &[Piece { at: cursor, bytes: bytes.freeze() }], &links);
        let (partition, run) = (self.clone(), self.log.borrow().end.run);
        self.log.borrow_mut().markings += 1;
        spawn(async move {
            let written = written.await;
            partition.log.borrow_mut().markings -= 1;
            match written {
                Written::Saved => {}
                Written::Refused | Written::Disputed => partition.authority.depose(),
                Written::Unanswered(_) if partition.authority.opening().previous_end.run == run => {
                    partition.authority.close_run();
                }
                Written::Unanswered(_) => {}
            }
        });
    }
}
