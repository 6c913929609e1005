//! Memory for replies that lie end to end, in the order in which they were made.
//!
//! A busy node's replies outgrow the processor's cache while they wait behind writes. End to end, they are fetched ahead
//! both when they are written and when they are sent, and share an allocation. One reply can pin its whole sheet, so
//! beyond a limit each gets a sheet of its own size.

use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::ops::{Deref, Range};
use std::ptr::NonNull;
use std::rc::Rc;

use bytes::BytesMut;
use tenure_host::{hooks, prefetch};

/// The largest size of which the allocator keeps many at hand.
const SHEET_BYTES: usize = 14 << 10;
const MOST_SHEETS: usize = (12 << 20) / SHEET_BYTES;
/// Stores to cold memory hold up all the work that follows them.
const PREFETCH_DISTANCE: usize = 1 << 10;

struct Sheet {
    /// From a box. Strips read its start while the roll writes what follows.
    bytes: NonNull<[MaybeUninit<u8>]>,
    _count: Option<Rc<()>>,
    /// If so, the bytes are this buffer's instead.
    received: Option<BytesMut>,
}

impl Sheet {
    fn new(length: usize, count: Option<Rc<()>>) -> Rc<Sheet> {
        Rc::new(Sheet {
            bytes: Box::leak(Box::new_uninit_slice(length)).into(),
            _count: count,
            received: None,
        })
    }
}

impl Drop for Sheet {
    fn drop(&mut self) {
        if self.received.is_none() {
            // SAFETY: it came from a box, and whatever refers to it holds the sheet.
            drop(unsafe { Box::from_raw(self.bytes.as_ptr()) });
        }
    }
}

/// Bytes that have been cut from a [`Roll`]. They have been written, and never change.
pub struct Strip {
    sheet: Rc<Sheet>,
    start: u32,
    length: u32,
}

impl From<BytesMut> for Strip {
    fn from(received: BytesMut) -> Strip {
        let bytes = NonNull::slice_from_raw_parts(NonNull::from(&received[..]).cast(), received.len());
        let length = received.len().try_into().expect("a strip is short");
        Strip { sheet: Rc::new(Sheet { bytes, _count: None, received: Some(received) }), start: 0, length }
    }
}

impl Strip {
    #[inline]
    pub fn part(&self, range: Range<usize>) -> Strip {
        let (start, length) = (self.start + range.start as u32, self[range].len() as u32);
        Strip { sheet: self.sheet.clone(), start, length }
    }

    pub fn advance(&mut self, count: usize) {
        assert!(count <= self.len(), "a strip stays within what was written");
        (self.start, self.length) = (self.start + count as u32, self.length - count as u32);
    }
}

impl Deref for Strip {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: this part of the sheet has been written, and no part is written twice.
        unsafe {
            let start = self.sheet.bytes.cast::<u8>().add(self.start as usize);
            std::slice::from_raw_parts(start.as_ptr(), self.length as usize)
        }
    }
}

pub struct Roll {
    /// With how much of it has been cut.
    open: RefCell<(Rc<Sheet>, usize)>,
    /// Each full-sized sheet has a clone.
    count: Rc<()>,
}

impl Default for Roll {
    fn default() -> Roll {
        Roll { open: RefCell::new((Sheet::new(0, None), 0)), count: Rc::default() }
    }
}

impl Roll {
    /// The first `head_length` bytes of `head`, then `body`, then `end`.
    #[inline(always)]
    pub fn cut<const END: usize>(
        &self,
        (head, head_length): ([u8; 8], usize),
        body: &[u8],
        end: &[u8; END],
    ) -> Strip {
        let (mut open, mut own) = (self.open.borrow_mut(), None);
        let (head_length, room) = (head_length.min(head.len()), head.len() + body.len() + END);
        let has_room = open.1 + room <= open.0.bytes.len() || self.renew(&mut open, room);
        let (sheet, used) = if has_room { &mut *open } else { own.insert((Sheet::new(room, None), 0)) };
        // SAFETY: no strip has any of the sheet from `used` on.
        let rest: &mut [MaybeUninit<u8>] = unsafe {
            std::slice::from_raw_parts_mut(sheet.bytes.cast().add(*used).as_ptr(), sheet.bytes.len() - *used)
        };
        let length = head_length + body.len() + END;
        rest[..head.len()].write_copy_of_slice(&head);
        rest[head_length..length - END].write_copy_of_slice(body);
        rest[length - END..length].write_copy_of_slice(end);
        rest.get(PREFETCH_DISTANCE..PREFETCH_DISTANCE + length).inspect(|next| prefetch(*next));
        *used += length;
        Strip { sheet: sheet.clone(), start: (*used - length) as u32, length: length as u32 }
    }

    /// False if that reply is to have a sheet of its own.
    #[cold]
    fn renew(&self, open: &mut (Rc<Sheet>, usize), room: usize) -> bool {
        assert!(u32::try_from(room).is_ok(), "a reply on a roll is short");
        let is_pinned = Rc::strong_count(&self.count) > MOST_SHEETS || hooks::provoke("owner: find no sheet");
        let renews = !is_pinned && room <= SHEET_BYTES / 3;
        if renews {
            *open = (Sheet::new(SHEET_BYTES, Some(self.count.clone())), 0);
        }
        renews
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(roll: &Roll, fill: u8, length: usize) -> Strip {
        roll.cut((*b"head....", 4), &vec![fill; length], b"end")
    }

    #[test]
    fn strips_of_every_size_outlive_their_roll_unchanged() {
        let (roll, length) = (Roll::default(), |fill: u8| [0, 1, 1000, 4000, 40_000][usize::from(fill) % 5]);
        let strips = Vec::from_iter((0..200).map(|fill| cut(&roll, fill, length(fill))));
        drop(roll);
        for (fill, mut strip) in (0..).zip(strips) {
            strip.advance(1);
            assert_eq!(*strip, [&b"ead"[..], &vec![fill; length(fill)], b"end"].concat());
        }
    }

    #[test]
    fn scattered_strips_pin_only_so_much() {
        let roll = Roll::default();
        let kept = Vec::from_iter((0..30 * 2 * MOST_SHEETS).map(|_| cut(&roll, 1, 1000)).step_by(30));
        let pinned: usize = kept.iter().map(|strip| strip.sheet.bytes.len()).sum();
        assert!(pinned <= MOST_SHEETS * SHEET_BYTES + kept.len() * 1024, "{pinned}");
        drop(kept);
        assert_eq!(cut(&roll, 1, 1000).sheet.bytes.len(), SHEET_BYTES);
    }
}
