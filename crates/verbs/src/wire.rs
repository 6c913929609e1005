//! The messages that follow the handshake. All numbers are little-endian.
//!
//! Each direction is a stream of messages: a fixed header, then the payload that it announces. A frame is
//! as many messages as one turn of the sender produced; it has no header, so nothing waits for its end.
//!
//! Each message belongs to a **strand**, which leads to one member. Strand zero is the member that was dialled. A process
//! that has several lets a client open more, so that they share one connection.

use std::time::Duration;

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The longest range that one verb may cover. No message is longer than a header and twice this.
pub const MAX_VERB_BYTES: u32 = 4 << 20;

/// A client has at most this much of a strand's mutations unanswered, or a single longer one.
pub const STRAND_CREDIT_BYTES: usize = 4 << 20;

/// A memory node that owes a connection replies says something at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Read = 1,
    Write = 2,
    Cas = 3,
    /// Leads a strand to the member whose number is the address. The new bytes are the strand's name. The reply has the
    /// length u32 of the member's greeting, and that.
    Open = 4,
    /// Is answered only by [`Status::Closed`].
    Close = 5,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Read, written or swapped.
    Done = 1,
    /// A `CAS` found other bytes, and changed nothing.
    Mismatch = 2,
    /// The range lies outside the array. Nothing changed.
    OutOfRange = 3,
    /// Answers no verb: the node is alive, and is waiting for its disk or for the rest of a message.
    Heartbeat = 4,
    /// The strand's last message. Its number is free again, and the node ignores what is still on its way.
    Closed = 5,
}

/// Followed by the expected bytes, then the new bytes. Both count as zero-extended to `length`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Request {
    pub verb: u8,
    pub strand: u8,
    /// Not zero if the client holds its frames and sleeps between them, so that the node need not poll either.
    pub is_unhurried: u8,
    /// Not zero if requests wait for this link's mutations, so that their latency counts for more than the disk's bytes.
    pub is_awaited: u8,
    /// Chosen by the client, and repeated in the reply.
    pub tag: U32,
    pub address: U64,
    pub length: U32,
    pub expected_bytes: U32,
    pub new_bytes: U32,
}

/// Followed by what a `READ` found, which counts as zero-extended to the length that was asked for.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Reply {
    pub status: u8,
    pub strand: u8,
    zero: U16,
    pub tag: U32,
    pub payload_bytes: U32,
    /// The node's count of synced mutations, which covers everything that this reply reveals (S15).
    pub synced_count: U64,
}

impl Request {
    pub const BYTES: usize = size_of::<Request>();

    /// With zeros for all else.
    #[inline(always)]
    pub fn plain(verb: Verb, strand: u8) -> Request {
        Request { verb: verb as u8, strand, ..Request::new_zeroed() }
    }

    /// `None` if the header is malformed, so that nothing after it can be trusted.
    pub fn verb(&self) -> Option<Verb> {
        let length = self.length.get();
        let (verb, most_expected, most_new) = match self.verb {
            1 => (Verb::Read, 0, 0),
            2 => (Verb::Write, 0, length),
            3 => (Verb::Cas, length, length),
            4 if self.new_bytes.get() as usize == size_of::<u128>() => (Verb::Open, 0, length),
            5 => (Verb::Close, 0, 0),
            _ => return None,
        };
        let payload_fits = self.expected_bytes.get() <= most_expected && self.new_bytes.get() <= most_new;
        (length <= MAX_VERB_BYTES && payload_fits).then_some(verb)
    }

    pub fn message_bytes(&self) -> usize {
        Request::BYTES + self.expected_bytes.get() as usize + self.new_bytes.get() as usize
    }
}

impl Reply {
    pub const BYTES: usize = size_of::<Reply>();

    pub fn new(status: Status, strand: u8, tag: u32, payload_bytes: u32, synced_count: u64) -> Reply {
        Reply {
            status: status as u8,
            strand,
            zero: U16::ZERO,
            tag: tag.into(),
            payload_bytes: payload_bytes.into(),
            synced_count: synced_count.into(),
        }
    }

    /// `None` if the header is malformed, so that nothing after it can be trusted.
    pub fn status(&self) -> Option<Status> {
        let (status, most_payload) = match self.status {
            1 => (Status::Done, MAX_VERB_BYTES),
            2 => (Status::Mismatch, 0),
            3 => (Status::OutOfRange, 0),
            4 => (Status::Heartbeat, 0),
            5 => (Status::Closed, 0),
            _ => return None,
        };
        (self.payload_bytes.get() <= most_payload && self.zero == 0).then_some(status)
    }

    pub fn message_bytes(&self) -> usize {
        Reply::BYTES + self.payload_bytes.get() as usize
    }
}

const _: () = assert!(Request::BYTES == 28 && Reply::BYTES == 20);
