//! What a front sends.
//!
//! ```text
//! order     id u32 | generation u32 | slot u16 | session u64 | RESP3? u8 | write? u8 | if so: sending | permit | work
//! sending   sender u64 | number u64 | first sent u64 | repeat? u8
//! permit    arrivals u64 | seen at u64 | witness u64
//! notice    its fields, in order, with a flag as u8
//! ```

use bytes::{Buf, BufMut, BytesMut};
use tenure_host::Instant;
use tenure_resp::{Protocol, SLOT_COUNT};

use super::work::{GET, decode_work, encode_work};
use super::{HEAD_BYTES, Malformed, put_message, put_words, split_message};
use crate::news::WantedEvents;
use crate::{Client, Get, Layout, Order, Sending, Work, key_from};

/// Every lower kind is an order's.
pub(super) const REPLACED: u8 = 64;
const OPENING: u8 = 65;
const TAKEN: u8 = 66;
const WORD: u8 = 67;
const EVENTS: u8 = 68;
const CLIENT: u8 = 69;

/// What a front says of a write as it leaves.
#[derive(Clone, Copy, Default)]
pub struct Permit {
    /// The owner's count of partitions that have arrived, as the front has heard it. With zero, the write never runs.
    pub arrivals: u64,
    /// A reading of the owner's clock, after which the write's client was seen connected.
    pub seen_at: Instant,
    pub witness: Witness,
}

/// What the front can add if it is asked. Up to 0.5.0 this was a time until which the write was young, which small numbers
/// never are.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Witness {
    /// It is of such a release, and its client may have hung up just before `seen_at`.
    #[default]
    Careless = 0,
    /// It may see the client again.
    Watching = 1,
    /// The client has hung up, so it will not.
    Done = 2,
}

/// From a front, beside its orders.
pub enum Notice {
    /// Its first message. A front numbers its channels as it dials, and `sender` is that of this one's writes.
    Opening { front: u128, number: u64, sender: u64 },
    /// This many more bytes of long answers have been taken, and no write with a lower number will be sent again.
    Taken { bytes: u64, answered_below: u64 },
    /// Answers the oldest [`ToFront::Doubt`] that has no answer yet.
    Word { is_wanted: bool },
    /// The front's routes count the owner's node dead.
    Replaced { plan_version: u64 },
    /// The front has subscribers that events may be for (S38).
    Events(WantedEvents),
    /// Answers the oldest [`ToFront::Whose`] that has no answer yet. An order of the front's own has no client.
    Client(Option<Box<Client>>),
}

pub enum ToOwner {
    /// The id names it until it is answered. A write has a permit.
    Order {
        id: u32,
        order: Order,
        permit: Option<Permit>,
    },
    /// S57: an order that cannot be run. It gets an error, and its channel goes on.
    Unsound {
        id: u32,
    },
    Notice(Notice),
}

/// What every order begins with.
struct Label {
    id: u32,
    generation: u32,
    slot: u16,
    session: u64,
    protocol: Protocol,
    writes: bool,
}

impl Label {
    const BYTES: usize = 20;

    #[inline(always)]
    fn encode(&self) -> [u8; Label::BYTES] {
        let mut bytes = [0; Label::BYTES];
        let mut room = &mut bytes[..];
        room.put_u32_le(self.id);
        room.put_u32_le(self.generation);
        room.put_u16_le(self.slot);
        room.put_u64_le(self.session);
        room.put_slice(&[(self.protocol == Protocol::Resp3).into(), self.writes.into()]);
        bytes
    }

    #[inline(always)]
    fn decode(body: &[u8]) -> Option<Label> {
        let mut bytes = &body.first_chunk::<{ Label::BYTES }>()?[..];
        Some(Label {
            id: bytes.get_u32_le(),
            generation: bytes.get_u32_le(),
            slot: Some(bytes.get_u16_le()).filter(|&slot| slot < SLOT_COUNT)?,
            session: bytes.get_u64_le(),
            protocol: if bytes.get_u8() == 0 { Protocol::Resp2 } else { Protocol::Resp3 },
            writes: bytes.get_u8() != 0,
        })
    }
}

#[inline]
pub fn put_get<R>(output: &mut BytesMut, id: u32, get: &Get<R>) {
    let Get { generation, slot, session, protocol, .. } = *get;
    put_message(output, 0, |output| {
        output.extend_from_slice(&Label { id, generation, slot, session, protocol, writes: false }.encode());
        output.extend_from_slice(&get.key);
        GET
    });
}

/// S28: the brief read at the front of `input`, if a whole one is there, and what follows it. `reader` is given its id.
#[inline(always)]
pub fn split_get<R>(input: &[u8], layout: Layout, reader: impl FnOnce(u32) -> R) -> Option<(Get<R>, &[u8])> {
    let (body, rest) = split_message(input, GET, Label::BYTES + usize::from(u8::MAX))?;
    let Label { id, generation, slot, session, protocol, writes: false } = Label::decode(body)? else {
        return None;
    };
    let (key, partition) =
        (key_from(&input[HEAD_BYTES + Label::BYTES..], body.len() - Label::BYTES), layout.partition_of(slot));
    Some((Get { key, session, generation, slot, partition, protocol, reply: None, reader: reader(id) }, rest))
}

/// `work` stands for the order's own.
#[inline]
pub fn put_order(output: &mut BytesMut, id: u32, order: &Order, work: &Work, permit: Option<Permit>) {
    put_message(output, 0, |output| {
        let Order { generation, slot, session, protocol, sending, .. } = *order;
        let write = sending.zip(permit);
        output.extend_from_slice(
            &Label { id, generation, slot, session, protocol, writes: write.is_some() }.encode(),
        );
        if let Some((sending, permit)) = write {
            put_words(output, [sending.sender, sending.number, sending.first_sent_ms]);
            output.put_u8(sending.is_repeat.into());
            put_words(output, [permit.arrivals, permit.seen_at.0, permit.witness as u64]);
        }
        encode_work(work, output)
    });
}

pub fn put_notice(output: &mut BytesMut, notice: &Notice) {
    put_message(output, 0, |output| match *notice {
        Notice::Opening { front, number, sender } => {
            output.put_u128_le(front);
            put_words(output, [number, sender]);
            OPENING
        }
        Notice::Taken { bytes, answered_below } => {
            put_words(output, [bytes, answered_below]);
            TAKEN
        }
        Notice::Word { is_wanted } => {
            output.put_u8(is_wanted.into());
            WORD
        }
        Notice::Replaced { plan_version } => {
            output.put_u64_le(plan_version);
            REPLACED
        }
        Notice::Events(wanted) => {
            wanted.put(output);
            EVENTS
        }
        Notice::Client(ref client) => {
            client.iter().for_each(|client| client.put(output));
            CLIENT
        }
    });
}

#[inline]
pub fn decode_to_owner(mut body: BytesMut, layout: Layout) -> Result<ToOwner, Malformed> {
    Ok(ToOwner::Notice(match body.try_get_u8()? {
        OPENING => Notice::Opening {
            front: body.try_get_u128_le()?,
            number: body.try_get_u64_le()?,
            sender: body.try_get_u64_le()?,
        },
        TAKEN => Notice::Taken { bytes: body.try_get_u64_le()?, answered_below: body.try_get_u64_le()? },
        WORD => Notice::Word { is_wanted: body.try_get_u8()? != 0 },
        REPLACED => Notice::Replaced { plan_version: body.try_get_u64_le()? },
        EVENTS => Notice::Events(WantedEvents::take(&mut body)?),
        CLIENT if body.is_empty() => Notice::Client(None),
        CLIENT => Notice::Client(Some(Client::take(&mut body)?.into())),
        kind => return decode_order(kind, body, layout),
    }))
}

#[inline]
fn decode_order(kind: u8, mut body: BytesMut, layout: Layout) -> Result<ToOwner, Malformed> {
    let Label { id, generation, slot, session, protocol, writes } = Label::decode(&body).ok_or(Malformed)?;
    body.advance(Label::BYTES);
    let (mut sending, mut permit) = (None, None);
    if writes {
        sending = Some(Sending {
            sender: body.try_get_u64_le()?,
            number: body.try_get_u64_le()?,
            first_sent_ms: body.try_get_u64_le()?,
            is_repeat: body.try_get_u8()? != 0,
        });
        permit = Some(Permit {
            arrivals: body.try_get_u64_le()?,
            seen_at: Instant(body.try_get_u64_le()?),
            witness: match body.try_get_u64_le()? {
                1 => Witness::Watching,
                2 => Witness::Done,
                _ => Witness::Careless,
            },
        });
    }
    let Ok(work) = decode_work(kind, body) else { return Ok(ToOwner::Unsound { id }) };
    let partition = layout.partition_of(slot);
    let order = Order { work, protocol, slot, partition, session, generation, sending };
    Ok(if order.writes() == writes { ToOwner::Order { id, order, permit } } else { ToOwner::Unsound { id } })
}
