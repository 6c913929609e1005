//! Reading lists.

use tenure_collections::Direction;
use tenure_resp::{Reply, Request};

use super::{List, direction};
use crate::Scope;
use crate::failure::{Failure, Outcome};
use crate::keyed::arguments::{Arguments, at_least, negatable, part_of, ranks_between};
use crate::keyed::integer;

pub(crate) fn llen(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(List::open(keys, 0)?.count() as usize);
    Ok(())
}

pub(crate) fn lindex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let list = List::open(keys, 0)?;
    let index = if list.count() > 0 { list.resolve(integer(request.argument(2))?) } else { None };
    match index {
        Some(index) => list.reply_elements(index..index + 1, Direction::Up, reply)?,
        None => reply.null(),
    }
    Ok(())
}

pub(crate) fn lrange(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (first, last) = (integer(request.argument(2))?, integer(request.argument(3))?);
    let list = List::open(keys, 0)?;
    let indices = ranks_between(first, last, list.count());
    reply.array((indices.end - indices.start) as usize);
    list.reply_elements(indices, Direction::Up, reply)
}

pub(crate) fn lpos(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut rank, mut count, mut most_looks) = (1, None, 0);
    let mut arguments = Arguments::from(request, 3);
    while let Some(option) = arguments.keyword() {
        match (&option[..], arguments.operand()?) {
            (b"rank", b"0") => {
                return Err(Failure::Other(
                    "RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list",
                ));
            }
            (b"rank", text) => rank = negatable(text)?,
            (b"count", text) => count = Some(at_least(0, text, "COUNT can't be negative")?),
            (b"maxlen", text) => most_looks = at_least(0, text, "MAXLEN can't be negative")?,
            _ => return Err(Failure::Syntax),
        }
    }
    let or_all = |limit: u64| if limit == 0 { u64::MAX } else { limit };
    let (list, direction) = (List::open(keys, 0)?, direction(rank < 0));
    let indices = part_of(0..list.count(), direction, 0, or_all(most_looks));
    let (mut skipped, mut found) = (1, Vec::new());
    for (element, looks) in list.elements(indices, direction)?.zip(0..) {
        if element? != request.argument(2) {
            continue;
        } else if skipped < rank.abs() {
            skipped += 1;
            continue;
        }
        found.push(if rank < 0 { list.count() - 1 - looks } else { looks });
        if found.len() as u64 == count.map_or(1, or_all) {
            break;
        }
    }
    match count {
        Some(_) => reply.array(found.len()),
        None if found.is_empty() => reply.null(),
        None => {}
    }
    found.into_iter().try_for_each(|index| keys.hold(0).map(|()| reply.count(index as usize)))?;
    Ok(())
}
