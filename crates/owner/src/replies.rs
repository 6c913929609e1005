//! Counts the replies that have not left the node, and shuts the store's outlet while there are too many.

use std::cell::Cell;
use std::rc::Rc;

use tenure_store::{Length, Outlet, Share, Shares};

use crate::caller::Caller;
use crate::owner::{Neighbour, Owner};

/// Of long replies, together with all that the neighbour's clients are reading.
const LONG_BYTES: usize = Length::Long.most_bytes();
const SHORT_BYTES: usize = Length::Short.most_bytes();
/// Long replies alone seldom get this far.
const SEVERE_BYTES: usize = 96 << 20;

const _: () = assert!(
    tenure_store::FREE_REPLY_BYTES <= tenure_orders::FREE_REPLY_BYTES,
    "orders allow for free replies"
);

pub struct Replies {
    outlet: Rc<Outlet>,
    /// For each [`Length`]: in the store, or waiting to be written to a caller.
    made_bytes: [Cell<usize>; 2],
    /// Ready to be written to clients that keep reading.
    draining_bytes: Cell<usize>,
    shares: Shares,
}

impl Replies {
    pub fn new(outlet: Rc<Outlet>) -> Rc<Replies> {
        Rc::new(Replies {
            outlet,
            made_bytes: Default::default(),
            draining_bytes: Cell::new(0),
            shares: Shares::default(),
        })
    }

    pub fn add_caller(self: &Rc<Self>) -> CallersReplies {
        CallersReplies { all: self.clone(), share: self.shares.add() }
    }

    #[inline]
    pub fn made_bytes(&self) -> usize {
        self.made_bytes[0].get() + self.made_bytes[1].get()
    }

    /// Returns what it has counted, which is nothing for a free reply. That must be released.
    #[inline]
    pub fn count(&self, bytes: usize) -> u32 {
        let Some(length) = Length::of(bytes) else { return 0 };
        self.made_bytes[length as usize].update(|made| made + bytes);
        // Below the lowest limit, no gate is shut.
        if self.made_bytes() + self.draining_bytes.get() >= SHORT_BYTES {
            self.set_gates();
        }
        bytes as u32
    }

    /// Stops counting a reply of this length.
    pub fn release_one(&self, bytes: usize) {
        if let Some(length) = Length::of(bytes) {
            self.made_bytes[length as usize].update(|made| made - bytes);
            self.set_gates();
        }
    }

    /// Stops counting this many bytes of each [`Length`].
    pub fn release(&self, bytes: [usize; 2]) {
        self.made_bytes.iter().zip(bytes).for_each(|(made, bytes)| made.update(|made| made - bytes));
        self.set_gates();
    }

    pub fn note_draining(&self, bytes: usize) {
        self.draining_bytes.set(bytes);
        self.set_gates();
    }

    fn set_gates(&self) {
        let made = |length| self.made_bytes[length as usize].get();
        let has_many_long = made(Length::Long) + self.draining_bytes.get() >= LONG_BYTES;
        self.outlet.set_shut(Length::Long, has_many_long);
        let has_many_short = made(Length::Short) >= SHORT_BYTES
            || made(Length::Short) + self.draining_bytes.get() >= SEVERE_BYTES;
        self.outlet.set_shut(Length::Short, has_many_short);
    }
}

/// S110: one caller's replies count among all, and in its own share.
#[derive(Clone)]
pub struct CallersReplies {
    all: Rc<Replies>,
    pub share: Rc<Share>,
}

impl CallersReplies {
    /// As [`Replies::count`]. It may also become a charge.
    #[inline]
    pub fn count(&self, bytes: usize) -> u32 {
        Length::of(bytes).inspect(|&length| self.share.count(length, bytes));
        self.all.count(bytes)
    }

    /// For a reply of this length, which has been counted unless it is free.
    #[inline]
    pub fn charge_for(&self, bytes: usize) -> Option<ReplyCharge> {
        Length::of(bytes).map(|_| ReplyCharge { replies: self.clone(), bytes })
    }
}

/// Counts one reply, until it is dropped.
pub struct ReplyCharge {
    replies: CallersReplies,
    bytes: usize,
}

impl ReplyCharge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for ReplyCharge {
    fn drop(&mut self) {
        let length = Length::of(self.bytes).expect("a free reply has no charge");
        self.replies.all.release_one(self.bytes);
        self.replies.share.release(length, self.bytes);
    }
}

impl<N: Neighbour> Owner<N> {
    /// For a `caller`, or else for the neighbour.
    #[inline]
    pub(crate) fn count_reply(&self, caller: Option<&Caller>, bytes: usize) -> u32 {
        caller.map_or_else(|| self.replies.count(bytes), |caller| caller.replies.count(bytes))
    }

    #[inline]
    pub(crate) fn release_reply(&self, caller: Option<&Caller>, bytes: usize) {
        caller
            .map_or_else(|| self.replies.release_one(bytes), |caller| drop(caller.replies.charge_for(bytes)));
    }
}
