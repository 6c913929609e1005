//! Keeps each member's plan log level with the planner's plan, and its flag on the homes that keep no board.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_pool::{MemberId, PoolError};

use super::Term;
use crate::control::Shared;
use crate::split;
use crate::ticker::RESPITE;

/// After this long without a new plan every reader is at the tail, and a snapshot costs them nothing.
const QUIET: Duration = Duration::from_millis(500);

/// Each member has a task of its own, so that a slow one delays no other. They end with the term.
pub struct Publisher {
    shared: Rc<Shared>,
    term: Term,
    served: RefCell<BTreeSet<MemberId>>,
}

impl Publisher {
    pub fn new(shared: Rc<Shared>, term: Term) -> Rc<Publisher> {
        for home in split::plain_homes(&shared.pool) {
            let shared = shared.clone();
            spawn(async move {
                split::fly(&shared, home, || term.is_current(&shared) && shared.is_planner()).await
            });
        }
        Rc::new(Publisher { shared, term, served: RefCell::default() })
    }

    /// Starts on the keepers, and on the outposts that have come into use.
    pub fn serve_all(self: &Rc<Self>) {
        for member in self.members().into_iter().filter(|&member| self.served.borrow_mut().insert(member)) {
            spawn(self.clone().serve(member));
        }
    }

    fn members(&self) -> Vec<MemberId> {
        let mut members = self.shared.pool.board_members();
        members.extend(&*self.shared.heartbeat.tended.borrow());
        members
    }

    async fn serve(self: Rc<Self>, member: MemberId) {
        let (shared, term, mut quiet) = (&self.shared, self.term, false);
        while term.is_current(shared) && !shared.heartbeat.is_retired() && self.members().contains(&member) {
            let version = shared.log.view().plan.version;
            let newer = shared.log.changed.until(|| shared.log.view().plan.version != version);
            quiet = match publish(shared, member, term, quiet).await {
                Ok(true) => timeout(QUIET, newer).await.is_none(),
                Ok(false) => false,
                Err(_) => {
                    sleep(RESPITE).await;
                    false
                }
            };
        }
        self.served.borrow_mut().remove(&member);
    }
}

/// False if somebody else wrote first.
async fn publish(shared: &Shared, member: MemberId, term: Term, quiet: bool) -> Result<bool, PoolError> {
    let cursor = shared.log.catch_up(member).await?;
    let plan = &shared.log.view().plan;
    if !term.is_current(shared) || shared.log.is_rivals(member) {
        Ok(true)
    } else if cursor.version < plan.version || cursor.is_damaged() {
        shared.log.extend(member, cursor, plan).await
    } else if quiet && (cursor.is_long() || hooks::provoke("control: compact the plan log")) {
        shared.log.rewrite(member, cursor, plan).await
    } else {
        Ok(true)
    }
}
