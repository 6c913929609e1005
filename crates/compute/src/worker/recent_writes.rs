//! A write from another node does not run behind one that its client may have made after giving up on it.
//!
//! Its sender says when it last saw the client there, by this node's clock: the last reading that it had heard. Whatever
//! the client wrote after hanging up came here later. So the write goes back if its key has been written since by another
//! way, however it was delayed. Two kinds are exempt, or none would get through on a busy key:
//! - One that is too young for its client to have timed out.
//! - One that has gone back for this reason, and whose client was still there.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tenure_host::{Instant, latest_reading, now};

use crate::operation::Operation;

/// Only the write's sender hears this.
pub const CONTENDED: Bytes = Bytes::from_static(b"-TRYAGAIN another client wrote the key meanwhile\r\n");
/// For a hang-up that is on its way, or in a turn that has begun.
const MARGIN: Duration = Duration::from_millis(50);
const BUCKETS: usize = 1 << 15;

/// The hash of the latest write's key, its sender, its time, and the time of the latest that differed in either.
type Bucket = (u32, u32, u64, u64);

/// It may take a write of another key for one of this key, but misses none.
pub struct RecentWrites(RefCell<Vec<Bucket>>);

impl Default for RecentWrites {
    fn default() -> RecentWrites {
        RecentWrites(RefCell::new(vec![(0, 0, 0, 0); BUCKETS]))
    }
}

impl RecentWrites {
    /// As it is given to the store, which keeps the order.
    #[inline]
    pub fn note(&self, write: &Operation) {
        let (sender, now) = (sender_of(write), latest_reading());
        hashes(write).for_each(|hash| self.note_key(hash, sender, now));
    }

    #[inline]
    pub fn forbids(&self, operation: &Operation) -> bool {
        let Some(witness) = operation.permit.as_ref().and_then(|permit| permit.witness) else { return false };
        let is_since = |hash| self.latest_by_another(hash, sender_of(operation)) + MARGIN >= witness.seen_at;
        now() >= witness.young_until && hashes(operation).any(is_since)
    }

    #[inline]
    fn note_key(&self, hash: u64, sender: u32, now: Instant) {
        let (key, last_sender, at, earlier) = &mut self.0.borrow_mut()[hash as usize % BUCKETS];
        if (*key, *last_sender) != (print(hash), sender) {
            (*key, *last_sender, *earlier) = (print(hash), sender, *at);
        }
        *at = now.0;
    }

    fn latest_by_another(&self, hash: u64, sender: u32) -> Instant {
        let (key, last_sender, at, earlier) = self.0.borrow()[hash as usize % BUCKETS];
        Instant(if key == print(hash) && last_sender != sender { at } else { earlier })
    }
}

/// One sender's writes keep their order anyway. Zero is this node.
#[inline]
fn sender_of(write: &Operation) -> u32 {
    write.permit.as_ref().and_then(|permit| permit.caller.as_ref()).map_or(0, |caller| caller.name as u32 | 1)
}

#[inline]
fn hashes(write: &Operation) -> impl Iterator<Item = u64> {
    let count = if write.work.is_keyless() { 0 } else { write.work.key_count() };
    (0..count).map(|key| FxBuildHasher.hash_one(write.work.key(key)))
}

#[inline]
fn print(hash: u64) -> u32 {
    (hash >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_senders_write_is_not_hidden_by_later_ones() {
        let (writes, key, neighbour) = (RecentWrites::default(), 5, 5 + (1 << 32));
        let latest = [(neighbour, 2), (neighbour, 2), (key, 2), (key, 1), (key, 1), (neighbour, 1)];
        let latest = Vec::from_iter((1..).zip(latest).map(|(at, (hash, sender))| {
            writes.note_key(hash, sender, Instant(at));
            writes.latest_by_another(key, 1).0
        }));
        assert_eq!(latest, [0, 0, 3, 3, 3, 5]);
    }
}
