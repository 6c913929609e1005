//! Which memory nodes a partition's new segments go to. A *pair* has one member in a pool of one copy.
//!
//! Two nodes that share a segment cannot be lost together, and survivors keep a pair in use for good. So a partition
//! leaves the nodes that are *near* it only when they are down, or full beyond what cleaning can mend, and then for
//! the nearest that have room.
//!
//! In a pool that spans hosts, no new write gets a pair on one host. It gets one in one zone only while no other zone
//! is up with room, even after cleaning.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::hooks;
use tenure_pool::{Health, MemberId, Members, PartitionId, PoolError, Sharing};

use super::{Claimant, Claimed, Space};
use crate::Partition;
use crate::format::reserve::Quota;

/// New segments leave a usual memory node when it is crowded and another node has this share free.
const PLENTY: f32 = 0.2;
/// More than the error of two estimates of the free share.
const ROOMIER: f32 = 0.08;
/// This many members on each side of a partition's seats are near it.
const REACH: usize = 1;
/// So is one that is this much larger than one of its seats, or the room there would go unused.
const LARGER: f32 = 1.1;
/// Writes that have waited this long for cleaning to free anything may share a zone. It is just below the time after
/// which the pool is called full.
const ZONES_FULL_AFTER: Duration = Duration::from_millis(700);

impl Partition {
    /// Where its segments go while those are healthy and have room: to its first seats, so that a worker talks to few
    /// nodes and its frames fill, unless the pool's [balance](super::balance) calls for others.
    pub(crate) fn usual_members(&self) -> Members {
        self.site.space.usual_members(self.id)
    }
}

impl Space {
    pub(super) fn copies(&self) -> usize {
        self.segments.pool.layout().copies as usize
    }

    pub(super) fn usual_members(&self, partition: PartitionId) -> Members {
        let pool = &self.segments.pool;
        let mut members = pool.seats(partition);
        if let Some(pair) = self.balanced_pair(partition, &members)
            && pair.iter().all(|&member| self.is_fit(member) && !pool.is_slow(member))
            && pool.sharing(&pair) == Sharing::Nothing
        {
            return Members::from_slice(&pair);
        }
        let &[first, second, third] = &members[..] else { return members };
        let drawbacks = |pair: &[MemberId; 2]| {
            let health = pair.map(|member| pool.health(member));
            let health = (health[0].max(health[1]), health[0].min(health[1]));
            (!self.may_pair(pair), health, pool.sharing(pair), self.has_slow(pair))
        };
        let pairs = [[first, second], [first, third], [second, third]];
        members = Members::from_slice(&pairs.into_iter().min_by_key(drawbacks).expect("there are three"));
        members.sort_by_key(|&member| pool.health(member));
        members
    }

    /// Whether new writes may have their copies on these.
    #[inline]
    pub fn may_pair(&self, members: &[MemberId]) -> bool {
        match self.segments.pool.sharing(members) {
            Sharing::Nothing => true,
            Sharing::Zone => self.may_share_a_zone(),
            Sharing::Host => false,
        }
    }

    fn may_share_a_zone(&self) -> bool {
        let pool = &self.segments.pool;
        let mut up = pool.members();
        up.retain(|&member| pool.is_active(member) && !pool.is_out_of_service(member));
        let spans_zones =
            |members: &[MemberId]| pool.least_sharing(members.iter().copied()) == Some(Sharing::Nothing);
        if !spans_zones(&up) {
            return true;
        }
        up.retain(|&member| self.has_room(member));
        self.are_zones_full.update(|are_full| are_full && !spans_zones(&up));
        self.are_zones_full.get()
    }

    /// Gives up protection against a zone's loss, if cleaning has freed nothing for writes that have `waited` long. True if
    /// that gives them more pairs to try.
    pub(super) fn allow_one_zone_after(&self, waited: Duration) -> bool {
        if waited < ZONES_FULL_AFTER || self.may_share_a_zone() {
            return false;
        }
        self.are_zones_full.set(true);
        self.may_share_a_zone()
    }

    fn has_room(&self, member: MemberId) -> bool {
        !self.room_on(member).is_short()
    }

    /// Whether repair should move copies that share a host or zone. It asks for more room than the move does, so
    /// that what had to stay together is not moved again and again.
    pub fn can_separate(&self, members: &[MemberId]) -> bool {
        let (pool, sharing) = (&self.segments.pool, self.segments.pool.sharing(members));
        let is_roomy = |&member: &MemberId| self.is_fit(member) && self.room_on(member).is_ample();
        sharing != Sharing::Nothing
            && pool
                .least_sharing(pool.members().into_iter().filter(is_roomy))
                .is_some_and(|least| least < sharing)
    }

    /// C23: where a repair that evens the pool out moves the partition's segments on `members`, if anywhere. A member that
    /// is smaller than one that they leave takes them only while it is emptier.
    pub fn evener_pair(&self, partition: PartitionId, members: &[MemberId]) -> Option<Members> {
        let pool = &self.segments.pool;
        let home =
            pool.is_evening_wanted().then(|| Members::from_slice(&pool.seats(partition)[..self.copies()]))?;
        let can_take = |taker: MemberId| {
            let free = self.sampled_free_share(taker).unwrap_or(0.0);
            let relieves = |&giver: &MemberId| {
                home.contains(&giver)
                    || LARGER * pool.segment_count(taker) as f32 >= pool.segment_count(giver) as f32
                    || free > self.free_share(giver) + ROOMIER
            };
            members.contains(&taker) || free >= PLENTY && members.iter().all(relieves)
        };
        let is_better = home.iter().any(|member| !members.contains(member))
            && pool.sharing(&home) == Sharing::Nothing
            && home.iter().all(|&member| self.is_fit(member) && can_take(member));
        is_better.then_some(home)
    }

    /// Steps round the ring, beyond the members that are near the partition.
    fn remoteness(&self, partition: PartitionId, member: MemberId) -> usize {
        let pool = &self.segments.pool;
        let steps = pool.distance(partition, member).saturating_sub(REACH);
        let is_smaller =
            |seat| LARGER * (pool.segment_count(seat) as f32) < pool.segment_count(member) as f32;
        if steps == 0 || self.copies() == 1 || pool.seats(partition).into_iter().any(is_smaller) {
            0
        } else {
            steps
        }
    }

    pub(super) fn is_near(&self, partition: PartitionId, member: MemberId) -> bool {
        self.remoteness(partition, member) == 0
    }

    /// Whether a lasting shortage would give the partition a pair with room, which it may not use until then.
    pub(super) fn has_room_afar(&self, partition: PartitionId) -> bool {
        let mut roomy = self.preferred_members(partition);
        roomy.retain(|&member| self.room_on(member).is_ample());
        roomy.iter().any(|&member| !self.is_near(partition, member)) && self.pair_among(&roomy).is_some()
    }

    pub fn least_free_share(&self, members: &[MemberId]) -> f32 {
        members.iter().map(|&member| self.free_share(member)).fold(1.0, f32::min)
    }

    /// Of those that take new segments and are not down: the sound first, and of those the nearest; then the usual
    /// while they have room, and the others, emptiest first. Those that have yet to be sampled tie, and then the newest
    /// goes first: members are added when the older ones fill.
    pub(super) fn preferred_members(&self, partition: PartitionId) -> Vec<MemberId> {
        let (pool, usual) = (&self.segments.pool, self.usual_members(partition));
        let mut members = pool.members();
        members.retain(|&member| self.is_usable(member));
        let preference =
            |member: MemberId| match (usual.iter().position(|&seat| seat == member), self.free_share(member))
            {
                (None, free) => free,
                (Some(_), _) if self.room_on(member).is_crowded => PLENTY,
                (Some(position), _) => 3.0 - position as f32,
            };
        // The bits of a float that is not negative are in its order.
        members.sort_by_cached_key(|&member| {
            let by_room = Reverse((preference(member).to_bits(), member));
            (pool.health(member), self.remoteness(partition, member), by_room)
        });
        members
    }

    /// The preferred members that are near, unless those will not do. In a flood of writes every node is short of
    /// segments now and then, and that is no reason.
    fn allowed_members(&self, partition: PartitionId) -> Vec<MemberId> {
        let mut members = self.preferred_members(partition);
        let is_near = |member: &MemberId| self.is_near(partition, *member);
        let near = Vec::from_iter(members.iter().copied().filter(is_near));
        if self.pair_among(&near).is_some() && !self.room(&[]).had_lasting_shortage {
            members = near;
        } else if !members.iter().all(is_near) {
            // Going back for each segment that a near one frees would cut the log twice.
            members
                .sort_by_key(|&member| (self.segments.pool.health(member), self.room_on(member).is_crowded));
        }
        members
    }

    /// The first of `members` that may be paired with another, and the best such partner.
    fn pair_among(&self, members: &[MemberId]) -> Option<Members> {
        let may_share_a_zone = LazyCell::new(|| self.may_share_a_zone());
        self.pair_if(members, |sharing| {
            sharing == Sharing::Nothing || sharing == Sharing::Zone && *may_share_a_zone
        })
    }

    /// Whether new writes could go to these alone, if they had room.
    pub fn has_pair_among(&self, members: impl Iterator<Item = MemberId>) -> bool {
        let active = Vec::from_iter(members.filter(|&member| self.segments.pool.is_active(member)));
        self.pair_among(&active).is_some()
    }

    fn pair_if(&self, members: &[MemberId], may_share: impl Fn(Sharing) -> bool) -> Option<Members> {
        let pool = &self.segments.pool;
        if self.copies() == 1 {
            return members.first().map(|&only| Members::from_slice(&[only]));
        }
        members.iter().enumerate().find_map(|(position, &first)| {
            let sharing = |member| pool.sharing(&[first, member]);
            let partners =
                members[position + 1..].iter().copied().filter(|&member| may_share(sharing(member)));
            let partner = partners.min_by_key(|&member| (pool.health(member), sharing(member)))?;
            Some(Members::from_slice(&[first, partner]))
        })
    }

    pub fn best_pair(&self, partition: PartitionId) -> Option<Members> {
        self.pair_among(&self.allowed_members(partition))
    }

    /// Pairs to try in turn: the best, then the best without each member that is `spent`.
    pub(super) fn next_pair(&self, members: &mut Vec<MemberId>, tried: Option<&Members>) -> Option<Members> {
        if let Some(tried) = tried {
            let is_spent = |member| self.knowledge(member).was_just_exhausted() || !self.is_fit(member);
            let spent = tried.iter().copied().max_by_key(|&member| is_spent(member));
            members.retain(|&member| Some(member) != spent);
        }
        self.pair_among(members)
    }

    pub(super) fn is_usable(&self, member: MemberId) -> bool {
        self.segments.pool.is_active(member) && !self.is_away(member)
    }

    /// One that only lags may have room that is worth a wait. One that is silent as well has none to give.
    fn is_away(&self, member: MemberId) -> bool {
        match self.segments.pool.health(member) {
            Health::Sound => false,
            Health::Lagging => self.segments.pool.is_silent(member),
            Health::Down => true,
        }
    }

    #[inline]
    pub fn is_fit(&self, member: MemberId) -> bool {
        self.segments.pool.health(member) == Health::Sound && self.segments.pool.is_active(member)
    }

    /// Whether new writes must leave `members`, or would be better on a pair that has room.
    #[inline]
    pub fn has_fitter_pair(&self, partition: PartitionId, members: &[MemberId]) -> bool {
        !self.may_pair(members)
            || self.has_healthier_pair(partition, members)
            || self.has_slow(members) && self.has_quicker_pair(partition)
    }

    #[inline]
    fn has_slow(&self, members: &[MemberId]) -> bool {
        members.iter().any(|&member| self.segments.pool.is_slow(member))
    }

    /// M5: a slow member is only not a usual one. So it still gets segments once the others are crowded, and keeps its survivors.
    fn has_quicker_pair(&self, partition: PartitionId) -> bool {
        let is_ready = |&member: &MemberId| self.is_fit(member) && self.has_room(member);
        self.best_pair(partition).is_some_and(|pair| !self.has_slow(&pair) && pair.iter().all(is_ready))
    }

    #[inline]
    fn has_healthier_pair(&self, partition: PartitionId, members: &[MemberId]) -> bool {
        if members.iter().all(|&member| self.is_fit(member)) {
            return false;
        }
        let pool = &self.segments.pool;
        let worst = |members: &[MemberId]| {
            members.iter().map(|&member| (pool.health(member), !pool.is_active(member))).max()
        };
        let mut others = self.allowed_members(partition);
        let is_away = members.iter().any(|&member| self.is_away(member));
        others.retain(|&member| is_away || !self.room_on(member).is_starved);
        self.pair_among(&others).is_some_and(|pair| worst(&pair) < worst(members))
    }

    /// Work waits for a member that lags only if it began knowing that. So a choice of pair is checked again after
    /// any wait.
    pub fn check_choice(&self, partition: PartitionId, members: &[MemberId]) -> Result<(), PoolError> {
        let pool = &self.segments.pool;
        match members.iter().find(|&&member| pool.health(member) != Health::Sound) {
            Some(&member) if self.has_healthier_pair(partition, members) => Err(pool.why_unsound(member)),
            _ => Ok(()),
        }
    }

    /// C11: where the survivors of a victim on `members` go. That is its own pair, unless a copy is missing, or
    /// on a member that departs, or a repair separates them.
    pub fn pair_for_survivors(&self, partition: PartitionId, members: &[MemberId]) -> Option<Members> {
        let pool = &self.segments.pool;
        if let evener @ Some(_) = self.evener_pair(partition, members) {
            return evener;
        }
        let must_move = members.len() < self.copies()
            || members.iter().any(|&member| {
                !pool.is_active(member) || !self.is_fit(member) && hooks::sabotaged("C11.waits")
            });
        let is_repair = pool.is_repair_wanted() && (must_move || self.can_separate(members));
        if !must_move && !is_repair {
            return self.check_choice(partition, members).ok().map(|()| members.into());
        }
        let mut preferred = self.preferred_members(partition);
        // C32: held room makes every member tight, but it is held for the repair.
        let has_room = |member| {
            let room = self.room_on(member);
            !room.is_short() || is_repair && room.is_held && !room.is_starved
        };
        let is_at_hand = |member| members.contains(&member) || self.is_near(partition, member);
        let rivals = preferred.iter().copied().filter(|&member| self.is_fit(member) && is_at_hand(member));
        let most_free = rivals.map(|member| self.free_share(member)).fold(0.0, f32::max);
        // Each copy needs a partner. If all members but one filled, the room on that one would be of no use.
        let fills_first = |member| is_repair && self.free_share(member) < PLENTY.min(most_free - ROOMIER);
        // Room comes before keeping a member, or a repair would wait for a full one while others stood empty.
        preferred.sort_by_cached_key(|&member| {
            let drawbacks = (!self.is_fit(member), !has_room(member), !is_at_hand(member));
            (drawbacks, fills_first(member), !members.contains(&member))
        });
        // Two copies side by side are better than one, and the repair separates them if cleaning makes room. But a
        // member that only lags may have room.
        let roomy = Vec::from_iter(preferred.iter().copied().filter(|&member| has_room(member)));
        let least = pool.least_sharing(roomy.iter().copied()).filter(|_| is_repair);
        least
            .and_then(|least| self.pair_if(&roomy, |sharing| sharing <= least))
            .or_else(|| self.pair_among(&preferred))
    }

    /// Up to `count` free segments on one pair, from the memory nodes that puts need not wait for: the usual ones, and
    /// those with clearly more free. If puts took the others' last segments too, every partition would soon be spread
    /// over every node, and each would eat what the others' cleaning had won.
    pub(super) async fn claim_nearby(self: &Rc<Self>, claimant: Claimant, count: usize) -> Vec<Claimed> {
        self.rebalance(claimant.partition, count);
        let (mut members, usual) =
            (self.allowed_members(claimant.partition), self.usual_members(claimant.partition));
        let is_usual_fit = usual.iter().all(|&member| self.is_fit(member)) && self.may_pair(&usual);
        let is_roomier = |member| self.free_share(member) > self.least_free_share(&usual) + ROOMIER;
        members.retain(|&member| usual.contains(&member) || is_roomier(member) || !is_usual_fit);
        self.claim_among(members, claimant, count).await
    }

    /// Up to `count` free segments on one pair.
    pub async fn claim_anywhere(self: &Rc<Self>, claimant: Claimant, count: usize) -> Vec<Claimed> {
        self.rebalance(claimant.partition, count);
        self.claim_among(self.allowed_members(claimant.partition), claimant, count).await
    }

    async fn claim_among(
        self: &Rc<Self>,
        mut members: Vec<MemberId>,
        claimant: Claimant,
        count: usize,
    ) -> Vec<Claimed> {
        let mut tried = None;
        while let Some(pair) = self.next_pair(&mut members, tried.as_ref()).filter(|_| count > 0) {
            let claimed = self.claim_on(&pair, claimant, count).await;
            if !claimed.is_empty() {
                return claimed;
            }
            tried = Some(pair);
        }
        Vec::new()
    }

    /// [`Self::claim_with_reserve`] on any pair.
    pub async fn claim_from_any_reserve(
        self: &Rc<Self>,
        claimant: Claimant,
        count: usize,
        leave: impl Fn(MemberId, usize, Quota) -> usize,
    ) -> Option<Vec<Claimed>> {
        let (preferred, mut tried) = (self.preferred_members(claimant.partition), Vec::new());
        // When all are spent, every pair in turn has the first member, whose reserve may be the one that is short.
        for mut members in (0..self.copies()).filter_map(|skipped| Some(preferred.get(skipped..)?.to_vec())) {
            let mut last = None;
            while let Some(pair) = self.next_pair(&mut members, last.as_ref()) {
                if !tried.contains(&pair) {
                    if let claimed @ Some(_) = self.claim_with_reserve(&pair, claimant, count, &leave).await {
                        return claimed;
                    }
                    tried.push(pair.clone());
                }
                last = Some(pair);
            }
        }
        None
    }

    /// Why no pair can be written to, if none can.
    pub(super) fn lack_of_pair(&self, partition: PartitionId) -> Option<crate::Error> {
        let pool = &self.segments.pool;
        let failures = || pool.members().into_iter().filter_map(|member| pool.failure(member));
        let failure = || failures().min_by_key(PoolError::is_permanent);
        self.best_pair(partition).is_none().then(failure)?.map(Into::into)
    }
}
