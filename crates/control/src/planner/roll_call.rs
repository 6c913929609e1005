//! The planner's reads of the board: one keeper and half the outposts a tick, and all before a verdict.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tenure_host::{Signal, hooks, now};
use tenure_pool::{MemberId, PoolError};

use super::census::Census;
use crate::CellId;
use crate::board::outposts::Outposts;
use crate::board::silence::BeatTime;
use crate::board::{self, JOINING_WINDOW};
use crate::control::Shared;
use crate::ticker::Rota;

/// A member whose copy is older than this is down or stuck, and no verdict waits for it.
const LONGEST_LAG: Duration = Duration::from_millis(300);
/// How long a verdict waits for an outpost. By then its workers have missed the planner there, and gone back to
/// the keepers.
const LONGEST_OUTPOST_LAG: Duration = Duration::from_millis(600);

struct Reader {
    shared: Rc<Shared>,
    news: Rc<Signal>,
    census: RefCell<Census>,
    /// Until when each member's copy, as last read, proves silence.
    witnessed: RefCell<BTreeMap<MemberId, BeatTime>>,
    witnessed_by_keepers: Cell<BeatTime>,
    /// The same for each block that has an outpost, by its first cell.
    blocks: RefCell<BTreeMap<CellId, BeatTime>>,
    has_been_read: Cell<bool>,
    changed: Cell<bool>,
}

pub struct RollCall {
    reader: Rc<Reader>,
    rota: Rota,
    /// By the block's first cell.
    outposts: BTreeMap<CellId, Rota>,
    ticks: usize,
}

impl RollCall {
    pub fn new(shared: Rc<Shared>, news: Rc<Signal>) -> RollCall {
        let census = RefCell::new(Census::new(&shared.log.view().plan.workers, shared.heartbeat.time()));
        let rota = Rota::new(shared.pool.board_members());
        let (witnessed, witnessed_by_keepers, blocks, has_been_read, changed) = Default::default();
        let reader =
            Reader { shared, news, census, witnessed, witnessed_by_keepers, blocks, has_been_read, changed };
        RollCall { reader: Rc::new(reader), rota, outposts: BTreeMap::new(), ticks: 0 }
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

    /// The workers whose verdicts wait only for more reads.
    fn overdue(&self) -> Vec<CellId> {
        self.census().overdue(self.reader.shared.heartbeat.time(), |_| Duration::ZERO)
    }

    pub fn expects_a_verdict(&self) -> bool {
        !self.overdue().is_empty() || self.census().has_latecomers(self.reader.shared.heartbeat.time())
    }

    pub fn read_next(&mut self) {
        let shared = &self.reader.shared;
        let overdue = self.overdue();
        for _ in 0..if overdue.is_empty() { 1 } else { shared.pool.board_members().len() } {
            self.rota.visit_next(|member| self.reader.clone().read(member, !overdue.is_empty()));
        }
        self.ticks += 1;
        let blocks = Outposts::of(&shared.pool).blocks(self.census().cells());
        shared.heartbeat.tended.replace(blocks.iter().map(|&(member, _)| member).collect());
        for (turn, (member, cells)) in (self.ticks..).zip(blocks) {
            let urgent = overdue.iter().any(|cell| cells.contains(cell));
            if urgent || turn % 2 == 0 {
                let rota = self.outposts.entry(cells.start).or_insert_with(|| Rota::new(vec![member]));
                rota.visit_next(|member| self.reader.clone().read_outpost(member, cells, urgent));
            }
        }
    }

    pub fn reclaim_unless(&self, named: impl Fn(CellId) -> bool) {
        self.reader.census.borrow_mut().evict_unless(named, self.reader.shared.heartbeat.time());
    }
}

impl Drop for RollCall {
    fn drop(&mut self) {
        self.reader.shared.heartbeat.tended.take();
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
        self.witnessed_by_keepers.set(self.witnessed_by_all(member, witnessed));
        self.conclude(!self.has_been_read.replace(true) || changed);
        // A beat can defeat this, or the link fail. The next read of this member shows that.
        let reclaims = squatters.into_iter().map(|seat| board::reclaim(pool, member, seat));
        try_join_all(reclaims.inspect(|_| hooks::probe("control: a cell was reclaimed"))).await.map(drop)
    }

    async fn read_outpost(
        self: Rc<Self>,
        member: MemberId,
        block: Range<CellId>,
        urgent: bool,
    ) -> Result<(), PoolError> {
        // Those who still beat at a rival's outpost follow the rival, so no verdict waits for it.
        if self.shared.log.is_rivals(member) {
            self.blocks.borrow_mut().insert(block.start, self.shared.heartbeat.time());
            return Ok(());
        }
        let witnessed = self.shared.heartbeat.witness(member, urgent).await;
        // A rival's workers come back as soon as it has won the outpost, and their beats would delay their verdicts.
        let read = board::read(&self.shared.pool, member, block.clone());
        let (cells, _) = try_join(read, self.shared.log.catch_up(member)).await?;
        if self.shared.log.is_rivals(member) {
            return Ok(());
        }
        let (time, now, mut changed) = (self.shared.heartbeat.time(), now(), false);
        for (number, cell) in block.clone().zip(cells) {
            let mut census = self.census.borrow_mut();
            changed |= census.is_of_the_living(number, cell.mark())
                && census.observe(number, cell.mark(), || cell.report(), time, now);
        }
        // In a split, the first link to an outpost takes a second to make.
        if self.blocks.borrow_mut().insert(block.start, witnessed).is_none() {
            self.census.borrow_mut().forget_strain(block);
        }
        if urgent || changed {
            self.conclude(changed);
        }
        Ok(())
    }

    /// Gives the verdicts that the reads so far allow, and wakes the planner if the workers have changed.
    fn conclude(&self, changed: bool) {
        let (witnessed, outposts) = (self.witnessed_by_keepers.get(), Outposts::of(&self.shared.pool));
        let lag = |cell| match outposts.block(cell) {
            Some((_, block)) => match self.blocks.borrow().get(&block.start) {
                Some(read) => witnessed.0.saturating_sub(read.0).min(LONGEST_OUTPOST_LAG),
                None => LONGEST_OUTPOST_LAG,
            },
            None => Duration::ZERO,
        };
        if self.census.borrow_mut().judge(witnessed, lag) || changed {
            self.changed.set(true);
            self.news.notify();
        }
    }
}
