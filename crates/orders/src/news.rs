//! What an owner tells a front without being asked: messages, and changes of the keys that clients wait for.
//!
//! A front has one **feed** from each partition that has topics which it wants. A feed lasts while the partition stays with its
//! owner and their channel holds.
//!
//! S35: a feed misses nothing between its opening and its end. An owner keeps the messages of its first seconds with a
//! partition, and a feed that a handover ended goes on from those. In any other case the front is told of a gap.
//!
//! S93: such a feed gets messages that were published before it was opened again, so their counts must include it. A giver
//! therefore sends the receiver a [`Bequest`] for each feed, and no count is given before the last has come.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tenure_commands::{Events, Message};

use crate::wire::{Malformed, put_piece, take_piece};
use crate::{NodeId, PartitionId, StandIns};

/// Of one feed's [topics](Topic::bytes).
pub const MOST_TOPIC_BYTES: usize = 16 << 20;
pub const MOST_PATTERNS: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Channel,
    Shard,
    Pattern,
    Key,
}

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Channel, Kind::Shard, Kind::Pattern, Kind::Key];

    pub fn of(message: &Message) -> Kind {
        if message.is_sharded { Kind::Shard } else { Kind::Channel }
    }

    fn take(input: &mut BytesMut) -> Result<Kind, Malformed> {
        Kind::ALL.get(usize::from(input.try_get_u8()?)).copied().ok_or(Malformed)
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topic {
    pub kind: Kind,
    pub name: Bytes,
}

impl Topic {
    pub fn first_wildcard(&self) -> Option<usize> {
        self.name.iter().position(|byte| b"*?[\\".contains(byte))
    }

    pub fn may_get_events(&self) -> bool {
        const START: &[u8] = b"__key";
        match self.kind {
            Kind::Pattern if self.first_wildcard().is_some_and(|at| START.starts_with(&self.name[..at])) => {
                true
            }
            Kind::Pattern | Kind::Channel => self.name.starts_with(START),
            Kind::Shard | Kind::Key => false,
        }
    }

    /// About what keeping it in a table takes.
    pub fn bytes(&self) -> usize {
        96 + self.name.len()
    }
}

/// The cluster's setting, as a front has read it. A later one has a higher version.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct WantedEvents {
    pub version: u64,
    pub events: Events,
}

#[derive(Clone)]
pub enum Listening {
    /// Replaces any feed that the front has. `after` is the epoch of one that a handover ended.
    Open {
        feed: u64,
        after: Option<u32>,
        events: WantedEvents,
        topics: Vec<(Topic, u32)>,
    },
    /// Sets how many clients want each topic. Replies whether the feed is open.
    Tune {
        feed: u64,
        events: WantedEvents,
        topics: Vec<(Topic, u32)>,
    },
    Close {
        feed: u64,
    },
    /// Replies with each topic of the kind, or only the one named, and how many clients want it.
    Count {
        kind: Kind,
        name: Option<Bytes>,
    },
    /// Replies as `Count` does for this channel, but includes the patterns that match it. It has no payload.
    Audience(Message),
    /// Replies with the whole node's hits, misses and expired keys, and then its live bytes, its share of the pool and its keys.
    Totals,
    Bequest(Bequest),
}

/// The subscriptions of a feed that a handover has ended.
#[derive(Clone, Default)]
pub struct Bequest {
    /// The giver's.
    pub epoch: u32,
    pub front: u128,
    pub feed: u64,
    /// Empty if it only says that all others have been sent.
    pub topics: Vec<(Topic, u32)>,
}

pub struct News {
    pub partition: PartitionId,
    pub feed: u64,
    pub item: Item,
}

/// A message, as its owner has posted it.
#[derive(Clone)]
pub struct Post {
    pub message: Message,
    /// S156, for a sharded one: by that owner's routes. An owner of 0.5.0 leaves them out, and its fronts read no further.
    pub stand_ins: Option<StandIns>,
}

impl Post {
    pub fn bytes(&self) -> usize {
        self.message.bytes() + self.stand_ins.as_ref().map_or(0, |it| size_of_val(&*it.relays))
    }

    fn put(&self, output: &mut BytesMut) {
        put_message(&self.message, output);
        if let Some(StandIns { lister, relays }) = &self.stand_ins {
            output.put_u8(lister.is_some().into());
            lister.iter().chain(relays).for_each(|node| output.put_u128_le(node.0));
        }
    }

    fn take(mut input: BytesMut) -> Result<Post, Malformed> {
        let (message, has_lister) = (take_message(&mut input)?, input.try_get_u8().ok());
        let mut nodes = std::iter::from_fn(|| input.try_get_u128_le().ok().map(NodeId));
        let stand_ins = has_lister.map(|has| StandIns {
            lister: nodes.by_ref().take(usize::from(has != 0)).next(),
            relays: nodes.collect(),
        });
        Ok(Post { message, stand_ins })
    }
}

pub enum Item {
    /// `is_whole`: nothing has been missed since the feed before.
    Opened {
        epoch: u32,
        is_whole: bool,
    },
    Message(Post),
    /// This key's write has been saved.
    Changed(Bytes),
    /// `is_whole`: the partition was handed over, and the feed has had all that came before.
    Ended {
        is_whole: bool,
    },
}

impl News {
    pub fn bytes(&self) -> usize {
        size_of::<News>()
            + match &self.item {
                Item::Message(post) => post.bytes(),
                Item::Changed(key) => key.len(),
                Item::Opened { .. } | Item::Ended { .. } => 0,
            }
    }

    pub(crate) fn put(&self, output: &mut BytesMut) {
        output.put_u16_le(self.partition);
        output.put_u64_le(self.feed);
        match &self.item {
            Item::Opened { epoch, is_whole } => {
                output.put_slice(&[0, u8::from(*is_whole)]);
                output.put_u32_le(*epoch);
            }
            Item::Message(post) => {
                output.put_u8(1);
                post.put(output);
            }
            Item::Changed(key) => {
                output.put_u8(2);
                output.put_slice(key);
            }
            Item::Ended { is_whole } => output.put_slice(&[3, u8::from(*is_whole)]),
        }
    }

    pub(crate) fn take(mut input: BytesMut) -> Result<News, Malformed> {
        let (partition, feed) = (input.try_get_u16_le()?, input.try_get_u64_le()?);
        let item = match input.try_get_u8()? {
            0 => Item::Opened { is_whole: input.try_get_u8()? != 0, epoch: input.try_get_u32_le()? },
            1 => Item::Message(Post::take(input)?),
            2 => Item::Changed(input.freeze()),
            3 => Item::Ended { is_whole: input.try_get_u8()? != 0 },
            _ => return Err(Malformed),
        };
        Ok(News { partition, feed, item })
    }
}

impl WantedEvents {
    pub(crate) fn put(self, output: &mut BytesMut) {
        output.put_u64_le(self.version);
        output.put_u16_le(self.events.0);
    }

    pub(crate) fn take(input: &mut BytesMut) -> Result<WantedEvents, Malformed> {
        Ok(WantedEvents { version: input.try_get_u64_le()?, events: Events(input.try_get_u16_le()?) })
    }
}

/// In place of whether a `Count` has a name.
const AUDIENCE: u8 = 2;

impl Listening {
    pub(crate) fn put(&self, output: &mut BytesMut) {
        let (form, feed, topics) = match self {
            Listening::Open { feed, topics, .. } => (0, feed, &topics[..]),
            Listening::Tune { feed, topics, .. } => (1, feed, &topics[..]),
            Listening::Close { feed } => (2, feed, &[][..]),
            // An owner that knows no bequests reads no further, and closes a feed that it never had.
            Listening::Bequest(Bequest { feed, topics, .. }) => (2, feed, &topics[..]),
            // An owner that does not know it reads a `Count`.
            Listening::Audience(message) => {
                output.put_slice(&[3, Kind::of(message) as u8, AUDIENCE]);
                return output.put_slice(&message.channel);
            }
            Listening::Totals => return output.put_u8(4),
            Listening::Count { kind, name } => {
                output.put_slice(&[3, *kind as u8, name.is_some().into()]);
                return output.put_slice(name.as_deref().unwrap_or_default());
            }
        };
        output.put_u8(form);
        output.put_u64_le(*feed);
        if let Listening::Bequest(bequest) = self {
            output.put_u32_le(bequest.epoch);
            output.put_u128_le(bequest.front);
        }
        if let Listening::Open { after, .. } = self {
            output.put_u8(after.is_some().into());
            output.put_u32_le(after.unwrap_or_default());
        }
        if let Listening::Open { events, .. } | Listening::Tune { events, .. } = self {
            events.put(output);
        }
        for (topic, count) in topics {
            output.put_u8(topic.kind as u8);
            put_piece(output, &topic.name);
            output.put_u32_le(*count);
        }
    }

    pub(crate) fn take(mut input: BytesMut) -> Result<Listening, Malformed> {
        Ok(match input.try_get_u8()? {
            0 => Listening::Open {
                feed: input.try_get_u64_le()?,
                after: (input.try_get_u8()? != 0).then_some(input.try_get_u32_le()?),
                events: WantedEvents::take(&mut input)?,
                topics: take_topics(input)?,
            },
            1 => Listening::Tune {
                feed: input.try_get_u64_le()?,
                events: WantedEvents::take(&mut input)?,
                topics: take_topics(input)?,
            },
            2 if input.len() > size_of::<u64>() => Listening::Bequest(Bequest {
                feed: input.try_get_u64_le()?,
                epoch: input.try_get_u32_le()?,
                front: input.try_get_u128_le()?,
                topics: take_topics(input)?,
            }),
            2 => Listening::Close { feed: input.try_get_u64_le()? },
            3 if input.get(1) == Some(&AUDIENCE) => Listening::Audience(Message {
                is_sharded: Kind::take(&mut input)? == Kind::Shard,
                channel: input.split_off(1).freeze(),
                payload: Bytes::new(),
            }),
            3 => Listening::Count {
                kind: Kind::take(&mut input)?,
                name: (input.try_get_u8()? != 0).then(|| input.freeze()),
            },
            4 => Listening::Totals,
            _ => return Err(Malformed),
        })
    }
}

/// One order may take all of a feed's topics away, and give it as many.
fn take_topics(mut input: BytesMut) -> Result<Vec<(Topic, u32)>, Malformed> {
    let (mut topics, mut room) = (Vec::new(), 2 * MOST_TOPIC_BYTES);
    while !input.is_empty() {
        // A copy, since it is kept.
        let topic =
            Topic { kind: Kind::take(&mut input)?, name: Bytes::copy_from_slice(&take_piece(&mut input)?) };
        room = room.checked_sub(topic.bytes()).ok_or(Malformed)?;
        topics.push((topic, input.try_get_u32_le()?));
    }
    Ok(topics)
}

fn put_message(message: &Message, output: &mut BytesMut) {
    output.put_u8(message.is_sharded.into());
    put_piece(output, &message.channel);
    put_piece(output, &message.payload);
}

fn take_message(input: &mut BytesMut) -> Result<Message, Malformed> {
    Ok(Message {
        is_sharded: input.try_get_u8()? != 0,
        channel: take_piece(input)?.freeze(),
        payload: take_piece(input)?.freeze(),
    })
}

/// No reply ends so.
const POSTSCRIPT: u8 = b'p';

/// S36: a script's messages go back to its front at the end of its reply, and so are in its receipt too.
pub fn postscript(messages: &[Message], steps: &[u32]) -> BytesMut {
    let mut output = BytesMut::new();
    for (index, message) in messages.iter().enumerate() {
        output.put_u32_le(steps.get(index).copied().unwrap_or(0));
        put_message(message, &mut output);
    }
    output.put_u32_le(output.len() as u32);
    output.put_u8(POSTSCRIPT);
    output
}

/// Takes any [`postscript`] off a reply. Each message comes after the number of its step.
pub fn take_postscript(reply: &mut Bytes) -> Option<Vec<(u32, Message)>> {
    let (rest, length) = reply.strip_suffix(&[POSTSCRIPT])?.split_last_chunk()?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
    let mut input = BytesMut::from(&rest[start..]);
    reply.truncate(start);
    Some(
        std::iter::from_fn(|| Some((input.try_get_u32_le().ok()?, take_message(&mut input).ok()?))).collect(),
    )
}
