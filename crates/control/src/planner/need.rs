//! M1: whether there is a reason to level the fleet. Pure.
//!
//! A move can give a client errors, and an uneven load harms nobody while all have capacity to spare. So the fleet is
//! levelled once after workers join or leave. A failure has been planned for, and a return only undoes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use tenure_host::hooks;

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
    Alert,
    Return,
    Shortage(CellId),
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Reason::Election => "a new planner found the fleet uneven",
            Reason::Join => "workers have joined, or can take their share again",
            Reason::Leave => "workers are leaving, are slow or cannot be reached",
            Reason::Takeover => "a takeover left the fleet uneven",
            Reason::Alert => "a worker has failed, and a redirect tells clients so",
            Reason::Return => "workers that failed have come back, or have been replaced",
            Reason::Shortage(_) => "a worker is short of capacity",
        })
    }
}

/// Why a member may not have its share. Of two, the later counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Debt {
    /// Partitions were taken from it.
    Lost,
    /// It took no part in a levelling, or could not be given what was meant for it.
    LeftOut,
    Joined,
}

/// In the members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Change {
    None,
    Failures,
    OfTheLiving,
}

pub struct Need {
    /// Of the levelling that is under way, or was last.
    reason: Reason,
    passes_left: u32,
    /// Some of its moves are still to be made.
    is_under_way: bool,
    /// It only makes up for another.
    is_repeat: bool,
    members: BTreeSet<CellId>,
    debts: BTreeMap<CellId, Debt>,
}

impl Need {
    /// The last planner's goals are lost, so unless it left these members `level`, they are all new.
    pub fn new(level: Option<&Fleet>) -> Need {
        Need {
            reason: Reason::Election,
            passes_left: if level.is_some() { 0 } else { MOST_PASSES },
            is_under_way: level.is_none(),
            is_repeat: false,
            members: level.into_iter().flat_map(Fleet::members).collect(),
            debts: BTreeMap::new(),
        }
    }

    fn level(&mut self, reason: Reason, is_repeat: bool) {
        (self.reason, self.passes_left, self.is_under_way, self.is_repeat) =
            (reason, MOST_PASSES, true, is_repeat);
    }

    /// A member that has failed may seem unreachable first, but `owns` nothing by then.
    pub fn note_fleet(&mut self, fleet: &Fleet, owns: impl Fn(CellId) -> bool) -> Change {
        let before = std::mem::replace(&mut self.members, fleet.members().collect());
        self.debts.extend(self.members.difference(&before).map(|&cell| (cell, Debt::Joined)));
        self.debts.retain(|cell, _| self.members.contains(cell));
        if before.iter().any(|&cell| fleet.is_leaving(cell) && owns(cell)) {
            self.level(Reason::Leave, false);
        } else if before != self.members {
            self.note_upset();
        }
        let changed = before.symmetric_difference(&self.members);
        match changed.map(|&cell| fleet.is_alive(cell)).max() {
            None => Change::None,
            Some(false) => Change::Failures,
            Some(true) => Change::OfTheLiving,
        }
    }

    pub fn note_takeover(&mut self, from: CellId) {
        self.owe(from, Debt::Lost);
        self.is_under_way |= hooks::sabotaged("steering: M23");
        self.note_upset();
    }

    /// Shares have changed, so a levelling that had yet to meet them begins again.
    fn note_upset(&mut self) {
        if self.is_under_way {
            self.level(self.reason, false);
        }
    }

    pub fn owe(&mut self, cell: CellId, debt: Debt) {
        if self.members.contains(&cell) {
            self.debts.entry(cell).and_modify(|owed| *owed = debt.max(*owed)).or_insert(debt);
        }
    }

    /// It takes no part in this levelling, and is owed another. But while workers are late in turn, each would bring the next.
    pub fn leave_out(&mut self, cell: CellId) {
        if !self.is_repeat {
            self.owe(cell, Debt::LeftOut);
        }
    }

    pub fn debts(&self) -> impl Iterator<Item = (CellId, Debt)> {
        self.debts.iter().map(|(&cell, &debt)| (cell, debt))
    }

    /// It has its share, or will have, with no levelling.
    pub fn settle(&mut self, cell: CellId) {
        self.debts.remove(&cell);
    }

    /// Before a pass of the balancer, which gives only to those that `can_take`. Returns why it may level the fleet.
    pub fn begin_pass(&mut self, can_take: impl Fn(CellId) -> bool) -> Option<Reason> {
        if let Some(debt) = self.debts.extract_if(.., |&cell, _| can_take(cell)).map(|(_, debt)| debt).max() {
            let is_repeat = debt < Debt::Joined && self.passes_left < MOST_PASSES;
            self.level(if self.passes_left > 0 { self.reason } else { Reason::Join }, is_repeat);
        }
        self.passes_left = self.passes_left.checked_sub(1)?;
        Some(self.reason)
    }

    /// A pass has changed no goal.
    pub fn note_level(&mut self) {
        self.passes_left = 0;
    }

    /// Every goal is met.
    pub fn note_settled(&mut self) {
        self.is_under_way &= self.passes_left > 0;
    }

    pub fn is_level(&self) -> bool {
        !self.is_under_way && self.debts.values().all(|&debt| debt == Debt::Lost)
    }
}
