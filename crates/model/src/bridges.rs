//! An owner bridges a late log by side logs on three seats, and an heir lays what it finds there over the log (C61 to C65).
//!
//! The log is abstract: an heir finds all that was saved, and any prefix of the rest. [`crate::runs`] covers that.
//! The owner may open a bridge at any step, entries and roots land at any later time, and one seat may go back to an empty disk.

use stateright::{Model, Property};

pub const KEPT: &str = "an heir keeps every batch that was acknowledged";
pub const WHOLE: &str = "an heir has the outcome of a prefix of the batches";
pub const LEFT_OUT: &str = "an heir keeps no batch that was said not to be applied";

const SEATS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A batch is acknowledged from one side log.
    OneSeat,
    /// An entry counts though the lease was revoked before it.
    UncheckedLease,
    /// A batch that the log refuses is said not to be applied, though it was posted.
    RefusedUnderBridge,
    /// A bridge opens without the followers that have left for the log.
    OpensWithoutFollowers,
    /// The log is sent a batch that has been posted, and not yet shown.
    LogRunsAhead,
    /// An heir goes by the side log that has least.
    Shortest,
    /// A bridge closes before the log has saved what was shown.
    ClosesUnsaved,
    /// The log goes on before the closing root counts.
    GoesOnEarly,
    /// A restarted seat is made trusted under an open bridge.
    TrustsUnderBridge,
    /// A side log's successor begins where that one ended.
    RenewsInPart,
}

#[derive(Clone, Copy, Debug)]
pub struct Bridges {
    pub batches: u8,
    pub bridges: u8,
    pub flaw: Option<Flaw>,
}

/// The outcome of the batches after `from`, up to `to`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entries {
    bridge: u8,
    from: u8,
    to: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Flight {
    #[default]
    None,
    Sent(Entries),
    /// The look at the lease follows it.
    Landed(Entries),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    /// The number in its root.
    bridge: u8,
    entries: Entries,
    is_untrusted: bool,
    flight: Flight,
    /// Of the open bridge, as far as the owner knows.
    holds: u8,
    /// By the heir, which has first revoked its lease. An entry that lands between the two is like one whose look comes late.
    read: Option<Entries>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Open {
    /// What the log had saved when it opened, and what had left for the log.
    base: u8,
    sent: u8,
    posted: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; SEATS],
    has_gone_back: bool,
    /// In the owner's newest root, and in the latest that counts.
    bridge: u8,
    counted: u8,
    open: Option<Open>,
    /// To the log, and by it.
    sent: u8,
    saved: u8,
    acknowledged: u8,
    /// The batches after this many were said not to be applied.
    denied_after: Option<u8>,
    /// Where the heir has fenced the log.
    fenced: Option<u8>,
    /// What the heir serves. `Some(None)` is a mixture that never was.
    served: Option<Option<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Send,
    Save,
    Deny,
    /// With a batch that has yet to leave, or with those that have.
    Open,
    Post,
    SendEntry(usize),
    /// In a new side log.
    SendWhole(usize),
    Land(usize),
    Look(usize),
    Show,
    Close,
    WriteRoot(usize),
    GoBack(usize),
    Trust(usize),
    Take(usize),
    Fence(u8),
    Settle,
}

impl Seat {
    fn is_taken(&self) -> bool {
        self.read.is_some()
    }
}

impl Bridges {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn step_of_owner(&self, state: &mut State, action: Action) -> Option<()> {
        let is_past_bridge =
            state.open.is_none() && (state.counted == state.bridge || self.has(Flaw::GoesOnEarly));
        let State { bridge, sent, saved, acknowledged, .. } = *state;
        match (action, state.open) {
            (Action::Send, None) if is_past_bridge && sent < self.batches => state.sent += 1,
            (Action::Send, Some(open)) => {
                let most =
                    if self.has(Flaw::LogRunsAhead) { open.posted } else { acknowledged.max(open.sent) };
                state.sent = (sent < most).then_some(most)?;
            }
            (Action::Save, _) if saved < state.fenced.unwrap_or(sent) => {
                (state.saved, state.acknowledged) = (saved + 1, acknowledged.max(saved + 1));
            }
            (Action::Deny, open) if saved == acknowledged && state.fenced.unwrap_or(sent) == saved => {
                (is_past_bridge || open.is_some() && self.has(Flaw::RefusedUnderBridge)).then_some(())?;
                state.denied_after = Some(saved);
            }
            (Action::Open, None) if is_past_bridge && bridge < self.bridges && saved < self.batches => {
                state.seats.iter().all(|seat| !seat.is_untrusted).then_some(())?;
                let sent =
                    if self.has(Flaw::OpensWithoutFollowers) { saved + 1 } else { sent.max(saved + 1) };
                state.open = Some(Open { base: saved, sent, posted: sent });
            }
            (Action::Post, Some(open)) if open.posted == acknowledged && acknowledged < self.batches => {
                state.open = Some(Open { posted: open.posted + 1, ..open });
            }
            (Action::SendEntry(at) | Action::SendWhole(at), Some(open)) => {
                let seat = &mut state.seats[at];
                (seat.flight == Flight::None && seat.holds < open.posted && !seat.is_untrusted)
                    .then_some(())?;
                let is_partial = action == Action::SendWhole(at) && self.has(Flaw::RenewsInPart);
                let from = if is_partial { open.base.max(seat.holds) } else { open.base };
                seat.flight = Flight::Sent(Entries { bridge, from, to: open.posted });
            }
            (Action::Show, Some(_)) => {
                let holders = state.seats.iter().filter(|seat| seat.holds > acknowledged).count();
                (holders >= if self.has(Flaw::OneSeat) { 1 } else { 2 }).then_some(())?;
                state.acknowledged += 1;
            }
            (Action::Close, Some(open)) => {
                (acknowledged >= open.sent && (saved == acknowledged || self.has(Flaw::ClosesUnsaved)))
                    .then_some(())?;
                (state.open, state.bridge) = (None, bridge + 1);
                state.seats.iter_mut().for_each(|seat| seat.holds = 0);
            }
            (Action::Trust(at), open) if state.seats[at].is_untrusted => {
                (open.is_none() || self.has(Flaw::TrustsUnderBridge)).then_some(())?;
                state.seats.iter().all(|seat| !seat.is_taken()).then_some(())?;
                (state.seats[at].is_untrusted, state.seats[at].bridge) = (false, bridge);
            }
            _ => return None,
        }
        Some(())
    }

    fn settle(&self, state: &State) -> Option<Option<u8>> {
        let read = || state.seats.iter().filter(|seat| seat.read.is_some());
        (read().count() == SEATS || read().filter(|seat| !seat.is_untrusted).count() >= 2).then_some(())?;
        let (logged, bridge) = (state.fenced?, read().map(|seat| seat.bridge).max()?);
        let found =
            read().filter_map(|seat| seat.read).filter(|entries| entries.bridge == bridge && entries.to > 0);
        let chosen = match self.has(Flaw::Shortest) {
            true => found.min_by_key(|entries| entries.to),
            false => found.max_by_key(|entries| entries.to),
        };
        Some(chosen.map_or(Some(logged), |it| (it.from..=it.to).contains(&logged).then_some(it.to)))
    }
}

impl Model for Bridges {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Send, Save, Deny, Open, Post, Show, Close, Settle]);
        actions.extend((0..=self.batches).map(Fence));
        for step in [SendEntry, SendWhole, Land, Look, WriteRoot, Trust, Take] {
            actions.extend((0..SEATS).map(step));
        }
        // The seats are alike.
        actions.push(GoBack(0));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Land(at) => {
                let seat = &mut state.seats[at];
                let Flight::Sent(entries) = seat.flight else { return None };
                // Nobody reads it again.
                let kept = if seat.is_taken() { seat.entries } else { entries };
                (seat.entries, seat.flight) = (kept, Flight::Landed(entries));
            }
            Action::Look(at) => {
                let seat = &mut state.seats[at];
                let Flight::Landed(entries) = std::mem::take(&mut seat.flight) else { return None };
                if entries.bridge == last.bridge && (!seat.is_taken() || self.has(Flaw::UncheckedLease)) {
                    seat.holds = entries.to;
                }
            }
            Action::WriteRoot(at) if !last.seats[at].is_taken() => {
                state.seats[at].bridge = last.bridge;
                if state.seats.iter().filter(|it| it.bridge == last.bridge && !it.is_untrusted).count() >= 2 {
                    state.counted = last.bridge;
                }
            }
            // The owner still goes by what it heard. The heir uses no seat in two boots.
            Action::GoBack(at) if !last.has_gone_back && !last.seats[at].is_taken() => {
                state.has_gone_back = true;
                state.seats[at] = Seat { is_untrusted: true, holds: last.seats[at].holds, ..Seat::default() };
            }
            Action::Take(at) if !last.seats[at].is_taken() => {
                state.seats[at].read = Some(last.seats[at].entries);
            }
            Action::Fence(end) if last.fenced.is_none() && (last.saved..=last.sent).contains(&end) => {
                (last.seats.iter().filter(|seat| seat.is_taken()).count() >= 2).then_some(())?;
                state.fenced = Some(end);
            }
            Action::Settle if last.served.is_none() => state.served = Some(self.settle(last)?),
            _ if last.denied_after.is_none() => self.step_of_owner(&mut state, action)?,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.served.flatten().is_none_or(|it| it >= state.acknowledged)
            }),
            Property::always(WHOLE, |_, state: &State| state.served != Some(None)),
            Property::always(LEFT_OUT, |_, state: &State| {
                state.served.flatten().zip(state.denied_after).is_none_or(|(served, most)| served <= most)
            }),
            Property::sometimes(
                "an heir keeps a batch of the last bridge that the log lacks",
                |model: &Bridges, state: &State| {
                    state.bridge + 1 == model.bridges
                        && state.served.is_some()
                        && state.fenced < Some(state.acknowledged)
                },
            ),
        ]
    }
}
