//! The owner's index, in four layers. The newest that knows a key decides (S5):
//!
//! 1. what is [`Bridged`], while the log is behind;
//! 2. the [`Tail`]: what this owner wrote since the checkpoint, by full key;
//! 3. the [`Inherited`] records that earlier owners wrote since the checkpoint, by hash;
//! 4. the [`Checkpoint`]'s pages, by hash, with shortcuts into those that are not in memory.

mod absence;
mod bridged;
mod checkpoint;
mod inherited;
mod listing;
mod lookup;
mod pins;
mod quick_lookup;
mod resident;
mod tail;
mod verdict;

use std::rc::Rc;
use std::time::Duration;

use bridged::Bridged;
pub(crate) use checkpoint::{Checkpoint, PAGES_AT_ONCE};
pub(crate) use inherited::Inherited;
pub use listing::Listed;
pub use lookup::Found;
pub use pins::PinnedPage;
pub(crate) use pins::Pins;
pub use quick_lookup::{Clue, Holders, Nominee, QuickLookup};
pub(crate) use tail::{Newest, Tail};
use tenure_cache::Shortcuts;
use tenure_host::{hooks, timeout};
pub(crate) use verdict::{Order, Verdict, judge};

use crate::format::footer::Listing;
use crate::format::place::Pointer;
use crate::{Error, Partition, Timing, Write};

const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(1);
/// A cycle holds about 25 bytes for each key of its partition. Only a hash tag can put this many in one.
pub const MOST_KEYS: u64 = 12_000_000;

pub(crate) struct Index {
    pub bridged: Bridged,
    pub tail: Tail,
    pub inherited: Rc<Inherited>,
    pub checkpoint: Rc<Checkpoint>,
    /// Entries of this very checkpoint's pages (S6).
    pub shortcuts: Shortcuts,
}

/// The newest layer that may know a key. The pointers are into the log's chain.
enum Nomination<'a> {
    Bridged(&'a Write),
    Deleted,
    /// Surely the key's value: one pointer for each fragment.
    Tail(&'a [Pointer]),
    /// One or more records with the key's hash, newest first. If all have other keys, the checkpoint decides.
    Inherited(&'a [(u32, Listing)]),
    Checkpoint,
}

impl Index {
    /// S5: every lookup of a key starts here, so that none prefers an older layer.
    #[inline(always)]
    fn nominate(&self, hash: u32, key: &[u8]) -> Nomination<'_> {
        self.nominate_by(hash, || key)
    }

    /// Most lookups need not fetch the key.
    #[inline(always)]
    fn nominate_by<'a>(&self, hash: u32, key: impl Fn() -> &'a [u8]) -> Nomination<'_> {
        if let Some(write) = self.bridged.find(hash, &key) {
            return Nomination::Bridged(write);
        }
        match self.tail.find(hash, key) {
            Some(newest) if newest.deleted => Nomination::Deleted,
            Some(newest) => Nomination::Tail(newest.pointers),
            None => match self.inherited.find(hash) {
                [] => Nomination::Checkpoint,
                records => Nomination::Inherited(records),
            },
        }
    }
}

/// A partition's index, as the cache's budget sees it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// These two are as of the checkpoint.
    pub keys: u64,
    pub hidden_keys: u64,
    /// Memory that cannot be given up: the tail, the segment table and the page directory.
    pub fixed_bytes: usize,
    pub page_bytes: usize,
    pub resident_page_bytes: usize,
    /// The most that those may take.
    pub page_room: usize,
    pub shortcut_bytes: usize,
}

impl Partition {
    /// As of the checkpoint.
    #[inline]
    pub fn has_most_keys(&self) -> bool {
        self.index.borrow().checkpoint.manifest.keys.all() > MOST_KEYS
    }

    /// Of one copy of the records, as of the checkpoint.
    pub fn live_bytes(&self) -> u64 {
        let index = self.index.borrow();
        index.checkpoint.manifest.table.iter().map(|holding| u64::from(holding.live_bytes)).sum()
    }

    pub fn footprint(&self) -> Footprint {
        let Index { tail, inherited, checkpoint, shortcuts, .. } = &*self.index.borrow();
        Footprint {
            keys: checkpoint.manifest.keys.visible.into(),
            hidden_keys: checkpoint.manifest.keys.hidden.into(),
            fixed_bytes: size_of::<Partition>()
                + tail.bytes()
                + inherited.bytes()
                + checkpoint.overhead_bytes(),
            page_bytes: checkpoint.page_bytes(),
            resident_page_bytes: checkpoint.resident_bytes(),
            page_room: checkpoint.room(),
            shortcut_bytes: shortcuts.bytes(),
        }
    }

    /// S260: whatever reads a page keeps it, while they take no more than this.
    pub fn set_page_room(&self, bytes: usize) {
        self.index.borrow().checkpoint.set_room(bytes);
    }

    /// Brings pages into memory until they fill their room.
    pub async fn load_pages(&self) -> Result<(), Error> {
        let checkpoint = self.index.borrow().checkpoint.clone();
        checkpoint.load_pages(self.segments(), &self.site.pacer(&|| Timing::InTime)).await
    }

    pub fn resize_shortcuts(&self, bytes: usize) {
        self.index.borrow_mut().shortcuts.resize(bytes);
    }

    async fn is_still_owner(&self) -> bool {
        timeout(CONFIRMATION_PATIENCE, self.confirm_now()).await == Some(Ok(()))
    }

    /// S5: a failed validation is damage only if no checkpoint was committed meanwhile. If one was, the
    /// cleaner may have freed what `attempt` was reading, and it runs again.
    pub(crate) async fn despite_cleaning<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let checkpoint = self.index.borrow().checkpoint.clone();
            match attempt().await {
                Err(Error::Damaged { .. }) if !Rc::ptr_eq(&checkpoint, &self.index.borrow().checkpoint) => {
                    hooks::probe("index: a lookup was overtaken by the cleaner");
                }
                // So may an heir's, since the confirmation that the answer relies on.
                Err(Error::Damaged { .. })
                    if !hooks::sabotaged("S5.root") && !Box::pin(self.is_still_owner()).await =>
                {
                    return Err(Error::TimedOut("a change of owner"));
                }
                outcome => return outcome,
            }
        }
    }
}
