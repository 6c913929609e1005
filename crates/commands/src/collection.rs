//! A key's collection, from opening it to storing it.
//!
//! A command opens its keys, reads and changes them, finishes them all, and only then stores any.

use std::ops::{Deref, DerefMut};

use tenure_collections::{Collection, Error, Extent, Map, Update, extent_of};

use crate::failure::{Failure, Outcome};
use crate::keyed::sorted::ORDER;
use crate::{Entry, SORTED_SET, STREAM, Scope, is_collection};

/// Every type keeps one entry for each of its members in this map.
pub(crate) const MEMBERS: Map = 0;

/// `None` unless it is a collection with pages.
pub(crate) fn extent(entry: Entry<'_>) -> Option<Extent> {
    extent_of(entry.value).filter(|_| is_collection(entry.kind))
}

pub(crate) struct Open<'a> {
    collection: Collection<'a>,
    key: usize,
    pub kind: u8,
    pub deadline_ms: Option<u64>,
    /// Whether the key held anything.
    pub exists: bool,
    /// Whether what it held is gone, even if the collection is not changed.
    replaces: bool,
}

#[must_use]
pub(crate) struct Finished {
    key: usize,
    change: Change,
}

enum Change {
    None,
    Delete,
    Put { kind: u8, deadline_ms: Option<u64>, update: Update },
}

impl<'a> Open<'a> {
    /// An absent key opens as an empty collection.
    #[inline]
    pub fn existing(keys: &'a Scope<'_>, key: usize, kind: u8) -> Outcome<Open<'a>> {
        let (collection, deadline_ms, exists) = match keys.get(key) {
            None => (Collection::new(keys), None, false),
            Some(entry) if entry.kind != kind => return Err(Failure::WrongType),
            Some(entry) => (Collection::open(entry.value, keys)?, entry.deadline_ms, true),
        };
        // Replies announce their lengths by these counts, and one that was loaded in parts has had no other check.
        let (count, may_be_empty) = (collection.len(MEMBERS), !exists || kind == STREAM);
        if count == 0 && !may_be_empty || kind == SORTED_SET && collection.len(ORDER) != count {
            return Err(Error::Damaged.into());
        }
        Ok(Open { collection, key, kind, deadline_ms, exists, replaces: false })
    }

    /// An empty collection without a deadline, in place of whatever the key holds.
    pub fn replacing(keys: &'a Scope<'_>, key: usize, kind: u8) -> Open<'a> {
        let (collection, exists) = (Collection::new(keys), keys.get(key).is_some());
        Open { collection, key, kind, deadline_ms: None, exists, replaces: true }
    }

    /// For a value that no key holds.
    pub fn keyless(collection: Collection<'a>, kind: u8) -> Open<'a> {
        Open { collection, key: 0, kind, deadline_ms: None, exists: false, replaces: true }
    }

    pub fn count(&self) -> u64 {
        self.collection.len(MEMBERS)
    }

    /// A collection that has lost its last member is deleted, unless it is a stream.
    pub fn finish(self) -> Outcome<Finished> {
        let change = if !self.replaces && !self.collection.is_changed() {
            Change::None
        } else if self.count() > 0 || self.kind == STREAM {
            Change::Put { kind: self.kind, deadline_ms: self.deadline_ms, update: self.collection.finish()? }
        } else if self.exists {
            Change::Delete
        } else {
            Change::None
        };
        Ok(Finished { key: self.key, change })
    }
}

impl<'a> Deref for Open<'a> {
    type Target = Collection<'a>;

    fn deref(&self) -> &Collection<'a> {
        &self.collection
    }
}

impl DerefMut for Open<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.collection
    }
}

impl Finished {
    /// It never fails, but is what a handler ends with.
    pub fn store(self, keys: &mut Scope<'_>) -> Outcome {
        match self.change {
            Change::None => {}
            Change::Delete => keys.delete(self.key),
            Change::Put { kind, deadline_ms, update } => {
                keys.put_collection(self.key, kind, deadline_ms, update)
            }
        }
        Ok(())
    }
}

/// Stored bytes of a known length.
pub(crate) fn exactly<const LENGTH: usize>(bytes: &[u8]) -> Result<[u8; LENGTH], Error> {
    bytes.try_into().map_err(|_| Error::Damaged)
}
