//! Lua scripts.
//!
//! The node that receives an `EVAL` or `EVALSHA` makes an [`Eval`] of it with its [`Library`]. That holds the
//! script's text, so it can be executed anywhere. A [`Run`] executes it against a keyspace, and stops when that
//! says so, as a [`Sequence`](tenure_commands::Sequence) does. It touches only the keyspace and the reply, so it
//! may be dropped at any stop and begun again.

mod aside;
mod builtins;
mod eval;
mod from_reply;
mod functions;
mod heap;
mod interning;
mod interpreter;
mod json;
mod library;
mod metered;
mod packing;
mod pattern;
mod pause;
mod run;
mod script;
mod source;
mod strings;
mod to_reply;

pub use eval::Eval;
pub use functions::Functions;
pub use library::{Library, Precompiled};
pub use run::Run;
pub use source::{Name, Source};
