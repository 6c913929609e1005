//! All that a rewind will write, in a temporary file: for each partition, a backup of its keys.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Seek, Stdout, Write, stdout};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tenure_archive::{Change, Fate, Found, Search, Section, Subject};
use tenure_collections::PageId;

use super::watch::Watch;
use crate::assembly::Assembly;
use crate::backup_file::{Reader, Writer};
use crate::record::{Record, quoted};
use crate::{parts, spill};

/// The kind of a record whose key is to be deleted.
pub(super) const ABSENT: u8 = 0x7f;
const BATCH_KEYS: usize = 128;
const BATCH_BYTES: usize = 128 << 10;

pub(super) struct Plan {
    /// Those that have keys to write, in an order that spreads them over the nodes.
    pub partitions: Vec<u16>,
    pub with_deletes: BTreeSet<u16>,
    pub restored: u64,
    pub deleted: u64,
    /// Some key must be loaded in parts.
    pub has_large: bool,
    /// They were there then, and their deadlines have passed since.
    pub expired: u64,
    /// H36: those that are left with a later value, and those that are left and named.
    pub later: u64,
    pub named: u64,
    file: Arc<File>,
    sections: BTreeMap<u16, Range<u64>>,
}

impl Plan {
    /// With `lists_keys`, standard output gets a line for each.
    pub fn make(search: Search<'_>, watch: &Watch, now_ms: u64, lists_keys: bool) -> Result<Plan> {
        let file = Arc::new(tempfile::tempfile().with_context(spill::no_room)?);
        let plan = Plan {
            partitions: Vec::new(),
            with_deletes: BTreeSet::new(),
            restored: 0,
            deleted: 0,
            has_large: false,
            expired: 0,
            later: 0,
            named: 0,
            file,
            sections: BTreeMap::new(),
        };
        let (directory, list) = (env::temp_dir(), Some(BufWriter::new(stdout())));
        let (section, batch, large) = Default::default();
        let mut maker =
            Maker { plan, watch, now_ms, directory: &directory, lists_keys, list, section, batch, large };
        search.finish(|found| maker.take(found))?;
        maker.end_section()?;
        maker.write_list(BufWriter::flush)?;
        maker.plan.partitions = maker.plan.sections.keys().copied().collect();
        maker.plan.partitions.sort_by_key(|partition| partition.reverse_bits());
        Ok(maker.plan)
    }

    pub fn read(&self, partition: u16) -> Result<Reader<BufReader<Section>>> {
        Reader::new(BufReader::new(Section {
            file: self.file.clone(),
            range: self.sections[&partition].clone(),
        }))
    }
}

struct Maker<'a> {
    plan: Plan,
    watch: &'a Watch,
    now_ms: u64,
    directory: &'a Path,
    lists_keys: bool,
    list: Option<BufWriter<Stdout>>,
    /// The partition that is being written, and where it began.
    section: Option<(u16, u64, Writer<Arc<File>>)>,
    batch: Vec<Record>,
    /// The last key, until its pages have come.
    large: Option<Assembly<'a>>,
}

impl Maker<'_> {
    fn take(
        &mut self,
        Found { partition, change: Change { subject, value }, is_absent, changed_before, fate }: Found<'_>,
    ) -> Result<()> {
        let key = match (subject, value, &mut self.large) {
            (Subject::Key(key), ..) => Bytes::copy_from_slice(key),
            (Subject::Page { collection, number }, Some(value), Some(large)) => {
                let page = (PageId { collection, number }, Bytes::copy_from_slice(value.bytes));
                return large.take(&mut Vec::new(), &[page]).with_context(spill::no_room);
            }
            // Its head has expired, or is left.
            _ => return Ok(()),
        };
        self.end_large()?;
        if !matches!(fate, Fate::Rewound | Fate::Revived) {
            return self.leave(&key, fate);
        }
        let alive = value.filter(|value| value.deadline_ms == 0 || value.deadline_ms > self.now_ms);
        self.plan.expired += u64::from(value.is_some() && alive.is_none());
        if alive.is_none() && is_absent {
            return Ok(());
        }
        if self.section.as_ref().is_none_or(|(open, ..)| *open != partition) {
            self.end_section()?;
            let start = self.plan.file.stream_position()?;
            self.section =
                Some((partition, start, Writer::new(self.plan.file.clone()).with_context(spill::no_room)?));
        }
        self.watch.vet(partition, &key, changed_before);
        if self.lists_keys {
            self.write_list(|list| {
                writeln!(list, "{}\t{}", quoted(&key), alive.map_or("delete", |_| "restore"))
            })?;
        }
        let Some(value) = alive else {
            self.plan.deleted += 1;
            self.plan.with_deletes.insert(partition);
            return self.add(Record { key, kind: ABSENT, deadline_ms: 0, value: Bytes::new() });
        };
        self.plan.restored += 1;
        let bytes = Bytes::copy_from_slice(value.bytes);
        let mut whole = vec![Record { key, kind: value.kind, deadline_ms: value.deadline_ms, value: bytes }];
        let mut large = Assembly::new(self.directory);
        large.take(&mut whole, &[])?;
        self.large = whole.is_empty().then_some(large);
        whole.pop().map_or(Ok(()), |record| self.add(record))
    }

    fn leave(&mut self, key: &[u8], fate: Fate) -> Result<()> {
        self.plan.later += u64::from(fate == Fate::Later);
        let reason = match fate {
            Fate::Overtaken => "it was written after the archive's last second",
            Fate::Unknown => "its value may be a later one than the archive has, or an older one",
            _ => return Ok(()),
        };
        self.plan.named += 1;
        self.write_list(|list| writeln!(list, "{}\t{reason}", quoted(key)))
    }

    /// A reader that has seen enough, such as `head`, is no failure.
    fn write_list(
        &mut self,
        write: impl FnOnce(&mut BufWriter<Stdout>) -> std::io::Result<()>,
    ) -> Result<()> {
        match self.list.as_mut().map(write) {
            Some(Err(error)) if error.kind() == ErrorKind::BrokenPipe => self.list = None,
            outcome => outcome.unwrap_or(Ok(())).context("cannot list the keys")?,
        }
        Ok(())
    }

    fn add(&mut self, record: Record) -> Result<()> {
        self.plan.has_large |= record.kind != ABSENT && parts::is_large(&record);
        self.batch.push(record);
        let is_full = self.batch.len() == BATCH_KEYS
            || self.batch.iter().map(Record::size).sum::<usize>() >= BATCH_BYTES;
        if is_full { self.end_batch() } else { Ok(()) }
    }

    fn end_large(&mut self) -> Result<()> {
        let Some(large) = self.large.take() else { return Ok(()) };
        large.finish().with_context(spill::no_room)?.try_for_each(|record| self.add(record?))
    }

    fn end_batch(&mut self) -> Result<()> {
        let Some((_, _, writer)) = &mut self.section else { return Ok(()) };
        writer.write(&std::mem::take(&mut self.batch)).with_context(spill::no_room)
    }

    fn end_section(&mut self) -> Result<()> {
        self.end_large()?;
        self.end_batch()?;
        if let Some((partition, start, writer)) = self.section.take() {
            let end =
                writer.finish().and_then(|mut file| file.stream_position()).with_context(spill::no_room)?;
            self.plan.sections.insert(partition, start..end);
        }
        Ok(())
    }
}
