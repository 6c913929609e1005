//! T13: a job that misses a page while others wait behind it loads the pages around that one too.
//!
//! A key's jobs run one at a time. So after a move, a busy collection would take a round trip for each of its leaves in turn,
//! and its line would grow all that while. One stay of a partition spends only a share of the cache's size in this way, so a
//! collection that does not fit is not read again and again.

use futures_util::{StreamExt, stream};
use tenure_collections::{Extent, PageId};
use tenure_host::hooks;
use tenure_partition::{Found, Key, KeyHash};

use super::{extent_in, page_key};
use crate::Operation;
use crate::attempt::Held;
use crate::costly::Run;
use crate::gather::LOADS_AT_ONCE;
use crate::keys::entry_of;
use crate::loads::ONE_RECORD_BYTES;
use crate::stats::count;

const PAGES_FOR_EACH_FOLLOWER: usize = 256;
/// The job waits for them all, which takes about ten milliseconds.
const MOST_PAGES: usize = 4096;
const USUAL_PAGE_BYTES: usize = 1 << 10;
/// Counted for each number that is looked at, so that looking ends too.
const LOOK_BYTES: usize = 64;
/// The allowance is one part in this many of the cache.
const SHARE_OF_CACHE: usize = 2;

impl<O: Operation> Run<O> {
    /// The pages to load besides those that are `wanted`, which are sorted.
    pub fn pages_around(&self, wanted: &[Key], held: &Held<'_>) -> Vec<(Key, KeyHash)> {
        let Some(missed) = wanted.iter().find_map(|key| PageId::of_key(key)) else { return Vec::new() };
        let (ownership, warmed_bytes) = (&*self.ownership, &self.ownership.paging().warmed_bytes);
        let (queues, cache) = (ownership.queues.borrow(), ownership.shared.cache.borrow());
        let allowed = (cache.budget / SHARE_OF_CACHE).saturating_sub(warmed_bytes.get()) / USUAL_PAGE_BYTES;
        let pages = (queues.lines.followers(self.position) * PAGES_FOR_EACH_FOLLOWER)
            .min(allowed)
            .min(MOST_PAGES) as u32;
        // Of a script's many keys, it is most likely the last.
        let heads = held.values.iter().chain(&held.reach.values).rev().flatten();
        let mut extents = heads.filter_map(|head| extent_in(entry_of(head)));
        let Some(Extent { bound, .. }) = extents.find(|extent| extent.collection == missed.collection) else {
            return Vec::new();
        };
        let first = missed.number.saturating_sub(pages / 2).min(bound.saturating_sub(pages));
        let numbers = first..bound.min(first + pages);
        warmed_bytes.update(|bytes| bytes + numbers.len() * LOOK_BYTES);
        let lacking = |number| {
            let key = page_key(PageId { number, ..missed });
            let hash = ownership.shared.site.hash_in(&key, true);
            let is_known = wanted.binary_search(&key).is_ok()
                || cache.values.peek(ownership.number, hash.full, &key).is_some()
                || queues.pending(hash, &key).is_some();
            (!is_known || hooks::sabotaged("T13")).then_some((key, hash))
        };
        numbers.filter_map(lacking).collect()
    }

    /// S6: they have no pending write, and get none while the job is first in their head's line. So it waits for them.
    pub async fn warm(&self, pages: Vec<(Key, KeyHash)>) {
        let (ownership, shared) = (&*self.ownership, &*self.ownership.shared);
        let load = async |(key, hash): (Key, KeyHash)| {
            let found = ownership.fetch(&self.partition, &key, hash, ONE_RECORD_BYTES).await;
            if let Ok(Found { value: Some(value), left_out_bytes: 0, verbs, .. }) = found
                && ownership.serving().is_some()
            {
                hooks::probe("store: a page was loaded before it was wanted");
                count(&shared.counters.read_verbs, verbs);
                ownership.paging().warmed_bytes.update(|bytes| bytes + value.bytes.len());
                shared.cache.borrow_mut().values.expect(ownership.number, hash.full, &key, entry_of(&value));
            }
        };
        let mut loads = stream::iter(pages).map(load).buffer_unordered(LOADS_AT_ONCE);
        while loads.next().await.is_some() {
            self.end_load().await;
        }
    }
}
