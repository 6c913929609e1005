//! Committing a batch of writes.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use smallvec::SmallVec;
use tenure_host::{Instant, hooks, next_turn, now, sleep, spawn};
use tenure_pool::Lane;

use super::layout::{Step, lay_out};
use super::{Log, Write};
use crate::format::footer::{Footer, Listing};
use crate::format::place::{Place, Pointer};
use crate::format::record::MARKER_BYTES;
use crate::segments::Piece;
use crate::{Error, Partition};

/// How long an unsent batch may wait for space, for a checkpoint or for its lease.
const PATIENCE: Duration = Duration::from_secs(1);
/// A batch may fill this many segments, times the share of its home that is free.
const BATCH_SEGMENTS: f32 = 24.0;

impl Partition {
    /// The size at which a batch should be closed. It needs all its space before it kills any old value, so
    /// large batches in every partition would each hold part of the last free segments, and none commit (S10).
    pub fn batch_bytes(&self) -> usize {
        let free_share = self.site.space.free_share(self.segments().pool.home(self.id));
        (self.segments().geometry.segment_bytes as f32 * (BATCH_SEGMENTS * free_share).max(1.0)) as usize
    }

    /// Commits `writes`, whose keys are distinct and within the limits, all or none. It waits for room no longer
    /// than `room_patience`.
    ///
    /// At the moment that they become visible, `committed` is called for each. It returns true if it knows
    /// that the key had a value until now, which spares the next checkpoint a read.
    pub async fn append(
        self: &Rc<Self>,
        writes: &[Write],
        room_patience: Duration,
        committed: impl FnMut(&Write) -> bool,
    ) -> Result<(), Error> {
        let segments = self.segments();
        let steps = {
            let log = self.log.borrow();
            lay_out(&segments.geometry, log.cursor.offset, log.listings.len(), writes)
        };
        let new_segments = steps.iter().filter(|step| step.opens_segment).count();
        let deadline = now() + PATIENCE;
        let has_puts = writes.iter().any(|write| write.value.is_some());
        if self.log.borrow().spares.len() < new_segments || has_puts && self.tail_is_at_limit() {
            let deadline = deadline.min(now() + room_patience);
            Box::pin(self.make_room(new_segments, has_puts, deadline)).await.inspect_err(|_| {
                self.log.borrow_mut().spares.truncate(1);
            })?;
        }

        let length: usize = steps.iter().map(|step| step.head.record_length(step.part.len())).sum();
        let bytes = buffer(length + MARKER_BYTES + new_segments * segments.geometry.segment_bytes / 16).await;

        let members: SmallVec<[_; 2]> = {
            let log = self.log.borrow();
            let spares = log.spares[..new_segments].iter().map(|spare| spare.cursor());
            [log.cursor].into_iter().chain(spares).map(|cursor| cursor.segment.member).collect()
        };
        let links =
            segments.clear_to_send(members.iter().copied(), Lane::Request, &self.lease, deadline).await;
        // A spare on a memory node that is down must not hold up the next batch too.
        let links = links.inspect_err(|_| self.log.borrow_mut().spares.clear())?;
        if self.deposed.get() {
            return Err(Error::Deposed);
        }
        let encoded = self.encode(&steps, writes, new_segments, bytes);
        // S4: after any failure this log is never extended, so nothing can link what was refused.
        let written = segments.write(self.id, &encoded.pieces, &links, Lane::Request, &self.lease).await;
        written.inspect_err(|_| {
            hooks::probe("log: an append was fenced");
            self.deposed.set(true);
        })?;
        self.publish(&steps, writes, encoded, committed);
        self.fetch_spare_in_time();
        Ok(())
    }

    async fn make_room(&self, new_segments: usize, has_puts: bool, deadline: Instant) -> Result<(), Error> {
        let space = &self.site.space;
        // S10: a takeover must stay quick, so puts wait rather than outrun the checkpoints.
        while has_puts && self.tail_is_at_limit() {
            hooks::probe("log: puts were throttled by the tail's length");
            if now() >= deadline {
                return Err(self.cleaner.borrow().last_failure().unwrap_or(Error::TimedOut("a checkpoint")));
            }
            sleep(Duration::from_millis(1)).await;
        }
        loop {
            let missing = new_segments.saturating_sub(self.log.borrow().spares.len());
            if missing == 0 {
                return Ok(());
            }
            // Claims take turns. One for a home that is out of reach would hold up those for every other.
            self.segments().clear_to_send(std::iter::empty(), Lane::Request, &self.lease, deadline).await?;
            let claimed = match has_puts || hooks::sabotaged("S10") {
                true => space.claim_for_puts(self.claimant(), missing, deadline).await?,
                false => space.claim_for_deletes(self.claimant(), missing, deadline).await?,
            };
            self.log.borrow_mut().spares.extend(claimed);
        }
    }

    fn encode(
        &self,
        steps: &[Step<'_>],
        writes: &[Write],
        new_segments: usize,
        mut bytes: BytesMut,
    ) -> Encoded {
        let log = &mut *self.log.borrow_mut();
        let segment_bytes = self.segments().geometry.segment_bytes;
        let mut spares = log.spares.drain(..new_segments).map(|spare| spare.keep());
        let (mut at, mut slot) = (log.cursor, log.chain.open_slot());
        let mut earliest_deadline_ms = log.chain.open().review_at_ms;
        let mut pieces = SmallVec::new();
        let mut pointers = Vec::with_capacity(steps.len());
        for step in steps {
            if step.opens_segment {
                let (next, offset) = (spares.next().expect("room was made"), at.offset + bytes.len());
                let footer = Footer { next: next.segment, earliest_deadline_ms, listings: &log.listings };
                footer.encode(Place::new(self.id, at.segment, offset), offset, segment_bytes, &mut bytes);
                pieces.push(Piece { at, bytes: bytes.split().freeze() });
                log.listings.clear();
                (at, slot, earliest_deadline_ms) = (next, slot + 1, u64::MAX);
            }
            let (write, offset) = (&writes[step.write], at.offset + bytes.len());
            let value = write.value.as_ref().map_or(&[][..], |value| &value.bytes[step.part.clone()]);
            step.head.encode(value, Place::new(self.id, at.segment, offset), &mut bytes);
            let pointer = Pointer::new(slot, offset, step.head.record_length(value.len()));
            log.listings.push(Listing::new(write.hash.filed, pointer, &step.head));
            earliest_deadline_ms = earliest_deadline_ms.min(step.head.deadline_ms.unwrap_or(u64::MAX));
            pointers.push(pointer);
        }
        let end = at.advance(self.id, self.epoch(), &mut bytes);
        pieces.push(Piece { at, bytes: bytes.freeze() });
        Encoded { pieces, pointers, end }
    }

    /// S4: only now, with every piece and link acknowledged, can a lookup see the batch.
    fn publish(
        &self,
        steps: &[Step<'_>],
        writes: &[Write],
        encoded: Encoded,
        mut committed: impl FnMut(&Write) -> bool,
    ) {
        let (log, index) = (&mut *self.log.borrow_mut(), &mut *self.index.borrow_mut());
        let mut opened = encoded.pieces[1..].iter();
        for step in steps {
            if step.opens_segment {
                log.chain.push(opened.next().expect("a piece for each segment").at.segment);
            }
            let review_at_ms = &mut log.chain.open().review_at_ms;
            *review_at_ms = step.head.deadline_ms.unwrap_or(u64::MAX).min(*review_at_ms);
        }
        let mut pointers = &encoded.pointers[..];
        for records in steps.chunk_by(|left, right| left.write == right.write) {
            let write = &writes[records[0].write];
            let pointers = pointers.split_off(..records.len()).expect("a pointer for each record");
            index.tail.insert(
                write.hash.filed,
                &write.key,
                write.value.is_none(),
                pointers,
                committed(write),
            );
        }
        log.cursor = encoded.end;
        log.records += steps.len();
    }

    /// Claims the next segment shortly before it is needed: no append waits, and few segments sit empty.
    fn fetch_spare_in_time(self: &Rc<Self>) {
        let mut log = self.log.borrow_mut();
        let wanted = |log: &Log| log.spares.is_empty() && !log.fetching_spare;
        if log.cursor.offset < self.segments().geometry.segment_bytes / 8 * 7
            || !wanted(&log)
            || self.site.is_full()
        {
            return;
        }
        log.fetching_spare = true;
        let partition = self.clone();
        spawn(async move {
            let claimed = partition.site.space.try_claim_for_puts(partition.claimant(), 1, false).await;
            let mut log = partition.log.borrow_mut();
            log.spares.extend(claimed);
            log.fetching_spare = false;
        });
    }
}

/// An empty buffer whose pages have been touched. That is most of what encoding a large batch costs, and unlike
/// the rest it can be spread over turns.
async fn buffer(capacity: usize) -> BytesMut {
    const BYTES_PER_TURN: usize = 4 << 20;
    let mut bytes = BytesMut::with_capacity(capacity);
    while bytes.len() + BYTES_PER_TURN < capacity {
        next_turn().await;
        bytes.resize(bytes.len() + BYTES_PER_TURN, 0);
    }
    bytes.clear();
    bytes
}

struct Encoded {
    pieces: SmallVec<[Piece; 2]>,
    /// One for each step.
    pointers: Vec<Pointer>,
    end: crate::segments::Cursor,
}

#[cfg(test)]
mod tests {
    use tenure_host::os::block_on;
    use tenure_memory::testing::TestNode;
    use tenure_pool::{Leases, Options, Pool, init};
    use tenure_verbs::Secrets;

    use super::*;
    use crate::{Site, Value, format_member, used_segments};

    #[test]
    fn an_append_whose_lease_has_lapsed_claims_no_space() {
        let mut nodes = [(); 2].map(|()| TestNode::start(16 << 20));
        let (addresses, secrets) =
            (nodes.each_ref().map(|node| node.address().to_string()), Secrets::default());
        let test = async move {
            init(&addresses, &secrets, &Options::default(), format_member).await.unwrap();
            let pool = Pool::open(&addresses, &secrets).await.unwrap();
            let leases = Leases::new(pool.clone());
            leases.set_cell(0);
            let site = Site::new(pool.clone(), leases);
            let partition = site.take_over(0, 0).await.unwrap().settle().await.unwrap();
            let [home, other] = pool.members()[..] else { panic!("the pool has two members") };
            assert_eq!(pool.home(0), home);
            let used = used_segments(&pool, other).await.unwrap();

            nodes[0].stop();
            while partition.lease().is_valid() {
                sleep(Duration::from_millis(10)).await;
            }
            let bytes = vec![1; 2 * site.segments.geometry.segment_bytes].into();
            let value = Some(Value { kind: 0, deadline_ms: None, bytes });
            let write = Write { key: b"large"[..].into(), hash: site.hash(b"large"), value };
            let outcome = partition.append(&[write], Duration::from_millis(300), |_| false).await;
            assert_eq!(outcome, Err(Error::TimedOut("the lease")));
            assert_eq!(used_segments(&pool, other).await.unwrap(), used);
            assert_eq!(site.counters().segments_freed.get(), 0);
        };
        block_on(test).unwrap();
    }
}
