//! A command's reply as a Lua value.

use mlua::{Lua, Result, Value};
use tenure_resp::parse_integer;

use crate::pause;

/// Takes one reply, which a keyed command has written, off the front of `input`.
pub(crate) fn read(lua: &Lua, input: &mut &[u8]) -> Result<Value> {
    let end = memchr::memchr(b'\n', input).expect("a reply is whole");
    let (kind, text) = (input[0], &input[1..end - 1]);
    *input = &input[end + 1..];
    let number = || parse_integer(text).expect("a header has a number");
    let tagged = |tag: &str, value: Value| lua.create_table_from([(tag, value)]).map(Value::Table);
    match (kind, text) {
        (b'_', _) => Ok(Value::Nil),
        (b'$' | b'*', b"-1") => Ok(Value::Boolean(false)),
        (b'+', _) => tagged("ok", Value::String(lua.create_string(text)?)),
        (b'-', _) => tagged("err", Value::String(lua.create_string(text)?)),
        (b':', _) => Ok(Value::Number(number() as f64)),
        (b'$', _) => {
            let (content, rest) = input.split_at(number() as usize);
            pause::copying(content.len(), rest.len())?;
            *input = &rest[2..];
            lua.create_string(content).map(Value::String)
        }
        (b'*', _) => {
            let list = lua.create_table_with_capacity(number() as usize, 0)?;
            for index in 1..=number() as usize {
                pause::work(1, input.len())?;
                list.raw_seti(index, read(lua, input)?)?;
            }
            Ok(Value::Table(list))
        }
        (b'%', _) => {
            let map = lua.create_table_with_capacity(0, number() as usize)?;
            for _ in 0..number() {
                map.raw_set(read(lua, input)?, read(lua, input)?)?;
            }
            tagged("map", Value::Table(map))
        }
        _ => unreachable!("no command that a script can call replies with {:?}", char::from(kind)),
    }
}
