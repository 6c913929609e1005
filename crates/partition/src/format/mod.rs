//! The bytes that a partition keeps in the pool. Nothing here does I/O. `docs/internals/partition-format.md` draws them.

pub mod binder;
pub mod briefing;
pub mod footer;
mod gaps;
pub mod header;
pub mod manifest;
pub mod opening;
pub mod page;
pub mod place;
pub mod record;
pub mod reserve;
pub mod root;
pub mod seat;
pub mod side_log;

use tenure_pool::{Level, Pool, STAMP_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Of segment headers and reserve lists.
pub const VERSION: u8 = 1;

const CHECK_BYTES: usize = 8;

/// Fills the last eight bytes of a fixed-size word with a check of the rest and of where it belongs.
pub fn sign(word: &mut [u8], salt: u64) {
    let (body, check) = word.split_at_mut(word.len() - CHECK_BYTES);
    check.copy_from_slice(&xxh3_64_with_seed(body, salt).to_le_bytes());
}

/// C17, for a word that could not be decoded. At every level a word starts with a stamp and the level that brought in its
/// form, and ends with its check.
fn meet_level_of(word: &[u8], salt: u64, pool: &Pool) {
    let level: Option<&Level> = word.get(STAMP_BYTES as usize).filter(|_| is_signed(word, salt));
    level.into_iter().for_each(|&level| pool.meet_level(level));
}

pub fn is_signed(word: &[u8], salt: u64) -> bool {
    word.split_last_chunk::<CHECK_BYTES>()
        .is_some_and(|(body, check)| xxh3_64_with_seed(body, salt).to_le_bytes() == *check)
}
