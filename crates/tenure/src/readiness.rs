//! A restarted memory node's `/ready`, which is all that a rolling update or an eviction waits for before it stops the
//! next. Only the pool can tell when that is safe, so a thread asks it, as `status` does.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tenure_control::inspect;
use tenure_host::{now, sleep};
use tenure_memory::Config;
use tenure_pool::{Lane, Pool, PoolError, Wanted};
use tenure_tls::{Tls, Trust};

use crate::flags::with_pool;

/// Several beats of an idle worker.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// A look reads every seat, so it gets only a small share of the time.
const PAUSE_FACTOR: u32 = 10;

pub fn hold_back(config: &Config, trust: Option<Trust>) -> Result<()> {
    let Config { listen, secrets, standing, .. } = config.clone();
    let trust = trust.map(|trust| trust.listening_on(&listen));
    standing.is_out_of_service.store(true, Relaxed);
    thread::Builder::new().name("readiness".into()).spawn(move || {
        standing.recovered.wait();
        let tls = Tls { trust, ..Tls::default() };
        while let Err(error) =
            with_pool(tls.clone(), Wanted::Any, vec![listen.clone()], secrets.clone(), await_service)
        {
            // An empty disk cannot tell whether a pool misses it, so it waits until it has been given a place in one.
            if !matches!(error.downcast_ref(), Some(PoolError::NotReady(_))) {
                tracing::info!("/ready does not wait for the pool, which cannot be opened here: {error:#}");
                break;
            }
            thread::sleep(LEAST_PAUSE);
        }
        standing.is_out_of_service.store(false, Relaxed);
    })?;
    Ok(())
}

/// Until the pool could spare any one memory node, or is seen to have no compute node whose clients a stop would harm.
async fn await_service(pool: Pool) -> Result<()> {
    // Its own board alone shows no beats if it is the one that is cut off.
    let beats = async || {
        let keepers = pool.board_members();
        try_join_all(keepers.iter().map(|&keeper| pool.link(keeper, Lane::Control))).await.ok()?;
        Some(inspect(&pool).await.ok()?.beats)
    };
    loop {
        let began = now();
        if tenure_partition::survey(&pool).await.is_whole() {
            return Ok(());
        }
        let (pause, before) = (LEAST_PAUSE.max(began.elapsed() * PAUSE_FACTOR), beats().await);
        sleep(pause).await;
        if before.is_some() && beats().await == before {
            return Ok(());
        }
    }
}
