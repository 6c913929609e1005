//! The journal's files: `journal`, then `journal.1` and so on, which it gains as it grows.
//!
//! A new part is a file of its own, so that while its zeros are written no commit waits for a lock or for metadata.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::threads::Threads;
use super::{MIB, Part, create, free_bytes, open_direct};
use crate::Pages;

const DRAFT: &str = "journal.new";
const SHORTEST_GRANT: u64 = 64 * MIB;
/// Short enough to delay no commit much.
const ZEROS_BYTES: u64 = 512 << 10;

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
        let (parts, directory) = (self.parts.borrow().clone(), self.directory.clone());
        match self.build_part(wanted, parts.len(), threads).await {
            Ok(file) => {
                let part = Part::new(file, parts[parts.len() - 1].extent.end)?;
                self.parts.replace(parts.iter().cloned().chain([part]).collect());
                Ok(())
            }
            Err(cause) => threads.run(move |_| discard_draft(&directory)).await.and(Err(cause)),
        }
    }

    async fn build_part(&self, wanted: u64, number: usize, threads: &Threads) -> io::Result<Arc<File>> {
        let (directory, spared) = (self.directory.clone(), self.spared_bytes);
        let begin = move |_: &mut _| {
            let granted = wanted.min(free_bytes(&directory)?.saturating_sub(spared) / 4 / MIB * MIB);
            if granted < wanted.min(SHORTEST_GRANT) {
                return Err(io::Error::new(
                    ErrorKind::StorageFull,
                    "the disk has little more than 4 GiB free",
                ));
            }
            Ok((Arc::new(create(&directory.join(DRAFT), granted)?), granted))
        };
        let (file, length) = threads.run(begin).await?;

        // A job for each piece, so that the node can stop between them.
        let zeros = Arc::new(Pages::zeroed(ZEROS_BYTES as usize).map_err(io::Error::other)?);
        for offset in (0..length).step_by(zeros.len()) {
            let (file, zeros, count) =
                (file.clone(), zeros.clone(), ZEROS_BYTES.min(length - offset) as usize);
            threads.run(move |_| file.write_all_at(&zeros[..count], offset)).await?;
        }

        let directory = self.directory.clone();
        let finish = move |_: &mut _| {
            file.sync_all()?;
            fs::rename(directory.join(DRAFT), part_path(&directory, number))?;
            File::open(directory)?.sync_all().map(|()| file)
        };
        threads.run(finish).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::Files;
    use crate::{Area, BLOCK_BYTES, Disk};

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
