//! A memory node's `/ready`, which is all that a rolling update or an eviction waits for before it stops the next. Only
//! the pool can tell when that is safe, so a thread asks it, as `status` does. S225: it asks after a start, and whenever
//! nobody has used the node for a while. So a fault elsewhere makes no working node unready.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use tenure_control::{Overview, inspect};
use tenure_host::{Stream, now, sleep, timeout};
use tenure_memory::{Config, Standing};
use tenure_pool::{Lane, Pool, PoolError, Wanted};
use tenure_tls::{Tls, Trust};

use crate::flags::with_pool;

/// Several beats of an idle worker.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// A look reads every seat, so it gets only a small share of the time.
const PAUSE_FACTOR: u32 = 10;
const DISUSE: Duration = Duration::from_secs(2);
/// A node in disuse stays ready for this long while it asks.
const GRACE: Duration = Duration::from_secs(2);

pub fn hold_back(config: &Config, trust: Option<Trust>) -> Result<()> {
    let Config { listen, secrets, standing, .. } = config.clone();
    let tls = Tls { trust: trust.map(|trust| trust.listening_on(&listen)), ..Tls::default() };
    standing.is_out_of_service.store(true, Relaxed);
    thread::Builder::new().name("readiness".into()).spawn(move || {
        standing.recovered.wait();
        let (mut addresses, mut has_opened) = (vec![listen], false);
        loop {
            let (began, watched) = (Instant::now(), standing.clone());
            let look = async move |pool: Pool| look(&pool, watched).await;
            match with_pool(tls.clone(), Wanted::Any, addresses.clone(), secrets.clone(), look) {
                Ok(members) => {
                    (addresses, has_opened) = (members, true);
                    standing.is_out_of_service.store(false, Relaxed);
                    await_disuse(&standing, (began.elapsed() * PAUSE_FACTOR).clamp(DISUSE, 30 * DISUSE));
                }
                // An empty disk cannot tell whether a pool misses it, so it waits until it has been given a place in one.
                Err(error) if has_opened || matches!(error.downcast_ref(), Some(PoolError::NotReady(_))) => {
                    standing.is_out_of_service.store(true, Relaxed);
                    thread::sleep(LEAST_PAUSE);
                }
                Err(error) => {
                    tracing::info!(
                        "/ready does not wait for the pool, which cannot be opened here: {error:#}"
                    );
                    return standing.is_out_of_service.store(false, Relaxed);
                }
            }
        }
    })?;
    Ok(())
}

/// Returns the members' addresses once the node may be ready, since its own may be the one that is cut off next.
async fn look(pool: &Pool, standing: Arc<Standing>) -> Result<Vec<String>> {
    let mut service = std::pin::pin!(await_service(pool));
    if timeout(GRACE, &mut service).await.is_none() {
        standing.is_out_of_service.store(true, Relaxed);
        service.await;
    }
    Ok(pool.members().into_iter().filter_map(|member| Some(pool.address(member)?.to_string())).collect())
}

/// If it has not been used at all, after `longest`.
fn await_disuse(standing: &Standing, longest: Duration) {
    thread::sleep(LEAST_PAUSE);
    let (mut bytes, mut due) = (standing.bytes_in.load(Relaxed), Instant::now() + longest);
    while Instant::now() < due {
        thread::sleep(DISUSE / 4);
        if std::mem::replace(&mut bytes, standing.bytes_in.load(Relaxed)) != bytes {
            due = Instant::now() + DISUSE;
        }
    }
}

/// Until the pool could spare any one memory node, or is seen to have no compute node whose clients a stop would harm.
async fn await_service(pool: &Pool) {
    // Its own board alone shows no beats if it is the one that is cut off.
    let board = async || {
        let keepers = pool.board_members();
        try_join_all(keepers.iter().map(|&keeper| pool.link(keeper, Lane::Control))).await.ok()?;
        inspect(pool).await.ok()
    };
    loop {
        let began = now();
        let is_whole = tenure_partition::survey(pool).await.is_whole();
        let pause = LEAST_PAUSE.max(began.elapsed() * PAUSE_FACTOR);
        let writes = pool.members().into_iter().map(|member| pool.prove_writable(member));
        if is_whole && try_join_all(writes).await.is_ok() {
            return;
        }
        let before = board().await;
        sleep(pause).await;
        if let Some((before, after)) = before.zip(board().await)
            && before.beats == after.beats
            && have_all_ended(&after).await
        {
            return;
        }
    }
}

/// A worker that does not beat may only be paused. One has ended if it has left the board, or nothing listens at its address.
async fn have_all_ended(board: &Overview) -> bool {
    let refusals =
        join_all(board.reports.values().map(|report| refuses_connections(&report.identity.address))).await;
    refusals.into_iter().all(|is_refused| is_refused)
}

/// A paused process's kernel still accepts them.
pub async fn refuses_connections(address: &str) -> bool {
    let knock = async { Stream::connect(address)?.write_all(b"PING\r\n").await };
    matches!(timeout(LEAST_PAUSE, knock).await, Some(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}
