//! C14: doing without a seat whose memory node has stopped, so that one of the other two may restart.
//!
//! A restarted seat may have forgotten an heir that took it together with the absent one. A *suspension* rules that heir
//! out: the absent seat has no vote, so every takeover touches both others, and either can vouch for the other.
//!
//! ```text
//! none <-> tentative <-> firm
//! ```
//!
//! Both kinds bind heirs, and only a firm one lets a seat vouch. A root follows a tentative one only once both voters
//! have that, so none is ever firm while the other may be without it.

use tenure_host::hooks;
use tenure_pool::Pool;

use super::Authority;
use super::quorum::Held;
use crate::format::root::{Root, SeatName, Suspension};

impl Root {
    /// Its suspension, unless a voter has been declared lost. Then both others are needed anyway (C13).
    #[inline]
    pub(super) fn suspension_in_force(&self, pool: &Pool) -> Option<Suspension> {
        self.suspension.filter(|it| self.seats.iter().all(|name| name == it.seat || !name.is_lost(pool)))
    }

    #[inline]
    pub(super) fn suspends(&self, pool: &Pool, name: SeatName) -> bool {
        self.suspension_in_force(pool).is_some_and(|suspension| suspension.seat == name)
    }

    /// The one seat that can vouch for `name`, if it is trusted.
    pub(super) fn sole_voucher(&self, pool: &Pool, name: SeatName) -> Option<SeatName> {
        let suspended = self.suspension_in_force(pool).filter(|it| it.is_firm && it.seat != name)?.seat;
        self.seats.iter().find(|&other| other != name && other != suspended)
    }
}

impl Authority {
    /// Takes the next step towards a suspension, or away from one.
    pub(super) fn review_suspension(&self) {
        let Some(root) = self.own_root().filter(|_| self.pool().majority() > 1 && !self.is_deposed()) else {
            return;
        };
        let next = match root.suspension {
            None if self.keeps_seats_still() => return,
            None => self
                .seat_to_suspend(&root)
                .map(|seat| Suspension { seat, is_firm: hooks::sabotaged("C14.firm") }),
            Some(_) if root.suspension_in_force(self.pool()).is_none() => None,
            Some(Suspension { seat, is_firm }) => match (is_firm, self.needs_suspension(seat)) {
                (true, false) if hooks::sabotaged("C14.lifted") => None,
                (true, is_needed) => Some(Suspension { seat, is_firm: is_needed }),
                (false, _) if !self.is_settled() => return,
                (false, is_needed) => is_needed.then_some(Suspension { seat, is_firm: true }),
            },
        };
        if next == root.suspension {
            return;
        }
        match next {
            Some(Suspension { is_firm: true, .. }) => hooks::probe("authority: a suspension was made firm"),
            Some(_) => hooks::probe("authority: a suspension was made tentative"),
            None => hooks::probe("authority: a suspension was lifted"),
        }
        self.amend(|root| root.suspension = next);
        // C8: an heir could not settle this run once its other copy had restarted.
        if next.is_some_and(|next| root.run.start.copy_on(next.seat.member).is_some()) {
            self.close_run();
        }
        self.note_places_changed();
    }

    /// A seat that lags, is briefly silent or is missed only here keeps its vote, which is needed if another fails.
    fn seat_to_suspend(&self, root: &Root) -> Option<SeatName> {
        let stopped = root.seats.iter().find(|name| self.pool().has_stopped(name.member))?;
        let can_vote = |name| self.held_in_reach(name).is_some_and(|held| held.sighting.is_trusted());
        let has_voters = root.seats.iter().all(|name| name == stopped || can_vote(name));
        let is_agreed = || {
            // A refusal comes from the disk itself, so it is no broken link, and other owners leave no sign of it.
            self.pool()
                .failure(stopped.member)
                .is_some_and(|failure| failure.is_permanent() && !hooks::sabotaged("C14.refused"))
                || self.hearsay.do_others_miss(self.pool(), self.leases.cell(), stopped.member)
                || hooks::sabotaged("C14.alone")
        };
        (has_voters && self.needs_suspension(stopped) && is_agreed() && !hooks::sabotaged("C14"))
            .then_some(stopped)
    }

    /// Until the seat is held again. A move takes all three seats' votes into account, so it comes first.
    fn needs_suspension(&self, name: SeatName) -> bool {
        let is_back = self.held_in_reach(name).is_some() && !self.pool().has_stopped(name.member);
        !is_back && !name.is_lost(self.pool()) && !self.has_move_due.get()
    }

    fn held_in_reach(&self, name: SeatName) -> Option<Held> {
        self.held(name).filter(|held| Authority::is_in_reach(&held.lease))
    }
}
