//! C1, C3 and C13: one of a partition's three seats moves to a fourth member, while two heirs try to take over.
//!
//! A step is one verb, so a worker may pause anywhere, for any time. Whoever owns the partition may begin the move or go
//! on with it. No memory node restarts here: [`seats`](crate::seats) has that.

use stateright::{Model, Property};

use crate::OWNERS;
use crate::seats::DURABLE;

/// Of seats, or of writes.
type Set = u8;

const SEATS: usize = 4;
const NEW_SEAT: usize = 3;
const KEPT: Set = 0b0011;
const OLD: Set = 0b0100;
const NEW: Set = 1 << NEW_SEAT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The new seat gets a root that names it before two of the earlier three have one.
    VotesEarly,
    /// An heir counts a seat that is only primed, without its forerunner.
    PrimedVotes,
}

#[derive(Clone, Copy, Debug)]
pub struct Moves {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Root {
    /// With the next, its rank. A worker's epoch is its number.
    epoch: u8,
    names_new: bool,
    writes: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    /// Once it is an owner. It leads to one write of its own.
    root: Option<Root>,
    /// The seats that have taken that.
    written: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    promises: [u8; SEATS],
    roots: [Option<Root>; SEATS],
    workers: [Worker; OWNERS],
    acknowledged: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Promise(usize),
    /// The second look shows one instant at which its promises all stood.
    Choose,
    Write(usize),
    NameNewSeat,
}

fn is_majority(seats: Set) -> bool {
    seats.count_ones() >= 2
}

impl Model for Moves {
    type State = State;
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.roots[..NEW_SEAT].fill(Some(Root::default()));
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(u8, Step)>) {
        for epoch in 0..OWNERS as u8 {
            let by_seat = (0..SEATS).flat_map(|seat| [Step::Promise(seat), Step::Write(seat)]);
            actions.extend(by_seat.chain([Step::Choose, Step::NameNewSeat]).map(|step| (epoch, step)));
        }
    }

    fn next_state(&self, before: &State, (epoch, step): (u8, Step)) -> Option<State> {
        let mut state = *before;
        let worker = &mut state.workers[usize::from(epoch)];
        let held = || (0..SEATS).filter(|&seat| before.promises[seat] == epoch);
        match step {
            Step::Promise(seat) => state.promises[seat] = epoch.max(state.promises[seat]),
            Step::Choose => {
                let newest = held().filter_map(|seat| before.roots[seat]).max()?;
                let held: Set = held().map(|seat| 1 << seat).sum();
                let has_own_vote = before.roots[NEW_SEAT].is_some_and(|root| root.names_new);
                let voters = match newest.names_new {
                    false => KEPT | OLD,
                    true if has_own_vote || held & OLD != 0 || self.flaw == Some(Flaw::PrimedVotes) => {
                        KEPT | NEW
                    }
                    true => KEPT,
                };
                is_majority(held & voters).then_some(())?;
                worker.root.get_or_insert(Root { epoch, writes: newest.writes | 1 << epoch, ..newest });
            }
            Step::Write(seat) => {
                let root = worker.root.filter(|_| before.promises[seat] == epoch)?;
                let gains_a_vote = seat == NEW_SEAT && root.names_new && !before.roots[seat]?.names_new;
                let may_vote =
                    is_majority(worker.written & (KEPT | OLD)) || self.flaw == Some(Flaw::VotesEarly);
                (!gains_a_vote || may_vote).then_some(())?;
                (state.roots[seat], worker.written) = (Some(root), worker.written | 1 << seat);
                if is_majority(worker.written & (KEPT | if root.names_new { NEW } else { OLD })) {
                    state.acknowledged |= 1 << epoch;
                }
            }
            Step::NameNewSeat => {
                let primed = worker.root.filter(|root| !root.names_new && worker.written & NEW != 0)?;
                *worker = Worker { root: Some(Root { names_new: true, ..primed }), written: 0 };
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(DURABLE, |_, state: &State| {
            let mut roots = state.workers.iter().filter_map(|worker| worker.root);
            roots.all(|root| state.acknowledged & ((1 << root.epoch) - 1) & !root.writes == 0)
        })]
    }
}
