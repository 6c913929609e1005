//! What an owner holds in memory: for the worker as a whole, and for each partition.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use tenure_host::{hooks, now};
use tenure_pool::{Leases, Moment, PartitionId, Pool};

use crate::authority::{Authority, Bell, Hearsay};
use crate::copies::{Pace, Service};
use crate::cycle::{Cleaner, MOST_CYCLES};
use crate::expiry::PutOff;
use crate::format::place::{Segment, SegmentCopy};
use crate::index::Index;
use crate::log::{Bridge, History, Log, Readership};
use crate::segments::Segments;
use crate::space::{Demand, Space};
use crate::{Counters, Error, KeyHash, Limits, Pacer, Timing};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    /// The data type, up to 15.
    pub kind: u8,
    pub deadline_ms: Option<u64>,
    pub bytes: Bytes,
}

/// What all the partitions of one worker share.
pub struct Site {
    pub(crate) segments: Rc<Segments>,
    pub(crate) space: Rc<Space>,
    pub(crate) leases: Leases,
    pub(crate) hearsay: Rc<Hearsay>,
    pub(crate) repair_pace: Pace,
    pub(crate) readership: Rc<Readership>,
    /// For encoding batches. Links copy a short one at once, so the next can use the same bytes.
    pub(crate) scratch: RefCell<BytesMut>,
}

impl Site {
    pub fn new(pool: Pool, leases: Leases) -> Rc<Site> {
        let segments = Rc::new(Segments::new(pool));
        Rc::new(Site {
            space: Space::start(segments.clone()),
            segments,
            leases,
            hearsay: Rc::default(),
            repair_pace: Pace::default(),
            readership: Rc::default(),
            scratch: RefCell::default(),
        })
    }

    pub(crate) fn may_repair(&self) -> bool {
        self.segments.pool.is_repair_wanted() && !self.repair_pace.is_resting(now())
    }

    /// Whether repair may take larger cycles, and several at once.
    pub fn is_repair_hurried(&self) -> bool {
        self.repair_pace.is_hurried(now())
    }

    /// Clients have lately been served, so background work must leave room for them.
    pub fn note_requests(&self) {
        self.segments.background.note_requests();
        let (pool, time_busy) = (&self.segments.pool, tenure_host::time_busy());
        let service = Service { waits: pool.take_waits(), time_busy, is_repairing: pool.is_repair_wanted() };
        self.repair_pace.note_requests(now(), service);
    }

    /// For a job in the background (S174).
    pub fn pacer<'a>(&'a self, timing: &'a dyn Fn() -> Timing) -> Pacer<'a> {
        self.segments.background.pacer(timing)
    }

    pub fn hash(&self, key: &[u8]) -> KeyHash {
        self.hash_in(key, false)
    }

    /// S17: a hidden key is stored like any other, but is never listed, counted or searched for expiry.
    #[inline]
    pub fn hash_in(&self, key: &[u8], is_hidden: bool) -> KeyHash {
        self.segments.geometry.hash(key, is_hidden)
    }

    pub fn limits(&self) -> Limits {
        self.segments.geometry.limits()
    }

    pub fn last_loss_ms(&self) -> u64 {
        self.segments.pool.last_loss_ms()
    }

    pub fn counters(&self) -> &Counters {
        &self.segments.counters
    }

    /// True from when a put finds no space until some is seen again.
    pub fn is_full(&self) -> bool {
        self.space.is_full()
    }

    /// Cycles that compete for the last free segments each hold some, and none gets enough.
    pub fn most_cycles(&self) -> usize {
        MOST_CYCLES - self.space.cycles_forgone.get()
    }

    /// Whether puts may soon have to wait for the cleaner.
    pub fn is_tight(&self) -> bool {
        self.space.room_in_pool().is_tight
    }

    /// Whether they have just had to.
    pub fn delays_puts(&self) -> bool {
        self.space.room_in_pool().delays_puts
    }

    /// Estimates, from the segment headers that this worker has sampled: the share of the fullest memory
    /// node that is free, and the bytes in the pool that are waiting to be zeroed (S9).
    pub fn free_share_and_stranded_bytes(&self) -> (f32, u64) {
        self.space.estimates()
    }
}

/// A partition that this worker owns, for one epoch.
pub struct Partition {
    pub(crate) id: PartitionId,
    pub(crate) site: Rc<Site>,
    pub(crate) authority: Rc<Authority>,
    pub(crate) bell: Bell,
    pub(crate) log: RefCell<Log>,
    pub(crate) bridge: Bridge,
    pub(crate) history: History,
    pub(crate) index: RefCell<Index>,
    pub(crate) cleaner: RefCell<Cleaner>,
    pub(crate) demand: RefCell<Demand>,
    pub(crate) put_off: RefCell<PutOff>,
}

impl Partition {
    /// C12: whether this worker was the owner at `moment` or since. If that is not yet known it asks, and the leases'
    /// news tells when to look again.
    #[inline]
    pub fn confirm(&self, moment: Moment) -> bool {
        self.authority.confirm(moment)
    }

    /// For a confirmation that is slow in coming.
    pub fn hurry_confirmation(&self, moment: Moment) {
        self.authority.hurry(moment);
    }

    /// Waits to learn whether this worker is still the owner now.
    pub async fn confirm_now(&self) -> Result<(), Error> {
        self.authority.confirm_now().await
    }

    /// Whether enough seats are in reach to confirm an answer.
    pub fn can_confirm(&self) -> bool {
        self.authority.can_confirm()
    }

    /// Once true, this object is of no more use.
    #[inline]
    pub fn is_deposed(&self) -> bool {
        self.authority.is_deposed()
    }

    /// Stops all work on it, as if another worker had taken it.
    pub fn abandon(&self) {
        self.authority.depose();
    }

    /// To be called about ten times a second.
    pub fn tend(self: &Rc<Self>) {
        self.tend_log();
        self.tend_side_logs();
        self.tend_demand();
        self.tend_reading();
        self.tend_check();
        self.tend_pins();
        self.authority.follow_directory();
    }

    pub fn epoch(&self) -> u32 {
        self.authority.bid.epoch
    }

    pub(crate) fn segments(&self) -> &Segments {
        &self.site.segments
    }

    /// Whether the committed checkpoint, the log after it or a pin reaches this copy of a segment.
    pub(crate) fn reaches(&self, copy: SegmentCopy, generation: u64) -> bool {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let is_it = |segment: Segment| segment.generation == generation && segment.copies().contains(&copy);
        index.checkpoint.segments_and_binders().chain(log.chain.segments()).any(is_it)
            || self.cleaner.borrow().pins.reach(generation)
    }
}

impl Drop for Partition {
    fn drop(&mut self) {
        if !self.authority.is_past_bridge() && !hooks::sabotaged("C65") {
            self.bridge.leave_side_logs();
        }
        self.authority.depose();
        self.segments().bad_copies.remove_owner(self.id);
    }
}
