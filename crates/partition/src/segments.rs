//! Reading and writing inside segments.

use std::cell::Cell;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::try_join_all;
use smallvec::SmallVec;
use tenure_host::{Instant, hooks, now, sleep, timeout};
use tenure_pool::{Lane, Lease, MemberId, PartitionId, Pool};
use tenure_verbs::{Link, Read};

use crate::Error;
use crate::format::place::{Location, Place, Segment};
use crate::format::record::{self, Marker};
use crate::geometry::Geometry;

/// Two ranges this close cost less to read as one.
const WORTHWHILE_GAP: u32 = 256;
/// Enough for the head of a record with an ordinary key.
const USUAL_HEAD_BYTES: u32 = 112;
const READ_ATTEMPTS: usize = 3;
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Cumulative counts for one worker.
#[derive(Default)]
pub struct Counters {
    /// Records, footers and checkpoints; not the zeros of a free.
    pub bytes_written: Cell<u64>,
    pub survivor_bytes: Cell<u64>,
    pub checkpoints: Cell<u64>,
    pub segments_freed: Cell<u64>,
}

/// The end of what has been written to a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cursor {
    pub segment: Segment,
    pub offset: usize,
    pub marker: Marker,
}

impl Cursor {
    /// Ends `bytes`, which are to be written here, with a new marker, and returns the cursor after that.
    /// S2: its stamp is fresh, so a CAS that expects any earlier marker fails, however late it arrives.
    pub fn advance(self, partition: PartitionId, epoch: u32, bytes: &mut BytesMut) -> Cursor {
        let stamp = if hooks::sabotaged("S2") { self.marker.stamp } else { tenure_host::random() };
        let epoch = if hooks::sabotaged("S2") { self.marker.epoch } else { epoch };
        let next = Cursor { offset: self.offset + bytes.len(), marker: Marker { epoch, stamp }, ..self };
        next.marker.encode(Place::new(partition, next.segment, next.offset), bytes);
        next
    }

    pub fn marker_bytes(self, partition: PartitionId) -> BytesMut {
        let mut bytes = BytesMut::with_capacity(record::MARKER_BYTES);
        self.marker.encode(Place::new(partition, self.segment, self.offset), &mut bytes);
        bytes
    }
}

/// One CAS, from `marker | zeros` to bytes that end in a new marker or a footer.
pub(crate) struct Piece {
    pub at: Cursor,
    pub bytes: Bytes,
}

pub(crate) struct Segments {
    pub pool: Pool,
    pub geometry: Geometry,
    pub counters: Counters,
}

impl Segments {
    pub fn new(pool: Pool) -> Segments {
        Segments { geometry: Geometry::new(pool.layout()), pool, counters: Counters::default() }
    }

    pub fn address(&self, segment: Segment, offset: usize) -> u64 {
        self.pool.segment_address(segment.member, segment.index) + offset as u64
    }

    /// An address and a length. A length class may reach past the segment's end; this stops there.
    fn range(&self, Location { segment, offset, length }: Location) -> (u64, u32) {
        let room = (self.geometry.segment_bytes as u32).saturating_sub(offset);
        (self.address(segment, offset as usize), length.min(room))
    }

    pub async fn read(&self, location: Location, lane: Lane) -> Result<Bytes, Error> {
        let (address, length) = self.range(location);
        Ok(self.pool.read(location.segment.member, lane, address, length).await?)
    }

    pub fn read_on(&self, link: &Link, location: Location) -> Read {
        let (address, length) = self.range(location);
        link.read(address, length)
    }

    /// Reads all at once, with one verb for each run of neighbours. Also returns the number of verbs.
    pub async fn read_many(&self, locations: &[Location], lane: Lane) -> Result<(Vec<Bytes>, usize), Error> {
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_unstable_by_key(|&which| locations[which]);
        let end = |which: usize| locations[which].offset + locations[which].length;
        let runs: Vec<&[usize]> = order
            .chunk_by(|&left, &right| {
                locations[left].segment == locations[right].segment
                    && locations[right].offset <= end(left) + WORTHWHILE_GAP
            })
            .collect();
        let spans = runs.iter().map(|run| {
            let first = locations[run[0]];
            Location {
                length: run.iter().map(|&which| end(which)).max().unwrap_or(0) - first.offset,
                ..first
            }
        });
        let mut results = vec![Bytes::new(); locations.len()];
        for (run, bytes) in runs.iter().zip(self.read_each(spans.collect(), lane).await?) {
            let within = |offset: u32| ((offset - locations[run[0]].offset) as usize).min(bytes.len());
            for &which in *run {
                results[which] = bytes.slice(within(locations[which].offset)..within(end(which)));
            }
        }
        Ok((results, runs.len()))
    }

    /// Reads enough of each record to hold its head.
    pub async fn read_heads(&self, locations: &[Location]) -> Result<Vec<Bytes>, Error> {
        let prefix =
            |location: &Location, length: u32| Location { length: location.length.min(length), ..*location };
        let usual = locations.iter().map(|location| prefix(location, USUAL_HEAD_BYTES));
        let mut heads = self.read_each(usual.collect(), Lane::Bulk).await?;
        let long: Vec<(usize, usize)> = (heads.iter().enumerate())
            .filter_map(|(which, head)| {
                Some((which, record::head_length(head).filter(|&length| length > head.len())?))
            })
            .collect();
        let reads = long
            .iter()
            .map(|&(which, length)| self.read(prefix(&locations[which], length as u32), Lane::Bulk));
        for (&(which, _), head) in long.iter().zip(try_join_all(reads).await?) {
            heads[which] = head;
        }
        Ok(heads)
    }

    async fn read_each(&self, locations: Vec<Location>, lane: Lane) -> Result<Vec<Bytes>, Error> {
        let mut results = Vec::with_capacity(locations.len());
        for _ in 0..READ_ATTEMPTS {
            let mut reads = Vec::with_capacity(locations.len() - results.len());
            for &location in &locations[results.len()..] {
                reads.push(self.read_on(&self.pool.link(location.segment.member, lane).await?, location));
            }
            for read in reads {
                let Ok(bytes) = read.await else { break };
                results.push(bytes);
            }
            if results.len() == locations.len() {
                return Ok(results);
            }
        }
        Err(Error::TimedOut("a connection to a memory node that lasts"))
    }

    /// Links for `pieces`, at a moment when the lease is valid: the caller must send without waiting. A
    /// deposed owner that went on appending could outrun its successor's re-stamp for ever (S4).
    pub async fn clear_to_send(
        &self,
        members: impl Iterator<Item = MemberId> + Clone,
        lane: Lane,
        lease: &Lease,
        deadline: Instant,
    ) -> Result<SmallVec<[Link; 2]>, Error> {
        loop {
            let mut links = SmallVec::new();
            for member in members.clone() {
                links.push(self.pool.link(member, lane).await?);
            }
            if lease.is_valid() || hooks::sabotaged("S4.lease") {
                return Ok(links);
            }
            if lease.is_revoked() {
                return Err(Error::Deposed);
            }
            hooks::probe("segments: a write waited for its lease");
            timeout(deadline - now(), lease.changed().notified())
                .await
                .ok_or(Error::TimedOut("the lease"))?;
        }
    }

    /// Writes every piece. [`Error::Deposed`] means that one was refused and can never apply.
    pub async fn write(
        &self,
        partition: PartitionId,
        pieces: &[Piece],
        links: &[Link],
        lane: Lane,
        lease: &Lease,
    ) -> Result<(), Error> {
        let sent: SmallVec<[_; 2]> =
            pieces.iter().zip(links).map(|(piece, link)| self.send(partition, piece, link)).collect();
        let mut lost = Vec::new();
        for (piece, reply) in pieces.iter().zip(sent) {
            match reply.await {
                Ok(true) => {}
                Ok(false) if hooks::sabotaged("S4.refused") => {}
                Ok(false) => return Err(Error::Deposed),
                Err(_) if hooks::sabotaged("S3.append") => return Err(Error::Deposed),
                Err(_) => lost.push(piece),
            }
        }
        for piece in lost {
            Box::pin(self.settle(partition, piece, lane, lease)).await?;
        }
        Ok(())
    }

    /// Queues the CAS at once.
    pub fn send(
        &self,
        partition: PartitionId,
        piece: &Piece,
        link: &Link,
    ) -> impl Future<Output = Result<bool, tenure_verbs::LinkLost>> + use<> {
        self.counters.bytes_written.update(|total| total + piece.bytes.len() as u64);
        let address = self.address(piece.at.segment, piece.at.offset);
        link.cas(address, piece.bytes.len() as u32, &piece.at.marker_bytes(partition), piece.bytes.clone())
    }

    /// S3: sends the same CAS again. Either copy uses up the old marker, so afterwards the bytes in the pool
    /// tell the outcome; they hold a stamp or a generation that only this piece has.
    async fn settle(
        &self,
        partition: PartitionId,
        piece: &Piece,
        lane: Lane,
        lease: &Lease,
    ) -> Result<(), Error> {
        let Cursor { segment, offset, .. } = piece.at;
        while !lease.is_revoked() {
            let member = [segment.member].into_iter();
            let links = match self.clear_to_send(member, lane, lease, now() + RETRY_PAUSE).await {
                Ok(links) => links,
                // S15: the lease on a healthy home would keep clients waiting here, with no word of the cause.
                Err(Error::Pool(error))
                    if error.is_permanent() && segment.member != self.pool.home(partition) =>
                {
                    break;
                }
                Err(_) => {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
            };
            let Ok(applied) = self.send(partition, piece, &links[0]).await else { continue };
            if applied {
                hooks::probe("segments: a lost write was applied by its second copy");
                return Ok(());
            }
            match self.read(segment.at(offset, piece.bytes.len()), lane).await {
                Ok(found) if found == piece.bytes => {
                    hooks::probe("segments: a lost write was found applied");
                    return Ok(());
                }
                Ok(_) => break,
                Err(_) => {}
            }
        }
        hooks::probe("segments: a lost write stayed in doubt");
        Err(Error::InDoubt)
    }
}
