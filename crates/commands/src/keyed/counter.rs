//! Adding to numbers, in strings and in hash fields. An absent number is zero.

use bytes::Bytes;
use tenure_resp::{Reply, Request, parse_integer};

use super::hash;
use super::string::string_value;
use super::{integer, update};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::float::Float;
use crate::{STRING, Scope};

const OVERFLOW: Failure = Failure::Other("increment or decrement would overflow");
const NOT_FINITE: Failure = Failure::Other("increment would produce NaN or Infinity");

pub(crate) fn incr(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    add(1, keys, reply)
}

pub(crate) fn decr(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    add(-1, keys, reply)
}

pub(crate) fn incrby(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    add(integer(request.argument(2))?, keys, reply)
}

pub(crate) fn decrby(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let step = integer(request.argument(2))?.checked_neg();
    add(step.ok_or(Failure::Other("decrement would overflow"))?, keys, reply)
}

fn add(step: i64, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let sum = integer(string_value(keys)?.unwrap_or(b"0"))?.checked_add(step).ok_or(OVERFLOW)?;
    reply.integer(sum);
    update(
        keys,
        STRING,
        Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes()),
        Event::string("incrby"),
    )
}

pub(crate) fn incrbyfloat(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let old = Float::parse(string_value(keys)?.unwrap_or(b"0")).ok_or(Failure::NotAFloat)?;
    let step = Float::parse(request.argument(2)).ok_or(Failure::NotAFloat)?;
    let sum = old.sum_as_text(step).ok_or(NOT_FINITE)?;
    reply.bulk(&sum);
    update(keys, STRING, sum.into(), Event::string("incrbyfloat"))
}

pub(crate) fn hincrby(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (name, step) = (request.argument(2), integer(request.argument(3))?);
    hash::write::update(name, Event::hash("hincrby"), keys, |old| {
        let old = parse_integer(old.unwrap_or(b"0")).ok_or(Failure::Other("hash value is not an integer"))?;
        let sum = old.checked_add(step).ok_or(OVERFLOW)?;
        reply.integer(sum);
        Ok(sum.to_string())
    })
}

pub(crate) fn hincrbyfloat(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (name, step) = (request.argument(2), Float::parse(request.argument(3)).ok_or(Failure::NotAFloat)?);
    if !step.is_finite() {
        return Err(Failure::Other("value is NaN or Infinity"));
    }
    hash::write::update(name, Event::hash("hincrbyfloat"), keys, |old| {
        let old = Float::parse(old.unwrap_or(b"0")).ok_or(Failure::Other("hash value is not a float"))?;
        old.sum_as_text(step).ok_or(NOT_FINITE).inspect(|sum| reply.bulk(sum))
    })
}
