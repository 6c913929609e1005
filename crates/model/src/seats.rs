//! C1 to C4, C12, C14 and C15: one partition's three seats, its owner, and two heirs.
//!
//! A step is one verb, so a worker may pause anywhere, for any time. A revocation and the CAS on the bytes that named
//! the lease are one step: that CAS succeeds only if nothing came between. Any memory node may restart, and the first
//! may come back with an old disk, or run a second time on one, as a twin. Any verb may then go to either.
//! A root stands for the set of writes that it leads to. An owner may suspend any seat
//! at any time, since it can be wrong about which is down.

use stateright::{Model, Property};

use crate::OWNERS;

pub const DURABLE: &str = "every later owner has each acknowledged write";
pub const FRESH: &str = "no read misses a write that was acknowledged before it began";
const SEATS: usize = 3;
/// Where the first seat's twin is kept.
const TWIN: usize = SEATS;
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
    NamesNoBoot,
    VouchesUntold,
    AdmitsWhileFresh,
}

#[derive(Clone, Copy, Debug)]
pub struct Seats {
    /// What each worker bids. The first is the owner.
    pub epochs: [u8; OWNERS],
    pub writes: u8,
    pub restarts: u8,
    pub has_twin: bool,
    /// How many roots may admit a boot.
    pub admissions: u8,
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
    /// The one that is admitted for each seat. Zero admits any.
    boots: [u8; SEATS],
}

impl Root {
    fn admits(self, at: usize, boot: u8) -> bool {
        [0, boot].contains(&self.boots[at % SEATS])
    }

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
    boot: u8,
    /// It was made trusted in this boot, and still is unless another has been admitted.
    is_fresh: bool,
    /// The workers whose lease here is unrevoked, and was named by the seat while that was trusted.
    confirms: [bool; OWNERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    /// Until it has chosen: the greatest that it has seen. Then the last that it has sent.
    root: Root,
    has_chosen: bool,
    /// Before it has chosen: the seats that it has looked at, and the boots of those that were fresh.
    seen: Set,
    fresh: [Option<u8>; SEATS],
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
    seats: [Seat; SEATS + 1],
    has_twin: bool,
    admissions: u8,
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
    StartTwin,
    /// A root names the boot of this seat.
    Admit(usize, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Take,
    Look,
    /// Puts the epoch of a worker that has chosen on a seat, and revokes nobody.
    Join,
    /// Reads a seat on behalf of this untrusted one.
    AskFor(usize),
    /// Writes the root on a seat that is not trusted, and leaves that so.
    Tell,
    Store,
    Confirm,
}

/// A twin has its original's.
fn bit(at: usize) -> Set {
    1 << (at % SEATS)
}

impl Seats {
    fn has(&self, flaw: Flaw) -> bool {
        // Named boots cover for the second look, as far as this model goes.
        self.flaw == Some(flaw) || (self.flaw, flaw) == (Some(Flaw::NoSecondLook), Flaw::NamesNoBoot)
    }

    fn first_seat(&self) -> Seat {
        let (epoch, confirms) = (self.epochs[0], [true, false, false]);
        let root = Root { epoch, suspension: self.suspension, ..Root::default() };
        Seat { epoch, holder: Some(0), root, boot: 1, is_fresh: true, confirms }
    }

    /// Whether one trusted voter can vouch for the other.
    fn is_firm(&self, root: Root) -> bool {
        root.suspension.is_some_and(|suspension| suspension.is_firm || self.has(Flaw::TentativeVouches))
    }

    fn may_choose(&self, Worker { root, seen, fresh, .. }: Worker) -> bool {
        let is_trusted = |&at: &usize| fresh[at].is_some_and(|boot| root.admits(at, boot));
        let trusted: Set = (0..SEATS).filter(is_trusted).map(|at| 1 << at).sum();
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

    fn see(&self, worker: &mut Worker, seat: &Seat, at: usize) {
        let rank = |root: &Root| (if self.has(Flaw::IgnoresEpoch) { 0 } else { root.epoch }, root.sequence);
        worker.root = std::cmp::max_by_key(worker.root, seat.root, rank);
        worker.seen |= bit(at);
        worker.fresh[at % SEATS] = (seat.is_fresh || self.has(Flaw::AnyTwoSeats)).then_some(seat.boot);
    }

    /// Whether the seat at `at` may be asked on behalf of the `other`.
    fn may_ask(&self, state: &State, who: usize, at: usize, other: usize) -> bool {
        let (told, untrusted) = (state.seats[at].root, state.seats[other]);
        let names_it =
            |root: Root| root.epoch == self.epochs[who] && root.boots[other % SEATS] == untrusted.boot;
        let is_told = names_it(state.workers[who].root) && (names_it(told) || self.has(Flaw::VouchesUntold));
        bit(at) != bit(other)
            && untrusted.holder == Some(who)
            && !untrusted.is_fresh
            && (is_told || self.has(Flaw::NamesNoBoot))
    }

    fn send(&self, state: &mut State, who: usize, at: usize, verb: Verb) -> Option<()> {
        let may_ask = matches!(verb, Verb::AskFor(other) if self.may_ask(state, who, at, other));
        let (worker, seat) = (&mut state.workers[who], &mut state.seats[at]);
        let (epoch, own, holds) = (self.epochs[who], bit(at), seat.holder == Some(who));
        let is_admitted = worker.root.admits(at, seat.boot);
        let is_trusted = seat.is_fresh && is_admitted;
        let counting = if self.has(Flaw::SuspendedCounts) { ALL } else { worker.root.voters() };
        match verb {
            Verb::Take if !worker.has_chosen && !holds => {
                let is_in_time = worker.seen == 0 || self.has(Flaw::NoSecondLook);
                (is_in_time && seat.epoch < epoch + u8::from(self.has(Flaw::SameEpoch))).then_some(())?;
                if let Some(rival) = seat.holder.filter(|_| !self.has(Flaw::NoRevocation)) {
                    seat.confirms[rival] = false;
                }
                (seat.epoch, seat.holder, seat.confirms[who]) = (epoch, Some(who), seat.is_fresh);
                if self.has(Flaw::NoSecondLook) {
                    self.see(worker, seat, at);
                }
            }
            Verb::Look if !worker.has_chosen && holds && worker.seen & own == 0 => self.see(worker, seat, at),
            Verb::Join
                if worker.has_chosen && !holds && (seat.epoch <= epoch || self.has(Flaw::EpochFalls)) =>
            {
                (seat.epoch, seat.holder) = (epoch, Some(who));
                seat.confirms[who] = is_trusted || self.has(Flaw::ConfirmsUntrusted);
                worker.asking = None;
            }
            Verb::AskFor(other) if worker.has_chosen && holds && may_ask => {
                let found =
                    worker.asking.filter(|&(asked, _)| asked == other).map_or(bit(other), |(_, set)| set);
                let voters = worker.root.voters();
                let is_enough = self.is_firm(worker.root) && is_trusted && voters == own | bit(other);
                worker.asking = Some((other, if is_enough { ALL } else { found | own }));
            }
            Verb::Tell if worker.has_chosen && holds && !is_trusted && !self.has(Flaw::NamesNoBoot) => {
                (seat.root, seat.is_fresh, seat.confirms[who]) = (worker.root, false, false);
            }
            Verb::Store if worker.has_chosen && holds => {
                let is_vouched_for = worker.asking.take_if(|(asked, _)| *asked == at) == Some((at, ALL));
                (is_trusted || is_admitted && (is_vouched_for || self.has(Flaw::TrustsUnasked)))
                    .then_some(())?;
                (seat.root, seat.is_fresh, seat.confirms[who]) = (worker.root, true, true);
                worker.stored |= own;
                if (worker.stored & counting).count_ones() >= 2 || self.has(Flaw::CountsOnOne) {
                    worker.saved = Some(worker.root.writes);
                }
            }
            Verb::Confirm if seat.confirms[who] && is_admitted => {
                let (acknowledged, confirmed) = worker.reading?;
                worker.reading = Some((acknowledged, confirmed | own));
                if ((confirmed | own) & counting).count_ones() >= 2 || self.has(Flaw::ConfirmsOnOne) {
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
        let (boot, is_fresh) = (2 + state.restarts, self.has(Flaw::RestartIsTrusted));
        state.seats[at] = Seat { holder: None, boot, is_fresh, confirms, ..disk };
        Some(())
    }
}

impl Model for Seats {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (seat, mut workers) = (self.first_seat(), [Worker::default(); OWNERS]);
        workers[0] = Worker { root: seat.root, has_chosen: true, stored: ALL, saved: Some(0), ..workers[0] };
        let Seats { writes, restarts, admissions, suspension_steps, .. } = *self;
        let (seats, old_disk) =
            ([seat; SEATS + 1], (!self.has_any_old_disk).then_some((seat.epoch, seat.root)));
        vec![State {
            seats,
            has_twin: false,
            admissions,
            workers,
            writes,
            restarts,
            suspension_steps,
            old_disk,
            read_stale: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Verb::*;
        let places = 0..SEATS + usize::from(state.has_twin);
        for who in 0..OWNERS {
            for verb in [Take, Look, Join, Tell, Store, Confirm].into_iter().chain(places.clone().map(AskFor))
            {
                actions.extend(places.clone().map(|at| Action::Verb(who, at, verb)));
            }
            actions.extend(places.clone().map(|at| Action::Admit(who, at)));
            actions.extend([Action::Choose(who), Action::Write(who), Action::BeginRead(who)]);
            let each =
                (0..SEATS as u8).flat_map(|seat| [false, true].map(|is_firm| Suspension { seat, is_firm }));
            actions.extend(each.map(Some).chain([None]).map(|new| Action::Suspend(who, new)));
        }
        actions.extend((0..SEATS).map(Action::Restart).chain([
            Action::CopyDisk,
            Action::RollBack,
            Action::StartTwin,
        ]));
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
            Action::RollBack if !self.has_twin => {
                let (epoch, root) = last.old_disk?;
                self.restart(&mut state, 0, Seat { epoch, root, ..self.first_seat() })?;
            }
            Action::StartTwin if self.has_twin && !last.has_twin => {
                let (epoch, root) = last.old_disk?;
                self.restart(&mut state, TWIN, Seat { epoch, root, ..self.first_seat() })?;
                state.has_twin = true;
            }
            Action::RollBack | Action::StartTwin => return None,
            Action::Admit(who, at) => {
                let (worker, seat) = (&mut state.workers[who], last.seats[at]);
                let is_stale = !worker.root.admits(at, seat.boot) && self.has(Flaw::AdmitsWhileFresh);
                let is_ready = worker.has_chosen && seat.holder == Some(who) && (!seat.is_fresh || is_stale);
                let boot = std::mem::replace(&mut worker.root.boots[at % SEATS], seat.boot);
                (is_ready && boot != seat.boot && !self.has(Flaw::NamesNoBoot)).then_some(())?;
                state.admissions = state.admissions.checked_sub(1)?;
                (worker.root.sequence, worker.stored) = (worker.root.sequence + 1, 0);
            }
        }
        if state.restarts == 0 || state.has_twin {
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
                        |seat: &Seat| seat.is_fresh && seat.holder == Some(2) && seat.root.writes != 0;
                    let first = if model.has_twin { TWIN } else { 0 };
                    state.restarts < model.restarts
                        && [first, 1, 2].iter().all(|&at| is_served(&state.seats[at]))
                },
            ),
        ]
    }
}
