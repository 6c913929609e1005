//! How whole a pool is, as its seats tell. Looking changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::{join_all, try_join_all};
use serde::Serialize;
use tenure_host::hooks;
use tenure_pool::{MemberId, PartitionId, Pool, PoolError, Sharing};
use tenure_verbs::Link;

use crate::authority::{Sighting, can_trust, greatest_epoch, greatest_root};
use crate::format::root::{Lack, Reading, Root, SeatName, Suspension};

const SEATS_AT_ONCE: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Wholeness {
    /// Of the segments that owners know to lack a copy. Zero in a pool of one copy, where all do.
    pub single_copy_bytes: u64,
    /// Of the segments with both copies on one host or in one zone, where the pool has others.
    pub same_zone_bytes: u64,
    /// Whether any of those has them on one host.
    pub shares_a_host: bool,
    /// Partitions that have a seat which is out of reach, suspended or not trusted.
    pub short_of_seats: u32,
    /// Partitions whose copies have not been checked since one of their memory nodes restarted, or whose owner
    /// cannot reach one.
    pub unchecked: u32,
    /// Partitions with a seat that has yet to move to where the directory wants it.
    #[serde(skip)]
    pub misplaced: u32,
    /// While a repair evens the pool out, what has yet to move.
    #[serde(skip)]
    pub stray_bytes: u64,
    /// Partitions with two seats on one host or in one zone, where the pool has others.
    #[serde(skip)]
    pub(super) seats_together: u32,
    /// For each member, the partitions that have a seat or a copy there.
    #[serde(skip)]
    pub(super) users: BTreeMap<MemberId, Vec<PartitionId>>,
    /// The members that some owner reached when it last wrote its root.
    #[serde(skip)]
    pub(super) last_heard: BTreeSet<MemberId>,
    /// The same, of the roots that an owner could replace if it missed them.
    #[serde(skip)]
    pub(super) heard: BTreeSet<MemberId>,
    /// For a member and another that has restarted, a partition whose heir would have only that one's word without the first.
    #[serde(skip)]
    pub(super) doubts: BTreeMap<(MemberId, MemberId), PartitionId>,
    /// Of those that are short of a seat, the ones that only lack a member to put it on.
    #[serde(skip)]
    pub(super) short_of_members: u32,
    /// How many partitions last had both copies of everything read for each request.
    #[serde(skip)]
    pub(super) readings: BTreeMap<Reading, u32>,
    /// The pairs of members that some partition uses both of, the lower first.
    #[serde(skip)]
    pub pairs_in_use: BTreeSet<[MemberId; 2]>,
    /// For each member, a partition there that may lack a seat or a copy elsewhere too.
    #[serde(skip)]
    pub other_losses: BTreeMap<MemberId, PartitionId>,
    /// For each member, the unchecked partitions that use it. Their other copies may be on an old disk.
    #[serde(skip)]
    pub(super) unchecked_on: BTreeMap<MemberId, Vec<PartitionId>>,
    /// Those whose present disk has yet to be given all that a lost one held.
    #[serde(skip)]
    pub being_refilled: BTreeSet<MemberId>,
}

impl Wholeness {
    /// Whether it is whole, and no seat has yet to move.
    pub(super) fn is_at_rest(&self) -> bool {
        self.is_whole() && self.misplaced == 0
    }

    /// Whether every seat that has somewhere to be is there, and trusted.
    pub(super) fn is_seated(&self) -> bool {
        let excused = if hooks::sabotaged("C24.third") { 0 } else { self.short_of_members };
        self.misplaced == 0 && self.short_of_seats == excused
    }

    /// Whether any one memory node of a two-copy pool could be stopped or lost now.
    pub fn is_whole(&self) -> bool {
        self.single_copy_bytes == 0 && self.short_of_seats == 0 && self.unchecked == 0
    }

    fn add_doubts(
        &mut self,
        id: PartitionId,
        root: &Root,
        untrusted: &[SeatName],
        boots: &BTreeMap<MemberId, u128>,
    ) {
        // C14: no root has counted by a seat since it was firmly suspended.
        let has_voted = |&name: &SeatName| root.suspension != Some(Suspension { seat: name, is_firm: true });
        for voter in root.seats.iter().filter(has_voted) {
            self.doubts.extend(untrusted.iter().map(|other| ((voter.member, other.member), id)));
        }
        if let (None, &[first, second]) = (root.run.end, &root.run.start.members()[..]) {
            for (pair @ (_, other), boot) in
                [(second, first), (first, second)].into_iter().zip(root.run.boots)
            {
                self.doubts.extend((boots.get(&other) != Some(&boot)).then_some((pair, id)));
            }
        }
    }

    fn add(&mut self, pool: &Pool, id: PartitionId, seats: &[Sighting], boots: &BTreeMap<MemberId, u128>) {
        let Some(root) = greatest_root(seats) else {
            self.short_of_seats += 1;
            self.other_losses.extend(pool.seats(id).into_iter().map(|member| (member, id)));
            return;
        };
        let is_trusted = |name| {
            seats.iter().any(|seat| seat.name == name && seat.is_trusted() && seat.is_admitted_by(&root))
        };
        let is_placed =
            |&member: &MemberId| pool.is_lost(member) || root.seats.contains(SeatName::present(pool, member));
        self.short_of_seats += u32::from(!root.seats.iter().all(is_trusted) || root.suspension.is_some());
        self.misplaced += u32::from(!pool.seats(id).iter().all(is_placed));
        if pool.layout().copies == 1 {
            return;
        }
        let has_no_place = |name: SeatName| {
            name.is_lost(pool) && pool.seats(id).into_iter().any(|member| pool.is_lost(member))
        };
        let untrusted = Vec::from_iter(root.seats.iter().filter(|&name| !is_trusted(name)));
        self.short_of_members +=
            u32::from(matches!(untrusted[..], [only] if has_no_place(only)) && root.suspension.is_none());
        self.add_doubts(id, &root, &untrusted, boots);
        let members = root.seats.members();
        let is_together =
            |at: usize| pool.sharing(&[members[at], members[(at + 1) % members.len()]]) != Sharing::Nothing;
        self.seats_together += u32::from((0..members.len()).any(is_together));
        self.single_copy_bytes += root.check.single_copy_bytes;
        self.same_zone_bytes +=
            u64::from(root.check.colocated_segments) * u64::from(pool.layout().segment_bytes);
        self.shares_a_host |= root.check.shares_a_host;
        *self.readings.entry(root.check.reading).or_default() += 1;
        let is_checked = root.check.is_current(|member| boots.get(&member).copied(), pool);
        self.unchecked += u32::from(!is_checked);
        let used = BTreeSet::from_iter(root.seats.members().into_iter().chain(root.check.members()));
        let lacks = |member| {
            root.check.lack == Lack::On(member)
                || root.seats.iter().any(|name| name.member == member && !is_trusted(name))
        };
        self.being_refilled
            .extend(used.iter().filter(|&&member| pool.incarnation(member) > 0 && lacks(member)));
        let is_in_doubt = |member: &MemberId| match root.seats.iter().find(|name| name.member == *member) {
            Some(name) => !seats.iter().any(|seat| seat.name == name && seat.is_seated()),
            // A root does not say which of a member's disks its copies are on.
            None => !boots.contains_key(member) || pool.incarnation(*member) > 0,
        };
        // Nobody writes a root while too few seats are trusted, or while an heir fails to settle the log.
        let can_change = can_trust(pool, &root, seats) && greatest_epoch(seats) == root.rank.epoch;
        for &member in &used {
            self.users.entry(member).or_default().push(id);
            self.last_heard.extend((root.check.boots != 0).then_some(member));
            self.heard.extend((root.check.boots != 0 && can_change).then_some(member));
            if !is_checked {
                self.unchecked_on.entry(member).or_default().push(id);
            }
            self.pairs_in_use.extend(used.range(..member).map(|&lower| [lower, member]));
            if has_loss_apart_from(pool, &root, member)
                || used.iter().any(|other| *other != member && is_in_doubt(other))
            {
                self.other_losses.entry(member).or_insert(id);
            }
        }
    }
}

fn has_loss_apart_from(pool: &Pool, root: &Root, member: MemberId) -> bool {
    // A root that was migrated, and has had no owner since.
    let was_never_checked =
        root.check.boots == 0 && root.check.members().next().is_none() && root.rank.epoch > 0;
    was_never_checked && root.manifest.is_some()
        || ![Lack::None, Lack::On(member)].contains(&root.check.lack)
        || root.seats.iter().any(|name| name.member != member && name.is_lost(pool))
        || root.check.members().any(|other| other != member && pool.is_lost(other))
}

pub async fn survey(pool: &Pool) -> Wholeness {
    let partitions = Vec::from_iter(0..pool.layout().partitions as PartitionId);
    let read_seats = async |member, link: &Link| {
        // One that is leaving still has seats that the directory no longer gives it.
        let seated = if pool.is_active(member) { pool.seated_on(member) } else { partitions.clone() };
        let mut seats = Vec::with_capacity(seated.len());
        for ids in seated.chunks(SEATS_AT_ONCE) {
            let read = try_join_all(ids.iter().map(|&id| Sighting::read(pool, id, member, link))).await?;
            seats.extend(ids.iter().copied().zip(read));
        }
        Ok::<_, PoolError>((member, link.greeting().boot, seats))
    };
    let read_member =
        async |member| pool.unless_reads_hang(member, async |link| read_seats(member, link).await).await;
    let (mut boots, mut seats) = (BTreeMap::new(), vec![Vec::new(); partitions.len()]);
    for (member, boot, found) in
        join_all(pool.members().into_iter().map(read_member)).await.into_iter().flatten()
    {
        boots.insert(member, boot);
        found.into_iter().for_each(|(id, sighting)| seats[usize::from(id)].push(sighting));
    }
    let mut wholeness = Wholeness::default();
    partitions.iter().zip(&seats).for_each(|(&id, seats)| wholeness.add(pool, id, seats, &boots));
    wholeness
}
