//! The planner: one thread of the elected worker's node, which turns the board and the seats into plans. It balances,
//! names relays and publishes the map. It takes nothing from anyone.
//!
//! Its [`membership`] says who is there, [`reachability`] who can have clients, [`slowness`] who should have none, and its [`survey`] who really owns what. The [`assignments`] keep a goal for each
//! partition, which [`balance`] revises if there is [`need`], and turns goals into [`moves`] as fast as receivers and the
//! [`pace`] allow. The [`publisher`] copies each plan to the keepers. A new planner needs nothing from the last but the plan.

mod assignments;
mod balance;
mod candidates;
mod demand;
mod exclusions;
mod fleet;
mod heirs;
mod held_back;
mod line;
mod machines;
mod membership;
mod moves;
mod need;
mod noise;
mod pace;
mod prices;
mod publisher;
mod reachability;
mod relays;
mod seniority;
mod shedding;
mod slowness;
mod strain;
mod survey;
mod term;
mod testimony;
mod traffic;
mod vitals;

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::future::select;
use tenure_host::{Mailbox, Postbox, Signal, sleep};
use tenure_partition::keep_orders;
use tenure_pool::{Health, Layout, Pool};
use tenure_verbs::Secrets;

use crate::plan::Election;
use crate::plan::log::PlanLog;
use crate::rotation::{RETRY_DELAY, Rotation};
use term::{TICK, Term};
pub use vitals::Vitals;

/// An election that one of the node's workers has won, and how that worker finds the pool.
#[derive(Clone)]
struct Summons {
    election: Election,
    layout: Layout,
    addresses: Vec<Arc<str>>,
}

enum Order {
    Summon(Summons),
    Stop,
}

/// A node's planning thread, ready to be sent there. It sleeps until one of the node's workers is elected.
#[derive(Default)]
pub struct PlannerThread {
    orders: Mailbox<Order>,
    vitals: Vitals,
}

#[derive(Clone)]
pub struct PlannerHandle {
    orders: Postbox<Order>,
    pub(crate) vitals: Vitals,
}

impl PlannerHandle {
    /// The addresses that the node was started with may all have gone since, or have passed to another pool.
    pub(crate) fn summon(&self, election: Election, pool: &Pool) {
        let (up, down): (Vec<_>, _) =
            pool.members().into_iter().partition(|&it| pool.health(it) != Health::Down);
        let addresses = if up.is_empty() { down } else { up }.into_iter().filter_map(|it| pool.address(it));
        self.orders.send([Order::Summon(Summons {
            election,
            layout: *pool.layout(),
            addresses: addresses.collect(),
        })]);
    }

    pub fn stop(&self) {
        self.orders.send([Order::Stop]);
    }
}

impl PlannerThread {
    pub fn handle(&self) -> PlannerHandle {
        PlannerHandle { orders: self.orders.postbox(), vitals: self.vitals.clone() }
    }

    /// Returns after [`PlannerHandle::stop`]. `opened` is given the thread's own handle on the pool, once it needs one.
    pub async fn run(self, secrets: &Secrets, opened: impl FnOnce(Pool)) {
        let (latest, summoned) = (RefCell::new(None::<Summons>), Signal::default());
        let is_past = |election| latest.borrow().as_ref().is_some_and(|latest| latest.election > election);
        let next_after = async |election| {
            summoned.until(|| is_past(election)).await;
            latest.borrow().clone().expect("it was waited for")
        };
        let read_orders = async {
            let mut orders = Vec::new();
            loop {
                self.orders.receive(&mut orders).await;
                for order in orders.drain(..) {
                    let Order::Summon(summons) = order else { return };
                    if !is_past(summons.election) {
                        latest.replace(Some(summons));
                        summoned.notify();
                    }
                }
            }
        };
        let serve = async {
            let (mut served, mut complaint) = (Election::default(), String::new());
            let pool = loop {
                let Summons { layout, addresses, .. } = next_after(served).await;
                match Pool::open_again(&addresses, secrets, layout).await {
                    Ok(pool) => break pool,
                    Err(error) if std::mem::replace(&mut complaint, error.to_string()) != complaint => {
                        tracing::warn!(%error, "the planner cannot open the pool");
                    }
                    Err(_) => {}
                }
                sleep(RETRY_DELAY).await;
            };
            opened(pool.clone());
            let log = Rc::new(PlanLog::new(pool.clone()));
            loop {
                served = next_after(served).await.election;
                serve_term(&pool, &log, served, &self.vitals).await;
            }
        };
        select(pin!(read_orders), pin!(serve)).await;
    }
}

async fn serve_term(pool: &Pool, log: &Rc<PlanLog>, election: Election, vitals: &Vitals) {
    let mut keepers = Rotation::new(pool.clone());
    while log.view().plan.version.election() < election {
        for _ in pool.board_members() {
            let log = log.clone();
            keepers.visit_next(async move |keeper| log.catch_up(keeper).await.map(drop));
        }
        select(pin!(log.changed.notified()), sleep(TICK)).await;
    }
    if log.view().plan.version.election() == election {
        select(pin!(Term::new(pool.clone(), log.clone()).serve(vitals)), pin!(keep_orders(pool))).await;
        tracing::info!(term = election.0, "no longer the planner");
    }
}
