//! C80: a root that writes rest on is on two members that could share a write.
//!
//! Two seats make a root count, and with fewer than three hosts or zones they may be lost together. Heirs and `accept-loss` then
//! go by the greatest root that is left. So a root is **safe** only once it is also somewhere else: on the third seat or, if that is
//! late, in a **deposit**. That is the partition's unused place for a seat on another member. It is untrusted, and has no vote.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use smallvec::SmallVec;
use tenure_host::{hooks, spawn, timeout};
use tenure_pool::{Health, Lane, MemberId, PartitionId, Pool, Sharing};

use super::Authority;
use super::quorum::{Sighting, can_trust};
use crate::Error;
use crate::format::root::{Rank, Root, SeatName};
use crate::format::seat::Seat;

/// While no member could take a deposit.
const RETRY: Duration = Duration::from_millis(100);
/// By then one that hangs is known to lag, and another is chosen.
const PATIENCE: Duration = Duration::from_millis(500);
/// For a member that has no seat, and has hung since it was last heard.
const READ_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Deposits {
    /// The latest root that counts, and is safe.
    safe: Cell<Option<Rank>>,
    last: Cell<Option<(MemberId, Rank)>>,
    is_under_way: Cell<bool>,
}

/// For one that has chosen `root` by seats which it cannot trust. Two that share a host may have gone back together, and then only a
/// deposit has a greater. One that is out of reach is done without, or a power cut would need every member back.
pub(super) async fn greater_deposit(
    pool: &Pool,
    id: PartitionId,
    root: &Root,
    seats: &[impl AsRef<Sighting>],
) -> Option<Sighting> {
    if root.has_seats_apart(pool) || can_trust(pool, root, seats) || hooks::sabotaged("C80.heir") {
        return None;
    }
    let read = async |member| {
        let link = pool.link(member, Lane::Request).await.ok()?;
        Sighting::read(pool, id, member, &link).await.ok()
    };
    let is_unseen = |&member: &MemberId| seats.iter().all(|seat| seat.as_ref().name.member != member);
    let reads =
        pool.members().into_iter().filter(is_unseen).map(|member| timeout(READ_PATIENCE, read(member)));
    let rank = |sighting: &Sighting| sighting.seat.root.map(|root| root.rank);
    let greatest = join_all(reads).await.into_iter().flatten().flatten().max_by_key(rank)?;
    (rank(&greatest) > Some(root.rank)).then_some(greatest)
}

impl Authority {
    /// Whether that root or a later one counts, and would outlast any one host or zone that a write would.
    pub fn is_safe(&self, rank: Rank) -> bool {
        self.deposits.safe.get() >= Some(rank)
    }

    /// Waits for that. S3: after an error the root may count, or not.
    pub async fn made_safe(&self, rank: Rank) -> Result<(), Error> {
        self.changed.until(|| self.is_safe(rank) || self.is_deposed()).await;
        if self.is_safe(rank) { Ok(()) } else { Err(Error::Deposed) }
    }

    /// C11: whether nothing that only earlier roots need will be needed again.
    pub fn may_sweep(&self) -> bool {
        self.is_settled() && self.is_safe(self.root().rank)
    }

    /// For whenever a seat has answered.
    pub(super) fn keep_root_safe(self: &Rc<Self>) {
        if !self.review_safety() && !self.deposits.is_under_way.replace(true) {
            spawn(self.clone().deposit_until_safe());
        }
    }

    /// True if the latest root that counts is safe, or nothing more can be done for it.
    fn review_safety(&self) -> bool {
        let Some(rank) = self.counted_rank().filter(|&rank| !self.is_safe(rank) && !self.is_deposed()) else {
            return true;
        };
        let holders = self.holders_of(rank);
        let has_partner = |at: usize| holders[..at].iter().any(|&other| self.are_apart(other, holders[at]));
        let is_safe =
            self.pool().majority() == 1 || (0..holders.len()).any(has_partner) || hooks::sabotaged("C80");
        if is_safe {
            self.deposits.safe.set(Some(rank));
            self.changed.notify();
        }
        is_safe
    }

    /// The members that have this root of this worker's, or a later one.
    fn holders_of(&self, rank: Rank) -> SmallVec<[MemberId; 4]> {
        let places = self.places.borrow();
        let seen = places.iter().filter_map(|place| {
            let own = place.held.as_ref().and_then(|held| held.sighting.seat.root).map(|root| root.rank);
            Some((place.name.member, own.filter(|own| own.epoch == rank.epoch).max(place.acknowledged)?))
        });
        let mut holders = SmallVec::from_iter(
            seen.chain(self.deposits.last.get()).filter(|&(_, own)| own >= rank).map(|(member, _)| member),
        );
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// As for a write's copies, a zone is shared only while no other is up.
    fn are_apart(&self, one: MemberId, other: MemberId) -> bool {
        let pool = self.pool();
        let is_up = |&member: &MemberId| pool.is_active(member) && !pool.is_out_of_service(member);
        match pool.sharing(&[one, other]) {
            Sharing::Nothing => true,
            Sharing::Zone => {
                pool.least_sharing(pool.members().into_iter().filter(is_up)) != Some(Sharing::Nothing)
            }
            Sharing::Host => false,
        }
    }

    async fn deposit_until_safe(self: Rc<Self>) {
        let is_done = || self.is_deposed() || self.counted_rank().is_none_or(|rank| self.is_safe(rank));
        // The third seat's answer is usually on its way.
        let mut pause = self.pool().hedge_after();
        while timeout(pause, self.changed.until(is_done)).await.is_none() && !self.review_safety() {
            let (depositing, done) = (pin!(self.deposit()), pin!(self.changed.until(is_done)));
            let outcome = timeout(PATIENCE, select(depositing, done)).await;
            pause = if matches!(outcome, Some(Either::Left((false, _)))) { RETRY } else { Duration::ZERO };
        }
        self.deposits.is_under_way.set(false);
    }

    /// Of the newest root. False if no member would take it now.
    async fn deposit(&self) -> bool {
        let (pool, mut members) = (self.pool(), self.pool().members());
        let holders = self.counted_rank().map(|rank| self.holders_of(rank)).unwrap_or_default();
        members.retain(|&member| {
            pool.is_active(member)
                && !pool.is_out_of_service(member)
                && !self.has_use_for(SeatName::present(pool, member))
                && holders.iter().any(|&holder| self.are_apart(holder, member))
        });
        members.sort_by_key(|&it| {
            (pool.health(it) != Health::Sound, pool.live_link(it, Lane::Request).is_none())
        });
        for member in members {
            if let Some(rank) = self.deposit_on(member).await {
                hooks::probe("authority: a root was deposited");
                self.deposits.last.set(Some((member, rank)));
                return true;
            }
        }
        false
    }

    async fn deposit_on(&self, member: MemberId) -> Option<Rank> {
        let pool = self.pool();
        let link = pool.link(member, Lane::Request).await.ok()?;
        let old = Sighting::read(pool, self.id, member, &link).await.ok()?;
        // A later owner may be moving a seat here.
        let is_unused = !self.has_use_for(old.name) && old.seat.promise.bid.epoch <= self.bid.epoch;
        let (root, found) = (self.own_root()?, old.seat.root.map(|root| root.rank));
        (is_unused && !self.is_deposed() && found <= Some(root.rank)).then_some(())?;
        if found != Some(root.rank) {
            let new = Seat { root: Some(root), boot: 0, side_log: None, ..old.seat };
            old.replace(pool, self.id, &link, new).await.ok()??;
        }
        Some(root.rank)
    }
}
