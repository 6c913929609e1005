//! How a script hands control back.
//!
//! Lua 5.1 cannot yield inside `pcall`, a metamethod or a callback. So a script runs on a machine stack of its own,
//! and switches away from that: every few instructions, as it works inside a built-in function, and for each
//! command. Its frames cannot be unwound from outside. To end it, it is resumed with nothing, and from then on every
//! pause raises an error that the sandbox lets nothing catch.

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null;

use bytes::BytesMut;
use corosensei::Yielder;
use mlua::{Error, Lua, Result, ffi};
use tenure_resp::{Protocol, Request};

/// This bounds the steps that cannot pause, such as growing a table, to what a worker may spend on one turn.
pub(crate) const MAX_HEAP_BYTES: usize = 32 << 20;
const MOST_INSTRUCTIONS: usize = 128;
/// One instruction may pass over the whole heap. So the larger that is, the fewer run between two pauses.
const BYTES_PER_PAUSE: usize = 16 << 20;
/// A unit of effort is some tens of nanoseconds.
const EFFORT_PER_PAUSE: usize = 512;

pub(crate) struct Pause {
    pub held_bytes: usize,
    pub need: Need,
}

pub(crate) enum Need {
    Time,
    Command(Request, Protocol),
    /// It cannot go on.
    Memory,
}

/// The command's reply, if there was a command. `None` ends the script.
pub(crate) type Resume = Option<BytesMut>;

/// What belongs to one run of a script.
pub(crate) struct Context {
    /// Of the replies that the script sees.
    pub protocol: Cell<Protocol>,
    pub random_state: Cell<u64>,
    /// Where the error that ended the script was raised.
    pub failed_line: Cell<Option<usize>>,
    yielder: *const Yielder<Resume, Pause>,
    lua: Lua,
    heap_bytes_before: usize,
    effort: Cell<usize>,
    is_ended: Cell<bool>,
}

thread_local! {
    /// Not null exactly while this thread is on a script's stack, at the bottom of which the context lies.
    static CURRENT: Cell<*const Context> = const { Cell::new(null()) };
}

/// Runs `script`, which may pause. To be called at the bottom of the yielder's stack.
pub(crate) fn enter<T>(
    yielder: &Yielder<Resume, Pause>,
    lua: Lua,
    seed: u64,
    script: impl FnOnce() -> T,
) -> T {
    let context = Context {
        protocol: Protocol::Resp2.into(),
        random_state: seed.into(),
        failed_line: None.into(),
        yielder,
        heap_bytes_before: lua.used_memory(),
        lua,
        effort: 0.into(),
        is_ended: false.into(),
    };
    context.set_hook(context.heap_bytes_before);
    CURRENT.set(&context);
    let result = script();
    CURRENT.set(null());
    result
}

pub(crate) fn with_context<T>(action: impl FnOnce(&Context) -> T) -> T {
    // SAFETY: see `CURRENT`. The caller's frame is above the context, so it ends first.
    action(unsafe { CURRENT.get().as_ref() }.expect("a script is running"))
}

/// Counts work done outside Lua's instructions. `buffer_bytes`: what the caller holds outside Lua's heap, or is
/// about to.
#[inline]
pub(crate) fn work(effort: usize, buffer_bytes: usize) -> Result<()> {
    with_context(|context| {
        context.effort.set(context.effort.get() + effort);
        if context.effort.get() < EFFORT_PER_PAUSE {
            Ok(())
        } else {
            context.pause(buffer_bytes, Need::Time).map(drop)
        }
    })
}

/// As [`work`], before `added_bytes` are copied to a buffer of this length.
#[inline]
pub(crate) fn copying(added_bytes: usize, buffer_bytes: usize) -> Result<()> {
    work(1 + added_bytes / 64, buffer_bytes + added_bytes)
}

impl Context {
    pub fn call(&self, request: Request) -> Result<BytesMut> {
        self.pause(request.frame().len(), Need::Command(request, self.protocol.get()))
    }

    pub fn run_out_of_memory(&self) {
        _ = self.pause(0, Need::Memory);
    }

    pub fn is_ended(&self) -> bool {
        self.is_ended.get()
    }

    fn pause(&self, buffer_bytes: usize, need: Need) -> Result<BytesMut> {
        if !self.is_ended() {
            let heap_bytes = self.lua.used_memory();
            let held_bytes = heap_bytes.saturating_sub(self.heap_bytes_before) + buffer_bytes;
            self.effort.set(0);
            self.set_hook(heap_bytes + buffer_bytes);
            CURRENT.set(null());
            // SAFETY: `enter` borrows the yielder for as long as the context lives.
            let resumed = unsafe { &*self.yielder }.suspend(Pause { held_bytes, need });
            CURRENT.set(self);
            match resumed {
                Some(reply) => return Ok(reply),
                None => self.is_ended.set(true),
            }
        }
        Err(Error::runtime("the script was ended"))
    }

    fn set_hook(&self, heap_bytes: usize) {
        let instructions = (BYTES_PER_PAUSE / heap_bytes.max(1)).clamp(1, MOST_INSTRUCTIONS) as c_int;
        // SAFETY: the state is alive, and a hook may be set at any time.
        unsafe { ffi::lua_sethook(self.lua.state(), Some(hook), ffi::LUA_MASKCOUNT, instructions) };
    }
}

/// A plain C hook, since it runs every few hundred nanoseconds.
unsafe extern "C-unwind" fn hook(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    if with_context(|context| context.pause(0, Need::Time).is_err()) {
        // SAFETY: a hook has room on Lua's stack and may raise an error. This frame has nothing to drop.
        unsafe {
            ffi::lua_pushnil(state);
            ffi::lua_error(state);
        }
    }
}
