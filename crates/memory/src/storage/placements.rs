//! Mutations whose blocks lie in the image's memory ahead of their turn (D1).
//!
//! A blank block stands for zeros whatever its memory holds. So a long mutation is copied once, to where it will stay, and
//! the disk takes it from there. To apply it only changes bits.

use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use tenure_host::hooks;

use super::{Mutation, overlap};
use crate::BLOCK_BYTES;

/// Every mutation looks at them all.
pub const MOST_PLACEMENTS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Unwritten,
    /// The disk is reading its memory, so rivals wait.
    Writing,
    Synced,
    /// Its mutation has been accepted. Any rival comes after it.
    Named,
    /// Another mutation has taken its blocks, so its own must go through the journal.
    Spoiled,
}

pub struct Placement {
    whole: Range<usize>,
    /// What lies before the first whole block.
    head: Box<[u8]>,
    /// All of its bytes, once it is spoiled.
    recalled: OnceCell<Vec<u8>>,
    pub(super) state: Cell<State>,
}

impl Placement {
    pub(super) fn blocks_of(whole: &Range<usize>) -> Range<usize> {
        whole.start.next_multiple_of(BLOCK_BYTES)..whole.end.next_multiple_of(BLOCK_BYTES)
    }

    pub(super) fn blocks(&self) -> Range<usize> {
        Placement::blocks_of(&self.whole)
    }

    /// The block in which it begins, unless that is one of its own, and what it puts at that block's end.
    pub(super) fn lead(&self) -> Option<(usize, &[u8])> {
        (!self.head.is_empty()).then_some((self.whole.start / BLOCK_BYTES, &*self.head))
    }

    /// What is to be offered, at once. `None` while it waits for the disk.
    pub fn mutation(&self) -> Option<Mutation<'_>> {
        match self.state.get() {
            State::Synced => Some(Mutation { range: self.whole.clone(), bytes: &self.head, is_placed: true }),
            _ => self.recalled.get().map(|bytes| Mutation::new(self.whole.clone(), bytes)),
        }
    }
}

struct Hold {
    blocks: Range<usize>,
    /// `None` once it is named. Until then it ends when its connection drops it.
    placement: Option<Weak<Placement>>,
}

impl Hold {
    fn placement(&self) -> Option<Rc<Placement>> {
        self.placement.as_ref()?.upgrade()
    }

    fn is_in_force(&self) -> bool {
        self.placement.as_ref().is_none_or(|placement| placement.strong_count() > 0)
    }
}

/// The blank blocks whose memory must be left alone. No two placements share one.
#[derive(Default)]
pub struct Placements(Vec<Hold>);

impl Placements {
    /// `None` if it has a rival, or there are too many.
    pub fn add(&mut self, whole: Range<usize>, head: &[u8]) -> Option<Rc<Placement>> {
        let blocks = Placement::blocks_of(&whole);
        self.0.retain(Hold::is_in_force);
        if self.0.len() >= MOST_PLACEMENTS || self.holds_any(&blocks) {
            return None;
        }
        let state = Cell::new(State::Unwritten);
        let placement = Rc::new(Placement { whole, head: head.into(), recalled: OnceCell::new(), state });
        self.0.push(Hold { blocks, placement: Some(Rc::downgrade(&placement)) });
        Some(placement)
    }

    pub fn holds_any(&self, range: &Range<usize>) -> bool {
        self.0.iter().any(|hold| overlap(&hold.blocks, range) && hold.is_in_force())
    }

    /// Must be asked before any mutation is accepted. False, with nothing changed, if it must wait for the disk.
    pub fn make_way(&mut self, mutation: &Mutation<'_>, array: &[u8]) -> bool {
        let changing = mutation.unplaced().range;
        let rival = |hold: &Hold| overlap(&hold.blocks, &changing).then(|| hold.placement())?;
        let mut rivals = self.0.iter().filter_map(rival).peekable();
        if rivals.peek().is_some() {
            if rivals.any(|rival| rival.state.get() == State::Writing) {
                return false;
            }
            self.0.retain(|hold| {
                let Some(rival) = rival(hold) else { return true };
                hooks::probe("memory: a placement was spoiled");
                rival
                    .recalled
                    .get_or_init(|| [&rival.head, &array[hold.blocks.start..rival.whole.end]].concat());
                rival.state.set(State::Spoiled);
                false
            });
        }
        if mutation.is_placed {
            let own = self.0.iter_mut().find(|hold| hold.blocks == mutation.placed());
            let state = own
                .and_then(|own| own.placement.take()?.upgrade())
                .map(|own| own.state.replace(State::Named));
            assert_eq!(state, Some(State::Synced), "D1: only a placement that is synced is named");
        }
        true
    }

    /// Its mutation is being applied.
    pub fn release(&mut self, blocks: &Range<usize>) {
        self.0.retain(|hold| hold.blocks != *blocks);
    }
}
