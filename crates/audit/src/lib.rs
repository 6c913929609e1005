//! A check of a cluster from outside.
//!
//! A [`Recording`] runs clients on plain sockets, while the caller causes faults, and ends by reading every
//! key back. [`check`] then judges the [`Record`]. Keys come in groups that share a hash tag, and each group
//! must behave as one sequential object. That covers linearizability, atomicity, the order of a pipeline,
//! expiry, durability, and that a refused request changes nothing.

mod client;
mod collection;
mod command;
mod linearizability;
mod model;
mod record;
mod recording;
mod text;
mod traffic;
mod verdict;
mod wire;

pub use client::Role;
pub use record::{Operation, Outcome, Record, tag};
pub use recording::{Options, Recording};
pub use verdict::{Verdict, check, is_retry_hint};
pub use wire::{Connection, Reply, SlotMap, slot};
