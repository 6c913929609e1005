//! A page of changes in a node's buffer.
//!
//! T12: it begins with a *directory* of the buffer as it was when the run was written. That has a *print*, one byte of hash, for
//! each entry of the first map, which is where types look their members up. So a lookup reads the newest run, and of the
//! others only those that have its print.

use crate::block::{Block, Builder, Entry, bytes_of};
use crate::{Error, Map, Result, varint};

pub const PRINTED_MAP: Map = 0;

#[inline]
fn print_of(key: &[u8]) -> u8 {
    xxhash_rust::xxh3::xxh3_64(key) as u8
}

pub fn prints_of<'e>(entries: &'e [Entry<'_>]) -> impl ExactSizeIterator<Item = u8> + 'e {
    let printed = entries.partition_point(|entry| entry.key.map == PRINTED_MAP);
    entries[..printed].iter().map(|entry| print_of(entry.key.bytes))
}

#[derive(Clone, Copy)]
pub struct Run<'a> {
    /// A slice of prints for each run, newest first.
    pub directory: &'a [u8],
    block: &'a [u8],
}

impl<'a> Run<'a> {
    #[inline]
    pub fn open(mut page: &'a [u8]) -> Result<Run<'a>> {
        Ok(Run { directory: varint::take_slice(&mut page)?, block: page })
    }

    /// `older`: the directory of the runs that stay.
    pub fn encode(entries: &[Entry<'_>], older: &[u8]) -> Vec<u8> {
        let prints = prints_of(entries);
        let length = varint::length(prints.len() as u32) + prints.len() + older.len();
        let mut page = Vec::with_capacity(length + bytes_of(entries) + 8);
        varint::put(&mut page, length as u32);
        varint::put(&mut page, prints.len() as u32);
        page.extend(prints);
        page.extend_from_slice(older);
        let mut builder = Builder::after(page);
        entries.iter().for_each(|&entry| builder.push(entry));
        builder.finish()
    }

    #[inline]
    pub fn block(self) -> Result<Block<'a>> {
        Block::open(self.block)
    }

    /// Without this run.
    pub fn older_directory(mut self) -> Result<&'a [u8]> {
        varint::take_slice(&mut self.directory).map(|_| self.directory)
    }

    /// The first answer of `look`, which is shown each entry that may be for the key, newest first: its run's age, and its index.
    #[inline]
    pub fn find<T>(
        self,
        key: &[u8],
        mut look: impl FnMut(usize, usize) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (mut rest, mut prints, mut runs) = (self.directory, 0..0, 0_usize);
        for position in memchr::memchr_iter(print_of(key), self.directory) {
            while position >= prints.end {
                let length = varint::take_slice(&mut rest)?.len();
                let end = self.directory.len() - rest.len();
                (prints, runs) = (end - length..end, runs + 1);
            }
            // Otherwise it is part of a length.
            if let Some(index) = position.checked_sub(prints.start)
                && let Some(found) = look(runs - 1, index)?
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    #[inline]
    pub fn entry(self, index: usize) -> Result<Entry<'a>> {
        let block = self.block()?;
        if index < block.len() { block.entry(index) } else { Err(Error::Damaged) }
    }
}
