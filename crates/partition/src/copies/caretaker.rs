//! C20: the operator's orders, carried out while no command runs. The planner does that, by the commands' own code, so a
//! rival planner is no worse than a second operator.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, join5, select};
use tenure_host::{Instant, hooks, now, sleep, timeout};
use tenure_pool::{Lane, MemberId, Orders, Pool};

use super::repair::carry_on;
use super::{Wholeness, survey};

pub(super) const ROUND: Duration = Duration::from_secs(1);
/// A command that runs does the asking, once it has looked at the pool.
const QUIET_ROUNDS: u32 = 3;
/// What may read much of the pool, and has failed or found nothing, gets this small a share of the time.
pub(super) const PAUSE_FACTOR: u32 = 10;
pub(super) const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
const SEPARATION_INTERVAL: Duration = Duration::from_secs(3600);
/// C29: the planner's tallies trail by about twice this time.
const TALLY_INTERVAL: Duration = Duration::from_millis(200);

/// What may be waited for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    Keepers,
    Repair,
    Absent(MemberId),
    Awaited(MemberId),
}

pub(super) struct Caretaker<'a> {
    pub pool: &'a Pool,
    /// As they were last read.
    pub orders: Cell<Orders>,
    waits: RefCell<BTreeMap<Topic, String>>,
}

pub async fn keep_orders(pool: &Pool) -> Infallible {
    if pool.layout().copies == 1 {
        return std::future::pending().await;
    }
    let (orders, waits) = Default::default();
    let caretaker = Caretaker { pool, orders, waits };
    let duties = join5(
        caretaker.finish_repairs(),
        caretaker.give_up_the_absent(),
        caretaker.take_back_the_returned(),
        join(caretaker.follow_histories(), caretaker.forgive_mended_disks()),
        join_all((0..Pool::LEDGERS).map(|position| caretaker.keep_ledger(position))),
    );
    duties.await.0
}

impl Caretaker<'_> {
    /// C31: says so in the log, and to `status` until it stops.
    pub fn wait_for(&self, topic: Topic, reason: String) {
        if self.waits.borrow().get(&topic) != Some(&reason) {
            tracing::warn!("{reason}");
            self.waits.borrow_mut().insert(topic, reason);
        }
    }

    pub fn stop_waiting(&self, is_over: impl Fn(Topic) -> bool) {
        self.waits.borrow_mut().retain(|&topic, _| !is_over(topic));
    }

    pub async fn next_orders(&self) -> Orders {
        loop {
            sleep(ROUND).await;
            if let Some(orders) = self.pool.spread_orders().await {
                self.stop_waiting(|topic| topic == Topic::Keepers);
                self.orders.set(orders);
                return orders;
            }
            self.wait_for(Topic::Keepers, Orders::OUT_OF_REACH.into());
        }
    }

    /// Each keeper has a loop of its own, so that one which hangs holds up no other.
    async fn keep_ledger(&self, position: usize) -> Infallible {
        let ledger = self.pool.ledger(position);
        loop {
            ledger.update_tallies().await;
            if self.orders.get().repair_after().is_some() {
                let waits = Vec::from_iter(self.waits.borrow().values().cloned());
                ledger.post(&waits).await;
            }
            sleep(TALLY_INTERVAL).await;
        }
    }

    /// Every reply says how far its member has come.
    async fn follow_histories(&self) -> Infallible {
        loop {
            let ask = |member| timeout(TALLY_INTERVAL, self.pool.read(member, Lane::Request, 0, 1));
            join(join_all(self.pool.members().into_iter().map(ask)), sleep(TALLY_INTERVAL)).await;
        }
    }

    async fn forgive_mended_disks(&self) -> Infallible {
        loop {
            let old = self.pool.old_disks().await;
            let began = now();
            if !old.is_empty() && survey(self.pool).await.is_whole() {
                self.pool.forgive(&old).await;
            }
            sleep(ROUND.max(began.elapsed() * PAUSE_FACTOR)).await;
        }
    }

    async fn finish_repairs(&self) -> Infallible {
        let (pool, mut need, mut quiet_rounds) = (self.pool, Need::default(), 0);
        loop {
            let (orders, began) = (self.next_orders().await, now());
            let is_unattended = orders.open_repair().is_some() && !pool.is_repair_wanted();
            quiet_rounds = if is_unattended { quiet_rounds + 1 } else { 0 };
            let Some(number) = orders.open_repair() else {
                self.stop_waiting(|topic| topic == Topic::Repair);
                if orders.repair_after().is_some() && need.has_arisen(pool).await {
                    _ = pool.order_repair().await;
                }
                continue;
            };
            if quiet_rounds < QUIET_ROUNDS || hooks::sabotaged("C20.dropped") {
                continue;
            }
            hooks::probe("repair: the planner went on with it");
            tracing::info!("going on with a repair");
            let is_over = async { while self.next_orders().await.open_repair().is_some() {} };
            match select(pin!(carry_on(pool, number, &|_| {})), pin!(is_over)).await {
                Either::Left((Ok(left), _)) => {
                    tracing::info!("everything has two copies, after {:.1?}", began.elapsed());
                    need = Need::after(&left);
                }
                Either::Left((Err(error), _)) => {
                    self.wait_for(Topic::Repair, format!("a repair is held up: {error}"));
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
                Either::Right(_) => {}
            }
        }
    }
}

/// Watches for the next reason to repair.
#[derive(Default)]
pub struct Need {
    next_look: Instant,
    /// What had no room to be separated is tried again only now and then: each repair reads the whole pool.
    next_separation: Instant,
}

impl Need {
    pub fn after(repair: &Wholeness) -> Need {
        let pause = if repair.same_zone_bytes > 0 { SEPARATION_INTERVAL } else { Duration::ZERO };
        Need { next_look: now(), next_separation: now() + pause }
    }

    /// It may be asked as often as once a second.
    pub async fn has_arisen(&mut self, pool: &Pool) -> bool {
        let began = now();
        if began < self.next_look {
            return false;
        }
        let found = survey(pool).await;
        self.next_look = now() + began.elapsed() * PAUSE_FACTOR;
        // Copies cannot be separated while the zone that they avoided is still away.
        found.single_copy_bytes > 0
            || found.same_zone_bytes > 0 && found.is_whole() && began >= self.next_separation
    }
}
