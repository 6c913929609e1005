//! One partition whose owner is in doubt, and what its seats say.

use std::cmp::Reverse;
use std::time::Duration;

use tenure_host::Instant;
use tenure_partition::SeatState;
use tenure_pool::{MemberId, Members};

use super::timing::{BEAT, LONGEST, OUT_OF_REACH};
use crate::plan::Placement;
use crate::worker::CellId;

#[derive(Clone, Copy)]
pub struct Reading {
    pub asked_at: Instant,
    /// `None` if the seat is damaged.
    pub state: Option<SeatState>,
}

pub struct Seat {
    pub member: MemberId,
    pub reading: Option<Reading>,
}

impl Seat {
    /// Until it has been read, and if it is damaged, a seat is taken to name the `planned` owner.
    pub fn names(&self, planned: Option<CellId>) -> Option<CellId> {
        self.reading.and_then(|reading| reading.state).map_or(planned, |state| Some(state.holder?.word))
    }

    pub fn was_read_since(&self, moment: Instant) -> bool {
        self.reading.is_some_and(|reading| reading.asked_at >= moment)
    }
}

/// What a worker knows of a partition that its plan does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Finding {
    /// The worker that holds it, if that is not the planned one.
    pub owner: Option<CellId>,
    /// Whoever holds it is overdue.
    pub has_failed: bool,
    /// This worker holds it, and its beats land on the seats.
    pub is_here: bool,
}

pub struct Case {
    pub seats: Vec<Seat>,
    pub planned: Option<CellId>,
    /// The worker that the plan gives it to, if it has no owner.
    pub appointee: Option<CellId>,
    pub opened_at: Instant,
    pub doubted_at: Instant,
    /// Since when it has been this worker's turn. Only later readings count, for another heir may have been quicker.
    pub due_since: Option<Instant>,
    /// Its holder is known, beats, and has not marked it.
    pub is_settled: bool,
    /// A seat names this worker, which does not serve it.
    pub is_marked: bool,
    pub finding: Finding,
    /// This worker is taking or giving it, so its seats are about to change.
    pub is_changing: bool,
    /// When a client last wanted it.
    pub wanted_at: Option<Instant>,
    pub failures: u32,
    pub retry_at: Instant,
}

impl Case {
    pub fn new(seats: &Members, placement: Placement, now: Instant) -> Case {
        Case {
            seats: seats.iter().map(|&member| Seat { member, reading: None }).collect(),
            planned: placement.owner,
            appointee: placement.appointee(),
            opened_at: now,
            doubted_at: now,
            due_since: None,
            is_settled: false,
            is_marked: false,
            finding: Finding::default(),
            is_changing: false,
            wanted_at: None,
            failures: 0,
            retry_at: now,
        }
    }

    pub fn forget_readings(&mut self) {
        self.seats.iter_mut().for_each(|seat| seat.reading = None);
        self.due_since = None;
    }

    pub fn handle_failure(&mut self, now: Instant) {
        self.retry_at = now + (BEAT * (1 << self.failures.min(8))).min(OUT_OF_REACH);
        self.failures += 1;
    }

    /// The worker that `majority` of the seats were read to name.
    pub fn holder(&self, majority: usize) -> Option<CellId> {
        let named =
            || self.seats.iter().filter(|it| it.reading.is_some()).filter_map(|it| it.names(self.planned));
        named().find(|&cell| named().filter(|&other| other == cell).count() >= majority)
    }

    /// M51: of the seats that have been read, the first with the greatest epoch. All who read them agree on it.
    pub fn latest(&self) -> Option<&Seat> {
        let rank = |seat: &Seat| Some((seat.reading?.state?.epoch, Reverse(seat.member)));
        self.seats.iter().filter(|seat| rank(seat).is_some()).max_by_key(|seat| rank(seat))
    }

    pub fn greatest_epoch(&self) -> u32 {
        self.seats.iter().filter_map(|seat| Some(seat.reading?.state?.epoch)).max().unwrap_or(0)
    }

    /// The holder of a settled case is watched by its beats, so unless a client asks, a reading lasts for `idle_life`.
    pub fn wants_reading(&self, member: MemberId, idle_life: Duration, now: Instant) -> bool {
        let is_stale = |Reading { asked_at, .. }| {
            let life = match self.is_settled {
                false => OUT_OF_REACH,
                true if self.wanted_at > Some(asked_at) => LONGEST,
                true => idle_life,
            };
            now - asked_at > life || Some(asked_at) < self.due_since
        };
        !self.is_changing
            && now >= self.retry_at
            && self.seats.iter().any(|it| it.member == member && it.reading.is_none_or(is_stale))
    }
}
