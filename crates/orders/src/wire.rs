//! Messages as bytes, between nodes. Numbers are little-endian.
//!
//! ```text
//! message   length u32 | kind u8 | rest                    (length counts what follows it)
//! order     id u32 | generation u32 | slot u16 | session u64 | RESP3? u8 | write? u8 | if so: sending | permit | work
//! sending   sender u64 | number u64 | first sent u64 | repeat? u8
//! permit    arrivals u64 | seen at u64 | young until u64
//! work      CALL, VERSIONS: a RESP request
//!           GET:            the key
//!           QUESTION:       known? u8 | version u128 | a RESP request
//!           TRANSACTION:    watches u32 | (version u128 | piece)* | step*
//!           step:           0 | piece with a reply, or 1 | piece with a RESP request, or 2 for TIME, or EVAL | as below
//!           EVAL:           piece with a RESP request | found? u8 | piece with the script or the error
//!           ESCORTED:       reads u32 | (piece with a RESP request)* | the write's work | its kind u8
//!           SCAN:           from hash u32 | count u32 | filtered? u8 | kind u8
//! piece     length u32 | bytes
//! answer    id u32 | for REPLY and REFUSED, the encoded reply
//! others    their fields, in order, with a flag as u8
//! ```

use std::sync::Arc;

use bytes::{Buf, BufMut, BytesMut, TryGetError};
use tenure_commands::{Access, Call, ServerCommand};
use tenure_host::Instant;
use tenure_resp::{Parser, Protocol, Request, SLOT_COUNT};
use tenure_scripts::{Eval, Source};
use tenure_verbs::Versions;

use crate::news::{Listening, News, WantedEvents};
use crate::{
    Answer, Escorted, Get, Layout, Listing, Order, Question, Sending, Step, Strip, Transaction, Work,
    key_from,
};

pub const SPOKEN: Versions = Versions { oldest: 4, newest: 4 };
/// Room for the largest reply to a transaction.
const MAX_MESSAGE_BYTES: usize = 160 << 20;
/// A message this long is sent from where it is, and received into a buffer of its own.
const LONG_BYTES: usize = 1 << 20;
const BRIEF_REPLY_BYTES: usize = 16 << 10;
/// A message's length and kind.
const HEAD_BYTES: usize = 5;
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
const FEED: u8 = 24;
const LISTENING: u8 = 9;
const GET: u8 = 10;
const ESCORTED: u8 = 32;
const REPLACED: u8 = 64;
const OPENING: u8 = 65;
const TAKEN: u8 = 66;
const WORD: u8 = 67;
const EVENTS: u8 = 68;
const STATE: u8 = 96;
const DOUBT: u8 = 97;
const NEWS: u8 = 98;
const REPLY: u8 = 128;
const REFUSED: u8 = 129;
const RETURNED: u8 = 130;
const UNKNOWN: u8 = 131;
const OVERTAKEN: u8 = 132;

/// What a front says of a write as it leaves. Its times are by the owner's clock.
#[derive(Clone, Copy, Default)]
pub struct Permit {
    /// The owner's count of partitions that have arrived, as the front last heard it. With zero, the write never runs.
    pub arrivals: u64,
    /// Its client had not given up by then...
    pub seen_at: Instant,
    /// ...and cannot time out before this.
    pub young_until: Instant,
}

/// From a front, beside its orders.
pub enum Notice {
    /// Its first message. A front numbers its channels as it dials, and `sender` is that of this one's writes.
    Opening { front: u128, number: u64, sender: u64 },
    /// This many more bytes of long answers have been taken, and no write with a lower number will be sent again.
    Taken { bytes: u64, answered_below: u64 },
    /// Answers the oldest [`ToFront::Doubt`] that has no answer yet.
    Word { is_wanted: bool },
    /// The front's routes count the owner's node dead.
    Replaced { plan_version: u64 },
    /// The front has subscribers that events may be for (S38).
    Events(WantedEvents),
}

pub enum ToOwner {
    /// The id names it until it is answered. A write has a permit.
    Order {
        id: u32,
        order: Order,
        permit: Option<Permit>,
    },
    Notice(Notice),
}

pub enum ToFront {
    /// Answers come in any order.
    Answer { id: u32, answer: Answer },
    /// To a brief read. It is received as an answer.
    Reply { id: u32, reply: Strip },
    /// Begins each batch. By itself it says that the owner runs, though it has no answer ready.
    State { clock: Instant, arrivals: u64 },
    /// Asks whether this write's client is still there (S22).
    Doubt { id: u32 },
    /// Ahead of any answer that was given later.
    News(Box<News>),
}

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
fn put_message(output: &mut BytesMut, rest_bytes: usize, body: impl FnOnce(&mut BytesMut) -> u8) {
    let start = output.len();
    output.extend_from_slice(&[0; HEAD_BYTES]);
    output[start + 4] = body(output);
    let length = (output.len() + rest_bytes - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// What every order begins with.
struct Label {
    id: u32,
    generation: u32,
    slot: u16,
    session: u64,
    protocol: Protocol,
    writes: bool,
}

impl Label {
    const BYTES: usize = 20;

    #[inline(always)]
    fn encode(&self) -> [u8; Label::BYTES] {
        let mut bytes = [0; Label::BYTES];
        let mut room = &mut bytes[..];
        room.put_u32_le(self.id);
        room.put_u32_le(self.generation);
        room.put_u16_le(self.slot);
        room.put_u64_le(self.session);
        room.put_slice(&[(self.protocol == Protocol::Resp3).into(), self.writes.into()]);
        bytes
    }

    #[inline(always)]
    fn decode(body: &[u8]) -> Option<Label> {
        let mut bytes = &body.first_chunk::<{ Label::BYTES }>()?[..];
        Some(Label {
            id: bytes.get_u32_le(),
            generation: bytes.get_u32_le(),
            slot: Some(bytes.get_u16_le()).filter(|&slot| slot < SLOT_COUNT)?,
            session: bytes.get_u64_le(),
            protocol: if bytes.get_u8() == 0 { Protocol::Resp2 } else { Protocol::Resp3 },
            writes: bytes.get_u8() != 0,
        })
    }
}

#[inline]
pub fn put_get<R>(output: &mut BytesMut, id: u32, get: &Get<R>) {
    let Get { generation, slot, session, protocol, .. } = *get;
    put_message(output, 0, |output| {
        output.extend_from_slice(&Label { id, generation, slot, session, protocol, writes: false }.encode());
        output.extend_from_slice(&get.key);
        GET
    });
}

/// S28: the brief read at the front of `input`, if a whole one is there, and what follows it. `reader` is given its id.
#[inline(always)]
pub fn split_get<R>(input: &[u8], layout: Layout, reader: impl FnOnce(u32) -> R) -> Option<(Get<R>, &[u8])> {
    let (body, rest) = split_message(input, GET, Label::BYTES + usize::from(u8::MAX))?;
    let Label { id, generation, slot, session, protocol, writes: false } = Label::decode(body)? else {
        return None;
    };
    let (key, partition) =
        (key_from(&input[HEAD_BYTES + Label::BYTES..], body.len() - Label::BYTES), layout.partition_of(slot));
    Some((Get { key, session, generation, slot, partition, protocol, reply: None, reader: reader(id) }, rest))
}

/// The id and the reply of the answer at the front of `input`, if it is whole, short and no error, and what follows it.
#[inline(always)]
pub fn split_reply(input: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let (body, rest) = split_message(input, REPLY, BRIEF_REPLY_BYTES)?;
    let (id, reply) = body.split_first_chunk().filter(|(_, reply)| !reply.starts_with(b"-"))?;
    Some((u32::from_le_bytes(*id), reply, rest))
}

#[inline(always)]
fn split_message(input: &[u8], kind: u8, most_bytes: usize) -> Option<(&[u8], &[u8])> {
    let length = peek(input).filter(|head| head.kind == kind)?.bytes.checked_sub(1)?;
    input[HEAD_BYTES..].split_at_checked(length).filter(|_| length <= most_bytes)
}

/// `work` stands for the order's own.
#[inline]
pub fn put_order(output: &mut BytesMut, id: u32, order: &Order, work: &Work, permit: Option<Permit>) {
    put_message(output, 0, |output| {
        let Order { generation, slot, session, protocol, sending, .. } = *order;
        let write = sending.zip(permit);
        output.extend_from_slice(
            &Label { id, generation, slot, session, protocol, writes: write.is_some() }.encode(),
        );
        if let Some((sending, permit)) = write {
            put_words(output, [sending.sender, sending.number, sending.first_sent_ms]);
            output.put_u8(sending.is_repeat.into());
            put_words(output, [permit.arrivals, permit.seen_at.0, permit.young_until.0]);
        }
        encode_work(work, output)
    });
}

pub fn put_notice(output: &mut BytesMut, notice: &Notice) {
    put_message(output, 0, |output| match *notice {
        Notice::Opening { front, number, sender } => {
            output.put_u128_le(front);
            put_words(output, [number, sender]);
            OPENING
        }
        Notice::Taken { bytes, answered_below } => {
            put_words(output, [bytes, answered_below]);
            TAKEN
        }
        Notice::Word { is_wanted } => {
            output.put_u8(is_wanted.into());
            WORD
        }
        Notice::Replaced { plan_version } => {
            output.put_u64_le(plan_version);
            REPLACED
        }
        Notice::Events(wanted) => {
            wanted.put(output);
            EVENTS
        }
    });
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
        ToFront::Doubt { id } => (DOUBT, id, &[][..]),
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
fn put_words<const WORDS: usize>(output: &mut BytesMut, words: [u64; WORDS]) {
    output.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
}

fn encode_work(work: &Work, output: &mut BytesMut) -> u8 {
    let put_eval = |output: &mut BytesMut, eval: &Eval| {
        put_piece(output, eval.call.request().frame());
        output.put_u8(eval.source.is_ok().into());
        put_piece(output, eval.source.as_ref().map_or_else(String::as_bytes, |source| source.text()));
        put_piece(output, eval.rights.as_ref().map_or(&[], |rights| rights.as_bytes()));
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
        Work::Listing(Listing::Feed { id, from }) => {
            output.put_u64_le(*id);
            output.put_u64_le(*from);
            FEED
        }
        Work::Escorted(escorted) => {
            output.put_u32_le(escorted.reads.len() as u32);
            escorted.reads.iter().for_each(|read| put_piece(output, read.request().frame()));
            let kind = encode_work(&escorted.write, output);
            output.put_u8(kind);
            ESCORTED
        }
        Work::Listening(listening) => {
            listening.put(output);
            LISTENING
        }
        Work::Listing(Listing::Count) => COUNT,
        Work::Listing(Listing::MapLife) => MAP_LIFE,
    }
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
        self.kind < REPLACED
    }

    #[inline]
    pub fn is_call(self) -> bool {
        self.kind == CALL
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
        DOUBT => return Ok(ToFront::Doubt { id }),
        REPLY => Answer::Reply(body.freeze()),
        REFUSED => Answer::Refused(body.freeze()),
        RETURNED => Answer::Returned,
        OVERTAKEN => Answer::Overtaken,
        UNKNOWN => Answer::Unknown,
        _ => return Err(Malformed),
    };
    Ok(ToFront::Answer { id, answer })
}

#[inline]
pub fn decode_to_owner(mut body: BytesMut, layout: Layout) -> Result<ToOwner, Malformed> {
    Ok(ToOwner::Notice(match body.try_get_u8()? {
        OPENING => Notice::Opening {
            front: body.try_get_u128_le()?,
            number: body.try_get_u64_le()?,
            sender: body.try_get_u64_le()?,
        },
        TAKEN => Notice::Taken { bytes: body.try_get_u64_le()?, answered_below: body.try_get_u64_le()? },
        WORD => Notice::Word { is_wanted: body.try_get_u8()? != 0 },
        REPLACED => Notice::Replaced { plan_version: body.try_get_u64_le()? },
        EVENTS => Notice::Events(WantedEvents::take(&mut body)?),
        kind => return decode_order(kind, body, layout),
    }))
}

#[inline]
fn decode_order(kind: u8, mut body: BytesMut, layout: Layout) -> Result<ToOwner, Malformed> {
    let Label { id, generation, slot, session, protocol, writes } = Label::decode(&body).ok_or(Malformed)?;
    body.advance(Label::BYTES);
    let (mut sending, mut permit) = (None, None);
    if writes {
        sending = Some(Sending {
            sender: body.try_get_u64_le()?,
            number: body.try_get_u64_le()?,
            first_sent_ms: body.try_get_u64_le()?,
            is_repeat: body.try_get_u8()? != 0,
        });
        permit = Some(Permit {
            arrivals: body.try_get_u64_le()?,
            seen_at: Instant(body.try_get_u64_le()?),
            young_until: Instant(body.try_get_u64_le()?),
        });
    }
    let (work, partition) = (decode_work(kind, body)?, layout.partition_of(slot));
    let order = Order { work, protocol, slot, partition, session, generation, sending };
    if order.writes() == permit.is_some() { Ok(ToOwner::Order { id, order, permit }) } else { Err(Malformed) }
}

fn decode_work(kind: u8, mut body: BytesMut) -> Result<Work, Malformed> {
    let work = match kind {
        CALL => Work::Call(decode_call(body, None)?),
        GET => Work::Call(Call::new(Request::from_arguments(&[&b"GET"[..], &body])).or(Err(Malformed))?),
        EVAL => Work::Eval(take_eval(&mut body)?),
        VERSIONS => Work::Versions(Box::new(decode_call(body, Some(ServerCommand::Watch))?)),
        QUESTION => {
            let known = (body.try_get_u8()? != 0).then_some(body.try_get_u128_le()?);
            let get = Some(decode_call(body, None)?).filter(Question::can_ask).ok_or(Malformed)?;
            Work::Question(Box::new(Question { get, known }))
        }
        TRANSACTION => {
            let (mut watched, mut steps) = (Vec::new(), Vec::new());
            let watches =
                Some(body.try_get_u32_le()? as usize).filter(|&count| count <= Transaction::MOST_KEYS);
            let mut keys = watches.ok_or(Malformed)?;
            for _ in 0..keys {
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
                keys += steps.last().and_then(Step::call).map_or(0, Call::key_count);
                if steps.len() > Transaction::MOST_STEPS || keys > Transaction::MOST_KEYS {
                    return Err(Malformed);
                }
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
        FEED => {
            return Ok(Work::Listing(Listing::Feed {
                id: body.try_get_u64_le()?,
                from: body.try_get_u64_le()?,
            }));
        }
        ESCORTED => Work::Escorted(decode_escorted(body)?),
        LISTENING => return Listening::take(body).map(|listening| Work::Listening(Box::new(listening))),
        COUNT => return Ok(Work::Listing(Listing::Count)),
        MAP_LIFE => return Ok(Work::Listing(Listing::MapLife)),
        _ => return Err(Malformed),
    };
    if work.key_count() == 0 { Err(Malformed) } else { Ok(work) }
}

fn decode_escorted(mut body: BytesMut) -> Result<Box<Escorted>, Malformed> {
    let (mut reads, mut keys) = (Vec::new(), 0);
    for _ in 0..body.try_get_u32_le()? {
        let read = decode_call(take_piece(&mut body)?, None)?;
        keys += read.key_count().max(1);
        reads.push(
            Some(read)
                .filter(|read| read.access() == Access::Read && keys <= Escorted::MOST_KEYS)
                .ok_or(Malformed)?,
        );
    }
    let Some(&kind @ (CALL | EVAL | TRANSACTION)) = body.last() else { return Err(Malformed) };
    body.truncate(body.len() - 1);
    Ok(Box::new(Escorted { write: decode_work(kind, body)?, reads }))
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
    let rights = Some(take_piece(input)?).filter(|text| !text.is_empty());
    let rights = rights.map(|text| String::from_utf8_lossy(&text).into());
    Ok(Box::new(Eval { call, source, rights }))
}

pub(crate) fn put_piece(output: &mut BytesMut, piece: &[u8]) {
    output.put_u32_le(piece.len() as u32);
    output.put_slice(piece);
}

pub(crate) fn take_piece(input: &mut BytesMut) -> Result<BytesMut, Malformed> {
    let length = input.try_get_u32_le()? as usize;
    if length <= input.len() { Ok(input.split_to(length)) } else { Err(Malformed) }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    const LAYOUT: Layout = Layout { pool_id: 1, partitions: 16, copies: 2 };

    fn to_owner() -> Vec<BytesMut> {
        let call = |words: &[&str]| Call::new(Request::from_arguments(words)).unwrap();
        let eval = |source| {
            Box::new(Eval {
                call: call(&["EVALSHA", "5", "1", "k"]),
                source,
                rights: Some("team ~k* +get".into()),
            })
        };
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
            Work::Listing(Listing::Feed { id: 1, from: 2 }),
            Work::Listing(Listing::Count),
            Work::Listing(Listing::MapLife),
        ];
        let order = |work| {
            let (protocol, sending) =
                (Protocol::Resp3, Some(Sending { sender: 1, number: 2, first_sent_ms: 3, is_repeat: true }));
            let order = Order { work, protocol, slot: 3, partition: 0, session: 4, generation: 2, sending };
            let permit = order.writes().then_some(Permit {
                arrivals: 5,
                seen_at: Instant(6),
                young_until: Instant(7),
            });
            ToOwner::Order { id: 1, order, permit }
        };
        let notices = [
            Notice::Opening { front: 1, number: 2, sender: 3 },
            Notice::Taken { bytes: 4, answered_below: 5 },
            Notice::Word { is_wanted: true },
            Notice::Replaced { plan_version: 6 },
        ];
        works.map(order).into_iter().chain(notices.map(ToOwner::Notice)).map(encoded_for_owner).collect()
    }

    fn encoded_for_owner(message: ToOwner) -> BytesMut {
        let mut bytes = BytesMut::new();
        match message {
            ToOwner::Order { id, order, permit } => put_order(&mut bytes, id, &order, &order.work, permit),
            ToOwner::Notice(notice) => put_notice(&mut bytes, &notice),
        }
        bytes
    }

    fn encoded_for_front(message: ToFront) -> BytesMut {
        let mut bytes = BytesMut::new();
        let rest = put_to_front(&mut bytes, &message);
        bytes.extend_from_slice(rest);
        bytes
    }

    #[test]
    fn every_message_comes_back_the_same_and_only_when_whole() {
        let body = |bytes: &BytesMut| {
            assert!((0..bytes.len()).all(|length| take_body(&mut bytes[..length].into()).unwrap().is_none()));
            take_body(&mut bytes.clone()).unwrap().unwrap()
        };
        for bytes in to_owner() {
            assert_eq!(encoded_for_owner(decode_to_owner(body(&bytes), LAYOUT).unwrap()), bytes);
        }
        let answers = [
            Answer::Reply("+OK\r\n".into()),
            Answer::Refused("-NO\r\n".into()),
            Answer::Returned,
            Answer::Overtaken,
            Answer::Unknown,
        ];
        let answers = answers.map(|answer| ToFront::Answer { id: 5, answer });
        let others = [ToFront::State { clock: Instant(1), arrivals: 2 }, ToFront::Doubt { id: 3 }];
        for bytes in answers.into_iter().chain(others).map(encoded_for_front) {
            assert_eq!(encoded_for_front(decode_to_front(body(&bytes)).unwrap()), bytes);
        }
    }

    #[test]
    fn a_brief_read_is_the_same_order_whichever_way_it_is_taken() {
        for length in [0, 1, 40, 41, 255] {
            let key = key_from(&vec![7; length], length);
            let get = Get {
                key,
                session: 4,
                generation: 2,
                slot: 3,
                partition: 0,
                protocol: Protocol::Resp3,
                reply: None,
                reader: 1,
            };
            let spelt_out = |get: &Get<u32>| {
                encoded_for_owner(ToOwner::Order { id: get.reader, order: get.spell_out(), permit: None })
            };
            let mut bytes = BytesMut::new();
            put_get(&mut bytes, 1, &get);
            assert!((0..bytes.len()).all(|length| split_get(&bytes[..length], LAYOUT, |id| id).is_none()));
            bytes.extend_from_slice(&[9; 50]);
            let (brief, rest) = split_get(&bytes, LAYOUT, |id| id).unwrap();
            assert_eq!((spelt_out(&brief), rest), (spelt_out(&get), &[9; 50][..]));
            let whole = decode_to_owner(take_body(&mut bytes).unwrap().unwrap(), LAYOUT).unwrap();
            assert_eq!(encoded_for_owner(whole), spelt_out(&get));
        }
    }

    #[test]
    fn a_long_reply_is_neither_copied_nor_moved_as_it_arrives() {
        let message = ToFront::Answer { id: 1, answer: Answer::Reply(vec![7; 3 * LONG_BYTES].into()) };
        let mut input = BytesMut::new();
        let rest = put_to_front(&mut input, &message);
        assert!(rest.len() == 3 * LONG_BYTES && take_body(&mut input).unwrap().is_none());
        let address = input.as_ptr();
        input.extend_from_slice(rest);
        assert_eq!(input.as_ptr(), address);
        let decoded = decode_to_front(take_body(&mut input).unwrap().unwrap()).unwrap();
        assert!(encoded_for_front(decoded) == encoded_for_front(message));
        assert_eq!(input.capacity(), 0);
    }

    #[test]
    fn a_damaged_order_is_refused_or_can_be_routed() {
        for bytes in to_owner() {
            for (position, value) in
                (0..bytes.len()).flat_map(|position| (0..=255).map(move |value| (position, value)))
            {
                let mut damaged = bytes.clone();
                damaged[position] = value;
                if let Ok(Some(body)) = take_body(&mut damaged)
                    && let Ok(ToOwner::Order { order, permit, .. }) = decode_to_owner(body, LAYOUT)
                {
                    assert!(order.partition < LAYOUT.partitions && order.writes() == permit.is_some());
                    assert!(matches!(order.work, Work::Listing(_)) || order.work.key_count() > 0);
                }
            }
        }
    }
}
