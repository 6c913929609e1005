//! A key's collection, from opening it to storing it.
//!
//! A command opens its keys, reads and changes them, finishes them all, and only then stores any.

use std::ops::{Deref, DerefMut};

use tenure_collections::{Cause, Collection, Error, Extent, Map, Update, extent_of};

use crate::events::Event;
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
    pub cause: Cause,
    /// Whether what it held is gone, even if the collection is not changed.
    replaces: bool,
}

#[must_use]
pub(crate) struct Finished {
    key: usize,
    change: Change,
    replaces: bool,
}

pub(crate) enum Change {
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
        Ok(Open { collection, key, kind, deadline_ms, exists, cause: Cause::Command, replaces: false })
    }

    /// An empty collection without a deadline, in place of whatever the key holds.
    pub fn replacing(keys: &'a Scope<'_>, key: usize, kind: u8) -> Open<'a> {
        let (collection, exists) = (Collection::new(keys), keys.get(key).is_some());
        Open { collection, key, kind, deadline_ms: None, exists, cause: Cause::Command, replaces: true }
    }

    /// For a value that no key holds.
    pub fn keyless(collection: Collection<'a>, kind: u8) -> Open<'a> {
        Open {
            collection,
            key: 0,
            kind,
            deadline_ms: None,
            exists: false,
            cause: Cause::Command,
            replaces: true,
        }
    }

    pub fn count(&self) -> u64 {
        self.collection.len(MEMBERS)
    }

    pub fn into_update(self) -> Result<Update, Error> {
        let update = self.collection.finish()?;
        Ok(Update {
            only_removes: update.only_removes || self.cause != Cause::Command,
            cause: self.cause,
            ..update
        })
    }

    /// A collection that has lost its last member is deleted, unless it is a stream.
    pub fn finish(self) -> Outcome<Finished> {
        let (key, replaces) = (self.key, self.replaces);
        let change = if !self.replaces && !self.collection.is_changed() {
            Change::None
        } else if self.count() > 0 || self.kind == STREAM {
            Change::Put { kind: self.kind, deadline_ms: self.deadline_ms, update: self.into_update()? }
        } else if self.exists {
            Change::Delete
        } else {
            Change::None
        };
        Ok(Finished { key, change, replaces })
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
    /// Of the first key.
    pub fn new(change: Change) -> Finished {
        Finished { key: 0, change, replaces: false }
    }

    /// With the event if anything has changed. An empty result in place of a key has only `del`.
    pub fn store(self, keys: &mut Scope<'_>, event: Event) -> Outcome {
        let is_told = match self.change {
            Change::None => false,
            Change::Delete => !self.replaces,
            Change::Put { .. } => true,
        };
        self.store_telling(keys, is_told.then_some(event))
    }

    /// With these events, after any `new` and before any `del`. It never fails, but is what a handler ends with.
    pub fn store_telling(self, keys: &mut Scope<'_>, events: impl IntoIterator<Item = Event>) -> Outcome {
        let is_deleted = matches!(self.change, Change::Delete);
        if let Change::Put { kind, deadline_ms, update } = self.change {
            keys.put_collection(self.key, kind, deadline_ms, update);
        }
        events.into_iter().for_each(|event| keys.tell(self.key, event));
        if is_deleted {
            keys.delete_telling(self.key, Event::DEL);
        }
        Ok(())
    }
}

/// Stored bytes of a known length.
pub(crate) fn exactly<const LENGTH: usize>(bytes: &[u8]) -> Result<[u8; LENGTH], Error> {
    bytes.try_into().map_err(|_| Error::Damaged)
}
