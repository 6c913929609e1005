//! Shares out the process's file descriptors, so that callers cannot take those that a node needs itself.
//!
//! The node's own count is the most that it has ever had open. So a link that breaks leaves its descriptor to
//! its successor, and not to the next client.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, getrlimit};

static ACCEPTED: AtomicU64 = AtomicU64::new(0);
/// Those of the accepted that have yet to say who they are, and give way to others.
static PENDING: AtomicU64 = AtomicU64::new(0);
static OWN: AtomicU64 = AtomicU64::new(0);
static MOST_OWN: AtomicU64 = AtomicU64::new(0);

/// How much of the limit on open files is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Ample,
    /// Three quarters. The rest is for nodes and gateways, and for callers that may yet prove to be such.
    ForPeersOnly,
    /// Seven eighths. The rest is for files, name lookups, and links that the node has never had before.
    Exhausted,
}

pub(crate) fn room() -> Room {
    match taken() * 8 / limit() {
        ..6 => Room::Ample,
        6 => Room::ForPeersOnly,
        _ => Room::Exhausted,
    }
}

/// Gateways may have half of the room for peers. They need only a client's login, so the rest is kept for nodes.
pub fn has_room_for_gateway() -> bool {
    taken().saturating_sub(PENDING.load(Relaxed)) * 16 / limit() < 13
}

fn taken() -> u64 {
    ACCEPTED.load(Relaxed) + MOST_OWN.load(Relaxed)
}

fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).max(1)
}

/// Counts one descriptor until it is dropped.
pub(crate) struct Counted(&'static AtomicU64);

impl Counted {
    pub fn accepted() -> Counted {
        ACCEPTED.fetch_add(1, Relaxed);
        Counted(&ACCEPTED)
    }

    pub fn pending() -> Counted {
        PENDING.fetch_add(1, Relaxed);
        Counted(&PENDING)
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
