//! Writing slots of a round, each with one `TENURE.APPLY` or `TENURE.MERGE`.
//!
//! What does not fit in that request is first loaded under a staging key, and the request moves it into place.

use std::env;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use tenure_archive::Stored;
use tenure_collections::{Collection, Lifetime};
use tenure_commands::{Action, Edit, Patch, is_collection};
use tenure_resp::Value;

use super::round::Slot;
use super::state::fence_of;
use crate::cluster::Cluster;
use crate::connection::printable;
use crate::destination::{Existing, load};
use crate::pace::Pace;
use crate::parts;
use crate::record::Record;
use crate::replay::{Mirror, PageChanges, has_pages};
use crate::writing::{Runs, cluster_time, write};

/// Of a request's 16 MiB. The rest is for keys.
const INLINE_BYTES: usize = 8 << 20;
const REQUEST_BYTES: usize = 15 << 20;
const REQUEST_KEYS: usize = 65_530;
/// A value that is moved counts three times in a request's budget.
const MOVED_BYTES: usize = 40 << 20;
/// More of them are built by a request that can pause.
const LIGHT_COLLECTION_BYTES: usize = 128 << 10;
/// A request that has failed for its work is sent again with no more of them.
const CAREFUL_COLLECTION_BYTES: usize = 1 << 20;
/// A staging key's name would take more room than a shorter value.
const SHORTEST_STAGED: usize = 64;
const LONGEST_PATCH: usize = 1 << 20;
/// A collection with fewer entries is written whole, which needs no read.
const FEWEST_PATCHED: u64 = 256;
/// It outlasts the staging of a whole slot.
const STAGING_LIFE: Duration = Duration::from_secs(3600);
const TRIES: usize = 5;

/// The state before a round, and the pages that it changes.
#[derive(Clone, Copy)]
pub(super) struct Writer<'a> {
    pub mirror: Option<&'a Mirror>,
    pub pages: &'a PageChanges,
    pub pace: &'a Pace,
}

enum Body {
    Delete,
    Put(Bytes),
    Patch(Patch),
    Move(Bytes),
}

#[derive(Default)]
struct Draft {
    /// Each key, kind and deadline.
    edits: Vec<(Bytes, u8, u64, Body)>,
    keys: usize,
    bytes: usize,
    collection_bytes: usize,
    moved_bytes: usize,
}

struct Request {
    slot: u16,
    /// All but the version.
    words: Vec<Bytes>,
}

impl Writer<'_> {
    pub fn write(&self, cluster: &mut Cluster, slots: &[(&u16, &Slot)]) -> Result<()> {
        let mut unwritten = slots.to_vec();
        for tries in 0.. {
            let (mut requests, mut failed) = (Vec::new(), Vec::new());
            for &(&number, slot) in &unwritten {
                let mut own = self.requests(cluster, number, slot, tries > 0)?;
                requests.extend(own.pop());
                // They share a fence, so they cannot go together.
                own.into_iter()
                    .try_for_each(|request| send(cluster, &[request]).map(|it| failed.extend(it)))?;
            }
            failed.extend(send(cluster, &requests)?);
            match failed.first() {
                None => break,
                Some((slot, refusal)) if tries == TRIES => bail!("cannot write slot {slot}: {refusal}"),
                Some(_) => unwritten.retain(|(slot, _)| failed.iter().any(|(other, _)| other == *slot)),
            }
        }
        self.pace.spend(slots.iter().map(|(_, slot)| (slot.keys.len(), slot.bytes)));
        Ok(())
    }

    /// The whole of a collection that has pages, or else the value as it is.
    pub fn record(&self, key: &Bytes, stored: &Stored) -> Result<Record> {
        let mut value = stored.bytes.clone();
        if has_pages(stored) {
            let mirror = self.mirror.expect("it is loaded for the first head");
            value = mirror.show(key, &stored.bytes, self.pages, |large| {
                parts::bundle(std::slice::from_ref::<Collection<'_>>(&large.new), &env::temp_dir())
            })?;
        }
        Ok(Record { key: key.clone(), kind: stored.kind, deadline_ms: stored.deadline_ms, value })
    }

    fn patch(&self, key: &[u8], stored: &Stored) -> Result<Option<Patch>> {
        let Some(mirror) = self.mirror.filter(|_| has_pages(stored)) else { return Ok(None) };
        mirror.show(key, &stored.bytes, self.pages, |large| {
            let Some(old) = large.old.as_ref().filter(|_| large.new.entries() >= FEWEST_PATCHED) else {
                return Ok(None);
            };
            let mut patch = Patch::new(old.entries(), large.new.meta());
            large
                .differences()?
                .iter()
                .flatten()
                .for_each(|it| patch.add(it.map, it.key, it.old.is_some(), it.new));
            Ok(Some(patch).filter(|patch| patch.0.len() <= LONGEST_PATCH))
        })
    }

    /// Only one, unless the slot's changes are beyond what any request can do.
    fn requests(
        &self,
        cluster: &mut Cluster,
        number: u16,
        slot: &Slot,
        is_careful: bool,
    ) -> Result<Vec<Request>> {
        let (mut requests, mut draft, mut staged) = (Vec::new(), Draft::default(), Vec::new());
        // Staging would then only write everything twice.
        let must_split = slot.keys.len() > REQUEST_KEYS || slot.bytes > INLINE_BYTES + MOVED_BYTES;
        for (key, stored) in &slot.keys {
            let is_dear = |draft: &Draft| is_careful && draft.collection_bytes >= CAREFUL_COLLECTION_BYTES;
            let has_room = |draft: &Draft, bytes| draft.bytes + bytes <= INLINE_BYTES;
            let is_full = draft.keys + 2 > REQUEST_KEYS
                || draft.bytes >= REQUEST_BYTES
                || draft.moved_bytes >= MOVED_BYTES;
            let length = stored.as_ref().map_or(0, |stored| stored.bytes.len());
            if is_full || must_split && (is_dear(&draft) || !has_room(&draft, length)) {
                requests.push(std::mem::take(&mut draft).finish(number));
            }
            let Some(stored) = stored else {
                draft.add(key, 0, 0, Body::Delete);
                continue;
            };
            let patch = if is_careful { None } else { self.patch(key, stored)? };
            if let Some(patch) = patch.filter(|patch| has_room(&draft, patch.0.len())) {
                draft.add(key, stored.kind, stored.deadline_ms, Body::Patch(patch));
                continue;
            }
            let (record, is_collection) = (self.record(key, stored)?, is_collection(stored.kind));
            let fits = has_room(&draft, record.value.len()) || record.value.len() < SHORTEST_STAGED;
            let body = if fits && !(is_collection && is_dear(&draft)) && !parts::is_large(&record) {
                Body::Put(record.value)
            } else if let Some(record) = for_staging(cluster, number, record)? {
                draft.moved_bytes += if is_collection { 0 } else { record.value.len() };
                Body::Move(staged.push_mut(record).key.clone())
            } else {
                Body::Delete
            };
            draft.add(key, stored.kind, stored.deadline_ms, body);
        }
        requests.push(draft.finish(number));
        for reply in load(cluster, &staged, Existing::Followed, self.pace)? {
            if let Value::Error(text) = reply {
                bail!("cannot write slot {number}: {}", printable(&text));
            }
        }
        Ok(requests)
    }
}

/// `None` for a hash whose fields have all expired, which would leave no staging key.
fn for_staging(cluster: &mut Cluster, slot: u16, record: Record) -> Result<Option<Record>> {
    let (now_ms, parts) = (cluster_time(cluster)?, parts::of_record(&record));
    let has_ended = Lifetime::of(record.kind, None, &parts[0]).end_ms.is_some_and(|end_ms| end_ms <= now_ms);
    let deadline_ms = now_ms + STAGING_LIFE.as_millis() as u64;
    Ok((!has_ended).then(|| Record { key: parts::staging_key(slot), deadline_ms, ..record }))
}

impl Draft {
    fn add(&mut self, key: &Bytes, kind: u8, deadline_ms: u64, body: Body) {
        /// Of a key, as an argument.
        const FRAMING_BYTES: usize = 10;
        let (keys, bytes) = match &body {
            Body::Delete => (1, 0),
            Body::Put(value) => (1, value.len()),
            Body::Patch(patch) => (1, patch.0.len()),
            Body::Move(staging) => (2, staging.len()),
        };
        self.keys += keys;
        self.bytes += key.len() + keys * FRAMING_BYTES + Edit::MOST_BYTES + bytes;
        self.collection_bytes += if is_collection(kind) { bytes } else { 0 };
        self.edits.push((key.clone(), kind, deadline_ms, body));
    }

    fn finish(self, slot: u16) -> Request {
        let is_read = |(_, _, _, body): &&(_, _, _, Body)| matches!(body, Body::Patch(_) | Body::Move(_));
        let (mut read, mut others, mut edits) = (Vec::new(), Vec::new(), Vec::with_capacity(self.bytes));
        let read_count = self.edits.iter().filter(is_read).count();
        let number = |keys: &mut Vec<Bytes>, before: usize, key: &Bytes| {
            keys.push(key.clone());
            (before + keys.len()) as u32
        };
        for (key, kind, deadline_ms, body) in &self.edits {
            let (key, action) = match body {
                Body::Delete => (number(&mut others, read_count, key), Action::Delete),
                Body::Put(value) => (number(&mut others, read_count, key), Action::Put(value)),
                Body::Patch(patch) => (number(&mut read, 0, key), Action::Patch(&patch.0)),
                Body::Move(staging) => {
                    (number(&mut others, read_count, key), Action::Move(number(&mut read, 0, staging)))
                }
            };
            Edit { key, kind: *kind, deadline_ms: *deadline_ms, action }.encode(&mut edits);
        }
        let is_light = read.is_empty() && self.collection_bytes <= LIGHT_COLLECTION_BYTES;
        let name = if is_light { "TENURE.APPLY" } else { "TENURE.MERGE" };
        let start = [name.into(), (1 + self.keys).to_string().into(), fence_of(slot)];
        let end = [read_count.to_string().into(), edits.into()];
        Request { slot, words: start.into_iter().chain(read).chain(others).chain(end).collect() }
    }
}

/// Returns the slots that are worth another try, with why they failed.
fn send(cluster: &mut Cluster, requests: &[Request]) -> Result<Vec<(u16, String)>> {
    let fences = Vec::from_iter(requests.iter().map(|request| &request.words[2]));
    let words = |index: usize, _| requests[index].words.iter().map(|word| &word[..]).collect();
    let mut failed = Vec::new();
    for (Request { slot, .. }, reply) in
        requests.iter().zip(write(cluster, &fences, Runs::AtLeastOnce, words)?)
    {
        match reply {
            Value::Status(_) => {}
            Value::Error(text)
                if text.starts_with(b"DIFFERS") || printable(&text).contains(" the limit of ") =>
            {
                failed.push((*slot, printable(&text)))
            }
            Value::Error(text) => bail!("cannot write slot {slot}: {}", printable(&text)),
            _ => bail!("the reply to TENURE.APPLY is malformed"),
        }
    }
    Ok(failed)
}
