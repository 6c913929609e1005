//! S48: when a stored value ends, and when it is next worth tidying. Every layer asks here.
//!
//! That is its record's deadline, unless it is a hash whose fields have deadlines too. Such a hash sums them up in its
//! own bytes, so no page need be read.
//!
//! ```text
//! next arrival: u32 | horizon: u64 | next deadline, or 0: u64 | last deadline, or 0: u64
//! ```

use bytes::Buf;

use crate::head::Head;
use crate::{Error, KeyBuffer, Map, Result};

/// The kind of a hash that is a collection.
pub const MAPPED_HASH: u8 = 6;
/// One whose key has no deadline, though all its fields do. Its record has the last of those.
pub const FADING_HASH: u8 = 7;
/// A hash has an entry in this map while it is loaded in parts. Its summary then speaks of fields that it lacks.
pub const UNFINISHED: Map = 2;

const SUMMARY_BYTES: usize = 28;
/// A hash that is in use ends its own fields within this time, which saves a write.
const GRACE_MS: u64 = 1000;

#[inline]
pub fn may_have_field_deadlines(kind: u8) -> bool {
    matches!(kind, MAPPED_HASH | FADING_HASH)
}

#[derive(Clone, Copy, Default)]
pub struct Summary {
    pub next_arrival: u32,
    /// Entries whose deadlines are not after this are of fields that are gone. Zero if there are none.
    pub horizon_ms: u64,
    /// The first after the horizon.
    pub next_ms: Option<u64>,
    /// Only if every field has one.
    pub last_ms: Option<u64>,
}

impl Summary {
    pub fn decode(mut stored: &[u8]) -> Result<Summary> {
        if stored.len() != SUMMARY_BYTES {
            return stored.is_empty().then(Summary::default).ok_or(Error::Damaged);
        }
        let (next_arrival, horizon_ms) = (stored.get_u32(), stored.get_u64());
        let [next_ms, last_ms] = [(); 2].map(|()| Some(stored.get_u64()).filter(|&ms| ms != 0));
        Ok(Summary { next_arrival, horizon_ms, next_ms, last_ms })
    }

    /// The start of a head will do.
    #[inline(never)]
    pub fn in_head(mut head: &[u8]) -> Result<Summary> {
        let head = Head::take_start(&mut head)?;
        Summary::decode(if head.counts[usize::from(UNFINISHED)] == 0 { head.meta } else { &[] })
    }

    pub fn encode(self) -> KeyBuffer {
        let times = [self.horizon_ms, self.next_ms.unwrap_or(0), self.last_ms.unwrap_or(0)];
        self.next_arrival
            .to_be_bytes()
            .into_iter()
            .chain(times.into_iter().flat_map(u64::to_be_bytes))
            .collect()
    }

    /// The kind and deadline of its record, if its key has this deadline.
    pub fn record(self, own_deadline_ms: Option<u64>) -> (u8, Option<u64>) {
        match (own_deadline_ms, self.last_ms) {
            (None, Some(_)) => (FADING_HASH, self.last_ms),
            _ => (MAPPED_HASH, own_deadline_ms),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lifetime {
    /// From then on the key is absent.
    pub end_ms: Option<u64>,
    /// S49: from then on it has room to give back.
    pub untidy_ms: Option<u64>,
}

impl Lifetime {
    /// A value that is damaged lasts until its record's deadline.
    #[inline]
    pub fn of(kind: u8, deadline_ms: Option<u64>, value: &[u8]) -> Lifetime {
        Lifetime::by_start(kind, deadline_ms, value)
            .unwrap_or(Lifetime { end_ms: deadline_ms, untidy_ms: None })
    }

    /// `None` if it takes more of the value to tell.
    #[inline]
    pub fn by_start(kind: u8, deadline_ms: Option<u64>, start: &[u8]) -> Option<Lifetime> {
        if !may_have_field_deadlines(kind) {
            return Some(Lifetime { end_ms: deadline_ms, untidy_ms: None });
        }
        let Summary { horizon_ms, next_ms, last_ms, .. } = Summary::in_head(start).ok()?;
        let untidy_ms =
            if horizon_ms == 0 { next_ms.map(|ms| ms.saturating_add(GRACE_MS)) } else { Some(horizon_ms) };
        Some(Lifetime { end_ms: deadline_ms.into_iter().chain(last_ms).min(), untidy_ms })
    }

    /// Whether its record's deadline is its end, whatever its value.
    pub fn ends_with_record(kind: u8, deadline_ms: Option<u64>) -> bool {
        kind != MAPPED_HASH || deadline_ms.is_none()
    }

    /// When it next needs attention that no client may give it; `u64::MAX` for never.
    #[inline]
    pub fn due_ms(self) -> u64 {
        self.end_ms.unwrap_or(u64::MAX).min(self.untidy_ms.unwrap_or(u64::MAX))
    }
}

/// What deadlines have taken from a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    Key,
    SomeFields,
    /// And with them the key, before any deadline of its own.
    LastFields,
    FieldsThenKey,
}

impl Expiry {
    /// For a value whose [end](Lifetime::end_ms) has passed.
    pub fn of_ended(kind: u8, deadline_ms: Option<u64>, value: &[u8]) -> Expiry {
        let summary = may_have_field_deadlines(kind).then(|| Summary::in_head(value).ok()).flatten();
        let own_ms = deadline_ms.filter(|_| kind != FADING_HASH).unwrap_or(u64::MAX);
        match summary.unwrap_or_default() {
            Summary { last_ms: Some(ms), .. } if ms < own_ms => Expiry::LastFields,
            Summary { next_ms: Some(ms), .. } if ms < own_ms => Expiry::FieldsThenKey,
            _ => Expiry::Key,
        }
    }
}
