//! The state behind a link: one member's verbs on a [`Trunk`], and their answers.
//!
//! S210. A strand is all that a connection of its own would be: it has its own order, boot, name and end.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tenure_host::{Carousel, Instant, Signal, hooks, prefetch, prefetch_beyond};
use zerocopy::IntoBytes;

use super::trunk::Trunk;
use super::window::Window;
use super::{LinkLost, Received};
use crate::wire::{Reply, Request, STRAND_CREDIT_BYTES, Status, Verb};

/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 1280;

pub struct Answer {
    /// False for a `CAS` that found other bytes.
    pub done: bool,
    pub bytes: Received,
}

#[derive(Clone, Copy, Default)]
struct Size {
    read_bytes: u32,
    /// Of a mutation's whole message.
    credit_bytes: u32,
}

/// A slot's index is its verb's tag, so it is not reused before the reply has come.
enum Slot {
    Waiting { size: Size, waker: Option<Waker> },
    Abandoned { size: Size },
    Answered(Result<Answer, LinkLost>),
}

/// A mutation, with what it expects and what it writes.
type Unsent = (Request, Vec<u8>, Bytes);

pub struct Strand {
    pub trunk: Rc<Trunk>,
    number: u8,
    pub synced_count: Cell<u64>,
    pub window: Window,
    pub is_awaited: Cell<bool>,
    slots: RefCell<Carousel<Slot>>,
    unanswered: Cell<usize>,
    /// How many verbs the frame that is being delivered has answered, and their bytes to read.
    just_answered: Cell<(usize, usize)>,
    /// The mutations that have gone to the trunk, and are unanswered.
    used_credit_bytes: Cell<usize>,
    /// S212: later ones wait here, in order.
    backlog: RefCell<VecDeque<Unsent>>,
    loss: Cell<Option<LinkLost>>,
    was_silent_when_lost: Cell<bool>,
    ended: Signal,
}

impl Strand {
    pub fn new(trunk: Rc<Trunk>, number: u8) -> Strand {
        Strand {
            trunk,
            number,
            synced_count: Cell::default(),
            window: Window::default(),
            is_awaited: Cell::default(),
            slots: RefCell::default(),
            unanswered: Cell::default(),
            just_answered: Cell::default(),
            used_credit_bytes: Cell::default(),
            backlog: RefCell::default(),
            loss: Cell::default(),
            was_silent_when_lost: Cell::default(),
            ended: Signal::default(),
        }
    }

    pub fn loss(&self) -> Option<LinkLost> {
        self.loss.get()
    }

    pub fn is_owed_replies(&self) -> bool {
        self.unanswered.get() > 0
    }

    pub fn is_silent(&self) -> bool {
        match self.loss() {
            Some(_) => self.was_silent_when_lost.get(),
            None => self.is_owed_replies() && self.trunk.is_silent(),
        }
    }

    pub async fn lost(&self) {
        self.ended.until(|| self.loss().is_some()).await;
    }

    /// Ends it from this side.
    pub fn lose(&self, loss: LinkLost) {
        if self.loss().is_none() {
            self.fail(loss);
            self.trunk.remove_strand(self.number);
        }
    }

    /// For the trunk, which then takes its number back.
    pub fn fail(&self, loss: LinkLost) {
        self.was_silent_when_lost.set(self.is_silent());
        self.loss.set(Some(loss));
        self.backlog.take();
        self.trunk.note_ended(self.unanswered.get(), self.window.owed_bytes());
        for (_, slot) in self.slots.borrow_mut().iter_mut() {
            if let Slot::Waiting { waker, .. } = slot {
                waker.take().into_iter().for_each(Waker::wake);
                *slot = Slot::Answered(Err(loss));
            }
        }
        self.window.open();
        self.ended.notify();
    }

    /// Returns the verb's tag.
    #[inline]
    pub fn queue_read(&self, address: u64, length: u32) -> u32 {
        let request = self.begin(Verb::Read, address, length, [0; 2]);
        if self.loss().is_none() {
            self.trunk.outbox_for_a_verb().copy(request.as_bytes());
        }
        request.tag.get()
    }

    /// Any other verb.
    pub fn queue(&self, verb: Verb, address: u64, length: u32, expected: &[u8], new: Bytes) -> u32 {
        let request = self.begin(verb, address, length, [expected.len(), new.len()]);
        if self.loss().is_none() {
            let mut backlog = self.backlog.borrow_mut();
            if (backlog.is_empty() || hooks::sabotaged("S212.order")) && self.has_credit_for(&request) {
                self.send(&request, expected, new);
            } else {
                hooks::probe("link: a mutation waited for credit");
                backlog.push_back((request, expected.into(), new));
            }
        }
        request.tag.get()
    }

    /// S212: a member whose disk hangs takes no more mutations, and the rest would block its siblings' verbs in the trunk.
    fn has_credit_for(&self, request: &Request) -> bool {
        let used = self.used_credit_bytes.get();
        !self.trunk.is_shared
            || used == 0
            || used + request.message_bytes() <= STRAND_CREDIT_BYTES && !hooks::provoke("link: no credit")
    }

    fn send(&self, request: &Request, expected: &[u8], new: Bytes) {
        self.used_credit_bytes.update(|used| used + request.message_bytes());
        let mut outbox = self.trunk.outbox_for_a_verb();
        outbox.copy(request.as_bytes());
        outbox.copy(expected);
        outbox.share(new);
    }

    /// Takes a slot. The payload's two parts have these lengths.
    #[inline(always)]
    fn begin(&self, verb: Verb, address: u64, length: u32, payload: [usize; 2]) -> Request {
        let [expected_bytes, new_bytes] =
            payload.map(|bytes| u32::try_from(bytes).unwrap_or(u32::MAX).into());
        let mut request = Request {
            is_unhurried: tenure_host::is_taking_it_easy().into(),
            is_awaited: self.is_awaited.get().into(),
            address: address.into(),
            length: length.into(),
            expected_bytes,
            new_bytes,
            ..Request::plain(verb, self.number)
        };
        // Skipping only this verb would let later mutations apply without it.
        if request.verb().is_none() {
            self.lose(LinkLost::Oversized);
        }
        let slot = if let Some(loss) = self.loss() {
            Slot::Answered(Err(loss))
        } else {
            let size = Size {
                read_bytes: if matches!(verb, Verb::Read | Verb::Open) { length } else { 0 },
                credit_bytes: if verb == Verb::Read { 0 } else { request.message_bytes() as u32 },
            };
            self.window.note_asked(size.read_bytes);
            self.unanswered.update(|count| count + 1);
            self.trunk.note_asked(size.read_bytes as usize);
            Slot::Waiting { size, waker: None }
        };
        request.tag.set(self.slots.borrow_mut().insert(slot) as u32);
        request
    }

    #[inline]
    pub fn prefetch_answer(&self, tag: u32) {
        if let Some(Slot::Answered(Ok(Answer { bytes, .. }))) = self.slots.borrow().get(tag as usize) {
            prefetch(&bytes[..bytes.len().min(MOST_PREFETCHED_BYTES)]);
        }
    }

    /// Frees the slot when it returns the answer.
    #[inline]
    pub fn poll_answer(&self, tag: u32, context: &Context<'_>) -> Poll<Result<Answer, LinkLost>> {
        let mut slots = self.slots.borrow_mut();
        if let Slot::Waiting { waker, .. } = &mut slots[tag as usize] {
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        match slots.remove(tag as usize) {
            Slot::Answered(answer) => Poll::Ready(answer),
            _ => unreachable!("an abandoned verb has no future"),
        }
    }

    pub fn abandon(&self, tag: u32) {
        let mut slots = self.slots.borrow_mut();
        match slots[tag as usize] {
            Slot::Waiting { size, .. } => slots[tag as usize] = Slot::Abandoned { size },
            _ => drop(slots.remove(tag as usize)),
        }
    }

    /// True for its first answer in this frame, which [`Self::end_frame`] must follow.
    #[inline(always)]
    pub fn deliver(
        &self,
        reply: &Reply,
        status: Status,
        frame: &Rc<Bytes>,
        payload: Range<usize>,
    ) -> Result<bool, LinkLost> {
        self.synced_count.update(|count| count.max(reply.synced_count.get()));
        if status == Status::Heartbeat {
            return Ok(false);
        }
        let (mut slots, tag) = (self.slots.borrow_mut(), reply.tag.get() as usize);
        let size = match slots.get_mut(tag).inspect(|slot| prefetch_beyond(&**slot)) {
            Some(&mut Slot::Waiting { size, ref mut waker }) if payload.len() <= size.read_bytes as usize => {
                waker.take().into_iter().for_each(Waker::wake);
                slots[tag] = Slot::Answered(match status {
                    Status::OutOfRange => Err(LinkLost::OutOfRange),
                    _ => Ok(Answer {
                        done: status == Status::Done,
                        bytes: Received::new(frame, payload, size.read_bytes),
                    }),
                });
                size
            }
            Some(&mut Slot::Abandoned { size }) => {
                slots.remove(tag);
                size
            }
            _ => return Err(LinkLost::Garbled),
        };
        let used = self.used_credit_bytes.get().checked_sub(size.credit_bytes as usize);
        self.used_credit_bytes.set(used.ok_or(LinkLost::Garbled)?);
        let (verbs, read_bytes) = self.just_answered.get();
        self.just_answered.set((verbs + 1, read_bytes + size.read_bytes as usize));
        Ok(verbs == 0)
    }

    pub fn end_frame(&self, now: Instant) {
        let (verbs, read_bytes) = self.just_answered.take();
        if self.loss().is_none() {
            self.unanswered.update(|count| count - verbs);
            self.trunk.note_ended(verbs, read_bytes);
            self.window.note_answered(read_bytes, now);
            let mut backlog = self.backlog.borrow_mut();
            while let Some((request, expected, new)) =
                backlog.pop_front_if(|next| self.has_credit_for(&next.0))
            {
                self.send(&request, &expected, new);
            }
        }
    }

    pub fn trim(&self) {
        self.slots.borrow_mut().trim();
    }
}
