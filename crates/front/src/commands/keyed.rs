//! The way in for everything that belongs to a slot.

use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::{Access, Call};
use tenure_host::{hooks, random_below};

use super::common::{Replied, cross_slot};
use super::pipelines;
use crate::channel::can_share;
use crate::client::{BEHIND_A_REFUSAL, Connection, EVERY_SLOT, Port, Quirk, Ticket};
use crate::fate::Fate;
use crate::heat::Use;
use crate::operation::{Operation, Origin};
use crate::replies::refuse;
use crate::routing::moved;
use crate::state::Front;
use crate::{replies, routing};
use tenure_orders::OPERATION_BYTES;
use tenure_orders::{Answer, Work};

#[inline(always)]
pub fn run(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    match call.slot() {
        Ok(slot) => take_on(front, connection, slot, call.request().frame().len(), Work::Call(call)),
        Err(_) => replies::answer_now(front, connection, cross_slot(front, connection)),
    }
}

/// Redirects the client, or takes the work on. Work that is taken on follows its partition wherever that goes.
pub fn admit(front: &Rc<Front>, connection: &Rc<Connection>, slot: u16, request_bytes: usize, work: Work) {
    take_on(front, connection, slot, request_bytes, work);
}

/// In place of [`admit`], for work that `error` has stopped before it could be taken on.
#[cold]
pub fn turn_down(front: &Front, connection: &Rc<Connection>, slot: u16, work: &Work, error: Bytes) {
    let ticket = connection.reserve(0, false);
    let reply = match refusal(front, connection, slot, ticket, work) {
        None if !is_refusal(&error) => error,
        other => refuse(front, connection, slot, ticket, work, other.unwrap_or(error)),
    };
    replies::answer(front, connection, ticket, reply);
}

#[inline(always)]
fn take_on(front: &Rc<Front>, connection: &Rc<Connection>, slot: u16, request_bytes: usize, work: Work) {
    let may_share = matches!(&work, Work::Call(call) if is_worth_sharing(front, slot, call))
        && connection.refusals.borrow().open_writes == 0;
    // A question orders its reads only against the session that it is asked in. So one is shared between
    // connections only if each has nothing else under way, and starts nothing until the answer.
    let session = if may_share && connection.is_alone() {
        connection.raise_barrier();
        front.channels.shared_session
    } else {
        connection.session_id
    };
    pipelines::note(connection, slot, &work);
    let access = work.access();
    let used = match access {
        Access::Read => Use::Read,
        _ if connection.is_alone() => Use::LoneWrite,
        _ => Use::BatchedWrite,
    };
    let request_bytes = request_bytes + work.bookkeeping_bytes();
    let ticket = connection.reserve(request_bytes, access != Access::Overwrite);
    if let Some(refusal) = refusal(front, connection, slot, ticket, &work) {
        let reply = refuse(front, connection, slot, ticket, &work, refusal);
        return replies::answer(front, connection, ticket, reply);
    }
    if matches!(work, Work::Call(_) | Work::Transaction(_) | Work::Eval(_)) && !work.is_keyless() {
        let first_awaited = connection.output.borrow().first_awaited();
        connection.overtaking.borrow_mut().note_taken(ticket, slot, access != Access::Read, first_awaited);
        connection.burst.note_admitted(slot, access != Access::Read);
        front.heat.count_as(slot, work.key(0), used);
    }
    let protocol = connection.session.borrow().protocol;
    let (order, origin) =
        (front.order(work, protocol, slot, session), Origin::Client(connection.clone(), ticket));
    let mut operation = Operation::new(order, origin, front.lanes.next_serial(), connection.latest.get());
    operation.charge = Some(front.clients.flight.requests.take(request_bytes + OPERATION_BYTES));
    operation.may_share = may_share;
    front.entrance.note_taken(connection, 1);
    if access != Access::Read && connection.may_have_gone() && routing::is_given_up(front, &operation) {
        // If it came back from an owner, its whole lane would wait.
        return replies::conclude(front, operation, Answer::Refused(routing::STALE));
    }
    if may_share { routing::submit_shared(front, operation) } else { routing::submit(front, operation) }
}

/// Why the request that has just been read cannot be taken on, if it cannot.
#[inline(always)]
pub fn refusal(
    front: &Front,
    connection: &Connection,
    slot: u16,
    ticket: Ticket,
    work: &Work,
) -> Option<Bytes> {
    let redirection = redirection(front, connection, slot, work);
    let is_write = work.access() != Access::Read;
    if work.may_have_effect() {
        connection.burst.note_write(ticket);
    }
    let is_stale = is_write && connection.has_given_up() && !hooks::sabotaged("S20");
    if connection.refusals.borrow().is_empty() && !is_stale || work.is_keyless() {
        return redirection;
    }
    refusal_in_order(front, connection, (slot, ticket), redirection, is_write, is_stale)
}

/// For a connection that has been refused something before, or has given up.
#[cold]
fn refusal_in_order(
    front: &Front,
    connection: &Connection,
    (slot, ticket): (u16, Ticket),
    redirection: Option<Bytes>,
    is_write: bool,
    is_stale: bool,
) -> Option<Bytes> {
    let refusals = connection.refusals.borrow();
    match refusals.inherited_by(slot, ticket) {
        // Clients follow `MOVED` at once, and so would overtake a request that waits to be tried again.
        Some(earlier) if !refusals.is_past(slot) && Fate::of(&earlier) != Fate::Redirected => Some(earlier),
        _ if redirection.is_some() => redirection,
        // It sends again what is unanswered.
        Some(_) if refusals.has_only_redirected(slot) && connection.has(Quirk::AsksWhereRedirected) => {
            connection.cut_short();
            Some(Bytes::new())
        }
        Some(_) if refusals.has_only_redirected(slot) => {
            connection.retire_gently();
            detour(front, slot).or(Some(BEHIND_A_REFUSAL))
        }
        Some(earlier) => {
            if refusals.is_past(slot) {
                connection.consider_retiring(slot);
            }
            Some(earlier)
        }
        None if is_stale => Some(routing::STALE),
        None => refusals.bars_every_slot(is_write).then(|| {
            connection.retire();
            BEHIND_A_REFUSAL
        }),
    }
}

/// Sends a client for a slot of this node's by way of another, if there is one, which sends it back. Some cluster clients
/// take `TRYAGAIN` for an error. But none may be redirected to this node: some would take it for a replica, and leave it
/// out of their scans.
#[cold]
fn detour(front: &Front, slot: u16) -> Option<Bytes> {
    // All of a pipeline must take the same way.
    let (routes, own) = (front.placement.routes(), front.layout.partition_of(slot));
    let routes = (own..front.layout.partitions).chain(0..own).filter_map(|partition| routes.route(partition));
    let mut owners = routes.filter(|route| !route.failed).map(|route| &route.owner.address);
    owners.find(|&address| *address != front.config.advertise).map(|other| moved(front, slot, other))
}

/// Runs a deferred command that reads or changes all the slots that it `covers`. It neither overtakes a refused
/// request, nor is overtaken if it is refused itself. It does pass a redirected one: cluster clients send it to each node
/// apart from what they route, so its order with a request that goes elsewhere is not in this node's hands.
pub async fn in_order(
    front: &Front,
    connection: &Connection,
    is_write: bool,
    covers: impl Fn(u16) -> bool,
    command: impl Future<Output = Replied>,
) -> Replied {
    let has_open_write = connection.refusals.borrow().open_writes > 0;
    in_order_unless(has_open_write, front, connection, is_write, covers, command).await
}

/// The same for a command that names its keys. Their owners order it behind an open write, as they do no listing.
pub async fn in_order_of_keys(
    front: &Front,
    connection: &Connection,
    is_write: bool,
    covers: impl Fn(u16) -> bool,
    command: impl Future<Output = Replied>,
) -> Replied {
    in_order_unless(false, front, connection, is_write, covers, command).await
}

async fn in_order_unless(
    is_barred: bool,
    front: &Front,
    connection: &Connection,
    is_write: bool,
    covers: impl Fn(u16) -> bool,
    command: impl Future<Output = Replied>,
) -> Replied {
    let ticket = connection.last_ticket();
    if is_write {
        connection.burst.note_write(ticket);
    }
    // It drops a node whose connection has closed, and fails what is unanswered if that was its last.
    let forgets_node = connection.port == Port::Cluster && connection.has(Quirk::ForgetsNodes);
    let is_barred = {
        let refusals = connection.refusals.borrow();
        let is_exempt = refusals.are_all_redirects() || forgets_node;
        is_barred || !is_exempt && refusals.bars_sweep(is_write, covers)
    };
    let outcome = if is_write && connection.has_given_up() {
        Err(routing::STALE)
    } else if is_barred {
        if !forgets_node {
            connection.retire();
        }
        Err(BEHIND_A_REFUSAL)
    } else {
        command.await
    };
    outcome.map_err(|error| match is_refusal(&error) {
        true => replies::bar(front, connection, Some(EVERY_SLOT), ticket, is_write, error),
        false => error,
    })
}

/// Whether clients answer this error by sending the request again.
pub fn is_refusal(error: &[u8]) -> bool {
    Fate::of(error).is_sent_again()
}

/// The refusal, usually `MOVED`, if this client should take the slot's requests elsewhere.
#[inline(always)]
fn redirection(front: &Front, connection: &Connection, slot: u16, work: &Work) -> Option<Bytes> {
    front.heat.note_visit();
    if connection.port != Port::Cluster {
        return None;
    }
    front.counters.cluster_requests.add();
    connection.follows_map.set(true);
    let elsewhere = routing::redirect(front, slot, connection.address);
    if let Some(gone) = pipelines::take_news(front, connection, slot, work) {
        let onwards = elsewhere.map(|address| moved(front, slot, &address)).or_else(|| detour(front, slot));
        return Some(onwards.unwrap_or_else(|| moved(front, slot, &gone)));
    }
    match elsewhere {
        Some(address) => {
            front.backend.doubt(front.layout.partition_of(slot));
            let stays = work.is_keyless()
                || connection.session.borrow().has_selected()
                || is_watching(connection, work)
                || front.sweepers.includes(connection)
                || slot == 0 && connection.has(Quirk::ScansFromFirstSlot)
                || front.owes_announcement(connection)
                || connection.burst.keeps(slot)
                || pipelines::keeps(front, connection, slot, work);
            (!stays).then(|| moved(front, slot, &address))
        }
        None => {
            let beyond = front.backend.node_beyond_split(slot);
            beyond.filter(|it| *it != front.config.advertise).map(|it| across_split(front, slot, &it))
        }
    }
}

/// A dead rack looks the same as a split, so some requests are told the cause instead.
#[cold]
fn across_split(front: &Front, slot: u16, address: &str) -> Bytes {
    const EXPLAINED_ONE_IN: u64 = 3;
    let failure = front.backend.seat_failure(front.layout.partition_of(slot));
    match failure.filter(|_| random_below(EXPLAINED_ONE_IN) == 0) {
        Some(cause) => front.encode_error(format_args!("TRYAGAIN nothing was changed: {cause}")),
        None => {
            hooks::probe("front: a client was sent across a split");
            moved(front, slot, address)
        }
    }
}

#[inline]
fn is_worth_sharing(front: &Front, slot: u16, call: &Call) -> bool {
    !front.placement.is_served_here(front.layout.partition_of(slot))
        && can_share(call)
        && (front.heat.is_hot(slot)
            || !front.placement.routes().relays(slot).is_empty()
            || hooks::provoke("front: share a read of a cool key"))
}

/// Whether `work` is a watched transaction, or comes between a `WATCH` and its end. A redirect for any slot would
/// make the client fetch the whole map.
fn is_watching(connection: &Connection, work: &Work) -> bool {
    work.is_watched_transaction() || connection.session.borrow().watched_slot().is_some()
}
