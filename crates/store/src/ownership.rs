//! One stay of one partition on this worker, and the jobs that are in progress on it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use smallvec::SmallVec;
use tenure_host::{Signal, prefetch};
use tenure_partition::{Error, KeyHash, Partition};
use tenure_pool::{Moment, PartitionId};

use crate::activity::Activity;
use crate::batch::Batch;
use crate::commit::Committer;
use crate::confirmation::{Confirmations, Unconfirmed};
use crate::feed::Feed;
use crate::flight::Flight;
use crate::job::{Job, JobState};
use crate::lateness::Watch;
use crate::later_times::Lookouts;
use crate::lines::Lines;
use crate::loads::Loads;
use crate::pages::Paging;
use crate::receipts::Receipts;
use crate::store::{Inner, Shared};
use crate::{Observer, Operation, Outcome, Standing};

const USUAL_FINISHED: usize = 16;

pub(crate) struct Ownership<O> {
    pub id: PartitionId,
    /// Never recurs on this worker, so nothing cached during another stay can be found in this one (S6).
    pub number: u32,
    pub shared: Rc<Shared>,
    pub loads: Weak<Loads<O>>,
    pub confirmations: Weak<Confirmations<O>>,
    pub watch: Weak<Watch<O>>,
    pub is_watched: Cell<bool>,
    pub committer: Committer,
    /// When it arrived, or was last able to confirm an answer.
    pub able_tick: Cell<u32>,
    /// When its latest load began.
    pub last_load: Cell<Moment>,
    pub standing: Cell<Standing>,
    /// Set once the log is fenced, or has proved unreadable.
    pub partition: OnceCell<Result<Rc<Partition>, Error>>,
    pub queues: RefCell<Queues<O>>,
    pub paging: OnceCell<Paging>,
    pub feed: Feed,
    pub observer: RefCell<Option<Rc<dyn Observer>>>,
    pub requests: Cell<u64>,
    /// How many listings of its keys have begun.
    pub listings: Cell<u64>,
    /// See [`crate::Store::pool_work`].
    pub pool_work: Cell<u64>,
    /// Changed only by [`Ownership::take_step`].
    pub activity: Cell<Activity>,
    /// S49: a full pool has had every segment searched for expired fields.
    pub has_reviewed_all: Cell<bool>,
    /// See [`crate::told_time`].
    pub knows_told_time: Cell<bool>,
    pub lookouts: Lookouts,
    pub resuming: Cell<bool>,
    /// Notified when a commit or a cycle ends, and when the standing changes.
    pub progressed: Signal,
}

/// Where each unfinished job is, from the youngest to the oldest.
pub(crate) struct Queues<O> {
    /// Waiting for the partition to serve. While any job is here, later ones queue behind it.
    pub held: VecDeque<Job<O>>,
    pub lines: Lines<O>,
    pub unconfirmed: Unconfirmed<O>,
    pub staged: Box<Batch<O>>,
    pub flying: Flight<O>,
    pub receipts: Receipts,
    /// S124: false if no job in a batch may reach, which spares all others a look at those.
    pub may_have_reachers: bool,
    /// The staged batch takes only tombstones. See [`crate::shortage`].
    pub bars_puts: bool,
    /// Why jobs are waiting, if that is known.
    pub obstacle: Option<Error>,
}

impl<O: Operation> Queues<O> {
    pub fn jobs(&self) -> usize {
        let in_batches = self.staged.jobs.len() + self.flying.jobs();
        self.held.len() + self.lines.jobs().count() + self.unconfirmed.len() + in_batches
    }
}

/// Jobs that are over. They are told only when nothing is borrowed, since they may call the store.
pub(crate) struct Finished<O>(Option<Job<O>>, Option<SmallVec<[Job<O>; USUAL_FINISHED]>>);

impl<O: Operation> Finished<O> {
    #[inline]
    pub fn new() -> Self {
        Finished(None, None)
    }

    #[inline]
    pub fn push(&mut self, job: Job<O>) {
        match self {
            Finished(first @ None, _) => *first = Some(job),
            Finished(_, rest) => rest.get_or_insert_default().push(job),
        }
    }

    pub fn into_jobs(self) -> impl Iterator<Item = Job<O>> {
        self.0.into_iter().chain(self.1.into_iter().flatten())
    }

    #[inline(always)]
    pub fn tell(&mut self, outcome: &Outcome) {
        if let Some(first) = self.0.take() {
            JobState::finish(first, outcome);
            self.1.iter_mut().for_each(|rest| tell_all(rest, outcome));
        }
    }
}

fn tell_all<O: Operation>(jobs: &mut SmallVec<[Job<O>; USUAL_FINISHED]>, outcome: &Outcome) {
    jobs.iter().for_each(|job| prefetch(&**job));
    jobs.iter().for_each(|job| job.work.prefetch());
    jobs.drain(..).for_each(|job| JobState::finish(job, outcome));
}

impl<O: Operation> Extend<Job<O>> for Finished<O> {
    fn extend<I: IntoIterator<Item = Job<O>>>(&mut self, jobs: I) {
        jobs.into_iter().for_each(|job| self.push(job));
    }
}

impl<O: Operation> Ownership<O> {
    pub fn new(id: PartitionId, number: u32, store: &Inner<O>) -> Ownership<O> {
        let shared = store.shared.clone();
        let queues = Queues {
            held: VecDeque::new(),
            lines: Lines::default(),
            unconfirmed: Unconfirmed::default(),
            staged: Box::default(),
            flying: Flight::default(),
            receipts: Receipts::Unread,
            may_have_reachers: false,
            bars_puts: false,
            obstacle: None,
        };
        Ownership {
            id,
            number,
            able_tick: shared.tick.clone(),
            shared,
            loads: store.loads.clone(),
            confirmations: store.confirmations.clone(),
            watch: store.watch.clone(),
            is_watched: Cell::new(false),
            committer: Committer::default(),
            last_load: Cell::default(),
            standing: Cell::new(Standing::Arriving),
            partition: OnceCell::new(),
            queues: queues.into(),
            paging: OnceCell::new(),
            feed: Feed::default(),
            observer: RefCell::default(),
            requests: Cell::new(0),
            listings: Cell::new(0),
            pool_work: Cell::new(0),
            activity: Cell::default(),
            has_reviewed_all: Cell::new(false),
            knows_told_time: Cell::new(false),
            lookouts: Lookouts::default(),
            resuming: Cell::new(false),
            progressed: Signal::default(),
        }
    }

    pub fn fenced(&self) -> Option<&Rc<Partition>> {
        self.partition.get()?.as_ref().ok()
    }

    /// The partition, if it may be used for clients now.
    #[inline]
    pub fn serving(&self) -> Option<&Rc<Partition>> {
        self.fenced().filter(|_| self.standing.get() == Standing::Serving)
    }

    pub fn set_standing(&self, standing: Standing) {
        self.standing.set(standing);
        self.progressed.notify();
        self.committer.wake();
        self.shared.changed.notify();
    }

    pub fn ticks_since(&self, tick: u32) -> u32 {
        self.shared.tick.get().wrapping_sub(tick)
    }

    /// What a key's version is filed under.
    pub fn identity(&self, hash: KeyHash) -> u64 {
        hash.full ^ u64::from(self.number)
    }

    /// Lends the queues to `action`, and then tells the jobs that it finished.
    #[inline(always)]
    pub fn run_jobs(&self, action: impl FnOnce(&mut Queues<O>, &mut Finished<O>)) {
        let mut finished = Finished::new();
        action(&mut self.queues.borrow_mut(), &mut finished);
        finished.tell(&Outcome::Done);
    }

    #[inline(always)]
    pub fn submit(self: &Rc<Self>, job: Job<O>) {
        self.run_jobs(|queues, finished| match self.serving() {
            Some(partition) if queues.held.is_empty() => self.enter(partition, queues, job, finished),
            _ => self.hold(queues, job, finished),
        });
    }
}
