//! Many segment indices in few bytes: sorted, and Rice-coded as gaps.
//!
//! ```text
//! | low bits 1 | for each gap, from the lowest bit: a zero for each unit of its high part, a one, its low bits |
//! ```

const WIDTHS: std::ops::Range<usize> = 0..32;

/// How many numbers up to `greatest` are sure to fit in `bytes`, however they are spread.
pub fn capacity(bytes: usize, greatest: u32) -> usize {
    let fitting = |low: usize| (8 * (bytes - 1)).saturating_sub((greatest >> low) as usize) / (low + 1);
    WIDTHS.map(fitting).max().expect("there are widths")
}

pub fn encode(numbers: &[u32]) -> Vec<u8> {
    let mut sorted = numbers.to_vec();
    sorted.sort_unstable();
    let most_bits = |&low: &usize| sorted.len() * (low + 1) + (sorted.last().unwrap_or(&0) >> low) as usize;
    let low = WIDTHS.min_by_key(most_bits).expect("there are widths");
    let mut bytes = vec![0; 1 + most_bits(&low).div_ceil(8)];
    let (mut at, mut last) = (8, 0);
    bytes[0] = low as u8;
    for &number in &sorted {
        let gap = number - std::mem::replace(&mut last, number);
        at += (gap >> low) as usize;
        let field = (u64::from(gap) << 1 | 1) & ((2 << low) - 1);
        for (byte, bits) in bytes[at / 8..].iter_mut().zip((field << (at % 8)).to_le_bytes()) {
            *byte |= bits;
        }
        at += low + 1;
    }
    bytes.truncate(at.div_ceil(8));
    bytes
}

/// The first `count` numbers, and how many bytes they took.
pub fn decode(bytes: &[u8], count: usize) -> Option<(Vec<u32>, usize)> {
    let low = bytes.first().map(|&low| usize::from(low)).filter(|low| WIDTHS.contains(low))?;
    let padded = [bytes, &[0; 8]].concat();
    // At least 57 bits from `at` on.
    let word = |at: usize| Some(u64::from_le_bytes(*padded.get(at / 8..)?.first_chunk()?) >> (at % 8));
    let (mut numbers, mut at, mut last) = (Vec::with_capacity(count), 8, 0);
    for _ in 0..count {
        while word(at)? & 1 == 0 {
            let zeros = word(at)?.trailing_zeros().min(56) as usize;
            (at, last) = (at + zeros, last + ((zeros as u64) << low));
        }
        last += word(at)? >> 1 & ((1 << low) - 1);
        at += low + 1;
        numbers.push(u32::try_from(last).ok()?);
    }
    Some((numbers, at.div_ceil(8))).filter(|&(_, length)| length <= bytes.len())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_numbers_within_the_capacity_fit_and_come_back() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for greatest in [1, 5000, 100_000, 3_000_000, u32::MAX] {
            let count = capacity(8000, greatest);
            let scattered = Vec::from_iter((0..count).map(|_| random.random_range(0..=greatest)));
            let even = Vec::from_iter((0..count as u32).map(|number| greatest / count as u32 * number));
            for mut numbers in [scattered, even, vec![greatest; count], Vec::new()] {
                let bytes = encode(&numbers);
                assert!(bytes.len() <= 8000);
                numbers.sort_unstable();
                assert_eq!(decode(&bytes, numbers.len()), Some((numbers.clone(), bytes.len())));
                assert_eq!(decode(&bytes[..bytes.len() - 1], numbers.len()), None);
            }
        }
    }
}
