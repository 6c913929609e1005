//! Shares out the process's file descriptors, so that callers cannot take those that a node needs itself.
//!
//! The node's own count is the most that it has ever had open. So a link that breaks leaves its descriptor to
//! its successor, and not to the next client.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, getrlimit};

static ACCEPTED: AtomicU64 = AtomicU64::new(0);
static OWN: AtomicU64 = AtomicU64::new(0);
static MOST_OWN: AtomicU64 = AtomicU64::new(0);

/// How much of the limit on open files is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Ample,
    /// Three quarters. The rest is for nodes, and for callers that may yet prove to be nodes.
    ForNodesOnly,
    /// Seven eighths. The rest is for files, name lookups, and links that the node has never had before.
    Exhausted,
}

pub(crate) fn room() -> Room {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    match (ACCEPTED.load(Relaxed) + MOST_OWN.load(Relaxed)) * 8 / limit.max(1) {
        ..6 => Room::Ample,
        6 => Room::ForNodesOnly,
        _ => Room::Exhausted,
    }
}

/// Counts one descriptor until it is dropped.
pub(crate) struct Counted(&'static AtomicU64);

impl Counted {
    pub fn accepted() -> Counted {
        ACCEPTED.fetch_add(1, Relaxed);
        Counted(&ACCEPTED)
    }

    pub fn own() -> Counted {
        MOST_OWN.fetch_max(OWN.fetch_add(1, Relaxed) + 1, Relaxed);
        Counted(&OWN)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
