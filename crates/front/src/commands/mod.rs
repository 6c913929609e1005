//! What is done with each request: keyed commands are admitted or redirected, and the rest are answered here.

mod access;
mod acl;
mod blocking;
mod checking;
mod clients;
mod cluster;
mod cluster_scan;
mod common;
mod costs;
mod databases;
mod dispatch;
mod functions;
mod gathering;
mod keyed;
mod keyspace;
mod latency;
mod listing;
mod map_forms;
mod pages;
mod pipelines;
mod scripts;
mod server;
mod session;
mod spanning;
mod subscribing;
mod totals;
mod transaction;
mod watch;

pub use access::{GatewayLogin, follow_users, log_in_gateway, log_out};
pub use cluster::{announcement, is_in_map};
pub use dispatch::{dispatch, reject_malformed, run_parked};
pub use pipelines::redirect_of_message;
