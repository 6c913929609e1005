//! The control plane's rhythm.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, now, random_below, sleep, sleep_until, spawn};
use tenure_pool::{MemberId, PoolError};

/// How often the planner reads the board, and at most how often a worker polls the plan.
pub const TICK: Duration = Duration::from_millis(25);
pub const BEAT: Duration = Duration::from_millis(100);
/// How long a member that has failed is left alone.
pub const RESPITE: Duration = Duration::from_millis(200);

/// Gives a worker's periodic tasks common instants, so that they share wake-ups and frames. Each worker has
/// its own phase, so that a fleet's do not arrive together.
#[derive(Clone, Copy)]
pub struct Ticker {
    phase: u64,
}

impl Ticker {
    pub fn new() -> Ticker {
        Ticker { phase: random_below(1_000_000_000) }
    }

    pub fn next(self, period: Duration) -> impl Future<Output = ()> + Unpin {
        let (now, period) = (now().0, period.as_nanos() as u64);
        sleep_until(Instant(now + period - (now + self.phase) % period))
    }
}

/// Visits the board's members in turn, passing over any that is slow or has just failed.
pub struct Rota {
    members: Vec<(MemberId, Rc<Cell<bool>>)>,
}

impl Rota {
    pub fn new(members: Vec<MemberId>) -> Rota {
        Rota { members: members.into_iter().map(|member| (member, Rc::default())).collect() }
    }

    pub fn visit_next<F>(&mut self, visit: impl FnOnce(MemberId) -> F)
    where
        F: Future<Output = Result<(), PoolError>> + 'static,
    {
        let Some(index) = self.members.iter().position(|(_, busy)| !busy.get()) else { return };
        let (member, busy) = self.members[index].clone();
        self.members.rotate_left(index + 1);
        busy.set(true);
        let visit = visit(member);
        spawn(async move {
            if visit.await.is_err() {
                sleep(RESPITE).await;
            }
            busy.set(false);
        });
    }
}
