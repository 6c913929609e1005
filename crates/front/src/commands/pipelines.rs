//! Libraries that follow a redirect of a single command, but report one in a pipeline to their program.
//!
//! Their pipelines are forwarded, and they learn of moves from their other requests. A leaver has to send them away.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::now;
use tenure_resp::key_slot;

use crate::client::{Connection, Port, Quirk};
use crate::routing;
use crate::state::Front;
use tenure_orders::Work;

/// After a redirect, node-redis has the whole map within this long.
const MAP_FETCH: Duration = Duration::from_secs(1);

/// For a request that has just been read, and has no place for its reply yet.
#[inline(always)]
pub fn note(connection: &Connection, slot: u16, work: &Work) {
    let (has_more, burst) =
        (|| connection.has_untaken_input() || connection.is_readable(), &connection.burst);
    if connection.has(Quirk::PipelinesBySlot) {
        // Its single commands share a connection, and so come in bursts too. But a pipeline has one slot.
        let follows = burst.last_slot.replace(slot) == slot && connection.owes_replies();
        burst.is_pipelined.set(follows || has_more());
    } else if connection.has(Quirk::PipelinesByNode) {
        let is_pipelined = !matches!(work, Work::Transaction(_)) && !connection.is_alone();
        burst.is_pipelined.set(is_pipelined);
        burst.has_pipelined.update(|has| has || is_pipelined);
    }
}

/// Blocking redis-rs pings each node whenever it has fetched a map.
pub fn note_ping(front: &Front, connection: &Connection) {
    if connection.has(Quirk::PipelinesByNode) {
        connection.burst.mapped.replace(Some(front.placement.addresses()));
    }
}

/// An address in blocking redis-rs's map whose node has gone, if that request must be redirected for this. The library
/// would call it for ever, since only a redirect makes it fetch a map. One that has sent a pipeline is never told:
/// a lone request may be a pipeline's share, whose redirect fetches no map and ends the forwarding of the rest.
#[inline]
pub fn take_news(front: &Front, connection: &Connection, slot: u16, work: &Work) -> Option<String> {
    let (burst, here) = (&connection.burst, &front.config.advertise);
    let mapped = &mut *burst.mapped.borrow_mut();
    let (known, present) = (mapped.as_ref()?, front.placement.addresses());
    if Rc::ptr_eq(known, &present) || burst.has_pipelined.get() || work.is_keyless() || burst.keeps(slot) {
        return None;
    }
    let gone = known.difference(&present).find(|&address| address != here)?.clone();
    mapped.take_if(|_| front.placement.routes().is_complete).map(|_| gone)
}

/// Whether to forward that request. If not, it must be redirected.
pub fn keeps(front: &Front, connection: &Connection, slot: u16, work: &Work) -> bool {
    let (burst, is_leaving) = (&connection.burst, front.leaving.get());
    if !connection.has(Quirk::PipelinesBySlot) {
        // redis-rs spreads a pipeline over nodes, so a node's share can be one command.
        let may_be_share = burst.has_pipelined.get() && !matches!(work, Work::Transaction(_));
        return burst.is_pipelined.get() || may_be_share && !is_leaving;
    }
    match burst.redirected.get().filter(|(_, at)| at.elapsed() < MAP_FETCH) {
        // The map that it fetches omits a leaver, and it then fails what is being forwarded.
        _ if is_leaving => false,
        // One redirect is enough, but nothing may overtake that request.
        Some((redirected, _)) => redirected != slot,
        None if burst.is_pipelined.get() => true,
        None => {
            burst.redirected.set(Some((slot, now())));
            false
        }
    }
}

/// S120: a library that sends a whole pipeline again for one redirect must not find part of it done. Its pipelines have one
/// slot, which is also that of any channel in them, sharded or not. So a message is redirected if its slot has been, and
/// otherwise keeps the slot here, as a write does.
pub fn redirect_of_message(front: &Front, connection: &Connection, message: &Message) -> Option<Bytes> {
    if connection.port != Port::Cluster || !connection.has(Quirk::ResendsAroundRefusals) {
        return None;
    }
    let (slot, burst) = (key_slot(&message.channel), &connection.burst);
    let was_refused = connection.refusals.borrow().inherited_by(slot, connection.last_ticket()).is_some();
    match routing::redirect(front, slot, connection.address) {
        Some(address) if was_refused && !burst.keeps(slot) => Some(routing::moved(front, slot, &address)),
        _ => {
            burst.note_admitted(slot, true);
            None
        }
    }
}
