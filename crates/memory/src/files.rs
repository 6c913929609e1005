//! The real disk: preallocated files, and the threads that wait for them.
//!
//! All are opened for direct I/O. So the page cache holds no second copy, the kernel never throttles the
//! node for dirty pages, and a commit changes no file-system metadata, except in the first lap of a part that was added.

mod journal;
mod scatter;
mod threads;

use std::cell::RefCell;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, OFlags};

use self::journal::Journal;
use self::scatter::Scatterer;
use self::threads::Threads;
use crate::storage::LONGEST_TAIL;
use crate::{Area, Disk, Error, Extent, Pages, image_area_bytes, pieces};

const MIB: u64 = 1 << 20;
const BACKGROUND_THREADS: usize = 8;

/// A killed predecessor holds the lock until the kernel has freed its memory.
const LOCK_ATTEMPTS: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub struct Files {
    journal: Journal,
    /// One part.
    image: RefCell<Arc<[Part]>>,
    commits: Threads,
    background: Threads,
    /// Last, so that it is released only when the threads have ended.
    _lock: File,
}

/// A file, and the bytes of an area that it holds.
#[derive(Clone)]
struct Part {
    file: Arc<File>,
    extent: Extent,
}

impl Part {
    fn new(file: impl Into<Arc<File>>, start: u64) -> io::Result<Part> {
        let file = file.into();
        Ok(Part { extent: start..start + file.metadata()?.len(), file })
    }

    /// What it holds of the extents: each piece's offset in the file, with its place in the transfer's buffer.
    fn pieces(&self, extents: &[Extent]) -> Vec<(u64, Range<usize>)> {
        let own = |(offset, place): (u64, Range<usize>)| {
            let (start, end) =
                (offset.max(self.extent.start), (offset + place.len() as u64).min(self.extent.end));
            let in_buffer = |at: u64| place.start + (at - offset) as usize;
            (start < end).then(|| (start - self.extent.start, in_buffer(start)..in_buffer(end)))
        };
        pieces(extents).filter_map(own).collect()
    }
}

impl Files {
    pub fn open(directory: &Path, size: u64) -> Result<Files, Error> {
        fs::create_dir_all(directory).map_err(failed("create", directory))?;
        let lock = lock(directory)?;
        let disk = directory.join("disk");
        if !disk.try_exists().map_err(failed("look for", &disk))? {
            // Built aside and renamed, so that a crash or a full disk leaves both files or neither.
            let draft = directory.join("disk.new");
            discard(&draft)?;
            allocate(&draft, size).or_else(|error| discard(&draft).and(Err(error)))?;
            fs::rename(&draft, &disk).map_err(failed("create", &disk))?;
        }
        // A new directory's own name must be durable too.
        lock.sync_all()
            .and_then(|()| File::open(directory.join(".."))?.sync_all())
            .map_err(failed("sync", directory))?;
        let journal = Journal::open(&disk).map_err(failed("open", &disk.join("journal")))?;
        let path = disk.join("image");
        let image =
            open_direct(&path, false).and_then(|file| Part::new(file, 0)).map_err(failed("open", &path))?;
        let start = |name, count| Threads::start(name, count).map_err(failed("start threads for", directory));
        Ok(Files {
            journal,
            image: RefCell::new([image].into()),
            commits: start("commits", 1)?,
            background: start("disk", BACKGROUND_THREADS)?,
            _lock: lock,
        })
    }

    fn parts(&self, area: Area) -> Arc<[Part]> {
        match area {
            Area::Journal => self.journal.parts.borrow().clone(),
            Area::Image => self.image.borrow().clone(),
        }
    }

    /// The parts, and a copy of the extents, for a job.
    fn prepare(&self, area: Area, extents: &[Extent]) -> (Arc<[Part]>, Vec<Extent>) {
        let length = self.length(area);
        assert!(extents.iter().all(|extent| extent.end <= length), "a transfer stays within its area");
        (self.parts(area), extents.to_vec())
    }
}

impl Disk for Files {
    fn length(&self, area: Area) -> u64 {
        self.parts(area).last().map_or(0, |last| last.extent.end)
    }

    async fn read(&self, area: Area, extents: &[Extent], mut buffer: Pages) -> io::Result<Pages> {
        let (parts, extents) = self.prepare(area, extents);
        let job = move |scatterer: &mut Scatterer| {
            parts
                .iter()
                .try_for_each(|part| scatterer.read(&part.file, &part.pieces(&extents), &mut buffer))?;
            Ok(buffer)
        };
        self.background.run(job).await
    }

    async fn write(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        let ((parts, extents), buffer) = (self.prepare(area, extents), buffer.clone());
        let job = move |scatterer: &mut Scatterer| {
            for part in parts.iter() {
                let pieces = part.pieces(&extents);
                if !pieces.is_empty() || extents.is_empty() {
                    scatterer.write(&part.file, &pieces, &buffer)?;
                    part.file.sync_data()?;
                }
            }
            Ok(())
        };
        if area == Area::Journal { &self.commits } else { &self.background }.run(job).await
    }

    async fn lengthen(&self, area: Area, bytes: u64) -> io::Result<()> {
        if area == Area::Journal {
            return self.journal.grow(bytes - self.length(area), &self.background).await;
        }
        let file = self.parts(area)[0].file.clone();
        let job = move |_: &mut Scatterer| {
            // The length changes last, and at once, so that a failure does not leave it somewhere between.
            rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes)?;
            file.set_len(bytes)?;
            file.sync_all()?;
            Part::new(file, 0)
        };
        self.image.replace([self.background.run(job).await?].into());
        Ok(())
    }
}

fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::File { action, path: path.to_owned(), cause }
}

fn lock(directory: &Path) -> Result<File, Error> {
    let file = File::open(directory).map_err(failed("open", directory))?;
    for _ in 0..LOCK_ATTEMPTS {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => thread::sleep(LOCK_PAUSE),
            Err(TryLockError::Error(cause)) => return Err(failed("lock", directory)(cause)),
        }
    }
    Err(Error::Locked(directory.to_owned()))
}

fn discard(draft: &Path) -> Result<(), Error> {
    match fs::remove_dir_all(draft) {
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(failed("remove", draft)(cause)),
        _ => Ok(()),
    }
}

fn open_direct(path: &Path, create: bool) -> io::Result<File> {
    let direct = OFlags::DIRECT.bits() as i32;
    File::options().read(true).write(true).create_new(create).custom_flags(direct).open(path)
}

fn create(path: &Path, length: u64) -> io::Result<File> {
    let file = open_direct(path, true)?;
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, length)?;
    Ok(file)
}

fn free_bytes(directory: &Path) -> io::Result<u64> {
    let space = rustix::fs::statvfs(directory)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

/// Takes all the space that the node cannot do without, so that a disk that fills later cannot fail a write.
fn allocate(draft: &Path, size: u64) -> Result<(), Error> {
    // At least four of the longest verb.
    let journal_bytes = (size / 4).clamp(16 * MIB, LONGEST_TAIL).next_multiple_of(8 * MIB);
    // Asked first, so that a mistaken size neither fills the disk for others nor is fixed in the directory.
    let needed = image_area_bytes(size) + journal_bytes;
    let free = free_bytes(&draft.with_file_name(".")).map_err(failed("measure", draft))?;
    if free < needed {
        return Err(Error::DiskFull { needed, free });
    }
    Pages::zeroed(size as usize)?;

    let zeros = Pages::zeroed(MIB as usize)?;
    let create = |name, length, written| {
        let file = create(&draft.join(name), length)?;
        (0..written).step_by(zeros.len()).try_for_each(|offset| file.write_all_at(&zeros, offset))?;
        file.sync_all()
    };
    let build = || {
        fs::DirBuilder::new().mode(0o700).create(draft)?;
        create("image", image_area_bytes(size), 0)?;
        // The first write to an allocated block changes metadata, which would slow the first lap's commits.
        create("journal", journal_bytes, journal_bytes)?;
        File::open(draft)?.sync_all()
    };
    build().map_err(failed("allocate the node's files in", draft))
}
