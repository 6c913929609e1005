//! An owner sends several batches at once to the two copies of a run, and an heir settles it (S30, S231, C6 to C9).
//!
//! Each copy applies the batches in order, if it has the one before and has not been re-stamped. The owner hears the
//! answers in order, and may give up on one at any time. The root is one register here: [`crate::seats`] covers that.

use stateright::{Model, Property};

pub const KEPT: &str = "an heir keeps every batch that was acknowledged";
pub const LEFT_OUT: &str = "an heir keeps no batch that was said not to be applied";
pub const COPIED: &str = "what an heir takes to be on both copies is on both";

const BATCHES: usize = 5;
/// The batch after this many crosses into the next segment, and so comes in two pieces.
const BEFORE_CROSSING: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A marker counts only its own batch as unsaved.
    UncountedFollowers,
    /// Followers are said not to be applied while the batch ahead of them is in doubt.
    DoubtlessFollowers,
    /// A follower's answers are believed after a root has ended the run.
    BelievedAfterCut,
    /// A crossing batch's link is sent before its part in the new segment.
    LinkFirst,
}

#[derive(Clone, Copy, Debug)]
pub struct Appends {
    pub most_in_flight: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct LogCopy {
    /// The batches that have reached it. It refused those beyond the ones that it `holds`.
    seen: usize,
    holds: usize,
    is_restamped: bool,
    has_first_piece: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Settlement {
    on_both: usize,
    /// With those that it appends again.
    kept: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// For each batch that has been sent, the count of unsaved ones in its marker.
    markers: Vec<usize>,
    copies: [LogCopy; 2],
    acknowledged: usize,
    /// The batches after this many were said not to be applied.
    denied_after: Option<usize>,
    has_stopped: bool,
    /// Where a root that counts ends the run.
    run_end: Option<usize>,
    /// An heir has the seats, so no root of the owner can count.
    is_deposed: bool,
    settlement: Option<Settlement>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Send,
    Arrive(usize),
    /// Of the batch that crosses.
    FirstPiece(usize),
    /// The answers to the oldest batch in flight.
    Hear,
    /// The owner stops waiting for those.
    Cut,
    Depose,
    Restamp(usize),
    SettleByBoth,
    SettleBy(usize),
}

impl Appends {
    fn doubt(&self, state: &mut State) {
        let in_doubt = match self.flaw {
            Some(Flaw::DoubtlessFollowers) => state.acknowledged + 1,
            _ => state.markers.len(),
        };
        (state.denied_after, state.has_stopped) = (Some(in_doubt), true);
    }
}

impl Model for Appends {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Send, Hear, Cut, Depose, SettleByBoth]);
        actions
            .extend((0..2).flat_map(|copy| [Arrive(copy), FirstPiece(copy), Restamp(copy), SettleBy(copy)]));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, sent, oldest) = (last.clone(), last.markers.len(), last.acknowledged);
        let may_settle = |copy: usize| last.copies[copy].is_restamped && last.settlement.is_none();
        match action {
            Action::Send if !last.has_stopped && sent < BATCHES.min(oldest + self.most_in_flight) => {
                let is_counted = self.flaw != Some(Flaw::UncountedFollowers);
                state.markers.push(if is_counted { sent - oldest + 1 } else { 1 });
            }
            Action::Arrive(copy) if last.copies[copy].seen < sent => {
                let copy = &mut state.copies[copy];
                copy.holds += usize::from(copy.holds == copy.seen && !copy.is_restamped);
                copy.seen += 1;
            }
            Action::FirstPiece(copy)
                if last.copies[copy].seen == BEFORE_CROSSING && sent > BEFORE_CROSSING =>
            {
                state.copies[copy].has_first_piece |= !last.copies[copy].is_restamped;
            }
            Action::Hear if !last.has_stopped && last.copies.iter().all(|copy| copy.seen > oldest) => {
                match last.copies.iter().filter(|copy| copy.holds > oldest).count() {
                    2 => state.acknowledged += 1,
                    1 => self.doubt(&mut state),
                    _ => (state.denied_after, state.has_stopped) = (Some(oldest), true),
                }
            }
            Action::Cut if !last.has_stopped && last.is_deposed => self.doubt(&mut state),
            Action::Cut if !last.has_stopped && last.run_end.is_none() => {
                state.run_end = Some(oldest);
                if self.flaw != Some(Flaw::BelievedAfterCut) {
                    (state.denied_after, state.has_stopped) = (Some(oldest), true);
                }
            }
            Action::Depose if !last.is_deposed => {
                state.is_deposed = true;
                state.settlement = last.run_end.map(|end| Settlement { on_both: end, kept: end });
            }
            Action::Restamp(copy) if last.is_deposed => state.copies[copy].is_restamped = true,
            Action::SettleByBoth if may_settle(0) && may_settle(1) => {
                let shorter = last.copies[0].holds.min(last.copies[1].holds);
                state.settlement = Some(Settlement { on_both: shorter, kept: shorter });
            }
            Action::SettleBy(copy) if may_settle(copy) => {
                let LogCopy { holds: kept, has_first_piece, .. } = last.copies[copy];
                // Nobody finds a piece in a segment that has no link.
                let ends_in_claim =
                    self.flaw == Some(Flaw::LinkFirst) && has_first_piece && kept == BEFORE_CROSSING;
                let unsaved = last.markers[..kept].last().filter(|_| !ends_in_claim).unwrap_or(&0);
                state.settlement = Some(Settlement { on_both: kept - unsaved, kept });
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.settlement.is_none_or(|it| it.kept >= state.acknowledged)
            }),
            Property::always(LEFT_OUT, |_, state: &State| {
                state.settlement.zip(state.denied_after).is_none_or(|(it, most)| it.kept <= most)
            }),
            Property::always(COPIED, |_, state: &State| {
                state.settlement.is_none_or(|it| state.copies.iter().all(|copy| copy.holds >= it.on_both))
            }),
            Property::sometimes(
                "an heir appends again as many as can be in flight",
                |model: &Appends, state: &State| {
                    state.settlement.is_some_and(|it| it.kept - it.on_both == model.most_in_flight)
                },
            ),
        ]
    }
}
