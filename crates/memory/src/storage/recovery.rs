//! A start: read the superblock and the journal, judge them, and record the new boot.
//!
//! | Superblock | Journal | Verdict |
//! |---|---|---|
//! | no valid copy | all zeros | nothing was ever acknowledged: format |
//! | no valid copy | anything else | damaged, or foreign |
//! | valid | holds only another disk's batches | foreign |
//! | valid | holds nothing of the lap that the superblock records | damaged: wiped, or an old copy |
//! | valid | valid batches stop, and a later one was begun or recorded | damaged: the one that is missing was synced |
//! | valid | valid batches stop, and nothing is later | the end, or a torn write that nobody was told of: serve |

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use tenure_host::{Signal, hooks};
use tenure_verbs::{Greeting, Point};

use super::batch::Batch;
use super::block_map::BlockMap;
use super::journal::{self, HEADER_BYTES, Header};
use super::load::{Loading, Replay};
use super::superblock::{self, Checkpoint, Superblock};
use super::{CHUNK_BYTES, Image, Mutation, Storage, chunks, image_area_bytes};
use crate::pages::is_zero;
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

const JOURNAL_BYTES: std::ops::RangeInclusive<u64> = 8 * BLOCK_BYTES as u64..=1 << 30;

pub async fn recover(disk: &impl Disk, size: u64) -> Result<Storage, Error> {
    let journal_bytes = disk.length(Area::Journal);
    let has_shape =
        JOURNAL_BYTES.contains(&journal_bytes) && journal_bytes.is_multiple_of(BLOCK_BYTES as u64);
    if !has_shape || disk.length(Area::Image) < superblock::AREA_BYTES {
        return Err(Error::Foreign("their lengths are impossible"));
    }
    // S1: a killed process may have written its last batch, or a copy of the superblock, without syncing it.
    // Nothing may rest on those, least of all the choice of which copy to overwrite first.
    let nothing = Arc::new(Pages::zeroed(BLOCK_BYTES)?);
    for area in [Area::Journal, Area::Image] {
        disk.write(area, &[], &nothing).await.map_err(Error::Disk)?;
    }
    let found = Superblock::fetch(disk).await?;
    check_lengths(disk, size, found.as_ref().map(|(superblock, _)| superblock))?;
    let chunk_count = (size as usize).div_ceil(CHUNK_BYTES);
    let image = Image::zeroed(chunk_count)?;

    let checkpoint = found.as_ref().map_or_else(Checkpoint::default, |(superblock, _)| superblock.checkpoint);
    let extents: Vec<Extent> = journal::extents(journal_bytes, checkpoint.position, journal_bytes).collect();
    let ring = disk
        .read(Area::Journal, &extents, Pages::zeroed(journal_bytes as usize)?)
        .await
        .map_err(Error::Disk)?;
    let is_new = found.is_none();
    let (mut superblock, first_copy) = match found {
        Some(found) => found,
        None if is_zero(&ring) => (format(size, journal_bytes), 0),
        None if headers(&ring).next().is_none() => return Err(Error::Foreign("neither has a valid header")),
        None => return Err(Error::Damaged("both copies of the superblock are invalid".to_owned())),
    };

    let (end, replay) = scan(ring, &superblock)?;
    let block_map = if is_new {
        BlockMap::create(disk, chunk_count).await?
    } else {
        BlockMap::fetch(disk, chunk_count).await?
    };

    begin_boot(&mut superblock, end);
    superblock.store(disk, first_copy).await?;
    let Greeting { disk: identity, boot, .. } = superblock.greeting;
    tracing::info!(disk = %format_args!("{identity:032x}"), boot = %format_args!("{boot:032x}"), synced_count = end.count, "serving");
    Ok(Storage {
        size,
        journal_bytes,
        superblock: RefCell::new(superblock),
        image: RefCell::new(image),
        loading: Loading::new(chunk_count, &block_map, replay),
        block_map: RefCell::new(block_map),
        applying: RefCell::new(Batch::new(journal_bytes)?),
        syncing: RefCell::new(Batch::new(journal_bytes)?),
        open: RefCell::new(Batch::new(journal_bytes)?),
        journal_end: Cell::new(end.position),
        applied: Cell::new(end),
        allowance: Cell::default(),
        synced_count: Cell::new(end.count),
        overlaid: RefCell::default(),
        batch_begun: Signal::default(),
        write_back_due: Signal::default(),
        checkpointed: Signal::default(),
        progress: Signal::default(),
    })
}

fn check_lengths(disk: &impl Disk, asked: u64, superblock: Option<&Superblock>) -> Result<(), Error> {
    let image_fits = disk.length(Area::Image) == image_area_bytes(asked);
    match superblock {
        Some(Superblock { greeting, .. }) if greeting.size != asked => {
            Err(Error::SizeChanged { stored: greeting.size, asked })
        }
        Some(superblock) if !image_fits || superblock.journal_bytes != disk.length(Area::Journal) => {
            Err(Error::Damaged("a file's length has changed".to_owned()))
        }
        None if !image_fits => Err(Error::Foreign("the image has no valid header, and does not fit --size")),
        _ => Ok(()),
    }
}

fn format(size: u64, journal_bytes: u64) -> Superblock {
    let greeting =
        Greeting { disk: tenure_host::random(), size, boot: 0, starts: Vec::new(), synced_count: 0 };
    Superblock { greeting, sequence: 0, journal_bytes, journal_reaches: 0, checkpoint: Checkpoint::default() }
}

fn begin_boot(superblock: &mut Superblock, end: Checkpoint) {
    superblock.journal_reaches = end.position;
    let greeting = &mut superblock.greeting;
    (greeting.boot, greeting.synced_count) = (tenure_host::random(), end.count);
    if greeting.starts.len() == Greeting::MAX_STARTS {
        greeting.starts.remove(0);
    }
    greeting.starts.push(Point { boot: greeting.boot, count: end.count });
}

fn headers(ring: &[u8]) -> impl Iterator<Item = Header> {
    ring.chunks(BLOCK_BYTES).filter_map(Header::decode)
}

/// Finds the journal's end. `ring` is the whole journal, turned so that it starts at the checkpoint.
fn scan(ring: Pages, superblock: &Superblock) -> Result<(Checkpoint, Replay), Error> {
    let (disk, size) = (superblock.greeting.disk, superblock.greeting.size as usize);
    let (mut end, mut offset) = (superblock.checkpoint, 0);
    let mut mutations = BTreeMap::<usize, Vec<u32>>::new();
    while let Some(header) = Header::decode(&ring[offset..])
        && (header.disk.get(), header.position.get()) == (disk, end.position)
    {
        let Some(body) = header.body(&ring[offset..]) else {
            hooks::probe("memory: the last batch was not whole");
            tracing::warn!(position = end.position, "the journal's last batch is not whole");
            break;
        };
        let mut decoded = 0;
        while decoded < body.len() {
            let mutation = Mutation::decode(&body[decoded..]).filter(|mutation| mutation.range.end <= size);
            let mutation = mutation.ok_or_else(|| damaged_batch(end.position, superblock))?;
            for chunk in chunks(&mutation.range) {
                mutations.entry(chunk).or_default().push((offset + HEADER_BYTES + decoded) as u32);
            }
            decoded += mutation.encoded_bytes();
            end.count += 1;
        }
        offset += header.batch_bytes();
        end.position += header.batch_bytes() as u64;
    }

    let newest =
        headers(&ring).filter(|header| header.disk == disk).map(|header| header.position.get()).max();
    // A foreign header among our own proves nothing, since a stored value may look like one.
    if newest.is_none() && headers(&ring).next().is_some() {
        return Err(Error::Foreign("the journal belongs to another disk"));
    }
    if newest.map_or(0, |newest| newest + superblock.journal_bytes) < superblock.journal_reaches {
        return Err(Error::Damaged("the journal is empty, or older than the image".to_owned()));
    }
    if newest > Some(end.position) || end.position < superblock.journal_reaches {
        hooks::probe("memory: refused a damaged journal");
        return Err(damaged_batch(end.position, superblock));
    }
    Ok((end, Replay { journal: ring, mutations }))
}

fn damaged_batch(position: u64, superblock: &Superblock) -> Error {
    let offset = position % superblock.journal_bytes;
    Error::Damaged(format!("the batch at byte {offset} of the journal was synced, but is now invalid"))
}
