//! Replies as a client sees them, for tools and tests.

use bytes::{Buf, Bytes, BytesMut};
use memchr::memchr;

use crate::{MAX_LINE_BYTES, parse_integer};

const MAX_DEPTH: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Null,
    Status(Bytes),
    Error(Bytes),
    Integer(i64),
    /// Also a verbatim string, without its format.
    Bulk(Bytes),
    /// Also a set, or a map's keys and values in turn.
    Array(Vec<Value>),
}

impl Value {
    /// The content of a bulk string or a status.
    pub fn as_bytes(&self) -> Option<&Bytes> {
        if let Value::Bulk(bytes) | Value::Status(bytes) = self { Some(bytes) } else { None }
    }

    pub fn as_text(&self) -> Option<&str> {
        str::from_utf8(self.as_bytes()?).ok()
    }

    pub fn as_integer(&self) -> Option<i64> {
        if let Value::Integer(number) = self { Some(*number) } else { None }
    }

    pub fn as_array(&self) -> Option<&[Value]> {
        if let Value::Array(items) = self { Some(items) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server's reply is not valid RESP")]
pub struct MalformedReply;

/// Parses a stream of replies, consuming each element once it is whole. Strings share the input's buffer.
#[derive(Default)]
pub struct ReplyParser {
    /// The unfinished aggregates, outermost first, each with its declared length.
    open: Vec<(Vec<Value>, usize)>,
}

enum Element {
    Whole(Value),
    Aggregate(usize),
}

impl ReplyParser {
    pub fn parse(&mut self, input: &mut BytesMut) -> Result<Option<Value>, MalformedReply> {
        while let Some(element) = take_element(input)? {
            let value = match element {
                Element::Whole(value) => value,
                Element::Aggregate(0) => Value::Array(Vec::new()),
                Element::Aggregate(_) if self.open.len() == MAX_DEPTH => return Err(MalformedReply),
                Element::Aggregate(length) => {
                    self.open.push((Vec::new(), length));
                    continue;
                }
            };
            if let Some(reply) = self.attach(value) {
                return Ok(Some(reply));
            }
        }
        Ok(None)
    }

    /// Adds `value` to the innermost aggregate; returns the whole reply if that completes it.
    fn attach(&mut self, mut value: Value) -> Option<Value> {
        while let Some((items, length)) = self.open.last_mut() {
            items.push(value);
            if items.len() < *length {
                return None;
            }
            value = Value::Array(self.open.pop()?.0);
        }
        Some(value)
    }
}

fn take_element(input: &mut BytesMut) -> Result<Option<Element>, MalformedReply> {
    let Some(newline) = memchr(b'\n', input) else {
        return if input.len() > MAX_LINE_BYTES { Err(MalformedReply) } else { Ok(None) };
    };
    let [kind, ref text @ .., b'\r'] = input[..newline] else { return Err(MalformedReply) };
    let length = || parse_integer(text).and_then(|number| u32::try_from(number).ok()).ok_or(MalformedReply);
    let element = match (kind, text) {
        (b'_', b"") | (b'$' | b'*', b"-1") => Element::Whole(Value::Null),
        (b'+', b"OK") => Element::Whole(Value::Status(Bytes::from_static(b"OK"))),
        (b'+', _) => Element::Whole(Value::Status(Bytes::copy_from_slice(text))),
        (b'-', _) => Element::Whole(Value::Error(Bytes::copy_from_slice(text))),
        (b':', _) => Element::Whole(Value::Integer(parse_integer(text).ok_or(MalformedReply)?)),
        (b'*' | b'~', _) => Element::Aggregate(length()? as usize),
        (b'%', _) => Element::Aggregate(length()? as usize * 2),
        (b'$' | b'=', _) => {
            let end = newline + 1 + length()? as usize;
            let start = newline + 1 + if kind == b'=' { "txt:".len() } else { 0 };
            return match input.get(end..end + 2) {
                None => Ok(None),
                Some(b"\r\n") if start <= end => {
                    input.advance(start);
                    let content = input.split_to(end - start).freeze();
                    input.advance(2);
                    Ok(Some(Element::Whole(Value::Bulk(content))))
                }
                Some(_) => Err(MalformedReply),
            };
        }
        _ => return Err(MalformedReply),
    };
    input.advance(newline + 1);
    Ok(Some(element))
}
