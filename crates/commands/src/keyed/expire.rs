//! Setting and reading deadlines.

use tenure_collections::Summary;
use tenure_resp::{Reply, Request};

use super::deadline::Unit;
use super::string::string_value;
use super::{integer, is};
use crate::call::quote;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::{Scope, may_have_field_deadlines};

pub(crate) fn expire(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    expire_in(Unit::SecondsFromNow, "expire", request, keys, reply)
}

pub(crate) fn pexpire(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    expire_in(Unit::MillisecondsFromNow, "pexpire", request, keys, reply)
}

pub(crate) fn expireat(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    expire_in(Unit::UnixSeconds, "expireat", request, keys, reply)
}

pub(crate) fn pexpireat(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    expire_in(Unit::UnixMilliseconds, "pexpireat", request, keys, reply)
}

pub(crate) fn ttl(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    report_in(Unit::SecondsFromNow, keys, reply)
}

pub(crate) fn pttl(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    report_in(Unit::MillisecondsFromNow, keys, reply)
}

pub(crate) fn expiretime(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    report_in(Unit::UnixSeconds, keys, reply)
}

pub(crate) fn pexpiretime(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    report_in(Unit::UnixMilliseconds, keys, reply)
}

pub(crate) fn persist(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.count(keys.get(0).is_some_and(|entry| entry.own_deadline_ms().is_some()).into());
    change_deadline(keys, None)
}

pub(crate) fn getex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut persist, mut expiry) = (false, None);
    let mut arguments = request.arguments_from(2);
    while let Some(option) = arguments.next() {
        match Unit::of_option(option) {
            Some(unit) if !persist && expiry.is_none_or(|(earlier, _)| earlier == unit) => {
                expiry = Some((unit, arguments.next().ok_or(Failure::Syntax)?));
            }
            None if is(option, "persist") && expiry.is_none() => persist = true,
            _ => return Err(Failure::Syntax),
        }
    }
    let deadline_ms = expiry.map(|(unit, amount)| unit.parse_positive(amount, keys, "getex")).transpose()?;
    reply.bulk_or_null(string_value(keys)?);
    if persist || deadline_ms.is_some() {
        change_deadline(keys, deadline_ms)?;
    }
    Ok(())
}

#[derive(Default)]
pub(super) struct Conditions {
    without_deadline: bool,
    with_deadline: bool,
    later: bool,
    earlier: bool,
}

impl Conditions {
    pub fn parse<'a>(options: impl Iterator<Item = &'a [u8]>) -> Outcome<Conditions> {
        let mut conditions = Conditions::default();
        for option in options {
            match option {
                _ if is(option, "nx") => conditions.without_deadline = true,
                _ if is(option, "xx") => conditions.with_deadline = true,
                _ if is(option, "gt") => conditions.later = true,
                _ if is(option, "lt") => conditions.earlier = true,
                _ => return Err(Failure::UnsupportedOption(quote(option).to_string().into())),
            }
        }
        if conditions.without_deadline && (conditions.with_deadline || conditions.later || conditions.earlier)
        {
            Err(Failure::Other("NX and XX, GT or LT options at the same time are not compatible"))
        } else if conditions.later && conditions.earlier {
            Err(Failure::Other("GT and LT options at the same time are not compatible"))
        } else {
            Ok(conditions)
        }
    }

    /// No deadline counts as later than any.
    pub fn allow(&self, old: Option<u64>, new: u64) -> bool {
        match old {
            None => !self.with_deadline && !self.later,
            Some(old) => !self.without_deadline && (!self.later || new > old) && (!self.earlier || new < old),
        }
    }
}

fn expire_in(
    unit: Unit,
    command: &'static str,
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let conditions = Conditions::parse(request.arguments_from(3))?;
    let deadline_ms = unit.deadline_ms(integer(request.argument(2))?, keys, command)?;
    let allowed = keys.get(0).is_some_and(|entry| conditions.allow(entry.own_deadline_ms(), deadline_ms));
    if allowed {
        change_deadline(keys, Some(deadline_ms))?;
    }
    reply.count(allowed.into());
    Ok(())
}

/// The deadline is part of the key's record, so changing it writes the value again.
fn change_deadline(keys: &mut Scope<'_>, deadline_ms: Option<u64>) -> Outcome {
    let Some(entry) = keys.get(0) else { return Ok(()) };
    if entry.own_deadline_ms() == deadline_ms {
        deadline_ms.inspect(|_| keys.tell(0, Event::EXPIRE));
        return Ok(());
    }
    let event = if deadline_ms.is_some() { Event::EXPIRE } else { Event::generic("persist") };
    let (kind, deadline_ms) = match may_have_field_deadlines(entry.kind) {
        true => Summary::in_head(entry.value)?.record(deadline_ms),
        false => (entry.kind, deadline_ms),
    };
    if deadline_ms.is_some_and(|deadline_ms| keys.has_passed(deadline_ms)) {
        keys.delete_telling(0, Event::EXPIRED);
    } else {
        keys.renew(0, kind, deadline_ms);
        keys.tell(0, event);
    }
    Ok(())
}

fn report_in(unit: Unit, keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.integer(match keys.get(0).map(|entry| entry.own_deadline_ms()) {
        None => -2,
        Some(None) => -1,
        Some(Some(deadline_ms)) => unit.amount(deadline_ms, keys),
    });
    Ok(())
}
