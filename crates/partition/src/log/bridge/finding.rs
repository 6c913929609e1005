//! C62: what is found of a bridge that its owner left open. An heir, a salvage and a check all judge it here.

use futures_util::future::join_all;
use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, Members, PartitionId};

use crate::authority::{BRIDGES, Sighting};
use crate::error::if_readable;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Place, Segment, SegmentCopy};
use crate::format::root::{Root, Run};
use crate::format::side_log::{self, Entries, Milestone};
use crate::geometry::Geometry;
use crate::log::history::{is_stamp, merge};
use crate::log::{Replay, Walk};
use crate::segments::Segments;
use crate::{Error, Write};

/// Most side logs are empty, and each further read is this many times as long as the last.
const FIRST_READ_BYTES: usize = 256;
const GROWTH: usize = 16;

/// All that may have been acknowledged from the side logs. Its writes can be had only by showing the log that they go over.
#[derive(Default)]
pub(crate) struct FoundBridge(Entries);

/// How far a log could be read.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    end: Milestone,
    /// Of its last run, so that no other can have more.
    has_every_copy: bool,
}

impl Reach {
    /// `walks` are of the open run that follows `ended`, if there is one.
    pub fn new(run: &Run, ended: &Replay, walks: &[Walk]) -> Reach {
        let end_of = |log: &Replay| Milestone { slot: log.chain.open_slot(), offset: log.position.offset };
        let ends = walks.iter().map(|walk| end_of(&walk.replay));
        let copies = walks.iter().filter(|walk| walk.marker().is_some()).count();
        Reach {
            end: ends
                .reduce(|one, other| if one.reaches(other) { one } else { other })
                .unwrap_or(end_of(ended)),
            has_every_copy: run.end.is_some() || copies == run.start.copies().len(),
        }
    }
}

impl FoundBridge {
    pub fn is_empty(&self) -> bool {
        self.0.writes.is_empty()
    }

    /// C82: its writes, the oldest first, if the log reaches the place where it opened. They are only what its own batches changed,
    /// so over a shorter log they would make a state that never was.
    ///
    /// Such a log has lost acknowledged writes. That is damage, unless it goes by one copy: then the other has been given up with
    /// its last writes (C28, C29), and these come after those.
    pub fn over(self, id: PartitionId, run: &Run, log: Reach) -> Result<Vec<Write>, Error> {
        if self.0.footing.is_none_or(|footing| log.end.reaches(footing)) || hooks::sabotaged("C82") {
            return Ok(self.0.writes);
        }
        hooks::probe("salvage: a log ended before its bridge began");
        if log.has_every_copy {
            let what = "its log lacks writes that came before those in its side logs".into();
            return Err(Error::Damaged { partition: id, what, members: run.start.members() });
        }
        tracing::warn!(partition = id, "the one copy of its log is old, so its side logs are of no use");
        Ok(Vec::new())
    }
}

/// `held` are the seats that the heir chose `root` by. Their leases are revoked, so the owner can have no further batch on two.
pub(crate) async fn find_bridge(
    segments: &Segments,
    id: PartitionId,
    root: &Root,
    held: &[impl AsRef<Sighting>],
) -> Result<FoundBridge, Error> {
    if !may_have_bridge(root) || hooks::sabotaged("C62.unread") {
        return Ok(FoundBridge::default());
    }
    let (pool, mut found, mut damage) = (&segments.pool, Vec::new(), Vec::new());
    // A seat with no root is on a new disk, and cannot speak for one whose side log is damaged.
    let seats = held.iter().map(AsRef::as_ref).filter(|seat| seat.seat.root.is_some());
    for outcome in join_all(seats.map(|seat| read(segments, id, root, seat))).await {
        match outcome {
            Err(error @ Error::Damaged { .. }) => damage.push(error),
            entries => found.push(entries?),
        }
    }
    if let Some(error) = damage.pop() {
        hooks::probe("bridge: an heir did without a damaged side log");
        let others = root.seats.iter().filter(|&name| held.iter().all(|held| held.as_ref().name != name));
        for name in others.filter(|name| !name.is_lost(pool)) {
            let read = if_readable(read_afresh(segments, id, root, name.member).await)?;
            found.extend(read.filter(|(seat, _)| seat.seat.root.is_some()).map(|(_, entries)| entries));
        }
        if found.len() < pool.majority() {
            return Err(error);
        }
    }
    let furthest = found.into_iter().max_by_key(|entries| match hooks::sabotaged("C62.furthest") {
        true => !entries.batches,
        false => entries.batches,
    });
    Ok(FoundBridge(furthest.unwrap_or_default()))
}

/// C64: a seat is suspended only between bridges.
fn may_have_bridge(root: &Root) -> bool {
    root.level >= BRIDGES && root.suspension.is_none()
}

/// C83: what all three side logs show of their own copies.
#[derive(Default)]
pub(crate) struct SideLogs {
    pub damaged: Members,
    /// A batch that may have been acknowledged is in only one.
    pub has_one_copy: bool,
}

impl SideLogs {
    /// For after the bridge was `found`, so that an entry which was then on its way has arrived.
    pub async fn survey(segments: &Segments, id: PartitionId, root: &Root, found: &FoundBridge) -> SideLogs {
        let mut side_logs = SideLogs::default();
        if !may_have_bridge(root) || hooks::sabotaged("C83") {
            return side_logs;
        }
        let (members, mut holders, mut may_have_forgotten) = (root.seats.members(), 0, false);
        let read = join_all(members.iter().map(|&member| read_afresh(segments, id, root, member))).await;
        for (member, outcome) in members.into_iter().zip(read) {
            side_logs.damaged.extend(matches!(outcome, Err(Error::Damaged { .. })).then_some(member));
            match outcome {
                Ok((_, entries)) if entries.batches >= found.0.batches => holders += 1,
                Ok((seat, _)) if seat.is_trusted() => {}
                _ => may_have_forgotten = true,
            }
        }
        side_logs.has_one_copy = !found.is_empty() && holders < 2 && may_have_forgotten;
        side_logs
    }
}

async fn read_afresh(
    segments: &Segments,
    id: PartitionId,
    root: &Root,
    member: MemberId,
) -> Result<(Sighting, Entries), Error> {
    let pool = &segments.pool;
    let seat = Sighting::read(pool, id, member, &pool.link(member, Lane::Request).await?).await?;
    read(segments, id, root, &seat).await.map(|entries| (seat, entries))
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
