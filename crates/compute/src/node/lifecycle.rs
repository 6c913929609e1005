//! A node's start and its graceful end.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use tenure_control::AddressTooLong;
use tenure_host::{Listener, Mailbox, Postbox, Signal, now, sleep, spawn, timeout};
use tenure_pool::{Pool, PoolError};

use super::http::Question;
use super::start::start_worker;
use super::{address_conflicts, http, leaving};
use crate::client::Port;
use crate::config::Config;
use crate::serving;
use crate::shared::{Common, Shared};
use crate::worker::Worker;

/// A start is usually quick, so early clients stay in the listener's queue until the node has to wait, or for this long.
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
    #[error("each of the {0} threads needs a port of its own, and they would go beyond 65535")]
    Ports(usize),
    #[error(transparent)]
    Pool(#[from] PoolError),
    #[error(transparent)]
    Address(#[from] AddressTooLong),
}

/// One node, ready to be sent to its thread.
pub struct NodeTask {
    pub(super) config: Config,
    pub(super) thread: u16,
    pub(super) process: Arc<Common>,
    pub(super) questions: Mailbox<Question>,
    /// For the process's monitoring port, which its first node serves.
    pub(super) monitored: Vec<Postbox<Question>>,
    pub(super) leave: Mailbox<()>,
}

impl NodeTask {
    /// Serves until every node of the process has left. After an error, end the whole process.
    pub async fn run(self) -> Result<(), Error> {
        let NodeTask { config, thread, process, questions, monitored, leave } = self;
        let mut listeners = vec![(bind(&config.listen)?, Port::Cluster)];
        if let Some(address) = &config.any_key_listen {
            listeners.push((bind(address)?, Port::AnyKey));
        }
        if let Some(address) = config.metrics_listen.as_ref().filter(|_| thread == 0) {
            spawn(http::serve(bind(address)?, monitored));
        }
        let (node, started) =
            (Rc::new(Shared::new(config, thread, process.clone())), Rc::new(OnceCell::new()));
        spawn(http::answer_questions(questions, started.clone()));
        if let Some(pool) = open_pool(&node, &listeners, &leave).await? {
            let worker = start_worker(node, pool)?;
            serve(started.get_or_init(|| worker), listeners, &leave).await?;
        }
        // The monitoring port asks every node for as long as the process lasts.
        process.note_node_left();
        poll_until(|| process.have_all_left()).await;
        Ok(())
    }
}

async fn serve(
    worker: &Rc<Worker>,
    listeners: Vec<(Listener, Port)>,
    leave: &Mailbox<()>,
) -> Result<(), Error> {
    // Some clients give up on an empty slot map.
    timeout(START_PATIENCE, worker.control.changed().until(|| worker.control.view().is_complete())).await;
    let address = &worker.node.config.advertise;
    tracing::info!(address, id = %worker.node.id(), "serving");

    let accepting = listeners.into_iter().map(|(listener, port)| serving::accept(worker, listener, port));
    let closes_by = Cell::new(now());
    let until_unneeded = async {
        leave.receive(&mut Vec::new()).await;
        let began = now();
        worker.leaving.set(true);
        worker.control.leave().await;
        closes_by.set(now().max(began + USUAL_HAND_OVER) + leaving::LONGEST_LINGER);
        leaving::linger(worker, began).await;
    };
    let (accepting, until_unneeded) = (join_all(accepting), pin!(until_unneeded));
    if let Either::Left((error, _)) =
        select(pin!(worker.pool.superseded()), select(accepting, until_unneeded)).await
    {
        return Err(error.into());
    }

    serving::retire_all(worker, closes_by.get()).await;
    timeout(DRAIN_PATIENCE, poll_until(|| worker.clients.count() == 0)).await;
    timeout(DRAIN_PATIENCE, worker.pool.note_now()).await;
    tracing::info!(address, "left the cluster");
    Ok(())
}

fn bind(address: &str) -> Result<Listener, Error> {
    Listener::bind(address).map_err(|error| Error::Listen(address.to_owned(), error))
}

/// `None` if the node was asked to leave first.
async fn open_pool(
    node: &Shared,
    listeners: &[(Listener, Port)],
    leave: &Mailbox<()>,
) -> Result<Option<Pool>, Error> {
    let (awaited, is_waiting) = (RefCell::new(None), Signal::default());
    let wait_for = |what: &str| {
        // Callers have not logged in.
        let what = if node.config.passwords.is_empty() { what } else { "its log says for what" };
        awaited.replace(Some(what.to_owned()));
        is_waiting.notify();
    };
    let notice = || {
        let what =
            awaited.borrow().as_deref().unwrap_or("no memory node has answered").replace(['\r', '\n'], " ");
        format!("-CLUSTERDOWN this node is waiting for its pool: {what}\r\n")
    };
    let turn_clients_away = async {
        timeout(START_PATIENCE, is_waiting.until(|| awaited.borrow().is_some())).await;
        join_all(listeners.iter().map(|(listener, _)| serving::turn_all_away(listener, &notice))).await
    };
    let asked_to_leave = async { leave.receive(&mut Vec::new()).await };
    let (turn_clients_away, asked_to_leave) = (pin!(turn_clients_away), pin!(asked_to_leave));
    let opening = pin!(async {
        let pool = Pool::open_telling(&node.config.pool, &node.config.secrets, &wait_for).await?;
        if *node.process.pool_id.get_or_init(|| pool.layout().pool_id) != pool.layout().pool_id {
            return Err(PoolError::Misconfigured("the nodes at --pool belong to different pools".into()));
        }
        address_conflicts::wait_for_address(node, &pool, &wait_for).await;
        Ok(pool)
    });
    match select(opening, select(asked_to_leave, turn_clients_away)).await {
        Either::Left((pool, _)) => Ok(Some(pool?)),
        Either::Right(_) => Ok(None),
    }
}

async fn poll_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}
