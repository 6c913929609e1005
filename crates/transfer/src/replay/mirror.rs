//! A batch has only the head and the changed pages of a large collection, so a follower keeps the other pages.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use bytes::Bytes;
use tenure_archive::{Archive, Change, Commit, Found, Search, Stored, Subject, Wanted};
use tenure_collections::{Collection, Difference, Error, PageId, Pages, extent_of};
use tenure_commands::STRING;

use super::page_file::PageFile;
use crate::spill;

/// Those of one batch or more. `None` deletes.
pub(crate) type PageChanges = BTreeMap<PageId, Option<Bytes>>;

pub(crate) fn has_pages(stored: &Stored) -> bool {
    stored.kind != STRING && extent_of(&stored.bytes).is_some()
}

/// Every collection that has pages, whether or not its key is wanted, since it may be renamed.
pub(crate) struct Mirror {
    heads: HashMap<Box<[u8]>, Box<[u8]>>,
    pages: PageFile,
}

/// A collection with pages, as some changes leave it.
pub(crate) struct Large<'a> {
    pub new: Collection<'a>,
    /// Before those, if its key had the same collection.
    pub old: Option<Collection<'a>>,
    id: u64,
    changes: &'a PageChanges,
}

impl Large<'_> {
    pub fn differences(&self) -> Result<Option<Vec<Difference<'_>>>, Error> {
        let [first, last] = [0, u32::MAX].map(|number| PageId { collection: self.id, number });
        let written =
            self.changes.range(first..=last).map(|(id, page)| (id.number, page.is_some())).collect();
        self.old.as_ref().map(|old| self.new.differences_from(old, &written)).transpose()
    }
}

impl Mirror {
    /// As of that commit's end. It reads the indexes since the oldest base, so it is made only once a change needs it.
    pub fn load(archive: &Archive, commit: &Commit, jobs: u16) -> Result<Mirror> {
        let mut mirror =
            Mirror { heads: HashMap::new(), pages: PageFile::new().with_context(spill::no_room)? };
        let search = Search::at_end_of(archive, commit, Wanted::WithPages, &|_| true, jobs, &|_, _, _| ())?;
        search.finish(|Found { change: Change { subject, value }, .. }| {
            let bytes = value.map(|value| value.bytes);
            match subject {
                Subject::Key(key) => mirror.heads.extend(bytes.map(|head| (key.into(), head.into()))),
                Subject::Page { collection, number } => {
                    mirror.pages.set(PageId { collection, number }, bytes).with_context(spill::no_room)?
                }
            }
            Ok(())
        })?;
        Ok(mirror)
    }

    /// Shows the collection with this head. The mirror is as before `changes`, which came with that head.
    pub fn show<T>(
        &self,
        key: &[u8],
        head: &[u8],
        changes: &PageChanges,
        show: impl FnOnce(&Large<'_>) -> Result<T>,
    ) -> Result<T> {
        let id_of = |head: &[u8]| extent_of(head).map(|extent| extent.collection);
        let (before, after) = (View(&self.pages, None), View(&self.pages, Some(changes)));
        let open = || {
            let old = self.heads.get(key).filter(|old| id_of(old) == id_of(head));
            let old = old.map(|old| Collection::open(old, &before)).transpose()?;
            show(&Large {
                new: Collection::open(head, &after)?,
                old,
                id: id_of(head).ok_or(Error::Damaged)?,
                changes,
            })
        };
        open().with_context(|| format!("cannot pass on \"{}\"", key.escape_ascii()))
    }

    pub fn absorb<'a>(
        &mut self,
        keys: impl Iterator<Item = (&'a Bytes, &'a Option<Stored>)>,
        pages: &PageChanges,
    ) -> Result<()> {
        for (key, stored) in keys {
            match stored.as_ref().filter(|stored| has_pages(stored)) {
                Some(head) => self.heads.insert(key[..].into(), head.bytes[..].into()),
                None => self.heads.remove(&key[..]),
            };
        }
        pages
            .iter()
            .try_for_each(|(&id, page)| self.pages.set(id, page.as_deref()))
            .with_context(spill::no_room)
    }
}

struct View<'a>(&'a PageFile, Option<&'a PageChanges>);

impl Pages for View<'_> {
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        let changed = self.1.and_then(|changes| changes.get(&id));
        changed.map_or_else(|| self.0.get(id), Option::as_deref).ok_or(Error::Damaged)
    }

    fn max_record_bytes(&self) -> usize {
        usize::MAX
    }
}
