//! Returning segments to the pool: the one place where a plain write is sent (S9).
//!
//! That write can be cut off by a crash, so where much is already stranded, a dearer CAS replaces it.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use tenure_host::{hooks, sleep, spawn};
use tenure_pool::{Lane, MemberId};
use tenure_verbs::{Link, LinkLost};

use super::Space;
use super::survey::Knowledge;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Segment, SegmentCopy};
use crate::segments::RETRY_PAUSE;

/// A crash strands the segments that are condemned but whose write is unsent, so these are capped. They
/// stay so for one commit, and a lower cap would make freeing the limit on writes when commits are slow.
const MOST_FREEING: usize = 64;
/// Nor may one crash strand more than one in this many of a small node's segments.
const SEGMENTS_PER_FREEING: usize = 32;
/// Whole segments on their way back take memory, and delay checkpoints and takeovers on the same link.
const MOST_SWAPPING_BYTES: usize = 2 << 20;

impl Space {
    /// Frees each copy of segments that were judged dead in `epoch`, in the background. The reserve is repaid first (S10).
    pub fn free(self: &Rc<Self>, dead: impl IntoIterator<Item = Segment>, epoch: u32) {
        let mut copies = Vec::new();
        for segment in dead {
            copies.extend(segment.copies().iter().map(|&copy| (copy, segment.generation)));
        }
        copies.sort_unstable();
        copies.dedup();
        for on_member in copies.chunk_by(|left, right| left.0.member == right.0.member) {
            let (space, member, dead) = (self.clone(), on_member[0].0.member, on_member.to_vec());
            let under_way = Vec::from_iter(dead.iter().map(|_| self.begin_freeing(member)));
            spawn(async move {
                if !space.await_member(member).await {
                    return;
                }
                let owed = space.reserve_shortfall(member).await.min(dead.len());
                let state = |position: usize| if position < owed { State::Reserved } else { State::Free };
                let free = |((position, &(copy, generation)), under_way)| {
                    space.free_one(copy, generation, epoch, state(position)).map(|()| drop(under_way))
                };
                join_all(dead.iter().enumerate().zip(under_way).map(free)).await;
                space.enlist(member, dead[..owed].iter().map(|(copy, _)| copy.index).collect()).await;
            });
        }
    }

    /// For a caller that must know when nothing more can be appended to the copy.
    pub async fn free_now(&self, copy: SegmentCopy, generation: u64, judged_in: u32) {
        self.free_one(copy, generation, judged_in, State::Free).await;
    }

    /// Frees pile up while a member is away, so only one of them at a time keeps trying it. False if it has lost data:
    /// then an older root that needs the segment may come back into force (S15).
    async fn await_member(&self, member: MemberId) -> bool {
        let (pool, knowledge) = (&self.segments.pool, self.knowledge(member));
        if pool.live_link(member, Lane::Request).is_some() {
            return true;
        }
        let _turn = knowledge.awaiting.lock().await;
        while !pool.failure(member).is_some_and(|failure| failure.is_permanent()) {
            if pool.link(member, Lane::Request).await.is_ok() {
                return true;
            }
            sleep(5 * RETRY_PAUSE).await;
        }
        false
    }

    async fn free_one(&self, copy: SegmentCopy, generation: u64, judged_in: u32, state: State) {
        let SegmentCopy { member, index } = copy;
        let (stranding, mut was_tried) = (&self.knowledge(member).stranding, false);
        while self.await_member(member).await {
            if let Some((link, headers)) = self.read_headers(member, &[index]).await {
                let Some(header) = headers[0].filter(|&header| is_judged(header, generation, judged_in))
                else {
                    let condemned = State::Condemned { boot: link.greeting().boot };
                    if was_tried && headers[0].is_some_and(|header| header.state == condemned) {
                        stranding.note_own(self.segments.pool.segment_count(member));
                    }
                    return;
                };
                let is_done = if stranding.is_excessive() {
                    self.swap_whole(copy, header, state).await
                } else {
                    self.wipe(&link, member, index, header, state).await.is_ok()
                };
                if is_done {
                    return;
                }
                was_tried = true;
                hooks::probe("space: a free had to be tried again");
            }
            sleep(5 * RETRY_PAUSE).await;
        }
    }

    /// Finishes a free that an earlier boot of the memory node left condemned.
    pub(super) fn free_stranded(self: &Rc<Self>, link: &Link, member: MemberId, index: u32, header: Header) {
        hooks::probe("space: a stranded free was finished");
        let (space, link) = (self.clone(), link.clone());
        spawn(async move { _ = space.wipe(&link, member, index, header, State::Free).await });
    }

    /// S9: condemns the segment, and on success sends one write on the same link, never to be repeated.
    /// Nobody can claim the segment before that write has landed, so it cannot land on a later use.
    async fn wipe(
        &self,
        link: &Link,
        member: MemberId,
        index: u32,
        seen: Header,
        state: State,
    ) -> Result<(), LinkLost> {
        assert!(
            seen.state != State::Condemned { boot: link.greeting().boot } || hooks::sabotaged("S9.boot"),
            "S9: a segment is condemned anew only in another boot"
        );
        let address = self.segments.pool.segment_address(member, index);
        let encoded = |header: Header| Bytes::copy_from_slice(&header.encode(member, index));
        let condemn = async || {
            let condemned = encoded(Header::fresh(State::Condemned { boot: link.greeting().boot }));
            link.cas(address, HEADER_BYTES as u32, &seen.encode(member, index), condemned).await
        };
        let share = self.segments.pool.segment_count(member) as usize / SEGMENTS_PER_FREEING;
        if self.in_turn(member, share, condemn).await? {
            let header = Header::fresh(state);
            link.write(address, self.segments.geometry.segment_bytes as u32, encoded(header)).await?;
            self.count_freed(member, index, header);
        }
        Ok(())
    }

    /// Frees by one CAS over the whole segment, which a crash cannot cut in two. It costs reading the segment and
    /// sending it back. False if the caller must look at the header again.
    async fn swap_whole(&self, copy: SegmentCopy, seen: Header, state: State) -> bool {
        let (SegmentCopy { member, index }, length) = (copy, self.segments.geometry.segment_bytes);
        let header = Header::fresh(state);
        let swap = async || {
            let link = self.segments.pool.link(member, Lane::Bulk).await.ok()?;
            let bytes = link.read(self.segments.address(copy, 0), length as u32).await.ok()?;
            // S2 and S8: the expected bytes hold the stamp of the use that was judged dead.
            if !bytes.starts_with(&seen.encode(member, index)) {
                return None;
            }
            let new = Bytes::copy_from_slice(&header.encode(member, index));
            link.cas(self.segments.address(copy, 0), length as u32, &bytes, new).await.ok()
        };
        let is_freed = self.in_turn(member, MOST_SWAPPING_BYTES / length, swap).await == Some(true);
        if is_freed {
            hooks::probe("space: a segment was freed by one CAS");
            self.count_freed(member, index, header);
        }
        is_freed
    }

    /// Runs `free` once fewer than `most` others are under way on the member.
    async fn in_turn<T>(&self, member: MemberId, most: usize, free: impl AsyncFnOnce() -> T) -> T {
        let Knowledge { freeing, freeing_ended, .. } = &*self.knowledge(member);
        freeing_ended.until(|| freeing.get() < most.clamp(1, MOST_FREEING)).await;
        freeing.update(|count| count + 1);
        let outcome = free().await;
        freeing.update(|count| count - 1);
        freeing_ended.notify();
        outcome
    }

    fn count_freed(&self, member: MemberId, index: u32, header: Header) {
        self.segments.counters.segments_freed.update(|total| total + 1);
        if header.state == State::Free {
            self.note_freed(member, index, header);
        }
    }
}

/// S8: whether this is still the very use of the segment that was judged dead. `accept-loss` adopts under a later
/// epoch those that an older root needs again.
fn is_judged(header: Header, generation: u64, judged_in: u32) -> bool {
    let State::Claimed { epoch, .. } = header.state else { return false };
    epoch <= judged_in && header.generation() == generation || hooks::sabotaged("S8.generation")
}
