//! What a stored value holds, as its clients would name it.

use tenure_collections::{Collection, Error, MAPS, Map, Pair, Summary, member_of};

use crate::collection::MEMBERS;
use crate::keyed::hash::flat;
use crate::keyed::hash::mapped::decode;
use crate::keyed::sorted::decode_score;
use crate::keyed::stream::StreamContents;
use crate::stored::WHOLE;
use crate::{Field, HASH, LIST, SET, SORTED_SET, STREAM, STRING, may_have_field_deadlines};

/// Each is in the order in which a client reads all of it.
pub enum Contents<'a> {
    String(&'a [u8]),
    Hash(Vec<(&'a [u8], Field<'a>)>),
    Set(Vec<&'a [u8]>),
    SortedSet(Vec<(&'a [u8], f64)>),
    List(Vec<&'a [u8]>),
    Stream(StreamContents<'a>),
}

impl Contents<'_> {
    /// Shows a value that has no pages. `parts`: a collection's, or else the one value.
    pub fn of_value<T>(
        kind: u8,
        parts: &[impl AsRef<[u8]>],
        show: impl FnOnce(Contents<'_>) -> T,
    ) -> Result<T, Error> {
        match (kind, parts) {
            (STRING, [value]) => Ok(show(Contents::String(value.as_ref()))),
            (HASH, [value]) => {
                let pairs = flat::decode(value.as_ref()).map_err(|_| Error::Damaged)?;
                let fields = pairs.iter().map(|&(name, value)| (name, Field { value, deadline_ms: None }));
                Ok(show(Contents::Hash(fields.collect())))
            }
            _ => {
                let parts = parts.iter().map(|part| Collection::open(part.as_ref(), WHOLE));
                Contents::of_collection(kind, &parts.collect::<Result<Vec<_>, _>>()?).map(show)
            }
        }
    }

    pub fn of_collection<'a>(kind: u8, parts: &'a [Collection<'_>]) -> Result<Contents<'a>, Error> {
        let mut entries = Vec::new();
        for map in 0..if kind == STREAM { MAPS as Map } else { 1 } {
            for part in parts {
                part.iter(map)?.try_for_each(|pair| pair.map(|pair| entries.push((map, pair))))?;
            }
        }
        let meta = parts.first().ok_or(Error::Damaged)?.meta();
        let mut contents = Contents::of_entries(kind, meta, &entries)?;
        if let Contents::Hash(fields) = &mut contents {
            let Summary { horizon_ms, .. } = Summary::decode(meta)?;
            fields.retain(|(_, field)| field.deadline_ms.is_none_or(|ms| ms > horizon_ms));
        }
        Ok(contents)
    }

    /// Some of a collection's entries, in order of map and key. `meta` is its type's own bytes.
    pub fn of_entries<'a>(kind: u8, meta: &[u8], entries: &[(Map, Pair<'a>)]) -> Result<Contents<'a>, Error> {
        let members = entries.iter().filter(|(map, _)| *map == MEMBERS).map(|&(_, pair)| pair);
        Ok(match kind {
            SET => Contents::Set(members.map(|(key, _)| member_of(key)).collect()),
            LIST => Contents::List(members.map(|(_, element)| element).collect()),
            STREAM => Contents::Stream(StreamContents::of(meta, entries)?),
            SORTED_SET => {
                let scored = members.map(|(key, score)| Ok((member_of(key), decode_score(score)?)));
                let mut scored = scored.collect::<Result<Vec<_>, _>>()?;
                scored.sort_unstable_by(|one, other| one.1.total_cmp(&other.1).then(one.0.cmp(other.0)));
                Contents::SortedSet(scored)
            }
            _ if may_have_field_deadlines(kind) => {
                let fields = members.map(|(key, stored)| Ok((member_of(key), decode(stored)?)));
                let mut fields = fields.collect::<Result<Vec<_>, _>>()?;
                fields.sort_by_key(|&(_, (arrival, _))| arrival);
                Contents::Hash(fields.into_iter().map(|(name, (_, field))| (name, field)).collect())
            }
            _ => return Err(Error::Damaged),
        })
    }
}
