//! A start: read the superblock, the index and the journal's tail, judge them, and record the new boot.
//!
//! | Superblock | Journal | Verdict |
//! |---|---|---|
//! | no valid copy | all zeros | nothing was ever acknowledged: format |
//! | no valid copy | anything else | damaged, or foreign |
//! | valid | holds only another disk's batches | foreign |
//! | valid | holds nothing of the lap that the superblock records | damaged: wiped, or an old copy |
//! | valid | valid batches stop, and a later one was begun, or the mark or superblock is later | damaged: the one that is missing was synced |
//! | valid | valid batches stop, and nothing is later | the end, or a torn write that nobody was told of: serve |
//!
//! Loading checks the mutations that lie before the tail, as it reads them.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use tenure_host::{Signal, hooks};
use tenure_verbs::{Greeting, Point};

use super::batch::Batch;
use super::block_map::BlockMap;
use super::index::Index;
use super::journal::{HEADER_BYTES, Header, Reach, Ring};
use super::load::Loading;
use super::replay::Replay;
use super::superblock::{self, Boundary, INDEXED_VERSION, Superblock};
use super::{CHUNK_BYTES, Image, Meters, Mutation, Placing, Storage, image_area_bytes, index_extent};
use crate::pages::is_zero;
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

const SHORTEST_JOURNAL: u64 = 8 * BLOCK_BYTES as u64;

pub async fn recover<D: Disk>(disk: &D, size: u64) -> Result<Storage, Error> {
    let journal_bytes = disk.length(Area::Journal);
    let has_shape = journal_bytes >= SHORTEST_JOURNAL && journal_bytes.is_multiple_of(BLOCK_BYTES as u64);
    if !has_shape || disk.length(Area::Image) < superblock::AREA_BYTES {
        return Err(Error::Foreign("their lengths are impossible"));
    }
    // S1: a killed process may have written its last batch, or a copy of the superblock, without syncing it.
    // Nothing may rest on those, least of all the choice of which copy to overwrite first.
    for area in [Area::Journal, Area::Image] {
        disk.sync(area).await.map_err(Error::Disk)?;
    }
    let found = Superblock::fetch(disk).await?;
    check_lengths(disk, size, found.as_ref().map(|(superblock, _)| superblock))?;
    let chunk_count = (size as usize).div_ceil(CHUNK_BYTES);
    let image = Image::zeroed(chunk_count)?;

    let is_new = found.is_none();
    let (mut superblock, first_copy) =
        found.unwrap_or_else(|| (format(size, journal_bytes, D::LONGEST_TAIL), 0));
    let (window, lookback) = read_tail(disk, &superblock).await?;
    if is_new && !is_zero(&window) {
        return Err(match headers(&window).next() {
            None => Error::Foreign("neither has a valid header"),
            Some(_) => Error::Damaged("both copies of the superblock are invalid".to_owned()),
        });
    }

    let (mut index, mut entries) =
        Index::fetch(disk, index_extent(size), superblock.index_pages.clone()).await?;
    let end = scan(&window[lookback..], &superblock, &mut index)?;
    let marked = Reach::decode(disk.mark().map_err(Error::Disk)?, superblock.greeting.disk);
    judge(&window, &superblock, marked.filter(|_| !hooks::sabotaged("D3")), end)?;
    let is_torn = Header::decode(&window[lookback + (end.position - superblock.tail.position) as usize..])
        .is_some_and(|header| header.position == end.position);
    drop(window);
    entries.extend(index.unlisted());
    let mut ranges = entries.iter().map(|entry| entry.outline().range);
    if ranges.any(|range| range.start.max(range.end.saturating_sub(1)) >= size as usize) {
        return Err(Error::Damaged("the journal's index names bytes outside the array".to_owned()));
    }
    let replay = Replay::new(chunk_count, entries, superblock.oldest);
    let mut block_map = if is_new {
        BlockMap::create(disk, chunk_count).await?
    } else {
        BlockMap::fetch(disk, chunk_count).await?
    };
    (0..chunk_count).for_each(|chunk| block_map.add(chunk, replay.placed(chunk)));

    if superblock.version < INDEXED_VERSION || disk.length(Area::Image) < image_area_bytes(size) {
        disk.lengthen_image(image_area_bytes(size)).await.map_err(Error::Upgrade)?;
        tracing::info!(from = superblock.version, to = INDEXED_VERSION, "upgrading the directory's format");
        superblock.version = superblock.version.max(INDEXED_VERSION);
    }
    if is_torn {
        erase_header(disk, superblock.ring.offset(end.position)).await?;
    }
    begin_boot(&mut superblock, Greeting::new_boot(disk.identity()), end);
    superblock.store(disk, first_copy).await?;
    let Greeting { disk: identity, boot, .. } = superblock.greeting;
    tracing::info!(disk = %format_args!("{identity:032x}"), boot = %format_args!("{boot:032x}"), synced_count = end.count, "serving");
    let tail_bytes = superblock.tail_bytes;
    Ok(Storage {
        size,
        tail_bytes,
        index: RefCell::new(index),
        superblock: RefCell::new(superblock),
        image: RefCell::new(image),
        loading: Loading::new(chunk_count, &block_map, replay),
        placing: Placing::default(),
        writing_back: RefCell::default(),
        block_map: RefCell::new(block_map),
        applying: RefCell::new(Batch::new(tail_bytes)?),
        syncing: RefCell::new(Batch::new(tail_bytes)?),
        open: RefCell::new(Batch::new(tail_bytes)?),
        journal_end: Cell::new(end.position),
        applied: Cell::new(end),
        allowance: Cell::default(),
        synced_count: Cell::new(end.count),
        overlaid: RefCell::default(),
        batch_begun: Signal::default(),
        write_back_due: Signal::default(),
        checkpointed: Signal::default(),
        progress: Signal::default(),
        meters: Meters::default(),
    })
}

/// S1: what a start has dropped never applies. Otherwise the next batch, if it were torn too, could supply the bytes that
/// this one lacks.
async fn erase_header(disk: &impl Disk, offset: u64) -> Result<(), Error> {
    let (block, zeros) = (offset..offset + BLOCK_BYTES as u64, Arc::new(Pages::zeroed(BLOCK_BYTES)?));
    disk.write(Area::Journal, &[block], &zeros).await.map_err(Error::Disk)
}

fn check_lengths(disk: &impl Disk, asked: u64, superblock: Option<&Superblock>) -> Result<(), Error> {
    // Version 1 ends where the index now begins, unless an upgrade was cut short.
    let may_lack_index = superblock.is_none_or(|superblock| superblock.version == 1);
    let length = disk.length(Area::Image);
    let image_fits =
        length == image_area_bytes(asked) || may_lack_index && length == index_extent(asked).start;
    match superblock {
        Some(Superblock { greeting, .. }) if greeting.size != asked => {
            Err(Error::SizeChanged { stored: greeting.size, asked })
        }
        Some(superblock) if !image_fits || superblock.ring.bytes != disk.length(Area::Journal) => {
            Err(Error::Damaged("a file's length has changed".to_owned()))
        }
        None if !image_fits => Err(Error::Foreign("the image has no valid header, and does not fit --size")),
        _ => Ok(()),
    }
}

fn format(size: u64, journal_bytes: u64, longest_tail: u64) -> Superblock {
    let greeting =
        Greeting { disk: tenure_host::random(), size, boot: 0, starts: Vec::new(), synced_count: 0 };
    let tail_bytes = journal_bytes.min(longest_tail);
    Superblock {
        greeting,
        version: INDEXED_VERSION,
        sequence: 0,
        ring: Ring { bytes: journal_bytes },
        journal_reaches: 0,
        oldest: 0,
        index_pages: 0..0,
        tail: Boundary::default(),
        tail_bytes,
    }
}

fn begin_boot(superblock: &mut Superblock, boot: u128, end: Boundary) {
    superblock.journal_reaches = end.position;
    let greeting = &mut superblock.greeting;
    (greeting.boot, greeting.synced_count) = (boot, end.count);
    if greeting.starts.len() == Greeting::MAX_STARTS {
        greeting.starts.remove(0);
    }
    greeting.starts.push(Point { boot: greeting.boot, count: end.count });
}

fn headers(window: &[u8]) -> impl Iterator<Item = Header> {
    window.chunks(BLOCK_BYTES).filter_map(Header::decode)
}

/// Reads the longest tail, after as much of the journal as holds the batch before it. Returns where the tail begins.
async fn read_tail(disk: &impl Disk, superblock: &Superblock) -> Result<(Pages, usize), Error> {
    let Superblock { ring, tail, tail_bytes, .. } = superblock;
    let lookback = superblock.lookback_bytes().min(ring.bytes - tail_bytes).min(tail.position);
    let extents: Vec<Extent> = ring.extents(tail.position - lookback..tail.position + tail_bytes).collect();
    let buffer = Pages::zeroed((lookback + tail_bytes) as usize)?;
    Ok((disk.read(Area::Journal, &extents, buffer).await.map_err(Error::Disk)?, lookback as usize))
}

/// Finds the journal's end, and tells the index of the mutations on the way.
fn scan(tail: &[u8], superblock: &Superblock, index: &mut Index) -> Result<Boundary, Error> {
    let (disk, size) = (superblock.greeting.disk, superblock.greeting.size as usize);
    let (mut end, mut offset) = (superblock.tail, 0);
    while let Some(header) = Header::decode(&tail[offset..])
        && (header.disk.get(), header.position.get()) == (disk, end.position)
    {
        let Some(body) = header.body(&tail[offset..]) else {
            hooks::probe("memory: the last batch was not whole");
            tracing::warn!(position = end.position, "the journal's last batch is not whole");
            break;
        };
        let mut decoded = 0;
        while decoded < body.len() {
            let mutation = Mutation::decode(&body[decoded..]).filter(|mutation| mutation.range.end <= size);
            let mutation = mutation.ok_or_else(|| damaged_journal(end.position, superblock))?;
            index.note(end.position + (HEADER_BYTES + decoded) as u64, &mutation);
            decoded += mutation.encoded_bytes();
            end.count += 1;
        }
        offset += header.batch_bytes();
        end.position += header.batch_bytes() as u64;
    }
    Ok(end)
}

/// Whether `end` is believable, given the other batches that were read, and the mark (D3).
fn judge(window: &[u8], superblock: &Superblock, marked: Option<u64>, end: Boundary) -> Result<(), Error> {
    let own = headers(window).filter(|header| header.disk == superblock.greeting.disk);
    let newest = own.map(|header| header.position.get()).max();
    // A foreign header among our own proves nothing, since a stored value may look like one.
    if newest.is_none() && headers(window).next().is_some() {
        return Err(Error::Foreign("the journal belongs to another disk"));
    }
    if newest.map_or(0, |newest| newest + superblock.tail_bytes) < superblock.journal_reaches {
        return Err(Error::Damaged("the journal is empty, or older than the image".to_owned()));
    }
    if newest.max(marked) > Some(end.position) || end.position < superblock.journal_reaches {
        hooks::probe("memory: refused a damaged journal");
        return Err(damaged_journal(end.position, superblock));
    }
    Ok(())
}

pub(super) fn damaged_journal(position: u64, superblock: &Superblock) -> Error {
    let offset = superblock.ring.offset(position);
    Error::Damaged(format!("what lies at byte {offset} of the journal was synced, but is now invalid"))
}
