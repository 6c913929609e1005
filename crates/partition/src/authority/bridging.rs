//! The seats' part in a [bridge](crate::log::Bridge): each names its side log, and the root numbers the bridge that counts.
//!
//! C64: an heir finds a bridged batch only because it holds one of the two seats that took it. So while a bridge is open, no seat
//! is made trusted, moved or suspended. Each of those could give an heir a majority that has never had the batch.

use tenure_host::hooks;
use tenure_pool::{Level, Pool, Sharing};

use super::Authority;
use super::quorum::{Held, Sighting};
use crate::format::root::{Rank, Root, SeatName};

/// The first level that has them.
pub(crate) const BRIDGES: Level = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Bridging {
    #[default]
    Never,
    Open,
    /// By this root.
    Closed(Rank),
}

/// Once this worker has had one on a seat: the boot that it was claimed in, and its index until it is given up.
pub(super) type OwnSideLog = Option<(u128, Option<u32>)>;

impl Root {
    /// Whether any one host or zone has at most one of its seats.
    pub(crate) fn has_seats_apart(&self, pool: &Pool) -> bool {
        let members = self.seats.members();
        let is_apart =
            |at: usize| members[..at].iter().all(|&it| pool.sharing(&[it, members[at]]) == Sharing::Nothing);
        (0..members.len()).all(is_apart)
    }

    /// For a new owner, whose first root follows all that the last one bridged.
    pub(crate) fn after_its_bridge(self) -> Root {
        Root { bridge: self.bridge.wrapping_add((self.level >= BRIDGES).into()), ..self }
    }
}

impl Authority {
    #[inline]
    pub fn is_bridging(&self) -> bool {
        self.bridging.get() == Bridging::Open
    }

    /// C63: whether every heir will ignore all that this owner has put in side logs.
    #[inline]
    pub fn is_past_bridge(&self) -> bool {
        match self.bridging.get() {
            Bridging::Never => true,
            Bridging::Open => false,
            Bridging::Closed(rank) => self.counts(rank) || hooks::sabotaged("C63.early"),
        }
    }

    pub async fn await_past_bridge(&self) {
        self.changed.until(|| self.is_past_bridge() || self.is_deposed()).await;
    }

    pub async fn deposed(&self) {
        self.changed.until(|| self.is_deposed()).await;
    }

    /// C81: one seat cannot tell whether its bridge has closed. So no loss of a host or zone may leave only one.
    pub fn has_bridges(&self) -> bool {
        self.level.get() >= BRIDGES
            && self.pool().majority() > 1
            && (self.root().has_seats_apart(self.pool()) || hooks::sabotaged("C81"))
    }

    /// Whether a bridge may open, or take another batch. Once the seats have to change it takes none, and so closes.
    pub fn may_bridge(&self) -> bool {
        // C7: the followers that a cut has left out are in doubt until its root counts, and a new bridge would not have them.
        self.has_bridges()
            && self.has_spare_seat()
            && !self.has_move_due.get()
            && (self.is_bridging() || self.is_settled())
    }

    pub fn open_bridge(&self) {
        assert!(self.is_past_bridge(), "C63: a bridge's number is used only once a root with it counts");
        self.bridging.set(Bridging::Open);
    }

    /// For when the log has saved every batch that was acknowledged.
    pub fn close_bridge(&self) {
        let rank =
            self.amend(|root| *root = if hooks::sabotaged("C63") { *root } else { root.after_its_bridge() });
        self.bridging.set(Bridging::Closed(rank));
    }

    /// C64: whether the seats must stay as they are.
    pub(super) fn keeps_seats_still(&self) -> bool {
        self.is_bridging() && !hooks::sabotaged("C64")
    }

    /// The seat, if it is trusted and has a vote.
    pub fn voter(&self, name: SeatName) -> Option<Held> {
        let root = self.root();
        let has_vote = root.seats.contains(name) && root.suspension.is_none();
        self.held(name).filter(|held| has_vote && held.sighting.is_trusted() && !held.lease.has_ended())
    }

    /// Has the seat name this segment, which was claimed in `boot`. False if the seat has lost its vote or that boot first.
    pub async fn name_side_log(&self, name: SeatName, boot: u128, index: u32) -> bool {
        self.choose_side_log(name, |_| Some((boot, Some(index))));
        let named =
            || Some(self.voter(name).filter(|held| held.sighting.boot == boot)?.sighting.seat.side_log);
        self.changed.until(|| named().is_none_or(|named| named == Some(index))).await;
        named().is_some()
    }

    pub fn forget_side_log(&self, name: SeatName) {
        self.choose_side_log(name, |last| last.map(|(boot, _)| (boot, None)));
    }

    fn choose_side_log(&self, name: SeatName, next: impl Fn(OwnSideLog) -> OwnSideLog) {
        let places = &mut *self.places.borrow_mut();
        places
            .iter_mut()
            .filter(|place| place.name == name)
            .for_each(|place| place.side_log = next(place.side_log));
        self.changed.notify();
    }

    /// What the seat is to name beside `root`. Another owner's, or an earlier boot's, stays until its bridge has closed.
    pub(super) fn side_log_for(&self, old: &Sighting, root: Option<Root>) -> Option<u32> {
        let places = self.places.borrow();
        let own = places.iter().find(|place| place.name == old.name).and_then(|place| place.side_log);
        let has_same_bridge = old.seat.root.map(|root| root.bridge) == root.map(|root| root.bridge);
        let own = own.filter(|&(boot, _)| boot == old.boot && old.is_trusted());
        own.map_or(old.seat.side_log.filter(|_| has_same_bridge), |(_, index)| index)
    }
}
