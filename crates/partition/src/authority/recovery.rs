//! Rebuilding a partition from its root, for a new owner or for a check.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{try_join, try_join3};
use tenure_cache::Shortcuts;
use tenure_host::{hooks, timeout};
use tenure_pool::{Health, Lane, MemberId, PartitionId, Pool};

use super::Authority;
use super::quorum::{Held, can_trust, greatest_epoch, read_root};
use crate::error::if_readable;
use crate::format::root::{LogPosition, Root};
use crate::format::seat::Bid;
use crate::index::{Checkpoint, Index, Inherited, Tail};
use crate::log::{
    History, Log, LoneBatches, Reach, Replay, Settled, Walk, Write, can_settle, find_bridge, lay_over,
    longest, read_open_run, settle, skim_open_run,
};
use crate::segments::Segments;
use crate::space::Purpose;
use crate::{Error, Partition, Site};

/// How long a new owner waits for its first root to count.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long it waits for room to append a batch again.
const ROOM_PATIENCE: Duration = Duration::from_millis(500);
/// A batch of more bytes than this is appended again only if that is done within [`LARGE_BATCH_PATIENCE`].
const LARGE_BATCH: usize = 256 << 10;
const LARGE_BATCH_PATIENCE: Duration = Duration::from_secs(1);

/// A checkpoint and the log after it, as far as that has been read.
pub(crate) struct Recovery {
    pub id: PartitionId,
    pub root: Root,
    pub checkpoint: Checkpoint,
    /// Through the runs that have been ended.
    pub ended: Replay,
    /// On from there, through copies of the open run.
    pub walks: Vec<Walk>,
}

impl Site {
    /// Whether a partition that this worker found damaged has since been mended, or taken by another.
    pub async fn is_mended_or_taken(&self, id: PartitionId) -> bool {
        let Ok((root, sightings)) = read_root(&self.segments.pool, id).await else { return false };
        let mut latest =
            sightings.iter().filter(|seen| seen.seat.promise.bid.epoch == greatest_epoch(&sightings));
        latest.any(|seen| seen.seat.promise.lease.map(|lease| lease.word) != self.leases.cell())
            || async {
                let bridge = find_bridge(&self.segments, id, &root, &sightings).await?;
                bridge.over(id, &root.run, Recovery::read_ahead(&self.segments, id, root).await?.reach())
            }
            .await
            .is_ok()
    }

    /// Whether this worker could take the partition, read a copy of each of its segments, and write.
    pub async fn could_serve(&self, id: PartitionId) -> bool {
        let (segments, pool) = (&self.segments, &self.segments.pool);
        let Ok((root, _)) = read_root(pool, id).await else { return false };
        let Ok(recovery) = Recovery::read_ahead(segments, id, root).await else { return false };
        let log = recovery.log();
        let mut pairs: Vec<_> = recovery
            .checkpoint
            .segments()
            .chain(log.chain.segments())
            .map(|segment| segment.members())
            .collect();
        pairs.sort_unstable();
        pairs.dedup();
        for pair in pairs.iter().filter(|pair| !pair.is_empty()) {
            let reach = |&member| Box::pin(async move { pool.read(member, Lane::Request, 0, 1).await });
            if futures_util::future::select_ok(pair.iter().map(reach)).await.is_err() {
                return false;
            }
        }
        let usable = pool.members().into_iter().filter(|&member| pool.health(member) != Health::Down).count();
        usable >= pool.layout().copies as usize
            && (root.run.end.is_some() || can_settle(segments, &root.run, &recovery.walks))
    }
}

impl Recovery {
    pub async fn begin(segments: &Segments, id: PartitionId, root: Root) -> Result<Recovery, Error> {
        Recovery::read(segments, id, root, async |_| Ok(Vec::new())).await
    }

    /// Reads to the log's end, and changes nothing.
    pub async fn read_ahead(segments: &Segments, id: PartitionId, root: Root) -> Result<Recovery, Error> {
        Recovery::read(segments, id, root, async |walks| read_open_run(segments, walks).await).await
    }

    /// The same, and only for [`Recovery::finish`].
    pub(super) async fn skim(segments: &Segments, id: PartitionId, root: Root) -> Result<Recovery, Error> {
        Recovery::read(segments, id, root, async |walks| skim_open_run(segments, id, &root.run, walks).await)
            .await
    }

    /// C72: the root names the manifest, the replay point and the last run, so all three are read at once.
    async fn read(
        segments: &Segments,
        id: PartitionId,
        root: Root,
        read_open_run: impl AsyncFnOnce(Vec<Walk>) -> Result<Vec<Walk>, Error>,
    ) -> Result<Recovery, Error> {
        let mut log = Replay::new(id, root.replay, 0);
        let is_only_run = root.run.start.generation == root.replay.run;
        let last_run = if is_only_run { log.clone() } else { Replay::of_run(id, root.run.start) };
        let walking = async {
            match root.run.end {
                None => read_open_run(Walk::begin(&last_run, &root.run)).await,
                Some(_) => Ok(Vec::new()),
            }
        };
        let (checkpoint, (), mut walks) =
            try_join3(Checkpoint::load(segments, id, &root), log.read_ended_runs(segments, &root), walking)
                .await?;
        let mut ended = Replay::new(id, root.replay, checkpoint.manifest.clock);
        ended.extend(log);
        Walk::put_behind(&mut walks, &ended);
        Ok(Recovery { id, root, checkpoint, ended, walks })
    }

    /// As far as any copy has been read.
    pub fn log(&self) -> Replay {
        if self.walks.is_empty() { self.ended.clone() } else { longest(self.walks.clone()).replay }
    }

    pub fn reach(&self) -> Reach {
        Reach::new(&self.root.run, &self.ended, &self.walks)
    }

    pub fn bytes_read(&self) -> usize {
        let in_open_run = self.walks.iter().map(|walk| walk.replay.bytes_read - self.ended.bytes_read);
        let manifest = if self.ended.was_listed() { 0 } else { self.checkpoint.directory_bytes() };
        manifest + self.ended.bytes_read + in_open_run.sum::<usize>()
    }

    /// The rest of C3, for a worker that has chosen a root: settles its run, and writes a root of the worker's own.
    pub(super) async fn finish(
        loaded: Option<Recovery>,
        site: &Rc<Site>,
        id: PartitionId,
        choice: (Bid, Root, Vec<Held>),
        is_takeover: bool,
    ) -> Result<Rc<Partition>, Error> {
        let epoch = choice.0.epoch;
        match Recovery::take_charge(loaded, site, id, choice).await {
            // A rival that came later may have freed what this root refers to.
            Err(Error::Damaged { .. })
                if greatest_epoch(&read_root(&site.segments.pool, id).await?.1) > epoch =>
            {
                Err(Error::Deposed)
            }
            outcome => outcome.inspect(|partition| site.space.watch_over(partition, is_takeover)),
        }
    }

    /// The same, with no sweep. If it finds damage, it has sent no root.
    pub(crate) async fn take_charge(
        loaded: Option<Recovery>,
        site: &Rc<Site>,
        id: PartitionId,
        choice: (Bid, Root, Vec<Held>),
    ) -> Result<Rc<Partition>, Error> {
        // C18: a repair may have ended on the last owner's word that it writes to a member no more.
        site.segments.pool.hear_of_departures(choice.1.check.departures).await?;
        let settling = Recovery::settle(loaded, &site.segments, id, choice.0, choice.1);
        let ((checkpoint, Settled { replay, cursor, lone, untrusted_end, reach }), bridge) =
            try_join(settling, find_bridge(&site.segments, id, &choice.1, &choice.2)).await?;
        let bridged = bridge.over(id, &choice.1.run, reach)?;
        let unasked = unasked_members(&site.segments.pool, &choice, untrusted_end);
        let choice = (choice.0, choice.1.after_its_bridge(), choice.2);
        let partition = Partition::assemble(site, id, choice, checkpoint, &replay, Log::new(&replay, cursor));
        let first_root = async {
            if partition.begin_with(lone.as_ref(), &bridged, unasked).await? {
                return Ok(());
            } else if !bridged.is_empty() {
                return Err(Error::NO_ROOM);
            }
            let rank = match lone {
                None => {
                    let end = cursor.is_none().then_some(replay.position);
                    partition.authority.amend(|root| root.run.end = end)
                }
                Some(lone) => partition.keep_in_place(lone),
            };
            // C80: no write rests on a root whose run has ended, so reads need no second host.
            match cursor {
                Some(_) => partition.authority.made_safe(rank).await,
                None => partition.authority.counted(rank).await,
            }
        };
        match timeout(PATIENCE, first_root).await.ok_or(Error::TimedOut("its seats to take a new root"))? {
            Err(Error::InDoubt) => Err(Error::Deposed),
            outcome => outcome,
        }?;
        Ok(partition)
    }

    /// S6: what was loaded counts for `root` only if it came from that root's own checkpoint and runs. The rest is read again.
    pub(super) async fn adopt(&mut self, segments: &Segments, root: Root) -> Result<(), Error> {
        if !self.root.has_checkpoint_of(&root) && !hooks::sabotaged("S6.checkpoint") {
            *self = Recovery::begin(segments, self.id, root).await?;
        } else if self.root.run != root.run {
            let mut ended = Replay::new(self.id, root.replay, self.checkpoint.manifest.clock);
            ended.read_ended_runs(segments, &root).await?;
            (self.ended, self.walks) = (ended, Vec::new());
        }
        self.root = root;
        Ok(())
    }

    async fn settle(
        loaded: Option<Recovery>,
        segments: &Segments,
        id: PartitionId,
        bid: Bid,
        root: Root,
    ) -> Result<(Checkpoint, Settled), Error> {
        let Recovery { checkpoint, ended, walks, .. } = match loaded {
            Some(mut loaded) => loaded.adopt(segments, root).await.map(|()| loaded)?,
            None => Recovery::begin(segments, id, root).await?,
        };
        let settled = match root.run.end {
            Some(_) => {
                let reach = Reach::new(&root.run, &ended, &[]);
                Settled { replay: ended, cursor: None, lone: None, untrusted_end: None, reach }
            }
            None => settle(segments, id, bid.epoch, &root.run, (&ended, walks)).await?,
        };
        Ok((checkpoint, settled))
    }
}

/// C28: the members that the standing order gave up, and that may know more than the disks which an heir went by. With
/// each is the end that the heir gives to a run there.
fn unasked_members(
    pool: &Pool,
    (_, root, held): &(Bid, Root, Vec<Held>),
    untrusted_end: Option<LogPosition>,
) -> BTreeMap<MemberId, Option<LogPosition>> {
    let seats = root.seats.members().into_iter().filter(|_| !can_trust(pool, root, held));
    let copies = untrusted_end.into_iter().flat_map(|end| end.segment.members());
    let members = seats.map(|member| (member, None)).chain(copies.map(|member| (member, untrusted_end)));
    members.filter(|&(member, _)| pool.may_return(member) && !hooks::sabotaged("C28")).collect()
}

impl Partition {
    /// Appends what an heir owes before it serves. False, with no root sent, if that is nothing or could not be done.
    async fn begin_with(
        self: &Rc<Self>,
        lone: Option<&LoneBatches>,
        bridged: &[Write],
        unasked: BTreeMap<MemberId, Option<LogPosition>>,
    ) -> Result<bool, Error> {
        let (mut members, mut partings) = (Vec::new(), Vec::new());
        for (member, end) in unasked {
            match if_readable(self.parting_from(member, end).await)? {
                Some(None) => {}
                Some(Some(parting)) => {
                    hooks::probe("authority: an heir recorded a parting");
                    members.push(member);
                    partings.push(parting);
                }
                None => self.leave_alone(member).await?,
            }
        }
        let owes = lone.is_some() || !bridged.is_empty() || !partings.is_empty();
        if owes && self.append_again(lone, bridged, partings).await? {
            return Ok(true);
        }
        for member in members {
            self.leave_alone(member).await?;
        }
        Ok(false)
    }

    /// C28: with no parting to go by, the member must never erase its disk.
    async fn leave_alone(&self, member: MemberId) -> Result<(), Error> {
        let decided = self.segments().pool.leave_alone(member).await;
        decided.map_err(|_| Error::TimedOut("the memory nodes to agree on a change of members"))?;
        tracing::warn!(
            "memory node {member} will not rejoin by itself, since partition {} could not record where its log ended; \
             empty the node, and run `tenure add-memory`",
            self.id
        );
        Ok(())
    }

    /// Makes the batches and partings the start of a new run, under a first root that counts. False, with no root sent, if
    /// that needs room or time that a takeover must not wait for (S10).
    async fn append_again(
        self: &Rc<Self>,
        lone: Option<&LoneBatches>,
        bridged: &[Write],
        partings: Vec<Write>,
    ) -> Result<bool, Error> {
        let lone_bytes = lone.map_or(0, LoneBatches::bytes);
        let mut appending = pin!(async {
            let mut writes = Vec::new();
            if let Some(lone) = lone {
                hooks::probe("authority: an heir appended again what had one copy");
                writes = lone.read(self.segments(), self.id).await?;
            }
            if !bridged.is_empty() {
                hooks::probe("settle: an heir appended what was bridged");
                writes = lay_over(&self.segments().geometry, &writes, bridged);
            }
            // An earlier heir's parting may be among those, and it stands.
            for parting in partings {
                if !writes.iter().any(|write| write.hash.is_hidden && write.key == parting.key) {
                    writes.push(parting);
                }
            }
            // Values would not give back what they took of the reserve, which has a segment for each partition.
            // What was bridged is no larger, and has nowhere else to be kept.
            let is_small = lone_bytes <= self.segments().geometry.segment_bytes / 2;
            let is_relief = is_small || writes.iter().all(|write| write.value.is_none());
            let purpose = if is_relief { Purpose::Relief } else { Purpose::Settling };
            self.append_for(purpose, &writes, ROOM_PATIENCE, |_| false).await
        });
        let is_large = lone_bytes > LARGE_BATCH && bridged.is_empty();
        let outcome = match timeout(LARGE_BATCH_PATIENCE, &mut appending).await {
            Some(outcome) => outcome,
            None if is_large && !self.authority.has_own_root() => return Ok(false),
            None => appending.await,
        };
        match outcome {
            Err(Error::TimedOut(_)) if is_large || self.site.space.room_in_pool().is_starved => Ok(false),
            Err(Error::Full) if !self.authority.has_own_root() => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    pub(crate) fn assemble(
        site: &Rc<Site>,
        id: PartitionId,
        choice: (Bid, Root, Vec<Held>),
        checkpoint: Checkpoint,
        replay: &Replay,
        log: Log,
    ) -> Rc<Partition> {
        let index = Index {
            bridged: Default::default(),
            tail: Tail::default(),
            inherited: Inherited::new(replay.committed()).into(),
            checkpoint: checkpoint.into(),
            shortcuts: Shortcuts::new(),
        };
        site.segments.bad_copies.add_owner(id);
        let history = History::new(site, choice.1.rank.epoch);
        Rc::new(Partition {
            id,
            site: site.clone(),
            authority: Authority::new(site, id, choice, replay.position),
            bell: Default::default(),
            log: log.into(),
            bridge: Default::default(),
            history,
            index: index.into(),
            cleaner: Default::default(),
            put_off: Default::default(),
            demand: Default::default(),
        })
    }
}
