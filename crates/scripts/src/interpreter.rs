//! A sandboxed Lua state, which runs one script at a time and keeps nothing of it but its compiled code.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use bytes::BytesMut;
use corosensei::stack::DefaultStack;
use mlua::chunk::ChunkMode;
use mlua::{Error, Function, Lua, LuaOptions, StdLib, Table, Value};
use rustc_hash::FxHashMap;
use tenure_commands::{Call, plain_name};
use tenure_resp::{Protocol, Reply};

use crate::heap::Heap;
use crate::pause::{self, with_context};
use crate::source::Name;
use crate::{Source, builtins, to_reply};

pub(crate) const CHUNK_NAME: &str = "@user_script";
/// For Lua's 200 nested C calls and our own recursion. Pages that stay untouched cost nothing.
const STACK_BYTES: usize = 8 << 20;
/// On one thread. A script keeps its interpreter between slices.
const MOST_INTERPRETERS: usize = 1024;
const MOST_IDLE: usize = 4;
const MOST_IDLE_BYTES: usize = 4 << 20;
const MOST_COMPILED: usize = 512;

thread_local! {
    static IDLE: RefCell<Vec<(Interpreter, DefaultStack)>> = const { RefCell::new(Vec::new()) };
    /// Each interpreter that this thread made has a clone, wherever it is dropped.
    static COUNTED: Arc<()> = Arc::new(());
}

pub(crate) struct Interpreter {
    compiled: FxHashMap<Name, Function>,
    environment: Table,
    run: Function,
    pub lua: Lua,
    pub heap: Rc<Heap>,
    _counted: Arc<()>,
}

impl Drop for Interpreter {
    fn drop(&mut self) {
        // SAFETY: `new` attached it.
        unsafe { self.heap.detach(&self.lua) };
    }
}

impl Interpreter {
    /// With a stack to run it on. An error is the reply's text.
    pub fn take() -> Result<(Interpreter, DefaultStack), String> {
        if let Some(idle) = IDLE.with_borrow_mut(Vec::pop) {
            return Ok(idle);
        }
        if COUNTED.with(Arc::strong_count) > MOST_INTERPRETERS {
            return Err(format!("ERR a thread is at its limit of {MOST_INTERPRETERS} unfinished scripts"));
        }
        let stack =
            DefaultStack::new(STACK_BYTES).map_err(|error| format!("ERR no stack for a script: {error}"))?;
        Ok((Interpreter::new().expect("the sandbox loads"), stack))
    }

    pub fn is_worth_keeping(&self) -> bool {
        self.heap.bytes() <= MOST_IDLE_BYTES
    }

    pub fn put_back(self, stack: DefaultStack) {
        if self.is_worth_keeping() && IDLE.with_borrow(Vec::len) < MOST_IDLE {
            IDLE.with_borrow_mut(|idle| idle.push((self, stack)));
        }
    }

    fn new() -> mlua::Result<Interpreter> {
        let lua = Lua::new_with(StdLib::STRING | StdLib::TABLE | StdLib::MATH, LuaOptions::new())?;
        let sandbox = lua.load(include_str!("sandbox.lua")).set_name("=builtin");
        let (environment, run) = sandbox.call(builtins::create(&lua)?)?;
        // SAFETY: `drop` detaches it.
        let (heap, _counted) = (unsafe { Heap::attach(&lua) }?, COUNTED.with(Arc::clone));
        Ok(Interpreter { compiled: FxHashMap::default(), environment, run, lua, heap, _counted })
    }

    pub fn compile(&mut self, source: &Source) -> Result<Function, String> {
        if let Some(function) = self.compiled.get(&source.name) {
            return Ok(function.clone());
        }
        // Lua does not verify compiled code, so only text is taken.
        let chunk = self.lua.load(source.code()).set_name(CHUNK_NAME).set_mode(ChunkMode::Text);
        let function = chunk.set_environment(self.environment.clone()).into_function();
        let function = function.map_err(|error| {
            format!("ERR Error compiling script (new function): {}", builtins::message_of(&error))
        })?;
        if self.compiled.len() == MOST_COMPILED {
            self.compiled.clear();
        }
        self.compiled.insert(source.name, function.clone());
        Ok(function)
    }

    /// Returns the encoded reply. To be called inside [`pause::enter`].
    pub fn evaluate(&mut self, source: &Source, call: &Call, protocol: Protocol) -> BytesMut {
        let mut output = BytesMut::new();
        let reply = &mut Reply::new(&mut output, protocol);
        match self.compile(source).map(|script| self.call(script, call, reply)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => {
                if let Error::MemoryError(_) = builtins::cause_of(&error) {
                    with_context(pause::Context::run_out_of_memory);
                }
                reply.rewind(0);
                reply.error(format_args!("ERR {}", builtins::message_of(&error)));
            }
            Err(error) => reply.error(error),
        }
        output
    }

    fn call(&self, script: Function, call: &Call, reply: &mut Reply<'_>) -> mlua::Result<()> {
        let operands = call.request().arguments_from(3);
        let has_stand_in = call.key_count() == 1 && plain_name(call.key(0)) == Call::STAND_IN_KEY;
        let keys = operands.clone().take(call.key_count()).skip(has_stand_in.into());
        let keys = self.list(keys.map(plain_name))?;
        let arguments = self.list(operands.skip(call.key_count()))?;
        let function = call
            .command()
            .name
            .starts_with("fcall")
            .then(|| self.lua.create_string(call.request().argument(1)));
        match self.run.call((script, keys, arguments, function.transpose()?))? {
            (true, result) => to_reply::write(&result, reply, 0)?,
            (false, Value::String(error)) => {
                let mut text = error.as_bytes().to_vec();
                if let Some(line) = with_context(|context| context.failed_line.get()) {
                    text.extend(format!(" script: on {CHUNK_NAME}:{line}.").bytes());
                }
                to_reply::write_error(&text, reply);
            }
            (false, _) => reply.error("ERR unknown error"),
        }
        Ok(())
    }

    fn list<'a>(&self, items: impl ExactSizeIterator<Item = &'a [u8]>) -> mlua::Result<Table> {
        let list = self.lua.create_table_with_capacity(items.len(), 0)?;
        for (index, item) in items.enumerate() {
            pause::copying(item.len(), 0)?;
            list.raw_seti(index + 1, self.lua.create_string(item)?)?;
        }
        Ok(list)
    }
}
