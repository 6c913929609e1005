//! Waiting for memory nodes that are still starting, and not for those that hang.

use std::fmt::Display;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::try_join_all;
use tenure_host::{now, sleep, timeout};
use tenure_pool::{AdminError, Lane, MemberId, Pool};

const RETRY: Duration = Duration::from_millis(100);
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, clap::Args)]
pub struct Patience {
    /// How long to wait for memory nodes that are still starting
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

impl Patience {
    /// Repeats `attempt` while it finds a memory node unreachable.
    pub async fn retry<T>(self, attempt: impl AsyncFn() -> Result<T, AdminError>) -> Result<T, AdminError> {
        self.repeat(attempt, |error| matches!(error, AdminError::Unreachable { .. })).await
    }

    /// Whether the member is in service, once something answers at its address or the time is up.
    pub async fn finds_in_service(self, pool: &Pool, member: MemberId) -> bool {
        let link = async || pool.link(member, Lane::Request).await;
        self.repeat(link, |failure| !failure.is_permanent() && !failure.is_empty_disk()).await.is_ok()
    }

    async fn repeat<T, E: Display>(
        self,
        attempt: impl AsyncFn() -> Result<T, E>,
        may_pass: impl Fn(&E) -> bool,
    ) -> Result<T, E> {
        let (deadline, mut told) = (now() + self.wait, false);
        loop {
            match attempt().await {
                Err(error) if may_pass(&error) && now() < deadline => {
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

/// Fails if one of `members` is up but its disk hangs in reads, for which a command would wait for ever.
pub async fn insist_on_answers(
    pool: &Pool,
    members: impl IntoIterator<Item = MemberId>,
) -> anyhow::Result<()> {
    let probe = async |member| {
        let Err(error) = tenure_partition::used_segments(pool, member).await else { return Ok(()) };
        // One that is down or refused fails a read, or has failed to link.
        let has_ended = timeout(SILENCE, pool.read(member, Lane::Bulk, 0, 1)).await.is_some();
        ensure!(has_ended || pool.failure(member).is_some(), "{error}. Stop that node, and run this again");
        Ok(())
    };
    try_join_all(members.into_iter().map(probe)).await.map(drop)
}
