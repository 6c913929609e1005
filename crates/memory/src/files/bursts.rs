//! S190: how much of a write the disk is given at once.
//!
//! A commit waits for all that the disk was given before it, and a disk's time goes by requests as well as by bytes.

use std::io::IoSlice;

use smallvec::{SmallVec, smallvec};

/// A request costs a disk about as much as this many bytes more.
const REQUEST_BYTES: usize = 64 << 10;
/// About as dear as a commit...
const BURST_BYTES: usize = 256 << 10;
/// ...unless a write would take more than about this many. Then so much has gathered that the disk needs a longer queue.
const MOST_BURSTS: usize = 16;

/// One request of the disk: an offset in a file, and what goes there, one part after another.
pub struct Piece<'a> {
    pub offset: u64,
    pub parts: SmallVec<[IoSlice<'a>; 2]>,
}

impl Piece<'_> {
    fn length(&self) -> usize {
        self.parts.iter().map(|part| part.len()).sum()
    }
}

fn cost(piece: &Piece<'_>) -> usize {
    REQUEST_BYTES + piece.length()
}

/// A part shares the request of the one before it, if that ends where it begins and is short.
pub fn joined<'a>(parts: impl IntoIterator<Item = (u64, &'a [u8])>) -> Vec<Piece<'a>> {
    let mut pieces: Vec<Piece<'_>> = Vec::new();
    for (offset, bytes) in parts {
        match pieces.last_mut() {
            Some(last) if last.length() < REQUEST_BYTES && last.offset + last.length() as u64 == offset => {
                last.parts.push(IoSlice::new(bytes))
            }
            _ => pieces.push(Piece { offset, parts: smallvec![IoSlice::new(bytes)] }),
        }
    }
    pieces
}

/// The pieces in order, in runs that are each written only when the one before has ended.
pub fn bursts<'a, 'b>(mut pieces: &'a [Piece<'b>]) -> impl Iterator<Item = &'a [Piece<'b>]> {
    let most = BURST_BYTES.max(pieces.iter().map(cost).sum::<usize>() / MOST_BURSTS);
    std::iter::from_fn(move || {
        let mut total = 0;
        let fitting = pieces.iter().take_while(|piece| {
            total += cost(piece);
            total <= most
        });
        pieces.split_off(..fitting.count().max(1))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many pieces each burst has.
    fn counts(lengths: &[usize]) -> Vec<usize> {
        let bytes = vec![0; 4 << 20];
        let pieces = joined((0..).zip(lengths.iter().map(|&length| &bytes[..length])));
        assert!(bursts(&pieces).flatten().map(|piece| piece.offset).eq(0..lengths.len() as u64));
        bursts(&pieces).map(<[_]>::len).collect()
    }

    #[test]
    fn single_blocks_reach_the_disk_a_few_at_a_time() {
        assert_eq!(counts(&[4096; 64]), [4; 16]);
        assert_eq!(counts(&[4096; 7]), [3, 3, 1]);
    }

    #[test]
    fn a_long_piece_goes_alone() {
        assert_eq!(counts(&[128 << 10; 3]), [1; 3]);
        assert_eq!(counts(&[4096, 4 << 20, 4096, 4096]), [1, 1, 2]);
        assert_eq!(counts(&[]), []);
    }

    #[test]
    fn a_lead_shares_its_placements_request_but_placements_do_not_pile_up() {
        let bytes = vec![0; 124 << 10];
        let segment = |start: u64| [(start, &bytes[..4096]), (start + 4096, &bytes[..])];
        let pieces = joined([0, 128 << 10, 1 << 20].into_iter().flat_map(segment));
        let found = Vec::from_iter(pieces.iter().map(|piece| (piece.offset, piece.length())));
        assert_eq!(found, [0, 128 << 10, 1 << 20].map(|offset| (offset, 128 << 10)));
    }

    #[test]
    fn a_backlog_lengthens_the_queue() {
        assert_eq!(counts(&[4096; 1024]), [64; 16]);
        assert_eq!(counts(&[128 << 10; 32]), [2; 16]);
    }
}
