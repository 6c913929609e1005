//! What workers say to each other.

use tenure_resp::Protocol;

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
}

pub enum Message {
    Order(Order),
    /// Answers come in any order.
    Answer {
        id: u32,
        answer: Answer,
    },
    /// The sender's plan counts the receiver dead.
    Replaced {
        plan_version: u64,
    },
}
