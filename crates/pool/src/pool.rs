//! One worker's handle on the pool.

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, Signal};
use tenure_verbs::{Link, Secrets, Traffic};

use crate::by_member::ByMember;
use crate::fork::ForkNews;
use crate::member::Member;
use crate::name::Naming;
use crate::placement::Placement;
use crate::records::{Entry, Stage};
use crate::witness::Belief;
use crate::{Layout, Level, MemberId, Members, OLDEST_LEVEL, PartitionId, PoolError, Waits};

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
    Control,
}

pub(crate) const LANES: usize = Lane::Control as usize + 1;

#[derive(Clone)]
pub struct Pool(pub(crate) Rc<Shared>);

pub(crate) struct Shared {
    layout: Layout,
    pub level: Cell<Level>,
    pub naming: Cell<Naming>,
    /// Whether those are still the pool's.
    pub belief: Belief,
    /// Computed when first needed after a change of the directory.
    pub placement: RefCell<Option<Placement>>,
    pub members: RefCell<ByMember<Rc<Member>>>,
    pub summary: RefCell<Summary>,
    pub directory_changes: Cell<u64>,
    /// The given addresses that the directory lacks, and at which no member has answered.
    pub unexplained_addresses: RefCell<Vec<String>>,
    pub keeps_to_one_side: Cell<bool>,
    pub needs_proof_of_aliases: Cell<bool>,
    pub fork_news: OnceCell<ForkNews>,
    pub secrets: Secrets,
    /// Only a migration uses disks whatever their superblocks say, and before they have seats.
    pub takes_any_format: Cell<bool>,
    pub traffic: Rc<Traffic>,
    pub lease_reads: Cell<u64>,
    pub waits: RefCell<Waits>,
    /// Notified of what should be noted at once: a start that the notes do not know, or a revocation.
    pub urgent_news: Rc<Signal>,
    pub found_lagging: Signal,
    /// How long the median member often takes over a mutation, if that is being measured.
    pub usual_sync: Cell<Option<Duration>>,
    pub repair_wanted_until: Cell<Option<Instant>>,
    pub reading_request: Cell<u64>,
    /// As the notices have it (C32).
    pub owed: Cell<u8>,
    /// Of this worker's zone, if it has been told that.
    pub own_domain: Cell<Option<u32>>,
    pub is_evening_asked: Cell<bool>,
}

/// What takes a pass over all the members, and is asked for with every beat or for every partition. Each part is worked out
/// when first needed after a change of the directory.
#[derive(Default)]
pub(crate) struct Summary {
    keepers: OnceCell<Vec<Rc<Member>>>,
    departures: OnceCell<u16>,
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
            level: OLDEST_LEVEL.into(),
            naming: Cell::default(),
            belief: Belief::default(),
            placement: RefCell::default(),
            members: RefCell::default(),
            summary: RefCell::default(),
            directory_changes: Cell::default(),
            unexplained_addresses: RefCell::default(),
            keeps_to_one_side: Cell::default(),
            needs_proof_of_aliases: Cell::default(),
            fork_news: OnceCell::new(),
            secrets: secrets.clone(),
            takes_any_format: Cell::default(),
            traffic: Rc::default(),
            lease_reads: Cell::default(),
            waits: RefCell::default(),
            urgent_news: Rc::default(),
            found_lagging: Signal::default(),
            usual_sync: Cell::default(),
            repair_wanted_until: Cell::default(),
            reading_request: Cell::default(),
            owed: Cell::default(),
            own_domain: Cell::default(),
            is_evening_asked: Cell::default(),
        }))
    }

    pub(crate) fn of_any_format(layout: Layout, secrets: &Secrets) -> Pool {
        let pool = Pool::new(layout, secrets);
        pool.0.takes_any_format.set(true);
        pool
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

    /// The verbs that this worker has sent to confirm its leases (C12).
    pub fn lease_reads(&self) -> u64 {
        self.0.lease_reads.get()
    }

    /// How long those have taken, since this was last called.
    pub fn take_waits(&self) -> Waits {
        self.0.waits.take()
    }

    /// The members known so far, in order. One that is added appears within about a second, or as soon as
    /// a link to it is asked for.
    pub fn members(&self) -> Vec<MemberId> {
        let members = self.0.members.borrow();
        let is_in_use =
            |member: &&Rc<Member>| matches!(member.entry.borrow().stage, Stage::Active | Stage::Leaving);
        members.values().filter(is_in_use).map(|member| member.id).collect()
    }

    /// Whether new segments may be put there.
    pub fn is_active(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| member.entry.borrow().stage == Stage::Active)
    }

    /// Those that are being drained.
    pub fn leaving(&self) -> Vec<MemberId> {
        self.members().into_iter().filter(|&member| !self.is_active(member)).collect()
    }

    pub fn latest_leaver(&self) -> Option<MemberId> {
        self.leaving().into_iter().max_by_key(|id| self.0.members.borrow()[id].entry.borrow().departure)
    }

    pub fn has_cancelled_a_drain(&self) -> bool {
        self.0.members.borrow().values().any(|member| member.entry.borrow().returns > 0)
    }

    /// Two workers get the same number if they have heard of the same drains, cancellations, losses and replacements.
    /// Each raises it, from zero.
    pub fn departures(&self) -> u16 {
        let steps = |member: &Rc<Member>| {
            let entry = member.entry.borrow();
            3 * u64::from(entry.incarnation)
                + 2 * u64::from(entry.returns)
                + (entry.stage as u64).saturating_sub(Stage::Active as u64)
        };
        let count = || self.0.members.borrow().values().map(steps).sum::<u64>().min(u16::MAX.into()) as u16;
        *self.0.summary.borrow().departures.get_or_init(count)
    }

    /// C13: whether an operator has declared the member lost, and has not given it a new disk.
    pub fn is_lost(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| member.is_lost())
    }

    /// How many of the member's disks have been declared lost and replaced.
    pub fn incarnation(&self, member: MemberId) -> u32 {
        self.member(member).map_or(0, |member| member.entry.borrow().incarnation)
    }

    /// The latest boot of the member that this worker has linked to.
    pub fn boot(&self, member: MemberId) -> Option<u128> {
        self.0.members.borrow().get(&member)?.boot.get()
    }

    pub(crate) fn member(&self, id: MemberId) -> Result<Rc<Member>, PoolError> {
        let Some(member) = self.0.members.borrow().get(&id).cloned() else {
            return Err(PoolError::UnknownMember(id));
        };
        Ok(member)
    }

    /// The first members. With two copies they are on different hosts and in different zones where possible. One change of
    /// the directory replaces one of them, so the others tell of it.
    pub(crate) fn keepers(&self) -> Vec<Rc<Member>> {
        self.0.summary.borrow().keepers.get_or_init(|| self.choose_keepers()).clone()
    }

    fn choose_keepers(&self) -> Vec<Rc<Member>> {
        if self.needs_witnesses() {
            return self.first_members(KEEPERS);
        }
        let apart = self.placement().domains.first_apart(self.members(), KEEPERS);
        apart.into_iter().flat_map(|id| self.member(id)).collect()
    }

    /// Of those that have finished joining, and are not lost.
    pub(crate) fn first_members(&self, count: usize) -> Vec<Rc<Member>> {
        self.members().into_iter().take(count).flat_map(|id| self.member(id)).collect()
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
    fn awaits(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| member.admitted.is_awaited())
    }

    /// When the member last answered a verb, on any link that is still up.
    pub fn answered_at(&self, member: MemberId) -> Option<Instant> {
        self.member(member).ok()?.last_answer()
    }

    /// Whether some member [is silent](Self::is_silent).
    pub fn has_silent_link(&self) -> bool {
        self.0.members.borrow().values().any(|member| member.is_silent())
    }

    /// Why too few of the partition's seats are in reach, if they are.
    pub fn seat_failure(&self, partition: PartitionId) -> Option<PoolError> {
        let failures = self.seats(partition).into_iter().filter_map(|seat| self.failure(seat));
        let mut failures: Vec<_> = failures.collect();
        // It takes an operator only if the seats that may come back by themselves would not be enough.
        failures.sort_by_key(|failure| !failure.is_permanent());
        failures.into_iter().nth(self.majority() - 1)
    }

    /// What most likely holds up a partition, whose segments may be on any member.
    pub fn silence(&self, partition: PartitionId) -> Option<PoolError> {
        let seats = self.seats(partition);
        let is_silent = |&member: &MemberId| {
            self.awaits(member) && self.answered_at(member).is_none_or(|then| then.elapsed() >= SILENCE)
        };
        let owes_requests =
            |member| self.live_link(member, Lane::Request).is_some_and(|link| link.is_owed_replies());
        let is_refused = |member| self.failure(member).is_some_and(|failure| failure.is_permanent());
        let silent = self.members().into_iter().filter(is_silent).filter(|&member| !is_refused(member));
        let member = silent.min_by_key(|&member| (!seats.contains(&member), !owes_requests(member)))?;
        Some(self.failure(member).unwrap_or_else(|| self.unreachable(member, "it does not answer")))
    }

    pub fn partition_of(&self, slot: u16) -> PartitionId {
        self.0.layout.partition_of(slot)
    }

    /// The members that should hold the partition's seats: one or three. They change only when a member departs,
    /// or when that takes one out of a host or zone that has two.
    pub fn seats(&self, partition: PartitionId) -> Members {
        self.placement().seats[usize::from(partition)].clone()
    }

    /// How far round the ring the member is from the partition's seats. Zero for one that is not in the ring.
    pub fn distance(&self, partition: PartitionId, member: MemberId) -> usize {
        self.placement().distance(partition, member)
    }

    pub(crate) fn directory(&self) -> BTreeMap<MemberId, Entry> {
        self.0.members.borrow().values().map(|member| (member.id, member.entry.borrow().clone())).collect()
    }

    pub(crate) fn placement(&self) -> RefMut<'_, Placement> {
        let place = || {
            let placement = Placement::new(&self.0.layout, &self.directory());
            self.mark_far_members(&placement.domains);
            placement
        };
        RefMut::map(self.0.placement.borrow_mut(), |placement| placement.get_or_insert_with(place))
    }

    /// How many of a partition's seats decide.
    #[inline]
    pub fn majority(&self) -> usize {
        self.0.layout.seats() / 2 + 1
    }

    /// The partitions that should have a seat on the member, in order.
    pub fn seated_on(&self, member: MemberId) -> Vec<PartitionId> {
        let all = 0..self.0.layout.partitions as PartitionId;
        all.filter(|&partition| self.seats(partition).contains(&member)).collect()
    }

    pub fn reserve_address(&self, _member: MemberId) -> u64 {
        self.0.layout.reserve_address()
    }

    /// Zero for a member that this worker has not yet heard of.
    pub fn segment_count(&self, member: MemberId) -> u32 {
        self.0
            .members
            .borrow()
            .get(&member)
            .map_or(0, |member| self.0.layout.segments_in(member.entry.borrow().size))
    }

    pub fn segment_address(&self, _member: MemberId, index: u32) -> u64 {
        self.0.layout.segment_address(index)
    }

    /// They change when one of them is declared lost, or the pool gains a host or a zone.
    pub fn board_members(&self) -> Vec<MemberId> {
        self.keepers().iter().take(self.0.layout.ring as usize).map(|keeper| keeper.id).collect()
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

    /// A link to a member that has the right disk: at once if it is up, else after one bounded attempt.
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
