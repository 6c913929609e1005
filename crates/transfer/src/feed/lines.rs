//! The lines of `tenure changes`, which `docs/changes.md` describes.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use tenure_archive::Second;
use tenure_collections::{Difference, Error, FADING_HASH};
use tenure_commands::{Contents, Database, Field, LIST, StreamContents, kind_name};
use tenure_resp::key_slot;

use crate::replay::Large;

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "lowercase")]
pub(super) enum Line<'a> {
    Set {
        #[serde(flatten)]
        key: Key<'a>,
        #[serde(flatten)]
        record: Record,
        value: Shown<'a>,
    },
    Update {
        #[serde(flatten)]
        key: Key<'a>,
        #[serde(flatten)]
        record: Record,
        #[serde(flatten)]
        update: Update<'a>,
    },
    Delete(Key<'a>),
    Gap {
        slots: [u16; 2],
        after: Option<Second>,
    },
    Copy {
        slots: [u16; 2],
    },
    Cursor {
        cursor: String,
        time: Second,
    },
}

/// Where a line is in the archive.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub commit: u64,
    /// `None` for a copy, which follows them all.
    pub batch: Option<usize>,
    pub second: Second,
}

impl Serialize for Place {
    /// Their texts sort as they do.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:012}-{:08}", self.commit, self.batch.unwrap_or(99_999_999)))
    }
}

#[derive(Serialize)]
pub(super) struct Key<'a> {
    batch: Place,
    time: Second,
    db: u8,
    slot: u16,
    key: Text<'a>,
}

impl Key<'_> {
    pub fn at(place: Place, stored: &[u8]) -> Key<'_> {
        let (database, name) = Database::of(stored);
        Key {
            batch: place,
            time: place.second,
            db: database.number(),
            slot: key_slot(stored),
            key: Text(name),
        }
    }
}

#[derive(Serialize)]
pub(super) struct Record {
    r#type: &'static str,
    deadline_ms: Option<u64>,
}

impl Record {
    pub fn of(kind: u8, deadline_ms: u64) -> Record {
        // Such a hash's record has the deadline of its last field, and its key has none.
        Record {
            r#type: kind_name(kind),
            deadline_ms: Some(deadline_ms).filter(|&ms| ms > 0 && kind != FADING_HASH),
        }
    }
}

#[derive(Serialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "there is one at a time")]
pub(super) enum Update<'a> {
    Members {
        removed: Shown<'a>,
        added: Shown<'a>,
    },
    /// By their indexes before and after.
    Elements {
        removed: Vec<u64>,
        added: Vec<(u64, Text<'a>)>,
    },
}

impl<'a> Update<'a> {
    pub fn of(kind: u8, large: &Large<'_>, differences: &[Difference<'a>]) -> Result<Update<'a>, Error> {
        let (old, new) = (large.old.as_ref().ok_or(Error::Damaged)?, &large.new);
        let added = differences.iter().filter_map(|it| Some((it.map, (it.key, it.new?))));
        if kind == LIST {
            let removed = differences.iter().filter(|it| it.old.is_some()).map(|it| old.rank(it.map, it.key));
            let added = added.map(|(map, (key, element))| Ok((new.rank(map, key)?, Text(element))));
            let (removed, added) = (removed.collect::<Result<_, _>>()?, added.collect::<Result<_, _>>()?);
            return Ok(Update::Elements { removed, added });
        }
        let removed = differences
            .iter()
            .filter(|it| it.new.is_none())
            .filter_map(|it| Some((it.map, (it.key, it.old?))));
        let shown = |entries: Vec<_>| Contents::of_entries(kind, new.meta(), &entries).map(Shown);
        Ok(Update::Members { removed: shown(removed.collect())?, added: shown(added.collect())? })
    }
}

/// A string if the bytes are UTF-8.
pub(super) struct Text<'a>(&'a [u8]);

impl Serialize for Text<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer.collect_map([("base64", BASE64_STANDARD.encode(self.0))]),
        }
    }
}

pub(super) struct Shown<'a>(pub Contents<'a>);

#[derive(Serialize)]
#[serde(untagged)]
enum Member<'a> {
    Lasting(Text<'a>, Text<'a>),
    Expiring(Text<'a>, Text<'a>, u64),
    Scored(Text<'a>, f64),
    /// JSON has no such number.
    Infinite(Text<'a>, &'static str),
}

impl Serialize for Shown<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Contents::String(bytes) => Text(bytes).serialize(serializer),
            Contents::Set(members) | Contents::List(members) => serializer.collect_seq(texts(members)),
            Contents::Hash(fields) => {
                serializer.collect_seq(fields.iter().map(|&(name, field)| match field {
                    Field { value, deadline_ms: None } => Member::Lasting(Text(name), Text(value)),
                    Field { value, deadline_ms: Some(ms) } => Member::Expiring(Text(name), Text(value), ms),
                }))
            }
            Contents::SortedSet(members) => {
                serializer.collect_seq(members.iter().map(|&(name, score)| match score {
                    f64::INFINITY => Member::Infinite(Text(name), "inf"),
                    f64::NEG_INFINITY => Member::Infinite(Text(name), "-inf"),
                    _ => Member::Scored(Text(name), score),
                }))
            }
            Contents::Stream(stream) => serialize_stream(stream, serializer),
        }
    }
}

fn texts<'a>(all: &[&'a [u8]]) -> Vec<Text<'a>> {
    all.iter().map(|bytes| Text(bytes)).collect()
}

fn serialize_stream<S: Serializer>(stream: &StreamContents<'_>, serializer: S) -> Result<S::Ok, S::Error> {
    let StreamContents { history, entries, groups, consumers, pending } = stream;
    let entries = entries.iter().map(|(id, words)| (id.to_string(), texts(words)));
    let groups =
        groups.iter().map(|(name, group)| (Text(name), group.last_id.to_string(), group.entries_read));
    let consumers = consumers.iter().map(|(group, name)| (Text(group), Text(name)));
    let pending = pending.iter().map(|(group, id, it)| {
        (Text(group), id.to_string(), Text(&it.consumer), it.delivered_ms, it.deliveries)
    });
    let mut map = serializer.serialize_map(None)?;
    map.serialize_entry("last_id", &history.last_id.to_string())?;
    map.serialize_entry("entries", &Vec::from_iter(entries))?;
    map.serialize_entry("groups", &Vec::from_iter(groups))?;
    map.serialize_entry("consumers", &Vec::from_iter(consumers))?;
    map.serialize_entry("pending", &Vec::from_iter(pending))?;
    map.end()
}
