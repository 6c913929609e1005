//! Reads the plan over other lanes while the control lane brings none.
//!
//! On a bad link each connection backs off by itself, at times for seconds. A worker with an old plan would go on
//! sending clients to owners that have been replaced, and chiefly to itself.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::hooks;
use tenure_pool::Lane;

use crate::control::Shared;
use crate::ticker::Rota;

/// Twice the longest gap between a worker's polls, and a little more.
const OVERDUE: Duration = Duration::from_millis(250);
const LANES: [Lane; 3] = [Lane::Request, Lane::Lease, Lane::Bulk];

pub struct Detours {
    keepers: [Rota; LANES.len()],
}

impl Detours {
    pub fn new(shared: &Shared) -> Detours {
        Detours { keepers: LANES.map(|_| Rota::new(shared.pool.board_members())) }
    }

    /// Opens no link, since the delay may be down to load.
    pub fn take_if_overdue(&mut self, shared: &Rc<Shared>) {
        if shared.log.read_at().elapsed() < OVERDUE {
            return;
        }
        for (keepers, lane) in self.keepers.iter_mut().zip(LANES) {
            let shared = shared.clone();
            keepers.visit_next(|keeper| async move {
                if shared.pool.live_link(keeper, lane).is_some() {
                    shared.log.catch_up_over(keeper, lane).await?;
                    hooks::probe("control: the plan was read over another lane");
                }
                Ok(())
            });
        }
    }
}
