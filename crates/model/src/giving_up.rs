//! S23 and S22: a write that its client has given up never runs behind that client's later one.
//!
//! The client sends an old write, closes, and sends a new write of the same key by any way. No step takes any time, and any
//! process may stand still between any two of its steps, so the rule can rest only on the order of events. The close is in
//! the front's socket before the new write is sent. A client that has half-closed looks the same, and sends no new write.
//!
//! A front works in turns. It learns of the close as a turn begins, or by asking the kernel. It may read any socket at any
//! time. The old write's front is the owner's own, or sends it on a channel.

use stateright::{Model, Property};

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A front goes by what it knew when the turn began.
    TrustsTheTurn,
    /// A close that came with the write is excused.
    ExcusesHalfClose,
    /// A connection is dated from when it was accepted.
    DatesFromAccept,
    /// A permit names a reading of the owner's that was heard in this turn.
    UsesFreshReading,
    /// The permit of a client that has closed names a reading that was heard after it had connected.
    UsesLaterReading,
    /// A front gives its word in the turn in which it was asked.
    VouchesAtOnce,
    /// Other writes pass one that waits for its word.
    PassesDoubted,
    /// A partition's arrival does not count as a write.
    IgnoresArrival,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Through the old write's front.
    SameFront,
    /// Through another front, to the same owner.
    OtherFront,
    /// To an earlier owner, from which the partition then comes.
    FormerOwner,
}

#[derive(Clone, Copy, Debug)]
pub struct GivingUp {
    pub is_forwarded: bool,
    pub way: Way,
    pub flaw: Option<Flaw>,
}

/// What had happened by some moment. A reading of a clock tells no more than this, if the clock may stand still.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Moment {
    /// The front had passed the new write on.
    follows_leaving: bool,
    /// How many writes the owner had noted, as far as the front had heard.
    notes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Old {
    #[default]
    Unsent,
    Queued,
    Accepted,
    Readable,
    /// In its front's hands, where it may wait for any time.
    Taken,
    OnItsWay {
        notes: u8,
        is_last: bool,
    },
    Doubted {
        is_last: bool,
        word: Word,
    },
    Run,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Word {
    Asked,
    Heard,
    /// A turn has begun since.
    Due,
    Given(bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum New {
    #[default]
    Unsent,
    Sent,
    /// Its front has passed it on, behind the old write if that has left. Or the former owner has run it.
    OnItsWay {
        is_behind: bool,
    },
    Run,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    old: Old,
    new: New,
    has_closed: bool,
    knows_of_close: bool,
    notes: u8,
    has_stranger_written: bool,
    /// The owner's latest reading, on its way to the front.
    told: u8,
    present: Moment,
    turn_began: Moment,
    /// When the listener's queue was last seen empty.
    came_after: Moment,
    is_undone: bool,
    has_run_after_close: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Connect,
    Close,
    SendNew,
    BeginTurn,
    Accept,
    Take,
    PassOldOn,
    PassNewOn,
    /// A third client writes the key, so that a write may be doubted while its client is there.
    StrangerWrites,
    Tell,
    Hear,
    OldArrives,
    NewArrives,
    HearDoubt,
    GiveWord,
    WordArrives,
    /// The owner waits no longer, or the write comes back for any other reason.
    Return,
}

pub const KEPT: &str = "the new write is not undone";
pub const SERVED: &str = "a write is refused only after another";

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    fn run_old(&mut self) {
        let has_new_run = self.new == New::Run;
        (self.old, self.is_undone, self.has_run_after_close) = (Old::Run, has_new_run, self.knows_of_close);
    }
}

impl GivingUp {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the front knows of a write since then. The owner's own front knows all that the owner has noted.
    fn has_write_since(&self, state: &State, since: Moment) -> bool {
        let present = state.present;
        present.follows_leaving && !since.follows_leaving || !self.is_forwarded && present.notes > since.notes
    }

    fn pass_old_on(&self, state: &mut State) -> Option<()> {
        require(state.old == Old::Taken)?;
        if self.has_write_since(state, state.turn_began) && !self.has(Flaw::TrustsTheTurn) {
            state.knows_of_close = state.has_closed;
        }
        let is_last = state.knows_of_close && !self.has(Flaw::ExcusesHalfClose);
        if is_last && self.has_write_since(state, state.came_after) {
            state.old = Old::Refused;
        } else if self.is_forwarded {
            let seen = match is_last && !self.has(Flaw::UsesLaterReading) {
                true => state.came_after,
                false if self.has(Flaw::UsesFreshReading) => state.present,
                false => state.turn_began,
            };
            state.old = Old::OnItsWay { notes: seen.notes, is_last };
        } else {
            // An owner runs nothing of a partition that has yet to come.
            require(self.way != Way::FormerOwner || !matches!(state.new, New::OnItsWay { .. }))?;
            state.run_old();
        }
        Some(())
    }

    fn new_arrives(&self, state: &mut State) -> Option<()> {
        let New::OnItsWay { is_behind } = state.new else { return None };
        require(!is_behind || !matches!(state.old, Old::OnItsWay { .. }))?;
        require(!matches!(state.old, Old::Doubted { .. }) || self.has(Flaw::PassesDoubted))?;
        state.new = New::Run;
        let is_noted = match self.way {
            // The owner leaves the order of one caller's writes to that.
            Way::SameFront => !self.is_forwarded,
            Way::OtherFront => true,
            Way::FormerOwner => !self.has(Flaw::IgnoresArrival),
        };
        if is_noted {
            self.note(state);
        }
        Some(())
    }

    fn note(&self, state: &mut State) {
        state.notes += 1;
        if !self.is_forwarded {
            (state.told, state.present.notes) = (state.notes, state.notes);
        }
    }

    fn old_arrives(&self, state: &mut State) -> Option<()> {
        let Old::OnItsWay { notes, is_last } = state.old else { return None };
        // A channel keeps its order, and a partition must have come.
        let is_awaited = state.new == New::OnItsWay { is_behind: false } && self.way != Way::OtherFront;
        require(!is_awaited)?;
        if state.notes > notes {
            state.old = Old::Doubted { is_last, word: Word::Asked };
        } else {
            state.run_old();
        }
        Some(())
    }
}

impl Model for GivingUp {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Connect,
            Close,
            SendNew,
            BeginTurn,
            Accept,
            Take,
            PassOldOn,
            PassNewOn,
            StrangerWrites,
        ]);
        actions.extend([Tell, Hear, OldArrives, NewArrives, HearDoubt, GiveWord, WordArrives, Return]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match (action, state.old) {
            (Action::Connect, Old::Unsent) => state.old = Old::Queued,
            (Action::Close, old) if old != Old::Unsent => state.has_closed = true,
            (Action::SendNew, _) if state.has_closed && state.new == New::Unsent => state.new = New::Sent,
            (Action::BeginTurn, old) => {
                state.turn_began = state.present;
                match old {
                    Old::Unsent => state.came_after = state.present,
                    Old::Queued => {}
                    _ => state.knows_of_close = state.has_closed,
                }
                match old {
                    // A new connection is first read in the next turn.
                    Old::Accepted => state.old = Old::Readable,
                    Old::Doubted { is_last, word: Word::Heard } => {
                        state.old = Old::Doubted { is_last, word: Word::Due }
                    }
                    _ => {}
                }
            }
            (Action::Accept, Old::Queued) => {
                state.old = Old::Accepted;
                if self.has(Flaw::DatesFromAccept) {
                    state.came_after = state.present;
                }
            }
            (Action::Take, Old::Readable) => state.old = Old::Taken,
            (Action::PassOldOn, _) => self.pass_old_on(&mut state)?,
            (Action::PassNewOn, old) if state.new == New::Sent => {
                let is_same = self.way == Way::SameFront;
                state.new = New::OnItsWay { is_behind: is_same && matches!(old, Old::OnItsWay { .. }) };
                state.present.follows_leaving = is_same && self.is_forwarded;
                if self.way == Way::FormerOwner {
                    // The later owner has admitted nothing yet.
                    require(!matches!(old, Old::Doubted { .. } | Old::Run))?;
                }
            }
            (Action::StrangerWrites, _) if !state.has_stranger_written => {
                state.has_stranger_written = true;
                self.note(&mut state);
            }
            (Action::Tell, _) => state.told = state.notes,
            (Action::Hear, _) => state.present.notes = state.told,
            (Action::OldArrives, _) => self.old_arrives(&mut state)?,
            (Action::NewArrives, _) => self.new_arrives(&mut state)?,
            (Action::HearDoubt, Old::Doubted { is_last, word: Word::Asked }) => {
                let word = if self.has(Flaw::VouchesAtOnce) { Word::Due } else { Word::Heard };
                state.old = Old::Doubted { is_last, word };
            }
            (Action::GiveWord, Old::Doubted { is_last, word: Word::Due }) => {
                state.old = Old::Doubted { is_last, word: Word::Given(!state.knows_of_close) }
            }
            (Action::WordArrives, Old::Doubted { is_last, word: Word::Given(is_wanted) }) => {
                match is_wanted {
                    true => state.run_old(),
                    false => state.old = if is_last { Old::Refused } else { Old::Taken },
                }
            }
            (Action::Return, Old::OnItsWay { .. } | Old::Doubted { .. }) => {
                state.old = Old::Taken;
                if let New::OnItsWay { is_behind } = &mut state.new {
                    *is_behind = false;
                }
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| !state.is_undone),
            Property::always(SERVED, |_, state: &State| {
                state.old != Old::Refused || state.has_stranger_written || state.new != New::Unsent
            }),
            Property::sometimes("a write runs after its half-close", |_, state: &State| {
                state.has_run_after_close
            }),
            Property::sometimes("a write is refused", |_, state: &State| state.old == Old::Refused),
        ]
    }
}
