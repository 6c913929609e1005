//! C1 to C4, C12 and C14: one partition's three seats, its owner, and two heirs.
//!
//! A step is one verb, so a worker may pause anywhere, for any time. A revocation and the CAS on the bytes that named
//! the lease are one step: that CAS succeeds only if nothing came between. Any memory node may restart, and the first
//! may come back with an old disk. A root stands for the set of writes that it leads to. An owner may suspend any seat
//! at any time, since it can be wrong about which is down.

use stateright::{Model, Property};

use crate::OWNERS;

pub const DURABLE: &str = "every later owner has each acknowledged write";
pub const FRESH: &str = "no read misses a write that was acknowledged before it began";
const SEATS: usize = 3;
const ALL: Set = 0b111;

/// Of seats, or of writes.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    EpochFalls,
    SameEpoch,
    CountsOnOne,
    RestartIsTrusted,
    LeaseResumes,
    AnyTwoSeats,
    NoSecondLook,
    NoRevocation,
    IgnoresEpoch,
    TrustsUnasked,
    ConfirmsOnOne,
    ConfirmsUntrusted,
    IgnoresSuspension,
    SuspendedCounts,
    FirmAtOnce,
    LiftedAtOnce,
    TentativeVouches,
}

#[derive(Clone, Copy, Debug)]
pub struct Seats {
    /// What each worker bids. The first is the owner.
    pub epochs: [u8; OWNERS],
    pub writes: u8,
    pub restarts: u8,
    /// How many roots may begin, change or lift a suspension.
    pub suspension_steps: u8,
    /// The one that the first root has.
    pub suspension: Option<Suspension>,
    /// Whether the old disk may be from any moment, and not only the first.
    pub has_any_old_disk: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Suspension {
    pub seat: u8,
    pub is_firm: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Root {
    epoch: u8,
    sequence: u8,
    writes: Set,
    suspension: Option<Suspension>,
}

impl Root {
    fn voters(self) -> Set {
        ALL & !self.suspension.map_or(0, |suspension| 1 << suspension.seat)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seat {
    epoch: u8,
    /// `None` after a restart, which ends every promise (C2).
    holder: Option<usize>,
    root: Root,
    is_trusted: bool,
    /// The workers whose lease here is unrevoked, and was named by the seat while that was trusted.
    confirms: [bool; OWNERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    /// Until it has chosen: the greatest that it has seen. Then the last that it has sent.
    root: Root,
    has_chosen: bool,
    /// Before it has chosen: the seats that it has looked at, and those that were trusted.
    seen: Set,
    trusted: Set,
    /// The seats that have acknowledged `root`.
    stored: Set,
    /// Of the last root of its own that counted.
    saved: Option<Set>,
    /// An untrusted seat, and those that it has found it still holds since it promised there.
    asking: Option<(usize, Set)>,
    /// What was acknowledged when its read began, and the seats that have confirmed it.
    reading: Option<(Set, Set)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; SEATS],
    workers: [Worker; OWNERS],
    writes: u8,
    restarts: u8,
    suspension_steps: u8,
    /// Of the first seat, once it has been copied.
    old_disk: Option<(u8, Root)>,
    read_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// By a worker, at a seat.
    Verb(usize, usize, Verb),
    Choose(usize),
    Write(usize),
    Suspend(usize, Option<Suspension>),
    BeginRead(usize),
    CopyDisk,
    Restart(usize),
    RollBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Take,
    Look,
    /// Puts the epoch of a worker that has chosen on a seat, and revokes nobody.
    Join,
    /// Reads a seat on behalf of this untrusted one.
    AskFor(usize),
    Store,
    Confirm,
}

impl Seats {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn first_seat(&self) -> Seat {
        let (epoch, confirms) = (self.epochs[0], [true, false, false]);
        let root = Root { epoch, suspension: self.suspension, ..Root::default() };
        Seat { epoch, holder: Some(0), root, is_trusted: true, confirms }
    }

    /// Whether one trusted voter can vouch for the other.
    fn is_firm(&self, root: Root) -> bool {
        root.suspension.is_some_and(|suspension| suspension.is_firm || self.has(Flaw::TentativeVouches))
    }

    fn may_choose(&self, Worker { root, seen, trusted, .. }: Worker) -> bool {
        let voters = if self.has(Flaw::IgnoresSuspension) { ALL } else { root.voters() };
        let is_vouched_for = self.is_firm(root) && seen == root.voters() && trusted != 0;
        (trusted & voters).count_ones() >= 2 || seen == ALL || is_vouched_for
    }

    fn may_suspend(&self, worker: Worker, new: Option<Suspension>) -> bool {
        let is_on_both = worker.stored & worker.root.voters() == worker.root.voters();
        match (worker.root.suspension, new) {
            (None, None) => false,
            (None, Some(new)) => !new.is_firm || self.has(Flaw::FirmAtOnce),
            (Some(old), None) => !old.is_firm && is_on_both || self.has(Flaw::LiftedAtOnce),
            (Some(old), Some(new)) => old.seat == new.seat && old != new && (old.is_firm || is_on_both),
        }
    }

    fn see(&self, worker: &mut Worker, seat: &Seat, bit: Set) {
        let rank = |root: &Root| (if self.has(Flaw::IgnoresEpoch) { 0 } else { root.epoch }, root.sequence);
        worker.root = std::cmp::max_by_key(worker.root, seat.root, rank);
        worker.seen |= bit;
        worker.trusted |= if seat.is_trusted || self.has(Flaw::AnyTwoSeats) { bit } else { 0 };
    }

    fn send(&self, state: &mut State, who: usize, at: usize, verb: Verb) -> Option<()> {
        let is_untrusted_own = |seat: &Seat| seat.holder == Some(who) && !seat.is_trusted;
        let may_ask = matches!(verb, Verb::AskFor(other) if is_untrusted_own(&state.seats[other]));
        let (worker, seat) = (&mut state.workers[who], &mut state.seats[at]);
        let (epoch, bit, holds) = (self.epochs[who], 1 << at, seat.holder == Some(who));
        match verb {
            Verb::Take if !worker.has_chosen && !holds => {
                let is_in_time = worker.seen == 0 || self.has(Flaw::NoSecondLook);
                (is_in_time && seat.epoch < epoch + u8::from(self.has(Flaw::SameEpoch))).then_some(())?;
                if let Some(rival) = seat.holder.filter(|_| !self.has(Flaw::NoRevocation)) {
                    seat.confirms[rival] = false;
                }
                (seat.epoch, seat.holder, seat.confirms[who]) = (epoch, Some(who), seat.is_trusted);
                if self.has(Flaw::NoSecondLook) {
                    self.see(worker, seat, bit);
                }
            }
            Verb::Look if !worker.has_chosen && holds => self.see(worker, seat, bit),
            Verb::Join
                if worker.has_chosen && !holds && (seat.epoch <= epoch || self.has(Flaw::EpochFalls)) =>
            {
                (seat.epoch, seat.holder) = (epoch, Some(who));
                seat.confirms[who] = seat.is_trusted || self.has(Flaw::ConfirmsUntrusted);
                worker.asking = None;
            }
            Verb::AskFor(other) if worker.has_chosen && holds && may_ask && other != at => {
                let found =
                    worker.asking.filter(|&(asked, _)| asked == other).map_or(1 << other, |(_, set)| set);
                let voters = worker.root.voters();
                let is_enough = self.is_firm(worker.root) && seat.is_trusted && voters == bit | 1 << other;
                worker.asking = Some((other, if is_enough { ALL } else { found | bit }));
            }
            Verb::Store if worker.has_chosen && holds => {
                let is_vouched_for = worker.asking.take_if(|(asked, _)| *asked == at) == Some((at, ALL));
                (seat.is_trusted || is_vouched_for || self.has(Flaw::TrustsUnasked)).then_some(())?;
                (seat.root, seat.is_trusted, seat.confirms[who]) = (worker.root, true, true);
                worker.stored |= bit;
                let voters = if self.has(Flaw::SuspendedCounts) { ALL } else { worker.root.voters() };
                if (worker.stored & voters).count_ones() >= 2 || self.has(Flaw::CountsOnOne) {
                    worker.saved = Some(worker.root.writes);
                }
            }
            Verb::Confirm if seat.confirms[who] => {
                let (acknowledged, confirmed) = worker.reading?;
                worker.reading = Some((acknowledged, confirmed | bit));
                if (confirmed | bit).count_ones() >= 2 || self.has(Flaw::ConfirmsOnOne) {
                    state.read_stale |= acknowledged & !worker.saved? != 0;
                    worker.reading = None;
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn restart(&self, state: &mut State, at: usize, disk: Seat) -> Option<()> {
        state.restarts = state.restarts.checked_sub(1)?;
        let confirms = disk.confirms.map(|confirms| confirms && self.has(Flaw::LeaseResumes));
        state.seats[at] =
            Seat { holder: None, is_trusted: self.has(Flaw::RestartIsTrusted), confirms, ..disk };
        Some(())
    }
}

impl Model for Seats {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (seat, mut workers) = (self.first_seat(), [Worker::default(); OWNERS]);
        workers[0] = Worker { root: seat.root, has_chosen: true, stored: ALL, saved: Some(0), ..workers[0] };
        let Seats { writes, restarts, suspension_steps, .. } = *self;
        let (seats, old_disk) = ([seat; SEATS], (!self.has_any_old_disk).then_some((seat.epoch, seat.root)));
        vec![State { seats, workers, writes, restarts, suspension_steps, old_disk, read_stale: false }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Verb::*;
        for who in 0..OWNERS {
            for verb in [Take, Look, Join, Store, Confirm].into_iter().chain((0..SEATS).map(AskFor)) {
                actions.extend((0..SEATS).map(|at| Action::Verb(who, at, verb)));
            }
            actions.extend([Action::Choose(who), Action::Write(who), Action::BeginRead(who)]);
            let each =
                (0..SEATS as u8).flat_map(|seat| [false, true].map(|is_firm| Suspension { seat, is_firm }));
            actions.extend(each.map(Some).chain([None]).map(|new| Action::Suspend(who, new)));
        }
        actions.extend((0..SEATS).map(Action::Restart).chain([Action::CopyDisk, Action::RollBack]));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Verb(who, at, verb) => self.send(&mut state, who, at, verb)?,
            Action::Choose(who) => {
                self.may_choose(state.workers[who]).then_some(())?;
                let root = Root { epoch: self.epochs[who], sequence: 0, ..state.workers[who].root };
                state.workers[who] = Worker { root, has_chosen: true, ..Worker::default() };
            }
            Action::Write(who) => {
                let worker = &mut state.workers[who];
                (worker.saved == Some(worker.root.writes)).then_some(())?;
                state.writes = state.writes.checked_sub(1)?;
                worker.root.writes |= 1 << state.writes;
                (worker.root.sequence, worker.stored) = (worker.root.sequence + 1, 0);
            }
            Action::Suspend(who, suspension) => {
                let worker = &mut state.workers[who];
                (worker.has_chosen && self.may_suspend(*worker, suspension)).then_some(())?;
                state.suspension_steps = state.suspension_steps.checked_sub(1)?;
                worker.root = Root { suspension, sequence: worker.root.sequence + 1, ..worker.root };
                worker.stored = 0;
            }
            Action::BeginRead(who) => {
                let acknowledged =
                    last.workers.iter().filter_map(|worker| worker.saved).fold(0, |all, own| all | own);
                // Only a read that would be stale is of interest.
                (acknowledged & !last.workers[who].saved? != 0).then_some(())?;
                state.workers[who].reading = Some((acknowledged, 0));
            }
            Action::Restart(at) => self.restart(&mut state, at, last.seats[at])?,
            Action::CopyDisk => {
                state.old_disk.replace((last.seats[0].epoch, last.seats[0].root)).is_none().then_some(())?;
            }
            Action::RollBack => {
                let (epoch, root) = last.old_disk?;
                self.restart(&mut state, 0, Seat { epoch, root, ..self.first_seat() })?;
            }
        }
        if state.restarts == 0 {
            // It is of no more use, and would only tell equal states apart.
            state.old_disk = Some(Default::default());
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Seats>> {
        let is_durable = |model: &Seats, state: &State| {
            let owners = || {
                state.workers.iter().zip(model.epochs).filter_map(|(own, epoch)| Some((epoch, own.saved?)))
            };
            owners().all(|(epoch, saved)| owners().all(|(later, kept)| later < epoch || saved & !kept == 0))
        };
        vec![
            Property::always(DURABLE, is_durable),
            Property::always(FRESH, |_, state: &State| !state.read_stale),
            Property::sometimes(
                "an heir trusts a restarted seat and writes",
                |model: &Seats, state: &State| {
                    let is_served =
                        |seat: &Seat| seat.is_trusted && seat.holder == Some(2) && seat.root.sequence > 0;
                    state.restarts < model.restarts && state.seats.iter().all(is_served)
                },
            ),
        ]
    }
}
