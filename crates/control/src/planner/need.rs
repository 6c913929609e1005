//! M1: whether there is a reason to move anything. Pure.
//!
//! A move can give a client errors, and an uneven load harms nobody while all have capacity to spare. So the fleet is
//! levelled once after a change of members. At other times only a worker that is short of capacity gives anything away.

use std::collections::BTreeSet;
use std::fmt;

use super::fleet::Fleet;
use crate::worker::CellId;

/// A levelling ends with the first pass that changes nothing. Loads that keep changing could put that off for ever.
const MOST_PASSES: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Election,
    Join,
    Leave,
    Takeover,
    Shortage(CellId),
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Reason::Election => "a new planner found the fleet uneven",
            Reason::Join => "workers have joined, or can take their share again",
            Reason::Leave => "workers are leaving, have failed, are slow or cannot be reached",
            Reason::Takeover => "a takeover left the fleet uneven",
            Reason::Shortage(_) => "a worker is short of capacity",
        })
    }
}

pub struct Need {
    /// Of the levelling that is under way, or was last.
    reason: Reason,
    passes_left: u32,
    /// It only makes up for another.
    is_repeat: bool,
    members: Option<BTreeSet<CellId>>,
    /// Members that may not have their share, and have yet to take part in a levelling.
    owed: BTreeSet<CellId>,
}

impl Default for Need {
    /// The last planner's goals are lost.
    fn default() -> Need {
        Need {
            reason: Reason::Election,
            passes_left: MOST_PASSES,
            is_repeat: false,
            members: None,
            owed: BTreeSet::new(),
        }
    }
}

impl Need {
    fn level(&mut self, reason: Reason) {
        (self.reason, self.passes_left, self.is_repeat) = (reason, MOST_PASSES, false);
    }

    /// True if the members have changed.
    pub fn note_fleet(&mut self, fleet: &Fleet) -> bool {
        let members = BTreeSet::from_iter(fleet.members());
        let before = self.members.replace(members.clone());
        self.owed.extend(members.difference(before.as_ref().unwrap_or(&BTreeSet::new())));
        self.owed.retain(|cell| members.contains(cell));
        match before {
            None => {}
            Some(before) if before == members => return false,
            Some(before) => self.level(if before.is_subset(&members) { Reason::Join } else { Reason::Leave }),
        }
        true
    }

    pub fn note_takeover(&mut self, from: CellId) {
        self.owe(from);
        self.level(Reason::Takeover);
    }

    /// The worker has lost a partition, or could not be given one that was meant for it.
    pub fn owe(&mut self, cell: CellId) {
        self.owed.insert(cell);
    }

    /// It takes no part in this levelling, and is owed another. But while workers are late in turn, each would bring the next.
    pub fn leave_out(&mut self, cell: CellId) {
        if !self.is_repeat {
            self.owe(cell);
        }
    }

    /// Before a pass of the balancer, which gives only to those that `can_take`. Returns why it may level the fleet.
    pub fn begin_pass(&mut self, can_take: impl Fn(CellId) -> bool) -> Option<Reason> {
        let owed = self.owed.len();
        self.owed.retain(|&cell| !can_take(cell));
        if self.owed.len() < owed {
            let is_repeat = self.passes_left < MOST_PASSES;
            self.level(if self.passes_left > 0 { self.reason } else { Reason::Join });
            self.is_repeat = is_repeat;
        }
        self.passes_left = self.passes_left.checked_sub(1)?;
        Some(self.reason)
    }

    pub fn note_level(&mut self) {
        self.passes_left = 0;
    }
}
