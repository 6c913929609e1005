//! Counts the replies that have not left the node, and shuts the store's outlet while there are too many.

use std::cell::Cell;
use std::rc::Rc;

use tenure_store::{Length, Outlet};

/// Of long replies, together with all that the neighbour's clients are reading.
const LONG_BYTES: usize = 48 << 20;
const SHORT_BYTES: usize = 32 << 20;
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
}

impl Replies {
    pub fn new(outlet: Rc<Outlet>) -> Rc<Replies> {
        Rc::new(Replies { outlet, made_bytes: Default::default(), draining_bytes: Cell::new(0) })
    }

    #[inline]
    pub fn made_bytes(&self) -> usize {
        self.made_bytes[0].get() + self.made_bytes[1].get()
    }

    /// Returns what it has counted, which is nothing for a free reply. That must be released, or become a charge.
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

    #[inline]
    pub fn charge_for(self: &Rc<Self>, counted_bytes: u32) -> Option<ReplyCharge> {
        (counted_bytes > 0).then(|| ReplyCharge { replies: self.clone(), bytes: counted_bytes as usize })
    }

    /// Stops counting a reply of this length.
    pub fn release_one(self: &Rc<Self>, bytes: usize) {
        drop(self.charge_for_one(bytes));
    }

    /// For a reply of this length, which has been counted unless it is free.
    #[inline]
    pub fn charge_for_one(self: &Rc<Self>, bytes: usize) -> Option<ReplyCharge> {
        Length::of(bytes).map(|_| ReplyCharge { replies: self.clone(), bytes })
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

/// Counts one reply, until it is dropped.
pub struct ReplyCharge {
    replies: Rc<Replies>,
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
        self.replies.made_bytes[length as usize].update(|made| made - self.bytes);
        self.replies.set_gates();
    }
}
