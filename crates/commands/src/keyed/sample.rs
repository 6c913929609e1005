//! Choosing members at random, each with the same chance.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_resp::{Protocol, Reply, Request};

use super::MAX_REPLY_BYTES;
use super::arguments::{Arguments, negatable};
use crate::Scope;
use crate::failure::{Failure, Outcome};

/// Of an empty member, in a reply.
const LEAST_REPLY_BYTES: u64 = 6;

/// `count` different ranks below `members`, or all of them if there are no more.
pub(super) fn distinct_ranks(count: u64, members: u64, keys: &Scope<'_>) -> Outcome<Vec<u64>> {
    keys.hold(count.min(members) as usize * size_of::<u64>())?;
    if count >= members {
        return Ok((0..members).collect());
    }
    let mut random = ChaCha8Rng::seed_from_u64(keys.random());
    let ranks = rand::seq::index::sample(&mut random, members as usize, count as usize);
    Ok(ranks.into_iter().map(|rank| rank as u64).collect())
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

    /// `write` replies with the member of a rank, and then with its value if it is told to.
    pub fn reply(
        &self,
        members: u64,
        keys: &Scope<'_>,
        reply: &mut Reply<'_>,
        write: impl Fn(u64, bool, &mut Reply<'_>) -> Outcome,
    ) -> Outcome {
        let (mut random, start) = (ChaCha8Rng::seed_from_u64(keys.random()), reply.position());
        let (count, distinct) = match self.count {
            None if members > 0 => return write(random.random_range(0..members), false, reply),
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
        for number in 0..count as usize {
            if is_paired {
                reply.array(2);
            }
            let rank = distinct.get(number).copied().unwrap_or_else(|| random.random_range(0..members));
            write(rank, self.with_values, reply)?;
            if reply.position() - start > MAX_REPLY_BYTES {
                return Err(Failure::ReplyTooLarge(MAX_REPLY_BYTES));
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
