//! The ids of a stream's entries.

use std::fmt;

use tenure_collections::Error;
use tenure_resp::Reply;

use crate::collection::exactly;
use crate::failure::{Failure, Outcome};

pub(super) const BAD_ID: Failure = Failure::Other("Invalid stream ID specified as stream command argument");

/// Milliseconds in the upper half, and a sequence number in the lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(pub(super) u128);

impl Id {
    pub(super) const ZERO: Id = Id(0);
    pub(super) const MAX: Id = Id(u128::MAX);

    pub(super) fn new(ms: u64, sequence: u64) -> Id {
        Id(u128::from(ms) << 64 | u128::from(sequence))
    }

    /// `ms-sequence`, or `ms` for the first of that millisecond.
    pub fn from_text(text: &[u8]) -> Option<Id> {
        Id::parse_or(text, 0).ok()
    }

    pub(super) fn parse(text: &[u8]) -> Outcome<Id> {
        Id::parse_or(text, 0)
    }

    fn parse_or(text: &[u8], sequence: u64) -> Outcome<Id> {
        let mut parts = text.splitn(2, |&byte| byte == b'-').map(number);
        Ok(Id::new(parts.next().ok_or(BAD_ID)??, parts.next().unwrap_or(Ok(sequence))?))
    }

    /// Also `-` and `+`.
    pub(super) fn parse_loosely(text: &[u8], sequence: u64) -> Outcome<Id> {
        match text {
            b"-" => Ok(Id::ZERO),
            b"+" => Ok(Id::MAX),
            _ => Id::parse_or(text, sequence),
        }
    }

    /// The first id in a range. After `(`, the one that is named is left out.
    pub(super) fn parse_first(text: &[u8]) -> Outcome<Id> {
        let [b'(', open @ ..] = text else { return Id::parse_loosely(text, 0) };
        Id::parse(open)?.next().ok_or(Failure::Other("invalid start ID for the interval"))
    }

    pub(super) fn parse_last(text: &[u8]) -> Outcome<Id> {
        let [b'(', open @ ..] = text else { return Id::parse_loosely(text, u64::MAX) };
        Id::parse_or(open, u64::MAX)?
            .0
            .checked_sub(1)
            .map(Id)
            .ok_or(Failure::Other("invalid end ID for the interval"))
    }

    pub(super) fn ms(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub(super) fn next(self) -> Option<Id> {
        self.0.checked_add(1).map(Id)
    }

    pub(super) fn bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    /// From the end of a key.
    pub(super) fn ending(key: &[u8]) -> Result<Id, Error> {
        Ok(Id(u128::from_be_bytes(exactly(&key[key.len().saturating_sub(16)..])?)))
    }

    pub(super) fn reply(self, reply: &mut Reply<'_>) {
        reply.bulk(self.to_string());
    }
}

pub(super) fn number(text: &[u8]) -> Outcome<u64> {
    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).ok_or(BAD_ID)
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.ms(), self.0 as u64)
    }
}
