//! S190: how much of a write the disk is given at once.
//!
//! A commit waits for all that the disk was given before it, and a disk's time goes by requests as well as by bytes.

/// A request costs a disk about as much as this many bytes more.
const REQUEST_BYTES: usize = 64 << 10;
/// About as dear as a commit...
const BURST_BYTES: usize = 256 << 10;
/// ...unless a write would take more than about this many. Then so much has gathered that the disk needs a longer queue.
const MOST_BURSTS: usize = 16;

/// An offset in a file, and what goes there.
type Piece<'a> = (u64, &'a [u8]);

fn cost((_, bytes): &Piece<'_>) -> usize {
    REQUEST_BYTES + bytes.len()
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
        let pieces = Vec::from_iter((0..).zip(lengths.iter().map(|&length| &bytes[..length])));
        assert!(bursts(&pieces).flatten().map(|piece| piece.0).eq(0..lengths.len() as u64));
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
    fn a_backlog_lengthens_the_queue() {
        assert_eq!(counts(&[4096; 1024]), [64; 16]);
        assert_eq!(counts(&[128 << 10; 32]), [2; 16]);
    }
}
