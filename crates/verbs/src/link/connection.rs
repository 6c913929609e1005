//! The state behind a link, and the three tasks that serve it: sender, receiver and watchdog.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{Either, select};
use tenure_host::{Carousel, Instant, Signal, Stream, hooks, prefetch, prefetch_beyond};
use zerocopy::{FromBytes, IntoBytes};

use super::window::Window;
use super::{LinkLost, Received, Traffic};
use crate::buffers::{Inbox, Outbox};
use crate::wire::{Reply, Request, Status, Verb};

/// Silence is counted in ticks, not by the clock, so that this thread's own pause counts as one tick.
const TICK: Duration = Duration::from_millis(250);
const SILENT_TICKS: u32 = 8;

/// A frame costs both ends far more than a verb does. So one waits until the reads of the last begin to be answered,
/// but no longer than this, which is several round trips within a data centre.
const LONGEST_HOLD: Duration = Duration::from_micros(500);

/// After receiving this much in a row, a link lets the thread's other sockets have their turn.
const RECEIVE_QUANTUM: usize = 512 << 10;

/// Values for clients are received this much at a time, and used before the next read. So they pass through one buffer,
/// which stays in the processor's cache.
const WARM_BYTES: usize = 56 << 10;
/// Their reader lets confirmations go first.
const STEPS_TO_TAKE_ANSWERS: usize = 2;

/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 1280;

pub struct Answer {
    /// False for a `CAS` that found other bytes.
    pub done: bool,
    pub bytes: Received,
}

/// A slot's index is its verb's tag, so it is not reused before the reply has come.
enum Slot {
    Waiting { read_bytes: u32, waker: Option<Waker> },
    Abandoned { read_bytes: u32 },
    Answered(Result<Answer, LinkLost>),
}

#[derive(Default)]
pub struct Connection {
    pub traffic: Rc<Traffic>,
    pub synced_count: Cell<u64>,
    pub window: Window,
    /// Not while the socket is too full to take the last one.
    pub is_filling_frame: Cell<bool>,
    pub keeps_cadence: Cell<bool>,
    /// Whether the cadence counts it as busy.
    is_busy: Cell<bool>,
    slots: RefCell<Carousel<Slot>>,
    inbox: RefCell<Inbox>,
    outbox: RefCell<Outbox>,
    unanswered: Cell<usize>,
    silent_ticks: Cell<u32>,
    heard: Cell<bool>,
    outbox_has_reads: Cell<bool>,
    /// Set from when a frame with reads leaves until a read is answered.
    held_until: Cell<Option<Instant>>,
    released: Signal,
    loss: Cell<Option<LinkLost>>,
    /// Notified when an empty outbox gains a verb.
    queued: Signal,
    ended: Signal,
}

impl Connection {
    pub fn start(stream: Stream, traffic: Rc<Traffic>, synced_count: u64) -> Rc<Connection> {
        let sending = Rc::new(stream);
        let receiving = sending.clone();
        let connection =
            Rc::new(Connection { traffic, synced_count: synced_count.into(), ..Default::default() });
        connection.spawn(async move |connection| connection.send(&sending).await);
        connection.spawn(async move |connection| connection.receive(&receiving).await);
        connection.spawn(async move |connection| connection.watch().await);
        connection
    }

    /// Runs `work` until it fails or the connection is lost. The socket closes with the last such task.
    fn spawn(self: &Rc<Self>, work: impl AsyncFnOnce(&Connection) -> Result<Infallible, LinkLost> + 'static) {
        let connection = self.clone();
        tenure_host::spawn(async move {
            if let Either::Right((Err(loss), _)) =
                select(pin!(connection.lost()), pin!(work(&connection))).await
            {
                connection.lose(loss);
            }
        });
    }

    pub fn loss(&self) -> Option<LinkLost> {
        self.loss.get()
    }

    pub fn is_owed_replies(&self) -> bool {
        self.unanswered.get() > 0
    }

    pub fn is_silent(&self) -> bool {
        self.silent_ticks.get() >= 2 && !self.heard.get()
    }

    pub async fn lost(&self) {
        self.ended.until(|| self.loss().is_some()).await;
    }

    pub fn lose(&self, loss: LinkLost) {
        if self.loss().is_some() {
            return;
        }
        self.loss.set(Some(loss));
        self.outbox.take();
        self.set_busy(false);
        for (_, slot) in self.slots.borrow_mut().iter_mut() {
            if let Slot::Waiting { waker, .. } = slot {
                waker.take().into_iter().for_each(Waker::wake);
                *slot = Slot::Answered(Err(loss));
            }
        }
        self.window.open();
        self.ended.notify();
    }

    fn set_busy(&self, is_busy: bool) {
        let was_busy = self.is_busy.replace(is_busy);
        self.traffic.cadence.busy_links.update(|links| links + u32::from(is_busy) - u32::from(was_busy));
    }

    /// Returns the verb's tag.
    #[inline]
    pub fn queue_read(&self, address: u64, length: u32) -> u32 {
        self.queue(Verb::Read, address, length, [0; 2])
    }

    pub fn queue_mutation(&self, verb: Verb, address: u64, length: u32, expected: &[u8], new: Bytes) -> u32 {
        let tag = self.queue(verb, address, length, [expected.len(), new.len()]);
        if self.loss().is_none() {
            let mut outbox = self.outbox.borrow_mut();
            outbox.copy(expected);
            outbox.share(new);
            if self.keeps_cadence.get() {
                self.traffic.cadence.note_mutation();
            }
        }
        tag
    }

    /// All but the payload, whose two parts have these lengths.
    #[inline(always)]
    fn queue(&self, verb: Verb, address: u64, length: u32, payload: [usize; 2]) -> u32 {
        let [expected_bytes, new_bytes] =
            payload.map(|bytes| u32::try_from(bytes).unwrap_or(u32::MAX).into());
        let read_bytes = if verb == Verb::Read { length } else { 0 };
        let tag = self.slots.borrow_mut().insert(Slot::Waiting { read_bytes, waker: None }) as u32;
        let request = Request {
            verb: (verb as u16).into(),
            is_unhurried: tenure_host::is_taking_it_easy().into(),
            is_awaited: self.keeps_cadence.get().into(),
            tag: tag.into(),
            address: address.into(),
            length: length.into(),
            expected_bytes,
            new_bytes,
        };
        // Skipping only this verb would let later mutations apply without it.
        if request.verb().is_none() {
            self.lose(LinkLost::Oversized);
        }
        if let Some(loss) = self.loss() {
            self.slots.borrow_mut()[tag as usize] = Slot::Answered(Err(loss));
            return tag;
        }
        self.window.note_asked(read_bytes);
        self.outbox_has_reads.update(|has| has || read_bytes > 0);
        self.unanswered.update(|count| count + 1);
        hooks::spend(hooks::Work::Verb, 1);
        self.traffic.verbs.update(|count| count + 1);
        let mut outbox = self.outbox.borrow_mut();
        if outbox.is_empty() {
            self.is_filling_frame.set(true);
            self.queued.notify();
        }
        outbox.copy(request.as_bytes());
        tag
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
            Slot::Waiting { read_bytes, .. } => slots[tag as usize] = Slot::Abandoned { read_bytes },
            _ => drop(slots.remove(tag as usize)),
        }
    }

    async fn send(&self, stream: &Stream) -> Result<Infallible, LinkLost> {
        loop {
            self.queued.until(|| !self.outbox.borrow().is_empty()).await;
            if let Some(deadline) = self.held_until.get() {
                select(pin!(self.released.notified()), tenure_host::sleep_until(deadline)).await;
            }
            if self.keeps_cadence.get() {
                self.set_busy(true);
                self.traffic.cadence.departure().await;
            } else {
                tenure_host::end_of_turn().await;
            }
            self.is_filling_frame.set(false);
            self.held_until.set(self.outbox_has_reads.take().then(|| tenure_host::now() + LONGEST_HOLD));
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
            if self.keeps_cadence.get() {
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
        let (mut slots, frame) = (self.slots.borrow_mut(), Rc::new(bytes.split_to(whole_bytes).freeze()));
        let (unanswered, mut answered_bytes, mut end) = (self.unanswered.get(), 0, 0);
        while let Ok((reply, _)) = Reply::ref_from_prefix(&frame[end..]) {
            let (status, start) = (reply.status().ok_or(LinkLost::Garbled)?, end + Reply::BYTES);
            end += reply.message_bytes();
            self.synced_count.update(|count| count.max(reply.synced_count.get()));
            if status == Status::Heartbeat {
                continue;
            }
            let (tag, payload_bytes) = (reply.tag.get() as usize, reply.payload_bytes.get());
            match slots.get_mut(tag).inspect(|slot| prefetch_beyond(&**slot)).ok_or(LinkLost::Garbled)? {
                Slot::Waiting { read_bytes, waker } if payload_bytes <= *read_bytes => {
                    answered_bytes += *read_bytes as usize;
                    waker.take().into_iter().for_each(Waker::wake);
                    slots[tag] = Slot::Answered(match status {
                        Status::OutOfRange => Err(LinkLost::OutOfRange),
                        _ => Ok(Answer {
                            done: status == Status::Done,
                            bytes: Received::new(&frame, start..end, *read_bytes),
                        }),
                    });
                }
                Slot::Abandoned { read_bytes } => {
                    answered_bytes += *read_bytes as usize;
                    slots.remove(tag);
                }
                _ => return Err(LinkLost::Garbled),
            }
            self.unanswered.update(|count| count - 1);
        }
        if answered_bytes > 0 && self.held_until.take().is_some() {
            self.released.notify();
        }
        if self.unanswered.get() < unanswered {
            self.window.note_answered(answered_bytes, tenure_host::now());
        }
        if self.unanswered.get() == 0 {
            self.set_busy(false);
        }
        Ok(next_bytes)
    }

    /// A node that waits for its disk sends heartbeats, so silence means a dead node or a cut link.
    async fn watch(&self) -> Result<Infallible, LinkLost> {
        while self.silent_ticks.get() < SILENT_TICKS {
            self.queued.until(|| self.unanswered.get() > 0).await;
            tenure_host::sleep(TICK).await;
            self.silent_ticks.update(|ticks| if self.heard.take() { 0 } else { ticks + 1 });
            self.trim();
        }
        hooks::probe("link: lost to silence");
        Err(LinkLost::Silent)
    }

    /// A worker has many links, and each would otherwise keep the memory of its greatest burst.
    fn trim(&self) {
        self.slots.borrow_mut().trim();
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
