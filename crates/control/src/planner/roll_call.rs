//! The planner's reads of the board: one member a tick, in one verb.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;

use futures_util::future::try_join_all;
use tenure_host::{Signal, hooks, now};
use tenure_pool::{MemberId, PoolError};

use super::census::Census;
use crate::CellId;
use crate::board::{self, JOINING_WINDOW};
use crate::control::Shared;
use crate::ticker::Rota;

struct Reader {
    shared: Rc<Shared>,
    news: Rc<Signal>,
    census: RefCell<Census>,
    has_been_read: Cell<bool>,
    changed: Cell<bool>,
}

pub struct RollCall {
    reader: Rc<Reader>,
    rota: Rota,
}

impl RollCall {
    pub fn new(shared: Rc<Shared>, news: Rc<Signal>) -> RollCall {
        let census = RefCell::new(Census::new(&shared.log.view().plan.workers, shared.heartbeat.time()));
        let rota = Rota::new(shared.pool.board_members());
        let (has_been_read, changed) = Default::default();
        RollCall { reader: Rc::new(Reader { shared, news, census, has_been_read, changed }), rota }
    }

    pub fn census(&self) -> Ref<'_, Census> {
        self.reader.census.borrow()
    }

    pub fn has_been_read(&self) -> bool {
        self.reader.has_been_read.get()
    }

    /// Whether the workers have changed since the last call.
    pub fn take_change(&self) -> bool {
        self.reader.changed.take()
    }

    pub fn read_next(&mut self) {
        self.rota.visit_next(|member| self.reader.clone().read(member));
    }

    pub fn reclaim_unless(&self, named: impl Fn(CellId) -> bool) {
        self.reader.census.borrow_mut().evict_unless(named, self.reader.shared.heartbeat.time());
    }
}

impl Reader {
    async fn read(self: Rc<Self>, member: MemberId) -> Result<(), PoolError> {
        let (pool, heartbeat) = (&self.shared.pool, &self.shared.heartbeat);
        let urgent = !self.census.borrow().overdue(heartbeat.time()).is_empty();
        let witnessed = heartbeat.witness(member, urgent).await;
        let (mut start, mut changed, mut squatters) = (0, false, Vec::new());
        loop {
            let end = pool.layout().cells.min(self.census.borrow().extent() + JOINING_WINDOW);
            if end <= start {
                break;
            }
            let cells = board::read(pool, member, start..end).await?;
            let (time, now, mut census) = (heartbeat.time(), now(), self.census.borrow_mut());
            for (number, cell) in (start..).zip(cells) {
                changed |= census.observe(number, cell.mark(), || cell.report(), time, now);
                squatters.extend(census.squatter(number, cell.mark()));
            }
            start = end;
        }
        changed |= self.census.borrow_mut().judge(witnessed);
        if !self.has_been_read.replace(true) || changed {
            self.changed.set(true);
            self.news.notify();
        }
        // A beat can defeat this, or the link fail. The next read of this member shows that.
        let reclaims = squatters.into_iter().map(|seat| board::reclaim(pool, member, seat));
        try_join_all(reclaims.inspect(|_| hooks::probe("control: a cell was reclaimed"))).await.map(drop)
    }
}
