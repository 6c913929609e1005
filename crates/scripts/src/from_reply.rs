//! A command's reply as a Lua value.

use mlua::{Lua, Result, Value};
use tenure_resp::Element;

use crate::pause;

/// Takes one reply, which a keyed command has written, off the front of `input`.
pub(crate) fn read(lua: &Lua, input: &mut &[u8]) -> Result<Value> {
    let (element, rest) = Element::parse(input).ok().flatten().expect("a reply is whole");
    *input = rest;
    let tagged = |tag: &str, value: Value| lua.create_table_from([(tag, value)]).map(Value::Table);
    match element {
        Element::Null => Ok(Value::Nil),
        Element::NullBulk | Element::NullArray => Ok(Value::Boolean(false)),
        Element::Status(text) => tagged("ok", Value::String(lua.create_string(text)?)),
        Element::Error(text) => tagged("err", Value::String(lua.create_string(text)?)),
        Element::Integer(number) => Ok(Value::Number(number as f64)),
        Element::Bulk(content) => {
            pause::copying(content.len(), rest.len())?;
            lua.create_string(content).map(Value::String)
        }
        Element::Array(length) => {
            let list = lua.create_table_with_capacity(length, 0)?;
            for index in 1..=length {
                pause::work(1, input.len())?;
                list.raw_seti(index, read(lua, input)?)?;
            }
            Ok(Value::Table(list))
        }
        Element::Map(length) => {
            let map = lua.create_table_with_capacity(0, length)?;
            for _ in 0..length {
                map.raw_set(read(lua, input)?, read(lua, input)?)?;
            }
            tagged("map", Value::Table(map))
        }
        _ => unreachable!("no command that a script can call replies with {element:?}"),
    }
}
