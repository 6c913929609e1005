use std::io::Write;

use mlua::{Error, Lua, LuaString, Result, Table, Value};

use super::MAX_DEPTH;
use crate::builtins::failure;
use crate::pause;
use crate::strings::append;
use crate::to_reply::as_number;

/// An array that is longer than this must be at least half full.
const SHORT_ARRAY: usize = 10;
/// Lua writes smaller integers in full.
const PLAIN_INTEGERS: u64 = 10u64.pow(14);

pub(crate) fn encode(lua: &Lua, value: Value) -> Result<LuaString> {
    let mut encoder = Encoder { lua, output: Vec::new() };
    encoder.value(&value, 0)?;
    lua.create_string(encoder.output)
}

struct Encoder<'a> {
    lua: &'a Lua,
    output: Vec<u8>,
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> Result<()> {
        match value {
            Value::String(text) => self.string(&text.as_bytes()),
            Value::Integer(_) | Value::Number(_) => self.number(value),
            Value::Boolean(truth) => self.put(if *truth { b"true" } else { b"false" }),
            Value::Table(_) if depth == MAX_DEPTH => {
                Err(failure(self.lua, format_args!("Cannot serialise, excessive nesting ({})", depth + 1)))
            }
            Value::Table(table) => match self.array_length(table)? {
                0 => self.object(table, depth + 1),
                length => self.array(table, length, depth + 1),
            },
            _ if value.is_nil() || value.is_null() => self.put(b"null"),
            _ => Err(self.refuse(value.type_name(), "type not supported")),
        }
    }

    /// Zero if it is not an array.
    fn array_length(&self, table: &Table) -> Result<usize> {
        let (mut length, mut count) = (0, 0);
        for pair in table.pairs::<Value, Value>() {
            pause::work(2, self.output.len())?;
            match as_number(&pair?.0) {
                // On Valkey too, a larger key, such as a time in milliseconds, makes an object.
                Some(index) if (1.0..=i32::MAX.into()).contains(&index) && index.fract() == 0.0 => {
                    length = length.max(index as usize)
                }
                _ => return Ok(0),
            }
            count += 1;
        }
        if length > SHORT_ARRAY.max(2 * count) {
            return Err(self.refuse("table", "excessively sparse array"));
        }
        Ok(length)
    }

    fn array(&mut self, table: &Table, length: usize, depth: usize) -> Result<()> {
        for index in 1..=length {
            self.output.push(if index == 1 { b'[' } else { b',' });
            self.value(&table.raw_get(index)?, depth)?;
        }
        self.put(b"]")
    }

    fn object(&mut self, table: &Table, depth: usize) -> Result<()> {
        self.output.push(b'{');
        for pair in table.pairs::<Value, Value>() {
            let (key, value) = pair?;
            match &key {
                Value::String(name) => self.string(&name.as_bytes())?,
                Value::Integer(_) | Value::Number(_) => {
                    self.output.push(b'"');
                    self.number(&key)?;
                    self.output.push(b'"');
                }
                _ => return Err(self.refuse(key.type_name(), "table key must be a number or string")),
            }
            self.output.push(b':');
            self.value(&value, depth)?;
            self.output.push(b',');
        }
        self.output.pop_if(|last| *last == b',');
        self.put(b"}")
    }

    fn number(&mut self, number: &Value) -> Result<()> {
        match *number {
            Value::Integer(small) if small.unsigned_abs() < PLAIN_INTEGERS => {
                self.put(itoa::Buffer::new().format(small).as_bytes())
            }
            Value::Number(odd) if !odd.is_finite() => Err(self.refuse("number", "must not be NaN or Inf")),
            _ => self.put(&self.lua.coerce_string(number.clone())?.expect("a number has a text").as_bytes()),
        }
    }

    fn string(&mut self, mut text: &[u8]) -> Result<()> {
        self.output.push(b'"');
        while let Some(at) = text.iter().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\' | b'/' | 0x7f))
        {
            self.put(&text[..at])?;
            match b"\"\\/\x08\x0c\n\r\t".iter().position(|&special| special == text[at]) {
                Some(index) => self.output.extend([b'\\', b"\"\\/bfnrt"[index]]),
                None => write!(self.output, "\\u{:04x}", text[at]).expect("a vector grows"),
            }
            text = &text[at + 1..];
        }
        self.put(text).map(|()| self.output.push(b'"'))
    }

    fn put(&mut self, bytes: &[u8]) -> Result<()> {
        append(&mut self.output, bytes)
    }

    fn refuse(&self, kind: &str, reason: &str) -> Error {
        failure(self.lua, format_args!("Cannot serialise {kind}: {reason}"))
    }
}
