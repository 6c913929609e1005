//! The planner's reads of the board: one member a tick, in one verb, and all of them before a verdict.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tenure_host::{Signal, hooks, now};
use tenure_pool::{MemberId, PoolError};

use super::census::Census;
use crate::CellId;
use crate::board::silence::BeatTime;
use crate::board::{self, JOINING_WINDOW};
use crate::control::Shared;
use crate::ticker::Rota;

/// A member whose copy is older than this is down or stuck, and no verdict waits for it.
const LONGEST_LAG: Duration = Duration::from_millis(300);

struct Reader {
    shared: Rc<Shared>,
    news: Rc<Signal>,
    census: RefCell<Census>,
    /// Until when each member's copy, as last read, proves silence.
    witnessed: RefCell<BTreeMap<MemberId, BeatTime>>,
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
        let (witnessed, has_been_read, changed) = Default::default();
        RollCall { reader: Rc::new(Reader { shared, news, census, witnessed, has_been_read, changed }), rota }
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
        let urgent = !self.census().overdue(self.reader.shared.heartbeat.time()).is_empty();
        for _ in 0..if urgent { self.reader.shared.pool.board_members().len() } else { 1 } {
            self.rota.visit_next(|member| self.reader.clone().read(member, urgent));
        }
    }

    pub fn reclaim_unless(&self, named: impl Fn(CellId) -> bool) {
        self.reader.census.borrow_mut().evict_unless(named, self.reader.shared.heartbeat.time());
    }
}

impl Reader {
    /// A worker may beat on one member at a time, so silence is proved only as far as every copy proves it.
    fn witnessed_by_all(&self, member: MemberId, time: BeatTime) -> BeatTime {
        let mut witnessed = self.witnessed.borrow_mut();
        witnessed.insert(member, time);
        witnessed.values().copied().filter(|other| other.0 + LONGEST_LAG >= time.0).fold(time, BeatTime::min)
    }

    async fn read(self: Rc<Self>, member: MemberId, urgent: bool) -> Result<(), PoolError> {
        let (pool, heartbeat) = (&self.shared.pool, &self.shared.heartbeat);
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
        changed |= self.census.borrow_mut().judge(self.witnessed_by_all(member, witnessed));
        if !self.has_been_read.replace(true) || changed {
            self.changed.set(true);
            self.news.notify();
        }
        // A beat can defeat this, or the link fail. The next read of this member shows that.
        let reclaims = squatters.into_iter().map(|seat| board::reclaim(pool, member, seat));
        try_join_all(reclaims.inspect(|_| hooks::probe("control: a cell was reclaimed"))).await.map(drop)
    }
}
