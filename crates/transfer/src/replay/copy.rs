//! All keys of some partitions, as they were at a commit's end (H16).

use std::env;

use anyhow::{Context, Result};
use bytes::Bytes;
use tenure_archive::{Archive, Change, Commit, Found, Search, Subject, Wanted};
use tenure_collections::PageId;

use crate::assembly::Assembly;
use crate::record::Record;
use crate::spill;

/// Of the archive, for each share. A share's values wait in temporary files, and each share reads all indexes again.
const SHARE_BYTES: u64 = 4 << 30;
const MOST_SHARES: u64 = 16;

#[derive(Clone, Copy)]
pub(crate) struct Copy<'a> {
    pub archive: &'a Archive,
    pub commit: &'a Commit,
    pub matches: &'a (dyn Fn(&[u8]) -> bool + Sync),
    pub jobs: u16,
}

impl Copy<'_> {
    fn search(&self, partitions: &[u16]) -> Result<Search<'_>> {
        let wanted = Wanted::OfPartitions(partitions);
        Search::at_end_of(self.archive, self.commit, wanted, self.matches, self.jobs, &|_, _, _| ())
    }

    /// Those that are to be read together. The partitions are in order.
    pub fn shares<'p>(&self, partitions: &'p [u16]) -> Result<impl Iterator<Item = &'p [u16]> + use<'p>> {
        let all = u64::from(self.archive.partitions());
        let bytes = self.search(partitions)?.stored_bytes()? / all * partitions.len() as u64;
        Ok(partitions.chunks(
            partitions.len().div_ceil(bytes.div_ceil(SHARE_BYTES).clamp(1, MOST_SHARES) as usize).max(1),
        ))
    }

    /// Visits the keys by slot. The whole share has been read and checked before the first.
    pub fn read(&self, share: &[u16], mut visit: impl FnMut(u16, Record) -> Result<()>) -> Result<()> {
        let (directory, mut large) = (env::temp_dir(), None::<(u16, Assembly<'_>)>);
        let end = |large: Option<(u16, Assembly<'_>)>, visit: &mut dyn FnMut(u16, Record) -> Result<()>| {
            let Some((partition, large)) = large else { return Ok(()) };
            large.finish().with_context(spill::no_room)?.try_for_each(|record| visit(partition, record?))
        };
        self.search(share)?.finish(|Found { partition, change: Change { subject, value }, .. }| {
            let Some(value) = value else { return Ok(()) };
            let bytes = Bytes::copy_from_slice(value.bytes);
            match subject {
                Subject::Page { collection, number } => {
                    let (_, large) = large.as_mut().context("a page has no head")?;
                    large
                        .take(&mut Vec::new(), &[(PageId { collection, number }, bytes)])
                        .with_context(spill::no_room)
                }
                Subject::Key(key) => {
                    end(large.take(), &mut visit)?;
                    let (key, mut assembly) = (Bytes::copy_from_slice(key), Assembly::new(&directory));
                    let mut whole =
                        vec![Record { key, kind: value.kind, deadline_ms: value.deadline_ms, value: bytes }];
                    assembly.take(&mut whole, &[])?;
                    large = whole.is_empty().then_some((partition, assembly));
                    whole.pop().map_or(Ok(()), |record| visit(partition, record))
                }
            }
        })?;
        end(large, &mut visit)
    }
}
