//! For trouble that is tried again, and must not flood the log.

use std::time::{Duration, Instant};

use anyhow::Error;
use tracing::warn;

const WARNING_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Warnings {
    given_at: Option<Instant>,
}

impl Warnings {
    pub fn give(&mut self, error: &Error) {
        if self.given_at.is_none_or(|at| at.elapsed() >= WARNING_PERIOD) {
            warn!("{error:#}; trying again");
            self.given_at = Some(Instant::now());
        }
    }
}
