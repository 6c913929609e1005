//! A Redis Cluster client built for load: one event loop a thread, and no allocation a request.
//!
//! A [`Source`] says what to ask and when. The [`engine`] moves requests over connections, [`exchange`]
//! gives the bytes their meaning, and the [`Topology`] that all threads share says where slots live.

mod connection;
mod drivers;
mod engine;
mod exchange;
mod reply;
mod topology;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

pub use engine::run;
use serde::{Deserialize, Serialize};
pub use topology::{NodeIndex, SlotMap, Topology};

use crate::history::{Clock, Kind, Micros, Record, Search, WriteId};
use crate::load::{Keys, Values};

pub enum Next {
    Request {
        kind: Kind,
        key: u32,
        due: Micros,
    },
    /// Ask again then, or once a request has ended.
    WaitUntil(Micros),
    Finished,
}

pub trait Source {
    fn next(&mut self, now: Micros, outstanding: usize) -> Next;
    fn observe(&mut self, record: Record);
    fn observe_search(&mut self, _: Search) {}
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tuning {
    /// Requests in flight on one connection.
    pub depth: usize,
    /// The most that one thread opens to one node. They are opened as needed.
    pub connections: usize,
    pub reply_timeout: Micros,
    pub give_up: Micros,
    pub expiry_milliseconds: u64,
}

/// What the threads of one phase share.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub topology: &'a Topology,
    pub keys: Keys,
    pub values: &'a Values,
    pub tuning: Tuning,
    pub clock: Clock,
    /// Requests that have ended, for showing progress.
    pub ended: &'a AtomicU64,
}

/// What happened on the way to the answers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Incidents {
    pub redirects: u64,
    pub refusals: u64,
    pub connections_lost: u64,
    /// Requests that the generator itself took up over a millisecond late.
    pub generated_late: u64,
    /// Why requests failed, and how often.
    pub errors: BTreeMap<String, u64>,
}

impl Incidents {
    const DISTINCT_ERRORS: usize = 16;

    fn add_error(&mut self, text: &str, count: u64) {
        let full = self.errors.len() >= Self::DISTINCT_ERRORS && !self.errors.contains_key(text);
        let text = if full { "other errors" } else { text };
        match self.errors.get_mut(text) {
            Some(total) => *total += count,
            None => drop(self.errors.insert(text.to_owned(), count)),
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.redirects += other.redirects;
        self.refusals += other.refusals;
        self.connections_lost += other.connections_lost;
        self.generated_late += other.generated_late;
        other.errors.iter().for_each(|(text, &count)| self.add_error(text, count));
        self
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Request {
    due: Micros,
    key: u32,
    slot: u16,
    kind: Kind,
    redirects: u8,
    /// Follows an ASK redirect.
    asking: bool,
    /// An earlier attempt was redirected, refused or lost.
    retried: bool,
}

#[derive(Clone, Copy)]
struct Attempt {
    request: Request,
    write: WriteId,
    sent: Micros,
}
