//! Setting and reading the deadlines of fields.

use tenure_resp::{Reply, Request};

use super::read::reply_each;
use super::{Field, HEXPIRE, HSET, Hash};
use crate::Scope;
use crate::failure::{Failure, Outcome};
use crate::keyed::deadline::Unit;
use crate::keyed::expire::Conditions;
use crate::keyed::{integer, is};

const NO_FIELD: i64 = -2;
const NO_DEADLINE: i64 = -1;
const WRONG_COUNT: Failure =
    Failure::Other("numfields should be greater than 0 and match the provided number of fields");

/// For `FIELDS count` at this position, and then `width` arguments for each field. Returns the position of the first.
/// Valkey does not look at the keyword where nothing else could be.
pub(super) fn counted_fields(request: &Request, at: usize, width: usize) -> Outcome<usize> {
    let (count, left) = (integer(request.argument(at + 1))?, request.argument_count() - at - 2);
    if count > 0 && count.checked_mul(width as i64) == Some(left as i64) {
        Ok(at + 2)
    } else {
        Err(WRONG_COUNT)
    }
}

/// The options from `first` on, which end at `FIELDS`, and that keyword's position.
fn before_fields(request: &Request, first: usize) -> Outcome<(impl Iterator<Item = &[u8]>, usize)> {
    let at = (first..request.argument_count() - 1)
        .find(|&at| is(request.argument(at), "fields"))
        .ok_or(WRONG_COUNT)?;
    Ok((request.arguments_from(first).take(at - first), at))
}

fn deadline_ms(unit: Unit, amount: &[u8], keys: &Scope<'_>, command: &'static str) -> Outcome<u64> {
    match integer(amount)? {
        ..0 => Err(Failure::InvalidExpireTime(command)),
        amount => unit.deadline_ms(amount, keys, command),
    }
}

/// Replies with a number for each field that is named from `first` on. `answer` is given its deadline.
fn for_each_field(
    request: &Request,
    first: usize,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
    answer: impl Fn(&mut Hash<'_, '_>, &[u8], Option<u64>) -> Outcome<i64>,
) -> Outcome {
    let mut hash = Hash::open_for(keys, request.arguments_from(first))?;
    reply.array(request.arguments_from(first).len());
    for name in request.arguments_from(first) {
        let old = hash.get(name)?.map(|field| field.deadline_ms);
        reply.integer(old.map_or(Ok(NO_FIELD), |old| answer(&mut hash, name, old))?);
    }
    hash.finish()?.store(keys)
}

/// `HEXPIRE` and its like, by the place of their unit in [`Unit::ALL`].
pub(crate) fn hexpire<const UNIT: usize>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    let (options, at) = before_fields(request, 3)?;
    let (conditions, first) = (Conditions::parse(options)?, counted_fields(request, at, 1)?);
    let command = ["hexpire", "hpexpire", "hexpireat", "hpexpireat"][UNIT];
    let new = deadline_ms(Unit::ALL[UNIT], request.argument(2), keys, command)?;
    for_each_field(request, first, keys, reply, |hash, name, old| match conditions.allow(old, new) {
        true => Ok(if hash.set_deadline(name, Some(new))? { 1 } else { 2 }),
        false => Ok(0),
    })
}

/// `HTTL` and its like.
pub(crate) fn httl<const UNIT: usize>(
    request: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    integer(request.argument(3))?;
    for_each_field(
        request,
        counted_fields(request, 2, 1).or(Err(Failure::Syntax))?,
        keys,
        reply,
        |hash, _, deadline_ms| {
            Ok(deadline_ms.map_or(NO_DEADLINE, |deadline_ms| Unit::ALL[UNIT].amount(deadline_ms, hash.keys)))
        },
    )
}

pub(crate) fn hpersist(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    for_each_field(request, counted_fields(request, 2, 1)?, keys, reply, |hash, name, deadline_ms| {
        deadline_ms.map_or(Ok(NO_DEADLINE), |_| hash.set_deadline(name, None).map(i64::from))
    })
}

/// Those of `HGETEX` and `HSETEX`. One may be repeated, but not combined with a rival.
#[derive(Default)]
struct Options<'a> {
    expiry: Option<(Unit, &'a [u8])>,
    /// `PERSIST` or `KEEPTTL`.
    is_otherwise: bool,
    key_must_exist: Option<bool>,
    fields_must_exist: Option<bool>,
    /// The position of the first field.
    first: usize,
}

impl Options<'_> {
    fn parse(request: &Request, sets: bool) -> Outcome<Options<'_>> {
        let ((mut words, at), mut options) = (before_fields(request, 2)?, Options::default());
        while let Some(word) = words.next() {
            let is_clash = if let Some(unit) = Unit::of_option(word) {
                options
                    .expiry
                    .replace((unit, words.next().ok_or(Failure::Syntax)?))
                    .is_some_and(|(old, _)| old != unit)
            } else if is(word, if sets { "keepttl" } else { "persist" }) {
                options.is_otherwise = true;
                false
            } else if sets && (is(word, "nx") || is(word, "xx")) {
                options.key_must_exist.replace(is(word, "xx")) == Some(is(word, "nx"))
            } else if sets && (is(word, "fnx") || is(word, "fxx")) {
                options.fields_must_exist.replace(is(word, "fxx")) == Some(is(word, "fnx"))
            } else {
                true
            };
            if is_clash || options.is_otherwise && options.expiry.is_some() {
                return Err(Failure::Syntax);
            }
        }
        options.first = counted_fields(request, at, 1 + usize::from(sets))?;
        Ok(options)
    }

    fn deadline_ms(&self, keys: &Scope<'_>, command: &'static str) -> Outcome<Option<u64>> {
        self.expiry.map(|(unit, amount)| deadline_ms(unit, amount, keys, command)).transpose()
    }
}

pub(crate) fn hgetex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let options = Options::parse(request, false)?;
    // A wrong type is reported before a wrong time.
    let deadline_ms = Hash::open(keys).and_then(|_| options.deadline_ms(keys, "hgetex"))?;
    reply_each(request, options.first, keys, reply, |hash, name| {
        match options.is_otherwise || deadline_ms.is_some() {
            true => hash.set_deadline(name, deadline_ms).map(drop),
            false => Ok(()),
        }
    })
}

pub(crate) fn hsetex(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let options = Options::parse(request, true)?;
    let names = (options.first..request.argument_count()).step_by(2);
    let mut hash = Hash::open_for(keys, names.clone().map(|at| request.argument(at)))?;
    let mut is_allowed =
        options.key_must_exist.map_or(Ok(true), |wanted| hash.count().map(|count| wanted == (count > 0)))?;
    let deadline_ms = if is_allowed { options.deadline_ms(keys, "hsetex")? } else { None };
    if let Some(wanted) = options.fields_must_exist {
        for at in names.clone() {
            is_allowed &= hash.get(request.argument(at))?.is_some() == wanted;
        }
    }
    if is_allowed {
        hash.tell(HSET);
        deadline_ms.inspect(|_| hash.tell(HEXPIRE));
    }
    for at in names.filter(|_| is_allowed) {
        let (name, value) = (request.argument(at), request.argument(at + 1));
        let kept = if options.is_otherwise { hash.get(name)?.and_then(|old| old.deadline_ms) } else { None };
        hash.put(name, Field { value, deadline_ms: deadline_ms.or(kept) })?;
    }
    reply.count(is_allowed.into());
    hash.finish()?.store(keys)
}
