//! On a relay, the reads of a hot key that wait together share one question to its owner, and the
//! owner sends the value only if it has changed.
//!
//! S16: a read joins only a question that has not been sent, so its answer was true at a moment after it
//! arrived. A remembered value is never served on its own authority, so there is nothing to invalidate.

use std::hash::BuildHasher;

use bytes::{Buf, Bytes};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_commands::Call;
use tenure_host::hooks;
use tenure_resp::Protocol;

use tenure_orders::{Answer, Question, VERSION_BYTES, Work};

const REMEMBERED_BYTES: usize = 256 << 10;
const REMEMBERED_KEYS: usize = 256;

#[derive(Clone)]
struct Known {
    version: u128,
    reply: Bytes,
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
    pub fn is_for(&self, session: u64, protocol: Protocol, key: &[u8]) -> bool {
        (self.session, self.protocol, &self.key[..]) == (session, protocol, key)
    }
}

#[derive(Default)]
pub struct Questions {
    /// Ids, by a hash of session and key.
    unsent: FxHashMap<u64, usize>,
    known: FxHashMap<Bytes, Known>,
    known_bytes: usize,
}

impl Questions {
    /// The id of a question that a read of `key` may be able to join.
    pub fn unsent(&self, session: u64, key: &[u8]) -> Option<usize> {
        self.unsent.get(&topic(session, key)).copied()
    }

    pub fn ask(&mut self, id: usize, get: &Call, session: u64, protocol: Protocol) -> Asked {
        self.unsent.insert(topic(session, get.key(0)), id);
        let known = self.known.get(get.key(0)).cloned();
        let question = Question { get: get.clone(), known: known.as_ref().map(|known| known.version) };
        Asked { work: Work::Question(question.into()), key: get.key_bytes(0), session, protocol, known }
    }

    /// Reads that come after `work` in its session must not join a question that is ahead of it.
    pub fn close_before(&mut self, session: u64, work: &Work) {
        if !self.unsent.is_empty() {
            for key in 0..work.key_count() {
                self.unsent.remove(&topic(session, work.key(key)));
            }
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
            // The store refused it, so it never ran.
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

fn topic(session: u64, key: &[u8]) -> u64 {
    FxBuildHasher.hash_one((session, key))
}
