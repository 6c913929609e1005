//! Putting a snapshot's large collections together. Their heads and pages come in any order, and wait in a file.

use std::collections::HashMap;
use std::io::{self, Read, Seek, SeekFrom, Write};

use anyhow::{Context, Result};
use bytes::Bytes;
use tenure_collections::{Collection, Error, PageId, Pages, extent_of};
use tenure_commands::STRING;

use crate::parts;
use crate::record::Record;

struct Filed {
    number: u32,
    length: u32,
    offset: u64,
}

pub(crate) struct Assembly<F> {
    file: F,
    length: u64,
    heads: Vec<(u64, Record)>,
    /// By collection.
    pages: HashMap<u64, Vec<Filed>>,
}

impl<F: Read + Write + Seek> Assembly<F> {
    pub fn new(file: F) -> Assembly<F> {
        Assembly { file, length: 0, heads: Vec::new(), pages: HashMap::new() }
    }

    /// Leaves the records that are whole by themselves.
    pub fn take(&mut self, records: &mut Vec<Record>, pages: &[(PageId, Bytes)]) -> io::Result<()> {
        records.retain(|record| {
            let Some(extent) = extent_of(&record.value).filter(|_| record.kind != STRING) else {
                return true;
            };
            // Copies, since they share a buffer with all the rest of their reply.
            let [key, value] = [&record.key, &record.value].map(|bytes| Bytes::copy_from_slice(bytes));
            self.heads.push((extent.collection, Record { key, value, ..*record }));
            false
        });
        for (id, page) in pages {
            let filed = Filed { number: id.number, length: page.len() as u32, offset: self.length };
            self.pages.entry(id.collection).or_default().push(filed);
            self.file.write_all(page)?;
            self.length += page.len() as u64;
        }
        Ok(())
    }

    /// Each is verified, so that a backup never lacks part of a collection unnoticed.
    pub fn finish(mut self) -> impl Iterator<Item = Result<Record>> {
        std::mem::take(&mut self.heads).into_iter().map(move |(collection, head)| {
            let pages = self.read(collection)?;
            let bundle = Collection::verify(&head.value, &pages)
                .and_then(|_| parts::bundle(&Collection::open(&head.value, &pages)?));
            let value = bundle.with_context(|| format!("cannot save \"{}\"", head.key.escape_ascii()))?;
            Ok(Record { value, ..head })
        })
    }

    fn read(&mut self, collection: u64) -> io::Result<Loaded> {
        let read = |filed: Filed| {
            let mut page = vec![0; filed.length as usize];
            self.file.seek(SeekFrom::Start(filed.offset))?;
            self.file.read_exact(&mut page).map(|()| (filed.number, page))
        };
        self.pages.remove(&collection).into_iter().flatten().map(read).collect::<Result<_, _>>().map(Loaded)
    }
}

/// One collection's pages, by number.
struct Loaded(HashMap<u32, Vec<u8>>);

impl Pages for Loaded {
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        self.0.get(&id.number).map(Vec::as_slice).ok_or(Error::Damaged)
    }

    fn max_record_bytes(&self) -> usize {
        usize::MAX
    }
}
