//! Has every node test the first member in the planner's list of stalls, whether it uses that member or not.
//!
//! Otherwise a planner that stalls could not tell its links' fault from the member's, and one that blames an owner
//! would not know which heirs share the fault.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_host::{Instant, now};
use tenure_pool::MemberId;

use crate::board::cell::{BoardCell, Mark};
use crate::{Report, StallLevel};

/// Longer than a worker's gap between reads of the planner's cell, and than a planner's between reviews.
const LIFE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct SecondOpinion {
    planners_cell: RefCell<Option<(BoardCell, Instant)>>,
    question: Cell<Option<(MemberId, Instant)>>,
}

impl SecondOpinion {
    /// For the planner: lists the member, even if its own links there are sound.
    pub fn ask_about(&self, member: Option<MemberId>) {
        self.question.set(member.map(|member| (member, now())));
    }

    pub fn asking_about(&self) -> Option<MemberId> {
        self.question.get().filter(|(_, asked_at)| asked_at.elapsed() < LIFE).map(|(member, _)| member)
    }

    pub fn note_planners_cell(&self, copy: BoardCell) -> Mark {
        self.planners_cell.borrow_mut().insert((copy, now())).0.mark()
    }

    /// The member that this worker should test. A node's first thread answers for it.
    pub fn wanted_of(&self, own: &Report) -> Option<MemberId> {
        let cell = self.planners_cell.borrow();
        let (copy, _) =
            cell.as_ref().filter(|(_, read_at)| own.identity.thread == 0 && read_at.elapsed() < LIFE)?;
        let report = copy.report().filter(|report| report.identity.node != own.identity.node)?;
        Some(MemberId(report.stalls.first()?.member))
    }

    /// Whether this worker should leave a post that has only just fallen vacant to those that do not stall.
    pub fn defers(&self, own: &Report) -> bool {
        self.planners_cell.borrow().as_ref().is_some_and(|(_, read_at)| read_at.elapsed() < LIFE)
            && own.stalls.iter().any(|stall| stall.level != StallLevel::NONE)
    }
}
