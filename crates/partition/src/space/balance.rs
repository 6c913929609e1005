//! Keeping free space even in a pool of two copies, by where new segments go. Nothing that is stored moves.
//!
//! A partition's pair follows from the [`Shares`] and from a draw of its own. A change of pair is a cut, so both change
//! seldom: the shares only after a census of the nearby members, and the draw only while free space is uneven.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_host::{Instant, hooks, now, spawn, timeout};
use tenure_pool::{MemberId, Members, PartitionId, Sharing};

use super::Space;
use super::shares::{Dues, Shares, Vacancy};
use super::survey::WINDOW;

/// While free space is uneven, a partition draws again after this many segments. So one that takes most of the
/// writes is shared out too.
const SEGMENTS_PER_DRAW: u32 = 16;
/// For each member that it must sample, a census follows the last by this many claims, or else by this long.
const CLAIMS_PER_CENSUS: usize = 8;
const TIME_PER_CENSUS: Duration = Duration::from_millis(250);
const CENSUS_PATIENCE: Duration = Duration::from_millis(200);
/// Multiples of this are spread evenly between whole numbers.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

#[derive(Default)]
pub(super) struct Balance {
    shares: RefCell<Shares>,
    /// By partition, the segments that it has claimed while free space was uneven.
    uneven_claims: RefCell<FxHashMap<PartitionId, u32>>,
    /// The partitions that this worker has claimed for, and the members near them. Only those are sampled often
    /// enough to be compared.
    claimants: RefCell<FxHashSet<PartitionId>>,
    nearby: RefCell<BTreeSet<MemberId>>,
    claims_since_census: Cell<usize>,
    census_ended_at: Cell<Option<Instant>>,
    is_taking_census: Cell<bool>,
}

impl Space {
    /// The pair that takes the place of the partition's first two `seats`, if one may.
    #[inline]
    pub(super) fn balanced_pair(&self, partition: PartitionId, seats: &[MemberId]) -> Option<[MemberId; 2]> {
        let (pool, shares) = (&self.segments.pool, self.balance.shares.borrow());
        if shares.keeps_all_seats() {
            return None;
        }
        let draws = self.balance.uneven_claims.borrow().get(&partition).map_or(0, |n| n / SEGMENTS_PER_DRAW);
        let draw = ((f64::from(partition) + f64::from(draws)) * GOLDEN_RATIO).fract() as f32;
        // A worker owns neighbouring partitions, so they go to the same few members.
        let place = f32::from(partition) / pool.layout().partitions as f32;
        let is_near = |member| self.is_near(partition, member);
        let fail_together = |one, other| pool.sharing(&[one, other]) != Sharing::Nothing;
        Some(shares.pair([seats[0], seats[1]], (draw, place), is_near, fail_together))
    }

    /// Before the partition claims `count` segments wherever it likes.
    pub(super) fn rebalance(self: &Rc<Self>, partition: PartitionId, count: usize) {
        if self.copies() == 1 || count == 0 {
            return;
        }
        let (balance, pool) = (&self.balance, &self.segments.pool);
        if balance.claimants.borrow_mut().insert(partition) {
            let near = pool.members().into_iter().filter(|&member| self.is_near(partition, member));
            balance.nearby.borrow_mut().extend(near);
        }
        let dues = self.dues();
        if !dues.members().eq(balance.shares.borrow().dues.members()) {
            balance.claimants.take();
            return self.adopt(dues);
        }
        if balance.shares.borrow().dues.is_uneven {
            let mut claims = balance.uneven_claims.borrow_mut();
            claims.entry(partition).and_modify(|n| *n = n.wrapping_add(count as u32)).or_default();
        }
        balance.claims_since_census.update(|claims| claims + count);
        let members = balance.nearby.borrow().len();
        let is_busy = balance.claims_since_census.get() >= CLAIMS_PER_CENSUS * members;
        let may_repeat = is_busy
            || balance
                .census_ended_at
                .get()
                .is_none_or(|at| at.elapsed() >= TIME_PER_CENSUS * members as u32);
        // One that has never been sampled changes no dues, however empty it is.
        let is_unknown =
            |&member: &MemberId| self.is_fit(member) && self.sampled_free_share(member).is_none();
        let is_outdated =
            dues != balance.shares.borrow().dues || is_busy && balance.nearby.borrow().iter().any(is_unknown);
        if may_repeat && is_outdated && !balance.is_taking_census.replace(true) {
            spawn(self.clone().take_census());
        }
    }

    /// A worker seldom samples members that it does not use, so in a pool that is filling they look emptier than they are.
    async fn take_census(self: Rc<Self>) {
        let mut members = self.balance.nearby.borrow().clone();
        members.retain(|&member| self.is_fit(member));
        join_all(members.iter().map(|&member| timeout(CENSUS_PATIENCE, self.survey(member, WINDOW)))).await;
        self.adopt(self.dues());
        self.balance.claims_since_census.set(0);
        self.balance.census_ended_at.set(Some(now()));
        self.balance.is_taking_census.set(false);
    }

    fn dues(&self) -> Dues {
        let pool = &self.segments.pool;
        let room = |member| Vacancy {
            member,
            segments: pool.segment_count(member),
            free_share: self
                .sampled_free_share(member)
                .filter(|_| self.balance.nearby.borrow().contains(&member)),
        };
        Dues::new(&Vec::from_iter(
            pool.members().into_iter().filter(|&member| pool.is_active(member)).map(room),
        ))
    }

    fn adopt(&self, dues: Dues) {
        let pool = &self.segments.pool;
        let first_two = |partition| Members::from_slice(&pool.seats(partition as PartitionId)[..2]);
        let shares = Shares::new(dues, &Vec::from_iter((0..pool.layout().partitions).map(first_two)));
        if !shares.keeps_all_seats() {
            hooks::probe("space: new segments left their seats to even out free space");
        }
        self.balance.shares.replace(shares);
    }
}
