//! Writing a checkpoint, committing it, and freeing what it no longer needs.

use std::rc::Rc;

use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashSet;
use tenure_cache::Shortcuts;
use tenure_host::hooks;
use tenure_pool::Lane;

use super::Snapshot;
use super::resolve::Draft;
use super::survivors::Survivors;
use crate::format::manifest::{Holding, Manifest};
use crate::format::place::{Segment, SegmentCopy};
use crate::index::Checkpoint;
use crate::segments::{Cursor, Piece, Written};
use crate::space::Claimed;
use crate::{Error, Pacer, Partition};

/// With both copies.
const SENT_BYTES_PER_SLICE: usize = 128 << 10;

impl Snapshot {
    /// S8: the segments of the old checkpoint and log that are not `needed`. That of the new replay point
    /// is, unless its run has ended there.
    fn unneeded(&self, needed: FxHashSet<Segment>) -> Vec<Segment> {
        let replay_segment = Some(self.end.segment).filter(|_| !hooks::sabotaged("S8.replay"));
        let is_dead = |segment: &Segment| !needed.contains(segment) && Some(*segment) != replay_segment;
        let mut dead: Vec<_> =
            self.checkpoint.segments().chain(self.chain.segments()).filter(is_dead).collect();
        if !self.checkpoint.manifest.binders.is_empty() || needed.iter().any(|segment| segment.is_folded()) {
            dead = self.unshared(dead, &needed);
        }
        dead.sort_unstable();
        dead.dedup();
        dead
    }

    /// C21: folded segments share binders, and those that came of one segment share its other copy. So of the `dead` this
    /// keeps the copies that nothing `needed` has, and adds the binders that hold nothing any more.
    fn unshared(&self, dead: Vec<Segment>, needed: &FxHashSet<Segment>) -> Vec<Segment> {
        let identity = |copy: SegmentCopy, generation| (copy, if copy.is_folded() { 0 } else { generation });
        let mut in_use = FxHashSet::default();
        for segment in needed.iter().filter(|segment| segment.is_folded()) {
            in_use.extend(segment.copies().iter().map(|&copy| identity(copy, segment.generation)));
        }
        let remains = dead.into_iter().map(|segment| {
            let is_shared =
                |copy| in_use.contains(&(copy, segment.generation)) && !hooks::sabotaged("C21.shared");
            let own = segment.copies().iter().copied().filter(|&copy| !copy.is_folded() && !is_shared(copy));
            Segment::new(segment.generation, own)
        });
        let is_empty = |binder: &Segment| !in_use.contains(&(binder.copies()[0].as_folded(), 0));
        let binders = self.checkpoint.manifest.binders.iter().copied().filter(is_empty);
        remains.chain(binders).filter(|segment| !segment.copies().is_empty()).collect()
    }
}

impl Partition {
    pub(super) async fn publish_checkpoint(
        &self,
        snapshot: &Snapshot,
        mut draft: Draft,
        survivors: Survivors,
        pacer: &Pacer<'_>,
    ) -> Result<(), Error> {
        let is_live = |holding: &Holding| holding.live_bytes > 0;
        let mut rows = 0..;
        let renumbered: Vec<_> =
            draft.table.iter().map(|holding| is_live(holding).then(|| rows.next()).flatten()).collect();
        let mut binders =
            snapshot.checkpoint.manifest.binders_of(draft.table.iter().filter(|holding| is_live(holding)));
        let new_binders = survivors.folded_on().map_or(0, |_| survivors.spool.new_segments());
        let mut packed =
            self.pack(snapshot, &mut draft, &renumbered, binders.len() + new_binders, pacer).await?;
        let shortcuts = self.next_shortcuts(&draft, &survivors, &renumbered, pacer).await?;

        if packed.spool.open().is_some() && packed.spool.new_segments() > 0 {
            hooks::probe("cycle: an index outgrew its open segment");
        }
        let kept = draft.table.iter().filter(|holding| is_live(holding)).map(|holding| holding.segment);
        let dead = snapshot.unneeded(kept.chain(packed.spool.open().map(|open| open.segment)).collect());
        let (mut claimed, _advances) =
            self.claim_for_cycle(&survivors, packed.spool.new_segments(), &dead).await?;

        let (for_survivors, for_pages) = claimed.split_at(survivors.spool.new_segments());
        let survivor_runs = survivors.spool.destinations(for_survivors.iter().map(Claimed::cursor));
        let page_runs = packed.spool.destinations(for_pages.iter().map(Claimed::cursor));
        survivors.name_segments(&mut draft.table, &survivor_runs);
        draft.table.retain(is_live);
        let folded_on = survivors.folded_on();
        binders.extend(survivor_runs.iter().filter(|_| folded_on.is_some()).map(|run| run.segment));
        let manifest = Manifest {
            binders,
            ..packed.manifest(draft.table, draft.keys, snapshot.chain.open_slot(), &page_runs)
        };
        let (first_part, manifest_parts) = packed.fill_in(&manifest, &page_runs);

        let mut pieces = Vec::new();
        let survivors_end = survivors.spool.finish(self.id, self.epoch(), &survivor_runs, &mut pieces);
        let pages_end = packed.spool.finish(self.id, self.epoch(), &page_runs, &mut pieces);
        // Whatever happens next, the old cursors are of no more use.
        self.cleaner.borrow_mut().pages = None;
        let is_used = |open: &Cursor| survivors.pair.as_ref().is_some_and(|pair| open.segment.is_on(pair));
        self.cleaner.borrow_mut().survivors.retain(|open| !is_used(open));
        self.unless_it_lags(folded_on, self.write_pieces(pieces, pacer)).await??;
        if hooks::sabotaged("S8.early") {
            self.site.space.free(dead.clone(), self.epoch());
        }
        if dead.iter().any(|&segment| self.needs_repair(segment)) {
            hooks::probe("repair: new copies were written, and no root named them yet");
        }
        // S3: until this root counts, both checkpoints are kept.
        claimed.iter_mut().for_each(Claimed::keep);
        let rank = self.authority.amend(|root| {
            (root.manifest, root.replay) = (first_part, snapshot.end);
            for at in claimed.iter().map(Claimed::cursor) {
                root.check.extend_to(at.segment, at.boots, &self.segments().pool);
            }
        });
        if !hooks::sabotaged("C11.sent") {
            self.authority.made_safe(rank).await?;
        }

        let checkpoint = Checkpoint::new(self.id, manifest, manifest_parts, packed.page_bytes);
        let dead = snapshot.unneeded(checkpoint.segments().collect());
        self.keep_open(survivors_end.filter(|_| folded_on.is_none()), pages_end, &dead);
        self.extend_trail();
        self.install(snapshot, checkpoint, shortcuts);
        tracing::debug!(
            partition = self.id,
            logged = snapshot.records,
            survivors = survivors.moved.len(),
            freed = dead.len(),
            free_share = self.site.space.least_free_share(&self.usual_members()),
            "committed a checkpoint"
        );
        // S8: only now is the checkpoint that does without them committed.
        self.site.space.note_exchange(claimed.iter().map(|claimed| claimed.cursor().segment), &dead);
        if dead.iter().any(|&segment| self.needs_repair(segment)) {
            hooks::probe("repair: two seats named the new copies");
        }
        self.segments().bad_copies.forget(self.id, &dead);
        self.forget_folded_copies(&snapshot.checkpoint);
        assert!(
            self.authority.is_safe(rank) || hooks::sabotaged("C11.sent"),
            "C11: nothing is freed until a root that does without it counts"
        );
        let is_in_log =
            self.log.borrow().chain.segments().any(|segment| dead.binary_search(&segment).is_ok());
        assert!(
            !is_in_log || hooks::sabotaged("S8.replay") || hooks::sabotaged("S2"),
            "S8: no part of the log from the replay point on is freed"
        );
        self.free_unless_pinned(dead);
        self.segments().counters.checkpoints.update(|total| total + 1);
        Ok(())
    }

    /// What was found bad of those that only the `old` checkpoint had. They are never among the dead, which are whole segments.
    fn forget_folded_copies(&self, old: &Checkpoint) {
        let folded = |checkpoint: &Checkpoint| {
            let mut all = FxHashSet::default();
            for segment in checkpoint.segments() {
                let copies = segment.copies().iter().filter(|copy| copy.is_folded());
                all.extend(copies.map(|&copy| Segment::new(segment.generation, [copy])));
            }
            all
        };
        if self.segments().bad_copies.has_any(self.id) {
            let gone = &folded(old) - &folded(&self.index.borrow().checkpoint);
            self.segments().bad_copies.forget(self.id, &Vec::from_iter(gone));
        }
    }

    /// S7 and C10: a root may name these only once this has returned, and so both copies have them all.
    async fn write_pieces(&self, pieces: Vec<Piece>, pacer: &Pacer<'_>) -> Result<(), Error> {
        let segments = self.segments();
        let write = async |piece: &Piece| {
            self.site.space.check_choice(self.id, &piece.at.segment.members())?;
            let mut links = segments.links(piece.at, Lane::Bulk).await?;
            links.truncate(if hooks::sabotaged("C10.one") { 1 } else { 2 });
            let writing = segments.write(self.id, std::slice::from_ref(piece), &links);
            if hooks::sabotaged("S7.order") {
                return Ok(());
            }
            match writing.await {
                Written::Saved => Ok(()),
                Written::Unanswered(error) => Err(error.into()),
                Written::Refused | Written::Disputed => Err(Error::Deposed),
            }
        };
        // Sent together, they would hold up this worker, and then the commits at each memory node and on its disk.
        let in_turn = async |piece| {
            let Piece { bytes, .. }: &Piece = piece;
            pacer.take_all(bytes.len(), SENT_BYTES_PER_SLICE).await.map(|()| piece)
        };
        stream::iter(&pieces).then(in_turn).try_for_each_concurrent(None, write).await
    }

    /// Whether more pages may be written in a segment that an earlier cycle left room in.
    pub(super) fn may_go_on_at(&self, open: Cursor) -> bool {
        !self.segments().has_restarted(open)
            && self.segments().bad_copies.find(self.id, open.segment).is_none()
            && open.segment.members().into_iter().all(|member| self.site.space.is_fit(member))
            && self.site.space.may_pair(&open.segment.members())
            && !self.needs_repair(open.segment)
    }

    fn keep_open(&self, survivors: Option<Cursor>, pages: Option<Cursor>, dead: &[Segment]) {
        let mut cleaner = self.cleaner.borrow_mut();
        cleaner.survivors.extend(survivors);
        cleaner.survivors.retain(|open| !dead.contains(&open.segment));
        cleaner.pages = pages;
    }

    /// Switches lookups to a committed checkpoint. S7: a key that was written since the snapshot stays in the
    /// tail, so the copy that the cleaner made of its old value is never used.
    fn install(&self, snapshot: &Snapshot, checkpoint: Checkpoint, mut shortcuts: Shortcuts) {
        let (index, log) = (&mut *self.index.borrow_mut(), &mut *self.log.borrow_mut());
        assert!(
            Rc::ptr_eq(&index.checkpoint, &snapshot.checkpoint),
            "S6: a checkpoint replaces the one that it was made from"
        );
        let (had, of) = (index.checkpoint.room(), index.checkpoint.page_bytes());
        checkpoint.drop_pages_beyond(if had == of { usize::MAX } else { had });
        index.checkpoint = Rc::new(checkpoint);
        index.inherited = Rc::default();
        index.tail = if hooks::sabotaged("S7.pointer") {
            Default::default()
        } else {
            index.tail.without(&snapshot.tail)
        };
        log.chain.start_at(snapshot.chain.open_slot(), snapshot.end.segment);
        log.end.segment = log.chain.open().segment;
        log.records -= snapshot.records;
        shortcuts.resize(index.shortcuts.bytes());
        index.shortcuts = shortcuts;
    }
}
