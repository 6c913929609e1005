//! The compute node: a front and an owner, joined to the pool and the control plane.
//!
//! A [`Process`] has one [`NodeTask`] for each thread. Each is a node of its own, with its own address, runtime, pool links,
//! store and clients. The nodes of a process reach each other as any others do.
//!
//! | Module | Job |
//! |---|---|
//! | `process`, `common`, `http` | The threads, and the little that they share |
//! | `lifecycle`, `address_conflicts` | How a node starts and leaves |
//! | `node`, `routes`, `readings`, `demand` | What a node is to its front and its owner |
//! | `holder` | What it is to the control plane |
//! | `lines` | What it is to the other end of a move |

mod address_conflicts;
mod common;
mod config;
mod demand;
mod followers;
mod gateways;
mod holder;
mod http;
mod lifecycle;
mod lines;
mod node;
mod process;
mod readings;
mod routes;

pub use common::Handle;
pub use config::Config;
pub use lifecycle::{Error, LONGEST_LEAVE, NodeTask};
pub use process::{PlannerTask, Process};
pub use tenure_front::LONGEST_LOOK;
