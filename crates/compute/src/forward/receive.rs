//! What comes in on a channel, and what becomes of its unanswered work when it closes.

use std::rc::Rc;

use tenure_host::{hooks, spawn};

use super::{cut_off, flow};
use crate::channel::message::{Message, Order};
use crate::channel::{Pending, Requester};
use crate::flight::OPERATION_BYTES;
use crate::operation::{Channel, Origin};
use crate::replies::settle;
use crate::routing;
use crate::work::Answer;
use crate::worker::Worker;

pub fn receive(worker: &Rc<Worker>, channel: &Rc<Channel>, message: Message, wire_bytes: usize) {
    match message {
        Message::Order(Order { id, generation, slot, session, protocol, work, permit }) => {
            let origin = Origin::Remote(Requester::new(channel, id, generation));
            let mut operation = worker.operation(origin, work, protocol, slot, session);
            operation.permit = permit.filter(|_| operation.writes()).map(|permit| channel.endorse(permit));
            if let Some(permit) = operation.permit.as_ref()
                && (channel.silence.finds_write_late()
                    || worker.node.fences.has_arrived_since(permit, operation.partition))
            {
                channel.silence.drops_orders.set(true);
                channel.tell_arrivals(worker.node.fences.arrivals());
                return channel.push(Message::Again { id });
            }
            let overhead = OPERATION_BYTES + operation.work.bookkeeping_bytes();
            operation.charge = Some(worker.clients.flight.orders.take(wire_bytes + overhead));
            routing::submit(worker, operation);
        }
        Message::Opening { worker: caller, number } => {
            channel.caller.replace(Some(worker.node.fences.open(caller, number)));
            channel.tell_arrivals(worker.node.fences.arrivals());
        }
        Message::Arrivals(count) => channel.arrivals.set(count),
        Message::Taken(bytes) => {
            flow::reassure(channel);
            channel.move_window(|window| window.note_taken(bytes as usize));
        }
        Message::Again { id } => spawn(routing::send_again(worker.clone(), channel.clone(), id)),
        Message::Restart => channel.silence.drops_orders.set(false),
        Message::Working(clock) => channel.clock.update(|known| known.max(clock)),
        Message::Replaced { plan_version } => {
            spawn(cut_off::turn_clients_away_if_cut_off(worker.clone(), plan_version))
        }
        Message::Answer { id, answer } => match channel.take_answered(id) {
            Some(Pending::One(operation)) => settle(worker, operation, answer),
            Some(Pending::Question(asked, readers)) => {
                let answer = channel.questions.borrow_mut().interpret(&asked, answer);
                readers.into_iter().for_each(|read| settle(worker, read, answer.clone()));
            }
            None => {}
        },
    }
}

/// Gives up on the other end. `reached` is whether it can have received anything.
pub fn close(worker: &Worker, channel: &Channel, reached: bool) {
    for mut operation in channel.close() {
        // Else each try at a node beyond a split would add seconds to the time for which work is held.
        operation.held_since = operation.held_since.or(channel.quiet_since.get());
        // S16: a write that may have arrived is neither sent again nor refused.
        let resend = !reached || hooks::sabotaged("S16.resend");
        settle(worker, operation, if resend { Answer::Returned } else { Answer::Unknown });
    }
}
