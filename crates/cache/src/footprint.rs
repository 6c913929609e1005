//! What an allocation really costs. Size-class allocators offer four sizes for each doubling, so the cache
//! asks for those sizes where it can choose, and charges itself for the rounding where it cannot.

const SMALLEST_STEP: usize = 16;

/// A power of two, so rounding needs no division.
fn step(bytes: usize) -> usize {
    (1 << bytes.max(1).ilog2() >> 2).max(SMALLEST_STEP)
}

/// The memory that a request for `bytes` takes from the allocator.
pub fn allocated(bytes: usize) -> usize {
    (bytes + step(bytes) - 1) & !(step(bytes) - 1)
}

/// The largest request that takes no more than `bytes`.
pub fn affordable(bytes: usize) -> usize {
    bytes & !(step(bytes) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_round_to_four_classes_a_doubling() {
        assert_eq!([0, 1, 100, 1024, 1025].map(allocated), [0, 16, 112, 1024, 1280]);
        assert_eq!([0, 15, 100, 1024, 1279].map(affordable), [0, 0, 96, 1024, 1024]);
    }
}
