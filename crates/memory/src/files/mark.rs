//! The file that holds the [`Mark`]. It goes through the page cache, so a commit waits for no second sync.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};
use std::thread;
use std::time::Duration;

use crate::Mark;

/// A loss of power takes the marks of about this long.
const SYNC_DELAY: Duration = Duration::from_millis(100);

pub struct MarkFile {
    file: File,
    /// To a thread that syncs the file, and ends if that fails.
    changes: SyncSender<()>,
}

impl MarkFile {
    /// Makes the file if there is none.
    pub fn open(path: &Path) -> io::Result<MarkFile> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(size_of::<Mark>() as u64)?;
        let ((changes, changed), synced) = (sync_channel(1), file.try_clone()?);
        thread::Builder::new().name("mark".to_owned()).spawn(move || {
            changed.iter().try_for_each(|()| {
                thread::sleep(SYNC_DELAY);
                synced.sync_data()
            })
        })?;
        let opened = MarkFile { file, changes };
        // This takes its block now, so that a disk that fills later cannot fail a commit.
        opened.replace(&opened.read()?).map(|()| opened)
    }

    pub fn read(&self) -> io::Result<Mark> {
        let mut mark = Mark::default();
        self.file.read_exact_at(&mut mark, 0).map(|()| mark)
    }

    pub fn replace(&self, mark: &Mark) -> io::Result<()> {
        self.file.write_all_at(mark, 0)?;
        match self.changes.try_send(()) {
            Ok(()) | Err(TrySendError::Full(())) => Ok(()),
            Err(TrySendError::Disconnected(())) => {
                Err(io::Error::other("the journal's mark could not be synced"))
            }
        }
    }
}
