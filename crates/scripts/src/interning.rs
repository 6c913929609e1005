//! Lua's table of strings, with a hash of every byte.
//!
//! Lua's own hash reads 32 bytes at most, so strings that differ only in an id share a chain, and making them takes
//! quadratic time. It has no hook. So this defines all three functions of its `lstring.c`, which the linker then leaves out.
//! The structs are the starts of those of Lua 5.1.5, which is the last 5.1.
//!
//! An allocation may raise an error, so no frame here has anything to drop.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::slice;

use mlua::ffi;

/// Up to this length Lua's hash reads every byte. Such strings keep it, since it decides the order of a table's keys.
const SHORT_BYTES: usize = 31;
/// The collector's two whites. An object of the one that is not current is about to be freed.
const WHITES: u8 = 0b11;
/// The collector's phase in which it walks the chains.
const SWEEPING_STRINGS: u8 = 2;

#[repr(C)]
struct State {
    next: *mut c_void,
    _kind_colour_and_status: [u8; 3],
    _top_and_base: [*mut c_void; 2],
    shared: *mut Shared,
    call: *mut Call,
}

#[repr(C)]
struct Call {
    _stack_and_code: [*mut c_void; 4],
    wanted_results: c_int,
}

/// Whether the running function was called as a statement. Lua has no way to ask.
///
/// # Safety
/// Lua has called the caller with this state.
pub(crate) unsafe fn drops_results(state: *mut ffi::lua_State) -> bool {
    // SAFETY: a running function has a call.
    unsafe { (*(*state.cast::<State>()).call).wanted_results == 0 }
}

#[repr(C)]
struct Shared {
    chains: *mut *mut Text,
    text_count: u32,
    /// A power of two.
    chain_count: c_int,
    _allocator: [*mut c_void; 2],
    white: u8,
    phase: u8,
    _swept_chains: c_int,
    _lists: [*mut c_void; 6],
    _buffer_and_byte_counts: [usize; 7],
    _pace: [c_int; 2],
    _panic: *mut c_void,
    _registry: Value,
    main: *mut State,
}

#[repr(C)]
struct Value(f64, c_int);

/// Its bytes and a zero follow it.
#[repr(C)]
struct Text {
    next: *mut Text,
    kind: u8,
    colour: u8,
    keyword: u8,
    hash: u32,
    length: usize,
}

/// Its bytes follow it.
#[repr(C)]
struct UserData {
    next: *mut c_void,
    kind: u8,
    colour: u8,
    metatable: *mut c_void,
    environment: *mut c_void,
    length: usize,
}

const _: () = assert!(align_of::<Text>() == align_of::<f64>(), "Lua would pad the two heads");

unsafe extern "C-unwind" {
    fn luaM_realloc_(state: *mut State, block: *mut c_void, old: usize, new: usize) -> *mut c_void;
}

fn hash_of(bytes: &[u8]) -> u32 {
    if bytes.len() > SHORT_BYTES {
        return xxhash_rust::xxh3::xxh3_64(bytes) as u32;
    }
    let mix = |hash: u32, &byte: &u8| hash ^ (hash << 5).wrapping_add(hash >> 2).wrapping_add(byte.into());
    bytes.iter().rev().fold(bytes.len() as u32, mix)
}

fn chain_of(hash: u32, chain_count: c_int) -> usize {
    hash as usize & (chain_count as usize - 1)
}

/// # Safety
/// The state is alive.
unsafe fn allocate<T>(state: *mut State, bytes: usize) -> *mut T {
    // SAFETY: it raises an error if there is no memory.
    unsafe { luaM_realloc_(state, null_mut(), 0, bytes).cast() }
}

/// The one string that has these bytes.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn luaS_newlstr(state: *mut State, start: *const u8, length: usize) -> *mut Text {
    // SAFETY: Lua passes its state and that many bytes, and every chain holds whole strings.
    unsafe {
        let bytes = if length == 0 { &[] } else { slice::from_raw_parts(start, length) };
        let (shared, hash) = ((*state).shared, hash_of(bytes));
        let chain = || (*shared).chains.add(chain_of(hash, (*shared).chain_count));
        let mut text = *chain();
        while !text.is_null() {
            if (*text).hash == hash
                && slice::from_raw_parts(text.add(1).cast::<u8>(), (*text).length) == bytes
            {
                if (*text).colour & !(*shared).white & WHITES != 0 {
                    (*text).colour ^= WHITES;
                }
                return text;
            }
            text = (*text).next;
        }
        text = allocate(state, size_of::<Text>() + length + 1);
        let (kind, colour) = (ffi::LUA_TSTRING as u8, (*shared).white & WHITES);
        text.write(Text { next: chain().replace(text), kind, colour, keyword: 0, hash, length });
        let content = text.add(1).cast::<u8>();
        content.copy_from_nonoverlapping(bytes.as_ptr(), length);
        content.add(length).write(0);
        (*shared).text_count += 1;
        if (*shared).text_count > (*shared).chain_count as u32 {
            luaS_resize(state, 2 * (*shared).chain_count);
        }
        text
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn luaS_resize(state: *mut State, chain_count: c_int) {
    // SAFETY: as above. A new state has no chains, and a count of zero.
    unsafe {
        let shared = (*state).shared;
        if (*shared).phase == SWEEPING_STRINGS {
            return;
        }
        let bytes_of = |count: c_int| count as usize * size_of::<*mut Text>();
        let chains: *mut *mut Text = allocate(state, bytes_of(chain_count));
        chains.write_bytes(0, chain_count as usize);
        for old in 0..(*shared).chain_count as usize {
            let mut text = *(*shared).chains.add(old);
            while !text.is_null() {
                let follower = chains.add(chain_of((*text).hash, chain_count)).replace(text);
                text = (&raw mut (*text).next).replace(follower);
            }
        }
        luaM_realloc_(state, (*shared).chains.cast(), bytes_of((*shared).chain_count), 0);
        ((*shared).chains, (*shared).chain_count) = (chains, chain_count);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn luaS_newudata(
    state: *mut State,
    length: usize,
    environment: *mut c_void,
) -> *mut UserData {
    // SAFETY: Lua passes its state. Its collector looks for user data just behind the main thread.
    unsafe {
        let (shared, data) =
            ((*state).shared, allocate::<UserData>(state, size_of::<UserData>().saturating_add(length)));
        let next = (&raw mut (*(*shared).main).next).replace(data.cast());
        let (kind, colour) = (ffi::LUA_TUSERDATA as u8, (*shared).white & WHITES);
        data.write(UserData { next, kind, colour, metatable: null_mut(), environment, length });
        data
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use mlua::Lua;

    use super::*;

    #[test]
    fn strings_that_differ_only_in_an_id_share_no_long_chain() {
        for length in [40, 100, 270, 4000] {
            let lua = Lua::new();
            let make = "local pad = ('x'):rep(... / 2) jobs = {} \
                for id = 10000, 15000 do jobs[pad .. id .. pad] = id end collectgarbage() \
                for id = 10000, 15000 do assert(jobs[pad .. id .. pad] == id) end";
            lua.load(make).call::<()>(length).unwrap();
            // SAFETY: the state is alive and at rest.
            let longest = unsafe {
                let shared = &*(*lua.state().cast::<State>()).shared;
                assert_eq!(shared.main, lua.state().cast());
                let chains = slice::from_raw_parts(shared.chains, shared.chain_count as usize).iter();
                chains.map(|first| iter::successors(first.as_ref(), |text| text.next.as_ref()).count()).max()
            };
            assert!(longest < Some(12), "{longest:?} strings of {length} bytes share a chain");
        }
    }
}
