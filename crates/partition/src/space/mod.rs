//! The pool's free space, as one worker sees it.
//!
//! There is no allocator to ask and no shared free list: each segment's header says who holds it. A worker
//! keeps sampling headers ([`survey`]), and that one activity finds free segments to claim, measures how
//! full each memory node is, and sweeps up what crashes have left behind.

mod candidates;
mod free;
mod headers;
mod reserve;
mod stranding;
mod survey;
#[cfg(test)]
mod testing;
mod throttle;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use futures_channel::oneshot;
use futures_util::future::join_all;
use tenure_host::{Signal, hooks, now, spawn, timeout};
use tenure_pool::{Lane, MemberId, PartitionId, Swapped};

pub(crate) use self::headers::all_headers;
pub use self::headers::used_segments;
pub(crate) use self::reserve::quota;
use self::survey::Knowledge;
use self::throttle::Throttle;
use crate::Partition;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::Segment;
use crate::format::record::Marker;
use crate::segments::{Cursor, Segments};

/// A claim that takes longer is left to settle by itself.
const CLAIM_PATIENCE: Duration = Duration::from_secs(1);
/// A memory node counts as having no free segment after this many headers showed none.
const LONGEST_SEARCH: u32 = 4096;
/// New segments go elsewhere when the home has less free than this and another node has plenty.
const CROWDED: f32 = 0.04;
const PLENTY: f32 = 0.2;
/// More than the error of two estimates of the free share.
const ROOMIER: f32 = 0.08;

#[derive(Clone, Copy)]
pub(crate) struct Claimant {
    pub partition: PartitionId,
    pub epoch: u32,
}

impl Claimant {
    /// The header and first marker that claim a segment, and the cursor that they leave.
    pub fn first_bytes(self, member: MemberId, index: u32) -> (BytesMut, Cursor) {
        let Claimant { partition, epoch } = self;
        let header = Header::fresh(State::Claimed { partition, epoch });
        let segment = Segment { member, index, generation: header.generation() };
        let cursor =
            Cursor { segment, offset: HEADER_BYTES, marker: Marker { epoch, stamp: tenure_host::random() } };
        let mut bytes = BytesMut::from(&header.encode(member, index)[..]);
        bytes.extend_from_slice(&cursor.marker_bytes(partition));
        (bytes, cursor)
    }
}

impl Partition {
    pub(crate) fn claimant(&self) -> Claimant {
        Claimant { partition: self.id, epoch: self.epoch() }
    }
}

/// A segment that nothing in the pool refers to yet. Dropping it frees it.
pub(crate) struct Claimed {
    space: Option<Rc<Space>>,
    cursor: Cursor,
}

impl Claimed {
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Must be called before any CAS that would make the segment reachable is sent.
    pub fn keep(mut self) -> Cursor {
        self.space = None;
        self.cursor
    }
}

impl Drop for Claimed {
    fn drop(&mut self) {
        if let Some(space) = &self.space {
            space.free(vec![self.cursor.segment], self.cursor.marker.epoch);
        }
    }
}

pub(crate) struct Space {
    segments: Rc<Segments>,
    members: RefCell<BTreeMap<MemberId, Rc<Knowledge>>>,
    /// The partitions whose orphans this worker may sweep: those it has fenced (S8).
    fenced: RefCell<BTreeMap<PartitionId, Weak<Partition>>>,
    throttle: Throttle,
    full: Cell<bool>,
    freeing: Cell<usize>,
    freeing_ended: Signal,
}

impl Space {
    pub fn start(segments: Rc<Segments>) -> Rc<Space> {
        let space = Rc::new(Space {
            segments,
            members: RefCell::default(),
            fenced: RefCell::default(),
            throttle: Throttle::default(),
            full: Cell::new(false),
            freeing: Cell::new(0),
            freeing_ended: Signal::default(),
        });
        spawn(survey::patrol(Rc::downgrade(&space)));
        space
    }

    pub fn is_full(&self) -> bool {
        self.full.get()
    }

    /// The home first while it has room, then the others, emptiest first. Those that have yet to be sampled tie, and
    /// then the newest goes first: members are added when the older ones fill.
    fn preferred_members(&self, claimant: Claimant) -> Vec<MemberId> {
        let home = self.segments.pool.home(claimant.partition);
        let mut members = self.segments.pool.members();
        let preference = |&member: &MemberId| match self.free_share(member) {
            free if member != home => free,
            free if free < CROWDED => PLENTY,
            _ => f32::INFINITY,
        };
        members.sort_by(|left, right| preference(right).total_cmp(&preference(left)).then(right.cmp(left)));
        members
    }

    /// Up to `count` free segments, from the memory nodes that puts need not wait for: the home, and those
    /// with clearly more free. If puts took the others' last segments too, every partition would soon be spread
    /// over every node, and each would eat what the others' cleaning had won.
    async fn claim_nearby(self: &Rc<Self>, claimant: Claimant, count: usize) -> Vec<Claimed> {
        let home = self.segments.pool.home(claimant.partition);
        let mut members = self.preferred_members(claimant);
        members.retain(|&member| member == home || self.free_share(member) > self.free_share(home) + ROOMIER);
        self.claim_among(members, claimant, count).await
    }

    /// Up to `count` free segments.
    pub async fn claim_anywhere(self: &Rc<Self>, claimant: Claimant, count: usize) -> Vec<Claimed> {
        self.claim_among(self.preferred_members(claimant), claimant, count).await
    }

    async fn claim_among(
        self: &Rc<Self>,
        members: Vec<MemberId>,
        claimant: Claimant,
        count: usize,
    ) -> Vec<Claimed> {
        let mut claimed = Vec::new();
        for member in members {
            if claimed.len() < count {
                claimed.extend(self.claim_on(member, claimant, count - claimed.len()).await);
            }
        }
        claimed
    }

    /// Up to `count` free segments of one memory node.
    pub async fn claim_on(
        self: &Rc<Self>,
        member: MemberId,
        claimant: Claimant,
        count: usize,
    ) -> Vec<Claimed> {
        let knowledge = self.knowledge(member);
        let longest = LONGEST_SEARCH.min(self.segments.pool.segment_count(member));
        let (mut claimed, mut fruitless, mut has_lost) = (Vec::new(), 0, false);
        while claimed.len() < count {
            let candidates = knowledge.candidates.borrow_mut().take(count - claimed.len());
            if !candidates.is_empty() {
                let attempts =
                    candidates.into_iter().map(|(index, header)| self.claim(member, index, header, claimant));
                let won: Vec<_> = join_all(attempts).await.into_iter().flatten().collect();
                fruitless = if won.is_empty() { fruitless + 1 } else { 0 };
                if std::mem::replace(&mut has_lost, won.is_empty()) && has_lost {
                    knowledge.candidates.borrow_mut().note_losses();
                }
                claimed.extend(won);
            } else if knowledge.was_just_exhausted() {
                break;
            } else if fruitless >= longest {
                hooks::probe("space: a memory node had no free segment");
                knowledge.exhausted_at.set(Some(now()));
                break;
            } else {
                let expected = (count - claimed.len()) as f32 / self.free_share(member).max(0.001);
                let headers = (expected as u32).max(2 * fruitless).clamp(32, 1024);
                if timeout(CLAIM_PATIENCE, self.survey(member, headers)).await.flatten().is_none() {
                    break;
                }
                fruitless += headers;
            }
        }
        self.survey_after_claims(member, claimed.len());
        claimed
    }

    /// One CAS on a header that was seen to be free or reserved.
    async fn claim(
        self: &Rc<Self>,
        member: MemberId,
        index: u32,
        seen: Header,
        claimant: Claimant,
    ) -> Option<Claimed> {
        let (space, (sender, receiver)) = (self.clone(), oneshot::channel());
        // S3: the task outlives a caller that gives up, and then frees what it turns out to have won.
        spawn(async move {
            let (bytes, cursor) = claimant.first_bytes(member, index);
            let (address, length) = (space.segments.address(cursor.segment, 0), bytes.len() as u32);
            let expected = seen.encode(member, index);
            match space
                .segments
                .pool
                .swap(member, Lane::Request, address, length, &expected, bytes.freeze())
                .await
            {
                Ok(Swapped::Applied) => drop(sender.send(Claimed { space: Some(space), cursor })),
                _ => hooks::probe("space: a claim lost a race"),
            }
        });
        timeout(CLAIM_PATIENCE, receiver).await?.ok()
    }
}

#[cfg(test)]
mod tests {
    use tenure_host::os::block_on;
    use tenure_memory::testing::TestNode;
    use tenure_pool::{Options, Pool, add_member, init};
    use tenure_verbs::Secrets;

    use super::testing::CLAIMANT;
    use super::*;
    use crate::format_member;

    #[test]
    fn a_new_worker_spills_to_the_member_that_was_added() {
        let nodes = [(); 3].map(|()| TestNode::start(16 << 20));
        let (addresses, secrets) =
            (nodes.each_ref().map(|node| node.address().to_string()), Secrets::default());
        let test = async move {
            let founders = &addresses[..2];
            init(founders, &secrets, &Options::default(), format_member).await.unwrap();
            let pool = Pool::open(founders, &secrets).await.unwrap();
            let added = add_member(&pool, &addresses[2], format_member).await.unwrap();
            let space = Space::start(Rc::new(Segments::new(pool.clone())));
            space
                .knowledge(pool.home(CLAIMANT.partition))
                .exhausted_at
                .set(Some(now() + Duration::from_secs(60)));
            let claimed = space.claim_anywhere(CLAIMANT, 1).await;
            assert_eq!(claimed[0].cursor().segment.member, added);
        };
        block_on(test).unwrap();
    }
}
