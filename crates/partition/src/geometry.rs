//! Sizes that follow from the pool's layout, and the hash of keys.

use siphasher::sip::SipHasher13;
use tenure_pool::Layout;

/// The largest key and value that a pool takes. Only segments under 64 KiB lower them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub key_bytes: usize,
    pub value_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash {
    pub full: u64,
    /// The leading bits that the index files the key under; the rest are zero.
    pub filed: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Geometry {
    pub segment_bytes: usize,
    hasher: SipHasher13,
    filed_mask: u32,
}

impl Geometry {
    pub fn new(layout: &Layout) -> Geometry {
        Geometry {
            segment_bytes: layout.segment_bytes as usize,
            hasher: SipHasher13::new_with_key(&layout.hash_key),
            filed_mask: u32::MAX << (32 - layout.hash_bits),
        }
    }

    pub fn hash(&self, key: &[u8]) -> KeyHash {
        let full = self.hasher.hash(key);
        KeyHash { full, filed: (full >> 32) as u32 & self.filed_mask }
    }

    /// A value's fragments share a page, and a page must fit a segment.
    pub fn limits(&self) -> Limits {
        Limits {
            key_bytes: (self.segment_bytes / 16).min(4 << 10),
            value_bytes: (self.segment_bytes.pow(2) / 1024).min(4 << 20),
        }
    }

    /// The most value bytes in one record. The cleaner moves whole records, so this bounds what it wastes
    /// at the end of a segment.
    pub fn largest_fragment(&self) -> usize {
        (self.segment_bytes / 8).min(16 << 10)
    }

    /// Values up to this size are never split; larger ones are, to fill a log segment.
    pub fn largest_unsplit(&self) -> usize {
        self.largest_fragment() / 4
    }

    pub fn smallest_fragment(&self) -> usize {
        self.largest_fragment() / 16
    }
}
