//! Carries out the watch's takeovers, all at once, and the plan's moves as this worker has room for them.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, random_below, spawn, timeout};
use tenure_partition::Intent;
use tenure_pool::PartitionId;

use crate::holder::Holder;
use crate::intake::{Intake, Loading};
use crate::meter::pool_bytes;
use crate::plan::Placement;
use crate::shared::{Shared, Stats};
use crate::succession::timing::OUT_OF_REACH;
use crate::succession::{Action, Cause, Local};
use crate::view::View;
use crate::worker::{CellId, State};

/// How long a giver waits for an offer before it looks at the plan again.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long an offer stands while the plan wants it. One that is withdrawn just as it is accepted costs a takeover, and
/// the next attempt reads everything again, so it outlasts a giver that is busy or has a checkpoint to end. It runs out
/// only where the two reach different seats.
const OFFER_LIFE: Duration = Duration::from_secs(15);
/// A receiver whose attempts have failed for this long, or that has been unable to begin one, leaves its moves to others.
const FUTILE: Duration = Duration::from_secs(1);
/// The pause before the same move is tried again, and the most that failures stretch it to.
const RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Duty {
    /// The plan has it here, or gives it here because it has no owner. The watch sees to that.
    Hold,
    HandOver,
    Receive,
    Release,
    TakeOver {
        epoch: u32,
        from: Option<CellId>,
        cause: Cause,
    },
}

impl Duty {
    fn of(Placement { owner, target }: Placement, me: CellId) -> Option<Duty> {
        match (owner, target) {
            (Some(owner), Some(_)) if owner == me => Some(Duty::HandOver),
            (Some(_), Some(target)) => (target == me).then_some(Duty::Receive),
            _ => (owner.or(target) == Some(me)).then_some(Duty::Hold),
        }
    }
}

struct Attempt {
    duty: Duty,
    pause: Duration,
    /// When the first in a row of such attempts began.
    first_began: Instant,
    /// `None` while it runs.
    ended: Option<Instant>,
}

impl Attempt {
    fn is_running_reception(&self) -> bool {
        self.duty == Duty::Receive && self.ended.is_none()
    }
}

pub struct Mover<H> {
    shared: Rc<Shared>,
    holder: Rc<H>,
    /// In order of partition.
    duties: RefCell<Vec<(PartitionId, Duty)>>,
    attempts: RefCell<BTreeMap<PartitionId, Attempt>>,
    /// M2: the partitions that were still here when this worker was told to receive them, and when that was.
    leftovers: RefCell<BTreeMap<PartitionId, Instant>>,
    intake: Cell<Intake>,
    is_content: Cell<bool>,
}

impl<H: Holder> Mover<H> {
    pub fn new(shared: Rc<Shared>, holder: Rc<H>) -> Rc<Mover<H>> {
        let (duties, attempts, leftovers, intake, is_content) = Default::default();
        Rc::new(Mover { shared, holder, duties, attempts, leftovers, intake, is_content })
    }

    /// Whether nothing has changed hands lately.
    pub fn is_content(&self) -> bool {
        self.is_content.get()
    }

    pub fn local(&self, partition: PartitionId) -> Local {
        match self.attempts.borrow().get(&partition) {
            Some(Attempt { ended: None, .. }) => Local::Changing,
            _ if self.holder.holds(partition) => Local::Held,
            _ => Local::Absent,
        }
    }

    pub fn follow(self: &Rc<Self>, view: &View) {
        let me = self.shared.me_in(view).map(|me| me.occupant.cell);
        if me.is_some() && self.shared.heartbeat.state() == State::Joining {
            self.shared.announce(State::Active);
        }
        let duties =
            view.plan.placements().filter_map(|(at, placement)| Some((at, Duty::of(placement, me?)?)));
        let duties = Vec::from_iter(duties);
        let is_new = |&&(at, duty): &&_| duty == Duty::Receive && self.duty(at) != Some(duty);
        // A reception that outlasts a withdrawal goes on under the new order, and may take as long as it needs.
        let ordered = duties.iter().filter(is_new).filter(|&&(at, _)| !self.is_receiving(at));
        self.leftovers.borrow_mut().extend(ordered.map(|&(at, _)| (at, now())));
        self.duties.replace(duties);
        self.attend();
    }

    /// No attempt to receive a partition begins until it has left, so none fails. An owner that was replaced while it was
    /// cut off from the seats cannot even tell it from one that has just arrived, until the move is withdrawn.
    fn review_leftovers(&self) {
        let mut leftovers = self.leftovers.borrow_mut();
        leftovers.retain(|&at, _| self.duty(at) == Some(Duty::Receive) && self.local(at) != Local::Absent);
        if let Some((&partition, _)) = leftovers.iter().find(|(_, since)| since.elapsed() >= FUTILE)
            && self.intake.get().room(now()) > 0
        {
            self.give_up(partition);
        }
    }

    /// Starts the moves that are due, and tells the watch where the store and the plan disagree.
    pub fn attend(self: &Rc<Self>) {
        let (shared, held, duties) = (&self.shared, self.holder.held(), self.duties.borrow());
        let is_recent =
            |attempt: &Attempt| attempt.ended.is_none_or(|ended| ended.elapsed() < 2 * SLOWEST_RETRY);
        self.attempts.borrow_mut().retain(|_, attempt| is_recent(attempt));
        let disagree = |partition| shared.with_watch(|watch| watch.handle_discrepancy(partition, now()));
        let is_leaving = shared.heartbeat.state() == State::Leaving;
        self.review_leftovers();
        let room = self.intake.get().room(now());
        if std::mem::replace(&mut shared.heartbeat.report.borrow_mut().room, room) < room {
            shared.has_news.set(true);
        }
        let mut receiving = self.receiving();
        if shared.releasing.get() {
            held.iter().for_each(|&partition| self.start(partition, Duty::Release));
        } else {
            for &(partition, duty) in duties.iter() {
                match (duty, self.local(partition)) {
                    (Duty::HandOver, Local::Held) => self.start(partition, duty),
                    // After a handover the plan follows in a moment, and it already names the receiver.
                    (Duty::HandOver, Local::Absent) if self.attempts.borrow().contains_key(&partition) => {}
                    (Duty::HandOver | Duty::Hold, Local::Absent) => disagree(partition),
                    (Duty::Receive, Local::Absent)
                        if !is_leaving && receiving < room.into() && self.can_receive(partition) =>
                    {
                        self.start(partition, duty);
                        receiving += usize::from(self.is_receiving(partition));
                    }
                    _ => {}
                }
            }
            let is_unplanned = |at: &&PartitionId| duties.binary_search_by_key(*at, |duty| duty.0).is_err();
            held.iter().filter(is_unplanned).copied().for_each(disagree);
            // No answer may depend on the control plane, so any worker may take any partition at any time.
            if !is_leaving && hooks::provoke("control: a rival takes a partition") {
                let partition = random_below(shared.pool.layout().partitions.into()) as PartitionId;
                self.start(partition, Duty::TakeOver { epoch: u32::MAX, from: None, cause: Cause::Unowned });
            }
        }
        let attempts = self.attempts.borrow();
        shared
            .unfinished
            .set(held.len() + attempts.values().filter(|attempt| attempt.ended.is_none()).count());
        shared.is_serving.set(is_leaving && held.len() > self.holder.stuck().len());
        self.is_content.set(attempts.is_empty() && !is_leaving);
    }

    fn receiving(&self) -> usize {
        self.attempts.borrow().values().filter(|it| it.is_running_reception()).count()
    }

    fn is_receiving(&self, partition: PartitionId) -> bool {
        self.attempts.borrow().get(&partition).is_some_and(Attempt::is_running_reception)
    }

    /// Once the giver is overdue, this worker may be the only heir that there is.
    fn can_receive(&self, partition: PartitionId) -> bool {
        !self.shared.with_watch(|watch| watch.is_overdue(partition, now()))
    }

    fn duty(&self, partition: PartitionId) -> Option<Duty> {
        let duties = self.duties.borrow();
        duties.binary_search_by_key(&partition, |duty| duty.0).ok().map(|index| duties[index].1)
    }

    /// The plan may name this worker as the owner before it has seen so itself.
    fn is_planned_here(&self, partition: PartitionId) -> bool {
        matches!(self.duty(partition), Some(Duty::Receive | Duty::Hold))
    }

    /// A takeover reads what the trial does, and over links as bad as the owner's it would stop the keys for seconds.
    /// But the links of all may be slow, so each failure allows the next trial as long again.
    async fn would_do_better(&self, partition: PartitionId, owner: Option<CellId>) -> bool {
        let failures = self.shared.with_watch(|watch| watch.failures(partition));
        timeout(OUT_OF_REACH * (1 + failures), self.holder.could_serve(partition)).await == Some(true)
            && owner.is_none_or(|cell| self.shared.with_watch(|watch| watch.still_fails(cell, partition)))
    }

    pub fn act(self: &Rc<Self>, partition: PartitionId, action: Action) {
        match action {
            Action::TakeOver { epoch, from, cause } => {
                self.start(partition, Duty::TakeOver { epoch, from, cause })
            }
            Action::LetGo => {
                hooks::probe("control: a former owner let a partition go");
                self.holder.let_go(partition);
            }
        }
    }

    /// Does nothing if the partition has an attempt running, or this move was tried a moment ago.
    fn start(self: &Rc<Self>, partition: PartitionId, duty: Duty) {
        let mut attempts = self.attempts.borrow_mut();
        let is_takeover = matches!(duty, Duty::TakeOver { .. });
        let (pause, first_began) = match attempts.get(&partition) {
            Some(Attempt { ended: None, .. }) => return,
            Some(&Attempt { duty: last, pause, first_began, ended: Some(ended) }) if last == duty => {
                if ended.elapsed() < pause && !is_takeover {
                    return;
                }
                ((pause * 2).min(SLOWEST_RETRY), first_began)
            }
            _ => (RETRY, now()),
        };
        attempts.insert(partition, Attempt { duty, pause, first_began, ended: None });
        self.is_content.set(false);
        let mover = self.clone();
        spawn(async move {
            let outcome = mover.perform(partition, duty).await;
            let attempt = Attempt { duty, pause, first_began, ended: Some(now()) };
            mover.attempts.borrow_mut().insert(partition, attempt);
            if duty == Duty::Receive {
                mover.note_reception(partition, outcome.is_ok(), first_began);
            }
            // Only the first failure in a row is worth a line.
            if let (Err(error), RETRY) = (&outcome, pause) {
                tracing::info!(partition, ?duty, %error, "a partition did not change hands");
            }
            mover.shared.with_watch(|watch| match outcome {
                _ if is_takeover => watch.handle_takeover(partition, outcome.is_ok(), now()),
                Err(_) => watch.handle_discrepancy(partition, now()),
                Ok(()) => {}
            });
            if is_takeover {
                mover.shared.news.notify();
            }
        });
    }

    fn note_reception(self: &Rc<Self>, partition: PartitionId, has_arrived: bool, first_began: Instant) {
        if has_arrived {
            self.attend();
        } else if first_began.elapsed() >= FUTILE
            && self.is_planned_here(partition)
            && self.can_receive(partition)
        {
            self.give_up(partition);
        }
    }

    fn give_up(&self, partition: PartitionId) {
        hooks::probe("control: a receiver gave up");
        tracing::warn!(partition, "cannot receive a partition, and takes none for a while");
        self.intake.update(|intake| intake.after_failure(now()));
    }

    async fn perform(&self, partition: PartitionId, duty: Duty) -> Result<(), String> {
        let (shared, holder) = (&self.shared, &self.holder);
        let text = |error: H::Error| error.to_string();
        match duty {
            Duty::Hold => {}
            Duty::TakeOver { cause: Cause::Marked, from, .. }
                if !self.would_do_better(partition, from).await =>
            {
                return Err("this worker would serve it no better".into());
            }
            Duty::TakeOver { epoch, from: None, .. } => {
                holder.take_over(partition, epoch).await.map_err(text)?;
                tracing::debug!(partition, epoch, "took an unowned partition");
            }
            Duty::TakeOver { epoch, from: Some(from_cell), cause } => {
                let from = shared.view.borrow().worker(from_cell).map(|it| it.identity.address.clone());
                let began = now();
                holder.take_over(partition, epoch).await.map_err(text)?;
                hooks::probe(match cause {
                    Cause::Named => "control: took a partition whose seats named this worker",
                    Cause::Marked => "control: took a marked partition",
                    _ => "control: took a partition from a silent owner",
                });
                shared.stats.update(|stats| Stats { takeovers: stats.takeovers + 1, ..stats });
                let took_ms = began.elapsed().as_millis() as u64;
                tracing::info!(partition, epoch, from_cell, from, took_ms, ?cause, "took over a partition");
            }
            Duty::Receive => {
                let (began, bytes_before, loaded) = (now(), pool_bytes(&shared.pool), OnceCell::new());
                let measure = || (began.elapsed(), self.receiving(), pool_bytes(&shared.pool) - bytes_before);
                let intent = || {
                    loaded.get_or_init(measure);
                    match () {
                        () if !self.can_receive(partition) => Intent::Abandon,
                        () if self.is_planned_here(partition) => Intent::Receive,
                        () => Intent::Withdraw,
                    }
                };
                let bytes = holder.receive(partition, OFFER_LIFE, intent).await.map_err(text)?;
                let (took, moves, traffic) = *loaded.get_or_init(measure);
                let loading = Loading { took, round_trip: shared.round_trip.get(), bytes, moves, traffic };
                self.intake.update(|intake| intake.after_arrival(loading, now()));
                shared.stats.update(|stats| Stats { moves_in: stats.moves_in + 1, ..stats });
                tracing::debug!(partition, bytes, "received a partition");
            }
            Duty::HandOver => {
                holder.hand_over(partition, PATIENCE).await.map_err(text)?;
                shared.stats.update(|stats| Stats { moves_out: stats.moves_out + 1, ..stats });
            }
            Duty::Release => holder.release(partition).await.map_err(text)?,
        }
        Ok(())
    }
}
