//! The store's handle, and the state that its partitions share.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use tenure_cache::Policy;
use tenure_host::{Instant, Signal, TimeSlice, hooks, spawn};
use tenure_partition::{Key, KeyHash, Limits, Site};
use tenure_pool::{Leases, PartitionId, Pool};

use crate::budget::Cache;
use crate::confirmation::Confirmations;
use crate::intake::Intake;
use crate::job::{JobState, Work};
use crate::lateness::Watch;
use crate::loads::Loads;
use crate::ownership::Ownership;
use crate::receipts::Senders;
use crate::room::Rooms;
use crate::stats::{Counters, count};
use crate::versions::Versions;
use crate::{Clock, Operation, Outcome, Outlet};

#[derive(Clone, Debug)]
pub struct Options {
    pub cache_bytes: usize,
    pub cache_policy: Policy,
}

impl Default for Options {
    fn default() -> Options {
        Options { cache_bytes: 16 << 20, cache_policy: Policy::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Absent,
    /// Operations are held until it serves.
    Arriving,
    Serving,
    /// Operations are held until it is gone.
    Leaving,
}

pub(crate) struct Shared {
    pub pool: Pool,
    pub site: Rc<Site>,
    pub clock: Rc<Clock>,
    pub cache: RefCell<Cache>,
    pub versions: RefCell<Versions>,
    pub senders: RefCell<Senders>,
    /// Of the execution in progress.
    pub page_hits: RefCell<Vec<(KeyHash, Key)>>,
    pub counters: Counters,
    pub changed: Signal,
    pub losses: Cell<u64>,
    /// Counts rounds of upkeep. It is the clock for jobs' patience, and stands still while the worker does.
    pub tick: Cell<u32>,
    pub running_commits: Cell<usize>,
    pub running_cycles: Cell<usize>,
    pub running_checks: Cell<usize>,
    pub cycle_ended: Signal,
    /// For running held jobs. Seats that come back release those of many partitions at once.
    pub resuming: TimeSlice,
    /// For running jobs that waited in lines.
    pub advancing: TimeSlice,
    pub costly: TimeSlice,
    pub rooms: Rooms,
    /// These two are for costly jobs that have run for long.
    pub lengthy: TimeSlice,
    pub permits: Rooms,
    /// When some costly job last made progress.
    pub costly_tick: Cell<u32>,
    /// When some batch of puts last had to wait for room.
    pub shortage_tick: Cell<Option<u32>>,
    /// Until then, no job that could take long is tried on the spot.
    pub wary_until: Cell<Instant>,
    pub outlet: Rc<Outlet>,
}

pub(crate) struct Inner<O> {
    pub shared: Rc<Shared>,
    pub loads: Weak<Loads<O>>,
    pub confirmations: Weak<Confirmations<O>>,
    pub watch: Weak<Watch<O>>,
    /// One that has departed stays until the next round of upkeep.
    pub ownerships: RefCell<FxHashMap<PartitionId, Rc<Ownership<O>>>>,
    pub arrivals: Cell<u32>,
    pub submissions: Cell<u64>,
    pub intake: Intake<O>,
}

/// One worker's partitions.
pub struct Store<O>(pub(crate) Rc<Inner<O>>);

impl<O> Clone for Store<O> {
    fn clone(&self) -> Self {
        Store(self.0.clone())
    }
}

impl<O: Operation> Store<O> {
    /// Starts the store's upkeep, which runs for as long as the runtime does.
    pub fn new(pool: Pool, leases: Leases, options: Options) -> Store<O> {
        let (loads, confirmations) =
            (Loads::start(pool.clone()), Confirmations::start(pool.clone(), leases.clone()));
        let shared = Shared {
            site: Site::new(pool.clone(), leases),
            clock: Clock::start(pool.clone()),
            pool,
            cache: Cache::new(&options).into(),
            versions: Versions::new().into(),
            senders: RefCell::default(),
            page_hits: RefCell::default(),
            counters: Counters::default(),
            changed: Signal::default(),
            losses: Cell::new(0),
            tick: Cell::new(0),
            running_commits: Cell::new(0),
            running_cycles: Cell::new(0),
            running_checks: Cell::new(0),
            cycle_ended: Signal::default(),
            resuming: TimeSlice::default(),
            advancing: TimeSlice::default(),
            costly: TimeSlice::default(),
            rooms: Rooms::default(),
            lengthy: TimeSlice::default(),
            permits: Rooms::permits(),
            costly_tick: Cell::new(0),
            shortage_tick: Cell::new(None),
            wary_until: Cell::default(),
            outlet: Rc::default(),
        };
        let store = Store(Rc::new(Inner {
            watch: Watch::start(shared.site.clone()),
            shared: Rc::new(shared),
            loads,
            confirmations,
            ownerships: RefCell::default(),
            arrivals: Cell::new(0),
            submissions: Cell::new(0),
            intake: Intake::default(),
        }));
        spawn(store.clone().keep_up());
        spawn(store.clone().keep_cycling());
        spawn(store.clone().keep_to_budget());
        spawn(store.clone().keep_expiring());
        spawn(store.clone().keep_reaping());
        store
    }

    #[inline(always)]
    pub fn submit(&self, partition: PartitionId, operation: O) {
        self.submit_work(partition, Work::Client(operation));
    }

    #[inline(always)]
    pub(crate) fn submit_work(&self, partition: PartitionId, work: Work<O>) {
        let Some(ownership) = self.ownership(partition) else { return work.finish(Outcome::NotOwner) };
        hooks::spend(hooks::Work::Job, 1);
        count(&ownership.requests, 1);
        count(&self.0.submissions, 1);
        let shared = &*self.0.shared;
        let job = JobState::new(
            work,
            &shared.site,
            self.0.submissions.get(),
            shared.tick.get(),
            shared.pool.moment(),
        );
        self.0.intake.take(shared, ownership, job);
    }

    pub fn standing(&self, partition: PartitionId) -> Standing {
        self.0
            .ownerships
            .borrow()
            .get(&partition)
            .map_or(Standing::Absent, |ownership| ownership.standing.get())
    }

    /// Notified when any partition's standing changes.
    pub fn changed(&self) -> &Signal {
        &self.0.shared.changed
    }

    /// How many partitions it has lost without handing them over. Each is counted before any of its jobs is told.
    #[inline]
    pub fn losses(&self) -> u64 {
        self.0.shared.losses.get()
    }

    /// The partitions that are not absent, in order.
    pub fn held(&self) -> Vec<PartitionId> {
        self.ownerships().iter().map(|ownership| ownership.id).collect()
    }

    /// The partitions that have for a moment been unable to serve. While every memory node answers there are none:
    /// what is merely busy would be as busy for an heir.
    pub fn stuck(&self) -> Vec<PartitionId> {
        let pool = &self.0.shared.pool;
        let has_silent_link = pool.has_silent_link();
        if !has_silent_link && pool.members().into_iter().all(|member| pool.failure(member).is_none()) {
            return Vec::new();
        }
        self.ownerships()
            .iter()
            .filter(|it| it.is_stuck(has_silent_link))
            .map(|ownership| ownership.id)
            .collect()
    }

    pub fn unfinished_jobs(&self) -> usize {
        self.0.ownerships.borrow().values().map(|ownership| ownership.queues.borrow().jobs()).sum()
    }

    /// Since the partition arrived.
    pub fn requests(&self, partition: PartitionId) -> u64 {
        self.ownership(partition).map_or(0, |ownership| ownership.requests.get())
    }

    /// What its loads and writes have cost since it arrived, in units of a request that the cache answers.
    pub fn pool_work(&self, partition: PartitionId) -> u64 {
        self.ownership(partition).map_or(0, |ownership| ownership.pool_work.get())
    }

    pub fn clock(&self) -> &Clock {
        &self.0.shared.clock
    }

    pub fn outlet(&self) -> Rc<Outlet> {
        self.0.shared.outlet.clone()
    }

    pub fn limits(&self) -> Limits {
        self.0.shared.site.limits()
    }

    #[inline]
    pub(crate) fn ownership(&self, partition: PartitionId) -> Option<Rc<Ownership<O>>> {
        self.0
            .ownerships
            .borrow()
            .get(&partition)
            .filter(|ownership| ownership.standing.get() != Standing::Absent)
            .cloned()
    }

    pub(crate) fn ownerships(&self) -> Vec<Rc<Ownership<O>>> {
        let ownerships = self.0.ownerships.borrow();
        let mut present: Vec<_> = ownerships
            .values()
            .filter(|ownership| ownership.standing.get() != Standing::Absent)
            .cloned()
            .collect();
        present.sort_by_cached_key(|ownership| ownership.id);
        present
    }
}
