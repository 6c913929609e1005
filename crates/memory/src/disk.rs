//! All that a memory node asks of its disk.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::{Excerpt, Pages};

/// Every transfer starts and ends at a multiple of this.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Area {
    Journal,
    Image,
}

/// A range of an area's bytes.
pub type Extent = Range<u64>;

/// D3: says how far the journal is synced. It is kept apart from both areas, and is zeros when new.
pub type Mark = [u8; 32];

/// Two areas, which hold zeros when new. Several calls may be in progress, but none overlaps
/// a write.
///
/// If the disk or the power fails before a write is synced, any of its bytes may be old, new or garbage, except that a byte
/// rewritten with the value it had keeps it.
pub trait Disk: 'static {
    /// How much of the journal a start can read in a fraction of a second. It is fixed when the disk is formatted.
    const LONGEST_TAIL: u64;

    fn length(&self, area: Area) -> u64;

    /// D7: a number that restarts keep, and that a copy of the areas does not have, if the disk can tell.
    fn identity(&self) -> u32 {
        0
    }

    /// Fills the front of `buffer` with the extents, one after another.
    fn read(&self, area: Area, extents: &[Extent], buffer: Pages) -> impl Future<Output = io::Result<Pages>>;

    /// Writes the front of `buffer` to the extents. Keeps no clone of `buffer` after it returns.
    fn write_unsynced(
        &self,
        area: Area,
        extents: &[Extent],
        buffer: &Arc<Pages>,
    ) -> impl Future<Output = io::Result<()>>;

    /// Makes durable every write to the area that has returned.
    fn sync(&self, area: Area) -> impl Future<Output = io::Result<()>>;

    fn write(
        &self,
        area: Area,
        extents: &[Extent],
        buffer: &Arc<Pages>,
    ) -> impl Future<Output = io::Result<()>> {
        async move {
            self.write_unsynced(area, extents, buffer).await?;
            self.sync(area).await
        }
    }

    /// Writes to the journal, makes that write durable, and only then replaces the mark. That outlives the process at once, but a loss of
    /// power may leave an earlier mark, or garbage.
    fn commit(
        &self,
        extents: &[Extent],
        buffer: &Arc<Pages>,
        mark: Mark,
    ) -> impl Future<Output = io::Result<()>>;

    fn mark(&self) -> io::Result<Mark>;

    /// Writes each excerpt at its offset, and syncs. Keeps none after it returns.
    fn write_excerpts(
        &self,
        area: Area,
        excerpts: Vec<(u64, Excerpt)>,
    ) -> impl Future<Output = io::Result<()>> {
        async move {
            copy_and_write(self, area, excerpts).await?;
            self.sync(area).await
        }
    }

    /// Adds zeros until the image area has `bytes`, durably. A failure leaves it as it was.
    fn lengthen_image(&self, bytes: u64) -> impl Future<Output = io::Result<()>>;
}

/// Does not sync.
pub(crate) async fn copy_and_write(
    disk: &(impl Disk + ?Sized),
    area: Area,
    excerpts: Vec<(u64, Excerpt)>,
) -> io::Result<()> {
    let extents: Vec<Extent> =
        excerpts.iter().map(|(offset, bytes)| *offset..offset + bytes.len() as u64).collect();
    let mut buffer =
        Pages::zeroed(excerpts.iter().map(|(_, bytes)| bytes.len()).sum()).map_err(io::Error::other)?;
    pieces(&extents).zip(excerpts).for_each(|((_, place), (_, bytes))| buffer[place].copy_from_slice(&bytes));
    disk.write_unsynced(area, &extents, &Arc::new(buffer)).await
}

/// Each extent's offset in its area, with its place in the transfer's buffer.
pub fn pieces(extents: &[Extent]) -> impl Iterator<Item = (u64, Range<usize>)> {
    extents.iter().scan(0, |filled, extent| {
        let start = *filled;
        *filled += (extent.end - extent.start) as usize;
        Some((extent.start, start..*filled))
    })
}
