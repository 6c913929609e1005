//! The standing order gives up one copy of a run, and that node later erases its disk (C24, C27, C28).
//!
//! The **absent** copy stops at any moment, and its disk is sound. Its **partner** restarts at any moment, on any earlier
//! state of its disk. Neither needs a seat: the root is one register here, and [`crate::seats`] covers that.

use stateright::{Model, Property};

pub const SOMEWHERE: &str = "some disk has every batch that was acknowledged";
pub const WARNED: &str = "once an owner has missed the absent copy, no heir cuts off an acknowledged batch";

const BATCHES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// An owner leaves an idle run open, though it misses a copy.
    IdleRunStaysOpen,
    /// The node erases its disk once the pool looks sound.
    ErasesUncompared,
    /// The node compares its log, and does not check the pool's copies.
    ErasesUnchecked,
}

#[derive(Clone, Copy, Debug)]
pub struct Erasing {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Absence {
    #[default]
    None,
    Stopped,
    GivenUp,
    Erased,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// How many batches each disk holds.
    on_absent: u8,
    on_partner: u8,
    acknowledged: u8,
    absence: Absence,
    has_partner_restarted: bool,
    is_owner_dead: bool,
    was_missed: bool,
    /// Where a root ends the run.
    run_end: Option<u8>,
    parting: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ReachAbsent,
    ReachPartner,
    Acknowledge,
    Stop,
    Miss,
    KillOwner,
    /// With so many batches.
    RestartPartner(u8),
    GiveUp,
    Settle,
    Erase,
}

impl Model for Erasing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            ReachAbsent,
            ReachPartner,
            Acknowledge,
            Stop,
            Miss,
            KillOwner,
            GiveUp,
            Settle,
            Erase,
        ]);
        actions.extend((0..=state.on_partner).map(RestartPartner));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let is_appending = !last.is_owner_dead && last.run_end.is_none() && last.acknowledged < BATCHES;
        let next = last.acknowledged + 1;
        match action {
            Action::ReachAbsent if is_appending && last.absence == Absence::None => state.on_absent = next,
            Action::ReachPartner if is_appending && !last.has_partner_restarted => state.on_partner = next,
            Action::Acknowledge if is_appending => {
                state.acknowledged = last.acknowledged.max(last.on_absent.min(last.on_partner));
            }
            Action::Stop if last.absence == Absence::None => state.absence = Absence::Stopped,
            Action::Miss if !last.is_owner_dead && last.absence != Absence::None => {
                state.was_missed = true;
                if self.flaw != Some(Flaw::IdleRunStaysOpen) {
                    state.run_end = Some(last.acknowledged);
                }
            }
            Action::KillOwner => state.is_owner_dead = true,
            Action::RestartPartner(held) => (state.on_partner, state.has_partner_restarted) = (held, true),
            Action::GiveUp if last.absence == Absence::Stopped && last.run_end <= Some(last.on_partner) => {
                state.absence = Absence::GivenUp;
            }
            Action::Settle
                if last.is_owner_dead && last.run_end.is_none() && last.absence == Absence::GivenUp =>
            {
                state.run_end = Some(last.on_partner);
                state.parting = state.run_end.filter(|_| last.has_partner_restarted);
            }
            Action::Erase if last.absence == Absence::GivenUp => {
                let is_sound = last.run_end? <= last.on_partner || self.flaw == Some(Flaw::ErasesUnchecked);
                let has_nothing_newer = last.parting.is_none_or(|end| last.on_absent <= end)
                    || self.flaw == Some(Flaw::ErasesUncompared);
                (is_sound && has_nothing_newer).then_some(())?;
                // A repair has made another copy of all that the pool has.
                (state.absence, state.on_absent) = (Absence::Erased, last.on_partner);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SOMEWHERE, |_, state: &State| {
                state.on_absent.max(state.on_partner) >= state.acknowledged
            }),
            Property::always(WARNED, |_, state: &State| {
                !state.was_missed || state.run_end.is_none_or(|end| end >= state.acknowledged)
            }),
            Property::sometimes("a disk is erased after a loss of power", |_, state: &State| {
                state.absence == Absence::Erased && state.parting == Some(BATCHES)
            }),
        ]
    }
}
