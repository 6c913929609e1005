//! Running one call after another on the same keys, as a transaction does, in steps of a few milliseconds.

use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_resp::Reply;

use crate::keyed::hash::flat::RECORD_BYTES;
use crate::lengthy::Lengthy;
use crate::scope::{Scope, Setting, Told, Unwritten};
use crate::{Access, Call, HASH, Keyspace};

/// Enough for a lookup and a merge in the highest tree. A call that misses more often gets a stack, and waits on that.
const MOST_TRIES: u8 = 10;
/// T17: this many changes of a flat hash take a fraction of the time that mapping it does.
const MOST_REWRITES: u32 = 128;
const EVENTS_IN_A_STEP: usize = 256;

/// [`Keyspace::must_stop`] said so. To go on, repeat the call that returned this, with the same reply.
#[derive(Debug)]
pub struct Stopped;

/// Of a call that has missed pages.
#[derive(Default)]
struct Tries {
    count: u8,
    random: Option<u64>,
}

#[derive(Default)]
pub struct Sequence {
    /// The call has run, and this is left of its reply.
    unwritten: Option<Unwritten>,
    /// The call has begun on a stack of its own.
    lengthy: Option<Box<Lengthy>>,
    tries: Tries,
    is_alone: bool,
    /// How often each large flat hash has been changed.
    rewrites: BTreeMap<Bytes, u32>,
    /// The call has run, and these of its events have yet to become messages.
    events: Told,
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
        while self.unwritten.is_none() && self.lengthy.is_none() && self.events.is_empty() {
            check(keys, reply.position() + call.expected_bytes())?;
            if self.execute(call, keys, first, reply) {
                break;
            }
        }
        while let Some(held_bytes) =
            self.lengthy.as_mut().and_then(|call| call.step(keys, first, &mut self.events, reply))
        {
            check(keys, reply.position().saturating_add(held_bytes))?;
        }
        self.lengthy = None;
        while !self.deliver_some_events(call, keys) {
            check(keys, reply.position())?;
        }
        while self.unwritten.as_mut().is_some_and(|unwritten| unwritten.write_next(keys, reply)) {
            check(keys, reply.position())?;
        }
        self.unwritten = None;
        Ok(())
    }

    /// Returns whether none is left.
    fn deliver_some_events(&mut self, call: &Call, keys: &impl Keyspace) -> bool {
        for (key, event) in self.events.drain(..self.events.len().min(EVENTS_IN_A_STEP)) {
            let messenger = keys.messenger().expect("it wanted events");
            messenger.events().messages(event, call.key(key)).for_each(|message| messenger.deliver(message));
        }
        self.events.is_empty()
    }

    /// Runs a call that is a whole request.
    pub fn run_alone(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        reply: &mut Reply<'_>,
    ) -> Result<(), Stopped> {
        self.is_alone = true;
        self.run(call, keys, 0, reply)
    }

    #[inline]
    fn setting_of(&mut self, call: &Call, keys: &impl Keyspace, first: usize) -> Setting {
        if self.is_alone {
            return Setting::Alone;
        }
        let entry =
            (call.access() == Access::Update && call.key_count() > 0).then(|| keys.get(first)).flatten();
        if !entry.is_some_and(|entry| entry.kind == HASH && entry.value.len() > RECORD_BYTES) {
            return Setting::Step;
        }
        let rewrites = self.rewrites.entry(call.key_bytes(0)).or_default();
        *rewrites += 1;
        if *rewrites > MOST_REWRITES { Setting::Rewriting } else { Setting::Step }
    }

    /// False if it must be run again, once the pages that it missed are loaded.
    fn execute(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        first: usize,
        reply: &mut Reply<'_>,
    ) -> bool {
        let setting = self.setting_of(call, keys, first);
        let events = wants_events(keys).then_some(&mut self.events);
        let mut scope = Scope::new(keys, first);
        scope.events = events;
        scope.setting = setting;
        let (start, Tries { count, random }) = (reply.position(), std::mem::take(&mut self.tries));
        scope.random.set(random);
        call.execute_in(&mut scope, reply);
        let (was_cut_short, has_missed, random) =
            (scope.was_cut_short(), scope.has_missed(), scope.random.get());
        self.unwritten = scope.unwritten;
        if was_cut_short || has_missed {
            debug_assert!(self.events.is_empty(), "S88: it gave up after an event");
            reply.rewind(start);
        }
        if has_missed && !was_cut_short && count < MOST_TRIES {
            self.tries = Tries { count: count + 1, random };
        } else if was_cut_short || has_missed {
            let random = random.unwrap_or_else(|| keys.random());
            match Lengthy::begin(call, keys, first, reply.protocol(), setting, random) {
                Ok(lengthy) => self.lengthy = Some(Box::new(lengthy)),
                Err(error) => reply.error(format_args!("ERR no stack for a long command: {error}")),
            }
        }
        self.tries.count == 0
    }
}

pub(crate) fn wants_events(keys: &impl Keyspace) -> bool {
    keys.messenger().is_some_and(|messenger| !messenger.events().are_none())
}

fn check(keys: &mut impl Keyspace, held_bytes: usize) -> Result<(), Stopped> {
    if keys.must_stop(held_bytes) { Err(Stopped) } else { Ok(()) }
}
