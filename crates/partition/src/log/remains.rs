//! Reading what is left of a damaged log. Only `accept_loss` does this: for anyone else, damage is an error (S5).

use rustc_hash::FxHashMap;
use tenure_pool::PartitionId;

use super::{Replay, Walk};
use crate::Error;
use crate::error::if_readable;
use crate::format::place::Segment;
use crate::format::record::Marker;
use crate::format::root::{LogPosition, Root, Run};
use crate::segments::Segments;

/// For each segment of a damaged log, how many holes come before it. None comes before a checkpoint's.
pub(crate) type Holes = FxHashMap<Segment, usize>;

impl Replay {
    /// Reads each run that can be found as far as it is valid, and fences the last if that is open. The result stands
    /// in no run, so a checkpoint of it leaves an empty log.
    pub async fn read_remains(
        mut self,
        segments: &Segments,
        (partition, epoch): (PartitionId, u32),
        root: &Root,
    ) -> Result<(Replay, Holes), Error> {
        // A run in no boot has no trusted copy, so it is only read.
        let unfenced = |start, end| Run { start, boots: [0; 2], end };
        let mut runs = vec![root.run];
        while let Some(run) = runs.last().filter(|run| run.start.generation != root.replay.run) {
            runs.push(match if_readable(self.read_opening(segments, run.start).await)? {
                Some(opening) => unfenced(opening.previous_start, Some(opening.previous_end)),
                // The runs in between cannot be found, nor the end of the one that holds the replay point.
                None => unfenced(Segment::new(root.replay.run, root.replay.segment.copies().to_vec()), None),
            });
        }
        let (mut holes, mut count) = (Holes::default(), 0);
        for run in runs.iter().rev() {
            if run.start.generation != root.replay.run {
                self.enter_run(run.start);
            }
            self = self.read_run_remains(segments, (partition, epoch), run).await?;
            self.chain.segments().for_each(|segment| _ = holes.entry(segment).or_insert(count));
            let is_whole = run.end.is_some_and(|end| end.without_copies() == self.position.without_copies());
            count += usize::from(!is_whole);
        }
        self.chain.push(Segment::NONE);
        self.position = LogPosition::NOWHERE;
        Ok((self, holes))
    }

    async fn read_run_remains(
        self,
        segments: &Segments,
        (partition, epoch): (PartitionId, u32),
        run: &Run,
    ) -> Result<Replay, Error> {
        let mut whole = self.clone();
        if let Some(end) = run.end
            && if_readable(whole.read_until(segments, end).await)?.is_some()
        {
            return Ok(whole);
        }
        let (mut walks, marker) = (Walk::begin(&self, run), Marker::fresh(epoch, 0));
        for walk in &mut walks {
            if_readable(walk.fence(segments, partition, marker).await)?;
        }
        // C8: what only one of two trusted copies has was never saved.
        let is_trusted = walks.iter().all(|walk| walk.is_restamped);
        let (replays, batches) =
            (walks.into_iter().map(|walk| walk.replay), |it: &Replay| it.boundaries.len());
        let chosen = if is_trusted { replays.min_by_key(batches) } else { replays.max_by_key(batches) };
        // A migrated run may cross memory nodes, where no walk follows it.
        Ok(chosen.filter(|chosen| run.end.is_none() || batches(chosen) >= batches(&whole)).unwrap_or(whole))
    }
}
