//! The way up: from an operation's answer to whoever waits for it. Nothing here starts any work.

mod client;
mod covers;
mod gets;
mod operations;
mod refusals;
mod timing;

pub use client::{answer, answer_now, charge};
pub use covers::answer_from_cover;
pub use gets::{settle_gets, spell_out};
pub use operations::{conclude, not_sent, settle_batch, settle_forwarded};
pub use refusals::{bar, refuse};
pub use timing::{note_latency, note_served, weigh_answers, weigh_gets};
