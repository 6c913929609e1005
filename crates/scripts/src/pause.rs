//! How a script hands control back.
//!
//! Lua 5.1 cannot yield inside `pcall`, a metamethod or a callback. So a script runs on a machine stack of its own,
//! and switches away from that: every few instructions, as it works inside a built-in function, and for each
//! command. Its frames cannot be unwound from outside. To end it, it is resumed with nothing, and from then on every
//! pause raises an error that the sandbox lets nothing catch.
//!
//! Each pause says whether the work up to the next may take long. If so, that is done [on another thread](crate::script).

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null;
use std::rc::Rc;

use bytes::BytesMut;
use corosensei::Yielder;
use mlua::{Error, Lua, Result, ffi};
use tenure_resp::{Protocol, Request};

use crate::heap::{Heap, LARGE_BYTES, MAX_LIVE_BYTES};

const MOST_INSTRUCTIONS: usize = 128;
/// One instruction may pass over the whole heap. So the larger that is, the fewer run between two pauses.
const BYTES_PER_PAUSE: usize = 16 << 20;
/// A unit of effort is some tens of nanoseconds.
const MOST_EFFORT: usize = 512;
/// But a unit too may pass over a whole table.
const EFFORT_PER_INSTRUCTION: usize = 8;
/// Too much for a worker to do at once.
const LONG_EFFORT: usize = 128 << 10;

pub(crate) struct Pause {
    pub held_bytes: usize,
    pub need: Need,
    pub may_take_long: bool,
}

pub(crate) enum Need {
    Time,
    Command {
        request: Request,
        protocol: Protocol,
        drops_reply: bool,
    },
    /// It cannot go on.
    Memory,
}

/// The command's reply, if there was a command. `None` ends the script.
pub(crate) type Resume = Option<BytesMut>;

/// What belongs to one run of a script.
pub(crate) struct Context {
    /// Of the replies that the script sees.
    pub protocol: Cell<Protocol>,
    /// The script has no use for the reply to the command that it is calling.
    pub drops_reply: Cell<bool>,
    pub random_state: Cell<u64>,
    /// Where the error that ended the script was raised.
    pub failed_line: Cell<Option<usize>>,
    yielder: *const Yielder<Resume, Pause>,
    lua: Lua,
    state: *mut ffi::lua_State,
    pub heap: Rc<Heap>,
    heap_bytes_before: usize,
    next_collection: Cell<usize>,
    /// Until the next pause.
    effort_left: Cell<usize>,
    is_in_long_step: Cell<bool>,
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
    heap: Rc<Heap>,
    seed: u64,
    script: impl FnOnce() -> T,
) -> T {
    // An earlier script may have left one.
    heap.take_refusal();
    let context = Context {
        protocol: Protocol::Resp2.into(),
        drops_reply: false.into(),
        random_state: seed.into(),
        failed_line: None.into(),
        yielder,
        state: lua.state(),
        lua,
        heap_bytes_before: heap.bytes(),
        next_collection: heap.next_collection().into(),
        heap,
        effort_left: 0.into(),
        is_in_long_step: false.into(),
        is_ended: false.into(),
    };
    context.plan_next_pause(context.heap_bytes_before);
    set_current(&context);
    let result = script();
    set_current(null());
    result
}

/// Not inlined, nor is [`set_current`], or the variable's address could be kept over a change of thread.
#[inline(never)]
fn current() -> *const Context {
    CURRENT.get()
}

#[inline(never)]
fn set_current(context: *const Context) {
    CURRENT.set(context);
}

pub(crate) fn with_context<T>(action: impl FnOnce(&Context) -> T) -> T {
    // SAFETY: see `CURRENT`. The caller's frame is above the context, so it ends first.
    action(unsafe { current().as_ref() }.expect("a script is running"))
}

/// Counts work done outside Lua's instructions, beforehand if it may be long. `buffer_bytes`: what the caller holds
/// outside Lua's heap, or is about to.
#[inline]
pub(crate) fn work(effort: usize, buffer_bytes: usize) -> Result<()> {
    with_context(|context| {
        if context.spend(effort) { Ok(()) } else { context.rest(buffer_bytes, effort >= LONG_EFFORT) }
    })
}

/// As [`work`], from the middle of one of Lua's own steps, where its state must not be touched. There may be no
/// script. False if the script has been ended.
#[inline]
pub(crate) fn within_step(effort: usize, added_bytes: usize, is_long: bool) -> bool {
    // SAFETY: as in `with_context`.
    let Some(context) = (unsafe { current().as_ref() }) else { return true };
    if is_long {
        context.is_in_long_step.set(true);
    }
    context.spend(effort) && !is_long || context.pause(added_bytes, Need::Time).is_ok()
}

/// As [`work`], before `added_bytes` are copied to a buffer of this length.
#[inline]
pub(crate) fn copying(added_bytes: usize, buffer_bytes: usize) -> Result<()> {
    work(1 + added_bytes / 64, buffer_bytes + added_bytes)
}

impl Context {
    pub fn call(&self, request: Request) -> Result<BytesMut> {
        self.is_in_long_step.set(false);
        let (protocol, drops_reply) = (self.protocol.get(), self.drops_reply.get());
        self.pause(request.frame().len(), Need::Command { request, protocol, drops_reply })
    }

    pub fn run_out_of_memory(&self) {
        _ = self.pause(0, Need::Memory);
    }

    pub fn is_ended(&self) -> bool {
        self.is_ended.get()
    }

    /// False if it is time to pause.
    #[inline]
    fn spend(&self, effort: usize) -> bool {
        self.effort_left.update(|left| left.saturating_sub(effort));
        self.effort_left.get() > 0
    }

    /// A pause between two of Lua's steps, where garbage can be collected.
    fn rest(&self, buffer_bytes: usize, next_is_long: bool) -> Result<()> {
        if self.heap.bytes() > self.next_collection.get() {
            self.collect(buffer_bytes)?;
        }
        self.is_in_long_step.set(next_is_long);
        self.pause(buffer_bytes, Need::Time).map(drop)
    }

    #[cold]
    fn collect(&self, buffer_bytes: usize) -> Result<()> {
        loop {
            self.pause(buffer_bytes, Need::Time)?;
            let before = self.heap.bytes();
            self.lua.gc_collect().inspect_err(|_| self.run_out_of_memory())?;
            if self.heap.bytes() <= MAX_LIVE_BYTES {
                self.next_collection.set(self.heap.next_collection());
                return Ok(());
            }
            // Each collection frees only half of the buffer in which Lua joins strings.
            if self.heap.bytes() >= before {
                self.run_out_of_memory();
            }
        }
    }

    fn pause(&self, buffer_bytes: usize, need: Need) -> Result<BytesMut> {
        if !self.is_ended() {
            let held_bytes = self.heap.bytes().saturating_sub(self.heap_bytes_before) + buffer_bytes;
            let may_take_long =
                self.is_in_long_step.get() || self.heap.is_unwieldy() || buffer_bytes >= LARGE_BYTES;
            set_current(null());
            // SAFETY: `enter` borrows the yielder for as long as the context lives.
            let resumed = unsafe { &*self.yielder }.suspend(Pause { held_bytes, need, may_take_long });
            set_current(self);
            self.is_ended.set(resumed.is_none());
            self.plan_next_pause(self.heap.bytes() + buffer_bytes);
            if let Some(reply) = resumed {
                return Ok(reply);
            }
        }
        Err(Error::runtime("the script was ended"))
    }

    fn plan_next_pause(&self, bytes: usize) {
        let mut instructions = (BYTES_PER_PAUSE / bytes.max(1)).clamp(1, MOST_INSTRUCTIONS);
        let effort = (EFFORT_PER_INSTRUCTION * instructions).min(MOST_EFFORT);
        self.effort_left.set(if self.is_ended() { 0 } else { effort });
        if self.is_ended() || self.is_in_long_step.get() || bytes > self.next_collection.get() {
            instructions = 1;
        }
        // SAFETY: the state is alive, and a hook may be set at any time.
        unsafe { ffi::lua_sethook(self.state, Some(hook), ffi::LUA_MASKCOUNT, instructions as c_int) };
    }
}

/// A plain C hook, since it runs every few hundred nanoseconds.
unsafe extern "C-unwind" fn hook(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    if with_context(|context| context.rest(0, false).is_err()) {
        // SAFETY: a hook may raise an error, and this frame has nothing to drop.
        unsafe { raise(state) }
    }
}

/// Unwinds an ended script.
///
/// # Safety
/// Lua has called the caller, whose frames have nothing to drop.
pub(crate) unsafe fn raise(state: *mut ffi::lua_State) -> ! {
    // SAFETY: whatever Lua calls has room on its stack.
    unsafe {
        ffi::lua_pushnil(state);
        ffi::lua_error(state)
    }
}
