//! Keeps a client's commands on a key in order when one of them is refused.
//!
//! A client answers `MOVED` or `TRYAGAIN` by sending the request again. If a later request of its pipeline
//! ran meanwhile, the two would swap. So requests for the same slot that were already received get the same
//! refusal.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Ticket;

struct Refusal {
    reply: Bytes,
    after: Ticket,
    /// The first request that had not been received. Unknown until the connection reads again.
    until: Option<Ticket>,
}

#[derive(Default)]
pub struct Refusals(FxHashMap<u16, Refusal>);

impl Refusals {
    pub fn note(&mut self, slot: u16, ticket: Ticket, reply: &Bytes) {
        let after = self.0.get(&slot).map_or(ticket, |earlier| earlier.after.min(ticket));
        self.0.insert(slot, Refusal { reply: Bytes::copy_from_slice(reply), after, until: None });
    }

    #[inline]
    pub fn inherited_by(&self, slot: u16, ticket: Ticket) -> Option<Bytes> {
        if self.0.is_empty() {
            return None;
        }
        let refusal = self.0.get(&slot)?;
        (refusal.after < ticket && refusal.until.is_none_or(|until| ticket < until))
            .then(|| refusal.reply.clone())
    }

    /// Requests before `first_unanswered` are done with, and those from `next` on are about to be received.
    #[inline]
    pub fn before_reading(&mut self, first_unanswered: Ticket, next: Ticket) {
        if !self.0.is_empty() {
            self.0.retain(|_, refusal| *refusal.until.get_or_insert(next) > first_unanswered);
            self.0.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_covers_later_requests_for_its_slot_that_were_already_received() {
        let (mut refusals, reply) = (Refusals::default(), Bytes::from("-TRYAGAIN\r\n"));
        refusals.note(7, 10, &reply);
        assert_eq!(refusals.inherited_by(7, 11), Some(reply.clone()));
        assert_eq!((refusals.inherited_by(7, 9), refusals.inherited_by(8, 11)), (None, None));
        refusals.before_reading(10, 15);
        assert_eq!((refusals.inherited_by(7, 14), refusals.inherited_by(7, 15)), (Some(reply), None));
        refusals.before_reading(15, 20);
        assert!(refusals.0.is_empty());
    }
}
