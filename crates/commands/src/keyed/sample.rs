//! Choosing members at random, each with the same chance.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::Pair;
use tenure_resp::{Protocol, Reply, Request};

use super::MAX_REPLY_BYTES;
use super::arguments::{Arguments, negatable};
use crate::Scope;
use crate::failure::{Failure, Outcome};

/// Of an empty member, in a reply.
const LEAST_REPLY_BYTES: u64 = 6;
const DRAWN_AT_ONCE: usize = 128 << 10;
const WRITING_EFFORT: usize = 32;

/// `count` different ranks below `members`, or all of them if there are no more.
pub(super) fn distinct_ranks(count: u64, members: u64, keys: &Scope<'_>) -> Outcome<Vec<u64>> {
    // A shuffle that stops early, and stores only the ranks that it has moved. The library's cannot pause.
    let (mut random, mut moved) = (ChaCha8Rng::seed_from_u64(keys.random()), BTreeMap::new());
    let draw = |place| {
        keys.hold(size_of::<u64>())?;
        let other = if count < members { random.random_range(place..members) } else { place };
        let rank = moved.remove(&place).unwrap_or(place);
        Ok(if other == place { rank } else { moved.insert(other, rank).unwrap_or(other) })
    };
    (0..count.min(members)).map(draw).collect()
}

/// `key [count [WITHVALUES]]`. A negative count allows repeats.
pub(super) struct Sample {
    count: Option<i64>,
    with_values: bool,
}

impl Sample {
    /// `option`: the keyword that asks for values, if the type has any.
    pub fn parse(request: &Request, option: Option<&str>) -> Outcome<Sample> {
        let mut arguments = Arguments::from(request, 3);
        if option.is_none() {
            arguments.end()?;
        }
        let count = request.arguments_from(2).next().map(negatable).transpose()?;
        let with_values = option.is_some_and(|option| arguments.take(option));
        arguments.end()?;
        if with_values && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
            return Err(Failure::Other("value is out of range"));
        }
        Ok(Sample { count, with_values })
    }

    /// `find` gives the entries of some ranks, and `write` replies with a member. Both are told whether values are wanted.
    pub fn reply<'a>(
        &self,
        members: u64,
        keys: &Scope<'_>,
        reply: &mut Reply<'_>,
        find: impl Fn(&[u64], bool) -> Outcome<Vec<Pair<'a>>>,
        write: impl Fn(Pair<'a>, bool, &mut Reply<'_>) -> Outcome,
    ) -> Outcome {
        let (mut random, start) = (ChaCha8Rng::seed_from_u64(keys.random()), reply.position());
        let (count, distinct) = match self.count {
            None if members > 0 => {
                return write(find(&[random.random_range(0..members)], false)?[0], false, reply);
            }
            None => {
                reply.null();
                return Ok(());
            }
            Some(count @ ..0) if members > 0 => (count.unsigned_abs(), Vec::new()),
            Some(count) => (members.min(count as u64), distinct_ranks(count as u64, members, keys)?),
        };
        if count > MAX_REPLY_BYTES as u64 / LEAST_REPLY_BYTES {
            return Err(Failure::ReplyTooLarge(MAX_REPLY_BYTES));
        }
        let is_paired = begin_pairs(count, self.with_values, reply);
        let mut rank_of =
            |number| distinct.get(number).copied().unwrap_or_else(|| random.random_range(0..members));
        for first in (0..count as usize).step_by(DRAWN_AT_ONCE) {
            let ranks: Vec<u64> = (first..count as usize).take(DRAWN_AT_ONCE).map(&mut rank_of).collect();
            for pair in find(&ranks, self.with_values)? {
                keys.work(WRITING_EFFORT + pair.0.len() + pair.1.len())?;
                if is_paired {
                    reply.array(2);
                }
                write(pair, self.with_values, reply)?;
                if reply.position() - start > MAX_REPLY_BYTES {
                    return Err(Failure::ReplyTooLarge(MAX_REPLY_BYTES));
                }
            }
        }
        Ok(())
    }
}

/// Begins an array of members. Returns whether each, with its value, must be an array of its own.
pub(super) fn begin_pairs(count: u64, with_values: bool, reply: &mut Reply<'_>) -> bool {
    let is_paired = with_values && reply.protocol() == Protocol::Resp3;
    reply.array(count as usize * if with_values && !is_paired { 2 } else { 1 });
    is_paired
}
