//! Whether a node's planning thread does its job. Followers hear only the elected worker's beat, and that goes on when
//! the thread is stuck, or its own links fail. So the worker watches the thread, and resigns.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

#[derive(Default)]
struct Signs {
    rounds: AtomicU64,
    has_failed: AtomicBool,
}

/// Shared by the planning thread and the node's workers.
#[derive(Clone, Default)]
pub struct Vitals(Arc<Signs>);

impl Vitals {
    /// The thread has heard the board, published its plan, and reaches the seats that owners do.
    pub fn note_round(&self) {
        self.0.rounds.fetch_add(1, Relaxed);
        self.0.has_failed.store(false, Relaxed);
    }

    pub fn rounds(&self) -> u64 {
        self.0.rounds.load(Relaxed)
    }

    pub fn note_failure(&self) {
        self.0.has_failed.store(true, Relaxed);
    }

    /// A worker has resigned because of it, and it has not planned since.
    pub fn has_failed(&self) -> bool {
        self.0.has_failed.load(Relaxed)
    }
}
