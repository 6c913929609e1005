//! What passes between a **front**, which has the clients, and an **owner**, which has a store.
//!
//! A front sends [`Order`]s, and gets an [`Answer`] to each. To the owner of its own node it hands them in batches. To any other
//! it sends them on a **channel**: a connection that opens with a [`handshake`], and then carries [`wire`] messages.
//!
//! S16: a front sends a partition's orders in **generations**. Once an order of a generation is not answered with a reply,
//! the owner runs no more of that generation. So the front can send them all again, in their order.

pub mod bulletin;
mod escort;
mod failure;
pub mod gauge;
mod get;
pub mod handshake;
pub mod link;
pub mod login;
pub mod marks;
pub mod moving;
pub mod news;
mod order;
mod recent_writes;
mod roll;
mod routes;
mod scratch;
mod script_changes;
mod served;
pub mod wire;
mod work;

pub use escort::{Escorted, Trailer};
pub use failure::Failure;
pub use get::{Get, Item, key_from};
pub use order::{Answer, Answered, Made, Messages, Order, Ordered, Sending};
pub use recent_writes::RecentWrites;
pub use roll::{Roll, Strip};
pub use routes::{Layout, Lister, Node, NodeId, PartitionId, Placement, Route, Routes, StandIns};
pub use scratch::Scratch;
pub use script_changes::{ScriptChanges, keep_script};
pub use served::{Asked, Attribution, Client, Served};
pub use work::{Following, Listing, Question, Step, Transaction, VERSION_BYTES, Work};

/// A reply up to this long is not counted by itself.
pub const FREE_REPLY_BYTES: usize = 1 << 10;
/// What an order holds besides its request: itself, its job, and a reply that is too short to be counted.
pub const OPERATION_BYTES: usize = 512 + FREE_REPLY_BYTES;
