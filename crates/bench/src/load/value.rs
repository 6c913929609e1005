//! Values that name their key and write, do not compress, and are verified whole at memory speed.
//!
//! ```text
//! | key: 4 | run: 4 | write: 8 | body |
//! ```
//! The body is a stretch of a fixed random table under a mask, both chosen by the header.

use super::scramble;
use crate::history::WriteId;

const OFFSETS: usize = 1024;

pub struct Values {
    size: usize,
    run: u32,
    table: Vec<u64>,
}

impl Values {
    /// The header, and enough body to notice a change in it.
    pub const SMALLEST: u64 = 24;

    pub fn new(size: usize, run: u32) -> Self {
        Self { size, run, table: (1..=(size / 8 + OFFSETS) as u64).map(scramble).collect() }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn append(&self, key: u32, write: WriteId, output: &mut Vec<u8>) {
        let origin = u64::from(self.run) << 32 | u64::from(key);
        let start = output.len();
        output.resize(start + self.size.next_multiple_of(8), 0);
        let (words, _) = output[start..].as_chunks_mut::<8>();
        (words[0], words[1]) = (origin.to_le_bytes(), write.0.to_le_bytes());
        let (table, mask) = self.body(origin, write.0);
        for (word, random) in words[2..].iter_mut().zip(table) {
            *word = (random ^ mask).to_le_bytes();
        }
        output.truncate(start + self.size);
    }

    /// The write that put exactly these bytes under `key`, if any could have.
    pub fn identify(&self, key: u32, value: &[u8]) -> Option<WriteId> {
        let ([origin, write, words @ ..], tail) = value.as_chunks::<8>() else { return None };
        let (origin, write) = (u64::from_le_bytes(*origin), u64::from_le_bytes(*write));
        if value.len() != self.size || origin as u32 != key || write == WriteId::NONE.0 {
            return None;
        }
        let (table, mask) = self.body(origin, write);
        let differences =
            words.iter().zip(table).map(|(word, random)| u64::from_le_bytes(*word) ^ random ^ mask);
        let intact = differences.fold(0, |all, difference| all | difference) == 0
            && (table[words.len()] ^ mask).to_le_bytes().starts_with(tail);
        let this_run = (origin >> 32) as u32 == self.run;
        intact.then_some(if this_run { WriteId(write) } else { WriteId::of_earlier_run(mask) })
    }

    fn body(&self, origin: u64, write: u64) -> (&[u64], u64) {
        let mask = scramble(scramble(origin) ^ write);
        (&self.table[mask as usize % OFFSETS..], mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn value(values: &Values) -> Vec<u8> {
        let mut value = Vec::new();
        values.append(5, WriteId(77), &mut value);
        value
    }

    #[test]
    fn any_changed_byte_length_or_key_is_noticed() {
        for size in [24, 29, 1000] {
            let values = Values::new(size, 9);
            let mut value = value(&values);
            assert_eq!(values.identify(5, &value), Some(WriteId(77)));
            assert_eq!(values.identify(6, &value), None);
            assert_eq!(values.identify(5, &value[..size - 1]), None);
            for index in 0..size {
                value[index] ^= 1;
                assert_eq!(values.identify(5, &value), None, "byte {index} of {size}");
                value[index] ^= 1;
            }
        }
    }

    #[test]
    fn another_runs_value_counts_as_written_before_this_one() {
        let write = Values::new(64, 1).identify(5, &value(&Values::new(64, 2))).unwrap();
        assert!(write.is_before_run() && write != WriteId::LOADED);
    }
}
