//! Commands on a range of members. However it is given, it is first turned into ranks, unless it is only read, and by score.

use std::ops::Range;

use tenure_collections::{Direction, KeyBuffer};
use tenure_resp::{Reply, Request};

use super::{ORDER, SortedSet, direction, encode_score, reply_members, scored};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::keyed::arguments::{Arguments, part_of, ranks_between};
use crate::keyed::integer;
use crate::{Scope, double};

/// How a range is given.
pub(crate) const BY_RANK: u8 = 0;
pub(crate) const BY_SCORE: u8 = 1;
pub(crate) const BY_NAME: u8 = 2;

/// It is quicker to pass this many members than to find ranks.
const MOST_PASSED: i64 = 128;

enum Span {
    Ranks(i64, i64),
    /// The first score in it, and the first beyond it. `None` is beyond infinity.
    Scores([Option<f64>; 2]),
    /// Likewise, for members that have one score.
    Names([Option<KeyBuffer>; 2]),
}

impl Span {
    fn parse(by: u8, low: &[u8], high: &[u8]) -> Outcome<Span> {
        Ok(match by {
            BY_RANK => Span::Ranks(integer(low)?, integer(high)?),
            BY_SCORE => Span::Scores([score_bound(low, false)?, score_bound(high, true)?]),
            _ => Span::Names([name_bound(low, false)?, name_bound(high, true)?]),
        })
    }

    fn ranks(&self, set: &SortedSet<'_>, direction: Direction) -> Outcome<Range<u64>> {
        let count = set.count();
        let [start, end] = match self {
            _ if count == 0 => return Ok(0..0),
            &Span::Ranks(first, last) => {
                let ranks = ranks_between(first, last, count);
                return Ok(part_of(0..count, direction, ranks.start, ranks.end - ranks.start));
            }
            Span::Scores(bounds) => {
                bounds.map(|bound| bound.map_or(Ok(count), |score| set.rank((score, &[]))))
            }
            Span::Names(bounds) => {
                let score = set.at(0)?.0;
                if set.at(count - 1)?.0 != score {
                    return first_run(set, bounds, direction);
                }
                bounds
                    .each_ref()
                    .map(|bound| bound.as_ref().map_or(Ok(count), |name| set.rank((score, name))))
            }
        };
        let (start, end) = (start?, end?);
        Ok(start..end.max(start))
    }
}

/// Where scores differ, names have no order. The range then runs from the first member that is not short of it to
/// the first that is beyond it, as it does in a small set in Valkey.
fn first_run(
    set: &SortedSet<'_>,
    bounds: &[Option<KeyBuffer>; 2],
    direction: Direction,
) -> Outcome<Range<u64>> {
    let is_below = |bound: usize, name: &[u8]| bounds[bound].as_ref().is_none_or(|bound| name < &bound[..]);
    let is_empty = bounds[0].as_ref().is_none_or(|start| !is_below(1, start));
    if is_empty || is_below(0, set.at(set.count() - 1)?.1) || !is_below(1, set.at(0)?.1) {
        return Ok(0..0);
    }
    let (mut skipped, mut count) = (0, 0);
    for scored in set.ranks(0..set.count(), direction)? {
        let name = scored?.1;
        let (is_short, is_beyond) = match direction {
            Direction::Up => (is_below(0, name), !is_below(1, name)),
            Direction::Down => (!is_below(1, name), is_below(0, name)),
        };
        match count {
            0 if is_short => skipped += 1,
            _ if is_beyond => break,
            _ => count += 1,
        }
    }
    Ok(part_of(0..set.count(), direction, skipped, count))
}

fn score_bound(text: &[u8], is_high: bool) -> Outcome<Option<f64>> {
    let (is_open, text) = text.strip_prefix(b"(").map_or((false, text), |rest| (true, rest));
    let score = double::parse_loosely(text).ok_or(Failure::Other("min or max is not a float"))?;
    Ok(if is_open == is_high { Some(score) } else { (score < f64::INFINITY).then(|| score.next_up()) })
}

fn name_bound(text: &[u8], is_high: bool) -> Outcome<Option<KeyBuffer>> {
    match text {
        b"-" => Ok(Some(KeyBuffer::new())),
        b"+" => Ok(None),
        [mark @ (b'(' | b'['), name @ ..] => {
            let mut name = KeyBuffer::from_slice(name);
            name.extend(((*mark == b'(') != is_high).then_some(0));
            Ok(Some(name))
        }
        _ => Err(Failure::Other("min or max not valid string range item")),
    }
}

/// `low high [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]`
struct Query {
    span: Span,
    direction: Direction,
    /// A negative offset gives nothing, and a negative count everything.
    limit: (i64, i64),
    with_scores: bool,
}

impl Query {
    /// `form`: how the range is given and whether it is reversed, unless options say.
    fn parse(request: &Request, at: usize, form: Option<(u8, bool)>, may_score: bool) -> Outcome<Query> {
        let (mut by, mut is_reversed) = form.unzip();
        let (mut limit, mut with_scores) = ((0, -1), false);
        let mut arguments = Arguments::from(request, at + 2);
        while let Some(option) = arguments.keyword() {
            match &option[..] {
                b"withscores" if may_score => with_scores = true,
                b"limit" if arguments.left() >= 2 => limit = (arguments.integer()?, arguments.integer()?),
                b"rev" if is_reversed.is_none() => is_reversed = Some(true),
                b"byscore" if by.is_none() => by = Some(BY_SCORE),
                b"bylex" if by.is_none() => by = Some(BY_NAME),
                _ => return Err(Failure::Syntax),
            }
        }
        let (by, is_reversed) = (by.unwrap_or(BY_RANK), is_reversed == Some(true));
        if by == BY_RANK && limit.1 != -1 {
            return Err(Failure::Other(
                "syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            ));
        } else if by == BY_NAME && with_scores {
            return Err(Failure::Other("syntax error, WITHSCORES not supported in combination with BYLEX"));
        }
        let (low, high) = if is_reversed && by != BY_RANK { (at + 1, at) } else { (at, at + 1) };
        let span = Span::parse(by, request.argument(low), request.argument(high))?;
        let limit = if by == BY_RANK { (0, -1) } else { limit };
        Ok(Query { span, direction: direction(is_reversed), limit, with_scores })
    }

    fn ranks(&self, set: &SortedSet<'_>) -> Outcome<Range<u64>> {
        let ranks = self.span.ranks(set, self.direction)?;
        Ok(part_of(ranks, self.direction, self.limit.0 as u64, self.limit.1 as u64))
    }

    fn reply(&self, keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
        let set = SortedSet::open(keys, 0)?;
        if let (&Span::Scores([Some(low), high]), (passed @ 0..=MOST_PASSED, count)) =
            (&self.span, self.limit)
        {
            let (low, high) = (encode_score(low), high.map(encode_score));
            let cursor = set.0.range(ORDER, &low, high.as_ref().map(|high| &high[..]), self.direction)?;
            let keys = cursor.limit((count as u64).saturating_add(passed as u64)).keys();
            let members = keys.map(scored).collect::<Outcome<Vec<_>>>()?;
            let members = members.get(passed as usize..).unwrap_or_default();
            return reply_members(
                members.len() as u64,
                members.iter().copied().map(Ok),
                self.with_scores,
                reply,
            );
        }
        let ranks = self.ranks(&set)?;
        reply_members(ranks.end - ranks.start, set.ranks(ranks, self.direction)?, self.with_scores, reply)
    }
}

pub(crate) fn zrange(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    Query::parse(request, 2, None, true)?.reply(keys, reply)
}

pub(crate) fn zrangeby<const BY: u8, const END: bool>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    Query::parse(request, 2, Some((BY, END)), true)?.reply(keys, reply)
}

pub(crate) fn zrangestore(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let query = Query::parse(request, 3, None, false)?;
    let stored = {
        let source = SortedSet::open(keys, 1)?;
        SortedSet::replace(keys, 0, source.ranks(query.ranks(&source)?, Direction::Up)?, reply)?
    };
    stored.store(keys, Event::sorted("zrangestore"))
}

pub(crate) fn zcount<const BY: u8>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    count_range(BY, request, keys, reply).map(drop)
}

pub(crate) fn zremrange<const BY: u8>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let (set, ranks) = count_range(BY, request, keys, reply)?;
    let name = ["zremrangebyrank", "zremrangebyscore", "zremrangebylex"][usize::from(BY)];
    set.finish_without(ranks)?.store(keys, Event::sorted(name))
}

fn count_range<'a>(
    by: u8,
    request: &Request,
    keys: &'a Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome<(SortedSet<'a>, Range<u64>)> {
    let span = Span::parse(by, request.argument(2), request.argument(3))?;
    let set = SortedSet::open(keys, 0)?;
    let ranks = span.ranks(&set, Direction::Up)?;
    reply.count((ranks.end - ranks.start) as usize);
    Ok((set, ranks))
}
