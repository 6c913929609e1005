//! Verifying a pool's structures and accounting for its space. It only reads.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tenure_pool::{Lane, MemberId, PartitionId, Pool};

use crate::Error;
use crate::authority::Recovery;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Location, Segment};
use crate::format::record::{Kind, Record};
use crate::format::root::Root;
use crate::segments::Segments;
use crate::space::all_headers;

const PARTITIONS_AT_ONCE: usize = 8;
const READS_AT_ONCE: usize = 1024;
/// A partition that is in use may write a checkpoint while it is being checked.
const ATTEMPTS: usize = 8;

/// One memory node's segments. The counts add up to `total`, and are exact when nothing is being written.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SpaceReport {
    pub total: u32,
    pub free: u32,
    pub reserved: u32,
    /// Reachable from a root.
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
    /// Empty if the pool is sound.
    pub problems: Vec<String>,
    /// The memory nodes with damage, or that lack something which a partition points at.
    pub damaged_members: BTreeSet<u16>,
}

struct Verified {
    epoch: u32,
    recovery: Recovery,
    logged_records: usize,
}

/// Reads and validates every root, manifest, page, log, live record and segment header.
pub async fn check(pool: &Pool) -> Result<Report, Error> {
    let segments = Segments::new(pool.clone());
    let mut report = Report { segment_bytes: pool.layout().segment_bytes, ..Report::default() };
    let (mut epochs, mut reachable) = (FxHashMap::default(), FxHashMap::default());
    let partitions = (0..pool.layout().partitions).map(|id| id as PartitionId);
    let mut checks = stream::iter(partitions)
        .map(async |id| (id, verify_live(&segments, id).await))
        .buffered(PARTITIONS_AT_ONCE);
    while let Some((id, outcome)) = checks.next().await {
        match outcome {
            Ok(Verified { epoch, recovery: Recovery { checkpoint, replay, .. }, logged_records }) => {
                epochs.insert(id, epoch);
                reachable.extend(
                    checkpoint.segments().chain(replay.chain.segments()).map(|segment| (segment, id)),
                );
                for holding in &checkpoint.manifest.table {
                    report.space.entry(holding.segment.member.0).or_default().live_bytes +=
                        u64::from(holding.live_bytes);
                }
                report.checkpointed_keys += checkpoint.manifest.keys;
                report.logged_records += logged_records as u64;
            }
            Err(damage @ Error::Damaged { member, .. }) => {
                report.problems.push(damage.to_string());
                report.damaged_members.extend(member.map(|member| member.0));
            }
            Err(error) => return Err(error),
        }
    }
    for member in pool.members() {
        let space = report.space.entry(member.0).or_default();
        for (header, index) in all_headers(&segments, member).await?.into_iter().zip(0..) {
            space.total += 1;
            *match header
                .map(|header| (header.state, Segment { member, index, generation: header.generation() }))
            {
                Some((State::Free, _)) => &mut space.free,
                Some((State::Reserved, _)) => &mut space.reserved,
                Some((State::Condemned { .. }, _)) => &mut space.stranded,
                Some((State::Claimed { partition, .. }, segment))
                    if reachable.get(&segment) == Some(&partition) =>
                {
                    &mut space.used
                }
                Some((State::Claimed { partition, epoch }, _))
                    if epochs.get(&partition).is_some_and(|&now| epoch < now) =>
                {
                    &mut space.orphaned
                }
                Some((State::Claimed { .. }, _)) => &mut space.pending,
                None => {
                    report
                        .problems
                        .push(format!("the header of segment {index} on memory node {member} is invalid"));
                    report.damaged_members.insert(member.0);
                    &mut space.invalid
                }
            } += 1;
        }
    }
    Ok(report)
}

/// Whether the member has damage, or lacks something that a partition points at.
pub async fn lacks_data(pool: &Pool, member: MemberId) -> Result<bool, Error> {
    Ok(check(pool).await?.damaged_members.contains(&member.0))
}

async fn verify_live(segments: &Segments, id: PartitionId) -> Result<Verified, Error> {
    let mut suspects = Vec::new();
    for _ in 0..ATTEMPTS {
        let (root, mut invalid) = (segments.read_root(id).await?, None);
        match verify(segments, id, root, &mut invalid).await {
            // A later checkpoint still points at the record, so it had not been freed when it was first read.
            damage if invalid.is_some_and(|location| suspects.contains(&location)) => return damage,
            Err(Error::Damaged { .. }) if !segments.read_root(id).await?.has_checkpoint_of(&root) => {
                suspects.extend(invalid)
            }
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
    invalid: &mut Option<Location>,
) -> Result<Verified, Error> {
    let mut recovery = Recovery::begin(segments, id, root).await?;
    recovery.replay.advance(segments).await?;
    let Recovery { checkpoint, replay, .. } = &recovery;

    let headers: Vec<_> = checkpoint
        .segments()
        .chain(replay.chain.segments())
        .map(|segment| segment.at(0, HEADER_BYTES))
        .collect();
    for (Location { segment, .. }, bytes) in
        headers.iter().zip(segments.read_many(&headers, Lane::Bulk).await?.0)
    {
        let Segment { member, index, generation } = *segment;
        if Header::decode(&bytes, member, index).is_some_and(|header| header.generation() != generation) {
            return Err(Error::damaged_on(
                member,
                id,
                format_args!("segment {index} on memory node {member} is in use, but not claimed"),
            ));
        }
    }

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

    let logged = replay.committed();
    let mut records: Vec<_> =
        entries.iter().map(|entry| (checkpoint.locate(entry.pointer), entry.hash, true)).collect();
    records.extend(
        logged
            .all()
            .iter()
            .map(|&(slot, listing)| (replay.chain.locate(listing.pointer(slot)), listing.hash(), false)),
    );
    records.sort_unstable();
    let mut keys = 0;
    for records in records.chunks(READS_AT_ONCE) {
        let locations: Vec<_> = records.iter().map(|&(location, ..)| location).collect();
        for (&(location, hash, paged), bytes) in
            records.iter().zip(segments.read_many(&locations, Lane::Bulk).await?.0)
        {
            let record = Record::decode_indexed(&bytes, location.place(id))
                .filter(|record| {
                    record.value().is_some() && segments.geometry.hash(record.head.key).filed == hash
                })
                .filter(|record| record.head.kind == Kind::Value || !paged)
                .ok_or_else(|| {
                    *invalid = Some(location);
                    Error::damaged_on(
                        location.segment.member,
                        id,
                        format_args!("its record at {location} is invalid"),
                    )
                })?;
            keys += u64::from(paged && record.head.starts_value());
        }
    }
    if keys != checkpoint.manifest.keys {
        return Err(Error::damaged(
            id,
            format_args!("it counts {} keys but has {keys}", checkpoint.manifest.keys),
        ));
    }
    Ok(Verified { epoch: root.claim.epoch, logged_records: logged.all().len(), recovery })
}
