//! A local cluster of real `tenure` processes, for `tenure dev`, `tenure bench` and tests.
//!
//! No process outlives its [`Fleet`], even if this one is killed with SIGKILL.
//!
//! ```no_run
//! use tenure_fleet::{Client, Config, Fleet, NodeId};
//!
//! let mut fleet = Fleet::start(Config::new("target/debug/tenure", "/tmp/cluster"))?;
//! fleet.kill(NodeId::Compute(0))?;
//! let joiner = fleet.add_compute()?;
//! fleet.wait_until_ready()?;
//! Client::connect(fleet.address(joiner)?)?.call(&["DBSIZE"])?;
//! # anyhow::Ok(())
//! ```

mod client;
mod config;
mod fleet;
mod gateway;
mod port;
mod process;
mod proxy;
mod strain;
mod wire;

pub use client::{Client, ClientOptions, Reply, SLOTS, SlotRange};
pub use config::Config;
pub use fleet::{Fleet, NodeId};
pub use gateway::Gateway;
pub use port::Port;
pub use process::{State, Usage};
pub use strain::Strain;
pub use wire::{Replies, dial};
