//! What the planner knows and wants for one partition.

use std::time::Duration;

use tenure_host::Instant;

use super::fleet::Fleet;
use crate::plan::Placement;
use crate::plan::contingency::Home;
use crate::worker::CellId;

/// Its owner is what its seats last said, its goal is where the balancer wants it, and its target is what the plan
/// orders now. Goals are private, so they can change freely until ordered.
pub struct Line {
    pub placement: Placement,
    pub goal: Option<CellId>,
    /// The receiver of its last move, if that was withdrawn. The giver may yet accept its offer.
    pub former_target: Option<CellId>,
    pub heir: Option<CellId>,
    pub home: Option<Home>,
    pub load: f32,
    /// When its seats were last read in this term.
    pub read_at: Option<Instant>,
    pub arrived_at: Option<Instant>,
    /// When its move was last ordered or withdrawn, unless that move has happened.
    pub ordered_at: Option<Instant>,
}

impl Line {
    pub fn arrived_within(&self, span: Duration, now: Instant) -> bool {
        is_within(span, self.arrived_at, now)
    }

    pub fn ordered_within(&self, span: Duration, now: Instant) -> bool {
        is_within(span, self.ordered_at, now)
    }

    pub fn order(&mut self, target: Option<CellId>, now: Instant) {
        if self.placement.target != target {
            self.former_target = self.placement.target.or(self.former_target);
            (self.placement.target, self.ordered_at) = (target, Some(now));
        }
    }

    pub fn is_orphan(&self, fleet: &Fleet) -> bool {
        !self.placement.owner.is_some_and(|owner| fleet.is_alive(owner))
    }

    pub fn ends(&self) -> (Option<CellId>, Option<CellId>) {
        (self.placement.owner, self.goal)
    }
}

pub fn owns_any(lines: &[Line], cell: CellId) -> bool {
    lines.iter().any(|line| line.placement.owner == Some(cell))
}

pub fn is_within(span: Duration, since: Option<Instant>, now: Instant) -> bool {
    since.is_some_and(|then| now - then < span)
}
