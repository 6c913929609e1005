//! Merging the log into the checkpoint, so that each key has exactly one version (S5, S7).

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_host::hooks;

use super::Snapshot;
use crate::format::footer::Listing;
use crate::format::manifest::{Holding, KeyCounts, Tally};
use crate::format::page::{Entry, PAGE_ENTRIES};
use crate::format::place::{Location, Pointer};
use crate::format::record::{Kind, Record};
use crate::index::{Newest, PAGES_AT_ONCE};
use crate::{Error, Pacer, Partition};

/// Bounds the memory that heads pin.
const HEADS_AT_ONCE: usize = 512;
const PAGES_PER_SLICE: usize = 24;
const GROUPS_PER_SLICE: usize = 256;

/// The next checkpoint while it is being made.
pub(super) struct Draft {
    /// The old table, then the log's segments, then the survivors'. Rows may have no live bytes.
    pub table: Vec<Holding>,
    pub entries: Vec<Entry>,
    pub keys: KeyCounts,
    /// The manifest's.
    pub clock: u32,
    /// Entries of the old checkpoint that died, each with its key's new pointer if that is known.
    pub replaced: Vec<(Pointer, Option<Pointer>)>,
    /// Some record's key could not be read.
    pub unreadable: bool,
}

impl Draft {
    pub fn locate(&self, pointer: Pointer) -> Location {
        pointer.within(self.table[pointer.slot as usize].segment)
    }
}

/// Every record with one hash, of which at least one is in the log.
struct Group<'a> {
    hash: u32,
    tail: &'a [Newest<'a>],
    inherited: &'a [(u32, Listing)],
    /// In the old entries.
    old: Range<usize>,
}

impl Group<'_> {
    /// Whether it is known without reading any key that every old entry dies and every inherited one lives.
    fn is_plain(&self) -> bool {
        match (self.tail, self.inherited.len(), self.old.len()) {
            (_, 0, 0) | ([], 1, 0) => true,
            // The key is known to have had a value, and this is the only candidate.
            ([only], 0, 1) => only.had_value || hooks::sabotaged("S5.resolve"),
            _ => false,
        }
    }
}

struct Merge<'a> {
    partition: &'a Partition,
    snapshot: &'a Snapshot,
    /// Of the pages that are being merged.
    old: Vec<Entry>,
    /// The draft's slot for each segment of the log's chain.
    slots: Vec<u32>,
    /// Old entries before this one have been copied or dropped.
    copied: usize,
    draft: Draft,
}

impl Partition {
    pub(super) async fn resolve(&self, snapshot: &Snapshot, pacer: &Pacer<'_>) -> Result<Draft, Error> {
        self.outdate_stamps();
        let pages = snapshot.checkpoint.manifest.pages.len();
        // More than is usually needed, so that it never has to be moved.
        let entries = Vec::with_capacity(pages * (PAGE_ENTRIES + 4) + snapshot.records);
        self.merge(snapshot, entries, |_| (), pacer).await
    }

    /// A draft that is good only for its number of keys, and takes little memory.
    pub(super) async fn tally(&self, snapshot: &Snapshot, pacer: &Pacer<'_>) -> Result<Draft, Error> {
        self.merge(snapshot, Vec::new(), |draft| draft.entries.clear(), pacer).await
    }

    /// Takes a few old pages at a time, with the part of the log whose hashes belong there.
    async fn merge(
        &self,
        snapshot: &Snapshot,
        entries: Vec<Entry>,
        after_each: impl Fn(&mut Draft),
        pacer: &Pacer<'_>,
    ) -> Result<Draft, Error> {
        let pages = &snapshot.checkpoint.manifest.pages;
        // S5: such an entry must outlive its own key, or the others would read as absent.
        let met_unreadable = self.cleaner.borrow().met_unreadable;
        let tail = snapshot.tail.by_hash(pacer).await?;
        let tail = tail.map(|newest| Newest { had_value: newest.had_value && !met_unreadable, ..newest });
        let (mut tail, mut inherited) = (tail.peekable(), snapshot.inherited.all());
        let mut merge = Merge::new(self, snapshot, entries);
        let mut first = 0;
        loop {
            let count = pacer.take(PAGES_AT_ONCE.min(pages.len() - first), PAGES_PER_SLICE).await?;
            let end = snapshot.checkpoint.pages_from(first, count).end;
            merge.old.clear();
            merge.copied = 0;
            snapshot.checkpoint.decode_into(self.segments(), first..end, &mut merge.old).await?;
            let belongs = |hash: u32| pages.get(end).is_none_or(|next| hash < next.first_hash);
            let tail: Vec<_> = std::iter::from_fn(|| tail.next_if(|newest| belongs(newest.hash))).collect();
            let inherited = take_while(&mut inherited, |(_, listing)| belongs(listing.hash()));
            let mut rest = &group_by_hash(&tail, inherited, &merge.old)[..];
            while !rest.is_empty() {
                let count = pacer.take(rest.len().min(HEADS_AT_ONCE), GROUPS_PER_SLICE).await?;
                let groups = rest.split_off(..count).expect("they were counted");
                let unclear = groups.iter().filter(|group| !group.is_plain());
                let locations: Vec<_> = unclear.flat_map(|group| merge.locations(group)).collect();
                let heads = self.segments().read_heads(self.id, &locations).await?;
                let mut heads = locations.iter().zip(&heads);
                for group in groups {
                    merge.add(group, &mut heads);
                }
                hooks::spend(hooks::Work::Merge, groups.len());
            }
            merge.copy_old_until(merge.old.len());
            hooks::spend(hooks::Work::Entry, merge.old.len());
            after_each(&mut merge.draft);
            if end == pages.len() {
                return Ok(merge.draft);
            }
            first = end;
        }
    }
}

fn take_while<'a, T>(items: &mut &'a [T], wanted: impl Fn(&T) -> bool) -> &'a [T] {
    let count = items.iter().take_while(|item| wanted(item)).count();
    items.split_off(..count).expect("they were counted")
}

fn group_by_hash<'a>(
    mut tail: &'a [Newest<'a>],
    mut inherited: &'a [(u32, Listing)],
    old: &[Entry],
) -> Vec<Group<'a>> {
    let (mut groups, mut rest) = (Vec::with_capacity(tail.len()), old);
    loop {
        let firsts =
            [tail.first().map(|newest| newest.hash), inherited.first().map(|(_, listing)| listing.hash())];
        let Some(hash) = firsts.into_iter().flatten().min() else { return groups };
        take_while(&mut rest, |entry| entry.hash < hash);
        let start = old.len() - rest.len();
        groups.push(Group {
            hash,
            tail: take_while(&mut tail, |newest| newest.hash == hash),
            inherited: take_while(&mut inherited, |(_, listing)| listing.hash() == hash),
            old: start..start + take_while(&mut rest, |entry| entry.hash == hash).len(),
        });
    }
}

impl<'a> Merge<'a> {
    fn new(partition: &'a Partition, snapshot: &'a Snapshot, entries: Vec<Entry>) -> Merge<'a> {
        let mut table = snapshot.checkpoint.manifest.table.clone();
        let mut slots = Vec::new();
        for (link, written_at) in snapshot.chain.with_slots() {
            // The old replay point's segment is in the table already, if anything before that point lives.
            let rows = if slots.is_empty() { &table[..] } else { &[] };
            let slot = rows.iter().position(|holding| holding.segment == link.segment).unwrap_or_else(|| {
                table.push(Holding::empty(link.segment, written_at));
                table.len() - 1
            });
            table[slot].review_at_ms.update(|at_ms| at_ms.min(link.review_at_ms));
            slots.push(slot as u32);
        }
        let (keys, clock) = (snapshot.checkpoint.manifest.keys, snapshot.chain.open_slot());
        let draft = Draft { table, entries, keys, clock, replaced: Vec::new(), unreadable: false };
        Merge { partition, snapshot, old: Vec::new(), slots, copied: 0, draft }
    }

    /// The records whose keys are unknown, newest first.
    fn locations(&self, group: &Group<'_>) -> impl Iterator<Item = Location> {
        let inherited =
            group.inherited.iter().map(|&(slot, listing)| self.snapshot.chain.locate(listing.pointer(slot)));
        inherited.chain(
            self.old[group.old.clone()].iter().map(|entry| self.snapshot.checkpoint.locate(entry.pointer)),
        )
    }

    fn add<'h>(&mut self, group: &Group<'_>, heads: &mut impl Iterator<Item = (&'h Location, &'h Bytes)>) {
        self.copy_old_until(group.old.start);
        self.copied = group.old.end;
        for newest in group.tail.iter().filter(|newest| !newest.deleted) {
            self.draft.keys.add(newest.tally());
            newest.pointers.iter().for_each(|&pointer| self.keep_logged(group.hash, pointer));
        }
        if !group.is_plain() {
            return self.add_by_key(group, heads);
        }
        if let [(slot, listing)] = *group.inherited
            && !listing.is_tombstone()
        {
            self.keep_inherited(slot, listing);
        }
        for old in group.old.clone() {
            self.draft.keys.remove(group.tail[0].tally());
            self.drop_old(old, group.tail.first());
        }
    }

    fn add_by_key<'h>(
        &mut self,
        group: &Group<'_>,
        heads: &mut impl Iterator<Item = (&'h Location, &'h Bytes)>,
    ) {
        // Each key that has been met, with the version of its fragments if more of them may follow.
        let mut met: FxHashMap<&[u8], Option<u64>> =
            group.tail.iter().map(|newest| (newest.key, None)).collect();
        // An unreadable inherited record may be any key's newest version. Older ones must not outlive it,
        // or a read would return one of them instead of an error.
        let mut shadowed = false;
        for (position, (location, bytes)) in heads.take(group.inherited.len() + group.old.len()).enumerate() {
            let head =
                Record::decode_indexed(bytes, location.place(self.partition.id)).map(|record| record.head);
            let newest = head.is_none_or(|head| {
                let version = head.fragment.map(|fragment| fragment.version);
                let earlier = met.get(head.key).copied();
                met.entry(head.key).or_insert(version);
                earlier.is_none_or(|earlier| earlier.is_some() && earlier == version)
            });
            let lives = newest && !shadowed && head.is_none_or(|head| head.kind == Kind::Value);
            if head.is_none() {
                hooks::probe("cycle: a record's key was unreadable");
                self.draft.unreadable = true;
            }
            if let Some(&(slot, listing)) = group.inherited.get(position) {
                shadowed |= head.is_none();
                if lives {
                    self.keep_inherited(slot, listing);
                }
                continue;
            }
            let old = group.old.start + position - group.inherited.len();
            if lives {
                self.draft.entries.push(self.old[old]);
            } else {
                let heir = group.tail.iter().find(|newest| head.is_some_and(|head| head.key == newest.key));
                if head.is_none_or(|head| head.starts_value()) {
                    self.draft.keys.remove(head.map_or(Tally::Visible, |head| head.tally()));
                }
                self.drop_old(old, heir);
            }
        }
    }

    fn copy_old_until(&mut self, end: usize) {
        self.draft.entries.extend_from_slice(&self.old[self.copied..end]);
        self.copied = end;
    }

    fn in_draft(&self, logged: Pointer) -> Pointer {
        Pointer { slot: self.slots[self.snapshot.chain.position(logged.slot)], ..logged }
    }

    fn keep_logged(&mut self, hash: u32, logged: Pointer) {
        let pointer = self.in_draft(logged);
        self.draft.table[pointer.slot as usize].live_bytes += pointer.length() as u32;
        self.draft.entries.push(Entry { hash, pointer });
    }

    fn keep_inherited(&mut self, slot: u32, listing: Listing) {
        if listing.starts_value() {
            self.draft.keys.add(listing.tally());
        }
        self.keep_logged(listing.hash(), listing.pointer(slot));
    }

    fn drop_old(&mut self, old: usize, heir: Option<&Newest<'_>>) {
        let pointer = self.old[old].pointer;
        self.draft.table[pointer.slot as usize].live_bytes -= pointer.length() as u32;
        let heir = heir.filter(|heir| !heir.deleted).map(|heir| self.in_draft(heir.pointers[0]));
        self.draft.replaced.push((pointer, heir));
    }
}
