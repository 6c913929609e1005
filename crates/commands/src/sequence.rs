//! Running one call after another on the same keys, as a transaction does, in steps of a few milliseconds.

use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_resp::Reply;

use crate::command::Uses;
use crate::fields::Fields;
use crate::lengthy::Lengthy;
use crate::open_hash::OpenHash;
use crate::scope::{Scope, Unwritten};
use crate::{Call, HASH, Keyspace};

/// A pass over a shorter hash is as quick as an index.
const LONG_HASH_BYTES: usize = 512;
const HUGE_HASH_BYTES: usize = 512 << 10;
/// Opening a hash costs about this many passes over it.
const USES_BEFORE_OPENING: u8 = 8;
/// Beyond this, the open hashes are closed before another is opened.
const OPEN_BYTES: usize = 16 << 20;
/// Enough for a lookup and a merge in the highest tree. A call that misses more often gets a stack, and waits on that.
const MOST_TRIES: u8 = 10;

/// [`Keyspace::must_stop`] said so. To go on, repeat the call that returned this, with the same reply.
#[derive(Debug)]
pub struct Stopped;

/// Of a call that has missed pages.
#[derive(Default)]
struct Tries {
    count: u8,
    random: Option<u64>,
}

/// Until [`Sequence::finish`], the keyspace may lack some changes, so nothing else may use it.
#[derive(Default)]
pub struct Sequence {
    uses: BTreeMap<Bytes, u8>,
    /// Each with a number of its key.
    open: BTreeMap<Bytes, (usize, OpenHash)>,
    open_bytes: usize,
    /// The call has run, and this is left of its reply.
    unwritten: Option<Box<Unwritten>>,
    /// The call has begun on a stack of its own.
    lengthy: Option<Box<Lengthy>>,
    tries: Tries,
    is_alone: bool,
    has_run_alone: bool,
}

impl Sequence {
    /// Runs a keyed call, whose keys are numbered from `first`, and appends exactly one reply.
    pub fn run(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        first: usize,
        reply: &mut Reply<'_>,
    ) -> Result<(), Stopped> {
        while self.unwritten.is_none() && self.lengthy.is_none() {
            self.check(keys, reply.position() + call.expected_bytes())?;
            self.prepare_hashes(call, keys, first, reply.position())?;
            if self.execute(call, keys, first, reply) {
                break;
            }
        }
        while let Some(held_bytes) = self.lengthy.as_mut().and_then(|call| call.step(keys, first, reply)) {
            self.check(keys, reply.position().saturating_add(held_bytes))?;
        }
        self.lengthy = None;
        while self.unwritten.as_mut().is_some_and(|unwritten| unwritten.write_next(keys, reply)) {
            self.check(keys, reply.position())?;
        }
        self.unwritten = None;
        Ok(())
    }

    /// Runs a call that is a whole request, and finishes.
    pub fn run_alone(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        reply: &mut Reply<'_>,
    ) -> Result<(), Stopped> {
        self.is_alone = true;
        if !self.has_run_alone {
            self.run(call, keys, 0, reply)?;
            self.has_run_alone = true;
        }
        self.finish(keys, reply.position())
    }

    /// Puts what the keyspace lacks. No call may be unfinished. `held_bytes`: the reply so far.
    pub fn finish(&mut self, keys: &mut impl Keyspace, held_bytes: usize) -> Result<(), Stopped> {
        while let Some((_, (key, hash))) = self.open.pop_first() {
            self.close(keys, key, &hash);
            self.check(keys, held_bytes)?;
        }
        Ok(())
    }

    fn check(&self, keys: &mut impl Keyspace, held_bytes: usize) -> Result<(), Stopped> {
        if keys.must_stop(held_bytes.saturating_add(self.open_bytes)) { Err(Stopped) } else { Ok(()) }
    }

    /// False if it must be run again, once the pages that it missed are loaded.
    fn execute(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        first: usize,
        reply: &mut Reply<'_>,
    ) -> bool {
        let mut open = self.open.get_mut(call.key(0)).map(|(_, hash)| hash);
        self.open_bytes -= open.as_deref().map_or(0, OpenHash::memory_bytes);
        let mut scope = Scope::new(keys, first, open.as_deref_mut());
        scope.is_alone = self.is_alone;
        let (start, Tries { count, random }) = (reply.position(), std::mem::take(&mut self.tries));
        scope.random.set(random);
        call.execute_in(&mut scope, reply);
        let (was_cut_short, has_missed, random) =
            (scope.was_cut_short(), scope.has_missed(), scope.random.get());
        self.unwritten = scope.unwritten;
        if was_cut_short || has_missed {
            reply.rewind(start);
        }
        if has_missed && !was_cut_short && count < MOST_TRIES {
            self.tries = Tries { count: count + 1, random };
        } else if was_cut_short || has_missed {
            let random = random.unwrap_or_else(|| keys.random());
            match Lengthy::begin(call, keys, first, reply.protocol(), self.is_alone, random) {
                Ok(lengthy) => self.lengthy = Some(Box::new(lengthy)),
                Err(error) => reply.error(format_args!("ERR no stack for a long command: {error}")),
            }
        }
        match open {
            Some(hash) if keys.get(first).is_some() => self.open_bytes += hash.memory_bytes(),
            Some(_) => drop(self.open.remove(call.key(0))),
            None => {}
        }
        self.tries.count == 0
    }

    fn prepare_hashes(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        first: usize,
        held_bytes: usize,
    ) -> Result<(), Stopped> {
        match call.command().uses {
            Uses::Fields => self.open_if_worthwhile(call, keys, first, held_bytes),
            // The stored value stands in for the open one.
            Uses::Deadline => Ok(()),
            Uses::Presence if call.access() == crate::Access::Read => Ok(()),
            _ if self.open.is_empty() => Ok(()),
            _ => (0..call.key_count()).try_for_each(|number| {
                let Some((key, hash)) = self.open.remove(call.key(number)) else { return Ok(()) };
                self.close(keys, key, &hash);
                self.check(keys, held_bytes)
            }),
        }
    }

    fn open_if_worthwhile(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        key: usize,
        held_bytes: usize,
    ) -> Result<(), Stopped> {
        if !self.open.contains_key(call.key(0)) {
            let length =
                keys.get(key).filter(|entry| entry.kind == HASH).map_or(0, |entry| entry.value.len());
            if length < LONG_HASH_BYTES {
                return Ok(());
            }
            let uses = self.uses.entry(call.key_bytes(0)).or_default();
            // Looking for many names in one pass would be too long a step.
            if *uses < USES_BEFORE_OPENING && (call.is_light() || length < HUGE_HASH_BYTES) {
                *uses += 1;
                return Ok(());
            }
            if self.open_bytes > OPEN_BYTES {
                self.finish(keys, held_bytes)?;
            }
            self.uses.remove(call.key(0));
            // A damaged hash is the command's to report.
            let Some(Ok(stored)) = keys.get(key).map(|entry| Fields::decode(entry.value)) else {
                return Ok(());
            };
            let hash = OpenHash::new(stored);
            self.open_bytes += hash.memory_bytes();
            self.open.insert(call.key_bytes(0), (key, hash));
        }
        while !self.open.get_mut(call.key(0)).expect("it is open").1.index_some() {
            self.check(keys, held_bytes)?;
        }
        Ok(())
    }

    fn close(&mut self, keys: &mut impl Keyspace, key: usize, hash: &OpenHash) {
        self.open_bytes -= hash.memory_bytes();
        if hash.is_changed {
            let deadline_ms =
                keys.get(key).expect("a hash is open only while its key is present").deadline_ms;
            keys.put(key, HASH, deadline_ms, hash.encode());
        }
    }
}
