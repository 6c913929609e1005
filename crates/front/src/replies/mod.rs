//! The way up: from an operation's answer to whoever waits for it. Nothing here starts any work.

mod client;
mod operations;
mod refusals;
mod timing;

pub use client::{answer, answer_now, charge};
pub use operations::{conclude, not_sent, settle, settle_batch};
pub use refusals::refuse;
pub use timing::note_latency;
