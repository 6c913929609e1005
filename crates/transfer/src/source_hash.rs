//! A hash as a source gave it. It becomes a record once its fields' deadlines can be put in the cluster's time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter;

use anyhow::Result;
use bytes::Bytes;
use tenure_commands::{Field, Unparsed, encode_hash};

use crate::deadlines::Lag;
use crate::parts::Sheaves;
use crate::record::Record;

/// Any one that still has its deadline can tell the source's time.
const LATEST_FIELDS: usize = 64;

/// In the place of a deadline, for a field that went before that was read.
pub(crate) const GONE: u64 = u64::MAX;

/// A deadline of 0 means none.
pub(crate) struct SourceHash {
    pub key: Bytes,
    pub deadline_ms: u64,
    /// To `HGETALL`.
    reply: Bytes,
    /// Eight bytes for each field, little-endian, or none if the source knows no such deadlines.
    pub field_deadlines: Bytes,
}

impl SourceHash {
    /// `None` unless the reply is names and values in turn.
    pub fn new(key: Bytes, deadline_ms: u64, reply: Bytes) -> Option<SourceHash> {
        let words =
            Unparsed(&reply).items()?.try_fold(0_usize, |words, item| item.bytes().map(|_| words + 1))?;
        (words % 2 == 0).then(|| SourceHash { key, deadline_ms, reply, field_deadlines: Bytes::new() })
    }

    /// Names, values and deadlines.
    pub fn fields(&self) -> impl Iterator<Item = (&[u8], &[u8], u64)> {
        let deadlines = self.field_deadlines.as_chunks().0.iter().map(|&ms| u64::from_le_bytes(ms));
        let pairs = Unparsed(&self.reply).pairs().into_iter().flatten();
        let fields = pairs.zip(deadlines.chain(iter::repeat(0))).filter(|&(_, ms)| ms != GONE);
        fields.map_while(|((name, value), ms)| Some((name.bytes()?, value.bytes()?, ms)))
    }

    /// The deadlines and names of the few that expire last.
    pub fn latest_fields(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut latest = BinaryHeap::new();
        for (name, _, ms) in self.fields().filter(|&(.., ms)| ms != 0) {
            latest.push(Reverse((ms, name)));
            if latest.len() > LATEST_FIELDS {
                latest.pop();
            }
        }
        latest.into_iter().map(|Reverse(field)| field)
    }

    pub fn encode(&self, lag: Lag) -> Result<Option<Record>> {
        let deadline = |ms: u64| Some(lag.translate(ms)).filter(|&ms| ms != 0);
        let fields =
            self.fields().map(|(name, value, ms)| (name, Field { value, deadline_ms: deadline(ms) }));
        let encoded = Sheaves::gather(|emit| encode_hash(fields, deadline(self.deadline_ms), emit))?;
        let key = self.key.clone();
        Ok(encoded.map(|((kind, ms), value)| Record { key, kind, deadline_ms: ms.unwrap_or(0), value }))
    }
}
