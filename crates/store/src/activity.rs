//! S173: what is running on a partition, and how far a handover has stopped it.
//!
//! Commits run beside at most one *errand*, which is a cycle or a check of copies. A handover first waits for the errand, and
//! then for the batches in flight:
//!
//! ```text
//!            BeginErrand              Bar              EndErrand            LastBatch
//!     Open ──────────────► Errand ──────► LastErrand ────────────► Barred ────────────► LastBatch
//!          ◄──────────────        ◄──────                                 ◄────────────
//!             EndErrand             Unbar                                  MoreBatches
//! ```
//!
//! `Bar` and `Unbar` also lead straight between `Open` and `Barred`.

use std::rc::Rc;

use tenure_host::{hooks, spawn};

use crate::Operation;
use crate::ownership::Ownership;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Open,
    Errand,
    /// A handover waits for the errand.
    LastErrand,
    /// No errand runs, and none may begin.
    Barred,
    /// The partition pauses when the batches in flight have ended.
    LastBatch,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    BeginCommits,
    EndCommits,
    BeginErrand,
    EndErrand,
    /// A giver has seen an offer, perhaps not for the first time.
    Bar,
    LastBatch,
    MoreBatches,
    /// A giver has stopped or given up, perhaps before it saw any offer.
    Unbar,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Activity {
    phase: Phase,
    is_committing: bool,
}

impl Activity {
    /// `None` if the step may not be taken now.
    #[inline]
    fn after(self, step: Step) -> Option<Activity> {
        let phase = match (step, self.phase) {
            (Step::BeginCommits | Step::EndCommits, phase) => {
                let is_committing = matches!(step, Step::BeginCommits);
                return (is_committing != self.is_committing).then_some(Activity { phase, is_committing });
            }
            (Step::BeginErrand, Phase::Open) => Phase::Errand,
            (Step::EndErrand, Phase::Errand) => Phase::Open,
            (Step::EndErrand, Phase::LastErrand) => Phase::Barred,
            (Step::Bar, Phase::Open | Phase::Barred) => Phase::Barred,
            (Step::Bar, Phase::Errand | Phase::LastErrand) => Phase::LastErrand,
            (Step::LastBatch, Phase::Barred) => Phase::LastBatch,
            (Step::MoreBatches, Phase::LastBatch) => Phase::Barred,
            (Step::Unbar, Phase::Open | Phase::Barred) => Phase::Open,
            (Step::Unbar, Phase::Errand | Phase::LastErrand) => Phase::Errand,
            _ => return None,
        };
        Some(Activity { phase, ..self })
    }

    pub fn is_committing(self) -> bool {
        self.is_committing
    }

    pub fn may_begin_errand(self) -> bool {
        self.phase == Phase::Open
    }

    pub fn has_errand(self) -> bool {
        matches!(self.phase, Phase::Errand | Phase::LastErrand)
    }

    pub fn is_errand_in_the_way(self) -> bool {
        self.phase == Phase::LastErrand
    }

    pub fn is_last_batch(self) -> bool {
        self.phase == Phase::LastBatch
    }
}

impl<O: Operation> Ownership<O> {
    #[inline]
    pub fn take_step(self: &Rc<Self>, step: Step) {
        let before = self.activity.get();
        let after = before.after(step).unwrap_or_else(|| panic!("S173: {step:?} cannot follow {before:?}"));
        self.activity.set(after);
        match step {
            Step::BeginCommits => self.shared.running_commits.update(|commits| commits + 1),
            Step::EndCommits => self.shared.running_commits.update(|commits| commits - 1),
            _ => {}
        }
        if matches!(step, Step::EndCommits | Step::EndErrand | Step::Bar) {
            self.progressed.notify();
        }
        if hooks::ENABLED {
            // The caller may have borrowed the queues.
            let ownership = self.clone();
            spawn(async move { ownership.check() });
        }
    }

    /// What holds whenever no task is running. The simulator asks after every step, and at every tick.
    pub fn check(&self) {
        let (activity, queues, shared) = (self.activity.get(), self.queues.borrow(), &self.shared);
        if activity.is_committing {
            assert!(shared.running_commits.get() > 0, "S173: the worker counts every commit task");
        } else {
            assert!(queues.flying.batches.is_empty(), "S173: some task awaits every batch in flight");
            assert!(queues.staged.writes.is_empty(), "S173: some task will send every staged write");
            assert!(!queues.bars_puts, "S173: some task will lift a bar on puts");
        }
        if activity.has_errand() {
            let errands = shared.running_cycles.get() + shared.running_checks.get();
            assert!(errands > 0, "S173: the worker counts every errand");
        }
        assert!(
            activity == Activity::default() || self.fenced().is_some(),
            "S173: nothing runs on a partition until its log is fenced"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::Step::*;
    use super::*;

    fn after(steps: &[Step]) -> Option<Activity> {
        steps.iter().try_fold(Activity::default(), |activity, &step| activity.after(step))
    }

    #[test]
    fn a_handover_waits_for_the_errand_and_lets_no_other_begin() {
        assert!(after(&[BeginErrand, Bar]).unwrap().is_errand_in_the_way());
        assert!(after(&[BeginErrand, Bar, Bar, EndErrand, LastBatch]).unwrap().is_last_batch());
        assert_eq!(after(&[BeginErrand, Bar, LastBatch]), None);
        assert_eq!(after(&[BeginErrand, Bar, EndErrand, BeginErrand]), None);
        assert_eq!(after(&[Bar, LastBatch, BeginErrand]), None);
        assert_eq!(after(&[Bar, LastBatch, Unbar]), None);
    }

    #[test]
    fn a_handover_that_gives_up_leaves_what_it_found() {
        for before in [&[][..], &[BeginErrand], &[BeginCommits], &[BeginErrand, BeginCommits]] {
            assert_eq!(after(&[before, &[Bar, Unbar]].concat()), after(before));
            assert_eq!(after(&[before, &[Unbar]].concat()), after(before));
        }
    }

    #[test]
    fn nothing_begins_or_ends_twice() {
        for (begin, end) in [(BeginCommits, EndCommits), (BeginErrand, EndErrand)] {
            assert_eq!(after(&[begin, end]), Some(Activity::default()));
            assert_eq!((after(&[begin, begin]), after(&[end])), (None, None));
        }
    }
}
