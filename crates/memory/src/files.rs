//! The real disk: preallocated files, and the threads that wait for them.
//!
//! Both areas are opened for direct I/O. So the page cache holds no second copy, the kernel never throttles the
//! node for dirty pages, and a commit changes no file-system metadata.

mod bursts;
mod mark;
mod scatter;
mod threads;

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use libc::{O_CREAT, O_DIRECT, O_DSYNC, O_EXCL, c_int};
use rustix::fs::{FallocateFlags, IFlags};
use rustix::io::Errno;

use self::bursts::{Piece, bursts, joined};
use self::mark::MarkFile;
use self::scatter::Scatterer;
use self::threads::Threads;
use crate::{Area, Disk, Error, Excerpt, Extent, Mark, Pages, image_area_bytes, pieces};

const MIB: u64 = 1 << 20;
const ALLOCATION_STEP: u64 = 16 * MIB;
const READING_THREADS: usize = 7;
/// A killed predecessor holds the lock until the kernel has freed its memory.
const LOCK_ATTEMPTS: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub struct Files {
    journal: AreaFile,
    image: AreaFile,
    mark: Arc<MarkFile>,
    commits: Threads,
    /// One, so that a sync which fails is heard of before any later one succeeds.
    image_writes: Threads,
    reads: Threads,
    /// Last, so that it is released only when the threads have ended.
    _lock: File,
}

struct AreaFile {
    file: Arc<File>,
    length: Cell<u64>,
    identity: u32,
}

impl AreaFile {
    fn open(path: &Path, flags: c_int) -> Result<AreaFile, Error> {
        let file = open_direct(path, flags).map_err(failed("open", path))?;
        let metadata = file.metadata().map_err(failed("measure", path))?;
        // The node can serve without it, for as long as the disk has room.
        if let Err(error) = own_every_block(&file) {
            tracing::warn!(
                "a full disk may stop this node, because space for {path:?} cannot be taken: {error}"
            );
        }
        Ok(AreaFile {
            file: Arc::new(file),
            length: Cell::new(metadata.len()),
            identity: identity_of(&metadata),
        })
    }
}

/// No copy keeps a file's time of birth, and few get its inode. A device's number may change at any boot.
fn identity_of(file: &fs::Metadata) -> u32 {
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    (file.ino() as u32).reverse_bits() ^ born.as_secs() as u32 ^ born.subsec_nanos()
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
        let start = |name, count| Threads::start(name, count).map_err(failed("start threads for", directory));
        // S1, S241: a commit has no other sync. Not rustix's flag of that name, which is `O_SYNC`.
        let journal = AreaFile::open(&disk.join("journal"), O_DSYNC)?;
        let image = AreaFile::open(&disk.join("image"), 0)?;
        let mark = disk.join("mark");
        let mark = MarkFile::open(&mark).map_err(failed("open", &mark))?;
        File::open(&disk).and_then(|names| names.sync_all()).map_err(failed("sync", &disk))?;
        Ok(Files {
            journal,
            image,
            mark: Arc::new(mark),
            commits: start("commits", 1)?,
            image_writes: start("image", 1)?,
            reads: start("reads", READING_THREADS)?,
            _lock: lock,
        })
    }

    fn area(&self, area: Area) -> &AreaFile {
        match area {
            Area::Journal => &self.journal,
            Area::Image => &self.image,
        }
    }

    fn writer(&self, area: Area) -> &Threads {
        match area {
            Area::Journal => &self.commits,
            Area::Image => &self.image_writes,
        }
    }

    /// For a job: the file, and each extent's offset in it with its place in the transfer's buffer.
    fn prepare(&self, area: Area, extents: &[Extent]) -> (Arc<File>, Vec<(u64, Range<usize>)>) {
        let AreaFile { file, length, .. } = self.area(area);
        assert!(extents.iter().all(|extent| extent.end <= length.get()), "a transfer stays within its area");
        (file.clone(), pieces(extents).collect())
    }
}

impl Disk for Files {
    const LONGEST_TAIL: u64 = 64 * MIB;

    fn length(&self, area: Area) -> u64 {
        self.area(area).length.get()
    }

    fn identity(&self) -> u32 {
        self.journal.identity
    }

    async fn read(&self, area: Area, extents: &[Extent], mut buffer: Pages) -> io::Result<Pages> {
        let (file, pieces) = self.prepare(area, extents);
        let job =
            move |scatterer: &mut Scatterer| scatterer.read(&file, &pieces, &mut buffer).map(|()| buffer);
        self.reads.run(job).await
    }

    async fn write_unsynced(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        let ((file, pieces), buffer) = (self.prepare(area, extents), buffer.clone());
        self.writer(area)
            .run(move |scatterer| write_in_bursts(scatterer, &file, &slices(pieces, &buffer)))
            .await
    }

    async fn sync(&self, area: Area) -> io::Result<()> {
        let file = self.area(area).file.clone();
        self.writer(area).run(move |_| file.sync_data()).await
    }

    async fn write(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        let ((file, pieces), buffer) = (self.prepare(area, extents), buffer.clone());
        let job = move |scatterer: &mut Scatterer| {
            write_in_bursts(scatterer, &file, &slices(pieces, &buffer))?;
            file.sync_data()
        };
        self.writer(area).run(job).await
    }

    /// One job, so that a commit changes threads only twice.
    async fn commit(&self, extents: &[Extent], buffer: &Arc<Pages>, mark: Mark) -> io::Result<()> {
        let ((file, pieces), buffer) = (self.prepare(Area::Journal, extents), buffer.clone());
        let mark_file = self.mark.clone();
        let job = move |scatterer: &mut Scatterer| {
            scatterer.submit(&file, &slices(pieces, &buffer))?;
            mark_file.replace(&mark)
        };
        self.commits.run(job).await
    }

    fn mark(&self) -> io::Result<Mark> {
        self.mark.read()
    }

    async fn write_excerpts(&self, area: Area, excerpts: Vec<(u64, Excerpt)>) -> io::Result<()> {
        let file = self.area(area).file.clone();
        let job = move |scatterer: &mut Scatterer| {
            let pieces = joined(excerpts.iter().map(|(offset, bytes)| (*offset, &**bytes)));
            write_in_bursts(scatterer, &file, &pieces)?;
            file.sync_data()
        };
        self.writer(area).run(job).await
    }

    async fn lengthen_image(&self, bytes: u64) -> io::Result<()> {
        let (file, old) = (self.image.file.clone(), self.image.length.get());
        let job = move |_: &mut Scatterer| {
            // The length changes last, and at once, so that a failure does not leave it somewhere between.
            allocate_range(&file, FallocateFlags::KEEP_SIZE, old..bytes)?;
            file.set_len(bytes)?;
            file.sync_all()
        };
        self.image_writes.run(job).await.map(|()| self.image.length.set(bytes))
    }
}

fn slices(pieces: Vec<(u64, Range<usize>)>, buffer: &[u8]) -> Vec<Piece<'_>> {
    joined(pieces.into_iter().map(|(offset, place)| (offset, &buffer[place])))
}

fn write_in_bursts(scatterer: &mut Scatterer, file: &File, pieces: &[Piece<'_>]) -> io::Result<()> {
    bursts(pieces).try_for_each(|burst| scatterer.write(file, burst))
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

fn open_direct(path: &Path, flags: c_int) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(O_DIRECT | flags).open(path)
}

/// In steps, because XFS wants the whole range to be free, even where it is allocated already.
fn allocate_range(file: &File, flags: FallocateFlags, range: Range<u64>) -> rustix::io::Result<()> {
    let step = |start: u64| rustix::fs::fallocate(file, flags, start, ALLOCATION_STEP.min(range.end - start));
    range.clone().step_by(ALLOCATION_STEP as usize).try_for_each(step)
}

/// A copy of the directory may have holes, or share blocks with the original. A write there would need new space.
fn own_every_block(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.blocks() * 512 < metadata.len() {
        allocate_range(file, FallocateFlags::empty(), 0..metadata.len())?;
    }
    match allocate_range(file, FallocateFlags::UNSHARE_RANGE, 0..metadata.len()) {
        Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn free_bytes(directory: &Path) -> io::Result<u64> {
    let space = rustix::fs::statvfs(directory)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

/// Takes all the space that the node cannot do without, so that a disk that fills later cannot fail a write.
fn allocate(draft: &Path, size: u64) -> Result<(), Error> {
    let journal_bytes = tenure_verbs::journal_bytes(size);
    // Asked first, so that a mistaken size neither fills the disk for others nor is fixed in the directory.
    let needed = image_area_bytes(size) + journal_bytes;
    let free = free_bytes(&draft.with_file_name(".")).map_err(failed("measure", draft))?;
    if free < needed {
        return Err(Error::DiskFull { needed, free });
    }
    Pages::zeroed(size as usize)?;

    let zeros = Pages::zeroed(MIB as usize)?;
    let create = |name, length, written| {
        let file = open_direct(&draft.join(name), O_CREAT | O_EXCL)?;
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, length)?;
        (0..written).step_by(zeros.len()).try_for_each(|offset| file.write_all_at(&zeros, offset))?;
        file.sync_all()
    };
    let build = || {
        fs::DirBuilder::new().mode(0o700).create(draft)?;
        // On btrfs every write would take new space otherwise. Other file systems refuse the flag, and do not need it.
        _ = rustix::fs::ioctl_setflags(File::open(draft)?, IFlags::NOCOW);
        create("image", image_area_bytes(size), 0)?;
        // The first write to an allocated block changes metadata, which would slow the first lap's commits.
        create("journal", journal_bytes, journal_bytes)?;
        File::open(draft)?.sync_all()
    };
    build().map_err(failed("allocate the node's files in", draft))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With `O_SYNC` each change of the file's time would also wait for the file system's own journal.
    #[test]
    fn a_write_of_the_journal_syncs_its_data_and_no_more() {
        let directory = tempfile::tempdir().unwrap();
        let files = Files::open(directory.path(), MIB).unwrap();
        let flags = rustix::fs::fcntl_getfl(&files.journal.file).unwrap();
        assert_eq!(flags.bits() as c_int & libc::O_SYNC, O_DSYNC);
    }

    /// S190: a lone piece goes by a plain call, which the kernel counts. Several at once would be one asynchronous call.
    #[test]
    fn the_image_is_given_one_segment_at_a_time() {
        const SEGMENT_BYTES: u64 = 128 << 10;
        let directory = tempfile::tempdir().unwrap();
        let files = Files::open(directory.path(), MIB).unwrap();
        let test = async move {
            let extents = [0, 2, 4].map(|at| at * SEGMENT_BYTES..(at + 1) * SEGMENT_BYTES);
            let buffer = Arc::new(Pages::zeroed(MIB as usize).unwrap());
            // SAFETY: nothing changes the buffer.
            let excerpts = pieces(&extents).map(|(offset, place)| (offset, unsafe { buffer.excerpt(place) }));
            files.write_excerpts(Area::Image, excerpts.collect()).await.unwrap();
            files.write_unsynced(Area::Image, &extents, &buffer).await.unwrap();
            files.image_writes.run(|_| fs::read_to_string("/proc/thread-self/io").unwrap()).await
        };
        let counts = tenure_host::os::block_on(test).unwrap();
        let calls = counts.lines().find_map(|line| line.strip_prefix("syscw: ")?.parse::<u32>().ok());
        // Its two answers may each have needed a call to wake this thread.
        assert!(matches!(calls, Some(6..=8)), "{counts}");
    }
}
