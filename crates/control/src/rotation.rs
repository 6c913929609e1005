//! Visiting the keepers in turn.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{random_below, sleep, spawn};
use tenure_pool::{MemberId, Pool, PoolError};

/// How long a member that has failed is left alone.
pub const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Passes over any keeper that is slow or has just failed.
pub struct Rotation {
    pool: Pool,
    turn: usize,
    busy: Rc<RefCell<BTreeSet<MemberId>>>,
}

impl Rotation {
    pub fn new(pool: Pool) -> Rotation {
        Rotation { pool, turn: random_below(1 << 16) as usize, busy: Rc::default() }
    }

    pub fn visit_next<F>(&mut self, visit: impl FnOnce(MemberId) -> F)
    where
        F: Future<Output = Result<(), PoolError>> + 'static,
    {
        let (keepers, busy) = (self.pool.board_members(), self.busy.clone());
        let mut turns = (1..=keepers.len()).map(|step| (self.turn + step) % keepers.len());
        let Some(turn) = turns.find(|&turn| busy.borrow_mut().insert(keepers[turn])) else { return };
        self.turn = turn;
        let visit = visit(keepers[turn]);
        spawn(async move {
            if visit.await.is_err() {
                sleep(RETRY_DELAY).await;
            }
            busy.borrow_mut().remove(&keepers[turn]);
        });
    }
}
