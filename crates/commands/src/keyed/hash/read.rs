//! Reading hashes.

use tenure_collections::{Error, Pair, member_of};
use tenure_resp::{Reply, Request};

use super::mapped::Mapped;
use super::{Form, Hash, ORDERED_FIELDS, pairs_of};
use crate::collection::MEMBERS;
use crate::failure::{Failure, Outcome};
use crate::keyed::sample::Sample;
use crate::keyed::scan::Scan;
use crate::keyed::{MAX_REPLY_BYTES, sort_by};
use crate::{HASH, Scope};

/// Finding a field's rank takes as long as listing this many.
const RANKED_LIKE_LISTED: u64 = 16;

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
        let pairs = if VALUES { hash.all()? } else { hash.names()? };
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
        let ranked = match &hash.form {
            Form::Mapped(mapped) if mapped.gone_count()? <= mapped.count()? / RANKED_LIKE_LISTED => {
                Some(mapped)
            }
            _ => None,
        };
        let listed = if ranked.is_none() { hash.all()? } else { Default::default() };
        // Ranks count the fields that are gone. This has how many living ones come before each.
        let mut gaps = ranked.map_or(Ok(Vec::new()), Mapped::gone_ranks)?;
        sort_by(&mut gaps, hash.keys, &u64::cmp)?;
        gaps.iter_mut().zip(0..).for_each(|(rank, gone)| *rank = rank.saturating_sub(gone));
        let find = |ranks: &[u64], with_values: bool| -> Outcome<Vec<Pair<'_>>> {
            let Some(mapped) = ranked else {
                return ranks
                    .iter()
                    .map(|&rank| Ok(*listed.get(rank as usize).ok_or(Error::Damaged)?))
                    .collect();
            };
            let among_all = |&rank: &u64| rank + gaps.partition_point(|&living| living <= rank) as u64;
            let ranks = Vec::from_iter(ranks.iter().map(among_all));
            let mut pairs = mapped.entries().at_each(MEMBERS, &ranks, with_values)?;
            for (name, value) in &mut pairs {
                *name = member_of(name);
                if with_values {
                    *value = mapped.living(value)?.ok_or(Error::Damaged)?.1.value;
                }
            }
            Ok(pairs)
        };
        sample.reply(hash.count()?, hash.keys, reply, find, |(name, value), with_value, reply| {
            hash.keys.hold(name.len() + value.len())?;
            [name].into_iter().chain(with_value.then_some(value)).for_each(|item| reply.bulk(item));
            Ok(())
        })
    })
}

/// The first page of a small or flat hash has every match, as in Valkey, unless its values are very long.
pub(crate) fn hscan(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let cursor = Scan::cursor(request)?;
    reading(keys, reply, |hash, reply| {
        let scan = Scan::parse(request, cursor, HASH, hash.keys.get(0).is_some())?;
        let page = match &hash.form {
            Form::Mapped(mapped) => {
                let is_small = mapped.entries().count() <= ORDERED_FIELDS as u64;
                let ((entries, next), mut fields) = (scan.page_of(mapped.entries(), is_small)?, Vec::new());
                for (name, stored) in entries {
                    fields.extend(mapped.living(stored)?.map(|(arrival, field)| (arrival, name, field)));
                }
                (pairs_of(fields, is_small).into_vec(), next)
            }
            Form::Flat(_) => (hash.all()?.into_vec(), 0),
        };
        scan.reply(page, hash.keys, reply, |value, reply| {
            reply.bulk(value);
            Ok(())
        })
    })
}
