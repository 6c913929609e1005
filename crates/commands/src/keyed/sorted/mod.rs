//! Sorted sets.
//!
//! [`MEMBERS`] has each [`scattered`] member with its score, and [`ORDER`] has the score and then the member, with
//! no value. A score is eight bytes that sort as the numbers do.

pub(crate) mod range;
pub(crate) mod read;
pub(crate) mod write;

use std::ops::Range;

use tenure_collections::{Direction, Error, KeyBuffer, Map, Mirror, member_of, scattered};
use tenure_resp::Reply;

use super::sample::begin_pairs;
use crate::collection::{Finished, MEMBERS, Open, exactly};
use crate::double::reply_double;
use crate::failure::Outcome;
use crate::{SORTED_SET, Scope};

pub(crate) const ORDER: Map = 1;
const SIGN: u64 = 1 << 63;

const BY_MEMBER: Mirror = Mirror {
    map: MEMBERS,
    original: |(key, score)| {
        let mut ordered = KeyBuffer::from_slice(score);
        ordered.extend_from_slice(member_of(key));
        Ok(ordered)
    },
    image: |key| {
        let (score, member) = key.split_at_checked(size_of::<f64>()).ok_or(Error::Damaged)?;
        Ok((scattered(member), KeyBuffer::from_slice(score)))
    },
};

/// A score and its member.
pub(crate) type Scored<'a> = (f64, &'a [u8]);

/// There is only one zero.
pub(crate) fn encode_score(score: f64) -> [u8; 8] {
    let bits = (score + 0.0).to_bits();
    (if bits & SIGN == 0 { bits | SIGN } else { !bits }).to_be_bytes()
}

pub(crate) fn decode_score(stored: &[u8]) -> Result<f64, Error> {
    let bits = u64::from_be_bytes(exactly(stored)?);
    Ok(f64::from_bits(if bits & SIGN == 0 { !bits } else { bits ^ SIGN }))
}

pub(crate) fn ordered(score: f64, member: &[u8]) -> KeyBuffer {
    let mut key = KeyBuffer::from_slice(&encode_score(score));
    key.extend_from_slice(member);
    key
}

fn scored(key: Result<&[u8], Error>) -> Outcome<Scored<'_>> {
    let (score, member) = key?.split_at_checked(size_of::<f64>()).ok_or(Error::Damaged)?;
    Ok((decode_score(score)?, member))
}

pub(crate) struct SortedSet<'a>(pub Open<'a>);

impl<'a> SortedSet<'a> {
    pub fn open(keys: &'a Scope<'_>, key: usize) -> Outcome<SortedSet<'a>> {
        Open::existing(keys, key, SORTED_SET).map(SortedSet)
    }

    /// Replaces a key with these members, which are distinct, and replies with their number.
    pub fn replace<'m>(
        keys: &Scope<'_>,
        key: usize,
        members: impl IntoIterator<Item = Outcome<Scored<'m>>>,
        reply: &mut Reply<'_>,
    ) -> Outcome<Finished> {
        let mut set = SortedSet(Open::replacing(keys, key, SORTED_SET));
        for scored in members {
            let (score, member) = scored?;
            set.put(member, None, score)?;
        }
        reply.count(set.count() as usize);
        set.finish()
    }

    pub fn count(&self) -> u64 {
        self.0.count()
    }

    pub fn prefetch<'m>(&self, members: impl Iterator<Item = &'m [u8]>) -> Outcome {
        Ok(self.0.prefetch(MEMBERS, members.map(scattered))?)
    }

    pub fn score(&self, member: &[u8]) -> Outcome<Option<f64>> {
        Ok(self.0.get(MEMBERS, &scattered(member))?.map(decode_score).transpose()?)
    }

    /// `old`: the score that it has.
    pub fn put(&mut self, member: &[u8], old: Option<f64>, score: f64) -> Outcome {
        match old {
            Some(old) if old == score => return Ok(()),
            Some(old) => {
                self.0.replace_present(MEMBERS, &scattered(member), &encode_score(score))?;
                self.0.remove_present(ORDER, &ordered(old, member))?;
            }
            None => self.0.put_new(MEMBERS, &scattered(member), &encode_score(score))?,
        }
        Ok(self.0.put_new(ORDER, &ordered(score, member), &[])?)
    }

    /// It must be there, with this score.
    pub fn remove(&mut self, (score, member): Scored<'_>) -> Outcome {
        self.0.remove_present(MEMBERS, &scattered(member))?;
        Ok(self.0.remove_present(ORDER, &ordered(score, member))?)
    }

    /// Removes the members of these ranks, and finishes.
    pub fn finish_without(mut self, ranks: Range<u64>) -> Outcome<Finished> {
        self.0.trim_off(ORDER, Some(BY_MEMBER), ranks)?;
        self.finish()
    }

    /// How many members come before this one, which need not be there.
    pub fn rank(&self, (score, member): Scored<'_>) -> Outcome<u64> {
        Ok(self.0.rank(ORDER, &ordered(score, member))?)
    }

    pub fn at(&self, rank: u64) -> Outcome<Scored<'_>> {
        self.ranks(rank..rank + 1, Direction::Up)?.next().ok_or(Error::Damaged)?
    }

    pub fn ranks(
        &self,
        ranks: Range<u64>,
        direction: Direction,
    ) -> Outcome<impl Iterator<Item = Outcome<Scored<'_>>>> {
        Ok(self.0.ranks(ORDER, ranks, direction)?.keys().map(scored))
    }

    /// The lowest `limit` members with these scores.
    pub fn scores(
        &self,
        scores: Range<f64>,
        limit: u64,
    ) -> Outcome<impl Iterator<Item = Outcome<Scored<'_>>>> {
        let [start, end] = [scores.start, scores.end].map(encode_score);
        Ok(self.0.range(ORDER, &start, Some(&end), Direction::Up)?.limit(limit).keys().map(scored))
    }

    /// About how many members have these scores.
    pub fn estimate(&self, scores: Range<f64>) -> Outcome<u64> {
        Ok(self.0.estimate(ORDER, &encode_score(scores.start), &encode_score(scores.end))?)
    }

    pub fn finish(self) -> Outcome<Finished> {
        self.0.finish()
    }
}

/// An array of `count` members.
pub(super) fn reply_members<'a>(
    count: u64,
    members: impl IntoIterator<Item = Outcome<Scored<'a>>>,
    with_scores: bool,
    reply: &mut Reply<'_>,
) -> Outcome {
    let is_paired = begin_pairs(count, with_scores, reply);
    for scored in members {
        if is_paired {
            reply.array(2);
        }
        reply_member(scored?, with_scores, reply);
    }
    Ok(())
}

fn reply_member((score, member): Scored<'_>, with_score: bool, reply: &mut Reply<'_>) {
    reply.bulk(member);
    if with_score {
        reply_double(score, reply);
    }
}

fn reply_score(score: Option<f64>, reply: &mut Reply<'_>) {
    match score {
        Some(score) => reply_double(score, reply),
        None => reply.null(),
    }
}

/// For the commands that begin at either end.
pub(crate) const LOWEST: bool = false;
pub(crate) const HIGHEST: bool = true;

fn direction(from_highest: bool) -> Direction {
    if from_highest { Direction::Down } else { Direction::Up }
}
