//! Bytes that may be too many for memory.

use std::path::Path;
use std::{env, io};

use bytes::Bytes;
use memmap2::Mmap;
use tempfile::{SpooledData, SpooledTempFile, spooled_tempfile_in};

/// The rest goes to a file.
pub(crate) const MEMORY_BYTES: usize = 4 << 20;

pub(crate) fn create_in(directory: &Path) -> SpooledTempFile {
    spooled_tempfile_in(MEMORY_BYTES, directory)
}

/// In the temporary directory.
pub(crate) fn create() -> SpooledTempFile {
    create_in(&env::temp_dir())
}

/// The context of an error in using one of those.
pub(crate) fn no_room() -> String {
    format!("cannot keep a large value in {}; set TMPDIR", env::temp_dir().display())
}

/// A file is mapped, so the system keeps in memory only as much as it has room for.
pub(crate) fn contents(spill: SpooledTempFile) -> io::Result<Bytes> {
    Ok(match spill.into_inner() {
        SpooledData::InMemory(bytes) => bytes.into_inner().into(),
        // SAFETY: the file has no name, and its only handle is dropped here, so nothing can change it.
        SpooledData::OnDisk(file) => Bytes::from_owner(unsafe { Mmap::map(&file) }?),
    })
}
