//! Keeping each seat up to date with its owner, whatever happens to the seat's memory node.
//!
//! One task a seat does it all. It renames a lease that was revoked (C5), promises again after a restart (C2), writes
//! the newest root (C1), and makes the seat trusted when that is safe (C4). The owner is deposed when any of them
//! meets a higher epoch.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select, try_join_all};
use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_pool::{Lease, PoolError, Sharing};

use super::Authority;
use super::held::Place;
use super::quorum::{Held, Sighting};
use crate::format::root::{Root, SeatName};
use crate::format::seat::{Promise, Seat};

/// After a failure, if nothing changes sooner.
const RETRY: Duration = Duration::from_millis(100);

impl Authority {
    pub(super) fn add_place(self: &Rc<Self>, name: SeatName) {
        self.places.borrow_mut().push(Place { name, held: None, acknowledged: None });
        let authority = self.clone();
        spawn(async move {
            let is_gone = || authority.places.borrow().iter().all(|place| place.name != name);
            select(pin!(authority.changed.until(is_gone)), pin!(authority.tend(name))).await;
        });
    }

    async fn tend(&self, name: SeatName) {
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

    fn held(&self, name: SeatName) -> Option<Held> {
        self.places.borrow().iter().find(|place| place.name == name)?.held.clone()
    }

    /// Returns when the seat is up to date, or cannot be until something else changes.
    async fn bring_up_to_date(&self, name: SeatName, lease: &Rc<Lease>) -> Result<(), PoolError> {
        let (pool, promise) = (self.pool(), Promise { bid: self.bid, lease: Some(lease.id()) });
        let mut known = self.held(name).map(|held| held.sighting).filter(|known| known.boot == lease.boot());
        loop {
            let old = match known.take() {
                Some(known) => known,
                None => {
                    let read = Sighting::read(pool, self.id, name.member, &lease.link().await?).await?;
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
            let new = if old.is_trusted() {
                Seat { promise, root: self.own_root().or(old.seat.root), ..old.seat }
            } else if old.seat.promise != promise {
                Seat { promise, ..old.seat }
            } else if let Some(root) = self.root_to_trust(&old).await? {
                hooks::probe("authority: a seat was made trusted");
                Seat { root: Some(root), boot: old.boot, ..old.seat }
            } else {
                old.seat
            };
            if new == old.seat {
                return Ok(());
            }
            assert!(
                new.boot == old.seat.boot || old.seat.promise == promise,
                "C4: a seat is made trusted only after this worker's promise there was answered"
            );
            let replaced = old.replace(pool, self.id, &lease.link().await?, new).await;
            known = replaced.clone().ok().flatten();
            self.record(name, known.clone().map(|sighting| Held { sighting, lease: lease.clone() }));
            replaced?;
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
    async fn root_to_trust(&self, untrusted: &Sighting) -> Result<Option<Root>, PoolError> {
        let (pool, name) = (self.pool(), untrusted.name);
        let Some(root) = self.own_root() else { return Ok(None) };
        let mut others: Vec<_> = root.seats.iter().filter(|&other| other != name).collect();
        // C13: the seat that a replacement follows may still be running, and be one of two for a deposed owner.
        if untrusted.seat.root.is_none_or(|old| !old.seats.contains(name)) && !hooks::sabotaged("C13.early") {
            let names_it = |root: Root| root.rank.epoch == self.bid.epoch && root.seats.contains(name);
            let is_told =
                |held: Held| held.sighting.is_trusted() && held.sighting.seat.root.is_some_and(names_it);
            if !others.iter().all(|&other| self.held(other).is_some_and(is_told)) {
                return Ok(None);
            }
        } else if let Some(lost) = others.iter().position(|other| other.is_lost(pool)) {
            others.remove(lost);
        }
        others.retain(|_| !hooks::sabotaged("C4.unasked"));
        let Some(others) = others.into_iter().map(|other| self.held(other)).collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };
        let is_still_held = async |held: &Held| {
            let read =
                Sighting::read(pool, self.id, held.sighting.name.member, &held.lease.link().await?).await?;
            Ok(!self.is_overtaken(&read) && read.seat.promise.bid == self.bid)
        };
        if try_join_all(others.iter().map(is_still_held)).await?.contains(&false) {
            return Err(pool.unreachable(name.member, "its seat cannot be trusted yet"));
        }
        // An heir that finds this seat trusted may not reach the other copy, so it must have no run to settle here.
        let run = self.root().run;
        let mut copies = run.start.copies().iter().zip(run.boots);
        if copies.any(|(copy, boot)| copy.member == name.member && boot != untrusted.boot)
            && !hooks::sabotaged("C4.run")
        {
            self.close_run();
        }
        Ok(self.own_root())
    }

    /// C13: moves one seat towards where the directory wants it, if the other two are trusted and up to date.
    pub fn follow_directory(self: &Rc<Self>) {
        let (pool, Some(root)) = (self.pool(), self.own_root()) else { return };
        let wanted = pool.seats(self.id).into_iter().map(|member| SeatName::present(pool, member));
        let is_outdated = |name: &SeatName| name.is_lost(pool) || !pool.is_active(name.member);
        // A worker that knew only some of the directory's changes may have chosen it. A repair spreads them all first.
        let shares_a_host = |member| {
            root.seats
                .iter()
                .any(|other| other.member != member && pool.sharing(&[member, other.member]) == Sharing::Host)
        };
        let is_stray = |name: &SeatName| {
            (pool.is_repair_wanted() || shares_a_host(name.member))
                && !pool.seats(self.id).contains(&name.member)
        };
        let Some(old) = root.seats.iter().find(is_outdated).or_else(|| root.seats.iter().find(is_stray))
        else {
            return;
        };
        let is_new = |new: &SeatName| {
            !new.is_lost(pool)
                && root.seats.iter().all(|kept| kept.member != new.member || kept == old && *new != old)
        };
        let is_ready = |place: &Place| place.name == old || place.acknowledged == Some(root.rank);
        let Some(new) = wanted.into_iter().find(is_new).filter(|_| self.places.borrow().iter().all(is_ready))
        else {
            return;
        };
        if pool.majority() > 1 && !self.is_deposed() {
            hooks::probe("repair: a seat was replaced");
            self.amend(|root| {
                root.seats = root.seats.iter().filter(|&name| name != old).chain([new]).collect()
            });
            self.places.borrow_mut().retain(|place| place.name != old);
            self.add_place(new);
            self.note_places_changed();
        }
    }
}
