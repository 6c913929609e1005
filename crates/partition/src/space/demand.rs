//! S10: a cycle writes its partition's whole index before it frees anything, so the room for that must be kept.
//!
//! Every reserve has room for an ordinary index. A partition that outgrows it records a *demand* in the lists of a few
//! members, whose reserves grow to match, and takes puts only as far as a pair of those covers its next checkpoint.
//! The demand lies in the pool, so it outlasts its owner, and large partitions share the room. A list can name only so
//! many segments, which limits the size of an index.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, sleep, spawn, timeout};
use tenure_pool::MemberId;

use super::quota;
use crate::format::reserve::SAFE_DEMAND;
use crate::segments::RETRY_PAUSE;
use crate::{Error, Partition};

/// More than a record adds to the pages and the manifest.
const BYTES_PER_RECORD: usize = 8;
/// A page's framing and rounding.
const BYTES_PER_PAGE: usize = 32;
/// At the end of a segment, where the next page does not fit.
const WASTED_BYTES: usize = 1024;
/// Members come and go, and a list can be damaged.
const RENEWAL: Duration = Duration::from_secs(2);
/// With one member.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Demand {
    /// The segments that a pair of members has been seen to keep.
    covered: usize,
    /// The greatest index that puts are waiting to have covered.
    awaited: usize,
    /// Those whose lists may name the partition.
    members: BTreeSet<MemberId>,
    is_asking: bool,
    asked_at: Option<Instant>,
    was_refused: bool,
}

impl Demand {
    pub(super) fn note_listed_on(&mut self, member: MemberId) {
        self.members.insert(member);
    }
}

impl Partition {
    /// The segments that the next checkpoint may take once `records` more are logged.
    fn index_segments(&self, records: usize) -> usize {
        let checkpoint = &self.index.borrow().checkpoint;
        let bytes = checkpoint.page_bytes() * 17 / 16
            + checkpoint.directory_bytes()
            + checkpoint.manifest.pages.len() * BYTES_PER_PAGE
            + (self.log.borrow().records + records) * BYTES_PER_RECORD;
        bytes.div_ceil(self.segments().geometry.segment_bytes - WASTED_BYTES)
    }

    /// As many of `segments` as every member's list could name room for.
    fn within_lists(&self, segments: usize) -> usize {
        if segments <= SAFE_DEMAND {
            return segments;
        }
        let pool = &self.segments().pool;
        let members = pool.members().into_iter().filter(|&member| pool.is_active(member));
        members.map(|member| quota(pool, member).greatest_demand()).fold(segments, usize::min)
    }

    /// Whether puts must be refused, because no reserve could keep room for a larger index.
    pub fn has_largest_index(&self) -> bool {
        let segments = self.index_segments(0);
        self.within_lists(segments) < segments
    }

    /// What to demand for the next checkpoint once `records` more are logged. Zero if any reserve has room.
    fn index_need(&self, records: usize) -> usize {
        let (need, segments) = (self.index_segments(records), self.segments());
        // One segment is left for survivors.
        let fits = |member| need < quota(&segments.pool, member).bundle;
        if need <= 2 || segments.pool.seats(self.id).into_iter().all(fits) || hooks::sabotaged("S10.index") {
            return 0;
        }
        // The last batch may pass the limit. That is safe, since a demand is kept twice.
        self.within_lists(need)
    }

    /// Whether a cycle could still be finished in a full pool, were `records` more logged.
    pub(crate) fn has_index_room(&self, records: usize) -> bool {
        self.index_need(records) <= self.demand.borrow().covered
    }

    pub(crate) async fn await_index_room(
        self: &Rc<Self>,
        records: usize,
        deadline: Instant,
    ) -> Result<(), Error> {
        let space = &self.site.space;
        while !self.has_index_room(records) {
            hooks::probe("space: puts waited for room for their index");
            space.note_wait();
            if now() >= deadline {
                return Err(space.explain(self.id, Error::NO_ROOM));
            }
            if self.demand.borrow().was_refused {
                space.note_claim(1, 0)?;
            }
            self.demand.borrow_mut().awaited = self.index_need(records);
            self.tend_demand();
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// Keeps the demand a little ahead of the index, so that puts seldom wait for it.
    pub(crate) fn tend_demand(self: &Rc<Self>) {
        let (need, mut demand) = (self.index_need(0), self.demand.borrow_mut());
        if demand.is_asking || need == 0 && demand.awaited == 0 && demand.members.is_empty() {
            return;
        }
        let awaited = std::mem::take(&mut demand.awaited);
        let need = need.max(awaited);
        let is_short = self.within_lists(need + need / 16) > demand.covered;
        let pause = match (awaited > demand.covered, demand.was_refused) {
            (true, true) => RETRY_PAUSE,
            (_, false) if is_short => Duration::ZERO,
            _ => RENEWAL,
        };
        if demand.asked_at.is_some_and(|then| then.elapsed() < pause) {
            return;
        }
        let is_changed = is_short || 2 * demand.covered > 3 * need + 2 || need == 0;
        let wanted = if is_changed { self.within_lists(need + need.div_ceil(8)) } else { demand.covered };
        (demand.is_asking, demand.covered) = (true, demand.covered.min(wanted));
        let partition = self.clone();
        spawn(async move {
            let is_granted = partition.ask_members(wanted).await;
            let mut demand = partition.demand.borrow_mut();
            (demand.is_asking, demand.asked_at, demand.was_refused) = (false, Some(now()), !is_granted);
            if is_granted {
                demand.covered = wanted;
            }
        });
    }

    /// True if a pair keeps `wanted` segments. A third member is asked too, so that any one may be down.
    async fn ask_members(&self, wanted: usize) -> bool {
        let (space, asked) = (&self.site.space, self.demand.borrow().members.clone());
        let (mut keepers, enough) = (0, if wanted == 0 { 0 } else { self.segments().pool.layout().seats() });
        let others = space.preferred_members(self.id).into_iter().filter(|member| !asked.contains(member));
        // A demand takes all that a member frees until it is met. So any beyond the first few must have the room already.
        let has_room = |member| {
            space.free_share(member) * self.segments().pool.segment_count(member) as f32
                >= 2.0 * wanted as f32
        };
        let unfilled = enough.saturating_sub(asked.iter().filter(|&&member| space.is_usable(member)).count());
        let others = others.enumerate().filter(|&(position, member)| position < unfilled || has_room(member));
        let others = Vec::from_iter(others.map(|(_, member)| member).take(enough));
        for member in asked.iter().copied().chain(others) {
            if self.is_deposed() || !self.segments().pool.is_active(member) {
                self.demand.borrow_mut().members.remove(&member);
            } else if keepers < enough && space.is_usable(member) {
                self.demand.borrow_mut().members.insert(member);
                let keeping = async {
                    space.record_demand(member, self.id, wanted).await?;
                    space.fill_reserve(member).await
                };
                keepers += usize::from(timeout(PATIENCE, keeping).await.flatten().is_some());
            } else if asked.contains(&member)
                && space.is_usable(member)
                && timeout(PATIENCE, space.record_demand(member, self.id, 0)).await.flatten().is_some()
            {
                self.demand.borrow_mut().members.remove(&member);
            }
        }
        keepers >= space.copies().min(enough)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::space::testing::with_partition;

    #[test]
    fn an_index_is_covered_twice_by_the_reserve_or_takes_no_more_puts() {
        with_partition(async |partition, member| {
            let space = &partition.site.space;
            let log_for = |segments: usize| {
                let room = partition.segments().geometry.segment_bytes - WASTED_BYTES;
                partition.log.borrow_mut().records = segments * room / BYTES_PER_RECORD;
            };
            log_for(2100);
            partition.await_index_room(0, now() + Duration::from_secs(30)).await.unwrap();
            assert!(!partition.has_largest_index());
            let quota = space.quota(member);
            assert!(quota.bundle > 2100 && quota.total > 2 * 2100, "{quota:?}");
            assert_eq!(space.reserve_shortfall(member).await, 0);

            log_for(quota.greatest_demand() + 1);
            assert!(partition.has_largest_index());
        });
    }
}
