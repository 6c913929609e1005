//! Replies as a client sees them, for tools and tests.

use bytes::{Buf, Bytes, BytesMut};

use crate::{Element, MalformedReply};

const MAX_DEPTH: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Null,
    Status(Bytes),
    Error(Bytes),
    Integer(i64),
    /// Also a verbatim string, without its format, and a double, as it is written.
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

/// Parses a stream of replies, consuming each element once it is whole. Strings share the input's buffer.
#[derive(Default)]
pub struct ReplyParser {
    /// The unfinished aggregates, outermost first, each with its declared length.
    open: Vec<(Vec<Value>, usize)>,
}

enum Taken {
    Whole(Value),
    Aggregate(usize),
}

impl ReplyParser {
    pub fn parse(&mut self, input: &mut BytesMut) -> Result<Option<Value>, MalformedReply> {
        while let Some(taken) = take_element(input)? {
            let value = match taken {
                Taken::Whole(value) => value,
                Taken::Aggregate(0) => Value::Array(Vec::new()),
                Taken::Aggregate(_) if self.open.len() == MAX_DEPTH => return Err(MalformedReply),
                Taken::Aggregate(length) => {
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

fn take_element(input: &mut BytesMut) -> Result<Option<Taken>, MalformedReply> {
    let Some((element, rest)) = Element::parse(input)? else { return Ok(None) };
    let end = input.len() - rest.len();
    let taken = match element {
        Element::Null | Element::NullBulk | Element::NullArray => Taken::Whole(Value::Null),
        Element::Status(b"OK") => Taken::Whole(Value::Status(Bytes::from_static(b"OK"))),
        Element::Status(text) => Taken::Whole(Value::Status(Bytes::copy_from_slice(text))),
        Element::Error(text) => Taken::Whole(Value::Error(Bytes::copy_from_slice(text))),
        Element::Integer(number) => Taken::Whole(Value::Integer(number)),
        Element::Double(text) => Taken::Whole(Value::Bulk(Bytes::copy_from_slice(text))),
        Element::Array(length) | Element::Set(length) => Taken::Aggregate(length),
        Element::Map(pairs) => Taken::Aggregate(pairs * 2),
        Element::Bulk(content) | Element::Verbatim(content) => {
            let length = content.len();
            input.advance(end - 2 - length);
            let content = input.split_to(length).freeze();
            input.advance(2);
            return Ok(Some(Taken::Whole(Value::Bulk(content))));
        }
    };
    input.advance(end);
    Ok(Some(taken))
}
