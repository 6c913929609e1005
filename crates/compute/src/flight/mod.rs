//! The bytes of requests and replies that a worker holds, from the first that is read to the last that is written.
//!
//! Whatever would add to them waits while there are too many. Each wait is for bytes that leave without its help:
//! - Clients' requests wait for those of other clients, which end on some node's store.
//! - Other nodes' orders have a gauge of their own, since two nodes' clients may each wait for the other node.
//! - A store's jobs wait for replies to be confirmed and written. Confirmation needs only the pool.
//! - Answers from other nodes wait for clients to read, and not for long. Long ones wait at their sender
//!   (`channel::window`).
//!
//! Nobody waits for a client that sends or reads too slowly (`serving::pacing`). What those hold is bounded by closing
//! them (`replies::client`).

mod gauge;
mod replies;

use std::rc::Rc;

use tenure_store::{FREE_REPLY_BYTES, Outlet};

pub use self::gauge::{Charge, Gauge, Size, TINY_BYTES};
pub use self::replies::{Replies, ReplyCharge};

/// What an operation holds besides its request: itself, its job, and a reply that is too short to be counted.
pub const OPERATION_BYTES: usize = 512 + FREE_REPLY_BYTES;

/// For each [`Size`].
const REQUEST_BYTES: [usize; 3] = [32 << 20, 16 << 20, 48 << 20];
const ORDER_BYTES: [usize; 3] = [16 << 20, 8 << 20, 32 << 20];
const ANSWER_BYTES: [usize; 3] = [32 << 20; 3];
const PAGE_BYTES: [usize; 3] = [4 << 20, 12 << 20, 32 << 20];

pub struct Flight {
    pub requests: Rc<Gauge>,
    pub orders: Rc<Gauge>,
    /// Those that are being received.
    pub answers: Rc<Gauge>,
    /// Those of listings, while they are being made.
    pub pages: Rc<Gauge>,
    pub replies: Rc<Replies>,
}

impl Flight {
    pub fn new(outlet: Rc<Outlet>) -> Flight {
        Flight {
            requests: Gauge::new(REQUEST_BYTES),
            orders: Gauge::new(ORDER_BYTES),
            answers: Gauge::new(ANSWER_BYTES),
            pages: Gauge::new(PAGE_BYTES),
            replies: Replies::new(outlet),
        }
    }

    /// All that is not in a client connection's buffers.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.requests.taken_bytes() + self.orders.taken_bytes() + self.replies.made_bytes()
    }
}
