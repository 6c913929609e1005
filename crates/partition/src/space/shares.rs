//! How new segments are shared among the memory nodes of a pool of two copies. This is arithmetic only.
//!
//! Each node is due a share of the copies by its size, and by how much of it is free if that is clearly unusual.
//! A node whose seats bring it more than that gives the surplus to those that get less. In an even pool none does.

use std::collections::BTreeMap;

use tenure_pool::{MemberId, Members};

/// The square root of a sampled free share errs by about 0.02, whatever the share. Less than this is put down to chance.
const NOISE: f32 = 0.08;
/// A node that is emptier than the pool takes at most this many times its share by size, so that it is no bottleneck.
const MOST_BOOST: f32 = 2.0;
/// The last node with room has no partner. So one that has this much of all free space is in every pair.
const DOMINANT: f32 = 0.45;
/// A surplus of less than this is not worth leaving the seats for.
const LEAST_SURPLUS: f32 = 0.05;

pub(super) struct Vacancy {
    pub member: MemberId,
    pub segments: u32,
    /// `None` until it has been sampled.
    pub free_share: Option<f32>,
}

/// What each member is due.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Dues {
    /// The share of all pairs that it should be in.
    shares: BTreeMap<MemberId, f32>,
    dominant: Option<MemberId>,
    /// Whether size alone does not explain them.
    pub is_uneven: bool,
}

impl Dues {
    pub fn new(rooms: &[Vacancy]) -> Dues {
        let sampled = || rooms.iter().filter_map(|room| Some((room.segments as f32, room.free_share?)));
        let (size, free) =
            sampled().fold((0.0, 0.0), |sum, (size, share)| (sum.0 + size, sum.1 + size * share));
        let mean = if free > 0.0 { free / size } else { 1.0 };
        let boost = |room: &Vacancy| {
            let deviation =
                room.free_share.filter(|_| free > 0.0).map_or(0.0, |own| own.sqrt() - mean.sqrt());
            (1.0 + (deviation - deviation.clamp(-NOISE, NOISE)) / mean.sqrt()).powi(2).min(MOST_BOOST)
        };
        let free_segments = |room: &Vacancy| room.segments as f32 * room.free_share.unwrap_or(mean);
        let all_free: f32 = rooms.iter().map(free_segments).sum();
        let roomiest =
            rooms.iter().max_by(|left, right| free_segments(left).total_cmp(&free_segments(right)));
        let dominant =
            roomiest.filter(|room| free_segments(room) > DOMINANT * all_free).map(|room| room.member);

        let weight = |room: &Vacancy| room.segments as f32 * boost(room);
        let others = || rooms.iter().filter(|room| Some(room.member) != dominant);
        let (copies, total) = (if dominant.is_some() { 1.0 } else { 2.0 }, others().map(weight).sum::<f32>());
        let shares = others().map(|room| (room.member, (copies * weight(room) / total).min(1.0)));
        Dues {
            shares: shares.chain(dominant.map(|member| (member, 1.0))).collect(),
            dominant,
            is_uneven: rooms.iter().any(|room| boost(room) != 1.0),
        }
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.shares.keys().copied()
    }
}

/// Which pairs differ from their seats, for the dues to be met.
#[derive(Default)]
pub(super) struct Shares {
    pub dues: Dues,
    /// The part of its seats' pairs that a member gives up.
    surplus: BTreeMap<MemberId, f32>,
    /// The share of all pairs that a member lacks.
    deficit: Vec<(MemberId, f32)>,
}

impl Shares {
    /// `seated` has each partition's first two seats.
    pub fn new(dues: Dues, seated: &[Members]) -> Shares {
        let mut counts = BTreeMap::<_, f32>::new();
        seated.iter().flatten().for_each(|&member| *counts.entry(member).or_default() += 1.0);
        let (mut surplus, mut deficit) = (BTreeMap::new(), Vec::new());
        for (&member, &due) in &dues.shares {
            let (has, due) = (counts.get(&member).copied().unwrap_or(0.0), due * seated.len() as f32);
            // Partitions do not divide evenly among seats, and there is no pair to move for less than one.
            let slack = if dues.is_uneven || dues.dominant.is_some() { 0.0 } else { 1.0 };
            if has - due > (LEAST_SURPLUS * has).max(slack) {
                surplus.insert(member, 1.0 - due / has);
            } else if due > has {
                deficit.push((member, due - has));
            }
        }
        Shares { dues, surplus, deficit }
    }

    #[inline]
    pub fn keeps_all_seats(&self) -> bool {
        self.surplus.is_empty() && self.dues.dominant.is_none()
    }

    /// The pair in place of `seats`. `draw` decides which seats are given up, and `place` who gets them; both are in
    /// 0..1. A surplus goes only to a node that `is_near`. No copy moves to one that would `fail_together` with its
    /// partner, unless the seats would too.
    pub fn pair(
        &self,
        seats: [MemberId; 2],
        (draw, place): (f32, f32),
        is_near: impl Fn(MemberId) -> bool,
        fail_together: impl Fn(MemberId, MemberId) -> bool,
    ) -> [MemberId; 2] {
        let suits = |member: MemberId, partner: MemberId| {
            member != partner && (!fail_together(member, partner) || fail_together(seats[0], seats[1]))
        };
        let surplus = seats.map(|seat| self.surplus.get(&seat).copied().unwrap_or(0.0));
        let (mut pair, mut leaves) = (seats, [draw < surplus[0], 1.0 - draw <= surplus[1]]);
        if let Some(dominant) = self.dues.dominant.filter(|dominant| !seats.contains(dominant)) {
            let drawn = usize::from(draw * (surplus[0] + surplus[1]) >= surplus[0]);
            let position = if suits(dominant, seats[1 - drawn]) { drawn } else { 1 - drawn };
            (pair[position], leaves[position]) = (dominant, false);
        }
        for position in (0..2).filter(|&position| leaves[position]) {
            let is_candidate =
                |member| !seats.contains(&member) && is_near(member) && suits(member, pair[1 - position]);
            let candidates = || self.deficit.iter().filter(|(member, _)| is_candidate(*member));
            let total: f32 = candidates().map(|(_, deficit)| deficit).sum();
            let mut rest = total * (place + position as f32 / 2.0).fract();
            let reaches = |(_, deficit): &&(MemberId, f32)| {
                rest -= deficit;
                rest <= 0.0
            };
            pair[position] = candidates().find(reaches).map_or(pair[position], |&(member, _)| member);
        }
        pair
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARTITIONS: usize = 64;

    /// The first `ring` members have the seats. Each has a size, and a free share.
    fn pairs(ring: usize, members: &[(u32, f32)], zone: impl Fn(MemberId) -> u16) -> Vec<[[MemberId; 2]; 2]> {
        let room =
            |(&(segments, free), id)| Vacancy { member: MemberId(id), segments, free_share: Some(free) };
        let dues = Dues::new(&Vec::from_iter(members.iter().zip(0..).map(room)));
        let seats =
            |partition: usize| [0, 1].map(|n| MemberId(((partition * ring / PARTITIONS + n) % ring) as u16));
        let shares =
            Shares::new(dues, &Vec::from_iter((0..PARTITIONS).map(|n| Members::from_slice(&seats(n)))));
        let pair = |n: usize| {
            let draws = ((n as f32 * 0.618).fract(), n as f32 / PARTITIONS as f32);
            [seats(n), shares.pair(seats(n), draws, |_| true, |one, other| zone(one) == zone(other))]
        };
        (0..PARTITIONS).map(pair).collect()
    }

    #[test]
    fn an_even_pool_keeps_its_seats_despite_errors_of_sampling() {
        for free in [[0.55, 0.45, 0.5, 0.52, 0.48], [0.09, 0.05, 0.07, 0.06, 0.08], [0.0; 5]] {
            for ring in [3, 5] {
                let pairs = pairs(ring, &free.map(|free| (1000, free))[..ring], |member| member.0);
                assert!(pairs.iter().all(|[seats, pair]| seats == pair), "{free:?}");
            }
        }
    }

    #[test]
    fn an_added_member_gets_its_share_of_first_and_second_copies() {
        let pairs = pairs(4, &[(1000, 0.9); 5], |member| member.0);
        for position in 0..2 {
            let count = pairs.iter().filter(|[_, pair]| pair[position] == MemberId(4)).count();
            assert!(count.abs_diff(PARTITIONS / 5) <= 2, "{count}");
        }
    }

    #[test]
    fn an_empty_member_among_many_full_ones_is_not_flooded() {
        let members = Vec::from_iter((0..17).map(|id| (1000, if id < 16 { 0.1 } else { 1.0 })));
        let pairs = pairs(16, &members, |member| member.0);
        let count = pairs.iter().filter(|[_, pair]| pair.contains(&MemberId(16))).count();
        assert!((2 * PARTITIONS / 17..=5 * PARTITIONS / 17).contains(&count), "{count}");
    }

    #[test]
    fn copies_stay_in_different_zones() {
        for added in [(1000, 1.0), (9000, 1.0)] {
            let pairs = pairs(3, &[(1000, 0.9), (1000, 0.9), (1000, 0.9), added], |member| member.0 % 3);
            assert!(pairs.iter().all(|[_, [first, second]]| first.0 % 3 != second.0 % 3));
            assert!(pairs.iter().any(|[_, pair]| pair.contains(&MemberId(3))));
        }
    }
}
