//! S106: bytes that many connections are to be sent count once. A hot key's readers share one answer, and a channel's
//! subscribers one message.
//!
//! Each connection is charged for all of its replies. This tells by how much those charges exceed the memory that is held.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use rustc_hash::FxHashMap;

/// Every request in flight could have a shorter reply, and the buffers would not be full.
pub const LEAST_SHARED_BYTES: usize = 2 << 10;

#[derive(Default)]
pub struct Sharing {
    /// By a reply's address and length: how much of it all connections together have yet to be sent.
    unsent_bytes: RefCell<FxHashMap<(usize, usize), usize>>,
    repeated_bytes: Cell<usize>,
}

impl Sharing {
    #[inline]
    pub fn repeated_bytes(&self) -> usize {
        self.repeated_bytes.get()
    }

    pub fn hold(self: &Rc<Self>, reply: Bytes) -> SharedReply {
        self.update(&reply, |unsent| unsent + reply.len());
        SharedReply { sharing: self.clone(), whole: reply, sent_bytes: 0 }
    }

    fn update(&self, reply: &Bytes, change: impl FnOnce(usize) -> usize) {
        let (mut table, place) = (self.unsent_bytes.borrow_mut(), place_of(reply));
        let before = table.remove(&place).unwrap_or(0);
        let after = change(before);
        table.extend((after > 0).then_some((place, after)));
        let repeated = |unsent: usize| unsent.saturating_sub(reply.len());
        self.repeated_bytes.update(|all| all + repeated(after) - repeated(before));
    }
}

fn place_of(reply: &Bytes) -> (usize, usize) {
    (reply.as_ptr().addr(), reply.len())
}

/// One connection's place in a reply that others may have too.
pub struct SharedReply {
    sharing: Rc<Sharing>,
    whole: Bytes,
    sent_bytes: usize,
}

impl SharedReply {
    #[inline]
    pub fn unsent(&self) -> &[u8] {
        &self.whole[self.sent_bytes..]
    }

    /// Whether other connections have yet to be sent it too.
    pub fn is_repeated(&self) -> bool {
        self.sharing.unsent_bytes.borrow().get(&place_of(&self.whole)) > Some(&self.unsent().len())
    }

    pub fn whole_bytes(&self) -> usize {
        self.whole.len()
    }

    pub fn advance(&mut self, count: usize) {
        self.sent_bytes += count;
        self.sharing.update(&self.whole, |unsent| unsent.checked_sub(count).expect("S106: it was counted"));
    }
}

impl Drop for SharedReply {
    fn drop(&mut self) {
        self.advance(self.unsent().len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_unsent_beyond_one_copy_is_repeated() {
        let (sharing, reply) = (Rc::<Sharing>::default(), Bytes::from(vec![0; 100]));
        let [mut first, second, third] = [(); 3].map(|()| sharing.hold(reply.clone()));
        let equal = sharing.hold(Bytes::copy_from_slice(&reply));
        assert_eq!(sharing.repeated_bytes(), 200);
        first.advance(30);
        drop(second);
        assert_eq!((sharing.repeated_bytes(), first.unsent().len()), (70, 70));
        drop((first, third, equal));
        assert!(sharing.repeated_bytes() == 0 && sharing.unsent_bytes.borrow().is_empty());
    }
}
