//! Patterns that have a hash tag, which cluster clients take for the address of one slot.

use std::ops::Range;

use tenure_commands::Database;
use tenure_orders::PartitionId;
use tenure_resp::key_slot;

use crate::commands::pages::partitions_of;
use crate::state::Front;

/// The slot that a client routes the pattern to, as if it were a key. Other slots' keys may match too.
pub fn slot_addressed(pattern: &[u8]) -> Option<u16> {
    let after_brace = &pattern[pattern.iter().position(|&byte| byte == b'{')? + 1..];
    (after_brace.iter().position(|&byte| byte == b'}')? > 0).then(|| key_slot(pattern))
}

/// The slot of every key that can match, if the pattern spells out a hash tag before its first wildcard.
pub fn slot_of_matches(pattern: &[u8]) -> Option<u16> {
    slot_addressed(pattern.split(|byte| b"*?[\\".contains(byte)).next()?)
}

/// Those from `first` on that may have keys of the database that match.
pub fn partitions_matching(
    front: &Front,
    database: Database,
    pattern: &[u8],
    first: PartitionId,
) -> Range<PartitionId> {
    match slot_of_matches(pattern).filter(|_| database == Database::MAIN) {
        Some(slot) => {
            let only = front.layout.partition_of(slot);
            first.max(only)..only + 1
        }
        None => partitions_of(front, database, first),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_literal_tag_confines_a_pattern() {
        assert_eq!(slot_of_matches(b"trip:{7}:*"), Some(key_slot(b"7")));
        for pattern in ["*{7}", "{7*}", "{}{7}*", "{[78]}", "\\{7}", "trip"] {
            assert_eq!(slot_of_matches(pattern.as_bytes()), None, "{pattern}");
        }
    }

    #[test]
    fn a_tag_addresses_a_slot_wherever_it_stands() {
        assert_eq!(slot_addressed(b"*:{7}"), Some(key_slot(b"7")));
        assert_eq!([&b"{}{7}*"[..], b"{7*", b"*"].map(slot_addressed), [None; 3]);
    }
}
