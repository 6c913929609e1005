//! The compute node: everything between a client's socket and the store.
//!
//! A node is one [`Seed`] a thread. Each grows into a worker with its own runtime, pool links, store and share
//! of the client connections. Workers share only their mailboxes and a few tables (`node`).
//!
//! A request's path:
//!
//! 1. `client` reads it, and gives it a place in its connection's order of replies.
//! 2. `commands` answers it if it is about the connection, the node or the cluster. If it has keys,
//!    `routing::placement` either redirects the client or admits it, as an `Operation`.
//! 3. `routing::lanes` gives the operation to this worker's store, or to a `forward` channel that leads to a
//!    sibling thread or another node, or holds it until someone serves its partition.
//! 4. `tenure_store` executes it, which encodes the reply. `client` writes the turn's replies in one system call.

mod arena;
mod client;
mod commands;
mod config;
mod exile;
mod farewell;
mod forward;
mod guesses;
mod heat;
mod holder;
mod http;
mod latency;
mod lifecycle;
mod metrics;
mod namesakes;
mod node;
mod operation;
mod routing;
mod scratch;
mod slow_log;
mod work;
mod worker;

pub use config::Config;
pub use lifecycle::{Error, LONGEST_LEAVE};
pub use node::{Handle, Node, PlannerSeed, Seed};
