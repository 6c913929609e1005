//! T18: a range is removed in the quickest way that is sure to fit the command's budget, or else in the likeliest.

use std::ops::Range;

use super::Division;
use crate::merge::DELETION_BYTES;
use crate::{Collection, Direction, Map, Result};

/// Copying an entry takes as long as freeing this many pages...
const FREES_LIKE_A_COPY: u64 = 8;
/// ...or as looking at this many entries of a mirror.
const LOOKS_LIKE_A_COPY: u64 = 16;
/// A trim writes all of a mirror again, so it must remove one in this many.
const MIRROR_TRIMMED_ONE_IN: u64 = 4;
/// A command is charged this many times for an entry that it finds, changes and writes.
const CHARGES_FOR_A_CHANGE: u64 = 7;
/// And for one that a merge only carries over, besides reading it.
const CHARGES_FOR_A_MERGE: u64 = 3;
/// What a change is charged besides its bytes.
const CHANGE_BYTES: u64 = 100;
/// Of the long values that a copy would keep, this many are loaded to guess at the rest.
const SAMPLED_VALUES: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    OneByOne,
    Copy,
    Trim,
}

impl Collection<'_> {
    pub(super) fn way_for(&self, division: &Division, may_trim: bool) -> Result<Way> {
        let (count, room) = (division.removed_count(), self.pages.shape().removal_bytes);
        if self.head.paging.is_none() || count <= 1 && !self.is_quicker_to_copy(division) || count == 0 {
            return Ok(Way::OneByOne);
        }
        let is_quicker_to_trim = may_trim && self.is_quicker_to_trim(division);
        let [each, trim] = self.removal_bytes(division)?;
        let prefers_trim = if is_quicker_to_trim { trim <= room.max(each) } else { each > room.max(trim) };
        let (removal, bytes) =
            if may_trim && prefers_trim { (Way::Trim, trim) } else { (Way::OneByOne, each) };
        let is_quicker_to_copy = self.is_quicker_to_copy(division);
        let copies = if bytes <= room {
            is_quicker_to_copy && !is_quicker_to_trim && self.is_copy_sure_to_fit(division, room)?
        } else {
            // The estimates are on the high side.
            (is_quicker_to_copy || !self.pages.is_short_of_room())
                && self.is_copy_likely_to_fit(division, bytes.min(2 * room))?
        };
        Ok(match removal {
            _ if copies => Way::Copy,
            // Only the copy was quicker than a trim.
            Way::OneByOne if may_trim && is_quicker_to_copy && trim <= room => Way::Trim,
            removal => removal,
        })
    }

    /// About what it is charged for removing them one by one, and for a trim.
    fn removal_bytes(&self, division: &Division) -> Result<[u64; 2]> {
        let (count, maps) = (division.removed_count(), division.maps().count() as u64);
        let removed =
            self.rough_bytes_of(division.removed.iter().map(|ranks| (division.map, ranks.clone())))?;
        let each = maps * (removed * CHARGES_FOR_A_CHANGE + count * CHANGE_BYTES);
        if let Some(mirror) = division.mirror {
            let all = self.rough_bytes(mirror.map, 0..self.len(mirror.map))?;
            return Ok([each, all + all.saturating_sub(removed) * CHARGES_FOR_A_MERGE]);
        }
        let pages = self.head.paging.map_or(0, |paging| paging.extent.bound);
        let deletions = count.min(pages.into()) * DELETION_BYTES as u64;
        Ok([each + deletions, deletions])
    }

    /// Nothing says how long a long value is, so each may be of the greatest length.
    fn is_copy_sure_to_fit(&self, division: &Division, room: u64) -> Result<bool> {
        let Some(left) = self.room_for_long_values(division, room)? else { return Ok(false) };
        let most = left as usize / self.pages.max_record_bytes();
        Ok(self.kept_pages(division, most + 1)?.len() <= most)
    }

    fn is_copy_likely_to_fit(&self, division: &Division, room: u64) -> Result<bool> {
        let Some(left) = self.room_for_long_values(division, room)? else { return Ok(false) };
        let pages = self.kept_pages(division, usize::MAX)?;
        let shares = pages.chunks(pages.len().div_ceil(SAMPLED_VALUES).max(1));
        let bytes =
            shares.map(|share| Ok((share.len() * self.tree().page(share[share.len() / 2])?.len()) as u64));
        Ok(bytes.sum::<Result<u64>>()? <= left)
    }

    /// `None` if a copy has no room even for the entries.
    fn room_for_long_values(&self, division: &Division, room: u64) -> Result<Option<u64>> {
        let bytes = self.rough_bytes_of(division.all_kept())? * division.maps().count() as u64;
        let charged = bytes * CHARGES_FOR_A_CHANGE + self.kept_entries(division) * CHANGE_BYTES;
        Ok(room.checked_sub(charged).map(|left| left / CHARGES_FOR_A_CHANGE))
    }

    /// Of the first `most` long values that are kept.
    fn kept_pages(&self, division: &Division, most: usize) -> Result<Vec<u32>> {
        let mut pages = Vec::new();
        for (map, ranks) in division.all_kept().filter(|_| division.mirror.is_none()) {
            for entry in self.ranks(map, ranks, Direction::Up)?.glances() {
                pages.extend(entry?.page()?);
                if pages.len() == most {
                    return Ok(pages);
                }
            }
        }
        Ok(pages)
    }

    fn rough_bytes_of(&self, ranges: impl Iterator<Item = (Map, Range<u64>)>) -> Result<u64> {
        ranges.map(|(map, ranks)| self.rough_bytes(map, ranks)).sum()
    }

    fn kept_entries(&self, division: &Division) -> u64 {
        self.entries().saturating_sub(division.removed_count() * division.maps().count() as u64)
    }

    pub(super) fn is_worth_a_trim(&self, count: u64) -> bool {
        self.head.paging.is_some() && count >= self.pages.shape().trimmed_entries as u64
    }

    fn is_quicker_to_trim(&self, division: &Division) -> bool {
        let (all, removed) = (self.len(division.map), division.removed_count());
        let Some(paging) = self.head.paging.filter(|_| self.is_worth_a_trim(removed)) else {
            return false;
        };
        let like_copies = match division.mirror {
            Some(_) if removed < all / MIRROR_TRIMMED_ONE_IN => return false,
            Some(_) => self.entries() / LOOKS_LIKE_A_COPY,
            None => u64::from(paging.extent.bound) / FREES_LIKE_A_COPY,
        };
        like_copies < self.kept_entries(division) || !self.is_quicker_to_copy(division)
    }

    /// Than to remove one by one.
    fn is_quicker_to_copy(&self, division: &Division) -> bool {
        let removes = |for_each: u64| self.entries() >= self.kept_entries(division) * (for_each + 1);
        // They are stored twice until the old pages have been reaped.
        self.head.paging.is_some() && removes(2) && (removes(100) || !self.pages.is_short_of_room())
    }
}
