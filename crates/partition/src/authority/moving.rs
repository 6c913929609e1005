//! C13: moving a seat to another memory node, so that any one node may fail at any step.
//!
//! 1. The owner *primes* the new seat: it puts its promise there, and a root that still names the old one.
//! 2. It writes a root that names the new seat, to the other two and to the old one, which is the new one's
//!    *forerunner*. Until the move is over, an heir counts those two as one seat, and needs both to do so.
//! 3. Once two of the three earlier seats have that root, no majority of them can miss it. Only then does the new seat
//!    get it, and with it a vote of its own. The old one is dropped.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, now};
use tenure_pool::{Health, Pool};

use super::Authority;
use super::held::Place;
use super::quorum::Sighting;
use crate::format::root::{Root, SeatName};

/// Workers look at the directory twice a second.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);

impl Sighting {
    /// The seats that this one, which `root` names, may be following. None once it has had a vote of its own.
    pub(super) fn forerunners(&self, pool: &Pool, root: &Root) -> Vec<SeatName> {
        let candidates = match self.seat.root {
            _ if self.is_seated() => Vec::new(),
            Some(primed) if self.shares_two_seats(root) => primed.seats.iter().collect(),
            // Nothing here says which it was.
            _ => pool.leaving().into_iter().map(|member| SeatName::present(pool, member)).collect(),
        };
        candidates.into_iter().filter(|&name| !root.seats.contains(name)).collect()
    }

    /// For a forerunner, whose boot only the root on its `successor` still names (C15).
    pub(super) fn is_fresh_before(&self, successor: &Sighting) -> bool {
        self.is_fresh() && successor.seat.root.is_some_and(|primed| self.is_admitted_by(&primed))
    }

    /// Whether its root is at most one move away from `root`.
    pub(super) fn shares_two_seats(&self, root: &Root) -> bool {
        self.seat
            .root
            .is_some_and(|own| own.seats.iter().filter(|&name| root.seats.contains(name)).count() >= 2)
    }
}

impl Authority {
    /// Takes the next step towards the seats that the directory wants, or towards doing without one.
    pub fn follow_directory(self: &Rc<Self>) {
        self.follow_level();
        let Some(root) = self.own_root().filter(|_| self.pool().majority() > 1 && !self.is_deposed()) else {
            return;
        };
        let next = self.next_move(&root);
        self.has_move_due.set(next.is_some());
        self.review_suspension();
        let next = next.filter(|_| self.root().suspension.is_none() && !self.keeps_seats_still());
        let incoming = next.map(|(_, new)| new);
        if self.incoming.replace(incoming) != incoming {
            self.changed.notify();
        }
        let primed =
            |new| self.held(new).filter(|held| self.is_primed(&held.sighting) && !held.lease.has_ended());
        if let Some((old, new)) = next
            && let Some(primed) = primed(new)
        {
            hooks::probe("repair: a seat was replaced");
            self.incoming.set(None);
            self.amend(|root| {
                root.reseat(root.seats.iter().filter(|&name| name != old).chain([new]).collect());
                root.admit(new, primed.sighting.boot);
            });
            self.note_places_changed();
        }
        self.keep_needed_places();
    }

    pub(super) fn is_primed(&self, sighting: &Sighting) -> bool {
        let Root { seats, admitted, .. } = self.root();
        let is_present =
            |root: Root| (root.rank.epoch, root.seats, root.admitted) == (self.bid.epoch, seats, admitted);
        sighting.is_fresh() && sighting.seat.root.is_some_and(is_present)
    }

    /// An old seat and the one to follow it, such that the other two are trusted and know the present three.
    fn next_move(&self, root: &Root) -> Option<(SeatName, SeatName)> {
        let (pool, wanted) = (self.pool(), self.pool().seats(self.id));
        let is_outdated = |name: &SeatName| name.is_lost(pool) || !pool.is_active(name.member);
        // Heirs watch the seats that the directory wants. But this worker may be the one that knows only some of its
        // changes, unless it has had time to hear them, or a repair has spread them.
        let has_stray = root.seats.iter().any(|name| !wanted.contains(&name.member));
        self.stray_since.update(|since| has_stray.then(|| since.unwrap_or_else(now)));
        let is_informed = pool.is_repair_wanted()
            || self.stray_since.get().is_some_and(|since| since.elapsed() >= TIME_TO_HEAR);
        let is_stray = |name: &SeatName| is_informed && !wanted.contains(&name.member);
        let can_stay = |name| {
            self.held(name).is_some_and(|held| {
                held.sighting.is_trusted()
                    && self.is_primed(&held.sighting)
                    && Authority::is_in_reach(&held.lease)
            })
        };
        let can_go = |&old: &SeatName| root.seats.iter().all(|kept| kept == old || can_stay(kept));
        let mut going = root.seats.iter().filter(is_outdated).chain(root.seats.iter().filter(is_stray));
        let old = going.find(can_go)?;
        let is_new = |new: &SeatName| {
            root.seats.iter().all(|kept| kept.member != new.member || kept == old && *new != old)
        };
        let new = self.wanted_seats().filter(is_new);
        Some((old, new.min_by_key(|new| pool.health(new.member) != Health::Sound)?))
    }

    /// Heirs and the planner watch these, so the owner's promise must stand there even before they have a vote.
    pub(super) fn wanted_seats(&self) -> impl Iterator<Item = SeatName> {
        let pool = self.pool();
        pool.seats(self.id)
            .into_iter()
            .map(|member| SeatName::present(pool, member))
            .filter(|it| !it.is_lost(pool))
    }

    /// Whether the seat needs only this worker's promise so far.
    pub(super) fn awaits_its_turn(&self, name: SeatName) -> bool {
        self.wanted_seats().any(|wanted| wanted == name) && !self.forerunners().contains(&name)
    }

    /// Whether the seat has a vote, or a part in a move.
    pub(super) fn has_use_for(&self, name: SeatName) -> bool {
        let may_be_forerunner =
            self.places.borrow().iter().any(|place| place.name == name) && !self.awaits_its_turn(name);
        self.root().seats.contains(name) || self.incoming.get() == Some(name) || may_be_forerunner
    }

    /// Of the seats that the root names.
    fn forerunners(&self) -> Vec<SeatName> {
        let root = self.root();
        let held = root.seats.iter().filter_map(|name| self.held(name));
        held.flat_map(|held| held.sighting.forerunners(self.pool(), &root)).collect()
    }

    /// Those that the root names, their forerunners, and those that the directory wants.
    fn keep_needed_places(self: &Rc<Self>) {
        let forerunners = self.forerunners().into_iter().filter(|_| !hooks::sabotaged("C13.dropped"));
        let needed = Vec::from_iter(self.root().seats.iter().chain(forerunners).chain(self.wanted_seats()));
        let is_needed = |place: &Place| needed.contains(&place.name);
        if !self.places.borrow().iter().all(is_needed) {
            self.places.borrow_mut().retain(is_needed);
            self.note_places_changed();
        }
        needed.into_iter().for_each(|name| self.add_place(name));
    }
}
