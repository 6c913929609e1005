//! C28: what a partition went on from, when it had to do without a member and trust disks that may be old.
//!
//! A disk that has restarted may be a snapshot, and only the absent member could show that. So the heir records a
//! **parting** in its first batch, under a hidden key. That outlasts every checkpoint and repair, and the member compares
//! its disk with it before it erases anything.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tenure_pool::{Lane, MemberId, PartitionId, Pool};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::recover;
use crate::format::header::{HEADER_BYTES, Header};
use crate::format::place::{SegmentCopy, StoredLocation};
use crate::format::record::{Kind, Record};
use crate::format::root::{LogPosition, Rank, Root};
use crate::format::seat::{Seat, WORD_BYTES};
use crate::geometry::Geometry;
use crate::index::Inherited;
use crate::log::{Write, entries_in};
use crate::segments::Segments;
use crate::{Error, Partition, Value};

/// Reads a memory node's own array. `None` while that part has yet to be loaded.
pub type ReadArray = Rc<dyn Fn(Range<usize>) -> Option<Vec<u8>>>;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Parting {
    /// Of the member's disk.
    incarnation: U32,
    /// The rank of the root that the heir adopted, and its last run.
    epoch: U32,
    sequence: U32,
    run: U64,
    /// Where it ended an open run that had a copy on the member, if it went by an untrusted copy.
    end: StoredLocation,
}

fn key_of(member: MemberId) -> [u8; 2] {
    [b'e', member.0.try_into().expect("a pool has at most 256 members")]
}

/// Of a hidden key.
pub(crate) fn is_parting(key: &[u8]) -> bool {
    matches!(*key, [_, member] if key == key_of(MemberId(member.into())))
}

impl Parting {
    fn new(pool: &Pool, member: MemberId, Root { rank, run, .. }: Root, end: Option<LogPosition>) -> Parting {
        let rest = |end: LogPosition| {
            end.segment.at(end.offset as usize, (pool.layout().segment_bytes - end.offset) as usize)
        };
        Parting {
            incarnation: pool.incarnation(member).into(),
            epoch: rank.epoch.into(),
            sequence: rank.sequence.into(),
            run: run.start.generation.into(),
            end: StoredLocation::new(end.map(rest)),
        }
    }

    /// `None` for one from an earlier disk of the member.
    fn decode(pool: &Pool, member: MemberId, bytes: &[u8]) -> Option<Parting> {
        Parting::read_from_bytes(bytes).ok().filter(|it| it.incarnation.get() == pool.incarnation(member))
    }

    /// Beside the owner, and with whether it was recorded. A partition that recorded none has gone on from its present root.
    pub async fn read(
        segments: &Segments,
        id: PartitionId,
        member: MemberId,
    ) -> Result<(Parting, bool), Error> {
        let (pool, key) = (&segments.pool, key_of(member));
        let hash = segments.geometry.hash(&key, true).filed;
        recover(segments, id, async |recovery| {
            let (log, checkpoint) = (recovery.log(), &recovery.checkpoint);
            let logged = Inherited::new(log.committed());
            let mut newest_first =
                Vec::from_iter(logged.within(&(hash..=hash)).map(|(_, pointer)| log.chain.locate(pointer)));
            let entries = checkpoint.entries(segments, 0..checkpoint.manifest.pages.len()).await?;
            let paged = entries.iter().filter(|entry| entry.hash == hash);
            newest_first.extend(paged.map(|entry| checkpoint.locate(entry.pointer)));
            let mut recorded = None;
            for location in newest_first {
                let bytes = segments.read(id, location, Lane::Bulk).await?;
                let (head, value) = Record::decode_indexed(&bytes, location.place(id))
                    .and_then(|record| Some((record.head, record.value()?)))
                    .ok_or_else(|| Error::damaged_at(id, location, "its record"))?;
                if head.is_hidden && head.key == key {
                    recorded = Parting::decode(pool, member, value);
                    break;
                }
            }
            Ok((
                recorded.unwrap_or_else(|| Parting::new(pool, member, recovery.root, None)),
                recorded.is_some(),
            ))
        })
        .await
    }
}

/// The disk of a member that was given up, as its own node reads it.
pub(super) struct OwnDisk<'a> {
    pub pool: &'a Pool,
    pub member: MemberId,
    pub seat_pages: Vec<u32>,
    pub array: &'a ReadArray,
}

impl OwnDisk<'_> {
    /// Whether it knows of a later run than the partition went on from, has more of that one, or has a bridge that the heir may
    /// have missed. `None` if it cannot be read yet.
    pub fn is_ahead_of(&self, id: PartitionId, (parting, is_recorded): (Parting, bool)) -> Option<bool> {
        let seat = self.read(self.pool.layout().seat_address(&self.seat_pages, id), WORD_BYTES)?;
        let adopted = Rank { epoch: parting.epoch.get(), sequence: parting.sequence.get() };
        let is_later = |own: Root| own.rank > adopted && own.run.start.generation != parting.run.get();
        let Seat { root, side_log, .. } = Seat::read(self.pool, &seat, id).unwrap_or_default();
        if root.is_some_and(is_later) {
            return Some(true);
        }
        if let Some((root, index)) =
            root.filter(|own| is_recorded && own.rank.epoch >= adopted.epoch).zip(side_log)
        {
            let (layout, copy) = (self.pool.layout(), SegmentCopy { member: self.member, index });
            let bytes = self.read(self.pool.segment_address(self.member, index), layout.segment_bytes)?;
            if entries_in(&Geometry::new(layout), id, &root, copy, &bytes)
                .is_none_or(|entries| entries.batches > 0)
            {
                return Some(true);
            }
        }
        let Some(end) = parting.end.get() else { return Some(false) };
        let copy = end.segment.copy_on(self.member).expect("C28: the run had a copy here");
        let start = self.pool.segment_address(self.member, copy.index);
        let header = Header::decode(&self.read(start, HEADER_BYTES as u32)?, self.member, copy.index);
        let rest = self.read(start + u64::from(end.offset), end.length)?;
        let ends_there = Record::decode(&rest, end.place(id)).is_some_and(|it| it.head.kind == Kind::Marker);
        // Both copies are claimed before a log leads to them, so a segment in another use was freed by a later root.
        let is_same_use = header.is_some_and(|header| header.generation() == end.segment.generation);
        Some(!is_same_use || !ends_there && rest.iter().any(|&byte| byte != 0))
    }

    fn read(&self, address: u64, length: u32) -> Option<Vec<u8>> {
        (self.array)(address as usize..address as usize + length as usize)
    }
}

impl Partition {
    /// For an heir that has sent no root yet, and could not ask `member` for its seat, or for its copy of a run that now
    /// has this `end`. `None` if an earlier heir has recorded one, since the member took no part in what followed that.
    pub(crate) async fn parting_from(
        &self,
        member: MemberId,
        end: Option<LogPosition>,
    ) -> Result<Option<Write>, Error> {
        assert!(!self.authority.has_own_root(), "C28: no root ends the run without its parting");
        let (segments, key) = (self.segments(), key_of(member));
        let hash = segments.geometry.hash(&key, true);
        let earlier = self.get(&key, hash).await?.value;
        if earlier.is_some_and(|earlier| Parting::decode(&segments.pool, member, &earlier.bytes).is_some()) {
            return Ok(None);
        }
        let parting = Parting::new(&segments.pool, member, self.authority.root(), end);
        let value = Value { kind: 0, deadline_ms: None, bytes: Bytes::copy_from_slice(parting.as_bytes()) };
        Ok(Some(Write { key: key[..].into(), hash, value: Some(value) }))
    }
}
