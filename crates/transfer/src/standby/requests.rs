//! Writing slots of a round, each with one `TENURE.APPLY` or `TENURE.MERGE`.
//!
//! What does not fit in that request is first loaded under a staging key, and the request moves it into place. Short values
//! share one, a **pack**, since a request has room for only so many keys.
//!
//! H49: a request that fails leaves no staging key. They are numbered, so the next writer replaces those of one that died.

use std::collections::BTreeMap;
use std::env;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tenure_archive::Stored;
use tenure_collections::{Collection, Lifetime};
use tenure_commands::{Action, Database, Edit, Patch, STRING, is_collection};
use tenure_resp::{Value, tag_of};

use super::round::Slot;
use super::state::fence_of;
use crate::cluster::Cluster;
use crate::connection::printable;
use crate::destination::{Existing, delete, load};
use crate::pace::Pace;
use crate::parts;
use crate::record::Record;
use crate::replay::{Mirror, PageChanges, has_pages};
use crate::writing::{Runs, cluster_time, write};

/// Of the requests of a slot that needs several.
const SPLIT_BYTES: usize = 8 << 20;
/// Of a request's 16 MiB.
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
const PACK_BYTES: usize = 512 << 10;
/// Of a key, as an argument.
const FRAMING_BYTES: usize = 10;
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
    /// The pack's number in its request, and the value's place in that.
    Packed(usize, Range<usize>),
}

/// What the earlier tries of a slot have shown.
#[derive(Clone, Copy, Default)]
struct Caution {
    /// No patches, and few collections that are built in the request.
    is_careful: bool,
    /// Its owner is of 0.5.0, or takes no value as long as a pack.
    shuns_packs: bool,
}

#[derive(Default)]
struct Draft {
    /// Each key, kind and deadline.
    edits: Vec<(Bytes, u8, u64, Body)>,
    /// Each one's key and value.
    packs: Vec<(Bytes, Vec<u8>)>,
    /// Of the values that it holds itself.
    inline_bytes: usize,
    keys: usize,
    bytes: usize,
    collection_bytes: usize,
    moved_bytes: usize,
}

struct Request {
    slot: u16,
    /// All but the version.
    words: Vec<Bytes>,
    has_packs: bool,
}

impl Writer<'_> {
    pub fn write(&self, cluster: &mut Cluster, slots: &[(&u16, &Slot)]) -> Result<()> {
        let mut unwritten =
            BTreeMap::from_iter(slots.iter().map(|&(&number, slot)| (number, (slot, Caution::default()))));
        for tries in 0.. {
            let mut staged = BTreeMap::new();
            let outcome = self.try_to_write(cluster, &unwritten, &mut staged);
            let has_failed =
                |slot: &u16| outcome.as_ref().map_or(true, |failed| failed.iter().any(|it| it.slot == *slot));
            let left = staged.into_iter().filter(|(slot, _)| has_failed(slot));
            let left = left.flat_map(|(slot, count)| (0..count).map(move |number| staging_key(slot, number)));
            let deleted = delete(cluster, &Vec::from_iter(left));
            unwritten.retain(|slot, _| has_failed(slot));
            for Refusal { slot, text, blames_packs } in outcome.and_then(|failed| deleted.map(|()| failed))? {
                ensure!(tries < TRIES, "cannot write slot {slot}: {text}");
                let (_, caution) = unwritten.get_mut(&slot).expect("it has failed");
                *if blames_packs { &mut caution.shuns_packs } else { &mut caution.is_careful } = true;
            }
            if unwritten.is_empty() {
                break;
            }
        }
        self.pace.spend(slots.iter().map(|(_, slot)| (slot.keys.len(), slot.bytes)));
        Ok(())
    }

    /// `staged` is told how many staging keys each slot may have.
    fn try_to_write(
        &self,
        cluster: &mut Cluster,
        slots: &BTreeMap<u16, (&Slot, Caution)>,
        staged: &mut BTreeMap<u16, usize>,
    ) -> Result<Vec<Refusal>> {
        let (mut requests, mut failed) = (Vec::new(), Vec::new());
        for (&number, &(slot, caution)) in slots {
            let (mut own, records) = self.requests(cluster, number, slot, caution)?;
            staged.insert(number, records.len());
            let replies = load(cluster, &records, Existing::Followed, self.pace)?;
            if let Some(Value::Error(text)) = replies.iter().find(|it| matches!(it, Value::Error(_))) {
                let text = printable(text);
                ensure!(
                    text.contains("limit") && own.iter().any(|it| it.has_packs),
                    "cannot write slot {number}: {text}"
                );
                failed.push(Refusal { slot: number, text, blames_packs: true });
                continue;
            }
            requests.extend(own.pop());
            // They share a fence, so they cannot go together.
            own.into_iter().try_for_each(|request| send(cluster, &[request]).map(|it| failed.extend(it)))?;
        }
        failed.extend(send(cluster, &requests)?);
        Ok(failed)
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

    /// Only one, unless the slot's changes are beyond what any request can do. The records must be loaded first.
    fn requests(
        &self,
        cluster: &mut Cluster,
        number: u16,
        slot: &Slot,
        Caution { is_careful, shuns_packs }: Caution,
    ) -> Result<(Vec<Request>, Vec<Record>)> {
        let (mut drafts, mut draft, mut staged) = (Vec::new(), Draft::default(), Vec::new());
        // A large collection is moved by its head.
        let length_of = |stored: &Option<Stored>| {
            stored.as_ref().filter(|stored| !is_large(stored)).map_or(0, |stored| stored.bytes.len())
        };
        let all_values: usize = slot.keys.values().map(length_of).sum();
        let all_names: usize = slot
            .keys
            .keys()
            .map(|key| key.len() + FRAMING_BYTES + Edit::MOST_BYTES + Action::UNPACK_BYTES)
            .sum();
        // Staging would then only write everything twice.
        let must_split = slot.keys.len() > REQUEST_KEYS
            || all_values > SPLIT_BYTES + MOVED_BYTES
            || all_names > REQUEST_BYTES;
        let mut staging_keys = (0..).map(|count| staging_key(number, count));
        let mut staging_key = || staging_keys.next().expect("they never end");
        for (key, stored) in &slot.keys {
            let is_dear = |draft: &Draft| is_careful && draft.collection_bytes >= CAREFUL_COLLECTION_BYTES;
            let has_room = |draft: &Draft, bytes| match must_split {
                true => draft.bytes + bytes <= SPLIT_BYTES,
                false => all_names + draft.inline_bytes + bytes <= REQUEST_BYTES,
            };
            let is_full = draft.keys + 2 > REQUEST_KEYS
                || draft.bytes >= REQUEST_BYTES + PACK_BYTES
                || draft.moved_bytes > MOVED_BYTES;
            if is_full || must_split && (is_dear(&draft) || !has_room(&draft, length_of(stored))) {
                drafts.push(std::mem::take(&mut draft));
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
            let (length, shortest) =
                (record.value.len(), if shuns_packs { SHORTEST_STAGED } else { Action::UNPACK_BYTES });
            let may_be_built = !(parts::is_large(&record) || is_collection && is_dear(&draft));
            let body = if may_be_built && (has_room(&draft, length) || length < shortest) {
                Body::Put(record.value)
            } else if may_be_built && !shuns_packs && length <= PACK_BYTES / 2 {
                draft.pack(&record.value, &mut staging_key)
            } else if has_ended(&record, cluster_time(cluster)?) {
                Body::Delete
            } else {
                draft.moved_bytes += if is_collection { 0 } else { length };
                Body::Move(staged.push_mut(Record { key: staging_key(), ..record }).key.clone())
            };
            draft.add(key, stored.kind, stored.deadline_ms, body);
        }
        drafts.push(draft);
        for (key, value) in drafts.iter_mut().flat_map(|draft| &mut draft.packs) {
            let value = std::mem::take(value).into();
            staged.push(Record { key: key.clone(), kind: STRING, deadline_ms: 0, value });
        }
        for record in &mut staged {
            record.deadline_ms = cluster_time(cluster)? + STAGING_LIFE.as_millis() as u64;
        }
        Ok((drafts.into_iter().map(|draft| draft.finish(number)).collect(), staged))
    }
}

pub(super) fn is_large(stored: &Stored) -> bool {
    let &Stored { kind, deadline_ms, ref bytes } = stored;
    kind != STRING && parts::is_large(&Record { key: Bytes::new(), kind, deadline_ms, value: bytes.clone() })
}

fn staging_key(slot: u16, number: usize) -> Bytes {
    Database::own_key(tag_of(slot), &format!("staged:{number}"))
}

/// True of a hash whose fields have all expired, which would leave no staging key.
fn has_ended(record: &Record, now_ms: u64) -> bool {
    Lifetime::of(record.kind, None, &parts::of_record(record)[0])
        .end_ms
        .is_some_and(|end_ms| end_ms <= now_ms)
}

impl Draft {
    fn pack(&mut self, value: &[u8], staging_key: impl FnOnce() -> Bytes) -> Body {
        if self.packs.last().is_none_or(|(_, pack)| pack.len() + value.len() > PACK_BYTES) {
            let (key, _) = self.packs.push_mut((staging_key(), Vec::new()));
            self.keys += 1;
            self.bytes += key.len() + FRAMING_BYTES;
        }
        let number = self.packs.len() - 1;
        let (_, pack) = &mut self.packs[number];
        pack.extend_from_slice(value);
        self.moved_bytes += value.len();
        Body::Packed(number, pack.len() - value.len()..pack.len())
    }

    fn add(&mut self, key: &Bytes, kind: u8, deadline_ms: u64, body: Body) {
        let (keys, bytes, built_bytes) = match &body {
            Body::Delete => (1, 0, 0),
            Body::Put(value) => (1, value.len(), value.len()),
            Body::Patch(patch) => (1, patch.0.len(), patch.0.len()),
            Body::Move(staging) => (2, staging.len(), staging.len()),
            Body::Packed(_, place) => (1, Action::UNPACK_BYTES, place.len()),
        };
        self.keys += keys;
        self.bytes += key.len() + keys * FRAMING_BYTES + Edit::MOST_BYTES + bytes;
        self.inline_bytes += if matches!(body, Body::Packed(..)) { 0 } else { bytes };
        self.collection_bytes += if is_collection(kind) { built_bytes } else { 0 };
        self.edits.push((key.clone(), kind, deadline_ms, body));
    }

    fn finish(self, slot: u16) -> Request {
        let is_read = |(_, _, _, body): &&(_, _, _, Body)| matches!(body, Body::Patch(_) | Body::Move(_));
        let mut read = Vec::from_iter(self.packs.iter().map(|(key, _)| key.clone()));
        let (mut others, mut edits) = (Vec::new(), Vec::with_capacity(self.bytes));
        let read_count = read.len() + self.edits.iter().filter(is_read).count();
        let number = |keys: &mut Vec<Bytes>, before: usize, key: &Bytes| {
            keys.push(key.clone());
            (before + keys.len()) as u32
        };
        for (key, kind, deadline_ms, body) in &self.edits {
            let (key, action) = match body {
                Body::Delete => (number(&mut others, read_count, key), Action::Delete),
                Body::Put(value) => (number(&mut others, read_count, key), Action::Put(value)),
                Body::Patch(patch) => (number(&mut read, 0, key), Action::Patch(&patch.0)),
                Body::Packed(pack, place) => {
                    let [from, offset, length] = [1 + pack, place.start, place.len()].map(|it| it as u32);
                    (number(&mut others, read_count, key), Action::Unpack { from, offset, length })
                }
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
        let words = start.into_iter().chain(read).chain(others).chain(end).collect();
        Request { slot, words, has_packs: !self.packs.is_empty() }
    }
}

/// Of a request that is worth another try.
struct Refusal {
    slot: u16,
    text: String,
    blames_packs: bool,
}

fn send(cluster: &mut Cluster, requests: &[Request]) -> Result<Vec<Refusal>> {
    let fences = Vec::from_iter(requests.iter().map(|request| &request.words[2]));
    let words = |index: usize, _| requests[index].words.iter().map(|word| &word[..]).collect();
    let mut failed = Vec::new();
    for (&Request { slot, has_packs, .. }, reply) in
        requests.iter().zip(write(cluster, &fences, Runs::AtLeastOnce, words)?)
    {
        match reply {
            Value::Status(_) => {}
            Value::Error(text) => {
                let text = printable(&text);
                let blames_packs = has_packs && text.starts_with("ERR syntax");
                let may_pass = blames_packs || text.starts_with("DIFFERS") || text.contains(" the limit of ");
                ensure!(may_pass, "cannot write slot {slot}: {text}");
                failed.push(Refusal { slot, text, blames_packs });
            }
            _ => bail!("the reply to TENURE.APPLY is malformed"),
        }
    }
    Ok(failed)
}
