//! The kinds of value. They are stored with it, so the numbers never change.

pub use tenure_collections::may_have_field_deadlines;
pub(crate) use tenure_collections::{FADING_HASH, MAPPED_HASH};

pub const STRING: u8 = 0;
pub const HASH: u8 = 1;
pub const SORTED_SET: u8 = 2;
pub const SET: u8 = 3;
pub const LIST: u8 = 4;
pub const STREAM: u8 = 5;

const NAMES: [&str; 6] = ["string", "hash", "zset", "set", "list", "stream"];

/// Whether a value of this kind is a collection's head.
pub fn is_collection(kind: u8) -> bool {
    kind > HASH && usize::from(type_of(kind)) < NAMES.len()
}

/// The type that clients see, as the first of the kinds in which it is stored.
pub fn type_of(kind: u8) -> u8 {
    if matches!(kind, MAPPED_HASH | FADING_HASH) { HASH } else { kind }
}

/// The name that `TYPE` and `SCAN ... TYPE` use.
pub fn kind_name(kind: u8) -> &'static str {
    NAMES.get(usize::from(type_of(kind))).unwrap_or(&"unknown")
}

/// The type with this name, in any case.
pub fn type_named(name: &[u8]) -> Option<u8> {
    NAMES.iter().position(|known| known.as_bytes().eq_ignore_ascii_case(name)).map(|kind| kind as u8)
}
