//! S28: taking a run of `GET`s as [brief reads](Get).
//!
//! What holds for the connection is looked at once for the run. A `GET` that might be redirected, refused, held or
//! shared ends the run, and `commands::keyed` decides what becomes of it.

use std::rc::Rc;

use tenure_commands::{Database, find_command};
use tenure_host::{Recycled, hooks, latest_reading};
use tenure_orders::{Get, Item, key_from};
use tenure_resp::{Reply, key_slot, split_get};

use crate::client::{Connection, Port, Quirk};
use crate::latency::Timing;
use crate::operation::{GET_BYTES, Reader};
use crate::routing::{self, FULL_BATCH};
use crate::state::Front;
use crate::state::lanes::Way;

/// For a connection that takes requests. Returns how many it took.
#[inline]
pub(super) fn take(front: &Front, connection: &Rc<Connection>, most: usize) -> usize {
    let is_next = connection.input.borrow().unparsed().and_then(split_get).is_some();
    if is_next && is_plain(connection) && !front.has_unjudged_loss() {
        take_run(front, connection, most)
    } else {
        0
    }
}

#[inline]
fn is_plain(connection: &Connection) -> bool {
    connection.session.borrow().is_plain()
        && connection.refusals.borrow().is_empty()
        && !connection.has(Quirk::PipelinesByNode)
        && !hooks::provoke("front: take a GET as any other request")
}

#[inline(never)]
fn take_run(front: &Front, connection: &Rc<Connection>, most: usize) -> usize {
    let mut batch = front.batch.borrow_mut();
    let most = most.min(connection.room_for_reads()).min(FULL_BATCH - batch.len());
    let (mut input, mut output) = (connection.input.borrow_mut(), connection.output.borrow_mut());
    let mut overtaking = connection.overtaking.borrow_mut();
    let timing = Timing::begin(find_command(b"get").expect("it is a command"));
    let (session, protocol) = (connection.session_id, connection.session.borrow().protocol);
    let (is_routed, was_alone, first) = (connection.port == Port::Cluster, output.is_empty(), batch.len());
    let all = input.unparsed().expect("a GET is next");
    let (mut rest, mut last_slot, mut count) = (all, 0, 0);
    for _ in 0..most {
        let Some((key, after)) = split_get(rest).filter(|(key, _)| Database::is_ordinary(key)) else { break };
        let slot = key_slot(key);
        let partition = front.layout.partition_of(slot);
        let way = if front.placement.is_served_here(partition) {
            (!is_routed || !may_be_redirected(front, slot)).then_some(Way::Here)
        } else {
            let is_alone = output.is_empty() && after.is_empty();
            let may_share = (is_alone || output.expected_bytes() > 0) && front.heat.is_hot(slot)
                || front.heat.is_dominant(slot)
                || has_relays(front, slot);
            if is_routed || may_share {
                None
            } else {
                front.heat.has_passed_on.set(true);
                routing::way_out(front, partition)
            }
        };
        let entered = way.as_ref().and_then(|way| front.lanes.with(partition, |lane| lane.enter(way)));
        let Some(generation) = entered else { break };
        let ticket = output.reserve(rest.len() - after.len(), true);
        overtaking.note_taken(ticket, slot, false, output.first_awaited());
        front.heat.count(slot, key, true);
        let get = Recycled::with(|| Get {
            key: key_from(&rest[rest.len() - after.len() - Reply::BULK_END.len() - key.len()..], key.len()),
            session,
            generation,
            slot,
            partition,
            protocol,
            reply: None,
            reader: Reader {
                connection: connection.clone(),
                ticket,
                serial: front.lanes.next_serial(),
                timing,
            },
        });
        match way {
            Some(Way::Through(channel)) => channel.send_get(get),
            _ => batch.push(Item::Get(get)),
        }
        (rest, last_slot, count) = (after, slot, count + 1);
    }
    let (own, bytes) = (batch.len() - first, all.len() - rest.len());
    if count == 0 {
        return 0;
    }
    let has_followers = input.bytes() > bytes || connection.is_readable();
    input.skip(bytes);
    drop((input, output, overtaking));
    connection.lateness.note_request(latest_reading(), was_alone, has_followers);
    connection.latest.set(timing);
    connection.burst.note_reads(batch[first..].iter().map(Item::slot), last_slot);
    front.counters.request_bytes.add_bytes(bytes);
    front.clients.flight.requests.take_tiny(count * GET_BYTES);
    front.entrance.note_taken(connection, count);
    front.heat.note_visit();
    if is_routed {
        front.counters.cluster_requests.add_bytes(count);
        connection.follows_map.set(true);
    }
    front.counters.forwarded.add_bytes(count - own);
    if own > 0 {
        routing::note_batch_grown(front, &mut batch, first);
    }
    count
}

#[inline]
fn may_be_redirected(front: &Front, slot: u16) -> bool {
    has_relays(front, slot) || front.backend.node_beyond_split(slot).is_some()
}

#[inline]
fn has_relays(front: &Front, slot: u16) -> bool {
    !front.placement.routes().relays(slot).is_empty()
}
