//! Keeps a client's commands on a key in order when one of them is refused.
//!
//! A client answers `MOVED` or `TRYAGAIN` by sending the request again. If a request that it sent before it saw the
//! refusal ran meanwhile, the two would swap. So a refusal also covers the later requests for its slot, however
//! many, until there is a sign that the client has seen it:
//! - its pipeline has ended since, and its next request for the slot is the refused one;
//! - or it pauses [`GRACE`] or more after the refusal left, having resent elsewhere or not at all.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHasher};
use tenure_host::Instant;

use super::gaps::{GRACE, Gap};
use super::output::Ticket;
use crate::work::{Step, Work};

/// A connection that has shown no pause for this long after a refusal is searched for one.
const OVERDUE: Duration = Duration::from_millis(500);

/// Stands for a slot in the refusal of a command that changes them all.
pub const EVERY_SLOT: u16 = u16::MAX;

struct Refusal {
    reply: Bytes,
    /// The request that was refused first, and when its reply left.
    first: Ticket,
    fingerprint: Option<u64>,
    sent_at: Option<Instant>,
    /// The last that was refused.
    last: Ticket,
    /// It covers the requests between these. The end is unknown until the client has seen it.
    after: Ticket,
    until: Option<Ticket>,
}

impl Refusal {
    fn covers(&self, ticket: Ticket) -> bool {
        self.after < ticket && self.until.is_none_or(|until| ticket < until)
    }
}

#[derive(Default)]
pub struct Refusals {
    by_slot: FxHashMap<u16, Refusal>,
    /// The client cannot have seen this reply, or later ones, when it sent the request that is being read.
    seen_until: Ticket,
    /// A `WATCH` that failed.
    failed_watch: Option<Ticket>,
}

impl Refusals {
    /// If so, gaps are of no interest.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_slot.is_empty() && self.failed_watch.is_none()
    }

    pub fn note(&mut self, slot: u16, ticket: Ticket, reply: &Bytes, work: &Work) {
        let after = match self.by_slot.get_mut(&slot) {
            Some(known) if known.first == ticket || known.covers(ticket) => {
                return known.last = known.last.max(ticket);
            }
            Some(known) => known.after.min(ticket),
            None => ticket,
        };
        let (reply, fingerprint) = (Bytes::copy_from_slice(reply), fingerprint(work));
        let refusal =
            Refusal { reply, first: ticket, fingerprint, sent_at: None, last: ticket, after, until: None };
        self.by_slot.insert(slot, refusal);
    }

    /// For a request that was taken on earlier.
    #[inline]
    pub fn inherited_by(&self, slot: u16, ticket: Ticket) -> Option<Bytes> {
        self.by_slot.get(&slot).filter(|refusal| refusal.covers(ticket)).map(|refusal| refusal.reply.clone())
    }

    /// For the request that has just been read, which may be the refused one coming back.
    pub fn inherited_by_new(&mut self, slot: u16, ticket: Ticket, work: &Work) -> Option<Bytes> {
        let refusal = self.by_slot.get_mut(&slot).filter(|refusal| refusal.covers(ticket))?;
        if refusal.last < self.seen_until
            && refusal.fingerprint.is_some_and(|refused| fingerprint(work) == Some(refused))
        {
            refusal.until = Some(ticket);
            return None;
        }
        Some(refusal.reply.clone())
    }

    pub fn is_overdue(&self, slot: u16, now: Instant) -> bool {
        self.by_slot.get(&slot).and_then(|refusal| refusal.sent_at).is_some_and(|at| at + OVERDUE <= now)
    }

    /// Whether the request that has just been read was surely sent before the client saw some refusal.
    pub fn has_unseen(&self) -> bool {
        self.by_slot.values().any(|refusal| refusal.last >= self.seen_until)
    }

    pub fn note_failed_watch(&mut self, ticket: Ticket) {
        self.failed_watch = Some(ticket);
    }

    /// Whether the client surely still takes a failed `WATCH` to be good. It is told once.
    pub fn take_failed_watch(&mut self) -> bool {
        self.failed_watch.take().is_some()
    }

    pub fn note_sent(&mut self, sent_until: Ticket, now: Instant) {
        self.by_slot.retain(|_, refusal| {
            if refusal.first < sent_until {
                refusal.sent_at.get_or_insert(now);
            }
            refusal.until.is_none_or(|until| until > sent_until)
        });
        if self.by_slot.is_empty() {
            self.by_slot.shrink_to_fit();
        }
    }

    /// The requests from `next` on come after `gap`.
    pub fn pass(&mut self, gap: Gap, next: Ticket) {
        // A client that waits for its replies sends the next pipeline at once, with no lasting gap.
        if gap.is_pause || gap.sent_until == next {
            self.seen_until = gap.sent_until;
            self.failed_watch.take_if(|ticket| *ticket < gap.sent_until);
        }
        if gap.is_pause {
            for refusal in self.by_slot.values_mut() {
                if refusal.sent_at.is_some_and(|at| at + GRACE <= gap.at) {
                    refusal.until.get_or_insert(next);
                }
            }
        }
    }
}

fn fingerprint(work: &Work) -> Option<u64> {
    let mut hasher = FxHasher::default();
    match work {
        Work::Call(call) => call.request().frame().hash(&mut hasher),
        Work::Eval(eval) => eval.call.request().frame().hash(&mut hasher),
        Work::Versions(watch) => watch.request().frame().hash(&mut hasher),
        Work::Transaction(transaction) => transaction.steps.iter().for_each(|step| match step {
            Step::Call(call) => call.request().frame().hash(&mut hasher),
            Step::Eval(eval) => eval.call.request().frame().hash(&mut hasher),
            Step::Answered(_) => {}
        }),
        _ => return None,
    }
    Some(hasher.finish())
}

#[cfg(test)]
mod tests {
    use tenure_commands::Call;
    use tenure_resp::Request;

    use super::*;

    const REPLY: Bytes = Bytes::from_static(b"-TRYAGAIN\r\n");

    fn set(value: &str) -> Work {
        Work::Call(Call::new(Request::from_arguments(&["SET", "k", value])).unwrap())
    }

    /// `SET k 1` was request 10, for slot 7. Its refusal was sent at time zero.
    fn refused() -> Refusals {
        let mut refusals = Refusals::default();
        refusals.note(7, 10, &REPLY, &set("1"));
        refusals.note_sent(11, Instant::default());
        refusals
    }

    fn gap(after: Duration, sent_until: Ticket) -> Gap {
        Gap { at: Instant::default() + after, sent_until, is_pause: true }
    }

    #[test]
    fn without_a_pause_a_refusal_covers_every_later_request_for_its_slot() {
        let mut refusals = refused();
        assert_eq!((refusals.inherited_by(7, 9), refusals.inherited_by(8, 11)), (None, None));
        refusals.note_sent(1 << 30, Instant::default() + 1000 * GRACE);
        assert_eq!(refusals.inherited_by_new(7, 1 << 30, &set("1")), Some(REPLY));
        assert!(refusals.has_unseen());
    }

    #[test]
    fn it_ends_at_the_first_pause_after_its_grace() {
        let mut refusals = refused();
        refusals.pass(gap(GRACE / 2, 11), 11);
        assert_eq!(refusals.inherited_by_new(7, 11, &set("2")), Some(REPLY));
        refusals.note(7, 11, &REPLY, &set("2"));
        refusals.pass(gap(GRACE, 11), 15);
        assert_eq!((refusals.inherited_by(7, 14), refusals.inherited_by(7, 15)), (Some(REPLY), None));
        refusals.note_sent(15, Instant::default() + GRACE);
        assert!(refusals.is_empty());
    }

    #[test]
    fn a_resend_ends_it_at_once_but_never_behind_another_refusal() {
        let mut refusals = refused();
        refusals.pass(gap(Duration::ZERO, 11), 11);
        refusals.note(7, 11, &REPLY, &set("2"));
        assert_eq!(refusals.inherited_by_new(7, 12, &set("1")), Some(REPLY));
        refusals.pass(gap(Duration::ZERO, 13), 13);
        assert_eq!(refusals.inherited_by_new(7, 13, &set("1")), None);
        assert_eq!(refusals.inherited_by_new(7, 14, &set("2")), None);
    }
}
