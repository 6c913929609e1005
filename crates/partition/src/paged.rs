//! Verifying that each large collection has all its pages, and that they keep the rules in `docs/internals/collections.md`.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tenure_collections::{PageId, Pages, Verification, extent_of};
use tenure_pool::{Lane, PartitionId};

use crate::format::place::Location;
use crate::format::record::Record;
use crate::index::{Order, Verdict, judge};
use crate::segments::Segments;
use crate::{Error, Value};

const COLLECTIONS_AT_ONCE: usize = 8;
const PAGES_AT_ONCE: usize = 256;

/// Keys that may have a head with pages, with whether each is hidden.
#[derive(Default)]
pub(crate) struct Heads(BTreeSet<(Vec<u8>, bool)>);

impl Heads {
    pub fn note(&mut self, record: &Record<'_>) {
        let head = &record.head;
        if head.value_kind != 0 && (head.fragment.is_some() || record.value().and_then(extent_of).is_some()) {
            self.0.insert((head.key.to_vec(), head.is_hidden));
        }
    }
}

pub(crate) struct Verified {
    pub key: Vec<u8>,
    pub is_hidden: bool,
    pub collection: u64,
    pub is_whole: bool,
}

pub(crate) struct Verifier<'a, F> {
    pub segments: &'a Segments,
    pub id: PartitionId,
    /// The records that have a hash, newest first.
    pub candidates: F,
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

impl<F: Fn(u32) -> Vec<Location>> Verifier<'_, F> {
    pub async fn verify(&self, heads: &Heads) -> Result<impl Iterator<Item = Verified> + use<F>, Error> {
        let verdicts = stream::iter(&heads.0).map(|(key, is_hidden)| self.verify_one(key, *is_hidden));
        let verdicts: Vec<_> = verdicts.buffer_unordered(COLLECTIONS_AT_ONCE).try_collect().await?;
        Ok(verdicts.into_iter().flatten())
    }

    async fn verify_one(&self, key: &[u8], is_hidden: bool) -> Result<Option<Verified>, Error> {
        let value = self.get(&[key], is_hidden).await?.remove(0).filter(|value| value.kind != 0);
        let Some((extent, head)) = value.and_then(|head| Some((extent_of(&head.bytes)?, head.bytes))) else {
            return Ok(None);
        };
        let (mut loaded, mut verification) = (Loaded::default(), Verification::of(&head));
        let is_whole = loop {
            let Ok(verification) = &mut verification else { break false };
            match verification.advance(&loaded) {
                Ok(false) => loaded.pages.clear(),
                Err(tenure_collections::Error::Missing) => {}
                ending => break ending.is_ok(),
            }
            for ids in Vec::from_iter(loaded.missed.take()).chunks(PAGES_AT_ONCE) {
                let pages = self.get(&Vec::from_iter(ids.iter().map(PageId::key)), true).await?;
                let pages = pages.into_iter().map(|page| page.map(|page| page.bytes));
                loaded.pages.extend(ids.iter().map(|id| id.number).zip(pages));
            }
        };
        Ok(Some(Verified { key: key.into(), is_hidden, collection: extent.collection, is_whole }))
    }

    async fn get(&self, keys: &[impl AsRef<[u8]>], is_hidden: bool) -> Result<Vec<Option<Value>>, Error> {
        let (id, hash) = (self.id, |key| self.segments.geometry.hash(key, is_hidden).filed);
        let candidates = Vec::from_iter(keys.iter().map(|key| (self.candidates)(hash(key.as_ref()))));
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
