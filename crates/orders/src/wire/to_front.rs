//! What an owner sends.
//!
//! ```text
//! answer    id u32 | for REPLY and REFUSED, the encoded reply
//! doubt     id u32 | 1 if it is quick, or nothing
//! others    their fields, in order, with a flag as u8
//! ```

use bytes::{Buf, BytesMut};
use tenure_host::Instant;

use super::{LONG_BYTES, Malformed, put_message, put_words, split_message};
use crate::news::News;
use crate::{Answer, Strip};

const BRIEF_REPLY_BYTES: usize = 16 << 10;

const STATE: u8 = 96;
const DOUBT: u8 = 97;
const NEWS: u8 = 98;
const WHOSE: u8 = 99;
const REPLY: u8 = 128;
const REFUSED: u8 = 129;
const RETURNED: u8 = 130;
const UNKNOWN: u8 = 131;
const OVERTAKEN: u8 = 132;

pub enum ToFront {
    /// Answers come in any order.
    Answer { id: u32, answer: Answer },
    /// To a brief read. It is received as an answer.
    Reply { id: u32, reply: Strip },
    /// Begins each batch. By itself it says that the owner runs, though it has no answer ready.
    State { clock: Instant, arrivals: u64 },
    /// Asks whether this write's client is still there (S22). Unless `is_quick`, the front first checks its clock (S280).
    Doubt { id: u32, is_quick: bool },
    /// Asks who sent this order, ahead of its answer (S220).
    Whose { id: u32 },
    /// Ahead of any answer that was given later.
    News(Box<News>),
}

/// The id and the reply of the answer at the front of `input`, if it is whole, short and no error, and what follows it.
#[inline(always)]
pub fn split_reply(input: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let (body, rest) = split_message(input, REPLY, BRIEF_REPLY_BYTES)?;
    let (id, reply) = body.split_first_chunk().filter(|(_, reply)| !reply.starts_with(b"-"))?;
    Some((u32::from_le_bytes(*id), reply, rest))
}

/// Returns the rest of the message, which is a reply that is too long to copy, or nothing.
#[must_use]
#[inline]
pub fn put_to_front<'a>(output: &mut BytesMut, message: &'a ToFront) -> &'a [u8] {
    let (kind, id, reply) = match message {
        ToFront::State { clock, arrivals } => {
            put_message(output, 0, |output| {
                put_words(output, [clock.0, *arrivals]);
                STATE
            });
            return &[];
        }
        ToFront::News(news) => {
            put_message(output, 0, |output| {
                news.put(output);
                NEWS
            });
            return &[];
        }
        ToFront::Reply { id, reply } => (REPLY, id, &reply[..]),
        ToFront::Doubt { id, is_quick } => (DOUBT, id, if *is_quick { &[1][..] } else { &[] }),
        ToFront::Whose { id } => (WHOSE, id, &[][..]),
        ToFront::Answer { id, answer } => match answer {
            Answer::Reply(reply) => (REPLY, id, &reply[..]),
            Answer::Refused(reply) => (REFUSED, id, &reply[..]),
            Answer::Returned => (RETURNED, id, &[][..]),
            Answer::Overtaken => (OVERTAKEN, id, &[][..]),
            Answer::Unknown => (UNKNOWN, id, &[][..]),
        },
    };
    let (copied, rest) = reply.split_at(if reply.len() < LONG_BYTES { reply.len() } else { 0 });
    put_message(output, rest.len(), |output| {
        output.extend_from_slice(&id.to_le_bytes());
        output.extend_from_slice(copied);
        kind
    });
    rest
}

#[inline]
pub fn decode_to_front(mut body: BytesMut) -> Result<ToFront, Malformed> {
    let kind = body.try_get_u8()?;
    if kind == STATE {
        return Ok(ToFront::State {
            clock: Instant(body.try_get_u64_le()?),
            arrivals: body.try_get_u64_le()?,
        });
    } else if kind == NEWS {
        return News::take(body).map(|news| ToFront::News(Box::new(news)));
    }
    let id = body.try_get_u32_le()?;
    let answer = match kind {
        DOUBT => return Ok(ToFront::Doubt { id, is_quick: !body.is_empty() }),
        WHOSE => return Ok(ToFront::Whose { id }),
        REPLY => Answer::Reply(body.freeze()),
        REFUSED => Answer::Refused(body.freeze()),
        RETURNED => Answer::Returned,
        OVERTAKEN => Answer::Overtaken,
        UNKNOWN => Answer::Unknown,
        _ => return Err(Malformed),
    };
    Ok(ToFront::Answer { id, answer })
}
