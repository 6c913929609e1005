//! While the network may be split, a worker keeps reading the homes' flags.
//!
//! A home that does not answer may be on another side. One that has a foreign flag is left to that side. Where no flag
//! flies, a worker that reaches no keeper [stands in](super::stand_in) for the planner.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tenure_host::{Instant, hooks, now, spawn};
use tenure_pool::{MemberId, Pool, PoolError};

use super::flag::Flag;
use super::stand_in::{Amendments, StandIn};
use crate::board::silence::FATAL_SILENCE;
use crate::control::Shared;
use crate::plan::Version;
use crate::ticker::BEAT;
use crate::{Holder, PartitionId, StallLevel, State, View, board};

/// A worker watches the homes that it or its clients need, and in a split others, until this many answer.
const FEW_HOMES: usize = 8;
/// A home is silent once it has answered nothing for this long, which is less than a client's usual time-out...
const SILENCE: Duration = Duration::from_millis(700);
/// ...and a read of its flag has been out for this long. One that refuses connections is down, not beyond a split.
const NO_REPLY: Duration = Duration::from_millis(200);

// Time is counted in looks, a beat apart, so that this worker's own pause counts as one.
/// A worker that can read the plan has caught up with a flag within this many.
const CATCH_UP: u32 = 3;
/// Once a flag has stood still for this many, a worker with no keeper beats on the home.
const LATE: u32 = 4;
/// After this many it has no planner behind it, and every such worker has had time to see that.
const DESERTED: u32 = 12;

/// The founders that are not keepers.
pub fn plain_homes(pool: &Pool) -> impl Iterator<Item = MemberId> + use<> {
    (pool.board_members().len() as u16..pool.layout().founders as u16).map(MemberId)
}

/// What a worker has seen of one home's flag.
#[derive(Default)]
struct FlagWatch {
    flag: Option<Flag>,
    has_moved: bool,
    still: u32,
    /// The first version seen that this worker's plan has not reached, and the looks since.
    ahead: Option<(Version, u32)>,
}

impl FlagWatch {
    fn observe(&mut self, flag: Flag, own: Version) {
        let is_news = self.flag.as_ref().is_some_and(|last| *last != flag);
        self.has_moved |= is_news;
        self.still = if is_news { 0 } else { self.still.saturating_add(1) };
        self.ahead = match self.ahead {
            _ if flag.version() <= own => None,
            Some((version, looks)) if version > own => Some((version, looks.saturating_add(1))),
            _ => Some((flag.version(), 0)),
        };
        self.flag = Some(flag);
    }

    /// Whether a planner flies it whose plans this worker cannot read.
    fn is_foreign(&self) -> bool {
        self.has_moved && self.still < DESERTED && self.ahead.is_some_and(|(_, looks)| looks >= CATCH_UP)
    }

    /// Planners of releases up to 0.2.1 fly none, so a home that never had one may have such a planner.
    fn is_late(&self) -> bool {
        self.still >= LATE && self.flag.as_ref().is_some_and(|flag| flag.version() != Version::default())
    }
}

#[derive(Default)]
struct Home {
    unanswered_since: Option<Instant>,
    flag: FlagWatch,
    stand_in: StandIn,
    amendments: Amendments,
}

impl Home {
    fn is_unusual(&self) -> bool {
        self.unanswered_since.is_some() || self.flag.is_foreign() || self.amendments != Amendments::default()
    }

    fn is_overdue(&self) -> bool {
        self.unanswered_since.is_some_and(|since| since.elapsed() >= NO_REPLY)
    }
}

#[derive(Default)]
pub struct Lookout {
    homes: RefCell<BTreeMap<MemberId, Home>>,
    /// A view of the plan log, and the same with every home's amendments.
    amended: RefCell<Option<(Rc<View>, Rc<View>)>>,
}

impl Lookout {
    /// The homes that are left to another side's planner.
    pub fn ceded_homes(&self) -> Vec<MemberId> {
        self.homes.borrow().keys().copied().filter(|&home| self.has_ceded(home)).collect()
    }

    pub fn has_ceded(&self, home: MemberId) -> bool {
        self.homes.borrow().get(&home).is_some_and(|home| home.flag.is_foreign())
    }

    /// The same `Rc` for as long as nothing changes.
    pub fn amend(&self, view: Rc<View>) -> Rc<View> {
        let (homes, mut amended) = (self.homes.borrow(), self.amended.borrow_mut());
        if homes.values().all(|home| home.amendments == Amendments::default()) {
            return view;
        }
        amended.take_if(|(base, _)| !Rc::ptr_eq(base, &view));
        let amend = || {
            let mut plan = view.plan.clone();
            homes.values().for_each(|home| home.amendments.apply(&mut plan));
            (view.clone(), Rc::new(view.followed_by(plan)))
        };
        amended.get_or_insert_with(amend).1.clone()
    }

    fn with<T>(&self, home: MemberId, action: impl FnOnce(&mut Home) -> T) -> T {
        action(self.homes.borrow_mut().entry(home).or_default())
    }
}

fn a_keeper_stalls(shared: &Shared) -> bool {
    let report = shared.heartbeat.report.borrow();
    shared.pool.board_members().into_iter().any(|keeper| report.stall_level(keeper) != StallLevel::NONE)
}

fn misses_a_keeper(shared: &Shared) -> bool {
    shared.heartbeat.has_no_keeper()
        || a_keeper_stalls(shared)
        || shared.pool.board_members().into_iter().any(|keeper| shared.pool.failure(keeper).is_some())
}

fn suspects_a_split(shared: &Shared) -> bool {
    !shared.far_side.borrow().is_deserted() || misses_a_keeper(shared)
}

pub async fn look_out(shared: Rc<Shared>, holder: Rc<impl Holder>) {
    let mut before = BTreeSet::new();
    while !shared.heartbeat.is_retired() {
        shared.ticker.next(BEAT).await;
        if suspects_a_split(&shared) {
            shared.needed_homes.borrow().iter().for_each(|&home| watch(&shared, home));
            shared.pool.board_members().into_iter().for_each(|keeper| watch(&shared, keeper));
        }
        // New links are dear to a fleet that is only overloaded, so they wait for two signs of a split.
        if shared.heartbeat.has_no_keeper() || shared.far_side.borrow().seems_split() {
            explore(&shared);
        }
        // Twice in a row, because after this worker's own pause the answers may only be unread.
        let elsewhere = homes_elsewhere(&shared);
        let (silent, unheard) = (holder.share_silences(&elsewhere & &before), unheard_nodes(&shared));
        before = elsewhere;
        let mut far_side = shared.far_side.borrow_mut();
        far_side.note_silent_homes(silent, now());
        far_side.note_unheard(unheard);
    }
}

/// A small side of a large pool may have none of the homes that its workers used. The search doubles as it fails.
fn explore(shared: &Rc<Shared>) {
    let unwatched: Vec<_> = {
        let (homes, founders) = (shared.lookout.homes.borrow(), shared.pool.layout().founders);
        let silent = homes.values().filter(|home| home.is_overdue()).count();
        let missing = FEW_HOMES.saturating_sub(homes.len() - silent);
        let first = shared.heartbeat.seat().map_or(0, |seat| seat.cell);
        let ring = (first..first + founders).map(|turn| MemberId((turn % founders) as u16));
        let count = if missing == 0 { 0 } else { missing.max(silent) };
        ring.filter(|home| !homes.contains_key(home)).take(count).collect()
    };
    unwatched.into_iter().for_each(|home| watch(shared, home));
}

/// Those that are silent or ceded. A refused disk is neither, and its clients need to hear why.
fn homes_elsewhere(shared: &Shared) -> BTreeSet<MemberId> {
    let is_elsewhere = |&(&member, home): &(&MemberId, &Home)| {
        home.flag.is_foreign()
            || home.is_overdue()
                && !shared.pool.failure(member).is_some_and(|failure| failure.is_permanent())
                && shared.pool.answered_at(member).is_none_or(|then| then.elapsed() >= SILENCE)
    };
    shared.lookout.homes.borrow().iter().filter(is_elsewhere).map(|(&member, _)| member).collect()
}

/// If no home answers either, the whole pool may be down, and clients are as well off here as anywhere.
fn unheard_nodes(shared: &Shared) -> Vec<String> {
    let is_answering = |(&member, home): (&MemberId, &Home)| {
        home.flag.flag.is_some() && plain_homes(&shared.pool).any(|plain| plain == member)
    };
    if !shared.heartbeat.has_no_keeper() || !shared.lookout.homes.borrow().iter().any(is_answering) {
        return Vec::new();
    }
    shared.log.view().nodes_after(shared.node).map(|node| node.address.clone()).collect()
}

/// The plan may be wrong about this partition, and no planner there to hear of it.
pub fn doubt(shared: &Rc<Shared>, partition: PartitionId) {
    if !shared.heartbeat.has_no_keeper() {
        return;
    }
    let home = shared.pool.home(partition);
    watch(shared, home);
    if let Some(home) = shared.lookout.homes.borrow_mut().get_mut(&home) {
        home.stand_in.wanted.insert(partition);
    }
}

/// Watches the home for as long as a split is suspected.
pub fn watch(shared: &Rc<Shared>, home: MemberId) {
    if shared.lookout.homes.borrow().contains_key(&home) || !suspects_a_split(shared) {
        return;
    }
    shared.lookout.homes.borrow_mut().insert(home, Home::default());
    let shared = shared.clone();
    spawn(async move {
        while suspects_a_split(&shared) && !shared.heartbeat.is_retired() {
            if needs_a_look(&shared, home) {
                look(&shared, home).await;
            }
            shared.ticker.next(BEAT).await;
        }
        publish(&shared, home, Amendments::default());
        shared.lookout.homes.borrow_mut().remove(&home);
    });
}

/// A flag matters only to a worker that misses a keeper. Otherwise any answer shows that the home is in reach.
fn needs_a_look(shared: &Shared, member: MemberId) -> bool {
    let is_keeper = shared.pool.board_members().contains(&member);
    !is_keeper && misses_a_keeper(shared)
        || shared.pool.answered_at(member).is_none_or(|then| then.elapsed() >= 2 * NO_REPLY)
        || shared.lookout.with(member, |home| home.is_unusual())
}

async fn look(shared: &Shared, member: MemberId) {
    shared.lookout.with(member, |home| _ = home.unanswered_since.get_or_insert(now()));
    let flag = Flag::read(&shared.pool, member).await;
    let has_answered = flag.as_ref().err().is_none_or(PoolError::is_permanent);
    let stands_in = shared.lookout.with(member, |home| {
        // Once a link has been lost to silence, the network may fail new ones at once.
        home.unanswered_since.take_if(|since| has_answered || since.elapsed() < NO_REPLY);
        match flag {
            Ok(flag) => home.flag.observe(flag, shared.log.view().plan.version),
            Err(_) => home.flag = FlagWatch::default(),
        }
        if home.flag.is_foreign() {
            hooks::probe("control: a home was left to the other side of a split");
        }
        home.flag.is_late() && shared.heartbeat.has_no_keeper()
    });
    if !stands_in {
        shared.lookout.with(member, |home| home.stand_in.forget());
        publish(shared, member, Amendments::default());
    } else if let Some(amendments) = stand_in(shared, member).await {
        publish(shared, member, amendments);
    }
}

/// `None` if the home is slow or silent. The beat comes first, so that a slow disk convicts nobody.
async fn stand_in(shared: &Shared, member: MemberId) -> Option<Amendments> {
    let (pool, lookout) = (&shared.pool, &shared.lookout);
    shared.heartbeat.beat_at(member, FATAL_SILENCE).await?;
    let homed = pool.homed_on(member);
    let doubts = lookout.with(member, |home| {
        let plan = &shared.log.view().plan;
        // Keepers that refuse connections are down for everyone, and owners of older releases do not beat here.
        if a_keeper_stalls(shared) {
            home.stand_in.watch_owners(&homed, plan);
        }
        home.stand_in.take_doubts(&homed, plan)
    });
    let claims = join_all(doubts.iter().map(|&partition| shared.claim(partition))).await;
    let cells = lookout.with(member, |home| {
        for (partition, claim) in doubts.into_iter().zip(claims).filter_map(|(at, claim)| Some((at, claim?)))
        {
            home.stand_in.note_root(partition, claim, pool.layout().cells);
        }
        home.stand_in.cells_to_read()
    });
    let copies = try_join_all(cells.iter().map(|&cell| board::read_one(pool, member, cell))).await.ok()?;
    let me = shared.heartbeat.seat().filter(|_| shared.heartbeat.state() == State::Active);
    lookout.with(member, |home| {
        cells.into_iter().zip(&copies).for_each(|(cell, copy)| home.stand_in.note_cell(cell, copy));
        Some(home.stand_in.amendments(me.map(|seat| seat.cell).filter(|_| home.flag.still >= DESERTED)))
    })
}

fn publish(shared: &Shared, member: MemberId, amendments: Amendments) {
    if shared.lookout.with(member, |home| home.amendments != amendments) {
        hooks::probe("control: a worker with no keeper amended its plan");
        shared.lookout.with(member, |home| home.amendments = amendments);
        shared.lookout.amended.take();
        shared.log.changed.notify();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(term: u32, sequence: u64) -> Version {
        Version { term, ballot: 0, sequence }
    }

    #[test]
    fn a_home_is_ceded_only_while_a_planner_flies_plans_that_never_arrive() {
        tenure_host::os::block_on(async {
            let (mut watch, leftover) = (FlagWatch::default(), Flag::new(version(9, 0)));
            for _ in 0..=CATCH_UP {
                watch.observe(leftover.clone(), version(1, 0));
                assert!(!watch.is_foreign(), "nobody flies it");
            }
            watch = FlagWatch::default();
            for sequence in 0..20 {
                watch.observe(Flag::new(version(1, sequence + 2)), version(1, sequence));
                assert!(!watch.is_foreign(), "this worker only trails its own planner");
            }
            let rival = [(); CATCH_UP as usize + 1].map(|()| Flag::new(version(2, 0)));
            rival.iter().for_each(|flag| watch.observe(flag.clone(), version(1, 99)));
            for _ in 0..DESERTED {
                assert!(watch.is_foreign());
                watch.observe(rival[CATCH_UP as usize].clone(), version(1, 99));
            }
            assert!(!watch.is_foreign());
        })
        .unwrap();
    }
}
