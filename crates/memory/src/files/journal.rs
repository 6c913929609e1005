//! The journal's files: `journal`, then `journal.1` and so on, which it gains as it grows.
//!
//! A new part is allocated but not written, so the first lap's commits there also sync metadata. To write its zeros
//! first would cost more: it is added just when the disk has no time to spare.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::threads::Threads;
use super::{MIB, Part, create, free_bytes, open_direct};

const DRAFT: &str = "journal.new";
const SHORTEST_GRANT: u64 = 64 * MIB;

pub struct Journal {
    directory: PathBuf,
    /// Growth takes at most a quarter of what the disk has free beyond this.
    spared_bytes: u64,
    pub parts: RefCell<Arc<[Part]>>,
}

fn part_path(directory: &Path, number: usize) -> PathBuf {
    directory.join(if number == 0 { "journal".to_owned() } else { format!("journal.{number}") })
}

fn discard_draft(directory: &Path) -> io::Result<()> {
    match fs::remove_file(directory.join(DRAFT)) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

impl Journal {
    pub fn open(directory: &Path) -> io::Result<Journal> {
        discard_draft(directory)?;
        // A killed predecessor may have renamed a part, and not synced that.
        File::open(directory)?.sync_all()?;
        let mut parts = Vec::<Part>::new();
        while parts.is_empty() || part_path(directory, parts.len()).try_exists()? {
            let path = part_path(directory, parts.len());
            parts
                .push(Part::new(open_direct(&path, false)?, parts.last().map_or(0, |last| last.extent.end))?);
        }
        Ok(Journal {
            directory: directory.to_owned(),
            spared_bytes: 4 << 30,
            parts: RefCell::new(parts.into()),
        })
    }

    /// Adds a part of `wanted` bytes, or less if the disk is short of room.
    pub async fn grow(&self, wanted: u64, threads: &Threads) -> io::Result<()> {
        let (parts, directory, spared) =
            (self.parts.borrow().clone(), self.directory.clone(), self.spared_bytes);
        let build = move |_: &mut _| {
            let granted = wanted.min(free_bytes(&directory)?.saturating_sub(spared) / 4 / MIB * MIB);
            if granted < wanted.min(SHORTEST_GRANT) {
                return Err(io::Error::new(
                    ErrorKind::StorageFull,
                    "the disk has little more than 4 GiB free",
                ));
            }
            let file = add_file(&directory, parts.len(), granted)
                .or_else(|cause| discard_draft(&directory).and(Err(cause)))?;
            let part = Part::new(file, parts[parts.len() - 1].extent.end)?;
            Ok(parts.iter().cloned().chain([part]).collect())
        };
        self.parts.replace(threads.run(build).await?);
        Ok(())
    }
}

/// Built aside and renamed, so that it has its whole length or is not there.
fn add_file(directory: &Path, number: usize, length: u64) -> io::Result<File> {
    let file = create(&directory.join(DRAFT), length)?;
    file.sync_all()?;
    fs::rename(directory.join(DRAFT), part_path(directory, number))?;
    File::open(directory)?.sync_all().map(|()| file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::Files;
    use crate::{Area, BLOCK_BYTES, Disk, Pages};

    #[test]
    fn the_parts_are_one_area_that_outlasts_a_restart_and_a_refusal_leaves_it_usable() {
        let test = async {
            let directory = tempfile::tempdir().unwrap();
            let mut files = Files::open(directory.path(), MIB).unwrap();
            let (first, block) = (files.length(Area::Journal), BLOCK_BYTES as u64);
            files.journal.spared_bytes = u64::MAX;
            let refusal = files.lengthen(Area::Journal, first + MIB).await.unwrap_err();
            assert_eq!((refusal.kind(), files.length(Area::Journal)), (ErrorKind::StorageFull, first));
            files.journal.spared_bytes = 0;
            for length in [first + block, first + MIB] {
                files.lengthen(Area::Journal, length).await.unwrap();
            }
            let extents = [first - block..first + 3 * block, 0..block];
            let mut written = Pages::zeroed(5 * BLOCK_BYTES).unwrap();
            written.chunks_mut(BLOCK_BYTES).zip(1..).for_each(|(block, fill)| block.fill(fill));
            let written = Arc::new(written);
            files.write(Area::Journal, &extents, &written).await.unwrap();
            drop(files);

            let draft = directory.path().join("disk").join(DRAFT);
            fs::write(&draft, b"left by a crash").unwrap();
            let files = Files::open(directory.path(), MIB).unwrap();
            assert!(files.length(Area::Journal) == first + MIB && !draft.exists());
            let read = files.read(Area::Journal, &extents, Pages::zeroed(written.len()).unwrap()).await;
            assert!(read.unwrap()[..] == written[..]);
        };
        tenure_host::os::block_on(test).unwrap();
    }
}
