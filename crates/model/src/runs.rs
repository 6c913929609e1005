//! C6 to C9 across cuts: an owner leaves one run for another while batches are in flight, and two heirs settle the log.
//!
//! A step is one verb or one decision, so a worker may pause anywhere, and a batch or a root may land at any later time.
//! The owner may cut, or give up a new run, at any moment. So this holds whatever makes it do so, and however soon.
//!
//! An heir goes by any two seats, and by either copy of an open run or both. That includes all that it could see with one
//! member gone, whichever pairs the runs are on. A lost disk is one that never answers again, so it is enough that all
//! which an heir serves is [on both copies](COPIED). [`crate::seats`] covers restarts and old disks.

use stateright::{Model, Property};

use crate::OWNERS;

pub const KEPT: &str = "an heir serves every batch that was acknowledged";
pub const LEFT_OUT: &str = "an heir serves no batch that was said not to be applied";
pub const AGREED: &str = "two heirs serve the same batches";
pub const COPIED: &str = "what is acknowledged or served survives the loss of any one disk";

const OWNER: usize = 0;
const SEATS: usize = 3;
const MOST_BATCHES: usize = 4;
/// The owner's come first, and each heir has one of the last.
const RUNS: usize = 6;

/// Of the clients' batches.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The old run's answers are believed after a cut.
    BelievedAfterCut,
    /// A cut ends the run after the batch in flight.
    EndsAfterFlight,
    /// The batch in flight is refused before the root that leaves it out counts.
    RefusedEarly,
    /// A batch is refused although a root has been sent that names its new run.
    RefusedWhileNamed,
    /// A root names a run that only one copy has.
    NamedEarly,
    /// A batch in a new run is acknowledged before two seats name that.
    AcknowledgedUnnamed,
    /// An heir reads an ended run as far as a copy goes, and so takes in what landed late.
    ReadsPastTheEnd,
    /// An heir goes by one seat.
    OneSeat,
    /// An heir reads a copy without re-stamping it.
    Unfenced,
    /// An heir with one copy drops the batches that the other may lack.
    DropsLoneBatches,
    /// It keeps them, and does not append them again.
    TrustsLoneBatches,
    /// An heir serves before its root counts.
    ServesEarly,
}

#[derive(Clone, Copy, Debug)]
pub struct Runs {
    pub batches: u8,
    pub most_in_flight: u8,
    /// How many the owner may begin, after the first.
    pub new_runs: u8,
    pub heirs: usize,
    pub flaw: Option<Flaw>,
}

/// After so many entries of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    run: u8,
    entries: u8,
}

/// In the order of rank. A worker's number is its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Root {
    epoch: u8,
    number: u8,
    run: u8,
    end: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    epoch: u8,
    root: Root,
    /// By worker, the number of the last root that it has acknowledged.
    stored: [u8; OWNERS],
}

/// One CAS on each copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    batches: Set,
    /// Its marker's count.
    unsaved: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct LogCopy {
    holds: u8,
    is_restamped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    opening: Option<Position>,
    entries: [Entry; MOST_BATCHES],
    sent: u8,
    copies: [LogCopy; 2],
}

impl Run {
    fn push(&mut self, batches: Set, unsaved: u8) {
        self.entries[usize::from(self.sent)] = Entry { batches, unsaved };
        self.sent += 1;
    }

    fn batches(&self, from: u8, to: u8) -> Set {
        self.entries[from.into()..to.into()].iter().fold(0, |set, entry| set | entry.batches)
    }

    fn on_both(&self) -> u8 {
        self.copies[0].holds.min(self.copies[1].holds)
    }

    fn on_either(&self) -> u8 {
        self.copies[0].holds.max(self.copies[1].holds)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// An heir, with so many seats promised.
    Promising(u8),
    /// An heir, with what each copy held when it was fenced.
    Settling([Option<u8>; 2]),
    /// The owner, with no new run under way.
    Appending,
    /// It has sent this run's first record, and no root names that.
    Opening(u8),
    /// It waits for its root of this number, or a later one, to count.
    Naming(u8),
    Serving(Set),
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Worker {
    phase: Phase,
    /// The last that it has sent. Until an heir's first, the greatest that it has seen.
    root: Root,
    /// All that it has sent, of which any may still land.
    sent_roots: Vec<Root>,
    /// The number of the latest that has counted.
    counted: u8,
    saved: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, since they are alike.
    seats: [Seat; SEATS],
    runs: [Run; RUNS],
    workers: [Worker; OWNERS],
    /// The first batch that has no answer.
    oldest: u8,
    acknowledged: Set,
    refused: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Send,
    /// Both copies' answers to the oldest batch in flight.
    Hear,
    Cut,
    /// The oldest batch is said not to be applied, as for want of room.
    Refuse,
    Open,
    GiveUpOpening,
    Name(usize),
    /// The worker learns that its root counts.
    Count(usize),
    LandBatch {
        run: usize,
        copy: usize,
    },
    LandRoot {
        worker: usize,
        sent: usize,
        seat: usize,
    },
    Promise {
        heir: usize,
        seat: usize,
    },
    Fence {
        heir: usize,
        copy: usize,
    },
    Settle(usize),
}

impl State {
    fn amend(&mut self, worker: usize, end: Option<u8>) -> u8 {
        let Worker { root, sent_roots, saved, .. } = &mut self.workers[worker];
        *root = Root { epoch: worker as u8, number: sent_roots.len() as u8 + 1, run: saved.run, end };
        sent_roots.push(*root);
        root.number
    }

    fn open(&mut self, worker: usize, run: usize, opening: Position, batches: Set) {
        self.runs[run].opening = Some(opening);
        self.runs[run].push(batches, 0);
        self.workers[worker].phase = Phase::Opening(run as u8);
    }

    fn acknowledge(&mut self) {
        self.acknowledged |= 1 << self.oldest;
        self.oldest += 1;
    }

    /// The end of each run in the log that ends at `last`.
    fn ends(&self, last: Position) -> impl Iterator<Item = (&Run, u8)> {
        let run = |end: &Position| &self.runs[usize::from(end.run)];
        std::iter::successors(Some(last), move |end| run(end).opening)
            .map(move |end| (run(&end), end.entries))
    }

    fn served(&self) -> impl Iterator<Item = Set> {
        self.workers.iter().filter_map(|it| if let Phase::Serving(set) = it.phase { Some(set) } else { None })
    }
}

impl Runs {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn step_of_owner(&self, state: &mut State, action: Action) -> Option<()> {
        let Worker { phase, root, counted, saved, .. } = state.workers[OWNER];
        let (run, batch) = (state.runs[usize::from(saved.run)], 1 << state.oldest);
        let (in_flight, is_open) = (run.sent - saved.entries, root.end.is_none());
        let (is_appending, is_naming) = (phase == Phase::Appending, matches!(phase, Phase::Naming(_)));
        let has_batch = state.oldest < self.batches;
        match action {
            Action::Send if is_appending && is_open => {
                (in_flight < self.most_in_flight && state.oldest + in_flight < self.batches).then_some(())?;
                state.runs[usize::from(saved.run)].push(batch << in_flight, in_flight + 1);
            }
            Action::Hear
                if is_appending && in_flight > 0 && (is_open || self.has(Flaw::BelievedAfterCut)) =>
            {
                if run.on_both() > saved.entries {
                    state.workers[OWNER].saved.entries += 1;
                    state.acknowledge();
                } else if run.copies.iter().all(|copy| copy.is_restamped && copy.holds <= saved.entries) {
                    state.refused |= run.batches(saved.entries, run.sent);
                    state.workers[OWNER].phase = Phase::Stopped;
                } else {
                    return None;
                }
            }
            Action::Cut if is_open && (is_appending || is_naming) => {
                if self.has(Flaw::EndsAfterFlight) {
                    state.workers[OWNER].saved.entries = run.on_either();
                }
                state.amend(OWNER, Some(state.workers[OWNER].saved.entries));
            }
            Action::Refuse if has_batch => {
                let is_left_out = !is_open && (counted == root.number || self.has(Flaw::RefusedEarly));
                (is_appending && is_left_out || is_naming && self.has(Flaw::RefusedWhileNamed))
                    .then_some(())?;
                state.refused |= batch;
                state.oldest += 1;
                state.workers[OWNER].phase = Phase::Appending;
            }
            Action::Open if is_appending && !is_open && has_batch => {
                let unused = (1..=self.new_runs.into()).find(|&run: &usize| state.runs[run].sent == 0)?;
                state.open(OWNER, unused, saved, batch);
            }
            Action::GiveUpOpening if matches!(phase, Phase::Opening(_)) => {
                state.workers[OWNER].phase = Phase::Appending;
            }
            _ => return None,
        }
        Some(())
    }

    fn settle(&self, state: &mut State, heir: usize) -> Option<()> {
        let Worker { phase: Phase::Settling(fenced), root, .. } = state.workers[heir] else { return None };
        let run = state.runs[usize::from(root.run)];
        let (entries, lone, goes_on) = match (root.end, fenced) {
            (Some(end), _) => (end, 0, false),
            (None, [Some(first), Some(second)]) => (first.min(second), 0, first == second),
            (None, [Some(holds), None] | [None, Some(holds)]) => {
                let unsaved = run.entries[..holds.into()].last().map_or(0, |entry| entry.unsaved);
                match self.flaw {
                    Some(Flaw::DropsLoneBatches) => (holds - unsaved, 0, false),
                    Some(Flaw::TrustsLoneBatches) => (holds, 0, false),
                    _ => (holds - unsaved, run.batches(holds - unsaved, holds), false),
                }
            }
            (None, [None, None]) => return None,
        };
        let saved = Position { run: root.run, entries };
        state.workers[heir].saved = saved;
        if lone == 0 {
            state.workers[heir].phase = Phase::Naming(state.amend(heir, (!goes_on).then_some(entries)));
        } else {
            state.open(heir, RUNS - heir, saved, lone);
        }
        Some(())
    }

    fn count(&self, state: &mut State, worker: usize) -> Option<()> {
        let Worker { phase: Phase::Naming(number), counted, saved, .. } = state.workers[worker] else {
            return None;
        };
        let haste = if worker == OWNER { Flaw::AcknowledgedUnnamed } else { Flaw::ServesEarly };
        (counted >= number || self.has(haste)).then_some(())?;
        state.workers[worker].phase = if worker == OWNER {
            state.acknowledge();
            Phase::Appending
        } else {
            let read = |(run, end): (&Run, u8)| {
                run.batches(0, if self.has(Flaw::ReadsPastTheEnd) { run.on_both().max(end) } else { end })
            };
            Phase::Serving(state.ends(saved).map(read).fold(0, |all, batches| all | batches))
        };
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::LandBatch { run, copy } => {
                let (sent, copy) = (state.runs[run].sent, &mut state.runs[run].copies[copy]);
                (copy.holds < sent && !copy.is_restamped).then(|| copy.holds += 1)
            }
            Action::LandRoot { worker, sent, seat } => {
                let (root, seat) = (state.workers[worker].sent_roots[sent], &mut state.seats[seat]);
                (seat.epoch <= root.epoch && seat.root < root).then_some(())?;
                (seat.epoch, seat.root, seat.stored[worker]) = (root.epoch, root, root.number);
                let counts =
                    state.seats.iter().filter(|seat| seat.stored[worker] == root.number).count() >= 2;
                let counted = &mut state.workers[worker].counted;
                *counted = (*counted).max(if counts { root.number } else { 0 });
                Some(())
            }
            Action::Promise { heir, seat } => {
                let (worker, seat) = (&mut state.workers[heir], &mut state.seats[seat]);
                let Phase::Promising(promised) = worker.phase else { return None };
                (seat.epoch < heir as u8).then_some(())?;
                (seat.epoch, worker.root) = (heir as u8, worker.root.max(seat.root));
                let has_enough = promised == 1 || self.has(Flaw::OneSeat);
                worker.phase = if has_enough { Phase::Settling([None; 2]) } else { Phase::Promising(1) };
                Some(())
            }
            Action::Fence { heir, copy } => {
                let Worker { phase: Phase::Settling(fenced), root, .. } = &mut state.workers[heir] else {
                    return None;
                };
                (root.end.is_none() && fenced[copy].is_none()).then_some(())?;
                let found = &mut state.runs[usize::from(root.run)].copies[copy];
                found.is_restamped = !self.has(Flaw::Unfenced);
                fenced[copy] = Some(found.holds);
                Some(())
            }
            Action::Name(worker) => {
                let Phase::Opening(run) = state.workers[worker].phase else { return None };
                let sent = &state.runs[usize::from(run)];
                let holds = if self.has(Flaw::NamedEarly) { sent.on_either() } else { sent.on_both() };
                (holds > 0).then_some(())?;
                state.workers[worker].saved = Position { run, entries: 1 };
                state.workers[worker].phase = Phase::Naming(state.amend(worker, None));
                Some(())
            }
            Action::Settle(heir) => self.settle(state, heir),
            Action::Count(worker) => self.count(state, worker),
            _ => self.step_of_owner(state, action),
        }
    }
}

impl Model for Runs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        assert!(usize::from(self.batches) <= MOST_BATCHES && usize::from(self.new_runs) + OWNERS <= RUNS);
        let (root, saved) = Default::default();
        let worker = |phase| Worker { phase, root, sent_roots: Vec::new(), counted: 0, saved };
        let workers = [Phase::Appending, Phase::Promising(0), Phase::Promising(0)].map(worker);
        let (seats, runs) = Default::default();
        vec![State { seats, runs, workers, oldest: 0, acknowledged: 0, refused: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Send, Hear, Cut, Refuse, Open, GiveUpOpening]);
        for run in (0..RUNS).filter(|&run| state.runs[run].on_both() < state.runs[run].sent) {
            actions.extend((0..2).map(|copy| LandBatch { run, copy }));
        }
        for worker in 0..=self.heirs {
            let Worker { phase, sent_roots, .. } = &state.workers[worker];
            for sent in 0..sent_roots.len() {
                actions.extend((0..SEATS).map(|seat| LandRoot { worker, sent, seat }));
            }
            match phase {
                Phase::Promising(_) => actions.extend((0..SEATS).map(|seat| Promise { heir: worker, seat })),
                Phase::Settling(_) => {
                    actions.extend((0..2).map(|copy| Fence { heir: worker, copy }).chain([Settle(worker)]));
                }
                Phase::Opening(_) => actions.push(Name(worker)),
                Phase::Naming(_) => actions.push(Count(worker)),
                Phase::Appending | Phase::Serving(_) | Phase::Stopped => {}
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        self.step(&mut state, action)?;
        state.seats.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.served().all(|set| state.acknowledged & !set == 0)
            }),
            Property::always(LEFT_OUT, |_, state: &State| state.served().all(|set| state.refused & set == 0)),
            Property::always(AGREED, |_, state: &State| state.served().min() == state.served().max()),
            Property::always(COPIED, |_, state: &State| {
                let relies = |it: &&Worker| matches!(it.phase, Phase::Appending | Phase::Serving(_));
                let mut ends = state.workers.iter().filter(relies).flat_map(|it| state.ends(it.saved));
                ends.all(|(run, end)| run.on_both() >= end)
            }),
            Property::sometimes(
                "every heir serves from the owner's last run, while the first has a batch that landed late",
                |model: &Runs, state: &State| {
                    let (first, last) = (&state.runs[0], model.new_runs);
                    let has_late_batch = state.runs[1].opening.is_some_and(|it| first.on_both() > it.entries);
                    let is_last = state.workers[1].saved.run == last;
                    state.served().count() == model.heirs && is_last && has_late_batch
                },
            ),
            Property::sometimes("an heir serves what it has appended again", |_, state: &State| {
                matches!(state.workers[1].phase, Phase::Serving(_)) && state.runs[RUNS - 1].sent > 0
            }),
        ]
    }
}
