//! What an owner has of its partition's seats, for one epoch.
//!
//! Invariants:
//! - `root` is the newest that may have been sent. Each supersedes those before it, and `upkeep` brings it to every seat.
//! - A root *counts* once a majority of the seats that it names have acknowledged it (C1). Until then the one before
//!   may be chosen too, so nothing that either needs is freed (C11).
//! - `saved` is on both copies, and in the root's last run. A root that closes that run ends it there (C7).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use smallvec::SmallVec;
use tenure_host::{Instant, Signal, hooks, now, timeout};
use tenure_pool::{Health, Lease, Leases, Level, Members, Moment, OLDEST_LEVEL, PartitionId, Pool};

use super::Hearsay;
use super::bridging::{Bridging, OwnSideLog};
use super::deposits::Deposits;
use super::quorum::Held;
use crate::format::opening::Opening;
use crate::format::root::{LogPosition, Rank, Root, Run, SeatName};
use crate::format::seat::Bid;
use crate::segments::Segments;
use crate::{Error, Partition, Site};

/// One of the seats that the root names, or that a move needs or will need.
pub(super) struct Place {
    pub name: SeatName,
    /// `None` unless this worker's promise is known to stand there.
    pub held: Option<Held>,
    /// The latest of this worker's roots that the seat has acknowledged.
    pub acknowledged: Option<Rank>,
    pub side_log: OwnSideLog,
}

pub(crate) struct Authority {
    pub(super) id: PartitionId,
    pub bid: Bid,
    pub(super) segments: Rc<Segments>,
    pub(super) leases: Leases,
    pub(super) hearsay: Rc<Hearsay>,
    pub(super) places: RefCell<Vec<Place>>,
    /// The seat that is being primed.
    pub(super) incoming: Cell<Option<SeatName>>,
    /// Since when the root has named a seat that the directory does not want.
    pub(super) stray_since: Cell<Option<Instant>>,
    /// Whether a seat could move now, but for a suspension.
    pub(super) has_move_due: Cell<bool>,
    /// The leases that trusted seats name, in the seats' order. Kept apart because every read looks at them.
    confirmers: RefCell<SmallVec<[Rc<Lease>; 3]>>,
    majority: usize,
    /// Until this worker's first, the one that it chose.
    root: Cell<Root>,
    counted: Cell<Option<Rank>>,
    pub(super) deposits: Deposits,
    /// Of the latest root that counts.
    pub(super) level: Cell<Level>,
    pub(super) bridging: Cell<Bridging>,
    saved: Cell<LogPosition>,
    is_deposed: Cell<bool>,
    /// Notified of any change to these.
    pub(super) changed: Signal,
}

impl Partition {
    /// C16: the newest that its records may be written in. A root that counts has it, so no worker that is older can
    /// take the partition.
    pub fn level(&self) -> Level {
        self.authority.level.get()
    }
}

impl Authority {
    /// For a worker that has chosen `root` (C3), and settled its log up to `saved` (C8).
    pub fn new(
        site: &Site,
        id: PartitionId,
        (bid, root, held): (Bid, Root, Vec<Held>),
        saved: LogPosition,
    ) -> Rc<Authority> {
        assert!(
            root.rank.epoch < bid.epoch || hooks::sabotaged("C1.same"),
            "C3: a takeover has a higher epoch"
        );
        let authority = Rc::new(Authority {
            id,
            bid,
            majority: site.segments.pool.majority(),
            segments: site.segments.clone(),
            leases: site.leases.clone(),
            hearsay: site.hearsay.clone(),
            places: RefCell::default(),
            incoming: Cell::default(),
            stray_since: Cell::default(),
            has_move_due: Cell::default(),
            confirmers: RefCell::default(),
            root: root.into(),
            counted: Cell::default(),
            deposits: Deposits::default(),
            level: OLDEST_LEVEL.into(),
            bridging: Cell::default(),
            saved: saved.into(),
            is_deposed: Cell::default(),
            changed: Signal::default(),
        });
        let names = root.seats.iter().chain(held.iter().map(|held| held.sighting.name));
        names.chain(authority.wanted_seats()).for_each(|name| authority.add_place(name));
        held.into_iter().for_each(|held| authority.record(held.sighting.name, Some(held)));
        authority
    }

    pub(super) fn pool(&self) -> &Pool {
        &self.segments.pool
    }

    pub fn root(&self) -> Root {
        self.root.get()
    }

    pub(super) fn own_root(&self) -> Option<Root> {
        Some(self.root.get()).filter(|root| root.rank.epoch == self.bid.epoch)
    }

    /// Starts to write a root that differs from the last by `change`.
    pub fn amend(&self, change: impl FnOnce(&mut Root)) -> Rank {
        let mut root = self.root.get();
        change(&mut root);
        root.level = root.level.max(self.pool().level());
        let sequence = self.own_root().map(|last| last.rank.sequence.saturating_add(1));
        root.rank =
            Rank { epoch: self.bid.epoch, sequence: sequence.unwrap_or_else(|| hooks::first_count("roots")) };
        self.root.set(root);
        // C1: a later root must rank higher. The epoch has run out of numbers, so a takeover begins another.
        if root.rank.sequence == u32::MAX {
            self.depose();
        }
        self.changed.notify();
        root.rank
    }

    /// Waits until that root or a later one counts. S3: after an error it may count, or not.
    pub async fn counted(&self, rank: Rank) -> Result<(), Error> {
        self.changed.until(|| self.counts(rank) || self.is_deposed()).await;
        if self.counts(rank) { Ok(()) } else { Err(Error::Deposed) }
    }

    pub fn counts(&self, rank: Rank) -> bool {
        self.counted.get() >= Some(rank)
    }

    pub(super) fn counted_rank(&self) -> Option<Rank> {
        self.counted.get()
    }

    /// C16: starts to write a root of the pool's level, if that has been raised.
    pub(super) fn follow_level(&self) {
        if self.own_root().is_some_and(|root| root.level < self.pool().level()) && !self.is_deposed() {
            self.amend(|_| ());
        }
    }

    /// Whether every later owner will start from this worker's newest root, or from one that follows it.
    pub fn is_settled(&self) -> bool {
        !self.is_deposed() && self.counted.get() == Some(self.root.get().rank)
    }

    /// Takes in what a seat was last seen to hold.
    pub(super) fn record(self: &Rc<Self>, name: SeatName, held: Option<Held>) {
        let held = held.map(|held| Held { sighting: held.sighting.judged_by(&self.root()), ..held });
        let mut places = self.places.borrow_mut();
        let Some(place) = places.iter_mut().find(|place| place.name == name) else { return };
        let root =
            held.iter().filter(|held| held.sighting.is_trusted()).find_map(|held| held.sighting.seat.root);
        let rank = root.map(|root| root.rank).filter(|rank| rank.epoch == self.bid.epoch);
        place.acknowledged = rank.filter(|_| self.own_root().is_some()).or(place.acknowledged);
        place.held = held;
        let needed = if hooks::sabotaged("C1.one") { 1 } else { self.majority };
        if rank.is_some() && self.voters(&places).filter(|place| place.acknowledged == rank).count() >= needed
        {
            self.counted.update(|counted| counted.max(rank));
            self.level.update(|level| root.map_or(level, |root| root.level.max(level)));
        }
        drop(places);
        self.keep_root_safe();
        self.note_places_changed();
        self.review_suspension();
    }

    /// Those that the root names, and does not suspend (C14).
    fn voters<'a>(&self, places: &'a [Place]) -> impl Iterator<Item = &'a Place> + use<'a> {
        let root = self.root.get();
        let suspension = root.suspension_in_force(self.pool()).filter(|_| !hooks::sabotaged("C14.counts"));
        let (seats, suspended) = (root.seats, suspension.map(|suspension| suspension.seat));
        places.iter().filter(move |place| seats.contains(place.name) && Some(place.name) != suspended)
    }

    pub(super) fn note_places_changed(&self) {
        let confirms = |held: &&Held| held.sighting.is_trusted() || hooks::sabotaged("C12.untrusted");
        let places = self.places.borrow();
        assert!(!self.is_deposed() || places.is_empty(), "C5: a worker that has given up confirms nothing");
        let held = self.voters(&places).filter_map(|place| place.held.as_ref());
        self.confirmers.replace(held.filter(confirms).map(|held| held.lease.clone()).collect());
        self.changed.notify();
        self.leases.news().notify();
    }

    pub fn has_own_root(&self) -> bool {
        self.own_root().is_some()
    }

    pub fn has_open_run(&self) -> bool {
        self.own_root().is_some_and(|root| root.run.end.is_none())
    }

    pub fn note_saved(&self, end: LogPosition) {
        assert_eq!(end.run, self.saved.get().run, "C7: a run that has been left is never returned to");
        self.saved.set(end);
    }

    /// C7: the first record of a new run names the run that holds the last saved position, and ends it there.
    pub fn opening(&self) -> Opening {
        Opening { previous_start: self.root.get().run.start, previous_end: self.saved.get() }
    }

    /// Both copies have `run` up to `saved`.
    pub fn open_run(&self, run: Run, saved: LogPosition) -> Rank {
        self.saved.set(saved);
        self.amend(|root| {
            root.run = run;
            root.check.extend_to(run.start, run.boots, &self.segments.pool);
        })
    }

    pub fn close_run(&self) {
        if self.has_open_run() {
            hooks::probe("cut: a run was closed");
            self.segments.counters.cuts.update(|cuts| cuts + 1);
            self.amend(|root| root.run.end = Some(self.saved.get()));
        }
    }

    /// C12: whether this worker was the owner at `moment` or since. If that is not yet known, it asks.
    #[inline]
    pub fn confirm(&self, moment: Moment) -> bool {
        let confirmers = self.confirmers.borrow();
        let needed = if hooks::sabotaged("C12.one") { 1 } else { self.majority };
        if confirmers.iter().filter(|lease| lease.confirms(moment)).count() >= needed {
            return true;
        }
        let is_sound = |lease: &&Rc<Lease>| lease.health() == Health::Sound;
        if confirmers.iter().filter(|lease| lease.was_asked(moment)).filter(is_sound).count() >= needed {
            return false;
        }
        let mut sound: SmallVec<[_; 3]> = confirmers.iter().filter(is_sound).collect();
        sound.sort_by_key(|lease| lease.drawbacks(moment));
        let asked = sound.iter().filter(|lease| lease.ask(moment)).take(needed).count();
        if asked < needed {
            confirmers.iter().for_each(|lease| _ = lease.ask(moment));
        }
        false
    }

    /// For a confirmation that is slow: asks the third seat too, and finds out which of them lags.
    pub fn hurry(&self, moment: Moment) {
        let confirmers = self.confirmers.borrow();
        confirmers.iter().for_each(|lease| _ = lease.ask(moment));
        self.pool().compare(&confirmers.iter().map(|lease| lease.member()).collect::<Members>());
    }

    /// Waits to learn whether this worker is still the owner now.
    pub async fn confirm_now(&self) -> Result<(), Error> {
        let moment = self.pool().moment();
        while !self.is_deposed() {
            let news = self.leases.news().notified();
            if self.confirm(moment) {
                return Ok(());
            }
            self.hurry(moment);
            news.await;
        }
        Err(Error::Deposed)
    }

    pub(super) fn confirmers(&self) -> SmallVec<[Rc<Lease>; 3]> {
        self.confirmers.borrow().clone()
    }

    pub(super) fn is_in_reach(lease: &Lease) -> bool {
        !lease.has_ended() && lease.health() != Health::Down
    }

    /// Whether enough seats are in reach to confirm an answer.
    pub fn can_confirm(&self) -> bool {
        self.confirmers.borrow().iter().filter(|lease| Authority::is_in_reach(lease)).count() >= self.majority
    }

    /// Whether all three seats are trusted and in reach.
    pub fn has_spare_seat(&self) -> bool {
        self.confirmers.borrow().iter().filter(|lease| Authority::is_in_reach(lease)).count() > self.majority
    }

    /// Appends stop at the first sign of an heir, and are not sent while no root could follow a cut.
    #[inline]
    pub fn may_send(&self) -> bool {
        let places = self.places.borrow();
        let leases = self.voters(&places).filter_map(|place| Some(&place.held.as_ref()?.lease));
        let is_held = leases.filter(|lease| Authority::is_in_reach(lease)).count() >= self.majority;
        is_held && !self.is_deposed() || hooks::sabotaged("S4.lease")
    }

    pub async fn await_sending(&self, deadline: Instant) -> Result<(), Error> {
        hooks::probe("authority: a write waited for its seats");
        let is_decided = || self.may_send() || self.is_deposed();
        match timeout(deadline - now(), self.leases.news().until(is_decided)).await {
            Some(_) if self.may_send() => Ok(()),
            Some(_) => Err(Error::Deposed),
            None => Err(self.pool().seat_failure(self.id).map_or(Error::TimedOut("its seats"), Error::Pool)),
        }
    }

    #[inline]
    pub fn is_deposed(&self) -> bool {
        self.is_deposed.get()
    }

    /// Ends all work on the seats, and all confirming.
    pub fn depose(&self) {
        self.is_deposed.set(true);
        self.places.take();
        self.note_places_changed();
    }

    /// The same. Returns the seats that were held.
    pub(super) fn give_up(&self) -> Vec<Held> {
        let held = self.voters(&self.places.borrow()).filter_map(|place| place.held.clone()).collect();
        if !hooks::sabotaged("C5.giver") {
            self.depose();
        }
        held
    }
}
