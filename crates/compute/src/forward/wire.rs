//! Messages as bytes, between nodes. Numbers are little-endian.
//!
//! ```text
//! message   length u32 | kind u8 | rest                    (length counts what follows it)
//! order     id u32 | generation u32 | slot u16 | session u64 | permit | RESP3? u8 | work
//! permit    arrivals u64 | witness? u8 | if so: seen at u64 | young until u64
//! work      CALL, VERSIONS: a RESP request
//!           QUESTION:       known? u8 | version u128 | a RESP request
//!           TRANSACTION:    watches u32 | (version u128 | piece)* | step*
//!           step:           0 | piece with a reply, or 1 | piece with a RESP request, or 2 for TIME, or EVAL | as below
//!           EVAL:           piece with a RESP request | found? u8 | piece with the script or the error
//!           SCAN:           from hash u32 | count u32 | filtered? u8 | kind u8
//! piece     length u32 | bytes
//! answer    id u32 | for REPLY and REFUSED, the encoded reply
//! REPLACED  plan version u64
//! OPENING   worker u128 | number u64
//! ARRIVALS  count u64
//! TAKEN     bytes u64
//! AGAIN     id u32
//! RESTART   nothing
//! WORKING   clock u64
//! ```

use std::sync::Arc;

use bytes::{Buf, BufMut, BytesMut, TryGetError};
use tenure_commands::{Call, ServerCommand};
use tenure_host::Instant;
use tenure_resp::{Parser, Protocol, SLOT_COUNT};
use tenure_scripts::{Eval, Source};

use crate::channel::fence::{Permit, Witness};
use crate::channel::message::{Message, Order};
use crate::work::{Answer, Listing, Question, Step, Transaction, Work};

/// Nodes with different versions refuse each other.
pub const VERSION: u32 = 3;
/// Room for the largest reply to a transaction.
const MAX_MESSAGE_BYTES: usize = 160 << 20;
/// A message this long is sent from where it is, and received into a buffer of its own.
const LONG_BYTES: usize = 1 << 20;
/// The reader makes its buffer larger when less than this is free.
pub const ROOM_TO_READ_BYTES: usize = 8 << 10;

const CALL: u8 = 0;
const QUESTION: u8 = 1;
const VERSIONS: u8 = 2;
const TRANSACTION: u8 = 3;
const SCAN: u8 = 4;
const COUNT: u8 = 5;
const SNAPSHOT: u8 = 6;
const EVAL: u8 = 7;
const MAP_LIFE: u8 = 8;
const REPLACED: u8 = 64;
const OPENING: u8 = 65;
const ARRIVALS: u8 = 66;
const TAKEN: u8 = 67;
const AGAIN: u8 = 68;
const RESTART: u8 = 69;
const WORKING: u8 = 70;
const REPLY: u8 = 128;
const REFUSED: u8 = 129;
const RETURNED: u8 = 130;
const UNKNOWN: u8 = 131;

#[derive(Debug, thiserror::Error)]
#[error("it sent a malformed message")]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Malformed {
        Malformed
    }
}

/// Returns the rest of the message, which is a reply that is too long to copy, or nothing.
#[must_use]
pub fn encode<'a>(message: &'a Message, output: &mut BytesMut) -> &'a [u8] {
    let (start, mut rest) = (output.len(), &[][..]);
    output.put_bytes(0, 5);
    let kind = match message {
        Message::Order(order) => {
            output.put_u32_le(order.id);
            output.put_u32_le(order.generation);
            output.put_u16_le(order.slot);
            output.put_u64_le(order.session);
            output.put_u64_le(order.permit.as_ref().map_or(0, |permit| permit.arrivals));
            let witness = order.permit.as_ref().and_then(|permit| permit.witness);
            output.put_u8(witness.is_some().into());
            if let Some(Witness { seen_at, young_until }) = witness {
                output.put_u64_le(seen_at.0);
                output.put_u64_le(young_until.0);
            }
            output.put_u8(u8::from(order.protocol == Protocol::Resp3));
            encode_work(&order.work, output)
        }
        Message::Replaced { plan_version } => {
            output.put_u64_le(*plan_version);
            REPLACED
        }
        Message::Opening { worker, number } => {
            output.put_u128_le(*worker);
            output.put_u64_le(*number);
            OPENING
        }
        Message::Arrivals(count) => {
            output.put_u64_le(*count);
            ARRIVALS
        }
        Message::Taken(bytes) => {
            output.put_u64_le(*bytes);
            TAKEN
        }
        Message::Again { id } => {
            output.put_u32_le(*id);
            AGAIN
        }
        Message::Restart => RESTART,
        Message::Working(clock) => {
            output.put_u64_le(clock.0);
            WORKING
        }
        Message::Answer { id, answer } => {
            let (kind, reply) = match answer {
                Answer::Reply(reply) => (REPLY, &reply[..]),
                Answer::Refused(reply) => (REFUSED, &reply[..]),
                Answer::Returned => (RETURNED, &[][..]),
                Answer::Unknown => (UNKNOWN, &[][..]),
            };
            output.put_u32_le(*id);
            if reply.len() < LONG_BYTES {
                output.put_slice(reply)
            } else {
                rest = reply
            }
            kind
        }
    };
    let length = (output.len() + rest.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
    output[start + 4] = kind;
    rest
}

fn encode_work(work: &Work, output: &mut BytesMut) -> u8 {
    let put_piece = |output: &mut BytesMut, piece: &[u8]| {
        output.put_u32_le(piece.len() as u32);
        output.put_slice(piece);
    };
    let put_eval = |output: &mut BytesMut, eval: &Eval| {
        put_piece(output, eval.call.request().frame());
        output.put_u8(eval.source.is_ok().into());
        put_piece(output, eval.source.as_ref().map_or_else(String::as_bytes, |source| source.text()));
    };
    match work {
        Work::Eval(eval) => {
            put_eval(output, eval);
            EVAL
        }
        Work::Call(call) => {
            output.put_slice(call.request().frame());
            CALL
        }
        Work::Versions(watch) => {
            output.put_slice(watch.request().frame());
            VERSIONS
        }
        Work::Question(question) => {
            output.put_u8(u8::from(question.known.is_some()));
            output.put_u128_le(question.known.unwrap_or_default());
            output.put_slice(question.get.request().frame());
            QUESTION
        }
        Work::Transaction(transaction) => {
            output.put_u32_le(transaction.watched.len() as u32);
            for (key, version) in &transaction.watched {
                output.put_u128_le(*version);
                put_piece(output, key);
            }
            for step in &transaction.steps {
                output.put_u8(match step {
                    Step::Answered(_) => 0,
                    Step::Call(_) => 1,
                    Step::Time => 2,
                    Step::Eval(_) => EVAL,
                });
                match step {
                    Step::Call(call) => put_piece(output, call.request().frame()),
                    Step::Eval(eval) => put_eval(output, eval),
                    Step::Answered(reply) => put_piece(output, reply),
                    Step::Time => {}
                }
            }
            TRANSACTION
        }
        Work::Listing(Listing::Scan { from_hash, count, kind }) => {
            output.put_u32_le(*from_hash);
            output.put_u32_le(*count);
            output.put_slice(&[u8::from(kind.is_some()), kind.unwrap_or_default()]);
            SCAN
        }
        Work::Listing(Listing::Snapshot { id, from_hash, count }) => {
            output.put_u64_le(*id);
            output.put_u32_le(*from_hash);
            output.put_u32_le(*count);
            SNAPSHOT
        }
        Work::Listing(Listing::Count) => COUNT,
        Work::Listing(Listing::MapLife) => MAP_LIFE,
    }
}

/// The message at the front of `input`, once it has begun to arrive.
#[derive(Clone, Copy)]
pub struct Head {
    pub bytes: usize,
    pub is_order: bool,
}

impl Head {
    /// With the length itself.
    pub fn whole_bytes(self) -> usize {
        4 + self.bytes
    }

    /// Of an answer: what follows its kind and id.
    #[inline]
    pub fn reply_bytes(self) -> usize {
        if self.is_order { 0 } else { self.bytes.saturating_sub(5) }
    }
}

#[inline]
pub fn peek(mut input: &[u8]) -> Option<Head> {
    Some(Head { bytes: input.try_get_u32_le().ok()? as usize, is_order: input.try_get_u8().ok()? < REPLACED })
}

/// Takes the next whole message off the front of `input`.
pub fn decode(input: &mut BytesMut) -> Result<Option<Message>, Malformed> {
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
    let mut body = take_piece(input)?;
    if length >= LONG_BYTES {
        *input = BytesMut::from(&input[..]);
    }
    let kind = body.try_get_u8()?;
    match kind {
        REPLACED => return Ok(Some(Message::Replaced { plan_version: body.try_get_u64_le()? })),
        OPENING => {
            return Ok(Some(Message::Opening {
                worker: body.try_get_u128_le()?,
                number: body.try_get_u64_le()?,
            }));
        }
        ARRIVALS => return Ok(Some(Message::Arrivals(body.try_get_u64_le()?))),
        TAKEN => return Ok(Some(Message::Taken(body.try_get_u64_le()?))),
        AGAIN => return Ok(Some(Message::Again { id: body.try_get_u32_le()? })),
        RESTART => return Ok(Some(Message::Restart)),
        WORKING => return Ok(Some(Message::Working(Instant(body.try_get_u64_le()?)))),
        _ => {}
    }
    let id = body.try_get_u32_le()?;
    let answer = match kind {
        REPLY => Answer::Reply(body.freeze()),
        REFUSED => Answer::Refused(body.freeze()),
        RETURNED => Answer::Returned,
        UNKNOWN => Answer::Unknown,
        _ => {
            let generation = body.try_get_u32_le()?;
            let slot = Some(body.try_get_u16_le()?).filter(|&slot| slot < SLOT_COUNT).ok_or(Malformed)?;
            let session = body.try_get_u64_le()?;
            let arrivals = body.try_get_u64_le()?;
            let witness = match body.try_get_u8()? {
                0 => None,
                _ => Some(Witness {
                    seen_at: Instant(body.try_get_u64_le()?),
                    young_until: Instant(body.try_get_u64_le()?),
                }),
            };
            let permit = Some(Permit { caller: None, arrivals, witness });
            let protocol = if body.try_get_u8()? == 0 { Protocol::Resp2 } else { Protocol::Resp3 };
            let work = decode_work(kind, body)?;
            return Ok(Some(Message::Order(Order { id, generation, slot, session, protocol, work, permit })));
        }
    };
    Ok(Some(Message::Answer { id, answer }))
}

fn decode_work(kind: u8, mut body: BytesMut) -> Result<Work, Malformed> {
    let work = match kind {
        CALL => Work::Call(decode_call(body, None)?),
        EVAL => Work::Eval(take_eval(&mut body)?),
        VERSIONS => Work::Versions(Box::new(decode_call(body, Some(ServerCommand::Watch))?)),
        QUESTION => {
            let known = (body.try_get_u8()? != 0).then_some(body.try_get_u128_le()?);
            let get = Some(decode_call(body, None)?).filter(Question::can_ask).ok_or(Malformed)?;
            Work::Question(Box::new(Question { get, known }))
        }
        TRANSACTION => {
            let (mut watched, mut steps) = (Vec::new(), Vec::new());
            for _ in 0..body.try_get_u32_le()? {
                let version = body.try_get_u128_le()?;
                watched.push((take_piece(&mut body)?.freeze(), version));
            }
            while let Ok(kind) = body.try_get_u8() {
                steps.push(match kind {
                    0 => Step::Answered(take_piece(&mut body)?.freeze()),
                    2 => Step::Time,
                    EVAL => Step::Eval(take_eval(&mut body)?),
                    _ => Step::Call(decode_call(take_piece(&mut body)?, None)?),
                });
            }
            Work::Transaction(Arc::new(Transaction::new(watched, steps)))
        }
        SCAN => {
            let (from_hash, count) = (body.try_get_u32_le()?, body.try_get_u32_le()?);
            let kind = (body.try_get_u8()? != 0).then_some(body.try_get_u8()?);
            return Ok(Work::Listing(Listing::Scan { from_hash, count, kind }));
        }
        SNAPSHOT => {
            let (id, from_hash, count) =
                (body.try_get_u64_le()?, body.try_get_u32_le()?, body.try_get_u32_le()?);
            return Ok(Work::Listing(Listing::Snapshot { id, from_hash, count }));
        }
        COUNT => return Ok(Work::Listing(Listing::Count)),
        MAP_LIFE => return Ok(Work::Listing(Listing::MapLife)),
        _ => return Err(Malformed),
    };
    if work.key_count() == 0 { Err(Malformed) } else { Ok(work) }
}

fn decode_call(mut frame: BytesMut, expected: Option<ServerCommand>) -> Result<Call, Malformed> {
    let request = Parser::default().parse(&mut frame).ok().flatten().ok_or(Malformed)?;
    Call::new(request).ok().filter(|call| call.server_command() == expected).ok_or(Malformed)
}

fn take_eval(input: &mut BytesMut) -> Result<Box<Eval>, Malformed> {
    let call = decode_call(take_piece(input)?, Some(ServerCommand::Eval))?;
    let (is_found, text) = (input.try_get_u8()? != 0, take_piece(input)?);
    let source =
        if is_found { Source::new(&text).map(Arc::new) } else { Err(String::from_utf8_lossy(&text).into()) };
    Ok(Box::new(Eval { call, source }))
}

fn take_piece(input: &mut BytesMut) -> Result<BytesMut, Malformed> {
    let length = input.try_get_u32_le()? as usize;
    if length <= input.len() { Ok(input.split_to(length)) } else { Err(Malformed) }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tenure_resp::Request;

    use super::*;

    fn samples() -> Vec<BytesMut> {
        let call = |words: &[&str]| Call::new(Request::from_arguments(words)).unwrap();
        let eval = |source| Box::new(Eval { call: call(&["EVALSHA", "5", "1", "k"]), source });
        let steps = vec![
            Step::Call(call(&["SET", "k", "v"])),
            Step::Eval(eval(Err("NOSCRIPT".into()))),
            Step::Time,
            Step::Answered(Bytes::from("+PONG\r\n")),
        ];
        let works = [
            Work::Eval(eval(Source::new(b"return 1").map(Arc::new))),
            Work::Call(call(&["MSET", "k", "v"])),
            Work::Question(Box::new(Question { get: call(&["GET", "k"]), known: Some(7) })),
            Work::Versions(Box::new(call(&["WATCH", "k"]))),
            Work::Transaction(Arc::new(Transaction::new(vec![(Bytes::from("k"), 9)], steps))),
            Work::Listing(Listing::Scan { from_hash: 1, count: 2, kind: Some(0) }),
            Work::Listing(Listing::Snapshot { id: 1, from_hash: 2, count: 3 }),
            Work::Listing(Listing::Count),
            Work::Listing(Listing::MapLife),
        ];
        let order = |work| {
            let witness = Some(Witness { seen_at: Instant(6), young_until: Instant(7) });
            let permit = Some(Permit { caller: None, arrivals: 5, witness });
            Order { id: 1, generation: 2, slot: 3, session: 4, protocol: Protocol::Resp3, work, permit }
        };
        let answers = [
            Answer::Reply("+OK\r\n".into()),
            Answer::Refused("-NO\r\n".into()),
            Answer::Returned,
            Answer::Unknown,
        ];
        let answers = answers.map(|answer| Message::Answer { id: 5, answer });
        works
            .map(order)
            .map(Message::Order)
            .iter()
            .chain(&answers)
            .chain(&[Message::Replaced { plan_version: 6 }, Message::Arrivals(7), Message::Taken(8)])
            .chain(&[Message::Opening { worker: 8, number: 9 }])
            .chain(&[Message::Again { id: 10 }, Message::Restart, Message::Working(Instant(11))])
            .map(encoded)
            .collect()
    }

    fn encoded(message: &Message) -> BytesMut {
        let mut bytes = BytesMut::new();
        let rest = encode(message, &mut bytes);
        bytes.extend_from_slice(rest);
        bytes
    }

    #[test]
    fn every_message_comes_back_the_same_and_only_when_whole() {
        for bytes in samples() {
            assert_eq!(encoded(&decode(&mut bytes.clone()).unwrap().unwrap()), bytes);
            for length in 0..bytes.len() {
                assert!(decode(&mut BytesMut::from(&bytes[..length])).unwrap().is_none());
            }
        }
    }

    #[test]
    fn a_long_reply_is_neither_copied_nor_moved_as_it_arrives() {
        let message = Message::Answer { id: 1, answer: Answer::Reply(vec![7; 3 * LONG_BYTES].into()) };
        let mut input = BytesMut::new();
        let rest = encode(&message, &mut input);
        assert!(rest.len() == 3 * LONG_BYTES && decode(&mut input).unwrap().is_none());
        let address = input.as_ptr();
        input.extend_from_slice(rest);
        assert_eq!(input.as_ptr(), address);
        assert!(encoded(&decode(&mut input).unwrap().unwrap()) == encoded(&message));
        assert_eq!(input.capacity(), 0);
    }

    #[test]
    fn a_damaged_order_is_refused_or_can_be_routed() {
        for bytes in samples() {
            for (position, value) in
                (0..bytes.len()).flat_map(|position| (0..=255).map(move |value| (position, value)))
            {
                let mut damaged = bytes.clone();
                damaged[position] = value;
                if let Ok(Some(Message::Order(order))) = decode(&mut damaged) {
                    assert!(order.slot < SLOT_COUNT);
                    assert!(matches!(order.work, Work::Listing(_)) || order.work.key_count() > 0);
                }
            }
        }
    }
}
