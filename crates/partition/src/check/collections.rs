//! Verifying that each large collection has all its pages, and that they keep the rules in `docs/collections.md`.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tenure_collections::{Collection, PageId, Pages, extent_of};
use tenure_pool::Lane;

use super::READS_AT_ONCE;
use crate::authority::Recovery;
use crate::format::page::Entry;
use crate::format::place::Location;
use crate::format::record::Record;
use crate::index::{Inherited, Order, Verdict, judge};
use crate::log::Replay;
use crate::segments::Segments;
use crate::{Error, Value};

/// Each is held in memory whole.
const COLLECTIONS_AT_ONCE: usize = 8;

/// The keys that have had a head with pages since the checkpoint, with whether each is hidden.
#[derive(Default)]
pub(super) struct Heads(BTreeSet<(Vec<u8>, bool)>);

impl Heads {
    pub fn note(&mut self, record: &Record<'_>) {
        let head = &record.head;
        if head.value_kind != 0 && (head.fragment.is_some() || record.value().and_then(extent_of).is_some()) {
            self.0.insert((head.key.to_vec(), head.is_hidden));
        }
    }
}

/// A partition's index, as a new owner would find it.
pub(super) struct Contents<'a> {
    pub segments: Segments,
    pub recovery: &'a Recovery,
    pub entries: &'a [Entry],
    pub replay: &'a Replay,
    pub logged: &'a Inherited,
}

#[derive(Default)]
struct Loaded {
    pages: FxHashMap<u32, Option<Bytes>>,
    missed: RefCell<BTreeSet<PageId>>,
}

impl Pages for Loaded {
    fn page(&self, id: PageId) -> tenure_collections::Result<&[u8]> {
        let Some(page) = self.pages.get(&id.number) else {
            self.missed.borrow_mut().insert(id);
            return Err(tenure_collections::Error::Missing);
        };
        page.as_deref().ok_or(tenure_collections::Error::Damaged)
    }

    fn max_record_bytes(&self) -> usize {
        usize::MAX
    }
}

impl Contents<'_> {
    pub async fn verify(&self, heads: &Heads) -> Result<(), Error> {
        let verdicts = stream::iter(&heads.0).map(|(key, is_hidden)| self.verify_one(key, *is_hidden));
        verdicts.buffer_unordered(COLLECTIONS_AT_ONCE).try_collect().await
    }

    async fn verify_one(&self, key: &[u8], is_hidden: bool) -> Result<(), Error> {
        let value = self.get(&[key], is_hidden).await?.remove(0);
        let Some(head) = value.filter(|value| value.kind != 0 && extent_of(&value.bytes).is_some()) else {
            return Ok(());
        };
        let mut loaded = Loaded::default();
        loop {
            match Collection::verify(&head.bytes, &loaded) {
                Ok(_) => return Ok(()),
                Err(tenure_collections::Error::Missing) => {}
                Err(_) => {
                    let what = format_args!("the collection \"{}\" is damaged", key.escape_ascii());
                    return Err(Error::damaged(self.recovery.id, what));
                }
            }
            for ids in Vec::from_iter(loaded.missed.take()).chunks(READS_AT_ONCE) {
                let pages = self.get(&Vec::from_iter(ids.iter().map(PageId::key)), true).await?;
                let pages = pages.into_iter().map(|page| page.map(|page| page.bytes));
                loaded.pages.extend(ids.iter().map(|id| id.number).zip(pages));
            }
        }
    }

    /// Newest first.
    fn candidates(&self, key: &[u8], is_hidden: bool) -> Vec<Location> {
        let hash = self.segments.geometry.hash(key, is_hidden).filed;
        let logged = self
            .logged
            .within(&(hash..=hash))
            .map(|(_, pointer)| self.replay.chain.locate(pointer))
            .collect::<Vec<_>>();
        let paged = self.entries[self.entries.partition_point(|entry| entry.hash < hash)..].iter();
        let paged = paged.take_while(|entry| entry.hash == hash);
        logged.into_iter().chain(paged.map(|entry| self.recovery.checkpoint.locate(entry.pointer))).collect()
    }

    async fn get(&self, keys: &[impl AsRef<[u8]>], is_hidden: bool) -> Result<Vec<Option<Value>>, Error> {
        let id = self.recovery.id;
        let candidates = Vec::from_iter(keys.iter().map(|key| self.candidates(key.as_ref(), is_hidden)));
        let (records, _) = self.segments.read_many(id, &candidates.concat(), Lane::Bulk).await?;
        let mut records = &records[..];
        let value = |(key, locations): (_, &Vec<Location>)| {
            let records = records.split_off(..locations.len()).expect("each was read");
            match judge(id, key, locations, records, Order::NewestFirst) {
                Verdict::Present(value) => Ok(Some(value)),
                Verdict::Deleted | Verdict::Silent => Ok(None),
                Verdict::Unreadable(location) => Err(Error::damaged_at(id, location, "its record")),
            }
        };
        keys.iter().map(AsRef::as_ref).zip(&candidates).map(value).collect()
    }
}
