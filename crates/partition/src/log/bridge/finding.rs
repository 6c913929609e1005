//! C62: what an heir finds of a bridge that its owner left open.

use futures_util::future::join_all;
use tenure_host::hooks;
use tenure_pool::{Lane, PartitionId};

use crate::authority::{BRIDGES, Sighting};
use crate::error::if_readable;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Place, Segment, SegmentCopy};
use crate::format::root::Root;
use crate::format::side_log::{self, Entries};
use crate::geometry::Geometry;
use crate::log::history::{is_stamp, merge};
use crate::segments::Segments;
use crate::{Error, Write};

/// Most side logs are empty, and each further read is this many times as long as the last.
const FIRST_READ_BYTES: usize = 256;
const GROWTH: usize = 16;

/// The writes of every batch that may have been acknowledged from the side logs, the oldest first. `held` are the seats that
/// the heir chose `root` by. Their leases are revoked, so the owner can have no further batch on two.
pub(crate) async fn bridged_writes(
    segments: &Segments,
    id: PartitionId,
    root: &Root,
    held: &[impl AsRef<Sighting>],
) -> Result<Vec<Write>, Error> {
    // C64: a seat is suspended only between bridges.
    if root.level < BRIDGES || root.suspension.is_some() || hooks::sabotaged("C62.unread") {
        return Ok(Vec::new());
    }
    let (pool, mut found, mut damage) = (&segments.pool, Vec::new(), Vec::new());
    for outcome in join_all(held.iter().map(|held| read(segments, id, root, held.as_ref()))).await {
        match outcome {
            Err(error @ Error::Damaged { .. }) => damage.push(error),
            entries => found.push(entries?),
        }
    }
    if let Some(error) = damage.pop() {
        hooks::probe("bridge: an heir did without a damaged side log");
        let others = root.seats.iter().filter(|&name| held.iter().all(|held| held.as_ref().name != name));
        for name in others {
            let reading = async {
                let link = pool.link(name.member, Lane::Request).await?;
                read(segments, id, root, &Sighting::read(pool, id, name.member, &link).await?).await
            };
            found.extend(if_readable(reading.await)?.filter(|_| !name.is_lost(pool)));
        }
        if found.len() < pool.majority() {
            return Err(error);
        }
    }
    let furthest = found.into_iter().max_by_key(|entries| match hooks::sabotaged("C62.furthest") {
        true => !entries.batches,
        false => entries.batches,
    });
    Ok(furthest.unwrap_or_default().writes)
}

/// One batch with the outcome of an heir's `lone` batches, and then of what was `bridged`.
pub(crate) fn lay_over(geometry: &Geometry, lone: &[Write], bridged: &[Write]) -> Vec<Write> {
    let mut writes = merge(geometry, lone.iter().chain(bridged));
    // H2: lone batches may have been answered before the second of a stamp that they lack. So that tells no time.
    if let Some(stamp) = writes.iter_mut().find(|write| is_stamp(write))
        && !lone.is_empty()
        && !lone.iter().any(|write| is_stamp(write) && write.value == stamp.value)
        && let Some(value) = &mut stamp.value
    {
        value.bytes = vec![0; value.bytes.len()].into();
    }
    writes
}

async fn read(segments: &Segments, id: PartitionId, root: &Root, seat: &Sighting) -> Result<Entries, Error> {
    let (pool, geometry, member) = (&segments.pool, &segments.geometry, seat.name.member);
    let Some(index) = seat.seat.side_log else { return Ok(Entries::default()) };
    let (link, mut length) = (pool.link(member, Lane::Request).await?, FIRST_READ_BYTES);
    // C2: a later boot's disk may be old.
    if link.greeting().boot != seat.boot {
        return Err(pool.unreachable(member, "it has restarted").into());
    }
    loop {
        let bytes = link.read(pool.segment_address(member, index), length as u32).await;
        let bytes = bytes.map_err(|lost| pool.unreachable(member, lost))?;
        if let Some(entries) = entries_in(geometry, id, root, SegmentCopy { member, index }, &bytes) {
            return Ok(entries);
        } else if length == geometry.segment_bytes {
            return Err(Error::damaged_on(member, id, "a side log is invalid"));
        }
        length = geometry.segment_bytes.min(length * GROWTH);
    }
}

/// `bytes` begins a segment that a seat names. `None` if it breaks off. C65: one that has been freed had nothing that counts.
pub(crate) fn entries_in(
    geometry: &Geometry,
    id: PartitionId,
    root: &Root,
    copy: SegmentCopy,
    bytes: &[u8],
) -> Option<Entries> {
    let header = Header::decode(&bytes[..HEADER_BYTES], copy.member, copy.index)?;
    if !matches!(header.state, State::Claimed { partition, .. } if partition == id) {
        return Some(Entries::default());
    }
    let segment = Segment::new(header.generation(), [copy]);
    side_log::decode(geometry, bytes, root.bridge, |offset| Place::new(id, segment, offset))
}
