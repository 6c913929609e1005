//! Mending damaged values from a disk that was given up.
//!
//! A repair copies a record whose value is damaged as it is, so no pointer leads to the sound copy any more. But the head is
//! whole, and has the key, the length and the value's CRC. So the same record can be recognised wherever it lies.

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use rustc_hash::FxHashMap;
use tenure_pool::{Lane, MemberId, PartitionId, Pool};

use crate::Error;
use crate::authority::Recovery;
use crate::copies::recover;
use crate::format::place::{Location, UNIT};
use crate::format::record::{CHECK_BYTES, Record};
use crate::index::Inherited;
use crate::segments::Segments;

const RECORDS_AT_ONCE: usize = 1024;
const SEGMENTS_AT_ONCE: usize = 16;

struct Damaged {
    partition: PartitionId,
    location: Location,
    /// Of the record, whose check binds the rest of its head to the location.
    start: [u8; UNIT],
}

/// `address` serves a disk that `member` had. Returns how many records were mended.
pub async fn mend_values(pool: &Pool, member: MemberId, address: &str) -> Result<usize, Error> {
    let (segments, mut total) = (Segments::new(pool.clone()), 0);
    // An owner may move a record before it is mended.
    while let mended @ 1.. = mend_once(&segments, member, address).await? {
        total += mended;
    }
    Ok(total)
}

async fn mend_once(segments: &Segments, member: MemberId, address: &str) -> Result<usize, Error> {
    let (pool, mut wanted) = (&segments.pool, FxHashMap::<Vec<u8>, Vec<Damaged>>::default());
    for id in 0..pool.layout().partitions as PartitionId {
        match recover(segments, id, async |recovery| find_damaged(segments, &recovery).await).await {
            Ok(found) => found
                .into_iter()
                .for_each(|it| wanted.entry(it.start[CHECK_BYTES..].into()).or_default().push(it)),
            // It needs the whole disk back.
            Err(error) => tracing::info!(partition = id, "its values cannot be read: {error}"),
        }
    }
    if wanted.is_empty() {
        return Ok(0);
    }
    let (link, mut mended) = (pool.link_to_former_disk(member, address).await?, 0);
    let read = |index| link.read(pool.segment_address(member, index), pool.layout().segment_bytes);
    let indices = 0..pool.layout().segments_in(link.greeting().size);
    let mut reads = stream::iter(indices).map(read).buffered(SEGMENTS_AT_ONCE);
    while let Some(segment) = reads.next().await {
        let segment = segment.map_err(|lost| pool.unreachable(member, lost))?;
        for rest in (0..segment.len()).step_by(UNIT).map(|offset| &segment[offset..]) {
            for damaged in wanted.get(&rest[CHECK_BYTES..UNIT]).into_iter().flatten() {
                mended += usize::from(damaged.replace_by(segments, rest).await?);
            }
        }
    }
    Ok(mended)
}

async fn find_damaged(segments: &Segments, recovery: &Recovery) -> Result<Vec<Damaged>, Error> {
    let (partition, checkpoint, replay) = (recovery.id, &recovery.checkpoint, recovery.log());
    let entries = checkpoint.entries(segments, 0..checkpoint.manifest.pages.len()).await?;
    let mut locations = Vec::from_iter(entries.iter().map(|entry| checkpoint.locate(entry.pointer)));
    let logged = Inherited::new(replay.committed());
    locations.extend(logged.all().iter().map(|&(slot, listing)| replay.chain.locate(listing.pointer(slot))));
    locations.sort_unstable();
    let mut found = Vec::new();
    for locations in locations.chunks(RECORDS_AT_ONCE) {
        let (records, _) = segments.read_many(partition, locations, Lane::Bulk).await?;
        found.extend(locations.iter().zip(records).filter_map(|(location, bytes)| {
            let record = Record::decode_indexed(&bytes, location.place(partition))?;
            let (location, start) = (location.prefix(record.length() as u32), *bytes.first_chunk()?);
            record.value().is_none().then_some(Damaged { partition, location, start })
        }));
    }
    Ok(found)
}

impl Damaged {
    /// True if `candidate` starts with the same record, whole, and some copy took it.
    async fn replace_by(&self, segments: &Segments, candidate: &[u8]) -> Result<bool, Error> {
        let (Damaged { location, start, .. }, place) = (self, self.location.place(self.partition));
        let Some(rest) = candidate.get(CHECK_BYTES..location.length as usize) else { return Ok(false) };
        let sound = Bytes::from([&start[..CHECK_BYTES], rest].concat());
        if Record::decode(&sound, place).is_none_or(|record| record.value().is_none()) {
            return Ok(false);
        }
        let mut is_mended = false;
        for &copy in location.segment.copies() {
            if copy.is_folded() || segments.pool.is_lost(copy.member) {
                continue;
            }
            let old = segments.read_copy(copy, *location, Lane::Bulk).await?;
            // S2: such a head is of this use of the segment, so the CAS fails in any later one.
            if Record::decode_indexed(&old, place).is_some_and(|record| record.value().is_none()) {
                let link = segments.pool.link(copy.member, Lane::Bulk).await?;
                let swap = link.cas(
                    segments.address(copy, location.offset as usize),
                    location.length,
                    &old,
                    sound.clone(),
                );
                is_mended |= swap.await.map_err(|lost| segments.pool.unreachable(copy.member, lost))?;
            }
        }
        Ok(is_mended)
    }
}
