//! Rebuilding a partition from its root, for a new owner or for a check.

use std::cell::Cell;
use std::rc::Rc;

use tenure_cache::Shortcuts;
use tenure_host::hooks;
use tenure_pool::{Lease, PartitionId};

use crate::format::root::Root;
use crate::index::{Checkpoint, Index, Tail};
use crate::log::Replay;
use crate::segments::{Cursor, Segments};
use crate::{Error, Partition, Site};

/// A checkpoint and the log after it, as far as that has been read.
pub(crate) struct Recovery {
    pub id: PartitionId,
    pub root: Root,
    pub checkpoint: Checkpoint,
    pub replay: Replay,
}

impl Site {
    pub async fn could_serve(&self, id: PartitionId) -> bool {
        Recovery::read_ahead(&self.segments, id).await.is_ok()
    }

    /// Whether a partition that this worker found damaged has since been mended, or taken by another.
    pub async fn is_mended_or_taken(&self, id: PartitionId) -> bool {
        let is_taken = |root: Root| root.claim.owner.map(|lease| lease.word) != self.leases.cell();
        self.segments.read_root(id).await.is_ok_and(is_taken)
            || Recovery::read_ahead(&self.segments, id).await.is_ok()
    }
}

impl Recovery {
    /// Reads from the present root to the log's end, and changes nothing.
    pub(super) async fn read_ahead(segments: &Segments, id: PartitionId) -> Result<Recovery, Error> {
        let mut recovery = Recovery::begin(segments, id, segments.read_root(id).await?).await?;
        recovery.replay.advance(segments).await?;
        Ok(recovery)
    }

    pub async fn begin(segments: &Segments, id: PartitionId, root: Root) -> Result<Recovery, Error> {
        let checkpoint = Checkpoint::load(segments, id, &root).await?;
        let replay = Replay::new(id, root.replay, checkpoint.manifest.clock);
        Ok(Recovery { id, root, checkpoint, replay })
    }

    /// Fences the log for the owner that `root` names. S6: what was loaded counts only if it came from that
    /// root's own checkpoint.
    pub(super) async fn finish(
        loaded: Option<Recovery>,
        site: &Rc<Site>,
        id: PartitionId,
        root: Root,
        lease: Rc<Lease>,
    ) -> Result<Rc<Partition>, Error> {
        let segments = &site.segments;
        let fenced = async {
            let mut recovery = match loaded
                .filter(|loaded| loaded.root.has_checkpoint_of(&root) || hooks::sabotaged("S6.checkpoint"))
            {
                Some(loaded) => loaded,
                None => Recovery::begin(segments, id, root).await?,
            };
            let cursor = recovery.replay.fence(segments, root.claim.epoch).await?;
            Ok((recovery, cursor))
        };
        let (recovery, cursor) = match fenced.await {
            // A rival that came later may have freed what this root refers to.
            Err(Error::Damaged { .. }) if segments.read_root(id).await? != root => {
                return Err(Error::Deposed);
            }
            outcome => outcome?,
        };
        let partition = recovery.into_partition(site, root, lease, cursor);
        site.space.watch_over(&partition);
        Ok(partition)
    }

    pub fn into_partition(
        self,
        site: &Rc<Site>,
        root: Root,
        lease: Rc<Lease>,
        cursor: Cursor,
    ) -> Rc<Partition> {
        let Recovery { id, checkpoint, replay, .. } = self;
        let index = Index {
            tail: Tail::default(),
            inherited: replay.committed().into(),
            checkpoint: checkpoint.into(),
            shortcuts: Shortcuts::new(),
        };
        Rc::new(Partition {
            id,
            site: site.clone(),
            lease,
            root: Cell::new(root),
            log: replay.into_log(cursor).into(),
            index: index.into(),
            cleaner: Default::default(),
            deposed: Cell::new(false),
        })
    }
}
