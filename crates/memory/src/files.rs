//! The real disk: two preallocated files, and the threads that wait for them.
//!
//! Both are opened for direct I/O. So the page cache holds no second copy, the kernel never throttles the
//! node for dirty pages, and a commit changes no file-system metadata.

mod scatter;
mod threads;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, OFlags};

use self::scatter::Scatterer;
use self::threads::ThreadedFile;
use crate::{Area, Disk, Error, Extent, Pages, image_area_bytes, pieces};

const MIB: u64 = 1 << 20;
const IMAGE_THREADS: usize = 8;

/// A killed predecessor holds the lock until the kernel has freed its memory.
const LOCK_ATTEMPTS: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub struct Files {
    journal: ThreadedFile,
    image: ThreadedFile,
    /// Last, so that it is released only when the threads have ended.
    _lock: File,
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
        let open = |name, threads| {
            let path = disk.join(name);
            open_direct(&path, false)
                .and_then(|file| ThreadedFile::start(file, name, threads))
                .map_err(failed("open", &path))
        };
        Ok(Files { journal: open("journal", 1)?, image: open("image", IMAGE_THREADS)?, _lock: lock })
    }

    fn file(&self, area: Area) -> &ThreadedFile {
        match area {
            Area::Journal => &self.journal,
            Area::Image => &self.image,
        }
    }
}

impl Disk for Files {
    fn length(&self, area: Area) -> u64 {
        self.file(area).length
    }

    async fn read(&self, area: Area, extents: &[Extent], mut buffer: Pages) -> io::Result<Pages> {
        let extents = extents.to_vec();
        let job = move |file: &File, _: &mut Scatterer| {
            pieces(&extents)
                .try_for_each(|(offset, place)| file.read_exact_at(&mut buffer[place], offset))?;
            Ok(buffer)
        };
        self.file(area).run(job).await
    }

    async fn write(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        let (extents, buffer) = (extents.to_vec(), buffer.clone());
        let job = move |file: &File, scatterer: &mut Scatterer| {
            let pieces: Vec<_> = pieces(&extents).map(|(offset, place)| (offset, &buffer[place])).collect();
            scatterer.write(file, &pieces)?;
            file.sync_data()
        };
        self.file(area).run(job).await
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

/// Takes all the space that the node will ever need, so that a disk that fills later cannot fail a write.
fn allocate(draft: &Path, size: u64) -> Result<(), Error> {
    // At least four of the longest verb; at most what a restart reads in a fraction of a second.
    let journal_bytes = (size / 4).clamp(16 * MIB, 64 * MIB).next_multiple_of(8 * MIB);
    // Asked first, so that a mistaken size neither fills the disk for others nor is fixed in the directory.
    let needed = image_area_bytes(size) + journal_bytes;
    let space = rustix::fs::statvfs(draft.with_file_name("."))
        .map_err(|cause| failed("measure", draft)(cause.into()))?;
    let free = space.f_bavail.saturating_mul(space.f_frsize);
    if free < needed {
        return Err(Error::DiskFull { needed, free });
    }
    Pages::zeroed(size as usize)?;

    let zeros = Pages::zeroed(MIB as usize)?;
    let create = |name, length, written| {
        let file = open_direct(&draft.join(name), true)?;
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, length)?;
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
