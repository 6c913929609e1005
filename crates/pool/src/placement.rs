//! Where each partition's seats belong. It follows from the directory alone, so every node computes the same.
//!
//! The first members stand in a ring, ordered so that neighbours are in different failure domains. Each is the
//! first seat of one run of partitions, whose other seats follow it in the ring. Workers own runs too, so each
//! talks to few members and its frames fill; and a member shares partitions only with those near it, so two
//! losses at once seldom share one. When a member departs, its seats are dealt out to the others.

use std::collections::BTreeMap;

use crate::domains::Domains;
use crate::records::{Departure, Entry, Stage};
use crate::{Layout, MemberId, Members, PartitionId, Pool};

/// A departed member's run of seats is dealt out in this many pieces.
const PIECES: u32 = 8;

type Directory = BTreeMap<MemberId, Entry>;

pub(crate) struct Placement {
    /// By partition.
    pub seats: Vec<Members>,
    /// By partition, whether a seat is away from its place in the ring, to be on another host or in another zone.
    is_separated: Vec<bool>,
    /// By member of the ring, its place there.
    places: Vec<usize>,
    pub domains: Domains,
}

impl Placement {
    /// The directory has an entry for each member of the ring.
    pub fn new(layout: &Layout, directory: &Directory) -> Placement {
        let mut places = vec![0; layout.ring as usize];
        for (place, member) in ring(layout, directory).into_iter().enumerate() {
            places[usize::from(member.0)] = place;
        }
        let (domains, mut seats) = (Domains::new(layout, directory), seats(layout, directory));
        let separate = |(seats, partition)| domains.separate(seats, piece_of(layout, partition));
        let is_separated = seats.iter_mut().zip(0..).map(separate).collect();
        Placement { seats, is_separated, places, domains }
    }

    /// Steps round the ring from the partition's three places there. Zero for its seats, and for a member that was
    /// added, which has no place.
    pub fn distance(&self, partition: PartitionId, member: MemberId) -> usize {
        let (partition, length) = (usize::from(partition), self.places.len());
        let place = self.places.get(usize::from(member.0));
        let Some(place) = place.filter(|_| !self.seats[partition].contains(&member)) else { return 0 };
        let middle = (self.places[partition * length / self.seats.len()] + 1) % length;
        let steps = place.abs_diff(middle);
        steps.min(length - steps).saturating_sub(1)
    }
}

impl Pool {
    /// Whether the partition's seats are kept apart by members that were added or moved. Each such change may then want
    /// one elsewhere, so that until an owner has followed them, they can be on any member.
    pub fn has_roaming_seats(&self, partition: PartitionId) -> bool {
        self.placement().is_separated[usize::from(partition)]
    }
}

fn piece_of(layout: &Layout, partition: u32) -> u32 {
    partition * layout.ring * PIECES / layout.partitions
}

/// By partition.
fn seats(layout: &Layout, directory: &Directory) -> Vec<Members> {
    let by_first_seat = ring_seats(layout, directory);
    let mut departures: Vec<_> =
        directory.iter().filter_map(|(&member, entry)| Some((entry.departure?, member))).collect();
    departures.sort_unstable();
    let seats_of = |partition: u32| {
        let piece = piece_of(layout, partition);
        let mut seats = by_first_seat[(piece / PIECES) as usize].clone();
        for &(departure, departed) in &departures {
            if let Some(position) = seats.iter().position(|&seat| seat == departed) {
                seats.remove(position);
                seats.push(substitute(directory, &seats, departure, piece).unwrap_or(departed));
            }
        }
        seats
    };
    (0..layout.partitions).map(seats_of).collect()
}

fn ring(layout: &Layout, directory: &Directory) -> Vec<MemberId> {
    let members = || (0..layout.ring as u16).map(MemberId);
    let domain = |member| directory[&member].domain;
    let mut ring: Vec<_> = members().collect();
    ring.sort_by_cached_key(|&member| {
        let peers = || members().filter(|&other| domain(other) == domain(member));
        (peers().position(|peer| peer == member), peers().next())
    });
    ring
}

fn ring_seats(layout: &Layout, directory: &Directory) -> Vec<Members> {
    let ring = ring(layout, directory);
    let seats_from = |first: MemberId| {
        let mut seats = Members::from_slice(&[first]);
        while seats.len() < layout.seats() {
            let onward = ring.iter().cycle().skip_while(|&&member| member != first).take(ring.len());
            let vacant = onward.copied().filter(|member| !seats.contains(member));
            let next = vacant.min_by_key(|&member| sharing(directory, &seats, member));
            seats.push(next.expect("a ring has a member for each seat"));
        }
        seats
    };
    (0..layout.ring as u16).map(MemberId).map(seats_from).collect()
}

fn substitute(
    directory: &Directory,
    others: &[MemberId],
    departure: Departure,
    piece: u32,
) -> Option<MemberId> {
    let has_stayed = |entry: &Entry| entry.departure.is_none_or(|other| other > departure);
    let eligible = directory.iter().filter(|(id, entry)| has_stayed(entry) && !others.contains(id));
    let (mut candidates, later): (Vec<_>, Vec<_>) =
        eligible.map(|(&id, _)| id).partition(|id| id.0 < departure.members);
    if candidates.is_empty() {
        // The seat was vacant until a member was added.
        return later.into_iter().find(|later| directory[later].stage != Stage::Joining);
    }
    let least = candidates.iter().map(|&member| sharing(directory, others, member)).min()?;
    candidates.retain(|&member| sharing(directory, others, member) == least);
    Some(candidates[piece as usize % candidates.len()])
}

/// How many of `seats` would fail together with `member`.
fn sharing(directory: &Directory, seats: &[MemberId], member: MemberId) -> usize {
    seats.iter().filter(|seat| directory[seat].domain == directory[&member].domain).count()
}

#[cfg(test)]
mod tests {
    use super::*;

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
