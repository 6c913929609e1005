//! Key numbers, their names, and how generators divide them.
//!
//! ```text
//! | ordinary keys, the shared ones first | hot keys | keys that are never written |
//! ```
//! With several generators, every key but the hottest few belongs to one of them, which can therefore check
//! it completely by its own clock. A key costs no memory until it is used.

use std::ops::Range;
use std::str::FromStr;

use crc::{CRC_16_XMODEM, Crc};
use serde::{Deserialize, Serialize};
use tenure_fleet::SLOTS;

use crate::history::WriteId;

const SLOT_HASH: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);
/// Ordinary keys that all generators use, when there are several.
const SHARED_KEYS: u32 = 16;
/// A prime above any count of keys, so that multiplying by it permutes them.
const SHUFFLE: u64 = 2_654_435_761;

/// Generator `index` of `count`, counted from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((index, count)) if index < count && count as usize <= WriteId::MAX_PARTS => {
                Ok(Self { index, count })
            }
            _ => Err(format!("expected I/N with 0 <= I < N <= {}", WriteId::MAX_PARTS)),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Keys {
    pub ordinary: u32,
    /// All in one slot.
    pub hot: u32,
    /// This many neighbours share a hash tag, and are read by one MGET.
    pub group: u32,
    pub part: Part,
    /// Unless it is zero, the keys are drivers: members of this many pairs of sorted sets.
    #[serde(default)]
    pub zones: u32,
}

/// ```text
/// key:0000000042    {0000000004}002    {hot}0000000000    {zone0000003}
/// ```
pub struct Name {
    bytes: [u8; 15],
    length: usize,
    hashed: Range<usize>,
}

impl Name {
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    pub fn slot(&self) -> u16 {
        SLOT_HASH.checksum(&self.bytes[self.hashed.clone()]) % SLOTS as u16
    }
}

impl Keys {
    pub const MAX: u32 = 2_000_000_000;
    pub const MAX_GROUP: u32 = 1000;

    pub fn hot_slot(&self) -> u16 {
        self.name(self.hot_keys().start).slot()
    }

    pub fn hot_keys(&self) -> Range<u32> {
        self.ordinary..self.first_absent()
    }

    pub fn first_absent(&self) -> u32 {
        self.ordinary + self.hot
    }

    pub fn shared(&self) -> [Range<u32>; 2] {
        if self.part.count == 1 { [0..0, 0..0] } else { [0..SHARED_KEYS, self.hot_keys()] }
    }

    /// The fewest ordinary keys that leave every part some of its own.
    pub fn fewest(&self) -> u32 {
        self.shared()[0].end + self.part.count
    }

    /// How many ordinary keys are this part's alone.
    pub fn own_count(&self) -> u32 {
        (self.ordinary - self.shared()[0].end - self.part.index).div_ceil(self.part.count)
    }

    pub fn own(&self, index: u32) -> u32 {
        self.shared()[0].end + index * self.part.count + self.part.index
    }

    /// How many keys this part uses. The first [`Self::own_count`] of them are its own ordinary keys.
    pub fn used_count(&self) -> u32 {
        self.own_count() + self.shared()[0].end + self.hot
    }

    pub fn used(&self, index: u32) -> u32 {
        match index.checked_sub(self.own_count()) {
            None => self.own(index),
            Some(rest) if rest < self.hot => self.ordinary + rest,
            Some(rest) => rest - self.hot,
        }
    }

    /// The key of a popularity rank, counted from zero. `generation` picks which keys are popular.
    pub fn ranked(&self, rank: u32, generation: u64) -> u32 {
        let Some(unshared) = rank.checked_sub(self.shared()[0].end) else { return rank };
        let count = u64::from(self.own_count());
        let position = (u64::from(unshared / self.part.count) + super::scramble(generation) % count) % count;
        self.own((position * SHUFFLE % count) as u32)
    }

    /// The keys that one read of `key` asks for.
    pub fn read_with(&self, key: u32) -> Range<u32> {
        if self.group == 1 || key >= self.ordinary {
            return key..key + 1;
        }
        let first = key - key % self.group;
        first..self.ordinary.min(first + self.group)
    }

    /// The first zone is the largest, and the `n`th has about `1 / (2 sqrt n)` as many drivers.
    pub fn zone_of(&self, driver: u32) -> u32 {
        (u128::from(driver).pow(2) * u128::from(self.zones) / u128::from(self.ordinary).pow(2)) as u32
    }

    /// For a driver, the hash tag of its zone.
    pub fn name(&self, key: u32) -> Name {
        if self.zones > 0 {
            let mut bytes = *b"{zone0000000}  ";
            write_digits(&mut bytes[5..12], self.zone_of(key));
            Name { bytes, length: 13, hashed: 1..12 }
        } else if self.hot_keys().contains(&key) {
            let mut bytes = *b"{hot}0000000000";
            write_digits(&mut bytes[5..], key - self.ordinary);
            Name { bytes, length: 15, hashed: 1..4 }
        } else if self.group > 1 && key < self.ordinary {
            let mut bytes = *b"{0000000000}000";
            write_digits(&mut bytes[1..11], key / self.group);
            write_digits(&mut bytes[12..], key % self.group);
            Name { bytes, length: 15, hashed: 1..11 }
        } else {
            let absent = key.checked_sub(self.first_absent());
            let mut bytes = if absent.is_some() { *b"nil:0000000000 " } else { *b"key:0000000000 " };
            write_digits(&mut bytes[4..14], absent.unwrap_or(key));
            Name { bytes, length: 14, hashed: 0..14 }
        }
    }
}

fn write_digits(zeros: &mut [u8], number: u32) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number).as_bytes();
    let start = zeros.len() - digits.len();
    zeros[start..].copy_from_slice(digits);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn parts_cover_every_key_and_share_only_the_shared_ones() {
        let mut users = [0; 1002];
        for index in 0..3 {
            let keys = Keys { ordinary: 1000, hot: 2, group: 1, part: Part { index, count: 3 }, zones: 0 };
            let used: BTreeSet<_> = (0..keys.used_count()).map(|index| keys.used(index)).collect();
            let ranked: BTreeSet<_> =
                (0..1000).map(|rank| keys.ranked(rank, 5)).chain(keys.hot_keys()).collect();
            assert_eq!(used, ranked);
            used.iter().for_each(|&key| users[key as usize] += 1);
        }
        assert!(
            users
                .iter()
                .enumerate()
                .all(|(key, &count)| count == if (16..1000).contains(&key) { 1 } else { 3 })
        );
    }

    #[test]
    fn a_group_shares_a_slot() {
        let keys = Keys { ordinary: 25, hot: 1, group: 10, part: Part { index: 0, count: 1 }, zones: 0 };
        assert_eq!(keys.read_with(22), 20..25);
        assert_eq!(keys.name(22).as_bytes(), b"{0000000002}002");
        assert_eq!(keys.name(22).slot(), keys.name(24).slot());
        assert_eq!(SLOT_HASH.checksum(b"123456789"), 0x31c3);
    }
}
