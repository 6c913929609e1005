//! What `sandbox.lua` is given to build a script's world from.

use std::ffi::c_int;

use mlua::{Error, Function, Lua, LuaString, MultiValue, Result, Table, Value, ffi};
use smallvec::SmallVec;
use tenure_resp::{Protocol, Request};

use crate::interpreter::CHUNK_NAME;
use crate::pause::{self, with_context};
use crate::{from_reply, json, metered, packing, strings};

/// How far up the stack the script's own frame can be, from inside a built-in function.
const BUILTIN_LEVELS: usize = 8;
/// In the registry, from a callback's failure until the script catches it.
const SET_ASIDE: &str = "the error that was set aside";
const LOGGED_BYTES: usize = 1024;

/// Stands for the value in [`SET_ASIDE`]. It is a type, so that no script can raise it and get another's value.
#[derive(Debug, thiserror::Error)]
#[error("a callback failed")]
struct SetAside;

pub(crate) fn create(lua: &Lua) -> Result<Table> {
    let builtins = lua.create_table()?;
    macro_rules! add {
        ($($name:ident: $function:expr),* $(,)?) => {
            $(builtins.set(stringify!($name), lua.create_function($function)?)?;)*
        };
    }
    add! {
        command: command,
        caught: caught,
        as_builtin: |lua, function| wrap(lua, function, call_wrapped),
        as_command: |lua, function| wrap(lua, function, call_command),
        as_insert: |lua, function| wrap(lua, function, append_or_call_wrapped),
        as_viewer: as_viewer,
        as_variadic: |lua, function| wrap(lua, function, metered::call_on_many),
        as_format: |lua, function| wrap(lua, function, metered::call_format),
        as_shift: |lua, function| wrap(lua, function, metered::call_shift),
        find: strings::find,
        match_first: strings::match_first,
        match_next: strings::match_next,
        locate_next: strings::locate_next,
        gsub: strings::gsub,
        rep: strings::rep,
        encode_json: json::encode,
        decode_json: json::decode,
        pack_message: |lua, given| packing::call(lua, "pack", packing::message::pack, given),
        unpack_message: |lua, given| packing::call(lua, "unpack", packing::message::unpack, given),
        unpack_one_message: |lua, given| packing::call(lua, "unpack_one", packing::message::unpack_one, given),
        unpack_limit_message: |lua, given| packing::call(lua, "unpack_limit", packing::message::unpack_limit, given),
        pack_layout: |lua, given| packing::call(lua, "pack", packing::layout::pack, given),
        unpack_layout: |lua, given| packing::call(lua, "unpack", packing::layout::unpack, given),
        size_layout: |lua, given| packing::call(lua, "size", packing::layout::size, given),
        note_line: |lua, error: Value| {
            with_context(|context| context.failed_line.set(script_line(lua, BUILTIN_LEVELS)));
            Ok(error)
        },
        sha1hex: strings::sha1hex,
        upper: |lua, text| strings::changed(lua, text, <[u8]>::make_ascii_uppercase),
        lower: |lua, text| strings::changed(lua, text, <[u8]>::make_ascii_lowercase),
        reverse: |lua, text| strings::changed(lua, text, <[u8]>::reverse),
        use_resp3: |_, is_resp3: bool| {
            with_context(|context| context.protocol.set(if is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 }));
            Ok(())
        },
        log: |_, text: LuaString| {
            let text = text.as_bytes();
            tracing::debug!(text = %text[..text.len().min(LOGGED_BYTES)].escape_ascii(), "a script logged");
            Ok(())
        },
        random: |_, ()| Ok(random()),
        seed: |_, seed: f64| {
            with_context(|context| context.random_state.set(u64::from(seed as i64 as u32) << 16 | 0x330e));
            Ok(())
        },
        bits: |_, (operator, left, right): (u8, f64, f64)| Ok(bits(operator, left, right)),
    }
    builtins.set("null", Value::NULL)?;
    Ok(builtins)
}

/// An error that names the caller's line if that is the script, as those of Lua's own functions do.
pub(crate) fn failure(lua: &Lua, message: impl std::fmt::Display) -> Error {
    match script_line(lua, 2) {
        Some(line) => Error::runtime(format_args!("{}:{line}: {message}", &CHUNK_NAME[1..])),
        None => Error::runtime(message),
    }
}

fn script_line(lua: &Lua, levels: usize) -> Option<usize> {
    let line = |frame: &mlua::debug::Debug| {
        frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
    };
    (0..levels).map_while(|level| lua.inspect_stack(level, line)).flatten().next()
}

pub(crate) fn cause_of(error: &Error) -> &Error {
    match error {
        Error::CallbackError { cause, .. } => cause_of(cause),
        Error::BadArgument { cause, .. } if matches!(**cause, Error::MemoryError(_)) => cause,
        _ => error,
    }
}

pub(crate) fn message_of(error: &Error) -> String {
    match cause_of(error) {
        Error::RuntimeError(message) | Error::SyntaxError { message, .. } => {
            message.split("\nstack traceback:").next().unwrap_or_default().into()
        }
        other => other.to_string(),
    }
}

/// Calls a script's function. The binding would turn its error into text, so that is set aside for [`caught`].
pub(crate) fn call_back(lua: &Lua, function: &Function, arguments: MultiValue) -> Result<Value> {
    match lua.globals().get::<Function>("pcall")?.call((function, arguments))? {
        (true, result) => Ok(result),
        (false, error) => {
            lua.set_named_registry_value(SET_ASIDE, caught(lua, error)?)?;
            Err(Error::external(SetAside))
        }
    }
}

/// Turns a caught error into what the script may see of it, or raises it again if the script must end.
fn caught(lua: &Lua, error: Value) -> Result<Value> {
    // Lua's own error is only a text, which a script can raise too.
    let was_refused = with_context(|context| context.heap.take_refusal());
    let is_out_of_memory = match &error {
        Value::Error(error) => matches!(cause_of(error), Error::MemoryError(_)),
        _ => was_refused,
    };
    if is_out_of_memory {
        with_context(pause::Context::run_out_of_memory);
    }
    match error {
        _ if with_context(pause::Context::is_ended) => Err(Error::runtime("the script was ended")),
        Value::Error(error) if cause_of(&error).downcast_ref::<SetAside>().is_some() => {
            let value = lua.named_registry_value(SET_ASIDE)?;
            lua.unset_named_registry_value(SET_ASIDE).map(|()| value)
        }
        Value::Error(error) => lua.create_string(message_of(&error)).map(Value::String),
        error => Ok(error),
    }
}

/// Returns the reply, and whether it is an error. The arguments come in a table, because the binding can hold
/// only so many values at once.
fn command(lua: &Lua, (arguments, count): (Table, usize)) -> Result<(Value, bool)> {
    let refuse = |error: &str| from_reply::read(lua, &mut error.as_bytes()).map(|error| (error, true));
    if count == 0 {
        return refuse("-ERR Please specify at least one argument for this call\r\n");
    }
    let (mut joined, mut ends) = (SmallVec::<[u8; 256]>::new(), SmallVec::<[usize; 8]>::new());
    for index in 1..=count {
        match arguments.raw_get(index)? {
            Value::String(text) => {
                let text = text.as_bytes();
                pause::copying(text.len(), 2 * joined.len())?;
                joined.extend_from_slice(&text);
            }
            Value::Integer(number) => joined.extend_from_slice(itoa::Buffer::new().format(number).as_bytes()),
            Value::Number(number) => {
                joined.extend_from_slice(tenure_commands::double_text(number).as_bytes())
            }
            _ => return refuse("-ERR Command arguments must be strings or integers\r\n"),
        }
        ends.push(joined.len());
    }
    let mut start = 0;
    let words: SmallVec<[_; 8]> =
        ends.iter().map(|&end| &joined[std::mem::replace(&mut start, end)..end]).collect();
    let reply = with_context(|context| context.call(Request::from_arguments(&words)))?;
    Ok((from_reply::read(lua, &mut &reply[..])?, reply[0] == b'-'))
}

/// Makes a C function of another. A tail call to that keeps the caller's frame, and so its line for errors.
fn wrap(lua: &Lua, function: Function, wrapper: ffi::lua_CFunction) -> Result<Function> {
    // SAFETY: the function is the only value on the stack, and the closure replaces it.
    unsafe { lua.exec_raw(function, |state| ffi::lua_pushcclosure(state, wrapper, 1)) }
}

unsafe extern "C-unwind" fn call_wrapped(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: `wrap` gave it that upvalue.
    unsafe { call_upvalue(state, 1) }
}

unsafe extern "C-unwind" fn call_command(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: Lua has called this, as it would `call_wrapped`.
    unsafe {
        with_context(|context| context.drops_reply.set(crate::interning::drops_results(state)));
        call_wrapped(state)
    }
}

unsafe fn call_upvalue(state: *mut ffi::lua_State, number: c_int) -> c_int {
    // SAFETY: a C function has room for one more value, and this frame has nothing to drop on an error.
    unsafe {
        ffi::lua_pushvalue(state, ffi::lua_upvalueindex(number));
        ffi::lua_insert(state, 1);
        ffi::lua_call(state, ffi::lua_gettop(state) - 1, ffi::LUA_MULTRET);
        ffi::lua_gettop(state)
    }
}

/// Of Lua's own `next`, one of its C functions, and what replaces that for a table with a metatable. The first is there
/// because `pairs` returns the first upvalue of the function that is running.
fn as_viewer(lua: &Lua, functions: (Function, Function, Function)) -> Result<Function> {
    // SAFETY: the functions are the only values on the stack, and the closure replaces them.
    unsafe { lua.exec_raw(functions, |state| ffi::lua_pushcclosure(state, call_viewer, 3)) }
}

unsafe extern "C-unwind" fn call_viewer(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: as in `call_upvalue`. The plain function gets the stack that Lua would have given it.
    unsafe {
        if ffi::lua_type(state, 1) != ffi::LUA_TTABLE || ffi::lua_getmetatable(state, 1) == 0 {
            return ffi::lua_tocfunction(state, ffi::lua_upvalueindex(2)).expect("it is Lua's own")(state);
        }
        ffi::lua_pop(state, 1);
        call_upvalue(state, 3)
    }
}

/// The usual `table.insert`, at the end of a table without a metatable, needs none of the sandbox's checks.
unsafe extern "C-unwind" fn append_or_call_wrapped(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: as in `call_wrapped`, and the first argument is used as a table only if it is one.
    unsafe {
        if ffi::lua_gettop(state) == 2 && ffi::lua_type(state, 1) == ffi::LUA_TTABLE {
            if ffi::lua_getmetatable(state, 1) == 0 {
                ffi::lua_rawseti_(state, 1, (ffi::lua_objlen(state, 1) as c_int).wrapping_add(1));
                return 0;
            }
            ffi::lua_pop(state, 1);
        }
        call_wrapped(state)
    }
}

/// From 0 up to 1. It is POSIX's `lrand48`, so that a seed gives the same draws as on Valkey.
fn random() -> f64 {
    let state = with_context(|context| {
        context.random_state.update(|state| state.wrapping_mul(0x5_deec_e66d).wrapping_add(11) % (1 << 48));
        context.random_state.get()
    });
    f64::from((state >> 17) as i32 % i32::MAX) / f64::from(i32::MAX)
}

/// The operators are numbered as `sandbox.lua` lists them.
fn bits(operator: u8, left: f64, right: f64) -> i32 {
    let [left, right] = [left, right].map(|number| number.round_ties_even() as i64 as u32);
    (match operator {
        1 => left & right,
        2 => left | right,
        3 => left ^ right,
        4 => left.wrapping_shl(right),
        5 => left.wrapping_shr(right),
        6 => (left as i32).wrapping_shr(right) as u32,
        7 => left.rotate_left(right),
        8 => left.rotate_right(right),
        _ => left.swap_bytes(),
    }) as i32
}
