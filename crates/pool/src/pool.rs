//! One worker's handle on the pool.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, Signal};
use tenure_verbs::{Link, Secrets, Traffic};

use crate::member::Member;
use crate::{Layout, MemberId, Members, PartitionId, PoolError};

/// The first members keep the board, the notes on all members, and the copies of the directory that
/// running workers follow.
pub(crate) const KEEPERS: usize = 3;
/// A member that has answered nothing for this long is named to the clients that wait.
const SILENCE: Duration = Duration::from_secs(1);

/// Each lane is a connection of its own, so that none queues behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Request,
    Bulk,
    Lease,
    Control,
}

pub(crate) const LANES: usize = Lane::Control as usize + 1;

#[derive(Clone)]
pub struct Pool(pub(crate) Rc<Shared>);

pub(crate) struct Shared {
    layout: Layout,
    homes: Vec<(MemberId, u16)>,
    pub members: RefCell<BTreeMap<MemberId, Rc<Member>>>,
    pub secrets: Secrets,
    pub traffic: Rc<Traffic>,
    /// Notified of what should be noted at once: a start that the notes do not know, or a revocation.
    pub urgent_news: Rc<Signal>,
}

/// What background tasks hold between rounds, so that they end with the last [`Pool`].
pub(crate) struct WeakPool(Weak<Shared>);

impl WeakPool {
    pub fn upgrade(&self) -> Option<Pool> {
        self.0.upgrade().map(Pool)
    }
}

impl Pool {
    pub(crate) fn new(layout: Layout, secrets: &Secrets) -> Pool {
        Pool(Rc::new(Shared {
            layout,
            homes: layout.homes(),
            members: RefCell::default(),
            secrets: secrets.clone(),
            traffic: Rc::default(),
            urgent_news: Rc::default(),
        }))
    }

    pub(crate) fn downgrade(&self) -> WeakPool {
        WeakPool(Rc::downgrade(&self.0))
    }

    pub fn layout(&self) -> &Layout {
        &self.0.layout
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    /// The members known so far, in order. One that is added appears within about a second, or as soon as
    /// a link to it is asked for.
    pub fn members(&self) -> Vec<MemberId> {
        let members = self.0.members.borrow();
        members.values().filter(|member| member.entry.borrow().active).map(|member| member.id).collect()
    }

    pub(crate) fn member(&self, id: MemberId) -> Result<Rc<Member>, PoolError> {
        self.0.members.borrow().get(&id).cloned().ok_or(PoolError::UnknownMember(id))
    }

    pub(crate) fn keepers(&self) -> Vec<Rc<Member>> {
        self.0.members.borrow().range(..MemberId(KEEPERS as u16)).map(|(_, member)| member.clone()).collect()
    }

    /// Where this worker looks for the member.
    pub fn address(&self, member: MemberId) -> Option<Arc<str>> {
        Some(self.member(member).ok()?.address())
    }

    /// Why the latest attempt to link to the member failed, if it did.
    pub fn failure(&self, member: MemberId) -> Option<PoolError> {
        self.member(member).map_or_else(Some, |member| member.admitted.failure())
    }

    /// Whether anything here may be waiting for the member: for a reply, or for a link.
    pub fn awaits(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| member.admitted.is_awaited())
    }

    /// When the member last answered a verb, on any link that is still up.
    pub fn answered_at(&self, member: MemberId) -> Option<Instant> {
        self.member(member).ok()?.last_answer()
    }

    /// When the member last greeted a new link, which may be several round trips short of admission. A disk that
    /// stands refused does not count.
    pub fn greeted_at(&self, member: MemberId) -> Option<Instant> {
        self.member(member).ok()?.greeted_at.get()
    }

    /// When this worker admitted the member's present run, if it knew an earlier one.
    pub fn restarted_at(&self, member: MemberId) -> Option<Instant> {
        self.member(member).ok()?.restarted_at.get()
    }

    /// What most likely holds up a partition of this home, whose segments may be on any member.
    pub fn silence(&self, home: MemberId) -> Option<PoolError> {
        let is_silent = |&member: &MemberId| {
            self.awaits(member) && self.answered_at(member).is_none_or(|then| then.elapsed() >= SILENCE)
        };
        let owes_requests =
            |member| self.live_link(member, Lane::Request).is_some_and(|link| link.is_owed_replies());
        let is_refused = |member| self.failure(member).is_some_and(|failure| failure.is_permanent());
        let silent = self.members().into_iter().filter(is_silent).filter(|&member| !is_refused(member));
        let member = silent.min_by_key(|&member| (member != home, !owes_requests(member)))?;
        Some(self.failure(member).unwrap_or_else(|| self.unreachable(member, "it does not answer")))
    }

    pub fn partition_of(&self, slot: u16) -> PartitionId {
        self.0.layout.partition_of(slot)
    }

    pub fn home(&self, partition: PartitionId) -> MemberId {
        self.0.homes[usize::from(partition)].0
    }

    /// The members that should hold the partition's seats: one or three. They change only when a member leaves.
    pub fn seats(&self, partition: PartitionId) -> Members {
        Members::from_slice(&[self.home(partition)])
    }

    /// How many of a partition's seats decide.
    pub fn majority(&self) -> usize {
        1
    }

    /// The partitions whose roots the member holds, in the order that they lie there, without gaps.
    pub fn homed_on(&self, member: MemberId) -> Vec<PartitionId> {
        (0..self.0.homes.len() as PartitionId).filter(|&partition| self.home(partition) == member).collect()
    }

    /// On the partition's home.
    pub fn root_address(&self, partition: PartitionId) -> u64 {
        self.0.layout.root_address(self.0.homes[usize::from(partition)].1.into())
    }

    pub fn reserve_address(&self, _member: MemberId) -> u64 {
        self.0.layout.reserve_address()
    }

    /// Zero for a member that this worker has not yet heard of.
    pub fn segment_count(&self, member: MemberId) -> u32 {
        self.member(member).map_or(0, |member| self.0.layout.segments_in(member.entry.borrow().size))
    }

    pub fn segment_address(&self, _member: MemberId, index: u32) -> u64 {
        self.0.layout.segment_address(index)
    }

    /// The same for the life of the pool.
    pub fn board_members(&self) -> Vec<MemberId> {
        (0..self.0.layout.founders.min(KEEPERS as u32) as u16).map(MemberId).collect()
    }

    /// The cells, the planner word and the plan area follow one another without gaps. `init` and
    /// `accept_loss` leave a fresh stamp and zeros in each cell, the word, and the plan's first 256 bytes.
    pub fn board_address(&self, cell: u32) -> u64 {
        self.0.layout.board().at(cell)
    }

    /// Its address and length.
    pub fn plan_area(&self) -> (u64, u32) {
        self.0.layout.plan_area()
    }

    /// The link, if it is up now.
    pub fn live_link(&self, member: MemberId, lane: Lane) -> Option<Link> {
        self.0.members.borrow().get(&member)?.admitted.live(lane as usize)
    }

    /// A link to a member that has passed S15: at once if it is up, else after one bounded attempt.
    /// Failure always takes some milliseconds, so callers may retry in a plain loop.
    pub async fn link(&self, member: MemberId, lane: Lane) -> Result<Link, PoolError> {
        match self.live_link(member, lane) {
            Some(link) => Ok(link),
            // Boxed to keep the futures of requests small.
            None => Box::pin(self.relink(member, lane)).await,
        }
    }

    async fn relink(&self, id: MemberId, lane: Lane) -> Result<Link, PoolError> {
        if self.member(id).is_err() {
            self.look_up(&[id]).await;
        }
        let member = self.member(id)?;
        member.admitted.link(lane as usize, || self.clone().connect_and_admit(member.clone(), lane)).await
    }

    /// Every read for a client waits for this, so that a flood of them queues here and not in [`Lane::Request`].
    pub async fn turn_to_read(&self, member: MemberId, began: Instant) -> Result<(), PoolError> {
        loop {
            let link = self.link(member, Lane::Request).await?;
            link.turn_to_read(began).await;
            if !link.is_lost() {
                return Ok(());
            }
        }
    }

    /// Reads again, once, if the link is lost meanwhile.
    pub async fn read(
        &self,
        member: MemberId,
        lane: Lane,
        address: u64,
        length: u32,
    ) -> Result<Bytes, PoolError> {
        if let Ok(bytes) = self.link(member, lane).await?.read(address, length).await {
            return Ok(bytes);
        }
        self.link(member, lane)
            .await?
            .read(address, length)
            .await
            .map_err(|lost| self.unreachable(member, lost))
    }

    /// The error that names `member` as out of reach, as for a verb whose link was lost.
    pub fn unreachable(&self, member: MemberId, cause: impl Display) -> PoolError {
        self.member(member).map_or_else(|unknown| unknown, |member| member.unreachable(cause))
    }
}
