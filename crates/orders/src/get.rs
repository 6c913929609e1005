//! S28: the brief form of a `GET`.
//!
//! Most requests are these, so they have no request, call or order: a key is all that a store needs. A brief read
//! stands in the same queues as any order. If it meets anything but a short string or an absent key, it is **spelt out**
//! where it stands, and is from then on the order that it would have been.

use std::time::Duration;

use smallvec::SmallVec;
use tenure_commands::Call;
use tenure_host::Recycled;
use tenure_resp::{Protocol, Request};

use crate::{Asked, Order, Ordered, PartitionId, Served, Strip, Work};

type Key = SmallVec<[u8; 40]>;

pub struct Get<R> {
    pub key: Key,
    pub session: u64,
    pub generation: u32,
    pub slot: u16,
    pub partition: PartitionId,
    pub protocol: Protocol,
    /// Of its latest execution.
    pub reply: Option<Strip>,
    /// What its front needs to know when it is handed back.
    pub reader: R,
}

/// The first `length` of `bytes`. A copy of a fixed size needs no call and no branch.
#[inline(always)]
pub fn key_from(bytes: &[u8], length: usize) -> Key {
    match bytes.first_chunk() {
        Some(&start) if length <= Key::new().inline_size() => Key::from_buf_and_len(start, length),
        _ => Key::from_slice(&bytes[..length]),
    }
}

impl<R> Get<R> {
    #[inline]
    pub fn served(&self, reply_bytes: usize) -> Served<'_> {
        Served { asked: Asked::Get(&self.key), reply_bytes, is_error: false, spent: Duration::ZERO }
    }

    pub fn spell_out(&self) -> Order {
        let Get { session, generation, slot, partition, protocol, .. } = *self;
        let call = Call::new(Request::from_arguments(&[&b"GET"[..], &self.key])).expect("GET takes any key");
        Order { work: Work::Call(call), protocol, slot, partition, session, generation, sending: None }
    }
}

/// One of a batch that a front gives to the owner of its own node.
pub enum Item<O: Ordered> {
    Get(Recycled<Get<O::Reader>>),
    Order(Box<O>),
}

impl<O: Ordered> Item<O> {
    #[inline]
    pub fn slot(&self) -> u16 {
        match self {
            Item::Get(get) => get.slot,
            Item::Order(ordered) => ordered.order().slot,
        }
    }
}
