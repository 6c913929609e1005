//! Collections that are too large for one request.
//!
//! Such a one is sent in parts to a *staging key* of the same slot, and then takes its real key's place in one step.
//! So nobody sees half of it. The staging key expires, so a tool that is stopped leaves nothing for long.
//!
//! A record holds it as one head of any length, or as a *bundle*: the byte 4, and each part after its length (u32).

use std::env;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use tempfile::SpooledTempFile;
use tenure_collections::{Collection, Inline, VERSION};
use tenure_commands::{Database, STRING};
use tenure_resp::{Value, key_slot, tag_of};

use crate::cluster::Cluster;
use crate::destination::Existing;
use crate::pace::{Pace, Tally};
use crate::record::Record;
use crate::spill;
use crate::writing::{Runs, cluster_time, write};

const BUNDLE: u8 = 4;
/// Storing one takes a node a few milliseconds.
const PART_BYTES: usize = 128 << 10;
/// After the latest part. It outlasts the tool's patience with a request.
pub(crate) const STAGING_LIFE: Duration = Duration::from_secs(300);
const NO_PAGES: Inline = Inline { max_record_bytes: usize::MAX };

/// The [sheaves](tenure_commands::encode_whole) of one collection.
pub(crate) struct Sheaves {
    file: SpooledTempFile,
    lengths: Vec<usize>,
    written: io::Result<()>,
}

impl Sheaves {
    /// What `encode` returns, and the value for a record of the sheaves that it emits.
    pub fn gather<T>(encode: impl FnOnce(&mut dyn FnMut(&[u8])) -> Option<T>) -> Result<Option<(T, Bytes)>> {
        let mut sheaves = Sheaves { file: spill::create(), lengths: Vec::new(), written: Ok(()) };
        let Some(encoded) = encode(&mut |sheaf| sheaves.add(sheaf)) else { return Ok(None) };
        Ok(Some((encoded, sheaves.merge().with_context(spill::no_room)?)))
    }

    fn add(&mut self, sheaf: &[u8]) {
        self.lengths.push(sheaf.len());
        if self.written.is_ok() {
            self.written = self.file.write_all(sheaf);
        }
    }

    fn merge(self) -> Result<Bytes> {
        let mut bytes = self.written.and_then(|()| spill::contents(self.file))?;
        if self.lengths.len() == 1 {
            return Ok(bytes);
        }
        let heads = Vec::from_iter(self.lengths.iter().map(|&length| bytes.split_to(length)));
        let sheaves =
            heads.iter().map(|head| Collection::open(head, &NO_PAGES)).collect::<Result<Vec<_>, _>>()?;
        bundle(&sheaves, &env::temp_dir())
    }
}

/// The value for a record with the entries of all these, and the last one's own bytes. A long one is kept in `directory`.
pub(crate) fn bundle(collections: &[Collection<'_>], directory: &Path) -> Result<Bytes> {
    let (last, others) = collections.split_last().expect("there is at least one");
    let mut parts = last.parts_with(others, PART_BYTES).peekable();
    let first = parts.next().expect("there is at least one")?;
    if parts.peek().is_none() {
        return Ok(first.into());
    }
    let mut bundle = spill::create_in(directory);
    bundle.write_all(&[BUNDLE])?;
    for part in [Ok(first)].into_iter().chain(parts) {
        let part = part?;
        bundle.write_all(&(part.len() as u32).to_le_bytes())?;
        bundle.write_all(&part)?;
    }
    Ok(spill::contents(bundle)?)
}

pub(crate) fn is_large(record: &Record) -> bool {
    record.kind != STRING
        && matches!(
            (record.value.first(), record.value.len()),
            (Some(&BUNDLE), _) | (Some(&VERSION), PART_BYTES..)
        )
}

pub(crate) fn parts_of(value: &Bytes) -> Option<Vec<Bytes>> {
    if value[0] != BUNDLE {
        return Collection::open(value, &NO_PAGES)
            .ok()?
            .parts(PART_BYTES)
            .map(|part| part.ok().map(Bytes::from))
            .collect();
    }
    let (mut rest, mut parts) = (value.slice(1..), Vec::new());
    while !rest.is_empty() {
        let length = rest.try_get_u32_le().ok().filter(|&length| length as usize <= rest.len())?;
        parts.push(rest.split_to(length as usize));
    }
    Some(parts)
}

/// A large collection's parts, or else the one value.
pub(crate) fn of_record(record: &Record) -> Vec<Bytes> {
    is_large(record).then(|| parts_of(&record.value)).flatten().unwrap_or_else(|| vec![record.value.clone()])
}

/// The start of a staging key in this slot of Valkey, which cannot hide one.
pub(crate) fn staging_prefix(slot: u16) -> String {
    format!("tenure:loading:{{{}}}:", tag_of(slot))
}

pub(crate) fn staging_key(slot: u16) -> Bytes {
    Database::own_key(tag_of(slot), &format!("loading:{:x}", RandomState::new().hash_one(())))
}

/// Returns what `TENURE.LOAD` would have answered.
pub(crate) fn load(cluster: &mut Cluster, record: &Record, existing: Existing, pace: &Pace) -> Result<Value> {
    let malformed = || format!("the value of \"{}\" is malformed", record.key.escape_ascii());
    let slot = key_slot(&record.key);
    // `EXISTS` takes a name in database 0.
    if existing == Existing::Kept && Database::is_ordinary(&record.key) {
        let found =
            cluster.pipeline(&[slot], |_, connection| connection.queue(&[b"EXISTS", &record.key[..]]))?;
        if found == [Value::Integer(1)] {
            return Ok(Value::Null);
        }
    }
    let (staging, kind, mut entries) = (staging_key(slot), record.kind.to_string(), 0);
    for part in parts_of(&record.value).with_context(malformed)? {
        entries += Collection::open(&part, &NO_PAGES).with_context(malformed)?.entries();
        let deadline_ms = (cluster_time(cluster)? + STAGING_LIFE.as_millis() as u64).to_string();
        let command = [b"TENURE.LOADPART", &staging[..], kind.as_bytes(), deadline_ms.as_bytes(), &part];
        let reply = write(cluster, &[&staging], Runs::Once, |_, _| command.to_vec())?.remove(0);
        if !matches!(reply, Value::Status(_)) {
            return abandon(cluster, &staging, reply);
        }
        sleep(
            pace.charge_pieces(part.len(), &mut Tally::default()).saturating_duration_since(Instant::now()),
        );
    }
    let (entries, deadline_ms) = (entries.to_string(), record.deadline_ms.to_string());
    let adopt = |_, is_repeat| {
        let command = if existing.is_kept(is_repeat) { "TENURE.ADOPTNX" } else { "TENURE.ADOPT" };
        vec![command.as_bytes(), &record.key, entries.as_bytes(), deadline_ms.as_bytes(), &staging]
    };
    match write(cluster, &[&record.key], Runs::Once, adopt)?.remove(0) {
        reply @ Value::Status(_) => Ok(reply),
        refusal => abandon(cluster, &staging, refusal),
    }
}

fn abandon(cluster: &mut Cluster, staging: &Bytes, refusal: Value) -> Result<Value> {
    crate::destination::delete(cluster, std::slice::from_ref(staging)).map(|()| refusal)
}
