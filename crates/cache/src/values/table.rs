//! Finds entries by hash. Each owner has its own table, so forgetting an owner is dropping its table.
//!
//! A table is a set of ordered linear-probing shards. A shard is resized alone and from its slots alone, so no
//! resize touches an entry or takes long, however large the table.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::arena::Location;
use crate::footprint::allocated;
use crate::prefetch;

pub(super) const TAG_BITS: u32 = u64::BITS - Location::BITS;
const SHARD_ENTRIES: usize = 4096;
const MOST_SPARE_SLOTS: usize = 16;
const NEAR_SLOTS: usize = 6;
const EMPTY: u64 = u64::MAX;

/// What an entry is filed under. Different keys can have the same name.
#[derive(Clone, Copy)]
pub(super) struct Name {
    pub owner: u32,
    pub tag: u32,
}

impl Name {
    pub fn new(owner: u32, hash: u64) -> Self {
        Self { owner, tag: (hash >> Location::BITS) as u32 }
    }

    fn slot(self, location: Location) -> u64 {
        u64::from(self.tag) << Location::BITS | location.pack()
    }
}

/// Linear hashing: which of `count` parts holds `hash`. A new part takes keys only from its parent.
#[inline(always)]
pub(super) fn linear_index(hash: usize, count: usize) -> usize {
    if count == 1 {
        return 0;
    }
    let index = hash & (count.next_power_of_two() - 1);
    if index < count { index } else { parent_index(index) }
}

pub(super) fn parent_index(index: usize) -> usize {
    index - (1 << index.ilog2())
}

fn tag_in(slot: u64) -> u32 {
    (slot >> Location::BITS) as u32
}

/// Slots are `tag:28 | location:36`, in the order of their tags, and each is at its home or follows a run from there. So a
/// search for an absent key is as short as any other. The last slot is always empty, which ends every search.
struct Shard {
    slots: Box<[u64]>,
    /// The slots after these only take what overflows.
    homes: u32,
    len: u32,
}

fn home(tag: u32, homes: u32) -> usize {
    (tag as usize * homes as usize) >> TAG_BITS
}

impl Shard {
    /// `slots` are in order.
    fn of(slots: impl Iterator<Item = u64> + Clone) -> Self {
        let rounded = |slots: usize| allocated(slots * size_of::<u64>()) / size_of::<u64>();
        let len = slots.clone().count();
        let spare = (len / 8).clamp(2, MOST_SPARE_SLOTS);
        let homes = (rounded(len * 4 / 3 + 4) - spare) as u32;
        let placed = slots.scan(0, |free, slot| {
            *free = home(tag_in(slot), homes).max(*free) + 1;
            Some((*free - 1, slot))
        });
        let end = placed.clone().last().map_or(0, |(index, _)| index + 1);
        let mut slots: Box<[u64]> = vec![EMPTY; rounded((end + 2).max(homes as usize + spare))].into();
        placed.for_each(|(index, slot)| slots[index] = slot);
        Self { slots, homes, len: len as u32 }
    }

    fn filled(&self) -> impl Iterator<Item = u64> + Clone {
        self.slots.iter().copied().filter(|&slot| slot != EMPTY)
    }

    /// Where the slots with this tag begin, or would.
    #[inline]
    fn start(&self, tag: u32) -> usize {
        let (mut index, least) = (home(tag, self.homes), u64::from(tag) << Location::BITS);
        // Those that are lower come first. To count them needs no branch, which could not be foreseen.
        if let Some(near) = self.slots[index..].first_chunk::<NEAR_SLOTS>() {
            index += near.iter().filter(|&&slot| slot < least).count();
        }
        while self.slots[index] < least {
            index += 1;
        }
        index
    }

    #[inline]
    fn find(&self, tag: u32, mut is_wanted: impl FnMut(u64) -> bool) -> Option<usize> {
        let mut index = self.start(tag);
        while tag_in(self.slots[index]) == tag && self.slots[index] != EMPTY {
            if is_wanted(self.slots[index]) {
                return Some(index);
            }
            index += 1;
        }
        None
    }

    fn index_of(&self, slot: u64) -> Option<usize> {
        self.find(tag_in(slot), |other| other == slot)
    }

    fn insert(&mut self, mut slot: u64) {
        let mut index = self.start(tag_in(slot));
        while slot != EMPTY {
            slot = std::mem::replace(&mut self.slots[index], slot);
            index += 1;
        }
        self.len += 1;
    }

    /// Closes the gap with the later slots that are not at their homes.
    fn remove(&mut self, mut gap: usize) {
        while self.slots[gap + 1] != EMPTY && home(tag_in(self.slots[gap + 1]), self.homes) <= gap {
            self.slots[gap] = self.slots[gap + 1];
            gap += 1;
        }
        self.slots[gap] = EMPTY;
        self.len -= 1;
    }

    fn keep_load_in_range(&mut self) {
        let (len, homes) = (self.len as usize, self.homes as usize);
        let may_overflow = self.slots[self.slots.len() - 2] != EMPTY;
        if len * 7 > homes * 6 || (len + 4) * 5 < homes * 2 || may_overflow {
            *self = Self::of(self.filled());
        }
    }
}

struct Table {
    shards: SmallVec<[Shard; 1]>,
    len: usize,
    slot_bytes: usize,
}

impl Table {
    fn new() -> Self {
        let shard = Shard::of(std::iter::empty());
        Self { slot_bytes: size_of_val(&*shard.slots), shards: [shard].into(), len: 0 }
    }

    #[inline(always)]
    fn shard_index(&self, tag: u32) -> usize {
        linear_index(tag as usize, self.shards.len())
    }

    fn edit<T>(&mut self, index: usize, change: impl FnOnce(&mut Shard) -> T) -> T {
        let shard = &mut self.shards[index];
        self.len -= shard.len as usize;
        self.slot_bytes -= size_of_val(&*shard.slots);
        let result = change(shard);
        shard.keep_load_in_range();
        self.len += shard.len as usize;
        self.slot_bytes += size_of_val(&*shard.slots);
        result
    }

    fn add_shard(&mut self) {
        let new = self.shards.len();
        let moves = |slot: &u64| linear_index(tag_in(*slot) as usize, new + 1) == new;
        let shard = self.edit(parent_index(new), |parent| {
            let moved = Shard::of(parent.filled().filter(moves));
            *parent = Shard::of(parent.filled().filter(|slot| !moves(slot)));
            moved
        });
        self.len += shard.len as usize;
        self.slot_bytes += size_of_val(&*shard.slots);
        self.shards.push(shard);
    }

    fn bytes(&self) -> usize {
        let spilled = if self.shards.spilled() { self.shards.capacity() } else { 0 };
        self.slot_bytes + allocated(spilled * size_of::<Shard>())
    }
}

/// Every owner's table. An owner with no entries has none.
#[derive(Default)]
pub(super) struct Tables {
    by_owner: FxHashMap<u32, Table>,
    /// The map's capacity when it was last allocated. It reports less once removals leave tombstones.
    owner_capacity: usize,
    owner_bytes: usize,
    len: usize,
    table_bytes: usize,
}

impl Tables {
    #[inline(always)]
    fn shard(&self, name: Name) -> Option<&Shard> {
        let table = self.by_owner.get(&name.owner)?;
        Some(&table.shards[table.shard_index(name.tag)])
    }

    #[inline]
    pub fn prefetch(&self, name: Name) {
        let near = self
            .shard(name)
            .and_then(|shard| shard.slots[home(name.tag, shard.homes)..].first_chunk::<NEAR_SLOTS>());
        near.inspect(|&near| prefetch(near));
    }

    #[inline(always)]
    pub fn find(&self, name: Name, mut is_key: impl FnMut(Location) -> bool) -> Option<Location> {
        let shard = self.shard(name)?;
        let index = shard.find(name.tag, |slot| is_key(Location::unpack(slot)))?;
        Some(Location::unpack(shard.slots[index]))
    }

    pub fn insert(&mut self, name: Name, location: Location) {
        self.edit(name.owner, |table| {
            table.edit(table.shard_index(name.tag), |shard| shard.insert(name.slot(location)));
            if table.len > table.shards.len() * SHARD_ENTRIES {
                table.add_shard();
            }
        });
    }

    /// Returns false if the entry was not filed: its owner has been forgotten.
    pub fn remove(&mut self, name: Name, location: Location) -> bool {
        let remove = |shard: &mut Shard| shard.index_of(name.slot(location)).map(|index| shard.remove(index));
        self.has_owner(name.owner)
            && self.edit(name.owner, |table| table.edit(table.shard_index(name.tag), remove)).is_some()
    }

    pub fn relocate(&mut self, name: Name, from: Location, to: Location) {
        let Some(table) = self.by_owner.get_mut(&name.owner) else { return };
        let shard = table.shard_index(name.tag);
        let shard = &mut table.shards[shard];
        if let Some(index) = shard.index_of(name.slot(from)) {
            shard.slots[index] = name.slot(to);
        }
    }

    pub fn forget(&mut self, owner: u32) {
        let Some(table) = self.by_owner.remove(&owner) else { return };
        self.len -= table.len;
        self.table_bytes -= table.bytes();
        if self.by_owner.len() * 4 < self.owner_capacity {
            self.by_owner.shrink_to_fit();
            self.note_owner_capacity();
        }
    }

    pub fn has_owner(&self, owner: u32) -> bool {
        self.by_owner.contains_key(&owner)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.table_bytes + self.owner_bytes
    }

    fn note_owner_capacity(&mut self) {
        self.owner_capacity = self.by_owner.capacity();
        // The map fills seven buckets in eight, and has a control byte for each and a group to spare.
        let buckets = (self.owner_capacity * 8).div_ceil(7);
        self.owner_bytes = allocated(buckets * (size_of::<(u32, Table)>() + 1) + buckets.min(1) * 16);
    }

    fn edit<T>(&mut self, owner: u32, change: impl FnOnce(&mut Table) -> T) -> T {
        let table = self.by_owner.entry(owner).or_insert_with(|| {
            let table = Table::new();
            self.table_bytes += table.bytes();
            table
        });
        self.len -= table.len;
        self.table_bytes -= table.bytes();
        let result = change(table);
        self.len += table.len;
        self.table_bytes += table.bytes();
        let emptied = table.len == 0;
        if self.by_owner.capacity() > self.owner_capacity {
            self.note_owner_capacity();
        }
        if emptied {
            self.forget(owner);
        }
        result
    }
}
