//! What workers say to each other.

use tenure_host::Instant;
use tenure_resp::Protocol;

use super::fence::Permit;
use crate::work::{Answer, Work};

pub struct Order {
    /// Names it until it is answered.
    pub id: u32,
    /// Of the sender's lane for the slot's partition.
    pub generation: u32,
    pub slot: u16,
    pub session: u64,
    pub protocol: Protocol,
    pub work: Work,
    /// `None` if the work has not left its node.
    pub permit: Option<Permit>,
}

pub enum Message {
    Order(Order),
    /// Answers come in any order.
    Answer {
        id: u32,
        answer: Answer,
    },
    /// The first message of whoever dialled. See [`super::fence`] for this and the next.
    Opening {
        worker: u128,
        number: u64,
    },
    Arrivals(u64),
    /// This many more bytes of long answers have been taken. See [`super::window`].
    Taken(u64),
    /// The order with this id has been dropped, and so are all until [`Message::Restart`]. See [`super::silence`].
    Again {
        id: u32,
    },
    Restart,
    /// The sender runs, though it may have no answer ready. This is its clock.
    Working(Instant),
    /// The sender's plan counts the receiver dead.
    Replaced {
        plan_version: u64,
    },
}
