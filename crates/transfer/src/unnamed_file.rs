//! A file that has no name until it is whole, so that nothing is left however the process ends.

use std::fs::{File, Permissions};
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, linkat};
use rustix::io::Errno;
use tempfile::NamedTempFile;

pub(crate) fn create_in(directory: &Path) -> io::Result<File> {
    let file = tempfile::tempfile_in(directory)?;
    if file.metadata()?.permissions().mode() & 0o077 != 0 {
        file.set_permissions(Permissions::from_mode(0o600))?;
    }
    Ok(file)
}

/// Durably, and never in place of another file.
pub(crate) fn name(mut file: File, directory: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    match linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, path, AtFlags::SYMLINK_FOLLOW) {
        // Without `O_TMPFILE`, as on NFS, the file was unlinked, and such a one cannot be linked again.
        Err(Errno::NOENT | Errno::PERM | Errno::OPNOTSUPP) => {
            let mut copy = NamedTempFile::with_prefix_in("tenure-backup-partial-", directory)?;
            file.rewind()?;
            io::copy(&mut file, copy.as_file_mut())?;
            copy.as_file().sync_all()?;
            copy.persist_noclobber(path)?;
        }
        linked => linked?,
    }
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;

    #[test]
    fn it_gets_its_name_on_any_file_system_and_replaces_nothing() {
        let directory = tempfile::TempDir::new().unwrap();
        let unlinked = || NamedTempFile::new_in(&directory).unwrap().into_file();
        let files = [create_in(directory.path()).unwrap(), unlinked()];
        for (mut file, path) in files.into_iter().zip(["one", "two"].map(|it| directory.path().join(it))) {
            file.write_all(b"whole").unwrap();
            name(file, directory.path(), &path).unwrap();
            assert!(name(create_in(directory.path()).unwrap(), directory.path(), &path).is_err());
            assert!(name(unlinked(), directory.path(), &path).is_err());
            assert_eq!(fs::read(&path).unwrap(), b"whole");
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        }
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }
}
