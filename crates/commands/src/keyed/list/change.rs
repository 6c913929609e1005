//! Changing a list other than at its ends.

use tenure_collections::{Direction, KeyBuffer};
use tenure_resp::{Reply, Request};

use super::{List, direction, key_of};
use crate::Scope;
use crate::collection::MEMBERS;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::keyed::arguments::{from_end, negatable, ranks_between};
use crate::keyed::integer;

pub(crate) fn lset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut list = List::open(keys, 0)?;
    if list.count() == 0 {
        return Err(Failure::Other("no such key"));
    }
    let index = list.resolve(integer(request.argument(2))?).ok_or(Failure::Other("index out of range"))?;
    let key = key_of(list.place_at(index)?);
    list.0.put(MEMBERS, &key, request.argument(3))?;
    reply.ok();
    list.finish()?.store_telling(keys, [Event::list("lset")])
}

pub(crate) fn linsert(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let is_after = from_end(request.argument(2), ["before", "after"])? == Direction::Down;
    let mut list = List::open(keys, 0)?;
    let is_pivot = |(element, index): (Outcome<&[u8]>, u64)| {
        element.map(|element| (element == request.argument(3)).then_some(index)).transpose()
    };
    let pivot = list.elements(0..list.count(), Direction::Up)?.zip(0..).find_map(is_pivot).transpose()?;
    let Some(pivot) = pivot else {
        reply.integer(if list.count() == 0 { 0 } else { -1 });
        return Ok(());
    };
    list.insert(pivot + u64::from(is_after), request.argument(4))?;
    reply.count(list.count() as usize);
    list.finish()?.store(keys, Event::list("linsert"))
}

pub(crate) fn lrem(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let count = negatable(request.argument(2))?;
    let (mut list, mut found) = (List::open(keys, 0)?, Vec::new());
    for pair in list.0.range(MEMBERS, &[], None, direction(count < 0))? {
        let (key, element) = pair?;
        found.extend((element == request.argument(3)).then(|| KeyBuffer::from_slice(key)));
        if count != 0 && found.len() as u64 == count.unsigned_abs() {
            break;
        }
    }
    reply.count(found.len());
    found.iter().try_for_each(|key| list.0.remove(MEMBERS, key).map(drop))?;
    list.finish()?.store(keys, Event::list("lrem"))
}

pub(crate) fn ltrim(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (first, last) = (integer(request.argument(2))?, integer(request.argument(3))?);
    let mut list = List::open(keys, 0)?;
    let kept = ranks_between(first, last, list.count());
    let event = list.0.exists.then_some(Event::list("ltrim"));
    list.0.trim_to(MEMBERS, kept)?;
    reply.ok();
    list.finish()?.store_telling(keys, event)
}
