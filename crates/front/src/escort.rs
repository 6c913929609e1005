//! S25: which reads a forwarded write carries, and what has become of them. See [`Escorted`].
//!
//! A read whose answer is lost cannot be run again once a later write of its keys may have run. Each such write that
//! leaves gives the read a **cover**, from which it then gets its reply.

use std::cell::RefCell;
use std::rc::Rc;

use tenure_commands::Call;
use tenure_orders::{Answer, Escorted, Work};

use crate::client::Port;
use crate::operation::{Operation, Operations, Origin};

pub enum Escort {
    /// Of a read.
    Covered(Cover),
    /// Of a write, whose work is [`Escorted`] meanwhile: the covers of its reads, in order.
    Covering(Vec<Cover>),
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

/// Gathers the reads for one write. Equal ones count once.
#[derive(Default)]
pub struct Gathering {
    reads: Vec<Call>,
    covers: Vec<Cover>,
    keys: usize,
    bytes: usize,
}

impl Gathering {
    /// `None` if the write cannot carry it.
    pub fn add(&mut self, read: &Work) -> Option<Cover> {
        let Work::Call(call) = read else { return None };
        let frame = call.request().frame();
        if let Some(place) = self.reads.iter().position(|known| known.request().frame() == frame) {
            return Some(self.covers[place].clone());
        }
        (self.keys, self.bytes) = (self.keys + call.key_count(), self.bytes + frame.len());
        self.reads.push(call.clone());
        self.covers.push(Rc::new(RefCell::new(Outcome::Open(Vec::new()))));
        self.covers
            .last()
            .filter(|_| self.keys <= Escorted::MOST_KEYS && self.bytes <= Escorted::MOST_BYTES)
            .cloned()
    }

    pub fn give_to(self, write: &mut Operation) {
        let escorted = Escorted { write: write.order.work.clone(), reads: self.reads };
        write.order.work = Work::Escorted(Box::new(escorted));
        write.escort = Some(Box::new(Escort::Covering(self.covers)));
    }
}

impl Operation {
    /// On the cluster port, what is forwarded is mostly a hot key's, whose writes must stay cheap.
    #[inline]
    pub(crate) fn is_under_escort(&self) -> bool {
        matches!(&self.origin, Origin::Client(client, _) if client.port != Port::Cluster)
            && self.order.work.key_count() > 0
            && !self.order.work.is_keyless()
    }

    /// Of a read that a write of its keys may have overtaken.
    pub(crate) fn cover(&self) -> Option<Cover> {
        let Escort::Covered(cover) = self.escort.as_deref()? else { return None };
        (!matches!(*cover.borrow(), Outcome::Void)).then(|| cover.clone())
    }

    /// Before a read is sent again.
    pub(crate) fn drop_void_cover(&mut self) {
        if !self.order.writes() && self.cover().is_none() {
            self.escort = None;
        }
    }

    #[inline]
    pub(crate) fn carries_reads(&self) -> bool {
        matches!(self.order.work, Work::Escorted(_))
    }

    /// Leaves a write with its own work.
    pub(crate) fn take_covers(&mut self) -> Vec<Cover> {
        let Work::Escorted(escorted) = &self.order.work else { return Vec::new() };
        self.order.work = escorted.write.clone();
        let Some(Escort::Covering(covers)) = self.escort.take().map(|escort| *escort) else {
            unreachable!("it was given both at once")
        };
        covers
    }
}
