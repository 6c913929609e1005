//! What an owner holds in memory: for the worker as a whole, and for each partition.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use tenure_pool::{Lease, Leases, PartitionId, Pool};

use crate::cycle::Cleaner;
use crate::format::root::Root;
use crate::index::Index;
use crate::log::Log;
use crate::segments::Segments;
use crate::space::Space;
use crate::{Counters, KeyHash, Limits};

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
}

impl Site {
    pub fn new(pool: Pool, leases: Leases) -> Rc<Site> {
        let segments = Rc::new(Segments::new(pool));
        Rc::new(Site { space: Space::start(segments.clone()), segments, leases })
    }

    pub fn hash(&self, key: &[u8]) -> KeyHash {
        self.segments.geometry.hash(key)
    }

    pub fn limits(&self) -> Limits {
        self.segments.geometry.limits()
    }

    pub fn counters(&self) -> &Counters {
        &self.segments.counters
    }

    /// True from when a put finds no space until some is seen again.
    pub fn is_full(&self) -> bool {
        self.space.is_full()
    }

    /// Whether puts may soon have to wait for the cleaner.
    pub fn is_tight(&self) -> bool {
        self.segments.pool.members().into_iter().any(|member| self.space.is_tight(member))
    }

    /// Estimates, from the segment headers that this worker has sampled: the share of the fullest memory
    /// node that is free, and the bytes in the pool that are waiting to be zeroed (S9).
    pub fn free_share_and_stranded_bytes(&self) -> (f32, u64) {
        self.space.estimates()
    }
}

/// A partition whose log this worker has fenced, for one epoch.
pub struct Partition {
    pub(crate) id: PartitionId,
    pub(crate) site: Rc<Site>,
    pub(crate) lease: Rc<Lease>,
    /// The root that made this worker owner, or its own later checkpoint (S6).
    pub(crate) root: Cell<Root>,
    pub(crate) log: RefCell<Log>,
    pub(crate) index: RefCell<Index>,
    pub(crate) cleaner: RefCell<Cleaner>,
    pub(crate) deposed: Cell<bool>,
}

impl Partition {
    /// The only lease that covers this partition (S12).
    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// Once true, this object is of no more use.
    pub fn is_deposed(&self) -> bool {
        self.deposed.get() || self.lease.is_revoked()
    }

    pub(crate) fn epoch(&self) -> u32 {
        self.root.get().claim.epoch
    }

    pub(crate) fn segments(&self) -> &Segments {
        &self.site.segments
    }

    /// Whether the committed checkpoint, the log after it or a pin reaches this use of a segment.
    pub(crate) fn reaches(&self, generation: u64) -> bool {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        index
            .checkpoint
            .segments()
            .chain(log.chain.segments())
            .any(|segment| segment.generation == generation)
            || self.cleaner.borrow().pins.reach(generation)
    }
}
