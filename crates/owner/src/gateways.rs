//! Callers that have only a client's login.
//!
//! S24: nothing that a gateway says is believed, beyond what concerns its own writes. Its orders are held to a client's
//! limits, and one that no client could have caused is not run. It names its own front, sender and sessions, which
//! are random, and nobody is told another's.

use std::rc::Rc;

use bytes::BytesMut;
use tenure_host::hooks;
use tenure_orders::wire::{self, Head, Malformed, Notice, ToOwner};
use tenure_orders::{Answer, Client, Layout, Listing, Order, Transaction, Work};
use tenure_resp::key_slot;
use tenure_store::Length;

use crate::caller::{Caller, Remote};
use crate::owner::{Neighbour, Owner};

/// Room for the largest transaction, with its framing.
const ORDER_BYTES: usize = Transaction::MOST_BYTES / 2 * 3;
const NOTICE_BYTES: usize = Client::MOST_BYTES;
/// More than the writes that a gateway can have under way.
const MOST_OWED_WORDS: usize = 64 << 10;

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
    #[inline]
    pub(crate) fn decode(&self, caller: &Caller, body: BytesMut, trust: Trust) -> Result<ToOwner, Malformed> {
        let is_trusted = trust == Trust::Node || hooks::sabotaged("S24");
        let message = match wire::decode_to_owner(body, self.layout)? {
            ToOwner::Order { id, order, .. } if !is_trusted && !could_be_a_clients(&order, self.layout) => {
                ToOwner::Unsound { id }
            }
            message => message,
        };
        let is_allowed = match &message {
            _ if is_trusted => true,
            ToOwner::Order { .. } | ToOwner::Unsound { .. } => caller.credit.owed_words() < MOST_OWED_WORDS,
            ToOwner::Notice(Notice::Opening { .. }) => caller.rank.get().is_none(),
            ToOwner::Notice(
                Notice::Taken { .. } | Notice::Word { .. } | Notice::Events(_) | Notice::Client(_),
            ) => true,
            ToOwner::Notice(Notice::Replaced { .. }) => false,
        };
        if is_allowed { Ok(message) } else { Err(Malformed) }
    }

    /// S26. If it fails, the gateway asks the owner itself.
    pub(crate) async fn relay(self: Rc<Self>, remote: Remote) {
        hooks::probe("owner: relayed a gateway's read");
        let replies = &remote.caller.replies;
        let has_room = |length| !self.store.outlet().is_shut(length) && !replies.share.is_full(length);
        match self.neighbour.relay(&remote.order).await {
            Answer::Reply(reply) if Length::of(reply.len()).is_none_or(has_room) => {
                let charge = replies.charge_for(replies.count(reply.len()) as usize);
                self.note_served(
                    &remote.caller,
                    remote.id,
                    remote.taken_at,
                    remote.made.served(&remote.order, &reply),
                );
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
