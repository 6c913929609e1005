//! Lua's allocator. It is the one place that sees a step of Lua's grow costly while that step is under way.

use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::null_mut;
use std::rc::Rc;

use mlua::{Lua, Result, ffi};

use crate::pause;

/// What a script may have alive after a collection.
pub(crate) const MAX_LIVE_BYTES: usize = 32 << 20;
/// Lua cannot collect in the middle of a step, and joining strings takes twice their size.
pub(crate) const MAX_BYTES: usize = 2 * MAX_LIVE_BYTES + 2 * LEAST_GARBAGE_BYTES;
/// A collection for less would cost more than it gives.
const LEAST_GARBAGE_BYTES: usize = 4 << 20;
/// One instruction can take tens of milliseconds over a string or a table of this size. A value is smaller.
pub(crate) const LARGE_BYTES: usize = 5 << 20;
/// So can the collector over this many objects.
const MANY_BLOCKS: usize = 200_000;
/// These are never refused: the binding makes some where it could not handle an error.
const SMALL_BYTES: usize = 1 << 10;
/// Of a table's key, value and link.
const NODE_BYTES: usize = 40;
/// Lua's hash has no seed, so filling a table's new nodes can take quadratic time.
const MANY_NODES: usize = 8192;

pub(crate) struct Heap {
    bytes: Cell<usize>,
    /// Those made since it was attached, less those freed.
    blocks: Cell<usize>,
    large_blocks: Cell<usize>,
    has_refused: Cell<bool>,
    inner: ffi::lua_Alloc,
    inner_data: *mut c_void,
}

impl Heap {
    /// # Safety
    /// It must be [detached](Self::detach) before it is dropped.
    pub unsafe fn attach(lua: &Lua) -> Result<Rc<Heap>> {
        // Without a limit, the binding assumes that no allocation fails.
        lua.set_memory_limit(usize::MAX)?;
        let (bytes, mut inner_data) = (lua.used_memory().into(), null_mut());
        // SAFETY: the state is alive. All blocks still come from its own allocator, and the caller keeps the heap.
        unsafe {
            let inner = ffi::lua_getallocf(lua.state(), &mut inner_data);
            let (blocks, large_blocks, has_refused) = Default::default();
            let heap = Rc::new(Heap { bytes, blocks, large_blocks, has_refused, inner, inner_data });
            ffi::lua_setallocf(lua.state(), allocate, Rc::as_ptr(&heap).cast_mut().cast());
            Ok(heap)
        }
    }

    /// # Safety
    /// It is attached to `lua`.
    pub unsafe fn detach(&self, lua: &Lua) {
        // SAFETY: this is the state's own allocator.
        unsafe { ffi::lua_setallocf(lua.state(), self.inner, self.inner_data) };
    }

    /// With its garbage.
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// Whether an allocation has failed since the last call.
    pub fn take_refusal(&self) -> bool {
        self.has_refused.take()
    }

    fn refuse(&self) -> *mut c_void {
        self.has_refused.set(true);
        null_mut()
    }

    /// Whether any instruction may take long.
    pub fn is_unwieldy(&self) -> bool {
        self.large_blocks.get() > 0 || self.blocks.get() > MANY_BLOCKS
    }

    /// The size at which to collect all garbage, if it has none now. Lua's own collector takes one small step for
    /// each allocation, however large, so it falls behind.
    pub fn next_collection(&self) -> usize {
        let live = self.bytes();
        (2 * live).clamp(2 * LEAST_GARBAGE_BYTES, MAX_LIVE_BYTES).max(live + LEAST_GARBAGE_BYTES)
    }
}

unsafe extern "C" fn allocate(heap: *mut c_void, block: *mut c_void, old: usize, new: usize) -> *mut c_void {
    // SAFETY: `attach` gave Lua this pointer.
    let heap = unsafe { &*heap.cast::<Heap>() };
    if new > old.max(SMALL_BYTES) {
        if new - old > MAX_BYTES.saturating_sub(heap.bytes()) {
            return heap.refuse();
        }
        let nodes = new / NODE_BYTES;
        let may_be_nodes = block.is_null() && new.is_multiple_of(NODE_BYTES) && nodes.is_power_of_two();
        let is_long = new >= LARGE_BYTES || may_be_nodes && nodes >= MANY_NODES;
        // An ended script gets the rest, since the binding does not expect its stack to fail to grow.
        if !pause::within_step(new / 64, new - old, is_long) && (is_long || may_be_nodes) {
            return heap.refuse();
        }
    }
    let count = |count: &Cell<usize>, least: usize| {
        count.update(|count| (count + usize::from(new >= least)).saturating_sub(usize::from(old >= least)));
    };
    count(&heap.blocks, 1);
    count(&heap.large_blocks, LARGE_BYTES);
    heap.bytes.update(|bytes| bytes + new - old);
    // SAFETY: these are the arguments that Lua would have given it. It ends the process if it fails.
    unsafe { (heap.inner)(heap.inner_data, block, old, new) }
}
