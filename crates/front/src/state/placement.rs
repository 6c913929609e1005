//! A front's routes, and how recently each partition changed in them.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now};
use tenure_orders::{Layout, PartitionId, Routes};

/// After the plan moves a partition or its relays, requests are forwarded for this long before clients are
/// redirected. By then every node has the same plan, so a client that refetches the map agrees with us.
pub const SETTLING: Duration = Duration::from_millis(100);

/// The routes name an heir as soon as the seats do. It serves within this long.
const LOG_READING: Duration = Duration::from_millis(750);

/// When the plan's latest changes to a partition will have taken effect.
#[derive(Clone, Copy, Default)]
pub struct Changes {
    pub settled_at: Instant,
    pub recovered_at: Instant,
}

/// How far this node's own store has a partition. It is ahead of the plan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Absent,
    Arriving,
    Served,
}

pub struct Placement {
    presences: RefCell<Vec<Presence>>,
    routes: RefCell<Rc<Routes>>,
    /// Counts the routes that it has had.
    pub edition: Cell<u64>,
    pub changed: Signal,
    /// A partition has come to be served here since the routes last changed.
    pub has_gained: Cell<bool>,
    changes: RefCell<Vec<Changes>>,
    /// Of the routes, once they have been asked for.
    addresses: RefCell<Option<Rc<BTreeSet<String>>>>,
}

impl Placement {
    pub fn new(routes: Routes, partitions: usize) -> Placement {
        Placement {
            presences: RefCell::new(vec![Presence::Absent; partitions]),
            routes: RefCell::new(routes.into()),
            edition: Cell::new(1),
            changed: Signal::default(),
            has_gained: Cell::new(false),
            changes: RefCell::new(vec![Changes::default(); partitions]),
            addresses: RefCell::default(),
        }
    }

    #[inline]
    pub fn routes(&self) -> Ref<'_, Rc<Routes>> {
        self.routes.borrow()
    }

    #[inline]
    pub fn presence(&self, partition: PartitionId) -> Presence {
        self.presences.borrow()[usize::from(partition)]
    }

    #[inline]
    pub fn is_served_here(&self, partition: PartitionId) -> bool {
        self.presence(partition) == Presence::Served
    }

    /// All other partitions are absent.
    pub fn set_presences(&self, present: impl Iterator<Item = (PartitionId, Presence)>) {
        let before = self.presences.take();
        let mut presences = vec![Presence::Absent; before.len()];
        for (partition, presence) in present {
            presences[usize::from(partition)] = presence;
            let is_gain = presence == Presence::Served && before[usize::from(partition)] != presence;
            self.has_gained.update(|has| has || is_gain);
        }
        self.presences.replace(presences);
    }

    #[inline]
    pub fn changes(&self, partition: PartitionId) -> Changes {
        self.changes.borrow()[usize::from(partition)]
    }

    /// Of the nodes that have slots.
    pub fn addresses(&self) -> Rc<BTreeSet<String>> {
        let collect = || Rc::new(self.routes().all().map(|(_, route)| route.owner.address.clone()).collect());
        self.addresses.borrow_mut().get_or_insert_with(collect).clone()
    }

    pub fn follow(&self, new: Rc<Routes>, layout: Layout) {
        let old = self.routes.replace(new.clone());
        self.edition.update(|edition| edition + 1);
        self.addresses.take();
        let (mut changes, now) = (self.changes.borrow_mut(), now());
        for (partition, changes) in (0..).zip(changes.iter_mut()) {
            let (before, after) = (old.route(partition), new.route(partition));
            let [from, to] = [before, after].map(|route| route.map(|route| route.owner.id));
            if from != to {
                changes.settled_at = now + SETTLING;
            }
            let has_died = from.and_then(|owner| new.node(owner)).is_some_and(|owner| !owner.alive);
            if has_died || before.is_some_and(|route| route.failed) {
                changes.recovered_at = now + LOG_READING;
            }
        }
        for slot in
            old.hot_slots().chain(new.hot_slots()).filter(|&slot| old.relays(slot) != new.relays(slot))
        {
            let changes = &mut changes[usize::from(layout.partition_of(slot))];
            changes.settled_at = changes.settled_at.max(now + SETTLING);
        }
        self.changed.notify();
    }
}
