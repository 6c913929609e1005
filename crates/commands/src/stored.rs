//! Whole values that come from outside a node.

use std::collections::HashSet;

use tenure_collections::{Collection, Error, Inline, member_of, scattered};

use crate::collection::{MEMBERS, Open};
use crate::failure::{Failure, Outcome};
use crate::keyed::hash::flat::{self, UnreadableHash};
use crate::keyed::hash::mapped::Mapped;
use crate::keyed::list::List;
use crate::keyed::sorted::{ORDER, decode_score, ordered};
use crate::keyed::stream::Stream;
use crate::kinds::{FADING_HASH, MAPPED_HASH};
use crate::{HASH, LIST, SET, STREAM, STRING, is_collection};

pub(crate) const WHOLE: &Inline = &Inline { max_record_bytes: usize::MAX };

/// Checks all that commands rely on, for `TENURE.LOAD`.
pub(crate) fn check(kind: u8, value: &[u8]) -> Outcome {
    match kind {
        STRING => Ok(()),
        HASH => {
            let pairs = flat::decode(value)?;
            let mut names = HashSet::with_capacity(pairs.len());
            if pairs.iter().all(|(name, _)| names.insert(name)) { Ok(()) } else { Err(UnreadableHash.into()) }
        }
        _ if is_collection(kind) => {
            Collection::validate(value)?;
            let is_sound = is_sound(Open::keyless(Collection::open(value, WHOLE)?, kind))?;
            if is_sound { Ok(()) } else { Err(Error::Damaged.into()) }
        }
        _ => Err(Failure::Other("this release does not know that kind of value")),
    }
}

fn is_sound(collection: Open<'_>) -> Outcome<bool> {
    match collection.kind {
        STREAM => return Stream::of(collection)?.is_sound(),
        _ if collection.count() == 0 => return Ok(false),
        LIST => return List(collection).is_sound(),
        MAPPED_HASH | FADING_HASH => return Mapped::of(collection)?.is_sound(),
        _ => {}
    }
    let mut ordered_members = 0;
    for pair in collection.iter(MEMBERS)? {
        let (key, value) = pair?;
        let is_sound = match collection.kind {
            SET => value.is_empty(),
            _ => {
                let score = decode_score(value)?;
                ordered_members += 1;
                !score.is_nan() && collection.contains(ORDER, &ordered(score, member_of(key)))?
            }
        };
        if !is_sound || key != &scattered(member_of(key))[..] {
            return Ok(false);
        }
    }
    Ok(collection.len(ORDER) == ordered_members)
}
