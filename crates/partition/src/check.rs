//! Verifying a pool's structures and accounting for its space. It only reads.

mod collections;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tenure_host::now;
use tenure_pool::{Health, Lane, MemberId, PartitionId, Pool, Sharing};

use self::collections::{Contents, Heads};
use crate::Error;
use crate::authority::{Recovery, read_root, read_whole_seats};
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::manifest::KeyCounts;
use crate::format::page::Entry;
use crate::format::place::{Location, Segment, SegmentCopy};
use crate::format::record::{Kind, Record};
use crate::format::root::Root;
use crate::index::Inherited;
use crate::log::{Replay, SideLogs, Walk, find_bridge};
use crate::segments::{Checked, Segments};
use crate::space::all_headers;

const PARTITIONS_AT_ONCE: usize = 8;
const READS_AT_ONCE: usize = 1024;
/// A partition that is in use may write a checkpoint while it is being checked. A small one that is overwritten fast
/// does so during most attempts, but each is short. So it is given up only when both of these have run out.
const ATTEMPTS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(60);

/// One memory node's segments. The counts add up to `total`, and are exact when nothing is being written.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SpaceReport {
    pub total: u32,
    pub free: u32,
    pub reserved: u32,
    /// Reachable from a root, or holding seats or their side logs.
    pub used: u32,
    /// Claimed by a partition's present owner, for use soon.
    pub pending: u32,
    /// Left by an earlier owner, and waiting for a sweep.
    pub orphaned: u32,
    /// Condemned but not yet zeroed. After a crash these stay until the memory node restarts.
    pub stranded: u32,
    pub invalid: u32,
    /// Of the records on this node that checkpoints point at.
    pub live_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub segment_bytes: u32,
    /// By memory node.
    pub space: BTreeMap<u16, SpaceReport>,
    /// As of each partition's checkpoint.
    pub checkpointed_keys: u64,
    /// In the logs after the checkpoints.
    pub logged_records: u64,
    /// Of the segments that have only one copy which can be read whole.
    pub single_copy_bytes: u64,
    /// Of those with both copies on one host or in one zone, where the pool has others.
    pub same_zone_bytes: u64,
    /// By memory node, how many of its seats, and of its copies of segments in use, are damaged or missing.
    pub bad_copies: BTreeMap<u16, u32>,
    /// Why some memory nodes were left out. Their copies count as missing.
    pub absences: Vec<String>,
    /// Empty if every key can be read.
    pub problems: Vec<String>,
    /// The memory nodes with damage, or that lack something which a partition points at.
    pub damaged_members: BTreeSet<u16>,
    /// Each partition, with each memory node that holds a segment which it reaches.
    #[serde(skip)]
    pub placements: BTreeSet<(PartitionId, u16)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Depth {
    /// Every record, in each copy.
    Whole,
    /// The last record of each segment, in either copy. An old disk has a prefix of the truth, so that shows what it lacks.
    Ends,
}

struct Verified {
    epoch: u32,
    recovery: Recovery,
    replay: Replay,
    logged_records: usize,
    /// Those that were read, and found lacking.
    bad_copies: BTreeSet<(Segment, MemberId)>,
    side_logs: SideLogs,
}

/// What the sound partitions hold.
#[derive(Default)]
struct Holders {
    epochs: FxHashMap<PartitionId, u32>,
    reachable: FxHashMap<(SegmentCopy, u64), PartitionId>,
    side_logs: FxHashMap<SegmentCopy, PartitionId>,
}

impl Report {
    /// Whether every copy that the pool should have was read, and is sound.
    pub fn is_sound(&self, copies: u32) -> bool {
        self.problems.is_empty()
            && self.absences.is_empty()
            && self.bad_copies.is_empty()
            && self.space.values().all(|space| space.invalid == 0)
            && (copies == 1 || self.single_copy_bytes == 0)
    }

    fn count_bad_copy(&mut self, member: MemberId) {
        *self.bad_copies.entry(member.0).or_default() += 1;
    }

    fn count_copies(&mut self, pool: &Pool, segment: Segment, bad_copies: &BTreeSet<(Segment, MemberId)>) {
        let (members, bytes) = (segment.members(), u64::from(self.segment_bytes));
        let is_bad = |member| bad_copies.contains(&(segment, member));
        members.iter().filter(|&&member| is_bad(member)).for_each(|&member| self.count_bad_copy(member));
        let sound = members.iter().filter(|&&member| !is_bad(member) && pool.health(member) != Health::Down);
        self.single_copy_bytes += if !members.is_empty() && sound.count() < 2 { bytes } else { 0 };
        self.same_zone_bytes += if pool.sharing(&members) == Sharing::Nothing { 0 } else { bytes };
    }

    fn count_segments(
        &mut self,
        member: MemberId,
        headers: Vec<Option<Header>>,
        holders: &Holders,
        copies: u32,
    ) {
        let space = self.space.entry(member.0).or_default();
        for (header, index) in headers.into_iter().zip(0..) {
            space.total += 1;
            let Some(header) = header else {
                space.invalid += 1;
                // With two copies it is a repair's work. If a segment has no other, its partition reports that.
                if copies == 1 {
                    self.problems
                        .push(format!("the header of segment {index} on memory node {member} is invalid"));
                    self.damaged_members.insert(member.0);
                }
                continue;
            };
            let segment = (SegmentCopy { member, index }, header.generation());
            match header.state {
                State::Free => space.free += 1,
                State::Seats => space.used += 1,
                State::Reserved => space.reserved += 1,
                State::Condemned { .. } => space.stranded += 1,
                State::Claimed { partition, epoch } => {
                    if holders.reachable.get(&segment) == Some(&partition) {
                        space.used += 1;
                        self.placements.insert((partition, member.0));
                    } else if holders.side_logs.get(&segment.0) == Some(&partition) {
                        space.used += 1;
                    } else if holders.epochs.get(&partition).is_some_and(|&now| epoch < now) {
                        space.orphaned += 1;
                    } else {
                        space.pending += 1;
                    }
                }
            }
        }
    }
}

/// Reads and validates every root, manifest, page, log, live record and segment header, in each copy, and every large collection.
pub async fn check(pool: &Pool) -> Result<Report, Error> {
    let segments = Segments::new(pool.clone());
    let links = join_all(pool.members().into_iter().map(|member| pool.link(member, Lane::Bulk))).await;
    let mut report = Report { segment_bytes: pool.layout().segment_bytes, ..Report::default() };
    let mut holders = Holders::default();
    let partitions = (0..pool.layout().partitions).map(|id| id as PartitionId);
    let mut checks = stream::iter(partitions)
        .map(async |id| (id, verify_live(pool, id, Depth::Whole).await))
        .buffered(PARTITIONS_AT_ONCE);
    while let Some((id, outcome)) = checks.next().await {
        match outcome {
            Ok(Verified {
                epoch,
                recovery: Recovery { checkpoint, .. },
                replay,
                logged_records,
                bad_copies,
                side_logs,
            }) => {
                side_logs.damaged.into_iter().for_each(|member| report.count_bad_copy(member));
                report.single_copy_bytes +=
                    u64::from(side_logs.has_one_copy) * u64::from(report.segment_bytes);
                holders.epochs.insert(id, epoch);
                for segment in BTreeSet::from_iter(checkpoint.segments().chain(replay.chain.segments())) {
                    report.count_copies(pool, segment, &bad_copies);
                }
                for segment in checkpoint.segments_and_binders().chain(replay.chain.segments()) {
                    holders
                        .reachable
                        .extend(segment.copies().iter().map(|&copy| ((copy, segment.generation), id)));
                }
                for holding in &checkpoint.manifest.table {
                    for member in holding.segment.members() {
                        report.space.entry(member.0).or_default().live_bytes += u64::from(holding.live_bytes);
                    }
                }
                report.checkpointed_keys += u64::from(checkpoint.manifest.keys.visible);
                report.logged_records += logged_records as u64;
            }
            Err(ref damage @ Error::Damaged { ref members, .. }) => {
                report.problems.push(damage.to_string());
                report.damaged_members.extend(members.iter().map(|member| member.0));
            }
            Err(error) => return Err(error),
        }
    }
    for (member, link) in pool.members().into_iter().zip(links) {
        match link {
            Err(absence) if pool.layout().copies > 1 => report.absences.push(absence.to_string()),
            _ => {
                let seated = pool.seated_on(member);
                let (seats, _) = read_whole_seats(pool, member, &seated, Lane::Bulk).await?;
                for (&id, seat) in seated.iter().zip(&seats) {
                    holders.side_logs.extend(
                        seat.and_then(|seat| Some((SegmentCopy { member, index: seat.side_log? }, id))),
                    );
                }
                report.count_segments(
                    member,
                    all_headers(&segments, member).await?,
                    &holders,
                    pool.layout().copies,
                );
                seats.iter().filter(|seat| seat.is_none()).for_each(|_| report.count_bad_copy(member));
            }
        }
    }
    Ok(report)
}

/// Fails if one of the partitions needs something that only old disks are left to hold, and they lack it.
pub(crate) async fn check_ends(pool: &Pool, partitions: &[PartitionId]) -> Result<(), (PartitionId, Error)> {
    let verify = async |&id| verify_live(pool, id, Depth::Ends).await.map(drop).map_err(|error| (id, error));
    stream::iter(partitions).map(verify).buffer_unordered(PARTITIONS_AT_ONCE).try_collect().await
}

async fn verify_live(pool: &Pool, id: PartitionId, depth: Depth) -> Result<Verified, Error> {
    let (mut suspects, mut seemed_bad) = (Vec::new(), None);
    let began = now();
    for _ in (0..).take_while(|&attempts| attempts < ATTEMPTS || began.elapsed() < PATIENCE) {
        let segments = &Segments::new(pool.clone());
        let ((root, seats), mut invalid) = (read_root(pool, id).await?, None);
        let with_bridge = async {
            // The log only grows, so it is read last.
            let bridge = find_bridge(segments, id, &root, &seats).await?;
            let side_logs = match depth {
                Depth::Whole => SideLogs::survey(segments, id, &root, &bridge).await,
                Depth::Ends => SideLogs::default(),
            };
            let verified = verify(segments, id, root, depth, &mut invalid).await?;
            bridge.over(id, &root.run, verified.recovery.reach())?;
            Ok(Verified { side_logs, ..verified })
        };
        match with_bridge.await {
            // A later root still points at the record, so it had not been freed when it was first read.
            damage if invalid.is_some_and(|location| suspects.contains(&location)) => return damage,
            Err(Error::Damaged { .. }) if !read_root(pool, id).await?.0.has_segments_of(&root) => {
                suspects.extend(invalid)
            }
            // A copy that is being written or freed looks bad, but not twice with a look at the root between.
            Ok(mut verified) if depth == Depth::Whole && !verified.bad_copies.is_empty() => match &seemed_bad
            {
                None => seemed_bad = Some(verified.bad_copies),
                Some(earlier) => {
                    verified.bad_copies.retain(|copy| earlier.contains(copy));
                    return Ok(verified);
                }
            },
            outcome => return outcome,
        }
    }
    Err(Error::TimedOut("a partition to stay still for long enough to be checked"))
}

/// If it fails at a record, it leaves that record's location in `invalid`.
async fn verify(
    segments: &Segments,
    id: PartitionId,
    root: Root,
    depth: Depth,
    invalid: &mut Option<Location>,
) -> Result<Verified, Error> {
    if depth == Depth::Whole && segments.pool.layout().copies > 1 {
        segments.prefers_second_copies.set(Some(false));
        verify_once(segments, id, root, depth, invalid).await?;
        segments.prefers_second_copies.set(Some(true));
    }
    verify_once(segments, id, root, depth, invalid).await
}

async fn verify_once(
    segments: &Segments,
    id: PartitionId,
    root: Root,
    depth: Depth,
    invalid: &mut Option<Location>,
) -> Result<Verified, Error> {
    let recovery = Recovery::read_ahead(segments, id, root).await?;
    let replay = recovery.log();
    verify_headers(segments, &recovery, &replay).await?;
    let entries = verify_pages(segments, &recovery).await?;
    let logged = Inherited::new(replay.committed());
    let heads = verify_records(segments, &recovery, &entries, (&replay, &logged), depth, invalid).await?;
    if depth == Depth::Whole
        && (segments.prefers_second_copies.get() == Some(true) || segments.pool.layout().copies == 1)
    {
        let segments = Segments::new(segments.pool.clone());
        let contents =
            Contents { segments, recovery: &recovery, entries: &entries, replay: &replay, logged: &logged };
        contents.verify(&heads).await?;
    }
    // A copy of the open run ends in a marker, however far behind it is.
    let broken = recovery.walks.iter().filter(|walk| walk.marker().is_none());
    let broken = broken.map(|walk| (walk.replay.position.segment, walk.member));
    let in_use = recovery.checkpoint.segments().chain(replay.chain.segments());
    let copies =
        in_use.flat_map(|segment| segment.members().into_iter().map(move |member| (segment, member)));
    let noted = copies.filter(|&(segment, member)| segments.bad_copies.lack(id, segment).may_be_on(member));
    let bad_copies = noted.chain(broken).collect();
    let logged_records = logged.all().len();
    Ok(Verified {
        epoch: root.rank.epoch,
        logged_records,
        bad_copies,
        recovery,
        replay,
        side_logs: SideLogs::default(),
    })
}

/// Every segment that the partition needs has a copy that is still in the use that it names.
async fn verify_headers(segments: &Segments, recovery: &Recovery, replay: &Replay) -> Result<(), Error> {
    let verify = async |segment: Segment| {
        let location = segment.at(0, HEADER_BYTES);
        let read = async |copy: SegmentCopy| {
            // A binder's header is checked by every read of it.
            if copy.is_folded() {
                return Ok(Checked::Valid(()));
            }
            let header = Header::decode(
                &segments.read_copy(copy, location, Lane::Bulk).await?,
                copy.member,
                copy.index,
            );
            Ok(Checked::new(header.is_none_or(|header| header.generation() == segment.generation), ()))
        };
        match segments.either(recovery.id, segment, read).await? {
            Checked::Valid(()) => Ok(()),
            Checked::Invalid(()) => {
                Err(Error::damaged_at(recovery.id, location, "the claim of a segment in use"))
            }
        }
    };
    let needed = recovery.checkpoint.segments().chain(replay.chain.segments());
    try_join_all(needed.filter(|segment| !segment.copies().is_empty()).map(verify)).await.map(drop)
}

/// The pages are valid, and agree with the segment table. Returns their entries.
async fn verify_pages(segments: &Segments, recovery: &Recovery) -> Result<Vec<Entry>, Error> {
    let (id, checkpoint) = (recovery.id, &recovery.checkpoint);
    let entries = checkpoint.entries(segments, 0..checkpoint.manifest.pages.len()).await?;
    let mut live_bytes = vec![0; checkpoint.manifest.table.len()];
    for pointer in entries.iter().map(|entry| entry.pointer) {
        *live_bytes
            .get_mut(pointer.slot as usize)
            .ok_or_else(|| Error::damaged(id, "a page names no segment"))? += pointer.length() as u32;
    }
    if !checkpoint.manifest.table.iter().map(|holding| holding.live_bytes).eq(live_bytes) {
        return Err(Error::damaged(id, "its segment table disagrees with its pages"));
    }
    Ok(entries)
}

/// Every pointer leads to a whole record with its hash, and the checkpoint counts its keys rightly.
async fn verify_records(
    segments: &Segments,
    recovery: &Recovery,
    entries: &[Entry],
    (replay, logged): (&Replay, &Inherited),
    depth: Depth,
    invalid: &mut Option<Location>,
) -> Result<Heads, Error> {
    let &Recovery { id, ref checkpoint, .. } = recovery;
    let paged = entries.iter().map(|entry| (checkpoint.locate(entry.pointer), entry.hash, true));
    let logged = logged
        .all()
        .iter()
        .map(|&(slot, listing)| (replay.chain.locate(listing.pointer(slot)), listing.hash(), false));
    let mut records: Vec<_> = paged.chain(logged).collect();
    records.sort_unstable();
    let (mut keys, mut heads) = (KeyCounts::default(), Heads::default());
    // A copy may yet be sent a batch that is in flight, so what its reads find is kept apart.
    let unsaved = BTreeSet::from_iter(recovery.walks.iter().flat_map(Walk::unsaved));
    let in_flight = Vec::from_iter(records.extract_if(.., |(location, ..)| unsaved.contains(location)));
    if depth == Depth::Ends {
        let by_segment = records.chunk_by(|(one, ..), (other, ..)| one.segment == other.segment);
        records = by_segment.filter_map(<[_]>::last).copied().collect();
    }
    let apart = Segments::new(segments.pool.clone());
    let saved = records.chunks(READS_AT_ONCE).map(|records| (segments, records));
    for (segments, records) in saved.chain(in_flight.chunks(READS_AT_ONCE).map(|records| (&apart, records))) {
        let locations: Vec<_> = records.iter().map(|&(location, ..)| location).collect();
        let (read, _) = segments.read_many(id, &locations, Lane::Bulk).await?;
        for (&(location, hash, is_paged), bytes) in records.iter().zip(read) {
            let is_sound = |record: &Record<'_>| {
                record.value().is_some()
                    && segments.geometry.hash(record.head.key, record.head.is_hidden).filed == hash
                    && (record.head.kind == Kind::Value || !is_paged)
            };
            let Some(record) = Record::decode_indexed(&bytes, location.place(id)).filter(is_sound) else {
                *invalid = Some(location);
                return Err(Error::damaged_at(id, location, "its record"));
            };
            heads.note(&record);
            if is_paged && record.head.starts_value() {
                keys.add(record.head.tally());
            }
        }
    }
    match checkpoint.manifest.keys {
        counted if counted == keys || depth == Depth::Ends => Ok(heads),
        counted => Err(Error::damaged(id, format_args!("it counts {counted} but has {keys}"))),
    }
}
