use crc::{CRC_16_XMODEM, Crc};
use memchr::memchr;

pub const SLOT_COUNT: u16 = 16_384;

static CRC16: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);

/// The Redis Cluster slot of a key. If the key has a non-empty `{tag}`, only the tag counts.
pub fn key_slot(key: &[u8]) -> u16 {
    let mut digest = CRC16.digest();
    for &byte in key {
        if byte == b'{' {
            return CRC16.checksum(hash_tag(key).unwrap_or(key)) % SLOT_COUNT;
        }
        digest.update(&[byte]);
    }
    digest.finalize() % SLOT_COUNT
}

fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
}

#[cfg(test)]
mod tests {
    use super::key_slot;

    #[test]
    fn slots_follow_the_first_tag() {
        assert_eq!(key_slot(b"123456789"), 0x31c3);
        assert_eq!(key_slot(b"trip:{42}:{driver}"), key_slot(b"42"));
        assert_eq!(key_slot(b"a{{b}}"), key_slot(b"{b"));
        assert_ne!(key_slot(b"a{}{b}"), key_slot(b"b"));
    }
}
