//! Sending an operation down its partition's lane: to the backend, or to a channel.

use std::rc::Rc;

use tenure_host::latest_reading;
use tenure_orders::news::Listening;
use tenure_orders::{Item, PartitionId, Work};

use super::destination::remote_server;
use crate::operation::{Batch, Operation};
use crate::state::Front;
use crate::state::lanes::Way;

/// The backend gets a batch of this many at once, so that the time it takes counts towards the turn's slice.
pub const FULL_BATCH: usize = 32;

/// Sends an operation on its way, or holds it. It is concluded exactly once.
#[inline]
pub fn submit(front: &Front, mut operation: Box<Operation>) {
    let partition = operation.order.partition;
    let way = way_for(front, partition);
    note_if_passed_on(front, &operation);
    let admitted = front.lanes.with(partition, |lane| {
        operation.order.generation = lane.enter(way.as_ref()?)?;
        way
    });
    match admitted {
        Some(Way::Here) => add_to_batch(front, operation),
        Some(Way::Through(channel)) => {
            front.counters.forwarded.add();
            if channel.send(operation) {
                front.counters.shared_reads.add();
            }
        }
        None => front.lanes.stall(partition, Some(operation)),
    }
}

/// A bequest shows nothing of who reaches this node.
#[inline]
pub fn note_if_passed_on(front: &Front, Operation { order, .. }: &Operation) {
    let is_bequest = || matches!(&order.work, Work::Listening(it) if matches!(**it, Listening::Bequest(_)));
    if !front.placement.is_served_here(order.partition) && !is_bequest() {
        front.heat.has_passed_on.set(true);
    }
}

#[inline]
pub fn way_for(front: &Front, partition: PartitionId) -> Option<Way> {
    if front.has_unjudged_loss() {
        None
    } else if front.placement.is_served_here(partition) {
        Some(Way::Here)
    } else {
        way_out(front, partition)
    }
}

/// For a partition that is not served here.
#[inline]
pub fn way_out(front: &Front, partition: PartitionId) -> Option<Way> {
    // A channel looks again before it sends.
    if front.had_unjudged_pause(latest_reading()) {
        return None;
    }
    let edition = front.placement.edition.get();
    front.lanes.with(partition, |lane| {
        if lane.edition == edition && matches!(&lane.way, Way::Through(channel) if channel.is_open()) {
            return Some(lane.way.clone());
        }
        let node = remote_server(front, partition, lane.try_receiver)?;
        let way = Way::Through(front.channels.peer(node, &front.placement)?);
        if lane.way.is(&way) {
            lane.edition = edition;
        }
        Some(way)
    })
}

#[inline]
fn add_to_batch(front: &Front, operation: Box<Operation>) {
    let is_light = matches!(&operation.order.work, Work::Call(call) if call.key_count() == 1);
    let batch = &mut front.batch.borrow_mut();
    let before = batch.len();
    batch.push(Item::Order(operation));
    if is_light { note_batch_grown(front, batch, before) } else { front.backend.run(batch) }
}

#[inline]
pub fn note_batch_grown(front: &Front, batch: &mut Batch, length_before: usize) {
    if batch.len() == FULL_BATCH {
        front.backend.run(batch);
    } else if length_before == 0 {
        front.batch_begun.notify();
    }
}

/// Hands over what is left of a batch when the task that began it has paused.
pub async fn run_batches(front: Rc<Front>) {
    loop {
        front.batch_begun.until(|| !front.batch.borrow().is_empty()).await;
        front.backend.run(&mut front.batch.borrow_mut());
    }
}
