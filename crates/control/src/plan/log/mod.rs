//! The plan log: a snapshot and the deltas since, copied on each member that keeps the board.
//!
//! A reader polls the tail, so it pays for what has changed and not for the size of the fleet. A writer
//! appends by CAS on the tail's stamp (S2), which is also how an election is won and a deposed planner
//! stopped. The copies need no agreement: everyone adopts the greatest version that any of them has.

#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use bytes::{Buf, Bytes};
use tenure_host::{Signal, hooks};
use tenure_pool::{Lane, MemberId, Pool, PoolError, fresh_stamp, newest_level};

use super::delta::Delta;
use super::entry::{self, HEAD_BYTES, Head, Stamp};
use super::{Plan, Version};
use crate::view::View;

/// Enough for a usual delta and the tail after it.
const POLL_BYTES: usize = 256;
const LARGEST_READ_AHEAD: usize = 64 << 10;
/// A member that is further behind than this gets a snapshot.
const RECENT_DELTAS: usize = 32;
/// A log is worth compacting once it is this much longer than twice its snapshot.
const SLACK_BYTES: usize = 16 << 10;

/// How far one member's copy has been read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Cursor {
    offset: usize,
    /// What must lie at `offset`, unless that is the start.
    stamp: Option<Stamp>,
    /// Of the entry before `offset`.
    pub version: Version,
    snapshot_bytes: usize,
    damaged: bool,
}

impl Cursor {
    pub fn is_damaged(&self) -> bool {
        self.damaged
    }

    pub fn is_long(&self) -> bool {
        self.offset > 2 * self.snapshot_bytes + SLACK_BYTES
    }

    fn pass(&mut self, bytes: usize, version: Version, stamp: Stamp) {
        if self.offset == 0 {
            self.snapshot_bytes = bytes;
        }
        *self = Cursor { offset: self.offset + bytes, stamp: Some(stamp), version, ..*self };
    }
}

/// A worker's copy of the plan, and its place in each member's log.
pub struct PlanLog {
    pool: Pool,
    view: RefCell<Rc<View>>,
    pub changed: Signal,
    recent: RefCell<VecDeque<Delta>>,
    cursors: RefCell<BTreeMap<MemberId, Cursor>>,
}

impl PlanLog {
    pub fn new(pool: Pool) -> PlanLog {
        let view = RefCell::new(Rc::new(View::new(Plan::empty(pool.layout().partitions as usize))));
        PlanLog {
            pool,
            view,
            changed: Signal::default(),
            recent: RefCell::default(),
            cursors: RefCell::default(),
        }
    }

    pub fn view(&self) -> Rc<View> {
        self.view.borrow().clone()
    }

    pub fn into_view(self) -> View {
        View::new(self.view().plan.clone())
    }

    /// Makes a plan that follows the present one current here. Publishing it is [`PlanLog::extend`]'s job.
    pub fn advance(&self, plan: Plan) {
        self.remember(Delta::between(&self.view().plan, &plan));
        self.adopt(plan);
    }

    fn adopt(&self, plan: Plan) {
        let view = self.view();
        if plan.version > view.plan.version {
            self.view.replace(Rc::new(view.followed_by(plan)));
            self.changed.notify();
        }
    }

    fn remember(&self, delta: Delta) {
        let mut recent = self.recent.borrow_mut();
        if recent.len() == RECENT_DELTAS {
            recent.pop_front();
        }
        recent.push_back(delta);
    }

    pub fn cursor(&self, member: MemberId) -> Cursor {
        self.cursors.borrow().get(&member).copied().unwrap_or_default()
    }

    /// Reads to the tail of one member's copy, and adopts its plan if that is later.
    pub async fn catch_up(&self, member: MemberId) -> Result<Cursor, PoolError> {
        let mut cursor = self.cursor(member);
        let mut followed = !cursor.damaged && self.read_on(member, &mut cursor, false).await?;
        // The copy was compacted, or holds a rival's history, or is damaged.
        for from_scratch in [false, true] {
            if !followed {
                cursor = Cursor::default();
                followed = self.read_on(member, &mut cursor, from_scratch).await?;
            }
        }
        if !followed {
            hooks::probe("control: a plan log is damaged");
            cursor.damaged = true;
        }
        // Two tasks may race to note their cursors. Either will do: its stamp is checked when it is used.
        self.cursors.borrow_mut().insert(member, cursor);
        Ok(cursor)
    }

    /// False if what lies at the cursor cannot be followed.
    async fn read_on(
        &self,
        member: MemberId,
        cursor: &mut Cursor,
        from_scratch: bool,
    ) -> Result<bool, PoolError> {
        let (layout, (address, area)) = (self.pool.layout(), self.pool.plan_area());
        let empty = || Plan::empty(layout.partitions as usize);
        let mut draft = from_scratch.then(empty);
        let (mut window, mut wanted, mut read_ahead) = (Bytes::new(), 0, POLL_BYTES);
        loop {
            if window.len() < wanted.max(HEAD_BYTES) {
                let length = (wanted + read_ahead).min((area as usize).saturating_sub(cursor.offset));
                if length < wanted.max(HEAD_BYTES) {
                    return Ok(false);
                }
                window = self
                    .pool
                    .read(member, Lane::Control, address + cursor.offset as u64, length as u32)
                    .await?;
                read_ahead = (read_ahead * 8).min(LARGEST_READ_AHEAD);
            }
            let head = Head::at_start_of(&window).expect("the window holds a head");
            if *cursor.stamp.get_or_insert(head.stamp) != head.stamp || !(head.is_tail() || head.is_valid()) {
                return Ok(false);
            }
            if head.is_tail() {
                draft.into_iter().for_each(|plan| self.adopt(plan));
                return Ok(true);
            }
            self.pool.meet_level(head.level());
            if head.level() > newest_level() {
                return Err(self.pool.unreachable(member, "its plan is of a newer level"));
            }
            let view = self.view();
            let (known, length) = (draft.as_ref().unwrap_or(&view.plan).version, head.entry_length());
            if head.version() > known {
                let Some(entry) = window.get(..length) else {
                    wanted = length;
                    continue;
                };
                let Some(delta) = head.delta(entry) else { return Ok(false) };
                let base = match draft.take() {
                    _ if delta.is_snapshot() => empty(),
                    _ if delta.base != known => return Ok(false),
                    draft => draft.unwrap_or_else(|| view.plan.clone()),
                };
                let Some(plan) = delta.apply(base, layout.cells) else { return Ok(false) };
                draft = Some(plan);
                self.remember(delta);
            }
            cursor.pass(length, head.version(), head.next_stamp());
            window.advance(length.min(window.len()));
            wanted = 0;
        }
    }

    /// Tries once to bring one member's copy from `cursor` up to `plan`, which is the present plan or one
    /// that follows it. Whatever the outcome, the next [`PlanLog::catch_up`] shows it.
    pub async fn extend(&self, member: MemberId, cursor: Cursor, plan: &Plan) -> Result<bool, PoolError> {
        let deltas = self.deltas_up_to(plan, cursor.version).filter(|_| !cursor.damaged);
        let fits =
            |bytes: &Bytes| cursor.offset + bytes.len() + HEAD_BYTES <= self.pool.plan_area().1 as usize;
        let appendix = deltas
            .zip(cursor.stamp)
            .map(|(deltas, stamp)| (stamp, entry::encode(self.pool.level(), stamp, &deltas)));
        let written = match appendix.filter(|(_, bytes)| fits(bytes)) {
            Some((stamp, bytes)) => self.swap(member, cursor.offset, bytes.len(), &stamp, bytes).await?,
            None => self.rewrite(member, cursor, plan).await?,
        };
        if written || cursor.damaged {
            return Ok(written);
        }
        if self.catch_up(member).await? != cursor {
            return Ok(false);
        }
        // Nobody else has written, so the free space is not zero.
        self.rewrite(member, Cursor { damaged: true, ..cursor }, plan).await
    }

    fn deltas_up_to(&self, plan: &Plan, from: Version) -> Option<Vec<Delta>> {
        let (view, recent) = (self.view(), self.recent.borrow());
        let mut chain =
            Vec::from_iter((plan.version > view.plan.version).then(|| Delta::between(&view.plan, plan)));
        let mut reached = chain.first().map_or(plan.version, |delta| delta.base);
        while reached != from {
            chain.push(recent.iter().find(|delta| delta.version == reached && delta.base < reached)?.clone());
            reached = chain.last()?.base;
        }
        chain.reverse();
        Some(chain)
    }

    /// Replaces one member's copy by a snapshot. Readers that are up to date pass over it by its header.
    pub async fn rewrite(&self, member: MemberId, cursor: Cursor, plan: &Plan) -> Result<bool, PoolError> {
        hooks::probe("control: a plan log was rewritten");
        let bytes = entry::encode(self.pool.level(), fresh_stamp(), &[Delta::snapshot(plan)]);
        let (address, area) = self.pool.plan_area();
        let used = if cursor.damaged { area as usize } else { cursor.offset + HEAD_BYTES };
        let old = self.pool.read(member, Lane::Bulk, address, used as u32).await?;
        let unchanged = |head: &Head| head.is_tail() && cursor.stamp == Some(head.stamp);
        if !cursor.damaged && !Head::at_start_of(&old[cursor.offset..]).is_some_and(unchanged) {
            return Ok(false);
        }
        let old = &old[..old.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
        self.swap(member, 0, old.len().max(bytes.len()), old, bytes).await
    }

    /// Also requires zeros where the header after `length` bytes would be, so no entry can follow unseen.
    async fn swap(
        &self,
        member: MemberId,
        offset: usize,
        length: usize,
        expected: &[u8],
        new: Bytes,
    ) -> Result<bool, PoolError> {
        let (address, area) = self.pool.plan_area();
        let length = (length + HEAD_BYTES).min(area as usize - offset);
        let link = self.pool.link(member, Lane::Control).await?;
        let swap = link.cas(address + offset as u64, length as u32, expected, new);
        swap.await.map_err(|lost| self.pool.unreachable(member, lost))
    }
}
