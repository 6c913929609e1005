//! S19: deleting the pages of large collections that have lost their heads.
//!
//! The batch that replaces such a head digs a *grave*: a numbered hidden key that holds the extent. One more holds the range
//! of the numbers. The reaper deletes the first grave's pages, from the highest down, and each batch lowers its bound.
//!
//! Numbers are never taken back. So a batch that is undone leaves a gap, and the stored range may start too early. Both only
//! show the reaper a grave that is absent.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use bytes::{Buf, Bytes};
use futures_util::future::{Either, select};
use futures_util::{StreamExt, stream};
use tenure_collections::{Extent, PageId};
use tenure_host::{hooks, next_tick};
use tenure_partition::{Error, Key};

use super::marks::{decode_extent, encode_extent};
use crate::job::Chore;
use crate::ownership::Ownership;
use crate::upkeep::TICK;
use crate::{Keys, Operation, Outcome, Refusal, Standing, Store};

const GRAVES: u8 = b'g';
const PAGES_AT_ONCE: u32 = 256;
const PARTITIONS_AT_ONCE: usize = 8;

/// What one stay of a partition knows of its pages.
pub(crate) struct Paging {
    may_have_pages: Cell<bool>,
    /// `None` until it has been read.
    graves: RefCell<Option<Range<u64>>>,
    salt: OnceCell<u64>,
    /// T13: what it has used of its allowance.
    pub(super) warmed_bytes: Cell<usize>,
}

fn grave_key(number: u64) -> Key {
    [GRAVES].into_iter().chain(number.to_le_bytes()).collect()
}

impl Paging {
    #[inline]
    pub fn may_have_pages(&self) -> bool {
        self.may_have_pages.get()
    }

    /// For its jobs' random numbers.
    pub(super) fn salt(&self) -> u64 {
        *self.salt.get_or_init(|| tenure_host::random() as u64)
    }

    pub fn note_pages(&self) {
        self.may_have_pages.set(true);
    }

    pub fn knows_graves(&self) -> bool {
        self.graves.borrow().is_some()
    }

    pub fn grave_count(&self) -> u64 {
        self.graves.borrow().as_ref().map_or(0, |graves| graves.end.saturating_sub(graves.start))
    }

    pub(super) fn dig_graves(&self, orphans: Vec<Extent>, writes: &mut Vec<(Key, Option<Bytes>)>) {
        let Some(graves) = &mut *self.graves.borrow_mut() else {
            return assert!(orphans.is_empty(), "a job that leaves orphans has had the graves read");
        };
        for orphan in orphans {
            hooks::probe("store: a collection was left to the reaper");
            writes.push((grave_key(graves.end), Some(encode_extent(orphan))));
            graves.end += 1;
        }
        let range = [graves.start, graves.end].map(u64::to_le_bytes).concat();
        writes.push((Key::from_slice(&[GRAVES]), Some(range.into())));
    }
}

/// The reaper's operation, on the key of a grave.
pub(crate) fn reap_some(keys: &mut Keys<'_>) {
    let Some(Extent { collection, bound }) = keys.get(0).and_then(|grave| decode_extent(grave.value)) else {
        return;
    };
    let at_once = if hooks::provoke("store: reap a few pages at a time") { 3 } else { PAGES_AT_ONCE };
    let left = bound.saturating_sub(at_once);
    (left..bound).for_each(|number| keys.put_page(PageId { collection, number }, None));
    match left {
        0 => keys.delete(0),
        bound => keys.shrink(0, 0, None, encode_extent(Extent { collection, bound })),
    }
}

impl<O: Operation> Ownership<O> {
    /// Only for a partition that has served.
    #[inline]
    pub fn paging(&self) -> &Paging {
        self.paging.get_or_init(|| {
            let may_have_pages = self.fenced().expect("it has served").may_have_hidden_keys();
            let must_read = may_have_pages && !hooks::sabotaged("S19.graves");
            let graves = (!must_read).then_some(0..0).into();
            Paging {
                may_have_pages: may_have_pages.into(),
                graves,
                salt: OnceCell::new(),
                warmed_bytes: Cell::new(0),
            }
        })
    }

    pub async fn read_graves(&self) -> Result<(), Error> {
        let Some(partition) = self.fenced().filter(|_| !self.paging().knows_graves()) else { return Ok(()) };
        let decode = |mut bytes: Bytes| Some(bytes.try_get_u64_le().ok()?..bytes.try_get_u64_le().ok()?);
        let graves = match self
            .fetch(partition, &[GRAVES], self.shared.site.hash_in(&[GRAVES], true), usize::MAX)
            .await
        {
            // The graves that it had are lost, and their space with them. Collections can still be deleted.
            Err(Error::Damaged { .. }) => None,
            found => found?.value.and_then(|value| decode(value.bytes)),
        };
        self.paging().graves.borrow_mut().get_or_insert(graves.unwrap_or_default());
        Ok(())
    }
}

impl<O: Operation> Store<O> {
    pub(crate) async fn keep_reaping(self) {
        loop {
            let may_have_graves = |ownership: &Rc<Ownership<O>>| {
                ownership.serving().is_some()
                    && ownership.paging().graves.borrow().as_ref().is_none_or(|graves| !graves.is_empty())
            };
            let due =
                Vec::from_iter(self.0.ownerships.borrow().values().filter(|it| may_have_graves(it)).cloned());
            let steps = stream::iter(due).map(|ownership| self.reap_first_grave(ownership));
            let progress: Vec<_> = steps.buffer_unordered(PARTITIONS_AT_ONCE).collect().await;
            if !progress.iter().any(Option::is_some) {
                next_tick(TICK).await;
            }
        }
    }

    /// One batch's worth. `None` if it failed, or there is none.
    async fn reap_first_grave(&self, ownership: Rc<Ownership<O>>) -> Option<()> {
        let departure = ownership.progressed.until(|| ownership.standing.get() == Standing::Absent);
        let Either::Left((Ok(()), _)) = select(pin!(ownership.read_graves()), pin!(departure)).await else {
            return None;
        };
        let graves = &ownership.paging().graves;
        let first = graves.borrow().clone()?.next()?;
        let is_left = match self
            .run_chore(ownership.id, Chore::Reap, Bytes::copy_from_slice(&grave_key(first)))
            .await
        {
            Err(Outcome::Refused(Refusal::Broken(Error::Damaged { .. }))) => false,
            outcome => outcome.ok()?,
        };
        graves.borrow_mut().as_mut()?.start += u64::from(!is_left);
        Some(())
    }
}
