//! The compute node: everything between a client's socket and the store.
//!
//! A [`Process`] has one [`NodeTask`] for each thread. Each is a node of its own, with its own address, runtime, pool links,
//! store and clients. The nodes of a process reach each other as any others do.
//!
//! The modules are layers, and each uses only those below it:
//!
//! | Module | Job |
//! |---|---|
//! | `node` | Starts the threads, and leaves the cluster |
//! | `serving` | Accepts connections, reads their requests and writes their replies |
//! | `commands`, `metrics` | Answers a request about the node; redirects one that has keys, or admits it as an operation |
//! | `forward` | Carries channels to other nodes, and admits the operations that come on them |
//! | `routing` | Gives an operation to this worker's store or to a channel, or holds it until its partition is served |
//! | `execution` | Runs it when the store calls back, which encodes the reply |
//! | `replies` | Puts the reply in its connection's or its channel's queue, which the layer that owns the socket empties |
//! | `worker` | One thread's state, for all the layers above |
//! | `operation`, `channel`, `client`, `shared` | The parts of that state |
//! | `flight`, `work`, `heat`, `latency`, `config` | Plain data |

mod channel;
mod client;
mod commands;
mod config;
mod execution;
mod flight;
mod forward;
mod heat;
mod latency;
mod metrics;
mod node;
mod operation;
mod replies;
mod routing;
mod script_changes;
mod serving;
mod shared;
mod work;
mod worker;

pub use config::Config;
pub use node::{Error, LONGEST_LEAVE, NodeTask, PlannerTask, Process};
pub use shared::Handle;
