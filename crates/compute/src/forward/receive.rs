//! What comes in on a channel, and what becomes of its unanswered work when it closes.

use std::rc::Rc;

use tenure_commands::Access;
use tenure_host::hooks;

use super::cut_off;
use crate::channel::message::{Message, Order};
use crate::channel::{Pending, Requester};
use crate::operation::{Channel, Origin};
use crate::replies::settle;
use crate::routing;
use crate::work::Answer;
use crate::worker::Worker;

pub fn receive(worker: &Rc<Worker>, channel: &Rc<Channel>, message: Message) {
    match message {
        Message::Order(Order { id, generation, slot, session, protocol, work }) => {
            let origin = Origin::Remote(Requester::new(channel, id, generation));
            routing::submit(worker, worker.operation(origin, work, protocol, slot, session));
        }
        Message::Replaced { plan_version } => cut_off::note_replacement(worker, plan_version),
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
    for (_, pending) in channel.close() {
        let operations = match pending {
            Pending::One(operation) => vec![operation],
            Pending::Question(_, readers) => readers,
        };
        for mut operation in operations {
            // Else each try at a node beyond a split would add seconds to the time for which work is held.
            operation.held_since = operation.held_since.or(channel.quiet_since.get());
            // S16: a write that may have arrived is neither sent again nor refused. Its connection is
            // closed here, before any of that connection's reads is sent again.
            let is_harmless = !reached || operation.work.access() == Access::Read;
            let resend = is_harmless || hooks::sabotaged("S16.resend");
            settle(worker, operation, if resend { Answer::Returned } else { Answer::Unknown });
        }
    }
}
