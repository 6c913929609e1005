//! C21: reading a copy that has been folded into a binder. That takes one more round trip, for the binder's contents.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tenure_host::{hooks, timeout};
use tenure_pool::Lane;

use super::Segments;
use crate::Error;
use crate::format::binder::Contents;
use crate::format::place::{Location, SegmentCopy};

/// Enough for the contents of a binder, unless its records are small.
const USUAL_CONTENTS_BYTES: usize = 512;
/// After this long, each record is asked for by itself, and of either copy.
const CONTENTS_PATIENCE: Duration = Duration::from_millis(200);

impl Segments {
    /// They are empty if they are invalid, so that the records are not found.
    async fn read_contents(&self, copy: SegmentCopy, lane: Lane) -> Result<Contents, Error> {
        let binder = copy.holder();
        let mut bytes = self.read_span(binder, 0, USUAL_CONTENTS_BYTES, lane).await?;
        if let Some(end) = Contents::end(&bytes, binder).filter(|&end| end > bytes.len()) {
            bytes = self.read_span(binder, 0, end, lane).await?;
        }
        Ok(Contents::decode(&bytes, binder).unwrap_or_default())
    }

    /// Replaces each folded copy by its binder, and the offset by that in the binder, or both by `None`. It reads each
    /// binder's contents once.
    pub(super) async fn find_in_binders(&self, wanted: &mut [Option<(SegmentCopy, Location)>], lane: Lane) {
        let folded =
            BTreeSet::from_iter(wanted.iter().flatten().map(|it| it.0).filter(|copy| copy.is_folded()));
        let read = async |copy| {
            Some((copy, timeout(CONTENTS_PATIENCE, self.read_contents(copy, lane)).await?.ok()?))
        };
        let contents =
            BTreeMap::from_iter(join_all(folded.into_iter().map(read)).await.into_iter().flatten());
        for wanted in wanted {
            if let Some((copy, location)) = wanted.take_if(|(copy, _)| copy.is_folded()) {
                let offset = contents.get(&copy).and_then(|contents| contents.offset_of(location));
                *wanted =
                    offset.map(|offset| (copy.holder(), Location { offset: offset as u32, ..location }));
            }
        }
    }

    /// As the copy was before it was folded, with zeros for all that was left out.
    pub(super) async fn read_folded(
        &self,
        copy: SegmentCopy,
        location: Location,
        lane: Lane,
    ) -> Result<Bytes, Error> {
        hooks::probe("segments: a folded copy was read");
        let parts = Vec::from_iter(self.read_contents(copy, lane).await?.find(location));
        let (Some(&(_, first)), Some((last, last_at))) = (parts.first(), parts.last()) else {
            return Ok(Bytes::new());
        };
        let held = self.read_span(copy.holder(), first, last_at + last.len() - first, lane).await?;
        let start = location.offset as usize;
        let mut bytes = vec![0; parts.iter().fold(start, |end, (part, _)| end.max(part.end)) - start];
        for (part, at) in parts {
            bytes[part.start - start..][..part.len()].copy_from_slice(&held[at - first..][..part.len()]);
        }
        Ok(bytes.into())
    }

    /// Bytes of a segment of the member, whatever it holds.
    pub async fn read_span(
        &self,
        holder: SegmentCopy,
        offset: usize,
        length: usize,
        lane: Lane,
    ) -> Result<Bytes, Error> {
        Ok(self.pool.read(holder.member, lane, self.address(holder, offset), length as u32).await?)
    }
}
