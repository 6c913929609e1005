//! S26: a gateway's read of a hot key goes by way of a relay, if its connection has nothing else under way.
//!
//! Such a read is ordered against nothing, so it takes no lane, and may simply be asked again of the owner. The relay
//! treats it as a read of its own clients (S16). All else goes straight to the owner, whose fences then hold.

use std::rc::Rc;

use tenure_host::hooks;
use tenure_orders::{Answer, Order, Work};

use super::destination::relay_for;
use super::submit::submit;
use crate::channel::can_share;
use crate::latency::Timing;
use crate::operation::{Awaited, Operation, Origin};
use crate::state::Front;

/// As [`submit`], for a read that may share a question.
pub fn submit_shared(front: &Front, mut read: Box<Operation>) {
    let relay = || {
        let (routes, slot) = (front.routes(), read.order.slot);
        let (relays, me) = (routes.relays(slot), std::net::Ipv6Addr::from_bits(read.order.session.into()));
        front.channels.peer(relays[relay_for(relays, slot, me.into())?], &front.placement)
    };
    let is_alone = read.order.session == front.channels.shared_session || hooks::sabotaged("S26");
    let Some(channel) = (front.config.is_gateway() && is_alone).then(relay).flatten() else {
        return submit(front, read);
    };
    read.order.session = Order::RELAYED;
    front.counters.forwarded.add();
    if channel.send(read) {
        front.counters.shared_reads.add();
    }
}

/// On a relay, answers a gateway's question.
pub async fn relay(front: &Front, order: &Order) -> Answer {
    let read = match &order.work {
        Work::Question(question) => &question.get,
        Work::Call(read) if can_share(read) => read,
        _ => return Answer::Returned,
    };
    let awaited = Rc::new(Awaited::default());
    let answered = awaited.answered.notified();
    let order =
        front.order(Work::Call(read.clone()), order.protocol, order.slot, front.channels.shared_session);
    let mut read =
        Operation::new(order, Origin::Task(awaited.clone()), front.lanes.next_serial(), Timing::of_step());
    read.may_share = true;
    submit(front, read);
    answered.await;
    awaited.answer.take().expect("it has been answered")
}
