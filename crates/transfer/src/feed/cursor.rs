//! How far `tenure changes` has come, as a word of text, and the file that keeps it.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use crc_fast::CrcAlgorithm;
use tempfile::NamedTempFile;

const PREFIX: &str = "tenure1";
/// Far more than a cursor with any white space.
const LONGEST_FILE: u64 = 4096;

/// What a cursor is good for.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Feed {
    pub archive: u64,
    /// A checksum of `--match` and `--db`.
    pub selection: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub feed: Feed,
    /// The last one whose lines have all been taken.
    pub commit: u64,
    /// Except the copy of all keys at its end.
    pub is_copy_due: bool,
}

pub(super) fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

impl Cursor {
    /// All have the same length.
    pub fn text(&self) -> String {
        let Cursor { feed: Feed { archive, selection }, commit, is_copy_due } = *self;
        let text = format!("{PREFIX}-{archive:016x}-{selection:08x}-{commit:012x}-{}", u8::from(is_copy_due));
        format!("{text}-{:08x}", checksum(text.as_bytes()))
    }

    pub fn parse(text: &str, feed: Feed) -> Result<Cursor> {
        let text =
            text.trim_matches(|letter: char| letter.is_whitespace() || ['"', '\u{feff}'].contains(&letter));
        let fields = text.strip_prefix(PREFIX).context("it is not a cursor of `tenure changes`")?;
        let numbers =
            Vec::from_iter(fields.split('-').skip(1).map_while(|it| u64::from_str_radix(it, 16).ok()));
        let [archive, selection, commit, is_copy_due, _] = numbers[..] else { bail!("it is damaged") };
        let cursor = Cursor {
            feed: Feed { archive, selection: selection as u32 },
            commit,
            is_copy_due: is_copy_due == 1,
        };
        ensure!(cursor.text() == text, "it is damaged");
        ensure!(cursor.feed.archive == feed.archive, "it is of another archive");
        ensure!(cursor.feed == feed, "it was made with another --match or --db");
        Ok(cursor)
    }
}

/// It is locked, and only ever written in place, within one sector. So it is never empty or torn.
pub(super) struct CursorFile {
    path: PathBuf,
    file: Option<File>,
}

impl CursorFile {
    /// With its cursor, if it exists.
    pub fn open(path: &Path, feed: Feed) -> Result<(CursorFile, Option<Cursor>)> {
        let read = || {
            let file = match File::options().read(true).write(true).open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                file => file?,
            };
            ensure!(file.metadata()?.is_file(), "it is not a plain file");
            lock(&file)?;
            let mut bytes = Vec::new();
            (&file).take(LONGEST_FILE).read_to_end(&mut bytes)?;
            ensure!(!bytes.is_empty(), "it is empty; delete it to begin afresh");
            ensure!(!bytes.contains(&0), "it is not text in UTF-8");
            anyhow::Ok(Some((file, Cursor::parse(&String::from_utf8_lossy(&bytes), feed)?)))
        };
        let (file, cursor) =
            read().with_context(|| format!("cannot use the cursor in {}", path.display()))?.unzip();
        Ok((CursorFile { path: path.into(), file }, cursor))
    }

    pub fn exists(&self) -> bool {
        self.file.is_some()
    }

    pub fn save(&mut self, cursor: Cursor) -> Result<()> {
        let line = cursor.text() + "\n";
        let mut save = || {
            let Some(file) = &self.file else {
                let folder = self.path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
                let mut new = NamedTempFile::new_in(folder)?;
                lock(new.as_file())?;
                new.write_all(line.as_bytes()).and_then(|()| new.as_file().sync_all())?;
                self.file = Some(new.persist_noclobber(&self.path)?);
                return anyhow::Ok(File::open(folder)?.sync_all()?);
            };
            // An editor may have made it longer.
            let padded = format!("{line:length$}", length = file.metadata()?.len() as usize);
            Ok(file.write_all_at(padded.as_bytes(), 0).and_then(|()| file.sync_data())?)
        };
        save().with_context(|| format!("cannot save the cursor in {}", self.path.display()))
    }
}

fn lock(file: &File) -> Result<()> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another `tenure changes` is using it"),
        outcome => Ok(outcome?),
    }
}
