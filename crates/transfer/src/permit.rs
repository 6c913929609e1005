//! S86: a tool's leave to go on writing.
//!
//! No look at a clock keeps a write from landing late, since the tool may be paused just after it. So a tool first fixes the
//! versions that it will replace, then checks its permit, and then writes on condition of those versions. Whatever was
//! written once the permit had ended makes that void.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

/// The default never ends.
#[derive(Clone, Default)]
pub(crate) struct Permit(Option<Arc<dyn Fn() -> Result<Duration> + Send + Sync>>);

impl Permit {
    /// Once `left` has failed, it must always fail.
    pub fn new(left: impl Fn() -> Result<Duration> + Send + Sync + 'static) -> Permit {
        Permit(Some(Arc::new(left)))
    }

    /// How long it is sure to last, if it can end at all.
    pub fn left(&self) -> Result<Option<Duration>> {
        self.0.as_ref().map(|left| left()).transpose()
    }

    pub fn check(&self) -> Result<()> {
        self.left().map(drop)
    }
}
