//! `cmsgpack`: the part of MessagePack that has no binary or extension types.

use mlua::{Lua, Table, Value};

use super::{Exchange, Fault, Outcome, integer_of};
use crate::pause;
use crate::strings::append;
use crate::to_reply::as_number;

/// Deeper tables are packed as nil, which also ends a cycle.
const MOST_PACKED_DEPTH: usize = 16;
const MOST_UNPACKED_DEPTH: usize = 1000;
const NIL: u8 = 0xc0;
const FALSE: u8 = 0xc2;
const TRUE: u8 = 0xc3;
const FLOAT: u8 = 0xca;
const DOUBLE: u8 = 0xcb;
/// Each is the first of a series, whose numbers are each twice as wide as the one before.
const UNSIGNED_8: u8 = 0xcc;
const SIGNED_8: u8 = 0xd0;
const STRING_8: u8 = 0xd9;
const ARRAY_16: u8 = 0xdc;
const MAP_16: u8 = 0xde;
/// Each has a short length in its low bits.
const SHORT_MAP: u8 = 0x80;
const SHORT_ARRAY: u8 = 0x90;
const SHORT_STRING: u8 = 0xa0;

pub(crate) fn pack(exchange: &mut Exchange<'_>) -> Outcome {
    if exchange.argument_count == 0 {
        return Err(exchange.bad_argument(0, "MessagePack pack needs input."));
    }
    let mut packer = Packer(Vec::new());
    (1..=exchange.argument_count)
        .try_for_each(|number| packer.value(&exchange.arguments.raw_get(number)?, 0))?;
    exchange.give_bytes(&packer.0)
}

struct Packer(Vec<u8>);

impl Packer {
    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        pause::work(1, self.0.len())?;
        match (value, as_number(value)) {
            (_, Some(number)) => self.number(number),
            (Value::Boolean(truth), _) => self.0.push(if *truth { TRUE } else { FALSE }),
            (Value::String(text), _) => {
                match text.as_bytes().len() {
                    length @ ..32 => self.0.push(SHORT_STRING | length as u8),
                    length => self.narrowest(STRING_8, 1, length as u64, length as u64),
                }
                append(&mut self.0, &text.as_bytes())?;
            }
            (Value::Table(table), _) if depth < MOST_PACKED_DEPTH => self.table(table, depth + 1)?,
            _ => self.0.push(NIL),
        }
        Ok(())
    }

    fn number(&mut self, number: f64) {
        let is_integer = number.fract() == 0.0 && (i64::MIN as f64..i64::MAX as f64).contains(&number);
        match number as i64 {
            _ if !is_integer && f64::from(number as f32) == number => {
                self.0.extend([FLOAT].into_iter().chain((number as f32).to_be_bytes()));
            }
            _ if !is_integer => self.0.extend([DOUBLE].into_iter().chain(number.to_be_bytes())),
            small @ -32..128 => self.0.push(small as u8),
            negative @ ..0 => self.narrowest(SIGNED_8, 1, negative as u64, (!negative as u64) << 1),
            positive => self.narrowest(UNSIGNED_8, 1, positive as u64, positive as u64),
        }
    }

    /// The first code of a series that is wide enough for `magnitude`, and then `bits`.
    fn narrowest(&mut self, mut code: u8, mut width: usize, bits: u64, magnitude: u64) {
        while width < 8 && magnitude >> (8 * width) != 0 {
            (code, width) = (code + 1, width * 2);
        }
        self.0.push(code);
        self.0.extend(&bits.to_be_bytes()[8 - width..]);
    }

    /// It is an array if its keys are all the numbers from 1 up.
    fn table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        let (mut count, mut last) = (0, Some(0));
        for pair in table.pairs::<Value, Value>() {
            pause::work(2, self.0.len())?;
            let index = as_number(&pair?.0).filter(|&index| index >= 1.0 && index.fract() == 0.0);
            (count, last) = (count + 1, last.zip(index).map(|(last, index)| last.max(index as u64)));
        }
        let is_array = last == Some(count);
        match if is_array { (SHORT_ARRAY, ARRAY_16) } else { (SHORT_MAP, MAP_16) } {
            (short, _) if count < 16 => self.0.push(short | count as u8),
            (_, long) => self.narrowest(long, 2, count, count),
        }
        if is_array {
            (1..=count).try_for_each(|index| self.value(&table.raw_get(index)?, depth))
        } else {
            table.for_each(|key, value| self.value(&key, depth).and_then(|()| self.value(&value, depth)))
        }
    }
}

pub(crate) fn unpack(exchange: &mut Exchange<'_>) -> Outcome {
    unpack_some(exchange, 0, 0)
}

pub(crate) fn unpack_one(exchange: &mut Exchange<'_>) -> Outcome {
    unpack_some(exchange, 1, exchange.integer_or(2, 0)?)
}

pub(crate) fn unpack_limit(exchange: &mut Exchange<'_>) -> Outcome {
    unpack_some(exchange, exchange.number(2)? as i64, exchange.integer_or(3, 0)?)
}

/// Unless both numbers are zero, the first result is the offset to go on from, or -1 at the end.
fn unpack_some(exchange: &mut Exchange<'_>, limit: i64, offset: i64) -> Outcome {
    let (input, is_whole) = (exchange.string(1)?, (limit, offset) == (0, 0));
    let input = input.as_bytes();
    if limit < 0 || offset < 0 {
        let length = input.len();
        return Err(Fault::Script(format!(
            "Invalid request to unpack with offset of {offset} and limit of {length}."
        )));
    }
    let beyond =
        || Fault::Script(format!("Start offset {offset} greater than input length {}.", input.len()));
    let mut unpacker = Unpacker { lua: exchange.lua, rest: input.get(offset as usize..).ok_or_else(beyond)? };
    exchange.result_count = usize::from(!is_whole);
    while !unpacker.rest.is_empty() && (is_whole || exchange.result_count as i64 <= limit) {
        exchange.give(unpacker.value(0)?)?;
    }
    if !is_whole {
        let next = if unpacker.rest.is_empty() { -1 } else { (input.len() - unpacker.rest.len()) as i64 };
        exchange.results.raw_seti(1, next)?;
    }
    Ok(())
}

struct Unpacker<'a> {
    lua: &'a Lua,
    rest: &'a [u8],
}

impl<'a> Unpacker<'a> {
    fn value(&mut self, depth: usize) -> Outcome<Value> {
        pause::work(2, 0)?;
        Ok(match self.take(1)?[0] {
            code @ (..SHORT_MAP | 0xe0..) => Value::Number((code as i8).into()),
            code @ SHORT_MAP..SHORT_ARRAY => self.table((code - SHORT_MAP).into(), true, depth)?,
            code @ SHORT_ARRAY..SHORT_STRING => self.table((code - SHORT_ARRAY).into(), false, depth)?,
            code @ SHORT_STRING..NIL => self.string((code - SHORT_STRING).into())?,
            NIL => Value::Nil,
            code @ (FALSE | TRUE) => Value::Boolean(code == TRUE),
            FLOAT => {
                Value::Number(f32::from_be_bytes(self.take(4)?.try_into().expect("there are four")).into())
            }
            DOUBLE => Value::Number(f64::from_be_bytes(self.take(8)?.try_into().expect("there are eight"))),
            code @ UNSIGNED_8..SIGNED_8 => {
                Value::Number(integer_of(self.take(1 << (code - UNSIGNED_8))?.iter(), false))
            }
            code @ SIGNED_8..=0xd3 => {
                Value::Number(integer_of(self.take(1 << (code - SIGNED_8))?.iter(), true))
            }
            code @ STRING_8..ARRAY_16 => {
                self.length(1 << (code - STRING_8)).and_then(|length| self.string(length))?
            }
            code @ ARRAY_16..0xe0 => {
                self.length(2 << (code % 2)).and_then(|length| self.table(length, code >= MAP_16, depth))?
            }
            _ => return Err("Bad data format in input.".into()),
        })
    }

    fn take(&mut self, length: usize) -> Outcome<&'a [u8]> {
        Ok(self.rest.split_off(..length).ok_or("Missing bytes in input.")?)
    }

    fn length(&mut self, width: usize) -> Outcome<usize> {
        Ok(integer_of(self.take(width)?.iter(), false) as usize)
    }

    fn string(&mut self, length: usize) -> Outcome<Value> {
        let text = self.take(length)?;
        pause::copying(length, 0)?;
        Ok(Value::String(self.lua.create_string(text)?))
    }

    fn table(&mut self, length: usize, is_map: bool, depth: usize) -> Outcome<Value> {
        if depth == MOST_UNPACKED_DEPTH {
            return Err("Too many nested tables in input.".into());
        }
        let table = self.lua.create_table()?;
        for index in 1..=length {
            let key = if is_map { self.value(depth + 1)? } else { Value::Number(index as f64) };
            table.raw_set(key, self.value(depth + 1)?)?;
        }
        Ok(Value::Table(table))
    }
}
