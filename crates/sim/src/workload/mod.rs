//! Simulated clients, the record of what they saw, and the check of that record.

mod action;
mod client;
mod crowd;
mod direct;
mod history;
mod journals;
mod linearizability;
mod value;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

pub use action::{Action, Family, Group};
pub use client::{Client, Habits};
pub use crowd::{Crowd, Fate, Manners, PROMPT};
pub use journals::{Journals, STILL_PREFIX};

use crate::world::{WALL_ORIGIN_MS, World};
use history::{Operation, Step, Token};
use linearizability::Terms;

/// A request may wait in its lane, and then in the store.
const LONGEST_HOLD: Duration = Duration::from_secs(8);

pub struct Workload {
    pub world: Rc<World>,
    pub groups: Vec<Group>,
    /// The ports of compute nodes that have been started lately. Some may be dead.
    pub addresses: RefCell<Vec<String>>,
    /// If there are any, they take the place of the any-key ports.
    pub gateways: RefCell<Vec<String>>,
    /// Whether stored data has been destroyed, so that errors which say so are right.
    pub damaged: Cell<bool>,
    pub journals: Journals,
    histories: RefCell<Vec<Vec<Operation>>>,
    /// Writes that were in only one journal when they were acknowledged: the group, the step and its operation.
    seen_once: RefCell<Vec<(usize, usize, Operation)>>,
    /// When the pool was migrated to two copies, if it began with one.
    pub had_one_copy_until: Cell<Duration>,
    serial: Cell<u64>,
}

impl Workload {
    pub fn new(world: Rc<World>, groups: Vec<Group>, copies: u32) -> Workload {
        Workload {
            world,
            histories: RefCell::new(vec![Vec::new(); groups.len()]),
            groups,
            addresses: RefCell::default(),
            gateways: RefCell::default(),
            damaged: Cell::new(false),
            journals: Journals::new(copies),
            seen_once: RefCell::default(),
            had_one_copy_until: Cell::default(),
            serial: Cell::new(0),
        }
    }

    fn fresh_token(&self) -> Token {
        self.serial.update(|serial| serial + 1);
        self.serial.get()
    }

    /// Enters the operation where its call belongs: clients report batches in the order that they end.
    fn record(&self, group: usize, operation: Operation) {
        for (place, (_, step)) in operation.steps.iter().enumerate() {
            if operation.returned.is_some()
                && step.token().is_some_and(|token| self.journals.has_one_copy(token))
            {
                let until_now = Operation { returned: Some(self.world.now()), ..operation.clone() };
                self.seen_once.borrow_mut().push((group, place, until_now));
            }
        }
        let history = &mut self.histories.borrow_mut()[group];
        history.insert(history.partition_point(|earlier| earlier.called <= operation.called), operation);
    }

    /// After a loss has been accepted, keys may hold anything until they are written again. The histories so
    /// far are kept, to be checked on their own. A node may still be holding a write that was never answered.
    pub fn begin_new_histories(&self) {
        let since = self.world.now().saturating_sub(LONGEST_HOLD);
        let may_be_held = |operation: &&Operation| operation.returned.is_none() && operation.called >= since;
        let histories = &mut *self.histories.borrow_mut();
        let held = |history: &Vec<Operation>| history.iter().filter(may_be_held).cloned().collect();
        let fresh: Vec<Vec<Operation>> = histories[..self.groups.len()].iter().map(held).collect();
        histories.splice(0..0, fresh);
    }

    pub fn operations(&self) -> usize {
        self.histories.borrow().iter().map(Vec::len).sum()
    }

    /// An attempt that was given up may have reached one journal. That is all that is seen of a write which was then
    /// replaced in its batch, or whose deadline passed before its last attempt.
    fn check_copies(&self, skew_ms: u64) -> Result<(), String> {
        for (group, place, suspect) in &*self.seen_once.borrow() {
            let ((cell, step), returned) =
                (suspect.steps[*place], suspect.returned.expect("it was acknowledged"));
            let latest_ms = WALL_ORIGIN_MS + returned.as_millis() as u64 + skew_ms;
            if suspect.called < self.had_one_copy_until.get()
                || matches!(step, Step::Put(_, Some(deadline)) if deadline <= latest_ms)
            {
                continue;
            }
            let overlaps = |other: &&Operation| {
                other.called <= returned && other.returned.is_none_or(|end| end >= suspect.called)
            };
            let key = |cell| self.groups[*group].key(cell);
            let history = &self.histories.borrow()[*group];
            let steps = history.iter().filter(overlaps).flat_map(|other| &other.steps);
            if steps.filter(|&&(other, step)| !step.is_read() && key(other) == key(cell)).count() < 2 {
                return Err(format!("a write was acknowledged with one copy: {suspect}"));
            }
        }
        Ok(())
    }

    pub fn check(&self, skew_ms: u64, is_thorough: bool) -> Result<(), String> {
        self.check_copies(skew_ms)?;
        self.histories.borrow().iter().zip(self.groups.iter().cycle()).try_for_each(|(history, group)| {
            let is_one_key = group.family == Family::Fields;
            linearizability::check(history, Terms { skew_ms, is_one_key, is_thorough })
        })
    }
}
