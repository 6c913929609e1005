//! Keeping long answers from holding up anything else. [`crate::channel::window`] has the sender's queue.

use std::convert::Infallible;
use std::time::Duration;

use tenure_host::{now, sleep, timeout};
use tenure_store::Length;

use super::failure::Failure;
use super::peer::{BACKLOG_BYTES, SILENCE_PATIENCE};
use crate::channel::message::Message;
use crate::operation::Channel;
use crate::worker::Worker;

/// An answer waits for room for no longer, so that its sender does not give this node up.
pub const ANSWERS_PATIENCE: Duration = Duration::from_secs(2);
/// Well under [`crate::channel::silence::SILENCE`], so that a write that is sent again follows none.
const PULSE: Duration = Duration::from_millis(50);
/// Well under [`SILENCE_PATIENCE`].
const REASSURANCE: Duration = Duration::from_millis(500);
/// A node whose replies keep others waiting is given up after this long without a pulse.
const CROWDED_PATIENCE: Duration = Duration::from_millis(500);

/// At the end that dialled. Asks for more long answers when its clients have room.
pub async fn take_answers(worker: &Worker, channel: &Channel) -> Infallible {
    let replies = &worker.clients.flight.replies;
    loop {
        channel.activity.until(|| channel.untaken_bytes.get() > 0).await;
        let has_room = replies.congestion_changed.until(|| !replies.congestion().holds_back(Length::Long));
        timeout(ANSWERS_PATIENCE, has_room).await;
        channel.push(Message::Taken(channel.untaken_bytes.take() as u64));
    }
}

/// At the end that dialled. Shows that it is running, for as long as it awaits answers.
pub async fn pulse(channel: &Channel) -> Infallible {
    loop {
        channel.activity.until(|| channel.is_waiting()).await;
        sleep(PULSE).await;
        if channel.is_waiting() {
            channel.push(Message::Taken(0));
        }
    }
}

/// At the end that answers, whose orders may wait their turn for any time. It is a reply to a pulse, and so shows that
/// the link works both ways.
pub fn reassure(channel: &Channel) {
    let now = now();
    if now >= channel.reassured_at.get() + REASSURANCE {
        channel.reassured_at.set(now);
        channel.push(Message::Working(now));
    }
}

/// At the end that answers, while it reads nothing and so hears no pulse.
pub async fn keep_reassuring(channel: &Channel) -> Infallible {
    loop {
        sleep(REASSURANCE).await;
        reassure(channel);
    }
}

/// At the end that answers. Replies for a node that has stopped would keep the store's outlet shut for everyone.
pub async fn notice_stop(worker: &Worker, channel: &Channel) -> Failure {
    let (outlet, mut missed) = (worker.store.outlet(), 0);
    loop {
        channel.activity.until(|| channel.holds_replies()).await;
        let before = now();
        sleep(PULSE).await;
        // Counted in pulses, so that this worker's own pause is not held against the other node.
        let is_listening = !channel.window.borrow().is_lifted && channel.outgoing_bytes() < BACKLOG_BYTES;
        let is_missed = is_listening && channel.holds_replies() && !channel.silence.has_heard_since(before);
        missed = if is_missed { missed + 1 } else { 0 };
        let is_in_the_way = outlet.is_shut(Length::Long) || outlet.is_shut(Length::Short);
        if PULSE * missed >= if is_in_the_way { CROWDED_PATIENCE } else { SILENCE_PATIENCE } {
            return Failure::NotReading;
        }
    }
}
