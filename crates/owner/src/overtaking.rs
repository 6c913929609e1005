//! S22: a write does not run behind one that its client may have made after giving up on it.
//!
//! The neighbour is simply asked (S23). A caller says when it last saw the client there, by a reading of this node's clock
//! that it had heard before. Whatever the client wrote after hanging up came here later. So if the write's key has been
//! written since by another way, it is **doubted**. It keeps its place, later orders of its keys wait behind it, and its
//! front is asked for its **word**. If the client is still there then, it has written nothing that is ahead.
//!
//! S290: this node cannot tell what was written before a partition came, so an arrival counts as a write of all its keys.
//!
//! A front whose machine was paused may have hang-ups to search for (S146), and not know it. So after a silence more of its
//! writes are doubted, until it has given a word, before which it looks at other machines' clocks. A new channel has been
//! silent for ever.
//!
//! S280: that look takes a round trip too, so a front that has not been silent is asked for a **quick** word, without it.
//!
//! S108: a word takes a round trip, which may be long. So it is awaited for as long as its front's pulses come.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_host::{Instant, Signal, end_of_turn, hooks, now, timeout};
use tenure_orders::link::SILENCE;
use tenure_orders::marks::{Mark, for_each_mark, meets};
use tenure_orders::wire::{ToFront, Witness};
use tenure_orders::{Answer, Order, Ordered};

use crate::caller::Remote;
use crate::job::Source;
use crate::owner::{Neighbour, Owner};

/// For a hang-up that a front may have missed: it was paused, or is of an earlier release.
const MARGIN: Duration = Duration::from_millis(50);
/// The longest that a key waits for the word of a front that is silent.
const PATIENCE: Duration = Duration::from_millis(500);
/// And of any front. A channel with a longer round trip would not have opened.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// If it lasted, the first doubted write after a stall would be refused, however much later.
const SLOWNESS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Doubt {
    id: u32,
    asked_at: Cell<Instant>,
    is_quick: Cell<bool>,
    is_wanted: Cell<Option<bool>>,
}

/// How far one caller is believed.
#[derive(Default)]
pub struct Credit {
    heard_at: Cell<Option<Instant>>,
    /// From the start of the first silence that no word has followed, to the end of the last.
    silent: Cell<Option<(Instant, Instant)>>,
    unanswered: RefCell<VecDeque<Rc<Doubt>>>,
    /// A word has taken too long, so no key waits for another before this.
    slow_until: Cell<Instant>,
}

impl Credit {
    pub fn of_new_channel(now: Instant) -> Credit {
        Credit { silent: Cell::new(Some((Instant::default(), now))), ..Credit::default() }
    }

    pub fn note_bytes(&self, now: Instant) {
        if let Some(last) = self.heard_at.replace(Some(now)).filter(|&last| now >= last + SILENCE) {
            self.silent.update(|silent| Some((silent.map_or(last, |(began, _)| began), now)));
        }
    }

    pub fn has_heard_since(&self, moment: Instant) -> bool {
        self.heard_at.get().is_some_and(|at| at >= moment)
    }

    pub fn is_heard(&self) -> bool {
        self.heard_at.get().is_some_and(|at| at.elapsed() < PATIENCE) && !hooks::sabotaged("S107.reply")
    }

    pub fn owed_words(&self) -> usize {
        self.unanswered.borrow().len()
    }

    fn ask(&self, doubt: Rc<Doubt>, now: Instant) -> ToFront {
        let (id, is_quick) = (doubt.id, self.silent.get().is_none() || hooks::sabotaged("S280"));
        doubt.asked_at.set(now);
        doubt.is_quick.set(is_quick);
        self.unanswered.borrow_mut().push_back(doubt);
        ToFront::Doubt { id, is_quick }
    }

    /// Returns the question again, if a quick word has come after a silence.
    #[must_use]
    pub fn note_word(&self, is_wanted: bool, now: Instant) -> Option<ToFront> {
        let doubt = self.unanswered.borrow_mut().pop_front()?;
        let asked_at = doubt.asked_at.get();
        let was_silent = self.silent.get().is_some_and(|(_, ended)| asked_at < ended);
        let is_late = now - asked_at >= if was_silent { PATIENCE } else { LONGEST_WAIT };
        self.slow_until.set(if is_late { now + SLOWNESS } else { Instant::default() });
        if is_wanted && was_silent && doubt.is_quick.get() && !hooks::sabotaged("S280") {
            hooks::probe("owner: a quick word came after a silence");
            return Some(self.ask(doubt, now));
        }
        doubt.is_wanted.set(Some(is_wanted));
        self.silent.update(|silent| silent.filter(|_| was_silent));
        None
    }

    /// Unless the caller is heard before then.
    fn deadline_for(&self, doubt: &Doubt) -> Instant {
        let quiet_since = self.heard_at.get().unwrap_or_default().max(doubt.asked_at.get());
        (quiet_since + PATIENCE)
            .min(doubt.asked_at.get() + if hooks::sabotaged("S108") { PATIENCE } else { LONGEST_WAIT })
    }
}

type Held<N> = (Source<N>, Option<Rc<Doubt>>);

/// Doubted writes, and the orders behind them.
pub struct Waiting<N: Neighbour> {
    orders: RefCell<Vec<Held<N>>>,
    marks: RefCell<FxHashSet<Mark>>,
    /// Each one's slot, with its session.
    sessions: RefCell<FxHashSet<(u16, u64)>>,
    pub changed: Signal,
}

impl<N: Neighbour> Default for Waiting<N> {
    fn default() -> Waiting<N> {
        Waiting {
            orders: RefCell::default(),
            marks: RefCell::default(),
            sessions: RefCell::default(),
            changed: Signal::default(),
        }
    }
}

impl<N: Neighbour> Waiting<N> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.sessions.borrow().is_empty()
    }

    /// A read may pass the writes of other sessions. S33: a script may use any key of its slot.
    #[inline]
    fn bars(&self, order: &Order) -> bool {
        let sessions = self.sessions.borrow();
        !sessions.is_empty()
            && (sessions.contains(&(order.slot, order.session))
                || meets(order, |mark| self.marks.borrow().contains(&mark)))
    }

    #[cold]
    fn add(&self, source: Source<N>, doubt: Option<Rc<Doubt>>) {
        let order = source.order();
        for_each_mark(order, |mark| _ = self.marks.borrow_mut().insert(mark));
        self.sessions.borrow_mut().insert((order.slot, order.session));
        self.orders.borrow_mut().push((source, doubt));
    }
}

impl<N: Neighbour> Owner<N> {
    /// Gives an order its place among those of its keys.
    #[inline(never)]
    pub(crate) fn admit(self: &Rc<Self>, source: Source<N>) {
        let order = source.order();
        let doubt = match &source {
            Source::Neighbour(ordered) => {
                let glance = self.recent_writes.note(order, order.writer());
                if order.writes()
                    && ordered.is_too_late(glance.max(self.arrived_at(order)), |since| {
                        self.has_other_since(order, order.writer(), since)
                    })
                {
                    return self.answer(source, Answer::Returned);
                }
                None
            }
            Source::Caller(remote) => {
                let doubt = self.is_doubtful(remote).then(|| self.doubt(remote));
                self.recent_writes.note(order, remote.caller.name());
                doubt
            }
        };
        self.go_on(source, doubt);
    }

    /// Whether a write's keys may have been written since then, other than by its `writer`.
    #[inline]
    pub fn has_other_since(&self, write: &Order, writer: u32, since: Instant) -> bool {
        !write.work.is_keyless()
            && (self.arrived_at(write) >= since || self.recent_writes.has_other_since(write, writer, since))
    }

    #[inline]
    fn arrived_at(&self, order: &Order) -> Instant {
        if hooks::sabotaged("S290") { Instant::default() } else { self.fences.arrived_at(order.partition) }
    }

    /// Whether a caller's write is refused for good, since no word can help it.
    #[inline]
    pub(crate) fn is_overtaken(&self, remote: &Remote) -> bool {
        remote.permit.is_some_and(|permit| {
            permit.witness == Witness::Done
                && self.has_other_since(&remote.order, remote.caller.name(), permit.seen_at)
                && !hooks::sabotaged("S22")
        })
    }

    #[inline]
    fn is_doubtful(&self, remote: &Remote) -> bool {
        let Some(permit) = remote.permit.filter(|permit| permit.witness != Witness::Done) else {
            return false;
        };
        let with_margin = |seen_at: Instant| Instant(seen_at.0.saturating_sub(MARGIN.as_nanos() as u64));
        let since = match remote.caller.credit.silent.get() {
            Some((began, _)) if with_margin(began) <= self.last_arrival.get() => return true,
            Some((began, _)) => with_margin(began.min(permit.seen_at)),
            None if permit.witness == Witness::Careless => with_margin(permit.seen_at),
            None => permit.seen_at,
        };
        self.has_other_since(&remote.order, remote.caller.name(), since) && !hooks::sabotaged("S22")
    }

    #[cold]
    fn doubt(&self, remote: &Remote) -> Rc<Doubt> {
        hooks::probe("owner: a write found its key written meanwhile");
        let doubt = Rc::new(Doubt { id: remote.id, ..Doubt::default() });
        remote.caller.push(remote.caller.credit.ask(doubt.clone(), now()));
        self.waiting.changed.notify();
        doubt
    }

    #[inline]
    fn go_on(self: &Rc<Self>, source: Source<N>, doubt: Option<Rc<Doubt>>) {
        if let (Some(pending), Source::Caller(remote)) = (&doubt, &source) {
            let (caller, is_overdue) = (&remote.caller, now() >= remote.caller.credit.deadline_for(pending));
            match pending.is_wanted.get() {
                Some(true) => {}
                Some(false) => return self.answer(source, Answer::Returned),
                None if !caller.is_open() || !self.may_run(&source) => {
                    return self.answer(source, Answer::Returned);
                }
                None if is_overdue || now() < caller.credit.slow_until.get() => {
                    hooks::probe("owner: a front's word did not come in time");
                    if is_overdue {
                        caller.credit.slow_until.set(now() + SLOWNESS);
                    }
                    return self.answer(source, Answer::Overtaken);
                }
                None => return self.waiting.add(source, doubt),
            }
        }
        if self.waiting.bars(source.order()) { self.waiting.add(source, None) } else { self.submit(source) }
    }

    pub(crate) async fn release_waiting(self: Rc<Self>) {
        let Waiting { orders, marks, sessions, changed } = &self.waiting;
        loop {
            // The first one is always doubted, since it waits for no other.
            let deadline_of = |held: &Held<N>| match held {
                (Source::Caller(remote), Some(doubt)) => Some(remote.caller.credit.deadline_for(doubt)),
                _ => None,
            };
            let soonest = orders.borrow().iter().filter_map(deadline_of).min();
            match soonest {
                Some(deadline) => _ = timeout(deadline - now(), changed.notified()).await,
                None => changed.notified().await,
            }
            end_of_turn().await;
            marks.take();
            sessions.take();
            for (source, doubt) in orders.take() {
                if self.has_lost_its_place(&source) {
                    self.answer(source, Answer::Returned)
                } else {
                    self.go_on(source, doubt)
                }
            }
        }
    }

    /// S290: a place among the waiting is worth nothing if the partition has been away meanwhile. A caller's permit ends then.
    fn has_lost_its_place(&self, source: &Source<N>) -> bool {
        let (Source::Neighbour(ordered), arrived_at) = (source, self.arrived_at(source.order())) else {
            return false;
        };
        ordered.order().writes()
            && !ordered.order().work.is_keyless()
            && ordered.is_too_late(arrived_at, |since| arrived_at >= since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quick_word_counts_only_if_no_silence_came_before_it() {
        let (credit, at) = (Credit::default(), |ms| Instant(0) + Duration::from_millis(ms));
        let is_quick = |question| matches!(question, ToFront::Doubt { is_quick: true, .. });
        let word_at = |ms| {
            credit.note_bytes(at(ms));
            credit.note_word(true, at(ms)).map(is_quick)
        };
        let [first, second, third] = [(); 3].map(|()| Rc::<Doubt>::default());
        credit.note_bytes(at(0));
        assert!(is_quick(credit.ask(first.clone(), at(0))));
        assert_eq!((word_at(1), first.is_wanted.get()), (None, Some(true)));

        assert!(is_quick(credit.ask(second.clone(), at(2))));
        assert_eq!((word_at(200), second.is_wanted.get()), (Some(false), None));
        assert_eq!((word_at(201), second.is_wanted.get()), (None, Some(true)));
        assert!(is_quick(credit.ask(third, at(202))));
    }
}
