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
        Versions { watched: Table::new(WATCHED_GENERATION), loading: Table::new(LOADING_GENERATION) }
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
}

impl Table {
    fn new(generation: usize) -> Table {
        Table {
            generation,
            issuer: tenure_host::random(),
            issued: 0,
            young: FxHashMap::default(),
            old: FxHashMap::default(),
        }
    }

    /// Called only before an operation's first key, so that one of many keys does not forget its own.
    pub fn age(&mut self) {
        if self.young.len() >= self.generation {
            self.old = std::mem::take(&mut self.young);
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

    pub fn is_empty(&self) -> bool {
        self.young.is_empty() && self.old.is_empty()
    }

    pub fn forget(&mut self, identity: u64) {
        if !self.is_empty() {
            self.young.remove(&identity);
            self.old.remove(&identity);
        }
    }
}
