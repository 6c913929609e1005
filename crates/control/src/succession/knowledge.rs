//! What the rest of a worker may ask of its watch.

use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::{MemberId, Members, PartitionId};

use super::Watch;
use super::case::Finding;
use super::order::HEIRS;
use crate::worker::CellId;

impl Watch {
    /// Whether too many of the seats are known not to answer. A partition that is not in view needs a doubt first.
    pub fn is_out_of_reach(&self, seats: &Members, now: Instant) -> bool {
        let silent = self.heard_beats.count(seats.iter().copied(), |post| post.is_out_of_reach(now));
        seats.len() - silent < self.seating.majority
    }

    pub fn members_out_of_reach(&self, now: Instant) -> impl Iterator<Item = MemberId> {
        self.heard_beats
            .posts
            .iter()
            .filter(move |(_, post)| post.is_out_of_reach(now))
            .map(|(&member, _)| member)
    }

    /// Whether the planned owner of the partition is overdue, for the first heir at least.
    pub fn is_overdue(&self, at: PartitionId, now: Instant) -> bool {
        let Some(cell) = self.plan.plan.placement(at).owner else { return false };
        let seats = self.seating.around(at).1.iter();
        seats.filter_map(|&member| self.heard_beats.overdue(member, cell, at..at + 1, now)).count()
            >= self.seating.majority
    }

    /// How many of this worker's takeovers of the partition have failed in a row.
    pub fn failures(&self, at: PartitionId) -> u32 {
        self.cases.get(&at).map_or(0, |case| case.failures)
    }

    /// False once the worker has taken back its mark on the partition.
    pub fn still_fails(&self, cell: CellId, at: PartitionId) -> bool {
        self.heard_beats.count(self.seating.around(at).1.iter().copied(), |post| post.is_content(cell, at))
            < self.seating.majority
    }

    /// Whether the worker is watched, and silent wherever it is.
    pub fn is_silent(&self, cell: CellId, now: Instant) -> bool {
        self.members().any(|member| self.heard_beats.overdue(member, cell, 0..0, now).is_some())
            && self
                .heard_beats
                .posts
                .values()
                .all(|post| !post.takes_beats(now) || post.beating(cell).is_none())
    }

    pub fn findings(&self) -> impl Iterator<Item = (PartitionId, Finding)> {
        self.cases.iter().map(|(&at, case)| (at, case.finding)).filter(|it| it.1 != Finding::default())
    }

    /// The partitions that this worker must mark, besides those that it holds and cannot serve.
    pub fn marks(&self) -> impl Iterator<Item = PartitionId> {
        self.cases.iter().filter(|(_, case)| case.is_marked).map(|(&at, _)| at)
    }

    /// `(member, cell, generation)` for each ward that beats.
    pub fn beating(&self, now: Instant) -> impl Iterator<Item = (MemberId, CellId, u64)> {
        let posts = self.heard_beats.posts.iter().filter(move |(_, post)| post.takes_beats(now));
        posts.flat_map(|(&member, post)| {
            post.wards().filter_map(move |cell| Some((member, cell, post.beating(cell)?)))
        })
    }

    /// The owners for which this worker is among the first heirs.
    pub fn nearest_owners(&self) -> impl Iterator<Item = CellId> {
        self.watched_ranges
            .iter()
            .take_while(|watched_range| watched_range.distance < HEIRS)
            .filter_map(|watched_range| watched_range.owner)
    }

    /// The worst of this worker's own beats, except on one member if the seats can do without one.
    pub fn lateness(&self, now: Instant) -> Duration {
        let mut all = Vec::from_iter(self.heard_beats.posts.values().map(|post| post.lateness.at(now)));
        all.sort_unstable();
        all.into_iter().nth_back(self.seating.majority - 1).unwrap_or_default()
    }
}
