//! One connection to a memory process, and the three tasks that serve it: sender, receiver and watchdog.
//!
//! It carries a [`Strand`] for each of the process's members that is in use, and all their verbs share its frames.

use std::cell::{Cell, RefCell, RefMut};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::{Either, select};
use smallvec::SmallVec;
use tenure_host::{Signal, Stream, hooks, prefetch};
use zerocopy::{FromBytes, IntoBytes};

use super::rounds::{Awaited, Rounds};
use super::strand::Strand;
use super::{LinkLost, Traffic};
use crate::buffers::{Inbox, Outbox};
use crate::wire::{Reply, Request, Status, Verb};

/// Silence is counted in ticks, not by the clock, so that this thread's own pause counts as one tick.
const TICK: Duration = Duration::from_millis(250);
const SILENT_TICKS: u32 = 8;

/// After receiving this much in a row, a trunk lets the thread's other sockets have their turn.
const RECEIVE_QUANTUM: usize = 512 << 10;

/// Values for clients are received this much at a time, and used before the next read. So they pass through one buffer,
/// which stays in the processor's cache.
const WARM_BYTES: usize = 56 << 10;
/// Their reader lets confirmations go first.
const STEPS_TO_TAKE_ANSWERS: usize = 2;

/// What a strand's number stands for.
enum Place {
    Vacant,
    Open(Rc<Strand>),
    /// S210: replies may still come for it, until the node says that it is closed.
    Closing,
}

#[derive(Default)]
pub struct Trunk {
    pub traffic: Rc<Traffic>,
    /// Whether its process has other members.
    pub is_shared: bool,
    /// Not while the socket is too full to take the last one.
    pub is_filling_frame: Cell<bool>,
    pub carries_requests: Cell<bool>,
    /// Otherwise its frames wait only for each other.
    own_rounds: Rounds,
    places: RefCell<Vec<Place>>,
    inbox: RefCell<Inbox>,
    outbox: RefCell<Outbox>,
    /// Of its open strands.
    unanswered: Cell<usize>,
    silent_ticks: Cell<u32>,
    heard: Cell<bool>,
    /// The bytes to read that are in the outbox, and those that have left and are unanswered.
    unsent_read_bytes: Cell<usize>,
    owed_read_bytes: Cell<usize>,
    /// The last frame with reads, and their bytes, until one of those is answered.
    awaited: Cell<Option<(Awaited, usize)>>,
    is_lost: Cell<bool>,
    /// Notified when an empty outbox gains a verb, and when one is the only unanswered.
    queued: Signal,
    ended: Signal,
}

impl Trunk {
    /// Its first strand is the member that was dialled.
    pub fn start(stream: Stream, traffic: Rc<Traffic>, is_shared: bool) -> Rc<Strand> {
        let sending = Rc::new(stream);
        let receiving = sending.clone();
        let trunk = Rc::new(Trunk { traffic, is_shared, ..Default::default() });
        trunk.spawn(async move |trunk| trunk.send(&sending).await);
        trunk.spawn(async move |trunk| trunk.receive(&receiving).await);
        trunk.spawn(async move |trunk| trunk.watch().await);
        trunk.add_strand().expect("a new trunk has room")
    }

    /// `None` if the trunk is lost, or has no number left.
    pub fn add_strand(self: &Rc<Self>) -> Option<Rc<Strand>> {
        let mut places = self.places.borrow_mut();
        let index = places.iter().position(|place| matches!(place, Place::Vacant)).unwrap_or(places.len());
        let number = u8::try_from(index).ok().filter(|_| !self.is_lost())?;
        let (strand, length) = (Rc::new(Strand::new(self.clone(), number)), places.len().max(index + 1));
        places.resize_with(length, || Place::Vacant);
        places[index] = Place::Open(strand.clone());
        Some(strand)
    }

    /// For a strand that has just been lost at this end. The socket closes with the last one.
    pub fn remove_strand(&self, number: u8) {
        let free = if hooks::sabotaged("S210.number") { Place::Vacant } else { Place::Closing };
        self.places.borrow_mut()[usize::from(number)] = free;
        self.outbox_for_a_verb().copy(Request::plain(Verb::Close, number).as_bytes());
        self.end_if_unused();
    }

    fn end_if_unused(&self) {
        if self.strands().is_empty() {
            self.lose(LinkLost::Closed);
        }
    }

    fn strands(&self) -> Vec<Rc<Strand>> {
        let open = |place: &Place| if let Place::Open(strand) = place { Some(strand.clone()) } else { None };
        self.places.borrow().iter().filter_map(open).collect()
    }

    /// Runs `work` until it fails or the trunk is lost. The socket closes with the last such task.
    fn spawn(self: &Rc<Self>, work: impl AsyncFnOnce(&Trunk) -> Result<Infallible, LinkLost> + 'static) {
        let trunk = self.clone();
        tenure_host::spawn(async move {
            let lost = pin!(trunk.ended.until(|| trunk.is_lost()));
            if let Either::Right((Err(loss), _)) = select(lost, pin!(work(&trunk))).await {
                trunk.lose(loss);
            }
        });
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.get()
    }

    pub fn is_silent(&self) -> bool {
        self.silent_ticks.get() >= 2 && !self.heard.get()
    }

    fn lose(&self, loss: LinkLost) {
        if !self.is_lost.replace(true) {
            self.strands().iter().for_each(|strand| strand.fail(loss));
            self.places.take();
            self.outbox.take();
            self.ended.notify();
        }
    }

    fn rounds(&self) -> &Rounds {
        if self.carries_requests.get() { &self.traffic.rounds } else { &self.own_rounds }
    }

    fn set_owed_read_bytes(&self, owed: usize) {
        self.owed_read_bytes.set(owed);
        match self.awaited.take() {
            Some((frame, bytes)) if owed < bytes => self.rounds().note_answer(frame),
            other => self.awaited.set(other),
        }
    }

    #[inline(always)]
    pub fn note_asked(&self, read_bytes: usize) {
        self.unsent_read_bytes.update(|bytes| bytes + read_bytes);
        if self.unanswered.replace(self.unanswered.get() + 1) == 0 {
            self.queued.notify();
        }
        hooks::spend(hooks::Work::Verb, 1);
        self.traffic.verbs.update(|count| count + 1);
    }

    /// For verbs that were answered, or have failed.
    pub fn note_ended(&self, verbs: usize, read_bytes: usize) {
        self.unanswered.update(|count| count - verbs);
        // A strand may fail with reads that have not left.
        let sent_bytes = read_bytes.min(self.owed_read_bytes.get());
        self.unsent_read_bytes.update(|unsent| unsent - (read_bytes - sent_bytes));
        self.set_owed_read_bytes(self.owed_read_bytes.get() - sent_bytes);
    }

    #[inline(always)]
    pub fn outbox_for_a_verb(&self) -> RefMut<'_, Outbox> {
        let outbox = self.outbox.borrow_mut();
        if outbox.is_empty() {
            self.is_filling_frame.set(true);
            self.queued.notify();
        }
        outbox
    }

    async fn send(&self, stream: &Stream) -> Result<Infallible, LinkLost> {
        loop {
            self.queued.until(|| !self.outbox.borrow().is_empty()).await;
            self.rounds().departure().await;
            self.is_filling_frame.set(false);
            if let read_bytes @ 1.. = self.unsent_read_bytes.take() {
                self.owed_read_bytes.update(|owed| owed + read_bytes);
                self.awaited.set(Some((self.rounds().await_answer(), read_bytes)));
            }
            self.traffic.round_trips.update(|count| count + 1);
            while !self.outbox.borrow().is_empty() {
                poll_fn(|context| stream.poll_writable(context)).await;
                self.traffic.sends.update(|count| count + 1);
                let sent =
                    self.outbox.borrow_mut().send(stream, &(), usize::MAX).map_err(|_| LinkLost::Closed)?;
                self.traffic.bytes_out.update(|count| count + sent as u64);
            }
        }
    }

    async fn receive(&self, stream: &Stream) -> Result<Infallible, LinkLost> {
        let (mut message_bytes, mut in_a_row) = (0, 0);
        loop {
            poll_fn(|context| stream.poll_readable(context)).await;
            let received =
                self.inbox.borrow_mut().fill(stream, message_bytes).map_err(|_| LinkLost::Closed)?;
            if self.traffic.is_halted.get().is_some_and(|is_halted| is_halted()) {
                return Err(LinkLost::Closed);
            }
            self.traffic.bytes_in.update(|count| count + received as u64);
            self.heard.update(|heard| heard || received > 0);
            let drained = self.inbox.borrow().has_room();
            message_bytes = self.deliver_all(&mut self.inbox.borrow_mut().bytes)?;
            in_a_row = if drained { 0 } else { in_a_row + received };
            if in_a_row >= RECEIVE_QUANTUM {
                in_a_row = 0;
                tenure_host::next_turn().await;
            }
            if self.carries_requests.get() {
                self.inbox.borrow_mut().curb(WARM_BYTES);
                for _ in (0..STEPS_TO_TAKE_ANSWERS).filter(|_| !drained) {
                    tenure_host::give_way().await;
                }
            }
        }
    }

    /// Delivers every whole reply in `bytes`, and returns the length of the next if it is known.
    fn deliver_all(&self, bytes: &mut BytesMut) -> Result<usize, LinkLost> {
        let (whole_bytes, next_bytes) = measure(bytes)?;
        if whole_bytes == 0 {
            return Ok(next_bytes);
        }
        let (mut places, frame) = (self.places.borrow_mut(), Rc::new(bytes.split_to(whole_bytes).freeze()));
        let (mut answered, mut has_closed_one, mut end) = (SmallVec::<[Rc<Strand>; 16]>::new(), false, 0);
        while let Ok((reply, _)) = Reply::ref_from_prefix(&frame[end..]) {
            let (status, start) = (reply.status().ok_or(LinkLost::Garbled)?, end + Reply::BYTES);
            end += reply.message_bytes();
            match (status, places.get_mut(usize::from(reply.strand)).ok_or(LinkLost::Garbled)?) {
                (Status::Closed, place @ (Place::Open(_) | Place::Closing)) => {
                    if let Place::Open(strand) = std::mem::replace(place, Place::Vacant) {
                        hooks::probe("link: a member closed its strand");
                        strand.fail(LinkLost::Closed);
                        has_closed_one = true;
                    }
                }
                (_, Place::Open(strand)) => {
                    if strand.deliver(reply, status, &frame, start..end)? {
                        answered.push(strand.clone());
                    }
                }
                (Status::Heartbeat, _) | (_, Place::Closing) => {}
                (_, Place::Vacant) => return Err(LinkLost::Garbled),
            }
        }
        drop(places);
        if !answered.is_empty() {
            let now = tenure_host::now();
            answered.iter().for_each(|strand| strand.end_frame(now));
        }
        if has_closed_one {
            self.end_if_unused();
        }
        Ok(next_bytes)
    }

    /// A node that waits for its disk sends heartbeats, so silence means a dead process or a cut connection.
    async fn watch(&self) -> Result<Infallible, LinkLost> {
        while self.silent_ticks.get() < SILENT_TICKS {
            self.queued.until(|| self.unanswered.get() > 0).await;
            tenure_host::sleep(TICK).await;
            let is_excused = self.heard.take() || self.unanswered.get() == 0;
            self.silent_ticks.update(|ticks| if is_excused { 0 } else { ticks + 1 });
            self.trim();
        }
        hooks::probe("link: lost to silence");
        Err(LinkLost::Silent)
    }

    /// A worker has many trunks, and each would otherwise keep the memory of its greatest burst.
    fn trim(&self) {
        self.strands().iter().for_each(|strand| strand.trim());
        self.inbox.borrow_mut().trim();
        self.outbox.borrow_mut().trim();
    }
}

/// The length of the whole replies that `bytes` begins with, and that of the next if it is known.
fn measure(bytes: &[u8]) -> Result<(usize, usize), LinkLost> {
    let mut end = 0;
    while let Ok((reply, _)) = Reply::ref_from_prefix(&bytes[end..]) {
        reply.status().ok_or(LinkLost::Garbled)?;
        if bytes.len() - end < reply.message_bytes() {
            return Ok((end, reply.message_bytes()));
        }
        end += reply.message_bytes();
        // Replies in a row are mostly of one length.
        bytes.get(end + 4 * reply.message_bytes()).inspect(|&byte| prefetch(byte));
    }
    Ok((end, 0))
}
