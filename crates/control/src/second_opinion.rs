//! Has every node test the first member in the planner's list of stalls, whether it uses that member or not.
//!
//! Otherwise a planner that stalls could not tell its links' fault from the member's, and one that blames an owner
//! would not know which heirs share the fault.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_host::{Instant, now};
use tenure_pool::{MemberId, Pool};

use crate::board::cell::{BoardCell, Mark};
use crate::{Report, Stall, StallLevel};

/// Longer than a worker's gap between reads of the planner's cell, and than a planner's between reviews.
const LIFE: Duration = Duration::from_millis(300);
/// A resignation leaves by the bad links that caused it, and may reach the sound nodes long after the others.
const LOSSY_DEFERENCE: Duration = Duration::from_secs(2);
/// Well under the time for which a planner that has resigned stays out, or a worker that has healed would lose to it.
const LOSSY_CALM_BEATS: u8 = 5;
const ANSWERING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SecondOpinion {
    planners_cell: RefCell<Option<(BoardCell, Instant)>>,
    planner_known_at: Cell<Instant>,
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
        self.note_planner();
        self.planners_cell.borrow_mut().insert((copy, now())).0.mark()
    }

    /// The member that this worker should test. A node's first thread answers for it.
    pub fn wanted_of(&self, own: &Report) -> Option<MemberId> {
        let cell = self.planners_cell.borrow();
        let (copy, _) =
            cell.as_ref().filter(|(_, read_at)| own.identity.thread == 0 && read_at.elapsed() < LIFE)?;
        let report = copy.report().filter(|report| report.identity.node != own.identity.node)?;
        let member = report.stalls.first()?.member;
        // One that stalls elsewhere may be overloaded, and could vouch for nothing.
        let stalls_elsewhere = |stall: &Stall| stall.member != member && stall.level != StallLevel::NONE;
        (!own.stalls.iter().any(stalls_elsewhere)).then_some(MemberId(member))
    }

    pub fn note_planner(&self) {
        self.planner_known_at.set(now());
    }

    /// Whether this worker should leave a post that has only just fallen vacant to those that stall less.
    pub fn defers(&self, own: &Report, pool: &Pool) -> bool {
        let vacancy = self.planner_known_at.get().elapsed();
        let stalls = own.stalls.iter().any(|stall| stall.level != StallLevel::NONE);
        stalls && vacancy < if is_lossy(own, pool) { LOSSY_DEFERENCE } else { LIFE }
    }
}

/// Whether this worker keeps stalling at a member that does answer. One that answers nothing may be down for
/// everyone, and a level that is only fading may be the best in the fleet.
pub fn is_lossy(own: &Report, pool: &Pool) -> bool {
    own.stalls.iter().any(|stall| {
        stall.level.stands_out_from(StallLevel::NONE)
            && stall.calm_beats <= LOSSY_CALM_BEATS
            && pool.answered_at(MemberId(stall.member)).is_some_and(|then| then.elapsed() < ANSWERING)
    })
}
