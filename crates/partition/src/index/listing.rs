//! Listing a partition's keys in the order of their hashes, which no move or checkpoint disturbs.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use rustc_hash::FxHashSet;
use tenure_collections::Lifetime;
use tenure_host::hooks;

use super::Checkpoint;
use crate::format::place::Location;
use crate::format::record::{Head, Kind, Record};
use crate::{Error, Partition};

/// Roughly bounds the keys of one listing.
const LISTED_BYTES: usize = 2 << 20;
const VALUES_AT_ONCE: usize = 64;

pub struct Listed {
    pub key: Bytes,
    pub kind: u8,
    /// S48. It may have passed.
    pub end_ms: Option<u64>,
}

/// A few of a checkpoint's pages, and the hashes that they decide.
pub(super) struct Window {
    pages: Range<usize>,
    pub hashes: RangeInclusive<u32>,
    count: usize,
}

/// Records by hash, then newest first. No hash has only some of its records here.
pub(super) struct Candidates {
    hashes: Vec<u32>,
    pub locations: Vec<Location>,
    pub next_hash: Option<u32>,
}

impl Window {
    /// For about `count` records.
    pub fn new(checkpoint: &Checkpoint, from_hash: u32, count: usize) -> Window {
        let pages = checkpoint.pages_from(checkpoint.pages_of(from_hash).start, 2 + count / 128);
        let last_hash = checkpoint.manifest.pages.get(pages.end).map_or(u32::MAX, |page| page.first_hash - 1);
        Window { pages, hashes: from_hash..=last_hash, count }
    }
}

impl Partition {
    /// About `count` visible keys whose hashes are at least `from_hash`, and the hash to go on from, if any.
    pub async fn list(&self, from_hash: u32, count: usize) -> Result<(Vec<Listed>, Option<u32>), Error> {
        self.await_bridged().await?;
        let (mut listed, next_hash) = self.list_records(from_hash, count).await?;
        let unsure =
            listed.iter_mut().filter(|listed| !Lifetime::ends_with_record(listed.kind, listed.end_ms));
        let look = async |listed: &mut Listed| {
            listed.end_ms = self.lifetime_of(&listed.key).await?.end_ms;
            Ok::<_, Error>(())
        };
        stream::iter(unsure.map(Ok)).try_for_each_concurrent(VALUES_AT_ONCE, look).await?;
        Ok((listed, next_hash))
    }

    /// With their records' deadlines for their ends.
    async fn list_records(&self, from_hash: u32, count: usize) -> Result<(Vec<Listed>, Option<u32>), Error> {
        self.despite_cleaning(async || {
            let checkpoint = self.index.borrow().checkpoint.clone();
            let window = Window::new(&checkpoint, from_hash, count);
            let logged = {
                let (index, log) = (self.index.borrow(), self.log.borrow());
                let tail = index.tail.iter().map(|newest| (newest.hash, newest.pointers[0]));
                let logged = tail.chain(index.inherited.within(&window.hashes));
                let logged = logged.filter(|(hash, _)| window.hashes.contains(hash));
                logged.map(|(hash, pointer)| (hash, log.chain.locate(pointer))).collect()
            };
            let (candidates, heads) = self.heads_within(&checkpoint, window, logged).await?;
            let live = self.live_records(&candidates, &heads)?.into_iter();
            let visible = live.filter(|(head, _)| !head.is_hidden || hooks::sabotaged("S17.listed"));
            let listed = visible.map(|(head, _)| Listed {
                key: Bytes::copy_from_slice(head.key),
                kind: head.value_kind,
                end_ms: head.deadline_ms,
            });
            Ok((listed.collect(), candidates.next_hash))
        })
        .await
    }

    /// As many [candidates](Self::candidates) as one listing may have, and their heads.
    pub(super) async fn heads_within(
        &self,
        checkpoint: &Checkpoint,
        window: Window,
        logged: Vec<(u32, Location)>,
    ) -> Result<(Candidates, Vec<Bytes>), Error> {
        let key_bytes = self.site.limits().key_bytes;
        let fits = within(LISTED_BYTES, |location| key_bytes.min(location.length as usize));
        let candidates = self.candidates(checkpoint, window, logged, fits).await?;
        let heads = self.segments().read_heads(self.id, &candidates.locations).await?;
        Ok((candidates, heads))
    }

    /// `logged` has the log's records in the window, and of those with one hash the newest first. They are taken, with the
    /// checkpoint's, up to the hash of the first that no longer `fits`.
    pub(super) async fn candidates(
        &self,
        checkpoint: &Checkpoint,
        window: Window,
        mut logged: Vec<(u32, Location)>,
        mut fits: impl FnMut(Location) -> bool,
    ) -> Result<Candidates, Error> {
        let entries = checkpoint.entries(self.segments(), window.pages).await?;
        let paged = entries.iter().filter(|entry| window.hashes.contains(&entry.hash));
        logged.extend(paged.map(|entry| (entry.hash, checkpoint.locate(entry.pointer))));
        logged.sort_by_key(|&(hash, _)| hash);
        let fitting = logged.iter().take(window.count).take_while(|&&(_, location)| fits(location)).count();
        let last_hash = logged.get(fitting.saturating_sub(1)).map(|&(hash, _)| hash);
        let taken = logged.partition_point(|&(hash, _)| Some(hash) <= last_hash);
        let next_hash = logged.get(taken).map(|&(hash, _)| hash).or(window.hashes.end().checked_add(1));
        let (hashes, locations) = logged[..taken].iter().copied().unzip();
        Ok(Candidates { hashes, locations, next_hash })
    }

    /// The head of each key's newest record, unless that deletes it, and the candidates from there to the end of its hash.
    /// `records` has at least the head of each candidate.
    pub(super) fn live_records<'a>(
        &self,
        candidates: &Candidates,
        records: &'a [Bytes],
    ) -> Result<Vec<(Head<'a>, Range<usize>)>, Error> {
        let (mut live, mut seen, mut start) = (Vec::new(), FxHashSet::default(), 0);
        for same_hash in candidates.hashes.chunk_by(|left, right| left == right) {
            let end = start + same_hash.len();
            seen.clear();
            for (which, &location) in (start..end).zip(&candidates.locations[start..]) {
                let record = Record::decode_indexed(&records[which], location.place(self.id));
                let head = record.ok_or_else(|| self.invalid_record(location))?.head;
                if seen.insert(head.key) {
                    live.extend((head.kind == Kind::Value).then_some((head, which..end)));
                }
            }
            start = end;
        }
        Ok(live)
    }

    pub(super) fn invalid_record(&self, location: Location) -> Error {
        Error::damaged(self.id, format_args!("its record at {location} is invalid"))
    }
}

/// True until the costs of the records that it is asked about come to more than `budget`.
pub(super) fn within(budget: usize, cost: impl Fn(Location) -> usize) -> impl FnMut(Location) -> bool {
    let mut spent = 0;
    move |location| {
        spent += cost(location);
        spent <= budget
    }
}
