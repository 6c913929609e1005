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
        Element::Double(text) => {
            let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
            tagged("double", Value::Number(number.expect("a command writes only numbers")))
        }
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
                pause::work(1, input.len())?;
                map.raw_set(read(lua, input)?, read(lua, input)?)?;
            }
            tagged("map", Value::Table(map))
        }
        Element::Set(length) => {
            let set = lua.create_table_with_capacity(0, length)?;
            for _ in 0..length {
                pause::work(1, input.len())?;
                set.raw_set(read(lua, input)?, true)?;
            }
            tagged("set", Value::Table(set))
        }
        _ => unreachable!("no command that a script can call replies with {element:?}"),
    }
}
