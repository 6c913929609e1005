//! S40: while a partition has a *feed*, each batch adds the names of the clients' keys that it changes.
//!
//! A feed is a series of bytes with a random id. Whole *sheets* of it are numbered hidden keys. One more, the *head*, has the
//! rest, and says which are kept. A batch that cannot add to the feed ends it instead, so a reader misses nothing unawares.
//!
//! Times only decide when a reader is told of a gap. They count from the partition's arrival, and are not stored.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures_util::future::{Either, select, try_join_all};
use tenure_host::{Instant, hooks, now, sleep};
use tenure_partition::{Error, Key, Partition, Value, Write};
use tenure_pool::PartitionId;

use crate::ownership::{Ownership, Queues};
use crate::{Operation, ScanError, Standing, Store};

/// Long enough to be counted, so that a partition with no hidden keys is known to have no feed.
const HEAD: &[u8] = b"feed";
const SHEET_BYTES: u64 = 512;
const MOST_SHEETS: u64 = 16 << 10;
/// Besides as many as the batch adds.
const DELETED_AT_ONCE: u64 = 16;
const READ_AT_ONCE: u64 = 128;
/// A sheet is kept for once or twice this. A feed ends when nobody has read it for twice this.
const RETENTION: Duration = Duration::from_secs(60);
const BEGINNING_PATIENCE: Duration = Duration::from_secs(1);
const ENDED: u64 = 0;

#[derive(Debug)]
pub struct FeedPage {
    pub id: u64,
    /// Where its bytes end.
    pub position: u64,
    pub is_last: bool,
    /// Keys, each after its length (u16). One may go on in the next page.
    pub bytes: Vec<u8>,
}

impl FeedPage {
    pub const MOST_BYTES: usize = ((READ_AT_ONCE + 1) * SHEET_BYTES) as usize;
}

#[derive(Clone, Default)]
struct Head {
    id: u64,
    sheets: Range<u64>,
    rest: Vec<u8>,
}

impl Head {
    fn of(value: Option<&Value>) -> Head {
        let decode = |mut bytes: &[u8]| {
            let mut number = || bytes.try_get_u64_le().ok();
            Some(Head { id: number()?, sheets: number()?..number()?, rest: bytes.to_vec() })
        };
        value.and_then(|value| decode(&value.bytes)).unwrap_or_default()
    }

    /// `None` once nothing is left of it.
    fn encode(&self) -> Option<Bytes> {
        let numbers = [self.id, self.sheets.start, self.sheets.end].map(u64::to_le_bytes);
        (!self.is_gone()).then(|| [numbers.as_flattened(), &self.rest].concat().into())
    }

    fn is_gone(&self) -> bool {
        self.id == ENDED && self.sheets.is_empty()
    }

    fn end(&self) -> u64 {
        self.sheets.end * SHEET_BYTES + self.rest.len() as u64
    }
}

fn sheet_key(number: u64) -> Key {
    HEAD.iter().copied().chain(number.to_le_bytes()).collect()
}

/// What one stay of a partition knows of its feed.
pub(crate) struct Feed {
    /// `None` until it has been read, or if it is damaged.
    saved: RefCell<Option<Head>>,
    /// A reader waits for it to begin.
    is_wanted: Cell<bool>,
    read_at: Cell<Instant>,
    /// Sheets below this number are old.
    old_below: Cell<u64>,
    /// A moment, and the number that the sheets had reached by then.
    mark: Cell<(Instant, u64)>,
}

impl Default for Feed {
    fn default() -> Feed {
        let (saved, is_wanted, old_below) = Default::default();
        Feed { saved, is_wanted, read_at: now().into(), old_below, mark: (now(), 0).into() }
    }
}

impl Feed {
    #[inline]
    pub fn is_known(&self) -> bool {
        self.saved.borrow().is_some()
    }

    #[inline]
    pub fn note_committed(&self, write: &Write) {
        if write.hash.is_hidden && write.key[..] == *HEAD {
            self.saved.replace(Some(Head::of(write.value.as_ref())));
        }
    }

    fn begin_or_end(&self, head: &mut Head, begins: bool, is_full: bool) {
        // S10: the reserve is not for feeds.
        if is_full || self.read_at.get().elapsed() > 2 * RETENTION {
            hooks::probe("store: a feed ended");
            (head.id, head.rest) = (ENDED, Vec::new());
        } else if begins && head.id == ENDED {
            // The protocol's integers are signed.
            head.id = tenure_host::random() as u64 >> 1 | 1;
            self.old_below.set(head.sheets.end);
            self.mark.set((now(), head.sheets.end));
        }
    }

    fn first_to_keep(&self, head: &Head) -> u64 {
        if self.mark.get().0.elapsed() >= RETENTION {
            self.old_below.set(self.mark.replace((now(), head.sheets.end)).1);
        }
        let most = if head.id == ENDED { 0 } else { MOST_SHEETS };
        self.old_below.get().clamp(head.sheets.end.saturating_sub(most), head.sheets.end)
    }
}

impl<O: Operation> Ownership<O> {
    /// Before a stay's first batch.
    pub async fn look_for_feed(&self, partition: &Partition) {
        let hash = self.shared.site.hash_in(HEAD, true);
        let mut value = None;
        if partition.may_have_hidden_keys()
            && !partition.surely_lacks(HEAD, hash)
            && !hooks::sabotaged("S40.heir")
        {
            let departure = self.progressed.until(|| self.standing.get() == Standing::Absent);
            let fetch = self.fetch(partition, HEAD, hash, usize::MAX);
            let Either::Left((Ok(found), _)) = select(pin!(fetch), pin!(departure)).await else { return };
            value = found.value;
        }
        self.feed.saved.borrow_mut().get_or_insert(Head::of(value.as_ref()));
    }

    /// Each batch builds on the saved head, so none may then follow another (S30).
    #[inline]
    pub fn may_have_feed(&self, queues: &Queues<O>) -> bool {
        let is_beginning = || queues.flying.find(self.shared.site.hash_in(HEAD, true), HEAD).is_some();
        self.feed.is_wanted.get()
            || !self.feed.saved.borrow().as_ref().is_some_and(Head::is_gone)
            || !queues.flying.batches.is_empty() && is_beginning()
    }

    /// For the batch that is about to leave.
    #[inline]
    pub fn stage_feed(&self, queues: &mut Queues<O>) {
        if self.may_have_feed(queues) {
            self.extend_feed(queues);
        }
    }

    #[inline(never)]
    fn extend_feed(&self, queues: &mut Queues<O>) {
        assert!(queues.flying.batches.is_empty(), "S40: the saved head is the newest");
        let (feed, mut names) = (&self.feed, Vec::new());
        // C5: no batch leaves a partition that is being given away, but for those that jobs were waiting for.
        let begins = feed.is_wanted.take() && self.serving().is_some();
        for write in queues.staged.fed() {
            names.put_u16_le(write.key.len() as u16);
            names.put_slice(&write.key);
        }
        if names.is_empty() && !begins {
            return;
        }
        let mut write = |key: &[u8], bytes: Option<Bytes>| {
            let value = bytes.map(|bytes| Value { kind: 0, deadline_ms: None, bytes });
            queues.staged.write(self.shared.site.hash_in(key, true), key, value);
        };
        let mut head = feed.saved.borrow().clone().unwrap_or_default();
        feed.begin_or_end(&mut head, begins, self.shared.site.is_full());
        let mut most_deleted = DELETED_AT_ONCE;
        if head.id != ENDED {
            let mut unsheeted = Bytes::from([&head.rest[..], &names].concat());
            while unsheeted.len() >= SHEET_BYTES as usize {
                write(&sheet_key(head.sheets.end), Some(unsheeted.split_to(SHEET_BYTES as usize)));
                (head.sheets.end, most_deleted) = (head.sheets.end + 1, most_deleted + 1);
            }
            head.rest = unsheeted.to_vec();
        }
        for number in head.sheets.start..feed.first_to_keep(&head).min(head.sheets.start + most_deleted) {
            write(&sheet_key(number), None);
            head.sheets.start = number + 1;
        }
        write(HEAD, head.encode());
    }

    async fn begin_feed(self: &Rc<Self>, partition: &Rc<Partition>) -> Result<(), Error> {
        let deadline = now() + BEGINNING_PATIENCE;
        while self.feed.saved.borrow().as_ref().is_none_or(|head| head.id == ENDED) {
            if self.shared.site.is_full() {
                return Err(Error::Full);
            } else if now() >= deadline {
                return Err(Error::TimedOut("its feed to begin"));
            }
            self.feed.is_wanted.set(true);
            self.start_committing(partition);
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }

    async fn read_feed(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        id: u64,
        from: u64,
    ) -> Result<Option<FeedPage>, Error> {
        self.feed.read_at.set(now());
        if !self.feed.is_known() {
            self.look_for_feed(partition).await;
        }
        if id == ENDED {
            self.begin_feed(partition).await?;
        }
        let head = self.feed.saved.borrow().clone().unwrap_or_default();
        let (id, mut from) = if id == ENDED { (head.id, head.end()) } else { (id, from) };
        if hooks::sabotaged("S40.gap") {
            from = from.max(head.sheets.start * SHEET_BYTES);
        }
        if id != head.id || !(head.sheets.start * SHEET_BYTES..=head.end()).contains(&from) {
            return Ok(None);
        }
        let numbers = from / SHEET_BYTES..head.sheets.end.min(from / SHEET_BYTES + READ_AT_ONCE);
        let read = async |key: Key| {
            self.fetch(partition, &key, self.shared.site.hash_in(&key, true), usize::MAX).await
        };
        let (is_last, mut bytes) = (numbers.end == head.sheets.end, Vec::new());
        for found in try_join_all(numbers.map(sheet_key).map(read)).await? {
            let Some(sheet) = found.value else { return Ok(None) };
            bytes.extend_from_slice(&sheet.bytes);
        }
        bytes.extend_from_slice(if is_last { &head.rest } else { &[] });
        bytes.drain(..(from % SHEET_BYTES) as usize);
        // A later feed may use the same numbers.
        let is_same = self.feed.saved.borrow().as_ref().is_some_and(|head| head.id == id);
        Ok(is_same.then_some(FeedPage { id, position: from + bytes.len() as u64, is_last, bytes }))
    }
}

impl<O: Operation> Store<O> {
    /// The next page of a feed, or `None` if some of it is no longer kept. Once a page is the last, the reader has the key of
    /// every write that was acknowledged before it asked.
    ///
    /// An id of zero gives the end of the present feed, and begins one if there is none.
    pub async fn read_feed(
        &self,
        partition: PartitionId,
        id: u64,
        from: u64,
    ) -> Result<Option<FeedPage>, ScanError> {
        let ownership = self.ownership(partition).ok_or(ScanError::NotOwner)?;
        Ok(self.as_owner(partition, async |partition| ownership.read_feed(partition, id, from).await).await?)
    }
}
