//! Adding, removing and popping members.

use tenure_collections::Direction;
use tenure_resp::{Reply, Request};

use super::{Scored, SortedSet, direction, reply_member, reply_members, reply_score};
use crate::Scope;
use crate::database::plain_name;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::keyed::arguments::{Arguments, PopFromAny, float, found_nothing, part_of, pop_count, timeout_ms};

#[derive(Default)]
pub(in crate::keyed) struct Adding {
    pub only_new: bool,
    pub only_existing: bool,
    pub counts_changes: bool,
    only_greater: bool,
    only_less: bool,
    increments: bool,
}

impl Adding {
    /// Takes the options. Those about scores are only for `ZADD`.
    pub fn parse(arguments: &mut Arguments<'_>, has_scores: bool) -> Adding {
        let mut adding = Adding::default();
        loop {
            *match () {
                () if arguments.take("nx") => &mut adding.only_new,
                () if arguments.take("xx") => &mut adding.only_existing,
                () if arguments.take("ch") => &mut adding.counts_changes,
                () if has_scores && arguments.take("gt") => &mut adding.only_greater,
                () if has_scores && arguments.take("lt") => &mut adding.only_less,
                () if has_scores && arguments.take("incr") => &mut adding.increments,
                () => return adding,
            } = true;
        }
    }

    pub fn add(&self, members: &[Scored<'_>], keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
        let mut set = SortedSet::open(keys, 0)?;
        set.prefetch(members.iter().map(|&(_, member)| member))?;
        let (mut counted, mut last) = (0, None);
        for &(score, member) in members {
            let old = set.score(member)?;
            if if old.is_some() { self.only_new } else { self.only_existing } {
                continue;
            }
            let score = old.filter(|_| self.increments).map_or(score, |old| old + score);
            if score.is_nan() {
                return Err(Failure::Other("resulting score is not a number (NaN)"));
            }
            if old.is_some_and(|old| self.only_greater && score <= old || self.only_less && score >= old) {
                continue;
            }
            set.put(member, old, score)?;
            counted += usize::from(old.is_none_or(|old| self.counts_changes && old != score));
            last = Some(score);
        }
        if self.increments {
            reply_score(last, reply)
        } else {
            reply.count(counted)
        }
        set.finish()?.store(keys, Event::sorted(if self.increments { "zincr" } else { "zadd" }))
    }
}

pub(crate) fn zadd(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    add_scored(request, false, keys, reply)
}

pub(crate) fn zincrby(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    add_scored(request, true, keys, reply)
}

fn add_scored(request: &Request, increments: bool, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut arguments = Arguments::from(request, 2);
    let mut adding = Adding::parse(&mut arguments, true);
    adding.increments |= increments;
    if arguments.left() == 0 || !arguments.left().is_multiple_of(2) {
        return Err(Failure::Syntax);
    } else if adding.only_new && adding.only_existing {
        return Err(Failure::Other("XX and NX options at the same time are not compatible"));
    } else if u8::from(adding.only_new) + u8::from(adding.only_greater) + u8::from(adding.only_less) > 1 {
        return Err(Failure::Other("GT, LT, and/or NX options at the same time are not compatible"));
    } else if adding.increments && arguments.left() > 2 {
        return Err(Failure::Other("INCR option supports a single increment-element pair"));
    }
    let members = (0..arguments.left() / 2).map(|_| Ok((float(arguments.operand()?)?, arguments.operand()?)));
    adding.add(&members.collect::<Outcome<Vec<_>>>()?, keys, reply)
}

pub(crate) fn zrem(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut set = SortedSet::open(keys, 0)?;
    set.prefetch(request.arguments_from(2))?;
    let before = set.count();
    for member in request.arguments_from(2) {
        if let Some(score) = set.score(member)? {
            set.remove((score, member))?;
        }
    }
    reply.count((before - set.count()) as usize);
    set.finish()?.store(keys, Event::sorted("zrem"))
}

fn popped(end: Direction) -> Event {
    Event::sorted(if end == Direction::Up { "zpopmin" } else { "zpopmax" })
}

pub(crate) fn zpop<const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let count = pop_count(request)?;
    let set = SortedSet::open(keys, 0)?;
    let ranks = part_of(0..set.count(), direction(END), 0, count.unwrap_or(1));
    if count.is_none() && !ranks.is_empty() {
        reply.array(2);
        reply_member(set.at(ranks.start)?, true, reply);
    } else {
        reply_members(ranks.end - ranks.start, set.ranks(ranks.clone(), direction(END))?, true, reply)?;
    }
    set.finish_without(ranks)?.store(keys, popped(direction(END)))
}

pub(crate) fn bzpop<const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let key_count = request.argument_count() - 2;
    timeout_ms(request.argument(key_count + 1))?;
    let Some((key, set)) = first_with_members(keys, key_count)? else {
        return found_nothing(true, keys, reply);
    };
    let ranks = part_of(0..set.count(), direction(END), 0, 1);
    reply.array(3);
    reply.bulk(plain_name(request.argument(1 + key)));
    reply_member(set.at(ranks.start)?, true, reply);
    set.finish_without(ranks)?.store(keys, popped(direction(END)))
}

pub(crate) fn zmpop<const BLOCKS: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let at = 1 + usize::from(BLOCKS);
    let PopFromAny { key_count, direction, count } = PopFromAny::parse(request, at, ["min", "max"])?;
    if BLOCKS {
        timeout_ms(request.argument(1))?;
    }
    let Some((key, set)) = first_with_members(keys, key_count)? else {
        return found_nothing(BLOCKS, keys, reply);
    };
    let ranks = part_of(0..set.count(), direction, 0, count);
    reply.array(2);
    reply.bulk(plain_name(request.argument(at + 1 + key)));
    reply_pairs(&set, ranks.clone(), direction, reply)?;
    set.finish_without(ranks)?.store(keys, popped(direction))
}

/// Each member and its score are an array, in either protocol.
fn reply_pairs(
    set: &SortedSet<'_>,
    ranks: std::ops::Range<u64>,
    direction: Direction,
    reply: &mut Reply<'_>,
) -> Outcome {
    reply.array((ranks.end - ranks.start) as usize);
    for scored in set.ranks(ranks, direction)? {
        reply.array(2);
        reply_member(scored?, true, reply);
    }
    Ok(())
}

fn first_with_members<'a>(keys: &'a Scope<'_>, key_count: usize) -> Outcome<Option<(usize, SortedSet<'a>)>> {
    let key = (0..key_count).find(|&key| keys.get(key).is_some());
    key.map(|key| Ok((key, SortedSet::open(keys, key)?))).transpose()
}
