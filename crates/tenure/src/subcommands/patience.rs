//! Waiting for memory nodes that are still starting.

use std::time::Duration;

use tenure_host::{now, sleep};
use tenure_pool::AdminError;

const RETRY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, clap::Args)]
pub struct Patience {
    /// How long to wait for memory nodes that are still starting
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

impl Patience {
    /// Repeats `attempt` while it finds a memory node unreachable.
    pub async fn retry<T>(self, attempt: impl AsyncFn() -> Result<T, AdminError>) -> Result<T, AdminError> {
        let (deadline, mut told) = (now() + self.wait, false);
        loop {
            match attempt().await {
                Err(error @ AdminError::Unreachable { .. }) if now() < deadline => {
                    if !std::mem::replace(&mut told, true) {
                        tracing::info!("waiting: {error}");
                    }
                    sleep(RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }
}
