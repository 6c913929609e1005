//! C23: the seats that follow from the directory's history of departures and deals.
//!
//! A departure gives the member's seats to others. A **deal** moves one seat of each partition towards where a ring of the
//! present members has it. So no change moves two seats of a partition, and three deals in a row reach that ring from
//! anywhere. All that came before them no longer counts, and the numbers of those who had departed can be used again.

use std::collections::BTreeSet;

use super::ring::Ring;
use super::{Directory, sharing};
use crate::records::{Departure, Entry, Stage};
use crate::{Layout, MemberId, Members};

/// One for each seat.
const DEALS_TO_A_RING: u16 = 3;

#[derive(Clone, Copy)]
pub(crate) struct History<'a>(pub &'a Directory);

impl History<'_> {
    /// So far.
    pub fn deals(self) -> u16 {
        self.0.values().map(|entry| entry.deals).max().unwrap_or(0)
    }

    /// The order of the latest, even if its entry has been used again.
    pub fn departures(self) -> u16 {
        let latest = |entry: &Entry| entry.departure.map_or(entry.arrival.departures, |it| it.order);
        self.0.values().map(latest).max().unwrap_or(0)
    }

    /// The last deal that completed a ring. Zero stands for the founders'.
    fn last_ring(self) -> u16 {
        let members = self.0.values().filter(|entry| entry.stage != Stage::Joining);
        let changes = members
            .flat_map(|entry| entry.departure.map(|_| entry.deals).into_iter().chain([entry.arrival.deals]));
        let changes = BTreeSet::from_iter(changes);
        let is_undisturbed = |&last: &u16| changes.range(last + 1 - DEALS_TO_A_RING..last).next().is_none();
        (DEALS_TO_A_RING..=self.deals()).rfind(is_undisturbed).unwrap_or(0)
    }

    /// Whether seats are on their way to a new ring.
    pub fn is_dealing(self) -> bool {
        self.last_ring() < self.deals()
    }

    /// Those that are lost, and on whose entries no seat's place depends.
    pub fn forgotten(self) -> Vec<MemberId> {
        let ring = self.last_ring();
        let is_forgotten = |entry: &Entry| entry.stage == Stage::Lost && entry.deals < ring;
        self.0.iter().filter(|(_, entry)| is_forgotten(entry)).map(|(&id, _)| id).collect()
    }

    /// That which this deal leads to, whether it has been made or is the next.
    pub(super) fn ring_of(self, layout: &Layout, deal: u16) -> Ring {
        let stands_in_it = |id: MemberId, entry: &Entry| match deal {
            0 => u32::from(id.0) < layout.ring,
            _ => {
                entry.stage != Stage::Joining
                    && entry.arrival.deals < deal
                    && (entry.departure.is_none() || entry.deals >= deal)
            }
        };
        let members =
            Vec::from_iter(self.0.iter().filter(|(id, entry)| stands_in_it(**id, entry)).map(|(&id, _)| id));
        // A worker may know of a deal before it knows all who were members by then.
        if members.len() < layout.seats() && deal > 0 {
            return self.ring_of(layout, 0);
        }
        Ring::new(layout, self.0, members)
    }

    /// The last ring that was completed, and the present seats by partition.
    pub(super) fn replay(self, layout: &Layout) -> (Ring, Vec<Members>) {
        let (first, ring) = (self.last_ring(), self.ring_of(layout, self.last_ring()));
        let mut all_seats =
            Vec::from_iter((0..layout.partitions).map(|partition| ring.seats(partition).clone()));
        for deal in first..=self.deals() {
            if deal > first {
                let next = self.ring_of(layout, deal);
                all_seats
                    .iter_mut()
                    .zip(0..)
                    .for_each(|(seats, partition)| approach(self.0, seats, next.seats(partition)));
            }
            let since = self.0.iter().filter(|(_, entry)| entry.deals == deal);
            for (departure, departed) in
                BTreeSet::from_iter(since.filter_map(|(&id, entry)| Some((entry.departure?, id))))
            {
                for (seats, partition) in
                    all_seats.iter_mut().zip(0..).filter(|(seats, _)| seats.contains(&departed))
                {
                    seats.retain(|seat| *seat != departed);
                    seats.push(
                        self.substitute(seats, departure, ring.piece_of(partition)).unwrap_or(departed),
                    );
                }
            }
        }
        (ring, all_seats)
    }

    fn substitute(self, others: &[MemberId], departure: Departure, piece: u32) -> Option<MemberId> {
        let directory = self.0;
        let has_stayed = |entry: &Entry| {
            entry.stage != Stage::Joining && entry.departure.is_none_or(|other| other > departure)
        };
        let eligible = directory.iter().filter(|(id, entry)| has_stayed(entry) && !others.contains(id));
        let had_arrived =
            |id: &MemberId| id.0 < departure.members && directory[id].arrival.departures < departure.order;
        let (mut candidates, later): (Vec<_>, Vec<_>) = eligible.map(|(&id, _)| id).partition(had_arrived);
        if candidates.is_empty() {
            // The seat was vacant until a member was added.
            return later.into_iter().min_by_key(|later| directory[later].arrival.departures);
        }
        let least = candidates.iter().map(|&member| sharing(directory, others, member)).min()?;
        candidates.retain(|&member| sharing(directory, others, member) == least);
        Some(candidates[piece as usize % candidates.len()])
    }
}

/// Makes the one exchange that leaves the seats furthest apart.
fn approach(directory: &Directory, seats: &mut Members, wanted: &Members) {
    let going = (0..seats.len()).filter(|&position| !wanted.contains(&seats[position]));
    let coming = || wanted.iter().copied().filter(|member| !seats.contains(member));
    let shared = |&(position, coming): &(usize, MemberId)| {
        sharing(directory, seats, coming) - sharing(directory, &[seats[position]], coming)
    };
    if let Some((position, coming)) = going.flat_map(|at| coming().map(move |it| (at, it))).min_by_key(shared)
    {
        seats[position] = coming;
    }
    if seats.iter().all(|seat| wanted.contains(seat)) {
        seats.clone_from(wanted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::Placement;
    use crate::records::{Arrival, checksum};

    /// Members come, go and are dealt to at random. Each zone keeps one at least.
    #[test]
    fn no_change_moves_two_seats_of_a_partition_and_a_few_numbers_serve_for_ever() {
        let layout = Layout { partitions: 64, copies: 2, ring: 6, ..Layout::example() };
        let member = |zone: u64, host: u64| Entry {
            domain: zone as u32,
            address: format!("h{host}:1"),
            has_plain_zone: true,
            ..Entry::example()
        };
        let mut directory = Directory::from_iter((0..6).map(|id| (MemberId(id as u16), member(id % 3, id))));
        let (mut added, mut deals_in_a_row) = (0, 0);
        for turn in 10..3000u64 {
            let draw = |salt: u64, below: usize| {
                (checksum(&(turn * 4 + salt).to_le_bytes()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32)
                    as usize
                    % below
            };
            let (history, before) = (History(&directory), Placement::new(&layout, &directory).seats);
            let (deals, departures) = (history.deals(), history.departures());
            let active =
                Vec::from_iter(directory.keys().copied().filter(|id| directory[id].stage == Stage::Active));
            let chosen = active[draw(0, active.len())];
            deals_in_a_row += 1;
            match draw(1, 5) {
                0 if active.len() < 12 => {
                    let id = history.forgotten().first().copied().unwrap_or(MemberId(directory.len() as u16));
                    let entry = Entry {
                        deals,
                        arrival: Arrival { deals, departures },
                        ..member(draw(2, 3) as u64, turn)
                    };
                    for stage in [Stage::Joining, Stage::Active] {
                        directory.insert(id, Entry { stage, ..entry.clone() });
                        assert_eq!(Placement::new(&layout, &directory).seats, before);
                    }
                    (added, deals_in_a_row) = (added + 1, 0);
                }
                1 if sharing(&directory, &active, chosen) > 1 => {
                    let departure =
                        Some(Departure { order: departures + 1, members: directory.len() as u16 });
                    directory.insert(
                        chosen,
                        Entry { stage: Stage::Lost, departure, deals, ..directory[&chosen].clone() },
                    );
                    deals_in_a_row = 0;
                }
                _ => directory.get_mut(&chosen).unwrap().deals = deals + 1,
            }
            let after = Placement::new(&layout, &directory).seats;
            let ring = History(&directory).ring_of(&layout, deals + 1);
            for ((before, after), partition) in before.iter().zip(&after).zip(0..) {
                assert!(
                    after.iter().filter(|seat| before.contains(seat)).count() >= 2,
                    "{before:?} became {after:?}"
                );
                let is_sound = |&seat: &MemberId| {
                    directory[&seat].stage == Stage::Active && sharing(&directory, after, seat) == 1
                };
                assert!(after.iter().all(is_sound), "{after:?}");
                assert!(deals_in_a_row < DEALS_TO_A_RING || after == ring.seats(partition));
            }
        }
        assert!(added > 256 && directory.len() < 40, "{added} took {} numbers", directory.len());
    }
}
