//! Who takes over. Pure: events and time go in through `handle_*`, and work comes out through `poll_*`.
//!
//! **An heir takes a partition when the beats of the workers that a majority of its seats name have stood still there,
//! while the heir's own landed.** Each later heir waits one beat longer. A seat also counts if it names nobody, or
//! the heir itself, or a worker that has marked it because it cannot serve. M51: the worker with the latest
//! promise goes first, and at once if rivals have split the seats.
//!
//! Seats are too large to poll. So a worker watches the beats of the owners that the plan names for the nearest
//! [`order::WatchedRange`]s, and opens a [`case::Case`] only for a partition that is overdue or in doubt.
//!
//! The caller, at each tick: [`Watch::handle_tick`], [`Watch::poll_actions`], and then a round on each of
//! [`Watch::members`]. After each round or reading: [`Watch::poll_actions`] and [`Watch::poll_readings`].

mod case;
mod knowledge;
mod order;
mod post;
mod review;
#[cfg(test)]
mod tests;
pub mod timing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::Instant;
use tenure_partition::SeatState;
use tenure_pool::{MemberId, PartitionId};

use crate::bars::Bars;
use crate::board::cell::Beat;
use crate::seating::Seating;
use crate::view::View;
use crate::worker::{CellId, Identity};
pub use case::Finding;
use case::{Case, Reading};
use order::WatchedRange;
pub use order::{HEIRS, ring};
pub use post::Lateness;
use post::{Overdue, Post};
use timing::{BEAT, HASTE, IDLE_BEAT, LONGEST};

/// Clients' requests raise no more doubts while this many are unsettled.
const MOST_DOUBTS: usize = 16;
/// About this many settled cases that no client asks about are read again in [`LONGEST`], however many there are.
const IDLE_READINGS: usize = 64;
/// Each watched range whose owner is not heard brings this many more into view, so the order runs through every worker.
const REACH: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Its outcome must go to [`Watch::handle_takeover`].
    TakeOver { epoch: u32, from: Option<CellId>, cause: Cause },
    /// It is held here, and has another owner.
    LetGo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Unowned,
    /// The seats name this worker, which does not hold it.
    Named,
    Gone,
    Silent,
    /// Only a worker that reaches all its data should try.
    Marked,
}

/// Where a partition stands in this worker's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Local {
    Absent,
    Changing,
    Held,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heir {
    pub cell: CellId,
    pub identity: Rc<Identity>,
    pub is_leaving: bool,
}

/// The beats that this worker hears.
#[derive(Default)]
struct HeardBeats {
    posts: BTreeMap<MemberId, Post>,
    /// Workers whose ports refuse connections, and since when.
    gone: BTreeMap<CellId, Instant>,
    /// [`Watch::lateness`], at the last round.
    lateness: Duration,
}

impl HeardBeats {
    fn overdue(
        &self,
        member: MemberId,
        cell: CellId,
        of: Range<PartitionId>,
        now: Instant,
    ) -> Option<Overdue> {
        self.posts.get(&member)?.overdue(cell, of, self.gone.contains_key(&cell), self.lateness, now)
    }

    fn count(&self, seats: impl IntoIterator<Item = MemberId>, test: impl Fn(&Post) -> bool) -> usize {
        seats.into_iter().filter_map(|member| self.posts.get(&member)).filter(|post| test(post)).count()
    }
}

pub struct Watch {
    me: Heir,
    plan: Rc<View>,
    seating: Rc<Seating>,
    watched_ranges: Vec<WatchedRange>,
    /// How many of them are in view.
    reach: usize,
    /// For those in view whose partitions have cases, when these were last renewed.
    opened: BTreeMap<PartitionId, Instant>,
    /// The seats of what the plan gives this worker.
    own_seats: BTreeSet<MemberId>,
    unowned_since: Option<Instant>,
    heard_beats: HeardBeats,
    cases: BTreeMap<PartitionId, Case>,
    unsettled: usize,
    bars: Bars,
}

impl Watch {
    pub fn new(me: Heir, plan: Rc<View>, seating: Rc<Seating>, now: Instant) -> Watch {
        let (watched_ranges, opened, own_seats, heard_beats, cases) = Default::default();
        let (reach, unowned_since, unsettled) = (0, None, 0);
        let mut watch = Watch {
            bars: Bars::default(),
            me,
            plan,
            seating,
            watched_ranges,
            reach,
            opened,
            own_seats,
            unowned_since,
            heard_beats,
            cases,
            unsettled,
        };
        watch.handle_plan(watch.me.clone(), watch.plan.clone(), watch.seating.clone(), now);
        watch
    }

    pub fn handle_plan(&mut self, me: Heir, view: Rc<View>, seating: Rc<Seating>, now: Instant) {
        let plan = &view.plan;
        self.watched_ranges = match view.version() {
            0 => Vec::new(),
            _ => order::watched_ranges(plan, &seating, me.cell, &me.identity),
        };
        let has_unowned = self.watched_ranges.iter().any(|watched_range| watched_range.owner.is_none());
        self.unowned_since = has_unowned.then(|| self.unowned_since.unwrap_or(now));
        self.opened.clear();
        let own = plan.placements().filter(|(_, it)| [it.owner, it.target].contains(&Some(me.cell)));
        self.own_seats = seating.members_of(own.map(|(partition, _)| partition));
        let is_reseated = !Rc::ptr_eq(&seating, &self.seating);
        self.cases.retain(|&at, case| {
            if !is_reseated && case.planned == plan.placement(at).owner {
                case.appointee = plan.placement(at).appointee();
                return true;
            }
            // Rivals may have split the seats among them. Nobody can mend that unless each goes on marking its own.
            let Case { is_marked, failures, .. } = *case;
            *case = Case { is_marked, failures, ..Case::new(seating.around(at).1, plan.placement(at), now) };
            is_marked || failures > 0
        });
        (self.me, self.plan, self.seating) = (me, view, seating);
    }

    /// This worker's store disagrees with the plan.
    pub fn handle_discrepancy(&mut self, partition: PartitionId, now: Instant) {
        let open = || Case::new(self.seating.around(partition).1, self.plan.plan.placement(partition), now);
        self.cases.entry(partition).or_insert_with(open).doubted_at = now;
    }

    /// A client wants a partition that is not served here. True if that is news.
    pub fn handle_doubt(&mut self, partition: PartitionId, now: Instant) -> bool {
        let is_news = !self.cases.contains_key(&partition);
        if is_news && self.unsettled >= MOST_DOUBTS {
            return false;
        }
        self.unsettled += usize::from(is_news);
        self.handle_discrepancy(partition, now);
        self.cases.get_mut(&partition).expect("it was just opened").wanted_at = Some(now);
        is_news
    }

    /// The worker's port refuses connections.
    pub fn handle_gone(&mut self, cell: CellId, now: Instant) {
        if self.heard_beats.gone.insert(cell, now).is_none() {
            self.heard_beats.posts.values_mut().for_each(|post| post.restart_count(cell, now));
        }
    }

    /// A beat fell `due` on every member.
    pub fn handle_tick(&mut self, due: Instant) {
        self.heard_beats.gone.retain(|_, since| due - *since < LONGEST);
        self.heard_beats.posts.values_mut().for_each(|post| post.handle_tick(due));
    }

    /// This worker's beat has landed on `member`, and its [`Watch::wards`] there were read with it.
    pub fn handle_round(&mut self, member: MemberId, beats: Vec<(CellId, Beat)>, now: Instant) {
        if let Some(post) = self.heard_beats.posts.get_mut(&member) {
            post.handle_round(beats, now);
        }
        self.heard_beats.lateness = self.lateness(now);
    }

    /// `member` has answered, and this worker's beat has not landed.
    pub fn handle_rejection(&mut self, member: MemberId) {
        self.heard_beats.posts.get_mut(&member).into_iter().for_each(Post::handle_rejection);
    }

    pub fn handle_reading(
        &mut self,
        member: MemberId,
        at: PartitionId,
        state: Option<SeatState>,
        asked_at: Instant,
    ) {
        let seats = self.cases.get_mut(&at).into_iter().flat_map(|case| &mut case.seats);
        seats
            .filter(|seat| seat.member == member)
            .for_each(|seat| seat.reading = Some(Reading { asked_at, state }));
    }

    pub fn handle_takeover(&mut self, partition: PartitionId, has_succeeded: bool, now: Instant) {
        self.handle_discrepancy(partition, now);
        let case = self.cases.get_mut(&partition).expect("it was just opened");
        case.forget_readings();
        match has_succeeded {
            true => case.failures = 0,
            false => case.handle_failure(now),
        }
    }

    pub fn handle_bars(&mut self, bars: Bars) {
        self.bars = bars;
    }

    /// Where this worker must beat.
    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.heard_beats.posts.keys().copied()
    }

    /// Whose beats to read there.
    pub fn wards(&self, member: MemberId) -> Vec<CellId> {
        self.heard_beats.posts.get(&member).map_or_else(Vec::new, |post| post.wards().collect())
    }

    /// The partitions whose seats on `member` should be read.
    pub fn poll_readings(&self, member: MemberId, now: Instant) -> impl Iterator<Item = PartitionId> {
        let idle_life = LONGEST * self.cases.len().div_ceil(IDLE_READINGS) as u32;
        self.cases
            .iter()
            .filter(move |(_, case)| case.wants_reading(member, idle_life, now))
            .map(|(&at, _)| at)
    }

    /// The time until the next tick, for a worker that has no work of its own.
    pub fn poll_period(&self, now: Instant) -> Duration {
        let HeardBeats { posts, gone, .. } = &self.heard_beats;
        let awaits = |(&cell, &since): (&CellId, &Instant)| {
            now - since < BEAT && posts.values().any(|post| post.has_just_heard(cell))
        };
        match () {
            () if gone.iter().any(awaits) => HASTE,
            () if self.unsettled == 0 && posts.values().all(Post::is_quiet) => IDLE_BEAT,
            () => BEAT,
        }
    }

    pub fn poll_actions(
        &mut self,
        local: impl Fn(PartitionId) -> Local,
        now: Instant,
    ) -> Vec<(PartitionId, Action)> {
        self.review_watched_ranges(now);
        let (mut cases, mut actions) = (std::mem::take(&mut self.cases), Vec::new());
        let in_view =
            BTreeMap::from_iter(self.watched_ranges[..self.reach].iter().map(|it| (it.partitions.start, it)));
        cases.retain(|&partition, case| {
            let nearest = in_view.range(..=partition).next_back().map(|(_, &watched_range)| watched_range);
            let is_barred = self.bars.cover(partition.into(), self.plan.partitions());
            let wait = match nearest.filter(|watched_range| watched_range.partitions.contains(&partition)) {
                _ if case.appointee == Some(self.me.cell) => Duration::ZERO,
                Some(watched_range) => watched_range.wait(partition, is_barred),
                None => BEAT * HEIRS as u32,
            };
            let local = local(partition);
            case.is_changing = local == Local::Changing;
            let action = match local {
                Local::Changing => {
                    case.forget_readings();
                    // A move may take long, and its receiver must pass requests to the giver meanwhile.
                    let is_receiver = self.plan.plan.placement(partition).target == Some(self.me.cell);
                    if is_receiver && case.planned.is_some() && !self.is_overdue(partition, now) {
                        case.finding = Finding::default();
                    }
                    return true;
                }
                Local::Held => self.review_held(partition, case, now),
                Local::Absent => self.review_absent(partition, case, wait, now),
            };
            actions.extend(action.map(|action| (partition, action)));
            !self.is_over(case, local, now)
        });
        self.unsettled = cases.values().filter(|case| !case.is_settled).count();
        self.cases = cases;
        self.assign_wards();
        actions
    }

    fn assign_wards(&mut self) {
        let mut wards = BTreeMap::from_iter(self.own_seats.iter().map(|&member| (member, BTreeSet::new())));
        let of_watched_ranges = self.watched_ranges[..self.reach]
            .iter()
            .flat_map(|it| it.seats.iter().map(|&member| (member, it.owner)));
        let of_cases = self.cases.values().flat_map(|it| {
            it.seats.iter().map(|seat| (seat.member, seat.names(it.planned).or(it.appointee)))
        });
        for (member, cell) in of_watched_ranges.chain(of_cases) {
            wards.entry(member).or_default().extend(cell.filter(|&cell| cell != self.me.cell));
        }
        self.heard_beats.posts.retain(|member, _| wards.contains_key(member));
        wards
            .into_iter()
            .for_each(|(member, cells)| self.heard_beats.posts.entry(member).or_default().set_wards(cells));
    }

    fn beats_on(&self, case: &Case, cell: CellId) -> bool {
        let seats = case.seats.iter().map(|seat| seat.member);
        self.heard_beats.count(seats, |post| post.beating(cell).is_some()) >= self.seating.majority
    }
}
