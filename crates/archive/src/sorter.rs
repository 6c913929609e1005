//! Sorts more records than fit in memory, through a temporary file.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

/// Small in tests, so that they merge.
const RUN_BYTES: usize = if cfg!(test) { 1 << 10 } else { 32 << 20 };
/// For each run, while they are merged.
const READ_BYTES: usize = 32 << 10;

/// Records are ordered by their bytes.
#[derive(Default)]
pub(crate) struct Sorter {
    bytes: Vec<u8>,
    records: Vec<Range<u32>>,
    file: Option<Arc<File>>,
    runs: Vec<Range<u64>>,
}

impl Sorter {
    /// Adds the record that these make together.
    pub fn push(&mut self, pieces: &[&[u8]]) -> io::Result<()> {
        let start = self.bytes.len() as u32;
        pieces.iter().for_each(|piece| self.bytes.extend_from_slice(piece));
        self.records.push(start..self.bytes.len() as u32);
        if self.bytes.len() >= RUN_BYTES { self.end_run() } else { Ok(()) }
    }

    fn end_run(&mut self) -> io::Result<()> {
        let record = |range: &Range<u32>| &self.bytes[range.start as usize..range.end as usize];
        self.records.sort_unstable_by_key(record);
        let file = self.file.take().map_or_else(|| tempfile::tempfile().map(Arc::new), Ok)?;
        let mut writer = BufWriter::with_capacity(8 * READ_BYTES, &**self.file.insert(file));
        for record in self.records.iter().map(record) {
            writer.write_all(&(record.len() as u32).to_le_bytes())?;
            writer.write_all(record)?;
        }
        writer.flush()?;
        let start = self.runs.last().map_or(0, |run| run.end);
        self.runs.push(start..start + (self.bytes.len() + 4 * self.records.len()) as u64);
        self.bytes.clear();
        self.records.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Sorted> {
        self.end_run()?;
        let file = self.file.expect("a run has ended");
        let open = |range| BufReader::with_capacity(READ_BYTES, Section { file: file.clone(), range });
        let mut sorted = Sorted { runs: self.runs.into_iter().map(open).collect(), heads: BinaryHeap::new() };
        (0..sorted.runs.len()).try_for_each(|run| sorted.advance(run))?;
        Ok(sorted)
    }
}

pub(crate) struct Sorted {
    runs: Vec<BufReader<Section>>,
    heads: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
}

impl Sorted {
    fn advance(&mut self, number: usize) -> io::Result<()> {
        let (run, mut length) = (&mut self.runs[number], [0; 4]);
        if !run.fill_buf()?.is_empty() {
            run.read_exact(&mut length)?;
            let mut record = vec![0; u32::from_le_bytes(length) as usize];
            run.read_exact(&mut record)?;
            self.heads.push(Reverse((record, number)));
        }
        Ok(())
    }

    /// The next record, if it starts so.
    pub fn next_with(&mut self, prefix: &[u8]) -> io::Result<Option<Vec<u8>>> {
        if !self.heads.peek().is_some_and(|Reverse((record, _))| record.starts_with(prefix)) {
            return Ok(None);
        }
        let Reverse((record, run)) = self.heads.pop().expect("it has one");
        self.advance(run).map(|()| Some(record))
    }
}

/// Reads a part of a file that others read too.
pub struct Section {
    pub file: Arc<File>,
    pub range: Range<u64>,
}

impl Read for Section {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let most = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        let read = self.file.read_at(&mut buffer[..most], self.range.start)?;
        self.range.start += read as u64;
        Ok(read)
    }
}
