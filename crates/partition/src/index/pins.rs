//! Reading a whole partition as it was at one instant, for a backup or a count.
//!
//! Records are never changed in place, so that instant's pointers are enough, for as long as their segments are not
//! freed. A [`Pin`] holds the pointers and withholds the frees. Writes and cycles go on, and no value is copied.
//! A pin lives only in its owner's memory, and its reader must start again if it is lost.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tenure_collections::PageId;
use tenure_host::{Instant, hooks, next_turn, now};
use tenure_pool::Lane;

use super::listing::{Window, within};
use super::verdict::{Order, Verdict, judge};
use super::{Checkpoint, Inherited};
use crate::format::place::{Location, Pointer, Segment};
use crate::log::{Chain, LogCursor};
use crate::{Error, Partition, Value};

/// Of one partition's backups. Each takes less memory than the tail did.
const MOST_PINS: usize = 4;
/// A pin that nobody has read for this long is dropped.
const LONGEST_IDLE: Duration = Duration::from_secs(30);
/// A page ends here, unless its first value is longer.
const PAGE_BYTES: usize = 256 << 10;
const COUNTED_AT_ONCE: usize = 10_000;
/// As many pointers as are sorted in one turn.
const RUN: usize = 32 << 10;

struct Pin {
    /// The tail's hashes and pointers. Each [`RUN`] is in order.
    tail: Vec<(u32, Pointer)>,
    inherited: Rc<Inherited>,
    checkpoint: Rc<Checkpoint>,
    chain: Chain,
    /// H5: it has every batch before this, and none after.
    cursor: LogCursor,
}

impl Pin {
    /// The log's records in the window.
    fn logged(&self, window: &Window) -> Vec<(u32, Location)> {
        let tail = self.tail.chunks(RUN).flat_map(|run| {
            let rest = &run[run.partition_point(|(hash, _)| hash < window.hashes.start())..];
            rest.iter().copied().take_while(|(hash, _)| window.hashes.contains(hash))
        });
        let logged = tail.chain(self.inherited.within(&window.hashes));
        logged.map(|(hash, pointer)| (hash, self.chain.locate(pointer))).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PinId {
    Backup(u64),
    Count(u64),
}

/// Drops a count's pin, however the count ends.
struct Counting<'a>(&'a Partition, PinId);

impl Drop for Counting<'_> {
    fn drop(&mut self) {
        self.0.cleaner.borrow_mut().pins.holders.remove(&self.1);
    }
}

struct Holder {
    /// `None` while it is being made.
    pin: Option<Rc<Pin>>,
    checkpoint: Rc<Checkpoint>,
    /// Of every segment that it reads.
    generations: FxHashSet<u64>,
    used_at: Instant,
}

#[derive(Default)]
pub(crate) struct Pins {
    holders: BTreeMap<PinId, Holder>,
    counts_begun: u64,
    /// Dead but for a pin, or a reader's hold. If this owner goes, its successor's sweep finds them.
    withheld: Vec<Segment>,
}

impl Pins {
    pub fn reach(&self, generation: u64) -> bool {
        self.holders.values().any(|holder| holder.generations.contains(&generation))
    }
}

#[derive(Default)]
pub struct PinnedPage {
    /// Their deadlines may have passed.
    pub keys: Vec<(Bytes, Value)>,
    /// Of collections, whose heads may come earlier or later, or be gone.
    pub pages: Vec<(PageId, Bytes)>,
    pub next_hash: Option<u32>,
    /// For [`Partition::read_changes`], to go on from the pin's instant.
    pub cursor: String,
}

impl Partition {
    /// A page of the partition as it was when pin `id` was last read from hash zero, or `None` if that pin is lost. The last
    /// page drops the pin. A `count` of zero only keeps it.
    pub async fn read_pinned(
        self: &Rc<Self>,
        id: u64,
        from_hash: u32,
        count: usize,
    ) -> Result<Option<PinnedPage>, Error> {
        let id = PinId::Backup(id);
        if from_hash == 0 {
            self.pin(id).await?;
        }
        let Some(pin) = self.use_pin(id) else { return Ok(None) };
        let cursor = self.cursor_text(if hooks::sabotaged("H5") { self.cursor_at_end() } else { pin.cursor });
        if count == 0 {
            return Ok(Some(PinnedPage { next_hash: Some(from_hash), cursor, ..PinnedPage::default() }));
        }
        let page = self.despite_cleaning(async || self.read_page(&pin, from_hash, count).await).await;
        // Its segments may have been freed during the read, which is no damage.
        if !self.use_pin(id).is_some_and(|held| Rc::ptr_eq(&held, &pin)) {
            return Ok(None);
        }
        // Drains and repairs keep only what the present checkpoint needs. Real damage shows under the next pin.
        let is_lost = page.is_err() && !Rc::ptr_eq(&pin.checkpoint, &self.index.borrow().checkpoint);
        if is_lost || matches!(page, Ok(PinnedPage { next_hash: None, .. })) {
            self.cleaner.borrow_mut().pins.holders.remove(&id);
        }
        if is_lost { Ok(None) } else { page.map(|page| Some(PinnedPage { cursor, ..page })) }
    }

    /// S150: how many visible keys were wanted at one instant, with those that had expired. It reads each record's head,
    /// a listing at a time, and keeps what `room` gives meanwhile.
    pub async fn count_keys<R>(
        &self,
        is_wanted: impl Fn(&[u8]) -> bool,
        room: impl AsyncFn() -> R,
    ) -> Result<u64, Error> {
        let counting = {
            let pins = &mut self.cleaner.borrow_mut().pins;
            pins.counts_begun += 1;
            Counting(self, PinId::Count(pins.counts_begun))
        };
        // If the pin is lost, a record is still valid until its space is reused (S5). Only then does the count begin again.
        let count = async || {
            let pin = self.pin(counting.1).await?;
            let (mut count, mut next_hash) = (0, Some(0));
            while let Some(from_hash) = next_hash {
                let _room = room().await;
                self.use_pin(counting.1);
                let window = Window::new(&pin.checkpoint, from_hash, COUNTED_AT_ONCE);
                let logged = pin.logged(&window);
                let (candidates, heads) = self.heads_within(&pin.checkpoint, window, logged).await?;
                let live = self.live_records(&candidates, &heads)?;
                count +=
                    live.iter().filter(|(head, _)| !head.is_hidden && is_wanted(head.key)).count() as u64;
                next_hash = candidates.next_hash;
            }
            Ok(count)
        };
        self.despite_cleaning(count).await
    }

    fn use_pin(&self, id: PinId) -> Option<Rc<Pin>> {
        let mut cleaner = self.cleaner.borrow_mut();
        let holder = cleaner.pins.holders.get_mut(&id)?;
        holder.used_at = now();
        holder.pin.clone()
    }

    /// A batch enters the index all at once, so no transaction is pinned in part.
    async fn pin(&self, id: PinId) -> Result<Rc<Pin>, Error> {
        self.await_bridged().await?;
        let (mut pin, pinned_at) = {
            let (index, log) = (self.index.borrow(), self.log.borrow());
            let pins = &mut self.cleaner.borrow_mut().pins;
            pins.holders.remove(&id);
            let is_backup = |id: &&PinId| matches!(id, PinId::Backup(_));
            if is_backup(&&id) && pins.holders.keys().filter(is_backup).count() >= MOST_PINS {
                return Err(Error::TimedOut("other backups of the partition to end"));
            }
            let mut tail = Vec::with_capacity(index.tail.len());
            for newest in index.tail.iter() {
                tail.extend(newest.pointers.iter().map(|&pointer| (newest.hash, pointer)));
            }
            let (checkpoint, used_at) = (index.checkpoint.clone(), now());
            let segments = checkpoint.segments_and_binders().chain(log.chain.segments());
            let generations = segments.map(|segment| segment.generation).collect();
            pins.holders
                .insert(id, Holder { pin: None, checkpoint: checkpoint.clone(), generations, used_at });
            let (inherited, chain) = (index.inherited.clone(), log.chain.clone());
            (Pin { tail, inherited, checkpoint, chain, cursor: self.cursor_at_end() }, used_at)
        };
        for run in pin.tail.chunks_mut(RUN) {
            next_turn().await;
            run.sort_unstable_by_key(|&(hash, _)| hash);
        }
        let (pin, pins) = (Rc::new(pin), &mut self.cleaner.borrow_mut().pins);
        if let Some(holder) = pins.holders.get_mut(&id).filter(|holder| holder.used_at == pinned_at) {
            holder.pin = Some(pin.clone());
        }
        Ok(pin)
    }

    async fn read_page(&self, pin: &Pin, from_hash: u32, count: usize) -> Result<PinnedPage, Error> {
        let window = Window::new(&pin.checkpoint, from_hash, count);
        let logged = pin.logged(&window);
        let fits = within(PAGE_BYTES, |location| location.length as usize);
        let candidates = self.candidates(&pin.checkpoint, window, logged, fits).await?;
        let (records, _) = self.segments().read_many(self.id, &candidates.locations, Lane::Bulk).await?;
        let mut page = PinnedPage { next_hash: candidates.next_hash, ..PinnedPage::default() };
        for (head, span) in self.live_records(&candidates, &records)? {
            let id = PageId::of_key(head.key).filter(|_| head.is_hidden);
            if head.is_hidden && id.is_none() {
                continue;
            }
            let locations = &candidates.locations[span.clone()];
            match (judge(self.id, head.key, locations, &records[span.clone()], Order::NewestFirst), id) {
                (Verdict::Present(value), None) => {
                    page.keys.push((records[span.start].slice_ref(head.key), value))
                }
                (Verdict::Present(value), Some(id)) => page.pages.push((id, value.bytes)),
                _ => return Err(self.invalid_record(locations[0])),
            }
        }
        Ok(page)
    }

    /// Frees what a committed checkpoint has made dead (S8): at once, or when no pin or hold keeps it.
    pub(crate) fn free_unless_pinned(&self, mut dead: Vec<Segment>) {
        let (pins, space) = (&mut self.cleaner.borrow_mut().pins, &self.site.space);
        pins.holders.retain(|_, holder| holder.used_at.elapsed() < LONGEST_IDLE);
        dead.append(&mut pins.withheld);
        // S10: writes and cleaning come before a backup.
        let is_starved = |segment: &Segment| space.room(&segment.members()).is_starved;
        if dead.iter().any(|segment| pins.reach(segment.generation) && is_starved(segment)) {
            pins.holders.clear();
        }
        pins.withheld = dead.extract_if(.., |segment| pins.reach(segment.generation)).collect();
        pins.withheld.extend(self.take_held(&mut dead));
        space.free(dead, self.epoch());
        // The cache's budget counts only the present checkpoint's pages.
        let present = self.index.borrow().checkpoint.clone();
        let earlier = pins.holders.values().filter(|holder| !Rc::ptr_eq(&holder.checkpoint, &present));
        earlier.for_each(|holder| holder.checkpoint.drop_pages_beyond(0));
    }

    /// For every moment that passes.
    pub(crate) fn tend_pins(&self) {
        let has_any = {
            let pins = &self.cleaner.borrow().pins;
            !pins.holders.is_empty() || !pins.withheld.is_empty()
        };
        // An owner that has lost touch with its seats may have judged by a history that has since been undone (S15).
        if has_any && self.can_confirm() {
            self.free_unless_pinned(Vec::new());
        }
    }
}
