//! Versions for the few keys that someone watches or relays. They are not stored in the pool: a version
//! exists from when it is first asked for until the key is written.

use rustc_hash::FxHashMap;

/// When this many keys have been asked about, those not asked about since the last time are forgotten.
const GENERATION: usize = 14_000;

pub(crate) struct Versions {
    /// Random, so that no two workers ever issue the same version.
    issuer: u128,
    issued: u64,
    young: FxHashMap<u64, u64>,
    old: FxHashMap<u64, u64>,
}

impl Versions {
    pub fn new() -> Versions {
        Versions {
            issuer: tenure_host::random(),
            issued: 0,
            young: FxHashMap::default(),
            old: FxHashMap::default(),
        }
    }

    /// Called only before an operation's first key, so that one of many keys does not forget its own.
    pub fn age(&mut self) {
        if self.young.len() >= GENERATION {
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

    pub fn forget(&mut self, identity: u64) {
        if !(self.young.is_empty() && self.old.is_empty()) {
            self.young.remove(&identity);
            self.old.remove(&identity);
        }
    }
}
