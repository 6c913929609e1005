//! Pages in a temporary file, which is mapped, so that the system keeps in memory only as many as it has room for.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use memmap2::Mmap;
use tenure_collections::PageId;

const FIRST_BYTES: u64 = 1 << 20;

/// A page takes the next power of two, and its room is used again for one of that size.
pub(super) struct PageFile {
    file: File,
    map: Mmap,
    end: u64,
    places: HashMap<PageId, (u64, usize)>,
    free: HashMap<usize, Vec<u64>>,
}

fn map(file: &File, length: u64) -> io::Result<Mmap> {
    file.set_len(length)?;
    // SAFETY: the file has no name, and is only written while nothing borrows from the map.
    unsafe { Mmap::map(file) }
}

impl PageFile {
    pub fn new() -> io::Result<PageFile> {
        let file = tempfile::tempfile()?;
        Ok(PageFile {
            map: map(&file, FIRST_BYTES)?,
            file,
            end: 0,
            places: HashMap::new(),
            free: HashMap::new(),
        })
    }

    pub fn get(&self, id: PageId) -> Option<&[u8]> {
        self.places.get(&id).map(|&(start, length)| &self.map[start as usize..][..length])
    }

    /// `None` deletes.
    pub fn set(&mut self, id: PageId, page: Option<&[u8]>) -> io::Result<()> {
        if let Some((start, length)) = self.places.remove(&id) {
            self.free.entry(length.next_power_of_two()).or_default().push(start);
        }
        let Some(page) = page else { return Ok(()) };
        let room = page.len().next_power_of_two();
        let start = self.free.get_mut(&room).and_then(Vec::pop).unwrap_or_else(|| {
            self.end += room as u64;
            self.end - room as u64
        });
        if self.end > self.map.len() as u64 {
            self.map = map(&self.file, 2 * self.end)?;
        }
        // Not through the map, where a full disk would be a signal and no error.
        self.file.write_all_at(page, start)?;
        self.places.insert(id, (start, page.len()));
        Ok(())
    }
}
