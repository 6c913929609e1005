//! The memory node: a durable byte array with three verbs. It knows nothing of what the bytes mean.
//!
//! One thread serves every connection and owns all state; other threads only make the disk's system calls.
//! A process with several members also has [`Ports`], through which they share their connections.
//!
//! ```text
//! READ ─────────────────────────────────────────────► image (memory) ──► reply
//! WRITE, CAS ──► open batch ──► journal, one sync ──► image (memory) ──► reply
//!      │                                                │ ▲
//!      │                                     write-back ▼ │ loading, after a restart
//!      └─ a long one's blocks, beforehand ──────────► image file
//! ```
//!
//! [`start`] is the node on the real machine. [`serve`] is the same node over any [`Disk`], which is how the
//! simulator runs it.

mod disk;
mod error;
mod files;
mod pages;
mod process;
mod serving;
mod storage;
#[cfg(feature = "testing")]
pub mod testing;

pub use disk::{Area, BLOCK_BYTES, Disk, Extent, Mark, pieces};
pub use error::Error;
pub use pages::{Excerpt, Pages};
pub use process::{Config, run, start, start_ports};
pub use serving::{Entrance, IsDispensable, Lobby, Options, Ports, Standing, serve};
pub use storage::image_area_bytes;
