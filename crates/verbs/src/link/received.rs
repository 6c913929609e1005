//! What a read found, where it arrived.

use std::ops::{Deref, Range};
use std::rc::Rc;

use bytes::Bytes;

/// A part of a frame. Unlike [`Bytes`] it has no atomic count, to change which the processor first finishes all its stores.
#[derive(Default)]
pub struct Received {
    frame: Option<Rc<Bytes>>,
    range: Range<u32>,
}

impl Received {
    /// `range` of the frame, with the trailing zeros that the wire left out of its `length`.
    #[inline]
    pub(super) fn new(frame: &Rc<Bytes>, range: Range<usize>, length: u32) -> Received {
        if length == 0 {
            Received::default()
        } else if range.len() == length as usize {
            Received { frame: Some(frame.clone()), range: range.start as u32..range.end as u32 }
        } else {
            Received::extended(&frame[range], length)
        }
    }

    #[inline(never)]
    fn extended(start: &[u8], length: u32) -> Received {
        let mut whole = vec![0; length as usize];
        whole[..start.len()].copy_from_slice(start);
        Received { frame: Some(Rc::new(whole.into())), range: 0..length }
    }

    /// `part` must lie within it. That shares the receive buffer too.
    #[inline]
    pub fn keep(&self, part: &[u8]) -> Bytes {
        self.frame.as_ref().map_or_else(Bytes::new, |frame| frame.slice_ref(part))
    }
}

impl Deref for Received {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.frame.as_ref().map_or(&[], |frame| &frame[self.range.start as usize..self.range.end as usize])
    }
}
