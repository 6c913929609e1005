use std::sync::LazyLock;

use crc::{CRC_16_XMODEM, Crc};
use memchr::memchr;

pub const SLOT_COUNT: u16 = 16_384;

static CRC16: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);
/// The sum of each byte when 0 to 3 zeros follow it. With these, the look-ups of four bytes do not wait for each other.
static SUMS: [[u16; 256]; 4] = {
    let (mut sums, mut at) = ([[0; 256]; 4], 0);
    while at < 4 * 256 {
        sums[at / 256][at % 256] = CRC16.checksum([at as u8, 0, 0, 0].split_at(1 + at / 256).0);
        at += 1;
    }
    sums
};

/// The Redis Cluster slot of a key. If the key has a non-empty `{tag}`, only the tag counts.
#[inline]
pub fn key_slot(key: &[u8]) -> u16 {
    const ONES: u32 = 0x0101_0101;
    let (mut sum, mut braces) = (0, 0);
    let mut add = |word: u32| {
        let others = word ^ (ONES * u32::from(b'{'));
        braces |= others.wrapping_sub(ONES) & !others;
        let bytes = (word ^ u32::from(sum) << 16).to_le_bytes();
        sum = (0..4).fold(0, |sum, at| sum ^ SUMS[at][usize::from(bytes[at])]);
    };
    // Leading zeros add nothing to the sum.
    let (odd, words) = key.as_rchunks();
    add(match key.first_chunk() {
        Some(&first) => (u64::from(u32::from_be_bytes(first)) >> (32 - 8 * odd.len())) as u32,
        None => odd.iter().fold(0, |word, &byte| word << 8 | u32::from(byte)),
    });
    words.iter().for_each(|&word| add(u32::from_be_bytes(word)));
    (if braces & ONES << 7 == 0 { sum } else { sum_of_tag(key).unwrap_or(sum) }) % SLOT_COUNT
}

/// The least number that, as a hash tag, puts a key in this slot.
pub fn tag_of(slot: u16) -> u32 {
    static TAGS: LazyLock<Vec<Option<u32>>> = LazyLock::new(|| {
        let mut tags = vec![None; SLOT_COUNT.into()];
        for tag in 0..110_000 {
            tags[usize::from(key_slot(itoa::Buffer::new().format(tag).as_bytes()))].get_or_insert(tag);
        }
        tags
    });
    TAGS[usize::from(slot)].expect("those numbers reach every slot")
}

#[inline(never)]
fn sum_of_tag(key: &[u8]) -> Option<u16> {
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty()).map(|tag| CRC16.checksum(tag))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_a_tag() {
        for slot in 0..super::SLOT_COUNT {
            assert_eq!(key_slot(super::tag_of(slot).to_string().as_bytes()), slot);
        }
    }

    #[test]
    fn slots_follow_the_first_tag() {
        assert_eq!(key_slot(b"123456789"), 0x31c3);
        assert_eq!(key_slot(b"trip:{42}:{driver}"), key_slot(b"42"));
        assert_eq!(key_slot(b"a{{b}}"), key_slot(b"{b"));
        assert_ne!(key_slot(b"a{}{b}"), key_slot(b"b"));
    }

    #[test]
    fn keys_of_every_length_are_summed_whole_and_a_tag_is_found_anywhere() {
        let bytes = Vec::from_iter((0..=255u8).rev().filter(|&byte| byte != b'{'));
        for key in (0..bytes.len()).map(|start| &bytes[start..]).chain([&[][..]]) {
            assert_eq!(key_slot(key), CRC16.checksum(key) % SLOT_COUNT);
            assert_eq!(key_slot(&[key, b"{a}"].concat()), key_slot(b"a"));
            assert_eq!(key_slot(&[b"{a}", key].concat()), key_slot(b"a"));
        }
    }
}
