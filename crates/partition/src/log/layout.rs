//! How a batch is cut into records and spread over segments.

use std::ops::Range;

use smallvec::SmallVec;

use super::Write;
use crate::expiry::review_at_ms;
use crate::format::footer::Footer;
use crate::format::header::HEADER_BYTES;
use crate::format::record::{Fragment, Head};
use crate::geometry::Geometry;

/// Most batches have one write or two.
pub(super) type Steps<'a> = SmallVec<[Step<'a>; 2]>;

/// One record of a batch.
pub(super) struct Step<'a> {
    pub write: usize,
    pub head: Head<'a>,
    /// The part of the value that it holds.
    pub part: Range<usize>,
    /// The open segment is closed first.
    pub opens_segment: bool,
}

impl Step<'_> {
    #[inline]
    pub fn review_at_ms(&self, writes: &[Write]) -> u64 {
        review_at_ms(&self.head, || Some(&writes[self.write].value.as_ref()?.bytes))
    }
}

/// `offset` and `listed` describe the open segment.
#[inline]
pub(super) fn lay_out<'a>(
    geometry: &Geometry,
    mut offset: usize,
    mut listed: usize,
    writes: &'a [Write],
) -> Steps<'a> {
    let mut steps = Steps::with_capacity(writes.len());
    let mut opens_segment = false;
    for (position, write) in writes.iter().enumerate() {
        let (whole, total) = (write.head(), write.bytes().len());
        let (mut done, mut version) = (0, None);
        loop {
            let room = geometry.segment_bytes.saturating_sub(offset + Footer::room(listed + 1));
            let fitting =
                if done == 0 && total <= geometry.largest_fragment() && whole.record_length(total) <= room {
                    Some((whole, total))
                } else if total > geometry.largest_unsplit() {
                    let version = *version.get_or_insert_with(|| tenure_host::random() as u64);
                    let head = Head {
                        fragment: Some(Fragment { version, total: total as u32, offset: done as u32 }),
                        ..whole
                    };
                    let length = (total - done)
                        .min(geometry.full_fragment(head.length()))
                        .min(room.saturating_sub(head.length()));
                    (length >= (total - done).min(geometry.smallest_fragment())).then_some((head, length))
                } else {
                    None
                };
            let Some((head, length)) = fitting else {
                assert!(!opens_segment, "a key within the limits fits an empty segment");
                (offset, listed, opens_segment) = (HEADER_BYTES, 0, true);
                continue;
            };
            steps.push(Step { write: position, head, part: done..done + length, opens_segment });
            (offset, listed, opens_segment) = (offset + head.record_length(length), listed + 1, false);
            done += length;
            if done == total {
                break;
            }
        }
    }
    // A batch with no writes only opens a run.
    steps.first_mut().into_iter().for_each(|step| step.head.starts_batch = true);
    steps.last_mut().into_iter().for_each(|step| step.head.ends_batch = true);
    steps
}
