//! A worker's start and its graceful end.

use std::cell::{Cell, OnceCell};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_control::AddressTooLong;
use tenure_host::{Listener, Mailbox, now, sleep, spawn, timeout};
use tenure_pool::{Pool, PoolError};

use super::start::start_worker;
use super::{address_conflicts, http, leaving};
use crate::client::Port;
use crate::serving;
use crate::shared::Shared;
use crate::worker::{Postboxes, ThreadMessage};

/// A start is usually quick, so early clients wait this long in the listener's queue before they hear of it.
const START_PATIENCE: Duration = Duration::from_secs(1);
/// A handover takes as long as it needs. One that ends within this long puts off nothing that follows it.
const USUAL_HAND_OVER: Duration = Duration::from_secs(20);
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);
/// Whatever stops a node should allow it this long, and as much again as a slow handover may need.
pub const LONGEST_LEAVE: Duration =
    USUAL_HAND_OVER.saturating_add(leaving::LONGEST_LINGER).saturating_add(DRAIN_PATIENCE.saturating_mul(2));
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {0}: {1}")]
    Listen(String, io::Error),
    #[error(transparent)]
    Pool(#[from] PoolError),
    #[error(transparent)]
    Address(#[from] AddressTooLong),
}

/// One worker, ready to be sent to its thread.
pub struct WorkerTask {
    pub(super) node: Arc<Shared>,
    pub(super) thread: u16,
    pub(super) postboxes: Postboxes,
    pub(super) inbox: Mailbox<ThreadMessage>,
    pub(super) leave: Mailbox<()>,
}

impl WorkerTask {
    /// Serves until the node has left. After an error, end the whole node.
    pub async fn run(self) -> Result<(), Error> {
        let WorkerTask { node, thread, postboxes, inbox, leave } = self;
        let config = &node.config;
        let mut listeners = vec![(bind(&config.listen)?, Port::Cluster)];
        if let Some(address) = &config.any_key_listen {
            listeners.push((bind(address)?, Port::AnyKey));
        }
        let started = Rc::new(OnceCell::new());
        if let Some(address) = config.metrics_listen.as_ref().filter(|_| thread == 0) {
            spawn(http::serve(bind(address)?, started.clone()));
        }

        let Some(pool) = open_pool(&node, &listeners[0].0, &leave).await? else {
            node.still_handing_over.fetch_sub(1, Ordering::SeqCst);
            node.still_needed.fetch_sub(1, Ordering::SeqCst);
            node.still_draining.fetch_sub(1, Ordering::SeqCst);
            node.planner.stop();
            return Ok(());
        };
        let worker = start_worker(node.clone(), thread, pool, postboxes, inbox)?;
        started.get_or_init(|| worker.clone());
        // Some clients give up on an empty slot map.
        timeout(START_PATIENCE, worker.control.changed().until(|| worker.control.view().is_complete())).await;
        if thread == 0 {
            tracing::info!(address = config.advertise, id = %node.id(), threads = config.threads, "serving");
        }

        let accepting =
            listeners.into_iter().map(|(listener, port)| serving::accept(&worker, listener, port));
        let closes_by = Cell::new(now());
        let until_unneeded = async {
            leave.receive(&mut Vec::new()).await;
            let began = now();
            worker.leaving.set(true);
            worker.control.leave().await;
            // Maps name the node, so what this thread's clients need begins when the last thread has handed over.
            wait_for_all_threads(&node.still_handing_over).await;
            closes_by.set(now().max(began + USUAL_HAND_OVER) + leaving::LONGEST_LINGER);
            leaving::linger(&worker, began).await;
            wait_for_all_threads(&node.still_needed).await;
        };
        let (accepting, until_unneeded) = (futures_util::future::join_all(accepting), pin!(until_unneeded));
        if let Either::Left((error, _)) =
            select(pin!(worker.pool.superseded()), select(accepting, until_unneeded)).await
        {
            return Err(error.into());
        }

        serving::retire_all(&worker, closes_by.get()).await;
        timeout(DRAIN_PATIENCE, poll_until(|| worker.clients.count() == 0)).await;
        timeout(DRAIN_PATIENCE, worker.pool.note_now()).await;
        wait_for_all_threads(&node.still_draining).await;
        node.planner.stop();
        if thread == 0 {
            tracing::info!("left the cluster");
        }
        Ok(())
    }
}

fn bind(address: &str) -> Result<Listener, Error> {
    Listener::bind(address).map_err(|error| Error::Listen(address.to_owned(), error))
}

/// `None` if the node was asked to leave first.
async fn open_pool(node: &Shared, listener: &Listener, leave: &Mailbox<()>) -> Result<Option<Pool>, Error> {
    let turn_clients_away = async {
        sleep(START_PATIENCE).await;
        loop {
            let (stream, _) = serving::next_connection(listener).await;
            serving::turn_away(
                &stream,
                "-CLUSTERDOWN this node is waiting for its pool; its log says for what\r\n",
            );
        }
    };
    let asked_to_leave = async { leave.receive(&mut Vec::new()).await };
    let (turn_clients_away, asked_to_leave) = (pin!(turn_clients_away), pin!(asked_to_leave));
    let opening = pin!(async {
        let pool = Pool::open(&node.config.pool, &node.config.secrets).await?;
        if *node.pool_id.get_or_init(|| pool.layout().pool_id) != pool.layout().pool_id {
            return Err(PoolError::Misconfigured("the nodes at --pool belong to different pools".into()));
        }
        address_conflicts::wait_for_address(node, &pool).await;
        Ok(pool)
    });
    match select(opening, select(asked_to_leave, turn_clients_away)).await {
        Either::Left((pool, _)) => Ok(Some(pool?)),
        Either::Right(_) => Ok(None),
    }
}

/// Waits until every thread has come this far.
async fn wait_for_all_threads(missing: &AtomicUsize) {
    missing.fetch_sub(1, Ordering::SeqCst);
    poll_until(|| missing.load(Ordering::SeqCst) == 0).await;
}

async fn poll_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}
