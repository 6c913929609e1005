//! The segments that each memory node keeps for deletes and for cleaning, so that a full pool can always
//! make room (S10). Puts never take them.

use bytes::Bytes;
use futures_util::future::join_all;
use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, Pool, Swapped};

use super::{Claimed, Space};
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::SegmentCopy;
use crate::format::reserve::{Quota, decode_list, encode_list};

const ATTEMPTS: usize = 4;

pub(crate) fn quota(pool: &Pool, member: MemberId) -> Quota {
    let layout = pool.layout();
    Quota::new(pool.segment_count(member), layout.partitions * layout.copies, layout.ring as usize)
}

struct List {
    bytes: Bytes,
    indices: Vec<u32>,
}

impl Space {
    pub fn bundle(&self, member: MemberId) -> usize {
        quota(&self.segments.pool, member).bundle
    }

    /// Takes a copy for each of `lacking` off the list with one CAS, if `leave` remain. It is all or nothing, so that
    /// two cycles cannot each hold half of what they need.
    pub(super) async fn claim_reserved<'a>(
        &self,
        member: MemberId,
        position: usize,
        lacking: &[&'a Claimed],
        leave: usize,
    ) -> Option<()> {
        let count = lacking.len();
        for _ in 0..ATTEMPTS {
            let mut list = self.read_list(member).await?;
            let (listed, mut chosen) = (list.indices.len(), Vec::new());
            while chosen.len() < count {
                let missing = count - chosen.len();
                let Some(kept) = list.indices.len().checked_sub(missing).filter(|&kept| kept >= leave) else {
                    // Entries that are no longer reserved would hide the shortfall from those who repay it.
                    list.indices.extend(chosen.iter().map(|&(index, _)| index));
                    if list.indices.len() < listed {
                        self.write_list(member, &list).await;
                    }
                    return None;
                };
                chosen.extend(self.still_reserved(member, list.indices.split_off(kept)).await?);
            }
            if self.write_list(member, &list).await {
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
    async fn strike_off(&self, member: MemberId, taken: Vec<u32>) -> Option<()> {
        loop {
            let mut list = self.read_list(member).await?;
            list.indices.retain(|index| !taken.contains(index));
            if self.write_list(member, &list).await {
                return Some(());
            }
        }
    }

    pub(super) async fn reserve_shortfall(&self, member: MemberId) -> usize {
        let list = self.read_list(member).await;
        list.map_or(0, |list| quota(&self.segments.pool, member).total.saturating_sub(list.indices.len()))
    }

    /// Lists reserved segments that the list lacks, and makes those that it has no room for free.
    pub(super) async fn enlist(&self, member: MemberId, mut indices: Vec<u32>) -> Option<()> {
        while !indices.is_empty() {
            let mut list = self.read_list(member).await?;
            indices.retain(|index| !list.indices.contains(index));
            let mut reserved = self.still_reserved(member, indices.clone()).await?;
            let room = quota(&self.segments.pool, member).total.saturating_sub(list.indices.len());
            let surplus = reserved.split_off(room.min(reserved.len()));
            list.indices.extend(reserved.iter().map(|&(index, _)| index));
            if reserved.is_empty() || self.write_list(member, &list).await {
                join_all(surplus.into_iter().map(|(index, header)| self.unreserve(member, index, header)))
                    .await;
                break;
            }
        }
        Some(())
    }

    async fn unreserve(&self, member: MemberId, index: u32, seen: Header) {
        let (pool, free) = (&self.segments.pool, Header::fresh(State::Free));
        let (expected, new) =
            (seen.encode(member, index), Bytes::copy_from_slice(&free.encode(member, index)));
        let address = pool.segment_address(member, index);
        if pool.swap(member, Lane::Request, address, HEADER_BYTES as u32, &expected, new).await
            == Ok(Swapped::Applied)
        {
            hooks::probe("space: a surplus reserved segment was released");
            self.note_freed(member, index, free);
        }
    }

    async fn still_reserved(&self, member: MemberId, indices: Vec<u32>) -> Option<Vec<(u32, Header)>> {
        let headers = indices.iter().zip(self.read_headers(member, &indices).await?.1);
        let reserved = headers.filter_map(|(&index, header)| {
            Some((index, header.filter(|header| header.state == State::Reserved)?))
        });
        Some(reserved.collect())
    }

    /// A damaged list counts as empty; surveys fill it again.
    async fn read_list(&self, member: MemberId) -> Option<List> {
        let pool = &self.segments.pool;
        pool.link(member, Lane::Request).await.ok()?;
        let length = quota(pool, member).list_bytes() as u32;
        let bytes = pool.read(member, Lane::Request, pool.reserve_address(member), length).await.ok()?;
        Some(List { indices: decode_list(&bytes, member).unwrap_or_default(), bytes })
    }

    async fn write_list(&self, member: MemberId, list: &List) -> bool {
        let pool = &self.segments.pool;
        let new = encode_list(&list.indices, quota(pool, member), member);
        let (address, length) = (pool.reserve_address(member), new.len() as u32);
        pool.swap(member, Lane::Request, address, length, &list.bytes, new.into()).await
            == Ok(Swapped::Applied)
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use futures_util::future::join;

    use super::*;
    use crate::space::testing::{CLAIMANT, with_space};

    /// Gives `test` a full reserve, and its list.
    fn with_reserve(test: impl AsyncFnOnce(Rc<Space>, MemberId, Vec<u32>) + 'static) {
        with_space(async |space, member| {
            let listed = space.read_list(member).await.unwrap().indices;
            assert_eq!(space.reserve_shortfall(member).await, 0);
            test(space, member, listed).await;
        });
    }

    async fn claim_reserved(space: &Rc<Space>, member: MemberId, count: usize) -> Option<Vec<Claimed>> {
        let claimed: Vec<_> = (0..count).map(|_| Claimed::blank(space, CLAIMANT)).collect();
        space.claim_reserved(member, 0, &Vec::from_iter(&claimed), 0).await.map(|()| claimed)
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
    fn a_claim_that_fails_for_stale_entries_reveals_the_shortfall() {
        with_reserve(async |space, member, listed| {
            let _claimed = claim_reserved(&space, member, 3).await.unwrap();
            let stale = List { indices: listed.clone(), ..space.read_list(member).await.unwrap() };
            assert!(space.write_list(member, &stale).await);
            assert!(claim_reserved(&space, member, listed.len()).await.is_none());
            assert_eq!(space.reserve_shortfall(member).await, 3);
        });
    }
}
