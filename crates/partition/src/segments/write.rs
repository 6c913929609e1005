//! C6: a write is the same CAS to both copies, sent together, and only to the boots that they were claimed in.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use smallvec::SmallVec;
use tenure_host::{Instant, hooks, latest_reading, timeout};
use tenure_pool::{Choice, Lane, MemberId, Members, PartitionId, Pool, PoolError};
use tenure_verbs::{Link, LinkLost, Swap};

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
        bytes.extend_from_slice(&next.marker_bytes(partition));
        next
    }

    pub fn marker_bytes(self, partition: PartitionId) -> [u8; MARKER_BYTES] {
        self.marker.to_bytes(Place::new(partition, self.segment, self.offset))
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

/// Some pieces that are on their way. It is plain data, so a prompt write needs no timer and no allocation.
pub(crate) struct Writing {
    legs: [Option<Leg>; 2],
    choice: Choice,
    /// Not all of it was queued at once.
    is_large: bool,
}

/// One copy's part.
struct Leg {
    member: MemberId,
    /// The oldest that is unanswered.
    awaited: Swap,
    rest: Option<Box<Rest>>,
    /// True if it has every piece.
    answer: Option<Result<bool, LinkLost>>,
}

/// The pieces after the first.
struct Rest {
    link: Link,
    sent: VecDeque<Swap>,
    /// Each with its address, and the marker that it expects.
    unsent: std::vec::IntoIter<(u64, [u8; MARKER_BYTES], Bytes)>,
}

fn swap(link: &Link, address: u64, marker: &[u8; MARKER_BYTES], bytes: Bytes) -> Swap {
    link.cas(address, bytes.len() as u32, marker, bytes)
}

impl Rest {
    fn send(&mut self, most: usize) {
        let pieces = self.unsent.by_ref().take(most);
        self.sent.extend(pieces.map(|(address, marker, bytes)| swap(&self.link, address, &marker, bytes)));
    }

    /// For when a piece has been answered.
    fn next_awaited(&mut self) -> Option<Swap> {
        self.send(1);
        self.sent.pop_front()
    }
}

impl Leg {
    #[inline]
    fn poll_answer(&mut self, context: &mut Context<'_>) -> Poll<Result<bool, LinkLost>> {
        loop {
            if let Some(answer) = self.answer {
                return Poll::Ready(answer);
            }
            match ready!(self.awaited.poll_unpin(context)) {
                Ok(true) if let Some(next) = self.rest.as_deref_mut().and_then(Rest::next_awaited) => {
                    self.awaited = next
                }
                answer => self.answer = Some(answer.map(|is_made| is_made || hooks::sabotaged("S4.refused"))),
            }
        }
    }
}

impl Writing {
    /// True once every copy has every piece. After false, [`Writing::outcome`] tells more.
    #[inline]
    pub fn poll_saved(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        for leg in self.legs.iter_mut().flatten() {
            if ready!(leg.poll_answer(context)) != Ok(true) {
                return Poll::Ready(false);
            }
        }
        Poll::Ready(true)
    }

    /// Waits for every copy, unless one of them lags. If one has it all first, `note_last` is told the other, and since when.
    pub async fn outcome(mut self, pool: Pool, note_last: impl FnOnce(MemberId, Instant)) -> Written {
        let (mut note_last, mut unwatched_since) = (Some(note_last), Some(self.choice.made_at));
        let members = Members::from_iter(self.legs.iter().flatten().map(|leg| leg.member));
        let mut answering = poll_fn(|context| {
            let answers = self.legs.iter_mut().flatten().map(|leg| leg.poll_answer(context));
            let (is_over, since) = (answers.filter(Poll::is_pending).count() == 0, unwatched_since.take());
            if let [Some(one), Some(other)] = &self.legs
                && let Some((_, last)) = [(one, other), (other, one)]
                    .into_iter()
                    .find(|(first, last)| first.answer == Some(Ok(true)) && last.answer.is_none())
                && let Some(note_last) = note_last.take()
            {
                note_last(last.member, since.unwrap_or_else(latest_reading));
            }
            if is_over { Poll::Ready(()) } else { Poll::Pending }
        });
        if let Err(lag) = pool.unless_one_lags_since(self.choice, &members, &mut answering).await {
            // Its own bytes can make a member lag, and to write them elsewhere would take at least as long again.
            if !self.is_large || timeout(self.choice.made_at.elapsed(), answering).await.is_none() {
                return Written::Unanswered(lag);
            }
        }
        let legs = || self.legs.iter().flatten();
        match legs().filter(|leg| leg.answer == Some(Ok(false))).count() {
            0 => legs()
                .find_map(|leg| Some(pool.unreachable(leg.member, leg.answer?.err()?)))
                .map_or(Written::Saved, Written::Unanswered),
            refusals if refusals == legs().count() || hooks::sabotaged("C9") => Written::Refused,
            _ => Written::Disputed,
        }
    }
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

    pub fn write(
        &self,
        partition: PartitionId,
        pieces: &[Piece],
        links: &[Link],
    ) -> impl Future<Output = Written> + use<> {
        self.start_writing(partition, pieces, links).outcome(self.pool.clone(), |_, _| ())
    }

    /// Queues the first [`UNANSWERED_BYTES`] at once, and the rest as those are answered. The pieces lie on one pair,
    /// and `links` are those of the first.
    #[inline]
    pub fn start_writing(&self, partition: PartitionId, pieces: &[Piece], links: &[Link]) -> Writing {
        let (first, others) = pieces.split_first().expect("a write has a piece");
        let copies = first.at.segment.copies();
        assert!(
            links.len() == copies.len() || hooks::sabotaged("C10.one"),
            "C6, C9, C10: a write goes to every copy"
        );
        let is_own = |(link, boot): (&Link, u128)| link.greeting().boot == boot;
        assert!(
            links.iter().zip(first.at.boots).all(is_own) || hooks::sabotaged("C6.boot"),
            "C6: a write goes only to the boots that its segment was claimed in"
        );
        let length: usize = pieces.iter().map(|piece| piece.bytes.len()).sum();
        self.counters.bytes_written.update(|total| total + length as u64);
        let is_single = others.is_empty() || hooks::provoke("log: send one piece at a time");
        let at_once = if is_single { 1 } else { (UNANSWERED_BYTES / self.geometry.segment_bytes).max(2) };
        let marker = first.at.marker_bytes(partition);
        let rest = |member, link: &Link| {
            let unsent = Vec::from_iter(others.iter().map(|Piece { at, bytes }| {
                let copy = at.segment.copy_on(member).expect("the pieces lie on one pair");
                (self.address(copy, at.offset), at.marker_bytes(partition), bytes.clone())
            }));
            let mut rest = Rest { link: link.clone(), sent: VecDeque::new(), unsent: unsent.into_iter() };
            rest.send(at_once - 1);
            Box::new(rest)
        };
        let leg = |number: usize| {
            let (&copy, link) = copies.get(number).zip(links.get(number))?;
            (number == 0 || !hooks::sabotaged("C6.one")).then(|| Leg {
                member: copy.member,
                awaited: swap(link, self.address(copy, first.at.offset), &marker, first.bytes.clone()),
                rest: (!others.is_empty()).then(|| rest(copy.member, link)),
                answer: None,
            })
        };
        Writing {
            legs: [leg(0), leg(1)],
            choice: self.pool.choose(&first.at.segment.members()),
            is_large: pieces.len() > at_once,
        }
    }
}
