//! A page of the index: about 128 sorted (hash, pointer) entries, in under five bytes each.
//!
//! ```text
//! | header 10 | high hash bits, in unary | for each entry: low hash bits, slot, unit, class |
//! ```
//!
//! Hashes are Elias-Fano coded as distances from the page's first hash, which the manifest holds. Each
//! field takes only the bits that this page needs.

use std::ops::Range;

use tenure_cache::prefetch;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::place::Pointer;

pub const PAGE_ENTRIES: usize = 128;
/// As many as one word holds, wherever in a byte they start.
const WORD_BITS: usize = 56;
/// A pointer's word, the low bits of a distance, and up to three bits of the unary part.
const MOST_ENTRY_BYTES: usize = (WORD_BITS + 31 + 3).div_ceil(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub hash: u32,
    pub pointer: Pointer,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    count: U16,
    unary_bytes: U16,
    /// Low bits that are zero in every distance.
    shift: u8,
    low_bits: u8,
    slot_bits: u8,
    unit_bits: u8,
    class_bits: u8,
    least_class: u8,
}

impl Header {
    fn pointer_bits(self) -> usize {
        usize::from(self.slot_bits) + usize::from(self.unit_bits) + usize::from(self.class_bits)
    }

    fn entry_bits(self) -> usize {
        usize::from(self.low_bits) + self.pointer_bits()
    }
}

/// Cuts sorted entries into pages of at most `most_bytes`. Equal hashes stay together if they can, so that a
/// lookup needs one page. If they cannot, each page that has any of them begins with one.
pub fn paginate(mut entries: &[Entry], most_bytes: usize) -> impl Iterator<Item = &[Entry]> {
    let most = (most_bytes.min(u16::MAX.into()) - size_of::<Header>()) / MOST_ENTRY_BYTES;
    assert!(most >= PAGE_ENTRIES, "the smallest segment holds a usual page");
    std::iter::from_fn(move || {
        let last = entries.get(PAGE_ENTRIES - 1).or(entries.last())?.hash;
        let mut end = PAGE_ENTRIES.min(entries.len());
        end += entries[end..].iter().take(most).take_while(|entry| entry.hash == last).count();
        if end > most {
            let before = entries[..end].partition_point(|entry| entry.hash < last);
            end = if before > 0 { before } else { most };
        }
        entries.split_off(..end)
    })
}

pub fn encode(entries: &[Entry], output: &mut Vec<u8>) {
    let first = entries[0].hash;
    let (mut distances, mut slots, mut units, mut least_class, mut most_class) = (0, 0, 0, u8::MAX, 0);
    for Entry { hash, pointer } in entries {
        (distances, slots, units) = (distances | (hash - first), slots | pointer.slot, units | pointer.unit);
        (least_class, most_class) = (least_class.min(pointer.class), most_class.max(pointer.class));
    }
    let width = |value: u32| (u32::BITS - value.leading_zeros()) as u8;
    let shift = distances.trailing_zeros() % 32;
    let span = (entries[entries.len() - 1].hash - first) >> shift;
    let low_bits = width(span / entries.len() as u32).saturating_sub(1);
    let unary_bytes = (entries.len() + (span >> low_bits) as usize).div_ceil(8);
    let header = Header {
        count: (entries.len() as u16).into(),
        unary_bytes: (unary_bytes as u16).into(),
        shift: shift as u8,
        low_bits,
        slot_bits: width(slots),
        unit_bits: width(units.into()),
        class_bits: width((most_class - least_class).into()),
        least_class,
    };
    output.extend_from_slice(header.as_bytes());
    let unary_at = output.len();
    let end = unary_at + unary_bytes + (entries.len() * header.entry_bits()).div_ceil(8);
    output.resize(end + size_of::<u64>(), 0);
    let (unary, bytes) = output[unary_at..].split_at_mut(unary_bytes);
    let mut fields = Fields { bytes, at: 0, unfinished: 0 };
    let low_bits = usize::from(low_bits);
    for (position, Entry { hash, pointer }) in entries.iter().enumerate() {
        let distance = (hash - first) >> shift;
        let bit = position + (distance >> low_bits) as usize;
        unary[bit / 8] |= 1 << (bit % 8);
        let class_and_unit =
            u64::from(pointer.class - least_class) << header.unit_bits | u64::from(pointer.unit);
        let low = u64::from(distance) & mask(low_bits);
        let packed = class_and_unit << header.slot_bits | u64::from(pointer.slot);
        if header.entry_bits() <= WORD_BITS {
            fields.push(packed << low_bits | low, header.entry_bits());
        } else {
            fields.push(low, low_bits);
            fields.push(packed, header.pointer_bits());
        }
    }
    output.truncate(end);
}

/// Writes a whole word for each field, so `bytes` has one to spare.
struct Fields<'a> {
    bytes: &'a mut [u8],
    at: usize,
    /// The byte that bit `at` is in.
    unfinished: u64,
}

impl Fields<'_> {
    #[inline(always)]
    fn push(&mut self, value: u64, width: usize) {
        let (byte, used) = (self.at / 8, self.at % 8);
        let word = self.unfinished | value << used;
        self.bytes[byte..byte + size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
        (self.at, self.unfinished) = (self.at + width, word >> ((used + width) / 8 * 8));
    }
}

pub struct Page<'a> {
    first_hash: u32,
    header: Header,
    unary: &'a [u8],
    fields: &'a [u8],
}

impl<'a> Page<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], first_hash: u32) -> Option<Page<'a>> {
        let (header, rest) = Header::read_from_prefix(bytes).ok()?;
        let (unary, fields) = rest.split_at_checked(header.unary_bytes.get().into())?;
        let fits = header.shift.max(header.low_bits) < 32 && header.pointer_bits() <= WORD_BITS;
        fits.then_some(Page { first_hash, header, unary, fields })
    }

    /// Fetches the parts that `find` will probably read of a page that covers `hashes`.
    #[inline]
    pub fn prefetch(bytes: &[u8], hashes: Range<u32>, hash: u32) {
        const USUAL_FRONT_BYTES: usize = 48;
        const USUAL_DRIFT_BYTES: usize = 32;
        let share = (hash - hashes.start) as f32 / (hashes.end - hashes.start) as f32;
        let expected = USUAL_FRONT_BYTES
            + (share * (bytes.len() as u16).saturating_sub(USUAL_FRONT_BYTES as u16) as f32) as u16 as usize;
        for at in [0, USUAL_FRONT_BYTES, expected - USUAL_DRIFT_BYTES, expected + USUAL_DRIFT_BYTES] {
            bytes.get(at).inspect(|&byte| prefetch(byte));
        }
    }

    /// The pointers filed under `hash`.
    #[inline(always)]
    pub fn find(&self, hash: u32) -> impl Iterator<Item = Pointer> {
        let (distance, low_bits) =
            ((hash - self.first_hash) >> self.header.shift, self.header.low_bits.into());
        let (high, low) = ((distance >> low_bits) as usize, u64::from(distance) & mask(low_bits));
        (self.after_zeros(high)..)
            .take_while(|&bit| self.unary.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1))
            .map(move |bit| bit - high)
            .filter(move |position| bits(self.fields, position * self.header.entry_bits(), low_bits) == low)
            .map(move |position| self.entry(position, high))
            .filter(move |entry| entry.hash == hash)
            .map(|entry| entry.pointer)
    }

    pub fn decode_into(&self, entries: &mut Vec<Entry>) {
        let (mut base, mut word) = (0, bits(self.unary, 0, WORD_BITS));
        let words = (0..self.unary.len() * 8).step_by(WORD_BITS).map(|at| bits(self.unary, at, WORD_BITS));
        let count = words.map(u64::count_ones).sum::<u32>() as usize;
        entries.extend((0..count).map(move |position| {
            while word == 0 {
                base += WORD_BITS;
                word = bits(self.unary, base, WORD_BITS);
            }
            let high = base + word.trailing_zeros() as usize - position;
            word &= word - 1;
            self.entry(position, high)
        }));
    }

    /// The position in the unary part just after its first `zeros` zero bits.
    #[inline]
    fn after_zeros(&self, mut zeros: usize) -> usize {
        let mut base = 0;
        while zeros > 0 && base < self.unary.len() * 8 {
            let gaps = bits(self.unary, base, WORD_BITS) ^ mask(WORD_BITS);
            let sums = running_counts(gaps);
            if zeros <= (sums >> 56) as usize {
                return base + select(gaps, sums, zeros as u64) + 1;
            }
            (base, zeros) = (base + WORD_BITS, zeros - (sums >> 56) as usize);
        }
        base
    }

    #[inline(always)]
    fn entry(&self, position: usize, high: usize) -> Entry {
        let header = self.header;
        let (at, low_bits) = (position * header.entry_bits(), usize::from(header.low_bits));
        let (low, packed) = if header.entry_bits() <= WORD_BITS {
            let both = bits(self.fields, at, header.entry_bits());
            (both & mask(low_bits), both >> low_bits)
        } else {
            (bits(self.fields, at, low_bits), bits(self.fields, at + low_bits, header.pointer_bits()))
        };
        let distance = (high as u32) << low_bits | low as u32;
        let class_and_unit = packed >> header.slot_bits;
        let pointer = Pointer {
            slot: (packed & mask(header.slot_bits.into())) as u32,
            unit: (class_and_unit & mask(header.unit_bits.into())) as u16,
            class: header.least_class.wrapping_add((class_and_unit >> header.unit_bits) as u8),
        };
        Entry { hash: self.first_hash.wrapping_add(distance << header.shift), pointer }
    }
}

const EACH_BYTE: u64 = 0x0101_0101_0101_0101;

/// In each byte, how many bits of `word` are set up to the end of that byte.
#[inline]
fn running_counts(word: u64) -> u64 {
    let pairs = word - (word >> 1 & (0x55 * EACH_BYTE));
    let nibbles = (pairs & (0x33 * EACH_BYTE)) + (pairs >> 2 & (0x33 * EACH_BYTE));
    ((nibbles + (nibbles >> 4)) & (0x0f * EACH_BYTE)).wrapping_mul(EACH_BYTE)
}

/// The position of the `count`th bit that is set, counting from one. It has no branch, since none could be foreseen.
#[inline]
fn select(word: u64, running_counts: u64, count: u64) -> usize {
    let bytes_below = |counts: u64, count: u64| {
        ((counts + (0x80 - count) * EACH_BYTE) & (0x80 * EACH_BYTE)).trailing_zeros() / 8
    };
    let start = 8 * bytes_below(running_counts, count);
    let (byte, before) = (word >> start & 0xff, running_counts << 8 >> start & 0xff);
    let spread = (((byte * EACH_BYTE) & 0x8040_2010_0804_0201) + 0x7f * EACH_BYTE) >> 7 & EACH_BYTE;
    (start + bytes_below(spread.wrapping_mul(EACH_BYTE), count - before)) as usize
}

#[inline]
fn mask(width: usize) -> u64 {
    (1 << width) - 1
}

/// Up to [`WORD_BITS`] from bit `at`. Bits past the end read as zero.
#[inline(always)]
fn bits(bytes: &[u8], at: usize, width: usize) -> u64 {
    let word = match bytes.get(at / 8..at / 8 + size_of::<u64>()).and_then(<[u8]>::first_chunk) {
        Some(chunk) => u64::from_le_bytes(*chunk),
        None => last_word(bytes, at / 8),
    };
    word >> (at % 8) & mask(width)
}

#[cold]
fn last_word(bytes: &[u8], start: usize) -> u64 {
    bytes.iter().skip(start).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn sorted_entries(
        random: &mut ChaCha8Rng,
        count: usize,
        hash_bits: u32,
        slots: u32,
        classes: u8,
    ) -> Vec<Entry> {
        let mut entries: Vec<_> = (0..count)
            .map(|_| Entry {
                hash: random.random::<u32>() >> (32 - hash_bits) << (32 - hash_bits),
                pointer: Pointer {
                    slot: random.random_range(0..slots),
                    unit: random.random_range(0..8192),
                    class: 255 - random.random_range(0..classes),
                },
            })
            .collect();
        entries.sort_by_key(|entry| entry.hash);
        entries
    }

    #[test]
    fn pages_give_back_exactly_their_entries() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300 {
            let (count, hash_bits) = (random.random_range(1..700), random.random_range(1..=32));
            let slots = 1 << random.random_range(0..31);
            let entries = sorted_entries(&mut random, count, hash_bits, slots, 255);
            let mut decoded = Vec::new();
            for run in paginate(&entries, usize::MAX) {
                let mut bytes = Vec::new();
                encode(run, &mut bytes);
                let page = Page::new(&bytes, run[0].hash).unwrap();
                page.decode_into(&mut decoded);
                let last = run[run.len() - 1].hash;
                let absent = [last.saturating_add(1), u32::MAX, random.random_range(run[0].hash..=last)];
                for hash in run.iter().map(|entry| entry.hash).chain(absent) {
                    let expected = run.iter().filter(|entry| entry.hash == hash).map(|entry| entry.pointer);
                    assert!(page.find(hash).eq(expected));
                }
                assert_eq!(
                    run.iter().filter(|entry| entry.hash == last).count(),
                    entries.iter().filter(|entry| entry.hash == last).count()
                );
            }
            assert_eq!(decoded, entries);
        }
    }

    #[test]
    fn a_hash_that_outgrows_a_page_begins_each_of_its_pages() {
        let mut random = ChaCha8Rng::seed_from_u64(4);
        for hash_bits in 1..=8 {
            let entries = sorted_entries(&mut random, 40_000, hash_bits, u32::MAX, 255);
            let pages: Vec<_> = paginate(&entries, 4000).collect();
            assert_eq!(pages.concat(), entries);
            for pair in pages.windows(2) {
                let goes_on = pair[0][pair[0].len() - 1].hash == pair[1][0].hash;
                assert_eq!(goes_on, pair[0][0].hash == pair[1][0].hash);
                let mut bytes = Vec::new();
                encode(pair[0], &mut bytes);
                assert!(bytes.len() <= 4000);
            }
        }
    }

    #[test]
    fn a_typical_index_takes_under_five_bytes_a_key() {
        let entries = sorted_entries(&mut ChaCha8Rng::seed_from_u64(2), 8000, 26, 100, 1);
        let mut bytes = Vec::new();
        paginate(&entries, usize::MAX).for_each(|run| encode(run, &mut bytes));
        assert!(bytes.len() < 8000 * 46 / 10, "{} bytes", bytes.len());
    }

    #[test]
    fn arbitrary_bytes_never_panic() {
        let mut random = ChaCha8Rng::seed_from_u64(3);
        for _ in 0..50_000 {
            let mut bytes: Vec<u8> =
                (0..random.random_range(0..60)).map(|_| random.random::<u8>() % 40).collect();
            bytes.iter_mut().skip(3).take(1).for_each(|byte| *byte = 0);
            if let Some(page) = Page::new(&bytes, 5) {
                let mut entries = Vec::new();
                page.decode_into(&mut entries);
                assert!(page.find(random.random_range(5..4000)).count() <= entries.len());
            }
        }
    }
}
