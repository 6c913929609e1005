//! A node's start and its graceful end.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use tenure_control::{AddressTooLong, NodeId};
use tenure_front::{Front, LONGEST_LINGER, Port};
use tenure_host::{Listener, Mailbox, Postbox, Signal, now, sleep, spawn, timeout};
use tenure_pool::{Pool, PoolError};

use crate::address_conflicts;
use crate::common::{Common, Setup};
use crate::config::Config;
use crate::http::{self, Question};
use crate::node::{self, Node};

/// A start is usually quick, so early clients stay in the listener's queue until the node has to wait, or for this long.
const START_PATIENCE: Duration = Duration::from_secs(1);
/// A handover takes as long as it needs. One that ends within this long puts off nothing that follows it.
const USUAL_HAND_OVER: Duration = Duration::from_secs(20);
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);
/// Whatever stops a node should allow it this long, and as much again as a slow handover may need.
pub const LONGEST_LEAVE: Duration =
    USUAL_HAND_OVER.saturating_add(LONGEST_LINGER).saturating_add(DRAIN_PATIENCE.saturating_mul(2));
const FORK_INTERVAL: Duration = Duration::from_millis(500);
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
    pub(crate) config: Config,
    pub(crate) thread: u16,
    pub(crate) process: Arc<Common>,
    pub(crate) questions: Mailbox<Question>,
    /// For the process's monitoring port, which its first node serves.
    pub(crate) monitored: Vec<Postbox<Question>>,
    pub(crate) leave: Mailbox<()>,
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
        let id = NodeId(tenure_host::random());
        let (setup, started) =
            (Rc::new(Setup { config, id, thread, process: process.clone() }), Rc::new(OnceCell::new()));
        spawn(http::answer_questions(questions, started.clone()));
        if let Some(pool) = open_pool(&setup, &listeners, &leave).await? {
            let (node, front) = node::start(setup, pool)?;
            if node.setup.config.advertise_is_indirect {
                spawn(address_conflicts::leave_when_replaced(node.clone()));
            }
            serve(&node, started.get_or_init(|| front), listeners, &leave).await?;
        }
        // The monitoring port asks every node for as long as the process lasts.
        process.note_node_left();
        poll_until(|| process.have_all_left()).await;
        Ok(())
    }
}

async fn serve(
    node: &Node,
    front: &Rc<Front>,
    listeners: Vec<(Listener, Port)>,
    leave: &Mailbox<()>,
) -> Result<(), Error> {
    // Some clients give up on an empty slot map.
    timeout(START_PATIENCE, node.control.changed().until(|| node.control.view().is_complete())).await;
    let address = &node.setup.config.advertise;
    tracing::info!(address, id = %node.setup.id, "serving");

    let accepting = listeners.into_iter().map(|(listener, port)| tenure_front::accept(front, listener, port));
    let closes_by = Cell::new(now());
    let until_unneeded = async {
        leave.receive(&mut Vec::new()).await;
        let began = now();
        front.leaving.set(true);
        node.control.leave().await;
        closes_by.set(now().max(began + USUAL_HAND_OVER) + LONGEST_LINGER);
        tenure_front::linger(front, began, || node.setup.process.has_successor()).await;
    };
    let (accepting, until_unneeded) = (join_all(accepting), pin!(until_unneeded));
    let failure = async {
        let error =
            select(pin!(node.pool.superseded()), pin!(fork_found(&node.setup))).await.factor_first().0;
        node.pool.stop(error.clone());
        if stays_for(&node.setup, &error) {
            poll_until(|| front.leaving.get()).await;
        }
        error
    };
    if let Either::Left((error, _)) = select(pin!(failure), select(accepting, until_unneeded)).await {
        return Err(error.into());
    }

    tenure_front::retire_all(front, closes_by.get()).await;
    timeout(DRAIN_PATIENCE, node.pool.note_now()).await;
    tracing::info!(address, "left the cluster");
    Ok(())
}

/// C26: a process that has found a second pool refuses its clients, and does not exit. Its supervisor would start another,
/// which might see only one of the two.
fn stays_for(setup: &Setup, error: &PoolError) -> bool {
    let is_fork = matches!(error, PoolError::RunsTwice(_));
    if is_fork && setup.process.fork.set(error.clone()).is_ok() {
        tracing::error!("{error}");
    }
    is_fork
}

/// By any thread of the process. This only gives the errors their reason: nothing has been served since (C42).
async fn fork_found(setup: &Setup) -> PoolError {
    loop {
        match setup.process.fork.get() {
            Some(error) => return error.clone(),
            None => sleep(FORK_INTERVAL).await,
        }
    }
}

fn bind(address: &str) -> Result<Listener, Error> {
    Listener::bind(address).map_err(|error| Error::Listen(address.to_owned(), error))
}

/// `None` if the node was asked to leave first.
async fn open_pool(
    setup: &Setup,
    listeners: &[(Listener, Port)],
    leave: &Mailbox<()>,
) -> Result<Option<Pool>, Error> {
    let (awaited, is_waiting) = (RefCell::new(None), Signal::default());
    let wait_for = |what: &str| {
        // Callers have not logged in.
        let what = if setup.config.passwords.is_empty() && !setup.config.acl.has_file() {
            what
        } else {
            "its log says for what"
        };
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
        join_all(listeners.iter().map(|(listener, _)| tenure_front::turn_all_away(listener, &notice))).await
    };
    let asked_to_leave = async { leave.receive(&mut Vec::new()).await };
    let (turn_clients_away, asked_to_leave) = (pin!(turn_clients_away), pin!(asked_to_leave));
    let opening = pin!(async {
        let opened = Pool::open_telling(&setup.config.pool, &setup.config.secrets, &wait_for).await;
        let pool = match setup.process.fork.get().cloned().map_or(opened, Err) {
            Err(error) if stays_for(setup, &error) => {
                wait_for(&error.to_string());
                std::future::pending().await
            }
            opened => opened?,
        };
        pool.share_forks(&setup.process.fork);
        pool.insist_on(setup.config.wanted_pool, &setup.config.pool)?;
        if let Some(zone) = &setup.config.zone
            && !pool.set_own_zone(zone)
        {
            tracing::warn!(
                ?zone,
                "no memory node is in this node's --zone, so none is preferred; compare it with `init --zones`"
            );
        }
        if *setup.process.pool_id.get_or_init(|| pool.layout().pool_id) != pool.layout().pool_id {
            return Err(PoolError::Misconfigured("the nodes at --pool belong to different pools".into()));
        }
        address_conflicts::wait_for_address(setup, &pool, &wait_for).await;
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
