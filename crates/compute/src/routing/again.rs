//! Sending again the orders that another node has dropped unseen. [`crate::channel::silence`] is its side.
//!
//! S16: it dropped all from one order on, so sending those again in order is only a delay. Their lanes stay open, and
//! wait for no earlier answer.

use std::rc::Rc;

use tenure_host::{hooks, now};

use super::destination::outlook;
use super::stalls::{HALF_CLOSE, reason_to_give_up};
use super::submit::{send, way_for};
use crate::channel::message::Message;
use crate::operation::{Channel, Origin};
use crate::replies::{conclude, settle};
use crate::work::Answer;
use crate::worker::Worker;
use crate::worker::lanes::Way;

pub async fn send_again(worker: Rc<Worker>, channel: Rc<Channel>, first_id: u32) {
    hooks::probe("compute: another node asked for orders again");
    // The silence may have been a pause of this machine, which its own clocks did not count.
    let is_time_known = worker.store.clock().confirmed_time(HALF_CLOSE).await.is_ok();
    worker.note_uncounted_pause();
    // Until then it is not known which clients have given up.
    while worker.is_waking() {
        worker.waking.judged.notified().await;
    }
    let Some(mut dropped) = channel.take_back(first_id) else { return channel.given_up.set(true) };
    dropped.sort_by_key(|operation| operation.serial);
    channel.push(Message::Restart);
    let (now, this_way) = (now(), Way::Through(channel.clone()));
    let are_ages_known = is_time_known && !worker.clients.pauses.has_just_woken();
    for mut operation in dropped {
        if !are_ages_known && let Origin::Client(connection, _) = &operation.origin {
            connection.is_stale.update(|is_stale| is_stale || connection.has_hung_up());
        }
        let partition = operation.partition;
        operation.held_since.get_or_insert(now);
        if worker.lanes.is_closed(partition)
            || !way_for(&worker, partition).is_some_and(|way| way.is(&this_way))
        {
            settle(&worker, operation, Answer::Returned);
        } else if let Some(refusal) = reason_to_give_up(&worker, &operation, now, outlook(&worker, partition))
        {
            // What its client has sent behind it is still here, and inherits the refusal.
            worker.lanes.note_back(partition);
            conclude(&worker, operation, refusal);
        } else {
            send(&worker, &channel, operation, worker.lanes.with(partition, |lane| lane.generation));
        }
    }
}
