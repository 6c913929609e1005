//! Claiming segments: one CAS on a free header for each copy, with the same generation and the same marker.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::join_all;
use tenure_host::{hooks, now, timeout};
use tenure_pool::{Lane, MemberId, Members, PartitionId};

use super::Space;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Place, Segment, SegmentCopy};
use crate::format::record::Marker;
use crate::format::reserve::Quota;
use crate::segments::Cursor;

/// A claim or a search that takes longer is given up.
const PATIENCE: Duration = Duration::from_secs(1);
/// A memory node counts as having no free segment after this many headers showed none.
const LONGEST_SEARCH: u32 = 4096;

#[derive(Clone, Copy)]
pub(crate) struct Claimant {
    pub partition: PartitionId,
    pub epoch: u32,
}

/// A segment that its partition's index does not reach yet. Dropping it frees it, unless it has been kept.
///
/// C11: no sweep takes it for as long as this exists.
pub(crate) struct Claimed {
    space: Rc<Space>,
    claimant: Claimant,
    generation: u64,
    marker: Marker,
    /// Each that has been won, with its memory node's boot.
    copies: [Cell<Option<(SegmentCopy, u128)>>; 2],
    is_kept: bool,
}

impl Claimed {
    pub(super) fn blank(space: &Rc<Space>, claimant: Claimant) -> Claimed {
        let (generation, marker) = (tenure_host::random() as u64, Marker::fresh(claimant.epoch, 0));
        let generation = if hooks::sabotaged("S2") { generation % 16 + 1 } else { generation };
        space.unreached.borrow_mut().insert(generation);
        Claimed {
            space: space.clone(),
            claimant,
            generation,
            marker,
            copies: Default::default(),
            is_kept: false,
        }
    }

    fn won(&self) -> impl Iterator<Item = (SegmentCopy, u128)> {
        self.copies.iter().filter_map(Cell::get)
    }

    pub(super) fn lacks(&self, position: usize) -> bool {
        self.copies[position].get().is_none()
    }

    pub fn cursor(&self) -> Cursor {
        let segment = Segment::new(self.generation, self.won().map(|(copy, _)| copy));
        let boots = self.copies.each_ref().map(|copy| copy.get().map_or(0, |(_, boot)| boot));
        Cursor { segment, offset: HEADER_BYTES, marker: self.marker, boots }
    }

    /// Must be called before any CAS that would make the segment reachable is sent.
    pub fn keep(&mut self) {
        self.is_kept = true;
    }

    /// For one that was kept, once a root counts that does without it.
    pub fn free(mut self) {
        self.is_kept = false;
    }

    /// One CAS on a header that was seen to be free or reserved. True if it won the copy.
    pub(super) async fn take(&self, position: usize, copy: SegmentCopy, seen: Header) -> bool {
        let (segments, SegmentCopy { member, index }) = (&self.space.segments, copy);
        let Ok(link) = segments.pool.link(member, Lane::Request).await else { return false };
        let Claimant { partition, epoch } = self.claimant;
        let header = Header::of_generation(self.generation, State::Claimed { partition, epoch });
        let mut bytes = BytesMut::from(&header.encode(member, index)[..]);
        let segment = Segment::new(self.generation, [copy]);
        self.marker.encode(Place::new(partition, segment, HEADER_BYTES), &mut bytes);
        let swap = link.cas(
            segments.address(copy, 0),
            bytes.len() as u32,
            &seen.encode(member, index),
            bytes.freeze(),
        );
        // S3: a claim of unknown outcome is freed, and swept if it lands later than that.
        let unknown = Unknown { claimed: self, segment };
        match timeout(PATIENCE, swap).await {
            Some(Ok(true)) => self.copies[position].set(Some((copy, link.greeting().boot))),
            Some(Ok(false)) => hooks::probe("space: a claim lost a race"),
            _ => return false,
        }
        std::mem::forget(unknown);
        !self.lacks(position)
    }
}

struct Unknown<'a> {
    claimed: &'a Claimed,
    segment: Segment,
}

impl Drop for Unknown<'_> {
    fn drop(&mut self) {
        self.claimed.space.free([self.segment], self.claimed.claimant.epoch);
    }
}

impl Drop for Claimed {
    fn drop(&mut self) {
        self.space.unreached.borrow_mut().remove(&self.generation);
        if !self.is_kept {
            self.space.free([self.cursor().segment], self.claimant.epoch);
        }
    }
}

impl Space {
    /// Up to `count` free segments on `pair`.
    pub async fn claim_on(self: &Rc<Self>, pair: &Members, claimant: Claimant, count: usize) -> Vec<Claimed> {
        let claiming = async {
            // A copy that finds no partner would only have to be freed again.
            if join_all(pair.iter().map(async |&member| self.search(member, count, &mut 0).await))
                .await
                .contains(&false)
            {
                return Vec::new();
            }
            self.claim_free(pair, claimant, count).await
        };
        whole(self.segments.pool.unless_one_lags(pair, claiming).await.unwrap_or_default(), pair)
    }

    /// `count` segments on `pair` or none. Where a member has too few that are free it draws on its reserve, provided
    /// that `leave` of those remain, which is told the member, how many it lacks, and its quota.
    pub async fn claim_with_reserve(
        self: &Rc<Self>,
        pair: &Members,
        claimant: Claimant,
        count: usize,
        leave: impl Fn(MemberId, usize, Quota) -> usize,
    ) -> Option<Vec<Claimed>> {
        let claiming = async {
            let claimed = self.claim_free(pair, claimant, count).await;
            // C11: in node order, so that two claimants cannot each hold one node's last bundle.
            let mut order: Vec<_> = pair.iter().copied().zip(0..).collect();
            order.sort_unstable();
            let lacking = |position| Vec::from_iter(claimed.iter().filter(|claimed| claimed.lacks(position)));
            let draws = order.into_iter().map(|(member, position)| (member, position, lacking(position)));
            let draws = Vec::from_iter(draws.filter(|(_, _, lacking)| !lacking.is_empty()));
            // What was taken of the first would be out of others' reach until it had been freed again.
            for (member, _, lacking) in draws.iter().skip(1) {
                let leave = |quota| leave(*member, lacking.len(), quota);
                self.lists_enough(*member, lacking.len(), leave).await.then_some(())?;
            }
            for (member, position, lacking) in draws {
                self.claim_reserved(member, position, &lacking, |quota| leave(member, lacking.len(), quota))
                    .await?;
                hooks::probe("space: the reserve was drawn on");
            }
            Some(claimed)
        };
        let claimed = whole(self.segments.pool.unless_one_lags(pair, claiming).await.ok()??, pair);
        (claimed.len() == count).then_some(claimed)
    }

    /// `count` segments, of which any may lack copies.
    async fn claim_free(self: &Rc<Self>, pair: &Members, claimant: Claimant, count: usize) -> Vec<Claimed> {
        let claimed: Vec<_> = (0..count).map(|_| Claimed::blank(self, claimant)).collect();
        join_all(
            pair.iter().zip(0..).map(|(&member, position)| self.claim_copies(member, position, &claimed)),
        )
        .await;
        claimed
    }

    async fn claim_copies(self: &Rc<Self>, member: MemberId, position: usize, claimed: &[Claimed]) {
        let (knowledge, mut fruitless, mut has_lost) = (self.knowledge(member), 0, false);
        let lacking = || claimed.iter().filter(|claimed| claimed.lacks(position));
        // At once, or all the claims of one commit would see the same room.
        knowledge.drift.note_freed(-(claimed.len() as f32));
        while lacking().count() > 0 && self.search(member, lacking().count(), &mut fruitless).await {
            let candidates = knowledge.candidates.borrow_mut().take(lacking().count());
            let attempts = (lacking().zip(candidates)).map(|(claimed, (index, header))| {
                claimed.take(position, SegmentCopy { member, index }, header)
            });
            let has_won = join_all(attempts).await.contains(&true);
            if !has_won && self.segments.pool.live_link(member, Lane::Request).is_none() {
                break;
            }
            fruitless = if has_won { 0 } else { fruitless + 1 };
            if std::mem::replace(&mut has_lost, !has_won) && has_lost {
                knowledge.candidates.borrow_mut().note_losses();
            }
        }
        knowledge.drift.note_freed(lacking().count() as f32);
        self.survey_after_claims(member, claimed.len() - lacking().count());
    }

    /// Reads headers until one has been seen free. `fruitless` counts those that have led to nothing.
    pub(super) async fn search(
        self: &Rc<Self>,
        member: MemberId,
        wanted: usize,
        fruitless: &mut u32,
    ) -> bool {
        let knowledge = self.knowledge(member);
        let has_none = || knowledge.candidates.borrow().len() == 0;
        if !has_none() {
            return true;
        }
        let Some(_searching) = timeout(PATIENCE, knowledge.searching.lock()).await else { return false };
        while has_none() {
            if knowledge.was_just_exhausted() {
                return false;
            }
            if *fruitless >= LONGEST_SEARCH.min(self.segments.pool.segment_count(member)) {
                hooks::probe("space: a memory node had no free segment");
                knowledge.exhausted_at.set(Some(now()));
                return false;
            }
            let expected = wanted as f32 / self.free_share(member).max(0.001);
            let headers = (expected as u32).max(2 * *fruitless).clamp(32, 1024);
            if timeout(PATIENCE, self.survey(member, headers)).await.flatten().is_none() {
                return false;
            }
            *fruitless += headers;
        }
        true
    }
}

/// Those that have a copy on each of the pair. The copies of the others are freed.
fn whole(mut claimed: Vec<Claimed>, pair: &Members) -> Vec<Claimed> {
    claimed.retain(|claimed| claimed.won().count() == pair.len());
    claimed
}
