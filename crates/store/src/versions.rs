//! Versions for the few keys that someone watches, relays or loads. They are not stored in the pool: a version
//! exists from when it is first asked for until the key is written.

use rustc_hash::FxHashMap;

/// When this many keys have been asked about, those not asked about since the last time are forgotten.
/// It is enough for three transactions that watch all the keys that they may.
const WATCHED_GENERATION: usize = 229_000;
const LOADING_GENERATION: usize = 112_000;

/// Kept apart, so that a restore does not push out the versions of applications' watches.
pub(crate) struct Versions {
    pub watched: Table,
    /// For the writes of tools. These also end with whatever could have found the key absent and meant it to stay so.
    pub loading: Table,
}

impl Versions {
    pub fn new() -> Versions {
        Versions {
            watched: Table::new(WATCHED_GENERATION, tenure_host::random()),
            loading: Table::new(LOADING_GENERATION, tenure_host::random()),
        }
    }

    pub fn forget(&mut self, identity: u64) {
        self.watched.forget(identity);
        self.loading.forget(identity);
    }
}

pub(crate) struct Table {
    generation: usize,
    /// Random, so that no two workers ever issue the same version.
    issuer: u128,
    issued: u64,
    young: FxHashMap<u64, u64>,
    old: FxHashMap<u64, u64>,
    /// S320. For each slot, the ways by which it has been watched.
    ways: FxHashMap<u16, Vec<u64>>,
    /// For a key that is watched by one way, the others, whose versions end with its own.
    rivals: FxHashMap<u64, Vec<u64>>,
}

impl Table {
    fn new(generation: usize, issuer: u128) -> Table {
        Table {
            generation,
            issuer,
            issued: 0,
            young: FxHashMap::default(),
            old: FxHashMap::default(),
            ways: FxHashMap::default(),
            rivals: FxHashMap::default(),
        }
    }

    /// Called only before an operation's first key, so that one of many keys does not forget its own.
    pub fn age(&mut self) {
        if self.young.len() >= self.generation {
            self.old = std::mem::take(&mut self.young);
            std::mem::take(&mut self.rivals).into_values().flatten().for_each(|way| self.end(way));
        }
    }

    /// With no identity, a version that is never given again.
    pub fn of(&mut self, identity: Option<u64>) -> u128 {
        self.issued += 1;
        let number = identity.map_or(self.issued, |identity| {
            *self.young.entry(identity).or_insert_with(|| self.old.remove(&identity).unwrap_or(self.issued))
        });
        self.issuer ^ u128::from(number)
    }

    /// S320: when the version of one of `keys` ends, so do those of the slot's other ways. All these have versions.
    pub fn watch_by_way(&mut self, slot: u16, way: u64, keys: impl Iterator<Item = Option<u64>>) {
        let mut others = self.ways.remove(&slot).unwrap_or_default();
        others.retain(|other| *other != way && self.has(*other));
        for key in keys.take_while(|_| !others.is_empty()) {
            let Some(key) = key else {
                others.iter().for_each(|&other| self.end(other));
                break;
            };
            debug_assert!(self.has(key), "S320: a key with no version is never forgotten");
            let rivals = self.rivals.entry(key).or_default();
            rivals.retain(|rival| !others.contains(rival));
            rivals.extend(&others);
        }
        others.push(way);
        self.ways.insert(slot, others);
    }

    fn has(&self, identity: u64) -> bool {
        self.young.contains_key(&identity) || self.old.contains_key(&identity)
    }

    pub fn is_empty(&self) -> bool {
        self.young.is_empty() && self.old.is_empty()
    }

    pub fn forget(&mut self, identity: u64) {
        if !self.is_empty() {
            self.end(identity);
            self.rivals.remove(&identity).into_iter().flatten().for_each(|way| self.end(way));
        }
    }

    fn end(&mut self, identity: u64) {
        self.young.remove(&identity);
        self.old.remove(&identity);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: u16 = 7;

    /// Returns the way's version.
    fn watch(table: &mut Table, slot: u16, way: u64, key: u64) -> u128 {
        table.age();
        let [_, version] = [key, way].map(|identity| table.of(Some(identity)));
        table.watch_by_way(slot, way, [Some(key)].into_iter());
        version
    }

    #[test]
    fn a_way_ends_only_when_a_key_that_was_watched_later_by_another_is_written() {
        let mut table = Table::new(100, 0);
        let first = watch(&mut table, SLOT, 100, 1);
        watch(&mut table, SLOT, 100, 2);
        watch(&mut table, SLOT + 1, 300, 3);
        let second = watch(&mut table, SLOT, 200, 4);
        [1, 2, 3].into_iter().for_each(|key| table.forget(key));
        assert_eq!([100, 200].map(|way| table.of(Some(way))), [first, second]);
        table.forget(4);
        assert_ne!(table.of(Some(100)), first);
        assert_eq!(table.of(Some(200)), second);
    }

    #[test]
    fn a_way_in_use_does_not_outlive_a_rival_that_was_forgotten_for_its_age() {
        let mut table = Table::new(8, 0);
        let first = watch(&mut table, SLOT, 100, 1);
        watch(&mut table, SLOT, 200, 2);
        (10..40).for_each(|key| _ = watch(&mut table, SLOT, 100, key));
        assert_ne!(table.of(Some(100)), first);
    }
}
