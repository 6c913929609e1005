//! C8: the last batches of a run that an heir has found on one copy, and cannot know to be on the other.
//!
//! They may have been acknowledged, so they must be kept. The heir appends them again if it has the room and the time.
//! If not, its root ends the run after them, and counts their segments as having one copy (C13). The other copies were
//! claimed before the batches were sent, so they can be completed in place, and a takeover needs no space (S10).

use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_host::{hooks, sleep, spawn};
use tenure_pool::{Lane, MemberId, PartitionId};

use super::{Key, Log, Replay, Write, newest_of_each_key};
use crate::format::header::HEADER_BYTES;
use crate::format::place::{Location, Place, Segment};
use crate::format::record::{self, Kind, MARKER_BYTES, Record};
use crate::format::root::{Lack, Rank};
use crate::index::Inherited;
use crate::segments::{RETRY_PAUSE, Segments};
use crate::{Error, Partition, Value};

/// An heir that stops waiting leaves no more than this many in the way of requests.
const READS_AT_ONCE: usize = 256;
const SEGMENTS_AT_ONCE: usize = 8;
const LATE_FINDINGS: Duration = Duration::from_millis(200);

pub(crate) struct LoneBatches {
    /// Of the copy that has them.
    member: MemberId,
    /// Ends after them.
    replay: Replay,
    records: Vec<Location>,
    /// The part of each segment that they take up.
    stretches: Vec<Location>,
}

impl LoneBatches {
    /// The whole batches after `boundary` in what was read on `member`, if there are any.
    pub(super) fn after(
        boundary: usize,
        member: MemberId,
        mut replay: Replay,
        segment_bytes: usize,
    ) -> Option<LoneBatches> {
        let mut before = replay.clone();
        before.cut_at(boundary);
        replay.cut_at(replay.boundaries.len() - 1);
        let listings = replay.committed_after(boundary);
        let records: Vec<_> =
            listings.iter().map(|&(slot, listing)| replay.chain.locate(listing.pointer(slot))).collect();
        let (first, last) = (before.position, replay.position);
        let stretch = |segment: Segment| {
            let start = if segment == first.segment { first.offset as usize } else { HEADER_BYTES };
            let end = if segment == last.segment { last.offset as usize } else { segment_bytes };
            segment.at(start, end - start)
        };
        let stretches = replay.chain.segments().skip(before.chain.links.len() - 1).map(stretch).collect();
        (!records.is_empty()).then_some(LoneBatches { member, replay, records, stretches })
    }

    pub fn bytes(&self) -> usize {
        self.records.iter().map(|location| location.length as usize).sum()
    }

    /// The newest write of each key.
    pub async fn read(&self, segments: &Segments, partition: PartitionId) -> Result<Vec<Write>, Error> {
        // The other copy may never have got these, and must not be counted as short for that (C13).
        let read = async |&location: &Location| {
            let copy = location.segment.copy_on(self.member).expect("it was read there");
            let bytes = segments.read_copy(copy, location, Lane::Bulk).await?;
            let record = Record::decode_indexed(&bytes, location.place(partition));
            match record.and_then(|record| record.value()) {
                Some(_) => Ok(bytes),
                None => segments.read(partition, location, Lane::Bulk).await,
            }
        };
        let records: Vec<_> =
            stream::iter(&self.records).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        let mut writes: Vec<(Write, Vec<u8>)> = Vec::new();
        for (&location, bytes) in self.records.iter().zip(&records) {
            let record = Record::decode_indexed(bytes, location.place(partition));
            let (head, part) = record
                .and_then(|record| Some((record.head, record.value()?)))
                .ok_or_else(|| Error::damaged_at(partition, location, "its record"))?;
            // A value's fragments follow one another in order.
            if head.kind == Kind::Tombstone || head.starts_value() {
                let value =
                    Value { kind: head.value_kind, deadline_ms: head.deadline_ms, bytes: Bytes::new() };
                let (key, hash) =
                    (Key::from_slice(head.key), segments.geometry.hash(head.key, head.is_hidden));
                let write = Write { key, hash, value: (head.kind == Kind::Value).then_some(value) };
                writes.push((write, Vec::new()));
            }
            writes.last_mut().expect("a batch starts with a key's first record").1.extend_from_slice(part);
            segments.counters.reappended_bytes.update(|total| total + part.len() as u64);
        }
        let whole = |(write, bytes): (Write, Vec<u8>)| Write {
            value: write.value.map(|value| Value { bytes: bytes.into(), ..value }),
            ..write
        };
        let writes = Vec::from_iter(writes.into_iter().map(whole));
        Ok(newest_of_each_key(writes.iter()).into_iter().cloned().collect())
    }
}

impl Partition {
    /// For an heir that has sent no root yet. Returns the rank of its first.
    pub(crate) fn keep_in_place(self: &Rc<Self>, lone: LoneBatches) -> Rank {
        assert!(!self.authority.has_own_root(), "C7: a run that has been left is never returned to");
        hooks::probe("settle: kept a batch where it lay");
        let LoneBatches { member, replay, stretches, .. } = lone;
        self.log.replace(Log::new(&replay, None));
        self.index.borrow_mut().inherited = Inherited::new(replay.committed()).into();
        self.authority.note_saved(replay.position);
        let other = replay.position.segment.members().into_iter().find(|&other| other != member);
        let rank = self.authority.amend(|root| {
            root.run.end = Some(replay.position);
            if let Some(other) = other {
                root.check.extend_to(replay.position.segment, root.run.boots, &self.segments().pool);
                root.check.has_lone_batch = true;
                (root.check.lack, root.check.boots) = (root.check.lack.and(Lack::On(other)), 0);
                root.check.single_copy_bytes +=
                    (stretches.len() * self.segments().geometry.segment_bytes) as u64;
            }
        });
        if let Some(other) = other.filter(|_| !hooks::sabotaged("C8.complete")) {
            spawn(complete_copies(Rc::downgrade(self), rank, stretches, (member, other)));
        }
        rank
    }

    /// Gives the copy on `short` what it lacks of the stretch, if it ends in a marker there. A copy that has lost
    /// more is left to `repair`. True if that has made the two alike.
    ///
    /// C6: the bytes are those that were sent to it. S2: its marker is valid only in this use of the segment.
    pub(crate) async fn complete_copy(
        &self,
        stretch: Location,
        (whole, short): (MemberId, MemberId),
    ) -> Result<bool, Error> {
        let (segments, Location { segment, offset, length }) = (self.segments(), stretch);
        let [whole, short] =
            [whole, short].map(|member| segment.copy_on(member).expect("a run lies on one pair"));
        let (place, size) = (|offset| Place::new(self.id, segment, offset), segments.geometry.segment_bytes);
        let all = segment.at(0, size);
        let held = segments.read_copy(short, all, Lane::Bulk).await?;
        let mut records = record::walk(&held[offset as usize..], offset as usize, place);
        let marker = records.find(|(_, record)| record.head.kind == Kind::Marker);
        let Some((at, _)) = marker.filter(|&(at, _)| at < (offset + length) as usize) else {
            return Ok(false);
        };
        let truth = segments.read_copy(whole, all, Lane::Bulk).await?;
        if Record::decode(&truth[at..], place(at)).is_none_or(|record| record.head.kind == Kind::Marker) {
            return Ok(false);
        }
        let (address, length) = (segments.address(short, at), (size - at) as u32);
        let marker = &held[at..at + MARKER_BYTES];
        let link = segments.pool.link(short.member, Lane::Bulk).await?;
        let swap = link.cas(address, length, marker, truth.slice(at..));
        swap.await.map_err(|lost| segments.pool.unreachable(short.member, lost))?;
        hooks::probe("settle: a short copy was completed");
        Ok(segments.read_copy(short, all, Lane::Bulk).await?[HEADER_BYTES..] == truth[HEADER_BYTES..])
    }
}

/// Waits for a member that is away, for as long as this worker owns the partition. A later owner finds the short copies
/// by reading all that the member has.
async fn complete_copies(
    partition: Weak<Partition>,
    rank: Rank,
    mut stretches: Vec<Location>,
    members: (MemberId, MemberId),
) {
    let mut mended = Vec::new();
    while !stretches.is_empty() {
        let Some(partition) = partition.upgrade().filter(|partition| !partition.is_deposed()) else { return };
        // Until that root counts, a rival may be settling the run by what each copy has.
        if partition.authority.counts(rank) {
            let batch = stretches.split_off(stretches.len().saturating_sub(SEGMENTS_AT_ONCE));
            match try_join_all(batch.iter().map(|&stretch| partition.complete_copy(stretch, members))).await {
                Ok(outcomes) => {
                    mended.extend(
                        batch.iter().zip(outcomes).filter_map(|(at, is_so)| is_so.then_some(at.segment)),
                    );
                    continue;
                }
                Err(Error::Pool(error)) if error.is_final() => return,
                Err(_) => stretches.extend(batch),
            }
        }
        drop(partition);
        sleep(RETRY_PAUSE).await;
    }
    // A read that found a copy short says so only once the other has answered.
    sleep(LATE_FINDINGS).await;
    if let Some(partition) = partition.upgrade() {
        let bad_copies = &partition.segments().bad_copies;
        mended.retain(|&segment| bad_copies.lack(partition.id, segment) == Lack::On(members.1));
        bad_copies.forget(partition.id, &mended);
    }
}
