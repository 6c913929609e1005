//! `OBJECT` and `MEMORY USAGE`, for tools that look for large keys.

use tenure_collections::Collection;
use tenure_resp::{Reply, Request, parse_integer};

use super::arguments::Arguments;
use crate::collection::extent;
use crate::failure::{Failure, Outcome};
use crate::{Entry, HASH, LIST, SET, SORTED_SET, STREAM, STRING, Scope, type_of};

/// Valkey keeps a string of up to this length together with its header.
const SHORT_STRING_BYTES: usize = 44;
const SMALL_BYTES: usize = 8 << 10;

fn describe(
    keys: &Scope<'_>,
    reply: &mut Reply<'_>,
    write: impl FnOnce(Entry<'_>, &mut Reply<'_>) -> Outcome,
) -> Outcome {
    match keys.get(0) {
        Some(entry) => write(entry, reply)?,
        None => reply.null(),
    }
    Ok(())
}

/// Valkey's name for a value of that type and about that size.
pub(crate) fn encoding(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    describe(keys, reply, |entry, reply| {
        reply.bulk(match (type_of(entry.kind), extent(entry).map_or(entry.value.len(), |_| usize::MAX)) {
            (STRING, _) if parse_integer(entry.value).is_some() => "int",
            (STRING, ..=SHORT_STRING_BYTES) => "embstr",
            (STREAM, _) => "stream",
            (HASH | SET | SORTED_SET | LIST, ..=SMALL_BYTES) => "listpack",
            (HASH | SET, _) => "hashtable",
            (SORTED_SET, _) => "skiplist",
            (LIST, _) => "quicklist",
            _ => "raw",
        });
        Ok(())
    })
}

/// No value is shared between keys.
pub(crate) fn refcount(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    describe(keys, reply, |_, reply| {
        reply.count(1);
        Ok(())
    })
}

/// `FREQ` and `IDLETIME`.
pub(crate) fn untracked(_: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    describe(keys, reply, |_, _| Err(Failure::Other("keys are never evicted, so their use is not tracked")))
}

/// The bytes of the key and of one copy of its stored value. Those in pages are estimated.
pub(crate) fn usage(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let mut arguments = Arguments::from(request, 3);
    while arguments.take("samples") {
        if arguments.integer()? < 0 {
            return Err(Failure::Syntax);
        }
    }
    arguments.end()?;
    describe(keys, reply, |entry, reply| {
        let paged = extent(entry).map_or(Ok(0), |_| Collection::open(entry.value, keys)?.estimate_bytes())?;
        reply.count(request.argument(2).len() + entry.value.len() + paged as usize);
        Ok(())
    })
}
