//! A door before a pool that answers in the order asked, in steps of a millisecond.

use std::collections::{BTreeMap, VecDeque};

use super::*;

/// In each step.
const CAPACITY: usize = 20;
const PATIENCE: u64 = 250;

#[derive(Default)]
struct Node {
    door: Door,
    step: u64,
    count: u64,
    /// When each was taken.
    queue: VecDeque<u64>,
    /// By when each is answered.
    delayed: BTreeMap<u64, Vec<u64>>,
}

fn at(step: u64) -> Instant {
    Instant(step * 1_000_000)
}

impl Node {
    /// `delay` gives the steps that a request takes besides the queue. Returns how many were answered in time, in each step.
    fn run(&mut self, steps: u64, offered: usize, patience: u64, delay: impl Fn(u64) -> u64) -> f64 {
        let mut served = 0;
        for _ in 0..steps {
            self.step += 1;
            let (step, now) = (self.step, at(self.step));
            let taken = offered.min(self.door.room(now));
            if taken < offered {
                self.door.note_needed(now);
            }
            self.door.note_taken(taken);
            self.queue.extend(std::iter::repeat_n(step, taken));
            for began in self.queue.drain(..CAPACITY.min(self.queue.len())) {
                self.count += 1;
                self.delayed.entry(step + delay(self.count)).or_default().push(began);
            }
            for began in self.delayed.remove(&step).unwrap_or_default() {
                let outcome = if step - began > patience { Outcome::Wasted } else { Outcome::Served };
                if outcome == Outcome::Wasted {
                    self.door.note_leaver();
                }
                served += u32::from(outcome == Outcome::Served);
                self.door.note_answer(at(began), now, outcome);
            }
        }
        f64::from(served) / steps as f64
    }

    fn overloaded(delay: u64) -> Node {
        let mut node = Node::default();
        node.run(10_000, CAPACITY / 2, PATIENCE, |_| delay);
        node.run(2000, 2 * CAPACITY, PATIENCE, |_| delay);
        assert!(node.door.is_narrowed());
        node
    }
}

#[test]
fn most_of_the_capacity_is_served_in_time_however_far_the_pool_is() {
    for delay in [0, 3, 30] {
        let served = Node::overloaded(delay).run(30_000, 2 * CAPACITY, PATIENCE, |_| delay);
        assert!(served >= 0.85 * CAPACITY as f64, "{served} with a delay of {delay} ms");
    }
}

#[test]
fn the_door_opens_after_the_overload() {
    let mut node = Node::overloaded(1);
    node.run(1500, CAPACITY / 2, PATIENCE, |_| 1);
    assert!(!node.door.is_narrowed());
}

#[test]
fn clients_that_wait_for_their_answers_never_narrow_it() {
    let mut node = Node::default();
    for _ in 0..100 {
        node.run(100, 2 * CAPACITY, u64::MAX, |_| 50);
        assert!(!node.door.is_narrowed());
    }
}

#[test]
fn requests_that_are_stalled_do_not_keep_others_out() {
    for one_in in [2, 4, 7, 10, 50] {
        let delay = |count: u64| if count.is_multiple_of(one_in) { 1_000_000 } else { 1 };
        let mut node = Node::overloaded(1);
        node.run(500, CAPACITY / 2, PATIENCE, delay);
        let (served, others) = (node.run(2000, CAPACITY / 2, PATIENCE, delay), 1.0 - 1.0 / one_in as f64);
        assert!(served >= 0.95 * others * (CAPACITY / 2) as f64, "{served} with one in {one_in} stalled");
    }
}

#[test]
fn a_disk_that_outlasts_the_clients_patience_does_not_keep_reads_out() {
    let delay = |count: u64| if count.is_multiple_of(2) { 2 * PATIENCE } else { 1 };
    let mut node = Node::default();
    node.run(2000, CAPACITY / 2, PATIENCE, |_| 1);
    let served = node.run(30_000, CAPACITY / 2, PATIENCE, delay);
    assert!(served >= 0.9 * (CAPACITY / 4) as f64, "{served}");
}

/// As behind a gateway, when one of the links that its owners share has most of the queue.
#[test]
fn a_slow_seventh_does_not_open_a_door_that_does_good() {
    let delay = |count: u64| if count.is_multiple_of(7) { 150 } else { 1 };
    let served = Node::overloaded(1).run(30_000, 2 * CAPACITY, PATIENCE, delay);
    assert!(served >= 0.85 * CAPACITY as f64, "{served}");
}
