//! Salvaging one partition: all that can be read goes into a new checkpoint, and its log begins again.

use std::rc::Rc;

use futures_util::{StreamExt, stream};
use rustc_hash::FxHashSet;
use tenure_pool::{MemberId, PartitionId};

use super::headers::{self, AT_ONCE, Claims};
use crate::authority::{Recovery, SeizedSeats};
use crate::cycle::Losses;
use crate::error::if_readable;
use crate::format::manifest::Manifest;
use crate::format::place::Segment;
use crate::format::root::Root;
use crate::index::Checkpoint;
use crate::log::{Log, Replay};
use crate::space::Claimant;
use crate::{Error, Partition, Site};

impl Site {
    pub(super) async fn keep_what_is_left(
        self: &Rc<Self>,
        id: PartitionId,
        mut seized_seats: SeizedSeats,
        lost: MemberId,
        claims: &Claims,
    ) -> Result<(), Error> {
        let has_bridge = seized_seats.has_open_bridge(&self.segments).await?;
        let (segments, root, epoch) = (&self.segments, seized_seats.root, seized_seats.bid.epoch);
        let loaded = Checkpoint::load(segments, id, &root).await;
        let has_lost_manifest =
            matches!(&loaded, Err(Error::Damaged { members, .. }) if members.contains(&lost));
        let empty = || Checkpoint::new(id, Manifest::default(), Vec::new(), Vec::new());
        let checkpoint = if_readable(loaded)?.unwrap_or_else(empty);
        let replay = Replay::new(id, root.replay, checkpoint.manifest.clock);
        let (replay, holes) = replay.read_remains(segments, (id, epoch), &root).await?;
        let needed: FxHashSet<Segment> =
            checkpoint.segments_and_binders().chain(replay.chain.segments()).collect();
        let has_lost_copy = needed.iter().any(|segment| segment.copy_on(lost).is_some());
        if !(seized_seats.may_be_old || has_lost_manifest || has_lost_copy || has_bridge.is_none()) {
            return Ok(());
        }

        let gone = headers::adopt(segments, Claimant { partition: id, epoch }, needed).await?;
        let checkpoint = checkpoint.without_unreadable_pages(segments).await?;
        let (bid, root, held) = seized_seats.make_trusted(&segments.pool).await?;
        // C82: a bridge is kept only as an heir would keep it, in a log that is whole. The next attempt then judges the two together.
        if has_bridge == Some(true) {
            let heir = Box::pin(Recovery::take_charge(None, self, id, (bid, root, held.clone())));
            if if_readable(heir.await)?.is_some() {
                return Err(Error::Deposed);
            }
        }
        if has_bridge != Some(false) {
            tracing::warn!(partition = id, "forgot any writes that were only in its side logs");
        }
        // No seat learns that the runs and the bridge are gone before the checkpoint that replaces them.
        let root = Root { run: Root::first(root.seats).run, ..root.after_its_bridge() };
        // If the damage was only a rival's cleaning, this cycle's root never counts. Until it does
        // the partition must not be swept: what it seems to do without may be in use (S8).
        let partition =
            Partition::assemble(self, id, (bid, root, held), checkpoint, &replay, Log::new(&replay, None));
        partition.cycle_in_turn(Some(&Losses { member: lost, gone, holes })).await?;
        // A root that was lost may have named a run that nobody can fence now, and its owner may only be frozen. The
        // command's own root counts, and all that it needs was adopted under its epoch, so the rest can go (C11).
        let free = |&(copy, generation)| self.space.free_now(copy, generation, epoch - 1);
        stream::iter(&claims.copies).for_each_concurrent(AT_ONCE, free).await;
        Ok(())
    }
}
