//! Keeping each seat up to date with its owner, whatever happens to the seat's memory node.
//!
//! One task a seat does it all. It renames a lease that was revoked (C5), promises again after a restart (C2), writes
//! the newest root (C1), and makes the seat trusted when that is safe (C4, C15). The owner is deposed when any of them
//! meets a higher epoch.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select, try_join_all};
use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_pool::{Lease, PoolError};

use super::Authority;
use super::held::Place;
use super::quorum::{Held, Sighting};
use crate::format::root::{Root, SeatName};
use crate::format::seat::{Promise, Seat};

/// After a failure, if nothing changes sooner.
const RETRY: Duration = Duration::from_millis(100);

impl Authority {
    pub(super) fn add_place(self: &Rc<Self>, name: SeatName) {
        if self.places.borrow().iter().any(|place| place.name == name) {
            return;
        }
        self.places.borrow_mut().push(Place { name, held: None, acknowledged: None, side_log: None });
        let authority = self.clone();
        spawn(async move {
            let is_gone = || authority.places.borrow().iter().all(|place| place.name != name);
            select(pin!(authority.changed.until(is_gone)), pin!(authority.tend(name))).await;
        });
    }

    async fn tend(self: &Rc<Self>, name: SeatName) {
        loop {
            if name.is_lost(self.pool()) {
                self.record(name, None);
                return pending().await;
            }
            let lease = self.leases.await_lease(name.member).await;
            if SeatName::present(self.pool(), name.member) != name {
                // The disk has just been replaced, or this worker has yet to hear of the one that the root names.
                sleep(RETRY).await;
                continue;
            }
            let changed = self.changed.notified();
            let outcome = Box::pin(self.bring_up_to_date(name, &lease)).await;
            let patience = if outcome.is_ok() { Duration::MAX } else { RETRY };
            timeout(patience, select(pin!(changed), pin!(lease.ended()))).await;
        }
    }

    pub(super) fn held(&self, name: SeatName) -> Option<Held> {
        self.places.borrow().iter().find(|place| place.name == name)?.held.clone()
    }

    /// Returns when the seat is up to date, or cannot be until something else changes.
    async fn bring_up_to_date(self: &Rc<Self>, name: SeatName, lease: &Rc<Lease>) -> Result<(), PoolError> {
        let (pool, promise) = (self.pool(), Promise { bid: self.bid, lease: Some(lease.id()) });
        let mut known = self.held(name).map(|held| held.sighting).filter(|known| known.boot == lease.boot());
        loop {
            // C15: nothing is awaited between the choice of a root and its CAS, so any later read shows it.
            let link = lease.link().await?;
            let old = match known.take() {
                Some(known) => known,
                None => {
                    let read = Sighting::read(pool, self.id, name.member, &link).await?;
                    if self.is_overtaken(&read) {
                        return Ok(());
                    }
                    // S3: the reply to an earlier CAS may have been lost.
                    if read.seat.promise == promise {
                        self.record(name, Some(Held { sighting: read.clone(), lease: lease.clone() }));
                    }
                    read
                }
            };
            let old = old.judged_by(&self.root());
            // C15: one that a twin has displaced is marked so, or a root that admitted it again would be enough.
            let is_stale = old.seat.boot == old.boot && !old.is_fresh() && !hooks::sabotaged("C15.fresh");
            let kept = Seat { promise, boot: if is_stale { 0 } else { old.seat.boot }, ..old.seat };
            let new = if kept == old.seat
                && self.awaits_trust(&old)
                && let Some(root) = self.root_to_trust(&old).await?
            {
                hooks::probe("authority: a seat was made trusted");
                Seat { root: Some(root), boot: old.boot, ..kept }
            } else {
                Seat { root: self.own_root().filter(|_| self.follows(&old)).or(kept.root), ..kept }
            };
            let new = Seat { side_log: self.side_log_for(&old, new.root), ..new };
            if new == old.seat {
                return Ok(());
            }
            assert!(
                new.boot == kept.boot || old.seat.promise == promise,
                "C4: a seat is made trusted only after this worker's promise there was answered"
            );
            let replaced = old.replace(pool, self.id, &link, new).await;
            known = replaced.clone().ok().flatten();
            self.record(name, known.clone().map(|sighting| Held { sighting, lease: lease.clone() }));
            replaced?;
        }
    }

    /// Whether the seat is given each new root. That makes none trusted, and gives none a vote that it lacked (C13).
    fn follows(&self, seat: &Sighting) -> bool {
        let (root, name) = (self.root(), seat.name);
        match root.seats.contains(name) {
            true => seat.is_seated(),
            false => {
                self.incoming.get() != Some(name)
                    && seat.shares_two_seats(&root)
                    && !self.awaits_its_turn(name)
            }
        }
    }

    fn awaits_trust(&self, seat: &Sighting) -> bool {
        match self.root().seats.contains(seat.name) {
            true => !seat.is_trusted(),
            false => self.incoming.get() == Some(seat.name) && !self.is_primed(seat),
        }
    }

    /// C3: this worker may put its epoch on any seat whose own is no higher. A higher one takes a new takeover.
    fn is_overtaken(&self, sighting: &Sighting) -> bool {
        let is_overtaken = sighting.seat.promise.bid.epoch > self.bid.epoch && !hooks::sabotaged("C1.falls");
        if is_overtaken {
            hooks::probe("authority: an owner found a higher epoch on a seat");
            self.depose();
        }
        is_overtaken
    }

    /// C4: the root for an untrusted seat that has this worker's promise, if reads sent now show that the worker
    /// still holds the others. The seat's disk may be old, and may have forgotten an heir.
    ///
    /// C15: its earlier boot may still be running, so the others must first have a root that names this one.
    async fn root_to_trust(&self, untrusted: &Sighting) -> Result<Option<Root>, PoolError> {
        let (pool, name) = (self.pool(), untrusted.name);
        let Some(root) = self.own_root() else { return Ok(None) };
        if self.keeps_seats_still() {
            hooks::probe("bridge: a seat's trust waited for it");
            // C64: no root could close the bridge, but a takeover can go by all three seats.
            if root.seats.iter().filter_map(|name| self.voter(name)).count() < pool.majority() {
                self.depose();
            }
            return Ok(None);
        }
        let Some(mut others) = self.vouchers(untrusted, &root) else { return Ok(None) };
        let needs_naming = root.seats.contains(name) && pool.majority() > 1 && !untrusted.is_fresh();
        if needs_naming && !root.names_boot(name, untrusted.boot) {
            hooks::probe("authority: a root admitted a boot");
            self.amend(|root| root.admit(name, untrusted.boot));
            // Now, so that one write to each seat does for both.
            self.leave_other_boots(untrusted);
        }
        let names_it =
            |root: Root| root.rank.epoch == self.bid.epoch && root.names_boot(name, untrusted.boot);
        let is_told = |voucher: &Sighting| {
            !needs_naming || voucher.seat.root.is_some_and(names_it) || !self.follows(voucher)
        };
        others.retain(|_| !hooks::sabotaged("C4.unasked"));
        if !others.iter().all(|held| is_told(&held.sighting)) {
            return Ok(None);
        }
        let is_still_held = async |held: &Held| {
            let read =
                Sighting::read(pool, self.id, held.sighting.name.member, &held.lease.link().await?).await?;
            Ok(!self.is_overtaken(&read) && read.seat.promise.bid == self.bid && is_told(&read))
        };
        if try_join_all(others.iter().map(is_still_held)).await?.contains(&false) {
            return Err(pool.unreachable(name.member, "its seat cannot be trusted yet"));
        }
        self.leave_other_boots(untrusted);
        // The others have vouched for these seats only.
        Ok(self.own_root().filter(|latest| latest.seats == root.seats && !self.keeps_seats_still()))
    }

    /// C4: an heir that finds this seat trusted may not reach the other copy, so it must have no run to settle here.
    fn leave_other_boots(&self, untrusted: &Sighting) {
        let run = self.root().run;
        let mut copies = run.start.copies().iter().zip(run.boots);
        if copies.any(|(copy, boot)| copy.member == untrusted.name.member && boot != untrusted.boot)
            && !hooks::sabotaged("C4.run")
        {
            self.close_run();
        }
    }

    /// The seats that must still be held for `untrusted` to be given `root`, if they are ready.
    fn vouchers(&self, untrusted: &Sighting, root: &Root) -> Option<Vec<Held>> {
        let (pool, name) = (self.pool(), untrusted.name);
        // C14: whoever sees it trusted again may stop another node, so the suspension is lifted first.
        if root.suspends(pool, name) {
            return None;
        }
        let sole = root.sole_voucher(pool, name).and_then(|other| self.held(other));
        if let Some(sole) =
            sole.filter(|it| untrusted.is_seated() && it.sighting.is_trusted() && !it.lease.has_ended())
        {
            hooks::probe("authority: one seat vouched for another");
            return Some(vec![sole]);
        }
        let mut others: Vec<_> = root.seats.iter().filter(|&other| other != name).collect();
        let lost = others.iter().position(|other| other.is_lost(pool)).map(|lost| others.remove(lost));
        let held = others.iter().filter_map(|&other| self.held(other));
        let forerunners =
            |seat: &Sighting| seat.forerunners(pool, root).into_iter().filter(|it| !it.is_lost(pool));
        if !root.seats.contains(name) {
            // It is only primed, and gets no vote by that.
            let trusted: Vec<_> = held
                .filter(|held| held.sighting.is_trusted() && Authority::is_in_reach(&held.lease))
                .collect();
            return (trusted.len() >= pool.majority()).then_some(trusted);
        }
        if untrusted.is_seated() || hooks::sabotaged("C13.early") {
            let earlier = Vec::from_iter(held.flat_map(|held| forerunners(&held.sighting)));
            let names = others.into_iter().chain(earlier).filter(|_| !hooks::sabotaged("C4.unasked"));
            return names.map(|other| self.held(other)).collect();
        }
        // C13: any two of the earlier seats, lost or not, may be a majority for a rival that has not seen this root.
        let is_told = |held: &Held| {
            held.sighting
                .seat
                .root
                .is_some_and(|own| own.rank.epoch == self.bid.epoch && own.seats == root.seats)
        };
        let mut told: Vec<_> = held.filter(|held| is_told(held) && held.sighting.is_trusted()).collect();
        if told.len() == 1 {
            // With one disk lost, no other is old.
            let is_sound = |held: &Held| {
                lost.is_some() || held.sighting.is_fresh_before(untrusted) && untrusted.is_fresh()
            };
            let mut earlier = forerunners(untrusted).filter_map(|name| self.held(name));
            told.extend(earlier.find(|held| is_told(held) && is_sound(held)));
        }
        // One that was primed in this boot has forgotten no heir, so a seat that dies once it is told holds up nothing.
        (told.len() == root.seats.iter().count() - 1)
            .then(|| if untrusted.is_fresh() { Vec::new() } else { told })
    }
}
