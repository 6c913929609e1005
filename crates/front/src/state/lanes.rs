//! One lane a partition keeps its operations in order while the partition moves.
//!
//! S16:
//! - Everything that a lane has in flight went the same way, and is run there in the order sent.
//! - Once one operation comes back without a reply, the lane is *closed*, and the owner runs no more of its *generation*.
//! - A lane that is closed, has nowhere to send, or has a new destination *stalls*: it holds new operations
//!   until those in flight are back, and then sends all it holds again, oldest first, as a new generation.
//!   One that is still open, and finds its old way again, goes on without that wait.
//! - So work is sent twice only after an explicit "not applied", or with a receipt to stop a second run (S21).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now};
use tenure_orders::PartitionId;

use crate::channel::Channel;
use crate::operation::{Operation, Operations};

pub const SHORTEST_PAUSE: Duration = Duration::from_micros(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
const SCOUTING: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub enum Way {
    #[default]
    Here,
    Through(Rc<Channel>),
}

impl Way {
    #[inline]
    pub fn is(&self, other: &Way) -> bool {
        match (self, other) {
            (Way::Here, Way::Here) => true,
            (Way::Through(one), Way::Through(other)) => Rc::ptr_eq(one, other),
            _ => false,
        }
    }
}

#[derive(Clone, Default)]
pub struct Lane {
    pub way: Way,
    /// Of the routes that are known to give that way.
    pub edition: u64,
    pub in_flight: u32,
    pub generation: u32,
    pub closed: bool,
    pub stalled: bool,
    pub try_receiver: bool,
    /// When it last refused work that it had held for too long.
    pub timed_out_at: Option<Instant>,
    /// When it was last found stalled with nothing in flight, and how much of its last try is known to have been an outage.
    pub looked_at: Instant,
    pub outage: Duration,
}

impl Lane {
    /// Counts one more as in flight, and returns its generation, unless it must be held.
    #[inline(always)]
    pub fn enter(&mut self, way: &Way) -> Option<u32> {
        if self.stalled {
            return None;
        } else if !self.way.is(way) {
            self.way = (self.in_flight == 0).then(|| way.clone())?;
        }
        assert!(!self.closed, "S16: nothing is sent behind work that was not applied");
        self.in_flight += 1;
        Some(self.generation)
    }
}

pub struct Stall {
    pub began: Instant,
    pub held: Operations,
    pub not_before: Instant,
    /// What is in flight went ahead, to find out whether the partition is served.
    pub scouts: Option<Scouts>,
}

#[derive(Clone, Copy)]
pub struct Scouts {
    pub count: u32,
    pub left_at: Instant,
}

impl Scouts {
    /// S109, for a lane that is still open. An owner gives back at once what it does not serve. So one that has kept them
    /// has shown as much as one that has replied, however long they take.
    pub fn have_found_the_way(self, lane: &Lane) -> bool {
        let heard_at = match &lane.way {
            Way::Here => now(),
            Way::Through(channel) => channel.heard_at.get(),
        };
        lane.in_flight < self.count || heard_at >= self.left_at + SCOUTING
    }
}

pub struct Lanes {
    lanes: RefCell<Vec<Lane>>,
    pub stalls: RefCell<BTreeMap<PartitionId, Stall>>,
    pub attention_wanted: Signal,
    serial: Cell<u64>,
}

impl Lanes {
    pub fn new(partitions: usize) -> Lanes {
        Lanes {
            lanes: RefCell::new(vec![Lane::default(); partitions]),
            stalls: RefCell::default(),
            attention_wanted: Signal::default(),
            serial: Cell::new(0),
        }
    }

    #[inline]
    pub fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }

    /// An operation is no longer in flight.
    #[inline]
    pub fn note_back(&self, partition: PartitionId) {
        let is_drained = self.with(partition, |lane| {
            lane.in_flight -= 1;
            lane.stalled && lane.in_flight == 0
        });
        if is_drained {
            self.attention_wanted.notify();
        }
    }

    pub fn held_count(&self) -> usize {
        self.stalls.borrow().values().map(|stall| stall.held.len()).sum()
    }

    /// Ends the pauses between tries, because there is news.
    pub fn retry_now(&self) {
        self.stalls.borrow_mut().values_mut().for_each(|stall| stall.not_before = Instant::default());
        self.attention_wanted.notify();
    }

    #[inline]
    pub fn with<T>(&self, partition: PartitionId, action: impl FnOnce(&mut Lane) -> T) -> T {
        action(&mut self.lanes.borrow_mut()[usize::from(partition)])
    }

    /// `operation` is one to hold.
    #[cold]
    pub fn stall(&self, partition: PartitionId, operation: Option<Box<Operation>>) {
        let mut stalls = self.stalls.borrow_mut();
        let stall = stalls.entry(partition).or_insert_with(|| Stall {
            began: now(),
            held: Vec::new(),
            not_before: Instant::default(),
            scouts: None,
        });
        if let Some(mut operation) = operation {
            let now = now();
            if let Some(since) = operation.held_since {
                let pause = ((now - since) / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                stall.not_before = stall.not_before.max(now + pause);
            }
            operation.held_since.get_or_insert(now);
            stall.held.push(operation);
        }
        if !self.with(partition, |lane| std::mem::replace(&mut lane.stalled, true)) {
            self.attention_wanted.notify();
        }
    }
}
