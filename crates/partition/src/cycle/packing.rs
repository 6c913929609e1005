//! Encoding a draft as pages and a manifest.

use bytes::{Bytes, BytesMut};
use zerocopy::IntoBytes;

use super::Snapshot;
use super::resolve::Draft;
use super::spool::Spool;
use crate::format::header::HEADER_BYTES;
use crate::format::manifest::{Holding, KeyCounts, Manifest, PageRef};
use crate::format::page::{self, Entry, PAGE_ENTRIES};
use crate::format::place::{Location, Place, StoredLocation, UNIT};
use crate::format::record::{Head, Kind, MARKER_BYTES};
use crate::segments::Cursor;
use crate::{Error, Pacer, Partition};

const ENTRIES_PER_SLICE: usize = 24 * PAGE_ENTRIES;

/// The new pages, and room for the manifest, packed but with no segments yet.
pub(super) struct Packed {
    pub spool: Spool,
    /// Their slots count the spool's runs, from zero.
    pages: Vec<PageRef>,
    pub page_bytes: Vec<u8>,
    /// The run, offset and length of each part of the manifest.
    parts: Vec<(usize, usize, usize)>,
}

fn manifest_part(next: Option<Location>, part: &[u8]) -> BytesMut {
    let mut record = BytesMut::new();
    Head::new(Kind::Manifest, StoredLocation::new(next).as_bytes()).encode(part, Place::NOWHERE, &mut record);
    record
}

impl Partition {
    /// Takes the draft's entries. `renumbered` gives each row of its table its slot in the manifest.
    pub(super) async fn pack(
        &self,
        snapshot: &Snapshot,
        draft: &mut Draft,
        renumbered: &[Option<u32>],
        binders: usize,
        pacer: &Pacer<'_>,
    ) -> Result<Packed, Error> {
        let size = self.segments().geometry.segment_bytes;
        let old = &snapshot.checkpoint;
        // An index that straddles two segments would hold both. The estimate errs upwards, so its remainder says nothing.
        let expected = (old.page_bytes() + 3 * old.directory_bytes()) * 17 / 16;
        let open = self
            .cleaner
            .borrow()
            .pages
            .filter(|&open| open.offset + expected < size && self.may_go_on_at(open));
        let mut packed = Packed {
            spool: Spool::new(size, open),
            pages: Vec::with_capacity(draft.entries.len() / 128 + 1),
            page_bytes: Vec::with_capacity(expected + snapshot.records * size_of::<Entry>()),
            parts: Vec::new(),
        };
        let (head, mut entries) = (Head::new(Kind::Page, &[]), Vec::new());
        let most_bytes = size - HEADER_BYTES - MARKER_BYTES - head.record_length(0) - UNIT;
        for drafted in page::paginate(&draft.entries, most_bytes) {
            pacer.take_all(drafted.len(), ENTRIES_PER_SLICE).await?;
            drafted.clone_into(&mut entries);
            for entry in &mut entries {
                entry.pointer.slot =
                    renumbered[entry.pointer.slot as usize].expect("an entry keeps its segment live");
            }
            let start = packed.page_bytes.len();
            page::encode(&entries, &mut packed.page_bytes);
            let page = &packed.page_bytes[start..];
            let (run, offset, output) = packed.spool.place(head.record_length(page.len()));
            head.encode(page, Place::NOWHERE, output);
            let length = u16::try_from(page.len()).expect("a page is under 64 KiB");
            packed.pages.push(PageRef {
                first_hash: entries[0].hash,
                slot: run as u32,
                unit: (offset / UNIT) as u16,
                length,
            });
        }
        draft.entries = Vec::new();

        let rows = renumbered.iter().flatten().count() + packed.page_runs() + binders;
        for part in vec![0; Manifest::length(rows, packed.pages.len())].chunks(size / 4) {
            let blank = manifest_part(None, part);
            let (run, offset, output) = packed.spool.place(blank.len());
            output.extend_from_slice(&blank);
            packed.parts.push((run, offset, part.len()));
        }
        Ok(packed)
    }
}

impl Packed {
    fn page_runs(&self) -> usize {
        self.pages.last().map_or(0, |page| page.slot as usize + 1)
    }

    pub fn manifest(
        &mut self,
        mut table: Vec<Holding>,
        keys: KeyCounts,
        clock: u32,
        runs: &[Cursor],
    ) -> Manifest {
        let first_slot = table.len() as u32;
        table.extend(runs[..self.page_runs()].iter().map(|run| Holding::empty(run.segment, clock)));
        table.shrink_to_fit();
        let pages = self.pages.iter().map(|&page| PageRef { slot: first_slot + page.slot, ..page }).collect();
        Manifest { keys, clock, table, binders: Vec::new(), pages }
    }

    /// Writes the manifest into the room kept for it. Returns its first part, and all of them.
    pub fn fill_in(&mut self, manifest: &Manifest, runs: &[Cursor]) -> (Option<Location>, Vec<Location>) {
        let (mut bytes, mut next, mut parts) = (Bytes::from(manifest.encode()), None, Vec::new());
        for &(run, offset, length) in self.parts.iter().rev() {
            let record = manifest_part(next, &bytes.split_off(bytes.len() - length));
            self.spool.rewrite(run, offset, &record);
            next = Some(runs[run].segment.at(offset, record.len()));
            parts.extend(next);
        }
        (next, parts)
    }
}
