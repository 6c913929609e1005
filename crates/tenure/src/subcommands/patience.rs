//! Waiting for memory nodes that are still starting, and not for those that hang.

use std::fmt::Display;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures_util::future::{join_all, try_join_all};
use tenure_host::{now, sleep, timeout};
use tenure_pool::{AdminError, Lane, MemberId, Pool, PoolError};

use crate::flags::{PoolArgs, with_pool};

const RETRY: Duration = Duration::from_millis(100);
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, clap::Args)]
pub struct Patience {
    /// How long to wait for memory nodes that are still starting
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

impl Patience {
    /// Returns once one of the addresses leads to a pool.
    pub fn await_pool(self, pool: &PoolArgs) -> anyhow::Result<()> {
        self.reopening(pool, async |_| Ok(()))
    }

    /// Runs `work` again while it fails with a member out of reach. Each time the pool is opened anew, since the member
    /// may have started at any of the addresses.
    pub fn reopening<T: 'static>(
        self,
        args: &PoolArgs,
        work: impl AsyncFnOnce(&Pool) -> Result<T, AdminError> + Clone + 'static,
    ) -> anyhow::Result<T> {
        let (began, mut told) = (Instant::now(), false);
        let attempt = async move |pool: Pool| {
            let outcome = work(&pool).await;
            let may_pass = match &outcome {
                Ok(_) => false,
                Err(AdminError::Unreachable { .. }) => true,
                Err(_) => misses_a_member(&pool).await,
            };
            Ok((outcome, may_pass))
        };
        loop {
            let secrets = args.secret.load()?;
            let (outcome, may_pass) =
                match with_pool(args.tls()?, args.wanted(), args.addresses(), secrets, attempt.clone()) {
                    Ok((outcome, may_pass)) => (outcome.map_err(Into::into), may_pass),
                    Err(error) if matches!(error.downcast_ref(), Some(PoolError::NotReady(_))) => {
                        (Err(error), true)
                    }
                    Err(error) => return Err(error),
                };
            match outcome {
                Err(error) if may_pass && began.elapsed() < self.wait => tell_once(&mut told, error),
                outcome => return outcome,
            }
            thread::sleep(RETRY);
        }
    }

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
                    tell_once(&mut told, error);
                    sleep(RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }
}

fn tell_once(told: &mut bool, error: impl Display) {
    if !std::mem::replace(told, true) {
        tracing::info!("waiting: {error}");
    }
}

/// Now, or when it was last tried. One that has changed places with another is refused where it was.
async fn misses_a_member(pool: &Pool) -> bool {
    let is_missed = async |member| {
        pool.failure(member).is_some()
            || timeout(SILENCE, pool.link(member, Lane::Request)).await.is_none_or(|link| link.is_err())
    };
    join_all(pool.members().into_iter().map(is_missed)).await.contains(&true)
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
