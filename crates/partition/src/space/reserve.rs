//! The segments that each memory node keeps for deletes and for cleaning, so that a full pool can always
//! make room (S10). Puts never take them.

use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::lock::OwnedMutexGuard;
use rustc_hash::FxHashSet;
use tenure_host::{hooks, timeout};
use tenure_pool::{Lane, MemberId, PartitionId, Pool, RESERVE_BYTES, Swapped};

use super::throttle::left_by_relief;
use super::{Claimed, Space};
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::SegmentCopy;
use crate::format::reserve::{Quota, ReserveList};

const ATTEMPTS: usize = 4;
/// For a turn at a list. Whoever has it may be waiting for a member that is away.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) fn quota(pool: &Pool, member: MemberId) -> Quota {
    Quota::new(pool.segment_count(member), pool.layout())
}

/// A list, and the bytes that a change to it must expect.
struct Read {
    bytes: Bytes,
    list: ReserveList,
}

impl Space {
    /// With the demands that the member's list had when it was last read.
    ///
    /// S10: a demand raises the bundle only once it has been met. Until then, to keep that much back would refuse the
    /// deletes and the cycles that are to fill the reserve.
    pub fn quota(&self, member: MemberId) -> Quota {
        let (usual, knowledge) = (quota(&self.segments.pool, member), self.knowledge(member));
        let total = usual.with_demand(knowledge.demand.get()).total;
        Quota { total, ..usual.with_demand(knowledge.met_demand.get()) }
    }

    pub fn bundle(&self, member: MemberId) -> usize {
        self.quota(member).bundle
    }

    /// Whether some list, when it was last read, had too few to lend `count` segments to deletes.
    pub fn is_reserve_spent(&self, count: usize) -> bool {
        let is_spent = |member| {
            let least = count + left_by_relief(self.quota(member));
            self.is_usable(member) && self.knowledge(member).listed.get().is_some_and(|listed| listed < least)
        };
        self.segments.pool.members().into_iter().any(is_spent)
    }

    /// Of many changes that race for a list only one wins, so a worker makes its own one at a time.
    async fn turn_at_list(&self, member: MemberId) -> Option<OwnedMutexGuard<()>> {
        timeout(PATIENCE, self.knowledge(member).listing.clone().lock_owned()).await
    }

    /// Whether [`Self::claim_reserved`] is worth a try.
    pub(super) async fn lists_enough(
        &self,
        member: MemberId,
        count: usize,
        leave: impl Fn(Quota) -> usize,
    ) -> bool {
        let kept = self.read_list(member).await.and_then(|read| read.list.indices.len().checked_sub(count));
        kept.is_some_and(|kept| kept >= leave(self.quota(member)))
    }

    /// Takes a copy for each of `lacking` off the list with one CAS, if as many remain as it must `leave`. It is all or
    /// nothing, so that two cycles cannot each hold half of what they need.
    pub(super) async fn claim_reserved<'a>(
        &self,
        member: MemberId,
        position: usize,
        lacking: &[&'a Claimed],
        leave: impl Fn(Quota) -> usize,
    ) -> Option<()> {
        let (count, _turn) = (lacking.len(), self.turn_at_list(member).await);
        for _ in 0..ATTEMPTS {
            let Read { bytes, mut list } = self.read_list(member).await?;
            let (listed, mut chosen) = (list.indices.len(), Vec::new());
            let leave = leave(self.quota(member));
            while chosen.len() < count {
                let missing = count - chosen.len();
                let Some(kept) = list.indices.len().checked_sub(missing).filter(|&kept| kept >= leave) else {
                    // Entries that are no longer reserved would hide the shortfall from those who repay it.
                    list.indices.extend(chosen.iter().map(|&(index, _)| index));
                    if list.indices.len() < listed {
                        self.write_list(member, &bytes, list).await;
                    }
                    return None;
                };
                chosen.extend(self.still_reserved(member, list.indices.split_off(kept)).await?);
            }
            if self.write_list(member, &bytes, list).await {
                let take = |(claimed, &(index, header)): (&'_ &'a Claimed, _)| {
                    claimed.take(position, SegmentCopy { member, index }, header)
                };
                let has_won_all = !join_all(lacking.iter().zip(&chosen).map(take)).await.contains(&false);
                self.strike_off(member, chosen.into_iter().map(|(index, _)| index).collect()).await;
                return has_won_all.then_some(());
            }
        }
        None
    }

    /// S10: until their claims landed, a survey could list these again, and then nobody would repay them. The list
    /// is written even if it lacks them, so that the CAS of a survey that is about to do so fails.
    ///
    /// Unlike a claim, this has no other way to go, so it does not give up. Each lost race is another's progress.
    async fn strike_off(&self, member: MemberId, taken: FxHashSet<u32>) -> Option<()> {
        loop {
            let Read { bytes, mut list } = self.read_list(member).await?;
            list.indices.retain(|index| !taken.contains(index));
            if self.write_list(member, &bytes, list).await {
                return Some(());
            }
        }
    }

    pub async fn reserve_shortfall(&self, member: MemberId) -> usize {
        self.shortfall_if_known(member).await.unwrap_or(0)
    }

    async fn shortfall_if_known(&self, member: MemberId) -> Option<usize> {
        let listed = self.read_list(member).await?.list.indices.len();
        Some(self.quota(member).total.saturating_sub(listed))
    }

    /// Zero withdraws it. What the reserve then has too much of becomes free.
    pub(super) async fn record_demand(
        &self,
        member: MemberId,
        partition: PartitionId,
        segments: usize,
    ) -> Option<()> {
        loop {
            let Read { bytes, mut list } = self.read_list(member).await?;
            if !list.set_demand(partition, segments) {
                return Some(());
            }
            let total = quota(&self.segments.pool, member).with_demand(list.greatest_demand()).total;
            let surplus = list.indices.split_off(total.min(list.indices.len()));
            if self.write_list(member, &bytes, list).await {
                return self.enlist(member, surplus).await;
            }
        }
    }

    /// Reserves free segments until the quota is met. `None` if there are too few.
    pub(super) async fn fill_reserve(self: &Rc<Self>, member: MemberId) -> Option<()> {
        let mut fruitless = 0;
        loop {
            let missing = self.shortfall_if_known(member).await?;
            if missing == 0 {
                return Some(());
            }
            self.search(member, missing, &mut fruitless).await.then_some(())?;
            let candidates = self.knowledge(member).candidates.borrow_mut().take(missing);
            let reserve =
                async |(index, seen)| self.restate(member, index, seen, State::Reserved).await.map(|_| index);
            let reserved =
                Vec::from_iter(join_all(candidates.into_iter().map(reserve)).await.into_iter().flatten());
            fruitless = if reserved.is_empty() { fruitless + 1 } else { 0 };
            self.enlist(member, reserved).await?;
        }
    }

    /// Lists reserved segments that the list lacks, and makes those that it has no room for free.
    pub(super) async fn enlist(&self, member: MemberId, mut indices: Vec<u32>) -> Option<()> {
        let _turn = if indices.is_empty() { None } else { self.turn_at_list(member).await };
        while !indices.is_empty() {
            let Read { bytes, mut list } = self.read_list(member).await?;
            let listed = FxHashSet::from_iter(&list.indices);
            indices.retain(|index| !listed.contains(index));
            let mut reserved = self.still_reserved(member, indices.clone()).await?;
            let room = self.quota(member).total.saturating_sub(list.indices.len());
            let surplus = reserved.split_off(room.min(reserved.len()));
            list.indices.extend(reserved.iter().map(|&(index, _)| index));
            if reserved.is_empty() || self.write_list(member, &bytes, list).await {
                join_all(surplus.into_iter().map(|(index, header)| self.unreserve(member, index, header)))
                    .await;
                break;
            }
        }
        Some(())
    }

    async fn unreserve(&self, member: MemberId, index: u32, seen: Header) {
        if let Some(free) = self.restate(member, index, seen, State::Free).await {
            hooks::probe("space: a surplus reserved segment was released");
            self.note_freed(member, index, free);
        }
    }

    /// From free to reserved, or back. Returns the new header.
    async fn restate(&self, member: MemberId, index: u32, seen: Header, state: State) -> Option<Header> {
        let (pool, header) = (&self.segments.pool, Header::fresh(state));
        let (expected, new) =
            (seen.encode(member, index), Bytes::copy_from_slice(&header.encode(member, index)));
        let address = pool.segment_address(member, index);
        let swapped = pool.swap(member, Lane::Request, address, HEADER_BYTES as u32, &expected, new).await;
        (swapped == Ok(Swapped::Applied)).then_some(header)
    }

    async fn still_reserved(&self, member: MemberId, indices: Vec<u32>) -> Option<Vec<(u32, Header)>> {
        let headers = indices.iter().zip(self.read_headers(member, &indices).await?.1);
        let reserved = headers.filter_map(|(&index, header)| {
            Some((index, header.filter(|header| header.state == State::Reserved)?))
        });
        Some(reserved.collect())
    }

    /// A damaged list counts as empty; surveys fill it again.
    async fn read_list(&self, member: MemberId) -> Option<Read> {
        let pool = &self.segments.pool;
        pool.link(member, Lane::Request).await.ok()?;
        let bytes =
            pool.read(member, Lane::Request, pool.reserve_address(member), RESERVE_BYTES).await.ok()?;
        let list = ReserveList::read(pool, &bytes, member);
        self.knowledge(member).demand.set(list.greatest_demand());
        self.knowledge(member).met_demand.set(list.met_demand());
        self.knowledge(member).listed.set(Some(list.indices.len()));
        // An earlier owner may have left a demand that is no longer needed.
        for owned in list.demanders().filter_map(|id| self.fenced.borrow().get(&id).and_then(Weak::upgrade)) {
            owned.demand.borrow_mut().note_listed_on(member);
        }
        Some(Read { bytes, list })
    }

    async fn write_list(&self, member: MemberId, expected: &[u8], mut list: ReserveList) -> bool {
        list.update_met_demand(quota(&self.segments.pool, member));
        let (pool, new) = (&self.segments.pool, list.encode(member).into());
        pool.swap(member, Lane::Request, pool.reserve_address(member), RESERVE_BYTES, expected, new).await
            == Ok(Swapped::Applied)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join;

    use super::*;
    use crate::space::testing::{CLAIMANT, with_space};

    /// Gives `test` a full reserve, and its list.
    fn with_reserve(test: impl AsyncFnOnce(Rc<Space>, MemberId, Vec<u32>) + 'static) {
        with_space(async |space, member| {
            let listed = space.read_list(member).await.unwrap().list.indices;
            assert_eq!(space.reserve_shortfall(member).await, 0);
            test(space, member, listed).await;
        });
    }

    async fn claim_reserved(space: &Rc<Space>, member: MemberId, count: usize) -> Option<Vec<Claimed>> {
        let claimed: Vec<_> = (0..count).map(|_| Claimed::blank(space, CLAIMANT)).collect();
        space.claim_reserved(member, 0, &Vec::from_iter(&claimed), |_| 0).await.map(|()| claimed)
    }

    #[test]
    fn segments_that_a_survey_lists_while_they_are_claimed_are_still_owed() {
        with_reserve(async |space, member, listed| {
            let survey = async {
                while space.reserve_shortfall(member).await == 0 {}
                space.enlist(member, listed.clone()).await;
            };
            let (claimed, ()) = join(claim_reserved(&space, member, 3), survey).await;
            assert_eq!(claimed.as_ref().map(Vec::len), Some(3));
            assert_eq!(space.reserve_shortfall(member).await, 3);
        });
    }

    #[test]
    fn deletes_leave_room_for_a_demand_only_once_it_has_been_met() {
        with_reserve(async |space, member, listed| {
            let (usual, demand) = (space.quota(member), listed.len());
            let raised = usual.with_demand(demand);
            let admits_delete = async || space.lists_enough(member, 1, |quota| quota.bundle).await;
            space.record_demand(member, 0, demand).await.unwrap();
            assert!(admits_delete().await);
            assert_eq!(space.reserve_shortfall(member).await, raised.total - usual.total);

            space.fill_reserve(member).await.unwrap();
            // Neither a loan nor a greater demand gives deletes the room that was promised.
            let _loan = claim_reserved(&space, member, raised.total - raised.bundle + 1).await.unwrap();
            space.record_demand(member, 0, 2 * demand).await.unwrap();
            assert!(!admits_delete().await);
            assert_eq!(space.bundle(member), raised.bundle);

            space.record_demand(member, 0, 0).await.unwrap();
            assert!(admits_delete().await);
            assert_eq!(space.quota(member), usual);
        });
    }

    #[test]
    fn a_claim_that_fails_for_stale_entries_reveals_the_shortfall() {
        with_reserve(async |space, member, listed| {
            let _claimed = claim_reserved(&space, member, 3).await.unwrap();
            let bytes = space.read_list(member).await.unwrap().bytes;
            assert!(space.write_list(member, &bytes, ReserveList::new(listed.clone())).await);
            assert!(claim_reserved(&space, member, listed.len()).await.is_none());
            assert_eq!(space.reserve_shortfall(member).await, 3);
        });
    }
}
