//! Lua's C functions whose work the size of the heap does not bound, in forms that count it.

use std::ffi::{c_char, c_int};

use mlua::ffi;

use crate::heap::MAX_BYTES;
use crate::pause::{self, with_context};

/// For each argument, since `%99.99f` can take over ten microseconds.
const FORMAT_EFFORT: usize = 128;
/// Of a string that is read as a number, in a unit of effort.
const DIGITS_PER_EFFORT: usize = 16;

/// For a function of any number of arguments, which can all be the same long string.
pub(crate) unsafe extern "C-unwind" fn call_on_many(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: Lua calls it, as a closure over a C function.
    unsafe { call_after(state, effort_of_strings(state)) }
}

pub(crate) unsafe extern "C-unwind" fn call_format(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: as in `call_on_many`.
    unsafe { call_after(state, effort_of_strings(state) + FORMAT_EFFORT * ffi::lua_gettop(state) as usize) }
}

/// For `table.insert` and `table.remove` with a position. They visit every position up to the end, filled or not.
pub(crate) unsafe extern "C-unwind" fn call_shift(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: as in `call_on_many`. A missing argument reads as zero.
    unsafe { call_after(state, (ffi::lua_objlen(state, 1) as f64 - ffi::lua_tonumber(state, 2)) as usize) }
}

unsafe fn effort_of_strings(state: *mut ffi::lua_State) -> usize {
    // SAFETY: these are the running function's arguments.
    let bytes: usize = unsafe {
        let strings = (1..=ffi::lua_gettop(state)).filter(|&at| ffi::lua_type(state, at) == ffi::LUA_TSTRING);
        strings.map(|at| ffi::lua_objlen(state, at)).sum()
    };
    if bytes > MAX_BYTES {
        with_context(pause::Context::run_out_of_memory);
    }
    bytes / DIGITS_PER_EFFORT
}

/// The wrapped function runs in this one's frame, so its errors read as they would have.
unsafe fn call_after(state: *mut ffi::lua_State, effort: usize) -> c_int {
    // SAFETY: the caller's one upvalue is a C function that has none, and no frame here has anything to drop.
    unsafe {
        if pause::work(effort, 0).is_err() {
            pause::raise(state);
        }
        ffi::lua_tocfunction(state, ffi::lua_upvalueindex(1)).expect("it is a C function")(state)
    }
}

unsafe extern "C" {
    fn strcmp(left: *const c_char, right: *const c_char) -> c_int;
}

/// Stands in for the C library's, which is the same as `strcmp` in a program that never sets a locale. Lua's `<`
/// calls it once for every zero byte of its strings, and nothing else can make that loop pause.
#[unsafe(no_mangle)]
unsafe extern "C" fn strcoll(left: *const c_char, right: *const c_char) -> c_int {
    // SAFETY: the two have the same contract. An ended script's answer is never used, and any but zero ends the loop.
    if pause::within_step(1, 0, false) { unsafe { strcmp(left, right) } } else { 1 }
}
