//! Callers that have only a client's login.
//!
//! S24: nothing that a gateway says is believed, beyond what concerns its own writes. Its orders are held to a client's
//! limits, and one that no client could have caused ends its channel. It names its own front, sender and sessions, which
//! are random, and nobody is told another's.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{hooks, timeout};
use tenure_orders::link::{Reader, SILENCE_PATIENCE};
use tenure_orders::wire::{self, Head, Malformed, Notice, ToOwner};
use tenure_orders::{Answer, Failure, Layout, Listing, Order, Transaction, Work};
use tenure_resp::key_slot;
use tenure_store::Length;

use crate::caller::{Caller, Remote};
use crate::owner::{Neighbour, Owner};

/// Room for the largest transaction, with its framing.
const ORDER_BYTES: usize = Transaction::MOST_BYTES / 2 * 3;
const NOTICE_BYTES: usize = 64;
/// More than the writes that a gateway can have under way.
const MOST_OWED_WORDS: usize = 64 << 10;
const LOOK: Duration = Duration::from_millis(250);
/// While others wait for its room, an order must come at a pace that would complete it within this many looks.
const LOOKS_TO_FINISH: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// It has the cluster's secret.
    Node,
    Gateway,
}

impl Trust {
    /// Before any room is made for the message.
    #[inline]
    pub(crate) fn check_length(self, head: Head) -> Result<(), Malformed> {
        let most_bytes = if head.is_order() { ORDER_BYTES } else { NOTICE_BYTES };
        if self == Trust::Node || head.bytes <= most_bytes { Ok(()) } else { Err(Malformed) }
    }
}

impl<N: Neighbour> Owner<N> {
    /// Reads the rest of a message.
    pub(crate) async fn read_body(
        &self,
        reader: &mut Reader<'_, impl Fn()>,
        head: Head,
        trust: Trust,
    ) -> Result<BytesMut, Failure> {
        match reader.body_at_hand()? {
            Some(body) => Ok(body),
            None if trust == Trust::Node => reader.body().await,
            None => self.await_body(reader, head).await,
        }
    }

    #[inline]
    pub(crate) fn decode(&self, caller: &Caller, body: BytesMut, trust: Trust) -> Result<ToOwner, Malformed> {
        let message = wire::decode_to_owner(body, self.layout)?;
        let is_allowed = match &message {
            _ if trust == Trust::Node => true,
            ToOwner::Order { order, .. } => {
                could_be_a_clients(order, self.layout) && caller.credit.owed_words() < MOST_OWED_WORDS
            }
            ToOwner::Notice(Notice::Opening { .. }) => caller.rank.get().is_none(),
            ToOwner::Notice(Notice::Taken { .. } | Notice::Word { .. } | Notice::Events(_)) => true,
            ToOwner::Notice(Notice::Replaced { .. }) => false,
        };
        if is_allowed || hooks::sabotaged("S24") { Ok(message) } else { Err(Malformed) }
    }

    /// The order has its room already, so a gateway that stopped in the middle would hold up other callers.
    async fn await_body(&self, reader: &mut Reader<'_, impl Fn()>, head: Head) -> Result<BytesMut, Failure> {
        let mut silence = Duration::ZERO;
        loop {
            let before = reader.at_hand().len();
            if let Some(body) = timeout(LOOK, reader.body()).await {
                return body;
            }
            let come = reader.at_hand().len() - before;
            silence = if come == 0 { silence + LOOK } else { Duration::ZERO };
            if silence >= SILENCE_PATIENCE || self.orders.is_crowded() && come * LOOKS_TO_FINISH < head.bytes
            {
                return Err(Failure::NotSending);
            }
        }
    }

    /// S26. If it fails, the gateway asks the owner itself.
    pub(crate) async fn relay(self: Rc<Self>, remote: Remote) {
        hooks::probe("owner: relayed a gateway's read");
        match self.neighbour.relay(&remote.order).await {
            Answer::Reply(reply)
                if Length::of(reply.len()).is_none_or(|it| !self.store.outlet().is_shut(it)) =>
            {
                let charge = self.replies.charge_for(self.replies.count(reply.len()));
                remote.answer(Answer::Reply(reply), charge);
            }
            _ => remote.answer(Answer::Returned, None),
        }
    }
}

/// A key that was stored in another partition than its own would be listed, and could never be read or deleted.
#[inline]
fn could_be_a_clients(Order { work, partition, .. }: &Order, layout: Layout) -> bool {
    match work {
        Work::Listing(Listing::Scan { count, .. }) => (1..=Listing::MOST_KEYS).contains(count),
        Work::Listing(Listing::Snapshot { count, .. }) => *count <= Listing::MOST_KEYS,
        _ => {
            work.is_keyless()
                || (0..work.key_count()).all(|key| layout.partition_of(key_slot(work.key(key))) == *partition)
        }
    }
}
