//! A connection's incoming half: parses verbs, answers reads, and offers mutations to the storage in order.
//!
//! A verb that cannot go on (its chunk is still on disk, it is being placed, or the batch has no room for it) is set
//! aside, so that reads behind it do not wait.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;

use bytes::{Buf, BytesMut};
use futures_util::future::try_join;
use tenure_host::{Signal, hooks};
use tenure_verbs::ClockRegister;
use tenure_verbs::buffers::{Conduit, Inbox};
use tenure_verbs::wire::{Request, Status, Verb};
use zerocopy::{FromBytes, IntoBytes};

use super::Node;
use super::lookahead::Lookahead;
use super::metrics::Traffic;
use super::replies::Replies;
use crate::pages::without_trailing_zeros;
use crate::storage::{Mutation, Placement, Share, Storage, View};

// With this much set aside, the connection is not read.
const MOST_PARKED_READS: usize = 4096;
const MOST_DEFERRED_BYTES: usize = 4 << 20;

/// How many of its parked reads a connection may have the disk working on, so that connections take turns.
const DEMANDS_AT_ONCE: usize = 16;
/// A shorter read costs less to copy than to lend, and to send whole than to trim. A reserve's list is this long, and
/// mostly zeros.
const SHORTEST_LONG_READ: usize = 8 << 10;
/// After verbs that cover this much, the connection lets the others have a turn.
pub(super) const QUANTUM_BYTES: usize = 256 << 10;

struct Requests<'a> {
    storage: &'a Storage,
    view: &'a View,
    traffic: &'a Traffic,
    replies: &'a Rc<Replies>,
    share: Share,
    /// Reads, by tag, that wait for a chunk.
    parked: RefCell<VecDeque<(u32, Range<usize>)>>,
    /// Mutations that wait, in order.
    deferred: RefCell<VecDeque<Deferred>>,
    deferred_bytes: Cell<usize>,
    set_aside: Signal,
}

struct Deferred {
    request: Request,
    /// Without the new bytes, if those are placed.
    message: Box<[u8]>,
    placement: Option<Rc<Placement>>,
}

impl Deferred {
    fn bytes(&self) -> usize {
        size_of::<Deferred>() + self.request.message_bytes()
    }
}

/// Why serving stopped.
enum Pause {
    /// The next message, of this length if that is known, has not all come.
    Input(usize),
    Turn,
}

pub async fn receive(node: &Node, stream: &dyn Conduit, replies: &Rc<Replies>) -> io::Result<Infallible> {
    let requests = Requests {
        storage: &node.storage,
        view: &node.shortcut.view,
        traffic: &node.traffic,
        replies,
        share: Share::default(),
        parked: RefCell::default(),
        deferred: RefCell::default(),
        deferred_bytes: Cell::new(0),
        set_aside: Signal::default(),
    };
    Ok(try_join(requests.serve_forever(node, stream), requests.retry_forever()).await?.0)
}

/// The message at the front of `bytes`, if its header has come.
pub(super) fn header(bytes: &[u8]) -> Option<Request> {
    Request::read_from_prefix(bytes).ok().map(|(request, _)| request)
}

pub(super) fn malformed() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "malformed request")
}

/// How much of what a read found is sent. To restore zeros the client copies the rest, so a few are cheaper to send.
#[inline]
pub(super) fn worth_sending(found: &[u8]) -> usize {
    let trimmed = (found.len() >= SHORTEST_LONG_READ).then(|| without_trailing_zeros(found).len());
    trimmed.filter(|&trimmed| trimmed < found.len() / 2).unwrap_or(found.len())
}

/// What a mutation expects, and what it writes.
fn operands<'a>(request: &Request, message: &'a [u8]) -> (&'a [u8], &'a [u8]) {
    let (expected, new) = message[Request::BYTES..].split_at(request.expected_bytes.get() as usize);
    (expected, without_trailing_zeros(new))
}

impl Requests<'_> {
    async fn serve_forever(&self, node: &Node, stream: &dyn Conduit) -> io::Result<Infallible> {
        let (mut inbox, mut covered) = (Inbox::default(), 0);
        loop {
            self.replies.drained.until(|| self.has_room()).await;
            let Pause::Input(message_bytes) = self.serve(&mut inbox.bytes, &mut covered)? else {
                covered = 0;
                tenure_host::next_turn().await;
                continue;
            };
            let received = match &node.inbound {
                None => {
                    poll_fn(|context| {
                        let readable = stream.poll_readable(context);
                        if readable.is_pending() {
                            covered = 0;
                        }
                        readable
                    })
                    .await;
                    inbox.fill(stream, message_bytes)?
                }
                Some(pacer) => {
                    let mut quantum = BytesMut::with_capacity(pacer.quantum_bytes());
                    poll_fn(|context| stream.poll_readable(context)).await;
                    match stream.try_read(&mut quantum)? {
                        Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
                        Some(_) => {}
                        None => continue,
                    }
                    pacer.take_turn(quantum.len(), message_bytes.max(quantum.len())).await;
                    inbox.bytes.extend_from_slice(&quantum);
                    quantum.len()
                }
            };
            if received > 0 {
                self.replies.note_input();
                self.traffic.bytes_in.update(|total| total + received as u64);
            }
        }
    }

    fn has_room(&self) -> bool {
        self.replies.has_room()
            && self.parked.borrow().len() < MOST_PARKED_READS
            && self.deferred_bytes.get() < MOST_DEFERRED_BYTES
    }

    /// Serves the whole messages at the front of `input`, adding their work to `covered`.
    fn serve(&self, input: &mut BytesMut, covered: &mut usize) -> io::Result<Pause> {
        let find = |request: &Request| Some((self.view, self.range(request)?));
        let (mut served, mut lookahead) = (0, Lookahead::start(input, find));
        if header(input).is_some_and(|first| first.is_unhurried != 0) {
            tenure_host::take_it_easy();
        }
        let pause = loop {
            let Some(request) = header(&input[served..]) else { break Pause::Input(0) };
            let verb =
                request.verb().filter(|_| request.strand == self.replies.strand).ok_or_else(malformed)?;
            let Some(message) = input.get(served..served + request.message_bytes()) else {
                break Pause::Input(request.message_bytes());
            };
            if *covered >= QUANTUM_BYTES || !self.has_room() {
                break Pause::Turn;
            }
            lookahead.step();
            hooks::spend(hooks::Work::Verb, 1);
            self.replies.owe();
            match verb {
                Verb::Read => self.read(&request),
                Verb::Write | Verb::Cas => self.mutate(&request, message),
                Verb::Open | Verb::Close => return Err(malformed()),
            }
            served += message.len();
            *covered += Request::BYTES + request.length.get() as usize;
        };
        input.advance(served);
        Ok(pause)
    }

    fn range(&self, request: &Request) -> Option<Range<usize>> {
        self.storage.range(request.address.get(), request.length.get())
    }

    fn refuse(&self, request: &Request) {
        self.replies.reply(request.tag.get(), Status::OutOfRange, &[], self.storage.synced_count());
    }

    fn read(&self, request: &Request) {
        self.traffic.reads.update(|reads| reads + 1);
        match self.range(request) {
            None if ClockRegister::is_asked_by(request) => {
                let clock = ClockRegister::of_this_machine();
                self.replies.reply(
                    request.tag.get(),
                    Status::Done,
                    clock.as_bytes(),
                    self.storage.synced_count(),
                );
            }
            None => self.refuse(request),
            Some(range) if self.storage.is_loaded(&range) => self.answer_read(request.tag.get(), &range),
            Some(range) => {
                hooks::probe("memory: a read waited for its chunk");
                self.parked.borrow_mut().push_back((request.tag.get(), range));
                self.set_aside.notify();
            }
        }
    }

    /// S1: the bytes are those of one instant, from an image that holds only whole, synced mutations.
    #[inline]
    fn answer_read(&self, tag: u32, range: &Range<usize>) {
        if range.len() >= SHORTEST_LONG_READ
            || !range.is_empty() && hooks::provoke("memory: lend a short read")
        {
            return self.answer_long_read(tag, range.clone());
        }
        self.replies.reply(tag, Status::Done, self.storage.image().read(range), self.storage.synced_count());
    }

    fn answer_long_read(&self, tag: u32, mut range: Range<usize>) {
        let (mut image, synced_count) = (self.storage.image(), self.storage.synced_count());
        range.end = range.start + worth_sending(image.read(&range));
        match (!range.is_empty()).then(|| image.lend(range.clone())).flatten() {
            Some(loan) => self.replies.reply_from(tag, loan, range.len(), synced_count),
            None => self.replies.reply(tag, Status::Done, image.read(&range), synced_count),
        }
    }

    /// S1: a mutation never passes one of its own connection that is waiting.
    fn mutate(&self, request: &Request, message: &[u8]) {
        let mut deferred = self.deferred.borrow_mut();
        let should_place =
            self.storage.should_place(request.new_bytes.get() as usize, request.is_awaited != 0);
        let place = |range| self.storage.place(&Mutation::new(range, operands(request, message).1));
        let placement = self.range(request).filter(|_| should_place).and_then(place);
        if placement.is_some() || !deferred.is_empty() || !self.offer(request, message, None) {
            let placed_bytes = if placement.is_some() { request.new_bytes.get() as usize } else { 0 };
            let message = message[..message.len() - placed_bytes].into();
            let waiting = Deferred { request: *request, message, placement };
            self.deferred_bytes.update(|total| total + waiting.bytes());
            deferred.push_back(waiting);
            self.set_aside.notify();
        }
    }

    /// False if the mutation must wait.
    fn offer(&self, request: &Request, message: &[u8], placement: Option<&Placement>) -> bool {
        let (expected, new) = operands(request, message);
        let mutation = self.range(request).map(|range| Mutation::new(range, new));
        let Some(mutation) = mutation.filter(|mutation| self.storage.can_journal(mutation)) else {
            self.refuse(request);
            return true;
        };
        let expected = (request.verb() == Some(Verb::Cas)).then_some(expected);
        let offer =
            |mutation| self.storage.offer(&mutation, expected, self.replies, &self.share, request.tag.get());
        placement.map_or(Some(mutation), Placement::mutation).is_some_and(offer)
    }

    async fn retry_forever(&self) -> io::Result<Infallible> {
        let is_clear = || self.parked.borrow().is_empty() && self.deferred.borrow().is_empty();
        loop {
            self.set_aside.until(|| !is_clear()).await;
            self.retry_mutations();
            let retried_all = self.retry_reads();
            self.replies.drained.notify();
            if !retried_all {
                self.replies.drained.until(|| self.replies.has_room()).await;
            } else if !is_clear() {
                let (progress, more) = (self.storage.progress.notified(), self.set_aside.notified());
                futures_util::future::select(std::pin::pin!(progress), std::pin::pin!(more)).await;
            }
        }
    }

    fn retry_mutations(&self) {
        let mut deferred = self.deferred.borrow_mut();
        let offer = |next: &mut Deferred| self.offer(&next.request, &next.message, next.placement.as_deref());
        while let Some(accepted) = deferred.pop_front_if(offer) {
            self.deferred_bytes.update(|total| total - accepted.bytes());
        }
        if deferred.is_empty() {
            deferred.shrink_to_fit();
        }
    }

    /// False if some were left for want of room for their replies.
    fn retry_reads(&self) -> bool {
        let mut waiting = 0;
        self.parked.borrow_mut().retain(|(tag, range)| {
            let loaded = if waiting < DEMANDS_AT_ONCE {
                self.storage.demand(range)
            } else {
                self.storage.is_loaded(range)
            };
            waiting += usize::from(!loaded);
            let answered = loaded && self.replies.has_room();
            if answered {
                self.answer_read(*tag, range);
            }
            !answered
        });
        waiting == self.parked.borrow().len()
    }
}
