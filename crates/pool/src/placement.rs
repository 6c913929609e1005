//! Where each partition's seats belong. It follows from the directory alone, so every node computes the same.
//!
//! They start from a [`ring`] of members, and go through the [`history`] of changes since.

mod history;
mod ring;

use std::collections::BTreeMap;

pub(crate) use self::history::History;
use self::ring::Ring;
use crate::domains::Domains;
use crate::records::Entry;
use crate::{Layout, MemberId, Members, PartitionId, Pool};

type Directory = BTreeMap<MemberId, Entry>;

pub(crate) struct Placement {
    /// By partition.
    pub seats: Vec<Members>,
    /// By partition, whether a seat is away from its place in the ring, to be on another host or in another zone.
    is_separated: Vec<bool>,
    ring: Ring,
    has_been_dealt: bool,
    pub domains: Domains,
}

impl Placement {
    /// The directory has an entry for each founder of the ring.
    pub fn new(layout: &Layout, directory: &Directory) -> Placement {
        let (ring, seats) = History(directory).replay(layout);
        Placement::separating(layout, directory, ring, seats)
    }

    /// As it would be after three more deals.
    pub fn evened(layout: &Layout, directory: &Directory) -> Placement {
        let ring = History(directory).ring_of(layout, History(directory).deals() + 1);
        let seats = (0..layout.partitions).map(|partition| ring.seats(partition).clone()).collect();
        Placement::separating(layout, directory, ring, seats)
    }

    fn separating(layout: &Layout, directory: &Directory, ring: Ring, mut seats: Vec<Members>) -> Placement {
        let domains = Domains::new(layout, directory);
        let separate = |(seats, partition)| domains.separate(seats, ring.piece_of(partition));
        let is_separated = seats.iter_mut().zip(0..).map(separate).collect();
        Placement { seats, is_separated, ring, has_been_dealt: History(directory).deals() > 0, domains }
    }

    /// Whether every partition has all its seats but one in both.
    pub fn is_one_move_from(&self, other: &Placement) -> bool {
        let is_near = |(own, others): (&Members, &Members)| {
            own.iter().filter(|seat| !others.contains(seat)).count() <= 1
        };
        self.seats.iter().zip(&other.seats).all(is_near)
    }

    /// Steps round the ring from the partition's three places there. Zero for its seats, and for a member that was
    /// added since, which has no place.
    pub fn distance(&self, partition: PartitionId, member: MemberId) -> usize {
        let is_seat = self.seats[usize::from(partition)].contains(&member);
        if is_seat { 0 } else { self.ring.distance(partition.into(), member) }
    }
}

impl Pool {
    /// Whether the partition's seats can be on any member, for all that this worker knows. That is so if they are kept apart
    /// by members that were added or moved, since each such change may want one elsewhere, and if it may have missed deals.
    pub fn has_roaming_seats(&self, partition: PartitionId) -> bool {
        self.has_been_dealt() || self.placement().is_separated[usize::from(partition)]
    }

    pub fn has_been_dealt(&self) -> bool {
        self.placement().has_been_dealt
    }
}

/// How many of `seats` would fail together with `member`.
fn sharing(directory: &Directory, seats: &[MemberId], member: MemberId) -> usize {
    seats.iter().filter(|seat| directory[seat].domain == directory[&member].domain).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Departure;

    fn seats(layout: &Layout, directory: &Directory) -> Vec<Members> {
        History(directory).replay(layout).1
    }

    fn pool(domains: &[u32]) -> (Layout, Directory) {
        let entry = |&domain: &u32| Entry { domain, ..Entry::example() };
        let layout = Layout { partitions: 1024, copies: 2, ring: domains.len() as u32, ..Layout::example() };
        (layout, (0..).map(MemberId).zip(domains.iter().map(entry)).collect())
    }

    fn counts(seats: &[Members], positions: usize) -> Vec<usize> {
        let mut counts = BTreeMap::<_, usize>::new();
        seats
            .iter()
            .flat_map(|seats| &seats[..positions])
            .for_each(|&seat| *counts.entry(seat).or_default() += 1);
        counts.into_values().collect()
    }

    #[test]
    fn seats_are_in_different_domains_and_shared_evenly() {
        let (layout, directory) = pool(&[7, 7, 8, 8, 9, 9]);
        let seats = seats(&layout, &directory);
        for seats in &seats {
            assert!(seats.iter().all(|&seat| sharing(&directory, seats, seat) == 1), "{seats:?}");
        }
        assert!(counts(&seats, 2).iter().all(|count| count.abs_diff(2 * 1024 / 6) <= 2));
    }

    #[test]
    fn distance_goes_round_the_ring_of_alternating_domains() {
        let (layout, mut directory) = pool(&[1, 1, 1, 2, 2, 2, 3, 3, 3]);
        directory.insert(MemberId(9), directory[&MemberId(0)].clone());
        let placement = Placement::new(&layout, &directory);
        let distances = [0, 3, 6, 1, 4, 7, 2, 5, 8, 9].map(|member| placement.distance(0, MemberId(member)));
        assert_eq!(distances, [0, 0, 0, 1, 2, 3, 3, 2, 1, 0]);
    }

    #[test]
    fn of_112_members_few_pairs_share_a_partition() {
        let (layout, directory) = pool(&Vec::from_iter(0..112));
        let placement = Placement::new(&layout, &directory);
        let pairs_within = |distance| {
            let mut pairs = std::collections::BTreeSet::new();
            for partition in 0..layout.partitions as PartitionId {
                let near = || directory.keys().filter(|&&id| placement.distance(partition, id) <= distance);
                near().for_each(|one| {
                    pairs.extend(near().filter(|other| one < *other).map(|other| (one, other)))
                });
            }
            pairs.len()
        };
        assert_eq!([0, 1].map(pairs_within), [2 * 112, 4 * 112]);
    }

    #[test]
    fn one_domain_still_gives_three_members() {
        let (layout, directory) = pool(&[1, 1, 1]);
        assert_eq!(counts(&seats(&layout, &directory), 3), [1024; 3]);
    }

    #[test]
    fn a_departure_moves_only_its_own_seats_and_a_later_member_moves_none() {
        let (layout, mut directory) = pool(&[1, 2, 3, 4, 5]);
        let before = seats(&layout, &directory);
        directory.get_mut(&MemberId(1)).unwrap().departure = Some(Departure { order: 1, members: 5 });
        let after = seats(&layout, &directory);
        for (before, after) in before.iter().zip(&after) {
            assert!(after.len() == 3 && !after.contains(&MemberId(1)));
            assert!(before.iter().all(|seat| *seat == MemberId(1) || after.contains(seat)));
        }
        directory.insert(MemberId(5), directory[&MemberId(0)].clone());
        assert_eq!(seats(&layout, &directory), after);
    }
}
