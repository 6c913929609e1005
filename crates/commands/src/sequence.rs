//! Running one call after another on the same keys, as a transaction does, in steps of a few milliseconds.

use tenure_resp::Reply;

use crate::events::{Left, announce};
use crate::lengthy::Lengthy;
use crate::scope::{Scope, Unwritten};
use crate::{Call, Keyspace};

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

#[derive(Default)]
pub struct Sequence {
    /// The call has run, and this is left of its reply.
    unwritten: Option<Unwritten>,
    /// The call has begun on a stack of its own.
    lengthy: Option<Box<Lengthy>>,
    tries: Tries,
    is_alone: bool,
    /// What the call has changed, if events are wanted.
    changes: Option<Vec<(usize, Left)>>,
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
            check(keys, reply.position() + call.expected_bytes())?;
            if self.execute(call, keys, first, reply) {
                break;
            }
        }
        while let Some(held_bytes) =
            self.lengthy.as_mut().and_then(|call| call.step(keys, first, self.changes.as_mut(), reply))
        {
            check(keys, reply.position().saturating_add(held_bytes))?;
        }
        self.lengthy = None;
        if let Some((changes, messenger)) = self.changes.take().zip(keys.messenger()) {
            announce(call, &changes, messenger);
        }
        while self.unwritten.as_mut().is_some_and(|unwritten| unwritten.write_next(keys, reply)) {
            check(keys, reply.position())?;
        }
        self.unwritten = None;
        Ok(())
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

    /// False if it must be run again, once the pages that it missed are loaded.
    fn execute(
        &mut self,
        call: &Call,
        keys: &mut impl Keyspace,
        first: usize,
        reply: &mut Reply<'_>,
    ) -> bool {
        self.changes = keys.messenger().is_some_and(|it| !it.events().are_none()).then(Vec::new);
        let mut scope = Scope::new(keys, first);
        scope.changes = self.changes.as_mut();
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
        self.tries.count == 0
    }
}

fn check(keys: &mut impl Keyspace, held_bytes: usize) -> Result<(), Stopped> {
    if keys.must_stop(held_bytes) { Err(Stopped) } else { Ok(()) }
}
