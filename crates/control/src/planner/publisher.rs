//! Keeps each keeper's plan log level with the planner's plan.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_pool::{MemberId, Pool, PoolError};

use crate::plan::Election;
use crate::plan::log::PlanLog;
use crate::rotation::RETRY_DELAY;

/// After this long without a new plan every reader is at the tail, and a snapshot costs them nothing.
const QUIET: Duration = Duration::from_millis(500);

/// Each keeper has a task of its own, so that a slow one delays no other.
pub struct Publisher {
    pool: Pool,
    log: Rc<PlanLog>,
    /// A task ends when its entry is dropped.
    served: BTreeMap<MemberId, Rc<Election>>,
    was_level: Rc<Cell<bool>>,
}

impl Publisher {
    pub fn new(pool: Pool, log: Rc<PlanLog>) -> Publisher {
        Publisher { pool, log, served: BTreeMap::new(), was_level: Rc::default() }
    }

    /// Whether some keeper has been found to have the plan since the last call. Each is asked at least every [`QUIET`].
    pub fn take_success(&self) -> bool {
        self.was_level.take()
    }

    pub fn serve_all(&mut self) {
        let keepers = self.pool.board_members();
        self.served.retain(|member, _| keepers.contains(member));
        for keeper in keepers {
            self.served.entry(keeper).or_insert_with(|| {
                let election = Rc::new(self.log.view().plan.version.election());
                spawn(serve(self.log.clone(), keeper, Rc::downgrade(&election), self.was_level.clone()));
                election
            });
        }
    }
}

async fn serve(log: Rc<PlanLog>, keeper: MemberId, term: Weak<Election>, was_level: Rc<Cell<bool>>) {
    let mut is_quiet = false;
    while let Some(election) = term.upgrade().map(|election| *election) {
        let version = log.view().plan.version;
        let newer = log.changed.until(|| log.view().plan.version != version);
        is_quiet = match publish(&log, keeper, election, is_quiet).await {
            Ok(true) => {
                was_level.set(true);
                timeout(QUIET, newer).await.is_none()
            }
            Ok(false) => false,
            Err(_) => {
                sleep(RETRY_DELAY).await;
                false
            }
        };
    }
}

/// False if somebody else wrote first.
async fn publish(
    log: &PlanLog,
    keeper: MemberId,
    election: Election,
    is_quiet: bool,
) -> Result<bool, PoolError> {
    let cursor = log.catch_up(keeper).await?;
    let plan = &log.view().plan;
    if plan.version.election() != election {
        Ok(true)
    } else if cursor.version < plan.version || cursor.is_damaged() {
        log.extend(keeper, cursor, plan).await
    } else if is_quiet && (cursor.is_long() || hooks::provoke("control: compact the plan log")) {
        log.rewrite(keeper, cursor, plan).await
    } else {
        Ok(true)
    }
}
