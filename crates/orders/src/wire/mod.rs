//! Messages as bytes, between nodes. Numbers are little-endian.
//!
//! ```text
//! message   length u32 | kind u8 | rest                    (length counts what follows it)
//! piece     length u32 | bytes
//! ```

#[cfg(test)]
mod tests;
mod to_front;
mod to_owner;
mod work;

use bytes::{Buf, BufMut, BytesMut, TryGetError};
use tenure_resp::Limits;
use tenure_verbs::Versions;

pub use self::to_front::{ToFront, decode_to_front, put_to_front, split_reply};
pub use self::to_owner::{
    Notice, Permit, ToOwner, Witness, decode_to_owner, put_get, put_notice, put_order, split_get,
};

/// Only a front of version 6 is asked [whose](ToFront::Whose) an order is. Version 7 adds [lines](crate::moving).
pub const SPOKEN: Versions = Versions { oldest: 5, newest: 7 };
/// S57: those of a client, with room for what a front adds: a database's prefix on each key, or a word of its own.
pub const REQUEST_LIMITS: Limits = Limits {
    request_bytes: Limits::DEFAULT.request_bytes + 32 * Limits::DEFAULT.arguments,
    arguments: Limits::DEFAULT.arguments + 8,
};
/// Room for the largest reply to a transaction.
const MAX_MESSAGE_BYTES: usize = 160 << 20;
/// A message this long is sent from where it is, and received into a buffer of its own.
const LONG_BYTES: usize = 1 << 20;
/// A message's length and kind.
const HEAD_BYTES: usize = 5;
/// The reader makes its buffer larger when less than this is free.
pub const ROOM_TO_READ_BYTES: usize = 8 << 10;

#[derive(Debug, thiserror::Error)]
#[error("it sent a malformed message")]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Malformed {
        Malformed
    }
}

/// `body` returns the kind. `rest_bytes` more will follow it.
#[inline(always)]
pub(crate) fn put_message(output: &mut BytesMut, rest_bytes: usize, body: impl FnOnce(&mut BytesMut) -> u8) {
    let start = output.len();
    output.extend_from_slice(&[0; HEAD_BYTES]);
    output[start + 4] = body(output);
    let length = (output.len() + rest_bytes - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

#[inline(always)]
fn split_message(input: &[u8], kind: u8, most_bytes: usize) -> Option<(&[u8], &[u8])> {
    let length = peek(input).filter(|head| head.kind == kind)?.bytes.checked_sub(1)?;
    input[HEAD_BYTES..].split_at_checked(length).filter(|_| length <= most_bytes)
}

#[inline]
fn put_words<const WORDS: usize>(output: &mut BytesMut, words: [u64; WORDS]) {
    output.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
}

/// The message at the front of `input`, once it has begun to arrive.
#[derive(Clone, Copy)]
pub struct Head {
    pub bytes: usize,
    kind: u8,
}

impl Head {
    #[inline]
    pub fn is_order(self) -> bool {
        self.kind < to_owner::REPLACED
    }

    #[inline]
    pub fn is_call(self) -> bool {
        self.kind == work::CALL
    }

    /// Of an answer: what follows its kind and id.
    #[inline]
    pub fn reply_bytes(self) -> usize {
        self.bytes.saturating_sub(5)
    }
}

#[inline]
pub fn peek(mut input: &[u8]) -> Option<Head> {
    Some(Head { bytes: input.try_get_u32_le().ok()? as usize, kind: input.try_get_u8().ok()? })
}

/// Takes the next message off the front of `input`, if it is whole.
#[inline]
pub(crate) fn take_body(input: &mut BytesMut) -> Result<Option<BytesMut>, Malformed> {
    let Ok(length) = (&input[..]).try_get_u32_le().map(|length| length as usize) else { return Ok(None) };
    if length > MAX_MESSAGE_BYTES {
        return Err(Malformed);
    }
    if input.len() < 4 + length {
        if length >= LONG_BYTES {
            input.reserve(4 + length + ROOM_TO_READ_BYTES - input.len());
        }
        return Ok(None);
    }
    let body = take_piece(input)?;
    if length >= LONG_BYTES {
        *input = BytesMut::from(&input[..]);
    }
    Ok(Some(body))
}

pub(crate) fn put_piece(output: &mut BytesMut, piece: &[u8]) {
    output.put_u32_le(piece.len() as u32);
    output.put_slice(piece);
}

pub(crate) fn take_piece(input: &mut BytesMut) -> Result<BytesMut, Malformed> {
    let length = input.try_get_u32_le()? as usize;
    if length <= input.len() { Ok(input.split_to(length)) } else { Err(Malformed) }
}
