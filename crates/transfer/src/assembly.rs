//! Putting a snapshot's large collections together. Their heads and pages come in any order, and wait in a file.

use std::collections::HashMap;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use tempfile::SpooledTempFile;
use tenure_collections::{Collection, Error, PageId, Pages, extent_of};
use tenure_commands::STRING;

use crate::record::Record;
use crate::{parts, spill};

pub(crate) struct Assembly<'a> {
    directory: &'a Path,
    file: SpooledTempFile,
    length: usize,
    heads: Vec<Record>,
    places: HashMap<PageId, Range<usize>>,
}

impl<'a> Assembly<'a> {
    pub fn new(directory: &'a Path) -> Assembly<'a> {
        Assembly {
            directory,
            file: spill::create_in(directory),
            length: 0,
            heads: Vec::new(),
            places: HashMap::new(),
        }
    }

    /// Leaves the records that are whole by themselves.
    pub fn take(&mut self, records: &mut Vec<Record>, pages: &[(PageId, Bytes)]) -> io::Result<()> {
        for head in
            records.extract_if(.., |record| record.kind != STRING && extent_of(&record.value).is_some())
        {
            // Copies, since they share a buffer with all the rest of their reply.
            let [key, value] = [&head.key, &head.value].map(|bytes| Bytes::copy_from_slice(bytes));
            self.heads.push(Record { key, value, ..head });
        }
        for (id, page) in pages {
            self.places.insert(*id, self.length..self.length + page.len());
            self.file.write_all(page)?;
            self.length += page.len();
        }
        Ok(())
    }

    /// Each is verified, so that a backup never lacks part of a collection unnoticed.
    pub fn finish(self) -> io::Result<impl Iterator<Item = Result<Record>>> {
        let pages = Filed { bytes: spill::contents(self.file)?, places: self.places };
        Ok(self.heads.into_iter().map(move |head| {
            let bundle = || {
                Collection::verify(&head.value, &pages)?;
                parts::bundle(&[Collection::open(&head.value, &pages)?], self.directory)
            };
            let value = bundle().with_context(|| format!("cannot save \"{}\"", head.key.escape_ascii()))?;
            Ok(Record { value, ..head })
        }))
    }
}

struct Filed {
    bytes: Bytes,
    places: HashMap<PageId, Range<usize>>,
}

impl Pages for Filed {
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        self.places.get(&id).map(|place| &self.bytes[place.clone()]).ok_or(Error::Damaged)
    }

    fn max_record_bytes(&self) -> usize {
        usize::MAX
    }
}
