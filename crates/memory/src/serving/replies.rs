//! A connection's outgoing half: queues replies, holds them for the injected delay, and sends them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::{select, try_join};
use tenure_host::{Instant, Signal, hooks};
use tenure_verbs::buffers::{Conduit, Outbox, Piece};
use tenure_verbs::wire::{Reply, Status};
use zerocopy::IntoBytes;

use super::Node;
use crate::storage::{Asker, Image, Loan};

/// A connection's reads wait while this much is due but unsent, which bounds what a client that never reads
/// can cost. Bytes that only wait out the delay have a limit of their own, so that it does not cap throughput.
pub(super) const MOST_DUE_BYTES: usize = 128 << 10;
const MOST_QUEUED_BYTES: usize = 64 << 20;

enum Part {
    Copied(Bytes),
    Lent(Rc<Loan>),
}

impl From<Bytes> for Part {
    fn from(bytes: Bytes) -> Part {
        Part::Copied(bytes)
    }
}

impl Piece for Part {
    type Source = Image;

    fn bytes<'a>(&'a self, image: &'a Image) -> &'a [u8] {
        match self {
            Part::Copied(bytes) => bytes,
            Part::Lent(loan) => image.lent(loan),
        }
    }
}

#[derive(Default)]
pub struct Replies {
    pub strand: u8,
    outbox: RefCell<Outbox<Part>>,
    /// How many of the outbox's bytes, at its end, are waiting out the delay; and before them, are due.
    delayed_bytes: Cell<usize>,
    due_bytes: Cell<usize>,
    queued: Signal,
    released: Signal,
    /// Notified when there is room again.
    pub drained: Signal,
    /// Verbs received and not yet answered.
    owed: Cell<usize>,
    // Since the last beat.
    heard: Cell<bool>,
    spoke: Cell<bool>,
    closed: Cell<bool>,
    closing: Signal,
}

impl Asker for Replies {
    fn answer(&self, tag: u32, status: Status, synced_count: u64) {
        self.reply(tag, status, &[], synced_count);
    }
}

impl Replies {
    pub fn new(strand: u8, welcome: &[u8]) -> Replies {
        let replies = Replies { strand, ..Replies::default() };
        replies.queue(welcome, &[]);
        replies
    }

    pub fn note_input(&self) {
        self.heard.set(true);
    }

    pub fn owe(&self) {
        self.owed.update(|owed| owed + 1);
    }

    #[inline]
    pub fn reply(&self, tag: u32, status: Status, payload: &[u8], synced_count: u64) {
        self.answer_with(Reply::new(status, self.strand, tag, payload.len() as u32, synced_count), payload);
    }

    pub fn reply_from(&self, tag: u32, loan: Rc<Loan>, length: usize, synced_count: u64) {
        self.answer_with(Reply::new(Status::Done, self.strand, tag, length as u32, synced_count), &[]);
        self.outbox.borrow_mut().push(Part::Lent(loan), length);
    }

    #[inline]
    fn answer_with(&self, header: Reply, payload: &[u8]) {
        self.owed.update(|owed| owed - 1);
        self.queue(header.as_bytes(), payload);
    }

    /// Tells a client that has heard nothing lately, and has reason to expect something, that the node lives.
    pub fn beat(&self, synced_count: u64) {
        let (heard, spoke) = (self.heard.take(), self.spoke.take());
        if (heard || self.owed.get() > 0) && !spoke && self.outbox.borrow().is_empty() {
            hooks::probe("memory: sent a heartbeat");
            self.queue(Reply::new(Status::Heartbeat, self.strand, 0, 0, synced_count).as_bytes(), &[]);
        }
    }

    #[inline]
    fn queue(&self, header: &[u8], payload: &[u8]) {
        if self.fresh_bytes() == 0 {
            self.spoke.set(true);
            self.queued.notify();
        }
        let mut outbox = self.outbox.borrow_mut();
        outbox.copy(header);
        outbox.copy(payload);
    }

    /// Queued, and not yet given a time to leave.
    fn fresh_bytes(&self) -> usize {
        self.outbox.borrow().len() - self.delayed_bytes.get() - self.due_bytes.get()
    }

    pub fn has_room(&self) -> bool {
        let queued = self.outbox.borrow().len();
        queued - self.delayed_bytes.get() < MOST_DUE_BYTES && queued < MOST_QUEUED_BYTES
    }

    pub fn close(&self) {
        self.closed.set(true);
        self.closing.notify();
    }

    pub async fn closed(&self) {
        self.closing.until(|| self.closed.get()).await;
    }

    pub async fn send(&self, node: &Node, stream: &dyn Conduit) -> io::Result<Infallible> {
        Ok(try_join(self.release_forever(node), self.write_forever(node, stream)).await?.0)
    }

    /// Makes each reply due one delay after it was queued.
    async fn release_forever(&self, node: &Node) -> io::Result<Infallible> {
        let mut held = VecDeque::<(Instant, usize)>::new();
        loop {
            let queued = self.queued.until(|| self.fresh_bytes() > 0);
            match held.front() {
                Some(&(due, _)) => drop(select(pin!(queued), tenure_host::sleep_until(due)).await),
                None => queued.await,
            }
            // By the turn's end every connection has noted its times, so that they share one wait; and this
            // one's reads and commits of the turn share one write.
            while let fresh @ 1.. = self.fresh_bytes() {
                held.push_back((tenure_host::now() + node.options.delay, fresh));
                self.delayed_bytes.update(|bytes| bytes + fresh);
                self.drained.notify();
                tenure_host::end_of_turn().await;
            }
            while node.options.spin && held.back().is_some_and(|&(due, _)| tenure_host::now() < due) {
                std::hint::spin_loop();
            }
            let now = tenure_host::now();
            while let Some((_, bytes)) = held.pop_front_if(|(due, _)| *due <= now) {
                self.delayed_bytes.update(|delayed| delayed - bytes);
                self.due_bytes.update(|due| due + bytes);
                self.released.notify();
            }
        }
    }

    async fn write_forever(&self, node: &Node, stream: &dyn Conduit) -> io::Result<Infallible> {
        loop {
            self.released.until(|| self.due_bytes.get() > 0).await;
            poll_fn(|context| stream.poll_writable(context)).await;
            let mut allowed = self.due_bytes.get();
            if let Some(pacer) = &node.outbound {
                allowed = allowed.min(pacer.quantum_bytes());
                pacer.take_turn(allowed, self.due_bytes.get()).await;
            }
            let sent = self.outbox.borrow_mut().send(stream, &node.storage.image(), allowed)?;
            self.due_bytes.update(|due| due - sent);
            node.traffic.bytes_out.update(|total| total + sent as u64);
            self.drained.notify();
        }
    }
}
