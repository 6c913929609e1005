//! The state of client connections: their buffers, their sessions and the order of their replies.

mod anonymous;
mod arena;
pub mod backlog;
mod clients;
mod connection;
mod gaps;
mod input;
mod output;
mod pauses;
mod refusals;
mod session;

pub use clients::Clients;
pub use connection::{Connection, Port};
pub use gaps::GRACE;
pub use output::{Encoded, Ticket};
pub use refusals::EVERY_SLOT;
pub use session::{Pending, Role, Session};
