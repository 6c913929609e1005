//! Test support: does Tenure answer as Valkey does?
//!
//! A [`Script`] draws commands, valid and not, from a seed. [`compare()`] sends them to two [`Server`]s: a real
//! [`Valkey`], and either a [`Model`] (the command crate over a map) or a [`Connection`] to a real cluster.
//! Everything here panics on failure.

mod compare;
mod connection;
mod listened;
mod model;
mod script;
mod templates;
mod valkey;

pub use compare::{assert_same_keys, compare};
pub use connection::{Answer, Connection, Server};
pub use listened::Listened;
pub use model::Model;
pub use script::Script;
pub use templates::Family;
pub use valkey::Valkey;
