//! An order's work, whose kind is its message's.
//!
//! ```text
//! CALL, VERSIONS: a RESP request
//! GET:            the key
//! QUESTION:       known? u8 | version u128 | a RESP request
//! TRANSACTION:    watches u32 | (version u128 | piece)* | step*
//! step:           0 | piece with a reply, or 1 | piece with a RESP request, or 2 for TIME, or EVAL | as below,
//!                 or AGAIN | piece with a RESP request | an earlier step's number u32
//! EVAL:           piece with a RESP request | found? u8 | piece with the script or the error
//! ESCORTED:       reads u32 | (piece with a RESP request)* | the write's work | its kind u8
//! SCAN:           from hash u32 | count u32 | filtered? u8 | kind u8
//! COUNT:          nothing, or a database u8
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, BufMut, BytesMut};
use tenure_commands::{Access, Call, Database, ServerCommand};
use tenure_resp::{Parser, Request};
use tenure_scripts::{Eval, Source};

use super::{Malformed, REQUEST_LIMITS, put_piece, take_piece};
use crate::news::Listening;
use crate::{Escorted, Following, Listing, Question, Step, Transaction, Work};

pub const CALL: u8 = 0;
const QUESTION: u8 = 1;
const VERSIONS: u8 = 2;
const TRANSACTION: u8 = 3;
const SCAN: u8 = 4;
const COUNT: u8 = 5;
const SNAPSHOT: u8 = 6;
const EVAL: u8 = 7;
const MAP_LIFE: u8 = 8;
const FEED: u8 = 24;
const CHANGES: u8 = 25;
/// Of a kind of its own, so that an owner that has no cursors refuses it.
const SNAPSHOT_WITH_CURSOR: u8 = 26;
const LISTENING: u8 = 9;
pub const GET: u8 = 10;
const ESCORTED: u8 = 32;
/// A step that runs the script of an earlier one, with the same rights.
const AGAIN: u8 = 3;

pub fn encode_work(work: &Work, output: &mut BytesMut) -> u8 {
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
        Work::Transaction(transaction) => encode_transaction(transaction, output),
        Work::Listing(Listing::Scan { from_hash, count, kind }) => {
            output.put_u32_le(*from_hash);
            output.put_u32_le(*count);
            output.put_slice(&[u8::from(kind.is_some()), kind.unwrap_or_default()]);
            SCAN
        }
        Work::Listing(Listing::Snapshot { id, from_hash, count, with_cursor }) => {
            output.put_u64_le(*id);
            output.put_u32_le(*from_hash);
            output.put_u32_le(*count);
            if *with_cursor { SNAPSHOT_WITH_CURSOR } else { SNAPSHOT }
        }
        Work::Listing(Listing::Changes(following)) => {
            output.put_u64_le(following.reader);
            output.put_u32_le(following.bytes);
            put_piece(output, following.cursor.as_deref().unwrap_or_default());
            put_piece(output, following.kept.as_deref().unwrap_or_default());
            CHANGES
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
        Work::Listing(Listing::CountIn(database)) => {
            output.put_u8(database.number());
            COUNT
        }
        Work::Listing(Listing::MapLife) => MAP_LIFE,
    }
}

fn put_eval(output: &mut BytesMut, eval: &Eval) {
    put_piece(output, eval.call.request().frame());
    output.put_u8(eval.source.is_ok().into());
    put_piece(output, eval.source.as_ref().map_or_else(String::as_bytes, |source| source.text()));
    put_piece(output, eval.rights.as_ref().map_or(&[], |rights| rights.as_bytes()));
}

/// S101: it has each script's text once.
fn encode_transaction(transaction: &Transaction, output: &mut BytesMut) -> u8 {
    let mut first_steps = BTreeMap::new();
    output.put_u32_le(transaction.watched.len() as u32);
    for (key, version) in &transaction.watched {
        output.put_u128_le(*version);
        put_piece(output, key);
    }
    for (step, number) in transaction.steps.iter().zip(0..) {
        let mut put = |kind, piece| {
            output.put_u8(kind);
            put_piece(output, piece);
        };
        match step {
            Step::Answered(reply) => put(0, reply),
            Step::Call(call) => put(1, call.request().frame()),
            Step::Time => output.put_u8(2),
            Step::Eval(eval) => {
                let first =
                    eval.script_name().map_or(number, |name| *first_steps.entry(name).or_insert(number));
                let has_same_rights = matches!(&transaction.steps[first as usize], Step::Eval(first) if first.rights == eval.rights);
                if first < number && has_same_rights {
                    put(AGAIN, eval.call.request().frame());
                    output.put_u32_le(first);
                } else {
                    output.put_u8(EVAL);
                    put_eval(output, eval);
                }
            }
        }
    }
    TRANSACTION
}

pub fn decode_work(kind: u8, mut body: BytesMut) -> Result<Work, Malformed> {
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
            let (mut watched, mut steps) = (Vec::new(), Vec::<Step>::new());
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
                    AGAIN => {
                        let call = decode_call(take_piece(&mut body)?, Some(ServerCommand::Eval))?;
                        let Some(Step::Eval(first)) = steps.get(body.try_get_u32_le()? as usize) else {
                            return Err(Malformed);
                        };
                        Step::Eval(Box::new(Eval {
                            call,
                            source: Ok(first.source.clone().or(Err(Malformed))?),
                            rights: first.rights.clone(),
                        }))
                    }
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
        SNAPSHOT | SNAPSHOT_WITH_CURSOR => {
            let (id, from_hash, count) =
                (body.try_get_u64_le()?, body.try_get_u32_le()?, body.try_get_u32_le()?);
            let with_cursor = kind == SNAPSHOT_WITH_CURSOR;
            return Ok(Work::Listing(Listing::Snapshot { id, from_hash, count, with_cursor }));
        }
        CHANGES => {
            let (reader, bytes) = (body.try_get_u64_le()?, body.try_get_u32_le()?);
            let mut cursor = || take_piece(&mut body).map(|text| (!text.is_empty()).then(|| text.freeze()));
            let following = Following { reader, cursor: cursor()?, kept: cursor()?, bytes };
            let is_sound = following.is_within_limits();
            return is_sound.then(|| Work::Listing(Listing::Changes(Box::new(following)))).ok_or(Malformed);
        }
        FEED => {
            return Ok(Work::Listing(Listing::Feed {
                id: body.try_get_u64_le()?,
                from: body.try_get_u64_le()?,
            }));
        }
        ESCORTED => Work::Escorted(decode_escorted(body)?),
        LISTENING => return Listening::take(body).map(|listening| Work::Listening(Box::new(listening))),
        COUNT if body.is_empty() => return Ok(Work::Listing(Listing::Count)),
        COUNT => {
            let database = Database::numbered(body.try_get_u8()?.into()).ok_or(Malformed)?;
            return Ok(Work::Listing(Listing::CountIn(database)));
        }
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
    let request = Parser::new(REQUEST_LIMITS).parse(&mut frame).ok().flatten().ok_or(Malformed)?;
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
