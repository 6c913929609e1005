//! Arguments that several families share.

use std::ops::Range;

use smallvec::SmallVec;
use tenure_collections::Direction;
use tenure_resp::{Reply, Request, parse_integer};

use super::{integer, is};
use crate::failure::{Failure, Outcome, failure};
use crate::key_positions::declared_keys;
use crate::waiting::would_wait;
use crate::{Scope, double};

/// Longer than any keyword.
const KEYWORD_BYTES: usize = 16;
const NOT_POSITIVE: &str = "value is out of range, must be positive";

/// The arguments that are left, to be taken one by one.
pub(super) struct Arguments<'a> {
    request: &'a Request,
    pub position: usize,
}

impl<'a> Arguments<'a> {
    pub fn from(request: &'a Request, position: usize) -> Arguments<'a> {
        Arguments { request, position }
    }

    pub fn left(&self) -> usize {
        self.request.argument_count().saturating_sub(self.position)
    }

    pub fn peek(&self) -> Option<&'a [u8]> {
        (self.left() > 0).then(|| self.request.argument(self.position))
    }

    pub fn operand(&mut self) -> Outcome<&'a [u8]> {
        self.peek().inspect(|_| self.position += 1).ok_or(Failure::Syntax)
    }

    /// The next, in lower case.
    pub fn keyword(&mut self) -> Option<SmallVec<[u8; KEYWORD_BYTES]>> {
        Some(self.operand().ok()?.iter().take(KEYWORD_BYTES).map(u8::to_ascii_lowercase).collect())
    }

    /// Takes the next if it is this keyword.
    pub fn take(&mut self, keyword: &str) -> bool {
        self.peek().is_some_and(|next| is(next, keyword)) && self.operand().is_ok()
    }

    pub fn integer(&mut self) -> Outcome<i64> {
        integer(self.operand()?)
    }

    pub fn end(&self) -> Outcome {
        if self.left() == 0 { Ok(()) } else { Err(Failure::Syntax) }
    }
}

pub(super) fn float(text: &[u8]) -> Outcome<f64> {
    double::parse(text).ok_or(Failure::NotAFloat)
}

/// An integer of at least `least`. Anything else gets the same error.
pub(super) fn at_least(least: i64, text: &[u8], error: &'static str) -> Outcome<u64> {
    parse_integer(text)
        .filter(|&number| number >= least)
        .map(|number| number as u64)
        .ok_or(Failure::Other(error))
}

/// Any integer but the least.
pub(super) fn negatable(text: &[u8]) -> Outcome<i64> {
    let error = || failure!("ERR value is out of range, value must between {} and {}", -i64::MAX, i64::MAX);
    Some(integer(text)?).filter(|&number| number != i64::MIN).ok_or_else(error)
}

/// How many to pop, if the command says.
pub(super) fn pop_count(request: &Request) -> Outcome<Option<u64>> {
    match request.argument_count() {
        2 => Ok(None),
        3 => at_least(0, request.argument(2), NOT_POSITIVE).map(Some),
        _ => Err(Failure::Syntax),
    }
}

/// The ranks from `first` to `last`, which count from the end if they are negative.
pub(super) fn ranks_between(first: i64, last: i64, count: u64) -> Range<u64> {
    let rank = |index: i64| if index < 0 { index + count as i64 } else { index };
    let end = rank(last).saturating_add(1).clamp(0, count as i64);
    rank(first).clamp(0, end) as u64..end as u64
}

/// The first `count` of `ranks` that are met in this direction, after `skipped` others.
pub(super) fn part_of(ranks: Range<u64>, direction: Direction, skipped: u64, count: u64) -> Range<u64> {
    let skipped = skipped.min(ranks.end - ranks.start);
    let count = count.min(ranks.end - ranks.start - skipped);
    match direction {
        Direction::Up => ranks.start + skipped..ranks.start + skipped + count,
        Direction::Down => ranks.end - skipped - count..ranks.end - skipped,
    }
}

/// `numkeys key... end [COUNT count]`, as `ZMPOP` and `LMPOP` take it.
pub(super) struct PopFromAny {
    pub key_count: usize,
    pub direction: Direction,
    pub count: u64,
}

impl PopFromAny {
    /// `ends`: the keywords for the low end and the high one.
    pub fn parse(request: &Request, at: usize, ends: [&str; 2]) -> Outcome<PopFromAny> {
        at_least(1, request.argument(at), "numkeys should be greater than 0")?;
        let key_count = declared_keys(request, at).ok_or(Failure::Syntax)?;
        let mut arguments = Arguments::from(request, at + 1 + key_count);
        let direction = from_end(arguments.operand()?, ends)?;
        let count = match arguments.take("count") {
            true => at_least(1, arguments.operand()?, "count should be greater than 0")?,
            false => 1,
        };
        arguments.end().map(|()| PopFromAny { key_count, direction, count })
    }
}

/// The direction that leads away from the end that is named.
pub(super) fn from_end(name: &[u8], [low, high]: [&str; 2]) -> Outcome<Direction> {
    match name {
        _ if is(name, low) => Ok(Direction::Up),
        _ if is(name, high) => Ok(Direction::Down),
        _ => Err(Failure::Syntax),
    }
}

/// Of a blocking command, which gives it in seconds.
pub(crate) fn timeout_ms(text: &[u8]) -> Outcome<u64> {
    match double::parse(text).ok_or(Failure::Other("timeout is not a float or out of range"))? * 1000.0 {
        ..=-1.0 => Err(Failure::Other("timeout is negative")),
        ms if ms >= i64::MAX as f64 => Err(Failure::Other("timeout is out of range")),
        ms => Ok(ms.ceil() as u64),
    }
}

/// Ends a command that found nothing. A blocking one does not wait in a transaction or a script.
pub(super) fn found_nothing(blocks: bool, keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    if blocks && keys.is_alone() {
        would_wait([""; 0].into_iter(), reply)
    } else {
        reply.null_array()
    }
    Ok(())
}
