//! On a relay, identical reads of a hot key that wait together share one question to its owner. For a `GET`, the
//! owner sends the value only if it has changed.
//!
//! S16: a read joins only a question that has not been sent, so its answer was true at a moment after it
//! arrived. A remembered value is never served on its own authority, so there is nothing to invalidate.

use std::hash::BuildHasher;

use bytes::{Buf, Bytes};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_commands::{Access, Call};
use tenure_host::hooks;
use tenure_resp::Protocol;

use tenure_orders::{Answer, Order, Question, VERSION_BYTES, Work};

const REMEMBERED_BYTES: usize = 256 << 10;
const REMEMBERED_KEYS: usize = 256;

#[derive(Clone)]
struct Known {
    version: u128,
    reply: Bytes,
}

/// Whether two such calls, run at one moment, would get the same reply.
#[inline]
pub fn can_share(call: &Call) -> bool {
    let command = call.command();
    Question::can_ask(call)
        || call.access() == Access::Read
            && call.key_count() == 1
            && command.is_keyed()
            && !matches!(command.name, "hrandfield" | "srandmember" | "zrandmember")
}

/// A question that awaits its answer.
pub struct Asked {
    pub work: Work,
    key: Bytes,
    session: u64,
    protocol: Protocol,
    known: Option<Known>,
}

impl Asked {
    pub fn is_for(&self, order: &Order, read: &Call) -> bool {
        (self.session, self.protocol) == (order.session, order.protocol)
            && match &self.work {
                Work::Call(asked) => asked.request().frame() == read.request().frame(),
                _ => Question::can_ask(read) && self.key == read.key(0),
            }
    }
}

#[derive(Default)]
pub struct Questions {
    /// Ids, by [`topic`].
    unsent: FxHashMap<u64, usize>,
    known: FxHashMap<Bytes, Known>,
    known_bytes: usize,
}

impl Questions {
    /// The id of a question that a read may be able to join.
    pub fn unsent(&self, topic: u64) -> Option<usize> {
        self.unsent.get(&topic).copied()
    }

    pub fn ask(&mut self, id: usize, topic: u64, order: &Order, read: &Call) -> Asked {
        self.unsent.insert(topic, id);
        let known = self.known.get(read.key(0)).cloned();
        let version = known.as_ref().map(|known| known.version);
        let work = match Question::can_ask(read) {
            true => Work::Question(Question { get: read.clone(), known: version }.into()),
            false => Work::Call(read.clone()),
        };
        Asked { work, key: read.key_bytes(0), session: order.session, protocol: order.protocol, known }
    }

    /// Reads that come after an order of their session and slot must not join a question that is ahead of it.
    #[inline]
    pub fn close(&mut self, session: u64, slot: u16) {
        if !self.unsent.is_empty() {
            self.unsent.remove(&topic(session, slot, &[]));
        }
    }

    pub fn mark_sent(&mut self) {
        if !hooks::sabotaged("S16") {
            self.unsent.clear();
        }
    }

    /// Turns the answer to a question into the answer to each of its reads.
    pub fn interpret(&mut self, asked: &Asked, answer: Answer) -> Answer {
        let Answer::Reply(mut reply) = answer else { return answer };
        if reply.len() <= VERSION_BYTES || reply[0] != Question::VERSIONED {
            // It was no `GET`, or the store refused it.
            return Answer::Reply(reply);
        }
        reply.advance(1);
        let version = reply.get_u128_le();
        if reply.is_empty() {
            hooks::probe("front: a relay's value was unchanged");
            return asked.known.as_ref().map_or(Answer::Returned, |known| Answer::Reply(known.reply.clone()));
        }
        // Only a value is encoded alike in both protocols.
        if reply.starts_with(b"$") && !reply.starts_with(b"$-") {
            self.remember(&asked.key, version, &reply);
        }
        Answer::Reply(reply)
    }

    fn remember(&mut self, key: &[u8], version: u128, reply: &[u8]) {
        let bytes = key.len() + reply.len();
        if bytes > REMEMBERED_BYTES || self.known.get(key).is_some_and(|known| known.version == version) {
            return;
        }
        self.known_bytes += bytes;
        if self.known_bytes > REMEMBERED_BYTES || self.known.len() == REMEMBERED_KEYS {
            self.known.clear();
            self.known_bytes = bytes;
        }
        self.known
            .insert(Bytes::copy_from_slice(key), Known { version, reply: Bytes::copy_from_slice(reply) });
    }
}

pub fn topic(session: u64, slot: u16, subject: &[u8]) -> u64 {
    FxBuildHasher.hash_one((session, slot, subject))
}
