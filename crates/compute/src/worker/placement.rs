//! The view of the plan that a worker routes by, and how recently each partition changed in it.

use std::cell::{Ref, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_control::View;
use tenure_host::{Instant, now};
use tenure_pool::{PartitionId, Pool};

/// After the plan moves a partition or its relays, requests are forwarded for this long before clients are
/// redirected. By then every node has the same plan, so a client that refetches the map agrees with us.
const SETTLING: Duration = Duration::from_millis(100);

/// The view names an heir as soon as the seats do. It serves within this long.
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
    view: RefCell<Rc<View>>,
    changes: RefCell<Vec<Changes>>,
    /// Of the view, once they have been asked for.
    addresses: RefCell<Option<Rc<BTreeSet<String>>>>,
}

impl Placement {
    pub fn new(view: Rc<View>, partitions: usize) -> Placement {
        Placement {
            presences: RefCell::new(vec![Presence::Absent; partitions]),
            view: RefCell::new(view),
            changes: RefCell::new(vec![Changes::default(); partitions]),
            addresses: RefCell::default(),
        }
    }

    #[inline]
    pub fn view(&self) -> Ref<'_, Rc<View>> {
        self.view.borrow()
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
        let presences = &mut *self.presences.borrow_mut();
        presences.fill(Presence::Absent);
        present.for_each(|(partition, presence)| presences[usize::from(partition)] = presence);
    }

    #[inline]
    pub fn changes(&self, partition: PartitionId) -> Changes {
        self.changes.borrow()[usize::from(partition)]
    }

    /// Of the nodes that have slots.
    pub fn addresses(&self) -> Rc<BTreeSet<String>> {
        let view = self.view();
        let routes = (0..view.partitions() as u16).filter_map(|partition| view.route(partition));
        let collect = || Rc::new(routes.map(|route| route.owner.identity.address.clone()).collect());
        self.addresses.borrow_mut().get_or_insert_with(collect).clone()
    }

    /// Adopts the control plane's view. Returns whether it was new.
    pub fn follow(&self, new: Rc<View>, pool: &Pool) -> bool {
        let old = self.view.replace(new.clone());
        if Rc::ptr_eq(&old, &new) {
            return false;
        }
        self.addresses.take();
        let (mut changes, now) = (self.changes.borrow_mut(), now());
        for (partition, changes) in (0..).zip(changes.iter_mut()) {
            let (before, after) = (old.route(partition), new.route(partition));
            let [from, to] = [before, after].map(|route| route.map(|route| route.owner));
            let has_moved = from.map(|owner| owner.identity.node) != to.map(|owner| owner.identity.node);
            if has_moved {
                changes.settled_at = now + SETTLING;
            }
            let has_died =
                from.and_then(|owner| new.worker(owner.occupant.cell)).is_some_and(|owner| !owner.is_alive());
            if has_died || before.is_some_and(|route| route.failed) {
                changes.recovered_at = now + LOG_READING;
            }
        }
        for slot in
            old.hot_slots().chain(new.hot_slots()).filter(|&slot| old.relays(slot) != new.relays(slot))
        {
            let changes = &mut changes[usize::from(pool.partition_of(slot))];
            changes.settled_at = changes.settled_at.max(now + SETTLING);
        }
        true
    }
}
