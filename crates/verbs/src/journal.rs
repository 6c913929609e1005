//! How long a memory node's journal is. The cleaner goes by it too (S191).

const MIB: u64 = 1 << 20;
/// Four of the longest verb.
const SHORTEST: u64 = 16 * MIB;
/// A first start fills it with zeros, while `init` waits. A longer one saves bytes, but some disks are far slower with it.
const LONGEST: u64 = 512 * MIB;

/// For a new array of `size` bytes. With two thirds of that, most appends are replaced before write-back copies them.
pub fn journal_bytes(size: u64) -> u64 {
    (size / 3 * 2).clamp(SHORTEST, LONGEST).next_multiple_of(8 * MIB)
}
