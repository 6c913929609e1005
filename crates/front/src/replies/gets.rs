//! S28: giving brief reads their replies.

use std::cell::OnceCell;
use std::rc::Rc;

use bytes::Bytes;
use smallvec::SmallVec;
use tenure_host::{hooks, prefetch};
use tenure_orders::Answer;

use super::{charge, conclude, note_latency};
use crate::client::{Connection, Encoded};
use crate::operation::{BriefRead, GET_BYTES, Operation, Origin, Reader};
use crate::state::Front;

/// Empties a batch of the backend's answers. Each connection is charged once for all of its own.
pub fn settle_gets(front: &Front, batch: &mut Vec<BriefRead>) {
    let (mut answered, mut count) = (SmallVec::<[Rc<Connection>; 64]>::new(), 0);
    let mut gets = batch.drain(..);
    while let Some(mut get) = gets.next() {
        prefetch_ahead(gets.as_slice());
        let reply = get.reply.take().expect("one that has no reply is spelt out");
        let Reader { ref connection, ticket, timing, .. } = get.reader;
        front.lanes.note_back(get.partition);
        if !connection.overtaking.borrow_mut().note_run_unless_void(ticket) {
            conclude(front, spell_out(front, get), Answer::Reply(Bytes::copy_from_slice(&reply)));
            continue;
        }
        count += 1;
        front.entrance.note_answer(connection, timing, false);
        let order = OnceCell::new();
        note_latency(front, connection, timing, false, || {
            order.get_or_init(|| get.spell_out()).work.request()
        });
        if connection.is_closed() {
            continue;
        }
        front.counters.reply_bytes.add_bytes(reply.len());
        let mut output = connection.output.borrow_mut();
        let is_first = !std::mem::replace(&mut output.awaits_charge, true);
        if output.fill(ticket, Encoded::Rolled(reply)) {
            front.clients.want_write(connection);
        }
        drop(output);
        if is_first {
            answered.push(connection.clone());
        }
    }
    front.clients.flight.requests.give_back_tiny(count * GET_BYTES);
    for connection in answered {
        connection.output.borrow_mut().awaits_charge = false;
        if !connection.is_closed() {
            charge(front, &connection, connection.buffered_bytes());
        }
    }
}

/// Takes the next reads a step towards their places. They come by partition, so those are in no order.
#[inline]
fn prefetch_ahead(later: &[BriefRead]) {
    later.get(7).inspect(|&get| prefetch(&**get));
    if let Some(Reader { connection, ticket, .. }) = later.get(3).map(|get| &get.reader) {
        connection.output.borrow().prefetch_place(*ticket);
        connection.overtaking.borrow().prefetch(*ticket);
    }
}

/// The operation that the read would have been.
pub fn spell_out(front: &Front, get: BriefRead) -> Box<Operation> {
    let (order, Reader { connection, ticket, serial, timing }) = (get.spell_out(), get.into_inner().reader);
    let serial = if hooks::sabotaged("S28") { front.lanes.next_serial() } else { serial };
    let mut operation = Operation::new(order, Origin::Client(connection, ticket), serial, timing);
    let requests = &front.clients.flight.requests;
    operation.charge = Some(requests.take(GET_BYTES));
    requests.give_back_tiny(GET_BYTES);
    operation
}
