//! Sizes that follow from the pool's layout, and the hash of keys.

use siphasher::sip::SipHasher13;
use tenure_host::hooks;
use tenure_pool::Layout;

use crate::format::header::HEADER_BYTES;
use crate::format::place::UNIT;
use crate::format::record::MARKER_BYTES;

/// The largest key and value that a pool takes. Only segments under 32 KiB lower them.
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
    /// The key is in the namespace that no client can name.
    pub is_hidden: bool,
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

    /// S17: the same bytes differ in the leading bit, which every table keeps. So two keys that agree in hash and bytes
    /// are one key, and nothing that files keys by hash needs to know of namespaces.
    #[inline]
    pub fn hash(&self, key: &[u8], is_hidden: bool) -> KeyHash {
        let full = self.hasher.hash(key) ^ u64::from(is_hidden && !hooks::sabotaged("S17")) << 63;
        KeyHash { full, filed: (full >> 32) as u32 & self.filed_mask, is_hidden }
    }

    /// Such that a value's fragments fit one page.
    pub fn limits(&self) -> Limits {
        match self.segment_bytes {
            size if size < 32 << 10 => Limits { key_bytes: size / 16, value_bytes: size.pow(2) / 1024 },
            _ => Limits { key_bytes: 4 << 10, value_bytes: 4 << 20 },
        }
    }

    /// The most value bytes in one record. The cleaner moves whole records, so this bounds what it wastes
    /// at the end of a segment.
    pub fn largest_fragment(&self) -> usize {
        (self.segment_bytes / 8).min(16 << 10)
    }

    /// The value bytes in a full fragment that has a head of this length: eight such records fit a segment.
    pub fn full_fragment(&self, head_bytes: usize) -> usize {
        let record_bytes =
            self.largest_fragment() - (HEADER_BYTES + MARKER_BYTES).div_ceil(8).next_multiple_of(UNIT);
        record_bytes.saturating_sub(head_bytes).max(self.largest_fragment() * 3 / 4)
    }

    /// Values up to this size are never split; larger ones are, to fill a log segment.
    pub fn largest_unsplit(&self) -> usize {
        self.largest_fragment() / 4
    }

    pub fn smallest_fragment(&self) -> usize {
        self.largest_fragment() / 16
    }
}
