//! Writing a checkpoint, committing it, and freeing what it no longer needs.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_host::{hooks, now};
use tenure_pool::{Lane, MemberId};

use super::Snapshot;
use super::resolve::Draft;
use super::survivors::Survivors;
use crate::format::manifest::Holding;
use crate::format::place::{Location, Pointer, Segment};
use crate::format::root::Root;
use crate::index::Checkpoint;
use crate::segments::{Cursor, Piece};
use crate::space::Claimed;
use crate::{Error, Partition};

const LEASE_PATIENCE: Duration = Duration::from_secs(1);
/// Following more would hold up the turn, so the shortcuts are dropped instead.
const MOST_MOVES: usize = 200_000;

impl Snapshot {
    /// S8: the segments of the old checkpoint and log that are not `needed`. The new replay point's always is.
    fn unneeded(&self, needed: FxHashSet<Segment>) -> Vec<Segment> {
        let replay_segment = Some(self.end.segment).filter(|_| !hooks::sabotaged("S8.replay"));
        let is_dead = |segment: &Segment| !needed.contains(segment) && Some(*segment) != replay_segment;
        let mut dead: Vec<_> =
            self.checkpoint.segments().chain(self.chain.segments()).filter(is_dead).collect();
        dead.sort_unstable();
        dead.dedup();
        dead
    }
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

        let kept = draft.table.iter().filter(|holding| is_live(holding)).map(|holding| holding.segment);
        let dead = snapshot.unneeded(kept.chain(packed.spool.open().map(|open| open.segment)).collect());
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
        self.write_pieces(pieces).await?;
        if hooks::sabotaged("S8.early") {
            self.site.space.free(dead.clone(), self.epoch());
        }
        let written = claimed.len();
        self.commit(snapshot, first_part, claimed).await?;

        let checkpoint = Checkpoint::new(self.id, manifest, manifest_segments, packed.page_bytes);
        let dead = snapshot.unneeded(checkpoint.segments().collect());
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
        if dead.len() > written {
            self.site.space.note_gain(dead.len() - written);
        }
        self.free_unless_pinned(dead);
        self.segments().counters.checkpoints.update(|total| total + 1);
        Ok(())
    }

    /// S7: the root may name these only once this has returned, and so all are acknowledged.
    async fn write_pieces(&self, pieces: Vec<Piece>) -> Result<(), Error> {
        let (segments, members) = (self.segments(), pieces.iter().map(|piece| piece.at.segment.member));
        let links = segments.clear_to_send(members, Lane::Bulk, &self.lease, now() + LEASE_PATIENCE).await?;
        if hooks::sabotaged("S7.order") {
            pieces.iter().zip(&links).for_each(|(piece, link)| drop(segments.send(self.id, piece, link)));
            return Ok(());
        }
        segments.write(self.id, &pieces, &links, Lane::Bulk, &self.lease).await
    }

    /// Points the root at `manifest`. S3: unless its CAS was never sent, both checkpoints are kept.
    async fn commit(
        &self,
        snapshot: &Snapshot,
        manifest: Option<Location>,
        claimed: Vec<Claimed>,
    ) -> Result<(), Error> {
        let root = Root { stamp: tenure_host::random(), manifest, replay: snapshot.end, ..self.root.get() };
        let written = claimed.into_iter().map(|claimed| claimed.keep().segment).collect();
        let outcome = self.swap_root(root).await;
        if let Err(Error::Pool(_)) = outcome {
            self.site.space.free(written, self.epoch());
        }
        outcome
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
            let moves: Option<FxHashMap<_, _>> = (moves.size_hint().0 <= MOST_MOVES).then(|| moves.collect());
            index.shortcuts.retarget(|packed| {
                let (moves, mut pointer) = (moves.as_ref()?, Pointer::unpack(packed));
                // A key's new record may itself have been moved.
                while let Some(&next) = moves.get(&pointer).filter(|_| !hooks::sabotaged("S6.shortcut")) {
                    pointer = next?;
                }
                Pointer { slot: renumbered[pointer.slot as usize]?, ..pointer }.pack()
            });
        }
    }
}
