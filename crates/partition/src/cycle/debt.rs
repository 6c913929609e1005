//! T10: a partition repays the reserve for the values that it has stored there, however thin its garbage is.
//!
//! Tombstones die with the next checkpoint. A value that has shrunk stays, and what repays its room is the larger one that it
//! replaced. Those may lie one to a segment, where no usual bar reaches them.

use tenure_host::hooks;

use crate::{Partition, Write};

/// While there is a debt.
const MOST_LIVE: f32 = 0.995;
/// Part of what looks like garbage is the end of a segment that no record fitted, and copying leaves as much again.
const GARBAGE_PER_BYTE: usize = 3;

impl Partition {
    /// For a batch that may use the reserve.
    pub(crate) fn note_borrowing(&self, writes: &[Write], found_no_room: bool) {
        if !self.site.space.room_in_pool().is_starved || hooks::sabotaged("T10") {
            return;
        }
        let stored: usize = writes.iter().flat_map(|write| &write.value).map(|value| value.bytes.len()).sum();
        // An earlier owner's debt is not known, and shows only in this way. A batch also times out in the queue for a list
        // that has plenty, and then cleaning thin garbage would only keep the reserve from the next.
        let size = self.segments().geometry.segment_bytes;
        let keys: usize = writes.iter().map(|write| write.key.len()).sum();
        let is_spent = self.site.space.is_reserve_spent((keys + stored) / size + 1);
        let lacked = if found_no_room && is_spent { size } else { 0 };
        self.cleaner.borrow_mut().debt_bytes += GARBAGE_PER_BYTE * stored.max(lacked);
    }

    /// The fullest victim that a starved pair gives, if there is a debt.
    pub(super) fn debtors_ceiling(&self) -> Option<f32> {
        (self.cleaner.borrow().debt_bytes >= self.segments().geometry.segment_bytes).then_some(MOST_LIVE)
    }

    /// Each victim pays some, so thin garbage that frees nothing is not copied for ever.
    pub(super) fn repay(&self, garbage_bytes: usize) {
        let debt = &mut self.cleaner.borrow_mut().debt_bytes;
        *debt =
            if self.site.space.room_in_pool().is_starved { debt.saturating_sub(garbage_bytes) } else { 0 };
    }
}
