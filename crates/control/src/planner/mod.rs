//! The planner: one thread of the elected worker's node, which turns the board and the seats into plans. It balances,
//! names relays and publishes the map. It takes nothing from anyone.
//!
//! Its [`membership`] says who is there, and its [`survey`] who really owns what. The [`assignments`] keep a goal for each
//! partition, which [`balance`] revises, and turns goals into [`moves`] as fast as the [`pace`] allows. The
//! [`publisher`] copies each plan to the keepers. A new planner needs nothing from the last but the plan.

mod assignments;
mod balance;
mod exclusions;
mod fleet;
mod line;
mod machines;
mod membership;
mod moves;
mod pace;
mod publisher;
mod relays;
mod seniority;
mod strain;
mod survey;
mod term;
mod traffic;

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use tenure_host::{Mailbox, Postbox, Signal, sleep};
use tenure_pool::{Pool, PoolError};

use crate::plan::Election;
use crate::plan::log::PlanLog;
use crate::rotation::{RETRY_DELAY, Rotation};
use term::{TICK, Term};

enum Order {
    Summon(Election),
    Stop,
}

/// A node's planning thread, ready to be sent there. It sleeps until one of the node's workers is elected.
#[derive(Default)]
pub struct PlannerThread(Mailbox<Order>);

#[derive(Clone)]
pub struct PlannerHandle(Postbox<Order>);

impl PlannerHandle {
    pub(crate) fn summon(&self, election: Election) {
        self.0.send([Order::Summon(election)]);
    }

    pub fn stop(&self) {
        self.0.send([Order::Stop]);
    }
}

impl PlannerThread {
    pub fn handle(&self) -> PlannerHandle {
        PlannerHandle(self.0.postbox())
    }

    /// Returns after [`PlannerHandle::stop`].
    pub async fn run(self, open_pool: impl AsyncFn() -> Result<Pool, PoolError>) {
        let (won, summoned) = (Cell::new(None), Signal::default());
        let read_orders = async {
            let mut orders = Vec::new();
            loop {
                self.0.receive(&mut orders).await;
                for order in orders.drain(..) {
                    let Order::Summon(election) = order else { return };
                    won.set(won.get().max(Some(election)));
                    summoned.notify();
                }
            }
        };
        let serve = async {
            summoned.until(|| won.get().is_some()).await;
            let pool = loop {
                match open_pool().await {
                    Ok(pool) => break pool,
                    Err(error) => tracing::warn!(%error, "the planner cannot open the pool"),
                }
                sleep(5 * RETRY_DELAY).await;
            };
            let log = Rc::new(PlanLog::new(pool.clone()));
            loop {
                summoned.until(|| won.get().is_some()).await;
                serve_term(&pool, &log, won.take().unwrap_or_default()).await;
            }
        };
        select(pin!(read_orders), pin!(serve)).await;
    }
}

async fn serve_term(pool: &Pool, log: &Rc<PlanLog>, election: Election) {
    let mut keepers = Rotation::new(pool.clone());
    while log.view().plan.version.election() < election {
        for _ in pool.board_members() {
            let log = log.clone();
            keepers.visit_next(async move |keeper| log.catch_up(keeper).await.map(drop));
        }
        select(pin!(log.changed.notified()), sleep(TICK)).await;
    }
    if log.view().plan.version.election() == election {
        Term::new(pool.clone(), log.clone()).serve().await;
        tracing::info!(term = election.0, "no longer the planner");
    }
}
