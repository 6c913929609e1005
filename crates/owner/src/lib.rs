//! The owner: runs fronts' orders in a node's store, and answers them. It knows nothing of clients or of routes.
//!
//! The node's own front is its [`Neighbour`], and hands it batches. Any other is a **caller**, on a channel.
//!
//! | Module | Job |
//! |---|---|
//! | `serving`, `caller`, `window` | Reads a caller's orders as there is room, and writes their answers |
//! | `gateways` | Holds a gateway to what a client may do, and relays its reads of hot keys |
//! | `overtaking` | Holds a write that may have come too late, until its front has vouched for it |
//! | `get`, `job`, `listing` | Has the store run a brief read or an order |
//! | `execution` | Applies its work to its keys |
//! | `listening`, `posting`, `board`, `bequests` | Tells fronts of messages, and of changes to the keys that their clients wait for |
//! | `origins` | Counts callers' orders in the node's statistics, and asks who sent them |
//! | `fence` | Voids the writes that their front may have given up on |
//! | `replies` | Stops the store from making replies while too many have not left |

mod bequests;
mod board;
mod caller;
mod changes;
mod counting;
mod execution;
mod fence;
mod gateways;
mod get;
mod intake;
mod job;
mod keyspace;
mod listening;
mod listing;
mod origins;
mod overtaking;
mod owner;
mod posting;
mod replies;
mod serving;
mod window;

pub use gateways::Trust;
pub use get::Job;
pub use owner::{Neighbour, Owner};
