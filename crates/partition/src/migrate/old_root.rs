//! The root of formats 1 and 2: one word on the partition's home, whose log ran on from node to node.

use bytes::Bytes;
use tenure_pool::{Lane, Migration, PartitionId, Swapped};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::Error;
use crate::format::place::{StoredLocation, StoredSegment};
use crate::format::root::{LogPosition, Rank, Root, Run};
use crate::format::{is_signed, sign};

const IN_USE: u8 = 1;
/// The releases that wrote it take such a root for damaged, and never change it.
const FROZEN: u8 = u8::MAX;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Stored {
    stamp: U128,
    version: u8,
    handed_over: u8,
    epoch: U32,
    lease: [u8; 20],
    manifest: [u8; StoredSegment::SHORT_BYTES + 8],
    replay_segment: [u8; StoredSegment::SHORT_BYTES],
    replay_offset: U32,
    check: U64,
}

impl Stored {
    fn decode(bytes: &[u8], id: PartitionId) -> Option<Stored> {
        let stored = Stored::read_from_bytes(bytes).ok().filter(|_| is_signed(bytes, id.into()))?;
        [IN_USE, FROZEN].contains(&stored.version).then_some(stored)
    }

    /// The whole log is one open run, which starts at the replay point's segment. It names no seats.
    fn root(&self) -> Option<Root> {
        let start = StoredSegment::read(&self.replay_segment)?;
        Some(Root {
            rank: Rank { epoch: self.epoch.get(), sequence: 0 },
            manifest: StoredLocation::read(&self.manifest)?.0.get(),
            replay: LogPosition { run: start.generation, segment: start, offset: self.replay_offset.get() },
            run: Run { start, boots: [0; 2], end: None },
            ..Root::first([].into_iter().collect())
        })
    }
}

/// `None` if it is damaged, or if its place has been reused because every partition has its seats.
pub(super) async fn read(
    migration: &Migration,
    id: PartitionId,
    freeze: bool,
) -> Result<Option<Root>, Error> {
    let ((home, address), length) = (migration.home(id), size_of::<Stored>() as u32);
    loop {
        let bytes = migration.pool.read(home, Lane::Request, address, length).await?;
        let Some(stored) = Stored::decode(&bytes, id) else { return Ok(None) };
        let root = stored.root();
        if !freeze || stored.version == FROZEN {
            return Ok(root);
        }
        let mut frozen = Stored { stamp: tenure_host::random().into(), version: FROZEN, ..stored };
        sign(frozen.as_mut_bytes(), id.into());
        let frozen = Bytes::copy_from_slice(frozen.as_bytes());
        if migration.pool.swap(home, Lane::Request, address, length, &bytes, frozen).await?
            == Swapped::Applied
        {
            return Ok(root);
        }
    }
}
