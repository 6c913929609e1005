//! `SET` and the other commands that replace a whole string.

use std::mem::discriminant;
use std::ops::Range;

use tenure_resp::{Reply, Request, parse_integer};

use super::deadline::Unit;
use super::string::string_value;
use super::{check_size, is, store, whole_pairs};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::key_positions::declared_pairs;
use crate::{Access, STRING, Scope};

const SET: &[Event] = &[Event::string("set")];
const SET_WITH_DEADLINE: &[Event] = &[SET[0], Event::EXPIRE];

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
    fn parse(request: &'a Request, first: usize) -> Outcome<Options<'a>> {
        let mut options = Options::default();
        let mut arguments = request.arguments_from(first);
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

    #[inline]
    fn deadline_ms(&self, keys: &Scope<'_>, command: &'static str) -> Outcome<Option<u64>> {
        self.expiry.map(|(unit, amount)| unit.parse_positive(amount, keys, command)).transpose()
    }

    #[inline]
    fn events(&self) -> &'static [Event] {
        if self.expiry.is_some() { SET_WITH_DEADLINE } else { SET }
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
    match Options::parse(request, 3) {
        Ok(Options { condition: None, keep_deadline: false, return_old: false, .. }) => Access::Overwrite,
        _ => Access::Update,
    }
}

pub(crate) fn returns_old_value(request: &Request) -> bool {
    Options::parse(request, 3).is_ok_and(|options| options.return_old)
}

pub(crate) fn needs_value(request: &Request) -> bool {
    Options::parse(request, 3)
        .is_ok_and(|options| options.return_old || matches!(options.condition, Some(Condition::Equals(_))))
}

#[inline]
pub(crate) fn set(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let options = Options::parse(request, 3)?;
    let deadline_ms = match options.keep_deadline {
        true => keys.get(0).and_then(|entry| entry.own_deadline_ms()),
        false => options.deadline_ms(keys, "set")?,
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
    if allowed {
        store(keys, STRING, deadline_ms, request.argument_bytes(2), options.events())
    } else {
        Ok(())
    }
}

pub(crate) fn setnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let absent = keys.get(0).is_none();
    reply.count(absent.into());
    if absent { store(keys, STRING, None, request.argument_bytes(2), SET) } else { Ok(()) }
}

pub(crate) fn setex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let deadline_ms = Unit::SecondsFromNow.parse_positive(request.argument(2), keys, "setex")?;
    reply.ok();
    store(keys, STRING, Some(deadline_ms), request.argument_bytes(3), SET_WITH_DEADLINE)
}

pub(crate) fn psetex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let deadline_ms = Unit::MillisecondsFromNow.parse_positive(request.argument(2), keys, "psetex")?;
    reply.ok();
    store(keys, STRING, Some(deadline_ms), request.argument_bytes(3), SET_WITH_DEADLINE)
}

pub(crate) fn getset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk_or_null(string_value(keys)?);
    store(keys, STRING, None, request.argument_bytes(2), SET)
}

pub(crate) fn mset(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.ok();
    store_pairs(request, keys, whole_pairs(request, 1, "mset")?, SET, |_| None)
}

pub(crate) fn msetnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let pairs = whole_pairs(request, 1, "msetnx")?;
    let absent = (0..pairs.len() / 2).all(|key| keys.get(key).is_none());
    reply.count(absent.into());
    if absent { store_pairs(request, keys, pairs, SET, |_| None) } else { Ok(()) }
}

pub(crate) fn msetex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    if !matches!(parse_integer(request.argument(1)), Some(1..=0x7fff_ffff)) {
        return Err(Failure::Other("invalid numkeys value or out of range"));
    }
    let count = declared_pairs(request, 0).ok_or(Failure::Syntax)?;
    let options = Options::parse(request, 2 + count * 2)?;
    if options.return_old || matches!(options.condition, Some(Condition::Equals(_))) {
        return Err(Failure::Syntax);
    }
    let deadline_ms = options.deadline_ms(keys, "msetex")?;
    let allowed = options.condition.is_none_or(|condition| {
        (0..count).all(|key| keys.get(key).is_some() == matches!(condition, Condition::Present))
    });
    reply.count(allowed.into());
    if !allowed {
        return Ok(());
    }
    let kept: Vec<_> =
        (0..count).map(|key| keys.get(key)?.own_deadline_ms().filter(|_| options.keep_deadline)).collect();
    store_pairs(request, keys, 2..2 + count * 2, options.events(), |key| deadline_ms.or(kept[key]))
}

/// Writes the keys and values that alternate in `arguments`: all, or none if one is too large.
fn store_pairs(
    request: &Request,
    keys: &mut Scope<'_>,
    arguments: Range<usize>,
    events: &[Event],
    deadline_ms: impl Fn(usize) -> Option<u64>,
) -> Outcome {
    let values = arguments.skip(1).step_by(2);
    values.clone().try_for_each(|value| check_size(keys, request.argument(value).len()))?;
    for (key, value) in values.enumerate() {
        let is_past = deadline_ms(key).is_some_and(|deadline_ms| keys.has_passed(deadline_ms));
        if is_past {
            keys.tell_if_new(key);
            keys.delete(key);
        } else {
            keys.put(key, STRING, deadline_ms(key), request.argument_bytes(value));
        }
        // Unlike `SET`, Valkey's `MSETEX` stores a key whose deadline has passed, and then finds it expired.
        events.iter().chain(is_past.then_some(&Event::EXPIRED)).for_each(|&event| keys.tell(key, event));
    }
    Ok(())
}
