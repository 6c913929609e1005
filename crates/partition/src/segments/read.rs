//! C10: read from either copy, and from the other if that one is slow or fails to validate.

use std::cell::Cell;
use std::pin::pin;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{Either, select, try_join_all};
use tenure_host::{Instant, hooks, sleep, timeout};
use tenure_pool::{Drawbacks, Lane, MemberId, PartitionId, SECOND_CHOICE_AFTER};
use tenure_verbs::{Link, Read};

use super::Segments;
use crate::Error;
use crate::format::place::{Location, Segment, SegmentCopy};
use crate::format::record::{self, Kind, Record};

/// Two ranges this close cost less to read as one.
const WORTHWHILE_GAP: u32 = 256;
/// Enough for the head of a record with an ordinary key.
const USUAL_HEAD_BYTES: u32 = 112;

/// What one copy gave.
pub(crate) enum Checked<T> {
    Valid(T),
    /// The other copy may do better. If it does not, the caller gets this, and S5 applies.
    Invalid(T),
}

impl<T> Checked<T> {
    pub fn new(is_valid: bool, found: T) -> Checked<T> {
        if is_valid { Checked::Valid(found) } else { Checked::Invalid(found) }
    }

    pub fn into_inner(self) -> T {
        let (Checked::Valid(found) | Checked::Invalid(found)) = self;
        found
    }
}

/// How much of a record is wanted.
#[derive(Clone, Copy, PartialEq)]
enum Extent {
    Head,
    Whole,
}

impl Extent {
    /// An old disk may show the marker that the record replaced.
    fn is_in(self, bytes: &[u8], partition: PartitionId, location: Location) -> bool {
        Record::decode(bytes, location.place(partition)).is_some_and(|record| {
            record.head.kind != Kind::Marker && (self == Extent::Head || record.value().is_some())
        })
    }
}

impl Segments {
    /// The copy to try first, and the other if there is one.
    #[inline]
    pub fn by_preference(
        &self,
        partition: PartitionId,
        segment: Segment,
    ) -> (SegmentCopy, Option<SegmentCopy>) {
        self.by_drawbacks(partition, segment, |member| self.pool.drawbacks(member))
    }

    #[inline(always)]
    pub fn by_drawbacks(
        &self,
        partition: PartitionId,
        segment: Segment,
        mut drawbacks: impl FnMut(MemberId) -> Drawbacks,
    ) -> (SegmentCopy, Option<SegmentCopy>) {
        let &[first, second] = segment.copies() else { return (segment.copies()[0], None) };
        let prefers_second = self.prefers_second_copies.get();
        let (first, second) = if prefers_second == Some(true) { (second, first) } else { (first, second) };
        let bad = self.bad_copies.find(partition, segment);
        let mut weight = |copy: SegmentCopy| {
            let all = drawbacks(copy.member);
            // C21: a folded copy takes two round trips.
            let cost =
                if prefers_second.is_some() { [0; 2] } else { [copy.is_folded().into(), all.weight()] };
            u32::from_be_bytes([
                (bad == Some(copy.member)).into(),
                all.of_health_alone().weight(),
                cost[0],
                cost[1],
            ])
        };
        let of_first = weight(first);
        let is_first_best = of_first == 0 || of_first <= weight(second);
        if is_first_best { (first, Some(second)) } else { (second, Some(first)) }
    }

    /// The first valid result of `attempt`. If a copy could not be asked, that is the error: it may be the good one.
    pub async fn either<T>(
        &self,
        partition: PartitionId,
        segment: Segment,
        attempt: impl AsyncFn(SegmentCopy) -> Result<Checked<T>, Error>,
    ) -> Result<Checked<T>, Error> {
        let (first, second) = self.by_preference(partition, segment);
        let Some(second) = second.filter(|_| !hooks::sabotaged("C10.either")) else {
            return attempt(first).await;
        };
        let try_on = async |copy| (copy, attempt(copy).await);
        let mut asking_first = pin!(try_on(first));
        let early = timeout(SECOND_CHOICE_AFTER, &mut asking_first).await;
        if let Some((_, valid @ Ok(Checked::Valid(_)))) = early {
            return valid;
        }
        let asking_second = Box::pin(try_on(second));
        let ((failed, failure), (_, outcome)) = match early {
            Some(failure) => (failure, asking_second.await),
            None => {
                hooks::probe("segments: a slow read was sent to the other copy");
                self.pool.compare(&segment.members());
                match select(asking_first, asking_second).await {
                    Either::Left(((_, valid @ Ok(Checked::Valid(_))), _))
                    | Either::Right(((_, valid @ Ok(Checked::Valid(_))), _)) => return valid,
                    Either::Left((failure, other)) => (failure, other.await),
                    Either::Right((failure, other)) => (failure, other.await),
                }
            }
        };
        let is_lost = |error: &Error| matches!(error, Error::Pool(error) if error.is_final());
        match (failure, outcome) {
            (Ok(_), valid @ Ok(Checked::Valid(_))) => {
                hooks::probe("segments: an invalid copy was made up for by the other");
                self.bad_copies.note(partition, segment, failed.member);
                valid
            }
            (_, valid @ Ok(Checked::Valid(_))) | (Ok(_), valid @ Ok(_)) => valid,
            // C13: a lost copy counts as read and empty.
            (Err(error), other) | (other, Err(error)) if is_lost(&error) => other,
            // Waiting may mend only the other's failure.
            (Err(Error::Pool(error)), Err(other)) if error.is_permanent() => Err(other),
            (Err(error), _) | (_, Err(error)) => Err(error),
        }
    }

    /// An address and a length. A length class may reach past the segment's end; this stops there.
    fn range(&self, copy: SegmentCopy, Location { offset, length, .. }: Location) -> (u64, u32) {
        let room = (self.geometry.segment_bytes as u32).saturating_sub(offset);
        (self.address(copy, offset as usize), length.min(room))
    }

    /// Whatever this copy has there.
    pub async fn read_copy(&self, copy: SegmentCopy, location: Location, lane: Lane) -> Result<Bytes, Error> {
        if copy.is_folded() {
            return Box::pin(self.read_folded(copy, location, lane)).await;
        }
        let (address, length) = self.range(copy, location);
        Ok(self.pool.read(copy.member, lane, address, length).await?)
    }

    #[inline]
    pub fn read_on(&self, link: &Link, copy: SegmentCopy, location: Location) -> Read {
        let (address, length) = self.range(copy, location);
        link.read(address, length)
    }

    /// A record. Like every read here, it gives invalid bytes only if no copy has valid ones.
    pub async fn read(&self, partition: PartitionId, location: Location, lane: Lane) -> Result<Bytes, Error> {
        self.read_one(partition, location, lane, Extent::Whole).await
    }

    /// Enough of a record to hold its head, for a client's lookup.
    pub async fn read_head(&self, partition: PartitionId, location: Location) -> Result<Bytes, Error> {
        self.read_one(partition, location, Lane::Request, Extent::Head).await
    }

    /// A record for a client's lookup that `began` then, which waits its turn at a busy memory node.
    pub async fn read_in_turn(
        &self,
        partition: PartitionId,
        location: Location,
        began: Instant,
    ) -> Result<Bytes, Error> {
        let (sent_to, holders) = (Cell::new(None), location.segment.members());
        let attempt = async |copy: SegmentCopy| {
            self.pool.turn_to_read(copy.member, began).await?;
            // C67: it may wait in both queues, and the first turn sends it. A member that goes on answering will come to it.
            while sent_to.get().is_some_and(|first| !self.pool.is_worth_leaving(first, &holders)) {
                sleep(SECOND_CHOICE_AFTER).await;
                self.pool.compare(&holders);
                self.pool.turn_to_read(copy.member, began).await?;
            }
            sent_to.set(Some(copy.member));
            let bytes = self.read_copy(copy, location, Lane::Request).await;
            sent_to.set(None);
            let bytes = bytes?;
            Ok(Checked::new(Extent::Whole.is_in(&bytes, partition, location), bytes))
        };
        self.either(partition, location.segment, attempt).await.map(Checked::into_inner)
    }

    /// Waits until a memory node that holds the segment has room for a client's reads.
    pub async fn turn_to_read(
        &self,
        partition: PartitionId,
        segment: Segment,
        began: Instant,
    ) -> Result<(), Error> {
        let attempt =
            async |copy: SegmentCopy| Ok(Checked::Valid(self.pool.turn_to_read(copy.member, began).await?));
        self.either(partition, segment, attempt).await.map(Checked::into_inner)
    }

    /// Reads all at once, with one verb for each run of neighbours. Also returns the number of those.
    pub async fn read_many(
        &self,
        partition: PartitionId,
        locations: &[Location],
        lane: Lane,
    ) -> Result<(Vec<Bytes>, usize), Error> {
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_unstable_by_key(|&which| locations[which]);
        let end = |which: usize| locations[which].offset + locations[which].length;
        // A folded copy has nothing in place of a gap.
        let gap = |segment: Segment| if segment.is_folded() { 0 } else { WORTHWHILE_GAP };
        let runs: Vec<&[usize]> = order
            .chunk_by(|&left, &right| {
                locations[left].segment == locations[right].segment
                    && locations[right].offset <= end(left) + gap(locations[left].segment)
            })
            .collect();
        let spans = runs.iter().map(|run| {
            let first = locations[run[0]];
            Location {
                length: run.iter().map(|&which| end(which)).max().unwrap_or(0) - first.offset,
                ..first
            }
        });
        let mut results = vec![Bytes::new(); locations.len()];
        for (run, bytes) in runs.iter().zip(self.read_first_choices(partition, spans, lane).await) {
            let within = |offset: u32| ((offset - locations[run[0]].offset) as usize).min(bytes.len());
            for &which in *run {
                results[which] = bytes.slice(within(locations[which].offset)..within(end(which)));
            }
        }
        self.make_good(partition, locations, &mut results, lane, Extent::Whole).await?;
        Ok((results, runs.len()))
    }

    /// Reads enough of each record to hold its head.
    pub async fn read_heads(
        &self,
        partition: PartitionId,
        locations: &[Location],
    ) -> Result<Vec<Bytes>, Error> {
        let usual = locations.iter().map(|location| location.prefix(USUAL_HEAD_BYTES));
        let mut heads = self.read_first_choices(partition, usual, Lane::Bulk).await;
        self.make_good(partition, locations, &mut heads, Lane::Bulk, Extent::Head).await?;
        Ok(heads)
    }

    /// The cheap first try: no task, timer or second copy for each. What is not answered promptly is left empty.
    async fn read_first_choices(
        &self,
        partition: PartitionId,
        locations: impl Iterator<Item = Location>,
        lane: Lane,
    ) -> Vec<Bytes> {
        let mut wanted =
            Vec::from_iter(locations.map(|at| Some((self.by_preference(partition, at.segment).0, at))));
        if wanted.iter().flatten().any(|(copy, _)| copy.is_folded()) {
            Box::pin(self.find_in_binders(&mut wanted, lane)).await;
        }
        let mut reads = Vec::with_capacity(wanted.len());
        for wanted in wanted {
            let Some((copy, location)) = wanted else {
                reads.push(None);
                continue;
            };
            let members = location.segment.members();
            let link = match self.pool.live_link(copy.member, lane) {
                None if reads.is_empty() => {
                    let linking = self.pool.unless_one_lags(&members, self.pool.link(copy.member, lane));
                    Box::pin(linking).await.ok().and_then(Result::ok)
                }
                link => link,
            };
            reads.push(link.map(|link| (copy.member, members, self.read_on(&link, copy, location))));
        }
        let mut results = Vec::with_capacity(reads.len());
        for read in reads {
            let Some((member, members, mut read)) = read else {
                results.push(Bytes::new());
                continue;
            };
            let answer = match (&mut read).now_or_never() {
                Some(answer) => answer.ok(),
                None if members.len() == 1 => read.await.ok(),
                None => match select(read, Box::pin(self.pool.straggler(&members, |other| other == member)))
                    .await
                {
                    Either::Left((answer, _)) => answer.ok(),
                    Either::Right(_) => None,
                },
            };
            results.push(answer.unwrap_or_default());
        }
        results
    }

    /// Reads again, from either copy, each of `found` that is not valid.
    async fn make_good(
        &self,
        partition: PartitionId,
        locations: &[Location],
        found: &mut [Bytes],
        lane: Lane,
        extent: Extent,
    ) -> Result<(), Error> {
        let invalid =
            found.iter_mut().zip(locations).filter(|(bytes, at)| !extent.is_in(bytes, partition, **at));
        try_join_all(invalid.map(async |(bytes, &location)| {
            self.read_one(partition, location, lane, extent).await.map(|valid| *bytes = valid)
        }))
        .await
        .map(drop)
    }

    async fn read_one(
        &self,
        partition: PartitionId,
        location: Location,
        lane: Lane,
        extent: Extent,
    ) -> Result<Bytes, Error> {
        let attempt = async |copy| {
            let wanted = if extent == Extent::Head { location.prefix(USUAL_HEAD_BYTES) } else { location };
            let mut bytes = self.read_copy(copy, wanted, lane).await?;
            if let Some(length) = record::head_length(&bytes).filter(|&length| length > bytes.len()) {
                bytes = self.read_copy(copy, location.prefix(length as u32), lane).await?;
            }
            Ok(Checked::new(extent.is_in(&bytes, partition, location), bytes))
        };
        self.either(partition, location.segment, attempt).await.map(Checked::into_inner)
    }
}
