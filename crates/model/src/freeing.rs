//! The reuse of one segment by a partition's three successive owners: S8 and S9.
//!
//! [`crate::authority`] shows that the root and the tail fence older epochs, so here they are two numbers.
//! Every owner keeps acting after it is deposed. A verb whose connection broke may land until the memory
//! node restarts.

use stateright::{Model, Property};

use crate::OWNERS;

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// S8: a segment is condemned whatever its generation has become.
    IgnoreGeneration,
    /// S8: a victim is freed although its checkpoint did not commit.
    FreeWithoutCommit,
    /// S8: an owner sweeps before its re-stamp.
    SweepBeforeRestamp,
    /// S8: a sweep takes unreachable segments of higher epochs too.
    SweepAnyEpoch,
    /// S9: the write is sent again on a new connection.
    ResendWrite,
    /// S9: a segment is condemned anew within the boot that its header names.
    RescueInSameBoot,
    /// S9: the header names the boot of an earlier connection than the one that carries the CAS.
    StaleBoot,
}

#[derive(Clone, Copy, Debug)]
pub struct Freeing {
    /// How many times the header may change.
    pub changes: u8,
    /// Lost connections and memory-node restarts, together.
    pub faults: u8,
    pub flaw: Option<Flaw>,
}

/// The pool numbers the header's changes, and a stamp is that number: it never recurs.
type Stamp = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Header {
    Free,
    Claimed { epoch: u8 },
    Condemned { boot: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Verb {
    Swap { expected: Stamp, new: Header },
    Wipe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Task {
    Idle,
    Sending(Verb),
    /// Holds the claim with this stamp, and has not yet linked it.
    Holding(Stamp),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    header: Header,
    stamp: Stamp,
    /// The generation that the log or the committed checkpoint needs.
    needed: Option<Stamp>,
    root_epoch: u8,
    tail_epoch: u8,
    restamped: [bool; OWNERS],
    boot: u8,
    /// Owner `n` has epoch `n`.
    tasks: [Task; OWNERS],
    /// What each owner last knew of `needed`.
    views: [Option<Stamp>; OWNERS],
    strays: Vec<Verb>,
    faults: u8,
    rescued: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    TakeRoot,
    Restamp,
    Claim(u8),
    Link(u8),
    Checkpoint(u8),
    Sweep(u8),
    /// Frees by one CAS over the whole segment, instead of condemning it.
    SwapWhole(u8),
    Deliver(u8),
    LoseConnection(u8),
    LandStray(usize),
    RestartMemoryNode,
}

pub const INTACT: &str = "a needed segment keeps its generation";

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    fn apply(&mut self, verb: Verb) -> bool {
        self.header = match verb {
            Verb::Swap { expected, new } if expected == self.stamp => new,
            Verb::Swap { .. } => return false,
            Verb::Wipe => Header::Free,
        };
        self.stamp += 1;
        true
    }

    fn begin(&mut self, owner: u8, expected: Stamp, new: Header) -> Option<()> {
        let task = &mut self.tasks[usize::from(owner)];
        require(*task == Task::Idle)?;
        *task = Task::Sending(Verb::Swap { expected, new });
        Some(())
    }

    fn condemn(&mut self, owner: u8, expected: Stamp) -> Option<()> {
        self.begin(owner, expected, Header::Condemned { boot: self.boot })
    }
}

impl Freeing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn sweep(&self, state: &mut State, owner: u8) -> Option<()> {
        match state.header {
            Header::Free => return None,
            Header::Claimed { epoch } => {
                require(state.restamped[usize::from(owner)] || self.has(Flaw::SweepBeforeRestamp))?;
                require(epoch < owner || (epoch > owner && self.has(Flaw::SweepAnyEpoch)))?;
                require(state.views[usize::from(owner)] != Some(state.stamp))?;
            }
            Header::Condemned { boot } => {
                require(boot != state.boot || self.has(Flaw::RescueInSameBoot))?;
                state.rescued = true;
            }
        }
        state.condemn(owner, state.stamp)
    }

    fn deliver(&self, state: &mut State, owner: usize) -> Option<()> {
        let Task::Sending(mut verb) = state.tasks[owner] else { return None };
        if let Verb::Swap { expected, new: Header::Condemned { .. } } = &mut verb
            && self.has(Flaw::IgnoreGeneration)
        {
            *expected = state.stamp;
        }
        state.tasks[owner] = match (state.apply(verb), verb) {
            (true, Verb::Swap { new: Header::Claimed { .. }, .. }) => Task::Holding(state.stamp),
            (true, Verb::Swap { new: Header::Condemned { .. }, .. }) => Task::Sending(Verb::Wipe),
            _ => Task::Idle,
        };
        Some(())
    }

    /// What is left of a task when its connection dies.
    fn survivor(&self, task: Task) -> Task {
        match task {
            Task::Sending(Verb::Wipe) if self.has(Flaw::ResendWrite) => task,
            Task::Sending(Verb::Swap { .. }) if self.has(Flaw::StaleBoot) => task,
            Task::Sending(_) => Task::Idle,
            _ => task,
        }
    }
}

impl Model for Freeing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            header: Header::Free,
            stamp: 0,
            needed: None,
            root_epoch: 0,
            tail_epoch: 0,
            restamped: std::array::from_fn(|owner| owner == 0),
            boot: 0,
            tasks: [Task::Idle; OWNERS],
            views: [None; OWNERS],
            strays: Vec::new(),
            faults: 0,
            rescued: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TakeRoot, Restamp]);
        actions.extend((0..state.strays.len()).map(LandStray));
        for owner in 0..=state.root_epoch {
            actions.extend([Claim, Link, Checkpoint, Sweep, SwapWhole, Deliver].map(|action| action(owner)));
        }
        if state.faults < self.faults {
            actions.push(RestartMemoryNode);
            actions.extend((0..=state.root_epoch).map(LoseConnection));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::TakeRoot => {
                require(usize::from(state.root_epoch) + 1 < OWNERS)?;
                state.root_epoch += 1;
                state.views[usize::from(state.root_epoch)] = state.needed;
            }
            Action::Restamp => {
                state.tail_epoch = state.root_epoch;
                state.restamped[usize::from(state.root_epoch)] = true;
                state.views[usize::from(state.root_epoch)] = state.needed;
            }
            Action::Claim(epoch) => {
                require(state.header == Header::Free)?;
                state.begin(epoch, state.stamp, Header::Claimed { epoch })?;
            }
            Action::Link(owner) => {
                let Task::Holding(generation) = state.tasks[usize::from(owner)] else { return None };
                require(state.restamped[usize::from(owner)])?;
                state.tasks[usize::from(owner)] = Task::Idle;
                if owner == state.tail_epoch {
                    state.needed = Some(generation);
                    state.views[usize::from(owner)] = state.needed;
                }
            }
            Action::Checkpoint(owner) => {
                require(state.restamped[usize::from(owner)])?;
                let victim = state.views[usize::from(owner)].take()?;
                if owner == state.root_epoch {
                    state.needed = None;
                } else {
                    require(self.has(Flaw::FreeWithoutCommit))?;
                }
                state.condemn(owner, victim)?;
            }
            Action::Sweep(owner) => self.sweep(&mut state, owner)?,
            Action::SwapWhole(owner) => match &mut state.tasks[usize::from(owner)] {
                Task::Sending(Verb::Swap { new: new @ Header::Condemned { .. }, .. }) => *new = Header::Free,
                _ => return None,
            },
            Action::Deliver(owner) => self.deliver(&mut state, owner.into())?,
            Action::LoseConnection(owner) => {
                let task = &mut state.tasks[usize::from(owner)];
                let Task::Sending(verb) = *task else { return None };
                *task = self.survivor(*task);
                state.strays.push(verb);
                state.strays.sort();
                state.faults += 1;
            }
            Action::LandStray(index) => {
                let verb = state.strays.remove(index);
                state.apply(verb);
            }
            Action::RestartMemoryNode => {
                state.tasks = state.tasks.map(|task| self.survivor(task));
                state.strays.clear();
                state.boot += 1;
                state.faults += 1;
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.stamp <= self.changes
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(INTACT, |_, state: &State| {
                state.needed.is_none_or(|needed| needed == state.stamp)
            }),
            Property::sometimes("the last owner reuses a rescued segment", |_, state: &State| {
                state.rescued
                    && state.needed.is_some()
                    && state.header == Header::Claimed { epoch: OWNERS as u8 - 1 }
            }),
        ]
    }
}
