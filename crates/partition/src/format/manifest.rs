//! The description of a checkpoint: its segment table and the directory of its pages.
//!
//! It is stored as a chain of records, each of which names the next in its key.

use std::cell::Cell;
use std::fmt;

use rustc_hash::FxHashSet;
use tenure_host::hooks;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::place::{Segment, StoredSegment};

/// Binders are stored as rows after the table's, with this for their live bytes.
const BINDER: u32 = u32::MAX;

/// A row of the segment table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub segment: Segment,
    /// Of records that the pages point at. Zero for a segment of pages.
    pub live_bytes: u32,
    /// The manifest's `clock` when the segment was last written.
    pub written_at: u32,
    /// When the segment should next be searched for expired keys; `u64::MAX` for never.
    pub review_at_ms: Cell<u64>,
}

impl Holding {
    pub fn empty(segment: Segment, written_at: u32) -> Holding {
        Holding { segment, live_bytes: 0, written_at, review_at_ms: u64::MAX.into() }
    }

    /// In log segments.
    pub fn age(&self, clock: u32) -> u32 {
        clock.wrapping_sub(self.written_at)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRef {
    pub first_hash: u32,
    pub slot: u32,
    pub unit: u16,
    /// Of the page itself, without its record's framing.
    pub length: u16,
}

/// Which count a key belongs in (S17).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tally {
    Visible,
    Hidden,
    /// The few hidden keys that any partition may have. Without them, the count shows whether it has others.
    Neither,
}

impl Tally {
    pub fn of(key: &[u8], is_hidden: bool) -> Tally {
        match (is_hidden, key.len()) {
            (false, _) => Tally::Visible,
            (true, ..=2) => Tally::Neither,
            (true, _) if hooks::sabotaged("S17.count") => Tally::Visible,
            (true, _) => Tally::Hidden,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyCounts {
    pub visible: u32,
    pub hidden: u32,
}

impl KeyCounts {
    pub fn all(self) -> u64 {
        u64::from(self.visible) + u64::from(self.hidden)
    }

    pub fn add(&mut self, tally: Tally) {
        self.of(tally).into_iter().for_each(|count| *count += 1);
    }

    /// An unreadable record's namespace is a guess, so the count may be zero already.
    pub fn remove(&mut self, tally: Tally) {
        self.of(tally).into_iter().for_each(|count| *count = count.saturating_sub(1));
    }

    fn of(&mut self, tally: Tally) -> Option<&mut u32> {
        match tally {
            Tally::Visible => Some(&mut self.visible),
            Tally::Hidden => Some(&mut self.hidden),
            Tally::Neither => None,
        }
    }
}

impl fmt::Display for KeyCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} keys and {} hidden ones", self.visible, self.hidden)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    pub keys: KeyCounts,
    /// Log segments that the partition has ever filled. It wraps.
    pub clock: u32,
    pub table: Vec<Holding>,
    /// C21: those that the table's folded copies lie in.
    pub binders: Vec<Segment>,
    pub pages: Vec<PageRef>,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredCounts {
    keys: U32,
    hidden_keys: U32,
    clock: U32,
    holdings: U32,
}

/// It follows its segment.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredHolding {
    live_bytes: U32,
    written_at: U32,
    review_at_ms: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredPage {
    first_hash: U32,
    slot: U32,
    unit: U16,
    length: U16,
}

impl Manifest {
    pub fn length(holdings: usize, pages: usize) -> usize {
        let row = size_of::<StoredSegment>() + size_of::<StoredHolding>();
        size_of::<StoredCounts>() + holdings * row + pages * size_of::<StoredPage>()
    }

    /// Those of its binders that hold a copy of any of `rows`.
    pub fn binders_of<'a>(&self, rows: impl Iterator<Item = &'a Holding>) -> Vec<Segment> {
        let copies = rows.flat_map(|holding| holding.segment.copies()).filter(|copy| copy.is_folded());
        let in_use = FxHashSet::from_iter(copies.map(|copy| copy.holder()));
        self.binders.iter().copied().filter(|binder| in_use.contains(&binder.copies()[0])).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        let rows = self.table.len() + self.binders.len();
        let mut bytes = Vec::with_capacity(Manifest::length(rows, self.pages.len()));
        let holdings = (rows as u32).into();
        let (keys, hidden_keys) = (self.keys.visible.into(), self.keys.hidden.into());
        bytes.extend(StoredCounts { keys, hidden_keys, clock: self.clock.into(), holdings }.as_bytes());
        let binders =
            self.binders.iter().map(|&binder| Holding { live_bytes: BINDER, ..Holding::empty(binder, 0) });
        for holding in self.table.iter().cloned().chain(binders) {
            bytes.extend(StoredSegment::from(holding.segment).as_bytes());
            let stored = StoredHolding {
                live_bytes: holding.live_bytes.into(),
                written_at: holding.written_at.into(),
                review_at_ms: holding.review_at_ms.get().into(),
            };
            bytes.extend(stored.as_bytes());
        }
        for &PageRef { first_hash, slot, unit, length } in &self.pages {
            let (first_hash, slot, unit, length) =
                (first_hash.into(), slot.into(), unit.into(), length.into());
            bytes.extend(StoredPage { first_hash, slot, unit, length }.as_bytes());
        }
        bytes
    }

    /// Its rows name their segments in as many bytes as the links between its parts do.
    pub fn decode(bytes: &[u8], segment_bytes: usize) -> Option<Manifest> {
        let (counts, rest) = StoredCounts::ref_from_prefix(bytes).ok()?;
        let row_bytes = segment_bytes + size_of::<StoredHolding>();
        let (table, rest) = rest.split_at_checked(counts.holdings.get() as usize * row_bytes)?;
        let pages = <[StoredPage]>::ref_from_bytes(rest).ok()?;
        let holding = |row| {
            let (segment, stored) = StoredHolding::ref_from_suffix(row).ok()?;
            Some(Holding {
                segment: StoredSegment::read(segment)?,
                live_bytes: stored.live_bytes.get(),
                written_at: stored.written_at.get(),
                review_at_ms: stored.review_at_ms.get().into(),
            })
        };
        let mut table: Vec<_> = table.chunks(row_bytes).map(holding).collect::<Option<_>>()?;
        let binders = table.extract_if(.., |row| row.live_bytes == BINDER).map(|row| row.segment).collect();
        let page = |stored: &StoredPage| PageRef {
            first_hash: stored.first_hash.get(),
            slot: stored.slot.get(),
            unit: stored.unit.get(),
            length: stored.length.get(),
        };
        pages.iter().all(|page| (page.slot.get() as usize) < table.len()).then(|| Manifest {
            keys: KeyCounts { visible: counts.keys.get(), hidden: counts.hidden_keys.get() },
            clock: counts.clock.get(),
            table,
            binders,
            pages: pages.iter().map(page).collect(),
        })
    }
}
