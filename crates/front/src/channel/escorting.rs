//! S25: a write leaves only with its connection's unanswered reads of its keys. If it cannot carry them, it is **detained**
//! until they have been answered, and so are its connection's later requests of that slot. Other connections pass it.

use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;
use tenure_host::hooks;
use tenure_orders::{Order, PartitionId, Work};

use super::reads::Topic;
use super::{Channel, Pending, Waiter};
use crate::escort::{Escort, Gathering};
use crate::operation::{BriefRead, Operation, Origin};

/// Connections that have gone are forgotten with all others, once there are this many.
const MOST_LONG_READERS: usize = 16 << 10;

#[derive(Default)]
pub struct Detention {
    /// In the order in which they must leave.
    ids: Vec<u32>,
    marks: FxHashSet<Topic>,
    /// For each write that waits, the id of its last read, and their session.
    awaited: FxHashMap<u32, u64>,
    pub is_due: bool,
    /// Sessions whose reads were too long to carry, and how many more of their writes wait before one tries again.
    long_readers: FxHashMap<u64, u8>,
    /// Such a write stalls its lane. So those that had been taken by then, with lower serials, do not try.
    wary_below: FxHashMap<PartitionId, u64>,
}

impl Detention {
    /// Detains a client's read if it must be.
    #[inline]
    pub fn keeps_read(&mut self, id: u32, session: u64, slot: u16) -> bool {
        let is_kept = !self.ids.is_empty() && self.marks.contains(&(session, slot));
        self.ids.extend(is_kept.then_some(id));
        is_kept
    }

    /// A step of a longer command begins only when its connection's earlier requests have been answered.
    #[inline]
    fn bars(&self, Operation { order, origin, .. }: &Operation) -> bool {
        !self.ids.is_empty()
            && matches!(origin, Origin::Client(..))
            && self.marks.contains(&(order.session, order.slot))
    }

    #[cold]
    fn add(&mut self, id: u32, operation: &Operation) {
        self.ids.push(id);
        self.marks.insert((operation.order.session, operation.order.slot));
    }

    /// Returns whether a write waited for that answer.
    #[inline]
    pub fn note_answer(&mut self, id: u32) -> bool {
        let Some(session) = self.ids.first().and_then(|_| self.awaited.remove(&id)) else { return false };
        if let Some(left @ 1..) = self.long_readers.remove(&session) {
            self.long_readers.insert(session, left - 1);
        }
        self.is_due = true;
        true
    }

    /// Puts all ahead of a batch, to be judged anew, if any may now leave.
    #[inline]
    pub fn release_into(&mut self, batch: &mut Vec<u32>) {
        if std::mem::take(&mut self.is_due) {
            batch.splice(..0, self.ids.drain(..));
            self.marks.clear();
            self.awaited.clear();
        }
    }
}

impl Channel {
    /// For an order of a batch, other than a brief read. Returns whether it may leave. If not, a later batch has it.
    #[inline]
    pub fn arrange_escort(&self, id: u32, spell_out: impl Fn(BriefRead) -> Box<Operation>) -> bool {
        let pending = &mut *self.pending.borrow_mut();
        let operation = first(pending, id);
        let topic = (operation.order.session, operation.order.slot);
        let may_leave = if self.detention.borrow().bars(operation) {
            false
        } else if !operation.is_under_escort() {
            true
        } else if operation.order.writes() {
            let others = self.reads.borrow_mut().about(topic);
            others.iter().for_each(|&read| spell_out_in_place(pending, read, &spell_out));
            others.is_empty() || self.carry(pending, id, others)
        } else {
            self.reads.borrow_mut().add(id, topic);
            true
        };
        if !may_leave {
            self.detention.borrow_mut().add(id, first(pending, id));
        }
        may_leave
    }

    /// For a write that its owner did not run, since the replies of its reads were too long. A connection has fewer reads
    /// under way than now wait, so its pipeline comes back only once.
    pub fn note_long_reads(&self, write: &Order, next_serial: u64) {
        let Detention { long_readers, wary_below, .. } = &mut *self.detention.borrow_mut();
        wary_below.insert(write.partition, next_serial);
        if long_readers.len() == MOST_LONG_READERS {
            long_readers.clear();
        }
        long_readers.insert(write.session, u8::MAX);
    }

    /// Gives a write those of its topic's reads that it needs. False if it must wait for them instead.
    fn carry(&self, pending: &mut Slab<Pending>, id: u32, others: Vec<u32>) -> bool {
        let (reads, detention) = (&mut *self.reads.borrow_mut(), &mut *self.detention.borrow_mut());
        let write = &first(pending, id).order;
        let ahead = super::reads::ahead_of(write, others, |id| &first(pending, id).order);
        // A write that carries a read has all its keys, so this one runs only behind that. A repeat carries those that it
        // did at first, which are all that can be ahead of it.
        let is_bare = |&read: &u32| {
            !write.is_repeat()
                && pending[read as usize].waiter.operations().iter().any(|it| it.cover().is_none())
        };
        let bare = Vec::from_iter(ahead.iter().copied().filter(is_bare));
        if let Some(&last) = bare.iter().max_by_key(|&&read| first(pending, read).serial) {
            // A tool's write has the tool's receipt, which another front could be given.
            let can_carry = !matches!(&write.work, Work::Call(call) if call.sending().is_some())
                && !detention.long_readers.contains_key(&write.session)
                && detention
                    .wary_below
                    .get(&write.partition)
                    .is_none_or(|&below| first(pending, id).serial >= below)
                && !hooks::provoke("front: let a write wait for its reads");
            let mut gathering = Gathering::default();
            let cover = |&read: &u32| {
                // The owner makes all their replies in the write's protocol.
                let read = &first(pending, read).order;
                (can_carry && read.protocol == write.protocol).then(|| gathering.add(&read.work))?
            };
            let Some(covers) = bare.iter().map(cover).collect::<Option<Vec<_>>>() else {
                hooks::probe("front: a write waited for its reads");
                detention.awaited.insert(last, write.session);
                return hooks::sabotaged("S25.wait");
            };
            for (read, cover) in bare.into_iter().zip(covers) {
                for reader in pending[read as usize].waiter.operations_mut() {
                    let cover = reader.cover().unwrap_or_else(|| cover.clone());
                    reader.escort = Some(Box::new(Escort::Covered(cover)));
                }
            }
            gathering.give_to(&mut pending[id as usize].waiter.operations_mut()[0]);
        }
        ahead.into_iter().for_each(|read| reads.remove(read));
        true
    }
}

/// Of those that wait for an answer. Any others are equal reads.
#[inline]
fn first(pending: &Slab<Pending>, id: u32) -> &Operation {
    &pending[id as usize].waiter.operations()[0]
}

fn spell_out_in_place(pending: &mut Slab<Pending>, id: u32, spell_out: impl Fn(BriefRead) -> Box<Operation>) {
    let Pending { waiter, has_left } = pending.remove(id as usize);
    let waiter = if let Waiter::Brief(get) = waiter { Waiter::One(spell_out(get)) } else { waiter };
    assert_eq!(pending.insert(Pending { waiter, has_left }), id as usize, "it keeps its id");
}
