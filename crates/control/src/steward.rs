//! Every worker's steward: does what the plan asks of it, all partitions at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, hooks, now, random_below, spawn};

use crate::control::{Shared, Stats};
use crate::plan::{Placement, Transfer};
use crate::ticker::BEAT;
use crate::{CellId, Holder, PartitionId, StallLevel, State, View, split, vigil};

/// How long each side of a move waits for the other before it looks at the plan again.
const PATIENCE: Duration = Duration::from_secs(1);
/// The pause before the same duty is tried again, and the most that failures stretch it to.
const RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Duty {
    TakeOver {
        epoch: u32,
        from: Option<CellId>,
    },
    /// The plan says that the root names this worker, so it should hold the partition.
    Keep,
    HandOver,
    Receive,
    Release,
    /// Clients want it, and its owner has long been silent.
    Rescue {
        epoch: u32,
    },
}

impl Duty {
    fn of(placement: Placement, me: CellId) -> Option<Duty> {
        match placement.transfer {
            Some(Transfer::Takeover { heir, epoch }) => {
                (heir == me).then_some(Duty::TakeOver { epoch, from: placement.owner })
            }
            Some(Transfer::Move { to }) if to == me => Some(Duty::Receive),
            Some(Transfer::Move { .. }) => (placement.owner == Some(me)).then_some(Duty::HandOver),
            None => (placement.owner == Some(me)).then_some(Duty::Keep),
        }
    }
}

struct Attempt {
    duty: Duty,
    pause: Duration,
    /// `None` while it runs.
    ended: Option<Instant>,
}

pub struct Steward<H> {
    shared: Rc<Shared>,
    holder: Rc<H>,
    attempts: RefCell<BTreeMap<PartitionId, Attempt>>,
    vigils: RefCell<BTreeSet<PartitionId>>,
}

impl<H: Holder> Steward<H> {
    pub async fn run(shared: Rc<Shared>, holder: Rc<H>) {
        let (attempts, vigils) = Default::default();
        let steward = Rc::new(Steward { shared: shared.clone(), holder, attempts, vigils });
        let (mut seen, mut duties) = (None, Vec::new());
        while !shared.heartbeat.is_retired() {
            let (view, standing) = (shared.view(), (shared.heartbeat.seat(), shared.lookout.ceded_homes()));
            if seen.as_ref().is_none_or(|(old, stood)| !Rc::ptr_eq(old, &view) || *stood != standing) {
                duties = steward.read_duties(&view);
                steward.note_needs(&duties);
            }
            seen = Some((view, standing));
            steward.attend(&duties);
            select(std::pin::pin!(shared.log.changed.notified()), shared.ticker.next(BEAT)).await;
        }
    }

    /// In order of partition. A plan that does not know this worker's seat speaks of the cell's last occupant.
    fn read_duties(&self, view: &View) -> Vec<(PartitionId, Duty)> {
        let Some(me) = self.shared.me_in(view) else { return Vec::new() };
        if self.shared.heartbeat.state() == State::Joining {
            self.shared.announce(State::Active);
        }
        let duties = view
            .plan
            .placements()
            .filter_map(|(at, placement)| Some((at, Duty::of(placement, me.seat.cell)?)));
        duties.collect()
    }

    /// A lease is kept ready on each needed home. On a ceded one its word may be another worker's by now, because
    /// the other side frees this worker's cell.
    fn note_needs(&self, duties: &[(PartitionId, Duty)]) {
        let mut homes =
            BTreeSet::from_iter(duties.iter().map(|&(partition, _)| self.shared.pool.home(partition)));
        homes.retain(|&home| !self.shared.lookout.has_ceded(home));
        self.shared.needed_homes.replace(homes);
    }

    fn attend(self: &Rc<Self>, duties: &[(PartitionId, Duty)]) {
        let (shared, held) = (&self.shared, self.holder.held());
        let recent =
            |attempt: &Attempt| attempt.ended.is_none_or(|ended| ended.elapsed() < 2 * SLOWEST_RETRY);
        self.attempts.borrow_mut().retain(|_, attempt| recent(attempt));
        if shared.releasing.get() {
            held.iter().for_each(|&partition| self.start(partition, Duty::Release));
        } else {
            let leaving = shared.heartbeat.state() == State::Leaving;
            for &(partition, duty) in duties {
                match (duty, self.holder.holds(partition)) {
                    (Duty::HandOver, true) => self.start(partition, duty),
                    (Duty::HandOver | Duty::Keep, false) => self.start(partition, Duty::Keep),
                    (Duty::TakeOver { .. } | Duty::Receive, false) if !leaving => self.start(partition, duty),
                    _ => {}
                }
            }
            let unplanned =
                |partition: &&PartitionId| duties.binary_search_by_key(*partition, |duty| duty.0).is_err();
            for &partition in held.iter().filter(unplanned) {
                shared.disputed.borrow_mut().insert(partition);
                self.let_go_if_replaced(partition);
            }
            shared.wanted.take().into_iter().filter(|_| !leaving).for_each(|partition| self.watch(partition));
            // No answer may depend on the plan, so any worker may take any partition at any time.
            if !leaving && hooks::provoke("control: a rival takes a partition") {
                let partition = random_below(shared.pool.layout().partitions.into()) as PartitionId;
                self.start(partition, Duty::Rescue { epoch: u32::MAX });
            }
        }
        let running = self.attempts.borrow().values().filter(|attempt| attempt.ended.is_none()).count();
        shared.unfinished.set(held.len() + running);
        shared.refresh_report();
    }

    /// A worker that is cut off from a home cannot see its lease revoked there. It would hold its clients'
    /// requests for as long as the cut lasts, when it could send them to the heir.
    fn let_go_if_replaced(&self, partition: PartitionId) {
        let (shared, view) = (&self.shared, self.shared.log.view());
        let (owner, home) = (view.plan.placements[usize::from(partition)].owner, shared.pool.home(partition));
        let is_replaced = owner.zip(shared.me_in(&view)).is_some_and(|(owner, me)| owner != me.seat.cell);
        let report = shared.heartbeat.report.borrow();
        let is_cut_off = report.unreachable.contains(&(home.0, home.0))
            || report.stall_level(home).stands_out_from(StallLevel::NONE);
        if is_replaced && is_cut_off {
            shared.leases.give_up_if_lapsed(home);
        }
    }

    fn watch(self: &Rc<Self>, partition: PartitionId) {
        const MOST_VIGILS: usize = 64;
        let mut vigils = self.vigils.borrow_mut();
        if vigils.len() >= MOST_VIGILS || self.holder.holds(partition) || !vigils.insert(partition) {
            return;
        }
        let steward = self.clone();
        spawn(async move {
            if let Some(epoch) = vigil::keep(&steward.shared, partition).await {
                steward.start(partition, Duty::Rescue { epoch });
            }
            steward.vigils.borrow_mut().remove(&partition);
        });
    }

    /// Does nothing if the partition has an attempt running, or this duty was tried a moment ago.
    fn start(self: &Rc<Self>, partition: PartitionId, duty: Duty) {
        let home = self.shared.pool.home(partition);
        // Even an offer to receive takes a lease, whose word may be a joiner's on the other side by now.
        if !matches!(duty, Duty::HandOver | Duty::Release) && self.shared.lookout.has_ceded(home) {
            return;
        }
        let mut attempts = self.attempts.borrow_mut();
        let pause = match attempts.get(&partition) {
            Some(Attempt { ended: None, .. }) => return,
            Some(&Attempt { duty: last, pause, ended: Some(ended) })
                if last == duty || duty == Duty::Keep =>
            {
                if ended.elapsed() < pause {
                    return;
                }
                (pause * 2).min(SLOWEST_RETRY)
            }
            _ => RETRY,
        };
        attempts.insert(partition, Attempt { duty, pause, ended: None });
        let steward = self.clone();
        spawn(async move {
            if let Err(error) = steward.perform(partition, duty).await {
                // Only the first failure in a row is worth a line.
                if pause == RETRY {
                    tracing::info!(partition, ?duty, %error, "a partition did not change hands; will follow the plan");
                }
                steward.shared.disputed.borrow_mut().insert(partition);
            }
            steward.attempts.borrow_mut().insert(partition, Attempt { duty, pause, ended: Some(now()) });
        });
    }

    async fn perform(&self, partition: PartitionId, duty: Duty) -> Result<(), H::Error> {
        let shared = &self.shared;
        match duty {
            Duty::TakeOver { epoch, from: None } => {
                self.holder.take_over(partition, epoch).await?;
                tracing::debug!(partition, epoch, "took an unowned partition");
            }
            Duty::TakeOver { epoch, from: Some(cell) } => {
                let cause = match shared.log.view().worker(cell) {
                    _ if shared.heartbeat.has_no_keeper() => "no keeper is in reach, and its owner is silent",
                    Some(owner) if owner.is_alive() => "its owner cannot reach a memory node that it needs",
                    _ => "the planner found its owner dead",
                };
                self.take_over(partition, epoch, cause).await?;
            }
            Duty::Rescue { epoch } => {
                hooks::probe("control: a takeover without a plan");
                self.take_over(partition, epoch, "clients want it, its owner is silent, and no plan came")
                    .await?;
            }
            Duty::Keep => match shared.claim(partition).await {
                Some(claim) if claim.owner.is_some_and(|lease| Some(lease.word) == shared.leases.cell()) => {
                    hooks::probe("control: adopted a partition whose root names this worker");
                    self.take_over(
                        partition,
                        claim.epoch,
                        "its root names this worker, which did not hold it",
                    )
                    .await?;
                }
                Some(_) => {
                    shared.disputed.borrow_mut().insert(partition);
                    split::doubt(shared, partition);
                }
                // If the root is damaged, somebody must hold the partition to tell its clients so.
                None => self.holder.take_over(partition, 0).await?,
            },
            Duty::Receive => {
                // Once the giver is given up, this worker may be the only heir that there is.
                let is_wanted = || {
                    let transfer = shared.view().plan.placements[usize::from(partition)].transfer;
                    !matches!(transfer, Some(Transfer::Takeover { .. }))
                };
                let bytes = self.holder.receive(partition, PATIENCE, is_wanted).await?;
                let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
                let mean = &mut shared.heartbeat.report.borrow_mut().bytes_per_move;
                *mean = if *mean == 0 { bytes } else { *mean - *mean / 8 + bytes / 8 };
                shared.count(|stats| Stats { moves_in: stats.moves_in + 1, ..stats });
                tracing::debug!(partition, bytes, "received a partition");
            }
            Duty::HandOver => {
                self.holder.hand_over(partition, PATIENCE).await?;
                shared.count(|stats| Stats { moves_out: stats.moves_out + 1, ..stats });
            }
            Duty::Release => self.holder.release(partition).await?,
        }
        Ok(())
    }

    async fn take_over(&self, partition: PartitionId, epoch: u32, cause: &str) -> Result<(), H::Error> {
        let (began, view) = (now(), self.shared.view());
        let owner = view.plan.placements[usize::from(partition)].owner;
        let address = owner.and_then(|cell| view.worker(cell)).map(|worker| worker.identity.address.clone());
        drop(view);
        self.holder.take_over(partition, epoch).await?;
        self.shared.count(|stats| Stats { takeovers: stats.takeovers + 1, ..stats });
        let took_ms = began.elapsed().as_millis() as u64;
        tracing::info!(
            partition,
            epoch,
            from_cell = owner,
            from = address,
            took_ms,
            cause,
            "took over a partition"
        );
        Ok(())
    }
}
