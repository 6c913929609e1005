//! C6: a write is the same CAS to both copies, sent together, and only to the boots that they were claimed in.

use std::pin::pin;

use bytes::{Bytes, BytesMut};
use futures_util::future::{OptionFuture, join, try_join_all};
use smallvec::SmallVec;
use tenure_host::{hooks, now, timeout};
use tenure_pool::{Lane, PartitionId, PoolError};
use tenure_verbs::Link;

use super::Segments;
use crate::format::place::{Place, Segment, SegmentCopy};
use crate::format::record::{MARKER_BYTES, Marker};
use crate::format::root::Boots;

/// Of one write, on one link. The worker's other partitions share that link, and wait for whatever is queued on it.
const UNANSWERED_BYTES: usize = 4 << 20;

/// The end of what has been written to a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cursor {
    pub segment: Segment,
    pub offset: usize,
    pub marker: Marker,
    /// C2: the marker is known to be there only in these.
    pub boots: Boots,
}

impl Cursor {
    /// Ends `bytes`, which are to be written here, with `marker`, and returns the cursor after that.
    /// S2: its stamp is fresh, so a CAS that expects any earlier marker fails, however late it arrives.
    pub fn advance(self, partition: PartitionId, marker: Marker, bytes: &mut BytesMut) -> Cursor {
        assert_ne!(marker.stamp, self.marker.stamp, "S2: a stamp never recurs");
        let next = Cursor { offset: self.offset + bytes.len(), marker, ..self };
        marker.encode(Place::new(partition, next.segment, next.offset), bytes);
        next
    }

    pub fn marker_bytes(self, partition: PartitionId) -> [u8; MARKER_BYTES] {
        let mut bytes = BytesMut::with_capacity(MARKER_BYTES);
        self.marker.encode(Place::new(partition, self.segment, self.offset), &mut bytes);
        bytes[..].try_into().expect("a marker has one size")
    }

    /// Whether one run can hold both.
    pub fn shares_boots_with(self, other: Cursor) -> bool {
        self.boots == other.boots || self.boots == [other.boots[1], other.boots[0]]
    }
}

/// One CAS, from `marker | zeros` to bytes that end in a new marker or a footer.
pub(crate) struct Piece {
    pub at: Cursor,
    pub bytes: Bytes,
}

/// One for each copy of a segment, in its order.
pub(crate) type Links = SmallVec<[Link; 2]>;

/// What became of some pieces.
#[derive(Debug, PartialEq)]
pub(crate) enum Written {
    /// Both copies have them all.
    Saved,
    /// C9: every copy refused one, so none can ever hold them all.
    Refused,
    /// One copy refused one, and the other may hold them all.
    Disputed,
    /// A copy gave no answer, so nothing more may be written at this cursor (C7).
    Unanswered(PoolError),
}

impl Segments {
    /// Whether this worker knows of a later boot than one that the cursor's copies were claimed in.
    pub fn has_restarted(&self, at: Cursor) -> bool {
        let mut copies = at.segment.copies().iter().zip(at.boots);
        copies.any(|(copy, boot)| self.pool.boot(copy.member).is_some_and(|present| present != boot))
    }

    /// `None` unless all are up now.
    #[inline]
    pub fn live_links(&self, at: Cursor, lane: Lane) -> Option<Links> {
        let live = |(copy, boot): (&SegmentCopy, u128)| {
            let is_own = |link: &Link| link.greeting().boot == boot || hooks::sabotaged("C6.boot");
            self.pool.live_link(copy.member, lane).filter(is_own)
        };
        at.segment.copies().iter().zip(at.boots).map(live).collect()
    }

    pub async fn links(&self, at: Cursor, lane: Lane) -> Result<Links, PoolError> {
        if let Some(links) = self.live_links(at, lane) {
            return Ok(links);
        }
        let members = at.segment.members();
        let linking = try_join_all(members.iter().zip(at.boots).map(async |(&member, boot)| {
            let link = self.pool.link(member, lane).await?;
            let is_own = link.greeting().boot == boot || hooks::sabotaged("C6.boot");
            if is_own { Ok(link) } else { Err(self.pool.unreachable(member, "it has restarted")) }
        }));
        Ok(Box::pin(self.pool.unless_one_lags(&members, linking)).await??.into())
    }

    /// Queues the first [`UNANSWERED_BYTES`] at once, and the rest as those are answered. The pieces lie on one pair,
    /// and `links` are those of the first.
    pub fn write(
        &self,
        partition: PartitionId,
        pieces: &[Piece],
        links: &[Link],
    ) -> impl Future<Output = Written> + use<> {
        let (members, length) =
            (pieces[0].at.segment.members(), pieces.iter().map(|piece| piece.bytes.len()));
        assert!(
            links.len() == members.len() || hooks::sabotaged("C10.one"),
            "C6, C9, C10: a write goes to every copy"
        );
        let is_own = |(link, boot): (&Link, u128)| link.greeting().boot == boot;
        assert!(
            links.iter().zip(pieces[0].at.boots).all(is_own) || hooks::sabotaged("C6.boot"),
            "C6: a write goes only to the boots that its segment was claimed in"
        );
        self.counters.bytes_written.update(|total| total + length.sum::<usize>() as u64);
        let pool = self.pool.clone();
        let is_usual = pieces.len() == 1 || !hooks::provoke("log: send one piece at a time");
        let at_once = if is_usual { (UNANSWERED_BYTES / self.geometry.segment_bytes).max(2) } else { 1 };
        let markers =
            SmallVec::<[_; 1]>::from_iter(pieces.iter().map(|piece| piece.at.marker_bytes(partition)));
        let send = |link: &Link, (address, marker, bytes): (u64, [u8; MARKER_BYTES], Bytes)| {
            link.cas(address, bytes.len() as u32, &marker, bytes)
        };
        let send_to = |(&member, link): (_, &Link)| {
            let mut swaps = pieces.iter().zip(&markers).map(|(Piece { at, bytes }, &marker)| {
                let copy = at.segment.copy_on(member).expect("the pieces lie on one pair");
                (self.address(copy, at.offset), marker, bytes.clone())
            });
            let first = swaps.by_ref().take(at_once);
            let mut replies: SmallVec<[_; 1]> = first.map(|swap| send(link, swap)).collect();
            let (mut later, link, pool) = (Vec::from_iter(swaps).into_iter(), link.clone(), pool.clone());
            let count = pieces.len();
            async move {
                for number in 0..count {
                    if !(&mut replies[number]).await.map_err(|lost| pool.unreachable(member, lost))? {
                        return Ok(hooks::sabotaged("S4.refused"));
                    }
                    replies.extend(later.next().map(|swap| send(&link, swap)));
                }
                Ok::<_, PoolError>(true)
            }
        };
        let copies = members.iter().zip(links).take(if hooks::sabotaged("C6.one") { 1 } else { 2 });
        let mut copies = copies.map(send_to);
        let answers = join(OptionFuture::from(copies.next()), OptionFuture::from(copies.next()));
        let large_since = (pieces.len() > at_once).then(now);
        async move {
            let mut answers = pin!(answers);
            let answers = match (pool.unless_one_lags(&members, &mut answers).await, large_since) {
                (Ok(answers), _) => answers,
                (Err(lag), None) => return Written::Unanswered(lag),
                // Its own bytes can make a member lag, and to write them elsewhere would take at least as long again.
                (Err(lag), Some(began)) => match Box::pin(timeout(began.elapsed(), answers)).await {
                    Some(answers) => answers,
                    None => return Written::Unanswered(lag),
                },
            };
            let answers = <[_; 2]>::from(answers);
            match answers.iter().flatten().filter(|answer| **answer == Ok(false)).count() {
                0 => answers
                    .into_iter()
                    .flatten()
                    .find_map(Result::err)
                    .map_or(Written::Saved, Written::Unanswered),
                refusals if refusals == answers.iter().flatten().count() || hooks::sabotaged("C9") => {
                    Written::Refused
                }
                _ => Written::Disputed,
            }
        }
    }
}
