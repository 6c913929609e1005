//! `cmsgpack` and `struct`, which turn values into bytes and back.
//!
//! Their arguments and results travel in tables, because the binding can hold only so many values at once.

pub(crate) mod layout;
pub(crate) mod message;

use mlua::{FromLua, IntoLua, Lua, LuaString, Table, Value};

pub(crate) enum Fault {
    /// The script's mistake, in the words that Valkey has for it.
    Script(String),
    Lua(mlua::Error),
}

impl From<mlua::Error> for Fault {
    fn from(error: mlua::Error) -> Fault {
        Fault::Lua(error)
    }
}

impl From<&str> for Fault {
    fn from(message: &str) -> Fault {
        Fault::Script(message.into())
    }
}

type Outcome<T = ()> = Result<T, Fault>;

/// One call's arguments, which are numbered from 1, and its results.
pub(crate) struct Exchange<'a> {
    lua: &'a Lua,
    name: &'static str,
    arguments: Table,
    argument_count: usize,
    results: Table,
    result_count: usize,
}

/// Returns the results and their number, or else only an error's text.
pub(crate) fn call(
    lua: &Lua,
    name: &'static str,
    function: fn(&mut Exchange<'_>) -> Outcome,
    (arguments, argument_count): (Table, usize),
) -> mlua::Result<(Value, Option<usize>)> {
    let mut exchange =
        Exchange { lua, name, arguments, argument_count, results: lua.create_table()?, result_count: 0 };
    match function(&mut exchange) {
        Ok(()) => Ok((Value::Table(exchange.results), Some(exchange.result_count))),
        Err(Fault::Script(message)) => Ok((message.into_lua(lua)?, None)),
        Err(Fault::Lua(error)) => Err(error),
    }
}

impl Exchange<'_> {
    fn bad_argument(&self, number: usize, reason: impl std::fmt::Display) -> Fault {
        Fault::Script(format!("bad argument #{number} to '{}' ({reason})", self.name))
    }

    fn argument<T: FromLua>(&self, number: usize, type_name: &str) -> Outcome<T> {
        let value: Value = self.arguments.raw_get(number)?;
        if let Value::String(text) = &value {
            crate::pause::copying(text.as_bytes().len(), 0)?;
        }
        let given = if number > self.argument_count { "no value" } else { value.type_name() };
        T::from_lua(value, self.lua)
            .map_err(|_| self.bad_argument(number, format_args!("{type_name} expected, got {given}")))
    }

    fn string(&self, number: usize) -> Outcome<LuaString> {
        self.argument(number, "string")
    }

    fn number(&self, number: usize) -> Outcome<f64> {
        self.argument(number, "number")
    }

    fn integer_or(&self, number: usize, default: i64) -> Outcome<i64> {
        Ok(self.argument::<Option<f64>>(number, "number")?.map_or(default, |number| number as i64))
    }

    fn give(&mut self, result: impl IntoLua) -> Outcome {
        self.result_count += 1;
        Ok(self.results.raw_seti(self.result_count, result)?)
    }

    fn give_bytes(&mut self, bytes: &[u8]) -> Outcome {
        crate::pause::copying(bytes.len(), 0)?;
        self.give(self.lua.create_string(bytes)?)
    }
}

/// The last eight bytes count, most significant first.
fn integer_of<'a>(bytes: impl ExactSizeIterator<Item = &'a u8>, is_signed: bool) -> f64 {
    let unused_bits = 64 - 8 * bytes.len().clamp(1, 8);
    let bits = bytes.fold(0u64, |bits, &byte| bits << 8 | u64::from(byte));
    if is_signed { ((bits << unused_bits) as i64 >> unused_bits) as f64 } else { bits as f64 }
}
