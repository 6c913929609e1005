//! Sending an operation down its partition's lane: to this worker's store, or to a channel.

use std::rc::Rc;

use tenure_host::hooks;
use tenure_pool::PartitionId;

use super::destination::remote_server;
use crate::channel::Pending;
use crate::channel::message::{Message, Order};
use crate::execution::run_here;
use crate::operation::{Channel, Operation, Origin};
use crate::replies::conclude;
use crate::work::{Answer, Work};
use crate::worker::Worker;
use crate::worker::lanes::Way;
use crate::worker::recent_writes::CONTENDED;

/// A question has room for this many reads from the start.
const FIRST_READERS: usize = 4;

/// Sends an operation on its way, or holds it. It is concluded exactly once, perhaps before this returns.
#[inline]
pub fn submit(worker: &Rc<Worker>, operation: Box<Operation>) {
    let partition = operation.partition;
    if must_go_back(worker, &operation) {
        return conclude(worker, operation, Answer::Returned);
    }
    let way = way_for(worker, partition);
    if matches!(way, Some(Way::Here)) && worker.recent_writes.forbids(&operation) {
        hooks::probe("compute: a forwarded write found its key written meanwhile");
        return conclude(worker, operation, Answer::Refused(CONTENDED));
    }
    let admitted = worker.lanes.with(partition, |lane| {
        let way = way.filter(|way| !lane.stalled && (lane.in_flight == 0 || lane.way.is(way)))?;
        assert!(!lane.closed, "S16: nothing is sent behind work that was not applied");
        lane.way = way.clone();
        lane.in_flight += 1;
        Some((way, lane.generation))
    });
    match admitted {
        Some((Way::Here, _)) => {
            if operation.writes() {
                worker.recent_writes.note(&operation);
            }
            run_here(worker, operation)
        }
        Some((Way::Through(channel), generation)) => send(worker, &channel, operation, generation),
        None => worker.lanes.stall(partition, Some(operation)),
    }
}

#[inline]
pub fn way_for(worker: &Rc<Worker>, partition: PartitionId) -> Option<Way> {
    if worker.has_unjudged_loss() {
        return None;
    }
    match worker.placement.is_served_here(partition) {
        true => Some(Way::Here),
        false if worker.has_unjudged_pause() => None,
        false => {
            worker.heat.has_passed_on.set(true);
            let try_receiver = worker.lanes.with(partition, |lane| lane.try_receiver);
            let node = remote_server(worker, partition, try_receiver)?;
            worker.channels.peer(node, &worker.placement).map(Way::Through)
        }
    }
}

/// Only the node that has the client passes work on. So
/// forwarding cannot loop, and two lanes cannot each wait for work that the other holds.
#[inline]
pub fn must_go_back(worker: &Worker, operation: &Operation) -> bool {
    let Origin::Remote(requester) = &operation.origin else { return false };
    !worker.placement.is_served_here(operation.partition)
        || requester.is_shut_out(operation.partition)
        || !worker.may_run(operation)
}

/// Has the other end run `operation`, and settles it when the answer comes.
pub(super) fn send(worker: &Worker, channel: &Channel, operation: Box<Operation>, generation: u32) {
    worker.counters.forwarded.add();
    let (mut pending, mut questions) = (channel.pending.borrow_mut(), channel.questions.borrow_mut());
    let id = pending.vacant_key();
    let Operation { slot, session, protocol, .. } = *operation;
    let permit = Some(channel.permit_to_send());
    let (work, waiting) = match &operation.work {
        Work::Call(get) if operation.may_share => {
            if let Some((_, Pending::Question(asked, readers))) =
                questions.unsent(session, get.key(0)).and_then(|id| pending.get_mut(id))
                && asked.is_for(session, protocol, get.key(0))
            {
                worker.counters.shared_reads.add();
                return readers.push(operation);
            }
            let (work, asked) = questions.ask(id, get, session, protocol);
            let mut readers = Vec::with_capacity(FIRST_READERS);
            readers.push(operation);
            (work, Pending::Question(asked, readers))
        }
        work => {
            questions.close_before(session, work);
            (work.clone(), Pending::One(operation))
        }
    };
    pending.insert((channel.orders_sent.replace(channel.orders_sent.get() + 1), waiting));
    channel.push(Message::Order(Order { id: id as u32, generation, slot, session, protocol, work, permit }));
}
