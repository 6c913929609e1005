//! `SET` and the other commands that replace a whole string.

use std::mem::discriminant;

use tenure_resp::{Reply, Request};

use super::deadline::Unit;
use super::string::string_value;
use super::{check_size, is, store};
use crate::failure::{Failure, Outcome};
use crate::{Access, Keyspace, STRING};

#[derive(Clone, Copy)]
enum Condition<'a> {
    Absent,
    Present,
    Equals(&'a [u8]),
}

#[derive(Default)]
struct Options<'a> {
    condition: Option<Condition<'a>>,
    expiry: Option<(Unit, &'a [u8])>,
    keep_deadline: bool,
    return_old: bool,
}

impl<'a> Options<'a> {
    /// An option may be repeated, but not combined with a rival.
    #[inline]
    fn parse(request: &'a Request) -> Outcome<Options<'a>> {
        let mut options = Options::default();
        let mut arguments = request.arguments_from(3);
        while let Some(option) = arguments.next() {
            let mut operand = || arguments.next().ok_or(Failure::Syntax);
            if let Some(unit) = Unit::of_option(option) {
                if options.expiry.replace((unit, operand()?)).is_some_and(|(earlier, _)| earlier != unit) {
                    return Err(Failure::Syntax);
                }
            } else if is(option, "nx") {
                options.require(Condition::Absent)?;
            } else if is(option, "xx") {
                options.require(Condition::Present)?;
            } else if is(option, "ifeq") {
                options.require(Condition::Equals(operand()?))?;
            } else if is(option, "get") {
                options.return_old = true;
            } else if is(option, "keepttl") {
                options.keep_deadline = true;
            } else {
                return Err(Failure::Syntax);
            }
        }
        if options.keep_deadline && options.expiry.is_some() { Err(Failure::Syntax) } else { Ok(options) }
    }

    fn require(&mut self, condition: Condition<'a>) -> Outcome {
        match self.condition.replace(condition) {
            Some(Condition::Equals(_)) => Err(Failure::Syntax),
            Some(earlier) if discriminant(&earlier) != discriminant(&condition) => Err(Failure::Syntax),
            _ => Ok(()),
        }
    }
}

#[inline]
pub(crate) fn access(request: &Request) -> Access {
    match Options::parse(request) {
        Ok(Options { condition: None, keep_deadline: false, return_old: false, .. }) => Access::Overwrite,
        _ => Access::Update,
    }
}

#[inline]
pub(crate) fn set(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    let options = Options::parse(request)?;
    let deadline_ms = match options.expiry {
        Some((unit, amount)) => Some(unit.parse_positive(amount, keys.now_ms(), "set")?),
        None if options.keep_deadline => keys.get(0).and_then(|entry| entry.deadline_ms),
        None => None,
    };
    let allowed = match options.condition {
        None => true,
        Some(Condition::Absent) => keys.get(0).is_none(),
        Some(Condition::Present) => keys.get(0).is_some(),
        Some(Condition::Equals(expected)) => string_value(keys)? == Some(expected),
    };
    match (options.return_old, allowed) {
        (true, _) => reply.bulk_or_null(string_value(keys)?),
        (false, true) => reply.ok(),
        (false, false) => reply.null(),
    }
    if allowed { store(keys, STRING, deadline_ms, request.argument_bytes(2)) } else { Ok(()) }
}

pub(crate) fn mset(request: &Request, keys: &mut dyn Keyspace, reply: &mut Reply<'_>) -> Outcome {
    reply.ok();
    store_pairs(request, keys)
}

fn store_pairs(request: &Request, keys: &mut dyn Keyspace) -> Outcome {
    request.arguments_from(2).step_by(2).try_for_each(|value| check_size(keys, value.len()))?;
    for key in 0..request.argument_count() / 2 {
        keys.put(key, STRING, None, request.argument_bytes(2 + key * 2));
    }
    Ok(())
}
