//! S19: every page belongs to exactly one head, or to one grave.
//!
//! This compares the heads that a job stores with those that it replaces, and works out the hidden writes that keep that so.

use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_collections::{Extent, PageId};
use tenure_host::hooks;
use tenure_partition::{Key, Value};

use super::marks::{encode_extent, extent_in, mark_key};
use super::{PageWork, Replaced, page_key};
use crate::job::Job;
use crate::keys::{Change, entry_of};
use crate::ownership::{Ownership, Queues};
use crate::{Operation, Refusal};

/// Of the pages that a job leaves without a head, it deletes this many itself.
const DELETED_AT_ONCE: u32 = 64;

#[derive(Default)]
pub(crate) struct Settlement {
    /// Pages and marks.
    writes: Vec<(Key, Option<Bytes>)>,
    /// For the reaper.
    orphans: Vec<Extent>,
}

#[inline]
fn extent_put_by(change: &Change) -> Option<Extent> {
    if let Change::Put(value) = change { extent_in(entry_of(value)) } else { None }
}

impl Settlement {
    /// `None` for a job that has nothing to do with pages.
    #[inline]
    pub fn of<O: Operation>(
        job: &Job<O>,
        changes: &[Change],
        replaced: &Replaced,
        pages: PageWork,
    ) -> Result<Option<Box<Settlement>>, Refusal> {
        let has_no_heads =
            replaced.extents.is_empty() && changes.iter().all(|change| extent_put_by(change).is_none());
        if has_no_heads && pages.written.is_empty() {
            return Ok(None);
        }
        Settlement::work_out(job, changes, replaced, pages).map(|settlement| Some(Box::new(settlement)))
    }

    #[inline(never)]
    fn work_out<O: Operation>(
        job: &Job<O>,
        changes: &[Change],
        replaced: &Replaced,
        pages: PageWork,
    ) -> Result<Settlement, Refusal> {
        assert!(replaced.missing_marks.is_empty(), "S19: whatever replaces a head knows its pages");
        // Each collection that the job may store, with the bound of the pages that it had.
        let mut unclaimed =
            BTreeMap::from_iter(replaced.extents.iter().map(|(_, old)| (old.collection, old.bound)));
        if let Some(notes) = pages.notes.into_inner() {
            unclaimed
                .extend(notes.into_inner().new_collections.into_iter().map(|collection| (collection, 0)));
        }
        let (mut settlement, mut claimed) = (Settlement::default(), BTreeMap::new());
        let mut old_extents = replaced.extents.iter().peekable();
        for (number, change) in changes.iter().enumerate() {
            let old = old_extents.next_if(|(of, _)| *of as usize == number).map(|&(_, old)| old);
            let new = extent_put_by(change);
            if let Some(new) = new {
                unclaimed
                    .remove(&new.collection)
                    .filter(|&bound| bound <= new.bound)
                    .ok_or(Refusal::ForeignPages)?;
                claimed.insert(new.collection, new.bound);
            }
            if new != old {
                settlement
                    .writes
                    .push((mark_key(job.work.key(number), job.hashes[number]), new.map(encode_extent)));
            }
        }
        for (id, bytes) in pages.written.into_iter().filter(|(id, _)| !unclaimed.contains_key(&id.collection))
        {
            if bytes.is_some() && claimed.get(&id.collection).is_none_or(|&bound| bound <= id.number) {
                return Err(Refusal::ForeignPages);
            }
            settlement.writes.push((page_key(id), bytes));
        }
        let mut spare =
            if hooks::provoke("store: leave every orphan to the reaper") { 0 } else { DELETED_AT_ONCE };
        for (collection, bound) in unclaimed {
            if bound <= spare {
                settlement
                    .writes
                    .extend((0..bound).map(|number| (page_key(PageId { collection, number }), None)));
                spare -= bound;
            } else {
                settlement.orphans.push(Extent { collection, bound });
            }
        }
        Ok(settlement)
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
    }

    pub fn largest_value(&self) -> usize {
        self.writes.iter().filter_map(|(_, bytes)| bytes.as_ref()).map(Bytes::len).max().unwrap_or(0)
    }
}

impl<O: Operation> Ownership<O> {
    pub fn stage_settlement(
        &self,
        queues: &mut Queues<O>,
        Settlement { mut writes, orphans }: Settlement,
        is_reaping: bool,
    ) {
        self.paging().note_pages();
        if is_reaping || !orphans.is_empty() {
            self.paging().dig_graves(orphans, &mut writes);
        }
        queues.staged.has_pages = true;
        queues.staged.reserve(writes.len());
        for (key, bytes) in writes {
            let value = bytes.map(|bytes| Value { kind: 0, deadline_ms: None, bytes });
            queues.staged.write(self.shared.site.hash_in(&key, true), &key, value);
        }
    }
}
