//! M50 and M51: heirs race for a dead owner's seats, and the race ends with an owner.
//!
//! A step is one verb or one look, so an heir may pause anywhere, and acts on what it read long ago. There are no marks and no
//! time-outs, which in the product only end the wait for a rival that is stuck. Every step uses up part of a bounded number of epochs, so each run ends. It is then enough
//! to look at the states in which no live heir can do anything.

use stateright::{Model, Property};

use crate::OWNERS;

pub const OWNED: &str = "once no heir can do anything, a live one has two seats that answer";
pub const FEW_ROUNDS: &str = "each fault costs one round, and rivalry two";
pub const NO_SPLIT: &str = "with no fault but a seat that all know to be away, the first round decides";

const SEATS: usize = 3;
/// The seat that may be away. Of the others, all ask for the lower first.
const THIRD: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Heirs ask for all seats at once, though one is away.
    AnyOrder,
    NobodyMends,
    /// An heir that finds two seats free bids, though a live rival has a later promise on the third.
    NobodyDefers,
    /// Each rival that has a seat tries again.
    AllMend,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Away {
    None,
    /// From the start, and all know.
    Known,
    /// From any step on, and no attempt allows for it.
    Later,
}

#[derive(Clone, Copy, Debug)]
pub struct Rivals {
    pub away: Away,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Promise {
    epoch: u8,
    /// `None` for the dead owner.
    heir: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Heir {
    #[default]
    Watching,
    Taking {
        epoch: u8,
        asked: [bool; SEATS],
    },
    Dead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Promise; SEATS],
    heirs: [Heir; OWNERS],
    is_one_away: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Look(usize),
    Promise(usize, usize),
    End(usize),
    Die(usize),
    LoseSeat,
}

impl State {
    fn answering(&self) -> impl DoubleEndedIterator<Item = usize> + Clone {
        (0..SEATS).filter(|&seat| seat != THIRD || !self.is_one_away)
    }

    fn holder(&self) -> Option<usize> {
        (0..OWNERS)
            .find(|&heir| self.answering().filter(|&it| self.seats[it].heir == Some(heir)).count() >= 2)
    }

    /// The first of the seats with the greatest epoch.
    fn latest(&self) -> Promise {
        self.answering().rev().map(|seat| self.seats[seat]).max_by_key(|it| it.epoch).unwrap_or_default()
    }

    fn deaths(&self) -> u8 {
        self.heirs.iter().filter(|&&heir| heir == Heir::Dead).count() as u8
    }
}

impl Rivals {
    fn is_due(&self, state: &State, me: usize) -> bool {
        let names = || state.answering().map(|seat| state.seats[seat].heir);
        let is_free = |heir: &Option<usize>| heir.is_none_or(|it| it == me || state.heirs[it] == Heir::Dead);
        let mends = match self.flaw {
            Some(Flaw::NobodyMends) => false,
            Some(Flaw::AllMend) => names().any(|heir| heir == Some(me)),
            _ => state.latest().heir == Some(me),
        };
        let defers =
            !is_free(&state.latest().heir) && !matches!(self.flaw, Some(Flaw::NobodyDefers | Flaw::AllMend));
        match state.holder() {
            _ if defers => false,
            Some(holder) => state.heirs[holder] == Heir::Dead,
            None => names().filter(is_free).count() >= 2 || mends,
        }
    }

    /// The seats that an attempt may still ask for.
    fn open_to(&self, state: &State, me: usize) -> Vec<usize> {
        let Heir::Taking { epoch, asked } = state.heirs[me] else { return Vec::new() };
        let is_ordered = self.away == Away::Known && self.flaw != Some(Flaw::AnyOrder);
        let has_first = state.seats[0] == Promise { epoch, heir: Some(me) };
        state.answering().filter(|&seat| !asked[seat] && (seat == 0 || has_first || !is_ordered)).collect()
    }

    fn work(&self, state: &State) -> Vec<Step> {
        let of_one = |me| match (state.heirs[me], self.open_to(state, me)) {
            (Heir::Watching, _) if self.is_due(state, me) => vec![Step::Look(me)],
            (Heir::Taking { .. }, seats) if seats.is_empty() => vec![Step::End(me)],
            (_, seats) => seats.into_iter().map(|seat| Step::Promise(me, seat)).collect(),
        };
        (0..OWNERS).flat_map(of_one).collect()
    }

    fn has_few_rounds(&self, state: &State) -> bool {
        let faults = state.deaths() + u8::from(state.is_one_away && self.away == Away::Later);
        state.latest().epoch <= 3 + faults
    }
}

impl Model for Rivals {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { is_one_away: self.away == Away::Known, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        if !self.has_few_rounds(state) {
            return;
        }
        actions.extend(self.work(state));
        actions.extend((0..OWNERS).map(Step::Die).filter(|_| usize::from(state.deaths()) + 1 < OWNERS));
        actions.extend((self.away == Away::Later).then_some(Step::LoseSeat));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Look(me) => {
                state.heirs[me] = Heir::Taking { epoch: state.latest().epoch + 1, asked: [false; SEATS] }
            }
            Step::Promise(me, seat) => {
                let Heir::Taking { epoch, asked } = &mut state.heirs[me] else { return None };
                asked[seat] = true;
                if state.seats[seat].epoch < *epoch {
                    state.seats[seat] = Promise { epoch: *epoch, heir: Some(me) };
                }
            }
            Step::End(me) => state.heirs[me] = Heir::Watching,
            Step::Die(heir) => state.heirs[heir] = Heir::Dead,
            Step::LoseSeat => state.is_one_away = true,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OWNED, |model: &Rivals, state| {
                !model.work(state).is_empty()
                    || state.holder().is_some_and(|it| state.heirs[it] != Heir::Dead)
            }),
            Property::always(FEW_ROUNDS, Rivals::has_few_rounds),
            Property::always(NO_SPLIT, |model: &Rivals, state: &State| {
                model.away != Away::Known || state.deaths() > 0 || state.latest().epoch <= 1
            }),
        ]
    }
}
