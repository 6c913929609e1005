//! Members in a ring, ordered so that neighbours are in different failure domains.
//!
//! Each is the first seat of one run of partitions, whose other seats follow it in the ring. Workers own runs too, so each
//! talks to few members and its frames fill; and a member shares partitions only with those near it, so two losses at once
//! seldom share one.

use super::{Directory, sharing};
use crate::by_member::ByMember;
use crate::{Layout, MemberId, Members};

/// A departed member's run of seats is given out in this many pieces.
const PIECES: u32 = 8;

pub(super) struct Ring {
    partitions: u32,
    /// In the ring's order.
    places: ByMember<usize>,
    /// The seats of each run.
    runs: Vec<Members>,
}

impl Ring {
    /// The runs go to `members` in their order.
    pub fn new(layout: &Layout, directory: &Directory, members: Vec<MemberId>) -> Ring {
        let mut ring = members.clone();
        ring.sort_by_cached_key(|member| {
            let peers = || members.iter().filter(|other| directory[other].domain == directory[member].domain);
            (peers().position(|peer| peer == member), peers().next())
        });
        let seats_from = |&first: &MemberId| {
            let mut seats = Members::from_slice(&[first]);
            while seats.len() < layout.seats() {
                let onward = ring.iter().cycle().skip_while(|&&member| member != first).take(ring.len());
                let vacant = onward.copied().filter(|member| !seats.contains(member));
                let next = vacant.min_by_key(|&member| sharing(directory, &seats, member));
                seats.push(next.expect("a ring has a member for each seat"));
            }
            seats
        };
        let runs = members.iter().map(seats_from).collect();
        Ring { partitions: layout.partitions, runs, places: ring.into_iter().zip(0..).collect() }
    }

    pub fn piece_of(&self, partition: u32) -> u32 {
        partition * self.runs.len() as u32 * PIECES / self.partitions
    }

    pub fn seats(&self, partition: u32) -> &Members {
        &self.runs[(self.piece_of(partition) / PIECES) as usize]
    }

    /// Steps from the partition's three places. Zero for a member that has no place.
    pub fn distance(&self, partition: u32, member: MemberId) -> usize {
        let place = |member| self.places.get(&member).copied();
        let Some((place, first)) = place(member).zip(place(self.seats(partition)[0])) else { return 0 };
        let steps = place.abs_diff((first + 1) % self.runs.len());
        steps.min(self.runs.len() - steps).saturating_sub(1)
    }
}
