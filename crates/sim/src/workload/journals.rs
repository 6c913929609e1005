//! Which memory nodes each value has been written to, as seen in their journals and not as the product reports it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::history::Token;
use super::value;
use crate::world::{MachineId, World};

/// Begins the tag of keys that are written once, so that any later sight of them is a copy.
pub const STILL_PREFIX: &str = "still:";

pub struct Journals {
    copies: usize,
    /// For each still key, the memory nodes that it must stay on.
    still_homes: RefCell<BTreeMap<Vec<u8>, BTreeSet<MachineId>>>,
    /// With two copies, a write in flight may go to several pairs, and an operator's repair copies values.
    pub values_may_move: Cell<bool>,
    /// The one machine that has seen each token, or `None` once a second has.
    tokens: RefCell<FxHashMap<Token, Option<MachineId>>>,
}

impl Journals {
    pub fn new(copies: u32) -> Journals {
        Journals {
            copies: copies as usize,
            still_homes: RefCell::default(),
            values_may_move: Cell::new(copies > 1),
            tokens: RefCell::default(),
        }
    }

    pub fn watch(&self, world: &World, machine: MachineId, journal: &[u8]) {
        let sightings = memchr::memmem::find_iter(journal, STILL_PREFIX);
        for key in sightings.filter_map(|at| journal.get(at..at + STILL_PREFIX.len() + 2)) {
            let mut all_homes = self.still_homes.borrow_mut();
            let homes = all_homes.entry(key.to_vec()).or_default();
            if homes.insert(machine) && homes.len() > self.copies && !self.values_may_move.get() {
                world.fail(format_args!("a value moved between memory nodes: {}", key.escape_ascii()));
            }
        }
        if self.copies > 1 {
            let mut tokens = self.tokens.borrow_mut();
            for token in value::tokens_in(journal) {
                tokens.entry(token).or_insert(Some(machine)).take_if(|only| *only != machine);
            }
        }
    }

    /// A write that a later one replaced in its batch is on no machine.
    pub(super) fn has_one_copy(&self, token: Token) -> bool {
        self.tokens.borrow().get(&token).is_some_and(Option::is_some)
    }
}
