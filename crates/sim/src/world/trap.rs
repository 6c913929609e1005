//! Faults that strike in the middle of a turn, at a chosen kind of step.

use std::rc::Rc;
use std::time::Duration;

use super::{Death, MachineId, World};

/// Pauses nest on the real stack, and an outer one cannot end before an inner one.
const MOST_NESTED_PAUSES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// After the clock is read and before the reading is used.
    Clock,
    /// Drawing a stamp, which precedes every CAS.
    Random,
    Receive,
    RareBranch,
    Probe(&'static str),
    /// A probe that marks a step of settling, cutting or repairing.
    Milestone,
    /// Any write to a socket. The kinds below say what the bytes hold.
    Send,
    SendWipe,
    SendLeaseSwap,
    SendRootSwap,
    SendSegmentSwap,
    SendSegmentRead,
    DiskWrite,
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    PauseThread(Duration),
    PauseProcess(Duration),
    Die(Death),
    /// What is being sent, and all that follows it on that connection, arrives this late.
    Delay(Duration),
    DelayReply(Duration),
    /// What is being sent arrives this late, though the sender sees its connection reset at once.
    Strand(Duration),
}

impl Effect {
    fn span(self) -> Duration {
        match self {
            Effect::Die(_) => Duration::ZERO,
            Effect::PauseThread(span) | Effect::PauseProcess(span) => span,
            Effect::Delay(span) | Effect::DelayReply(span) | Effect::Strand(span) => span,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Trap {
    pub machines: Vec<MachineId>,
    pub step: Step,
    /// How many such steps pass unharmed first.
    pub spared: u64,
    pub effect: Effect,
}

impl World {
    pub fn arm(&self, trap: Trap) {
        self.traps.borrow_mut().push(trap);
    }

    pub async fn until_sprung(&self) {
        while self.is_armed() {
            tenure_host::sleep(Duration::from_micros(10)).await;
        }
    }

    pub fn is_armed(&self) -> bool {
        !self.traps.borrow().is_empty()
    }

    /// Counts a step of the running thread. Effects on a connection are returned for the caller to apply.
    pub(super) fn step(self: &Rc<World>, step: Step) -> Option<Effect> {
        if !self.is_armed() {
            return None;
        }
        let thread = self.running.borrow().last().cloned().filter(|thread| thread.process.is_alive())?;
        let effect = self.spring(thread.process.machine, step)?;
        self.note(format_args!("FAULT at {step:?}: {effect:?}"));
        self.health.harm(thread.process.machine, self.now() + effect.span());
        match effect {
            Effect::Delay(_) | Effect::DelayReply(_) | Effect::Strand(_) => return Some(effect),
            Effect::Die(death) => thread.process.kill(self, death),
            _ if self.running.borrow().len() > MOST_NESTED_PAUSES => {}
            Effect::PauseThread(span) | Effect::PauseProcess(span) => {
                thread.freeze(self, span);
                if let Effect::PauseProcess(_) = effect {
                    thread.process.freeze(self, span);
                }
                self.run_while(|| thread.is_frozen(self));
                self.note(format_args!("resumes"));
            }
        }
        None
    }

    /// A fault strikes there, or once only some of the verbs that follow have been sent.
    pub(super) fn pass_milestone(self: &Rc<World>, name: &'static str) {
        let Some(machine) = self.running.borrow().last().map(|thread| thread.process.machine) else { return };
        if let Some(effect) = self.spring(machine, Step::Milestone) {
            self.hooks.interrupted.borrow_mut().insert(name);
            let (step, spared) = self.dice.pick(&[(Step::Milestone, 0), (Step::Send, 1), (Step::Send, 2)]);
            self.traps.borrow_mut().insert(0, Trap { machines: vec![machine], step, spared, effect });
            if step == Step::Milestone {
                self.step(step);
            }
        }
    }

    fn spring(&self, machine: MachineId, step: Step) -> Option<Effect> {
        let mut traps = self.traps.borrow_mut();
        let is_for = |trap: &Trap| trap.machines.iter().any(|own| [machine, MachineId::ANY].contains(own));
        let index = traps.iter().position(|trap| trap.step == step && is_for(trap))?;
        match traps[index].spared.checked_sub(1) {
            Some(spared) => traps[index].spared = spared,
            None => return Some(traps.remove(index).effect),
        }
        None
    }
}
