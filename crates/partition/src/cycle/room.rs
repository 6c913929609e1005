//! S10: where a cycle's segments come from when few or none are free.
//!
//! It borrows from the reserves of the members on which it will free as much. What it cannot repay must leave them
//! a whole bundle, so that some cycle can always go on.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures_util::future::join;
use tenure_host::hooks;
use tenure_pool::{Health, MemberId, Members};

use super::survivors::Survivors;
use crate::format::place::Segment;
use crate::format::reserve::Quota;
use crate::space::{Advance, Claimed};
use crate::{Error, Partition};

/// What a cycle will free, and what it has borrowed against that.
struct Loan<'a> {
    dead: &'a [Segment],
    claimed: Vec<Claimed>,
}

impl Loan<'_> {
    /// How many of a member's reserved segments must be left by taking `more`, if it is to have `floor` in the end.
    fn leave(&self, member: MemberId, more: usize, floor: usize) -> usize {
        let repaid = self.dead.iter().filter_map(|dead| dead.copy_on(member)).count();
        let taken =
            self.claimed.iter().filter_map(|claimed| claimed.cursor().segment.copy_on(member)).count();
        match taken + more <= repaid {
            _ if hooks::sabotaged("S10") => usize::MAX,
            true => 0,
            false => floor.saturating_sub(repaid),
        }
    }

    /// The pairs that will be repaid more than they have lent, with the difference. The greatest is first.
    fn credits(&self) -> Vec<(Members, usize)> {
        let mut balances = BTreeMap::<Members, (Members, isize)>::new();
        let lent = self.claimed.iter().map(|claimed| (claimed.cursor().segment, -1));
        for (segment, change) in self.dead.iter().map(|&dead| (dead, 1)).chain(lent) {
            let mut sorted = segment.members();
            sorted.sort_unstable();
            balances.entry(sorted).or_insert((segment.members(), 0)).1 += change;
        }
        let credits = balances.into_values().filter(|(pair, balance)| !pair.is_empty() && *balance > 0);
        let mut credits: Vec<_> = credits.map(|(pair, balance)| (pair, balance as usize)).collect();
        credits.sort_by_key(|&(_, credit)| Reverse(credit));
        credits
    }
}

impl Partition {
    /// S180: for as many of the claims on each member as the `dead` will make up for.
    fn advances(&self, survivors: &Survivors, for_pages: usize, dead: &[Segment]) -> Vec<Advance> {
        let (space, mut claims) = (&self.site.space, BTreeMap::<MemberId, usize>::new());
        let wanted =
            [(survivors.pair.clone(), survivors.spool.new_segments()), (space.best_pair(self.id), for_pages)];
        for (pair, count) in wanted {
            pair.into_iter().flatten().for_each(|member| *claims.entry(member).or_default() += count);
        }
        let repaid = |member| dead.iter().filter_map(|dead| dead.copy_on(member)).count();
        claims
            .into_iter()
            .filter_map(|(member, count)| space.advance(member, count.min(repaid(member))))
            .collect()
    }

    /// Segments for the survivors, then for the pages. The advances must be kept until the `dead` are being freed.
    pub(super) async fn claim_for_cycle(
        &self,
        survivors: &Survivors,
        for_pages: usize,
        dead: &[Segment],
    ) -> Result<(Vec<Claimed>, Vec<Advance>), Error> {
        let advances = self.advances(survivors, for_pages, dead);
        let (space, claimant) = (&self.site.space, self.claimant());
        let (mut loan, for_survivors) = (Loan { dead, claimed: Vec::new() }, survivors.spool.new_segments());
        let claim_for_survivors = async {
            let Some(pair) = survivors.pair.as_ref().filter(|_| for_survivors > 0) else {
                return Ok(Vec::new());
            };
            space.check_choice(self.id, pair)?;
            // Survivors that come from other members must leave the room for deletes. What dies here is owed to the pages.
            let leave = |member, more, quota: Quota| match quota.total - quota.survivors {
                floor if survivors.source.contains(&member) => loan.leave(member, more, floor),
                floor => floor,
            };
            let claiming = space.claim_with_reserve(pair, claimant, for_survivors, leave);
            let claimed = self.unless_it_lags(survivors.folded_on(), claiming).await?;
            claimed.ok_or_else(|| self.why_no_room(pair))
        };
        let (free_pages, claimed) =
            join(space.claim_anywhere(claimant, for_pages), claim_for_survivors).await;
        loan.claimed = claimed?;
        let missing = |loan: &Loan<'_>| for_survivors + for_pages - free_pages.len() - loan.claimed.len();
        for (pair, credit) in loan.credits() {
            let count = credit.min(missing(&loan));
            // Pages are no values, so they may leave a member that is away.
            let pair = Members::from_iter(pair.into_iter().filter(|&member| space.is_fit(member)));
            let pair = space.pair_for_survivors(self.id, &pair);
            if let Some(pair) = pair.filter(|pair| count > 0 && space.check_choice(self.id, pair).is_ok()) {
                let leave = |member, more, quota: Quota| loan.leave(member, more, quota.bundle);
                let claimed = space.claim_with_reserve(&pair, claimant, count, leave).await;
                loan.claimed.extend(claimed.into_iter().flatten());
            }
        }
        if missing(&loan) > 0 {
            let leave = |member, more, quota: Quota| loan.leave(member, more, quota.bundle);
            let claimed = space.claim_from_any_reserve(claimant, missing(&loan), leave).await;
            loan.claimed.extend(claimed.ok_or_else(|| self.why_no_room(&self.usual_members()))?);
        }
        Ok((loan.claimed.into_iter().chain(free_pages).collect(), advances))
    }

    fn why_no_room(&self, pair: &[MemberId]) -> Error {
        let pool = &self.segments().pool;
        let unsound = pair.iter().find(|&&member| pool.health(member) != Health::Sound);
        unsound.map_or(Error::Full, |&member| pool.why_unsound(member).into())
    }

    /// Ends a run whose last segment holds only tombstones, if the reserve is short, so that this cycle frees it.
    /// So any number of partitions can take turns with the segments that are kept for deletes.
    pub(super) async fn give_back_log_segment(&self) {
        let Some(segment) = self.borrowed_log_segment().filter(|_| !hooks::sabotaged("S10.return")) else {
            return;
        };
        for member in segment.members() {
            if self.site.space.reserve_shortfall(member).await > 0
                && self.borrowed_log_segment() == Some(segment)
                && !self.log.borrow().has_unsaved_batch()
            {
                hooks::probe("space: a log gave its segment back to the reserve");
                return self.authority.close_run();
            }
        }
    }
}
