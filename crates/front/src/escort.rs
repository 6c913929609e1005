//! S25, at a gateway: which reads a write carries, and what has become of them. See [`Escorted`].
//!
//! A read whose answer is lost cannot be run again once a later write of its keys may have run. Each such write that
//! leaves gives the read a **cover**, from which it then gets its reply.

use std::cell::RefCell;
use std::rc::Rc;

use tenure_commands::Call;
use tenure_orders::{Answer, Escorted, Work};

use crate::operation::{Operation, Operations};

pub enum Escort {
    /// Of a read.
    Covered(Cover),
    /// Of a write: what is sent for it, and the covers of its reads, in order.
    Covering(Work, Vec<Cover>),
}

pub type Cover = Rc<RefCell<Outcome>>;

/// Of the write.
pub enum Outcome {
    /// It may have run. These reads have lost their own answers, and wait for its.
    Open(Operations),
    /// What such a read is told.
    Ended(Answer),
    /// It came back, and has never run.
    Void,
}

/// Gathers the reads for one write.
#[derive(Default)]
pub struct Gathering {
    reads: Vec<Call>,
    covers: Vec<Cover>,
    keys: usize,
    bytes: usize,
}

impl Gathering {
    /// `can_carry`: the write has a receipt of this gateway's.
    pub fn add(&mut self, read: &mut Operation, can_carry: bool) {
        // A write that carries it has all its keys, so this one runs only behind that.
        if read.cover().is_some() {
            return;
        }
        let call = if let Work::Call(call) = &read.order.work
            && can_carry
        {
            Some(call)
        } else {
            None
        };
        let cover = match call.and_then(|call| self.place_of(call)) {
            Some(place) => self.covers[place].clone(),
            None => Rc::new(RefCell::new(Outcome::Ended(Answer::Unknown))),
        };
        read.escort = Some(Box::new(Escort::Covered(cover)));
    }

    fn place_of(&mut self, call: &Call) -> Option<usize> {
        let frame = call.request().frame();
        self.reads.iter().position(|known| known.request().frame() == frame).or_else(|| {
            (self.keys, self.bytes) = (self.keys + call.key_count(), self.bytes + frame.len());
            (self.keys <= Escorted::MOST_KEYS && self.bytes <= Escorted::MOST_BYTES).then(|| {
                self.reads.push(call.clone());
                self.covers.push(Rc::new(RefCell::new(Outcome::Open(Vec::new()))));
                self.reads.len() - 1
            })
        })
    }

    pub fn give_to(self, write: &mut Operation) {
        if !self.reads.is_empty() {
            let work =
                Work::Escorted(Box::new(Escorted { write: write.order.work.clone(), reads: self.reads }));
            write.escort = Some(Box::new(Escort::Covering(work, self.covers)));
        }
    }
}

impl Operation {
    /// Of a read that a write of its keys may have overtaken.
    pub(crate) fn cover(&self) -> Option<Cover> {
        let Escort::Covered(cover) = self.escort.as_deref()? else { return None };
        (!matches!(*cover.borrow(), Outcome::Void)).then(|| cover.clone())
    }

    /// What goes on a channel.
    #[inline]
    pub(crate) fn work_to_send(&self) -> &Work {
        if let Some(Escort::Covering(work, _)) = self.escort.as_deref() { work } else { &self.order.work }
    }

    /// For one that has come back, and has never run.
    pub(crate) fn void_covers(&mut self) {
        if let Some(Escort::Covering(_, covers)) = self.escort.as_deref() {
            for cover in covers {
                let outcome = cover.replace(Outcome::Void);
                assert!(
                    matches!(outcome, Outcome::Open(reads) if reads.is_empty()),
                    "reads wait only for a repeat"
                );
            }
            self.escort = None;
        }
    }
}
