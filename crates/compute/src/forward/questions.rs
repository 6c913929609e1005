//! A relay's economy: the reads of a hot key that wait together share one question to its owner, and the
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

use crate::operation::{Answer, Operation, Operations};
use crate::work::{Question, VERSION_BYTES, Work};

const REMEMBERED_BYTES: usize = 256 << 10;
const REMEMBERED_KEYS: usize = 256;

#[derive(Clone)]
struct Known {
    version: u128,
    reply: Bytes,
}

/// A question, and the reads that its answer is for.
pub struct Asked {
    key: Bytes,
    session: u64,
    protocol: Protocol,
    known: Option<Known>,
    pub readers: Operations,
}

impl Asked {
    pub fn is_for(&self, read: &Operation) -> bool {
        (self.session, self.protocol, &self.key[..]) == (read.session, read.protocol, read.work.key(0))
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
    /// The id of a question that `read` may be able to join.
    pub fn unsent(&self, read: &Operation) -> Option<usize> {
        self.unsent.get(&topic(read, 0)).copied()
    }

    pub fn ask(&mut self, id: usize, get: &Call, read: &Operation) -> (Work, Asked) {
        self.unsent.insert(topic(read, 0), id);
        let known = self.known.get(get.key(0)).cloned();
        let question = Question { get: get.clone(), known: known.as_ref().map(|known| known.version) };
        let Operation { session, protocol, .. } = *read;
        let asked = Asked { key: get.key_bytes(0), session, protocol, known, readers: Vec::new() };
        (Work::Question(Box::new(question)), asked)
    }

    /// Reads that come after `operation` in its session must not join a question that is ahead of it.
    pub fn close_before(&mut self, operation: &Operation) {
        if !self.unsent.is_empty() {
            for key in 0..operation.work.key_count() {
                self.unsent.remove(&topic(operation, key));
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
            hooks::probe("compute: a relay's value was unchanged");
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

fn topic(operation: &Operation, key: usize) -> u64 {
    FxBuildHasher.hash_one((operation.session, operation.work.key(key)))
}
