//! `TENURE.DUMP` and `TENURE.LOAD`: a whole key in one step, for backup, restore and import. A deadline of 0
//! means none.
//!
//! A write that names its key's version applies only if nothing has been written there since. So one that its sender gave
//! up can never land on a later one, wherever it was held meanwhile. A load that also names its sender gets its first
//! answer if it is sent again.

use tenure_collections::Collection;
use tenure_resp::{Reply, Request, parse_integer};

use super::parts::change;
use super::{check_size, integer, store};
use crate::collection::extent;
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::{Call, Scope, StandbyKey, is_collection, stored};

/// Of a load's arguments.
const VERSION_AT: usize = 5;
const SENDING_ARGUMENTS: usize = 5;
/// H49: a full standby must be able to end. Its own keys are few, and this is more than any takes.
const LONGEST_STANDBY_VALUE: usize = 64 << 10;
const LOADS: [&str; 5] =
    ["tenure.load", "tenure.loadnx", "tenure.loadpart", "tenure.adopt", "tenure.adoptnx"];

impl Call {
    /// What a load gives after its version: its sender, its number, when it was first sent, the number below which the sender
    /// has all its answers, and how often it may have been applied already.
    #[inline]
    pub fn sending(&self) -> Option<[u64; SENDING_ARGUMENTS]> {
        sending_in(self.request()).filter(|_| LOADS.contains(&self.command().name))
    }
}

#[inline]
fn sending_in(request: &Request) -> Option<[u64; SENDING_ARGUMENTS]> {
    if request.argument_count() != VERSION_AT + 1 + SENDING_ARGUMENTS {
        return None;
    }
    let mut numbers = [0; SENDING_ARGUMENTS];
    for (number, argument) in numbers.iter_mut().zip(request.arguments_from(VERSION_AT + 1)) {
        *number = parse_integer(argument)?.try_into().ok()?;
    }
    Some(numbers)
}

/// Answers `[kind, deadline in Unix milliseconds, value]`, or null. A collection comes as one head without pages.
pub(crate) fn dump(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let Some(entry) = keys.get(0) else {
        reply.null();
        return Ok(());
    };
    reply.array(3);
    reply.integer(entry.kind.into());
    reply.integer(entry.deadline_ms.unwrap_or(0) as i64);
    match extent(entry) {
        Some(_) => reply.bulk(Collection::open(entry.value, keys)?.flat()?),
        None => reply.bulk(entry.value),
    }
    Ok(())
}

/// `TENURE.VERSION key`. It needs no old value, and so counts as an overwrite.
pub(crate) fn version(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.bulk(version_text(keys));
    Ok(())
}

pub(super) const RESTORE: Event = Event::generic("restore");

/// `TENURE.UNLOAD key version`
pub(crate) fn unload(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    check_version(request.argument(2), keys)?;
    reply.ok();
    keys.delete_telling(0, Event::DEL);
    Ok(())
}

/// `TENURE.LOAD key kind deadline value [version [sending]]`
pub(crate) fn load(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (kind, deadline_ms) = kind_and_deadline(request)?;
    check_sending(request, keys)?;
    reply.ok();
    if is_collection(kind) {
        return change(keys, kind, deadline_ms, None, |empty| empty.absorb(request.argument(4)));
    }
    let value = request.argument_bytes(4);
    if StandbyKey::of(request.argument(1)).is_some() && value.len() <= LONGEST_STANDBY_VALUE {
        return check_size(keys, value.len()).map(|()| keys.put_though_full(0, kind, value));
    }
    store(keys, kind, deadline_ms, value, &[RESTORE])
}

/// The arguments that may follow a load's value.
pub(super) fn check_sending(request: &Request, keys: &Scope<'_>) -> Outcome {
    match request.argument_count() {
        ..=VERSION_AT => Ok(()),
        count if count > VERSION_AT + 1 && sending_in(request).is_none() => Err(Failure::Syntax),
        _ => check_version(request.argument(VERSION_AT), keys),
    }
}

/// `TENURE.LOADNX key kind deadline value [version [sending]]`, which answers null if the key exists.
pub(crate) fn loadnx(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    if keys.get(0).is_none() {
        return load(request, keys, reply);
    }
    kind_and_deadline(request)?;
    reply.null();
    Ok(())
}

fn version_text(keys: &Scope<'_>) -> String {
    format!("{:x}", keys.version(0))
}

pub(super) fn check_version(version: &[u8], keys: &Scope<'_>) -> Outcome {
    if version == version_text(keys).as_bytes() { Ok(()) } else { Err(Failure::Changed) }
}

fn kind_and_deadline(request: &Request) -> Outcome<(u8, Option<u64>)> {
    let (deadline_ms, kind) = (deadline(request)?, kind(request)?);
    stored::check(kind, request.argument(4))?;
    Ok((kind, deadline_ms))
}

pub(super) fn kind(request: &Request) -> Outcome<u8> {
    Ok(u8::try_from(integer(request.argument(2))?).unwrap_or(u8::MAX))
}

pub(super) fn deadline(request: &Request) -> Outcome<Option<u64>> {
    let deadline_ms = u64::try_from(integer(request.argument(3))?);
    let deadline_ms = deadline_ms.map_err(|_| Failure::InvalidExpireTime("tenure.load"))?;
    Ok(Some(deadline_ms).filter(|&deadline_ms| deadline_ms != 0))
}
