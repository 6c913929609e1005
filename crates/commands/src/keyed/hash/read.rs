//! Reading hashes.

use tenure_collections::{Error, Pair, member_of};
use tenure_resp::{Reply, Request};

use super::{Form, Hash, ORDERED_FIELDS};
use crate::collection::MEMBERS;
use crate::failure::{Failure, Outcome};
use crate::keyed::MAX_REPLY_BYTES;
use crate::keyed::sample::Sample;
use crate::keyed::scan::Scan;
use crate::{HASH, Scope};

pub(super) fn reading(
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
    answer: impl FnOnce(&Hash<'_, '_>, &mut Reply<'_>) -> Outcome,
) -> Outcome {
    let hash = Hash::open(keys)?;
    answer(&hash, reply)?;
    hash.finish()?.store(keys)
}

pub(crate) fn hget(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reading(keys, reply, |hash, reply| hash.value(request.argument(2)).map(|value| reply.bulk_or_null(value)))
}

pub(crate) fn hexists(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reading(keys, reply, |hash, reply| {
        hash.value(request.argument(2)).map(|value| reply.count(value.is_some().into()))
    })
}

pub(crate) fn hstrlen(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reading(keys, reply, |hash, reply| {
        hash.value(request.argument(2)).map(|value| reply.count(value.map_or(0, <[u8]>::len)))
    })
}

pub(crate) fn hlen(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reading(keys, reply, |hash, reply| hash.count().map(|count| reply.count(count as usize)))
}

pub(crate) fn hmget(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply_each(request, 2, keys, reply, |_, _| Ok(()))
}

/// Replies with the value of each field that is named from `first` on. `then` is told of each that is there.
pub(super) fn reply_each(
    request: &Request,
    first: usize,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
    then: impl Fn(&mut Hash<'_, '_>, &[u8]) -> Outcome,
) -> Outcome {
    let (names, mut bytes) = (request.arguments_from(first), 0);
    let mut hash = Hash::open_for(keys, names.clone())?;
    reply.array(names.len());
    for name in names {
        let value = hash.value(name)?;
        bytes += value.map_or(0, <[u8]>::len);
        if bytes > MAX_REPLY_BYTES {
            return Err(Failure::ReplyTooLarge(MAX_REPLY_BYTES));
        }
        reply.bulk_or_null(value);
        if value.is_some() {
            then(&mut hash, name)?;
        }
    }
    hash.finish()?.store(keys)
}

/// `HGETALL`, `HKEYS` and `HVALS`.
pub(crate) fn list<const NAMES: bool, const VALUES: bool>(
    _: &Request,
    keys: &mut Scope<'_>,
    reply: &mut Reply<'_>,
) -> Outcome {
    reading(keys, reply, |hash, reply| {
        let pairs = hash.all()?;
        if NAMES && VALUES {
            reply.map(pairs.len())
        } else {
            reply.array(pairs.len())
        }
        for (name, value) in pairs {
            hash.keys.work(size_of::<Pair>() + name.len() + value.len())?;
            NAMES
                .then_some(name)
                .into_iter()
                .chain(VALUES.then_some(value))
                .for_each(|item| reply.bulk(item));
        }
        Ok(())
    })
}

pub(crate) fn hrandfield(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let sample = Sample::parse(request, Some("withvalues"))?;
    reading(keys, reply, |hash, reply| {
        // Ranks would count the fields that are gone.
        let ranked = match &hash.form {
            Form::Mapped(mapped) if mapped.gone_count()? == 0 => Some(mapped),
            _ => None,
        };
        let listed = if ranked.is_none() { hash.all()? } else { Default::default() };
        sample.reply(hash.count()?, hash.keys, reply, |rank, with_value, reply| {
            let (name, value) = match ranked {
                Some(mapped) => {
                    let (key, stored) = mapped.entries().at(MEMBERS, rank)?.ok_or(Error::Damaged)?;
                    (member_of(key), mapped.living(stored)?.ok_or(Error::Damaged)?.1.value)
                }
                None => *listed.get(rank as usize).ok_or(Error::Damaged)?,
            };
            hash.keys.hold(name.len() + value.len())?;
            [name].into_iter().chain(with_value.then_some(value)).for_each(|item| reply.bulk(item));
            Ok(())
        })
    })
}

/// The first page of a small or flat hash has every match, as in Valkey.
pub(crate) fn hscan(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let cursor = Scan::cursor(request)?;
    reading(keys, reply, |hash, reply| {
        let scan = Scan::parse(request, cursor, HASH, hash.keys.get(0).is_some())?;
        let page = match &hash.form {
            Form::Mapped(mapped) if mapped.entries().count() > ORDERED_FIELDS as u64 => {
                let ((entries, next), mut pairs) = (scan.page(mapped.entries())?, Vec::new());
                for (name, stored) in entries {
                    pairs.extend(mapped.living(stored)?.map(|(_, field)| (name, field.value)));
                }
                (pairs, next)
            }
            _ => (hash.all()?.into_vec(), 0),
        };
        scan.reply(page, hash.keys, reply, |value, reply| {
            reply.bulk(value);
            Ok(())
        })
    })
}
