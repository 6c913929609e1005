//! What is published.

use bytes::Bytes;
use tenure_resp::{Limits, Reply, Request};

use crate::failure::Outcome;
use crate::{Call, Events, Scope};

#[derive(Clone)]
pub struct Message {
    pub is_sharded: bool,
    pub channel: Bytes,
    pub payload: Bytes,
}

impl Message {
    /// Of a `PUBLISH`, an `SPUBLISH` or a [`Self::call`]. It is copied, since it may be kept for a while.
    pub fn of(request: &Request) -> Message {
        let [channel, payload] = [1, 2].map(|at| Bytes::copy_from_slice(request.argument(at)));
        let is_sharded =
            request.argument(0).eq_ignore_ascii_case(b"spublish") || request.argument_count() > 3;
        Message { is_sharded, channel, payload }
    }

    /// A channel is held to its pool's limit on keys, which follows from that on values.
    pub fn max_channel_bytes(max_value_bytes: usize) -> usize {
        2 * max_value_bytes.isqrt()
    }

    /// S140, for a message that leaves only after a save: the error, if its channel's owner would refuse it.
    pub fn check(request: &Request, max_value_bytes: usize) -> Result<(), String> {
        let (what, limit) =
            match (Message::max_channel_bytes(max_value_bytes), Limits::DEFAULT.request_bytes as usize) {
                (limit, _) if request.argument(1).len() > limit => ("channel's name", limit),
                (_, limit) if request.argument(2).len() > limit => ("message", limit),
                _ => return Ok(()),
            };
        Err(format!("ERR the {what} is larger than the limit of {limit} bytes"))
    }

    /// What has the owner of the channel's slot deliver it. That counts as a write, so it runs at most once.
    pub fn call(&self) -> Call {
        let arguments = [&b"tenure.publish"[..], &self.channel, &self.payload, b"sharded"];
        let request = Request::from_arguments(&arguments[..3 + usize::from(self.is_sharded)]);
        Call::new(request).expect("it is in the table")
    }

    /// About what holding it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Message>() + self.channel.len() + self.payload.len()
    }
}

/// Takes an execution's messages. None leaves before the execution is saved.
pub trait Messenger {
    fn count_listeners(&self, message: &Message) -> usize;
    /// For those who listen to this partition.
    fn deliver(&self, message: Message);
    /// For the request's front to publish, since the channel may be of any slot.
    fn pass_back(&self, message: Message);
    fn events(&self) -> Events;
}

pub(crate) fn publish(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let message = Message::of(request);
    reply.count(keys.messenger().map_or(0, |messenger| messenger.count_listeners(&message)));
    keys.messenger().inspect(|messenger| messenger.deliver(message));
    Ok(())
}
