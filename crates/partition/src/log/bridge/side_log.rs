//! An owner's side log on one seat: a segment with one copy, which the seat names.
//!
//! It has one entry in flight at a time, so a seat that stalls is sent nothing more, and then all that it has missed at once.
//! One that is full, or whose entry went unanswered, is replaced by another that begins with the whole bridge.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::select;
use tenure_host::{hooks, spawn};
use tenure_pool::{Lane, MemberId, Members};
use tenure_verbs::Link;

use super::Bridge;
use crate::Partition;
use crate::authority::Held;
use crate::format::place::Place;
use crate::format::record::Marker;
use crate::format::root::SeatName;
use crate::format::side_log::{self, Label};
use crate::log::history::merge;
use crate::segments::Cursor;
use crate::space::Claimed;

/// Side logs take at most one in this many of a member's segments. A pool of the default shape gives them one in 85.
const SEGMENTS_PER_SIDE_LOG: usize = 32;

pub(super) struct SideLog {
    seat: SeatName,
    claimed: RefCell<Option<Claimed>>,
    /// Its end, while that is known and the seat names it.
    end: Cell<Option<Cursor>>,
    /// Of the open bridge's batches: how many it should have, and how many any later owner of the seat will find.
    wanted: Cell<usize>,
    holds: Cell<usize>,
    is_busy: Cell<bool>,
}

/// An entry, and the marker that follows it.
struct Entry {
    label: Label,
    at: Cursor,
    bytes: Bytes,
    end: Cursor,
}

impl SideLog {
    fn new(seat: SeatName) -> Rc<SideLog> {
        let (claimed, end, wanted, holds, is_busy) = Default::default();
        Rc::new(SideLog { seat, claimed, end, wanted, holds, is_busy })
    }

    pub fn forget_bridge(&self) {
        self.wanted.set(0);
        self.holds.set(0);
    }
}

impl Bridge {
    /// C65: for an owner that goes while an heir may need its side logs. That heir sweeps them up.
    pub fn leave_side_logs(&self) {
        self.retired.borrow_mut().iter_mut().for_each(Claimed::keep);
        for side_log in &*self.side_logs.borrow() {
            side_log.claimed.borrow_mut().iter_mut().for_each(Claimed::keep);
        }
    }
}

impl Partition {
    /// C61: whether two seats that may share a write have this many of the bridge's batches.
    pub(super) fn is_on_two_seats(&self, batches: usize) -> bool {
        let is_enough = |side_log: &SideLog| side_log.holds.get() >= batches;
        self.has_pair_with(is_enough)
            || hooks::sabotaged("C61") && self.bridge.side_logs.borrow().iter().any(|it| is_enough(it))
    }

    pub(super) fn has_side_logs_without(&self, late: MemberId) -> bool {
        self.has_pair_with(|it| it.seat.member != late && (it.end.get().is_some() || it.is_busy.get()))
    }

    fn has_pair_with(&self, is_fit: impl Fn(&SideLog) -> bool) -> bool {
        let side_logs = self.bridge.side_logs.borrow();
        let members = Members::from_iter(side_logs.iter().filter(|it| is_fit(it)).map(|it| it.seat.member));
        let has_partner =
            |at: usize| members[..at].iter().any(|&it| self.site.space.may_pair(&[it, members[at]]));
        (0..members.len()).any(has_partner)
    }

    pub(super) fn hurry_side_logs(self: &Rc<Self>, late: MemberId) {
        for side_log in self.bridge.side_logs.borrow().iter().filter(|it| it.seat.member != late) {
            side_log.wanted.set(self.bridge.posted.borrow().len());
            if side_log.holds.get() < side_log.wanted.get() {
                self.start_serving(side_log);
            }
        }
    }

    /// For every moment that passes. A log that is written to keeps a side log with room for a whole bridge on each seat, unless
    /// that space is needed.
    pub(crate) fn tend_side_logs(self: &Rc<Self>) {
        let (bridge, authority) = (&self.bridge, &self.authority);
        bridge.is_wanted.update(|is_wanted| is_wanted || self.index.borrow().tail.len() > 0);
        if !bridge.is_wanted.get() || !authority.is_past_bridge() {
            return;
        }
        let (side_logs, seats) = (&mut *bridge.side_logs.borrow_mut(), authority.root().seats);
        bridge.retired.take();
        // C83: they have nothing that counts now, so a repair replaces them rather than look for damage.
        let request = self.segments().pool.is_repair_wanted().then(|| self.segments().pool.reading_request());
        let is_due = request.is_some() && bridge.renewed_for.replace(request) != request;
        let may_stay = |it: &SideLog| {
            authority.has_bridges()
                && (!is_due || hooks::sabotaged("C83.repair"))
                && seats.contains(it.seat)
                && self.can_keep_side_log(it.seat.member)
        };
        for given_up in side_logs.extract_if(.., |it| !it.is_busy.get() && !may_stay(it)) {
            authority.forget_side_log(given_up.seat);
        }
        for seat in seats.iter().filter(|_| authority.has_bridges()) {
            let known = side_logs.iter().find(|it| it.seat == seat).cloned();
            let has_room = |end: Cursor| {
                end.offset <= self.segments().geometry.segment_bytes / 2
                    && !self.segments().has_restarted(end)
            };
            if !known.as_ref().is_some_and(|it| it.end.get().is_some_and(has_room))
                && self.can_afford_side_log(seat.member)
                && authority.voter(seat).is_some()
            {
                let side_log = known.unwrap_or_else(|| side_logs.push_mut(SideLog::new(seat)).clone());
                if !side_log.is_busy.get() {
                    side_log.end.set(None);
                    self.start_serving(&side_log);
                }
            }
        }
    }

    fn can_keep_side_log(&self, member: MemberId) -> bool {
        self.segments().pool.is_active(member) && !self.site.space.room_on(member).is_short()
    }

    fn can_afford_side_log(&self, member: MemberId) -> bool {
        let (pool, space) = (&self.segments().pool, &self.site.space);
        let seats = pool.layout().seats() * pool.layout().partitions as usize / pool.members().len();
        seats * SEGMENTS_PER_SIDE_LOG <= pool.segment_count(member) as usize
            && space.is_fit(member)
            && space.room_on(member).is_ample()
    }

    fn start_serving(self: &Rc<Self>, side_log: &Rc<SideLog>) {
        if side_log.is_busy.replace(true) {
            return;
        }
        let (partition, side_log) = (self.clone(), side_log.clone());
        spawn(async move {
            let serving = async {
                while side_log.end.get().is_none() || side_log.holds.get() < side_log.wanted.get() {
                    partition.advance(&side_log).await?;
                }
                Some(())
            };
            select(pin!(partition.authority.deposed()), pin!(serving)).await;
            side_log.is_busy.set(false);
        });
    }

    /// Gives the seat what it lacks of the bridge. `None` if that has to wait for another occasion.
    async fn advance(&self, side_log: &SideLog) -> Option<()> {
        let (held, member) = (self.authority.voter(side_log.seat)?, side_log.seat.member);
        let link = self.segments().pool.live_link(member, Lane::Request)?;
        (link.greeting().boot == held.lease.boot()).then_some(())?;
        let end = side_log.end.take().filter(|end| end.boots[0] == held.lease.boot());
        let label = match end.and_then(|end| self.entry(end, side_log.holds.get())) {
            Some(entry) => {
                self.write_entry(&held, &link, &entry).await.then_some(())?;
                side_log.end.set(Some(entry.end));
                entry.label
            }
            None => Box::pin(self.renew(side_log, &held, &link)).await?,
        };
        if label.bridge == self.authority.root().bridge && self.authority.is_bridging() {
            side_log.holds.set(label.batches as usize);
            self.bridge.changed.notify();
        }
        Some(())
    }

    /// An heir reads the side log only once it has taken the seat. So it finds all that was there when the seat named it.
    async fn renew(&self, side_log: &SideLog, held: &Held, link: &Link) -> Option<Label> {
        let (member, space) = (side_log.seat.member, &self.site.space);
        self.can_keep_side_log(member).then_some(())?;
        let claimed = space.claim_on(&Members::from_slice(&[member]), self.claimant(), 1).await.pop()?;
        let start = Some(claimed.cursor()).filter(|start| start.boots[0] == held.lease.boot())?;
        self.bridge.retired.borrow_mut().extend(side_log.claimed.replace(Some(claimed)));
        let (mut end, mut label) = (start, Label::default());
        if self.authority.is_bridging() {
            hooks::probe("bridge: a side log was replaced under it");
            let from = if hooks::sabotaged("C65.whole") { side_log.holds.get() } else { 0 };
            let entry = self.entry(start, from).expect("a whole bridge fits half a segment");
            self.write_entry(held, link, &entry).await.then_some(())?;
            (end, label) = (entry.end, entry.label);
        }
        let index = start.segment.copies()[0].index;
        self.authority.name_side_log(side_log.seat, held.lease.boot(), index).await.then_some(())?;
        side_log.end.set(Some(end));
        Some(label)
    }

    /// With the outcome of the posted batches from this one on. `None` if it does not fit.
    fn entry(&self, at: Cursor, from: usize) -> Option<Entry> {
        let posted = self.bridge.posted.borrow();
        let (bridge, footing) = (self.authority.root().bridge, Some(self.bridge.footing.get()));
        let label = Label { bridge, batches: posted.len() as u32, footing };
        let writes = merge(&self.segments().geometry, posted[from..].iter().flat_map(|batch| &batch[..]));
        let mut bytes = side_log::encode(label, &writes, |distance| {
            Place::new(self.id, at.segment, at.offset + distance)
        });
        let end = at.advance(self.id, Marker::fresh(self.epoch(), 0), &mut bytes);
        (at.offset + bytes.len() <= self.segments().geometry.segment_bytes).then(|| Entry {
            label,
            at,
            bytes: bytes.freeze(),
            end,
        })
    }

    /// C61: an heir revokes the lease before it reads the side log. So if that still stands behind the entry (S1), the heir finds it.
    async fn write_entry(&self, held: &Held, link: &Link, Entry { at, bytes, .. }: &Entry) -> bool {
        let address = self.segments().address(at.segment.copies()[0], at.offset);
        let writing = link.cas(address, bytes.len() as u32, &at.marker_bytes(self.id), bytes.clone());
        let is_held = held.lease.id().stands_after(&self.segments().pool, link);
        writing.await == Ok(true) && (is_held.await || hooks::sabotaged("C61.lease"))
    }
}
