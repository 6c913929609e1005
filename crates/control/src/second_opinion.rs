//! Has every node test the members in the planner's list of stalls, whether it uses them or not.
//!
//! A node that finds one sound where the planner stalls takes the post from it. A resignation would have to leave by
//! the bad links, and anyone might win. And a planner that blames an owner learns which heirs share the fault.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_host::{Instant, now};
use tenure_pool::MemberId;

use crate::board::cell::Mark;
use crate::{Identity, Report, Stall, StallLevel};

/// Longer than a worker's gap between reads of the planner's cell, and than a planner's between reviews.
const LIFE: Duration = Duration::from_millis(300);

/// The list in the planner's latest beat.
#[derive(Default)]
struct Listed {
    mark: Mark,
    stalls: Vec<Stall>,
    read_at: Instant,
}

#[derive(Default)]
pub struct SecondOpinion {
    listed: RefCell<Listed>,
    /// The members that this worker has been testing for long enough to have met a stall, if it were going to.
    pub tested: RefCell<Vec<MemberId>>,
    question: Cell<Option<(MemberId, Instant)>>,
}

impl SecondOpinion {
    /// For the planner: tests and lists the member, even if its own links there are sound.
    pub fn ask_about(&self, member: Option<MemberId>) {
        self.question.set(member.map(|member| (member, now())));
    }

    pub fn asking_about(&self) -> Option<MemberId> {
        self.question.get().filter(|(_, asked_at)| asked_at.elapsed() < LIFE).map(|(member, _)| member)
    }

    /// A node's first thread answers for it. The keepers' copies differ when the planner stalls, and the latest counts.
    pub fn note_planners_report(&self, mark: Mark, planners: Report, own: &Identity) {
        let mut listed = self.listed.borrow_mut();
        if mark.generation != listed.mark.generation || mark > listed.mark {
            let is_asked = own.thread == 0 && own.node != planners.identity.node;
            (listed.mark, listed.stalls) = (mark, if is_asked { planners.stalls } else { Vec::new() });
        }
        listed.read_at = now();
    }

    /// The planner's stalls, whose members this worker should test. One that stalls itself may be overloaded, and
    /// could vouch for nothing.
    pub fn wanted_of(&self, own: &Report) -> Vec<Stall> {
        let Listed { stalls, read_at, .. } = &*self.listed.borrow();
        if read_at.elapsed() < LIFE && !own.has_stalls() { stalls.clone() } else { Vec::new() }
    }

    /// Whether the planner keeps stalling at a member that this worker has found sound. A stall can hold up its own
    /// report, so the planner's `silence` is added to it.
    pub fn overrules(&self, own: &Report, silence: Duration) -> bool {
        self.wanted_of(own).iter().any(|stall| {
            self.tested.borrow().contains(&MemberId(stall.member))
                && stall.is_recent()
                && stall.level.after(silence).stands_out_from(StallLevel::NONE)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::ticker::BEAT;
    use crate::worker::tests::worker;

    const MEMBER: MemberId = MemberId(2);

    fn report(cell: u32, lost_beats: u8) -> Report {
        let level = StallLevel::NONE.after_a_beat(lost_beats);
        let stall = Stall { home: MEMBER.0, member: MEMBER.0, level, calm_beats: 0 };
        let stalls = Vec::from_iter((lost_beats > 0).then_some(stall));
        Report { stalls, ..Report::new(worker(cell, State::Active).identity) }
    }

    /// What a worker that has tested [`MEMBER`] makes of these `(beat, lost beats)` in the planner's cell.
    fn overrules(copies: &'static [(u32, u8)], own_lost_beats: u8, silence: Duration) -> bool {
        let test = async move {
            let (opinion, own) = (SecondOpinion::default(), report(1, own_lost_beats));
            for &(beat, lost_beats) in copies {
                opinion.note_planners_report(
                    Mark { generation: 1, beat },
                    report(0, lost_beats),
                    &own.identity,
                );
            }
            assert!(!opinion.overrules(&own, silence), "it has tested nothing yet");
            opinion.tested.replace(vec![MEMBER]);
            opinion.overrules(&own, silence)
        };
        tenure_host::os::block_on(test).unwrap()
    }

    #[test]
    fn only_a_worker_with_no_stall_overrules_a_planner_that_keeps_stalling() {
        assert!(overrules(&[(1, 6)], 0, Duration::ZERO));
        assert!(!overrules(&[(1, 5)], 0, Duration::ZERO));
        assert!(!overrules(&[(1, 15)], 1, Duration::ZERO));
    }

    #[test]
    fn a_worker_that_has_healed_is_asked_before_its_level_has_faded() {
        let test = async {
            let (opinion, mut own) = (SecondOpinion::default(), report(1, 15));
            opinion.note_planners_report(Mark { generation: 1, beat: 1 }, report(0, 6), &own.identity);
            [6, 7].map(|calm_beats| {
                own.stalls[0].calm_beats = calm_beats;
                opinion.wanted_of(&own).len()
            })
        };
        assert_eq!(tenure_host::os::block_on(test).unwrap(), [0, 1]);
    }

    #[test]
    fn silence_adds_to_a_stall_but_is_none_by_itself() {
        assert!(overrules(&[(1, 2)], 0, 4 * BEAT));
        assert!(!overrules(&[(1, 0)], 0, 14 * BEAT));
    }

    #[test]
    fn an_older_copy_of_the_planners_cell_changes_nothing() {
        assert!(overrules(&[(9, 6), (3, 0)], 0, Duration::ZERO));
        assert!(!overrules(&[(9, 0), (3, 6)], 0, Duration::ZERO));
    }
}
