//! Unions, intersections and differences. Sets and sorted sets file their members alike, so one piece of code
//! serves both, and a set's members have a score of 1.

use std::collections::BTreeMap;

use tenure_collections::member_of;
use tenure_resp::{Reply, Request};

use super::arguments::{Arguments, at_least};
use super::sorted::{Scored, SortedSet, decode_score, reply_members};
use super::{integer, sort_by};
use crate::collection::{MEMBERS, Open};
use crate::events::Event;
use crate::failure::{Failure, Outcome, failure};
use crate::key_positions::declared_keys;
use crate::{SET, SORTED_SET, Scope, double};

pub(crate) const UNION: u8 = 0;
pub(crate) const INTERSECTION: u8 = 1;
pub(crate) const DIFFERENCE: u8 = 2;
const NEGATIVE_LIMIT: &str = "LIMIT can't be negative";

struct Combination<'a> {
    operation: u8,
    /// Each with its weight.
    sources: Vec<(Open<'a>, f64)>,
    aggregate: fn(f64, f64) -> f64,
    /// Zero for none.
    limit: u64,
    with_scores: bool,
}

impl<'a> Combination<'a> {
    fn open(
        operation: u8,
        keys: &'a Scope<'_>,
        numbers: std::ops::Range<usize>,
        may_be_sorted: bool,
    ) -> Outcome<Combination<'a>> {
        let open = |key| {
            keys.hold(size_of::<Open<'_>>())?;
            let is_sorted = may_be_sorted && keys.get(key).is_some_and(|entry| entry.kind == SORTED_SET);
            Ok((Open::existing(keys, key, if is_sorted { SORTED_SET } else { SET })?, 1.0))
        };
        let sources = numbers.map(open).collect::<Outcome<_>>()?;
        Ok(Combination { operation, sources, aggregate: sum, limit: 0, with_scores: false })
    }

    /// `numkeys key... [WEIGHTS weight...] [AGGREGATE how] [WITHSCORES] [LIMIT limit]`, as far as `ending` allows.
    fn parse(
        operation: u8,
        ending: &str,
        request: &Request,
        keys: &'a Scope<'_>,
    ) -> Outcome<Combination<'a>> {
        let first = usize::from(ending == "store");
        if integer(request.argument(first + 1))? < 1 {
            let name = ["zunion", "zinter", "zdiff"][usize::from(operation)];
            return Err(failure!("ERR at least 1 input key is needed for '{name}{ending}' command"));
        }
        let count = declared_keys(request, first + 1).ok_or(Failure::Syntax)?;
        let mut this = Combination::open(operation, keys, first..first + count, true)?;
        let mut arguments = Arguments::from(request, first + 2 + count);
        let is_weighed = operation != DIFFERENCE && ending != "card";
        while let Some(option) = arguments.keyword() {
            match &option[..] {
                b"weights" if is_weighed && arguments.left() >= count => {
                    for (_, weight) in &mut this.sources {
                        let parsed = double::parse(arguments.operand()?);
                        *weight = parsed.ok_or(Failure::Other("weight value is not a float"))?;
                    }
                }
                b"aggregate" if is_weighed => {
                    this.aggregate = match arguments.keyword().as_deref() {
                        Some(b"sum") => sum,
                        Some(b"min") => f64::min,
                        Some(b"max") => f64::max,
                        _ => return Err(Failure::Syntax),
                    }
                }
                b"withscores" if ending.is_empty() => this.with_scores = true,
                b"limit" if ending == "card" => {
                    this.limit = at_least(0, arguments.operand()?, NEGATIVE_LIMIT)?
                }
                _ => return Err(Failure::Syntax),
            }
        }
        Ok(this)
    }

    /// Scores with their members' keys in [`MEMBERS`].
    fn members(&mut self) -> Outcome<Vec<Scored<'_>>> {
        if self.operation != DIFFERENCE {
            self.sources.sort_by_key(|(source, _)| source.count());
        }
        if self.operation == UNION { self.union() } else { self.filtered() }
    }

    fn union(&self) -> Outcome<Vec<Scored<'_>>> {
        let mut scores = BTreeMap::new();
        for (source, weight) in &self.sources {
            for pair in source.iter(MEMBERS)? {
                let (key, value) = pair?;
                let score = or_zero(score_of(value)? * weight);
                scores
                    .entry(key)
                    .and_modify(|total| *total = (self.aggregate)(*total, score))
                    .or_insert(score);
            }
        }
        Ok(scores.into_iter().map(|(key, score)| (score, key)).collect())
    }

    /// The first source's members that are in all of the others, or in none.
    fn filtered(&self) -> Outcome<Vec<Scored<'_>>> {
        let (((first, weight), others), mut members) =
            (self.sources.split_first().expect("there is a key"), Vec::new());
        'members: for pair in first.iter(MEMBERS)? {
            let (key, value) = pair?;
            let mut total = or_zero(score_of(value)? * weight);
            for (other, weight) in others {
                match (other.get(MEMBERS, key)?, self.operation) {
                    (Some(value), INTERSECTION) => total = (self.aggregate)(total, score_of(value)? * weight),
                    (None, DIFFERENCE) => {}
                    _ => continue 'members,
                }
            }
            members.push((total, key));
            if members.len() as u64 == self.limit {
                break;
            }
        }
        Ok(members)
    }
}

fn score_of(value: &[u8]) -> Outcome<f64> {
    Ok(if value.is_empty() { 1.0 } else { decode_score(value)? })
}

fn sum(one: f64, other: f64) -> f64 {
    or_zero(one + other)
}

fn or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score + 0.0 }
}

pub(crate) fn sets<const OPERATION: u8>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let mut combination = Combination::open(OPERATION, keys, 0..request.argument_count() - 1, false)?;
    let members = combination.members()?;
    reply.set(members.len());
    for (_, key) in members {
        keys.work(key.len())?;
        reply.bulk(member_of(key));
    }
    Ok(())
}

pub(crate) fn store_sets<const OPERATION: u8>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let mut set = Open::replacing(keys, 0, SET);
    for (_, key) in Combination::open(OPERATION, keys, 1..request.argument_count() - 1, false)?.members()? {
        set.put_new(MEMBERS, key, &[])?;
    }
    reply.count(set.count() as usize);
    set.finish()?
        .store(keys, Event::set(["sunionstore", "sinterstore", "sdiffstore"][usize::from(OPERATION)]))
}

pub(crate) fn sintercard(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    at_least(1, request.argument(1), "numkeys should be greater than 0")?;
    let count = declared_keys(request, 1)
        .ok_or(Failure::Other("Number of keys can't be greater than number of args"))?;
    let (mut arguments, mut limit) = (Arguments::from(request, 2 + count), 0);
    while arguments.take("limit") {
        limit = at_least(0, arguments.operand()?, NEGATIVE_LIMIT)?;
    }
    arguments.end()?;
    reply.count(
        Combination { limit, ..Combination::open(INTERSECTION, keys, 0..count, false)? }.members()?.len(),
    );
    Ok(())
}

pub(crate) fn sorted<const OPERATION: u8>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let mut combination = Combination::parse(OPERATION, "", request, keys)?;
    let with_scores = combination.with_scores;
    let mut members = combination.members()?;
    sort_by(&mut members, keys, &|one, other| {
        or_zero(one.0).total_cmp(&or_zero(other.0)).then_with(|| member_of(one.1).cmp(member_of(other.1)))
    })?;
    let counted =
        members.iter().map(|&(score, key)| Ok(keys.hold(key.len()).map(|()| (score, member_of(key)))?));
    reply_members(members.len() as u64, counted, with_scores, reply)
}

pub(crate) fn store_sorted<const OPERATION: u8>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let stored = {
        let mut combination = Combination::parse(OPERATION, "store", request, keys)?;
        let members = combination.members()?.into_iter().map(|(score, key)| Ok((score, member_of(key))));
        SortedSet::replace(keys, 0, members, reply)?
    };
    stored.store(keys, Event::sorted(["zunionstore", "zinterstore", "zdiffstore"][usize::from(OPERATION)]))
}

pub(crate) fn zintercard(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(Combination::parse(INTERSECTION, "card", request, keys)?.members()?.len());
    Ok(())
}
