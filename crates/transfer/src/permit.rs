//! S86: a tool's leave to go on writing.
//!
//! No look at a clock keeps a write from landing late, since the tool may be paused just after it. So a tool first fixes the
//! versions that it will replace, then checks its permit, and then writes on condition of those versions. Whatever was
//! written once the permit had ended makes that void.

use std::sync::Arc;

use anyhow::Result;

/// The default never ends.
#[derive(Clone, Default)]
pub(crate) struct Permit(Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>);

impl Permit {
    /// Once `check` has failed, it must always fail.
    pub fn new(check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Permit {
        Permit(Some(Arc::new(check)))
    }

    pub fn check(&self) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |check| check())
    }
}
