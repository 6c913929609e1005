//! Adding to numbers, in strings and in hash fields. An absent number is zero.

use bytes::Bytes;
use tenure_resp::{Reply, Request, parse_integer};

use super::hash_read::hash_fields;
use super::hash_write::set_fields;
use super::string::string_value;
use super::{integer, update};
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
    update(keys, STRING, Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes()))
}

pub(crate) fn incrbyfloat(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let old = Float::parse(string_value(keys)?.unwrap_or(b"0")).ok_or(Failure::NotAFloat)?;
    let step = Float::parse(request.argument(2)).ok_or(Failure::NotAFloat)?;
    let sum = old.sum_as_text(step).ok_or(NOT_FINITE)?;
    reply.bulk(&sum);
    update(keys, STRING, sum.into())
}

pub(crate) fn hincrby(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (name, step) = (request.argument(2), integer(request.argument(3))?);
    let old = parse_integer(hash_fields(keys)?.get(name).unwrap_or(b"0"));
    let sum = old.ok_or(Failure::Other("hash value is not an integer"))?.checked_add(step).ok_or(OVERFLOW)?;
    reply.integer(sum);
    set_fields(keys, [(name, itoa::Buffer::new().format(sum).as_bytes())]).map(drop)
}

pub(crate) fn hincrbyfloat(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (name, step) = (request.argument(2), Float::parse(request.argument(3)).ok_or(Failure::NotAFloat)?);
    if !step.is_finite() {
        return Err(Failure::Other("value is NaN or Infinity"));
    }
    let old = Float::parse(hash_fields(keys)?.get(name).unwrap_or(b"0"));
    let sum = old.ok_or(Failure::Other("hash value is not a float"))?.sum_as_text(step).ok_or(NOT_FINITE)?;
    reply.bulk(&sum);
    set_fields(keys, [(name, sum.as_bytes())]).map(drop)
}
