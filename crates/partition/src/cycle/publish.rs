//! Writing a checkpoint, committing it, and freeing what it no longer needs.

use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_host::{hooks, next_turn, now};
use tenure_pool::{Lane, MemberId};
use zerocopy::IntoBytes;

use super::Snapshot;
use super::resolve::Draft;
use super::spool::Spool;
use super::survivors::Survivors;
use crate::format::manifest::{Holding, Manifest, PageRef};
use crate::format::page;
use crate::format::place::{Location, Place, Pointer, Segment, StoredLocation, UNIT};
use crate::format::record::{Head, Kind};
use crate::format::root::Root;
use crate::index::Checkpoint;
use crate::segments::Cursor;
use crate::space::Claimed;
use crate::{Error, Partition};

const PAGES_PER_TURN: usize = 64;
const LEASE_PATIENCE: Duration = Duration::from_secs(1);

/// The new pages, and room for the manifest, packed but with no segments yet.
struct Packed {
    spool: Spool,
    /// Their slots count the spool's runs, from zero.
    pages: Vec<PageRef>,
    page_bytes: Vec<u8>,
    /// The run, offset and length of each part of the manifest.
    parts: Vec<(usize, usize, usize)>,
}

fn manifest_part(next: Option<Location>, part: &[u8]) -> BytesMut {
    let mut record = BytesMut::new();
    Head::new(Kind::Manifest, StoredLocation::new(next).as_bytes()).encode(part, Place::NOWHERE, &mut record);
    record
}

impl Partition {
    pub(super) async fn publish_checkpoint(
        &self,
        snapshot: &Snapshot,
        mut draft: Draft,
        survivors: Survivors,
    ) -> Result<(), Error> {
        let is_live = |holding: &Holding| holding.live_bytes > 0;
        let mut rows = 0..;
        let renumbered: Vec<_> =
            draft.table.iter().map(|holding| is_live(holding).then(|| rows.next()).flatten()).collect();
        let mut packed = self.pack(snapshot, &mut draft, &renumbered).await;

        let before: Vec<_> = snapshot.checkpoint.segments().chain(snapshot.chain.segments()).collect();
        let unneeded = |needed: FxHashSet<Segment>| {
            let replay_segment = Some(snapshot.end.segment).filter(|_| !hooks::sabotaged("S8.replay"));
            let is_dead = |segment: &Segment| !needed.contains(segment) && Some(*segment) != replay_segment;
            let mut dead: Vec<_> = before.iter().copied().filter(is_dead).collect();
            dead.sort_unstable();
            dead.dedup();
            dead
        };
        let kept = draft.table.iter().filter(|holding| is_live(holding)).map(|holding| holding.segment);
        let dead = unneeded(kept.chain(packed.spool.open().map(|open| open.segment)).collect());
        let claimed = self.claim_for_cycle(&survivors, packed.spool.new_segments(), &dead).await?;

        let (for_survivors, for_pages) = claimed.split_at(survivors.spool.new_segments());
        let survivor_runs = survivors.spool.destinations(for_survivors.iter().map(Claimed::cursor));
        let page_runs = packed.spool.destinations(for_pages.iter().map(Claimed::cursor));
        for (&slot, run) in survivors.slots.iter().zip(&survivor_runs) {
            draft.table[slot as usize].segment = run.segment;
        }
        draft.table.retain(is_live);
        let manifest = packed.manifest(draft.table, draft.keys, snapshot.chain.open_slot(), &page_runs);
        let (first_part, manifest_segments) = packed.fill_in(&manifest, &page_runs);

        let mut pieces = Vec::new();
        let survivors_end = survivors.spool.finish(self.id, self.epoch(), &survivor_runs, &mut pieces);
        let pages_end = packed.spool.finish(self.id, self.epoch(), &page_runs, &mut pieces);
        // Whatever happens next, the old cursors are of no more use.
        self.cleaner.borrow_mut().pages = None;
        self.cleaner.borrow_mut().survivors.retain(|open| Some(open.segment.member) != survivors.member);
        let members = pieces.iter().map(|piece| piece.at.segment.member);
        let links =
            self.segments().clear_to_send(members, Lane::Bulk, &self.lease, now() + LEASE_PATIENCE).await?;
        if hooks::sabotaged("S7.order") {
            pieces
                .iter()
                .zip(&links)
                .for_each(|(piece, link)| drop(self.segments().send(self.id, piece, link)));
        } else {
            // S7: the root names nothing that has not been acknowledged.
            self.segments().write(self.id, &pieces, &links, Lane::Bulk, &self.lease).await?;
        }
        drop(pieces);

        let root = Root {
            stamp: tenure_host::random(),
            manifest: first_part,
            replay: snapshot.end,
            ..self.root.get()
        };
        if hooks::sabotaged("S8.early") {
            self.site.space.free(dead.clone(), self.epoch());
        }
        // S3: while the root's CAS is unsettled, both checkpoints are kept.
        let written: Vec<_> = claimed.into_iter().map(|claimed| claimed.keep().segment).collect();
        match self.swap_root(root).await {
            Ok(()) => {}
            Err(error @ Error::Pool(_)) => {
                self.site.space.free(written, self.epoch());
                return Err(error);
            }
            Err(error) => return Err(error),
        }

        let checkpoint = Checkpoint::new(self.id, manifest, manifest_segments, packed.page_bytes);
        let dead = unneeded(checkpoint.segments().collect());
        self.keep_open(survivors_end, pages_end, &dead);
        let moves =
            draft.replaced.iter().copied().chain(survivors.moved.iter().map(|&(from, to)| (from, Some(to))));
        self.install(snapshot, checkpoint, moves, &renumbered);
        tracing::debug!(
            partition = self.id,
            logged = snapshot.records,
            survivors = survivors.moved.len(),
            freed = dead.len(),
            free_share = self.site.space.free_share(self.segments().pool.home(self.id)),
            "committed a checkpoint"
        );
        // S8: only now is the checkpoint that does without them committed.
        if dead.len() > written.len() {
            self.site.space.note_gain(dead.len() - written.len());
        }
        self.site.space.free(dead, self.epoch());
        self.segments().counters.checkpoints.update(|total| total + 1);
        Ok(())
    }

    async fn pack(&self, snapshot: &Snapshot, draft: &mut Draft, renumbered: &[Option<u32>]) -> Packed {
        let size = self.segments().geometry.segment_bytes;
        let old = &snapshot.checkpoint;
        // An index that straddles two segments would hold both.
        let expected = (old.page_bytes() + 3 * old.directory_bytes()) * 17 / 16;
        let open = self.cleaner.borrow().pages.filter(|open| open.offset + expected % size < size);
        let mut packed = Packed {
            spool: Spool::new(size, open),
            pages: Vec::with_capacity(draft.entries.len() / 128 + 1),
            page_bytes: Vec::with_capacity(expected),
            parts: Vec::new(),
        };
        for entry in &mut draft.entries {
            entry.pointer.slot =
                renumbered[entry.pointer.slot as usize].expect("an entry keeps its segment live");
        }
        let head = Head::new(Kind::Page, &[]);
        for (number, entries) in page::paginate(&draft.entries).enumerate() {
            let start = packed.page_bytes.len();
            page::encode(entries, &mut packed.page_bytes);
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
            if (number + 1) % PAGES_PER_TURN == 0 {
                next_turn().await;
            }
        }
        draft.entries = Vec::new();

        let rows = renumbered.iter().flatten().count() + packed.page_runs();
        for part in vec![0; Manifest::length(rows, packed.pages.len())].chunks(size / 4) {
            let blank = manifest_part(None, part);
            let (run, offset, output) = packed.spool.place(blank.len());
            output.extend_from_slice(&blank);
            packed.parts.push((run, offset, part.len()));
        }
        packed
    }

    /// Segments for the survivors, then for the pages.
    async fn claim_for_cycle(
        &self,
        survivors: &Survivors,
        for_pages: usize,
        dead: &[Segment],
    ) -> Result<Vec<Claimed>, Error> {
        let (space, claimant) = (&self.site.space, self.claimant());
        let dead_on = |member: MemberId| dead.iter().filter(|segment| segment.member == member).count();
        let home = self.segments().pool.home(self.id);
        let fullest =
            dead.iter().map(|segment| segment.member).max_by_key(|&member| (dead_on(member), member == home));
        let member = survivors.member.or(fullest).unwrap_or(home);
        let for_survivors = survivors.spool.new_segments();
        let (mut claimed, pages) = futures_util::future::join(
            space.claim_on(member, claimant, for_survivors),
            space.claim_anywhere(claimant, for_pages),
        )
        .await;
        let missing = for_survivors + for_pages - claimed.len() - pages.len();
        if missing > 0 {
            // S10: only a cycle that will give back what it takes may have the last bundle.
            let leave = if dead_on(member) >= missing { 0 } else { space.bundle(member) };
            let reserved = space.claim_reserved(member, claimant, missing, leave).await;
            claimed.extend(reserved.filter(|_| !hooks::sabotaged("S10")).ok_or(Error::Full)?);
            hooks::probe("cycle: it drew on the reserve");
        }
        claimed.extend(pages);
        Ok(claimed)
    }

    fn keep_open(&self, survivors: Option<Cursor>, pages: Option<Cursor>, dead: &[Segment]) {
        let mut cleaner = self.cleaner.borrow_mut();
        cleaner.survivors.extend(survivors);
        cleaner.survivors.retain(|open| !dead.contains(&open.segment));
        cleaner.pages = pages;
    }

    /// Switches lookups to a committed checkpoint. S7: a key that was written since the snapshot stays in the
    /// tail, so the copy that the cleaner made of its old value is never used.
    fn install(
        &self,
        snapshot: &Snapshot,
        checkpoint: Checkpoint,
        moves: impl Iterator<Item = (Pointer, Option<Pointer>)>,
        renumbered: &[Option<u32>],
    ) {
        let (index, log) = (&mut *self.index.borrow_mut(), &mut *self.log.borrow_mut());
        let (had, of) = (index.checkpoint.resident_bytes(), index.checkpoint.page_bytes());
        checkpoint.drop_pages_beyond(if had == of { usize::MAX } else { had });
        index.checkpoint = Rc::new(checkpoint);
        index.inherited = Rc::default();
        index.tail = if hooks::sabotaged("S7.pointer") {
            Default::default()
        } else {
            index.tail.without(&snapshot.tail)
        };
        log.chain.forget_before(snapshot.chain.open_slot());
        log.records -= snapshot.records;

        // S6: a shortcut counts only for its own checkpoint, so each one follows its record or is dropped.
        if index.shortcuts.bytes() > 0 {
            let moves: FxHashMap<_, _> = moves.collect();
            index.shortcuts.retarget(|packed| {
                let mut pointer = Pointer::unpack(packed);
                // A key's new record may itself have been moved.
                while let Some(&next) = moves.get(&pointer).filter(|_| !hooks::sabotaged("S6.shortcut")) {
                    pointer = next?;
                }
                Pointer { slot: renumbered[pointer.slot as usize]?, ..pointer }.pack()
            });
        }
    }
}

impl Packed {
    fn page_runs(&self) -> usize {
        self.pages.last().map_or(0, |page| page.slot as usize + 1)
    }

    fn manifest(&mut self, mut table: Vec<Holding>, keys: u64, clock: u32, runs: &[Cursor]) -> Manifest {
        let first_slot = table.len() as u32;
        let holding = |run: &Cursor| Holding {
            segment: run.segment,
            live_bytes: 0,
            written_at: clock,
            review_at_ms: u64::MAX.into(),
        };
        table.extend(runs[..self.page_runs()].iter().map(holding));
        table.shrink_to_fit();
        let pages = self.pages.iter().map(|&page| PageRef { slot: first_slot + page.slot, ..page }).collect();
        Manifest { keys, clock, table, pages }
    }

    /// Writes the manifest into the room kept for it. Returns its first part and its segments.
    fn fill_in(&mut self, manifest: &Manifest, runs: &[Cursor]) -> (Option<Location>, Vec<Segment>) {
        let (mut bytes, mut next, mut segments) = (Bytes::from(manifest.encode()), None, Vec::new());
        for &(run, offset, length) in self.parts.iter().rev() {
            let record = manifest_part(next, &bytes.split_off(bytes.len() - length));
            self.spool.rewrite(run, offset, &record);
            next = Some(runs[run].segment.at(offset, record.len()));
            segments.push(runs[run].segment);
        }
        (next, segments)
    }
}
