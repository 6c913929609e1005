//! Turning a batch into the bytes that append it, and making it visible once those are saved.

use bytes::BytesMut;
use smallvec::{SmallVec, smallvec};
use tenure_host::{hooks, next_turn};

use super::layout::Step;
use super::{Log, Write};
use crate::Partition;
use crate::format::footer::{Footer, Listing};
use crate::format::opening::{OPENING_BYTES, Opening};
use crate::format::place::{Place, Pointer, Segment};
use crate::format::record::{MARKER_BYTES, Marker};
use crate::format::root::LogPosition;
use crate::segments::{Cursor, Piece};

pub(super) struct Encoded {
    pub pieces: SmallVec<[Piece; 1]>,
    /// For each piece: when its records should next be searched for expired keys.
    reviews_at_ms: SmallVec<[u64; 2]>,
    /// One for each record.
    pointers: SmallVec<[Pointer; 4]>,
    /// For each write: how many records it has.
    fragments: SmallVec<[u32; 4]>,
    /// Of the batch's records in its last segment.
    pub listings: SmallVec<[Listing; 4]>,
    pub end: Cursor,
    opens_run: bool,
}

impl Encoded {
    pub fn records(&self) -> usize {
        self.pointers.len()
    }

    pub fn last_review_at_ms(&self) -> u64 {
        self.reviews_at_ms[self.pieces.len() - 1]
    }

    pub fn end_in(&self, run: u64) -> LogPosition {
        LogPosition { run, segment: self.end.segment, offset: self.end.offset as u32 }
    }
}

pub(super) fn records_length(steps: &[Step<'_>]) -> usize {
    steps.iter().map(|step| step.head.record_length(step.part.len())).sum()
}

impl Partition {
    /// An empty buffer for the batch, whose pages have been touched. That is most of what encoding a large batch
    /// costs, and unlike the rest it can be spread over turns.
    pub(super) async fn buffer_for(&self, steps: &[Step<'_>], new_segments: usize) -> BytesMut {
        const BYTES_PER_TURN: usize = 4 << 20;
        let footers = new_segments * self.segments().geometry.segment_bytes / 16;
        let capacity = OPENING_BYTES + records_length(steps) + MARKER_BYTES + footers;
        let mut bytes = BytesMut::with_capacity(capacity);
        while bytes.len() + BYTES_PER_TURN < capacity {
            next_turn().await;
            bytes.resize(bytes.len() + BYTES_PER_TURN, 0);
        }
        bytes.clear();
        bytes
    }

    /// With an `opening`, the batch starts a run in the first of the `fresh` segments. Otherwise it goes on after the
    /// last that was sent.
    pub(super) fn encode(
        &self,
        steps: &[Step<'_>],
        writes: &[Write],
        opening: Option<Opening>,
        mut fresh: impl Iterator<Item = Cursor>,
        bytes: &mut BytesMut,
    ) -> Encoded {
        let (log, segment_bytes) = (self.log.borrow(), self.segments().geometry.segment_bytes);
        let (mut at, mut slot, mut listed, mut earlier_review_ms) = match opening {
            Some(opening) => {
                let at = fresh.next().expect("room was made");
                opening.encode(Place::new(self.id, at.segment, at.offset), bytes);
                (at, log.chain.open_slot().wrapping_add(1), [&[][..]; 2], u64::MAX)
            }
            None => {
                let review_at_ms = log.chain.links.back().expect("a chain has an open segment").review_at_ms;
                let review_at_ms = review_at_ms.min(log.overlap.review_at_ms.unwrap_or(u64::MAX));
                let end = log.overlap.end.or(log.cursor).expect("the run is open");
                let slot = log.chain.open_slot().wrapping_add(log.overlap.has_crossed.into());
                (end, slot, log.listed(), review_at_ms)
            }
        };
        let (mut pieces, mut reviews_at_ms, mut review_at_ms) = (SmallVec::new(), SmallVec::new(), u64::MAX);
        let (mut pointers, mut listings) = (SmallVec::with_capacity(steps.len()), SmallVec::new());
        let mut fragments: SmallVec<[u32; 4]> = smallvec![0; writes.len()];
        for step in steps {
            if step.opens_segment {
                let (next, offset) = (fresh.next().expect("room was made"), at.offset + bytes.len());
                let in_flight = if hooks::sabotaged("S231") { &[] } else { listed[1] };
                let footer = Footer {
                    next: next.segment,
                    earliest_deadline_ms: earlier_review_ms.min(review_at_ms),
                    listings: &[listed[0], in_flight, &listings[..]].concat(),
                };
                footer.encode(Place::new(self.id, at.segment, offset), offset, segment_bytes, bytes);
                pieces.push(Piece { at, bytes: bytes.split().freeze() });
                reviews_at_ms.push(std::mem::replace(&mut review_at_ms, u64::MAX));
                listings.clear();
                (at, slot, listed, earlier_review_ms) = (next, slot.wrapping_add(1), [&[][..]; 2], u64::MAX);
            }
            let (write, offset) = (&writes[step.write], at.offset + bytes.len());
            let value = write.value.as_ref().map_or(&[][..], |value| &value.bytes[step.part.clone()]);
            step.head.encode(value, Place::new(self.id, at.segment, offset), bytes);
            let pointer = Pointer::new(slot, offset, step.head.record_length(value.len()));
            listings.push(Listing::new(write.hash.filed, pointer, &step.head));
            review_at_ms = review_at_ms.min(step.review_at_ms(writes));
            pointers.push(pointer);
            fragments[step.write] += 1;
        }
        // C6: a batch that opens a run is saved by the time that any root names that.
        let may_have_one_copy = opening.is_none() && at.segment.copies().len() > 1;
        let ahead = if hooks::sabotaged("S30.count") { 0 } else { log.overlap.batches };
        let unsaved_batches = if may_have_one_copy { ahead + 1 } else { 0 };
        let end = at.advance(self.id, Marker::fresh(self.epoch(), unsaved_batches), bytes);
        pieces.push(Piece { at, bytes: bytes.split().freeze() });
        reviews_at_ms.push(review_at_ms);
        Encoded { pieces, reviews_at_ms, pointers, fragments, listings, end, opens_run: opening.is_some() }
    }

    /// S4: only now, with the batch saved, can a lookup see it.
    pub(super) fn publish(
        &self,
        writes: &[Write],
        encoded: &Encoded,
        is_relief: bool,
        mut committed: impl FnMut(&Write) -> bool,
    ) {
        let (log, index) = (&mut *self.log.borrow_mut(), &mut *self.index.borrow_mut());
        assert!(
            encoded.opens_run || log.cursor.is_some_and(|end| end.offset == encoded.pieces[0].at.offset),
            "S30: all before it are saved"
        );
        if encoded.opens_run {
            log.chain.open().run_end = Some(log.end.offset);
            log.end.run = encoded.pieces[0].at.segment.generation;
        }
        for (number, (piece, &review_at_ms)) in encoded.pieces.iter().zip(&encoded.reviews_at_ms).enumerate()
        {
            if number > 0 || encoded.opens_run {
                log.enter(piece.at.segment);
            }
            let open = log.chain.open();
            open.review_at_ms = open.review_at_ms.min(review_at_ms);
        }
        let mut pointers = &encoded.pointers[..];
        for (write, &fragments) in writes.iter().zip(&encoded.fragments) {
            let pointers = pointers.split_off(..fragments as usize).expect("a pointer for each record");
            index.tail.insert(write.hash, &write.key, write.value.is_none(), pointers, committed(write));
        }
        log.has_only_relief =
            is_relief && !writes.is_empty() && (log.has_only_relief || log.listings.is_empty());
        log.listings.extend_from_slice(&encoded.listings);
        (log.cursor, log.end) = (Some(encoded.end), encoded.end_in(log.end.run));
        log.records += encoded.records();
    }
}

impl Log {
    fn enter(&mut self, segment: Segment) {
        self.chain.push(segment);
        self.listings.clear();
    }
}
