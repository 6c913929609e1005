//! A port thread's end of one connection, whose strands lead to the process's members.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BytesMut};
use futures_util::future::{select, try_join3};
use rustc_hash::FxHashSet;
use tenure_host::{Postbox, Signal, Stream, hooks, timeout};
use tenure_verbs::buffers::{Conduit, Inbox, Outbox};
use tenure_verbs::handshake::{Admitted, Kin};
use tenure_verbs::wire::{HEARTBEAT_INTERVAL, Reply, Request, STRAND_CREDIT_BYTES, Status, Verb};
use tenure_verbs::{ClockRegister, MAX_VERB_BYTES};
use zerocopy::{FromBytes, IntoBytes};

use super::door::HANDSHAKE_PATIENCE;
use super::lookahead::Lookahead;
use super::pipe::{Bell, End, Pipe};
use super::ports::{Caller, Shortcut};
use super::replies::MOST_DUE_BYTES;
use super::requests::{QUANTUM_BYTES, header, malformed, worth_sending};
use crate::storage::{self, View};

/// S212: more than a client's credit and its longest message, so a member that takes nothing holds up no other.
const MOST_PIPED_BYTES: usize = STRAND_CREDIT_BYTES + 2 * MAX_VERB_BYTES as usize;
/// More than reads can fill the outbox with, so that a flood of those keeps no member's answers out.
const MOST_QUEUED_BYTES: usize = 2 * MOST_DUE_BYTES + MAX_VERB_BYTES as usize;
/// Most changes end within a try or two, and asking the member's thread costs hundreds.
const TRIES_TO_READ: usize = 4;

struct Strand {
    number: u8,
    pipe: Pipe,
    shortcut: Arc<OnceLock<Arc<Shortcut>>>,
    /// Verbs that are with the member.
    owed: Cell<usize>,
    /// The tags of the reads among them.
    piped_reads: RefCell<FxHashSet<u32>>,
    /// Reads that took the shortcut and their replies' bytes, until the member's metrics have them.
    uncounted: Cell<(u64, u64)>,
    closed: Signal,
}

impl Strand {
    #[inline]
    fn find(&self, read: &Request) -> Option<(&View, std::ops::Range<usize>)> {
        let shortcut = self.shortcut.get()?;
        Some((&shortcut.view, storage::range(shortcut.size, read.address.get(), read.length.get())?))
    }

    fn count(&self) {
        if let (Some(shortcut), (reads @ 1.., bytes)) = (self.shortcut.get(), self.uncounted.take()) {
            shortcut.reads.fetch_add(reads, Relaxed);
            shortcut.bytes_out.fetch_add(bytes, Relaxed);
        }
    }

    /// Receives until `inbox` begins with a whole reply.
    async fn await_reply(&self, inbox: &mut Inbox) -> io::Result<Reply> {
        loop {
            match Reply::read_from_prefix(&inbox.bytes).ok().map(|(reply, _)| reply) {
                Some(reply) if reply.message_bytes() <= inbox.bytes.len() => return Ok(reply),
                front => {
                    poll_fn(|context| self.pipe.poll_readable(context)).await;
                    inbox.fill(&self.pipe, front.map_or(0, |reply| reply.message_bytes()))?;
                }
            }
        }
    }
}

struct Trunk {
    members: Arc<[Postbox<Caller>]>,
    bell: Bell,
    /// Otherwise the client knows only strand zero, and takes the connection's end for that strand's.
    has_strands: bool,
    /// By number.
    strands: RefCell<Vec<Option<Rc<Strand>>>>,
    outbox: RefCell<Outbox>,
    queued: Signal,
    drained: Signal,
    // Since the last beat.
    heard: Cell<bool>,
    spoke: Cell<bool>,
    ended: Signal,
}

/// Why serving stopped.
enum Pause {
    /// The next message, of this length if that is known, has not all come.
    Input(usize),
    Turn,
    Pipe(Rc<Strand>),
    /// The next message opens or closes a strand.
    Change(Request),
}

pub async fn attend(
    members: Arc<[Postbox<Caller>]>,
    bell: Bell,
    stream: &Stream,
    admitted: Admitted,
    kin: Kin,
) -> io::Result<()> {
    let (strands, outbox, queued, drained, heard, spoke, ended) = Default::default();
    let has_strands = admitted.has_strands;
    let trunk =
        Rc::new(Trunk { members, bell, has_strands, strands, outbox, queued, drained, heard, spoke, ended });
    let first = trunk.call(usize::from(kin.number.get()), 0, 0, admitted.name, admitted.replaces);
    let mut inbox = Inbox::default();
    let greeting =
        timeout(HANDSHAKE_PATIENCE, first.await_reply(&mut inbox)).await.ok_or(ErrorKind::TimedOut)??;
    trunk.queue(&admitted.welcome(&inbox.bytes.split_to(greeting.message_bytes())[Reply::BYTES..], kin));
    trunk.adopt(first, inbox);
    let work = try_join3(trunk.receive(stream), trunk.send(stream), trunk.beat());
    let outcome = match select(pin!(trunk.ended.notified()), pin!(work)).await {
        futures_util::future::Either::Right((Err(error), _)) => Err(error),
        _ => Ok(()),
    };
    let count = trunk.strands.borrow().len();
    (0..=u8::MAX).take(count).for_each(|number| trunk.close(number));
    outcome
}

impl Trunk {
    fn call(&self, member: usize, number: u8, tag: u32, name: u128, replaces: u128) -> Rc<Strand> {
        let ([own, end], shortcut) =
            (End::pair([MOST_PIPED_BYTES, MOST_DUE_BYTES]), Arc::<OnceLock<_>>::default());
        self.members[member].send([Caller {
            end,
            strand: number,
            tag,
            name,
            replaces,
            shortcut: shortcut.clone(),
        }]);
        let (owed, piped_reads, uncounted, closed) = Default::default();
        let pipe = Pipe { end: own, bell: self.bell.clone() };
        Rc::new(Strand { number, pipe, shortcut, owed, piped_reads, uncounted, closed })
    }

    /// Passes on the member's replies, until either end closes the strand.
    fn adopt(self: &Rc<Self>, strand: Rc<Strand>, inbox: Inbox) {
        let (mut strands, index) = (self.strands.borrow_mut(), usize::from(strand.number));
        let length = strands.len().max(index + 1);
        strands.resize(length, None);
        strands[index] = Some(strand.clone());
        let trunk = self.clone();
        tenure_host::spawn(async move {
            let is_closed = || trunk.strand(strand.number).is_none_or(|open| !Rc::ptr_eq(&open, &strand));
            // That is tested first, so nothing follows the strand's last message.
            select(pin!(strand.closed.until(is_closed)), pin!(trunk.pass_replies(&strand, inbox))).await;
            if !is_closed() {
                trunk.close(strand.number);
            }
        });
    }

    fn strand(&self, number: u8) -> Option<Rc<Strand>> {
        self.strands.borrow().get(usize::from(number))?.clone()
    }

    fn close(&self, number: u8) {
        let Some(strand) = self.strands.borrow_mut().get_mut(usize::from(number)).and_then(Option::take)
        else {
            return;
        };
        strand.count();
        strand.closed.notify();
        if self.has_strands {
            self.queue(Reply::new(Status::Closed, number, 0, 0, 0).as_bytes());
        } else {
            self.ended.notify();
        }
    }

    async fn pass_replies(&self, strand: &Strand, mut inbox: Inbox) -> io::Result<Infallible> {
        loop {
            let reply = strand.await_reply(&mut inbox).await?;
            self.drained.until(|| self.outbox.borrow().len() < MOST_QUEUED_BYTES).await;
            if reply.status() != Some(Status::Heartbeat) {
                strand.owed.update(|owed| owed - 1);
                strand.piped_reads.borrow_mut().remove(&reply.tag.get());
            }
            self.queue(&inbox.bytes[..reply.message_bytes()]);
            inbox.bytes.advance(reply.message_bytes());
            inbox.trim();
        }
    }

    fn has_room(&self) -> bool {
        self.outbox.borrow().len() < MOST_DUE_BYTES
    }

    fn queue(&self, message: &[u8]) {
        self.outbox.borrow_mut().copy(message);
        self.queued.notify();
    }

    async fn send(&self, stream: &Stream) -> io::Result<Infallible> {
        loop {
            self.queued.until(|| !self.outbox.borrow().is_empty()).await;
            // So that the turn's reads, and the answers of members that share a commit, share a write.
            tenure_host::end_of_turn().await;
            poll_fn(|context| stream.poll_writable(context)).await;
            self.outbox.borrow_mut().send(stream, &(), usize::MAX)?;
            self.spoke.set(true);
            self.drained.notify();
        }
    }

    /// The process lives, though a member may be slow to answer, or a long message slow to come.
    async fn beat(&self) -> io::Result<Infallible> {
        loop {
            tenure_host::sleep(HEARTBEAT_INTERVAL).await;
            let strands = self.strands.borrow();
            strands.iter().flatten().for_each(|strand| strand.count());
            let is_awaited =
                self.heard.take() || strands.iter().flatten().any(|strand| strand.owed.get() > 0);
            if !self.spoke.take() && is_awaited && self.outbox.borrow().is_empty() {
                self.queue(Reply::new(Status::Heartbeat, 0, 0, 0, 0).as_bytes());
            }
        }
    }

    async fn receive(self: &Rc<Self>, stream: &Stream) -> io::Result<Infallible> {
        let (mut inbox, mut covered) = (Inbox::default(), 0);
        loop {
            self.drained.until(|| self.has_room()).await;
            let pause = self.serve(&mut inbox.bytes, &mut covered)?;
            self.queued.notify();
            match pause {
                Pause::Input(message_bytes) => {
                    if !stream.is_readable() {
                        covered = 0;
                    }
                    poll_fn(|context| stream.poll_readable(context)).await;
                    let received = inbox.fill(stream, message_bytes)?;
                    self.heard.update(|heard| heard || received > 0);
                }
                Pause::Turn => {
                    covered = 0;
                    tenure_host::next_turn().await;
                }
                Pause::Pipe(strand) => poll_fn(|context| strand.pipe.poll_writable(context)).await,
                Pause::Change(request) => {
                    self.change(&request, &inbox.bytes.split_to(request.message_bytes())[Request::BYTES..])?
                }
            }
        }
    }

    fn change(self: &Rc<Self>, request: &Request, payload: &[u8]) -> io::Result<()> {
        if request.verb() == Some(Verb::Close) {
            self.close(request.strand);
            return Ok(());
        }
        let member =
            usize::try_from(request.address.get()).ok().filter(|&member| member < self.members.len());
        let member = member.filter(|_| self.strand(request.strand).is_none()).ok_or_else(malformed)?;
        let name = u128::from_le_bytes(payload.try_into().map_err(|_| malformed())?);
        let strand = self.call(member, request.strand, request.tag.get(), name, 0);
        strand.owed.set(1);
        self.adopt(strand, Inbox::default());
        Ok(())
    }

    /// Serves the whole messages at the front of `input`, adding their work to `covered`.
    fn serve(&self, input: &mut BytesMut, covered: &mut usize) -> io::Result<Pause> {
        let strands = self.strands.borrow();
        let strand_of = |request: &Request| strands.get(usize::from(request.strand))?.as_ref();
        let (mut served, mut lookahead) =
            (0, Lookahead::start(input, |request| strand_of(request)?.find(request)));
        if header(input).is_some_and(|first| first.is_unhurried != 0) {
            tenure_host::take_it_easy();
        }
        let pause = loop {
            let Some(request) = header(&input[served..]) else { break Pause::Input(0) };
            let verb = request.verb().ok_or_else(malformed)?;
            let Some(message) = input.get(served..served + request.message_bytes()) else {
                break Pause::Input(request.message_bytes());
            };
            if *covered >= QUANTUM_BYTES || !self.has_room() {
                break Pause::Turn;
            }
            *covered += Request::BYTES + request.length.get() as usize;
            lookahead.step();
            hooks::spend(hooks::Work::Verb, 1);
            match (verb, strand_of(&request)) {
                (Verb::Open | Verb::Close, _) => break Pause::Change(request),
                (_, None) => hooks::probe("port: a verb came for a strand that had closed"),
                (Verb::Read, Some(strand)) if self.answer(strand, &request).is_some() => {}
                (_, Some(strand)) => match strand.pipe.try_write(&[IoSlice::new(message)]) {
                    Ok(None) => break Pause::Pipe(strand.clone()),
                    // If the member has closed the pipe, the strand ends behind its last replies.
                    Ok(Some(_)) | Err(_) => {
                        strand.owed.update(|owed| owed + 1);
                        strand
                            .piped_reads
                            .borrow_mut()
                            .extend((verb == Verb::Read).then_some(request.tag.get()));
                    }
                },
            }
            served += message.len();
        };
        input.advance(served);
        Ok(pause)
    }

    /// `None` if the member's thread must do it.
    #[inline]
    fn answer(&self, strand: &Strand, read: &Request) -> Option<()> {
        // S211: a read does not pass an earlier one of its strand, or it could find older bytes than that does.
        let is_behind = !strand.piped_reads.borrow().is_empty() && !hooks::sabotaged("S211.order");
        if is_behind || hooks::provoke("port: a read meets a change") {
            return None;
        }
        let is_clock = ClockRegister::is_asked_by(read);
        let (view, range) =
            if is_clock { (&*strand.shortcut.get()?.view, 0..0) } else { strand.find(read)? };
        let bytes = self.outbox.borrow_mut().write(Reply::BYTES + read.length.get() as usize, |message| {
            let (header, payload) = message.split_at_mut(Reply::BYTES);
            let synced_count =
                (0..TRIES_TO_READ).find_map(|_| view.read(range.start, &mut payload[..range.len()]))?;
            if is_clock {
                payload.copy_from_slice(ClockRegister::of_this_machine().as_bytes());
            }
            let length = worth_sending(payload);
            let reply = Reply::new(Status::Done, strand.number, read.tag.get(), length as u32, synced_count);
            header.copy_from_slice(reply.as_bytes());
            Some(reply.message_bytes())
        })?;
        strand.uncounted.update(|(reads, sent)| (reads + 1, sent + bytes as u64));
        Some(())
    }
}
