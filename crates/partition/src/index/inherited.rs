//! The records that earlier owners wrote since the checkpoint. Footers give their hashes but not their keys,
//! so overwritten ones are still here.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use crate::format::footer::Listing;
use crate::format::place::Pointer;

/// Each listing with its segment's slot in the log's chain; by hash, then newest first.
#[derive(Default)]
pub(crate) struct Inherited(Vec<(u32, Listing)>);

impl Inherited {
    /// `records` are in the order of the log.
    pub fn new(mut records: Vec<(u32, Listing)>) -> Inherited {
        let first_slot = records.first().map_or(0, |&(slot, _)| slot);
        records.sort_unstable_by_key(|&(slot, listing)| {
            (listing.hash(), Reverse(listing.pointer(slot.wrapping_sub(first_slot))))
        });
        records.shrink_to_fit();
        Inherited(records)
    }

    pub fn all(&self) -> &[(u32, Listing)] {
        &self.0
    }

    #[inline]
    pub fn find(&self, hash: u32) -> &[(u32, Listing)] {
        let rest = &self.0[self.0.partition_point(|(_, listing)| listing.hash() < hash)..];
        &rest[..rest.iter().take_while(|(_, listing)| listing.hash() == hash).count()]
    }

    pub fn within(&self, hashes: &RangeInclusive<u32>) -> impl Iterator<Item = (u32, Pointer)> {
        let rest = &self.0[self.0.partition_point(|(_, listing)| listing.hash() < *hashes.start())..];
        let records = rest.iter().map(|&(slot, listing)| (listing.hash(), listing.pointer(slot)));
        records.take_while(|(hash, _)| hashes.contains(hash))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(self.all())
    }
}
