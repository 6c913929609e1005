//! A channel to another node, over a connection to its client port. After the [`handshake`], both ends send
//! [`wire`] messages.

use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures_util::future::{Either, select};
use tenure_commands::Access;
use tenure_control::NodeId;
use tenure_host::{Stream, hooks, next_turn, now, sleep, timeout};
use tenure_resp::Request;
use tenure_store::Length;

use super::failure::Failure;
use super::flow::{self, ANSWERS_PATIENCE};
use super::handshake::Callee;
use super::receive::{close, receive};
use super::{cut_off, handshake, wire};
use crate::channel::Pending;
use crate::channel::fence::Witness;
use crate::channel::message::{Message, Order};
use crate::channel::window::{WINDOW_BYTES, long_bytes};
use crate::flight::{Charge, Flight, OPERATION_BYTES};
use crate::operation::{Channel, Origin};
use crate::routing::{self, BEFORE_ANY_TIME_OUT, HALF_CLOSE};
use crate::worker::Worker;

/// A node that owes answers is given up after this much silence...
pub const SILENCE_PATIENCE: Duration = Duration::from_secs(4);
/// ...or after this long without an answer, once the plan says that it is dead.
const SILENCE_CHECK: Duration = Duration::from_millis(50);
const REDIAL_AFTER_BREAK: Duration = Duration::from_millis(20);
const REDIAL_AFTER_WRONG_NODE: Duration = Duration::from_millis(500);
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 64 << 10;
const WRITTEN_BYTES_PER_TURN: usize = 2 << 20;
/// No more orders are read while this much waits to be sent, in replies that nothing else limits.
pub const BACKLOG_BYTES: usize = 4 << 20;

/// Carries `channel` until that fails, and returns when the node may be dialled again.
pub async fn dial(worker: &Rc<Worker>, channel: &Rc<Channel>, node: NodeId, address: &str) {
    let mut reached = false;
    let failure = {
        let converse = async {
            let stream = Stream::connect(address)?;
            let callee = Callee::new(&worker.pool, node);
            let introduction = handshake::introduce(&stream, worker.node.config.peer_secrets(), callee);
            timeout(handshake::PATIENCE, introduction).await.ok_or(Failure::Silent)??;
            reached = true;
            let announce = async { cut_off::announce(worker, channel, node).await };
            let pace = async {
                let (take, pulse) = (pin!(flow::take_answers(worker, channel)), pin!(flow::pulse(channel)));
                match select(take, pulse).await.factor_first().0 {}
            };
            let beside = async { select(pin!(announce), pin!(pace)).await.factor_first().0 };
            select(pin!(carry(worker, channel, &stream)), pin!(beside)).await.factor_first().0
        };
        let (converse, silence) = (pin!(converse), pin!(notice_silence(worker, channel, node)));
        let Err(failure) = select(converse, silence).await.factor_first().0;
        failure
    };
    hooks::probe("compute: a channel to another node failed");
    close(worker, channel, reached);
    let pause = match failure {
        Failure::Broken(_) if reached => {
            worker.control.note_break(node);
            Duration::ZERO
        }
        // A node that fails the TLS handshake is alive, and misconfigured.
        Failure::Broken(error) if error.kind() != io::ErrorKind::InvalidData => {
            worker.control.suspect(node);
            REDIAL_AFTER_BREAK
        }
        // Usually its restarted successor.
        Failure::WrongNode => {
            tracing::info!(peer = address, "cannot forward to a node: {failure}");
            worker.control.suspect(node);
            REDIAL_AFTER_WRONG_NODE
        }
        Failure::Silent | Failure::Replaced => REDIAL_AFTER_BREAK,
        _ => {
            tracing::warn!(peer = address, "cannot forward to a node: {failure}");
            REDIAL_AFTER_REFUSAL
        }
    };
    sleep(pause).await;
}

/// Serves a node that has sent `hello` on what was until then a client's connection.
pub async fn admit(worker: Rc<Worker>, stream: Stream, hello: Request) {
    if handshake::authenticate(&worker, &stream, &hello).await {
        serve(&worker, &stream).await;
    }
}

/// For a caller that has passed [`handshake::authenticate`].
pub async fn serve(worker: &Rc<Worker>, stream: &Stream) {
    let channel = Rc::new(Channel::to_peer());
    let stop = async { Err(flow::notice_stop(worker, &channel).await) };
    let Err(failure) = select(pin!(carry(worker, &channel, stream)), pin!(stop)).await.factor_first().0;
    tracing::debug!("a node that forwarded to this one is gone: {failure}");
    close(worker, &channel, true);
}

type Never = std::convert::Infallible;

async fn carry(worker: &Rc<Worker>, channel: &Rc<Channel>, stream: &Stream) -> Result<Never, Failure> {
    select(pin!(send(worker, channel, stream)), pin!(read(worker, channel, stream))).await.factor_first().0
}

async fn send(worker: &Worker, channel: &Channel, stream: &Stream) -> Result<Never, Failure> {
    let (mut batch, mut output) = (Vec::new(), BytesMut::new());
    loop {
        channel.next_batch(&mut batch).await;
        let restarts = channel.restarts.get();
        // Orders that were queued before a pause.
        if channel.is_waiting() && worker.has_unjudged_pause() && worker.turns_out_replaced().await {
            return Err(Failure::Replaced);
        }
        if channel.caller.borrow().is_some() {
            _ = wire::encode(&Message::Working(now()), &mut output);
        }
        for mut message in batch.drain(..) {
            if let Message::Order(order) = &mut message {
                if channel.restarts.get() != restarts {
                    continue;
                }
                vouch_for(worker, channel, order);
            }
            let rest = wire::encode(&message, &mut output);
            if output.len() >= READ_BYTES || !rest.is_empty() {
                write(channel, stream, &mut output).await?;
                write_in_pieces(channel, stream, rest).await?;
            }
            channel.note_written(message);
        }
        write(channel, stream, &mut output).await?;
    }
}

/// Says what is known of a write's client as the order leaves, which may be seconds after it was queued.
#[inline]
fn vouch_for(worker: &Worker, channel: &Channel, order: &mut Order) {
    let mut pending = channel.pending.borrow_mut();
    let Some((_, Pending::One(write))) =
        pending.get_mut(order.id as usize).filter(|_| order.work.access() != Access::Read)
    else {
        return;
    };
    if routing::is_given_up(worker, write) {
        // So it is asked for again, and refused in its order.
        order.permit = None;
    } else if let Some(permit) = order.permit.as_mut().filter(|_| !write.is_contended) {
        let age = write.timing.began().elapsed();
        // One that has closed its half could give up unseen.
        let has_hung_up =
            || matches!(&write.origin, Origin::Client(connection, _) if connection.has_hung_up());
        let seen_at =
            write.seen_at.filter(|_| age >= HALF_CLOSE && has_hung_up()).unwrap_or(channel.clock.get());
        write.seen_at = Some(seen_at);
        permit.witness =
            Some(Witness { seen_at, young_until: seen_at + BEFORE_ANY_TIME_OUT.saturating_sub(age) });
    }
}

async fn write(channel: &Channel, stream: &Stream, output: &mut BytesMut) -> Result<(), Failure> {
    write_in_pieces(channel, stream, output).await?;
    output.clear();
    if output.capacity() > 4 * READ_BYTES {
        *output = BytesMut::new();
    }
    Ok(())
}

/// A socket whose reader keeps up takes any amount at once.
async fn write_in_pieces(channel: &Channel, stream: &Stream, bytes: &[u8]) -> Result<(), Failure> {
    for (number, piece) in bytes.chunks(WRITTEN_BYTES_PER_TURN).enumerate() {
        if number > 0 {
            next_turn().await;
        }
        if channel.is_waiting() {
            // The other end may have no room for orders. It is given up if it falls silent.
            stream.write_all(piece).await?;
        } else {
            timeout(SILENCE_PATIENCE, stream.write_all(piece)).await.ok_or(Failure::NotReading)??;
        }
    }
    Ok(())
}

async fn read(worker: &Rc<Worker>, channel: &Rc<Channel>, stream: &Stream) -> Result<Never, Failure> {
    let (mut input, mut since_yield, time_slice) = (BytesMut::new(), 0, &worker.channels.receiving);
    let (mut room, mut unwanted_bytes) = (None, 0);
    loop {
        if input.capacity() - input.len() < wire::ROOM_TO_READ_BYTES {
            input.reserve(READ_BYTES);
        }
        since_yield += stream.read(&mut input).await?;
        channel.silence.note_bytes();
        loop {
            let skipped = input.len().min(unwanted_bytes);
            input.advance(skipped);
            unwanted_bytes -= skipped;
            let Some(head) = wire::peek(&input) else { break };
            if head.is_order && channel.silence.drops_orders.get() {
                unwanted_bytes = head.whole_bytes();
                continue;
            }
            if room.is_none() {
                room = Some(make_room(worker, channel, head).await);
            }
            let Some(message) = wire::decode(&mut input)? else { break };
            if time_slice.seems_over() {
                time_slice.next().await;
            }
            receive(worker, channel, message, head.bytes);
            room = None;
            if long_bytes(head.reply_bytes()) > 0 {
                channel.untaken_bytes.update(|bytes| bytes + head.reply_bytes());
                channel.activity.notify();
            }
            channel.activity.until(|| channel.outgoing_bytes() < BACKLOG_BYTES).await;
        }
        if since_yield >= READ_BYTES {
            since_yield = 0;
            next_turn().await;
        }
    }
}

/// Before a message is read on. See [`crate::flight`].
async fn make_room(worker: &Worker, channel: &Channel, head: wire::Head) -> Option<Charge> {
    let Flight { orders, answers, replies, .. } = &*worker.clients.flight;
    if head.is_order {
        let bytes = head.bytes + OPERATION_BYTES;
        return Some(match orders.try_reserve(bytes) {
            Some(room) => room,
            None => {
                // The orders that have the room may be waiting for this channel's answers to leave.
                channel.move_window(|window| window.is_lifted = true);
                let (room, reassure) = (pin!(orders.reserve(bytes)), pin!(flow::keep_reassuring(channel)));
                let Either::Left((room, _)) = select(room, reassure).await;
                channel.move_window(|window| window.is_lifted = false);
                room
            }
        });
    }
    let length = Length::of(head.reply_bytes())?;
    let was_asked_for = length == Length::Long && channel.untaken_bytes.get() < WINDOW_BYTES;
    let is_welcome = || was_asked_for || !replies.congestion().holds_back(length);
    if is_welcome()
        && let Some(room) = answers.try_reserve(head.bytes)
    {
        return Some(room);
    }
    let wait = async {
        replies.congestion_changed.until(is_welcome).await;
        answers.reserve(head.bytes).await
    };
    channel.is_held_up.set(true);
    let room = timeout(ANSWERS_PATIENCE, wait).await;
    channel.is_held_up.set(false);
    room
}

async fn notice_silence(worker: &Worker, channel: &Channel, node: NodeId) -> Result<Never, Failure> {
    let mut silence = Duration::ZERO;
    loop {
        channel.activity.until(|| channel.is_waiting()).await;
        let (began, before) = (now(), channel.answers_received());
        channel.quiet_since.update(|since| since.or(Some(began)));
        sleep(SILENCE_CHECK).await;
        let has_not_answered = channel.answers_received() == before && !channel.holds_up_answers();
        channel.quiet_since.update(|since| since.filter(|_| has_not_answered));
        // Counted in checks, so that this worker's own pause is not held against the other node.
        let is_silent = has_not_answered && !channel.silence.has_heard_since(began);
        silence = if is_silent { silence + SILENCE_CHECK } else { Duration::ZERO };
        let is_alive = worker.placement.view().node(node).is_some_and(|node| node.alive);
        if channel.given_up.get() || silence >= SILENCE_PATIENCE || has_not_answered && !is_alive {
            return Err(Failure::Silent);
        }
    }
}
