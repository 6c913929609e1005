//! Where a member keeps seats. It has a place for every partition's, so that any can be moved to it.
//!
//! The table lies in whole segments, its **pages**, because a migrated pool has no other room for it. The
//! member's **index** lists them.

use bytes::Bytes;
use tenure_verbs::{Link, LinkLost};

use crate::records::{checksum, fresh_stamp};
use crate::{Lane, Layout, MemberId, PartitionId, Pool, PoolError, Refusal, STAMP_BYTES};

pub const SEAT_BYTES: u32 = 384;
/// A page leaves this much for the segment's header.
const PAGE_HEADER_BYTES: u32 = 64;

impl Layout {
    fn seats_per_page(&self) -> u32 {
        (self.segment_bytes - PAGE_HEADER_BYTES) / SEAT_BYTES
    }

    pub fn seat_pages(&self) -> u32 {
        self.partitions.div_ceil(self.seats_per_page())
    }

    /// Given the segments that are a member's pages.
    pub fn seat_address(&self, pages: &[u32], partition: PartitionId) -> u64 {
        let (partition, per_page) = (u32::from(partition), self.seats_per_page());
        self.segment_address(pages[(partition / per_page) as usize])
            + u64::from(PAGE_HEADER_BYTES + partition % per_page * SEAT_BYTES)
    }

    pub(crate) fn seat_index_bytes(&self) -> u32 {
        STAMP_BYTES + 4 * self.seat_pages() + 8
    }

    /// `None` if it is damaged.
    pub(crate) async fn read_seat_index(&self, link: &Link) -> Result<Option<Vec<u32>>, LinkLost> {
        Ok(decode_index(&link.read(self.seat_index_address(), self.seat_index_bytes()).await?))
    }
}

pub(crate) fn decode_index(record: &[u8]) -> Option<Vec<u32>> {
    let (sealed, sum) = record.split_last_chunk().expect("it ends in a checksum");
    let pages = sealed[STAMP_BYTES as usize..].as_chunks().0.iter().copied().map(u32::from_le_bytes);
    (checksum(sealed) == u64::from_le_bytes(*sum)).then(|| pages.collect())
}

/// `stamp | each page's segment 4 | checksum 8`
pub(crate) fn encode_index(pages: impl Iterator<Item = u32>) -> Bytes {
    let mut record: Vec<u8> = fresh_stamp().into_iter().chain(pages.flat_map(u32::to_le_bytes)).collect();
    record.extend(checksum(&record).to_le_bytes());
    record.into()
}

impl Pool {
    /// For a member whose index is damaged.
    pub async fn replace_seat_index(&self, member: MemberId, pages: Vec<u32>) -> Result<(), PoolError> {
        let (address, length) = (self.layout().seat_index_address(), self.layout().seat_index_bytes());
        if pages.len() != self.layout().seat_pages() as usize {
            return Err(self.member(member)?.refused(Refusal::Damaged));
        }
        let old = self.read(member, Lane::Bulk, address, length).await?;
        self.swap(member, Lane::Bulk, address, length, &old, encode_index(pages.iter().copied())).await?;
        self.member(member)?.seat_pages.replace(pages);
        Ok(())
    }

    /// The member must have been linked to. Empty if it has no valid index, which only `accept_loss` and a
    /// migration get to see.
    pub fn seat_pages(&self, member: MemberId) -> Vec<u32> {
        self.0.members.borrow()[&member].seat_pages.borrow().clone()
    }

    /// The member must have been linked to.
    pub fn seat_address(&self, member: MemberId, partition: PartitionId) -> u64 {
        self.layout().seat_address(&self.0.members.borrow()[&member].seat_pages.borrow(), partition)
    }
}
