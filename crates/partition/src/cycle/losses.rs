//! Taking out of a draft what a memory node has lost. Only `accept_loss` does this.

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_collections::PageId;
use tenure_pool::{Lane, MemberId};

use super::resolve::Draft;
use crate::format::manifest::KeyCounts;
use crate::format::page::Entry;
use crate::format::place::Segment;
use crate::format::record::{Head, Kind, Record};
use crate::log::Holes;
use crate::paged::{Heads, Verified, Verifier};
use crate::{Error, Partition};

const RECORDS_AT_ONCE: usize = 1024;

pub(crate) struct Losses {
    pub member: MemberId,
    /// Segments that are no longer the partition's, whatever can still be read in them.
    pub gone: FxHashSet<Segment>,
    pub holes: Holes,
}

/// What a record may be of a collection.
enum Part {
    Page(u64),
    Head(Vec<u8>, bool),
}

impl Partition {
    /// Also counts the keys and live bytes afresh, since pages may have been dropped.
    pub(super) async fn drop_losses(&self, draft: &mut Draft, losses: &Losses) -> Result<(), Error> {
        // Each readable entry, with its fragment if it is one, and its key's tally.
        let mut readable: Vec<(Entry, _, _)> = Vec::new();
        let mut bytes_by_version = FxHashMap::<u64, usize>::default();
        let (mut heads, mut parts) = (Heads::default(), FxHashMap::default());
        // The holes before each head, and before each collection's pages unless those differ.
        let (mut before_head, mut before_pages) = (FxHashMap::default(), FxHashMap::default());
        let mut held = draft.entries.clone();
        held.retain(|entry| !losses.gone.contains(&draft.locate(entry.pointer).segment));
        for entries in held.chunks(RECORDS_AT_ONCE) {
            let locations: Vec<_> = entries.iter().map(|entry| draft.locate(entry.pointer)).collect();
            let (records, _) = self.segments().read_many(self.id, &locations, Lane::Bulk).await?;
            for ((&entry, location), bytes) in entries.iter().zip(locations).zip(records) {
                let record = Record::decode(&bytes, location.place(self.id))
                    .filter(|record| record.head.kind == Kind::Value);
                record.iter().for_each(|record| heads.note(record));
                let Some((head @ Head { fragment, .. }, value)) =
                    record.and_then(|record| Some((record.head, record.value()?)))
                else {
                    continue;
                };
                fragment.into_iter().for_each(|fragment| {
                    *bytes_by_version.entry(fragment.version).or_default() += value.len()
                });
                readable.push((entry, fragment, head.tally()));
                let holes = losses.holes.get(&location.segment).copied().unwrap_or(0);
                if let Some(page) = PageId::of_key(head.key).filter(|_| head.is_hidden) {
                    parts.insert(entry.pointer, Part::Page(page.collection));
                    before_pages.entry(page.collection).or_insert(Some(holes)).take_if(|it| *it != holes);
                } else if head.value_kind != 0 {
                    parts.insert(entry.pointer, Part::Head(head.key.into(), head.is_hidden));
                    before_head.insert((head.key.to_vec(), head.is_hidden), Some(holes));
                }
            }
        }
        readable.retain(|(_, fragment, _)| {
            fragment.is_none_or(|fragment| bytes_by_version[&fragment.version] == fragment.total as usize)
        });
        let candidates = |hash| {
            let rest = readable[readable.partition_point(|(entry, ..)| entry.hash < hash)..].iter();
            rest.take_while(|(entry, ..)| entry.hash == hash)
                .map(|(entry, ..)| draft.locate(entry.pointer))
                .collect()
        };
        let verifier = Verifier { segments: self.segments(), id: self.id, candidates };
        let (mut whole, mut broken) = (FxHashSet::default(), FxHashSet::default());
        for Verified { key, is_hidden, collection, is_whole } in verifier.verify(&heads).await? {
            // S82: any page from before a hole may have been replaced in it, which its structure need not show.
            let key = (key, is_hidden);
            let spans_hole = before_pages.get(&collection).is_some_and(|&holes| holes != before_head[&key]);
            _ = if is_whole && !spans_hole { whole.insert(collection) } else { broken.insert(key) };
        }
        // S19: a collection is kept whole or not at all.
        readable.retain(|(entry, ..)| match parts.remove(&entry.pointer) {
            Some(Part::Page(collection)) => whole.contains(&collection),
            Some(Part::Head(key, is_hidden)) => !broken.contains(&(key, is_hidden)),
            None => true,
        });

        if readable.len() < draft.entries.len() {
            tracing::warn!(
                partition = self.id,
                records = draft.entries.len() - readable.len(),
                "forgot what memory node {} lost",
                losses.member
            );
        }
        draft.keys = KeyCounts::default();
        readable
            .iter()
            .filter(|(_, fragment, _)| fragment.is_none_or(|fragment| fragment.offset == 0))
            .for_each(|&(.., tally)| draft.keys.add(tally));
        draft.entries = readable.into_iter().map(|(entry, ..)| entry).collect();
        draft.table.iter_mut().for_each(|holding| holding.live_bytes = 0);
        for Entry { pointer, .. } in &draft.entries {
            draft.table[pointer.slot as usize].live_bytes += pointer.length() as u32;
        }
        Ok(())
    }
}
